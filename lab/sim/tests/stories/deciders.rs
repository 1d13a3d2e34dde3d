//! A commit whose queue's host decides last, beside backups and faults.

use std::collections::BTreeSet;

use tessel_sim::check::{self, Promise};
use tessel_sim::{Backup, Hardware, us};
use tessel_wire::Value;

use super::*;

/// A worker on node 2. The decider's home is node 1, and the other participant's is node 3.
const PUSHER: usize = 1;

/// A cluster with an empty queue on host 1, which every gateway takes to be contended.
fn contended(capacity: Option<i64>) -> Verdict<(World, VarId)> {
    let mut world = World::ready_on(Hardware::plain(3, 12), 0)?;
    let queue = world.create(0, [Create(A.host(), Shape::Queue { capacity })])?[0];
    let push = |worker: usize| [Set(C.var.at(1 + worker as u64)), Put(Items::Queue(queue))];
    let calls = Vec::from_iter((0..12).map(|worker| world.call(worker, push(worker))));
    world.run_until("the pushes", |world| {
        calls.iter().all(|&call| the_call(world, call).end.is_some())
    })?;
    world.complete(0, vec![Pop(Items::Queue(queue)); 12])?;
    Ok((world, queue))
}

/// Starts a commit of `steps`, and holds the message that asks its decider.
fn hold_before_decider(world: &mut World, steps: &[Step]) -> Verdict<usize> {
    world.hold(|packet| matches!(packet.request(), Some(Request::CommitLast(..))));
    let call = world.call(PUSHER, steps);
    world.run_for(ms(5));
    assert_eq!(world.held().len(), 1, "the commit has no decider");
    Ok(call)
}

/// Whether a backup has the write to `C`, and the item.
fn halves(backup: &Backup, queue: VarId) -> [bool; 2] {
    let is_written =
        |key: Key, empty| backup.hosts[&key.host()].cell(key).unwrap().content != empty;
    [is_written(C, Content::Value(Value::default())), is_written(queue.head(), Content::Count(0))]
}

/// The decider is asked just before each of a backup's requests in turn. The other participant hears
/// of the decision at once, or only after the backup.
#[test]
fn a_backup_has_all_of_a_deciders_commit_or_none() {
    let story = |asked_at: usize, is_decision_late: bool| -> Verdict<[bool; 2]> {
        let (mut world, queue) = contended(None)?;
        let call = hold_before_decider(&mut world, &[Set(C), Put(Items::Queue(queue))])?;
        let mut requests = 0..;
        let backup = world.back_up(|world| {
            if requests.next() == Some(asked_at) {
                world.release();
                world.hold(move |packet| {
                    is_decision_late && matches!(packet.request(), Some(Request::Decide(..)))
                });
                world.run_for(ms(5));
            }
        });
        world.release();
        world.judge(Fences::MustGo)?;
        assert!(matches!(the_call(&world, call).end, Some((_, End::Done))));
        let backup = backup.unwrap();
        check::backup::check(&world.history(), &backup)?;
        match halves(&backup, queue) {
            [written, pushed] if written == pushed => Ok([written, pushed]),
            torn => Promise::Saved.broken(format!("asked at request {asked_at}: {torn:?}")),
        }
    };
    for is_decision_late in [false, true] {
        let seen = BTreeSet::from_iter((0..12).map(|at| story(at, is_decision_late).unwrap()));
        assert_eq!(seen, [[false; 2], [true; 2]].into());
    }
}

/// The item takes over the only handle on a third host's variable, and a consumer is parked for it.
/// The judge checks the wakeup, and that the variable is not freed early.
#[test]
fn each_node_may_lose_its_power_at_any_moment_of_a_deciders_commit() {
    for (node, delay) in (1..=3).flat_map(|node| (0..16).map(move |step| (node, us(150 * step)))) {
        let story = || {
            let (mut world, queue) = contended(Some(12))?;
            let (items, consumer) = (Items::Queue(queue), node as usize % 3);
            world.complete(PUSHER, [Make(B.host())])?;
            let taken = world.call(consumer, [Collect(items), Read(C)]);
            world.run_for(ms(20));
            let call = hold_before_decider(&mut world, &[Set(C), Post(0, items), Discard(0)])?;
            world.release();
            world.run_for(delay);
            world.inflict(Fault::PowerOff(NodeId(node)));
            world.run_for(ms(3000));
            world.inflict(Fault::Restart(NodeId(node), Comeback::Intact));
            world.run_for(ms(45_000));
            let [pushed, taken] = [call, taken].map(|call| the_call(&world, call).end);
            let is_done = |end: &Option<(_, End)>| matches!(end, Some((_, End::Done)));
            assert!(is_done(&taken) || !is_done(&pushed), "node {node} after {delay:?}");
            world.complete(consumer, [Visit(0)])?;
            world.judge(Fences::MustGo)
        };
        story().unwrap_or_else(|violation| panic!("node {node} after {delay:?}: {violation}"));
    }
}
