//! The one binary encoding, used on the wire, on disk and under signatures.

mod metered;

use std::marker::PhantomData;

use serde::de::DeserializeSeed;
use serde::{Deserialize, Serialize};
use smallvec::{Array, SmallVec};

use self::metered::Meter;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{0} bytes follow the end of the value")]
    Trailing(usize),
    #[error("lists that would take too much memory")]
    Swollen,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut impl Append) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("our types have known lengths");
}

/// What an encoding can be appended to.
pub trait Append {
    fn push(&mut self, byte: u8);
    fn extend(&mut self, bytes: &[u8]);
}

macro_rules! append {
    () => {
        #[inline]
        fn push(&mut self, byte: u8) {
            self.push(byte);
        }

        #[inline]
        fn extend(&mut self, bytes: &[u8]) {
            self.extend_from_slice(bytes);
        }
    };
}

impl Append for Vec<u8> {
    append!();
}

impl<A: Array<Item = u8>> Append for SmallVec<A> {
    append!();
}

struct Appender<'a, A>(&'a mut A);

impl<A: Append> postcard::ser_flavors::Flavor for Appender<'_, A> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers take one byte, which is not worth a call to copy.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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

/// Decodes what may be a lie. An item of a list can take one byte here and hundreds once decoded, so the value's lists
/// and boxes may take only `memory_bytes`.
pub fn decode_within<'a, T: Deserialize<'a>>(bytes: &'a [u8], memory_bytes: usize) -> Result<T, DecodeError> {
    match take(bytes, &Meter(Some(memory_bytes).into()))? {
        (value, []) => Ok(value),
        (_, rest) => Err(DecodeError::Trailing(rest.len())),
    }
}

/// The same for the value at the start of `bytes`, whatever follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8], memory_bytes: usize) -> Result<T, DecodeError> {
    take(bytes, &Meter(Some(memory_bytes).into())).map(|(value, _)| value)
}

/// Decodes values that were encoded one after another, each with its own bytes. It stops at one that is
/// malformed, or that takes them all together past the bound of [`decode_within`], or alone past `item_bytes`.
pub fn take_each<'a, T: Deserialize<'a>>(
    mut bytes: &'a [u8],
    mut memory_bytes: usize,
    item_bytes: usize,
) -> impl Iterator<Item = (T, &'a [u8])> {
    std::iter::from_fn(move || {
        let allowed = memory_bytes.min(item_bytes);
        let meter = Meter(Some(allowed).into());
        let (value, rest) = take(Some(bytes).filter(|bytes| !bytes.is_empty())?, &meter).ok()?;
        memory_bytes -= allowed - meter.0.get()?;
        let taken = &bytes[..bytes.len() - rest.len()];
        bytes = rest;
        Some((value, taken))
    })
}

#[inline]
fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8], meter: &Meter) -> Result<(T, &'a [u8]), DecodeError> {
    let mut decoder = postcard::Deserializer::from_bytes(bytes);
    match meter.seed(PhantomData).deserialize(&mut decoder) {
        Ok(value) => Ok((value, decoder.finalize()?)),
        Err(_) if meter.0.get().is_none() => Err(DecodeError::Swollen),
        Err(error) => Err(error.into()),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_and_boxes_count_at_their_size_in_memory() {
        type Item = (u64, Option<Box<(u64, u64, u64)>>, String);
        let items: Vec<Item> =
            vec![(0, None, "a long string".repeat(99)), (0, Some(Box::default()), String::new())];
        let (bytes, memory_bytes) = (encode(&items), 2 * size_of::<Item>() + 24);
        assert_eq!(decode_within(&bytes, memory_bytes), Ok(items));
        assert_eq!(decode_within::<Vec<Item>>(&bytes, memory_bytes - 1), Err(DecodeError::Swollen));
    }
}
