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

/// For an optional field in a place where the logs of earlier versions have some other number. The
/// field is present only after the number `u64::MAX`, which those logs never have.
pub mod marked {
    use std::fmt;
    use std::marker::PhantomData;

    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    const MARK: u64 = u64::MAX;

    pub fn serialize<T: Serialize, S: Serializer>(
        field: &Option<T>,
        to: S,
    ) -> Result<S::Ok, S::Error> {
        match field {
            Some(value) => (MARK, value).serialize(to),
            None => (0u64,).serialize(to),
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Option<T>, D::Error> {
        from.deserialize_tuple(2, Marked(PhantomData))
    }

    struct Marked<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Marked<T> {
        type Value = Option<T>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a number, and perhaps a value")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Option<T>, A::Error> {
            match items.next_element::<u64>()? {
                Some(MARK) => items.next_element()?.map(Some).ok_or(Error::missing_field("value")),
                _ => Ok(None),
            }
        }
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

#[test]
fn a_part_that_an_earlier_version_logged_has_no_registration() {
    use crate::{Part, frame};
    let empty_lists_and_a_trace = frame::encode(&([0u8; 3], 7u64 << 32 | 5));
    assert_eq!(frame::decode(&empty_lists_and_a_trace), Ok(Part::default()));
    let part = Part { registration: Some(Default::default()), ..Part::default() };
    assert_eq!(frame::decode(&frame::encode(&(&part, 9u8))), Ok((part, 9u8)));
}
