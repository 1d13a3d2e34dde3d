//! Overload makes callers wait, but never lowers the rate of commits for long (P6).
//!
//! Each test runs a small warehouse on nodes whose work [costs time](Costs). It first finds the
//! cluster's capacity with a closed loop, and then offers more.

use std::ops::Range;
use std::panic::{UnwindSafe, catch_unwind};
use std::time::Duration;

use tessel_base::{Pace, Rule, Time};
use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::history::End;
use tessel_sim::rules;
use tessel_sim::{Comeback, Costs, Fault, Hardware, Step, World, ms, us};
use tessel_wire::host::Reply;
use tessel_wire::reclaim::Residence;
use tessel_wire::{Content, HostId, Key, NodeId, Shape, VarId};
use tessel_worker::Items;

const NODES: usize = 24;
/// The workers that carry the load. One more makes a few calls of its own.
const WORKERS: usize = 4 * NODES;
const BINS: u64 = 100_000;
const SECOND: Duration = Duration::from_secs(1);

const SLOW_NETWORK: Costs = Costs { input: us(0), send: us(0), packet: us(100) };
const SLOW_CORES: Costs = Costs { input: us(500), send: us(500), packet: us(0) };

struct Warehouse {
    world: World,
    /// An array of counters on each host.
    bins: Vec<VarId>,
    /// Whether four bins get a third of all the use.
    is_skewed: bool,
    random: fastrand::Rng,
}

impl Warehouse {
    fn new(costs: Costs) -> Verdict<Self> {
        Self::collecting_at(Pace::default(), costs)
    }

    fn collecting_at(pace: Pace, costs: Costs) -> Verdict<Self> {
        let mut world =
            World::ready_on(Hardware { pace, ..Hardware::plain(NODES, WORKERS + 1) }, 0)?;
        let shape = Shape::Array { len: BINS, fill: Content::Count(1000) };
        let create = |host| Create(HostId(host), shape.clone());
        let bins = world.create(0, Vec::from_iter((1..=NODES as u32).map(create)))?;
        world.set_costs(costs);
        Ok(Self { world, bins, is_skewed: false, random: fastrand::Rng::with_seed(0) })
    }

    fn bin_on(&mut self, host: usize) -> Key {
        if self.is_skewed && self.random.u32(..3) == 0 {
            return self.bins[self.random.usize(..4).min(self.random.usize(..4))].at(1);
        }
        self.bins[host % NODES].at(self.random.u64(..BINS))
    }

    /// Draws a move on one host, a transfer among up to six hosts, or a look.
    fn draw_call(&mut self) -> Vec<Step> {
        let host = self.random.usize(..NODES);
        let (hosts, stride) = match self.random.u32(..12) {
            0 => return vec![Count(self.bin_on(host))],
            1..4 => (self.random.usize(2..=6), 1),
            _ => (2, 0),
        };
        let mut steps = vec![Deduct(self.bin_on(host), hosts as i64 - 1)];
        steps.extend((1..hosts).map(|nth| Add(self.bin_on(host + nth * stride), 1)));
        steps
    }

    /// The most commits a second that the cluster reaches with few callers or with many.
    fn capacity(&mut self) -> usize {
        self.closed_loop(NODES).max(self.closed_loop(WORKERS))
    }

    /// The commits a second when each of `workers` makes one call at a time.
    fn closed_loop(&mut self, workers: usize) -> usize {
        let (start, mut calls) = (self.world.now(), vec![0; workers]);
        while self.world.now() < start + 3 * SECOND {
            for (worker, call) in calls.iter_mut().enumerate() {
                if self.world.history().calls[*call].end.is_some() {
                    let steps = self.draw_call();
                    *call = self.world.call(worker, steps);
                }
            }
            self.world.run_for(ms(1));
        }
        self.commits(start + SECOND..start + 3 * SECOND) / 2
    }

