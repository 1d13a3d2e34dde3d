//! Noticing that a remembered layout is out of date.
//!
//! A **layout** lists a spread collection's parts. The library remembers it, and does not read it in each
//! transaction. When a collection is spread anew, its old parts are deleted.
//!
//! - A remembered layout has been durable. A failover may lose any other, and would then bring back what it left out.
//! - Any remembered layout may be out of date, even one that has only just been read. So if an attempt that
//!   has used one finds a variable missing, the call runs again, and from then on reads each layout.
//! - If it then reads another layout than the remembered one, the session begins a new **generation**.
//! - An attempt uses the remembered layouts of only one generation.

use std::sync::atomic::{AtomicU64, Ordering};

use tessel_wire::{Answer, Query, Timestamp, Value, VarId};

use super::snapshot::Source;
use super::tx::State;
use super::{Stop, Tx, rules};

/// A session's generation.
#[derive(Default)]
pub struct Layouts(AtomicU64);

/// Where an attempt gets its layouts from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LayoutUse {
    /// It has used none so far.
    #[default]
    None,
    /// It has used those of this generation.
    Remembered(u64),
    /// It has used some, and has then found a variable missing.
    Misled,
    /// It reads them.
    Read,
}

impl LayoutUse {
    /// Notes that a variable is missing. Returns whether a remembered layout may have led to it.
    pub(super) fn note_missing(&mut self) -> bool {
        let may_be_misled = matches!(self, Self::Remembered(_) | Self::Misled);
        if may_be_misled {
            *self = Self::Misled;
        }
        may_be_misled && rules::RememberedLayoutsAreDoubted.kept()
    }
}

impl Tx {
    /// The generation whose layouts the attempt may use without reading them, if any. An attempt on a cut has
    /// none, since the cut may be older or newer than they are.
    pub fn layout_generation(&self) -> Result<Option<u64>, Stop> {
        let current = self.worker().0.layouts.0.load(Ordering::SeqCst);
        self.with(|State { source, attempt, .. }| match (source, attempt.layouts) {
            (Source::Leaders, LayoutUse::Remembered(used)) if used != current => {
                Err(Stop::Conflict)
            }
            (_, LayoutUse::Misled) => Err(Stop::Conflict),
            (Source::Leaders, LayoutUse::None | LayoutUse::Remembered(_)) => {
                attempt.layouts = LayoutUse::Remembered(current);
                Ok(Some(current))
            }
            _ => Ok(None),
        })
    }

    /// Reads the variable that holds a layout, and waits until that is durable.
    pub async fn read_layout(&self, var: VarId) -> Result<Value, Stop> {
        self.with(|state| {
            state.locks.note_layout(var.head());
            Ok(())
        })?;
        let layout = self.read(var.head()).await?;
        let unsure = self.with(|state| Ok(state.attempt.view.unsure_in(var.head())))?;
        if let Some(read_in) = unsure.filter(|_| rules::LayoutsAreDurable.kept()) {
            let nothing = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER };
            let answer = self.worker().ask(var.host, nothing).await?;
            if !matches!(answer, Answer::Holds { term, .. } if term == read_in) {
                return Err(self.rerun());
            }
        }
        Ok(layout)
    }

    /// Ends a generation, one of whose layouts differs from what the attempt has read.
    pub fn end_layout_generation(&self, generation: u64) {
        if self.inspect(|state| matches!(state.source, Source::Leaders)) {
            self.worker().0.layouts.0.fetch_max(generation + 1, Ordering::SeqCst);
        }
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
            Ok((attempt.layouts.note_missing() || is_lost_copy, attempt.forwards.clone()))
        })?;
        if worker.is_forwarded(&used, var).await? || is_misled { Err(self.rerun()) } else { Ok(()) }
    }
}
