//! Cuts a client's bytes into requests.
//!
//! A request is a flat array of bulk strings, or one line of words. The parser keeps its place between calls,
//! so it takes linear time however the bytes are divided. It allocates for what has arrived, never for
//! what a length announces, and it does not recurse. A request that arrives whole is not copied.
//!
//! Where a request ends depends only on its bytes. A limit may change at any of them, and decides only whether they are kept.

mod inline;
#[cfg(test)]
mod tests;

use std::ops::Range;

use countersign_kv::{item_bytes, parse_integer};
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::frame::CRLF;
use crate::limits::{MAX_ANNOUNCED_ARGUMENTS, MAX_ANNOUNCED_BYTES, MAX_COMMAND_NAME_BYTES, MAX_LINE_BYTES};

/// A connection keeps room for this many arguments.
const KEPT_ARGUMENTS: usize = 32;
const TOO_LONG: ParseError = ParseError::Malformed("too big inline request");
const NO_LINE_BREAK: ParseError = ParseError::Malformed("invalid CRLF in request");

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ParseError {
    /// Reported as soon as it is known. The parser skips the rest of the request and carries on.
    #[error("{what} is too large: the limit is {max_bytes} bytes")]
    TooLarge { what: &'static str, max_bytes: usize, command: Vec<u8> },
    /// There is no telling where the next request starts, so the connection must end.
    #[error("Protocol error: {0}")]
    Malformed(&'static str),
}

/// The words of one request that are still to be read.
#[derive(Clone, Debug)]
pub(crate) struct Arguments<'a> {
    data: &'a [u8],
    places: std::slice::Iter<'a, Range<usize>>,
}

impl Arguments<'_> {
    /// Roughly the input that the request took up.
    pub(crate) fn sent_bytes(&self) -> usize {
        self.data.len()
    }

    /// What they count for against the bounds on memory.
    pub(crate) fn size_bytes(&self) -> usize {
        self.clone().map(item_bytes).sum()
    }
}

impl<'a> Iterator for Arguments<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        self.data.get(self.places.next()?.clone())
    }

    fn nth(&mut self, skipped: usize) -> Option<&'a [u8]> {
        self.data.get(self.places.nth(skipped)?.clone())
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.places.size_hint()
    }
}

impl ExactSizeIterator for Arguments<'_> {}

/// Why a scan has stopped.
enum Stop {
    /// At the end of a request, or of the header of an argument that is to be dropped.
    End,
    /// At a line of words, which has this length.
    Inline(usize),
    /// For want of so many bytes, or with 0, of the end of a line.
    Wants(usize),
}

/// How far a request has been understood.
#[derive(Debug, Default)]
struct Scan {
    length: usize,
    arguments_left: usize,
    places: Vec<Range<usize>>,
    /// The sum of their lengths.
    bytes: usize,
    /// Whether the request was refused, and how much of its present argument is still to be dropped.
    is_refused: bool,
    unwanted_bytes: usize,
    /// Whether a dropped argument lacked its line break.
    ends_badly: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Parser {
    scan: Scan,
    /// A request that did not come whole, and what it [wants](Stop::Wants) unless it has been given out.
    held: Vec<u8>,
    wants: Option<usize>,
}

impl Parser {
    /// Consumes `input` up to the end of the next request, or all of it if that request is incomplete.
    #[inline]
    pub(crate) fn next<'a, 'i: 'a>(
        &'a mut self,
        input: &mut &'i [u8],
        max_bytes: usize,
    ) -> Result<Option<Arguments<'a>>, ParseError> {
        loop {
            if self.wants.is_none() {
                self.forget_request(input)?;
            }
            if input.is_empty() || (self.wants.is_some() && !self.hold_more(input)?) {
                return Ok(None);
            }
            let (whole, is_held) = (*input, self.wants.take().is_some());
            let data = if is_held { &self.held } else { whole };
            let stop = self.scan.resume(data, max_bytes);
            let used = match stop {
                Ok(Stop::Wants(bytes)) => {
                    self.wants = Some(bytes);
                    self.held.extend_from_slice(if is_held { &[] } else { whole });
                    whole.len()
                }
                Ok(Stop::Inline(length)) => {
                    let mut words = Vec::new();
                    inline::split(&data[..length], &mut words, &mut self.scan.places)
                        .ok_or(ParseError::Malformed("unbalanced quotes in request"))?;
                    self.held = words;
                    length
                }
                Ok(Stop::End) | Err(_) => {
                    self.scan.length + self.scan.drop_unwanted(&data[self.scan.length..])
                }
            };
            *input = &whole[if is_held { 0 } else { used }..];
            let lies_in_input = matches!(stop?, Stop::End) && !is_held;
            if self.wants.is_none() && !self.scan.is_refused && !self.scan.places.is_empty() {
                let data = if lies_in_input { &whole[..used] } else { &self.held };
                return Ok(Some(Arguments { data, places: self.scan.places.iter() }));
            }
        }
    }

    /// Whether only a part of a request has come.
    pub(crate) fn is_midway(&self) -> bool {
        self.wants.is_some() || self.scan.arguments_left + self.scan.unwanted_bytes > 0
    }

    /// Whether a request has begun to come, and has been neither given out nor refused.
    pub(crate) fn holds_request(&self) -> bool {
        self.wants.is_some() && !self.scan.is_refused
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.held.len() + size_of_val(&self.scan.places[..])
    }

    #[inline]
    fn forget_request(&mut self, input: &mut &[u8]) -> Result<(), ParseError> {
        let scan = &mut self.scan;
        if self.held.capacity() > 0 || scan.places.capacity() > KEPT_ARGUMENTS {
            (self.held, scan.places) = Default::default();
        }
        scan.places.clear();
        (scan.length, scan.bytes) = (0, 0);
        if scan.is_refused {
            *input = &input[scan.drop_unwanted(input)..];
            scan.is_refused = scan.arguments_left + scan.unwanted_bytes > 0;
        }
        if scan.ends_badly && scan.unwanted_bytes == 0 { Err(NO_LINE_BREAK) } else { Ok(()) }
    }

    /// Takes what the scan wants and no more, and returns whether that has come.
    fn hold_more(&mut self, input: &mut &[u8]) -> Result<bool, ParseError> {
        let wants = self.wants.unwrap_or_default();
        let line_end = || input.iter().position(|&byte| byte == b'\n').map(|at| at + 1);
        let end = if wants == 0 { line_end() } else { Some(wants).filter(|&it| it <= input.len()) };
        let (part, rest) = input.split_at(end.unwrap_or(input.len()));
        self.held.extend_from_slice(part);
        (*input, self.wants) = (rest, Some(wants.saturating_sub(part.len())));
        let is_too_long = wants == 0 && self.held.len() - self.scan.length > MAX_LINE_BYTES;
        if is_too_long { Err(TOO_LONG) } else { Ok(end.is_some()) }
    }
}

