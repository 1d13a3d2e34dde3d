//! The parts of a transaction: what it asks, what it relies on, and what it changes.

use std::ops::{Deref, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::deferred::{TakeFirst, Unmet, Update};
use crate::fields::Expected;
use crate::inspect::{Inspect, Inspection};
use crate::jobs::{About, JobKey, Question, Report, dead_letters_of};
use crate::jobs::{Ending, Job};
use crate::reclaim::Enrolment;
use crate::{HostId, Key, Shape, Term, Timestamp, TxId, Value, VarId};

bitflags::bitflags! {
    /// How a transaction uses a key. It decides which locks and which intents conflict.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    pub struct Access: u8 {
        /// Relies on exactly what is there.
        const READ = 1;
        /// Changes a count by some amount.
        const CHANGE = 2;
        /// Adds to the back of a queue, in a transaction that may then be undecided.
        const PUSH = 4;
        /// Removes from the front of a queue.
        const POP = 8;
        /// Relies on a count staying within bounds. Escrow decides which changes that allows.
        const BOUND = 16;
        /// Adds to the back of a queue at a host that commits in one step, and so leaves no intent.
        /// Such pushes do not conflict with each other. It is sent only in format 0.3.
        const APPEND = 32;
        /// Excludes everyone else.
        const WRITE = Self::READ.bits() | Self::CHANGE.bits();
    }
}

impl Access {
    /// Whether the access changes its key.
    pub fn is_change(self) -> bool {
        self.intersects(Self::CHANGE | Self::PUSH | Self::APPEND | Self::POP)
    }

    /// The same access, by a transaction that its key's host commits in one step.
    #[must_use]
    pub fn in_one_step(self) -> Self {
        if self.contains(Self::PUSH) { (self - Self::PUSH) | Self::APPEND } else { self }
    }

    /// Whether the two accesses fail to commute.
    pub fn conflicts_with(self, other: Self) -> bool {
        let disturbs = |a: Self, b: Self| {
            (a.contains(Self::READ) && b.is_change())
                || (a.contains(Self::WRITE) && !b.is_empty())
                || (a.contains(Self::PUSH) && b.contains(Self::APPEND))
        };
        disturbs(self, other)
            || disturbs(other, self)
            || (self & other).intersects(Self::PUSH | Self::POP)
    }
}

/// The counts from `min` to `max`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    pub min: i64,
    pub max: i64,
}

impl Bounds {
    pub const ANY: Self = Self { min: i64::MIN, max: i64::MAX };

    pub const fn exactly(count: i64) -> Self {
        Self { min: count, max: count }
    }

    pub fn covers(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    /// Every count that one of these could become, by a change that may or may not be made.
    #[must_use]
    pub fn widen(self, delta: i64) -> Self {
        Self {
            min: self.min.saturating_add(delta.min(0)),
            max: self.max.saturating_add(delta.max(0)),
        }
    }

    /// The counts that are within these bounds once `delta` has been added to them.
    #[must_use]
    pub fn before(self, delta: i64) -> Self {
        Self { min: self.min.saturating_sub(delta), max: self.max.saturating_sub(delta) }
    }

    /// The counts that are in both.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self { min: self.min.max(other.min), max: self.max.min(other.max) }
    }
}

/// One question about one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    pub key: Key,
    pub want: Want,
    pub lock: Lock,
}

