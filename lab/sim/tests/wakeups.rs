//! Parked calls behind broken links, failovers and overrides (P4).
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes. Host 2 has its
//! replicas on nodes 2, 3 and 4.

use std::panic::{UnwindSafe, catch_unwind};

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::history::End;
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Packet, Patience, Step, Weather, World, ms};
use tessel_wire::host::Request;
use tessel_wire::peer::{Carried, PeerMessage};
use tessel_wire::replica::{Body, Message};
use tessel_wire::status::Role;
use tessel_wire::{Content, HostId, Key, NodeId, Query, Shape, Term, VarId, worker};
use tessel_worker::Items;

const HOST: HostId = HostId(2);
const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HOST).at(0);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const FOUR: NodeId = NodeId(4);
const FIVE: NodeId = NodeId(5);

fn ready(nodes: usize) -> World {
    World::ready(nodes, nodes, 0).unwrap()
}

/// Parks a call of `worker` until `B` changes.
fn park(world: &mut World, worker: usize) -> usize {
    let call = world.call(worker, [AwaitChange(B)]);
    world.run_for(ms(500));
    assert!(world.history().calls[call].is_parked());
    call
}

fn has_rerun(world: &World, call: usize) -> bool {
    world.history().calls[call].attempts.len() > 1
}

fn commit(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) {
    let call = world.complete(worker, steps).unwrap();
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
}

/// Checks that `story` fails with this `complaint` once the rule is off.
fn assert_needed(rule: Rule, complaint: &str, story: impl FnOnce() + UnwindSafe) {
    let panic = rule.broken_in(|| catch_unwind(story)).expect_err("the rule made no difference");
    let said = panic.downcast_ref::<String>().map(String::as_str);
    let said = said.or(panic.downcast_ref::<&str>().copied());
    assert!(said.is_some_and(|it| it.contains(complaint)), "{said:?}");
}

fn break_link(world: &mut World, nodes: [NodeId; 2]) {
    world.inflict(Fault::Cut(nodes.into(), nodes.into()));
}

fn term(world: &World) -> Term {
    let leader = world.leader(HOST).and_then(|it| world.node(it)).expect("the host is led");
    leader.status().copies.iter().find(|it| it.host == HOST).unwrap().replica.term
}

fn carries_entries(packet: &Packet) -> bool {
    matches!(
        &packet.message,
        PeerMessage::Replica(HOST, Message::Linked { body: Body::Append { entries, .. }, .. })
            if !entries.is_empty()
    )
}

/// Runs `story` on three nodes and on five, with the last node's worker and each cut of the link
/// between that node and host 2's leader: one way, the other way, and both.
fn behind_each_broken_link(story: impl Fn(&mut World, usize, Fault)) {
    for (nodes, seed) in [3, 5].into_iter().flat_map(|nodes| (0..5).map(move |it| (nodes, it))) {
        let last = NodeId(nodes as u32);
        for (senders, hearers) in
            [(vec![last], vec![TWO]), (vec![TWO], vec![last]), (vec![last, TWO], vec![last, TWO])]
        {
            let world = &mut World::ready(nodes, nodes, seed).unwrap();
            story(world, nodes - 1, Fault::Cut(senders, hearers));
        }
    }
}

