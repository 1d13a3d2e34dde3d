//! Identifiers, timestamps and priorities.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl From<$int> for $name {
            fn from(number: $int) -> Self {
                Self(number)
            }
        }

        impl From<$name> for $int {
            fn from(name: $name) -> Self {
                name.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

number! {
    /// Drawn at random when a cluster is founded.
    ClusterId(u64), "{:016x}"
}
number! {
    /// A process with a data folder. Numbered from 1.
    NodeId(u32), "{}"
}
number! {
    /// A shard of the variables. It has the number of the node that it was created for.
    HostId(u32), "{}"
}
number! {
    /// Drawn at random each time a worker starts, and kept across its reconnections.
    SessionId(u64), "{:016x}"
}
number! {
    /// A reading of a logical clock. It tends to advance by one each microsecond.
    Timestamp(u64), "{}"
}
number! {
    /// Raft's term. A host has at most one leader in each.
    Term(u64), "{}"
}
number! {
    /// Pairs an answer with its request. The request's sender chooses it.
    RequestId(u64), "{}"
}

impl HostId {
    /// The host that keeps the [`ClusterMap`](crate::ClusterMap) and nothing else.
    pub const DIRECTORY: Self = Self(0);

    /// The host whose [table](VarId::names) has the name that hashes to `index`.
    pub fn of_name(index: u64, name_hosts: &[Self]) -> Self {
        name_hosts[(index % name_hosts.len() as u64) as usize]
    }
}

impl Timestamp {
    /// The version of whatever does not exist.
    pub const NEVER: Self = Self(0);
    /// No honest clock gets this far, so refusing larger timestamps rules out overflow.
    pub const LIMIT: Self = Self(1 << 62);

    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// A variable of any [`Shape`](crate::Shape).
///
/// The worker that creates a variable numbers it, so creating one needs no message and no id is
/// used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VarId {
    pub host: HostId,
    #[serde(with = "crate::codec::fixed")]
    pub maker: u64,
    pub serial: u32,
}

impl VarId {
    /// The length of [`VarId::root`].
    pub const ROOT_LEN: u64 = 4096;

    /// The array of empty values that every host starts with. On the directory, its first element
    /// holds the map.
    pub const fn root(host: HostId) -> Self {
        Self { host, maker: 0, serial: 0 }
    }

    /// The table that every host starts with, for its part of the names.
    pub const fn names(host: HostId) -> Self {
        Self { host, maker: 0, serial: 1 }
    }

    /// Its place in the order of all ids.
    #[inline]
    pub fn number(self) -> u128 {
        u128::from(self.host.0) << 96 | u128::from(self.maker) << 32 | u128::from(self.serial)
    }

    /// The two variables that every host starts with. Neither is ever reclaimed.
    pub const fn inborn(host: HostId) -> [Self; 2] {
        [Self::root(host), Self::names(host)]
    }

    pub fn is_inborn(self) -> bool {
        Self::inborn(self.host).contains(&self)
    }

    pub const fn at(self, index: u64) -> Key {
        Key { var: self, index }
    }

    /// The cell of a lone variable or counter, the length of a bag or queue, or the first of a
    /// table's counters.
    pub const fn head(self) -> Key {
        self.at(0)
    }
}

/// Compares field by field, but as one number, so that a search among variables has no branch to
/// mispredict.
impl Ord for VarId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.number().cmp(&other.number())
    }
}

impl PartialOrd for VarId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for VarId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{:x}.{}", self.host, self.maker, self.serial)
    }
}

/// The unit of conflict: an element of an array or table, an item of a bag or queue, or a
/// [`VarId::head`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub var: VarId,
    pub index: u64,
}

impl Key {
    pub const fn host(self) -> HostId {
        self.var.host
    }
}

/// One attempt to commit. It is submitted once and never again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxId {
    /// A timestamp later than every timestamp the session has seen or used.
    pub born: Timestamp,
    #[serde(with = "crate::codec::fixed")]
    pub session: SessionId,
    /// A digest of the rest, and of the participants.
    #[serde(with = "crate::codec::fixed")]
    pub seal: u64,
}

/// A transaction's age in wound-wait, kept across reruns until it commits or parks. The smaller
/// priority is the older, and wins.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Priority {
    pub drawn: Timestamp,
    #[serde(with = "crate::codec::fixed")]
    pub session: SessionId,
}
