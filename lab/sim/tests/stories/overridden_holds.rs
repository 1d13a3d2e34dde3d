//! An override that loses a worker's enrolments frees nothing that the worker holds.
//!
//! Host 2 goes back. Its replicas are on nodes 2, 3 and 4, and the worker uses node 6.

use std::future::pending;

use tessel_sim::{Hardware, Order, rules};
use tessel_wire::reclaim::{self, Residence};
use tessel_wire::{Format, Value, worker};
use tessel_worker::{Hold, Tx};

use super::jobs::transact_as;
use super::overrides::{give_override, roll_back};
use super::*;

const GATEWAY: NodeId = NodeId(6);
const NAME: Key = B.var.at(1);
const MINUTES: Duration = Duration::from_secs(150);

struct Story {
    world: World,
    var: VarId,
    worker: usize,
    holds: Vec<Hold>,
    gone: NodeId,
}

fn make_named(world: &mut World) -> VarId {
    transact_as(world, 4, async move |tx| {
        let var = tx.create(B.host(), Shape::One(Content::Count(0)))?;
        tx.write(NAME, Value::new(b"", vec![var])).map(|()| var)
    })
}

impl Story {
    /// A new worker gets a handle and then `goes_on`, all in the entries that are lost. The host now waits for the override.
    fn on(hardware: Hardware, goes_on: impl FnOnce(&mut World, usize)) -> Self {
        let mut world = World::ready_on(hardware, 0).unwrap();
        world.expect_spreads();
        let var = make_named(&mut world);
        let (mut worker, mut holds) = Default::default();
        let gone = roll_back(&mut world, B.host(), |world| {
            worker = world.start_worker(GATEWAY);
            world.keep_in_place(worker);
            holds = world.adopt(worker, &[var]);
            world.run_for(ms(100));
            goes_on(world, worker);
            world.run_for(ms(100));
        });
        Self { world, var, worker, holds, gone }
    }

    fn new(goes_on: impl FnOnce(&mut World, usize)) -> Self {
        Self::on(Hardware::plain(7, 7), goes_on)
    }

    fn give_override(&mut self) {
        give_override(&mut self.world, self.gone);
        self.world.inflict(Fault::Order(Order::GoneAnyway(self.gone)));
    }

    fn unname_and_wait(&mut self) -> bool {
        transact_as(&mut self.world, 4, async |tx| tx.write(NAME, Value::default()));
        self.is_kept_for_minutes()
    }

    fn is_kept_for_minutes(&mut self) -> bool {
        self.world.run_for(MINUTES);
        self.world.residence(self.var) != Residence::Gone
    }

    fn survives(mut self) -> bool {
        self.give_override();
        self.unname_and_wait()
    }
}

fn park(world: &mut World, worker: usize) {
    world.spawn(worker, async |context| {
        let body = async |tx: &Tx| tx.read(B).await.and(Err::<(), _>(tx.retry()));
        _ = context.worker.atomically(body, pending()).await;
    });
}

fn keep_busy(world: &mut World, worker: usize) {
    world.spawn(worker, async |context| {
        loop {
            let body = async |tx: &Tx| tx.write(B.var.at(2), b"busy"[..].into());
            _ = context.worker.atomically(body, pending()).await;
            context.sleep(ms(20_000)).await;
        }
    });
}

fn pause(world: &mut World, worker: usize) {
    world.inflict(Fault::PauseWorker(worker));
}

fn pause_and_disconnect(world: &mut World, worker: usize) {
    pause(world, worker);
    world.inflict(Fault::Disconnect(worker));
}

fn is_enrolment(packet: &Packet) -> bool {
    matches!(packet.collecting(), Some(reclaim::Request::Enrol(_)))
}

#[test]
fn a_worker_keeps_its_variable_whether_it_is_idle_parked_busy_or_paused() {
    for goes_on in [|_: &mut World, _| {}, park, keep_busy, pause, pause_and_disconnect] {
        assert!(Story::new(goes_on).survives());
        assert!(!rules::OverridesReenrol.broken_in(|| Story::new(goes_on).survives()));
    }
}

