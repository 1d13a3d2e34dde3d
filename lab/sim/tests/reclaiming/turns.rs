//! Reclaiming does a bounded amount of work in each turn of a node's event loop.

use std::sync::Arc;

use tessel_state::{HOLDERS_AT_ONCE, State};
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Holder, Process, Sponsors};
use tessel_wire::{SessionId, Shape};
use tessel_worker::Items;

use crate::*;

const CROWD: u64 = 130_000;
const MACHINE: &str = "a machine with no node";

/// Host 1's state at its home.
fn state(world: &World) -> &State {
    world.node(ONE).and_then(|node| node.state(HostId(1))).unwrap().state()
}

/// Enrols workers at host 1, which has one replica, that its gateway has never heard of. They share
/// the process that is returned, so its reference count shows how many copies of them there are.
fn enrol_unheard(world: &mut World, count: u64, sponsors: Option<Sponsors>) -> Arc<Process> {
    let process = Arc::new(Process { machine: MACHINE.into(), ..Process::default() });
    world.inflict(Fault::Kill(ONE));
    for session in (1..=count).map(SessionId) {
        let holder = Holder { session, connection: 1, node: ONE, process: process.clone() };
        world.tamper(ONE, HostId(1), Mutation::Holder(session, Some(holder)));
        world.tamper(ONE, HostId(1), Mutation::Sponsored(session, sponsors));
    }
    sponsors.inspect(|&it| world.tamper(ONE, HostId(1), Mutation::Sponsors(it, true)));
    world.inflict(Fault::Restart(ONE, Comeback::Intact));
    world.run_for(ms(1000));
    process
}

/// Has host 1 collect some garbage, and checks how many copies of the workers each turn makes.
fn collect_beside(world: &mut World, process: &Arc<Process>) {
    let var = make(world, 1, 1).unwrap();
    world.inflict(Fault::ExitWorker(1));
    let (mut copies, limit) = (Arc::strong_count(process), world.now() + MINUTE);
    while world.step(limit) {
        let before = std::mem::replace(&mut copies, Arc::strong_count(process));
        let made = copies.saturating_sub(before) as u64;
        assert!(made < CROWD / 3, "one turn copied {made} enrolled workers");
    }
    assert_ne!(world.residence(var), Residence::Live);
}

#[test]
fn a_node_lists_every_unheard_worker_a_page_at_a_time() {
    use tessel_wire::limits::UNHEARD_LISTED;
    use tessel_wire::worker::{Request, Response};

    let (world, count) = (&mut World::ready(2, 2, 0).unwrap(), UNHEARD_LISTED as u64 + 5);
    enrol_unheard(world, count, None);
    let worker = world.start_worker(ONE);
    world.run_for(MINUTE);
    let mut page = |first| match world.ask(worker, Request::Unheard(SessionId(first))).unwrap() {
        Response::Reclaiming(Some(it)) => Vec::from_iter(it.unheard.iter().map(|it| it.session.0)),
        other => panic!("{other:?}"),
    };
    assert_eq!([page(0), page(UNHEARD_LISTED as u64 + 1)].concat(), Vec::from_iter(1..=count));
}

#[test]
fn a_collection_lists_only_so_many_workers_in_one_turn() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    let process = enrol_unheard(world, CROWD, None);
    collect_beside(world, &process);

    world.condemn(MACHINE);
    let (mut left, limit) = (state(world).holders().len(), world.now() + PROMISED);
    while left > 1 {
        assert!(world.step(limit), "the workers stayed enrolled");
        let retired = std::mem::replace(&mut left, state(world).holders().len()).abs_diff(left);
        assert!(retired <= 2 * HOLDERS_AT_ONCE, "one turn retired {retired} workers");
    }
}

#[test]
fn a_sponsor_lists_only_so_many_workers_in_one_turn() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    let process = enrol_unheard(world, CROWD, Some(Sponsors([HostId(1), HostId(2)])));
    collect_beside(world, &process);
}

