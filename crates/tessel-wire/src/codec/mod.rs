//! Postcard's format, written and read in fewer steps than that crate takes.
//!
//! Most of a message is varints. The crate goes through each a byte at a time, which took a quarter of a node's
//! instructions (`journal/counting-instructions.md`). The bytes are the same, and so are the inputs that are refused.

mod decoder;
mod encoder;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, de, ser};

pub use self::decoder::Decoder;
pub use self::encoder::Encoder;

/// The bit that says that another byte of a varint follows, in each byte of a word.
const MORE: u64 = 0x8080_8080_8080_8080;

/// An error that takes no room, so that results fit in registers. A [`Decoder`] keeps the reason.
#[derive(Debug, thiserror::Error)]
#[error("a message could not be encoded or decoded")]
pub struct Failed;

impl ser::Error for Failed {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

impl de::Error for Failed {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

/// For a number drawn at random, which as a varint would take ten bytes and as many steps.
pub mod fixed {
    use serde::{Deserialize, Deserializer, Serializer};

    /// A float is the only word that postcard copies whole. No arithmetic touches its bits.
    pub fn serialize<T: Copy + Into<u64>, S: Serializer>(id: &T, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_f64(f64::from_bits((*id).into()))
    }

    pub fn deserialize<'de, T: From<u64>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
        f64::deserialize(from).map(|word| word.to_bits().into())
    }
}

/// Serde's own way goes through a box.
pub fn shared<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<Arc<T>, D::Error> {
    T::deserialize(from).map(Arc::new)
}
