//! Noticing that a remembered layout is out of date.
//!
//! A **layout** lists a spread collection's parts. The library remembers it, and does not read it in each
//! transaction. When a collection is spread anew, its old parts are deleted. So if an attempt that has used
//! a layout finds a variable missing, the session begins a new **generation** and the attempt runs again.
//!
//! - An attempt uses the layouts of only one generation.
//! - A variable begins only one generation. If it is still missing after that, the program is told.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use rustc_hash::FxHashMap;
use tessel_wire::VarId;

use super::attempt::Attempt;
use super::snapshot::Source;
use super::tx::State;
use super::{Stop, Tx, Worker, lock};

const MAX_MISSING: usize = 4096;

#[derive(Default)]
pub struct Layouts {
    generation: AtomicU64,
    /// The generation that each missing variable began.
    missing: Mutex<FxHashMap<VarId, u64>>,
}

impl Worker {
    /// Whether `attempt` may have come to the missing `var` by a layout that is out of date.
    pub(super) fn may_be_misled(&self, attempt: &Attempt, var: VarId) -> bool {
        let Some(used) = attempt.layouts else { return false };
        let Layouts { generation, missing } = &self.0.layouts;
        let mut missing = lock(missing);
        if missing.len() >= MAX_MISSING {
            missing.clear();
        }
        used < *missing.entry(var).or_insert_with(|| generation.fetch_add(1, Ordering::SeqCst) + 1)
    }
}

impl Tx {
    /// The generation whose layouts the attempt may use without reading them. An attempt on a cut has
    /// none, since the cut may be older or newer than they are.
    pub fn layout_generation(&self) -> Result<Option<u64>, Stop> {
        let current = self.worker().0.layouts.generation.load(Ordering::SeqCst);
        self.with(|state| match state.source {
            Source::Leaders if *state.attempt.layouts.get_or_insert(current) != current => {
                Err(Stop::Conflict)
            }
            Source::Leaders => Ok(Some(current)),
            _ => Ok(None),
        })
    }

    /// Ends the attempt as a conflict would. Return this as the body's error.
    #[must_use = "the body should stop here, by returning this"]
    pub fn rerun(&self) -> Stop {
        self.with(|_| Err::<(), _>(Stop::Conflict)).expect_err("it was given an error")
    }

    /// Takes in a host's word that `var` is missing.
    pub(super) async fn note_missing(&self, var: VarId) -> Result<(), Stop> {
        let worker = self.worker();
        let (is_misled, used) = self.with(|state| {
            let is_lost_copy = state.forget_list_with(var, worker);
            let State { attempt, .. } = state;
            Ok((is_lost_copy || worker.may_be_misled(attempt, var), attempt.forwards.clone()))
        })?;
        if worker.is_forwarded(&used, var).await? || is_misled { Err(self.rerun()) } else { Ok(()) }
    }
}