impl Scan {
    /// `data` begins where the request does, or where its last argument was dropped.
    #[inline]
    fn resume(&mut self, data: &[u8], max_bytes: usize) -> Result<Stop, ParseError> {
        if self.arguments_left == 0 {
            let Some((count, length)) = header(data)? else { return Ok(Stop::Wants(0)) };
            if data[0] != b'*' {
                return Ok(Stop::Inline(length));
            }
            let count = count.filter(|count| *count <= MAX_ANNOUNCED_ARGUMENTS);
            self.arguments_left =
                count.ok_or(ParseError::Malformed("invalid multibulk length"))?.max(0) as usize;
            self.length = length;
        }
        while self.arguments_left > 0 {
            let Some((bytes, length)) = header(&data[self.length..])? else { return Ok(Stop::Wants(0)) };
            if data[self.length] != b'$' {
                return Err(ParseError::Malformed("expected '$'"));
            }
            let bytes = bytes.filter(|bytes| (0..=MAX_ANNOUNCED_BYTES).contains(bytes));
            let bytes = bytes.ok_or(ParseError::Malformed("invalid bulk length"))? as usize;
            let (start, arguments) = (self.length + length, self.places.len() + self.arguments_left);
            // What a refusal does to a transaction depends on the command, so its name is always read.
            let is_too_large = self.bytes + bytes + arguments * item_bytes(b"") > max_bytes
                && !(self.places.is_empty() && bytes <= MAX_COMMAND_NAME_BYTES);
            if self.is_refused || is_too_large || bytes > MAX_VALUE_BYTES {
                (self.length, self.unwanted_bytes) = (start, bytes + CRLF.len());
                self.arguments_left -= 1;
                return self.refuse(data, bytes > MAX_VALUE_BYTES, max_bytes);
            }
            let end = start + bytes + CRLF.len();
            match data.get(start + bytes..end) {
                Some(CRLF) => self.places.push(start..start + bytes),
                Some(_) => return Err(NO_LINE_BREAK),
                None => return Ok(Stop::Wants(end - data.len())),
            }
            (self.length, self.bytes, self.arguments_left) =
                (end, self.bytes + bytes, self.arguments_left - 1);
        }
        Ok(Stop::End)
    }

    /// Returns how many of these bytes belong to the argument that is being dropped.
    #[inline]
    fn drop_unwanted(&mut self, bytes: &[u8]) -> usize {
        let dropped = self.unwanted_bytes.min(bytes.len());
        self.unwanted_bytes -= dropped;
        let due = CRLF.iter().rev().skip(self.unwanted_bytes);
        self.ends_badly |= bytes[..dropped].iter().rev().zip(due).any(|(byte, due)| byte != due);
        dropped
    }

    #[cold]
    fn refuse(&mut self, data: &[u8], is_for_value: bool, max_bytes: usize) -> Result<Stop, ParseError> {
        let (what, max_bytes) =
            if is_for_value { ("a key or value", MAX_VALUE_BYTES) } else { ("the command", max_bytes) };
        let command = self.places.first().map_or(Vec::new(), |name| data[name.clone()].to_vec());
        let is_news = !std::mem::replace(&mut self.is_refused, true);
        if is_news { Err(ParseError::TooLarge { what, max_bytes, command }) } else { Ok(Stop::End) }
    }
}

/// The number in a line such as `$12`, if it has one, and the line's length, once all of it has come.
#[inline(always)]
fn header(data: &[u8]) -> Result<Option<(Option<i64>, usize)>, ParseError> {
    let digit = |byte: u8| i64::from(byte - b'0');
    match *data {
        [b'*' | b'$', ones @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some((Some(digit(ones)), 4))),
        [b'*' | b'$', tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((Some(10 * digit(tens) + digit(ones)), 5)))
        }
        _ => match data.iter().take(MAX_LINE_BYTES).position(|&byte| byte == b'\n') {
            Some(last) => Ok(Some((data[..=last][1..].strip_suffix(CRLF).and_then(parse_integer), last + 1))),
            None if data.len() > MAX_LINE_BYTES => Err(TOO_LONG),
            None => Ok(None),
        },
    }
}
