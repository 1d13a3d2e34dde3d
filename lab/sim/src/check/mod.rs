//! One checker for each promise.
//!
//! All but [`residue`] and half of [`reclaimed`] check a [`History`]: what workers sent and
//! received. Commit timestamps are used only to guess a serial order, which is then replayed on the
//! [model](crate::model). So a wrong timestamp can fail a correct run, but cannot pass an incorrect
//! one.

pub mod backup;
pub mod consistent;
pub mod jobs;
pub mod order;
pub mod progress;
pub mod reclaimed;
pub mod residue;
pub mod saved;
mod serial;
pub mod timers;
pub(crate) mod trees;
pub mod woken;

pub use self::serial::Serial;
use crate::history::History;
pub use crate::verdict::{Promise, Verdict, Violation};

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
