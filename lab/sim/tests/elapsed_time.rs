//! Delays and leases go by elapsed time, through outages and whatever the wall clocks do. No checker
//! knows of these timers, so the stories look at the host's state.

use std::time::Duration;

use tessel_base::{Rule, Time};
use tessel_sim::Step::*;
use tessel_sim::{Comeback, Fault, Packet, World, ms, rules};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{Delivery, HostId, NodeId, Schedule, Shape, Span, Value, VarId};

const HOST: HostId = HostId(1);
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const LENGTH: Duration = ms(20_000);
const OUTAGE: Duration = ms(8000);
const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

struct Story {
    world: World,
    timer: VarId,
    began: Time,
}

impl Story {
    /// Arms a timer in a cluster of this many nodes.
    fn new(nodes: usize, span: Span) -> Self {
        let mut world = World::ready(nodes, 1, 0).unwrap();
        let target = world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0];
        let (schedule, began) = (Schedule::Unstarted(span, LENGTH), world.now());
        let cell = Delivery { schedule, target, item: Value::default() }.to_cell();
        let timer = world.create(0, [Create(HOST, Shape::Timer(cell))]).unwrap()[0];
        Self { world, timer, began }
    }

    fn each(&mut self, nodes: &[NodeId], fault: impl Fn(NodeId) -> Fault) {
        nodes.iter().for_each(|&node| self.world.inflict(fault(node)));
    }

    /// Stops every node for the length of an outage, and meanwhile sets these nodes' wall clocks.
    fn restart_all(&mut self, set: &[NodeId], ahead_ms: i64) {
        let nodes = self.world.nodes();
        self.each(&nodes, Fault::PowerOff);
        self.each(set, |node| Fault::SetWallClock(node, ahead_ms));
        self.world.run_for(OUTAGE);
        self.each(&nodes, |node| Fault::Restart(node, Comeback::Intact));
    }

    /// How long the timer has lasted in all, once it has fired.
    fn lasts(mut self) -> Duration {
        let is_armed = |world: &World| {
            let leader = world.leader(HOST).and_then(|node| world.node(node)?.state(HOST));
            leader.is_none_or(|it| it.state().timers().get(self.timer).is_some())
        };
        while is_armed(&self.world) {
            assert!(self.world.now() - self.began < 4 * LENGTH, "the timer never fired");
            self.world.run_for(ms(5));
        }
        self.world.now() - self.began
    }
}

#[track_caller]
fn assert_about(lasted: Duration, least: Duration, late_ms: u64) {
    assert!((least..least + ms(late_ms)).contains(&lasted), "{lasted:?} for {least:?}");
}

#[track_caller]
fn assert_early_without(rule: Rule, story: impl Fn() -> Duration) {
    assert!(story() >= LENGTH, "the timer fired early");
    assert!(rule.broken_in(story) < LENGTH);
}

#[test]
fn no_wall_clock_counts_in_a_failover_between_replicas_that_stay_up() {
    for (span, late_ms) in [(Span::Delay, 50), (Span::Lease, 700)] {
        let mut story = Story::new(3, span);
        story.world.run_for(ms(5000));
        story.each(&NODES[1..], |node| Fault::SetWallClock(node, YEAR_MS));
        story.each(&NODES[..1], Fault::PowerOff);
        assert_about(story.lasts(), LENGTH, late_ms);
    }
}

#[test]
fn an_outage_counts_for_a_delay_and_not_for_a_lease() {
    for (nodes, after_ms) in [(1, 5), (1, 9000), (3, 5), (3, 9000)] {
        let lasts = |span| {
            let mut story = Story::new(nodes, span);
            story.world.run_for(ms(after_ms));
            story.restart_all(&[], 0);
            story.lasts()
        };
        assert_about(lasts(Span::Delay), LENGTH, 100);
        assert_about(lasts(Span::Lease), LENGTH + OUTAGE, 700);
    }
}

#[test]
fn so_it_is_when_every_replica_is_paused() {
    let lasts = |nodes, span| {
        let mut story = Story::new(nodes, span);
        story.world.run_for(ms(5000));
        story.each(&NODES[..nodes], Fault::Pause);
        story.world.run_for(OUTAGE);
        story.each(&NODES[..nodes], Fault::Resume);
        story.lasts()
    };
    // A lone node sleeps for 10 s at a time, by a monotonic clock that may be 1% slow.
    for (nodes, late_ms) in [(1, 110), (3, 50)] {
        assert_about(lasts(nodes, Span::Delay), LENGTH, late_ms);
        assert_about(lasts(nodes, Span::Lease), LENGTH + OUTAGE, 700);
    }
}

/// The leader keeps running, but no renewal could be committed.
#[test]
fn leases_stop_with_the_log() {
    let lasts = || {
        let mut story = Story::new(1, Span::Lease);
        story.world.run_for(ms(5000));
        story.each(&NODES[..1], |node| Fault::StallDisk(node, OUTAGE));
        story.lasts()
    };
    assert_about(lasts(), LENGTH + OUTAGE - ms(750), 750);
    assert_about(rules::LeasesStopWithTheLog.broken_in(lasts), LENGTH, 50);
}

#[test]
fn least_estimate_counts() {
    let lasts = |node| {
        let mut story = Story::new(3, Span::Delay);
        story.world.run_for(ms(5000));
        story.restart_all(&[node], YEAR_MS);
        story.lasts()
    };
    NODES.into_iter().for_each(|node| assert_about(lasts(node), LENGTH, 100));
    assert_early_without(rules::LeastEstimateCounts, || lasts(NODES[0]));
}

