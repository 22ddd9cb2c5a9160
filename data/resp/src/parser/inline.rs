//! Requests typed as one line of words, with Valkey's quoting.

use std::ops::Range;

/// Appends the words of `line` to `data` and where they lie to `places`. Fails on a misplaced quote.
pub(super) fn split(mut line: &[u8], data: &mut Vec<u8>, places: &mut Vec<Range<usize>>) -> Option<()> {
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Some(());
        }
        let start = data.len();
        while let Some(&byte) = line.split_off_first().filter(|byte| !byte.is_ascii_whitespace()) {
            match byte {
                b'"' | b'\'' => read_quoted(&mut line, byte, data)?,
                _ => data.push(byte),
            }
        }
        places.push(start..data.len());
    }
}

fn read_quoted(line: &mut &[u8], quote: u8, data: &mut Vec<u8>) -> Option<()> {
    loop {
        let byte = match *line.split_off_first()? {
            byte if byte == quote => return Some(()),
            b'\\' if quote == b'"' => read_escape(line)?,
            b'\\' if line.first() == Some(&quote) => *line.split_off_first()?,
            byte => byte,
        };
        data.push(byte);
    }
}

fn read_escape(line: &mut &[u8]) -> Option<u8> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    if let [b'x', high, low, rest @ ..] = line
        && let (Some(high), Some(low)) = (digit(high), digit(low))
    {
        *line = rest;
        return Some((high * 16 + low) as u8);
    }
    Some(match *line.split_off_first()? {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'a' => 0x07,
        b'b' => 0x08,
        other => other,
    })
}
