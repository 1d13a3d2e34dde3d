//! Flat combining for hot variables and queues. The combiner passes a hot key from one of this
//! node's calls to the next without a round trip to its host.
//!
//! Two sorts of call can be combined, if they expect to need only one round of reads: a rerun that
//! rewrites a value, and a consumer that pops a queue. Such a call queues for its locks like any
//! other, and is also listed here among the [waiting] calls. When one of them is granted its locks,
//! and enough others want the same keys, they all run as one **batch**:
//!
//! 1. The batch locks all their keys, with a priority just ahead of that call's, and reads a
//!    [snapshot].
//! 2. The combiner answers each call from the snapshot, as changed by the batch's commits so far,
//!    and adds that call's commit to the batch. Calls that share no written key run concurrently.
//! 3. The coordinator sends those commits, the batch's **members**, to the hosts as one transaction.
//!
//! So a hot key waits for a flush and a vote once for each batch, instead of once for each commit.
//!
//! - No safety rule rests on the locks. The hosts validate the snapshot as they would any read.
//!   That includes all that was shown beside a member's write, even to a call that then left.
//! - A call stays in the hosts' wait queues until the combiner answers it, so it loses nothing if a
//!   batch leaves it out. A call that is too slow for a batch, or keeps failing in batches, runs
//!   alone from then on.
//! - Where many keys are hot, each key has its own batches. A batch's [`Scope`] keeps it from
//!   waiting for another hot key.
//! - A batch lasts only a short time, and no worker can lengthen that.

mod snapshot;
mod waiting;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::host::Request;
use tessel_wire::*;

use self::snapshot::Snapshot;
pub use self::waiting::is_batchable;
use self::waiting::{Entry, Scope, WaitingCall, WaitingCalls, asks};
use super::coordinator::{BatchCommit, Commit};
use super::ids::Caller;
use super::transport::{Purpose, Transport};
use crate::rules;
use crate::timing::{self, BatchTimes};

/// How many times a batch may read its snapshot.
const MAX_READS: u32 = 3;
/// A batch of fewer calls saves less than its snapshot costs.
const MIN_CALLS: usize = 3;

/// What the combiner has to tell the rest of the gateway.
#[derive(Clone, Debug)]
pub enum Event {
    /// A waiting query has been answered from a snapshot, and no longer needs its hosts.
    Answer(Caller, Vec<Answer>),
    /// A batch has ended, and is to be committed.
    CommitBatch(Finished),
}

/// A batch that takes no more commits.
#[derive(Clone, Debug)]
pub struct Finished {
    /// The batch's members. There may be none.
    pub commit: BatchCommit,
    /// The priority under which it holds locks, and the hosts at which it may hold them.
    pub priority: Priority,
    pub locked: Vec<HostId>,
    /// The calls that the batch answered, but whose commits did not arrive before it ended.
    pub too_slow: Vec<Priority>,
}

#[derive(Clone, Debug)]
struct Batch {
    /// The calls that it has reserved, oldest first. Some may have stopped waiting.
    calls: Vec<Entry>,
    scope: Scope,
    /// The hosts at which it may hold locks.
    locked: Vec<HostId>,
    stage: Stage,
    /// When it ends, whatever it is waiting for.
    deadline: Time,
    /// Whether something has happened that may let it advance.
    is_notified: bool,
}

#[derive(Clone, Debug)]
enum Stage {
    Reading(Reading),
    Running(Box<Running>),
}

#[derive(Clone, Debug, Default)]
struct Reading {
    /// How many times the snapshot has been read, counting this time.
    reads: u32,
    /// The request to each host, what it asks for, and its answer once that has arrived.
    parts: BTreeMap<HostId, (RequestId, Vec<Ask>, Option<Answer>)>,
}

#[derive(Clone, Debug)]
struct Running {
    snapshot: Snapshot,
    /// The calls whose bodies are running, and the keys that each has read.
    bodies: BTreeMap<Priority, Vec<Ask>>,
    /// The calls to answer next, unless a running body is in the way.
    ready: VecDeque<Entry>,
    /// For each key of a running body, the calls that wait for that body to end, oldest first.
    behind: FxHashMap<Key, VecDeque<Entry>>,
    /// The keys in `behind` whose body has ended.
    freed: Vec<Key>,
    commit: BatchCommit,
}

