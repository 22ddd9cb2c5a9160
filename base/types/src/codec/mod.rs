//! The one binary encoding, used on the wire, on disk and under signatures.

mod decoder;

use std::cell::Cell;
use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

use self::decoder::Decoder;

const KEPT_BUFFER_BYTES: usize = 128 << 10;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("malformed data: {0}")]
    Malformed(postcard::Error),
    #[error("{0} bytes follow the end of the value")]
    Trailing(usize),
    #[error("lists that would take too much memory")]
    Swollen,
}

impl From<postcard::Error> for DecodeError {
    fn from(error: postcard::Error) -> Self {
        if error == decoder::SWOLLEN { Self::Swollen } else { Self::Malformed(error) }
    }
}

#[cfg(debug_assertions)]
thread_local! {
    /// This thread's passes over values, for the tests of cost.
    pub static ENCODES: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

#[inline(always)]
fn count_encode() {
    #[cfg(debug_assertions)]
    ENCODES.set(ENCODES.get() + 1);
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut impl Append) {
    count_encode();
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("our types have known lengths");
}

/// Appends the encoding of a length or a count.
#[inline]
pub fn push_number(mut number: usize, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// As [`take`] does, and quicker for a number of up to three bytes.
#[inline(always)]
pub fn take_number<'a, N: Deserialize<'a> + From<u32>>(rest: &mut &'a [u8]) -> Option<N> {
    #[inline(never)]
    fn long<'a, N: Deserialize<'a>>(mut rest: &'a [u8]) -> Option<(N, &'a [u8])> {
        Some((take(&mut rest)?, rest))
    }
    let bits = |byte: &u8, place: u32| u32::from(byte & 0x7f) << (7 * place);
    let (number, after) = match *rest {
        [low @ ..0x80, after @ ..] => (bits(low, 0).into(), after),
        [low, high @ ..0x80, after @ ..] => ((bits(low, 0) | bits(high, 1)).into(), after),
        [low, middle, high @ ..0x80, after @ ..] => {
            ((bits(low, 0) | bits(middle, 1) | bits(high, 2)).into(), after)
        }
        other => long(other)?,
    };
    *rest = after;
    Some(number)
}

/// Lends `work` an empty buffer that this thread keeps, for bytes that are used at once.
#[inline]
pub fn with_buffer<R>(work: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut buffer = BUFFER.take();
    let result = work(&mut buffer);
    buffer.clear();
    if buffer.capacity() <= KEPT_BUFFER_BYTES {
        BUFFER.set(buffer);
    }
    result
}

/// Lends `take` the encoding of `value`, which is not allocated unless it is long.
#[inline]
pub fn with_encoding<T: Serialize + ?Sized, R>(value: &T, take: impl FnOnce(&[u8]) -> R) -> R {
    with_buffer(|buffer| {
        encode_into(value, buffer);
        take(buffer)
    })
}

/// What an encoding can be appended to.
pub trait Append {
    fn push(&mut self, byte: u8);
    fn extend(&mut self, bytes: &[u8]);
}

impl Append for Vec<u8> {
    #[inline]
    fn push(&mut self, byte: u8) {
        self.push(byte);
    }

    #[inline]
    fn extend(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

struct Appender<'a, A>(&'a mut A);

impl<A: Append> postcard::ser_flavors::Flavor for Appender<'_, A> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers take a byte or two, which are not worth a call to copy.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            [low, high] => self.0.extend(&[low, high]),
            _ => self.0.extend(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_within(bytes, usize::MAX)
}

/// Decodes what may be a lie. An item of a list can take one byte here and hundreds once decoded, so the value's lists
/// and boxes may take only `memory_bytes`.
#[inline]
pub fn decode_within<'a, T: Deserialize<'a>>(bytes: &'a [u8], memory_bytes: usize) -> Result<T, DecodeError> {
    let (value, rest) = decode_first(bytes, memory_bytes)?;
    if rest.is_empty() { Ok(value) } else { Err(DecodeError::Trailing(rest.len())) }
}

/// The same, and what follows the value.
#[inline(always)]
pub fn decode_first<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    memory_bytes: usize,
) -> Result<(T, &'a [u8]), DecodeError> {
    let mut decoder = Decoder { rest: bytes, memory_bytes };
    Ok((decoder.take(PhantomData)?, decoder.rest))
}

/// The same for the value at the start of `bytes`, whatever follows it.
#[inline]
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8], memory_bytes: usize) -> Result<T, DecodeError> {
    Ok(Decoder { rest: bytes, memory_bytes }.take(PhantomData)?)
}