/// Every wall clock is set forward while its node runs, and then all of them restart.
#[test]
fn estimates_follow_steps() {
    let lasts = || {
        let mut story = Story::new(3, Span::Delay);
        story.world.run_for(ms(5500));
        story.each(&NODES, |node| Fault::SetWallClock(node, YEAR_MS));
        story.world.run_for(ms(20));
        story.restart_all(&[], 0);
        story.lasts()
    };
    assert_about(lasts(), LENGTH, 100);
    assert_early_without(rules::EstimatesFollowSteps, lasts);
}

#[test]
fn wall_clocks_that_are_set_back_in_an_outage_add_no_more_than_the_outage_and_a_reading() {
    let mut story = Story::new(3, Span::Delay);
    story.world.run_for(ms(5000));
    story.restart_all(&NODES, -YEAR_MS);
    assert_about(story.lasts(), LENGTH + OUTAGE, 3000);
}

fn body(packet: &Packet) -> Option<&Body> {
    match &packet.message {
        PeerMessage::Replica(HOST, Message::Linked { body, .. }) => Some(body),
        _ => None,
    }
}

/// One node comes back from the outage with an empty disk. Another is slow to vote, so the first elects the leader.
#[test]
fn an_outage_counts_though_a_disk_is_lost_in_it() {
    let lasts = |lost: NodeId, slow: NodeId| {
        let mut story = Story::new(3, Span::Delay);
        story.world.run_for(ms(3000));
        story.each(&NODES, Fault::PowerOff);
        story.world.run_for(OUTAGE);
        story.world.hold(move |it| {
            it.from == slow
                && matches!(
                    body(it),
                    Some(Body::RequestVote { .. } | Body::Vote { .. } | Body::Estimate(_))
                )
        });
        let comeback = |node| if node == lost { Comeback::Empty } else { Comeback::Intact };
        story.each(&NODES, |node| Fault::Restart(node, comeback(node)));
        story.world.run_for(ms(3000));
        story.world.release();
        story.lasts()
    };
    for (lost, slow) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let story = || lasts(NODES[lost], NODES[slow]);
        assert_about(story(), LENGTH, 100);
        assert!(rules::LostEstimatesAreRebuilt.broken_in(story) > LENGTH + OUTAGE);
    }
}

#[test]
#[should_panic(expected = "the outage was not counted")]
fn known_issue_an_outage_counts_though_only_one_disk_is_left() {
    let mut story = Story::new(3, Span::Delay);
    story.world.run_for(ms(3000));
    story.each(&NODES, Fault::PowerOff);
    story.world.run_for(OUTAGE);
    story.world.inflict(Fault::Restart(NODES[0], Comeback::Intact));
    story.world.inflict(Fault::Restart(NODES[1], Comeback::Empty));
    story.world.run_for(ms(2000));
    story.world.stop_predecessors(NODES[1]);
    for host in (0..=3).map(HostId) {
        story.world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: NODES[2] });
    }
    assert!(story.lasts() < LENGTH + ms(1000), "the outage was not counted");
}

/// An outage goes uncounted, since the votes' estimates are lost. The next delay starts on a clock that
/// is behind the followers' estimates, and they do not hear of that before its leader dies.
#[test]
fn old_estimates_are_ignored() {
    assert_early_without(rules::OldEstimatesAreIgnored, || {
        let mut story = Story::new(3, Span::Delay);
        story.world.run_for(ms(1000));
        story.world.hold(|it| matches!(body(it), Some(Body::Time { .. } | Body::Estimate(_))));
        story.restart_all(&[], 0);
        story.world.run_for(ms(3000));

        let world = &mut story.world;
        let target = world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0];
        let (schedule, began) = (Schedule::Unstarted(Span::Delay, LENGTH), world.now());
        let cell = Delivery { schedule, target, item: Value::default() }.to_cell();
        let timer = world.create(0, [Create(HOST, Shape::Timer(cell))]).unwrap()[0];
        world.inflict(Fault::Kill(world.leader(HOST).unwrap()));
        world.held().clear();
        world.release();
        Story { timer, began, ..story }.lasts()
    });
}

#[test]
fn a_host_with_no_armed_timer_logs_nothing_and_one_with_a_delay_little() {
    let logged_in_10_s = |world: &mut World| {
        let end = |world: &World| {
            let replicas = world.node(NODES[0]).unwrap().status().copies;
            replicas.into_iter().find(|it| it.host == HOST).unwrap().replica.last_index
        };
        let before = end(world);
        world.run_for(ms(10_000));
        end(world) - before
    };
    let time = |world: &World| world.node(NODES[0]).unwrap().state(HOST).unwrap().state().time();
    let Story { mut world, .. } = Story::new(3, Span::Delay);
    world.run_for(ms(9000));
    assert!(logged_in_10_s(&mut world) < 10);
    world.run_for(ms(2000));
    let last = time(&world);
    assert!(last.delays_us > 0);
    world.inflict(Fault::Kill(NODES[0]));
    world.run_for(ms(1000));
    world.inflict(Fault::Restart(NODES[0], Comeback::Intact));
    world.run_for(ms(60_000));
    assert_eq!(time(&world), last);
}
