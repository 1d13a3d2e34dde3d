//! Marking through the clones of the hosts that one node has frozen.
//!
//! To mark a variable is to take it out of its clone, so what is left at the end is garbage. The
//! work is done in [slices](super::effort), and never holds up a commit for long.
//!
//! - Nothing is marked dim until bright marking has ended on every node.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use tessel_wire::reclaim::{Cast, Shade, TraceId};
use tessel_wire::{HostId, NodeId, TxId, VarId};

use super::courier::Courier;
use super::effort::Effort;
use super::{Vars, leader_in, outcomes};
use crate::Time;
use crate::rules::Rule;
use crate::state::{Heap, Scan, State};

/// Each item costs a little to produce, and only some are roots.
type Roots = Box<dyn Iterator<Item = Option<VarId>> + Send>;

/// One host, as far as it has been marked.
#[derive(Default)]
pub struct Marked {
    pub unmarked: Heap,
    pub dim: Vec<VarId>,
    /// Bright, but dormant.
    pub wanted: Vec<VarId>,
    pub exports: OrdMap<VarId, u64>,
    /// The commits that the host had a record of when it froze.
    pub commits: Vec<TxId>,
}

pub struct Marker {
    me: NodeId,
    cast: Arc<Cast>,
    hosts: BTreeMap<HostId, Marked>,
    shade: Shade,
    /// Work, from the most urgent. Following references first keeps the first list short.
    found: Vec<VarId>,
    scans: Vec<Scan>,
    roots: Vec<Roots>,
    /// Roots that wait until every node has frozen, and until bright marking has ended.
    bright: Vec<Roots>,
    dim: Option<Vec<Vars>>,
    received: u64,
    effort: Effort,
    pub courier: Courier,
}

impl Marker {
    pub fn new(
        me: NodeId,
        conductor: NodeId,
        trace: TraceId,
        cast: Arc<Cast>,
        effort: Effort,
    ) -> Self {
        Self {
            me,
            cast,
            hosts: BTreeMap::new(),
            shade: Shade::Bright,
            found: Vec::new(),
            scans: Vec::new(),
            roots: Vec::new(),
            bright: Vec::new(),
            dim: None,
            received: 0,
            effort,
            courier: Courier::new(me, conductor, trace),
        }
    }

    /// A host's roots are its names, its unexpired exports, its armed timers, and whatever is in doubt there.
    pub fn freeze(
        &mut self,
        host: HostId,
        state: &State,
        in_doubt: impl IntoIterator<Item = VarId>,
    ) {
        let (exports, led_ms) = (state.exports().clone(), state.led_ms());
        let unexpired =
            exports.clone().into_iter().map(move |(var, until)| (until >= led_ms).then_some(var));
        let in_doubt = in_doubt.into_iter().filter(|_| Rule::UndecidedAreRoots.kept());
        let own: Vec<_> = in_doubt.chain(VarId::inborn(host)).collect();
        self.bright.extend([Box::new(unexpired), roots(own)]);
        if Rule::ArmedTimersAreRoots.kept() {
            self.bright.push(roots(state.timers().clone().into_vars()));
        }
        let (unmarked, commits) = (state.heap().clone(), outcomes::committed(state));
        self.hosts.insert(host, Marked { unmarked, exports, commits, ..Marked::default() });
    }

    pub fn commits(&self) -> impl Iterator<Item = &TxId> {
        self.hosts.values().flat_map(|marked| &marked.commits)
    }

    /// Every node has frozen by now, so marking starts.
    pub fn add_holds(&mut self, bright: Vec<Vars>, dim: Vec<Vars>) {
        self.roots.extend(bright.into_iter().map(roots));
        self.roots.append(&mut self.bright);
        self.dim = Some(dim);
    }

    pub fn start(&mut self, shade: Shade) {
        let Shade::Dim(horizon) = shade else { return };
        let Some(dim) = self.dim.take() else { return };
        self.shade = shade;
        self.roots.extend(dim.into_iter().map(roots));
        for marked in self.hosts.values().filter(|_| horizon > TraceId::default()) {
            let births = marked.unmarked.clone().into_births();
            self.roots
                .push(Box::new(births.map(move |(var, born)| (born < horizon).then_some(var))));
        }
    }

    pub fn receive(&mut self, shade: Shade, vars: Vec<VarId>) {
        self.start(shade);
        self.received += 1;
        self.found.extend(vars.into_iter().filter(|var| self.hosts.contains_key(&var.host)));
    }

    /// If there is nothing to do here, and nothing on its way from here: the batches taken in.
    pub fn idle(&self) -> Option<u64> {
        (!self.has_work() && self.courier.is_idle()).then_some(self.received)
    }

    pub fn finish(&mut self) -> BTreeMap<HostId, Marked> {
        std::mem::take(&mut self.hosts)
    }

    pub fn next_timer(&self) -> Time {
        if self.has_work() {
            self.effort.rests_until()
        } else {
            self.courier.next_timer(self.has_work())
        }
    }

    /// Does one slice, unless it is resting.
    pub fn work(&mut self, now: Time) {
        if self.effort.slice(now).is_some_and(|slice| (0..slice).all(|_| self.step())) {
            self.effort.rest(now);
        }
    }

    pub fn has_work(&self) -> bool {
        !(self.found.is_empty() && self.scans.is_empty() && self.roots.is_empty())
    }

    fn step(&mut self) -> bool {
        if let Some(var) = self.found.pop() {
            self.mark(var);
        } else if let Some(scan) = self.scans.pop() {
            self.follow(scan);
        } else {
            match self.roots.last_mut().map(Iterator::next) {
                Some(Some(root)) => root.into_iter().for_each(|var| self.mark(var)),
                Some(None) => drop(self.roots.pop()),
                None => return false,
            }
        }
        true
    }

    fn mark(&mut self, var: VarId) {
        let Some(marked) = self.hosts.get_mut(&var.host) else {
            if let Some(node) = leader_in(&self.cast, var.host).filter(|&node| node != self.me) {
                self.courier.add(node, self.shade, var);
            }
            return;
        };
        let Some(scan) = marked.unmarked.extract(var) else { return };
        match (self.shade, scan.is_dormant()) {
            (Shade::Bright, true) => marked.wanted.push(var),
            (Shade::Dim(_), false) => marked.dim.push(var),
            _ => {}
        }
        self.follow(scan);
    }

    fn follow(&mut self, scan: Scan) {
        self.scans.extend(scan.advance(|refs| self.found.extend(refs)));
    }
}

fn roots(vars: impl IntoIterator<Item = VarId, IntoIter: Send + 'static>) -> Roots {
    Box::new(vars.into_iter().map(Some))
}
