//! Tables free their emptied elements, and no reader or parked call is misled by that.

use std::time::Duration;

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::model::SLOTS;
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, World, ms};
use tessel_wire::host::Request;
use tessel_wire::{HostId, Key, NodeId, Shape, VarId};

/// Every tombstone is purged within this long.
const PURGED: Duration = ms(75_000);
const ELSEWHERE: Key = VarId::root(HostId(2)).at(0);

/// Runs a story about two slots of a table on host 1.
fn tell(seed: u64, story: impl Fn(&mut World, [Key; 2]) -> Verdict) -> Verdict {
    let mut world = World::ready(3, 3, seed)?;
    let table = world.create(0, [Create(HostId(1), Shape::Table)])?[0];
    story(&mut world, [0, 1].map(|nth| table.at(SLOTS.start + nth)))?;
    world.judge(Fences::MayStay)
}

fn story_needs(rule: Rule, promise: Promise, story: impl Fn(&mut World, [Key; 2]) -> Verdict) {
    for seed in 0..4 {
        tell(seed, &story).unwrap_or_else(|it| panic!("with the rule on, seed {seed}: {it}"));
        let verdict = rule.broken_in(|| tell(seed, &story));
        assert!(
            verdict.as_ref().is_err_and(|it| it.promise == promise),
            "seed {seed}: {verdict:?}"
        );
    }
}

fn fill_and_empty(world: &mut World, slot: Key) -> Verdict {
    world.complete(0, [Insert(slot)])?;
    world.complete(0, [Remove(slot)]).map(drop)
}

fn restart(world: &mut World, node: NodeId) -> Verdict {
    world.inflict(Fault::Kill(node));
    world.run_for(ms(2000));
    world.inflict(Fault::Restart(node, Comeback::Intact));
    world.settle()
}

/// How many replicas still keep anything for the slot.
fn keepers(world: &World, slot: Key) -> usize {
    let state = |node| world.node(node).unwrap().state(slot.host()).unwrap().state();
    let keeps = |&node: &NodeId| !state(node).table(slot.var).unwrap().is_unwritten(slot.index);
    world.nodes().into_iter().filter(keeps).count()
}

#[test]
fn every_replica_frees_what_was_removed_even_under_an_earlier_leader() {
    let verdict = tell(0, |world, [removed, kept]| {
        world.complete(0, [Insert(kept)])?;
        fill_and_empty(world, removed)?;
        restart(world, NodeId(1))?;
        world.run_for(PURGED / 2);
        assert_eq!(keepers(world, removed), 3);
        world.run_for(PURGED / 2);
        assert_eq!([removed, kept].map(|slot| keepers(world, slot)), [0, 3]);
        fill_and_empty(world, removed)
    });
    verdict.unwrap();
}

/// The reader finds the slot empty. It is then paused on its way to a value that was there only while
/// the slot was filled.
#[test]
fn empty_since_purge() {
    story_needs(rules::EmptySincePurge, Promise::Consistent, |world, [slot, _]| {
        world.call(2, [Read(slot), Sleep(ms(50)), Read(ELSEWHERE)]);
        world.run_for(ms(20));
        world.complete(0, [Insert(slot), Set(ELSEWHERE)])?;
        world.hold(|packet| matches!(packet.request(), Some(Request::Query(..))));
        world.run_for(ms(40));
        world.inflict(Fault::PauseWorker(2));
        world.release();
        world.run_for(ms(20));
        world.complete(0, [Remove(slot), Set(ELSEWHERE)])?;
        world.run_for(PURGED);
        world.inflict(Fault::ResumeWorker(2));
        Ok(())
    });
}

/// The parked call hears nothing of the removal until its tombstone has gone.
#[test]
fn purge_wakes_who_saw_value() {
    story_needs(rules::PurgeWakesWhoSawValue, Promise::Woken, |world, [slot, _]| {
        world.complete(0, [Insert(slot)])?;
        world.call(2, [AwaitChange(slot)]);
        world.run_for(ms(100));
        world.inflict(Fault::PauseWorker(2));
        world.inflict(Fault::Disconnect(2));
        world.complete(0, [Remove(slot)])?;
        world.run_for(PURGED);
        world.inflict(Fault::ResumeWorker(2));
        Ok(())
    });
}