fn assert_woken_by_a_commit(world: &mut World, call: usize) {
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
    commit(world, 0, [Set(B)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
}

#[test]
fn a_parked_call_wakes_behind_a_broken_link() {
    for wait in [0, 1000, 20_000] {
        behind_each_broken_link(|world, worker, cut| {
            let call = park(world, worker);
            world.inflict(cut);
            world.run_for(ms(wait));
            assert_woken_by_a_commit(world, call);
        });
    }
}

#[test]
fn broken_links_are_gone_round() {
    let story = || {
        let world = &mut ready(5);
        let call = park(world, 4);
        break_link(world, [FIVE, TWO]);
        assert_woken_by_a_commit(world, call);
    };
    story();
    assert_needed(rules::BrokenLinksAreGoneRound, "was not woken", story);
}

#[test]
fn turn_is_a_broken_link() {
    let story = a_parked_call_wakes_behind_a_broken_link;
    assert_needed(rules::TurnIsABrokenLink, "was not woken", story);
}

#[test]
fn a_call_reaches_a_healthy_host_behind_a_broken_link() {
    behind_each_broken_link(|world, worker, cut| {
        commit(world, worker, [Append(B)]);
        world.inflict(cut);
        let began = world.now();
        commit(world, worker, [Append(B)]);
        assert!(world.now() - began < ms(1000));
        for _ in 0..20 {
            commit(world, worker, [Append(A), Append(B)]);
            world.run_for(ms(700));
        }
    });
}

/// The gateway has never heard from the new leader, and the new leader has no reason to call it.
#[test]
fn a_gateway_finds_a_leader_that_is_elected_behind_a_broken_link() {
    let world = &mut ready(5);
    commit(world, 4, [Append(B)]);
    break_link(world, [FIVE, THREE]);
    break_link(world, [FIVE, FOUR]);
    world.inflict(Fault::Kill(TWO));
    world.run_for(ms(1000));
    let began = world.now();
    commit(world, 4, [Append(B)]);
    assert!(world.now() - began < ms(1000));
}

/// The node through which node 5 is sending its requests to the leader, if it is not sending them
/// directly.
fn relay(world: &mut World) -> Option<NodeId> {
    world.hold(|packet| {
        let is_relayed = matches!(&packet.message, PeerMessage::Envelope(it) if matches!(it.carried, Carried::ToHost(_)));
        packet.from == FIVE && (is_relayed || packet.to == TWO && packet.request().is_some())
    });
    let call = world.call(4, [Read(B.var.at(1))]);
    world.run_for(ms(20));
    let first = world.held()[0].to;
    world.release();
    world.run_for(ms(20));
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
    (first != TWO).then_some(first)
}

#[test]
fn a_parked_call_wakes_though_its_relay_fails() {
    for fault in [Fault::Kill, Fault::PowerOff, Fault::Pause] {
        let world = &mut ready(5);
        break_link(world, [FIVE, TWO]);
        commit(world, 4, [Set(B)]);
        let (call, relay) = (park(world, 4), relay(world).expect("a detour is taken"));
        world.inflict(fault(relay));
        world.run_for(ms(1000));
        commit(world, 1, [Set(B)]);
        world.run_for(ms(1000));
        assert!(has_rerun(world, call), "the parked call was not woken within a second");
    }
}

/// Node 1 is cut off from all its peers but one.
#[test]
fn a_parked_call_wakes_through_a_relay_that_is_far_from_the_leader() {
    let wakes_through = |relay: u32| {
        let world = &mut ready(13);
        let call = park(world, 0);
        (2..=13).filter(|&it| it != relay).for_each(|it| break_link(world, [1, it].map(NodeId)));
        commit(world, 1, [Set(B)]);
        world.run_for(ms(1000));
        has_rerun(world, call)
    };
    assert!(wakes_through(9));
    for relay in 3..=13 {
        assert!(wakes_through(relay), "the distant relay was not found: node {relay}");
    }
}

/// The same, but the worker cannot move, as when it is its own node or shares that node's machine.
#[test]
fn a_node_that_is_cut_off_finds_any_relay_in_the_end() {
    for relay in 3..=20 {
        let world = &mut ready(20);
        world.keep_in_place(0);
        let call = park(world, 0);
        let others = (2..=20).filter(|&it| it != relay);
        others.for_each(|it| break_link(world, [1, it].map(NodeId)));
        commit(world, 1, [Set(B)]);
        world.run_for(ms(3000));
        assert!(has_rerun(world, call), "node {relay} was not found");
    }
}

#[test]
#[should_panic(expected = "the parked call was not woken")]
fn known_issue_a_worker_that_cannot_move_wakes_through_any_relay() {
    let world = &mut ready(40);
    world.keep_in_place(0);
    let call = park(world, 0);
    (2..=40).filter(|&it| it != 30).for_each(|it| break_link(world, [1, it].map(NodeId)));
    commit(world, 1, [Set(B)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
}

/// Node 1 hears only the nodes that share a host with it, so it sees nothing wrong.
#[test]
fn a_leader_finds_a_relay_among_the_nodes_that_share_a_host_with_the_gateway() {
    let (world, one) = (&mut ready(30), NodeId(1));
    let key = VarId::root(HostId(15)).at(0);
    let call = world.call(0, [AwaitChange(key)]);
    world.run_for(ms(100));
    let shared = world.map().hosts.values().filter(|replicas| replicas.contains(&one));
    let sharers = Vec::from_iter(shared.flatten().copied());
    for node in world.nodes().into_iter().filter(|node| !sharers.contains(node)) {
        break_link(world, [one, node]);
    }
    for node in sharers.into_iter().filter(|node| node.0 < 15) {
        break_link(world, [node, NodeId(15)]);
    }
    commit(world, 14, [Set(key)]);
    world.run_for(ms(600));
    assert!(has_rerun(world, call) && !world.was_disconnected(0));
}

#[test]
fn a_detour_ends_once_the_link_is_mended() {
    let world = &mut ready(5);
    break_link(world, [FIVE, TWO]);
    commit(world, 4, [Set(B)]);
    world.run_for(ms(100));
    assert!(relay(world).is_some());
    world.inflict(Fault::Heal);
    world.run_for(ms(6000));
    commit(world, 4, [Set(B)]);
    world.run_for(ms(100));
    assert_eq!(relay(world), None);
}

/// The messages of the detour itself are lost too, so its two ends often disagree about the path.
#[test]
fn calls_behind_a_broken_link_end_though_the_other_links_lose_messages() {
    behind_each_broken_link(|world, worker, cut| {
        world.inflict(cut.clone());
        let weather = Weather { loss: 0.1, lateness: 0.1, delay: ms(300), ..Weather::default() };
        world.inflict(Fault::Weather(weather));
        let calls = Vec::from_iter((0..20).map(|_| {
            world.run_for(ms(100));
            world.call(worker, [Append(A), Append(B)])
        }));
        world.inflict(Fault::Weather(Weather::default()));
        world.run_for(ms(5000));
        for call in calls {
            assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
        }
    });
}

/// Seeds excuse a late call while any link is cut. Here one link stays cut, while brief faults make
/// its ends turn from path to path. Once those are over, no call may be left waiting.
#[test]
fn calls_and_wakes_behind_a_broken_link_outlast_brief_faults_on_every_path() {
    for seed in 0..200 {
        let (world, mut dice) =
            (&mut World::ready(5, 5, seed).unwrap(), fastrand::Rng::with_seed(seed));
        let (parked, change_at) = (park(world, 4), dice.u8(..12));
        break_link(world, [FIVE, TWO]);
        let mut calls = Vec::new();
        for step in 0..12 {
            let (node, other) = (NodeId(dice.u32(1..=5)), [TWO, FIVE][dice.usize(..2)]);
            let weather =
                Weather { loss: 0.1, lateness: 0.3, delay: ms(600), ..Weather::default() };
            let (fault, ending) = match dice.u8(..6) {
                0 => (Fault::Cut(vec![node], vec![other]), Fault::Heal),
                1 => (Fault::Cut(vec![other], vec![node]), Fault::Heal),
                2 => (Fault::Pause(node), Fault::Resume(node)),
                3 if node != FIVE => {
                    (Fault::PowerOff(node), Fault::Restart(node, Comeback::Intact))
                }
                4 => (Fault::Weather(weather), Fault::Weather(Weather::default())),
                _ => (Fault::Heal, Fault::Heal),
            };
            world.inflict(fault);
            calls.extend((step == change_at).then(|| world.call(1, [Set(B)])));
            calls.extend(
                (dice.u8(..3) == 0).then(|| world.call(4, [Append(A), Append(B.var.at(1))])),
            );
            world.run_for(ms(dice.u64(10..500)));
            world.inflict(ending);
            break_link(world, [FIVE, TWO]);
            world.run_for(ms(dice.u64(1..300)));
        }
        world.run_for(ms(2000));
        for call in calls.into_iter().chain([parked]) {
            let end = world.history().calls[call].end.clone();
            assert!(matches!(end, Some((_, End::Done))), "seed {seed}, call {call}: {end:?}");
        }
        let parked = park(world, 4);
        assert_woken_by_a_commit(world, parked);
    }
}

/// No relay can help, but the worker reaches every node, and host 2 has all its replicas.
#[test]
fn a_parked_call_wakes_though_its_node_is_cut_off_from_all_its_peers() {
    let world = &mut ready(5);
    let call = park(world, 4);
    (1..5).for_each(|peer| break_link(world, [FIVE, NodeId(peer)]));
    world.run_for(ms(1000));
    assert_woken_by_a_commit(world, call);
}

#[test]
fn cut_off_workers_are_told() {
    let story = a_parked_call_wakes_though_its_node_is_cut_off_from_all_its_peers;
    assert_needed(rules::CutOffWorkersAreTold, "was not woken", story);
}

/// Runs `story` with the last node's worker, and each cut between that node and all its peers: one way,
/// the other way, and both.
fn on_each_cut_off_node(story: impl Fn(&mut World, usize, &[Fault])) {
    for (nodes, seed) in [3, 5, 9].into_iter().flat_map(|nodes| (0..4).map(move |it| (nodes, it))) {
        let (last, peers) =
            (vec![NodeId(nodes as u32)], Vec::from_iter((1..nodes as u32).map(NodeId)));
        let cuts = [Fault::Cut(last.clone(), peers.clone()), Fault::Cut(peers, last)];
        for cuts in [&cuts[..1], &cuts[1..], &cuts] {
            story(&mut World::ready(nodes, nodes, seed).unwrap(), nodes - 1, cuts);
        }
    }
}

#[test]
fn a_parked_call_wakes_however_soon_the_commit_follows_the_cut() {
    for wait in [0, 250, 8000] {
        on_each_cut_off_node(|world, worker, cuts| {
            let call = park(world, worker);
            cuts.iter().for_each(|cut| world.inflict(cut.clone()));
            world.run_for(ms(wait));
            assert_woken_by_a_commit(world, call);
        });
    }
}

#[test]
fn a_call_through_a_node_that_is_cut_off_is_only_slower() {
    for wait in [0, 8000] {
        on_each_cut_off_node(|world, worker, cuts| {
            cuts.iter().for_each(|cut| world.inflict(cut.clone()));
            world.run_for(ms(wait));
            let began = world.now();
            commit(world, worker, [Append(A), Append(B)]);
            assert!(world.now() - began < ms(1000));
        });
    }
}

/// Nodes 4 and 5 still hear each other, and node 4 has one of the host's replicas.
#[test]
fn a_parked_call_wakes_on_the_smaller_side_of_a_split() {
    let world = &mut ready(5);
    let call = park(world, 4);
    for peer in (1..=3).map(NodeId) {
        [FOUR, FIVE].into_iter().for_each(|node| break_link(world, [node, peer]));
    }
    assert_woken_by_a_commit(world, call);
}

/// Host 1 has its majority on node 1's side, and host 4 on the other. Only another worker needs host 4.
#[test]
fn a_worker_that_is_being_served_is_not_sent_across_a_split() {
    let world = &mut ready(5);
    for peer in (1..=3).map(NodeId) {
        [FOUR, FIVE].into_iter().for_each(|node| break_link(world, [node, peer]));
    }
    world.run_for(ms(2000));
    let other = world.start_worker(NodeId(1));
    world.keep_in_place(other);
    world.call(other, [AwaitChange(VarId::root(HostId(4)).at(0))]);
    let end = world.now() + ms(3000);
    while world.now() < end {
        commit(world, 0, [Set(A)]);
    }
    assert!(!world.was_disconnected(0), "the worker moved");
}

/// No request of this worker is open for long, but none is answered either.
#[test]
fn a_worker_with_short_deadlines_leaves_a_node_that_is_cut_off() {
    let world = &mut ready(5);
    (1..5).for_each(|peer| break_link(world, [FIVE, NodeId(peer)]));
    for _ in 0..50 {
        world.call_with(4, [Read(B)], Patience::Deadline(ms(20)));
        world.run_for(ms(20));
    }
    assert!(world.was_disconnected(4), "the worker stayed");
}

#[test]
fn no_worker_moves_for_a_failover_or_for_a_host_that_is_down() {
    for lost in [&[TWO][..], &[TWO, THREE], &[TWO, THREE, FOUR]] {
        let world = &mut ready(8);
        let call = park(world, 6);
        lost.iter().for_each(|&node| world.inflict(Fault::Pause(node)));
        world.run_for(ms(4000));
        lost.iter().for_each(|&node| world.inflict(Fault::Resume(node)));
        world.run_for(ms(1000));
        assert_woken_by_a_commit(world, call);
        assert!(!world.was_disconnected(6), "the worker moved while {lost:?} were paused");
    }
}

/// The call reads what a commit across hosts wrote. Its host's leader then dies, before a follower has
/// the record of the decision.
#[test]
fn a_failover_just_after_a_commit_across_hosts_wakes_no_one() {
    let world = &mut ready(3);
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A), Set(B)]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    let call = world.call(0, [AwaitChange(B)]);
    world.run_for(ms(20));
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::Kill(TWO));
    world.run_for(ms(3000));
    assert_woken_by_a_commit(world, call);
}

/// The same, as far as the leader's death.
fn park_on_an_unlogged_decision(world: &mut World, write: Step, wait: Vec<Step>) -> usize {
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A), write]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    let call = world.call(0, wait);
    world.run_for(ms(20));
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::Kill(TWO));
    call
}

