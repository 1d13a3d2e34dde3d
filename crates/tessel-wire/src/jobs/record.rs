//! A job's record, and the steps of its life. Workers and hosts both take those steps from here.

use std::cmp::Reverse;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::*;
use crate::deferred::Returned;
use crate::{Access, Delivery, Key, Schedule, Span, Timestamp, Value, VarId, frame};

/// A back-off stops doubling once it is this long.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
const RAN_OUT: &str = "its lease ran out";
/// The tries of a job that has one left. A lease of format 0.2 for a last try does not say which that is.
const ALL_BUT_ONE: u32 = u32::MAX - 1;

/// A view of a record. That is stored as the job itself, then the other fields, and then their length. So
/// it begins with a value that any tool can decode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job<'a> {
    #[serde(skip)]
    pub bytes: &'a [u8],
    #[serde(skip)]
    pub refs: &'a [VarId],
    /// This and the next two are empty if the job has none.
    pub id: &'a str,
    pub group: &'a str,
    /// Why its last try failed.
    pub reason: &'a str,
    /// The job may be claimed only while fewer than this many of its group are out.
    pub limit: u32,
    /// The highest goes first.
    pub priority: i32,
    /// The timestamp of the commit that put it, and its number there. A worker leaves the timestamp at
    /// [`Timestamp::NEVER`] for the host to fill in.
    pub place: (Timestamp, u32),
    pub tries: u32,
    /// For how long its id stays taken once it has ended.
    pub remember: Duration,
    pub stage: Stage,
    /// When a ready job became so, if its record has been written since. Only a host sets this, and only
    /// since format 0.4. It is stored after the other fields, where earlier releases ignore it.
    #[serde(skip)]
    pub ready_since: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Ready,
    /// A job that backs off after a failure still counts as out, so that its group stays in order. If it
    /// was put back from its last try, it `dies` when it is due.
    Delayed {
        due: Schedule,
        is_out: bool,
        dies: bool,
    },
    Leased {
        ends: Schedule,
        lease: u64,
        is_last_try: bool,
    },
    /// The job is the item with this index in the dead letters, and is gone once that has been taken. A
    /// worker leaves the index at zero for the host to fill in.
    Dead {
        letter: u64,
    },
    /// Only its id is kept.
    Ended {
        until: Schedule,
    },
}

/// Orders the jobs of one group. The least is claimed first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub priority: Reverse<i32>,
    pub committed: Timestamp,
    pub number: u32,
    /// The index of its record, or of its plain item.
    pub index: u64,
}

/// What the holder of a lease may do with it. It is sent as a write to the lease's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending<'a> {
    Finish,
    Extend(Duration),
    /// Gives back the try, and goes behind the jobs that are there now.
    PutOff(Schedule),
    /// If it `doubles`, the delay is twice as long after each try.
    Fail {
        reason: &'a str,
        delay: Duration,
        doubles: bool,
    },
}

impl<'a> Ending<'a> {
    pub fn of(value: &'a Value) -> Option<Self> {
        let ending = postcard::from_bytes(value.bytes()).ok();
        ending.filter(|it| !matches!(it, Self::Fail { reason, .. } if reason.len() > REASON_BYTES))
    }

    pub fn to_value(self) -> Value {
        Value::from(&frame::encode(&self)[..])
    }
}

impl Stage {
    /// The stage of a job that may be claimed once it is `due`.
    pub fn waiting(due: Schedule, is_out: bool) -> Self {
        match due {
            Schedule::Unstarted(_, Duration::ZERO) => Self::Ready,
            due => Self::Delayed { due, is_out, dies: false },
        }
    }

    /// The stage of a job that has had its last try, and goes to the dead letters once it is `due`.
    fn dying(due: Schedule) -> Self {
        match due {
            Schedule::Unstarted(_, Duration::ZERO) => Self::Dead { letter: 0 },
            due => Self::Delayed { due, is_out: false, dies: true },
        }
    }

    /// The stage of a ready or delayed job that is given another time.
    pub fn rescheduled(self, due: Schedule) -> Option<Self> {
        match self {
            Self::Delayed { dies: true, .. } => Some(Self::dying(due)),
            Self::Ready | Self::Delayed { .. } => Some(Self::waiting(due, self.is_out())),
            _ => None,
        }
    }

