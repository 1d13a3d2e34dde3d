//! Dropping the watches that no one wants any more, and the subscribers that have long been idle.
//!
//! A watch is left behind if its gateway restarts, or if its withdrawal overtakes it. So once a minute every watch
//! is ended with news of the same version. That wakes no call, and makes the gateway set again the watches that it
//! still wants. The sweep is background work, so the news and the new watches come as a trickle.

use tessel_base::{Allowance, Cursor, Time};
use tessel_wire::host::Change;
use tessel_wire::log::Mutation;
use tessel_wire::{Key, NodeId};

use super::{Subscriber, Watches};
use crate::{Step, timing};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    began: Time,
    watches: Cursor,
    subscriptions: Cursor,
    allowance: Allowance,
}

impl Sweep {
    pub fn new(now: Time) -> Self {
        Self { began: now, ..Self::default() }
    }

    fn is_done(&self) -> bool {
        self.watches.is_done() && self.subscriptions.is_done()
    }

    pub fn next_timer(&self) -> Time {
        match self.is_done() {
            true => self.began + timing::IDLE_SUBSCRIBER_TIMEOUT,
            false => self.allowance.next_slice(),
        }
    }
}

impl Watches {
    pub(super) fn sweep(&mut self, step: &mut Step) {
        if step.now < self.sweep.next_timer() {
            return;
        }
        if self.sweep.is_done() {
            self.sweep.began = step.now;
            self.sweep.watches = Cursor::over(&self.watchers);
            self.sweep.subscriptions = Cursor::over(&self.offers.rotations);
        }
        // A dormant variable's versions are on the disk, so its watches stay until it is loaded or deleted.
        let is_awake = |key: &Key| !step.state().heap().is_dormant(key.var);
        while !self.sweep.is_done() {
            if !self.sweep.allowance.take_in_background(step.now) {
                return;
            } else if self.sweep.watches.is_done() {
                let key = self.sweep.subscriptions.next(&self.offers.rotations);
                key.filter(is_awake).inspect(|&key| self.offer_nothing(key, step));
            } else if let Some(key) = self.sweep.watches.next(&self.watchers).filter(is_awake) {
                self.sweep.allowance.spend(self.watchers[&key].len() - 1);
                self.end_watches(key, None, step);
            }
        }
        self.drop_idle_subscribers(step);
    }

    /// An offer of no items makes a gateway withdraw the subscription, if it does not want it.
    fn offer_nothing(&mut self, key: Key, step: &Step) {
        for asker in Vec::from_iter(self.offers.subscribers(key)) {
            if !self.subscribers[&asker.node].unresponsive {
                let change = Change { stands: true, ..self.current(key, asker, step) };
                self.announce(asker, (change, None), step.now, step);
            }
        }
    }

    fn drop_idle_subscribers(&mut self, step: &mut Step) {
        let is_idle = |&node: &NodeId, subscriber: &mut Subscriber| {
            subscriber.watches == 0
                && step.now - subscriber.last_used >= timing::IDLE_SUBSCRIBER_TIMEOUT
                && self.for_disk.is_empty()
                && self.unacked.range((node, 0)..=(node, u64::MAX)).next().is_none()
        };
        for (node, _) in self.subscribers.extract_if(.., is_idle).collect::<Vec<_>>() {
            step.speculative.mutation(Mutation::Subscriber(node, false));
        }
    }
}