/// The same, with the new leader slow to learn the decision.
fn fail_over_slowly(world: &mut World, write: Step, wait: Vec<Step>) -> usize {
    let call = park_on_an_unlogged_decision(world, write, wait);
    world.hold(|packet| {
        matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
    });
    world.run_for(ms(100));
    world.held().retain(|packet| packet.from != TWO);
    world.release();
    world.run_for(ms(3000));
    call
}

#[test]
fn nor_does_one_whose_new_leader_is_slow_to_learn_the_decision() {
    let world = &mut ready(3);
    let call = fail_over_slowly(world, Set(B), vec![AwaitChange(B)]);
    assert_woken_by_a_commit(world, call);
}

/// The decision takes seconds. Without the rule a client of format 0.2 would rerun, and a later one
/// would keep taking second looks.
#[test]
fn inherited_changes_are_awaited() {
    let story = || {
        let world = &mut ready(3);
        let call = park_on_an_unlogged_decision(world, Set(B), vec![AwaitChange(B)]);
        world.hold(|packet| {
            use Request::{Decide, Query, QueryAndFence};
            matches!(packet.request(), Some(Decide(..) | QueryAndFence(_) | Query(..)))
        });
        world.run_for(ms(2000));
        let is_read = |packet: &Packet| matches!(packet.request(), Some(Request::Query(..)));
        assert!(!world.held().iter().any(is_read), "the parked call was disturbed for nothing");
        world.held().retain(|packet| packet.from != TWO);
        world.release();
        world.run_for(ms(3000));
        assert_woken_by_a_commit(world, call);
    };
    story();
    assert_needed(rules::InheritedChangesAreAwaited, "disturbed for nothing", story);
}

