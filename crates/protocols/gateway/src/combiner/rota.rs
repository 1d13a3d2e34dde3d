//! The **rota**, in which gateways take turns at the cluster's hottest key, with one batch each.
//!
//! Calls that each want several busy keys form a convoy. Each is the oldest for some key, so a batch that needs
//! many keys is always waiting for such a call, or being wounded by one. So once a gateway finds that one key is the
//! bottleneck, its reruns wait here and hold no locks. One batch queues for that key, and then takes them all.
//!
//! - That batch's priority is the time at which it queued. So the gateways' batches do not wound each other, and a
//!   call that runs alone has its turn among them.
//! - A call that does not write the key joins only while the rota is **moving**, which is for a short time after
//!   a batch of which a fair share wrote it.
//! - No call stays for ever. One that **leaves** queues at its hosts, with the priority that it had. If batches keep
//!   failing to answer the oldest call, it leaves, and then twice as many each time. All leave in an outage.
//! - Few leave otherwise. Such calls are older than the next batches, and would make those fail too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::host::Request;
use tessel_wire::{Access, Ask, Key, Lock, Priority, Query, Timestamp, Want};

use super::waiting::{Entry, Scope, WaitingCall};
use super::{Batch, Combiner, Event, MIN_CALLS, Stage};
use crate::ids::Caller;
use crate::transport::{Purpose, Transport};
use crate::{rules, timing};

/// A key opens the rota only if this many calls are waiting to write it.
const MIN_WRITERS: usize = 4;
/// The rota is moving if one in this many of a batch's calls writes its key.
const WRITER_IS_ONE_IN: usize = 6;
/// What one call adds to the share of each key that it writes.
const SHARE: u32 = 64;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Rota {
    /// Some may have stopped waiting.
    calls: BTreeSet<Entry>,
    key: Option<Key>,
    /// How much the calls of recent batches have written each key.
    shares: BTreeMap<Key, u32>,
    batch: Option<Priority>,
    /// The oldest call when that batch was granted the key.
    oldest: Option<Entry>,
    /// How many batches in a row have failed to answer the oldest call.
    failures: u32,
    moving_until: Option<Time>,
}

impl Rota {
    pub fn has_batch(&self) -> bool {
        self.batch.is_some()
    }

    pub fn needs_batch(&self) -> bool {
        !self.has_batch() && !self.calls.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        self.moving_until.unwrap_or(Time::NEVER)
    }

    pub fn is_its_batch(&self, batch: Priority) -> bool {
        self.batch == Some(batch)
    }

    /// Whether a call writes the rota's key.
    pub fn is_written_by(&self, call: &WaitingCall) -> bool {
        call.written().any(|key| Some(key) == self.key)
    }

    /// Consumers have batches of their own, and so do the calls of any one host.
    fn takes(&self, call: &WaitingCall) -> bool {
        let mut asks = call.queries.iter().flat_map(|(_, query)| query.asks());
        !asks.any(|ask| ask.want.is_take())
            && (self.is_written_by(call) || (self.moving_until.is_some() && call.spans_hosts()))
    }
}

impl Combiner {
    /// Whether a query that has just been offered waits in the rota, and so is not to be sent to its hosts.
    pub fn joins_rota(&mut self, caller: Caller) -> bool {
        let Self { waiting, rota, .. } = self;
        let Some(call) = waiting.of(caller).filter(|_| rules::RerunsJoinTheRota.kept()) else {
            return false;
        };
        let is_closed = !rota.has_batch() && rota.calls.is_empty() && rota.moving_until.is_none();
        if is_closed {
            let is_busy = |&key: &Key| {
                call.spans_hosts()
                    && waiting.writer_count(key) >= MIN_WRITERS
                    && waiting.is_bottleneck(key)
            };
            rota.key = call.written().filter(is_busy).max_by_key(|&key| waiting.writer_count(key));
        }
        let joins = rota.takes(call) && rota.calls.insert(call.entry);
        if joins && is_closed {
            self.recall();
        }
        joins
    }

    /// Moves calls that are queued at their hosts into the rota. They are older than its batches, and would hold
    /// each of them up.
    fn recall(&mut self) {
        for call in self.waiting.unreserved() {
            if self.rota.takes(call) && self.rota.calls.insert(call.entry) {
                self.events.push_back(Event::Recall(call.entry.caller, call.priority));
            }
        }
    }

