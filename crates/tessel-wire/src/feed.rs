//! The change feed: what a host keeps of its changes, and how a consumer asks for that.
//!
//! A **consumer** is a name for which every host keeps a **backlog** of the parts that it has applied.
//! `tessel_worker::feed` joins those parts into transactions, and explains their order. All of this
//! is since format 0.3.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::inspect::Outline;
use crate::jobs::bag_of;
use crate::log::Mutation;
use crate::{
    Cell, Content, Delivery, HostId, HostTime, Key, Shape, Timestamp, Value, VarId, WallTime,
    frame, limits,
};

/// Fails unless a consumer may have this name, which is shown in metrics and tables.
pub fn check_name(name: &str) -> Result<(), String> {
    let (most, is_plain) = (limits::CONSUMER_NAME_BYTES, |it: char| {
        it.is_ascii_alphanumeric() || "-_./:".contains(it)
    });
    match (1..=most).contains(&name.len()) && name.chars().all(is_plain) {
        true => Ok(()),
        false => {
            Err(format!("a consumer's name has 1 to {most} letters, digits or any of `-_./:`"))
        }
    }
}

/// A transaction's place in the feed, or a place between two transactions.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The highest of the participants' [readings](Acceptance::reading).
    pub stamp: Timestamp,
    /// See [`Header::tie`].
    #[serde(with = "crate::codec::fixed")]
    pub tie: u64,
    /// The transaction's place in its batch, if it is in one.
    pub place: u32,
}

impl Position {
    /// The position after every transaction that has this stamp.
    pub const fn after(stamp: Timestamp) -> Self {
        Self { stamp, tie: u64::MAX, place: u32::MAX }
    }

    /// The highest stamp that no transaction after this position can have.
    pub fn done(self) -> Timestamp {
        Timestamp(self.stamp.0.saturating_sub((self != Self::after(self.stamp)).into()))
    }
}

/// What a host knows of a consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consumer {
    /// The consumer needs no transaction whose stamp is at or below this.
    pub done: Timestamp,
    pub terms: Terms,
    /// Why the host no longer keeps anything for it.
    pub lapse: Option<Lapse>,
}

/// How much a host does for a consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The consumer lapses once one host's backlog for it is larger than this.
    pub keep_bytes: u64,
    /// Whether it is dropped once it has been silent for a while.
    pub is_temporary: bool,
}

/// Why a consumer cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Lapse {
    #[error("it fell further behind than host {0} keeps changes for")]
    Behind(HostId),
    #[error("an override may have lost some changes of host {0}")]
    Overridden(HostId),
    #[error("host {0} has dropped it")]
    Dropped(HostId),
    #[error("host {0} no longer has the changes that follow this position")]
    Passed(HostId),
    #[error("a host has lost its part of a transaction")]
    Torn,
    /// Since format 0.4.
    #[error("host {0} has not given it this position, or has since gone back to an earlier state")]
    NeverGiven(HostId),
}

/// What a host's clocks showed when it accepted a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub reading: Timestamp,
    pub wall: WallTime,
}

/// What a backlog says of a part, before its changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Tells the transaction from any other that has its stamp. It is the seal of the transaction's id,
    /// or the host's number if the leader made the change by itself.
    #[serde(with = "crate::codec::fixed")]
    pub tie: u64,
    pub participants: u32,
    /// It is the default if the part was prepared before the host had a consumer.
    pub accepted: Acceptance,
    /// The host's clock as it applied the part. This is at least the transaction's stamp, and never
    /// falls from one part to the next.
    pub applied: Timestamp,
}

/// One entry of a backlog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Part(Header),
    /// The changes from here on are those of the batch's member at this place.
    Member(u32),
    Change(Change),
    /// A **closed mark**: every later part of this host has a higher reading.
    Closed(Timestamp),
}

