//! Writing postcard's format.

use serde::Serialize;
use serde::ser::{self, Serializer};

use super::{Failed, MORE};
use crate::frame::Copied;

type Done = Result<(), Failed>;

/// Appends to a buffer.
pub struct Encoder<'a> {
    out: Vec<u8>,
    limit: usize,
    copied: Option<&'a mut Vec<Copied>>,
}

impl<'a> Encoder<'a> {
    /// Appends `message`, and lists its long runs of bytes in `copied`. It fails rather than copy a run that would
    /// take `out` past `limit` bytes.
    #[inline]
    pub fn append<T: Serialize + ?Sized>(
        message: &T,
        out: &mut Vec<u8>,
        limit: usize,
        copied: Option<&'a mut Vec<Copied>>,
    ) -> Done {
        let mut encoder = Self { out: std::mem::take(out), limit, copied };
        let result = message.serialize(&mut encoder);
        *out = encoder.out;
        result
    }

    #[inline]
    fn byte(&mut self, byte: u8) -> Done {
        self.out.push(byte);
        Ok(())
    }

    #[inline]
    fn varint(&mut self, number: u64) -> Done {
        match number {
            ..0x80 => self.out.push(number as u8),
            _ => self.long_varint(number),
        }
        Ok(())
    }

    /// Spreads seven bits to each byte of a word, appends all of it, and cuts off the unused bytes.
    #[inline(never)]
    fn long_varint(&mut self, number: u64) {
        let word = (number & 0x0fff_ffff) | (number & 0x00ff_ffff_f000_0000) << 4;
        let word = (word & 0x0000_3fff_0000_3fff) | (word & 0x0fff_c000_0fff_c000) << 2;
        let word = (word & 0x007f_007f_007f_007f) | (word & 0x3f80_3f80_3f80_3f80) << 1;
        if number >> 56 != 0 {
            self.out.extend_from_slice(&(word | MORE).to_le_bytes());
            self.out.push((number >> 56) as u8);
            return self.out.extend((number >> 63 == 1).then_some(1));
        }
        let last = (word | 1).ilog2() as usize / 8;
        let bytes = (word | MORE & ((1 << (8 * last)) - 1)).to_le_bytes();
        if self.out.capacity() - self.out.len() < bytes.len() {
            // A buffer that was made just large enough must not be doubled.
            return self.out.extend_from_slice(&bytes[..=last]);
        }
        let end = self.out.len() + last + 1;
        self.out.extend_from_slice(&bytes);
        self.out.truncate(end);
    }

    #[inline]
    fn signed(&mut self, number: i64) -> Done {
        self.varint((number << 1 ^ number >> 63) as u64)
    }

    #[inline]
    fn length(&mut self, len: Option<usize>) -> Result<&mut Self, Failed> {
        self.varint(len.ok_or(Failed)? as u64).map(|()| self)
    }
}

/// Methods that widen a number and `$write` it.
macro_rules! numbers {
    ($write:ident: $($method:ident($type:ty)),*) => {$(
        #[inline]
        fn $method(self, number: $type) -> Done {
            self.$write(number.into())
        }
    )*};
}

impl Serializer for &mut Encoder<'_> {
    type Ok = ();
    type Error = Failed;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    numbers!(byte: serialize_bool(bool), serialize_u8(u8));
    numbers!(varint: serialize_u16(u16), serialize_u32(u32), serialize_u64(u64));
    numbers!(signed: serialize_i16(i16), serialize_i32(i32), serialize_i64(i64));

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_i8(self, number: i8) -> Done {
        self.byte(number as u8)
    }

    fn serialize_u128(self, mut number: u128) -> Done {
        while number >= 0x80 {
            self.out.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8)
    }

    fn serialize_i128(self, number: i128) -> Done {
        self.serialize_u128((number << 1 ^ number >> 127) as u128)
    }

    fn serialize_f32(self, number: f32) -> Done {
        self.out.extend_from_slice(&number.to_le_bytes());
        Ok(())
    }

    #[inline]
    fn serialize_f64(self, number: f64) -> Done {
        self.out.extend_from_slice(&number.to_le_bytes());
        Ok(())
    }

    fn serialize_char(self, letter: char) -> Done {
        self.serialize_str(letter.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, text: &str) -> Done {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> Done {
        self.varint(bytes.len() as u64)?;
        let to = self.out.len()..self.out.len() + bytes.len();
        if to.end > self.limit {
            return Err(Failed);
        }
        if bytes.len() >= Copied::MIN_BYTES
            && let Some(copied) = &mut self.copied
        {
            copied.push(Copied { address: bytes.as_ptr().addr(), to });
        }
        self.out.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn serialize_none(self) -> Done {
        self.byte(0)
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.byte(1)?;
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit(self) -> Done {
        Ok(())
    }

    #[inline]
    fn serialize_unit_struct(self, _: &str) -> Done {
        Ok(())
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Done {
        self.varint(index.into())
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Done {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        index: u32,
        _: &str,
        value: &T,
    ) -> Done {
        self.varint(index.into())?;
        value.serialize(self)
    }

    #[inline]
    fn serialize_seq(self, len: Option<usize>) -> Result<Self, Failed> {
        self.length(len)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self, Failed> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self, Failed> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        _: usize,
    ) -> Result<Self, Failed> {
        self.varint(index.into()).map(|()| self)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Self, Failed> {
        self.length(len)
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Self, Failed> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &str,
        index: u32,
        _: &str,
        _: usize,
    ) -> Result<Self, Failed> {
        self.varint(index.into()).map(|()| self)
    }
}

/// The parts of any compound follow each other, with no names and nothing between.
macro_rules! compounds {
    ($($trait:ident { $($method:ident($($name:ty)?)),* })*) => {$(
        impl ser::$trait for &mut Encoder<'_> {
            type Ok = ();
            type Error = Failed;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Done {
                    value.serialize(&mut **self)
                }
            )*

            #[inline]
            fn end(self) -> Done {
                Ok(())
            }
        }
    )*};
}

compounds! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeMap { serialize_key(), serialize_value() }
    SerializeStruct { serialize_field(&'static str) }
    SerializeStructVariant { serialize_field(&'static str) }
}
