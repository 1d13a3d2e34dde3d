//! What the cell of a [timer](crate::Shape::Timer) holds.
//!
//! The cell is an empty value while the timer is not armed. Otherwise its bytes are a header that
//! says when the timer is due, followed by the item's bytes. Its references are the target,
//! followed by the item's references. So a timer keeps both alive as any variable would.

use std::iter::once;
use std::ops::Add;
use std::time::{Duration, SystemTime};

use crate::{Value, VarId};

/// Microseconds since 1970 on some machine's wall clock, which may be wrong and may jump.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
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
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// When a timer is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    /// When the wall clock of the host's leader shows this time.
    At(WallTime),
    /// This long after the write is applied. The host notes when that was, so the worker's clock
    /// plays no part.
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

impl Due {
    /// The time that this stands for, in a write that is applied at `now`.
    fn resolve(self, now: WallTime) -> WallTime {
        match self {
            Self::At(time) => time,
            Self::After(delay) => now + delay,
        }
    }
}

const AT: u8 = 0;
const AFTER: u8 = 1;
/// One of the two tags above, the due time or the delay, and the start. Numbers are microseconds.
const HEADER_BYTES: usize = 1 + 2 * size_of::<u64>();

/// The header of an armed timer's cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    pub due: Due,
    /// When the host applied the write, if that gave a delay. Otherwise it is zero.
    pub started: WallTime,
}

impl From<Due> for Schedule {
    fn from(due: Due) -> Self {
        Self { due, started: WallTime(0) }
    }
}

impl Schedule {
    /// Decodes the header of a timer's cell. Returns `None` if the timer is not armed.
    pub fn of(cell: &Value) -> Option<Self> {
        let (&tag, rest) = cell.bytes().split_first().filter(|_| !cell.refs().is_empty())?;
        let (&micros, rest) = rest.split_first_chunk()?;
        let (micros, started) = (u64::from_be_bytes(micros), *rest.first_chunk()?);
        let due = match tag {
            AT => Due::At(WallTime(micros)),
            AFTER => Due::After(Duration::from_micros(micros)),
            _ => return None,
        };
        Some(Self { due, started: WallTime(u64::from_be_bytes(started)) })
    }

    /// The schedule as a host stores it, if it applies the write at `now`.
    #[must_use]
    pub fn start(self, now: WallTime) -> Self {
        match self.due {
            Due::At(_) => self.due.into(),
            Due::After(_) => Self { started: now, ..self },
        }
    }

    /// When the timer is due, once a host has stored the schedule.
    pub fn time(self) -> WallTime {
        self.due.resolve(self.started)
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
        let Schedule { due, started } = self.schedule;
        let tag = if matches!(due, Due::At(_)) { AT } else { AFTER };
        let times = [due.resolve(WallTime(0)), started].map(|time| time.0.to_be_bytes());
        let refs = once(self.target).chain(self.item.refs().iter().copied());
        Value::new(&[&[tag], times.as_flattened(), self.item.bytes()].concat(), refs.collect())
    }

    /// Whether the cell of `timer` may hold this value.
    pub fn is_valid(timer: VarId, cell: &Value) -> bool {
        cell.weight() == 0 || (Schedule::of(cell).is_some() && cell.refs()[0].host == timer.host)
    }
}
