//! Quicker ways for serde to handle some fields.

use std::sync::Arc;

use serde::{Deserialize, Deserializer};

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

#[test]
fn a_fixed_number_keeps_bits_that_are_no_float() {
    use crate::{Secret, frame};
    for bits in [0x7ff0_0000_0000_0001, u64::MAX, 1 << 63, 1] {
        assert_eq!(frame::encode(&Secret(bits)), bits.to_le_bytes());
        assert_eq!(frame::decode(&bits.to_le_bytes()), Ok(Secret(bits)));
    }
}
