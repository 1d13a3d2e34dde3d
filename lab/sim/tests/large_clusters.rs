//! In a large cluster only neighbours judge a node, but wakeups (P4) and locks (P6) wait no longer for that.
//!
//! Worker `i` starts on node `i + 1`. Host `n` is led by node `n`, and has its other replicas on the next two.

use std::cell::RefCell;
use std::panic::catch_unwind;
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Rule;
use tessel_node::PacketKind;
use tessel_sim::Step::*;
use tessel_sim::deferred::Deferred;
use tessel_sim::history::End;
use tessel_sim::{Fault, Hardware, Packet, Step, World, ms, rules};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{HostId, Key, NodeId, Shape, VarId};
use tessel_worker::Items;

const NODES: usize = 20;
const A: Key = VarId::root(HostId(2)).at(0);
const B: Key = VarId::root(HostId(15)).at(0);
const A_LEADER: NodeId = NodeId(2);
const B_LEADER: NodeId = NodeId(15);
/// Two workers whose nodes share no host with those leaders or with each other.
const WRITER: usize = 9;
const OTHER: usize = 5;
const GATEWAY: NodeId = NodeId(10);

/// Both workers' gateways have heard from both hosts, and have no urgent need of them.
fn ready() -> World {
    let hardware = Hardware::plain(NODES, NODES);
    let mut world = World::ready_on(hardware, 1).unwrap();
    [WRITER, OTHER].into_iter().for_each(|it| _ = time(&mut world, it, [Set(A), Set(B)]));
    world.run_for(ms(2500));
    world
}

