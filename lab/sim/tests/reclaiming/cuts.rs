//! What a cut keeps from being reclaimed, and for how long.

use tessel_base::Pace;
use tessel_sim::deferred::Deferred;
use tessel_sim::history::End;
use tessel_sim::{Order, Packet};
use tessel_wire::{Query, Shape, Standing, host};
use tessel_worker::{Items, Store};

use crate::*;

/// Starts a slow call of worker 2, and returns once its rerun has begun on a cut. Two minutes later
/// that takes a handle from `A`, which has been overwritten since the cut.
fn grab_from_a_cut(world: &mut World) -> Verdict<usize> {
    plant(world, 0, 2, A)?;
    let call = world.call(2, [Read(B), Sleep(2 * MINUTE), Grab(A)]);
    world.run_for(ms(100));
    transact(world, 0, [Set(B)])?;
    world.run_for(2 * MINUTE);
    assert!(world.history().calls[call].attempts[1].is_on_cut);
    transact(world, 0, [Set(A)]).map(|()| call)
}

#[test]
fn images_keep_references() {
    needs(rules::ImagesKeepReferences, 3, |world| {
        let call = grab_from_a_cut(world)?;
        world.run_for(2 * MINUTE + PROMISED);
        assert_eq!(world.history().calls[call].attempts.len(), 2);
        transact(world, 2, [Visit(0)])
    });
}

fn depose_first_leader(world: &mut World) {
    world.hold(|packet| {
        matches!(packet.message, PeerMessage::Replica(HostId(1), _))
            && [packet.from, packet.to].contains(&ONE)
    });
}

fn change_leader_for_a_while(world: &mut World) {
    depose_first_leader(world);
    world.run_for(MINUTE * 3 / 2);
    world.release();
    world.run_for(4 * MINUTE);
}

#[test]
fn they_do_so_under_another_leader() {
    holds(3, |world| grab_from_a_cut(world).map(|_| change_leader_for_a_while(world)));
}

/// The rerun takes its handle at once. Host 1's next leader hears nothing of the image, and lets the variable go.
#[test]
fn reruns_adopt_from_cuts() {
    needs(rules::RerunsAdoptFromCuts, 3, |world| {
        let call = world.call(2, [Read(B), Grab(A), Sleep(2 * MINUTE)]);
        world.run_for(ms(100));
        plant(world, 0, 2, A)?;
        transact(world, 0, [Set(B)])?;
        world.run_for(2 * MINUTE);
        assert!(world.history().calls[call].attempts[1].is_on_cut);
        transact(world, 0, [Set(A)])?;
        world.hold(is_renewal);
        change_leader_for_a_while(world);
        Ok(())
    });
}

#[test]
fn a_snapshot_keeps_what_it_refers_to_until_its_reader_ends_or_dies() {
    for dies in [false, true] {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let var = plant(world, 0, 2, A).unwrap();
        let call = world.snapshot(2, [Sleep(2 * MINUTE), Trace(A)]);
        world.run_for(ms(100));
        transact(world, 0, [Set(A)]).unwrap();
        let cycle = litter(world, 0, [1, 2]).unwrap();
        world.run_for(MINUTE * 19 / 10);
        assert_eq!(
            [var, cycle[0]].map(|it| world.residence(it)),
            [Residence::Live, Residence::Gone]
        );
        if dies {
            world.inflict(Fault::KillWorker(2));
        }
        world.run_for(2 * MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        assert_eq!(matches!(world.history().calls[call].end, Some((_, End::Done))), !dies);
    }
}

#[test]
fn a_snapshot_reads_a_dormant_variable_off_the_event_loop_and_leaves_it_dormant() {
    holds(3, |world| {
        let var = make(world, 0, 2)?;
        world.inflict(Fault::PauseWorker(0));
        world.run_for(PROMISED);
        let call = world.snapshot(2, [Read(var.head())]);
        world.run_for(ms(500));
        assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
        assert_eq!((world.residence(var), world.dormant_stalls()), (Residence::Dormant, 0));
        Ok(())
    });
}

/// The reader is paused as soon as its read has returned, and until its snapshot has lapsed.
#[test]
fn a_handle_from_a_snapshot_is_safe_once_its_read_returns() {
    for scans in [false, true] {
        let story = || {
            let world = &mut World::ready(3, 3, 0).unwrap();
            let (var, is_sure) = (plant(world, 0, 2, A).unwrap(), Rc::new(Cell::new(None)));
            let told = is_sure.clone();
            world.spawn(2, async move |context| {
                let snapshot = context.worker.snapshot(MINUTE).await.unwrap();
                match scans {
                    true => drop(snapshot.tx().scan(A).await.unwrap()),
                    false => drop(snapshot.tx().read(A).await.unwrap()),
                }
                told.set(Some(context.worker.is_sure_of(var)));
                context.sleep(60 * MINUTE).await;
            });
            world.run_until("the read", |_| is_sure.get().is_some()).unwrap();
            world.inflict(Fault::PauseWorker(2));
            world.inflict(Fault::Disconnect(2));
            transact(world, 0, [Set(A)]).unwrap();
            world.run_for(2 * PROMISED);
            (is_sure.get(), world.residence(var))
        };
        assert_eq!(story(), (Some(true), Residence::Dormant));
        assert_eq!(
            rules::SnapshotsAdoptAsTheyRead.broken_in(story),
            (Some(false), Residence::Gone)
        );
    }
}

/// At the cut, host 2 has given up the item, and host 1 has yet to hear what it is to store.
#[test]
fn a_snapshot_keeps_the_item_that_a_deferred_take_was_passing_to_another_host() {
    let story = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let bag = Items::Bag(world.create(0, [Create(HostId(2), Shape::Bag)]).unwrap()[0]);
        let var = make(world, 0, 3).unwrap();
        transact(world, 0, [Post(0, bag), Discard(0)]).unwrap();
        world.hold(|it| it.to == ONE && it.request().is_some_and(is_decision));
        transact(world, 1, [Later(Deferred::Take(vec![bag], vec![Store::Cell(A)]))]).unwrap();
        world.snapshot(2, [Sleep(4 * MINUTE), Trace(A)]);
        world.run_for(ms(60));
        assert!(!world.held().is_empty());
        world.release();
        transact(world, 1, [Set(A), Discard(0)]).unwrap();
        world.run_for(3 * MINUTE);
        world.residence(var)
    };
    assert_eq!(
        [story(), rules::ImagesKeepResults.broken_in(story)],
        [Residence::Live, Residence::Gone]
    );
}