/// Parks a call of worker 2 on `slot`, and then cuts that worker off.
fn park_and_cut_off(world: &mut World, slot: Key) -> usize {
    let call = world.call(2, [AwaitChange(slot)]);
    world.run_for(ms(200));
    world.inflict(Fault::PauseWorker(2));
    world.inflict(Fault::Disconnect(2));
    call
}

/// A rerun that is told `conflict` passes the usual check of P4, so these stories count attempts.
fn has_not_rerun(world: &World, call: usize) -> Verdict {
    match &world.history().calls[call].attempts[..] {
        [_] => Ok(()),
        attempts => Promise::Woken.broken(format!("a call reran for nothing: {attempts:?}")),
    }
}

fn pins(world: &World, host: HostId) -> usize {
    let state = |node| world.node(node).unwrap().state(host).unwrap().state();
    world.nodes().into_iter().map(|node| state(node).pins().len()).max().unwrap()
}

/// The slot is filled, emptied and purged while the call that is parked on it is cut off.
fn come_and_go_unseen(world: &mut World, [slot, _]: [Key; 2]) -> Verdict {
    park_and_cut_off(world, slot);
    fill_and_empty(world, slot)?;
    world.run_for(PURGED);
    assert_eq!(keepers(world, slot), 0);
    world.inflict(Fault::ResumeWorker(2));
    world.run_for(ms(2000));
    world.complete(0, [Insert(slot)]).map(drop)
}

#[test]
fn purge_reruns_earlier_readers() {
    story_needs(rules::PurgeRerunsEarlierReaders, Promise::Woken, come_and_go_unseen);
}

#[test]
fn purge_drops_older_pins() {
    story_needs(rules::PurgeDropsOlderPins, Promise::Woken, come_and_go_unseen);
}

/// Another slot is purged, by another leader, while the call is cut off.
#[test]
fn a_call_that_is_cut_off_does_not_rerun_for_another_key() {
    story_needs(rules::PurgeSparesWhoSawNothing, Promise::Woken, |world, [other, awaited]| {
        let call = park_and_cut_off(world, awaited);
        restart(world, NodeId(1))?;
        fill_and_empty(world, other)?;
        world.run_for(PURGED);
        assert_eq!(keepers(world, other), 0);
        world.inflict(Fault::ResumeWorker(2));
        world.run_for(ms(2000));
        has_not_rerun(world, call)?;
        world.complete(0, [Insert(awaited)]).map(drop)
    });
}

/// The pin of a call that has read a tombstone reaches the host only once that has been purged, along
/// with a later one.
#[test]
fn a_call_that_parks_just_before_a_purge_does_not_rerun() {
    let verdict = tell(0, |world, [awaited, other]| {
        fill_and_empty(world, awaited)?;
        fill_and_empty(world, other)?;
        world.run_for(ms(55_000));
        world.hold(|packet| matches!(packet.request(), Some(Request::Pin(_))));
        let call = world.call(2, [AwaitChange(awaited)]);
        world.run_for(ms(200));
        assert_eq!(keepers(world, awaited), 3);
        world.run_for(ms(20_000));
        assert_eq!(keepers(world, awaited) + keepers(world, other), 0);
        world.release();
        world.run_for(PURGED);
        has_not_rerun(world, call)?;
        world.complete(0, [Insert(awaited)]).map(drop)
    });
    verdict.unwrap();
}

#[test]
fn a_pin_ends_with_its_park_or_its_session() {
    let verdict = tell(0, |world, [woken, abandoned]| {
        world.call(1, [AwaitChange(woken)]);
        world.call(2, [AwaitChange(abandoned)]);
        world.run_for(ms(500));
        assert_eq!(pins(world, HostId(1)), 2);
        world.complete(0, [Insert(woken)])?;
        world.run_for(ms(500));
        assert_eq!(pins(world, HostId(1)), 1);
        world.inflict(Fault::KillWorker(2));
        world.run_for(PURGED);
        assert_eq!(pins(world, HostId(1)), 0);
        Ok(())
    });
    verdict.unwrap();
}