#[test]
fn nor_does_it_wake_a_call_that_found_a_counter_short() {
    let world = &mut ready(3);
    let counter = world.create(0, [Create(HOST, Shape::One(Content::Count(0)))]).unwrap()[0].head();
    let call = fail_over_slowly(world, Add(counter, 1), vec![Take(counter, 5)]);
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

/// The watch is set again while the new leader's record of the decision, which is large, is on its way.
#[test]
fn nor_does_it_wake_a_call_while_the_record_of_the_decision_is_slow() {
    let world = &mut ready(3);
    let is_decision = |packet: &Packet| {
        matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
    };
    let is_watch = |packet: &Packet| matches!(packet.request(), Some(Request::Watch(_)));
    world.hold(is_decision);
    commit(world, 0, [Set(A), Set(B), Fill(B.var.at(1), 1_000_000)]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    let call = world.call(0, [AwaitChange(B)]);
    world.run_for(ms(20));
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::Kill(TWO));
    world.hold(move |packet| is_decision(packet) || is_watch(packet));
    world.run_for(ms(100));
    world.held().retain(|packet| packet.from != TWO);
    world.held().sort_by_key(is_watch);
    world.release();
    world.hold(carries_entries);
    world.run_for(ms(50));
    world.release();
    world.run_for(ms(3000));
    assert_woken_by_a_commit(world, call);
}

/// A bag's length does not show that its items are the same.
#[test]
fn nor_does_it_wake_a_call_that_read_a_collection_with_items() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    let call = fail_over_slowly(world, Put(bag), vec![Len(bag), Retry]);
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

#[test]
fn doubts_get_a_second_look() {
    let story = nor_does_it_wake_a_call_that_read_a_collection_with_items;
    assert_needed(rules::DoubtsGetASecondLook, "rerun for nothing", story);
}

/// The call still wakes for the next commit.
#[test]
fn nor_does_it_wake_a_call_that_saw_an_item() {
    for (shape, items) in
        [(Shape::Bag, Items::Bag as fn(_) -> _), (Shape::Queue { capacity: None }, Items::Queue)]
    {
        let world = &mut ready(3);
        let items = items(world.create(0, [Create(HOST, shape)]).unwrap()[0]);
        let call = fail_over_slowly(world, Put(items), vec![Pop(items), Retry]);
        assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
        commit(world, 0, [Put(items)]);
        world.run_for(ms(1000));
        assert!(has_rerun(world, call), "the parked call was not woken");
    }
}

/// Parks a call on a bag that has one item, from a put that is lost with its leader. The call's
/// watch reaches the next leader only after `meanwhile`.
fn park_on_a_lost_item(read: fn(Items) -> Step, meanwhile: impl Fn(&mut World, Items)) -> bool {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    commit(world, 1, [Set(B)]);
    world.run_for(ms(100));
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    world.call(1, [Put(bag)]);
    world.run_for(ms(10));
    let call = world.call(0, [read(bag), Retry]);
    world.run_for(ms(10));
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::KillWorker(1));
    world.inflict(Fault::Kill(TWO));
    world.hold(|packet| matches!(packet.request(), Some(Request::Watch(_))));
    world.held().clear();
    meanwhile(world, bag);
    world.release();
    world.run_for(ms(1000));
    has_rerun(world, call)
}

