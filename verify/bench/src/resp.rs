//! As much of RESP2 as the load needs, written apart from the server's so that one checks the other.

use std::io;

/// Longer than any status, error or length.
const MAX_LINE_BYTES: usize = 64 << 10;
const MAX_BULK_BYTES: usize = 512 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    /// Of replies that are not arrays themselves.
    Array(Vec<Reply<'a>>),
}

pub fn command(out: &mut Vec<u8>, words: &[&[u8]]) {
    header(out, b'*', words.len());
    for word in words {
        header(out, b'$', word.len());
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

fn header(out: &mut Vec<u8>, kind: u8, number: usize) {
    fn digits(out: &mut Vec<u8>, number: usize) {
        if number >= 10 {
            digits(out, number / 10);
        }
        out.push(b'0' + (number % 10) as u8);
    }
    out.push(kind);
    digits(out, number);
    out.extend_from_slice(b"\r\n");
}

/// The first reply and the bytes after it, or `None` if it is not whole yet.
pub fn parse(input: &[u8]) -> io::Result<Option<(Reply<'_>, &[u8])>> {
    if !input.starts_with(b"*") {
        return parse_item(input);
    }
    let Some((line, mut rest)) = split_line(input)? else { return Ok(None) };
    let mut items = Vec::new();
    for _ in 0..number::<u8>(&line[1..])? {
        let Some((item, after)) = parse_item(rest)? else { return Ok(None) };
        items.push(item);
        rest = after;
    }
    Ok(Some((Reply::Array(items), rest)))
}

fn parse_item(input: &[u8]) -> io::Result<Option<(Reply<'_>, &[u8])>> {
    let Some((line, rest)) = split_line(input)? else { return Ok(None) };
    Ok(match line {
        [b'+', text @ ..] => Some((Reply::Status(text), rest)),
        [b'-', text @ ..] => Some((Reply::Error(text), rest)),
        [b':', digits @ ..] => Some((Reply::Integer(number(digits)?), rest)),
        b"$-1" => Some((Reply::Nil, rest)),
        [b'$', digits @ ..] => {
            let length = number(digits)
                .ok()
                .filter(|&length| length <= MAX_BULK_BYTES)
                .ok_or_else(|| not_resp(line))?;
            match rest.split_at_checked(length) {
                Some((bulk, [b'\r', b'\n', rest @ ..])) => Some((Reply::Bulk(bulk), rest)),
                Some((_, [_, _, ..])) => return Err(not_resp(line)),
                _ => None,
            }
        }
        _ => return Err(not_resp(line)),
    })
}

fn split_line(input: &[u8]) -> io::Result<Option<(&[u8], &[u8])>> {
    match input.iter().position(|&byte| byte == b'\n') {
        Some(end) => {
            Ok(Some((input[..end].strip_suffix(b"\r").ok_or_else(|| not_resp(input))?, &input[end + 1..])))
        }
        None if input.len() > MAX_LINE_BYTES => Err(not_resp(input)),
        None => Ok(None),
    }
}

fn number<T: std::str::FromStr>(digits: &[u8]) -> io::Result<T> {
    str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()).ok_or_else(|| not_resp(digits))
}

fn not_resp(bytes: &[u8]) -> io::Error {
    let start = bytes[..bytes.len().min(40)].escape_ascii();
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("the server sent \"{start}\", which is no reply to this load"),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_parsed_only_once_it_is_whole() {
        let cases: [(&[u8], Reply); 6] = [
            (b"+OK\r\n", Reply::Status(b"OK")),
            (b"-ERR no\r\n", Reply::Error(b"ERR no")),
            (b":-7\r\n", Reply::Integer(-7)),
            (b"$3\r\na\r\n\r\n", Reply::Bulk(b"a\r\n")),
            (b"$-1\r\n", Reply::Nil),
            (b"*2\r\n:1\r\n$-1\r\n", Reply::Array(vec![Reply::Integer(1), Reply::Nil])),
        ];
        for (bytes, reply) in cases {
            assert!((0..bytes.len()).all(|length| parse(&bytes[..length]).unwrap().is_none()));
            assert_eq!(parse(bytes).unwrap(), Some((reply, &[][..])));
        }
    }

    #[test]
    fn rubbish_is_an_error() {
        for bytes in
            [&b"HTTP/1.1 400\r\n"[..], b"$1\r\nabc", b"$99999999999\r\n", b":x\r\n", b"+OK\n", b"\r\n"]
        {
            assert!(parse(bytes).is_err(), "{}", bytes.escape_ascii());
        }
    }
}