/// One call parks on a slot that was never written, and another on one whose tombstone goes.
#[test]
fn purge_spares_who_saw_nothing() {
    story_needs(rules::PurgeSparesWhoSawNothing, Promise::Woken, |world, [removed, unused]| {
        let first = world.call(2, [AwaitChange(unused)]);
        fill_and_empty(world, removed)?;
        let second = world.call(2, [AwaitChange(removed)]);
        world.run_for(PURGED);
        // This one's node still has a report of the tombstone's version.
        let third = world.call(2, [AwaitChange(removed)]);
        restart(world, NodeId(1))?;
        world.run_for(ms(2000));
        [first, second, third].into_iter().try_for_each(|call| has_not_rerun(world, call))?;
        world.complete(0, [Insert(removed), Insert(unused)]).map(drop)
    });
}

/// Another slot's tombstone is purged during each of the reader's attempts, until they are kept longer.
#[test]
fn a_reader_that_is_slower_than_purging_still_finishes() {
    let verdict = tell(0, |world, [busy, unused]| {
        let reader = world.call(2, [Read(unused), Sleep(2 * PURGED), Read(ELSEWHERE)]);
        for _ in 0..10 {
            fill_and_empty(world, busy)?;
            world.run_for(PURGED);
        }
        let call = &world.history().calls[reader];
        assert!(call.end.is_some() && call.attempts.len() > 1, "{call:?}");
        Ok(())
    });
    verdict.unwrap();
}

/// Another slot is filled, emptied and purged between a call's read and the logging of its pin.
#[test]
fn a_call_whose_pin_is_held_up_does_not_rerun() {
    let verdict = tell(0, |world, [awaited, other]| {
        world.hold(|packet| matches!(packet.request(), Some(Request::Pin(_))));
        let call = world.call(2, [AwaitChange(awaited)]);
        world.run_for(ms(200));
        fill_and_empty(world, other)?;
        world.run_for(PURGED);
        world.release();
        world.run_for(PURGED);
        has_not_rerun(world, call)
    });
    verdict.unwrap_or_else(|violation| panic!("{violation}"));
}

/// Worker 2 is paused between its read of `slot` and its park.
fn pause_before_parking(world: &mut World, slot: Key) -> usize {
    let call = world.call(2, [Read(slot), Sleep(ms(50)), AwaitChange(slot)]);
    world.run_for(ms(20));
    world.inflict(Fault::PauseWorker(2));
    call
}

/// The late pin has the version that the leader remembered, so it serves the next leader too.
#[test]
fn a_call_that_parks_late_does_not_rerun_for_another_key() {
    let verdict = tell(0, |world, [awaited, other]| {
        let call = pause_before_parking(world, awaited);
        fill_and_empty(world, other)?;
        world.run_for(PURGED);
        world.inflict(Fault::ResumeWorker(2));
        world.run_for(ms(2000));
        restart(world, NodeId(1))?;
        world.run_for(ms(2000));
        has_not_rerun(world, call)?;
        world.complete(0, [Insert(awaited)]).map(drop)
    });
    verdict.unwrap_or_else(|violation| panic!("{violation}"));
}

/// The call's own key is purged, and then another, either by the same leader or by a later one.
#[test]
fn a_call_that_parks_late_reruns_if_its_own_key_came_and_went() {
    for has_new_leader in [false, true] {
        let verdict = tell(0, |world, [awaited, other]| {
            let call = pause_before_parking(world, awaited);
            fill_and_empty(world, awaited)?;
            world.run_for(PURGED);
            if has_new_leader {
                restart(world, NodeId(1))?;
            }
            fill_and_empty(world, other)?;
            world.run_for(2 * PURGED);
            assert_eq!(keepers(world, awaited) + keepers(world, other), 0);
            world.inflict(Fault::ResumeWorker(2));
            world.run_for(ms(1000));
            assert!(has_not_rerun(world, call).is_err(), "the change was missed");
            world.complete(0, [Insert(awaited)]).map(drop)
        });
        verdict.unwrap_or_else(|violation| panic!("{violation}"));
    }
}

/// The next leader learns from the log which slot was purged.
#[test]
fn a_call_that_parks_late_does_not_rerun_after_a_failover() {
    let verdict = tell(0, |world, [awaited, other]| {
        let call = pause_before_parking(world, awaited);
        fill_and_empty(world, other)?;
        world.run_for(PURGED);
        restart(world, NodeId(1))?;
        world.inflict(Fault::ResumeWorker(2));
        world.run_for(ms(2000));
        has_not_rerun(world, call)
    });
    verdict.unwrap_or_else(|violation| panic!("{violation}"));
}