#[test]
fn a_second_look_that_finds_another_answer_reruns_the_call() {
    assert!(park_on_a_lost_item(Len, |_, _| {}));
    assert!(park_on_a_lost_item(Pop, |_, _| {}), "the call still believes in a lost item");
}

#[test]
fn a_second_look_at_items_comes_to_an_end() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    let call = fail_over_slowly(world, Put(bag), vec![Pop(bag), Retry]);
    world.hold(|packet| matches!(packet.request(), Some(Request::Watch(_) | Request::Query(..))));
    world.run_for(ms(1000));
    assert!(world.held().is_empty(), "the call is still looking");
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

fn is_about_a_decision(packet: &Packet) -> bool {
    matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
}

/// The watchers of a count stop waiting for the decision, but it is still no change when it comes.
#[test]
fn nor_does_a_decision_that_takes_seconds_wake_a_call_that_read_a_count() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    let call = park_on_an_unlogged_decision(world, Put(bag), vec![Len(bag), Retry]);
    world.hold(is_about_a_decision);
    world.run_for(ms(3000));
    world.held().retain(|packet| packet.from != TWO);
    world.release();
    world.run_for(ms(3000));
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

#[test]
fn a_second_look_that_waits_for_a_decision_hears_of_a_change_elsewhere() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    let flag = VarId::root(HostId(3)).at(0);
    let wait = vec![Len(bag), AwaitChange(flag)];
    let call = park_on_an_unlogged_decision(world, Put(bag), wait);
    world.hold(is_about_a_decision);
    world.run_for(ms(3000));
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
    commit(world, 2, [Set(flag)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
}

/// A missing entry at host 3, where no worker has enrolled. Enrolments there are held from now on.
fn entry_behind_a_slow_enrolment(world: &mut World) -> Key {
    world.hold(is_enrolment_at_host_3);
    VarId::names(HostId(3)).at(7)
}

fn is_enrolment_at_host_3(packet: &Packet) -> bool {
    packet.to == THREE
        && matches!(packet.request(), Some(Request::Query(_, query)) if matches!(**query, Query::Enrol(_)))
}

/// The failover puts the call's read of `B` in doubt.
#[test]
fn a_call_that_is_still_enrolling_reruns_if_what_it_read_was_lost() {
    let world = &mut ready(5);
    commit(world, 1, [Set(B)]);
    world.run_for(ms(100));
    let entry = entry_behind_a_slow_enrolment(world);
    world.hold(|it| is_enrolment_at_host_3(it) || it.from == TWO && carries_entries(it));
    world.call(1, [Set(B)]);
    world.run_for(ms(10));
    let call = world.call(0, [OrElse(vec![AwaitChange(entry)], vec![AwaitChange(B)])]);
    world.run_for(ms(20));
    assert!(
        world.history().calls[call].is_parked() && world.held().iter().any(is_enrolment_at_host_3)
    );
    world.inflict(Fault::KillWorker(1));
    world.inflict(Fault::Kill(TWO));
    world.run_for(ms(1500));
    assert!(has_rerun(world, call), "the parked call was not woken");
}

/// Another call takes the item, so only the deadline wakes the call.
#[test]
fn the_end_of_a_slow_enrolment_does_not_put_off_a_wakeup() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(1, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    let entry = entry_behind_a_slow_enrolment(world);
    world.call(0, [Pop(bag)]);
    world.run_for(ms(100));
    let call = world.call(0, [OrElse(vec![AwaitChange(entry)], vec![Pop(bag)])]);
    world.run_for(ms(20));
    assert!(world.held().iter().any(is_enrolment_at_host_3));
    commit(world, 1, [Put(bag)]);
    world.run_for(ms(500));
    assert!(!has_rerun(world, call));
    world.release();
    world.run_for(ms(490));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
}

/// Another call has reserved the first item, and never commits. The failover itself causes no rerun.
#[test]
fn a_call_that_saw_an_item_behind_the_front_of_a_bag_reruns_only_with_the_front() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    commit(world, 0, [Put(bag)]);
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A), Put(bag)]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    world.hold(|packet| {
        packet.from == THREE && packet.to == NodeId(1) && packet.request().is_some()
    });
    world.call(2, [Pop(bag), Read(A)]);
    world.run_for(ms(10));
    let call = world.call(0, [Pop(bag), Retry]);
    world.run_for(ms(10));
    world.inflict(Fault::KillWorker(2));
    fail_over_under(world, call);
    let history = world.history();
    let [first, second] = &history.calls[call].attempts[..] else { panic!("it reruns once") };
    assert_ne!(first.ops, second.ops, "the parked call was rerun with the same item");
}