/// Host 2's garbage is listed for host 1, which goes through the validation's lists in one turn.
#[test]
fn a_validation_names_only_so_many_workers() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    enrol_unheard(world, 3 * HOLDERS_AT_ONCE as u64, None);
    make(world, 1, 2).unwrap();
    transact(world, 1, [Pass(0, A)]).unwrap();
    transact(world, 1, [Set(A), Discard(0)]).unwrap();
    let named = |packet: &Packet| match packet.collecting() {
        Some(reclaim::Request::Validate(_, missing)) if packet.to == ONE => missing.silent.len(),
        _ => 0,
    };
    hold_next(world, move |packet| named(packet) > 0);
    let named = named(&world.held()[0]);
    assert!(named <= HOLDERS_AT_ONCE, "one validation named {named} workers");
}

/// The workers are silent and sponsored, so host 1 keeps a horizon for each. Every message between the
/// two hosts is looked at, and the garbage is younger than all those horizons.
#[test]
fn no_message_of_a_collection_names_every_silent_worker() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    enrol_unheard(world, 3 * HOLDERS_AT_ONCE as u64, Some(Sponsors([HostId(1), HostId(2)])));
    let most = Rc::new(Cell::new(0));
    let noted = most.clone();
    world.hold(move |packet| {
        let PeerMessage::Reclaim(message) = &packet.message else { return false };
        let named = match (packet.collecting(), &message.body) {
            (Some(reclaim::Request::Validate(_, it) | reclaim::Request::Report(_, it)), _) => {
                it.session_count()
            }
            (_, Body::Reply(Some(reply))) if let reclaim::Reply::Examined(it) = &**reply => {
                it.enrolled.as_ref().map_or(0, |(page, _)| page.horizons.len())
            }
            _ => 0,
        };
        noted.set(noted.get().max(named));
        false
    });
    let garbage = [(); 2].map(|()| {
        let var = make(world, 1, 2).unwrap();
        transact(world, 1, [Pass(0, A)]).unwrap();
        transact(world, 1, [Set(A), Discard(0)]).unwrap();
        world.run_for(2 * MINUTE);
        var
    });
    assert_eq!(most.get(), HOLDERS_AT_ONCE);
    assert_eq!(world.residence(garbage[1]), Residence::Gone);
}

/// The story of `silent_are_revoked`, with enough later sessions for the dead worker's to be reported
/// ahead of the validation.
#[test]
fn every_silent_worker_is_reported() {
    needs(rules::EverySilentWorkerIsReported, 3, |world| {
        world.nodes().into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
        let process = Arc::<Process>::default();
        for node in [ONE, TWO, THREE] {
            for session in (0..2 * HOLDERS_AT_ONCE as u64).map(|it| SessionId(u64::MAX - it)) {
                let holder = Holder { session, connection: 1, node: ONE, process: process.clone() };
                world.tamper(node, HostId(1), Mutation::Holder(session, Some(holder)));
            }
            world.inflict(Fault::Restart(node, Comeback::Intact));
        }
        world.run_for(ms(5000));
        for (worker, node) in [ONE, TWO, THREE].into_iter().enumerate() {
            world.direct(worker, node);
            world.inflict(Fault::Disconnect(worker));
        }
        world.run_for(ms(5000));
        late_commits::outlive_silent_worker(world)?;
        world.condemn("");
        Ok(())
    });
}