impl Ask {
    /// Whether it takes a lock or reserves an item, and so may have to wait for another call.
    pub fn wants_lock(&self) -> bool {
        self.lock != Lock::None || self.want.is_take() || matches!(self.want, Want::Lock(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// The value, or the exact count or length.
    Exact,
    /// Whether the count is within bounds: [`Found::Within`] if so, or else the exact count.
    Within(Bounds),
    /// An item of the bag or queue whose head this is, other than those the attempt has taken
    /// already, or else the exact length. The item is reserved whatever the ask's [`Lock`].
    Item { taken: Taken },
    /// A speculative take: a first item that the attempt may turn out not to want. The answer
    /// leaves out this ask if an earlier ask was given an item, or if it would have to wait long.
    SpeculativeTake,
    /// Only a lock, with this access, for a key that the attempt changes without reading it.
    Lock(Access),
    /// Which values are not empty in the table whose head this is, from this index on. For a bag or
    /// queue, its items from this index on, none of which is reserved.
    Listing(u64),
    /// As `Exact`, or else [`Found::Busy`] if it would have to wait, or wound a lock's holder. Only a
    /// gateway may ask this, for a batch.
    IfFree,
    /// Up to this many items from the front of a queue, or else its length of zero. Only a gateway
    /// may ask this, for a batch.
    Front(u32),
    /// A [look](crate::inspect) at the variable, which is no part of any transaction.
    Inspect(Inspect),
    /// A question about a work queue. Since format 0.3.
    Jobs(Box<Question>),
    /// Up to `most` of the items that follow the index `after` in a queue, as [`Found::Front`]. It never
    /// waits, reserves nothing, and may stop short. Each item is what [`Self::Item`] would have found after
    /// the one before it. Since format 0.5.
    Following { after: u64, most: u32 },
}

impl Want {
    /// Whether it asks for an item or a job to be reserved.
    pub fn is_take(&self) -> bool {
        matches!(self, Self::Item { .. } | Self::SpeculativeTake) || self.is_claim()
    }

    /// Whether it asks for a work queue's next job.
    pub fn is_claim(&self) -> bool {
        matches!(self, Self::Jobs(question) if matches!(question.about, About::Next(_)))
    }

    /// Whether the answer is a page of many cells or items.
    pub fn is_page(&self) -> bool {
        matches!(
            self,
            Self::Listing(_) | Self::Front(_) | Self::Inspect(_) | Self::Following { .. }
        ) || matches!(self, Self::Jobs(question) if matches!(question.about, About::Page(..)))
    }
}

/// The items of a bag or queue that an attempt has been given already. It derefs to their indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// In ascending order. For a queue, only the last matters.
    pub indexes: Vec<u64>,
    /// If this is set, `indexes` lists only the items in this range, which keeps the ask short. A bag
    /// then answers with a free item in the range, or else with [`Found::Busy`].
    pub window: Option<RangeInclusive<u64>>,
}

impl Taken {
    pub const NONE: &Self = &Self { indexes: Vec::new(), window: None };

    pub fn has(&self, index: u64) -> bool {
        self.indexes.binary_search(&index).is_ok()
    }
}

impl FromIterator<u64> for Taken {
    fn from_iter<I: IntoIterator<Item = u64>>(indexes: I) -> Self {
        Self { indexes: indexes.into_iter().collect(), window: None }
    }
}

impl Deref for Taken {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        &self.indexes
    }
}

/// The lock that a read takes, to keep younger transactions from invalidating its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lock {
    /// No lock, as suits an optimistic first attempt.
    None,
    /// A lock shared with whoever uses the key the same way: readers, or changers of a count.
    Shared,
    /// A lock that excludes everyone else.
    Exclusive,
    /// For an attempt that expects to read nothing more, so that its gateway may answer it from a
    /// batch. On a value it is otherwise `Exclusive`, and on a queue's item it is `None`.
    Batch,
}

/// The answer to an [`Ask`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub found: Found,
    /// The version of the key that was asked about: what to park on, and for an exact answer
    /// what to rely on.
    pub version: Timestamp,
    /// The start of the answer's validity interval, which ends at the clock in [`Answer::Read`].
    pub since: Timestamp,
    /// Whether `version` is sure to outlive this leader.
    pub durable: bool,
}

