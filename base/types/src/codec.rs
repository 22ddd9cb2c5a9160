//! The one binary encoding, used on the wire, on disk and under signatures.

use postcard::de_flavors::{Flavor, Slice};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} bytes follow the end of the value")]
    Trailing(usize),
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    encode_to(value, bytes);
}

/// The same, for any writer that cannot fail.
pub fn encode_to<T: Serialize + ?Sized>(value: &T, writer: impl std::io::Write) {
    postcard::to_io(value, writer).expect("our types have known lengths, and the writer takes everything");
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// Decodes what may be a lie, within a bound on memory. An item of a list can take one byte here and dozens
/// once decoded, so at most `max_fields` bytes may lie outside strings.
pub fn decode_within<'a, T: Deserialize<'a>>(bytes: &'a [u8], max_fields: usize) -> Result<T, DecodeError> {
    match take_within(bytes, max_fields)? {
        (value, ([], _)) => Ok(value),
        (_, (rest, _)) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// Decodes values that were encoded one after another, each with its own bytes. It stops at one that is
/// malformed, or that takes them all together past the bound of [`decode_within`].
pub fn take_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
    mut max_fields: usize,
) -> impl Iterator<Item = (T, &'a [u8])> {
    std::iter::from_fn(move || {
        let (value, (rest, fields_left)) =
            take_within(Some(bytes).filter(|b| !b.is_empty())?, max_fields).ok()?;
        let taken = &bytes[..bytes.len() - rest.len()];
        (bytes, max_fields) = (rest, fields_left);
        Some((value, taken))
    })
}

/// The bytes that follow a value, and how many more of them may lie outside strings.
type Rest<'a> = (&'a [u8], usize);

fn take_within<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    max_fields: usize,
) -> postcard::Result<(T, Rest<'a>)> {
    let mut decoder =
        postcard::Deserializer::from_flavor(Metered { bytes: Slice::new(bytes), left: max_fields });
    Ok((T::deserialize(&mut decoder)?, decoder.finalize()?))
}

/// Counts the bytes that are read singly: lengths, numbers and the tags of variants.
struct Metered<'a> {
    bytes: Slice<'a>,
    left: usize,
}

impl<'a> Flavor<'a> for Metered<'a> {
    type Remainder = Rest<'a>;
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(postcard::Error::DeserializeBadEncoding)?;
        self.bytes.pop()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<Rest<'a>> {
        Ok((self.bytes.finalize()?, self.left))
    }
}

/// Decodes values that were encoded one after another.
pub fn decode_each<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<Vec<T>, DecodeError> {
    let mut values = Vec::new();
    while !bytes.is_empty() {
        let (value, rest) = postcard::take_from_bytes(bytes)?;
        values.push(value);
        bytes = rest;
    }
    Ok(values)
}

/// The length of the encoding of `value`.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types have known lengths")
}