    /// Starts `rate` calls a second, whatever became of the earlier ones. Returns each second's commits.
    fn offer(&mut self, rate: usize, seconds: usize) -> Vec<usize> {
        Vec::from_iter((0..seconds).map(|_| self.offer_for(rate, SECOND)))
    }

    fn offer_for(&mut self, rate: usize, span: Duration) -> usize {
        let start = self.world.now();
        while self.world.now() < start + span {
            let (worker, steps) = (self.random.usize(..WORKERS), self.draw_call());
            self.world.call(worker, steps);
            self.world.run_for(SECOND / rate as u32);
        }
        self.commits(start..start + span)
    }

    fn commits(&self, span: Range<Time>) -> usize {
        let history = self.world.history();
        let ends = history.calls.iter().filter_map(|call| call.end.as_ref());
        ends.filter(|(at, end)| *end == End::Done && span.contains(at)).count()
    }

    fn took(&self, call: usize) -> Duration {
        let call = &self.world.history().calls[call];
        call.ended().min(self.world.now()) - call.began
    }

    fn terms(&self) -> u64 {
        let nodes = self.world.nodes().into_iter().filter_map(|id| self.world.node(id));
        nodes.flat_map(|node| node.status().copies).map(|hosted| hosted.replica.term.0).sum()
    }
}

fn assert_keeps_up(seconds: &[usize], capacity: usize) {
    let holds = seconds.iter().all(|&commits| commits >= capacity * 8 / 10);
    assert!(holds, "a capacity of {capacity} a second fell to {seconds:?}");
}

fn keeps_its_rate_and_its_leaders(costs: Costs) -> Verdict {
    let mut warehouse = Warehouse::new(costs)?;
    let (capacity, terms) = (warehouse.capacity(), warehouse.terms());
    // Long enough for a collection, at the default period.
    assert_keeps_up(&warehouse.offer(4 * capacity, 12)[1..], capacity);
    assert_eq!(warehouse.terms(), terms, "load alone caused an election");
    Ok(())
}

#[test]
fn a_congested_network_keeps_its_rate_and_its_leaders() -> Verdict {
    keeps_its_rate_and_its_leaders(SLOW_NETWORK)
}

#[test]
fn busy_cores_keep_their_rate_and_their_leaders() -> Verdict {
    keeps_its_rate_and_its_leaders(SLOW_CORES)
}

#[test]
fn garbage_is_collected_under_overload() -> Verdict {
    for costs in [SLOW_NETWORK, SLOW_CORES] {
        let mut warehouse = Warehouse::new(costs)?;
        let link = VarId::root(HostId(1)).at(0);
        let garbage = warehouse.world.create(0, [Link(link, HostId(2))])?[0];
        let capacity = warehouse.capacity();
        warehouse.world.complete(0, [Set(link)])?;
        warehouse.offer(2 * capacity, 45);
        assert_eq!(warehouse.world.residence(garbage), Residence::Gone);
    }
    Ok(())
}

/// At the pace of `tessel torture`, where P5's five minutes are 15 periods. Each collection has many parties to ask.
#[test]
fn overload_does_not_make_collections_late() -> Verdict {
    let pace = Pace(ms(250));
    for costs in [SLOW_NETWORK, SLOW_CORES] {
        let mut warehouse = Warehouse::collecting_at(pace, costs)?;
        let links = Vec::from_iter(
            (0..NODES as u32).map(|nth| (VarId::root(HostId(1)).at(nth.into()), HostId(nth + 1))),
        );
        let mut garbage = Vec::new();
        for (worker, &(link, host)) in links.iter().enumerate() {
            garbage.extend(warehouse.world.create(worker, [Link(link, host)])?);
        }
        let rate = 4 * warehouse.capacity();
        warehouse.offer(rate, 2);
        let unlink =
            warehouse.world.call(WORKERS, Vec::from_iter(links.iter().map(|it| Set(it.0))));
        while warehouse.world.history().calls[unlink].end.is_none() {
            warehouse.offer_for(rate, ms(10));
        }
        let (start, limit) = (warehouse.world.now(), 15 * pace.0);
        while garbage.iter().any(|&var| warehouse.world.residence(var) != Residence::Gone) {
            warehouse.offer_for(rate, ms(50));
        }
        let took = warehouse.world.now() - start;
        assert!(took <= limit, "garbage was kept for {took:?}");
    }
    Ok(())
}

