//! Decodes postcard's format, counts the memory of what it makes, and stops at a limit.
//!
//! A value takes memory of its own only as an item of a list or in a box, and is otherwise part of something that is
//! counted already. A box is known by its contents being larger than the place that they are decoded for. Strings are
//! not counted, since they are no larger than their encodings.

use postcard::{Error, Result};
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

/// A list's length is only the sender's word, so no more room than this is made before the items come.
const MAX_RESERVED_ITEMS: usize = 1 << 10;
/// The one error of postcard's that is about room.
pub const SWOLLEN: Error = Error::SerializeBufferFull;

pub struct Decoder<'de> {
    pub rest: &'de [u8],
    /// What may still be used.
    pub memory_bytes: usize,
}

impl<'de> Decoder<'de> {
    /// The value itself is counted elsewhere.
    #[inline(always)]
    pub fn take<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(Place { from: self, bytes: size_of::<S::Value>() })
    }

    #[inline]
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.memory_bytes = self.memory_bytes.checked_sub(bytes).ok_or(SWOLLEN)?;
        Ok(())
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.rest.split_first_chunk().ok_or(Error::DeserializeUnexpectedEnd)?;
        self.rest = rest;
        Ok(*array)
    }

    /// Leaves a kind of value that is rare here to postcard's own decoder.
    #[inline(never)]
    fn rare<T: de::Deserialize<'de>>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest)?;
        self.rest = rest;
        Ok(value)
    }

    #[inline]
    fn flag(&mut self, otherwise: Error) -> Result<bool> {
        self.array().and_then(|[byte]| if byte < 2 { Ok(byte == 1) } else { Err(otherwise) })
    }

    #[inline]
    fn string(&mut self) -> Result<&'de [u8]> {
        let length = self.number::<64>()? as usize;
        self.rest.split_off(..length).ok_or(Error::DeserializeUnexpectedEnd)
    }

    /// Seven bits to a byte, the lowest first. Each byte but the last has its high bit set.
    #[inline]
    fn number<const BITS: u32>(&mut self) -> Result<u64> {
        let (number, length) = match *self.rest {
            [low @ ..0x80, ..] => (low.into(), 1),
            [low, high @ ..0x80, ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, 2),
            _ => return self.long_number(BITS),
        };
        self.rest = &self.rest[length..];
        Ok(number)
    }

    /// Takes up to eight bytes at once, and closes the gaps between their bits in three steps.
    fn long_number(&mut self, bits: u32) -> Result<u64> {
        let word = self.rest.first_chunk().map_or(u64::MAX, |word| u64::from_le_bytes(*word));
        let last_bytes = !word & 0x8080_8080_8080_8080;
        let length = last_bytes.trailing_zeros() / 8 + 1;
        if 7 * length > bits.min(56) {
            return match bits {
                16 => self.rare::<u16>().map(u64::from),
                32 => self.rare::<u32>().map(u64::from),
                _ => self.rare(),
            };
        }
        self.rest = &self.rest[length as usize..];
        let word = word & (last_bytes ^ (last_bytes - 1));
        let word = (word & 0x007f_007f_007f_007f) | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        let word = (word & 0x0000_3fff_0000_3fff) | (word & 0x3fff_0000_3fff_0000) >> 2;
        Ok((word & 0x0fff_ffff) | (word & 0x0fff_ffff_0000_0000) >> 4)
    }
}

/// The decoder, with the size of the place that the next value is for.
struct Place<'a, 'de> {
    from: &'a mut Decoder<'de>,
    bytes: usize,
}

impl<'a, 'de> Place<'a, 'de> {
    /// Pays for a `T` that is too large for the place, and gives the place of its parts.
    #[inline(always)]
    fn enter<T>(self) -> Result<Self> {
        if size_of::<T>() > self.bytes {
            self.from.spend(size_of::<T>())?;
        }
        Ok(Self { from: self.from, bytes: size_of::<T>() })
    }

    #[inline(always)]
    fn list<T>(self) -> Result<Items<'a, 'de, true>> {
        let from = self.enter::<T>()?.from;
        Ok(Items { left: from.number::<64>()? as usize, taken: 0, from })
    }
}

type Names = &'static [&'static str];

macro_rules! methods {
    ($self:ident, $visitor:ident; $($method:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>($self, $($argument: $type,)* $visitor: V) -> Result<V::Value> {
            $body
        }
    )*};
}

