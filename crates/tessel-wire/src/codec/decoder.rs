//! Reading postcard's format.

use postcard::Error;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};

use super::{Failed, MORE};

type Names = &'static [&'static str];

/// Takes values off the front of a slice.
pub struct Decoder<'de> {
    pub rest: &'de [u8],
    /// Why it failed, if it has.
    pub reason: Error,
}

impl<'de> Decoder<'de> {
    /// A failure that the decoder does not itself notice comes from the type that is being decoded.
    #[inline]
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { rest: bytes, reason: Error::SerdeDeCustom }
    }

    #[cold]
    #[inline]
    fn fail<T>(&mut self, reason: Error) -> Result<T, Failed> {
        self.reason = reason;
        Err(Failed)
    }

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N], Failed> {
        let Some((&bytes, rest)) = self.rest.split_first_chunk() else {
            return self.fail(Error::DeserializeUnexpectedEnd);
        };
        self.rest = rest;
        Ok(bytes)
    }

    #[inline]
    fn flag(&mut self, otherwise: Error) -> Result<bool, Failed> {
        match self.array()? {
            [flag @ (0 | 1)] => Ok(flag == 1),
            _ => self.fail(otherwise),
        }
    }

    /// A varint that must fit in `BITS` bits.
    #[inline]
    fn varint<const BITS: u32>(&mut self) -> Result<u64, Failed> {
        let [byte @ ..0x80, ref rest @ ..] = *self.rest else { return self.long_varint::<BITS>() };
        self.rest = rest;
        Ok(byte.into())
    }

    /// Finds the varint's last byte in a word, and closes the gaps between its groups of seven bits.
    #[inline(never)]
    fn long_varint<const BITS: u32>(&mut self) -> Result<u64, Failed> {
        let word = self.rest.first_chunk().map_or(MORE, |&bytes| u64::from_le_bytes(bytes));
        let ends = !word & MORE;
        let len = ends.trailing_zeros() / 8 + 1;
        let word = word & (ends ^ ends.wrapping_sub(1));
        let word = (word & 0x007f_007f_007f_007f) | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        let word = (word & 0x0000_3fff_0000_3fff) | (word & 0x3fff_0000_3fff_0000) >> 2;
        let number = (word & 0x0fff_ffff) | (word & 0x0fff_ffff_0000_0000) >> 4;
        if ends == 0 || len > BITS.div_ceil(7) || number > u64::MAX >> (64 - BITS) {
            return self.varint_by_bytes(BITS).map(|number| number as u64);
        }
        self.rest = &self.rest[len as usize..];
        Ok(number)
    }

    #[inline(never)]
    fn varint_by_bytes(&mut self, bits: u32) -> Result<u128, Failed> {
        let (mut number, mut shift) = (0, 0);
        while shift < bits {
            let [byte] = self.array()?;
            number |= u128::from(byte & 0x7f) << shift;
            match byte {
                0x80.. => shift += 7,
                _ if byte >> (bits - shift).min(7) == 0 => return Ok(number),
                _ => break,
            }
        }
        self.fail(Error::DeserializeBadVarint)
    }

    #[inline]
    fn signed<const BITS: u32>(&mut self) -> Result<i64, Failed> {
        self.varint::<BITS>().map(|it| (it >> 1) as i64 ^ -((it & 1) as i64))
    }

    #[inline]
    fn length(&mut self) -> Result<usize, Failed> {
        self.varint::<{ usize::BITS }>().map(|len| len as usize)
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'de [u8], Failed> {
        let len = self.length()?;
        self.rest.split_off(..len).map_or_else(|| self.fail(Error::DeserializeUnexpectedEnd), Ok)
    }
}

/// Methods that make a value from the decoder, and show it to the visitor.
macro_rules! scalars {
    ($($method:ident, $visit:ident, |$it:ident| $value:expr;)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
            let $it = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Failed;

    scalars! {
        deserialize_bool, visit_bool, |it| it.flag(Error::DeserializeBadBool)?;
        deserialize_u8, visit_u8, |it| u8::from_le_bytes(it.array()?);
        deserialize_u16, visit_u16, |it| it.varint::<16>()? as u16;
        deserialize_u32, visit_u32, |it| it.varint::<32>()? as u32;
        deserialize_u64, visit_u64, |it| it.varint::<64>()?;
        deserialize_u128, visit_u128, |it| it.varint_by_bytes(128)?;
        deserialize_i8, visit_i8, |it| i8::from_le_bytes(it.array()?);
        deserialize_i16, visit_i16, |it| it.signed::<16>()? as i16;
        deserialize_i32, visit_i32, |it| it.signed::<32>()? as i32;
        deserialize_i64, visit_i64, |it| it.signed::<64>()?;
        deserialize_f32, visit_f32, |it| f32::from_le_bytes(it.array()?);
        deserialize_f64, visit_f64, |it| f64::from_le_bytes(it.array()?);
        deserialize_bytes, visit_borrowed_bytes, |it| it.bytes()?;
        deserialize_byte_buf, visit_borrowed_bytes, |it| it.bytes()?;
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Failed> {
        self.fail(Error::WontImplement)
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        let number = self.varint_by_bytes(128)?;
        visitor.visit_i128((number >> 1) as i128 ^ -((number & 1) as i128))
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        let letter;
        (letter, self.rest) = postcard::take_from_bytes(self.rest).or_else(|it| self.fail(it))?;
        visitor.visit_char(letter)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        let text = str::from_utf8(self.bytes()?).or_else(|_| self.fail(Error::DeserializeBadUtf8));
        visitor.visit_borrowed_str(text?)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        self.deserialize_str(visitor)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        match self.flag(Error::DeserializeBadOption)? {
            true => visitor.visit_some(self),
            false => visitor.visit_none(),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Failed> {
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Failed> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_seq(Elements { left: self.length()?, decoder: self })
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_seq(self)
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        visitor: V,
    ) -> Result<V::Value, Failed> {
        visitor.visit_seq(self)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_map(Elements { left: self.length()?, decoder: self })
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: Names,
        visitor: V,
    ) -> Result<V::Value, Failed> {
        visitor.visit_seq(self)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        _: Names,
        visitor: V,
    ) -> Result<V::Value, Failed> {
        visitor.visit_enum(self)
    }
}

/// The fields of a struct or a tuple. Its visitor knows how many there are.
impl<'de> de::SeqAccess<'de> for Decoder<'de> {
    type Error = Failed;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Failed> {
        seed.deserialize(self).map(Some)
    }
}

/// The rest of a list or a map.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    left: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = Failed;

    #[inline]
    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Failed> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// A length that the input cannot have reserves no memory.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left).filter(|&left| left <= self.decoder.rest.len())
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = Failed;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Failed> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Failed> {
        seed.deserialize(&mut *self.decoder)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = Failed;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Failed> {
        let index = self.varint::<32>()? as u32;
        seed.deserialize(index.into_deserializer()).map(|variant| (variant, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = Failed;

    #[inline]
    fn unit_variant(self) -> Result<(), Failed> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Failed> {
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_seq(self)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, _: Names, visitor: V) -> Result<V::Value, Failed> {
        visitor.visit_seq(self)
    }
}
