//! The feed of changes. Worker `i` starts on node `i + 1`, and hosts are led by their homes.

use std::cell::RefCell;
use std::rc::Rc;

use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::{Comeback, Fault, FeedAudit, Order, World, ms, rules};
use tessel_wire::feed::{self, Consumer, Edit, Found, Lapse, Position, Terms, Want};
use tessel_wire::host::Request;
use tessel_wire::log::Mutation;
use tessel_wire::worker::{self, Response};
use tessel_wire::{Answer, HostId, Key, NodeId, Priority, Query, Timestamp, VarId};
use tessel_worker::Error;

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);

fn subscribe(world: &mut World, terms: Terms) -> Result<Position, Error> {
    let result = Rc::new(RefCell::new(None));
    let slot = result.clone();
    world.spawn(0, async move |it| _ = slot.replace(Some(it.worker.subscribe("it", terms).await)));
    world.run_until("an answer", |_| result.borrow().is_some()).unwrap();
    result.take().unwrap()
}

/// A lone node, with the consumer "it" as format 0.3 stored that: with no record of what it was given.
fn with_old_consumer() -> World {
    let mut world = World::ready(1, 1, 0).unwrap();
    let terms = Terms { keep_bytes: u64::MAX, is_temporary: false };
    let consumer = Consumer { done: Timestamp::NEVER, terms, lapse: None };
    world.inflict(Fault::Kill(NodeId(1)));
    for host in [HostId::DIRECTORY, A.host()] {
        let edit = Edit::Consumer(("it".into(), Some(consumer)).into());
        world.tamper(NodeId(1), host, Mutation::Feed(edit));
    }
    world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
    world.run_for(ms(5000));
    world
}

/// For all the replicas together, how many have a consumer, and the size of their backlogs.
fn kept(world: &World) -> (usize, u64) {
    let replicas =
        world.map().hosts.iter().flat_map(|(&host, nodes)| nodes.iter().map(move |&it| (host, it)));
    let backlogs =
        replicas.filter_map(|(host, node)| Some(world.node(node)?.state(host)?.state().backlog()));
    backlogs.fold((0, 0), |sum, it| (sum.0 + usize::from(it.is_recording()), sum.1 + it.bytes()))
}

#[test]
fn a_new_host_commits_nothing_until_it_knows_the_consumers() {
    let story = |seed| -> Verdict {
        let (mut world, audit) = (World::ready(3, 3, seed)?, FeedAudit::default());
        audit.keep_running(&mut world, 0, seed);
        world.run_until("the consumer to begin", |_| audit.has_begun())?;
        audit.back_up(&mut world).expect("nothing has failed");
        world.hold(|packet| {
            let Some(Request::Query(_, query)) = packet.request() else { return false };
            packet.from == NodeId(4) && matches!(**query, Query::Feed(_))
        });
        world.inflict(Fault::Order(Order::Join));
        world.run_until("the new host to be led", |it| {
            it.map().hosts.len() == 5 && it.leader(HostId(4)).is_some()
        })?;
        world.call(1, [Set(VarId::root(HostId(4)).at(0))]);
        world.run_for(ms(300));
        world.release();
        world.settle()?;
        audit.judge(&mut world)?;
        world.judge(Fences::MayStay)
    };
    for seed in 0..8 {
        story(seed).unwrap_or_else(|it| panic!("{seed}: {it}"));
    }
    let broken =
        (0..8).filter_map(|seed| rules::NewHostsAwaitIntroduction.broken_in(|| story(seed)).err());
    assert!(broken.filter(|it| it.promise == Promise::Saved).count() > 0);
}

#[test]
fn a_host_that_joins_during_a_subscription_gives_its_start() {
    let (mut world, audit) = (World::ready(3, 3, 0).unwrap(), FeedAudit::default());
    world.hold(|packet| {
        let Some(Request::Query(_, query)) = packet.request() else { return false };
        packet.to == NodeId(3) && matches!(**query, Query::Feed(_))
    });
    audit.keep_running(&mut world, 0, 0);
    world.run_for(ms(10));
    world.inflict(Fault::Order(Order::Join));
    let is_born = |it: &World| it.node(NodeId(4))?.state(HostId(4))?.state().born();
    world
        .run_until("the new host", |it| it.map().hosts.len() == 5 && is_born(it).is_some())
        .unwrap();
    assert!(!audit.has_begun());
    world.inflict(Fault::Skew(NodeId(3), ms(60_000), 1000));
    world.complete(2, [Set(VarId::root(HostId(3)).at(0))]).unwrap();
    world.release();
    world.settle().unwrap();
    audit.judge(&mut world).unwrap();
}

