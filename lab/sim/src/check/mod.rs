//! One checker for each promise.
//!
//! All but [`residue`] and half of [`reclaimed`] judge a [`History`]: what workers sent and got. Commit timestamps are used only
//! to guess at a serial order, which is then replayed on the [model](crate::model). A wrong timestamp can
//! therefore fail a sound run, but cannot pass an unsound one.

pub mod backup;
pub mod consistent;
pub mod order;
pub mod progress;
pub mod reclaimed;
pub mod residue;
pub mod saved;
mod serial;
pub mod timers;
pub mod woken;

pub use self::serial::Serial;
use crate::history::History;

/// What a run is held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1 and P3: a success is applied once and whole, and an error not at all.
    Saved,
    /// P2: strict serializability.
    InOrder,
    /// P2: every attempt sees one state.
    Consistent,
    /// P4: parked calls rerun in time, and never for nothing.
    Woken,
    /// P5: what can be reached is kept, and nothing else is for long.
    Reclaimed,
    /// P6: every call commits or parks, in a bounded number of attempts.
    Progress,
    /// A host's replicas agree, and nothing is left behind.
    Tidy,
    /// The code's own assertions hold.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {evidence}")]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How it shows.
    pub evidence: String,
}

/// What a checker says.
pub type Verdict<T = ()> = Result<T, Violation>;

impl Promise {
    /// The verdict that this promise is broken.
    pub fn broken<T>(self, evidence: String) -> Verdict<T> {
        Err(Violation { promise: self, evidence })
    }
}

/// Runs every checker of histories. The outcome of each commit must be in it.
pub fn judge(history: &History) -> Verdict {
    saved::outcomes_agree(history)?;
    let serial = Serial::replay(history)?;
    saved::errors_have_causes(history, &serial)?;
    reclaimed::never_early(history, &serial)?;
    consistent::check(history, &serial)?;
    order::check(history, &serial)?;
    woken::never_for_nothing(history, &serial)?;
    woken::on_time(history, &serial)?;
    progress::check(history)
}