impl Running {
    /// A key on which this call would conflict with a running body.
    fn conflict(&self, call: &WaitingCall) -> Option<Key> {
        let conflicts = |ask: &&Ask| {
            let mut others = self.bodies.values().flatten();
            others.any(|other| other.key == ask.key && ask.lock.max(other.lock) >= Lock::Exclusive)
        };
        asks(&call.queries).find(conflicts).map(|ask| ask.key)
    }

    /// The next call that no running body is in the way of. The calls behind a hot key are not
    /// examined one by one, so passing that key on takes the same time however many are waiting.
    fn next_free<'a>(&mut self, waiting: &'a WaitingCalls) -> Option<(Entry, &'a WaitingCall)> {
        loop {
            let freed = self.freed.last().copied();
            let queue = freed.map_or(Some(&mut self.ready), |key| self.behind.get_mut(&key));
            let Some(entry) = queue.and_then(VecDeque::pop_front) else {
                self.freed.pop()?;
                continue;
            };
            let Some(call) = waiting.get(entry) else { continue };
            let Some(key) = self.conflict(call) else { return Some((entry, call)) };
            let queue = self.behind.entry(key).or_default();
            queue.insert(queue.partition_point(|&older| older < entry), entry);
            self.freed.pop_if(|freed| *freed == key);
        }
    }
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Combiner {
    waiting: WaitingCalls,
    /// The batches, by the priority that the hosts know each by.
    batches: BTreeMap<Priority, Batch>,
    /// The batches that [`Self::poll`] has taken out, for [`Self::next_event`] to advance.
    due: VecDeque<(Priority, Batch)>,
    /// For each call whose body is running in a batch, that batch.
    batch_of: FxHashMap<Priority, Priority>,
    /// The secret of the latest batch's session. Each batch has a session of its own, and no worker
    /// can guess its secret.
    last_secret: Secret,
    times: BatchTimes,
    events: VecDeque<Event>,
}

impl Combiner {
    pub fn new(seed: u64) -> Self {
        let (waiting, batches, due, batch_of, events) = Default::default();
        let times = BatchTimes::new(timing::MIN_TIMEOUT);
        Self { waiting, batches, due, batch_of, last_secret: Secret(seed), times, events }
    }

    /// Lists a [batchable](is_batchable) query that is about to queue at its hosts.
    pub fn offer(
        &mut self,
        caller: Caller,
        priority: Priority,
        host_priority: Priority,
        queries: Vec<(HostId, Query)>,
    ) {
        self.waiting.add(caller, (priority, host_priority), queries);
    }

    /// Unlists a query that has been answered or cancelled.
    pub fn withdraw(&mut self, caller: Caller) {
        self.waiting.remove(caller);
    }

    /// Stops waiting for a call's commit, if its body is running in a batch.
    pub fn abandon(&mut self, priority: Priority) {
        self.end_body(priority);
    }

    /// Called when a query has been granted its locks. If a batch starts in its place, this returns
    /// its queries, which must queue at the hosts again in case the batch fails.
    pub fn on_granted(
        &mut self,
        caller: Caller,
        transport: &mut Transport,
        now: Time,
    ) -> Option<Vec<(HostId, Query)>> {
        let entry = self.waiting.claim_start(caller)?;
        let scope = self.waiting.scope(entry);
        let calls = self.choose_calls(&[entry], entry.host_priority, &scope, transport, now);
        if calls.len() < MIN_CALLS {
            return None;
        }
        self.last_secret.0 = self.last_secret.0.wrapping_add(1);
        let drawn = Timestamp(entry.host_priority.drawn.0.saturating_sub(1));
        let priority = Priority { drawn, session: self.last_secret.session() };
        let mut batch = Batch {
            calls,
            scope,
            locked: Vec::new(),
            stage: Stage::Reading(Reading::default()),
            deadline: now + self.times.snapshot,
            is_notified: false,
        };
        self.read_snapshot(priority, &mut batch, 1, transport, now);
        self.batches.insert(priority, batch);
        let call = self.waiting.get(entry).expect("the call that starts a batch is waiting");
        Some(call.queries.clone())
    }

