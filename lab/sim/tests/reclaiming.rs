//! P5 at the shipped pace: each rule of reclaiming, and what is owed while someone stays away.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes. With two nodes
//! each host has one replica, so a host is away whenever its node is.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_core::rules::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::{Comeback, Fault, Hardware, Packet, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::{self, Body, Party, Residence};
use tessel_wire::{HostId, Key, NodeId, RequestId, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const MINUTE: Duration = Duration::from_secs(60);
const PROMISED: Duration = Duration::from_secs(300);

type Story = fn(&mut World) -> Verdict;

fn tell(nodes: usize, seed: u64, story: Story) -> Verdict {
    let mut world = World::ready(nodes, 3, seed)?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

fn holds(nodes: usize, story: Story) {
    for seed in 0..3 {
        tell(nodes, seed, story).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Without the rule, something reachable is deleted, or a program is told that it was.
fn needs(rule: Rule, nodes: usize, story: Story) {
    holds(nodes, story);
    for seed in 0..3 {
        let verdict = rule.broken_in(|| tell(nodes, seed, story));
        let is_loss = verdict.as_ref().is_err_and(|it| {
            it.promise == Promise::Reclaimed && it.evidence.contains("deleted")
                || it.evidence.contains("NotFound")
        });
        assert!(is_loss, "with the rule off, seed {seed}: {verdict:?}");
    }
}

fn transact(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict {
    world.complete(worker, steps)?;
    world.run_for(ms(20));
    Ok(())
}

/// Has `worker` make a variable on `host`, and keep a handle on it.
fn make(world: &mut World, worker: usize, host: u32) -> Verdict<VarId> {
    transact(world, worker, [Make(HostId(host))])?;
    Ok(world.history().handles.last().expect("it has a handle").var)
}

/// Leaves a variable on `host` that only `key` refers to.
fn plant(world: &mut World, worker: usize, host: u32, key: Key) -> Verdict<VarId> {
    let var = make(world, worker, host)?;
    transact(world, worker, [Pass(0, key), Discard(0)])?;
    world.run_for(MINUTE);
    Ok(var)
}

/// Has `worker` make a cycle across two hosts, and drop it.
fn litter(world: &mut World, worker: usize, hosts: [u32; 2]) -> Verdict<[VarId; 2]> {
    let cycle = [make(world, worker, hosts[0])?, make(world, worker, hosts[1])?];
    transact(world, worker, [Tie(0, 1), Tie(1, 0), Discard(0), Discard(1)])?;
    Ok(cycle)
}

/// Whether it is a collector's request to `party`, of a kind that `is_kind` picks.
fn is_request(packet: &Packet, party: Party, is_kind: fn(&reclaim::Request) -> bool) -> bool {
    matches!(&packet.message, PeerMessage::Reclaim(reclaim::Message { body: Body::Request(to, it), .. })
        if *to == party && is_kind(it))
}

/// Whether it asks a gateway for roots in a collection that has read two hosts or more.
fn asks_for_roots(request: &reclaim::Request) -> bool {
    matches!(request, reclaim::Request::Roots(_, hosts) if hosts.len() >= 2)
}

/// Lets time pass until a packet that `filter` picks has been held back, and then a little more.
fn hold_next(world: &mut World, filter: impl Fn(&Packet) -> bool + 'static) {
    world.hold(filter);
    let limit = world.now() + 2 * MINUTE;
    while world.held().is_empty() {
        assert!(world.now() < limit, "no such packet was sent");
        world.run_for(ms(10));
    }
    world.run_for(ms(20));
}

/// Has a worker tell its gateway at once of what it has dropped.
fn report_drops(world: &mut World, worker: usize) {
    world.inflict(Fault::SkewWorker(worker, MINUTE));
    world.run_for(ms(20));
}

/// Leaves worker 1 with the only handle on a variable of host 1, which refers to one of host 2. Returns
/// the first, once host 1's collector has taken both snapshots and has asked every gateway but that worker's.
fn collect_while_only_worker_1_holds(world: &mut World) -> Verdict<VarId> {
    let outer = make(world, 0, 1)?;
    make(world, 0, 2)?;
    transact(world, 0, [Tie(1, 0), Pass(0, B), Discard(0), Discard(1)])?;
    transact(world, 1, [Grab(B)])?;
    world.run_for(MINUTE);
    // Worker 1 is enrolled only at host 2, so host 1 does not know that its new suspect is held.
    transact(world, 0, [Grab(B), Set(B)])?;
    transact(world, 0, [Pass(0, A), Discard(0)])?;
    transact(world, 0, [Set(A)])?;
    report_drops(world, 0);
    hold_next(world, |packet| is_request(packet, Party::Gateway(TWO), asks_for_roots));
    Ok(outer)
}

/// Worker 1 drops its handle, and only then is its gateway asked.
fn drop_and_finish(world: &mut World) -> Verdict {
    transact(world, 1, [Discard(0)])?;
    report_drops(world, 1);
    world.release();
    world.run_for(MINUTE);
    Ok(())
}

/// The workers of a node stay where they are, cut off with it.
fn cut_off(world: &mut World, node: NodeId) {
    world.inflict(Fault::Isolate(node));
    world.inflict(Fault::PauseWorker(node.0 as usize - 1));
}

#[test]
fn referrers_are_listed() {
    needs(Rule::ReferrersAreListed, 2, |world| plant(world, 0, 1, B).map(drop));
}

/// A reference moves from a worker that is yet to be asked to a host that has taken its snapshot.
#[test]
fn barrier_records_commits() {
    needs(Rule::BarrierRecordsCommits, 2, |world| {
        collect_while_only_worker_1_holds(world)?;
        transact(world, 1, [Pass(0, B)])?;
        drop_and_finish(world)
    });
}

/// A worker that has been asked already reads a variable by its id, while another still holds it.
#[test]
fn barrier_records_reads() {
    needs(Rule::BarrierRecordsReads, 2, |world| {
        let outer = collect_while_only_worker_1_holds(world)?;
        transact(world, 0, [Grab(outer.head())])?;
        drop_and_finish(world)
    });
}

/// A child inherits the handle, and has enrolled by the time that its parent is asked.
#[test]
fn barrier_records_adoptions() {
    needs(Rule::BarrierRecordsAdoptions, 2, |world| {
        collect_while_only_worker_1_holds(world)?;
        world.fork_worker(1, ms(1));
        world.run_for(ms(20));
        drop_and_finish(world)
    });
}

/// Worker 2 gets a handle in a pickle, and uses it. Its gateway's word of that never reaches the
/// variable's host, and the worker is paused before it can tell another gateway.
fn use_pickled_handle(world: &mut World, steps: &[Step]) -> Verdict {
    transact(world, 2, [Set(B)])?;
    make(world, 0, 1)?;
    world.hold(|packet| matches!(packet.collecting(), Some(reclaim::Request::Enrol(_))));
    world.send_handles(0, 2);
    transact(world, 2, steps)?;
    transact(world, 0, [Discard(0)])?;
    world.inflict(Fault::PauseWorker(2));
    world.run_for(2 * MINUTE);
    Ok(())
}

#[test]
fn a_call_enrols_what_was_adopted() {
    needs(Rule::CallsEnrolAdoptions, 3, |world| use_pickled_handle(world, &[Visit(0)]));
    needs(Rule::CallsEnrolAdoptions, 3, |world| use_pickled_handle(world, &[Visit(0), Set(B)]));
}

/// Worker 2 gets a handle in a pickle and uses it, while one of its calls is parked with the same
/// reference. That call read it from `B` without enrolling there, and will never be confirmed.
#[test]
fn a_hold_of_a_discarded_attempt_does_not_stand_in_for_an_adoption() {
    needs(Rule::UnconfirmedHoldsAreAdopted, 3, |world| {
        transact(world, 2, [Set(VarId::root(HostId(3)).at(0))])?;
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B)])?;
        world.call(2, [AwaitChange(B)]);
        world.run_for(ms(20));
        world.send_handles(0, 2);
        transact(world, 2, [Visit(0)])?;
        transact(world, 0, [Set(B), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// The answer to a read is on its way for so long that what it refers to is deleted.
fn slow_answer(world: &mut World, steps: Vec<Step>) -> Verdict {
    plant(world, 1, 2, B)?;
    world.call(0, steps);
    world.hold(|packet| matches!(packet.reply(), Some(Reply::Answer(_))));
    world.run_for(ms(20));
    world.inflict(Fault::PauseWorker(0));
    world.release();
    transact(world, 1, [Set(B)])?;
    world.run_for(2 * MINUTE);
    Ok(())
}

#[test]
fn refs_are_confirmed() {
    needs(Rule::RefsAreConfirmed, 2, |world| slow_answer(world, vec![Grab(B)]));
}

/// The attempt is bound to rerun, but its body would first see a reference that leads nowhere.
#[test]
fn missing_since_sweep() {
    needs(Rule::MissingSinceSweep, 2, |world| slow_answer(world, vec![Follow(B)]));
}

/// The only reference is in a commit that its host has not heard the outcome of.
#[test]
fn undecided_are_roots() {
    needs(Rule::UndecidedAreRoots, 2, |world| {
        make(world, 0, 1)?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        transact(world, 0, [Pass(0, B), Set(A), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// A commit outlives its worker and its gateway, and arrives when its reference has been deleted.
fn late_commit(world: &mut World, host: u32) -> Verdict {
    make(world, 0, host)?;
    world.hold(|packet| matches!(packet.request(), Some(Request::Commit(_))));
    world.call(0, [Pass(0, B)]);
    world.run_for(ms(20));
    let slow = world.held().remove(0);
    world.inflict(Fault::KillWorker(0));
    world.inflict(Fault::Kill(ONE));
    world.settle()?;
    world.run_for(2 * MINUTE);
    world.pass(slow);
    Ok(())
}

#[test]
fn late_refs_are_refused() {
    needs(Rule::LateRefsAreRefused, 2, |world| late_commit(world, 2));
    holds(2, |world| late_commit(world, 1));
}

/// A worker gives up on a commit that is slow to reach a host, and drops the reference in it.
#[test]
fn commits_in_flight_are_roots() {
    needs(Rule::CommitsInFlightAreRoots, 2, |world| {
        make(world, 0, 2)?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Commit(_) | Request::QueryAndFence(_)))
        });
        world.call_with(0, [Pass(0, B)], Patience::Deadline(ms(10)));
        world.run_for(ms(20));
        transact(world, 0, [Discard(0)])?;
        world.run_for(2 * MINUTE);
        world.release();
        Ok(())
    });
}

/// A commit lies unread at a gateway that is cut off, while its worker gives up, moves on and drops
/// the reference. Long after the variable has gone, the gateway comes back and reads it.
#[test]
fn a_commit_from_an_earlier_connection_stores_no_reference() {
    needs(Rule::LateRefsAreRefused, 3, |world| {
        let var = make(world, 2, 1)?;
        let unstalled = world.now() + 20 * MINUTE;
        world.inflict(Fault::StallConnection(2, 20 * MINUTE));
        world.inflict(Fault::Isolate(THREE));
        world.direct(2, TWO);
        world.call_with(2, [Pass(0, A)], Patience::Deadline(ms(10)));
        transact(world, 2, [Discard(0)])?;
        world.call_with(2, [Read(A)], Patience::Deadline(MINUTE));
        world.run_for(16 * MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        world.run_for(unstalled - world.now() - ms(100));
        world.inflict(Fault::Heal);
        let newcomer = world.start_worker(THREE);
        make(world, newcomer, 1)?;
        world.run_for(ms(200));
        Ok(())
    });
}

/// Whether it is a commit from node 3, or a question that would fence one out.
fn is_slow_commit(packet: &Packet) -> bool {
    let request = packet.request().filter(|_| packet.from == THREE);
    matches!(request, Some(Request::Commit(_) | Request::QueryAndFence(_)))
}

/// Leaves worker 2 with a handle on a variable of host 1, which it has got from `B`.
fn share_through_b(world: &mut World) -> Verdict {
    make(world, 0, 1)?;
    transact(world, 0, [Pass(0, B), Discard(0)])?;
    transact(world, 2, [Grab(B)])?;
    world.run_for(MINUTE);
    Ok(())
}

/// Lets only the held commit arrive.
fn deliver_slow_commit(world: &mut World) -> Verdict {
    let is_commit = |packet: &Packet| matches!(packet.request(), Some(Request::Commit(_)));
    let slow = std::mem::take(world.held()).into_iter().find(is_commit).expect("one was sent");
    world.pass(slow);
    world.run_for(ms(200));
    Ok(())
}

/// A dead worker's last commit is slow, and its gateway stops answering collectors. Host 2, where it
/// got the reference, has retired it. Host 1 has not, but last heard from it before the variable was made.
#[test]
fn silent_are_revoked() {
    needs(Rule::SilentAreRevoked, 3, |world| {
        make(world, 2, 1)?;
        transact(world, 2, [Discard(0)])?;
        share_through_b(world)?;
        let asks_gateway = |packet: &Packet| is_request(packet, Party::Gateway(THREE), |_| true);
        let is_from_one = |packet: &Packet| matches!(&packet.message, PeerMessage::Reclaim(message) if message.origin == ONE);
        world.hold(move |it| is_slow_commit(it) || asks_gateway(it) && is_from_one(it));
        world.call(2, [Pass(0, A)]);
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(2));
        world.run_for(2 * MINUTE);
        world.hold(move |it| is_slow_commit(it) || asks_gateway(it));
        transact(world, 0, [Set(B)])?;
        world.run_for(2 * MINUTE);
        deliver_slow_commit(world)
    });
}

/// Between the snapshots of hosts 1 and 2, a worker enrols at host 1, sends it a slow commit, gives up
/// and moves to another node. So neither snapshot names the gateway that has the commit.
#[test]
fn late_enrolments_are_revoked() {
    needs(Rule::LateEnrolmentsAreRevoked, 3, |world| {
        share_through_b(world)?;
        transact(world, 0, [Grab(B)])?;
        transact(world, 0, [Pass(0, A), Discard(0)])?;
        transact(world, 0, [Set(A)])?;
        report_drops(world, 0);
        hold_next(world, examines_host_2);
        let examine = world.held().remove(0);
        world.release();
        let enrols = |it: &reclaim::Request| matches!(it, reclaim::Request::Enrol(_));
        world.hold(move |it| is_slow_commit(it) || is_request(it, Party::Host(HostId(1)), enrols));
        transact(world, 0, [Set(B)])?;
        world.call_with(2, [Pass(0, A)], Patience::Deadline(ms(10)));
        world.run_for(ms(15));
        transact(world, 2, [Discard(0)])?;
        world.direct(2, TWO);
        world.inflict(Fault::Disconnect(2));
        transact(world, 2, [Read(B)])?;
        world.pass(examine);
        world.run_for(ms(500));
        deliver_slow_commit(world)
    });
}

fn examines_host_2(packet: &Packet) -> bool {
    let examines = |it: &reclaim::Request| matches!(it, reclaim::Request::Examine(..));
    is_request(packet, Party::Host(HostId(2)), examines)
}

/// Two of node 1's questions for its own host come back to it late, by way of node 2: one from an earlier
/// collection and one from this. Each takes a new snapshot, whose barrier has missed a read.
#[test]
fn one_snapshot_per_host() {
    needs(Rule::OneSnapshotPerHost, 2, |world| {
        let collection = Rc::new(Cell::new(0));
        let noted = collection.clone();
        world.hold(move |packet| {
            if let Some(&reclaim::Request::Examine((HostId(1), number), _)) = packet.collecting() {
                noted.set(number);
            }
            false
        });
        let outer = collect_while_only_worker_1_holds(world)?;
        transact(world, 0, [Grab(outer.head())])?;
        for number in [collection.get() - 1, collection.get()] {
            let request = reclaim::Request::Examine((HostId(1), number), Default::default());
            let body = Body::Request(Party::Host(HostId(1)), request.into());
            let mut late = world.held()[0].clone();
            (late.from, late.to) = (TWO, ONE);
            late.message =
                PeerMessage::Reclaim(reclaim::Message { origin: ONE, id: RequestId(number), body });
            world.pass(late);
            world.run_for(ms(20));
        }
        drop_and_finish(world)
    });
}

/// Host 3's leader is cut off from its followers, and its clock is too slow for it to notice. The next
/// leader stores a reference, while the old one still answers another host's collector.
#[test]
fn validation_proves_lead() {
    needs(Rule::ValidationProvesLead, 5, |world| {
        let replicas = world.map().hosts[&HostId(3)].clone();
        let followers: Vec<_> = replicas.iter().copied().filter(|&node| node != THREE).collect();
        let outsider = world.nodes().into_iter().find(|node| !replicas.contains(node));
        let key = VarId::root(HostId(outsider.expect("there are five nodes").0)).at(0);
        let worker = world.start_worker(followers[0]);
        make(world, worker, 3)?;
        transact(world, worker, [Pass(0, key)])?;
        world.run_for(MINUTE);
        world.inflict(Fault::Skew(THREE, ms(0), 10));
        world.inflict(Fault::Cut(vec![THREE], followers.clone()));
        world.inflict(Fault::Cut(followers, vec![THREE]));
        transact(world, worker, [Pass(0, VarId::root(HostId(3)).at(0)), Set(key), Discard(0)])?;
        report_drops(world, worker);
        world.run_for(MINUTE);
        Ok(())
    });
}

/// A backup has no lists, so in the restored cluster only host 2 knows that it refers to the variable.
#[test]
fn unlisted_asks_every_host() {
    needs(Rule::UnlistedAsksEveryHost, 2, |world| {
        plant(world, 0, 1, B)?;
        let backup = world.back_up(|_| {}).expect("nothing spoils it");
        *world = World::restored(Hardware::plain(2, 3), 100, &backup);
        world.settle()?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// An operator's override loses the end of host 1's log, with the enrolment of a worker on node 4. No
/// promise covers that, but what the worker reads there afterwards is still kept for it.
#[test]
fn enrol_in_each_term() {
    let story = || {
        let mut world = World::ready(5, 5, 0)?;
        let var = plant(&mut world, 4, 1, A)?;
        world.inflict(Fault::BackUp(ONE));
        world.inflict(Fault::Kill(TWO));
        transact(&mut world, 3, [Grab(A)])?;
        transact(&mut world, 3, [Discard(0)])?;
        world.inflict(Fault::Kill(THREE));
        world.inflict(Fault::Kill(ONE));
        world.inflict(Fault::Restart(ONE, Comeback::Old));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        for host in (0..=5).map(HostId) {
            world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: THREE });
        }
        world.run_for(ms(5000));
        transact(&mut world, 3, [Grab(A)])?;
        transact(&mut world, 4, [Set(A)])?;
        world.run_for(2 * MINUTE);
        Verdict::Ok(world.residence(var))
    };
    assert_eq!(story().unwrap(), Residence::Live);
    assert_eq!(Rule::EnrolInEachTerm.broken_in(story).unwrap(), Residence::Gone);
}

/// A worker is paused while its node restarts, so nothing but a log can say that it exists.
fn outlive_node(world: &mut World) -> Verdict {
    let var = make(world, 1, 1)?;
    world.inflict(Fault::PauseWorker(1));
    world.inflict(Fault::Kill(TWO));
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(PROMISED);
    assert_ne!(world.residence(var), Residence::Live);
    Ok(())
}

#[test]
fn enrol_first() {
    needs(Rule::EnrolFirst, 2, outlive_node);
}

#[test]
fn silent_keeps_horizon() {
    needs(Rule::SilentKeepsHorizon, 2, outlive_node);
}

#[test]
fn quiet_keeps_holds() {
    needs(Rule::QuietKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Disconnect(1));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Forks worker 1, and stops the child before it has run at all.
fn fork_and_stop(world: &mut World) -> usize {
    let child = world.fork_worker(1, ms(1000));
    world.inflict(Fault::PauseWorker(child));
    child
}

#[test]
fn fork_keeps_holds() {
    needs(Rule::ForkKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        transact(world, 1, [Discard(0), Discard(1)])?;
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn goodbye_waits_for_children() {
    needs(Rule::GoodbyeWaitsForChildren, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        world.inflict(Fault::ExitWorker(1));
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn a_stopped_child_outlives_its_parent_and_their_node_and_then_holds_its_own() {
    holds(2, |world| {
        let var = make(world, 1, 1)?;
        let child = fork_and_stop(world);
        world.inflict(Fault::KillWorker(1));
        for _ in 0..2 {
            world.inflict(Fault::PauseWorker(child));
            world.inflict(Fault::Kill(TWO));
            world.inflict(Fault::Restart(TWO, Comeback::Intact));
            world.run_for(PROMISED);
            assert_eq!(world.residence(var), Residence::Dormant);
            world.inflict(Fault::ResumeWorker(child));
            world.run_for(2 * MINUTE);
        }
        world.inflict(Fault::KillWorker(child));
        world.run_for(PROMISED);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

/// An importer whose clock is behind reads an export that a collection has found expired, after the
/// collection has been validated at the export's host and before it sweeps.
#[test]
fn host_confirms_import() {
    needs(Rule::HostConfirmsImport, 2, |world| {
        let (voucher, var) = (make(world, 0, 2)?, make(world, 0, 1)?);
        world.export(0, voucher, 2 * MINUTE);
        transact(world, 0, [Tie(1, 0), Discard(0), Discard(1)])?;
        world.run_for(MINUTE);
        world.import(2, voucher);
        world.run_for(ms(50));
        assert_eq!(world.history().handles.last().map(|it| (it.worker, it.var)), Some((2, var)));
        transact(world, 2, [Discard(0)])?;

        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Live);
        hold_next(world, |packet| {
            matches!(packet.collecting(), Some(reclaim::Request::Validate(..)))
        });
        world.import(1, voucher);
        world.run_for(ms(50));
        world.release();
        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

#[test]
fn an_export_outlasts_snapshots_and_restarts() {
    let mut world = World::new(Hardware { log_limit: 4, ..Hardware::plain(2, 3) }, 0);
    world.settle().unwrap();
    let var = make(&mut world, 0, 2).unwrap();
    world.export(0, var, 60 * MINUTE);
    transact(&mut world, 0, [Discard(0)]).unwrap();
    (0..20).for_each(|_| transact(&mut world, 0, [Append(B)]).unwrap());
    world.inflict(Fault::Kill(TWO));
    world.settle().unwrap();
    world.run_for(PROMISED);
    assert_eq!(world.residence(var), Residence::Live);
    world.run_for(60 * MINUTE);
    assert_eq!(world.residence(var), Residence::Gone);
}

#[test]
fn absent_referrer_keeps() {
    needs(Rule::AbsentReferrerKeeps, 2, |world| {
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B), Discard(0)])?;
        world.inflict(Fault::PowerOff(TWO));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Node 3 answers no collector, but its worker goes on making variables on host 2.
#[test]
fn contact_moves_horizon() {
    needs(Rule::ContactMovesHorizon, 3, |world| {
        make(world, 2, 2)?;
        world.hold(|packet| is_request(packet, Party::Gateway(THREE), |_| true));
        world.run_for(2 * MINUTE);
        make(world, 2, 2)?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// A chain runs from node 1 to node 2 and back twice over, and each question about it is slow.
#[test]
fn a_chain_that_is_read_slowly_is_kept() {
    holds(2, |world| {
        for host in [2, 1, 2, 1, 2] {
            make(world, 0, host)?;
        }
        let ties = (0..4).map(|nth| Tie(nth + 1, nth));
        let steps: Vec<_> = ties.chain([Pass(0, A)]).chain((0..5).map(Discard)).collect();
        transact(world, 0, steps)?;
        world.hold(|packet| packet.collecting().is_some());
        for _ in 0..2400 {
            world.run_for(ms(25));
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
        }
        Ok(())
    });
}

#[test]
fn a_worker_paused_for_an_hour_finds_what_it_held_and_meanwhile_that_is_dormant() {
    holds(2, |world| {
        let held = make(world, 1, 1)?;
        let behind = make(world, 1, 2)?;
        transact(world, 1, [Tie(1, 0), Discard(1)])?;
        world.call(1, [AwaitChange(held.head())]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(1));
        let killed = make(world, 2, 2)?;
        world.inflict(Fault::KillWorker(2));
        for wait in [PROMISED, 55 * MINUTE] {
            world.run_for(wait);
            assert_eq!([held, behind].map(|var| world.residence(var)), [Residence::Dormant; 2]);
            assert_eq!(world.residence(killed), Residence::Gone);
        }
        world.inflict(Fault::ResumeWorker(1));
        transact(world, 1, [Visit(0)])?;
        transact(world, 1, [Visit(1)])
    });
}

/// They are woken by a new leader's watch, by a read, by a commit and by a collection, on every replica.
#[test]
fn no_node_waits_for_its_disk_to_wake_a_variable() {
    holds(3, |world| {
        let vars = [make(world, 2, 2)?, make(world, 2, 2)?, make(world, 2, 2)?, make(world, 2, 2)?];
        world.call(2, [AwaitChange(vars[0].head())]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(2));
        world.run_for(PROMISED);
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        world.run_for(PROMISED);
        assert_eq!(vars.map(|var| world.residence(var)), [Residence::Dormant; 4]);
        world.inflict(Fault::ResumeWorker(2));
        transact(world, 2, [Visit(1)])?;
        transact(world, 2, [Tie(1, 2)])?;
        world.run_for(MINUTE);
        assert_eq!(vars.map(|var| world.residence(var)), [Residence::Live; 4]);
        assert_eq!(world.dormant_stalls(), 0);
        Ok(())
    });
}

#[test]
fn a_machine_cut_off_for_an_hour_keeps_what_it_held_but_no_later_garbage() {
    holds(3, |world| {
        let held = make(world, 2, 1)?;
        cut_off(world, THREE);
        world.run_for(MINUTE);
        let cycle = litter(world, 0, [1, 3])?;
        for wait in [PROMISED, 55 * MINUTE] {
            world.run_for(wait);
            assert_eq!(world.residence(held), Residence::Dormant);
            assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        }
        world.settle()?;
        transact(world, 2, [Visit(0)])
    });
}

#[test]
fn a_dead_node_whose_workers_have_moved_holds_nothing_up() {
    holds(3, |world| {
        make(world, 2, 1)?;
        let cycle = litter(world, 0, [1, 3])?;
        world.inflict(Fault::Kill(THREE));
        world.run_for(PROMISED);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn cycles_are_collected_while_a_host_is_away() {
    holds(6, |world| {
        let older = litter(world, 0, [1, 2])?;
        world.inflict(Fault::PowerOff(NodeId(5)));
        world.inflict(Fault::PowerOff(NodeId(6)));
        world.run_for(MINUTE);
        assert_eq!(world.leader(HostId(5)), None);
        let newer = litter(world, 0, [1, 2])?;
        world.run_for(PROMISED);
        assert!(older.iter().all(|&var| world.residence(var) != Residence::Live));
        assert_eq!(newer.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn only_an_operator_ends_the_holds_of_a_machine_that_never_returns() {
    holds(3, |world| {
        let held = make(world, 2, 1)?;
        world.inflict(Fault::PowerOff(THREE));
        world.inflict(Fault::KillWorker(2));
        world.run_for(2 * PROMISED);
        assert_eq!(world.residence(held), Residence::Dormant);
        world.condemn("machine3");
        world.run_for(PROMISED);
        assert_eq!(world.residence(held), Residence::Gone);
        Ok(())
    });
}

#[test]
fn requests_go_round_two_nodes_that_cannot_talk() {
    holds(3, |world| {
        let kept = plant(world, 0, 3, B)?;
        let cycle = litter(world, 0, [2, 3])?;
        world.inflict(Fault::Cut(vec![TWO, THREE], vec![TWO, THREE]));
        world.run_for(PROMISED);
        assert_eq!(world.residence(kept), Residence::Live);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

/// Nothing that the lost nodes' workers or hosts have had to do with is deleted, and all else is.
#[test]
fn older_garbage_that_never_involved_an_absent_host_is_deleted() {
    for away in [[1, 2], [5, 6]] {
        for seed in 0..3 {
            let mut world = World::ready(6, 0, seed).unwrap();
            let is_away = |node: &&NodeId| away.contains(&node.0);
            let stays = |host: &HostId| {
                !away.contains(&host.0)
                    && world.map().hosts[host].iter().filter(is_away).count() < 2
            };
            let hosts: Vec<_> = (1..=6).map(HostId).filter(stays).collect();
            let (key, worker) =
                (VarId::root(hosts[0]).at(0), world.start_worker(NodeId(hosts[0].0)));
            let cycle = [0, 1].map(|nth| make(&mut world, worker, hosts[nth].0).unwrap());
            let steps = [Tie(0, 1), Tie(1, 0), Pass(0, key), Discard(0), Discard(1)];
            transact(&mut world, worker, steps).unwrap();
            world.run_for(MINUTE);
            away.into_iter().for_each(|node| world.inflict(Fault::PowerOff(NodeId(node))));
            world.run_for(5 * MINUTE);
            transact(&mut world, worker, [Set(key)]).unwrap();
            world.run_for(PROMISED);
            assert!(world.map().hosts.keys().any(|&host| world.leader(host).is_none()));
            assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
            world.judge(Fences::MayStay).unwrap();
        }
    }
}

/// Counts the requests that collectors send from now on.
fn count_requests(world: &mut World, is_kind: fn(&reclaim::Request) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.hold(move |packet| {
        counter.set(counter.get() + usize::from(packet.collecting().is_some_and(is_kind)));
        false
    });
    count
}

#[test]
fn a_long_list_costs_no_round_trip_for_each_link_and_nothing_while_it_is_left_alone() -> Verdict {
    const LINKS: usize = 3000;
    let mut world = World::ready(2, 1, 0)?;
    make(&mut world, 0, 1)?;
    for link in 1..LINKS as u32 {
        world.complete(0, [Make(HostId(1 + link % 2))])?;
        world.complete(0, [Tie(0, 1), Discard(0)])?;
    }
    let examined = count_requests(&mut world, |it| matches!(it, reclaim::Request::Examine(..)));
    transact(&mut world, 0, [Pass(0, A), Discard(0)])?;
    world.run_for(2 * MINUTE);
    assert!(examined.replace(0) < LINKS / 10);
    world.run_for(PROMISED);
    assert_eq!(examined.get(), 0);
    transact(&mut world, 0, [Set(A)])?;
    world.run_for(MINUTE);
    assert!(examined.get() < LINKS / 10);
    let first = world.history().handles[0].var;
    assert_eq!(world.residence(first), Residence::Gone);
    Ok(())
}