/// At the default pace, where the limit is P5's own. Every question to the silent node runs into the
/// longest timeout.
#[test]
fn garbage_leaves_memory_in_time_under_overload_while_a_node_is_silent() -> Verdict {
    const FLOODERS: usize = 5;
    let mut world = World::ready_on(Hardware::plain(5, FLOODERS + 10), 0)?;
    let owners = FLOODERS..FLOODERS + 10;
    let mut garbage = Vec::new();
    for owner in owners.clone() {
        let hosts = (owner..owner + 3).map(|nth| Make(HostId(nth as u32 % 5 + 1)));
        garbage.extend(world.create(owner, Vec::from_iter(hosts))?);
        world.complete(owner, [Tie(0, 1), Tie(1, 2), Tie(2, 0)])?;
    }
    world.set_costs(Costs { input: ms(2), send: ms(2), packet: us(0) });
    let deadline = world.now() + 300 * SECOND;
    for task in 0..1000 {
        let key = VarId::root(HostId(task as u32 / 200 + 1)).at(task as u64);
        world.repeat(task % FLOODERS, [Set(key)], 300 * SECOND);
    }
    world.run_for(5 * SECOND);
    world.inflict(Fault::Pause(NodeId(2)));
    for owner in owners {
        match owner % 2 {
            0 => world.inflict(Fault::PauseWorker(owner)),
            _ => _ = world.call(owner, [Discard(0), Discard(1), Discard(2)]),
        }
    }
    while !garbage.is_empty() {
        assert!(world.now() < deadline, "{garbage:?} stayed in memory");
        world.run_for(SECOND);
        garbage.retain(|&it| {
            world.leader(it.host).is_none() || world.residence(it) == Residence::Live
        });
    }
    Ok(())
}

#[test]
fn the_rate_comes_back_after_a_kill_under_overload() -> Verdict {
    for costs in [SLOW_NETWORK, SLOW_CORES] {
        let mut warehouse = Warehouse::new(costs)?;
        let capacity = warehouse.capacity();
        warehouse.offer(2 * capacity, 2);
        warehouse.world.inflict(Fault::Kill(NodeId(2)));
        warehouse.offer(2 * capacity, 2);
        warehouse.world.inflict(Fault::Restart(NodeId(2), Comeback::Intact));
        assert_keeps_up(&warehouse.offer(2 * capacity, 8)[2..], capacity);
    }
    Ok(())
}

/// The commits in each of five seconds, which begin five seconds after the hottest bin's node has come back.
/// Also returns the rate from before it was killed.
fn rates_around_a_kill_at_a_hot_bin(seed: u64, reconnecting: Range<usize>) -> (Vec<usize>, usize) {
    const RATE: usize = 2600;
    let mut warehouse = Warehouse { is_skewed: true, ..Warehouse::new(SLOW_CORES).unwrap() };
    warehouse.random.seed(seed);
    let before = warehouse.offer(RATE, 3)[2];
    warehouse.world.inflict(Fault::Kill(NodeId(1)));
    warehouse.offer(RATE, 3);
    warehouse.world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
    reconnecting.for_each(|worker| warehouse.world.inflict(Fault::Disconnect(worker)));
    (warehouse.offer(RATE, 10).split_off(5), before)
}

/// The seeds are the first four, and the seven of the first sixty that stayed low before the rule below.
const HOT_BIN_SEEDS: [u64; 11] = [0, 1, 2, 3, 20, 29, 47, 48, 55, 56, 59];

