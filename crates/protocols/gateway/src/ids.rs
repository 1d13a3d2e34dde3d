//! The identifiers by which the gateway's parts refer to one another's work.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use tessel_base::ConnId;
use tessel_wire::RequestId;

/// One request of one worker. No two requests are the same caller, whatever ids their worker gives
/// them. So what a part has kept of a request that has ended is never taken for a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller {
    pub conn: ConnId,
    /// The worker's number for the request, which its response carries.
    pub id: RequestId,
    /// The gateway's own number for it, among those of its connection.
    pub serial: u64,
}

/// The serial is left out, so that a request's records can be prefetched before it has one.
impl Hash for Caller {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.conn, self.id).hash(hasher);
    }
}

/// One query to one host. Fetches are numbered in the order in which they are sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(pub u64);

/// One parked transaction. Parks are numbered in the order in which they begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ParkId(pub u64);

/// One connection's parks, each with the [`Caller::serial`] of its request.
pub type ConnParks = BTreeMap<RequestId, (u64, ParkId)>;

/// A group of parks that were woken together. Waves are numbered in the order of waking.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaveId(pub u64);
