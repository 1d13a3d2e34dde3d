//! What the cell of a [timer](crate::Shape::Timer) holds.
//!
//! The cell is an empty value while the timer is not armed. Otherwise its bytes are a header that
//! says when the timer is due, followed by the item's bytes. Its references are the target,
//! followed by the item's references. So a timer keeps both alive as any variable would.
//!
//! The header is a tag and two numbers of microseconds. Format 0.3 keeps that layout, and uses only
//! what the clients of format 0.2 ignore or hosts overwrite, so both can read each [`Schedule`].

use std::iter::once;
use std::ops::Add;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{Term, Value, VarId};

/// Microseconds since 1970 on some machine's wall clock, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WallTime(pub u64);

impl From<SystemTime> for WallTime {
    fn from(time: SystemTime) -> Self {
        Self(0) + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

impl From<WallTime> for SystemTime {
    fn from(time: WallTime) -> Self {
        Self::UNIX_EPOCH + Duration::from_micros(time.0)
    }
}

impl Add<Duration> for WallTime {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

/// When a timer is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    /// When the wall clock of the host's leader shows this time.
    At(WallTime),
    /// This long after the write is applied, in elapsed time. A fault can make that later.
    After(Duration),
}

impl From<Duration> for Due {
    fn from(delay: Duration) -> Self {
        Self::After(delay)
    }
}

impl From<SystemTime> for Due {
    fn from(time: SystemTime) -> Self {
        Self::At(time.into())
    }
}

/// A span in microseconds, or the most that 64 bits hold. A cast would wrap a long span to a short one.
pub fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

const AT: u8 = 0;
const AFTER: u8 = 1;
pub(crate) const HEADER_BYTES: usize = 1 + 2 * size_of::<u64>();

/// The two kinds of span that a timer can wait for. A host has a clock for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Span {
    /// It counts the time for which its host is down too.
    Delay,
    /// It counts only the time in which its host could have taken a renewal.
    Lease,
}

impl Span {
    fn of(bit: u64) -> Self {
        if bit == 0 { Self::Delay } else { Self::Lease }
    }
}

/// What a host's clocks for timers show, in microseconds from no particular time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTime {
    /// The term of the leader that was running the clocks.
    pub term: Term,
    pub delays_us: u64,
    pub leases_us: u64,
}

/// A replica's estimate of its host's clock for delays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// The term of the leader whose reading the replica has counted on from.
    pub term: Term,
    pub delays_us: u64,
}

/// The header of an armed timer's cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Schedule {
    /// The timer was set for a date and time.
    At(WallTime),
    /// A span that has this long left once a host starts it. Workers write it, and backups hold it.
    Unstarted(Span, Duration),
    /// A span that ends when its host's clock for such spans shows `ends_us`. That will be at
    /// `expected` if nothing fails. The timer does not go by `expected`, which is only reported.
    Running { span: Span, ends_us: u64, expected: WallTime },
    /// A delay or lease as format 0.2 stores it, with what the leader's wall clock showed at its start.
    ByWallClock { length: Duration, started: WallTime },
}

impl From<Due> for Schedule {
    fn from(due: Due) -> Self {
        match due {
            Due::At(time) => Self::At(time),
            Due::After(delay) => Self::Unstarted(Span::Delay, delay),
        }
    }
}

impl Schedule {
    /// The highest `ends_us` that a header has room for. It is over 100,000 years.
    const LATEST_END_US: u64 = u64::MAX >> 2;

    /// Decodes the header of a timer's cell. Returns `None` if the timer is not armed.
    pub fn of(cell: &Value) -> Option<Self> {
        Self::read(cell.bytes()).filter(|_| !cell.refs().is_empty())
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let (tag, numbers) = self.header();
        [&[tag], numbers.map(u64::to_be_bytes).as_flattened()].concat()
    }

    /// Decodes the header with which `bytes` begin.
    pub(crate) fn read(bytes: &[u8]) -> Option<Self> {
        let (&tag, rest) = bytes.split_first()?;
        let (&first, rest) = rest.split_first_chunk()?;
        let (first, second) = (u64::from_be_bytes(first), u64::from_be_bytes(*rest.first_chunk()?));
        let (time, length) = (WallTime(first), Duration::from_micros(first));
        match (tag, second) {
            (AT, 0) => Some(Self::At(time)),
            (AT, _) => {
                let (span, ends_us) = (Span::of(second & 1), second >> 2);
                Some(Self::Running { span, ends_us, expected: time })
            }
            (AFTER, 0 | 1) => Some(Self::Unstarted(Span::of(second), length)),
            (AFTER, _) => Some(Self::ByWallClock { length, started: WallTime(second) }),
            _ => None,
        }
    }