    /// Has a batch queue for the key, if calls are still waiting.
    pub(super) fn move_rota(&mut self, transport: &mut Transport, now: Time) {
        self.rota.calls.retain(|&entry| self.waiting.get(entry).is_some());
        if self.rota.calls.is_empty() {
            return;
        }
        let key = self.rota.key.expect("a rota with calls has a key");
        let priority = self.new_priority(transport.clock.draw(now));
        let asks = vec![Ask { key, want: Want::Lock(Access::WRITE), lock: Lock::Exclusive }];
        let query = Request::Query(priority, Arc::new(Query::Read { asks, at: Timestamp::NEVER }));
        let request = transport.ask(key.host(), query, Purpose::Snapshot(priority), now);
        let batch = Batch {
            calls: Vec::new(),
            scope: Scope::All,
            locked: vec![key.host()],
            stage: Stage::Queued(request),
            deadline: Time::NEVER,
            is_notified: false,
        };
        self.batches.insert(priority, batch);
        self.rota.batch = Some(priority);
    }

    /// Sends on the calls that need not wait for a rota that has stopped, or whose key's host seems to be down.
    pub(super) fn check_rota(&mut self, transport: &mut Transport, now: Time) {
        if self.rota.moving_until.take_if(|until| *until <= now).is_some() {
            let is_other =
                |it: &Entry| self.waiting.get(*it).is_some_and(|it| !self.rota.takes(it));
            self.send_on(Vec::from_iter(self.rota.calls.iter().copied().filter(is_other)));
        }
        if let Some(priority) = self.rota.batch
            && let Some(Batch { stage: Stage::Queued(_), locked, .. }) = self.batches.get(&priority)
            && !transport.is_sound(locked[0], now)
        {
            self.on_stuck(priority, now);
        }
    }

    /// Closes the rota if its batch is waiting for an outage to end. Calls that wait at their hosts are told of those.
    pub fn on_stuck(&mut self, batch: Priority, now: Time) {
        if self.rota.is_its_batch(batch) {
            self.batches.entry(batch).and_modify(|it| it.deadline = now);
            let calls = std::mem::take(&mut self.rota).calls;
            self.send_on(calls);
        }
    }

    /// Chooses the calls for the rota's batch, which has been granted the key.
    pub(super) fn begin_turn(
        &mut self,
        batch: Priority,
        transport: &mut Transport,
        now: Time,
    ) -> Vec<Entry> {
        let Self { waiting, rota, .. } = self;
        rota.calls.retain(|&entry| waiting.get(entry).is_some());
        rota.oldest = rota.calls.first().copied();
        let all = Vec::from_iter(rota.calls.iter().copied());
        let calls = self.choose_calls(&all, batch, &Scope::All, transport, now);
        self.follow_bottleneck(&calls);
        let writers = self.rota.key.map_or(0, |key| self.waiting.writer_count(key));
        if writers >= MIN_CALLS && writers * WRITER_IS_ONE_IN >= calls.len() {
            self.rota.moving_until = Some(now + timing::ROTA_MEMORY);
            self.recall();
        }
        calls
    }

    /// The gateways must agree on the key. So it is the least of those that have lately been about the busiest.
    fn follow_bottleneck(&mut self, calls: &[Entry]) {
        let Rota { shares, key, .. } = &mut self.rota;
        shares.retain(|_, share| {
            *share = *share * 7 / 8;
            *share >= SHARE
        });
        let calls = calls.iter().filter_map(|&it| self.waiting.get(it));
        calls.flat_map(WaitingCall::written).for_each(|it| *shares.entry(it).or_default() += SHARE);
        let most = shares.values().copied().max().unwrap_or(0);
        *key = shares.iter().find(|it| *it.1 >= most * 4 / 5).map(|it| *it.0).or(*key);
    }

    /// Sends on the calls that have waited long enough, if it is the rota's batch that has ended.
    pub(super) fn end_turn(&mut self, batch: Priority) {
        let Self { waiting, rota, .. } = self;
        if rota.batch.take_if(|it| *it == batch).is_none() {
            return;
        }
        rota.calls.retain(|&entry| waiting.get(entry).is_some());
        let has_failed = rota.oldest.take().is_some_and(|it| rota.calls.contains(&it));
        rota.failures = if has_failed { rota.failures + 1 } else { 0 };
        let leaving = 2_usize.saturating_pow(rota.failures) / 4;
        let leaving = Vec::from_iter(rota.calls.iter().copied().take(leaving));
        self.send_on(leaving);
    }

    fn send_on(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            self.rota.calls.remove(&entry);
            if let Some(call) = self.waiting.send_on(entry) {
                self.events.push_back(Event::Send(
                    entry.caller,
                    call.priority,
                    call.queries.clone(),
                ));
            }
        }
    }
}
