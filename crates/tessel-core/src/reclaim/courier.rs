//! Carrying marks to the nodes that have frozen their hosts.
//!
//! One batch is out to each node at a time, and only a few in all, so marks leave as quickly as the
//! network takes them. They come after every call: while the gateway's budget is spent, one batch is
//! out. A batch that is long overdue is sent again by way of the
//! conductor, which both ends are known to reach.
//!
//! Every node may have marks for every other, and all start at the same moment. So a route is
//! **opened** only every so often, and each node goes round the others from its own place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::reclaim::{Body, Errand, Shade, TraceId};
use tessel_wire::{NodeId, VarId};

use super::Outbox;
use crate::Time;

const BATCH: usize = 4096;
/// So many routes are opened at once. Any more wait their turn, and while so many are late.
const FEW_ROUTES: usize = 8;
const OPEN_EVERY: Duration = Duration::from_millis(8);

pub struct Courier {
    me: NodeId,
    conductor: NodeId,
    trace: TraceId,
    shade: Shade,
    /// Only those that are open, and have something to carry.
    routes: BTreeMap<NodeId, Route>,
    unopened: BTreeMap<NodeId, Route>,
    opened: BTreeSet<NodeId>,
    next_opening: Time,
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
        let (routes, unopened, opened, next_opening, detours, numbered) = Default::default();
        let shade = Shade::Bright;
        Self {
            me,
            conductor,
            trace,
            shade,
            routes,
            unopened,
            opened,
            next_opening,
            detours,
            numbered,
        }
    }

    /// The shade changes only while it is idle.
    pub fn add(&mut self, to: NodeId, shade: Shade, var: VarId) {
        self.shade = shade;
        if self.opened.len() < FEW_ROUTES {
            self.opened.insert(to);
        }
        let routes = if self.opened.contains(&to) { &mut self.routes } else { &mut self.unopened };
        routes.entry(to).or_default().waiting.insert(var);
    }

    pub fn acknowledge(&mut self, from: NodeId, number: u64) {
        let Some(route) = self.routes.get_mut(&from) else { return };
        route.out.take_if(|(out, ..)| *out == number);
        if route.out.is_none() && route.waiting.is_empty() {
            self.routes.remove(&from);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.routes.is_empty() && self.unopened.is_empty()
    }

    pub fn next_timer(&self, more_will_come: bool) -> Time {
        let outs = self.routes.values().filter_map(|route| route.out.as_ref());
        outs.map(|&(.., again)| again).fold(self.opening_timer(more_will_come), Time::min)
    }

    /// While `more_will_come`, only full batches leave. Marks are found a few at a time, and the same
    /// ones again for each worker that holds them.
    pub fn poll(
        &mut self,
        now: Time,
        patience: Duration,
        more_will_come: bool,
        has_spare_budget: bool,
        out: &mut Outbox,
    ) {
        if self.opening_timer(more_will_come) <= now {
            self.open_next(now);
        }
        let is_prompt =
            |(to, route): &(&NodeId, &Route)| route.out.is_some() && !self.detours.contains(to);
        let window = if has_spare_budget { FEW_ROUTES } else { 1 };
        let mut room = window.saturating_sub(self.routes.iter().filter(is_prompt).count());
        for (&to, route) in &mut self.routes {
            match &route.out {
                Some((.., again)) if now < *again => continue,
                Some(_) => drop(self.detours.insert(to)),
                None if more_will_come && route.waiting.len() < BATCH => continue,
                None if room == 0 => continue,
                None => (self.numbered, room) = (self.numbered + 1, room - 1),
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

    /// Only a route that is late holds up the next, since a busy one may stay so throughout.
    fn opening_timer(&self, more_will_come: bool) -> Time {
        let late = self.routes.keys().filter(|to| self.detours.contains(to));
        match more_will_come || self.unopened.is_empty() || late.count() >= FEW_ROUTES {
            true => Time::NEVER,
            false => self.next_opening,
        }
    }

    fn open_next(&mut self, now: Time) {
        let round = self.unopened.range(self.me..).chain(&self.unopened);
        let Some(to) = round.map(|(&to, _)| to).next() else { return };
        self.routes.extend(self.unopened.remove_entry(&to));
        self.opened.insert(to);
        self.next_opening = now + OPEN_EVERY;
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::HostId;

    use super::*;

    #[test]
    fn marks_wait_for_those_that_are_still_to_be_found() {
        let mut courier = Courier::new(NodeId(1), NodeId(1), TraceId(1));
        let mut out = Outbox::default();
        for more_will_come in [true, true, false] {
            assert!(out.0.is_empty());
            courier.add(NodeId(2), Shade::Bright, VarId::root(HostId(2)));
            courier.poll(Time(0), Duration::from_secs(1), more_will_come, true, &mut out);
        }
        assert_eq!(out.0.len(), 1);
    }

    #[test]
    fn a_route_that_may_not_open_yet_sets_no_timer() {
        let mut courier = Courier::new(NodeId(1), NodeId(1), TraceId(1));
        for node in 2..20 {
            courier.add(NodeId(node), Shade::Bright, VarId::root(HostId(node)));
        }
        courier.poll(Time(5), Duration::from_secs(1), true, true, &mut Outbox::default());
        assert_eq!(courier.next_timer(true), Time::NEVER);
    }

    #[test]
    fn routes_to_many_nodes_open_one_at_a_time_from_its_own_place() {
        let mut courier = Courier::new(NodeId(50), NodeId(1), TraceId(1));
        for node in (1..=100).filter(|&node| node != 50) {
            courier.add(NodeId(node), Shade::Bright, VarId::root(HostId(node)));
        }
        let (mut now, mut rounds) = (Time(0), Vec::new());
        while !courier.is_idle() {
            let mut out = Outbox::default();
            courier.poll(now, Duration::from_secs(1), false, true, &mut out);
            for (to, message) in &out.0 {
                let Body::Errand { number, .. } = message.body else { panic!("{message:?}") };
                courier.acknowledge(*to, number);
            }
            rounds.push(out.0.iter().map(|(to, _)| to.0).collect::<Vec<_>>());
            now = courier.next_timer(false);
        }
        // The first route opens at once, but its batch waits for room among the first eight.
        assert_eq!(rounds[..3], [vec![1, 2, 3, 4, 5, 6, 7, 8], vec![51, 52], vec![53]]);
        assert_eq!(rounds.concat().len(), 99);
    }

    #[test]
    fn only_one_batch_is_out_while_the_gateways_budget_is_spent() {
        let (mut courier, mut out) =
            (Courier::new(NodeId(1), NodeId(1), TraceId(1)), Outbox::default());
        for node in 2..6 {
            courier.add(NodeId(node), Shade::Bright, VarId::root(HostId(node)));
        }
        for (has_spare_budget, sent) in [(false, 1), (false, 1), (true, 4)] {
            courier.poll(Time(0), Duration::from_secs(1), false, has_spare_budget, &mut out);
            assert_eq!(out.0.len(), sent);
        }
    }
}