impl Entry {
    /// About how many bytes it keeps in memory.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Change(Change::Cell { old, new, .. }) => old.weight() + new.content.weight(),
                Self::Change(Change::Item { value, .. }) => value.weight(),
                Self::Change(Change::Context(_, content)) => content.weight(),
                Self::Change(Change::Other(_, bytes)) => bytes.len(),
                _ => 0,
            }
    }
}

/// One thing that a transaction did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Cell {
        key: Key,
        form: Form,
        old: Content,
        new: Cell,
    },
    Item {
        key: Key,
        form: Form,
        value: Value,
        is_put: bool,
    },
    /// A variable was reclaimed. Without [`Edit::DormantForms`], one that was dormant is called a `Var`.
    Free(VarId, Form),
    /// Any other [mutation of a variable](crate::log::Mutation::variable), such as its creation, encoded.
    /// At a host's root it may be a [reading of the host's clocks for timers](Self::of_time).
    Other(VarId, Bytes),
    /// No change, but what a cell of a record table held that the transaction relied on. A count's index
    /// is a hash, so only its record can say whose count it is.
    Context(Key, Content),
}

impl Change {
    /// No change, but what a host's clocks for delays and leases showed at the transaction's time.
    pub fn of_time(host: HostId, time: HostTime) -> Self {
        Self::Other(VarId::root(host), frame::encode(&Mutation::Time(time)).into())
    }

    /// The inverse of [`Self::of_time`].
    pub fn time(&self) -> Option<HostTime> {
        let Self::Other(var, encoded) = self else { return None };
        match var.is_inborn().then(|| frame::decode(encoded))? {
            Ok(Mutation::Time(time)) => Some(time),
            _ => None,
        }
    }

    /// What a timer was armed to do beforehand and afterwards, if this is a change of one.
    pub fn deliveries(&self) -> [Option<Delivery>; 2] {
        match self {
            Self::Cell { form: Form::Timer, old: Content::Value(old), new, .. }
                if let Content::Value(new) = &new.content =>
            {
                [old, new].map(Delivery::of)
            }
            Self::Other(_, encoded)
                if let Ok(Mutation::Create(_, Shape::Timer(cell), _)) = frame::decode(encoded) =>
            {
                [None, Delivery::of(&cell)]
            }
            _ => [None, None],
        }
    }

    /// Whether it changes one of `vars`, which are in order. A work queue's timers hold some of its jobs.
    pub fn concerns(&self, vars: &[VarId]) -> bool {
        let has = |var| vars.binary_search(&var).is_ok();
        has(self.var())
            || self.deliveries().iter().flatten().any(|it| has(it.target) || has(bag_of(it.target)))
    }

    pub fn var(&self) -> VarId {
        match *self {
            Self::Cell { key, .. } | Self::Item { key, .. } | Self::Context(key, _) => key.var,
            Self::Free(var, _) | Self::Other(var, _) => var,
        }
    }
}

/// An id that no variable has. A reader asks for it to say that it can follow an ordered map into new record tables.
/// A reader that does not is told that it is lost, once a table that it follows gets an [epoch](crate::Shape::EPOCH).
pub const fn knows_epochs(host: HostId) -> VarId {
    VarId { host, maker: 0, serial: u32::MAX }
}

/// The part of an [`Outline`] that never changes, in eight bytes. A capacity of zero stands for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    Var,
    Counter,
    VarArray { len: u32 },
    CounterArray { len: u32 },
    Bag { capacity: u32 },
    Queue { capacity: u32 },
    Table,
    Timer,
}

impl From<Outline> for Form {
    fn from(outline: Outline) -> Self {
        let short = |capacity: Option<i64>| capacity.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        match outline {
            Outline::Var => Self::Var,
            Outline::Counter => Self::Counter,
            Outline::VarArray { len } => Self::VarArray { len: len as u32 },
            Outline::CounterArray { len } => Self::CounterArray { len: len as u32 },
            Outline::Bag { capacity, .. } => Self::Bag { capacity: short(capacity) },
            Outline::Queue { capacity, .. } => Self::Queue { capacity: short(capacity) },
            Outline::Table => Self::Table,
            Outline::Timer => Self::Timer,
        }
    }
}