#[test]
fn so_does_a_disconnected_worker_through_a_long_outage() {
    let story = || {
        let mut story = Story::new(pause_and_disconnect);
        story.world.run_for(story.world.pace().expiry() * 3 / 2);
        story.survives()
    };
    assert!(story());
    assert!(!rules::HoldsOutlastOutages.broken_in(story));
}

#[test]
fn nothing_older_is_deleted_until_a_slow_gateway_has_enrolled_its_workers() {
    let story = || {
        let mut story = Story::new(|_, _| {});
        story.world.hold(is_enrolment);
        story.give_override();
        let is_kept = story.unname_and_wait();
        story.world.release();
        story.holds.clear();
        [is_kept, story.is_kept_for_minutes()]
    };
    assert_eq!(story(), [true, false]);
    assert_eq!(rules::DeletionsAwaitReenrolment.broken_in(story), [false; 2]);
}

#[test]
fn garbage_waits_for_no_absent_node_once_all_have_enrolled_their_workers() {
    let mut story = Story::new(|_, _| {});
    story.give_override();
    assert!(story.unname_and_wait());
    story.world.inflict(Fault::ExitWorker(story.worker));
    story.world.run_for(ms(100));
    // The host's next leader has only its log to go by.
    let leader = story.world.leader(B.host()).unwrap();
    story.world.inflict(Fault::Kill(leader));
    story.world.inflict(Fault::Restart(leader, Comeback::Intact));
    story.world.hold(|it| matches!(it.collecting(), Some(reclaim::Request::Reenrolled(_))));
    assert!(!story.is_kept_for_minutes());
    assert!(story.world.held().is_empty());
}

/// A node of the last release enrols no one again, and could not read the question.
#[test]
fn older_garbage_stays_until_an_upgrade_is_finalised() {
    let hardware = Hardware { format: Format::OLDEST, ..Hardware::plain(7, 7) };
    let mut story = Story::on(hardware, |_, _| {});
    story.world.hold(|it| matches!(it.collecting(), Some(reclaim::Request::Reenrolled(_))));
    story.give_override();
    story.holds.clear();
    assert!(story.unname_and_wait() && story.world.held().is_empty());
    story.world.release();
    for _ in 0..2 {
        story.world.inflict(Fault::Order(Order::Finalise));
        story.world.run_for(ms(1000));
    }
    assert!(!story.is_kept_for_minutes());
}

/// A variable of host 6 was stored at host 2, where the worker read its handle. Host 6 takes its snapshot for a collection before
/// the override, and host 2 takes its own afterwards.
#[test]
fn a_collection_that_began_before_the_override_deletes_nothing() {
    let story = || {
        let world = &mut World::ready(7, 7, 0).unwrap();
        let (host, name) = (HostId(6), VarId::root(HostId(6)).at(1));
        let var = transact_as(world, 4, async move |tx| {
            let var = tx.create(host, Shape::One(Content::Count(0)))?;
            tx.write(NAME, Value::new(b"", vec![var]))?;
            tx.write(name, Value::new(b"", vec![var])).map(|()| var)
        });
        world.run_for(MINUTES);
        let worker = world.start_worker(NodeId(5));
        let is_question = move |it: &Packet| matches!(it.collecting(), Some(reclaim::Request::Examine((of, _), _)) if *of == host);
        let mut hold = None;
        let gone = roll_back(world, B.host(), |world| {
            let read = async move |tx: &Tx| Ok(tx.worker().hold(tx.read(NAME).await?.refs()[0]));
            hold = Some(transact_as(world, worker, read));
        });
        world.hold(is_question);
        transact_as(world, 4, async move |tx| tx.write(name, Value::default()));
        let limit = world.now() + MINUTES;
        while world.held().is_empty() {
            assert!(world.step(limit), "no collection began");
        }
        world.hold(is_enrolment);
        world.tell_nodes(&worker::Request::Override { host: B.host(), gone });
        transact_as(world, 4, async |tx| tx.write(NAME, Value::default()));
        for _ in 0..2000 {
            let questions = Vec::from_iter(world.held().extract_if(.., |it| is_question(it)));
            questions.into_iter().for_each(|packet| world.pass(packet));
            world.run_for(ms(10));
        }
        world.residence(var) != Residence::Gone
    };
    assert!(story());
    assert!(!rules::OverridesSpoilCollections.broken_in(story));
}

