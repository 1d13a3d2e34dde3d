//! Carrying marks to the nodes that have frozen their hosts.
//!
//! One batch is out to each node at a time, and is repeated until it is acknowledged. A repeat goes
//! by way of the conductor, which both ends are known to reach.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::reclaim::{Body, Errand, Shade, TraceId};
use tessel_wire::{NodeId, VarId};

use super::Outbox;
use crate::Time;

const BATCH: usize = 4096;

pub struct Courier {
    me: NodeId,
    conductor: NodeId,
    trace: TraceId,
    shade: Shade,
    /// Only those with something to carry.
    routes: BTreeMap<NodeId, Route>,
    /// The nodes that a batch has failed to reach directly.
    detours: BTreeSet<NodeId>,
    numbered: u64,
}

#[derive(Default)]
struct Route {
    waiting: BTreeSet<VarId>,
    /// With its number, and when to send it again.
    out: Option<(u64, Vec<VarId>, Time)>,
}

impl Courier {
    pub fn new(me: NodeId, conductor: NodeId, trace: TraceId) -> Self {
        let (routes, detours) = Default::default();
        Self { me, conductor, trace, shade: Shade::Bright, routes, detours, numbered: 0 }
    }

    /// The shade changes only while it is idle.
    pub fn add(&mut self, to: NodeId, shade: Shade, var: VarId) {
        self.shade = shade;
        self.routes.entry(to).or_default().waiting.insert(var);
    }

    pub fn acknowledge(&mut self, from: NodeId, number: u64) {
        let Some(route) = self.routes.get_mut(&from) else { return };
        route.out.take_if(|(out, ..)| *out == number);
        if route.out.is_none() && route.waiting.is_empty() {
            self.routes.remove(&from);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.routes.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        let outs = self.routes.values().filter_map(|route| route.out.as_ref());
        outs.map(|&(.., again)| again).min().unwrap_or(Time::NEVER)
    }

    pub fn poll(&mut self, now: Time, patience: Duration, out: &mut Outbox) {
        for (&to, route) in &mut self.routes {
            match &route.out {
                Some((.., again)) if now < *again => continue,
                Some(_) => drop(self.detours.insert(to)),
                None => self.numbered += 1,
            }
            let (number, vars, again) = route.out.get_or_insert_with(|| {
                let batch = std::iter::from_fn(|| route.waiting.pop_first()).take(BATCH);
                (self.numbered, batch.collect(), now)
            });
            *again = now + patience;
            let via = if self.detours.contains(&to) { self.conductor } else { to };
            let errand = Errand::Marks(self.shade, vars.clone());
            out.send(via, self.trace, Body::Errand { from: self.me, to, number: *number, errand });
        }
    }
}