fn assert_sleeps_through_a_failover(world: &mut World, call: usize) {
    fail_over_under(world, call);
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

fn fail_over_under(world: &mut World, call: usize) {
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::Kill(TWO));
    world.held().clear();
    world.release();
    world.run_for(ms(3000));
}

#[test]
fn nor_does_it_wake_a_call_that_saw_more_than_a_page_of_items() {
    let world = &mut ready(3);
    let bag = Items::Bag(world.create(0, [Create(HOST, Shape::Bag)]).unwrap()[0]);
    commit(world, 0, vec![Put(bag); 1100]);
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A), Put(bag)]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    let call = world.call(1, [vec![Pop(bag); 1101], vec![Retry]].concat());
    world.run_for(ms(400));
    assert_sleeps_through_a_failover(world, call);
}

/// The log tells the third leader that its inherited commit did not begin under the second.
#[test]
fn nor_do_two_failovers_that_each_decide_a_commit_on_its_counter() {
    assert!(!reruns_after_two_failovers(|_, _| {}), "the parked call was rerun for nothing");
}

#[test]
fn but_a_commit_that_began_between_them_does() {
    assert!(reruns_after_two_failovers(|world, counter| {
        world.hold(|it| is_about_a_decision(it) && [it.from, it.to].contains(&NodeId(5)));
        commit(world, 4, [Set(VarId::root(HostId(5)).at(1)), Add(counter, 1)]);
    }));
}

fn reruns_after_two_failovers(meanwhile: fn(&mut World, Key)) -> bool {
    let world = &mut ready(5);
    let counter = world.create(0, [Create(HOST, Shape::One(Content::Count(0)))]).unwrap()[0].head();
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 4, [Set(VarId::root(HostId(5)).at(0)), Add(counter, 1)]);
    let call = park_on_an_unlogged_decision(world, Add(counter, 1), vec![Take(counter, 5)]);
    world.held().clear();
    world.release();
    world.hold(|it| is_about_a_decision(it) && [it.from, it.to].contains(&NodeId(1)));
    world.run_for(ms(1500));
    let state = world.node(world.leader(HOST).unwrap()).unwrap().state(HOST).unwrap().state();
    assert_eq!(state.cell(counter).unwrap().content, Content::Count(1));
    assert!(!has_rerun(world, call));
    meanwhile(world, counter);
    // The lead goes back to the host's home.
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(ms(1000));
    assert_eq!(world.leader(HOST), Some(TWO));
    world.release();
    world.run_for(ms(3000));
    has_rerun(world, call)
}

/// The bag's length ends up as the call saw it.
#[test]
fn later_commits_are_no_doubt() {
    let story = || {
        let has_rerun = park_on_a_lost_item(Len, |world, bag| commit(world, 2, [Put(bag)]));
        assert!(has_rerun, "a commit was missed");
    };
    story();
    assert_needed(rules::LaterCommitsAreNoDoubt, "a commit was missed", story);
}

#[test]
fn inheritance_is_logged() {
    assert_needed(rules::InheritanceIsLogged, "rerun for nothing", nor_do_two_failovers_in_a_row);
}

#[test]
fn nor_does_it_wake_a_call_whose_counter_had_two_such_commits() {
    let world = &mut ready(3);
    let counter = world.create(0, [Create(HOST, Shape::One(Content::Count(0)))]).unwrap()[0].head();
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A.var.at(1)), Add(counter, 1)]);
    let call = fail_over_slowly(world, Add(counter, 1), vec![Take(counter, 5)]);
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

