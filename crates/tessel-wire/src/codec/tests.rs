//! The encoder and the decoder are compared with the `postcard` crate.

use std::collections::BTreeMap;
use std::fmt::Debug;

use proptest::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::frame::{self, FrameError};

fn decodes_alike<T: DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    let theirs = postcard::take_from_bytes::<T>(bytes).map_err(FrameError::Garbled);
    assert_eq!(frame::decode_prefix(bytes), theirs, "{bytes:x?}");
}

fn encodes_alike<T: Serialize + DeserializeOwned + PartialEq + Debug>(value: T) {
    let mut bytes = frame::encode(&value);
    assert_eq!(bytes, postcard::to_stdvec(&value).unwrap(), "{value:?}");
    (0..=bytes.len()).for_each(|len| decodes_alike::<T>(&bytes[..len]));
    // The decoder takes another path if a whole word is left.
    bytes.extend([0xff; 8]);
    assert_eq!(frame::decode_prefix(&bytes), Ok((value, &[0xff; 8][..])));
}

#[test]
fn numbers_of_every_length_have_postcards_bytes() {
    for number in (0..64).flat_map(|bit| [1 << bit, (1_u64 << bit) - 1, u64::MAX >> bit]) {
        encodes_alike((number, number as u32, number as u16, number as u8));
        encodes_alike((number as i64, number as i32, number as i16, number as i8));
        encodes_alike((u128::from(number) << 64, -i128::from(number), u128::from(number)));
    }
}

proptest! {
    #[test]
    fn other_types_have_postcards_bytes(
        value: (BTreeMap<u32, Option<bool>>, Vec<Result<String, ()>>, char, [i64; 3]),
        floats in (-1e9_f32..1e9, -1e99..1e99),
    ) {
        encodes_alike((value, floats));
    }

    #[test]
    fn the_same_bytes_are_refused_for_the_same_reasons(
        long in prop::collection::vec(0x80..=0xff_u8, 0..20),
        rest in prop::collection::vec(prop_oneof![0..5_u8, any::<u8>()], 0..12),
    ) {
        for bytes in [[long, rest.clone()].concat(), rest] {
            decodes_alike::<u16>(&bytes);
            decodes_alike::<i32>(&bytes);
            decodes_alike::<u64>(&bytes);
            decodes_alike::<u128>(&bytes);
            decodes_alike::<(Option<bool>, String)>(&bytes);
            decodes_alike::<Vec<Result<u8, char>>>(&bytes);
        }
    }
}

#[test]
fn a_fixed_number_keeps_bits_that_are_no_float() {
    use crate::Secret;
    for bits in [0x7ff0_0000_0000_0001, u64::MAX, 1 << 63, 1] {
        assert_eq!(frame::encode(&Secret(bits)), bits.to_le_bytes());
        assert_eq!(frame::decode(&bits.to_le_bytes()), Ok(Secret(bits)));
    }
}