fn is_decision(request: &host::Request) -> bool {
    matches!(request, host::Request::Decide(..) | host::Request::DecideWith(..))
}

fn is_renewal(packet: &Packet) -> bool {
    matches!(packet.request(), Some(host::Request::Query(_, query)) if matches!(**query, Query::Export(..)))
}

/// Only a snapshot of `reader` refers to a variable, and takes `step` after two minutes. For most of that time,
/// another node leads the host. Returns where the variable was then, and whether the snapshot succeeded.
fn snapshot_under_another_leader(
    reader: usize,
    step: Step,
    depose: fn(&mut World),
) -> (Residence, bool) {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let writer = (reader + 1) % 3;
    let var = plant(world, writer, 2, A).unwrap();
    let call = world.snapshot(reader, [Sleep(2 * MINUTE), step]);
    world.run_for(ms(100));
    transact(world, writer, [Set(A)]).unwrap();
    depose(world);
    world.run_for(MINUTE * 3 / 2);
    let residence = world.residence(var);
    world.release();
    world.inflict(Fault::Heal);
    world.run_for(2 * MINUTE);
    assert_eq!(world.residence(var), Residence::Gone);
    (residence, matches!(world.history().calls[call].end, Some((_, End::Done))))
}

#[test]
fn a_snapshot_keeps_what_it_refers_to_under_another_leader() {
    let story = || snapshot_under_another_leader(2, Trace(A), depose_first_leader);
    assert!(matches!(story(), (Residence::Live | Residence::Dormant, true)));
    assert_eq!(rules::LaterLeadersKeepForImages.broken_in(story), (Residence::Gone, true));
}

/// Two snapshots are open when the leader changes. One variable was made between them, and one after both.
#[test]
fn another_leader_keeps_only_what_is_older_than_the_last_snapshot() {
    let story = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        world.snapshot(2, [Read(B), Sleep(2 * PROMISED)]);
        world.run_for(ms(100));
        let seen = plant(world, 0, 1, A).unwrap();
        world.snapshot(2, [Read(B), Sleep(2 * PROMISED)]);
        world.run_for(ms(100));
        let unseen = make(world, 1, 1).unwrap();
        transact(world, 1, [Set(A), Discard(0)]).unwrap();
        depose_first_leader(world);
        world.run_for(MINUTE * 3 / 2);
        [seen, unseen].map(|var| world.residence(var) == Residence::Gone)
    };
    assert_eq!(story(), [false, true]);
    assert_eq!(rules::CutsRaiseTheirHorizon.broken_in(story), [true, true]);
}

#[test]
#[should_panic(expected = "no image refers to it")]
fn known_issue_another_leader_keeps_no_older_garbage_for_a_snapshot() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let unseen = make(world, 1, 1).unwrap();
    world.snapshot(2, [Read(B), Sleep(2 * PROMISED)]);
    world.run_for(ms(100));
    transact(world, 1, [Discard(0)]).unwrap();
    depose_first_leader(world);
    world.run_for(PROMISED);
    assert_eq!(world.residence(unseen), Residence::Gone, "no image refers to it");
}

#[test]
fn one_whose_nodes_cannot_reach_that_leader_fails_instead_of_giving_a_dead_handle() {
    let story = || snapshot_under_another_leader(0, Read(A), |it| it.inflict(Fault::Isolate(ONE)));
    assert_eq!(story(), (Residence::Gone, false));
    assert_eq!(rules::ReferencesNeedCover.broken_in(story), (Residence::Gone, true));
}

/// An image outlives its dead reader by a lease, and a cover its last renewal by another.
#[test]
fn a_cover_is_not_renewed_to_outlast_the_image_of_a_dead_reader() {
    holds(4, |world| {
        world.snapshot(2, [Read(A), Sleep(2 * MINUTE)]);
        world.run_for(ms(100));
        world.inflict(Fault::Order(Order::Stand(ONE, Standing::Drained)));
        let renewals = Rc::new(Cell::new(0));
        let count = renewals.clone();
        world.hold(move |packet| {
            count.update(|it| it + u32::from(packet.from == ONE && is_renewal(packet)));
            false
        });
        world.run_for(MINUTE);
        world.inflict(Fault::KillWorker(2));
        world.run_for(Pace::default().snapshot_lease() / 2);
        assert!(renewals.take() > 0);
        world.run_for(MINUTE);
        assert_eq!(renewals.get(), 0);
        Ok(())
    });
}
