//! Checks P6: while there is no fault, a call commits or parks within a bounded number of attempts.
//!
//! The end of each run also waits for every call to end, once the faults have stopped.

use tessel_base::Time;
use tessel_wire::worker::Reason;

use crate::history::{Attempt, Call, Draw, History};
use crate::verdict::{Promise, Verdict};

/// These allow for the first, optimistic attempt, for locks that expire under a slow body, and for
/// a failover.
const SPARE_ATTEMPTS: usize = 8;
/// An older call may take the lock twice: once before it has met a conflict itself, and once after.
const ATTEMPTS_A_RIVAL: usize = 2;

/// See the [module](self).
pub fn check(history: &History) -> Verdict {
    for (number, call) in history.calls.iter().enumerate() {
        let in_a_row = |a: &Attempt, b: &Attempt| {
            let lost = b.reason == Reason::Conflict && a.retried.is_none();
            lost && history.troubles.is_calm(call.worker, a.began, b.began)
        };
        for streak in call.attempts.chunk_by(in_a_row).filter(|s| s.len() > SPARE_ATTEMPTS) {
            // The only calls that may be older are those that were open when this one began, or
            // could not know of it.
            let began = streak[0].began;
            let was_open = |other: &&Call| other.began <= began && began <= other.ended();
            let rivals = history.calls.iter().filter(was_open).count() - 1
                + older_unawares(history, number, began);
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

/// How many later calls drew an older priority than this one's, because their workers' clocks had
/// not been updated since.
fn older_unawares(history: &History, call: usize, began: Time) -> usize {
    let is_own =
        |draw: &Draw| draw.attempt.0 == call && history.attempt(draw.attempt).began <= began;
    let own = history.draws.iter().rfind(|(_, draw)| is_own(draw));
    let older = own.into_iter().flat_map(|(priority, _)| history.draws.range(..priority));
    older.filter(|(_, it)| it.heard <= began && began < history.calls[it.attempt.0].began).count()
}
