//! A split of the nodes in two leaves each host its majority on one side. Workers reach both, so no wakeup
//! may be late (P4).

use std::time::Duration;

use rayon::prelude::*;
use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::deferred::Deferred;
use tessel_sim::{Fault, Hardware, World, ms, rules};
use tessel_wire::host::Request;
use tessel_wire::{HostId, NodeId, Shape, VarId};
use tessel_worker::Items;

const HOST: HostId = HostId(2);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Load {
    /// The host has long had nothing to do.
    Idle,
    /// The worker commits at the host just before it waits.
    JustCommitted,
    /// The host has the quick tempo.
    Busy,
}

#[derive(Clone, Copy, Debug)]
enum Wait {
    Change,
    Pop,
    Take,
}

const LOADS: [Load; 3] = [Load::Idle, Load::JustCommitted, Load::Busy];
const WAITS: [Wait; 3] = [Wait::Change, Wait::Pop, Wait::Take];

/// One call waits at [`HOST`] through `gateway`. The nodes of `side` are then cut off from the rest.
#[derive(Clone, Debug)]
struct Case {
    nodes: u32,
    as_if_among: usize,
    layout: &'static str,
    side: Vec<NodeId>,
    gateway: NodeId,
    load: Load,
    wait: Wait,
    /// How long the call has waited by then.
    waited: Duration,
}

impl Case {
    fn new(nodes: u32, side: impl IntoIterator<Item = u32>, gateway: u32) -> Self {
        let (side, gateway) = (side.into_iter().map(NodeId).collect(), NodeId(gateway));
        let (load, wait, waited) = (Load::Idle, Wait::Change, ms(2000));
        Self { nodes, as_if_among: 0, layout: "", side, gateway, load, wait, waited }
    }

    /// Commits a change as soon as the host can take one. Returns how much later the call went on, up to 3 s.
    fn delay(&self) -> Duration {
        let Self { as_if_among, layout, .. } = *self;
        let plain = Hardware::plain(self.nodes as usize, 0);
        let hardware = Hardware { as_if_among, layout, encodes: false, ..plain };
        let world = &mut World::ready_on(hardware, self.waited.as_millis() as u64).unwrap();
        let replicas = world.map().hosts[&HOST].iter();
        let (near, far): (Vec<_>, Vec<_>) = replicas.partition(|it| self.side.contains(it));
        let writer = world.start_worker(if near.len() > far.len() { near[0] } else { far[0] });
        let waiter = world.start_worker(self.gateway);
        let (key, bag) = (VarId::root(HOST).at(0), [Create(HOST, Shape::Bag)]);
        let bag = Items::Bag(world.create(writer, bag).unwrap()[0]);
        let (wait, change) = match self.wait {
            Wait::Change => (AwaitChange(key), Set(key)),
            Wait::Pop => (Pop(bag), Put(bag)),
            Wait::Take => (Later(Deferred::Take(vec![bag], Vec::new())), Put(bag)),
        };
        match self.load {
            Load::Idle => {}
            Load::JustCommitted => _ = world.complete(waiter, [Set(key.var.at(1))]).unwrap(),
            Load::Busy => {
                let work = [Sleep(ms(7)), Set(key.var.at(1))];
                world.repeat(writer, work, 2 * SECOND + self.waited);
                world.run_for(2 * SECOND);
            }
        }
        let call = world.call(waiter, [wait]);
        world.run_for(self.waited);
        assert!(world.history().calls[call].end.is_none());
        world.inflict(Fault::Split(self.side.clone()));
        let commit = world.complete(writer, [change]).unwrap();
        let (committed, limit) = (world.history().calls[commit].ended(), world.now() + 3 * SECOND);
        while world.history().calls[call].end.is_none() && world.step(limit) {}
        world.now() - committed
    }
}

fn assert_within(limit: Duration, cases: &[Case]) {
    let delays = cases.par_iter().map(|it| (it.delay(), it));
    let late: Vec<_> = delays.filter(|it| it.0 > limit).collect();
    assert!(late.is_empty(), "{} wakeups were late, such as {:?}", late.len(), late[0]);
}

fn assert_needed(rule: Rule, limit: Duration, cases: &[Case]) {
    let is_late = |case: &Case| rule.broken_in(|| case.delay()) > limit;
    assert!(cases.par_iter().any(is_late), "{rule:?} made no difference");
}

/// Hosts are placed alike all round the ring of nodes, so one host stands for all.
fn splits_of_five() -> Vec<Case> {
    let (mut dice, mut cases) = (fastrand::Rng::with_seed(0), Vec::new());
    for (bits, gateway) in (1..16).flat_map(|bits| (1..=5).map(move |it| (bits, it))) {
        for (load, wait) in LOADS.into_iter().flat_map(|load| WAITS.map(|it| (load, it))) {
            let side = (1..=4).filter(|node| bits >> (node - 1) & 1 == 1);
            let waited = ms(dice.u64(1500..2500));
            cases.push(Case { load, wait, waited, ..Case::new(5, side, gateway) });
        }
    }
    cases
}

