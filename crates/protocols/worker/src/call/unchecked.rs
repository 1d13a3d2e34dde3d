//! The one exit of an attempt that rests on something unchecked.
//!
//! A body may go on from what no host has borne out: a guess, a cached copied value, a presumption, a
//! deferred step or a batch's speculative value. A commit, a confirmation and a park each check those. An
//! error or a panic does not, and may have come of them.
//!
//! - So if such an attempt ends in an error or a panic, the body runs again, and that attempt assumes nothing.
//! - If its caller has given up, the session forgets the values, so that they cannot mislead the next call.

use std::hint::cold_path;

use smallvec::SmallVec;
use tessel_wire::Key;

use super::{Call, Finish};
use crate::aside::rarely;
use crate::attempt::Attempt;
use crate::tx::State;
use crate::{Copied, Error, Tx};

/// What an attempt has gone on from, with no host's word for it.
#[derive(Default)]
pub(super) struct Unchecked {
    /// Most attempts are shown no value from memory.
    remembered: Option<Box<Remembered>>,
    /// Whether there is anything else, of which the session remembers nothing.
    has_more: bool,
}

struct Remembered {
    guessed: SmallVec<[Key; 2]>,
    copied: SmallVec<[Copied; 1]>,
}

impl Unchecked {
    pub fn is_empty(&self) -> bool {
        self.remembered.is_none() && !self.has_more
    }

    pub fn guessed(&self) -> &[Key] {
        self.remembered.as_ref().map_or(&[], |it| &it.guessed)
    }
}

impl Tx {
    #[inline(always)]
    pub(super) fn unchecked(&self) -> Unchecked {
        self.inspect(|state| {
            let Attempt { view, changes, .. } = &state.attempt;
            let may_remember = view.has_guess() || !state.copied.is_empty();
            Unchecked {
                remembered: if may_remember { rarely(|| self.remembered(state)) } else { None },
                has_more: state.attempt.has_presumed()
                    || !changes.deferred.steps.is_empty()
                    || view.has_speculative_value(),
            }
        })
    }

    fn remembered(&self, state: &State) -> Option<Box<Remembered>> {
        let guessed = SmallVec::from_slice(state.attempt.view.guessed());
        let mut copied = SmallVec::new();
        if !state.copied.is_empty() {
            copied.extend(state.stamp_checks(&[], self.home()).iter().map(|it| it.var));
        }
        (!guessed.is_empty() || !copied.is_empty()).then(|| Remembered { guessed, copied }.into())
    }
}

impl Call {
    /// Ends the attempt whose body has returned: commits it, confirms it, or parks until it is
    /// worth running again. After an error the call is over.
    pub async fn finish(&mut self, succeeded: bool) -> Result<Finish, Error> {
        self.time_body();
        self.unchecked = self.tx.as_ref().expect("an attempt has begun").unchecked();
        let mut finish = self.conclude(succeeded).await;
        match finish {
            Ok(Finish::Done) => {}
            _ if self.unchecked.is_empty() => {}
            Ok(_) => self.worker.session().guesses.withdraw(self.unchecked.guessed()),
            Err(Error::Timeout | Error::Closed) => self.forget_unchecked(),
            Err(_) => {
                cold_path();
                self.forget_unchecked();
                self.locks = self
                    .tx
                    .take()
                    .map(|tx| self.end_attempt(tx).take_locks())
                    .or(self.locks.take());
                self.assumes_nothing = true;
                finish = Ok(self.rerun_in_place());
            }
        }
        self.unchecked = Unchecked::default();
        finish
    }

    /// Has the session forget the values that the present attempt was shown from memory.
    #[cold]
    pub(super) fn forget_unchecked(&self) {
        let running = self.tx.as_ref().map(Tx::unchecked);
        for remembered in running.iter().chain([&self.unchecked]).flat_map(|it| &it.remembered) {
            self.worker.session().guesses.withdraw(&remembered.guessed);
            remembered.copied.iter().for_each(|&var| self.worker.copied().forget_value(var));
        }
    }
}
