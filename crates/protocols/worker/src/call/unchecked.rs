//! The one exit of an attempt that rests on something unchecked.
//!
//! A body may go on from what no host has borne out: a guess, a cached copied value, a presumption, a
//! deferred step or a batch's speculative value. A commit, a confirmation and a park each check those. An
//! error or a panic does not, and may have come of them.
//!
//! - So if such an attempt ends in an error or a panic, the body runs again, and that attempt assumes nothing.
//! - If its caller has given up, the session forgets the values, so that they cannot mislead the next call.

use smallvec::SmallVec;
use tessel_wire::Key;

use super::{Call, Finish};
use crate::{Copied, Error, Tx};

/// What an attempt has gone on from, with no host's word for it.
#[derive(Default)]
pub(super) struct Unchecked {
    pub guessed: SmallVec<[Key; 2]>,
    copied: SmallVec<[Copied; 1]>,
    /// Whether there is anything else, of which the session remembers nothing.
    has_more: bool,
}

impl Unchecked {
    pub fn is_empty(&self) -> bool {
        self.guessed.is_empty() && self.copied.is_empty() && !self.has_more
    }
}

impl Tx {
    pub(super) fn unchecked(&self) -> Unchecked {
        self.inspect(|state| Unchecked {
            guessed: state.attempt.view.guessed().into(),
            copied: state.stamp_checks(&[], self.home()).iter().map(|it| it.var).collect(),
            has_more: state.attempt.has_presumed()
                || !state.attempt.changes.deferred.steps.is_empty()
                || state.attempt.view.has_speculative_value(),
        })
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
            Ok(_) => self.worker.session().guesses.withdraw(&self.unchecked.guessed),
            Err(Error::Timeout | Error::Closed) => self.forget_unchecked(),
            Err(_) => {
                self.forget_unchecked();
                self.locks = self.tx.take().map(|tx| tx.end().locks).or(self.locks.take());
                self.assumes_nothing = true;
                finish = Ok(self.rerun_in_place());
            }
        }
        self.unchecked = Unchecked::default();
        finish
    }

    /// Has the session forget the values that the present attempt was shown from memory.
    pub(super) fn forget_unchecked(&self) {
        let running = self.tx.as_ref().map(Tx::unchecked);
        for unchecked in running.iter().chain([&self.unchecked]).filter(|it| !it.is_empty()) {
            self.worker.session().guesses.withdraw(&unchecked.guessed);
            unchecked.copied.iter().for_each(|&var| self.worker.copied().forget_value(var));
        }
    }
}
