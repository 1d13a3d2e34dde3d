//! The questions about a work queue that no single cell can answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Job, JobKey, Rank};
use crate::{ReadCondition, Timestamp, Value, VarId};

/// Where a job is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum State {
    /// It is due, and waits for a worker or for room in its group.
    Ready,
    /// It is not yet due, has been put off, or is backing off after a failure.
    Delayed,
    /// A worker has claimed it.
    Leased,
    /// It has had all its tries, and is among the dead letters.
    Dead,
    /// It has been finished or cancelled, and its id is still remembered.
    Ended,
}

impl State {
    /// The states that can be counted and listed.
    pub const LISTED: [Self; 4] = [Self::Ready, Self::Delayed, Self::Leased, Self::Dead];

    /// Its name in lower case.
    pub fn word(self) -> &'static str {
        match self {
            Self::Ready => "ready",
            Self::Delayed => "delayed",
            Self::Leased => "leased",
            Self::Dead => "dead",
            Self::Ended => "ended",
        }
    }
}

/// Parses the word for a state that can be listed.
impl std::str::FromStr for State {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        let state = Self::LISTED.into_iter().find(|state| state.word() == word);
        state.ok_or_else(|| format!("{word:?} is not one of ready, delayed, leased and dead"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub about: About,
    /// The attempt's own writes to the bag, without their payloads. The answer is as if they were made.
    pub own: Vec<(u64, Value)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum About {
    /// At the head: the jobs to claim, which are reserved. If there is none and the attempt has no writes of
    /// its own, the answer is a count of zero, as for any bag.
    Next(Run),
    /// At the head of the bag or of the dead letters: the plain item with this index.
    Item(u64),
    /// At the tally. Whoever asks must read both heads too, since plain items change only those.
    Counts,
    /// Likewise: at most this many of the jobs in a state, from a cursor on.
    Page(State, Cursor, u16),
    /// At the head: the counts as an [inspection](crate::inspect), which is no part of any transaction.
    Glance,
    /// At the head: the jobs or items that `Next` would give if no other transaction were using any, without
    /// their values. An ask with a lock waits for them, and reserves them. Since format 0.4.
    First(Run),
}

/// The claims that an attempt expects to make after the one that it is asking for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub more: u32,
    /// Whether each job will have given back its place in its group before the next is claimed.
    pub frees_places: bool,
}

/// Where a page starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cursor {
    #[default]
    Start,
    /// The index of a plain item or a dead letter.
    Item(u64),
    /// A ready job's group, which is zero if it has none.
    Ready(u64, Rank),
    /// A clock's number, and a time on it.
    Due(u8, u64, Rank),
    /// The same for a timer, with the version at which it was armed.
    Timer(u8, u64, Timestamp, VarId),
}

impl Cursor {
    /// Orders the cursors of delayed jobs, and those of dead ones. Delayed jobs go by the time at which they
    /// are expected, so all their cursors name the wall clock.
    pub fn position(self) -> (u64, Self) {
        match self {
            Self::Due(_, at_us, _) | Self::Timer(_, at_us, ..) => (at_us, self),
            _ => (0, self),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// One job or more, in the order in which to claim them.
    Next(Vec<Offer>),
    /// The next job is the one that the attempt has itself written at this index. A job that another commit
    /// puts meanwhile would come before it, so this answer relies on the head.
    Own(u64),
    Item(Value),
    /// There is no such job or item.
    Nothing,
    Counts(Counts),
    /// Each job as a record, and where the next page starts.
    Page(Vec<(Listed, Value)>, Option<Cursor>),
}

/// A job that is reserved for a claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The index of a record or a plain item, with the version and the value that are stored there.
    pub index: u64,
    pub version: Timestamp,
    pub value: Value,
    /// The index of its group, and the most that may be stored there when the claim commits.
    pub room: Option<(u64, i64)>,
}

impl Offer {
    /// What a commit must validate if it relies on this offer from `bag`.
    pub fn condition(&self, bag: VarId) -> ReadCondition {
        ReadCondition::Version(bag.at(self.index), self.version)
    }

    /// The job, and the index of the record that a claim of it writes.
    pub fn job(&self) -> Option<(u64, Job<'_>)> {
        match JobKey::of(self.index) {
            JobKey::Item => {
                Some((JobKey::Generated.at(self.index), Job::of_item(self.index, &self.value)))
            }
            _ => Some((self.index, Job::of(&self.value)?)),
        }
    }
}

/// What a listed job is stored as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listed {
    /// A record or a plain item of the bag.
    At(u64),
    /// A dead letter that has no record.
    Letter(u64),
    /// The item of a timer. It was put by `put_later`, or claimed by a client of format 0.2.
    Timer(VarId),
}

impl Listed {
    /// The id of a job that was given none.
    pub fn id(self) -> String {
        match self {
            Self::At(index) => format!("#{:x}", JobKey::Item.at(index)),
            Self::Letter(index) => format!("#dead-{index:x}"),
            Self::Timer(VarId { maker, serial, .. }) => format!("#timer-{maker:x}-{serial:x}"),
        }
    }

    /// The inverse of [`Self::id`], for a job of the queue with this `bag`.
    pub fn parse(id: &str, bag: VarId) -> Option<Self> {
        let number = |text| u64::from_str_radix(text, 16).ok();
        let job = match Vec::from_iter(id.strip_prefix('#')?.split('-'))[..] {
            [index] => Self::At(number(index)?),
            ["dead", index] => Self::Letter(JobKey::Item.at(number(index)?)),
            ["timer", maker, serial] => {
                Self::Timer(VarId { maker: number(maker)?, serial: number(serial)? as u32, ..bag })
            }
            _ => return None,
        };
        (job.id() == id).then_some(job)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub ready: u64,
    /// The ready jobs that their groups' limits do not hold back.
    pub claimable: u64,
    pub delayed: u64,
    pub leased: u64,
    pub dead: u64,
    /// When the job that has been ready for longest became so, to within a second.
    pub ready_since: Option<Timestamp>,
    /// The cluster's time, if a leader has answered.
    pub now: Timestamp,
}

impl Counts {
    /// For how long the oldest ready job has been ready.
    pub fn oldest(&self) -> Duration {
        Duration::from_micros(self.ready_since.map_or(0, |it| self.now.0.saturating_sub(it.0)))
    }
}

impl Question {
    pub fn weight(&self) -> usize {
        self.own.iter().map(|it| size_of_val(it) + it.1.weight()).sum()
    }
}

impl Report {
    /// Whether the two are the same, but for the ages in them.
    pub fn agrees_with(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Counts(this), &Self::Counts(it @ Counts { ready_since, now, .. })) => {
                it == Counts { ready_since, now, ..*this }
            }
            _ => self == other,
        }
    }

    /// The jobs that it offers to claims.
    pub fn offers(&self) -> &[Offer] {
        if let Self::Next(offers) = self { offers } else { &[] }
    }

    pub fn values(&self) -> impl Iterator<Item = &Value> {
        let (one, many) = match self {
            Self::Item(value) => (Some(value), &[][..]),
            Self::Page(jobs, _) => (None, &jobs[..]),
            Self::Next(_) | Self::Own(_) | Self::Nothing | Self::Counts(_) => (None, &[][..]),
        };
        let offered = self.offers().iter().map(|offer| &offer.value);
        offered.chain(one).chain(many.iter().map(|(_, record)| record))
    }
}
