//! Retires the folder that a replacement takes over from. `fencing.rs` has the proof.
//!
//! A folder's **lineage** is the generation of the address claim in its own saved map. A start on
//! anything but the node's last folder, in its last place, makes a higher claim, even for the same
//! address. Claims are saved by every node and recorded by the directory, and they order runs before
//! any clock does. A node never saves a map with a higher claim for itself than its own, so an older
//! folder stays below its replacement however often it is started.
//!
//! An older folder may come back under another address or on another machine, and claim as well. It
//! is refused at once if a peer tells it of a higher claim. But no peer may be in reach, so the
//! claim that it makes must still fall short of its replacement's. That is why the strides differ.
//! A clone and its original both find themselves moved, so that stride grows with each peer that is
//! heard. An original that hears all the peers which its clone heard is refused by one of them.

use tessel_wire::{AddressClaim, ClusterMap, NodeId, WallTime};

use crate::rules;

/// What a change of address adds to a claim's generation.
const NEW_ADDRESS: u64 = 1;
/// What a disk adds that has been moved or cloned.
const NEW_MACHINE: u64 = 100;
/// What such a disk adds for each peer that knows of no later claim, up to [`MAX_HEARD`].
const EACH_HEARD: u64 = 1_000;
const MAX_HEARD: usize = 8;
/// The least that another folder adds.
const NEW_FOLDER: u64 = 10_000;

/// How a folder came to be where a node is starting on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is proven to be the folder that it was at its last start, on the same machine. Its contents
    /// may still have been rolled back.
    InPlace,
    /// It has the same files, but nothing shows that this is the same disk on the same machine. It may
    /// be a clone of a whole disk.
    Moved,
    /// Someone has copied its files here.
    Copied,
    /// It was retired, and an operator has taken it back.
    TakenBack,
    /// It was empty.
    Empty,
}

impl Origin {
    /// Whether the node `me`, whose folder has `map`, must make a claim before it starts at `address`.
    pub fn must_claim(self, map: &ClusterMap, me: NodeId, address: &str) -> bool {
        let is_replacement = match self {
            Self::InPlace => false,
            Self::Moved | Self::Copied | Self::TakenBack => true,
            // Nothing can rebuild a host's only replica, so the folder that has it must stay usable.
            Self::Empty => map.hosts.values().all(|replicas| *replicas != [me]),
        };
        let is_due = is_replacement && rules::ReplacedFoldersAreRetired.kept();
        let own = map.members.get(&me).filter(|_| !address.is_empty());
        own.is_some_and(|own| own.address != address || is_due)
    }

    /// The claim to make at `address`, or `None` if the folder has been retired. `own` is the folder's
    /// claim, and `latest` is the greatest that it or any of the `heard` peers in reach has.
    pub fn next_claim(
        self,
        address: &str,
        own: &AddressClaim,
        latest: &AddressClaim,
        heard: usize,
        clock: WallTime,
        nonce: u64,
    ) -> Option<AddressClaim> {
        let stride = match self {
            Self::InPlace | Self::Moved if latest > own => return None,
            // It may have been left behind at an address that the node has moved away from.
            Self::Copied if address == own.address && address != latest.address => return None,
            Self::InPlace => NEW_ADDRESS,
            Self::Moved => NEW_MACHINE + EACH_HEARD * heard.min(MAX_HEARD) as u64,
            // Two replacements that have not heard of each other must not share a lineage.
            Self::Copied | Self::TakenBack | Self::Empty => NEW_FOLDER + nonce % NEW_FOLDER,
        };
        // By the clock, a replacement is most likely above any claim that no peer in reach has shown.
        // If it is not, it is refused, and nothing is lost.
        let least = if stride < NEW_FOLDER { 0 } else { clock.0 };
        let generation = latest.generation.saturating_add(stride).max(least);
        Some(AddressClaim { generation, address: address.into() })
    }
}

#[test]
fn a_folder_that_has_not_heard_of_its_replacement_claims_less_whatever_its_clock_says() {
    let own = AddressClaim { generation: 7, address: "a:1".into() };
    let next = |origin: Origin, clock| origin.next_claim("a:1", &own, &own, 99, WallTime(clock), 0);
    for replacement in [Origin::Copied, Origin::Empty] {
        assert!(next(Origin::Moved, u64::MAX) < next(replacement, 0));
    }
    assert!(next(Origin::InPlace, u64::MAX) < next(Origin::Moved, 0));
}

/// The original's claim is for the greater address, and it has booted several times.
#[test]
fn a_clone_outranks_an_original_that_has_heard_fewer_peers() {
    let own = AddressClaim { generation: 7, address: "a:1".into() };
    let next = |own: &AddressClaim, address, heard| {
        Origin::Moved.next_claim(address, own, own, heard, WallTime(0), 0).unwrap()
    };
    assert!(next(&own, "z:1", 1) < next(&own, "a:1", 2));
    let original = (0..5).fold(own.clone(), |own, _| next(&own, "z:1", 0));
    assert!(original < next(&own, "a:1", 1));
}

#[test]
#[should_panic(expected = "an original ranks as high as its clone")]
fn known_issue_a_clone_that_started_while_its_peers_were_down_outranks_its_original() {
    let own = AddressClaim { generation: 7, address: "a:1".into() };
    let next = |clock| Origin::Moved.next_claim("a:1", &own, &own, 0, WallTime(clock), clock);
    let (clone, original) = (next(1), next(2));
    assert!(original < clone, "an original ranks as high as its clone");
}

#[test]
fn only_a_folder_that_someone_has_put_there_claims_past_a_later_one() {
    let claim = |generation| AddressClaim { generation, address: "a:1".into() };
    let next = |origin: Origin| origin.next_claim("a:1", &claim(7), &claim(8), 1, WallTime(0), 0);
    assert_eq!([Origin::InPlace, Origin::Moved].map(next), [None, None]);
    assert!([Origin::Copied, Origin::Empty].map(next).iter().all(|it| *it > Some(claim(8))));
}