/// The gateway's side has each subset of the host's replicas, with few or many of the gateway's neighbours, or
/// with any other nodes.
fn splits_of_twenty() -> Vec<Case> {
    let (mut dice, mut cases) = (fastrand::Rng::with_seed(0), Vec::new());
    for (bits, reach) in (0..8).flat_map(|bits| [0, 1, 2, 5, 20, 21].map(|it| (bits, it))) {
        for load in LOADS {
            let gateway = dice.u32(1..=20);
            let is_near = |&node: &u32| match node {
                _ if node == gateway => true,
                2..=4 => bits >> (node - 2) & 1 == 1,
                _ if reach > 20 => dice.bool(),
                _ => node.abs_diff(gateway) <= reach,
            };
            let split = Case::new(20, Vec::from_iter((1..=20).filter(is_near)), gateway);
            let (wait, waited) = (WAITS[dice.usize(..3)], ms(dice.u64(1500..2500)));
            let as_if_among = [0, 1000][dice.usize(..2)];
            cases.push(Case { as_if_among, load, wait, waited, ..split });
        }
    }
    cases
}

#[test]
fn a_call_wakes_in_every_split_of_five_nodes() {
    assert_within(SECOND, &splits_of_five());
    assert_needed(rules::WatchesAreLeases, SECOND, &splits_of_five());
}

#[test]
fn so_it_does_in_each_kind_of_split_of_twenty() {
    assert_within(SECOND, &splits_of_twenty());
    assert_needed(rules::HintsNameSilentReplicas, SECOND, &splits_of_twenty());
}

/// The gateway shares a machine with the leader, which goes on answering it. Once that leader resigns, the gateway
/// does not wait for its lease to run out.
#[test]
fn so_it_does_when_its_leaders_machine_is_cut_off() {
    let case = Case { layout: "aabbcc", ..Case::new(6, [1, 2], 1) };
    let cases = (2000..4000).step_by(50).map(|it| Case { waited: ms(it), ..case.clone() });
    let (cases, limit) = (Vec::from_iter(cases), SECOND - tessel_base::timing::WATCH_LEASE);
    assert_within(limit, &cases);
    assert_needed(rules::RequestsEndRests, SECOND, &cases);
    assert_needed(rules::DeposedLeadersTellSubscribers, limit, &cases);
}

/// The worker can be on only one side at a time, and either host may have the change.
#[test]
fn so_does_one_that_is_parked_on_both_sides() {
    let keys = [2, 12].map(|host| VarId::root(HostId(host)).at(0));
    (0..24).into_par_iter().for_each(|seed| {
        let world = &mut World::ready(20, 20, seed).unwrap();
        let calls = keys.map(|key| world.call(5, [AwaitChange(key)]));
        world.run_for(SECOND);
        world.inflict(Fault::Split((1..=10).map(NodeId).collect()));
        world.run_for(ms(130 * seed));
        let side = seed as usize % 2;
        world.complete([1, 11][side], [Set(keys[side])]).unwrap();
        world.run_for(SECOND);
        assert!(
            world.history().calls[calls[side]].end.is_some(),
            "seed {seed}: the wakeup was late"
        );
    });
}

/// That worker goes back and forth, and each move ends its calls' locks. Returns whether a call with a `body` this
/// long commits meanwhile beside a rival, and how often the worker moves.
fn work_between_moves(body: Duration) -> (bool, u64) {
    let (world, busy) = (&mut World::ready(20, 20, 0).unwrap(), VarId::root(HOST).at(1));
    for host in [2, 12] {
        world.call(5, [AwaitChange(VarId::root(HostId(host)).at(0))]);
    }
    world.run_for(SECOND);
    world.inflict(Fault::Split((1..=10).map(NodeId).collect()));
    world.repeat(1, [Sleep(ms(20)), Set(busy)], 10 * SECOND);
    world.run_for(SECOND);
    let call = world.call(5, [Read(busy), Sleep(body), Set(busy)]);
    world.run_for(8 * SECOND);
    let has_ended = world.history().calls[call].end.is_some();
    (has_ended, world.detours_taken())
}

#[test]
fn that_worker_stays_on_each_side_for_long_enough_to_work() {
    let (has_committed, moves) = work_between_moves(ms(300));
    assert!(has_committed && (9..=18).contains(&moves), "{has_committed} after {moves} moves");
}

#[test]
#[should_panic(expected = "the call starved")]
fn known_issue_a_contended_call_commits_though_it_takes_longer_than_a_stay() {
    assert!(work_between_moves(ms(800)).0, "the call starved");
}

/// The gateway and host 1 are on one side, and the decision has yet to reach host 4 on the other.
#[test]
#[should_panic(expected = "the wakeup waited for the decision")]
fn known_issue_a_call_wakes_though_a_split_keeps_the_decision_from_its_host() {
    let world = &mut World::ready(5, 5, 0).unwrap();
    let keys = [1, 4].map(|host| VarId::root(HostId(host)).at(0));
    let call = world.call(4, [AwaitChange(keys[1])]);
    world.run_for(SECOND);
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    world.complete(0, keys.map(Set)).unwrap();
    world.inflict(Fault::Split(vec![NodeId(4), NodeId(5)]));
    world.held().clear();
    world.release();
    world.run_for(SECOND);
    let was_prompt = world.history().calls[call].attempts.len() > 1;
    world.inflict(Fault::Heal);
    world.run_for(SECOND);
    assert!(world.history().calls[call].end.is_some(), "the wakeup was lost");
    assert!(was_prompt, "the wakeup waited for the decision");
}
