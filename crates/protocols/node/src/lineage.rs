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
//!
//! A clone and its original have the same bytes, and both may find themselves moved. Nothing that either
//! knows as it starts can order them. So a moved disk's claim is **tentative**, and its replicas join no
//! others. Once one of them has all the answers that it needs, the node **confirms** the claim by a far
//! longer stride, saves that with its runs, and asks afresh. The invariant is that **a folder which has taken
//! part outranks every folder of the lineage before it that its peers have not accepted**. And those peers
//! accept none from then on.

use tessel_base::Time;
use tessel_wire::{AddressClaim, ClusterMap, NodeId, Predecessors, Runs, WallTime};

use crate::{Node, rules};

/// What a change of address adds to a claim's generation, and what a tentative claim gains by a further move.
const NEW_ADDRESS: u64 = 1;
/// The least that a disk adds that has been moved or cloned. It adds less than twice this.
const NEW_MACHINE: u64 = 500;
/// What confirming a tentative claim adds.
const CONFIRMATION: u64 = 5_000;
/// The least that another folder adds.
const NEW_FOLDER: u64 = 10_000;

/// How a folder came to be where a node is starting on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is proven to be the folder that it was at its last start, on the same machine. Its contents
    /// may still have been rolled back.
    InPlace,
    /// Nothing shows that it was copied, nor that this is the same disk on the same machine. It may be a
    /// clone of a whole disk.
    Moved,
    /// It is proven that someone has copied its files here.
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
    /// claim, and `latest` is the greatest that it or any peer in reach has. The driver must save
    /// `predecessors`, which say whether the claim is tentative, before it saves the claim.
    pub fn next_claim(
        self,
        address: &str,
        own: &AddressClaim,
        latest: &AddressClaim,
        predecessors: &mut Predecessors,
        clock: WallTime,
        nonce: u64,
    ) -> Option<AddressClaim> {
        let was_tentative = predecessors.tentative == Some(own.generation);
        let stride = match self {
            Self::InPlace | Self::Moved if latest > own => return None,
            // It may have been left behind at an address that the node has moved away from.
            Self::Copied if address == own.address && address != latest.address => return None,
            Self::InPlace => NEW_ADDRESS,
            Self::Moved if was_tentative => NEW_ADDRESS,
            // Two replacements that have not heard of each other must not share a lineage.
            Self::Moved => NEW_MACHINE + nonce % NEW_MACHINE,
            Self::Copied | Self::TakenBack | Self::Empty => NEW_FOLDER + nonce % NEW_FOLDER,
        };
        // By the clock, a replacement is most likely above any claim that no peer in reach has shown.
        // If it is not, it is refused, and nothing is lost.
        let least = if stride < NEW_FOLDER { 0 } else { clock.0 };
        let generation = latest.generation.saturating_add(stride).max(least);
        let is_tentative = self == Self::Moved || (self == Self::InPlace && was_tentative);
        predecessors.tentative = is_tentative.then_some(generation);
        Some(AddressClaim { generation, address: address.into() })
    }
}

/// The claim that the node `me` has confirmed in its saved `runs`, if `map` does not have it yet. The
/// driver must put it into the folder's map before it looks at that folder's claim.
pub fn confirmed_claim(map: &ClusterMap, me: NodeId, runs: &Runs) -> Option<AddressClaim> {
    let (own, generation) = (map.claim(me)?, runs.get(&me)?.claim);
    (generation == own.generation.saturating_add(CONFIRMATION))
        .then_some(AddressClaim { generation, ..own })
}

impl Node {
    pub(crate) fn is_tentative(&self) -> bool {
        let tentative = self.fence.predecessors.tentative;
        tentative.is_some_and(|it| it == self.run().claim) && rules::MovedDisksConfirmClaims.kept()
    }

    pub(crate) fn confirm_claim_if_accepted(&mut self) {
        if self.is_tentative() && self.replicas.values().any(|it| it.replica.is_accepted()) {
            self.save_claim(self.run().claim.saturating_add(CONFIRMATION));
        }
    }

    /// Begins to use the confirmed claim, if the runs that have just been `saved` have one.
    pub(crate) fn use_confirmed_claim(&mut self, saved: &Runs, now: Time) {
        let Some(claim) = confirmed_claim(self.map(), self.id, saved) else { return };
        let mut map = ClusterMap::clone(self.map());
        map.accept(self.id, claim);
        self.fence.place(self.id, &map);
        self.ask_afresh(now);
        self.use_map(map.into(), now);
        self.renew_credentials();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A folder, as far as its claims go.
    #[derive(Clone, Default)]
    struct Folder(AddressClaim, Predecessors);

    impl Folder {
        /// Starts it where no peer is in reach.
        fn start(mut self, origin: Origin, clock: u64, nonce: u64) -> Self {
            let Self(own, predecessors) = &mut self;
            *own = origin.next_claim("", own, own, predecessors, WallTime(clock), nonce).unwrap();
            self
        }
    }

    #[test]
    fn a_folder_that_has_not_heard_of_its_replacement_claims_less_whatever_its_clock_says() {
        let next = |origin, draw| Folder::default().start(origin, draw, draw).0;
        for replacement in [Origin::Copied, Origin::Empty] {
            assert!(next(Origin::Moved, u64::MAX) < next(replacement, 0));
        }
        assert!(next(Origin::InPlace, u64::MAX) < next(Origin::Moved, 0));
    }

    #[test]
    fn a_clone_that_has_confirmed_its_claim_outranks_an_original_that_boots_a_thousand_times() {
        let clone = Folder::default().start(Origin::Moved, 0, 0);
        let boot = |it: Folder, _| it.start(Origin::Moved, u64::MAX, NEW_MACHINE - 1);
        let original = (0..1000).fold(Folder::default(), boot).start(Origin::InPlace, 0, 0);
        assert_eq!(original.1.tentative, Some(original.0.generation));
        assert!(original.0.generation < clone.0.generation + CONFIRMATION);
    }

    #[test]
    fn only_a_folder_that_someone_has_put_there_claims_past_a_later_one() {
        let claim = |generation| AddressClaim { generation, address: "a:1".into() };
        let next = |origin: Origin| {
            origin.next_claim("a:1", &claim(7), &claim(8), &mut Default::default(), WallTime(0), 0)
        };
        assert_eq!([Origin::InPlace, Origin::Moved].map(next), [None, None]);
        assert!([Origin::Copied, Origin::Empty].map(next).iter().all(|it| *it > Some(claim(8))));
    }
}