impl Seen {
    /// Roughly how many bytes the answer takes in memory, which is more than on the wire.
    pub fn weight(&self) -> usize {
        let on_heap = match &self.found {
            Found::Value(value) | Found::Item { value, .. } => value.weight(),
            Found::Front(items) => items.iter().map(|(_, value)| value.weight()).sum(),
            Found::Listing(listing) => {
                size_of_val(&listing.indexes[..])
                    + listing.items.iter().map(Value::weight).sum::<usize>()
            }
            Found::Jobs(report) => report.values().map(|it| size_of::<Self>() + it.weight()).sum(),
            Found::Inspection(inspection) => {
                let weights = inspection.values.iter().map(|it| size_of_val(it) + it.1.weight());
                size_of::<Inspection>() + weights.sum::<usize>()
            }
            _ => 0,
        };
        size_of::<Self>() + on_heap
    }

    /// The conditions besides [`Self::condition`], which only an answer that offers several jobs has.
    pub fn further_conditions(&self, key: Key) -> impl Iterator<Item = ReadCondition> {
        let offers = if let Found::Jobs(report) = &self.found { report.offers() } else { &[] };
        offers.iter().skip(1).map(move |offer| offer.condition(key.var))
    }

    /// What a commit must validate if it relies on this answer to `want` at `key`.
    pub fn condition(&self, key: Key, want: &Want) -> Option<ReadCondition> {
        match (&self.found, want) {
            (Found::Value(_) | Found::Count(_) | Found::Listing(_), _) => {
                Some(ReadCondition::Version(key, self.version))
            }
            (&Found::SpeculativeValue { by, .. } | &Found::SpeculativeItem { by, .. }, _) => {
                Some(ReadCondition::LeftBy(key, by))
            }
            (Found::Missing, _) => Some(ReadCondition::Version(key, Timestamp::NEVER)),
            (Found::Within, &Want::Within(bounds)) => Some(ReadCondition::Within(key, bounds)),
            (&Found::Item { index, .. }, _) => {
                Some(ReadCondition::Version(key.var.at(index), Timestamp(index)))
            }
            (Found::Jobs(report), _) => Some(match report.offers() {
                [first, ..] => first.condition(key.var),
                _ => ReadCondition::Version(key, self.version),
            }),
            // A variable's kind never changes.
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Value(Value),
    Count(i64),
    Within,
    /// An item's version is its index, for as long as it is there.
    Item {
        index: u64,
        value: Value,
    },
    Lock,
    /// There is no such variable or element. Its version is [`Timestamp::NEVER`].
    Missing,
    /// The variable is not of the kind that the ask is for.
    WrongKind,
    /// A speculative value, written by an earlier member of a batch that the gateway has not sent
    /// yet. It has no version and no validity interval.
    SpeculativeValue {
        value: Value,
        by: TxId,
    },
    Listing(Box<Listing>),
    /// Others are using the key, or a bag has no free item in a [`Taken::window`]. This says
    /// nothing about its content.
    Busy,
    /// A queue's first items, or those that follow some other, each with its index.
    Front(Vec<(u64, Value)>),
    /// The item that is at the front of a queue once a batch's earlier members, of which `by` is
    /// the last, have taken theirs. Like a speculative value, it has no validity interval.
    SpeculativeItem {
        index: u64,
        value: Value,
        by: TxId,
    },
    Inspection(Box<Inspection>),
    Jobs(Box<Report>),
}

impl Found {
    /// The member of a batch whose commit this answer follows from, if it is speculative.
    pub fn left_by(&self) -> Option<TxId> {
        match *self {
            Self::SpeculativeValue { by, .. } | Self::SpeculativeItem { by, .. } => Some(by),
            _ => None,
        }
    }
}

/// The indexes of a table's values that are not empty, or of a bag's or queue's items. They are in
/// order, up to but not including `next`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub indexes: Vec<u64>,
    /// The item at each of those indexes. A table's values change without its head, so it has none.
    pub items: Vec<Value>,
    /// The index to continue from, unless the listing is complete.
    pub next: Option<u64>,
}

/// Something an attempt saw, and that must still be true when it commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReadCondition {
    Version(Key, Timestamp),
    /// The bounds are on the count before this transaction's own change.
    Within(Key, Bounds),
    /// The named transaction was the last in the batch to write the key, or to take from the queue
    /// whose head it is. Only that batch can check this.
    LeftBy(Key, TxId),
}

