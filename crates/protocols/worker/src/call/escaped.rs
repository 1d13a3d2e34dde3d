//! Handles that have escaped from an attempt, because its body stored them outside itself.
//!
//! Only a commit or a confirmation tells hosts of an attempt's holds. An attempt that is rerun, times out, is
//! cancelled or panics has neither.
//!
//! - However a call ends, it adopts each variable that its attempts held, if a handle still shares that hold and nothing
//!   has confirmed it. It does not wait for the variable's host, which may be why it has given up.
//! - A call that goes on leaves that to the session's heartbeats. In most languages a handle lasts until it is
//!   collected, so nearly every rerun would otherwise have to wait for an adoption.

use tessel_base::Rule;

use super::Call;
use crate::aside::rarely;
use crate::reuse::Reused;
use crate::{Tx, rules};

impl Call {
    /// Takes the attempt away from its body, and notes what it has held.
    #[inline(always)]
    pub(super) fn end_attempt(&mut self, tx: Tx) -> Reused {
        let state = tx.end();
        if state.attempt.is_holding() {
            rarely(|| self.escaped.extend(state.attempt.holds.iter().map(|it| it.0)));
        }
        state
    }

    /// Forgets the variables that need no adoption, so that the list does not grow with the attempts.
    #[cold]
    pub(super) fn sift_escaped(&mut self) {
        self.escaped.sort_unstable();
        self.escaped.dedup();
        let holds = &self.worker.session().holds;
        self.escaped.retain(|var| holds.has_escaped(*var));
    }

    /// Call it once the attempts' own holds have been dropped.
    #[cold]
    pub(super) fn adopt_escaped(&mut self) {
        // This comes too late to stand in for another rule, but a slow story would not notice that rule's absence.
        if rules::EscapedHandlesAreAdopted.kept() && Rule::all_kept() {
            self.worker.update(|session, _| {
                for &var in &self.escaped {
                    if session.holds.has_escaped(var) {
                        session.holds.adopt_unproven(var);
                    }
                }
            });
        }
    }
}
