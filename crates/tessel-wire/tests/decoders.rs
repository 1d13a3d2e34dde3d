//! No input makes a decoder panic, or allocate out of proportion to its length.

use std::fmt::Debug;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Format, frame, handshake, host, limits, log, peer, replica, worker};

/// A decoded byte can become a whole struct, in a vector that is nested in two others.
const BYTES_PER_BYTE: usize = 512;

/// Tags, flags and lengths are all small numbers, so a random string of small bytes contains many
/// valid messages.
fn soup() -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![12 => 0..2_u8, 4 => 0..16_u8, 1 => any::<u8>()], 512)
}

/// The longest message of this type that can be decoded anywhere in `soup`.
fn fish<T: DeserializeOwned>(soup: &[u8]) -> Option<T> {
    let catches = (0..soup.len()).filter_map(|start| {
        let (message, rest) = postcard::take_from_bytes(&soup[start..]).ok()?;
        Some((soup.len() - start - rest.len(), message))
    });
    catches.max_by_key(|&(length, _)| length).map(|(_, message)| message)
}

/// Where to cut, how much, and what to put there.
type Mutation = (Index, usize, Vec<u8>);

fn mutations() -> impl Strategy<Value = Vec<Mutation>> {
    let huge_length = any::<u64>().prop_flat_map(|n| (0..64).prop_map(move |s| n >> s));
    let patch = prop_oneof![vec(any::<u8>(), 0..3), huge_length.prop_map(|n| frame::encode(&n))];
    vec((any::<Index>(), 0..3_usize, patch), 1..8)
}

fn survives<T: DeserializeOwned>(bytes: &[u8]) {
    let used = allocation_counter::measure(|| {
        _ = frame::decode::<T>(bytes);
        _ = frame::take::<T>(&mut &*bytes, limits::FRAME_BYTES);
        _ = handshake::take::<T>(&mut &*bytes, limits::FRAME_BYTES);
    });
    assert!(used.bytes_max as usize <= BYTES_PER_BYTE * (bytes.len() + 8), "{used:?}");
}

fn survives_mutation<T>(message: &T, mutations: Vec<Mutation>)
where
    T: Serialize + DeserializeOwned + PartialEq + Debug,
{
    let mut bytes = frame::encode(message);
    assert_eq!(frame::encoded_len(message), bytes.len());
    assert_eq!(&frame::decode::<T>(&bytes).unwrap(), message);
    for cut in 0..bytes.len() {
        assert!(frame::decode::<T>(&bytes[..cut]).is_err());
    }
    for (place, cut, patch) in mutations {
        let start = place.index(bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + cut), patch);
        survives::<T>(&bytes);
    }
}

macro_rules! fuzz {
    ($($name:ident: $type:ty,)*) => {
        proptest! {$(
            #[test]
            fn $name(noise in vec(any::<u8>(), 0..64), soup in soup(), mutations in mutations()) {
                survives::<$type>(&noise);
                let message = fish::<$type>(&soup);
                prop_assume!(message.is_some());
                survives_mutation(&message.unwrap(), mutations);
            }
        )*}
    };
}

fuzz! {
    hello: handshake::Hello,
    greeting: handshake::Greeting,
    charter: handshake::Charter,
    founding: handshake::Founding,
    from_worker: worker::FromWorker,
    to_worker: worker::ToWorker,
    to_host: host::ToHost,
    from_host: host::FromHost,
    between_replicas: replica::Message,
    between_nodes: peer::PeerMessage,
    record: log::Record,
    edits: Vec<log::Mutation>,
}

proptest! {
    #[test]
    fn an_opening_is_taken_exactly_when_nothing_is_missing(soup in soup()) {
        let greeting = fish::<handshake::Greeting>(&soup).unwrap();
        let mut bytes = Vec::new();
        handshake::put(&greeting, &mut bytes);
        for length in 0..=bytes.len() {
            let mut input = &bytes[..length];
            let missing = handshake::missing(input);
            let taken = handshake::take::<handshake::Greeting>(&mut input, usize::MAX).unwrap();
            prop_assert!(length + missing <= bytes.len());
            prop_assert_eq!(taken.as_ref(), (missing == 0).then_some(&greeting));
            prop_assert_eq!(input.len(), if missing == 0 { 0 } else { length });
        }
    }
}

/// Version 1 is the baseline's, whose messages would be misread.
#[test]
fn an_earlier_version_is_turned_away() {
    assert_eq!(
        frame::check_preamble(*b"TESSEL\x01\x00"),
        Err(frame::FrameError::TooOld(Format(1)))
    );
}