/// A whole transaction. Its counts are as the feed's order makes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub position: Position,
    /// The latest of the times at which its participants accepted it.
    pub time: WallTime,
    pub changes: Vec<Change>,
}

/// A [mutation](crate::log::Mutation::Feed) of a host's backlog or consumers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Sets or drops the acceptance of the prepared part that has this tie.
    Accepted(#[serde(with = "crate::codec::fixed")] u64, Option<Acceptance>),
    /// Each replica adds the changes from here until `End` to its backlog, so none is logged twice.
    Begin(Header),
    Member(u32),
    Context(Key),
    End,
    Closed(Timestamp),
    /// Drops the entries before the one with this number.
    Trim(u64),
    Consumer(Box<(String, Option<Consumer>)>),
    /// Adds entries that follow from no mutation of a variable.
    Entries(Vec<Entry>),
    /// This consumer may have been given any position up to this stamp. This and the rest are since
    /// format 0.4.
    Given(Box<(String, Timestamp)>),
    /// The position of the cut with this stamp has been given out.
    Cut(Timestamp),
    /// The dormant variables that the next part frees are recorded with their own forms.
    DormantForms,
}

/// A [query](crate::Query::Feed) about the feed. It first raises the host's clock to `at`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub at: Timestamp,
    pub want: Want,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// Adds a consumer, unless it is there and has not lapsed. Gets `Done`.
    Subscribe(String, Terms),
    /// Gets `Done`.
    Unsubscribe(String),
    /// Raises a consumer's [`Consumer::done`]. Gets `Done` or `Lapsed`.
    Keep(String, Timestamp),
    /// Only clients of 0.3 sent this, and hosts refuse it.
    Read { name: String, done: Timestamp, from: Option<u64>, vars: Option<Vec<VarId>> },
    /// Gets `Status`, with the lag behind each of these stamps.
    Status(Vec<Timestamp>),
    /// Records that the stamp `at` is given out, as the start of this consumer or else as a cut's
    /// position. Gets `Done`. This and the rest are since format 0.4.
    Give(Option<String>),
    /// Gets `Done` if the consumer may go on from this stamp, and otherwise `Lapsed`.
    Check(String, Timestamp),
    /// As `Keep`, after a `Check` of the stamp that the consumer has `reached`, but gets `Page`. With no
    /// number in `from`, that starts at the first part above `done`. It has only the changes of `vars`,
    /// which are in order, if they are given.
    ReadOn {
        name: String,
        done: Timestamp,
        from: Option<u64>,
        vars: Option<Vec<VarId>>,
        reached: Timestamp,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub clock: Timestamp,
    pub wall: WallTime,
    /// From the directory, every host in its map. Any later host will have readings above `clock`.
    pub hosts: Vec<HostId>,
    pub found: Found,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Done,
    Lapsed(Lapse),
    /// The host has as many consumers as it takes.
    TooMany,
    Page(Page),
    Status(Status),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// They may end in the middle of a part.
    pub entries: Vec<Entry>,
    /// The number of the entry to continue from.
    pub next: u64,
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub consumers: Vec<(String, Consumer)>,
    /// Every reading of the host is above this.
    pub born: Timestamp,
    pub lags: Vec<Lag>,
}

/// How much of a backlog comes after some stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// An estimate.
    pub bytes: u64,
    /// The age of the oldest such part.
    pub age_us: u64,
}

impl Reply {
    /// Roughly how many bytes of data it has.
    pub fn weight(&self) -> usize {
        let Found::Page(page) = &self.found else { return 0 };
        page.entries.iter().map(Entry::weight).sum()
    }
}
