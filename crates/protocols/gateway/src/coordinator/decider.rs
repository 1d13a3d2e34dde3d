//! Choosing a commit's **decider**: a participant that is asked last, and commits in one step.
//!
//! A queue is in the order of its pushes' commits, so only one push onto it can be undecided at a
//! time. A decider's part is never undecided. So if all of a commit's pushes are at one host, that
//! host can decide, and the pushes conflict with no others of their kind. A new job in a group is
//! a push too.
//!
//! Such a commit takes two flushes in turn, and keeps its other keys for that long. So a queue's host
//! decides only once some call at this gateway has had to ask for a lock to push there. No safety rule
//! rests on that choice.
//!
//! The host of a **preferred** queue decides too. Claims pass over such a queue to a later source, and cannot do so
//! while a put to it is undecided. One rush queue would otherwise stop the claims of every host.

use rustc_hash::FxHashSet;
use tessel_wire::deferred::TakeFirst;
use tessel_wire::jobs::Job;
use tessel_wire::{Access, Ask, HostId, Part, Query, VarId, Want, Write};

use crate::rules;

/// With this many queues, the gateway forgets them all and learns afresh.
const MAX_QUEUES: usize = 1 << 16;

/// The queues that reruns have pushed onto. A write does not show whether its target is a queue or a
/// bag, but a lock does.
#[derive(Clone, Debug, Default)]
pub struct ContendedQueues {
    pushed: FxHashSet<VarId>,
    preferred: FxHashSet<VarId>,
}

fn remember(queues: &mut FxHashSet<VarId>, queue: VarId) {
    if queues.len() == MAX_QUEUES {
        queues.clear();
    }
    queues.insert(queue);
}

impl ContendedQueues {
    pub fn add(&mut self, queue: VarId) {
        remember(&mut self.pushed, queue);
    }

    /// Learns from a claim. It prefers every source to its last.
    pub fn note_claim(&mut self, take: &TakeFirst) {
        let sources = take.sources.iter().rev().skip(1).map(|it| it.var);
        for queue in sources.chain(take.guard.iter().copied()) {
            remember(&mut self.preferred, queue);
        }
    }

    /// Learns from a rerun's locks. If its pushes are all at one host, which will therefore decide,
    /// this weakens their locks to match.
    pub fn adapt_locks(&mut self, queries: &mut [(HostId, Query)]) {
        let pushes = |(_, query): &&(_, Query)| query.asks().iter().any(is_push);
        let hosts = queries.iter().filter(pushes).count();
        if hosts == 0 {
            return;
        }
        for (_, query) in queries {
            let Query::Read { asks, .. } = query else { continue };
            for ask in asks.iter_mut().filter(|ask| is_push(ask)) {
                self.add(ask.key.var);
                if let (1, Want::Lock(access)) = (hosts, &mut ask.want) {
                    *access = access.in_one_step();
                }
            }
        }
    }

    /// The index of the part whose host is to decide, if one should.
    pub fn decider(&self, parts: &[(HostId, Part)]) -> Option<usize> {
        if parts.len() == 1 || (self.pushed.is_empty() && self.preferred.is_empty()) {
            return None;
        }
        let is_push = |write: &Write| match write {
            Write::Put(var, _) => self.pushed.contains(var),
            Write::Job(key, record) if self.pushed.contains(&key.var) => Job::of(record)
                .and_then(|job| job.group_access())
                .is_some_and(|it| it.1 == Access::PUSH),
            _ => false,
        };
        let mut pushing = (0..parts.len()).filter(|&at| parts[at].1.writes.iter().any(is_push));
        let is_preferred = |write: &Write| {
            write.may_offer_job()
                && self.preferred.contains(&write.cell().var)
                && write.may_place_job()
                && rules::PreferredQueuesDecide.kept()
        };
        match (pushing.next(), pushing.next()) {
            (None, _) => parts.iter().position(|(_, part)| part.writes.iter().any(is_preferred)),
            (only, None) => only,
            _ => None,
        }
    }
}

fn is_push(ask: &Ask) -> bool {
    matches!(ask.want, Want::Lock(access) if access.contains(Access::PUSH))
}

#[test]
fn a_rerun_that_pushes_at_one_host_makes_that_host_decide() {
    use tessel_wire::{Lock, Timestamp, Value};

    let queue = VarId { host: HostId(2), maker: 1, serial: 1 };
    let push = Part { writes: vec![Write::Put(queue, Value::default())], ..Part::default() };
    let parts = [(HostId(1), Part::default()), (queue.host, push)];
    let asks = vec![Ask { key: queue.head(), want: Want::Lock(Access::PUSH), lock: Lock::Shared }];
    let mut queries = [(queue.host, Query::Read { asks, at: Timestamp::NEVER })];
    let mut queues = ContendedQueues::default();
    assert_eq!(queues.decider(&parts), None);
    queues.adapt_locks(&mut queries);
    assert_eq!(queries[0].1.asks()[0].want, Want::Lock(Access::APPEND));
    assert_eq!(queues.decider(&parts), Some(1));
}