fn recovers_at_a_hot_bin(seed: u64) -> bool {
    let (after, before) = rates_around_a_kill_at_a_hot_bin(seed, 0..0);
    println!("seed {seed}: {before}, and then {after:?}");
    after.iter().all(|&commits| commits >= before * 8 / 10)
}

#[test]
fn so_does_it_if_the_node_had_a_hot_bin() {
    assert!(HOT_BIN_SEEDS.into_iter().all(recovers_at_a_hot_bin));
}

#[test]
#[should_panic(expected = "the rate stayed low")]
fn known_issue_so_does_it_if_every_worker_reconnects() {
    let (after, before) = rates_around_a_kill_at_a_hot_bin(0, 0..WORKERS);
    let recovers = after.iter().all(|&commits| commits >= before * 8 / 10);
    assert!(recovers, "the rate stayed low: {before}, and then {after:?}");
}

/// About one seed in eight then stays low, and any change to the protocols may change which.
#[test]
fn it_stays_low_at_a_hot_bin_if_a_backlogs_reruns_keep_their_age() {
    let mut seeds = HOT_BIN_SEEDS.into_iter().rev().chain(60..120);
    assert!(!rules::OnlyMovedCallsKeepAnyAge.broken_in(|| seeds.all(recovers_at_a_hot_bin)));
}

#[test]
fn it_stays_low_at_a_hot_bin_unless_gateways_share_the_least_window() {
    let all_recover = || HOT_BIN_SEEDS.into_iter().all(recovers_at_a_hot_bin);
    assert!(!rules::GatewaysShareTheLeastWindow.broken_in(all_recover));
}

#[test]
fn overload_ends_when_the_load_does() -> Verdict {
    let mut warehouse = Warehouse::new(SLOW_NETWORK)?;
    let capacity = warehouse.capacity();
    warehouse.offer(4 * capacity, 2);
    // The backlog is six seconds' work, and three quarters of the capacity are left for it.
    warehouse.offer(capacity / 4, 10);
    let first = warehouse.world.history().calls.len();
    warehouse.offer(capacity / 4, 1);
    let last = warehouse.world.history().calls.len();
    warehouse.world.run_for(SECOND);
    let slowest = (first..last).map(|call| warehouse.took(call)).max();
    assert!(slowest < Some(ms(100)), "a call still took {slowest:?}");
    Ok(())
}

#[test]
fn a_burst_of_four_times_the_capacity_is_worked_off_at_nine_tenths_of_it() -> Verdict {
    for costs in [SLOW_NETWORK, SLOW_CORES] {
        let mut warehouse = Warehouse::new(costs)?;
        let capacity = warehouse.capacity();
        warehouse.offer(4 * capacity, 2);
        for _ in 0..3 {
            let light = warehouse.world.call(WORKERS, [Append(VarId::root(HostId(1)).at(0))]);
            let (commits, took) =
                (warehouse.offer_for(capacity / 4, SECOND), warehouse.took(light));
            assert!(commits >= capacity * 9 / 10, "a capacity of {capacity} fell to {commits}");
            assert!(took < SECOND, "a light worker waited {took:?}");
        }
    }
    Ok(())
}

#[test]
fn a_light_worker_is_served_and_woken_promptly_beside_a_flood() -> Verdict {
    let (own, flag) = (VarId::root(HostId(1)).at(0), VarId::root(HostId(9)).at(0));
    for costs in [SLOW_NETWORK, SLOW_CORES] {
        let mut warehouse = Warehouse::new(costs)?;
        let rate = 4 * warehouse.capacity();
        // This worker floods too, but its park was made in time.
        let parked = warehouse.world.call(5, [AwaitChange(flag)]);
        warehouse.offer(rate, 2);
        for _ in 0..10 {
            let call = warehouse.world.call(WORKERS, [Append(own)]);
            warehouse.offer_for(rate, ms(500));
            let took = warehouse.took(call);
            assert!(took < ms(500), "beside a backlog of seconds, a call took {took:?}");
        }
        warehouse.world.call(WORKERS, [Set(flag)]);
        warehouse.offer(rate, 1);
        assert_eq!(warehouse.world.history().calls[parked].attempts.len(), 2);
    }
    Ok(())
}