#[test]
fn a_consumer_that_is_left_behind_delays_no_writer_and_soon_costs_nothing() {
    for (keep_bytes, is_temporary) in [(20_000, false), (u64::MAX, true)] {
        let mut world = World::ready(3, 3, 0).unwrap();
        world.complete(1, [Set(A), Set(B)]).unwrap();
        assert_eq!(kept(&world), (0, 0));
        subscribe(&mut world, Terms { keep_bytes, is_temporary }).unwrap();
        world.complete(1, [Set(A), Set(B)]).unwrap();
        world.run_for(ms(500));
        assert!(matches!(kept(&world), (12, 1..)));
        world.repeat(1, [Set(A), Set(B)], ms(1000));
        world.run_for(ms(62_000));
        // The two hosts that had no changes have no reason to drop a lasting consumer.
        assert_eq!(kept(&world), (if is_temporary { 0 } else { 6 }, 0));
        assert!(world.history().calls.iter().all(|call| call.ended() - call.began < ms(50)));
        world.judge(Fences::MayStay).unwrap();
    }
}

fn ask(world: &mut World, host: HostId, at: Timestamp, want: Want) -> feed::Reply {
    let queries = vec![(host, Query::Feed(feed::Request { at, want }.into()))];
    let request = worker::Request::Query { priority: Priority::default(), attempt: 1, queries };
    let Ok(Response::Answers(mut answers)) = world.ask(0, request) else {
        panic!("it was refused")
    };
    let Some(Answer::Feed(reply)) = answers.pop() else { panic!("it is not about the feed") };
    *reply
}

/// A client of release 0.4 can ask so.
#[test]
fn a_reader_that_asks_for_trimmed_entries_is_told_that_it_is_lost() {
    let mut world = World::ready(3, 3, 0).unwrap();
    let start = subscribe(&mut world, Terms { keep_bytes: u64::MAX, is_temporary: false }).unwrap();
    let read =
        |done, from| Want::ReadOn { name: "it".into(), done, from, vars: None, reached: done };
    let Found::Page(first) = ask(&mut world, A.host(), start.stamp, read(start.stamp, None)).found
    else {
        panic!("there is no page")
    };
    world.complete(1, [Set(A)]).unwrap();
    world.complete(1, [Set(A)]).unwrap();
    let done = ask(&mut world, A.host(), start.stamp, read(start.stamp, None)).clock;
    ask(&mut world, A.host(), done, Want::Keep("it".into(), done));
    world.run_for(ms(500));
    let found = ask(&mut world, A.host(), done, read(done, Some(first.next))).found;
    assert_eq!(found, Found::Lapsed(Lapse::Passed(A.host())));
}

#[test]
fn a_consumer_outlasts_its_worker_but_not_an_override() {
    let mut world = World::ready(3, 3, 0).unwrap();
    subscribe(&mut world, Terms { keep_bytes: u64::MAX, is_temporary: false }).unwrap();
    world.complete(0, [Set(A), Set(B)]).unwrap();
    world.inflict(Fault::ExitWorker(0));
    world.run_for(ms(2000));
    assert_eq!(kept(&world).0, 12);
    // An override can cost something only at a replica that is waiting.
    [NodeId(3), NodeId(1)].into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
    world.run_for(ms(500));
    assert_ne!(kept(&world), (0, 0));
    world.inflict(Fault::Override(NodeId(1), NodeId(3)));
    world.run_for(ms(2000));
    assert_eq!(kept(&world), (0, 0));
}

/// The consumer does not read until the node's folder has been copied.
#[test]
fn a_consumer_from_format_0_3_does_not_go_on_from_a_lost_history() {
    let (mut world, start) = (with_old_consumer(), Position::after(Timestamp::NEVER));
    let (is_reading, last) = (Rc::new(RefCell::new(false)), Rc::new(RefCell::new(Ok(()))));
    let (may_read, told) = (is_reading.clone(), last.clone());
    world.spawn(0, async move |context| {
        let mut follower = context.worker.follow("it", None, start);
        loop {
            if *may_read.borrow() {
                _ = told.replace(follower.poll(start).await.map(drop));
            }
            context.sleep(ms(20)).await;
        }
    });
    let write_and_read = |world: &mut World| {
        world.complete(0, [Set(A)]).unwrap();
        is_reading.replace(true);
        world.run_for(ms(200));
        is_reading.replace(false);
        last.borrow().clone()
    };
    world.inflict(Fault::BackUp(NodeId(1)));
    write_and_read(&mut world).unwrap();
    world.inflict(Fault::Kill(NodeId(1)));
    world.inflict(Fault::Restart(NodeId(1), Comeback::OldAnyway));
    world.run_for(ms(5000));
    let read = write_and_read(&mut world);
    assert!(matches!(read, Err(Error::Feed(Lapse::NeverGiven(_)))), "{read:?}");
}

/// The host may have been put back from a folder from before finalising, and so have lost that position.
#[test]
fn another_consumers_reads_do_not_vouch_for_one_that_has_not_read_since_finalising() {
    let (mut world, terms) =
        (with_old_consumer(), Terms { keep_bytes: u64::MAX, is_temporary: false });
    world.complete(0, [Set(A)]).unwrap();
    let checked = Rc::new(RefCell::new(None));
    let told = checked.clone();
    world.spawn(0, async move |context| {
        let later = context.worker.subscribe("another", terms).await.unwrap();
        told.replace(Some(context.worker.check_position("it", later).await));
    });
    world.run_until("an answer", |_| checked.borrow().is_some()).unwrap();
    assert!(matches!(checked.take(), Some(Err(Error::Feed(Lapse::NeverGiven(_))))));
}