/// A like story, in which host 3 has a deposed leader whose clock is too slow for it to notice. Messages are
/// lost, so that host 1's first question and its report reach that leader, and the validation the true one.
#[test]
fn reports_prove_lead() {
    use reclaim::Request::{Examine, Report};

    needs(rules::ReportsProveLead, 5, |world| {
        let (host, followers) = (HostId(3), vec![NodeId(4), NodeId(5)]);
        world.nodes().into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
        let process = Arc::<Process>::default();
        for node in world.map().hosts[&host].clone() {
            for session in (0..HOLDERS_AT_ONCE as u64).map(|it| SessionId(u64::MAX - it)) {
                let holder = Holder { session, connection: 1, node: ONE, process: process.clone() };
                world.tamper(node, host, Mutation::Holder(session, Some(holder)));
            }
        }
        for node in world.nodes() {
            world.inflict(Fault::Restart(node, Comeback::Intact));
        }
        world.run_for(MINUTE);
        let [keeper, doomed] = [ONE, TWO].map(|node| world.start_worker(node));
        // This renews the leader's bound on timestamps, so that a report gives it nothing to log.
        transact(world, keeper, [Read(VarId::root(host).at(0))])?;
        world.inflict(Fault::Skew(THREE, ms(0), 1));
        world.inflict(Fault::Cut(vec![THREE], followers.clone()));
        world.inflict(Fault::Cut(followers, vec![THREE]));
        let asks_three =
            |it: &Packet| it.to == THREE && (it.request().is_some() || it.collecting().is_some());
        world.hold(asks_three);
        world.run_for(ms(5000));

        make(world, doomed, 3)?;
        transact(world, doomed, [Discard(0)])?;
        plant(world, keeper, 3, A)?;
        transact(world, doomed, [Grab(A)])?;
        let is_slow = |it: &Packet| {
            it.from == TWO
                && matches!(
                    it.request(),
                    Some(Request::Commit(_) | Request::Prepare(_) | Request::QueryAndFence(_))
                )
        };
        let asks_gateway = |it: &Packet| is_request(it, Party::Gateway(TWO), |_| true);
        let is_from_one =
            |it: &Packet| matches!(&it.message, PeerMessage::Reclaim(it) if it.origin == ONE);
        world.hold(move |it| is_slow(it) || asks_gateway(it) && !is_from_one(it));
        world.call(doomed, [Pass(0, VarId::root(host).at(0))]);
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(doomed));
        world.run_for(2 * MINUTE);

        let slow = Vec::from_iter(std::mem::take(world.held()).into_iter().filter(is_slow));
        world.release();
        world.hold(move |it| match (it.collecting(), &it.message) {
            (Some(Examine((HostId(1), _), _)), _) => false,
            (Some(Report((HostId(1), _), _)), _) => it.to != THREE,
            (_, PeerMessage::Reclaim(reclaim::Message { body: Body::Reply(Some(reply)), .. })) => {
                it.from == THREE && **reply != reclaim::Reply::Done
            }
            _ => asks_three(it) || is_slow(it) || asks_gateway(it),
        });
        transact(world, keeper, [Set(A)])?;
        world.run_for(2 * MINUTE);
        *world.held() = slow;
        late_commits::deliver_slow_commit(world)?;
        world.condemn("");
        Ok(())
    });
}

/// Worker 1 adopts variables that host 1 lacks. The host hears of them from its gateway, or else from
/// a call.
#[test]
fn missing_variables_are_adopted_in_slices() {
    for is_by_call in [false, true] {
        let world = &mut World::ready(2, 2, 0).unwrap();
        let var = |serial| VarId { host: HostId(1), maker: 7, serial };
        let missing = Vec::from_iter((0..tessel_wire::limits::BATCH as u32).map(var));
        if is_by_call {
            world.hold(|it| matches!(it.collecting(), Some(reclaim::Request::Enrol(_))));
        }
        let _holds = world.adopt(1, &missing);
        let call = is_by_call.then(|| world.call(1, [Read(A)]));
        let (mut logged, limit) = (0, world.now() + ms(2000));
        while logged < missing.len() {
            assert!(world.step(limit), "only {logged} adoptions were logged");
            let unborn = state(world).unborn();
            let now = missing.partition_point(|&var| unborn.covering(var).is_some());
            let added = now - std::mem::replace(&mut logged, now);
            assert!(added <= missing.len() / 4, "one turn logged {added} adoptions");
        }
        world.run_for(ms(200));
        assert!(call.is_none_or(|call| world.history().calls[call].end.is_some()));
    }
}

