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

use rustc_hash::FxHashSet;
use tessel_wire::jobs::Job;
use tessel_wire::{Access, Ask, HostId, Part, Query, VarId, Want, Write};

/// With this many queues, the gateway forgets them all and learns afresh.
const MAX_QUEUES: usize = 1 << 16;

/// The queues that reruns have pushed onto. A write does not show whether its target is a queue or a
/// bag, but a lock does.
#[derive(Clone, Debug, Default)]
pub struct ContendedQueues(FxHashSet<VarId>);

impl ContendedQueues {
    pub fn add(&mut self, queue: VarId) {
        if self.0.len() == MAX_QUEUES {
            self.0.clear();
        }
        self.0.insert(queue);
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
        if parts.len() == 1 || self.0.is_empty() {
            return None;
        }
        let is_push = |write: &Write| match write {
            Write::Put(var, _) => self.0.contains(var),
            Write::Job(key, record) if self.0.contains(&key.var) => Job::of(record)
                .and_then(|job| job.group_access())
                .is_some_and(|it| it.1 == Access::PUSH),
            _ => false,
        };
        let mut pushing = (0..parts.len()).filter(|&at| parts[at].1.writes.iter().any(is_push));
        pushing.next().filter(|_| pushing.next().is_none())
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
