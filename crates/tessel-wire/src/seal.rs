//! Ids that cannot be mistyped or used by another session.
//!
//! - A commit's id is **sealed** to its participants: it includes a digest of their list. With any
//!   other list the id is invalid. So no client can have a commit decided by only some of its
//!   hosts, or by another host.
//! - A session's id is a one-way digest of its **secret**, which it shows only to its gateways.
//!   Anyone who knows a commit's id can ask for its outcome, but only its session can send or
//!   release it.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::{HostId, SessionId, Timestamp, TxId};

/// What a worker shows to prove which session it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(#[serde(with = "crate::codec::fixed")] pub u64);

impl Secret {
    pub fn session(self) -> SessionId {
        SessionId(SipHasher13::new_with_keys(self.0, 0).finish())
    }
}

impl TxId {
    /// The id of a commit on `hosts`, in that order.
    pub fn new(
        born: Timestamp,
        session: SessionId,
        hosts: impl IntoIterator<Item = HostId>,
    ) -> Self {
        let mut seal = SipHasher13::new_with_keys(session.0, born.0);
        hosts.into_iter().for_each(|host| seal.write(&host.0.to_le_bytes()));
        Self { born, session, seal: seal.finish() }
    }

    /// Whether these are its participants.
    pub fn is_sealed_to(self, hosts: impl IntoIterator<Item = HostId>) -> bool {
        self == Self::new(self.born, self.session, hosts)
    }
}