/// Two consumers are parked on a bag that gets one item, and their node stands still for `stall`, as
/// one that is starved of its core does. Returns the slowest wakeup, over the times after the commit
/// at which the stall may begin.
fn slowest_wake_beside(stall: Duration, begins_ms: Range<u64>) -> Duration {
    let wake = |(parked_ms, stall_at_ms)| {
        let mut world = World::ready(3, 3, 0).unwrap();
        let bag = Items::Bag(world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0]);
        let consumers = [2, 2].map(|worker| world.call(worker, [Pop(bag)]));
        world.run_for(ms(parked_ms));
        world.complete(0, [Put(bag)]).unwrap();
        let committed = world.now();
        world.direct(2, NodeId(1));
        world.inflict_after(ms(stall_at_ms), Fault::Pause(NodeId(3)));
        world.inflict_after(ms(stall_at_ms) + stall, Fault::Resume(NodeId(3)));
        world.run_for(3 * SECOND);
        let reruns = consumers.map(|call| world.history().calls[call].attempts[1].began);
        reruns[0].max(reruns[1]) - committed
    };
    let times = begins_ms.step_by(25).flat_map(|at| [500, 600, 700].map(|parked| (parked, at)));
    times.map(wake).max().unwrap()
}

#[test]
fn a_wakeup_is_in_time_though_its_node_stalls_briefly_or_early() {
    let slowest = slowest_wake_beside(ms(350), 0..600).max(slowest_wake_beside(SECOND, 0..150));
    assert!(slowest <= SECOND, "a wakeup took {slowest:?}");
}

#[test]
fn a_wakeup_is_in_time_though_its_node_stalls_while_it_is_put_off() {
    let story = || slowest_wake_beside(SECOND, 150..600);
    let slowest = [story(), rules::WorkersHearOfDueParks.broken_in(story)];
    assert!(slowest[0] <= SECOND && slowest[1] > SECOND, "{slowest:?}");
}

/// Every node has a core for about a second at a time, and then waits as long for it. Two seconds is
/// the longest standstill that `tessel torture` allows.
#[test]
#[should_panic(expected = "the light worker stood still")]
fn known_issue_a_light_worker_is_served_promptly_beside_a_flood_on_starved_cores() {
    let mut warehouse = Warehouse::new(SLOW_CORES).unwrap();
    let rate = 4 * warehouse.capacity();
    warehouse.offer(rate, 2);
    for node in warehouse.world.nodes() {
        warehouse.world.inflict(Fault::HalveCpu(node, ms(800 + 15 * u64::from(node.0))));
    }
    let mut calls = Vec::new();
    for host in (1..=NODES as u32).map(HostId) {
        calls.push(warehouse.world.call(WORKERS, [Append(VarId::root(host).at(0))]));
        warehouse.offer_for(rate, ms(500));
    }
    let slow = calls.into_iter().filter(|&call| warehouse.took(call) > 2 * SECOND).count();
    assert!(slow == 0, "the light worker stood still in {slow} calls");
}

/// One worker keeps 4,000 wide calls open through an outage of every host, and suffers `at_the_end`
/// as the hosts come back. A light worker then wakes another's parks, one after another. Neither of
/// the two shares a connection or a variable with the flood.
fn assert_prompt_after_a_flooded_outage(
    outage: Duration,
    at_the_end: impl IntoIterator<Item = Fault>,
) {
    assert_prompt_after_an_outage_with(|_, _| None, outage, at_the_end);
}