impl ReadCondition {
    pub fn key(self) -> Key {
        let (Self::Version(key, _) | Self::Within(key, _) | Self::LeftBy(key, _)) = self;
        key
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    Set(Key, Value),
    Add(Key, i64),
    /// Adds an item to a bag or queue, and one to its length.
    Put(VarId, Value),
    /// Removes an item, and one from the length. The item must still be there.
    Take(Key),
    /// A [deferred](crate::deferred) operation. This and the rest are since format 0.3.
    TakeFirst(Box<TakeFirst>),
    /// A deferred operation.
    Update(Box<Update>),
    /// As `Set`, with the result of the commit's operation that has this number.
    SetResult(Key, u8),
    /// As `Put`, with such a result.
    PutResult(VarId, u8),
    /// Changes nothing, but the commit is refused unless this was true of the cell before it. It ties a
    /// change of a counter field to its record. A [`ReadCondition`] has no room for bytes.
    Expect(Key, Box<Expected>),
    /// Writes to a [work queue](crate::jobs). At a job's key the value is its record, or is empty. At a
    /// lease's key it is an `Ending`. At an item's key it is empty, and removes that item wherever it is.
    Job(Key, Value),
    /// Changes nothing, but the commit's record holds the variables that the value refers to. They are those of
    /// a result that the worker has itself taken from this bag or queue. Since format 0.5.
    Hold(VarId, Value),
}

impl Write {
    /// The cell whose version it changes: for an item, the head of its bag or queue.
    pub fn cell(&self) -> Key {
        match *self {
            Self::Set(key, _) | Self::Add(key, _) | Self::SetResult(key, _) => key,
            Self::Put(var, _) | Self::Take(Key { var, .. }) | Self::PutResult(var, _) => var.head(),
            Self::Hold(source, _) => source.head(),
            Self::Update(ref update) => update.key,
            Self::Job(key, _) if JobKey::of(key.index) == JobKey::Item => key.var.head(),
            Self::Expect(key, _) | Self::Job(key, _) => key,
            // A take with no sources is refused before anything relies on this.
            Self::TakeFirst(ref take) => {
                take.sources.first().map_or(VarId::root(HostId::DIRECTORY), |it| it.var).head()
            }
        }
    }

    /// The value that it stores, if that is known.
    pub fn value(&self) -> Option<&Value> {
        match self {
            Self::Set(_, value) | Self::Put(_, value) | Self::Job(_, value) => Some(value),
            Self::Hold(_, refs) => Some(refs),
            _ => None,
        }
    }

    /// The item that it removes, if any.
    pub fn taken(&self) -> Option<Key> {
        match *self {
            Self::Take(key) => Some(key),
            Self::Job(key, _) if JobKey::of(key.index) == JobKey::Item => Some(key),
            _ => None,
        }
    }

    /// The key of a job or a lease that it writes, if any, and what it writes there.
    pub fn job(&self) -> Option<(Key, &Value)> {
        match self {
            Self::Job(key, value) if JobKey::of(key.index) != JobKey::Item => Some((*key, value)),
            _ => None,
        }
    }

    /// Whether it may make a job claimable, now or later, if its variable is a work queue.
    pub fn may_offer_job(&self) -> bool {
        matches!(self, Self::Put(..) | Self::PutResult(..) | Self::Job(..))
    }

    /// Whether it may give a job a place, if its variable is a work queue.
    pub fn may_place_job(&self) -> bool {
        match self.job() {
            Some((key, value)) if JobKey::of(key.index) == JobKey::Lease => {
                !matches!(Ending::of(value), Some(Ending::Finish | Ending::Extend(_)))
            }
            Some((_, record)) => Job::of(record)
                .is_some_and(|it| it.stage.lease().is_none() || it.place.0 == Timestamp::NEVER),
            None => matches!(self, Self::Put(..) | Self::PutResult(..)),
        }
    }