/// The second leader applies the commit, and dies before the watch reaches it. The third inherits nothing.
#[test]
fn nor_do_two_failovers_in_a_row() {
    let world = &mut ready(5);
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    commit(world, 0, [Set(A), Set(B)]);
    world.run_for(ms(5));
    world.release();
    world.hold(|packet| packet.from == TWO && carries_entries(packet));
    let call = world.call(4, [AwaitChange(B)]);
    world.run_for(ms(20));
    assert!(world.history().calls[call].is_parked());
    world.inflict(Fault::Kill(TWO));
    let is_watch = |packet: &Packet| matches!(packet.request(), Some(Request::Watch(_)));
    world.hold(is_watch);
    world.run_for(ms(100));
    world.held().clear();
    world.release();
    world.hold(is_watch);
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(ms(500));
    assert!(!has_rerun(world, call));
    world.inflict(Fault::Kill(world.leader(HOST).unwrap()));
    world.held().clear();
    world.release();
    world.run_for(ms(3000));
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

/// A transaction on `B` is prepared, and aborts. A later write of `B` is read, and is then lost with the
/// leader, as is the abort. The new leader learns of the abort only after the watch has been set again.
#[test]
fn inherited_decisions_are_told() {
    let story = || {
        let world = &mut ready(5);
        let is_prepare = |packet: &Packet| {
            matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
        };
        commit(world, 1, [Set(B)]);
        world.hold(move |packet| packet.to == NodeId(1) && is_prepare(packet));
        world.call(4, [Append(A), Set(B)]);
        world.run_for(ms(20));
        commit(world, 0, [Set(A)]);
        world.inflict(Fault::KillWorker(4));
        world.release();
        world.hold(|packet| packet.from == TWO && carries_entries(packet));
        world.run_for(ms(10));
        world.call(1, [Set(B)]);
        world.run_for(ms(10));
        let call = world.call(0, [AwaitChange(B)]);
        world.run_for(ms(10));
        assert!(world.history().calls[call].is_parked());
        world.inflict(Fault::KillWorker(1));
        world.inflict(Fault::Kill(TWO));
        world.hold(|packet| matches!(packet.request(), Some(Request::QueryAndFence(_))));
        world.run_for(ms(150));
        assert!(world.leader(HOST).is_some() && !has_rerun(world, call));
        world.held().retain(|packet| packet.from != TWO);
        world.release();
        world.run_for(ms(1000));
        assert!(has_rerun(world, call), "the call sleeps on a write that was lost");
    };
    story();
    assert_needed(rules::InheritedDecisionsAreTold, "a write that was lost", story);
}

/// The call finds a counter short, because of a write that is then lost with the leader. The next leader
/// inherits an earlier change of that counter, and cannot learn its outcome.
#[test]
fn inherited_counts_are_awaited_briefly() {
    let story = || {
        let world = &mut ready(5);
        let shape = Shape::One(Content::Count(4));
        let counter = world.create(0, [Create(HOST, shape)]).unwrap()[0].head();
        commit(world, 1, [Add(counter, 1)]);
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        commit(world, 4, [Set(A), Add(counter, 1)]);
        world.run_for(ms(5));
        world.release();
        world.hold(|packet| packet.from == TWO && carries_entries(packet));
        world.run_for(ms(5));
        world.call(1, [Take(counter, 5)]);
        world.run_for(ms(10));
        let call = world.call(0, [Take(counter, 5)]);
        world.run_for(ms(10));
        assert!(world.history().calls[call].is_parked());
        world.inflict(Fault::KillWorker(1));
        world.inflict(Fault::Kill(TWO));
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        world.run_for(ms(1000));
        let is_done = matches!(world.history().calls[call].end, Some((_, End::Done)));
        assert!(is_done, "the call sleeps on a write that was lost");
    };
    story();
    assert_needed(rules::InheritedCountsAreAwaitedBriefly, "a write that was lost", story);
}

/// Has host 2 go through some elections, parks a call through node 7, and then brings the host back
/// from two disks that are older than those elections. `end` stops the host's nodes. Returns the call.
fn park_across_override(world: &mut World, end: fn(NodeId) -> Fault) -> usize {
    park_across_override_after(world, end, [4000, 5000])
}

/// The same, with these pauses, in milliseconds, before the override and after it.
fn park_across_override_after(
    world: &mut World,
    end: fn(NodeId) -> Fault,
    pauses: [u64; 2],
) -> usize {
    commit(world, 4, [Set(B)]);
    world.run_for(ms(500));
    for node in [THREE, FOUR] {
        world.inflict(Fault::BackUp(node));
    }
    for _ in 0..3 {
        let leader = world.leader(HOST).unwrap();
        world.inflict(Fault::Pause(leader));
        world.run_for(ms(1000));
        world.inflict(Fault::Resume(leader));
        world.run_for(ms(1000));
        // The last override will skip terms too, so the lost log must have skipped more.
        world.inflict(Fault::Kill(FOUR));
        world.inflict(Fault::Restart(FOUR, Comeback::Intact));
        world.tell_node(FOUR, &worker::Request::Override { host: HOST, gone: THREE });
        world.run_for(ms(2000));
    }
    let (call, before) = (park(world, 6), term(world));
    for node in [TWO, THREE, FOUR] {
        world.inflict(end(node));
    }
    for node in [THREE, FOUR] {
        world.inflict(Fault::Restart(node, Comeback::OldAnyway));
    }
    world.run_for(ms(pauses[0]));
    for host in (0..=8).map(HostId) {
        world.tell_nodes(&worker::Request::Override { host, gone: TWO });
    }
    world.run_for(ms(pauses[1]));
    world.run_until("a leader", |it| it.leader(HOST).is_some()).unwrap();
    assert!(term(world) < before);
    call
}

/// The commit goes through the parked call's node, or through another. That node shares no host with
/// the nodes that fail, so it has no reason to think that it is cut off.
#[test]
fn a_parked_call_wakes_after_an_override_has_lowered_its_hosts_term() {
    for writer in [6, 7] {
        let world = &mut ready(8);
        let call = park_across_override(world, Fault::Kill);
        commit(world, writer, [Set(B)]);
        world.run_for(ms(1000));
        assert!(has_rerun(world, call), "worker {writer}'s commit did not wake the call");
    }
}

/// The link is mended once the call has parked. An idle detour stays, but the gateway must still heed
/// what its own link says of the leader's death.
#[test]
fn so_does_one_that_was_parked_through_a_relay() {
    let world = &mut ready(8);
    commit(world, 6, [Set(B)]);
    break_link(world, [NodeId(7), TWO]);
    world.inflict_after(ms(12_900), Fault::Heal);
    let call = park_across_override(world, Fault::Kill);
    commit(world, 7, [Set(B)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
}

/// The old leader's machine says nothing as it goes, and the gateway has nothing to send it.
#[test]
fn a_parked_call_wakes_after_a_power_cut_and_an_override() {
    let world = &mut ready(8);
    let call = park_across_override(world, Fault::PowerOff);
    commit(world, 7, [Set(B)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
}

/// The gateway takes a second to miss the old leader, and another to believe a lower term.
#[test]
#[should_panic(expected = "the parked call was not woken within a second")]
fn known_issue_so_does_one_whose_host_is_overridden_as_soon_as_its_power_is_cut() {
    let world = &mut ready(8);
    let call = park_across_override_after(world, Fault::PowerOff, [0, 320]);
    commit(world, 7, [Set(B)]);
    world.run_for(ms(1000));
    let was_prompt = has_rerun(world, call);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the wake was lost");
    assert!(was_prompt, "the parked call was not woken within a second");
}

#[test]
fn parked_hosts_are_probed() {
    let story = a_parked_call_wakes_after_a_power_cut_and_an_override;
    assert_needed(rules::WatchesAreLeases, "was not woken", story);
}

/// Node 3 misses some commits, and then hears its leader's heartbeats before it has their entries.
/// `/ready` goes by the same fields of the status.
#[test]
fn a_replica_is_not_ready_until_it_has_caught_up() {
    let world = &mut ready(3);
    world.inflict(Fault::Isolate(THREE));
    (0..100).for_each(|_| commit(world, 1, [Set(B)]));
    world.run_for(ms(1000));
    world.hold(|packet| packet.to == THREE && carries_entries(packet));
    world.inflict(Fault::Heal);
    world.run_for(ms(2000));
    let [leader, replica] = [TWO, THREE].map(|node| {
        let replicas = world.node(node).unwrap().status().copies;
        replicas.into_iter().find(|it| it.host == HOST).unwrap().replica
    });
    assert!(replica.last_index + 50 < leader.applied_index);
    let is_ready = replica.role == Role::Follower && replica.leader.is_some() && !replica.stalled;
    assert!(!is_ready || replica.lagging, "a replica that is behind counts as ready");

    world.release();
    world.run_for(ms(1000));
    for _ in 0..200 {
        let statuses = [1, 2, 3].map(|node| world.node(NodeId(node)).unwrap().status());
        assert!(statuses.iter().flat_map(|it| &it.copies).all(|it| !it.replica.lagging));
        commit(world, 1, [Set(B)]);
        world.run_for(ms(20));
    }
}

/// A second is promised, but a healthy cluster needs far less.
#[test]
fn a_call_parks_is_woken_and_commits_within_a_timeout_of_50_ms() {
    for (parker, writer) in (0..3).flat_map(|parker| (0..3).map(move |writer| (parker, writer))) {
        let mut world = ready(3);
        commit(&mut world, parker, [Set(B)]);
        let call = world.call_with(parker, [AwaitChange(B)], Patience::Deadline(ms(50)));
        world.run_for(ms(10));
        assert!(world.history().calls[call].is_parked());
        commit(&mut world, writer, [Set(B)]);
        world.run_for(ms(100));
        let end = &world.history().calls[call].end;
        assert!(matches!(end, Some((_, End::Done))), "workers {parker} and {writer}: {end:?}");
    }
}

/// The worker's other call waits for a host that has lost its majority, so its node says nothing.
#[test]
fn a_parked_call_leaves_a_paused_node_though_another_call_has_been_waiting_there() {
    for seed in 0..16 {
        let mut world = World::ready(7, 7, seed).unwrap();
        let call = park(&mut world, 6);
        world.inflict(Fault::Pause(FOUR));
        world.inflict(Fault::Pause(FIVE));
        world.call(6, [Read(VarId::root(HostId(4)).at(0))]);
        world.run_for(ms(600 + 50 * seed));
        world.direct(6, THREE);
        world.inflict(Fault::Pause(NodeId(7)));
        assert_woken_by_a_commit(&mut world, call);
    }
}