/// Takes a value off `rest`, and its memory off `memory_bytes`, unless it is malformed, or needs more than that or
/// than `item_bytes`.
#[inline(always)]
pub fn take_within<'a, T: Deserialize<'a>>(
    rest: &mut &'a [u8],
    memory_bytes: &mut usize,
    item_bytes: usize,
) -> Option<T> {
    let allowed = item_bytes.min(*memory_bytes);
    let mut decoder = Decoder { rest: Some(*rest).filter(|it| !it.is_empty())?, memory_bytes: allowed };
    let value = decoder.take(PhantomData).ok()?;
    (*rest, *memory_bytes) = (decoder.rest, *memory_bytes - (allowed - decoder.memory_bytes));
    Some(value)
}

/// The same for a value that has no list or box.
#[inline(always)]
pub fn take<'a, T: Deserialize<'a>>(rest: &mut &'a [u8]) -> Option<T> {
    take_within(rest, &mut 0, 0)
}

/// The same for values that were encoded one after another, each with its own bytes, up to the first that fails.
#[inline]
pub fn take_each<'a, T: Deserialize<'a>>(
    mut rest: &'a [u8],
    mut memory_bytes: usize,
    item_bytes: usize,
) -> impl Iterator<Item = (T, &'a [u8])> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let (start, value) = (rest, take_within(&mut rest, &mut memory_bytes, item_bytes)?);
            Some((value, &start[..start.len() - rest.len()]))
        },
    )
}

/// Decodes values that were encoded one after another.
pub fn decode_each<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<Vec<T>, DecodeError> {
    let (mut values, mut decoder) = (Vec::new(), Decoder { rest: bytes, memory_bytes: usize::MAX });
    while !decoder.rest.is_empty() {
        values.push(decoder.take(PhantomData)?);
    }
    Ok(values)
}

/// For `#[serde(with = "codec::raw")]` on a `[u8; 8]` or a `[u8; 16]`. The encoding is the same, but serde passes an
/// array a byte at a time. Postcard passes a float's eight bytes at once and as they are, so they go as floats.
pub mod raw {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[inline]
    pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], to: S) -> Result<S::Ok, S::Error> {
        let word = |at: usize| f64::from_le_bytes(bytes.as_chunks().0[at]);
        if const { is_short(N) } { word(0).serialize(to) } else { (word(0), word(1)).serialize(to) }
    }

    #[inline]
    pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(from: D) -> Result<[u8; N], D::Error> {
        let words =
            if const { is_short(N) } { [f64::deserialize(from)?, 0.0] } else { <_>::deserialize(from)? };
        Ok(*words.map(f64::to_le_bytes).as_flattened().first_chunk().expect("it has room for two words"))
    }

    const fn is_short(length: usize) -> bool {
        assert!(length == 8 || length == 16);
        length == 8
    }
}

/// For `#[serde(with = "codec::fixed")]` on a `u64` that is usually large: eight bytes, and a tenth of the work.
pub mod fixed {
    #[inline]
    pub fn serialize<S: serde::Serializer>(number: &u64, to: S) -> Result<S::Ok, S::Error> {
        super::raw::serialize(&number.to_le_bytes(), to)
    }

    #[inline]
    pub fn deserialize<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        super::raw::deserialize(from).map(u64::from_le_bytes)
    }
}

/// The length of the encoding of `value`.
pub fn size<T: Serialize + ?Sized>(value: &T) -> usize {
    count_encode();
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("our types have known lengths")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Any {
        Numbers(u16, u32, u64, u128, i64),
        Short(u16),
        Long(u64),
        Fields { flag: bool, text: String, byte: Option<u8> },
        Lists(Vec<u32>, BTreeMap<u8, crate::Bytes>),
    }

    #[test]
    fn any_bytes_decode_as_postcard_decodes_them() {
        let (mut random, mut accepted) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0), 0);
        for _ in 0..200_000 {
            let high_percent = random.random_range(0..100);
            let mut bytes = vec![random.random_range(0..6)];
            for _ in 0..random.random_range(0..24) {
                let low = random.random::<u8>() >> random.random_range(1..8);
                bytes.push(low | u8::from(random.random_ratio(high_percent, 100)) << 7);
            }
            let ours = take_each::<Any>(&bytes, usize::MAX, usize::MAX).next();
            let theirs = postcard::take_from_bytes(&bytes).ok();
            accepted += usize::from(ours.is_some());
            assert_eq!(ours.map(|(value, taken)| (value, &bytes[taken.len()..])), theirs, "{bytes:?}");
        }
        assert!(accepted > 20_000);
    }

    /// Some of these are not numbers as floats.
    #[test]
    fn raw_arrays_keep_their_encoding() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Raw(#[serde(with = "raw")] [u8; 8], #[serde(with = "raw")] [u8; 16]);
        for bits in [0x7ff0_0000_0000_0001, u64::MAX, 0x0102_0304_0506_0708] {
            let arrays = (bits.to_le_bytes(), (u128::from(bits) << 64 | 9).to_le_bytes());
            assert_eq!(encode(&Raw(arrays.0, arrays.1)), encode(&arrays));
            assert_eq!(decode(&encode(&arrays)), Ok(Raw(arrays.0, arrays.1)));
        }
    }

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