/// The same, but each of the flood's tasks begins its calls with its `first_step`, if it has one.
/// Returns how long the slowest call took.
fn assert_prompt_after_an_outage_with(
    mut first_step: impl FnMut(&mut World, u64) -> Option<Step>,
    outage: Duration,
    at_the_end: impl IntoIterator<Item = Fault>,
) -> Duration {
    let (flooder, ringer, parker) = (0, 1, 2);
    let (hosts, lost) = ([1, 2, 3].map(HostId), [2, 3].map(NodeId));
    let mut world = World::ready_on(Hardware::plain(3, 3), 0).unwrap();
    let shape = Shape::Array { len: 2000, fill: Content::Count(0) };
    let arrays = world.create(flooder, hosts.map(|host| Create(host, shape.clone()))).unwrap();
    let flags = Vec::from_iter((0..40).map(|nth| VarId::root(hosts[nth % 3]).at(nth as u64)));
    let parks = Vec::from_iter(flags.iter().map(|&flag| world.call(parker, [AwaitChange(flag)])));
    world.run_for(SECOND);

    world.set_costs(Costs { input: us(80), send: us(80), packet: us(0) });
    world.keep_in_place(flooder);
    for (task, first) in (0..4000).map(|task| (task, task % 1990)) {
        let cells = arrays.iter().flat_map(|array| (first..first + 10).map(|nth| array.at(nth)));
        let steps = first_step(&mut world, task).into_iter().chain(cells.map(|cell| Add(cell, 1)));
        world.repeat(flooder, Vec::from_iter(steps), 60 * SECOND);
    }
    world.run_for(2 * SECOND);
    lost.into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    world.run_for(outage);
    at_the_end.into_iter().for_each(|fault| world.inflict(fault));
    lost.into_iter().for_each(|node| world.inflict(Fault::Restart(node, Comeback::Intact)));

    let mut rings = Vec::new();
    for flag in flags {
        world.run_for(ms(250));
        rings.push(world.call(ringer, [Set(flag)]));
    }
    world.run_for(3 * SECOND);
    let (calls, now) = (&world.history().calls, world.now());
    let (mut slowest_call, mut slowest_wake) = (Duration::ZERO, Duration::ZERO);
    for (ring, park) in rings.into_iter().zip(parks) {
        // Every host has its majority, so a call that has failed counts as one that is still open.
        let done = calls[ring].end.as_ref().filter(|(_, end)| *end == End::Done);
        let ended = done.map_or(now, |&(at, _)| at);
        let woken = calls[park].attempts.get(1).map_or(now, |rerun| rerun.began);
        slowest_call = slowest_call.max(ended - calls[ring].began);
        slowest_wake = slowest_wake.max(woken.max(ended) - ended);
    }
    assert!(
        slowest_call <= 2 * SECOND && slowest_wake <= SECOND,
        "behind the backlog, a call took {slowest_call:?} and a wakeup {slowest_wake:?}"
    );
    slowest_call
}

#[test]
fn a_floods_backlog_delays_no_one_after_a_short_outage() {
    assert_prompt_after_a_flooded_outage(3 * SECOND, None);
}

/// The worker resolves every commit that waited at the gateway, and then reruns each.
#[test]
fn a_floods_backlog_delays_no_one_after_it_reconnects() {
    assert_prompt_after_a_flooded_outage(3 * SECOND, Some(Fault::Disconnect(0)));
}

/// The flood's node restarts too, so every worker there reconnects to a gateway that knows no leader.
#[test]
fn a_floods_backlog_delays_no_one_after_its_node_restarts() {
    let node = NodeId(1);
    let restart = [Fault::Kill(node), Fault::Restart(node, Comeback::Intact)];
    assert_prompt_after_a_flooded_outage(3 * SECOND, restart);
}

/// The hosts come back during the last chance of the commits that wait for them.
#[test]
fn a_floods_backlog_delays_no_one_after_a_long_outage() {
    assert_prompt_after_a_flooded_outage(8 * SECOND, None);
}

/// Such commits cannot wait for admission before they start, so they wait for the outage in the coordinator.
#[test]
fn a_backlog_of_commits_that_store_references_delays_no_one() {
    let link = |_: &mut World, task| Some(Link(VarId::root(HostId(1)).at(100 + task), HostId(1)));
    for outage in [3 * SECOND, 8 * SECOND] {
        assert_prompt_after_an_outage_with(link, outage, None);
    }
}

