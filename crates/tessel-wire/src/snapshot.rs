//! The messages by which programs take snapshots and read them.
//!
//! A **reader** is one program's use of one snapshot. It is named by a [`Priority`] of its session.

use serde::{Deserialize, Serialize};

use crate::backup::{Order, Report};
use crate::{HostId, Key, NodeId, Priority, Seen, Term, Timestamp, Value, VarId, Want};

/// Names a cut, by the node that made it and a number that the node never uses again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CutId(pub NodeId, pub u64);

/// The hosts that a reader wants in its cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The cut fails without these. From a worker, an empty list means every host.
    pub needed: Vec<HostId>,
    /// Whether the cut is also to have every other host that can be reached.
    pub is_wide: bool,
}

impl Scope {
    pub const CLUSTER: Self = Self { needed: Vec::new(), is_wide: true };
}

/// A cut that has been made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub id: CutId,
    /// The cut has exactly the transactions whose [stamps](crate::feed::Position) are at most this.
    pub stamp: Timestamp,
    /// In the order of their hosts.
    pub images: Vec<ImageAt>,
}

/// Where a host's image is. It stays at the node that took it, whichever node leads later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageAt {
    pub host: HostId,
    pub node: NodeId,
    pub term: Term,
}

/// The id whose export **covers** the images that `host` took in `term`. While that export lasts, later leaders
/// keep whatever those images may refer to.
pub fn cover_of(host: HostId, term: Term) -> VarId {
    VarId { host, maker: u64::MAX, serial: term.0 as u32 }
}

/// What a reader asks of its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Asks for a cut that is made after this request, and is kept for so long. Gets `Opened`.
    Open { scope: Scope, life_ms: u64 },
    /// Gets `Seen` or `Page`.
    Read(CutId, ImageAt, Read),
    /// Has this connection keep a cut that an earlier one opened. It has no response.
    Resume { cut: Cut, life_ms: u64 },
    /// Ends the reader. It has no response.
    Close,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// Gets `Seen`, which answers at least the first of these.
    Keys(Vec<(Key, Want)>),
    /// Gets `Page`, with what an array, table, bag or queue holds from this key on.
    Scan(Scan),
    /// Gets `DelayClock`, if the image's node still leads the host. Since format 0.4.
    DelayClock,
}

/// Where a page starts, and what it has of a record table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    pub from: Key,
    /// Whether each record is to have its counts in place of its [pointers](crate::pointers).
    pub fills_counts: bool,
}

/// A scan of the cells as they are stored.
impl From<Key> for Scan {
    fn from(from: Key) -> Self {
        Self { from, fills_counts: false }
    }
}

/// What one node asks of another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Asks the receiver to include a reader in the next cut that it makes. Gets `Opened`.
    Open(Priority, Scope),
    /// Asks a leader how long its commits should run before the next pause. Gets `Rest`.
    Pace,
    /// Gets `Report`.
    Order(CutId, Order),
    /// Ends a cut that has failed. It has no reply, and nor have the next two.
    Abandon(CutId),
    /// Starts or renews these readers' leases on an image.
    Keep(CutId, Vec<Priority>),
    End(CutId, Priority),
    /// Gets `Seen` or `Page`, and renews the reader's lease.
    Read(CutId, Priority, Read),
}

/// The reply to a [`Request`] or a [`Message`]. Any of them may get `Failed`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Opened(Cut),
    Rest {
        us: u64,
    },
    Report(Report),
    Seen(Vec<Seen>),
    Page(Page),
    Failed(Failure),
    /// What the host's clock for delays shows now. Since format 0.4.
    DelayClock {
        us: u64,
    },
}

impl Reply {
    /// Whether it has a value that refers to a variable.
    pub fn has_refs(&self) -> bool {
        let refers = |value: &Value| !value.refs().is_empty();
        match self {
            Self::Seen(seen) => seen.iter().any(|seen| match &seen.found {
                crate::Found::Value(value) | crate::Found::Item { value, .. } => refers(value),
                crate::Found::Jobs(_) => true,
                crate::Found::Listing(listing) => listing.items.iter().any(refers),
                _ => false,
            }),
            Self::Page(Page { contents: Contents::Values(values), .. }) => {
                values.iter().any(refers)
            }
            _ => false,
        }
    }

    /// Roughly how many bytes of data it has.
    pub fn weight(&self) -> usize {
        match self {
            Self::Seen(seen) => seen.iter().map(Seen::weight).sum(),
            Self::Page(Page { contents: Contents::Counts(counts), .. }) => size_of_val(&counts[..]),
            Self::Page(Page { contents: Contents::Values(values), .. }) => {
                values.iter().map(|value| size_of::<Value>() + value.weight()).sum()
            }
            _ => 0,
        }
    }
}

/// One step of a scan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub contents: Contents,
    /// The index to continue from, unless this page is the last.
    pub next: Option<u64>,
}

/// Consecutive elements of an array, the values of a table that are not empty, or items.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Counts(Vec<i64>),
    Values(Vec<Value>),
}

/// Why a snapshot cannot be taken or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("host {0} cannot be reached")]
    Unreachable(HostId),
    #[error("its lifetime is over; take another, with a longer one if need be")]
    Expired,
    #[error(
        "host {0} ended it, as its snapshots kept over {mib} MiB that has since been overwritten, \
         or more than its node had memory for; take another, and read it sooner",
        mib = crate::limits::SNAPSHOT_BYTES >> 20
    )]
    TooMuchMemory(HostId),
    #[error("the node that had its part of host {0} has failed or given that up; take another")]
    Lost(HostId),
    #[error("host {0} has {most} snapshots open already", most = crate::limits::SNAPSHOTS)]
    TooMany(HostId),
    /// No node sends this any longer.
    #[error("the cluster's format has no snapshots")]
    OldFormat,
    #[error("host {0} joined as it was taken, so it has no position in the feed; take another")]
    Joined(HostId),
}
