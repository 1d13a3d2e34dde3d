//! The identifiers by which the gateway's parts refer to one another's work.

use tessel_base::ConnId;
use tessel_wire::RequestId;

/// One request of one worker: the address of its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    pub conn: ConnId,
    pub id: RequestId,
}

/// One query to one host. Fetches are numbered in the order in which they are sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(pub u64);

/// One parked transaction. Parks are numbered in the order in which they begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParkId(pub u64);

impl ParkId {
    /// The lowest and the highest possible id.
    pub const ALL: (Self, Self) = (Self(0), Self(u64::MAX));
}

/// A group of parks that were woken together. Waves are numbered in the order of waking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaveId(pub u64);
