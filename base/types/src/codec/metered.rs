//! A decoder that counts the memory of what it makes, and stops at a limit.
//!
//! A value takes memory of its own only as an item of a list or in a box, and is otherwise part of something that is
//! counted already. A box is known by its contents being larger than the place that they are decoded for. Strings are
//! not counted, since they are no larger than their encodings.

use std::cell::Cell;
use std::fmt;

use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// A list's length is only the sender's word, so no more room than this is made before the items come.
const MAX_RESERVED_ITEMS: usize = 1 << 10;

/// The bytes that may still be used, or `None` once more were asked for.
pub struct Meter(pub Cell<Option<usize>>);

impl Meter {
    #[inline]
    fn spend<E: Error>(&self, bytes: usize) -> Result<(), E> {
        self.0.set(self.0.get().and_then(|left| left.checked_sub(bytes)));
        self.0.get().map(drop).ok_or_else(|| E::custom("too large"))
    }

    /// Meters `seed`, whose own value is counted elsewhere.
    #[inline]
    pub fn seed<'de, S: DeserializeSeed<'de>>(&self, seed: S) -> impl DeserializeSeed<'de, Value = S::Value> {
        Metered { inner: seed, meter: self, place_bytes: size_of::<S::Value>(), is_list: false }
    }
}

/// Wraps each of serde's helpers in turn.
struct Metered<'m, T> {
    inner: T,
    meter: &'m Meter,
    place_bytes: usize,
    is_list: bool,
}

impl<'m, T> Metered<'m, T> {
    #[inline]
    fn wrap<U>(&self, inner: U) -> Metered<'m, U> {
        Metered { inner, meter: self.meter, place_bytes: self.place_bytes, is_list: self.is_list }
    }

    #[inline]
    fn visitor<'de, V: Visitor<'de>, E: Error>(
        &self,
        visitor: V,
        is_list: bool,
    ) -> Result<Metered<'m, V>, E> {
        let bytes = size_of::<V::Value>();
        if bytes > self.place_bytes {
            self.meter.spend(bytes)?;
        }
        Ok(Metered { inner: visitor, meter: self.meter, place_bytes: bytes, is_list })
    }

    #[inline]
    fn count<Item, E: Error>(&self, item: Item) -> Result<Item, E> {
        if self.is_list { self.meter.spend(size_of::<Item>().max(1)).map(|()| item) } else { Ok(item) }
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Metered<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        let from = self.wrap(from);
        self.inner.deserialize(from)
    }
}

/// Values that hold no others.
macro_rules! plain {
    ($($method:ident($($argument:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, D::Error> {
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

macro_rules! compound {
    ($error:ty; $($method:ident($($argument:ident: $type:ty),*) is_list: $is_list:literal)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($argument: $type,)* visitor: V) -> Result<V::Value, $error> {
            let visitor = self.visitor(visitor, $is_list)?;
            self.inner.$method($($argument,)* visitor)
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Metered<'_, D> {
    type Error = D::Error;

    plain! {
        deserialize_any() deserialize_ignored_any() deserialize_identifier() deserialize_bool() deserialize_char()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_f32() deserialize_f64() deserialize_unit() deserialize_unit_struct(name: &'static str)
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
    }

    compound! {
        D::Error;
        deserialize_seq() is_list: true
        deserialize_map() is_list: true
        deserialize_option() is_list: false
        deserialize_tuple(length: usize) is_list: false
        deserialize_newtype_struct(name: &'static str) is_list: false
        deserialize_tuple_struct(name: &'static str, length: usize) is_list: false
        deserialize_struct(name: &'static str, fields: Names) is_list: false
        deserialize_enum(name: &'static str, variants: Names) is_list: false
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! visit {
    ($($method:ident($bound:ident))*) => {$(
        #[inline]
        fn $method<A: $bound<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            let access = self.wrap(access);
            self.inner.$method(access)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Metered<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    #[inline]
    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    visit! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_element_seed(self.meter.seed(seed))?.map(|item| self.count(item)).transpose()
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint().map(|items| items.min(MAX_RESERVED_ITEMS))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(self.meter.seed(seed))?.map(|key| self.count(key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.inner.next_value_seed(self.meter.seed(seed))?;
        self.count(value)
    }
}

impl<'de, 'm, A: EnumAccess<'de>> EnumAccess<'de> for Metered<'m, A> {
    type Error = A::Error;
    type Variant = Metered<'m, A::Variant>;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        let Self { inner, meter, place_bytes, is_list } = self;
        inner.variant_seed(seed).map(|(tag, inner)| (tag, Metered { inner, meter, place_bytes, is_list }))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Metered<'_, A> {
    type Error = A::Error;

    #[inline]
    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.newtype_variant_seed(self.meter.seed(seed))
    }

    compound! {
        A::Error;
        tuple_variant(length: usize) is_list: false
        struct_variant(fields: Names) is_list: false
    }
}
