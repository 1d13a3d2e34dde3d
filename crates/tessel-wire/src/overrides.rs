//! What hosts record and tell each other of an operator's overrides. `host/src/overrides.rs` has the protocol.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Cell, Content, HostId, Key, Term, Value, VarId, frame};

/// How many terms a replica skips when it obeys an override. No run of failed elections is this long.
pub const TERM_GAP: u64 = 1 << 14;

/// Some overrides, each named by a random number. A count would not do, since an override can take it back.
pub type Overrides = BTreeSet<u64>;

/// The content of a host's [override mark](Key::override_mark). It is empty until release 0.5 writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverrideRecord {
    /// A recent term whose leader had followed every override of this host.
    pub term: Term,
    /// The overrides, of this host or of others, that the host has followed.
    pub followed: Overrides,
    /// The stamps of the last few copies with ordinary ids that the host has dropped.
    pub replaced: Vec<VarId>,
    /// Whether every gateway has enrolled its workers again since those overrides. Only since format 0.6 is that
    /// set, and it is then stored as one byte after the other fields.
    #[serde(skip)]
    pub is_reenrolled: bool,
}

impl OverrideRecord {
    pub fn stored_in(mark: &Cell) -> Self {
        let Content::Value(value) = &mark.content else { return Self::default() };
        let (record, rest) = postcard::take_from_bytes(value.bytes()).unwrap_or_default();
        Self { is_reenrolled: !rest.is_empty(), ..record }
    }

    pub fn to_content(&self) -> Content {
        let mut bytes = frame::encode(self);
        bytes.extend(self.is_reenrolled.then_some(1));
        Content::Value(Value::from(&bytes[..]))
    }

    /// Whether the logs may still lack the enrolment of some worker.
    pub fn awaits_gateways(&self) -> bool {
        !self.followed.is_empty() && !self.is_reenrolled
    }
}

impl Key {
    /// The cell that has a host's [`OverrideRecord`]. It gets a new version only when the host follows an override.
    pub const fn override_mark(host: HostId) -> Self {
        VarId::root(host).at(VarId::ROOT_LEN / 2 + 1)
    }
}

/// The high half of the maker of a disposable id.
const DISPOSABLE: u64 = 0xffff_fffe;

/// A **disposable** id marks the stamp or the value of a copy that its host may drop. Such a serial has its highest bit
/// set. So a session makes such an id only if it has drawn one maker in four billion, and has made two billion variables.
impl VarId {
    /// The stamp with a disposable id that `hash` chooses.
    pub const fn disposable(host: HostId, hash: u64) -> Self {
        Self { host, maker: DISPOSABLE << 32 | hash >> 32, serial: (hash as u32 | 1 << 31) & !1 }
    }

    #[inline]
    pub const fn is_disposable(self) -> bool {
        self.maker >> 32 == DISPOSABLE && self.serial >> 31 == 1
    }

    /// A range that has all the disposable ids of `host`.
    pub fn disposables(host: HostId) -> RangeInclusive<Self> {
        Self::disposable(host, 0)..=Self::disposable(host, u64::MAX).copy()[1]
    }

    /// The two variables of the copy that has this stamp: the stamp itself, and the value.
    pub const fn copy(self) -> [Self; 2] {
        [self, Self { serial: self.serial.wrapping_add(1), ..self }]
    }
}

#[test]
fn both_ids_of_a_copy_are_disposable_and_a_sessions_first_ids_are_not() {
    let host = HostId(3);
    for hash in [0, 1, 0x1234_5678_9abc_def1, u64::MAX] {
        for var in VarId::disposable(host, hash).copy() {
            assert!(var.is_disposable() && VarId::disposables(host).contains(&var));
            assert!(!VarId { serial: 1 << 30, ..var }.is_disposable());
        }
    }
    assert!(!crate::snapshot::cover_of(host, Term(u64::MAX)).is_disposable());
}