/// A worker is paused while its node restarts. Its enrolment is not on the host's first page.
#[test]
fn every_enrolment_is_read() {
    let story = || {
        let world = &mut World::ready(2, 2, 0).unwrap();
        enrol_unheard(world, 3 * HOLDERS_AT_ONCE as u64, None);
        let var = make(world, 1, 1).unwrap();
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        world.run_for(PROMISED);
        world.residence(var)
    };
    assert_eq!(story(), Residence::Dormant);
    assert_eq!(rules::EveryEnrolmentIsRead.broken_in(story), Residence::Gone);
}

const ITEMS: u64 = 40_000;

/// Leaves worker 0 paused, with the only handle on a large bag of host 1. All its items refer to one
/// variable, but for the last, which refers to another on host 2. Returns the bag and those two.
fn abandon_large_bag(world: &mut World) -> [VarId; 3] {
    let [common, last] = [1, 2].map(|host| make(world, 0, host).unwrap());
    let bag = world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0];
    for _ in 0..ITEMS / 1000 {
        transact(world, 0, vec![Post(0, Items::Bag(bag)); 1000]).unwrap();
    }
    transact(world, 0, [Post(1, Items::Bag(bag)), Discard(0), Discard(1)]).unwrap();
    let name = VarId::root(HostId(1)).at(VarId::ROOT_LEN - 3);
    transact(world, 0, [Grab(name), Set(name)]).unwrap();
    report_drops(world, 0);
    world.inflict(Fault::PauseWorker(0));
    [bag, common, last]
}

#[test]
fn a_large_bag_goes_dormant_and_wakes_in_slices() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    let [_, common, _] = abandon_large_bag(world);
    let counts = |world: &World| {
        let counts = state(world).heap().references().counts(common);
        [counts.in_memory, counts.spilled]
    };
    let watch_until = |world: &mut World, end: [u64; 2]| {
        let limit = world.now() + PROMISED;
        while counts(world) != end {
            let before = counts(world);
            assert!(world.step(limit), "the counts stayed at {before:?}");
            let moved: u64 = counts(world).iter().zip(before).map(|(a, b)| a.abs_diff(b)).sum();
            assert!(moved <= ITEMS / 2, "the leader counted {moved} references in one turn");
        }
    };
    watch_until(world, [0, ITEMS]);
    world.inflict(Fault::ResumeWorker(0));
    watch_until(world, [ITEMS, 0]);
}

/// Host 2 asks for host 1's count of a variable that has left the dormant bag's references, and has
/// yet to join the live bag's.
#[test]
fn snapshots_wait_for_recounts() {
    let story = || {
        let world = &mut World::ready(2, 2, 0).unwrap();
        let [bag, _, last] = abandon_large_bag(world);
        world.run_for(PROMISED);
        assert_eq!(world.residence(bag), Residence::Dormant);
        hold_next(world, |packet| {
            let is_examine = |it: &_| matches!(it, reclaim::Request::Examine(..));
            is_request(packet, Party::Host(HostId(1)), is_examine)
        });
        world.inflict(Fault::ResumeWorker(0));
        world.call(0, [Len(Items::Bag(bag))]);
        let limit = world.now() + ms(1000);
        while state(world).heap().references().counts(last) != Default::default() {
            assert!(world.step(limit), "the count never lagged");
        }
        world.release();
        world.run_for(MINUTE);
        world.residence(last)
    };
    assert_eq!(story(), Residence::Live);
    assert_eq!(rules::SnapshotsWaitForRecounts.broken_in(story), Residence::Gone);
}

