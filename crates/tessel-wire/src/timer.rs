//! What the cell of a [timer](crate::Shape::Timer) holds.
//!
//! The cell is an empty value while the timer is not armed. Otherwise its bytes are a header that says
//! when the timer is due, followed by the item's bytes. Its references are the target, followed by the
//! item's references. So a timer keeps both alive as any variable would.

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
    /// This long after the write is applied. The host stores it as [`Self::At`], so the worker's
    /// clock plays no part.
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

const AT: u8 = 0;
const AFTER: u8 = 1;
/// One of the two tags above, and a number of microseconds.
const HEADER_BYTES: usize = 1 + size_of::<u64>();

impl Due {
    /// When the timer with this cell is due, or `None` if it is not armed.
    pub fn of(cell: &Value) -> Option<Self> {
        let [tag, micros @ ..] = *cell.bytes().first_chunk::<HEADER_BYTES>()?;
        match (tag, u64::from_be_bytes(micros), cell.refs()) {
            (AT, micros, [_target, ..]) => Some(Self::At(WallTime(micros))),
            (AFTER, micros, [_target, ..]) => Some(Self::After(Duration::from_micros(micros))),
            _ => None,
        }
    }

    /// The time that this stands for, in a write that is applied at `now`.
    pub fn resolve(self, now: WallTime) -> WallTime {
        match self {
            Self::At(time) => time,
            Self::After(delay) => now + delay,
        }
    }
}

/// What an armed timer will do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub due: Due,
    /// A bag or queue on the timer's host.
    pub target: VarId,
    pub item: Value,
}

impl Delivery {
    /// How much more a timer's cell [weighs](Value::weight) than its item.
    pub const OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<VarId>();

    /// Decodes a timer's cell. Returns `None` if the timer is not armed.
    pub fn of(cell: &Value) -> Option<Self> {
        let (due, (&target, refs)) = (Due::of(cell)?, cell.refs().split_first()?);
        Some(Self { due, target, item: Value::new(&cell.bytes()[HEADER_BYTES..], refs.to_vec()) })
    }

    /// The cell of a timer that is armed to do this.
    pub fn to_cell(&self) -> Value {
        let tag = if matches!(self.due, Due::At(_)) { AT } else { AFTER };
        let micros = self.due.resolve(WallTime(0)).0.to_be_bytes();
        let refs = once(self.target).chain(self.item.refs().iter().copied());
        Value::new(&[&[tag], &micros[..], self.item.bytes()].concat(), refs.collect())
    }

    /// Whether the cell of `timer` may hold this value.
    pub fn is_valid(timer: VarId, cell: &Value) -> bool {
        cell.weight() == 0 || (Due::of(cell).is_some() && cell.refs()[0].host == timer.host)
    }
}
