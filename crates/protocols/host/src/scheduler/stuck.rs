//! Queries that wait for a transaction which has long been undecided.
//!
//! Such a transaction probably needs a host that is down. A query that is **stuck** behind it keeps
//! its place at that key, and gives up its call's other locks, so the outage holds up no other key.
//! The query's gateway is told, and does the same at other hosts.
//!
//! The transaction may only be slow. So an intent that came after the query must have lasted as long
//! as the query had waited by then, and no stream of slow commits can starve it.

use tessel_base::Time;
use tessel_wire::host::Reply;
use tessel_wire::{Access, Freeze, Priority};

use super::Scheduler;
use crate::participant::View;
use crate::request::{Asker, Wait};
use crate::timing;

/// A query that is waiting.
#[derive(Clone, Copy)]
pub struct WaitingQuery {
    pub asker: Asker,
    pub priority: Priority,
    pub wait: Wait,
    pub arrived: Time,
}

impl Scheduler {
    /// If the query is stuck, releases its call's locks on every other key, and tells its gateway.
    pub(super) fn yield_if_stuck(&mut self, query: WaitingQuery, view: View) {
        if !self.is_stuck(query, view) {
            return;
        }
        let WaitingQuery { asker, priority, wait, .. } = query;
        self.messages.push((asker, Reply::Stuck));
        // Another query of the call would take a lock back when its turn came. A call that a batch has
        // answered has such a query in the wait queue, though its gateway no longer wants the answer.
        for other in self.leases.last_queued(priority) {
            if other != asker
                && self.waiters.query(other).is_some_and(|it| !self.is_stuck(it, view))
            {
                self.cancel(other);
            }
        }
        // Each attempt takes the locks again, so each must give them up. But two stuck queries could
        // keep waking each other within one turn, so only the first wakes anyone at once.
        let is_first = self.leases.try_yield(priority, view.now);
        for (key, access) in self.leases.remove_other_locks(priority, wait.key()) {
            if is_first {
                self.unlock(priority, key, access);
            } else {
                self.locks.unlock(key, access, priority);
                self.notify_later(key, view.now);
            }
        }
    }

    /// Whether an old intent is in the way of the query, or of one that it is queued behind.
    fn is_stuck(&self, query: WaitingQuery, view: View) -> bool {
        let WaitingQuery { priority, wait, arrived, .. } = query;
        let access = match wait {
            Wait::Queued(key, access) => access | self.locks.queued_ahead(key, access, priority),
            // A freeze may last for seconds.
            Wait::Blocked(key) if key == Freeze::key(key.host()) => return true,
            Wait::Blocked(_) => Access::READ,
        };
        let since = view.intents.oldest_conflict(wait.key(), access);
        since.is_some_and(|since| view.now - since >= timing::STUCK_AFTER.max(since - arrived))
    }
}
