//! Parked calls behind broken links, failovers and overrides (P4).
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes. Host 2 has its
//! replicas on nodes 2, 3 and 4.

use tessel_sim::Step::*;
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, Packet, Weather, World, ms};
use tessel_wire::host::Request;
use tessel_wire::peer::{Carried, PeerMessage};
use tessel_wire::replica::{Body, Message};
use tessel_wire::status::Role;
use tessel_wire::{HostId, Key, NodeId, Term, VarId, frame, worker};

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

fn commit(world: &mut World, worker: usize, steps: impl Into<Vec<tessel_sim::Step>>) {
    let call = world.complete(worker, steps).unwrap();
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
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

/// Node 1 is cut off from all its peers but one. Only the nine that follow the leader are asked to relay.
#[test]
#[should_panic(expected = "the distant relay was not found")]
fn known_issue_a_parked_call_wakes_through_a_relay_that_is_far_from_the_leader() {
    let wakes_through = |relay: u32| {
        let world = &mut ready(13);
        let call = park(world, 0);
        (2..=13).filter(|&it| it != relay).for_each(|it| break_link(world, [1, it].map(NodeId)));
        commit(world, 1, [Set(B)]);
        world.run_for(ms(1000));
        has_rerun(world, call)
    };
    assert!(wakes_through(9));
    assert!(wakes_through(12), "the distant relay was not found");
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
#[should_panic(expected = "the parked call was not woken")]
fn known_issue_a_parked_call_wakes_though_its_node_is_cut_off_from_all_its_peers() {
    let world = &mut ready(5);
    let call = park(world, 4);
    (1..5).for_each(|peer| break_link(world, [FIVE, NodeId(peer)]));
    world.run_for(ms(1000));
    assert_woken_by_a_commit(world, call);
}

/// As with a wrong MTU, node 3 gets heartbeats and pings, but no message of over 1,000 bytes. One
/// commit changes many keys that its calls are parked on, so the news of it is such a message.
#[test]
#[should_panic(expected = "the parked call was not woken")]
fn known_issue_a_parked_call_wakes_though_its_node_loses_large_packets() {
    let world = &mut ready(3);
    let keys = Vec::from_iter((0..100).map(|index| B.var.at(index)));
    let calls = Vec::from_iter(keys.iter().map(|&key| world.call(2, [AwaitChange(key)])));
    world.run_for(ms(500));
    assert!(calls.iter().all(|&call| world.history().calls[call].is_parked()));
    world.hold(|packet| packet.to == THREE && frame::encode(&packet.message).len() > 1000);
    commit(world, 1, Vec::from_iter(keys.into_iter().map(Set)));
    world.run_for(ms(1000));
    assert!(has_rerun(world, calls[0]), "the parked call was not woken within a second");
}

/// The call reads what a commit across hosts wrote. Its host's leader then dies, before a follower has
/// the record of the decision.
#[test]
#[should_panic(expected = "the parked call was rerun for nothing")]
fn known_issue_a_failover_just_after_a_commit_across_hosts_wakes_no_one() {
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
    assert!(!has_rerun(world, call), "the parked call was rerun for nothing");
}

/// Has host 2 go through some elections, parks a call through node 7, and then brings the host back
/// from two disks that are older than those elections. `end` stops the host's nodes. Returns the call.
fn park_across_override(world: &mut World, end: fn(NodeId) -> Fault) -> usize {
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
        world.run_for(ms(3000));
    }
    let (call, before) = (park(world, 6), term(world));
    for node in [TWO, THREE, FOUR] {
        world.inflict(end(node));
    }
    for node in [THREE, FOUR] {
        world.inflict(Fault::Restart(node, Comeback::OldAnyway));
    }
    world.run_for(ms(4000));
    for host in (0..=8).map(HostId) {
        world.tell_nodes(&worker::Request::Override { host, gone: TWO });
    }
    world.run_for(ms(5000));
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
#[should_panic(expected = "the parked call was not woken")]
fn known_issue_a_parked_call_wakes_after_a_power_cut_and_an_override() {
    let world = &mut ready(8);
    let call = park_across_override(world, Fault::PowerOff);
    commit(world, 7, [Set(B)]);
    world.run_for(ms(1000));
    assert!(has_rerun(world, call), "the parked call was not woken within a second");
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