/// Only its sponsors know the worker with the last handle, and it is not on their first page.
#[test]
fn every_page_of_a_sponsor_is_read() {
    let hardware = Hardware { direct_enrolments: Some(0), ..Hardware::plain(6, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let process = Arc::<Process>::default();
    world.nodes().into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    for host in [3, 6].map(HostId) {
        for node in world.map().hosts[&host].clone() {
            for session in (1..=HOLDERS_AT_ONCE as u64).map(SessionId) {
                let holder = Holder { session, connection: 1, node: ONE, process: process.clone() };
                world.tamper(node, host, Mutation::Holder(session, Some(holder)));
            }
        }
    }
    (1..=6).for_each(|node| world.inflict(Fault::Restart(NodeId(node), Comeback::Intact)));
    world.run_for(ms(5000));
    let [maker, keeper] = [ONE, THREE].map(|node| world.start_worker(node));
    let var = make(world, maker, 1).unwrap();
    world.send_handles(maker, keeper);
    world.run_for(ms(5000));
    world.inflict(Fault::ExitWorker(maker));
    world.run_for(MINUTE);
    assert!(!state(world).sponsors().is_empty());
    assert_eq!(world.residence(var), Residence::Live);
    world.inflict(Fault::ExitWorker(keeper));
    world.run_for(2 * MINUTE);
    assert_eq!(world.residence(var), Residence::Gone);
}

#[test]
fn a_replica_that_is_sent_a_large_dormant_bag_counts_it_in_slices() {
    let hardware = Hardware { log_limit: 20, ..Hardware::plain(3, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let [bag, common, _] = abandon_large_bag(world);
    world.run_for(2 * MINUTE);
    assert_eq!(world.residence(bag), Residence::Dormant);
    world.inflict(Fault::Kill(THREE));
    world.inflict(Fault::Restart(THREE, Comeback::Empty));
    let spilled = |world: &World| {
        let state = world.node(THREE).and_then(|node| node.state(HostId(1)));
        state.map_or(0, |it| it.state().heap().references().counts(common).spilled)
    };
    let (mut counted, limit) = (0, world.now() + MINUTE);
    while counted < ITEMS {
        assert!(world.step(limit), "the replica was not rebuilt");
        let added = std::mem::replace(&mut counted, spilled(world)).abs_diff(counted);
        assert!(added <= ITEMS / 2, "the replica counted {added} references in one turn");
    }
}

/// The bag goes dormant, wakes and is deleted, and each time a replica fails in mid-recount.
fn interrupt_recounts(interrupt: fn(&mut World, NodeId)) {
    let hardware = Hardware { log_limit: 20, ..Hardware::plain(3, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let vars @ [bag, common, _] = abandon_large_bag(world);
    let heap =
        |world: &World, node| Some(world.node(node)?.state(HostId(1))?.state().heap().clone());
    let expect = |world: &mut World, residence: Residence, counts: [u64; 2]| {
        let is_recounting = |world: &World, node| heap(world, node).unwrap().is_recounting();
        let limit = world.now() + PROMISED;
        while !world.leader(HostId(1)).is_some_and(|node| is_recounting(world, node)) {
            assert!(world.step(limit), "no recount began");
        }
        interrupt(world, world.leader(HostId(1)).unwrap());
        world.run_for(2 * MINUTE);
        assert_eq!(vars.map(|var| world.residence(var)), [residence; 3]);
        for node in world.nodes() {
            let found = heap(world, node).unwrap().references().counts(common);
            assert_eq!([found.in_memory, found.spilled], counts, "at node {node}");
        }
    };
    expect(world, Residence::Dormant, [0, ITEMS]);
    world.inflict(Fault::ResumeWorker(0));
    world.call(0, [Len(Items::Bag(bag))]);
    expect(world, Residence::Live, [ITEMS, 0]);
    world.inflict(Fault::ExitWorker(0));
    expect(world, Residence::Gone, [0, 0]);
    assert_eq!(world.diverged(), None);
}

#[test]
fn a_recount_survives_a_lost_lead_and_a_restart() {
    interrupt_recounts(|world, leader| {
        world.inflict(Fault::Isolate(leader));
        world.inflict_after(ms(2000), Fault::Heal);
    });
    interrupt_recounts(|world, leader| {
        world.run_for(ms(1));
        world.inflict(Fault::Kill(leader));
        world.inflict(Fault::Restart(leader, Comeback::Intact));
    });
    interrupt_recounts(|world, leader| {
        let other = NodeId(leader.0 % 3 + 1);
        world.inflict(Fault::Kill(other));
        world.inflict(Fault::Restart(other, Comeback::Empty));
    });
}