    /// Takes in one host's part of a batch's snapshot.
    pub fn on_snapshot(&mut self, batch: Priority, host: HostId, answer: Answer) {
        if let Some(Batch { stage: Stage::Reading(reading), is_notified, .. }) =
            self.batches.get_mut(&batch)
            && let Some((.., slot)) = reading.parts.get_mut(&host)
        {
            *slot = Some(answer);
            *is_notified = reading.parts.values().all(|(.., answer)| answer.is_some());
        }
    }

    /// Adds a commit to the batch that is waiting for it, if there is one and the commit fits.
    pub fn try_add(&mut self, &Commit { id, call, ref parts, .. }: &Commit) -> bool {
        let Some(Running { snapshot, commit, .. }) = self.end_body(call) else { return false };
        let conditions = commit.has_room_for(parts).then(|| snapshot.commit(id, parts)).flatten();
        conditions.map(|conditions| commit.add(id, call, parts, conditions)).is_some()
    }

    /// Finds the batches that can advance or have timed out. Drain [`Self::next_event`] afterwards.
    pub fn poll(&mut self, timeout: Duration, now: Time) {
        self.times = BatchTimes::new(timeout);
        let is_due = |_: &_, batch: &mut Batch| batch.is_notified || batch.deadline <= now;
        self.due.extend(self.batches.extract_if(.., is_due));
    }

    /// Whether a batch is waiting for a body, with its locks held.
    pub fn awaits_body(&self) -> bool {
        !self.batch_of.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        let due = |batch: &Batch| if batch.is_notified { Time(0) } else { batch.deadline };
        self.batches.values().map(due).min().unwrap_or(Time::NEVER)
    }

    /// Advances the due batches one at a time, so that one batch's locks are released before the
    /// next batch asks for any.
    #[inline]
    pub fn next_event(&mut self, transport: &mut Transport, now: Time) -> Option<Event> {
        while self.events.is_empty() && !self.due.is_empty() {
            self.advance_next_due(transport, now);
        }
        self.events.pop_front()
    }

    #[inline(never)]
    fn advance_next_due(&mut self, transport: &mut Transport, now: Time) {
        let Some((priority, mut batch)) = self.due.pop_front() else { return };
        batch.is_notified = false;
        if now < batch.deadline && self.advance(priority, &mut batch, transport, now) {
            self.batches.insert(priority, batch);
        } else {
            self.finish(priority, batch, transport, now);
        }
    }

    fn end_body(&mut self, priority: Priority) -> Option<&mut Running> {
        let batch = self.batches.get_mut(&self.batch_of.remove(&priority)?)?;
        let Stage::Running(running) = &mut batch.stage else { return None };
        let asks = running.bodies.remove(&priority).into_iter().flatten();
        running.freed.extend(asks.map(|ask| ask.key));
        batch.is_notified = true;
        Some(running)
    }

    /// The calls for a batch. A call that needs a host which seems to be down is left out, since
    /// it would keep every batch waiting for its snapshot.
    fn choose_calls(
        &self,
        first: &[Entry],
        priority: Priority,
        scope: &Scope,
        transport: &mut Transport,
        now: Time,
    ) -> Vec<Entry> {
        let mut entries = self.waiting.candidates(first, priority, scope);
        entries.retain(|&entry| {
            let mut queries = self.waiting.get(entry).into_iter().flat_map(|call| &call.queries);
            queries.all(|&(host, _)| transport.is_sound(host, now))
        });
        entries
    }