/// How long a call takes to commit.
fn time(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> Duration {
    let call = world.complete(worker, steps).unwrap();
    let call = &world.history().calls[call];
    assert!(matches!(call.end, Some((_, End::Done))));
    call.ended() - call.began
}

fn break_link(world: &mut World, nodes: [NodeId; 2]) {
    world.inflict(Fault::Cut(nodes.into(), nodes.into()));
}

fn is_decision(packet: &Packet) -> bool {
    matches!(packet.request(), Some(Request::Decide(..)))
}

/// Commits through [`GATEWAY`], and loses the decisions.
fn commit_and_lose_decisions(world: &mut World, steps: impl Into<Vec<Step>>) {
    world.hold(is_decision);
    time(world, WRITER, steps);
    world.held().clear();
    world.release();
}

/// The packets that all nodes have sent because of suspicion.
fn suspicion(world: &World) -> u64 {
    let counts = world.nodes().into_iter().filter_map(|it| world.node(it));
    counts.flat_map(|it| it.packets().iter()).filter(|it| it.0.is_suspicion()).map(|it| it.2).sum()
}

/// Checks that `story` passes, and fails with this `complaint` once the rule is off.
fn needs(rule: Rule, complaint: &str, story: impl Fn() + std::panic::UnwindSafe) {
    story();
    let panic = rule.broken_in(|| catch_unwind(story)).expect_err("the rule made no difference");
    let said = panic.downcast_ref::<String>().map(String::as_str);
    let said = said.or(panic.downcast_ref::<&str>().copied());
    assert!(said.is_some_and(|it| it.contains(complaint)), "{said:?}");
}

#[test]
fn a_late_answer_causes_no_message_at_first() {
    needs(rules::LateAnswersAreAwaitedQuietly, "were suspicious", || {
        let world = &mut ready();
        let before = suspicion(world);
        break_link(world, [GATEWAY, A_LEADER]);
        let call = world.call(WRITER, [Set(A), Set(B)]);
        world.run_for(ms(1900));
        assert_eq!(suspicion(world), before, "some nodes were suspicious");
        world.run_for(ms(1000));
        assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
    });
}

#[test]
fn gateways_turn_to_a_new_leader_as_soon_as_it_is_elected() {
    needs(rules::LeadersAreGossiped, "the old leader", || {
        let world = &mut ready();
        world.inflict(Fault::PowerOff(A_LEADER));
        assert!(time(world, WRITER, [Set(A), Set(B)]) < ms(500), "it waited for the old leader");
        assert!(time(world, OTHER, [Set(A)]) < ms(20));
    });
}

/// A machine's nodes have consecutive numbers, as do the four that a node gossips to.
#[test]
fn so_they_do_when_a_machine_with_a_third_of_the_nodes_is_lost() {
    needs(rules::GossipCrossesMachines, "the lost machine", || {
        for first in [1, 9, 17] {
            let hardware =
                Hardware { layout: "aaaaaaaabbbbbbbbcccccccc", ..Hardware::plain(24, 24) };
            let (world, lost) = (&mut World::ready_on(hardware, 1).unwrap(), first..first + 8);
            let keys = Vec::from_iter(lost.clone().map(|host| VarId::root(HostId(host)).at(0)));
            let workers = (1..=24).filter(|it| !lost.contains(it)).map(|it| it as usize - 1);
            workers.clone().for_each(|it| _ = time(world, it, [ReadMany(keys.clone())]));
            world.run_for(ms(2500));
            lost.clone().for_each(|node| world.inflict(Fault::PowerOff(NodeId(node))));
            world.run_for(ms(1000));
            for worker in workers {
                let took = time(world, worker, [ReadMany(keys.clone())]);
                assert!(took < ms(20), "a call waited for the lost machine");
            }
        }
    });
}

#[test]
fn the_commits_of_a_dead_leaders_gateway_are_soon_recovered() {
    needs(rules::LeadersAreGossiped, "the dead gateway", || {
        let world = &mut ready();
        commit_and_lose_decisions(world, [Set(A), Set(B)]);
        world.inflict(Fault::PowerOff(GATEWAY));
        world.inflict(Fault::KillWorker(WRITER));
        // A reader would itself make the recovery urgent, so it comes late.
        world.run_for(ms(680));
        assert!(time(world, OTHER, [Read(A)]) < ms(20), "it waited for the dead gateway");
    });
}

fn assert_woken_within_a_second(world: &mut World, parked: usize) {
    world.run_for(ms(1000));
    assert!(world.history().calls[parked].attempts.len() > 1, "the call was not woken");
}

/// The call parks before its link breaks, or just as it does.
#[test]
fn a_parked_call_wakes_behind_a_broken_link() {
    for is_watch_lost in [false, true] {
        needs(rules::UrgentChecksAreQuick, "was not woken", || {
            let world = &mut ready();
            world.hold(move |it| is_watch_lost && matches!(it.request(), Some(Request::Watch(_))));
            let parked = world.call(WRITER, [AwaitChange(A)]);
            world.run_for(ms(20));
            break_link(world, [GATEWAY, A_LEADER]);
            world.held().clear();
            world.release();
            time(world, OTHER, [Set(A)]);
            assert_woken_within_a_second(world, parked);
        });
    }
}

/// The participant has to recover the commit, and its link to the other participant is broken too.
#[test]
fn a_parked_call_wakes_though_a_broken_link_keeps_the_decision_from_its_host() {
    for is_consumer in [false, true] {
        needs(rules::UrgentChecksAreQuick, "was not woken", || {
            let world = &mut ready();
            let bag = Items::Bag(world.create(0, [Create(A.host(), Shape::Bag)]).unwrap()[0]);
            let (wait, write) =
                if is_consumer { (Pop(bag), Put(bag)) } else { (AwaitChange(A), Set(A)) };
            time(world, 1, [Read(B)]);
            let parked = world.call(OTHER, [wait]);
            world.run_for(ms(3000));
            commit_and_lose_decisions(world, [write, Set(B)]);
            [GATEWAY, B_LEADER].into_iter().for_each(|it| break_link(world, [it, A_LEADER]));
            assert_woken_within_a_second(world, parked);
        });
    }
}

/// No watch is on the key that the commit has left undecided.
#[test]
fn a_woken_call_waits_only_briefly_for_a_lost_decision() {
    needs(rules::AwaitedDecisionsAreUrgent, "waited for the decision", || {
        let world = &mut ready();
        let parked = world.call(OTHER, [AwaitChange(A), Read(B)]);
        world.run_for(ms(20));
        commit_and_lose_decisions(world, [Set(B), Set(VarId::root(HostId(18)).at(0))]);
        time(world, WRITER, [Set(A)]);
        world.run_for(ms(500));
        assert!(world.history().calls[parked].end.is_some(), "the call waited for the decision");
    });
}

/// Starts a call whose rerun locks `A`, sleeps, and then reads `B`. Returns while it sleeps.
fn lock_and_sleep(world: &mut World) {
    let first = OrElse(vec![AwaitChange(A), Fail], vec![Sleep(ms(10)), Append(A)]);
    let holder = world.call(WRITER, [Catch(vec![first], vec![Sleep(ms(40)), Read(B), Append(A)])]);
    world.run_for(ms(3));
    time(world, OTHER, [Set(A)]);
    world.run_until("a rerun", |it| it.history().calls[holder].attempts.len() == 2).unwrap();
    world.run_for(ms(10));
}

#[test]
fn a_call_keeps_its_lock_only_briefly_behind_a_broken_link() {
    for unreachable in [A_LEADER, B_LEADER] {
        needs(rules::UrgentChecksAreQuick, "kept the lock", || {
            let world = &mut ready();
            lock_and_sleep(world);
            break_link(world, [GATEWAY, unreachable]);
            assert!(time(world, OTHER, [Append(A)]) < ms(600), "the call kept the lock");
        });
    }
}

#[test]
fn a_gateway_is_reminded_of_its_late_decisions_together() {
    needs(rules::RemindersAreGathered, "reminders", || {
        let (world, reminders) = (&mut ready(), Rc::new(RefCell::new(Vec::new())));
        let noted = reminders.clone();
        world.hold(move |packet| {
            if let (PeerMessage::FromHost(it), A_LEADER) = (&packet.message, packet.from)
                && let Reply::Undecided(id, _) = it.reply
            {
                noted.borrow_mut().push((it.clock, id));
            }
            is_decision(packet)
        });
        for index in 1..=20 {
            time(world, WRITER, [Set(A.var.at(index)), Set(B.var.at(index))]);
            world.run_for(ms(50));
        }
        world.run_for(ms(3500));
        let (mut times, mut ids): (Vec<_>, Vec<_>) = reminders.take().into_iter().unzip();
        times.dedup();
        assert!(times.len() <= 2, "there were {} reminders", times.len());
        ids.sort();
        ids.dedup();
        assert_eq!(ids.len(), 20);
    });
}

/// One gateway waits for six hosts that have lost every replica.
#[test]
fn a_node_that_waits_for_many_dead_ones_soon_sends_little() {
    needs(rules::SuspicionIsBudgeted, "packets a second", || {
        let hardware = Hardware { as_if_among: 1000, ..Hardware::plain(NODES, 1) };
        let world = &mut World::ready_on(hardware, 1).unwrap();
        let keys = Vec::from_iter((8..14).map(|host| VarId::root(HostId(host)).at(0)));
        keys.iter().for_each(|&key| _ = world.call(0, [AwaitChange(key)]));
        world.run_for(ms(100));
        (8..16).for_each(|node| world.inflict(Fault::PowerOff(NodeId(node))));
        let sent = |world: &mut World| -> u64 {
            world.run_for(ms(4000));
            let counts = world.node(NodeId(1)).unwrap().packets().iter();
            counts.filter(|it| it.0.is_suspicion()).map(|it| it.2).sum()
        };
        let (before, after) = (sent(world), sent(world));
        let rate = (after - before) / 4;
        assert!((1..=20).contains(&rate), "it sent {rate} packets a second");
    });
}

/// The take must first enrol, which is not urgent, and its node spends all its budget while it is cut off.
#[test]
fn a_take_goes_on_as_soon_as_its_node_is_back_in_touch() {
    needs(rules::ReturnedLeadersAreProbed, "the take was late", || {
        for outage_ms in (1500..2500).step_by(100) {
            let hardware = Hardware { as_if_among: 1000, ..Hardware::plain(6, 1) };
            let world = &mut World::ready_on(hardware, 1).unwrap();
            let producer = world.start_worker(NodeId(3));
            let queue =
                world.create(producer, [Create(HostId(2), Shape::Queue { capacity: None })]);
            let queue = Items::Queue(queue.unwrap()[0]);
            time(world, producer, [Put(queue)]);
            world.keep_in_place(0);
            world.inflict(Fault::Isolate(NodeId(1)));
            let take = world.call(0, [Later(Deferred::Take(vec![queue], Vec::new()))]);
            world.run_for(ms(outage_ms));
            world.inflict(Fault::Heal);
            world.run_for(ms(1000));
            assert!(world.history().calls[take].end.is_some(), "the take was late");
        }
    });
}

/// Seeds excuse a late wakeup while any link is cut. Here links break as calls park and commits change their keys.
#[test]
fn wakeups_are_prompt_whichever_links_break() {
    for seed in 0..40 {
        let hardware = Hardware { as_if_among: 1000, ..Hardware::plain(7, 7) };
        let (world, mut dice) =
            (&mut World::ready_on(hardware, seed).unwrap(), fastrand::Rng::with_seed(seed));
        let keys = Vec::from_iter((1..=7).map(|host| VarId::root(HostId(host)).at(0)));
        (0..7).for_each(|worker| _ = time(world, worker, [ReadMany(keys.clone())]));
        for _ in 0..4 {
            let [watched, other] = [(); 2].map(|()| dice.usize(..7));
            let [reader, writer] = [(); 2].map(|()| dice.usize(..7));
            let parked = world.call(reader, [AwaitChange(keys[watched])]);
            world.run_until("a park", |it| it.history().calls[parked].is_parked()).unwrap();
            let link = [watched, [reader, writer, other][dice.usize(..3)]];
            let link = link.map(|at| NodeId(at as u32 + 1));
            let delay = Duration::from_micros(dice.u64(..3000));
            if link[0] != link[1] {
                world.inflict_after(delay, Fault::Cut(vec![link[dice.usize(..2)]], link.into()));
            }
            time(world, writer, [Set(keys[watched]), Set(keys[other].var.at(1))]);
            assert_woken_within_a_second(world, parked);
            world.inflict(Fault::Heal);
            world.run_for(ms(dice.u64(..3000)));
        }
    }
}

fn tidying(world: &World) -> u64 {
    let counts = world.nodes().into_iter().flat_map(|it| world.node(it).unwrap().packets().iter());
    counts.filter(|it| it.0 == PacketKind::Tidying).map(|it| it.2).sum()
}

#[test]
fn the_messages_that_end_a_commit_travel_with_later_calls() {
    needs(rules::TidyingWaitsForPackets, "packets of their own", || {
        let world = &mut ready();
        world.run_for(ms(5000));
        let before = (tidying(world), suspicion(world));
        for _ in 0..10 {
            time(world, WRITER, [Set(A), Set(B)]);
            world.run_for(ms(600));
        }
        assert_eq!(tidying(world) - before.0, 0, "they took packets of their own");
        world.run_for(ms(10_000));
        assert_eq!(suspicion(world), before.1);
        assert_eq!(
            world.node(A_LEADER).unwrap().state(A.host()).unwrap().state().outcomes().len(),
            0
        );
    });
}

/// A worker repeats only its recent releases, so no earlier one may be left waiting at its node.
#[test]
fn a_commit_is_forgotten_whenever_its_gateway_dies() {
    for wait in [500, 1500, 2100, 3100] {
        let world = &mut ready();
        time(world, WRITER, [Set(A), Set(B)]);
        world.run_for(ms(wait));
        world.hold(|it| matches!(it.request(), Some(Request::Forget(_))));
        time(world, WRITER, [Read(A), Read(B)]);
        world.inflict(Fault::Kill(GATEWAY));
        world.held().clear();
        world.release();
        world.run_for(ms(3000));
        let kept = world.node(A_LEADER).unwrap().state(A.host()).unwrap().state().outcomes().len();
        assert_eq!(kept, 0, "after {wait} ms");
    }
}

#[test]
#[should_panic(expected = "the call waited for the broken link")]
fn known_issue_a_call_that_holds_no_lock_soon_goes_round_a_broken_link() {
    let world = &mut ready();
    break_link(world, [GATEWAY, A_LEADER]);
    assert!(time(world, WRITER, [Read(A)]) < ms(1000), "the call waited for the broken link");
}

#[test]
#[should_panic(expected = "the deaf leader kept its host")]
fn known_issue_an_idle_leader_that_cannot_hear_is_soon_replaced() {
    let world = &mut ready();
    world.run_for(ms(10_000));
    world.inflict(Fault::Cut(world.nodes(), vec![A_LEADER]));
    assert!(time(world, WRITER, [Set(A)]) < ms(1000), "the deaf leader kept its host");
}