    /// About how many bytes it takes, besides its key.
    pub fn weight(&self) -> usize {
        match self {
            Self::TakeFirst(take) => size_of_val(&take.sources[..]) + size_of_val(&take.guard[..]),
            Self::Update(update) => update.path.iter().map(|it| size_of_val(it) + it.len()).sum(),
            Self::Expect(_, expected) => expected.weight(),
            _ => self.value().map_or(0, Value::weight),
        }
    }
}

/// One host's part of a transaction. Its variables are created first, then its writes are applied
/// in order. A key has at most one `Set`, `Add` or `Take`, but in a batch one for each member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub conditions: Vec<ReadCondition>,
    pub creates: Vec<(VarId, Shape)>,
    pub writes: Vec<Write>,
    /// A correct worker sets this if the part creates a variable, stores a reference, or is at the
    /// host of a variable that another part stores a reference to.
    pub registration: Option<Box<Registration>>,
}

/// What a host needs to know of a transaction for [garbage collection](crate::reclaim).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The clock in the host's answer to the worker's [`Query::Enrol`].
    pub enrolled_at: Timestamp,
    /// The other hosts that are to store references to this host's variables, and to which.
    pub referrers: Vec<(HostId, Vec<VarId>)>,
}

impl Part {
    /// The variables that it creates or stores references to.
    pub fn refs(&self) -> impl Iterator<Item = VarId> {
        let created =
            self.creates.iter().flat_map(|(var, shape)| [var].into_iter().chain(shape.refs()));
        let stored = self.writes.iter().filter_map(Write::value).flat_map(Value::refs);
        created.chain(stored).copied()
    }

    /// Whether it has any [`Self::refs`], or takes an item, which may have some.
    pub fn may_store_refs(&self) -> bool {
        let stores = |write: &Write| write.value().is_some_and(|it| !it.refs().is_empty());
        !self.creates.is_empty()
            || self.writes.iter().any(|it| stores(it) || matches!(it, Write::TakeFirst(_)))
    }

    /// About how many bytes it takes in a message or in a log.
    pub fn weight(&self) -> usize {
        let created = self.creates.iter().map(|(_, shape)| shape.weight());
        let stored = self.writes.iter().map(Write::weight);
        let keys = self.creates.len() + self.writes.len() + self.conditions.len();
        created.chain(stored).sum::<usize>() + keys * size_of::<ReadCondition>()
    }

    /// Every variable that it names, and the root of each work queue that it claims from.
    pub fn used(&self) -> impl Iterator<Item = VarId> {
        let referrers = self.registration.iter().flat_map(|it| &it.referrers);
        let listed = referrers.flat_map(|(_, vars)| vars).copied();
        let claims = self.takes().flat_map(|take| &take.sources).filter(|it| it.lease.is_some());
        let queues = claims.map(|source| crate::jobs::root_of(source.var));
        self.touched().chain(self.refs()).chain(listed).chain(queues)
    }

    /// The variables that it relies on or writes to.
    pub fn touched(&self) -> impl Iterator<Item = VarId> {
        let written = self.writes.iter().map(|write| write.cell().var);
        let jobs = self.writes.iter().filter_map(Write::job);
        let written = written.chain(jobs.map(|(key, _)| dead_letters_of(key.var)));
        let sources = self.takes().flat_map(|take| &take.sources).map(|source| source.var);
        self.conditions.iter().map(|condition| condition.key().var).chain(written).chain(sources)
    }

    /// The tables whose [epochs](Shape::EPOCH) it names, each with its condition.
    pub fn epochs(&self) -> impl Iterator<Item = (VarId, Bounds)> {
        self.conditions.iter().filter_map(|condition| match *condition {
            ReadCondition::Within(Key { var, index: Shape::EPOCH }, bounds) => Some((var, bounds)),
            _ => None,
        })
    }
}