    /// Takes a batch as far as it can go now. Returns whether it has anything left to wait for.
    fn advance(
        &mut self,
        priority: Priority,
        batch: &mut Batch,
        transport: &mut Transport,
        now: Time,
    ) -> bool {
        if let Stage::Reading(Reading { reads, parts }) = &mut batch.stage {
            let parts = std::mem::take(parts).into_values();
            let answers = parts.filter_map(|(_, asks, answer)| Some((asks, answer?)));
            let Some((snapshot, is_complete)) = Snapshot::of(answers) else { return false };
            if !is_complete && matches!(batch.scope, Scope::All) && *reads < MAX_READS {
                // The read had to wait for some lock, so more calls have probably arrived.
                let reads = *reads + 1;
                self.waiting.unreserve(&batch.calls, priority);
                batch.calls =
                    self.choose_calls(&batch.calls, priority, &batch.scope, transport, now);
                if batch.calls.is_empty() {
                    return false;
                }
                self.read_snapshot(priority, batch, reads, transport, now);
                return true;
            }
            self.waiting.drop_unanswerable(&mut batch.calls, priority, |key| snapshot.has(key));
            let (bodies, behind, freed, commit) = Default::default();
            let ready = batch.calls.iter().copied().collect();
            batch.stage = Stage::Running(Box::new(Running {
                snapshot,
                bodies,
                ready,
                behind,
                freed,
                commit,
            }));
            batch.deadline = now + self.times.run + self.times.drain;
        }
        let Stage::Running(running) = &mut batch.stage else { unreachable!("it has its snapshot") };
        if now + self.times.drain < batch.deadline && !running.commit.is_full() {
            self.start_bodies(priority, running);
        }
        !running.bodies.is_empty()
    }

    /// Reserves a batch's calls, and asks the hosts for their keys. A younger batch that had
    /// reserved one of the calls gives up, unless it already has its snapshot.
    fn read_snapshot(
        &mut self,
        priority: Priority,
        batch: &mut Batch,
        reads: u32,
        transport: &mut Transport,
        now: Time,
    ) {
        for younger in self.waiting.reserve(&batch.calls, priority) {
            if let Some(other @ Batch { stage: Stage::Reading(_), .. }) =
                self.batches.get_mut(&younger)
            {
                other.deadline = now;
            }
        }
        let (mut parts, at) = (BTreeMap::new(), transport.clock.read(now));
        for (host, asks) in self.waiting.union(&batch.calls, &batch.scope) {
            let read = Request::Query(priority, Arc::new(Query::Read { asks: asks.clone(), at }));
            let request = transport.ask(host, read, Purpose::Snapshot(priority), now);
            parts.insert(host, (request, asks, None));
            if !batch.locked.contains(&host) {
                batch.locked.push(host);
            }
        }
        batch.stage = Stage::Reading(Reading { reads, parts });
    }

    /// Answers each call that no running body is in the way of, which starts its body.
    fn start_bodies(&mut self, batch: Priority, running: &mut Running) {
        while let Some((entry, call)) = running.next_free(&self.waiting) {
            let Some(answers) = running.snapshot.answer(&call.queries) else { continue };
            if rules::BatchValidatesWhatItShows.kept() {
                let conditions = running.snapshot.conditions_of(&call.queries, &answers);
                let Some(conditions) = conditions else { continue };
                running.commit.rely_on(conditions);
            }
            running.bodies.insert(call.priority, asks(&call.queries).cloned().collect());
            self.batch_of.insert(call.priority, batch);
            self.waiting.remove(entry.caller);
            self.events.push_back(Event::Answer(entry.caller, answers));
        }
    }

    fn finish(&mut self, priority: Priority, batch: Batch, transport: &mut Transport, now: Time) {
        self.waiting.unreserve(&batch.calls, priority);
        let (commit, too_slow) = match batch.stage {
            Stage::Reading(Reading { parts, .. }) => {
                for (host, (request, ..)) in parts.into_iter().filter(|(_, it)| it.2.is_none()) {
                    transport.cancel(request);
                    // A batch gives up sooner than the failure detector would suspect the host. So
                    // probe the host, or the gateway might never find out that it is down.
                    transport.sound_out(host, now);
                }
                Default::default()
            }
            Stage::Running(running) => {
                let Running { bodies, commit, .. } = *running;
                bodies.keys().for_each(|call| _ = self.batch_of.remove(call));
                (commit, bodies.into_keys().collect())
            }
        };
        let finished = Finished { commit, priority, locked: batch.locked, too_slow };
        self.events.push_back(Event::CommitBatch(finished));
    }
}