/// Checks that the flood in `story` delays others once `rule` is switched off.
fn assert_needed(rule: Rule, story: impl FnOnce() + UnwindSafe) {
    let panic = rule.broken_in(|| catch_unwind(story)).expect_err("the rule made no difference");
    let said = panic.downcast_ref::<String>();
    assert!(said.is_some_and(|it| it.contains("behind the backlog")), "{said:?}");
}

/// A worker reconnects during an outage, with a backlog of commits in doubt. When their host is back,
/// it is not asked about them all at once.
#[test]
fn resolves_await_admission() {
    const BACKLOG: usize = 2000;
    let asked_at_once = |faults: &[Fault]| {
        let mut world = World::ready(5, 5, 0).unwrap();
        let (key, lost) = (VarId::root(HostId(2)).at(0), [2, 3].map(NodeId));
        world.keep_in_place(4);
        world.complete(4, [Append(key)]).unwrap();
        lost.into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
        world.call(4, [Read(key)]);
        world.run_for(ms(300));
        (0..BACKLOG).for_each(|_| _ = world.call(4, [Set(key)]));
        world.run_for(SECOND);
        faults.iter().for_each(|fault| world.inflict(fault.clone()));
        world.run_for(SECOND);
        world.hold(|packet| matches!(packet.reply(), Some(Reply::Vote(_))));
        lost.into_iter().for_each(|node| world.inflict(Fault::Restart(node, Comeback::Intact)));
        let deadline = world.now() + 10 * SECOND;
        while world.held().is_empty() && world.now() < deadline {
            world.run_for(ms(1));
        }
        world.run_for(ms(20));
        world.held().len()
    };
    // A node that has restarted knows no leader.
    let restart = [Fault::Kill(NodeId(5)), Fault::Restart(NodeId(5), Comeback::Intact)];
    for faults in [&[Fault::Disconnect(4)][..], &restart] {
        let with = asked_at_once(faults);
        let without = rules::ResolvesAwaitAdmission.broken_in(|| asked_at_once(faults));
        assert!(
            (1..=BACKLOG / 10).contains(&with) && without >= BACKLOG,
            "after {faults:?}: {with} with the rule, and {without} without"
        );
    }
}

#[test]
fn held_commits_await_admission() {
    assert_needed(
        rules::HeldCommitsAwaitAdmission,
        a_backlog_of_commits_that_store_references_delays_no_one,
    );
}

/// A request for an item waits for admission only in an outage, and the commit that follows it never does.
#[test]
fn a_backlog_of_calls_that_are_under_way_delays_no_one() {
    let mut bag = None;
    let look = |world: &mut World, _| {
        let create = || world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0];
        Some(OrElse(vec![Pop(Items::Bag(*bag.get_or_insert_with(create)))], Vec::new()))
    };
    assert_prompt_after_an_outage_with(look, 3 * SECOND, None);
}

/// Two of the flood's tasks share each variable, so many of their attempts are reruns that hold locks.
#[test]
fn a_backlog_of_reruns_delays_no_one() {
    let contend = |_: &mut World, task: u64| {
        let key = VarId::root(HostId(1 + task as u32 % 3)).at(100 + task % 1998);
        Some(Join(vec![Read(key), Set(key)]))
    };
    assert_prompt_after_an_outage_with(contend, 3 * SECOND, None);
}

/// How long the slowest other call takes, beside a flood of slow reruns that look for items.
fn beside_slow_reruns(outage: Duration) -> Duration {
    let mut bag = None;
    let contend = |world: &mut World, task: u64| {
        let create = || world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0];
        let look = OrElse(vec![Pop(Items::Bag(*bag.get_or_insert_with(create)))], Vec::new());
        let key = VarId::root(HostId(1 + task as u32 % 3)).at(100 + task % 1998);
        Some(Catch(vec![Read(key), Sleep(ms(500)), look, Set(key)], Vec::new()))
    };
    assert_prompt_after_an_outage_with(contend, outage, None)
}