impl<'de> de::Deserializer<'de> for Place<'_, 'de> {
    type Error = Error;

    methods! {
        self, visitor;
        deserialize_any() => { drop(visitor); Err(Error::WontImplement) };
        deserialize_bool() => visitor.visit_bool(self.from.flag(Error::DeserializeBadBool)?);
        deserialize_u8() => visitor.visit_u8(u8::from_le_bytes(self.from.array()?));
        deserialize_u16() => visitor.visit_u16(self.from.number::<16>()? as u16);
        deserialize_u32() => visitor.visit_u32(self.from.number::<32>()? as u32);
        deserialize_u64() => visitor.visit_u64(self.from.number::<64>()?);
        deserialize_u128() => visitor.visit_u128(self.from.rare()?);
        deserialize_i8() => visitor.visit_i8(self.from.rare()?);
        deserialize_i16() => visitor.visit_i16(self.from.rare()?);
        deserialize_i32() => visitor.visit_i32(self.from.rare()?);
        deserialize_i64() => visitor.visit_i64(self.from.rare()?);
        deserialize_i128() => visitor.visit_i128(self.from.rare()?);
        deserialize_f32() => visitor.visit_f32(self.from.rare()?);
        deserialize_f64() => visitor.visit_f64(f64::from_le_bytes(self.from.array()?));
        deserialize_bytes() => visitor.visit_borrowed_bytes(self.from.string()?);
        deserialize_byte_buf() => self.deserialize_bytes(visitor);
        deserialize_str() => visitor.visit_borrowed_str(self.from.rare()?);
        deserialize_string() => self.deserialize_str(visitor);
        deserialize_char() => visitor.visit_char(self.from.rare()?);
        deserialize_unit() => visitor.visit_unit();
        deserialize_unit_struct(_: &'static str) => visitor.visit_unit();
        deserialize_option() => {
            let place = self.enter::<V::Value>()?;
            if place.from.flag(Error::DeserializeBadOption)? { visitor.visit_some(place) } else { visitor.visit_none() }
        };
        deserialize_newtype_struct(_: &'static str) => visitor.visit_newtype_struct(self.enter::<V::Value>()?);
        deserialize_enum(_: &'static str, _: Names) => visitor.visit_enum(self.enter::<V::Value>()?);
        deserialize_seq() => visitor.visit_seq(self.list::<V::Value>()?);
        deserialize_map() => visitor.visit_map(self.list::<V::Value>()?);
        deserialize_tuple(left: usize) => visitor.visit_seq(Items::<false> { from: self.enter::<V::Value>()?.from, left, taken: 0 });
        deserialize_tuple_struct(_: &'static str, length: usize) => self.deserialize_tuple(length, visitor);
        deserialize_struct(_: &'static str, fields: Names) => self.deserialize_tuple(fields.len(), visitor);
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> de::EnumAccess<'de> for Place<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(self.from.number::<32>()?.into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Place<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        self.from.take(seed)
    }

    methods! {
        self, visitor;
        tuple_variant(length: usize) => de::Deserializer::deserialize_tuple(self, length, visitor);
        struct_variant(fields: Names) => de::Deserializer::deserialize_tuple(self, fields.len(), visitor);
    }
}

/// The items of a list, which each take memory, or the fields of a value, which do not.
struct Items<'a, 'de, const IS_LIST: bool> {
    from: &'a mut Decoder<'de>,
    left: usize,
    taken: usize,
}

impl<'de, const IS_LIST: bool> de::SeqAccess<'de> for Items<'_, 'de, IS_LIST> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        // A list doubles its room as it grows, so one that claims too much is refused before it has made that room.
        if IS_LIST && left.min(self.taken) * size_of::<S::Value>() > self.from.memory_bytes {
            return Err(SWOLLEN);
        }
        (self.left, self.taken) = (left, self.taken + 1);
        de::MapAccess::next_value_seed(self, seed).map(Some)
    }

    /// Doubling this leads to the list's length, and not far past it.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        let items = self.left.min(self.from.rest.len());
        Some(items.div_ceil(items.div_ceil(MAX_RESERVED_ITEMS).next_power_of_two()))
    }
}

impl<'de, const IS_LIST: bool> de::MapAccess<'de> for Items<'_, 'de, IS_LIST> {
    type Error = Error;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline(always)]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        if IS_LIST {
            self.from.spend(size_of::<S::Value>().max(1))?;
        }
        self.from.take(seed)
    }
}
