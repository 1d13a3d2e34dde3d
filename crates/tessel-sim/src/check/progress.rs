//! P6: while nothing is in trouble, a call commits or parks within a bounded number of attempts.
//!
//! That every call ends once the faults have stopped is checked by waiting for it.

use tessel_wire::worker::Reason;

use super::{Promise, Verdict};
use crate::history::{Attempt, Call, History};

/// For the first, optimistic attempt, turns that expire under a slow body, and a failover.
const SPARE_ATTEMPTS: usize = 8;
/// An older call may take a turn once before it too has met a conflict, and once after.
const ATTEMPTS_A_RIVAL: usize = 2;

/// See the [module](self).
pub fn check(history: &History) -> Verdict {
    for call in &history.calls {
        let in_a_row = |a: &Attempt, b: &Attempt| {
            let lost = b.reason == Reason::Conflict && a.retried.is_none();
            lost && history.troubles.is_calm(call.worker, a.began, b.began)
        };
        for streak in call.attempts.chunk_by(in_a_row).filter(|s| s.len() > SPARE_ATTEMPTS) {
            // Only calls that were open when it began can hold an older ticket.
            let began = streak[0].began;
            let was_open = |other: &&Call| other.began <= began && began <= other.ended();
            let rivals = history.calls.iter().filter(was_open).count() - 1;
            if streak.len() > SPARE_ATTEMPTS + ATTEMPTS_A_RIVAL * rivals {
                return Promise::Progress.broken(format!(
                    "worker {} took {} attempts from {began:?} on, against {rivals} others: {:?}",
                    call.worker,
                    streak.len(),
                    streak[streak.len() - 1]
                ));
            }
        }
    }
    Ok(())
}