/// A request to one host that changes no variable, and so may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answers all the asks from one state, with a clock of at least `at`.
    Read { asks: Vec<Ask>, at: Timestamp },
    /// Checks that the conditions are true from `at` on, and raises the clock to `at`.
    Extend { conditions: Vec<ReadCondition>, at: Timestamp },
    /// As `Extend`, but answers only once all that this leader has shown is durable and it is confirmed
    /// by a read index to be the leader still. It ends a transaction that writes nothing.
    Confirm { conditions: Vec<ReadCondition>, at: Timestamp },
    /// Logs that a connection may have references that it got at the host. Gets `Holds` as `Confirm` does.
    Enrol(Box<Enrolment>),
    /// Keeps a variable for at least this many milliseconds. Gets `Holds` once that is durable.
    Export(VarId, u64),
    /// Is this variable's export still in force? Gets `Holds` as `Confirm` does, or else `Conflict`.
    Import(VarId),
    /// Could the host have dropped this commit's record? Gets `Recollection`, as `Confirm` gets `Holds`.
    Recollect(TxId),
    /// As a first `Read`, but answered only when a `Confirm` would be. A transaction that reads no
    /// more, and writes nothing, then needs no second round.
    ConfirmedRead(Vec<Ask>),
    /// Gets `Feed`, as `Confirm` gets `Holds`. Since format 0.3.
    Feed(Box<crate::feed::Request>),
    /// Drops the copy of a copied variable that has this stamp, and nothing else. Gets `Holds` once that is durable. Since format 0.5.
    DropCopy(VarId),
}

impl Query {
    /// What the query asks about single keys, if it is a read.
    pub fn asks(&self) -> &[Ask] {
        match self {
            Self::Read { asks, .. } | Self::ConfirmedRead(asks) => asks,
            _ => &[],
        }
    }

    pub fn at(&self) -> Timestamp {
        match *self {
            Self::Read { at, .. } | Self::Extend { at, .. } | Self::Confirm { at, .. } => at,
            Self::Feed(ref request) => request.at,
            _ => Timestamp::NEVER,
        }
    }
}

/// A host's answer to a [`Query`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// `seen` may answer only the first asks, to keep within the size limit. Ask again for the
    /// rest.
    Read {
        seen: Vec<Seen>,
        clock: Timestamp,
        term: Term,
    },
    Holds {
        clock: Timestamp,
        term: Term,
    },
    /// A condition no longer holds, or a read without a lock keeps being overtaken. Rerun, with locks.
    Conflict,
    Recollection(Recollection),
    /// Since format 0.3.
    Feed(Box<crate::feed::Reply>),
}

/// What a host can tell of a commit that some participant has no record of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recollection {
    /// This host still has the record.
    Committed(Timestamp),
    /// The commit's session has been enrolled here since before the commit was born, so no host has
    /// dropped an unreleased record of it.
    SessionLasts,
    /// This host has dropped no unreleased record of a commit born as late as this one.
    NoneForgotten,
    PerhapsForgotten,
}

/// Why a transaction was not applied, and never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It conflicted with another transaction, or met a fence. A rerun may succeed.
    Conflict,
    /// It writes to a variable or element that does not exist.
    Missing(Key),
    /// It uses a variable as another kind than it is.
    WrongKind(Key),
    /// It would take a count above the most that the count can hold.
    Overflow(Key),
    /// It breaks a limit or a rule of [`Part`]; no correct worker sends this.
    Malformed,
    /// Its [`Registration`] has been revoked, or its enrolment has ended. A rerun should enrol again.
    NotEnrolled,
    /// It will not be applied from now on, but a host may have dropped the record that it was. Unlike
    /// the others, this proves nothing until [`Query::Recollect`] has ruled that out.
    PerhapsForgotten,
    /// Its deferred operations have not been run. Since format 0.3.
    Unmet(Unmet),
    /// It would store more at a host that has a replica on a nearly full node. Since format 0.3.
    Full(crate::capacity::Shortage),
}
