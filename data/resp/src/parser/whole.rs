//! The short way through a request that is all there, well formed and within its limits. Nothing is copied.
//! Anything else is left untouched for the general parser, which alone decides what is an error.

use std::ops::Range;

use countersign_kv::item_bytes;
use countersign_types::keys::MAX_VALUE_BYTES;

use super::CRLF;

/// Takes a request off `input` and returns it, after appending to `places` where its arguments lie in it.
pub(super) fn take<'a>(
    input: &mut &'a [u8],
    max_bytes: usize,
    places: &mut Vec<Range<usize>>,
) -> Option<&'a [u8]> {
    let mut rest = *input;
    let count = header(&mut rest, b'*').filter(|&count| count > 0)?;
    let mut bytes = 0;
    for _ in 0..count {
        let length = header(&mut rest, b'$')?;
        let start = input.len() - rest.len();
        bytes += item_bytes(rest.split_off(..length)?);
        rest = rest.strip_prefix(CRLF).filter(|_| bytes <= max_bytes)?;
        places.push(start..start + length);
    }
    input.split_off(..input.len() - rest.len())
}

/// Takes a line such as `$12`, if its number has no leading zero and could be the length of a value.
fn header(rest: &mut &[u8], marker: u8) -> Option<usize> {
    let (&[found, first @ b'0'..=b'9'], mut digits) = rest.split_first_chunk()? else { return None };
    let mut number = usize::from(first - b'0');
    while let [digit @ b'0'..=b'9', after @ ..] = digits
        && (1..=MAX_VALUE_BYTES).contains(&number)
    {
        (number, digits) = (10 * number + usize::from(digit - b'0'), after);
    }
    *rest = digits.strip_prefix(CRLF)?;
    (found == marker && number <= MAX_VALUE_BYTES).then_some(number)
}