/// The worker's first sponsor is host 2, which forgets it. Host 7 lists only the sponsors, and collects while the gateway is slow.
#[test]
fn a_host_lists_sponsors_until_their_workers_have_been_enrolled_again() {
    const SHELF: Key = VarId::root(HostId(7)).at(1);
    let shelve = |world: &mut World| {
        transact_as(world, 4, async |tx| {
            let var = tx.create(SHELF.host(), Shape::One(Content::Count(0)))?;
            tx.write(SHELF, Value::new(b"", vec![var])).map(|()| var)
        })
    };
    let grab = async |tx: &Tx| Ok(tx.worker().hold(tx.read(SHELF).await?.refs()[0]));
    let clear = async |tx: &Tx| tx.write(SHELF, Value::default());
    let story = || {
        let hardware = Hardware { direct_enrolments: Some(0), ..Hardware::plain(7, 7) };
        let mut world = World::ready_on(hardware, 0).unwrap();
        world.expect_spreads();
        let first = make_named(&mut world);
        shelve(&mut world);
        let mut worker = 0;
        let gone = roll_back(&mut world, B.host(), |world| {
            worker = world.start_worker(NodeId(2));
            world.keep_in_place(worker);
            let _holds = world.adopt(worker, &[first]);
            world.run_for(ms(100));
            world.direct(worker, GATEWAY);
            world.inflict(Fault::Disconnect(worker));
            transact_as(world, worker, async |tx| tx.read(NAME).await);
            world.run_for(ms(2000));
            transact_as(world, worker, grab);
        });
        let mut story = Story { world, var: first, worker, holds: Vec::new(), gone };
        story.world.hold(|it| it.from == GATEWAY && is_enrolment(it));
        story.give_override();
        transact_as(&mut story.world, 4, clear);
        story.world.run_for(MINUTES);
        story.world.release();
        story.world.run_for(MINUTES);
        story.var = shelve(&mut story.world);
        story.holds.push(transact_as(&mut story.world, worker, grab));
        transact_as(&mut story.world, 4, clear);
        let is_kept = story.is_kept_for_minutes();
        story.holds.clear();
        [is_kept, story.is_kept_for_minutes()]
    };
    assert_eq!(story(), [true, false]);
    assert_eq!(rules::VacanciesAwaitReenrolment.broken_in(story), [false; 2]);
}

/// No surviving disk or memory knows of such a worker.
#[test]
#[should_panic(expected = "a paused worker's variable was deleted")]
fn known_issue_a_paused_worker_keeps_its_variable_though_its_node_has_restarted_too() {
    let mut story = Story::new(pause);
    story.world.inflict(Fault::Kill(GATEWAY));
    story.world.inflict(Fault::Restart(GATEWAY, Comeback::Intact));
    assert!(story.survives(), "a paused worker's variable was deleted");
}

/// The node that the worker left never hears its goodbye, and asks to enrol the closed connection again.
#[test]
fn an_override_enrols_no_worker_that_has_said_goodbye() {
    let story = |moves: bool| {
        let mut world = World::ready(7, 7, 0).unwrap();
        world.expect_spreads();
        let var = make_named(&mut world);
        let worker = world.start_worker_on("no node".into(), GATEWAY);
        let holds = world.adopt(worker, &[var]);
        world.run_for(ms(100));
        if moves {
            world.direct(worker, NodeId(3));
            world.inflict(Fault::Disconnect(worker));
            world.run_for(ms(2000));
        }
        world.inflict(Fault::ExitWorker(worker));
        let gone = roll_back(&mut world, B.host(), |_| {});
        Story { world, var, worker, holds, gone }.survives()
    };
    assert!(!story(false));
    assert!(!story(true), "a worker that had said goodbye kept a variable");
    assert!(rules::MoversGoodbyesAreKept.broken_in(|| story(true)));
}
