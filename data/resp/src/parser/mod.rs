//! Cuts a client's bytes into requests.
//!
//! A request is a flat array of bulk strings, or one line of words. The parser keeps its place between calls,
//! so it takes linear time however the bytes are divided. It allocates for what has arrived, never for
//! what a length announces, and it does not recurse. Most requests arrive whole, and `whole` finds their
//! arguments where they lie.

mod inline;
#[cfg(test)]
mod tests;
mod whole;

use std::ops::Range;

use countersign_kv::{item_bytes, parse_integer};
use countersign_types::keys::MAX_VALUE_BYTES;

use crate::frame::CRLF;
use crate::limits::{MAX_ANNOUNCED_ARGUMENTS, MAX_ANNOUNCED_BYTES, MAX_COMMAND_NAME_BYTES, MAX_LINE_BYTES};

/// A buffer that one large request grew past this is given back afterwards.
const KEPT_BUFFER_BYTES: usize = 16 << 10;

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

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.places.size_hint()
    }
}

impl ExactSizeIterator for Arguments<'_> {}

#[derive(Clone, Copy, Debug, Default)]
enum Awaiting {
    #[default]
    Request,
    Length,
    /// This many more bytes of an argument and the line break after it.
    Body(usize),
}

#[derive(Debug, Default)]
pub(crate) struct Parser {
    awaiting: Awaiting,
    line: Vec<u8>,
    /// The request's arguments, end to end.
    data: Vec<u8>,
    /// Where each argument lies: in `data`, or in the input if the request came whole.
    places: Vec<Range<usize>>,
    arguments_left: usize,
    /// Whether the request was refused, and its remaining bytes are being dropped.
    skipping: bool,
}

impl Parser {
    /// Consumes `input` up to the end of the next request, or all of it if that request is incomplete.
    pub(crate) fn next<'a, 'i: 'a>(
        &'a mut self,
        input: &mut &'i [u8],
        max_bytes: usize,
    ) -> Result<Option<Arguments<'a>>, ParseError> {
        loop {
            if matches!(self.awaiting, Awaiting::Request) {
                self.forget_request();
                if self.line.is_empty()
                    && let Some(data) = whole::take(input, max_bytes, &mut self.places)
                {
                    return Ok(Some(Arguments { data, places: self.places.iter() }));
                }
                self.places.clear();
            }
            if input.is_empty() {
                return Ok(None);
            }
            match self.awaiting {
                Awaiting::Body(bytes_left) => self.read_body(input, bytes_left)?,
                Awaiting::Request | Awaiting::Length => self.read_line(input, max_bytes)?,
            }
            if matches!(self.awaiting, Awaiting::Request) && !self.skipping && !self.places.is_empty() {
                return Ok(Some(Arguments { data: &self.data, places: self.places.iter() }));
            }
        }
    }

    pub(crate) fn buffered_bytes(&self) -> usize {
        self.line.len() + self.data.len() + size_of_val(&self.places[..])
    }

    /// Gives back its buffers, unless a request has begun to arrive, or they hold no more than a usual one needs.
    pub(crate) fn shrink(&mut self) {
        let is_small = self.data.capacity() + self.line.capacity() == 0 && self.places.capacity() <= 16;
        if matches!(self.awaiting, Awaiting::Request) && self.line.is_empty() && !is_small {
            *self = Self::default();
        }
    }

    fn forget_request(&mut self) {
        self.data.clear();
        self.data.shrink_to(KEPT_BUFFER_BYTES);
        self.places.clear();
        self.places.shrink_to(KEPT_BUFFER_BYTES / size_of::<Range<usize>>());
        self.skipping = false;
    }

    fn read_line(&mut self, input: &mut &[u8], max_bytes: usize) -> Result<(), ParseError> {
        let end = input.iter().position(|&byte| byte == b'\n');
        let (part, rest) = input.split_at(end.map_or(input.len(), |end| end + 1));
        *input = rest;
        if self.line.len() + part.len() > MAX_LINE_BYTES {
            return Err(ParseError::Malformed("too big inline request"));
        }
        if end.is_none() {
            self.line.extend_from_slice(part);
            Ok(())
        } else if self.line.is_empty() {
            self.take_line(part, max_bytes)
        } else {
            let mut line = std::mem::take(&mut self.line);
            line.extend_from_slice(part);
            self.take_line(&line, max_bytes)
        }
    }

    fn take_line(&mut self, line: &[u8], max_bytes: usize) -> Result<(), ParseError> {
        let announced = || line[1..].strip_suffix(CRLF).and_then(parse_integer);
        match (self.awaiting, line[0]) {
            (Awaiting::Request, b'*') => {
                let count = announced().filter(|count| *count <= MAX_ANNOUNCED_ARGUMENTS);
                let count = count.ok_or(ParseError::Malformed("invalid multibulk length"))?;
                self.expect_arguments(count.max(0) as usize);
                Ok(())
            }
            (Awaiting::Request, _) => inline::split(line, &mut self.data, &mut self.places)
                .ok_or(ParseError::Malformed("unbalanced quotes in request")),
            (_, b'$') => {
                let length = announced().filter(|length| (0..=MAX_ANNOUNCED_BYTES).contains(length));
                self.begin_body(
                    length.ok_or(ParseError::Malformed("invalid bulk length"))? as usize,
                    max_bytes,
                )
            }
            _ => Err(ParseError::Malformed("expected '$'")),
        }
    }

    fn expect_arguments(&mut self, count: usize) {
        self.arguments_left = count;
        self.awaiting = if count == 0 { Awaiting::Request } else { Awaiting::Length };
    }

    fn begin_body(&mut self, length: usize, max_bytes: usize) -> Result<(), ParseError> {
        self.awaiting = Awaiting::Body(length + CRLF.len());
        if self.skipping {
            return Ok(());
        }
        let arguments = self.places.len() + self.arguments_left;
        // What a refusal does to a transaction depends on the command, so its name is always read.
        let is_name = self.places.is_empty() && length <= MAX_COMMAND_NAME_BYTES;
        let (what, max_bytes) = if length > MAX_VALUE_BYTES {
            ("a key or value", MAX_VALUE_BYTES)
        } else if !is_name && self.data.len() + length + arguments * item_bytes(b"") > max_bytes {
            ("the command", max_bytes)
        } else {
            self.places.push(self.data.len()..self.data.len() + length);
            return Ok(());
        };
        let command = self.places.first().map_or(Vec::new(), |name| self.data[name.clone()].to_vec());
        self.forget_request();
        self.skipping = true;
        Err(ParseError::TooLarge { what, max_bytes, command })
    }

    fn read_body(&mut self, input: &mut &[u8], bytes_left: usize) -> Result<(), ParseError> {
        let (part, rest) = input.split_at(bytes_left.min(input.len()));
        *input = rest;
        if !self.skipping {
            self.data.extend_from_slice(part);
        }
        if part.len() < bytes_left {
            self.awaiting = Awaiting::Body(bytes_left - part.len());
            return Ok(());
        }
        if !self.skipping {
            let body =
                self.data.strip_suffix(CRLF).ok_or(ParseError::Malformed("invalid CRLF in request"))?;
            self.data.truncate(body.len());
        }
        self.expect_arguments(self.arguments_left - 1);
        Ok(())
    }
}