    /// When it ends by itself, and the kind of span that it lasts for.
    pub fn end(&mut self) -> Option<(&mut Schedule, Span)> {
        match self {
            Self::Ready | Self::Dead { .. } => None,
            Self::Delayed { due: end, .. } | Self::Ended { until: end } => Some((end, Span::Delay)),
            Self::Leased { ends, .. } => Some((ends, Span::Lease)),
        }
    }

    /// Whether the job counts against its group's limit.
    pub fn is_out(self) -> bool {
        matches!(self, Self::Leased { .. } | Self::Delayed { is_out: true, .. })
    }

    /// Whether the job is dead once this stage has ended by itself.
    pub fn is_dying(self) -> bool {
        matches!(self, Self::Leased { is_last_try: true, .. } | Self::Delayed { dies: true, .. })
    }

    pub fn lease(self) -> Option<u64> {
        if let Self::Leased { lease, .. } = self { Some(lease) } else { None }
    }

    pub fn state(self) -> State {
        match self {
            Self::Ready => State::Ready,
            Self::Delayed { .. } => State::Delayed,
            Self::Leased { .. } => State::Leased,
            Self::Dead { .. } => State::Dead,
            Self::Ended { .. } => State::Ended,
        }
    }
}

impl<'a> Job<'a> {
    /// A ready job with no options.
    pub fn new(job: &'a Value) -> Self {
        Self { bytes: job.bytes(), refs: job.refs(), ..Self::default() }
    }

    /// The job that is the plain item at `index`.
    pub fn of_item(index: u64, item: &'a Value) -> Self {
        let split = item.bytes().split_last_chunk::<TRIES_BYTES>();
        let (bytes, &tries) = split.unwrap_or((item.bytes(), &[0; TRIES_BYTES]));
        let (bytes, priority, tries) = match bytes.split_last_chunk() {
            Some((rest, &it)) if tries == HAS_PRIORITY => (rest, i32::from_be_bytes(it), 0),
            _ => (bytes, 0, u32::from_be_bytes(tries)),
        };
        Self { bytes, priority, tries, place: (Timestamp(index), 0), ..Self::new(item) }
    }

    /// The job that is the dead letter at `index`, and has no record.
    pub fn of_letter(index: u64, letter: &'a Value) -> Self {
        Self { stage: Stage::Dead { letter: index }, ..Self::new(letter) }
    }

    /// The job that a timer holds, if that is one of the work queue with this `bag`.
    pub fn of_delivery(bag: VarId, delivery: &'a Delivery) -> Option<Self> {
        let &Delivery { schedule, target, ref item } = delivery;
        let is_last_try = target == dead_letters_of(bag);
        let job = if is_last_try { Self::new(item) } else { Self::of_item(0, item) };
        let stage = match schedule.is_lease() || job.tries > 0 {
            true => Stage::Leased { ends: schedule, lease: 0, is_last_try },
            false => Stage::Delayed { due: schedule, is_out: false, dies: is_last_try },
        };
        (is_last_try || target == bag).then_some(Self { stage, ..job })
    }

    /// As [`Self::of_delivery`], for a timer that is known to be a lease.
    pub fn of_timed_lease(bag: VarId, delivery: &'a Delivery) -> Option<Self> {
        let is_last_try = delivery.target != bag;
        let stage = Stage::Leased { ends: delivery.schedule, lease: 0, is_last_try };
        Some(Self { stage, ..Self::of_delivery(bag, delivery)? })
    }

    /// The inverse of [`Self::of_delivery`], for a timer's job that is still delayed.
    pub fn to_delivery(self, bag: VarId) -> Option<Delivery> {
        let Stage::Delayed { due: schedule, dies, .. } = self.stage else { return None };
        let (target, suffix) = match self.priority {
            _ if dies => (dead_letters_of(bag), Vec::new()),
            0 => (bag, vec![0; TRIES_BYTES]),
            priority => (bag, [priority.to_be_bytes(), HAS_PRIORITY].concat()),
        };
        let item = Value::new(&[self.bytes, &suffix].concat(), self.refs.to_vec());
        Some(Delivery { schedule, target, item })
    }

    /// How many tries it is known to have used.
    pub fn known_tries(&self) -> u32 {
        if self.tries == ALL_BUT_ONE { 0 } else { self.tries }
    }

    /// The job with its place filled in, if it has none yet, for a commit at `timestamp`.
    #[must_use]
    pub fn placed_at(mut self, timestamp: Timestamp) -> Self {
        if self.place.0 == Timestamp::NEVER {
            self.place.0 = timestamp;
        }
        self
    }