    fn header(self) -> (u8, [u64; 2]) {
        match self {
            Self::At(time) => (AT, [time.0, 0]),
            Self::Running { span, ends_us, expected } => {
                (AT, [expected.0, ends_us.min(Self::LATEST_END_US) << 2 | 2 | span as u64])
            }
            Self::Unstarted(span, length) => (AFTER, [micros(length), span as u64]),
            Self::ByWallClock { length, started } => (AFTER, [micros(length), started.0.max(2)]),
        }
    }

    /// What a backup holds of a delay that ended `overdue_us` before `now`. Such timers are waiting for room, and
    /// fire in the order in which they came due. So it has no length, and starts at that moment.
    pub fn overdue(now: WallTime, overdue_us: u64) -> Self {
        let started = WallTime(now.0.saturating_sub(overdue_us));
        Self::ByWallClock { length: Duration::ZERO, started }
    }

    /// Whether it is known to be a lease. Format 0.2 did not tell leases from delays.
    pub fn is_lease(self) -> bool {
        matches!(self, Self::Unstarted(Span::Lease, _) | Self::Running { span: Span::Lease, .. })
    }

    /// The time by which a host lists it. A span that has not started comes after any likely date.
    pub fn listed_us(self) -> u64 {
        self.expected(WallTime(Self::LATEST_END_US)).0
    }

    /// When the timer is due if nothing fails, and if a span that has not started starts `now`.
    pub fn expected(self, now: WallTime) -> WallTime {
        match self {
            Self::At(time) | Self::Running { expected: time, .. } => time,
            Self::Unstarted(_, length) => now + length,
            Self::ByWallClock { length, started } => started + length,
        }
    }
}

/// What an armed timer will do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub schedule: Schedule,
    /// A bag or queue on the timer's host.
    pub target: VarId,
    pub item: Value,
}

impl Delivery {
    /// How much more a timer's cell [weighs](Value::weight) than its item.
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<VarId>();

    /// Decodes a timer's cell. Returns `None` if the timer is not armed.
    pub fn of(cell: &Value) -> Option<Self> {
        let (schedule, (&target, refs)) = (Schedule::of(cell)?, cell.refs().split_first()?);
        Some(Self {
            schedule,
            target,
            item: Value::new(&cell.bytes()[HEADER_BYTES..], refs.to_vec()),
        })
    }

    /// The cell of a timer that is armed to do this.
    pub fn to_cell(&self) -> Value {
        let (tag, numbers) = self.schedule.header();
        let times = numbers.map(u64::to_be_bytes);
        let refs = once(self.target).chain(self.item.refs().iter().copied());
        Value::new(&[&[tag], times.as_flattened(), self.item.bytes()].concat(), refs.collect())
    }

    /// Whether the cell of `timer` may hold this value.
    pub fn is_valid(timer: VarId, cell: &Value) -> bool {
        cell.weight() == 0 || (Schedule::of(cell).is_some() && cell.refs()[0].host == timer.host)
    }
}

/// A client of format 0.2 takes tag 0 for a time, whatever follows it. It takes tag 1 for a delay,
/// and its host overwrites the second number.
#[test]
fn every_schedule_reads_back_and_shows_a_client_of_format_0_2_when_it_is_due() {
    let (length, now) = (Duration::from_secs(60), WallTime(1_800_000_000_000_000));
    let running = |span, ends_us| Schedule::Running { span, ends_us, expected: now + length };
    let schedules = [
        Schedule::At(now + length),
        Schedule::Unstarted(Span::Delay, length),
        Schedule::Unstarted(Span::Lease, length),
        running(Span::Delay, 0),
        running(Span::Lease, Schedule::LATEST_END_US),
        Schedule::ByWallClock { length, started: now },
    ];
    for schedule in schedules {
        let target = VarId::root(crate::HostId(1));
        let cell = Delivery { schedule, target, item: Value::default() }.to_cell();
        assert_eq!((Schedule::of(&cell), schedule.expected(now)), (Some(schedule), now + length));
        let (tag, [first, _]) = schedule.header();
        assert_eq!(if tag == AT { first } else { now.0 + first }, (now + length).0);
    }
}