fn assert_slow_reruns_cost_at_most_twice(usual: Duration) {
    let slowest = beside_slow_reruns(3 * SECOND);
    assert!(slowest <= 2 * usual, "behind the backlog, a call took {slowest:?}, and not {usual:?}");
}

/// The measure is what the same calls cost others if the outage ends at once, and so leaves no backlog.
#[test]
fn a_backlog_of_slow_reruns_that_look_for_items_delays_no_one() {
    let alone = catch_unwind(|| beside_slow_reruns(Duration::ZERO));
    assert_slow_reruns_cost_at_most_twice(alone.expect("the flood alone delays others"));
}

/// The measure is the same outage with the rule kept.
#[test]
fn floods_go_in_turn() {
    let kept = beside_slow_reruns(3 * SECOND);
    assert_needed(rules::FloodsGoInTurn, || assert_slow_reruns_cost_at_most_twice(kept));
}

/// This is the load of `tessel demo`, whose own test cannot require it to keep up on a busy machine.
/// Each step of 2.5 ms submits a job and makes two other calls, and each job is claimed and then picked.
#[test]
fn the_demos_load_leaves_no_backlog_across_a_kill() -> Verdict {
    const PICKERS: usize = 48;
    let mut world = World::ready(3, PICKERS, 0)?;
    let on_host = |nth: usize, shape| Create(HostId(1 + nth as u32 % 3), shape);
    let array = Shape::Array { len: BINS, fill: Content::Count(1000) };
    let bins = world.create(0, Vec::from_iter((0..3).map(|nth| on_host(nth, array.clone()))))?;
    let bags = world.create(0, Vec::from_iter((0..PICKERS).map(|nth| on_host(nth, Shape::Bag))))?;
    world.set_costs(Costs { input: us(20), send: us(20), packet: us(0) });
    let mut random = fastrand::Rng::with_seed(0);
    let mut transfer = |hosts: [usize; 2]| {
        let [from, to] = hosts.map(|host| bins[host % 3].at(random.u64(..BINS)));
        [Deduct(from, 1), Add(to, 1)]
    };
    let claim = |world: &mut World, it: usize| world.call(it, [Pop(Items::Bag(bags[it]))]);
    let has_ended = |world: &World, call: usize| world.history().calls[call].end.is_some();

    // Each picker's open call, and whether that is a pick.
    let mut pickers = Vec::from_iter((0..PICKERS).map(|it| (claim(&mut world, it), false)));
    let (mut requests, mut picked) = (Vec::new(), 0);
    for fault in
        [None, Some(Fault::Kill(NodeId(1))), Some(Fault::Restart(NodeId(1), Comeback::Intact))]
    {
        fault.into_iter().for_each(|fault| world.inflict(fault));
        for step in 0..2000 {
            let worker = step % PICKERS;
            requests.push(world.call(worker, [Put(Items::Bag(bags[step / 3 % PICKERS]))]));
            requests.push(world.call(worker, transfer([step, step])));
            requests.push(world.call(worker, transfer([step, step + 1])));
            world.run_for(us(2500));
            for (it, picker) in pickers.iter_mut().enumerate() {
                if has_ended(&world, picker.0) && picker.1 {
                    *picker = (claim(&mut world, it), false);
                    picked += 1;
                } else if has_ended(&world, picker.0) {
                    *picker = (world.call(it, transfer([it, it])), true);
                }
            }
        }
        let jobs = requests.len() / 3 - picked;
        let calls = requests.iter().filter(|&&call| !has_ended(&world, call)).count();
        assert!(jobs <= 100 && calls <= 100, "{jobs} jobs and {calls} calls were waiting");
    }
    let history = world.history();
    assert!(history.calls.iter().all(|call| matches!(call.end, None | Some((_, End::Done)))));
    Ok(())
}