    /// Decodes a record. Returns `None` for an empty value, or for one that is no record.
    pub fn of(record: &'a Value) -> Option<Self> {
        let (rest, &length) = record.bytes().split_last_chunk()?;
        let at = rest.len().checked_sub(u16::from_be_bytes(length).into())?;
        let (header, since): (Self, _) = postcard::take_from_bytes(&rest[at..]).ok()?;
        let ready_since = since.try_into().ok().map(|it| Timestamp(u64::from_be_bytes(it)));
        Some(Self { bytes: &rest[..at], refs: record.refs(), ready_since, ..header })
    }

    pub fn to_value(self) -> Value {
        let mut bytes = Vec::with_capacity(self.bytes.len() + 128);
        bytes.extend_from_slice(self.bytes);
        frame::encode_into(&self, &mut bytes);
        bytes.extend(self.ready_since.into_iter().flat_map(|it| it.0.to_be_bytes()));
        bytes.extend(((bytes.len() - self.bytes.len()) as u16).to_be_bytes());
        Value::new(&bytes, self.refs.to_vec())
    }

    /// The plain item that is as good as this record at `index`, if any is.
    pub fn as_item(&self, index: u64) -> Option<Value> {
        let &Self { bytes, refs, tries, place, ready_since, .. } = self;
        let is_plain = *self == Self { bytes, refs, tries, place, ready_since, ..Self::default() };
        (is_plain && JobKey::of(index) == JobKey::Generated && index & JobKey::DRAWN == 0)
            .then(|| with_tries(&self.payload(), tries))
    }

    /// Whether a correct worker could store it at `index`.
    pub fn is_valid_at(&self, index: u64) -> bool {
        let is_in_place = match self.id {
            "" => JobKey::of(index) == JobKey::Generated,
            id => id.len() <= NAME_BYTES && JobKey::slots(id).contains(&index),
        };
        is_in_place
            && self.group.len() <= NAME_BYTES
            && (self.group.is_empty() || self.limit > 0)
            && self.reason.len() <= REASON_BYTES
            && self.stage.lease().is_none_or(|it| JobKey::of(it) == JobKey::Lease)
    }

    /// The job, as it was put.
    pub fn payload(&self) -> Value {
        Value::new(self.bytes, self.refs.to_vec())
    }

    #[must_use]
    pub fn without_payload(self) -> Self {
        self.with_payload_of(Self::default())
    }

    #[must_use]
    pub fn with_payload_of(self, Self { bytes, refs, .. }: Self) -> Self {
        Self { bytes, refs, ..self }
    }

    /// The index of its group, if it has one.
    pub fn group_index(&self) -> Option<u64> {
        (!self.group.is_empty()).then(|| JobKey::of_group(self.group))
    }

    /// The index of its group and how a write of this record uses that, if the write adds to the group's order.
    /// A new place in a group is a push, so no other job joins the group until that is decided.
    pub fn group_access(&self) -> Option<(u64, Access)> {
        let is_push = self.place.0 == Timestamp::NEVER;
        (is_push || self.stage == Stage::Ready).then_some(())?;
        Some((self.group_index()?, if is_push { Access::PUSH } else { Access::APPEND }))
    }

    pub fn rank(&self, index: u64) -> Rank {
        let (committed, number) = self.place;
        Rank { priority: Reverse(self.priority), committed, number, index }
    }

    /// The record of a ready job once it is claimed, which is to be stored at `key`, and the claim.
    pub fn claim(self, key: Key, terms: LeaseTerms) -> (Value, Returned) {
        let LeaseTerms { lease, duration, max_tries } = terms;
        let tries =
            if self.tries == ALL_BUT_ONE { max_tries } else { self.tries.saturating_add(1) };
        let ends = Schedule::Unstarted(Span::Lease, duration);
        let stage = Stage::Leased { ends, lease, is_last_try: tries >= max_tries };
        let granted =
            Granted { lease: (root_of(key.var), lease), tries, job: (key.index, self.id.into()) };
        let (source, lease) = (Some(key.var), Some(Box::new(granted)));
        (
            Self { tries, stage, ..self }.to_value(),
            Returned { value: self.payload(), source, lease },
        )
    }

    /// What is left of a leased job after its holder's step.
    pub fn after(self, ending: Ending<'a>) -> Option<Self> {
        let Stage::Leased { lease, is_last_try, .. } = self.stage else { return Some(self) };
        Some(match ending {
            Ending::Finish => return self.ended(),
            Ending::Extend(duration) => {
                let ends = Schedule::Unstarted(Span::Lease, duration);
                Self { stage: Stage::Leased { ends, lease, is_last_try }, ..self }
            }
            Ending::PutOff(due) => Self {
                stage: Stage::waiting(due, false),
                tries: if is_last_try && self.tries == 0 {
                    ALL_BUT_ONE
                } else {
                    self.tries.saturating_sub(1)
                },
                place: (Timestamp::NEVER, 0),
                ..self
            },
            Ending::Fail { reason, delay, doubles } if is_last_try => {
                let delay = if doubles { Duration::ZERO } else { delay };
                Self {
                    stage: Stage::dying(Schedule::Unstarted(Span::Delay, delay)),
                    reason,
                    ..self
                }
            }
            Ending::Fail { reason, delay, doubles } => {
                let doublings = if doubles { self.tries.saturating_sub(1) } else { 0 };
                let longer = delay.saturating_mul(2_u32.saturating_pow(doublings));
                let due = Schedule::Unstarted(Span::Delay, longer.min(LONGEST_BACKOFF).max(delay));
                Self { stage: Stage::waiting(due, true), reason, ..self }
            }
        })
    }

    /// What is left of a job that is finished or cancelled.
    pub fn ended(self) -> Option<Self> {
        let Self { id, remember, tries, .. } = self;
        let stage = Stage::Ended { until: Schedule::Unstarted(Span::Delay, remember) };
        (!remember.is_zero()).then(|| Self { id, tries, stage, ..Self::default() })
    }

    /// What is left of a job whose stage has [ended by itself](Stage::end).
    pub fn lapsed(self) -> Option<Self> {
        match self.stage {
            Stage::Delayed { dies: true, .. } => {
                Some(Self { stage: Stage::Dead { letter: 0 }, ..self })
            }
            Stage::Ready | Stage::Delayed { .. } => Some(Self { stage: Stage::Ready, ..self }),
            Stage::Leased { .. } => {
                self.after(Ending::Fail { reason: RAN_OUT, delay: Duration::ZERO, doubles: false })
            }
            Stage::Dead { .. } | Stage::Ended { .. } => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostId;
    use crate::jobs::with_tries;

    fn claimed(job: Job, max_tries: u32) -> Value {
        let terms = LeaseTerms { lease: JobKey::Lease.at(1), duration: Duration::MAX, max_tries };
        job.claim(VarId::root(HostId(1)).at(JobKey::Generated.at(2)), terms).0
    }

    /// While a job is claimed, only its record keeps the variables that the job refers to.
    #[test]
    fn a_job_keeps_its_references_from_one_try_to_the_next() {
        let job = Value::new(b"job", vec![VarId { host: HostId(1), maker: 2, serial: 3 }]);
        let record = claimed(Job::of_item(5, &with_tries(&job, 7)), 9);
        let again = Job::of(&record).and_then(Job::lapsed).unwrap();
        assert_eq!((again.payload(), again.tries, again.stage), (job, 8, Stage::Ready));
    }

    #[test]
    fn a_last_try_of_format_0_2_that_is_put_off_comes_again_as_the_last() {
        let (bag, schedule) = (
            VarId { host: HostId(1), maker: 2, serial: 3 },
            Schedule::Unstarted(Span::Delay, Duration::ZERO),
        );
        let lease = Delivery { schedule, target: dead_letters_of(bag), item: Value::default() };
        let put_off = Job::of_timed_lease(bag, &lease).unwrap().after(Ending::PutOff(schedule));
        let record = claimed(put_off.unwrap(), 3);
        let lapsed = Job::of(&record).and_then(Job::lapsed).unwrap();
        assert_eq!((lapsed.tries, lapsed.stage.state()), (3, State::Dead));
    }

    #[test]
    fn a_backoff_doubles_up_to_an_hour() {
        let after = |tries: u32, first| {
            let record = claimed(Job { tries: tries - 1, ..Job::default() }, u32::MAX);
            let fail =
                Ending::Fail { reason: "", delay: Duration::from_secs(first), doubles: true };
            match Job::of(&record).unwrap().after(fail).unwrap().stage {
                Stage::Delayed { due: Schedule::Unstarted(_, delay), .. } => delay.as_secs(),
                other => panic!("{other:?}"),
            }
        };
        assert_eq!([1, 2, 3, 100].map(|tries| after(tries, 5)), [5, 10, 20, 3600]);
        assert_eq!(after(3, 9000), 9000);
    }
}
