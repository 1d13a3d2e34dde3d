//! Keys that come in order do not make one leaf of a tree hot.

use std::cell::Cell;
use std::rc::Rc;

use tessel_worker::tree::{Edit, Span};
use tessel_worker::{Tx, Worker};

use super::*;

const KEYS: u32 = 6000;

#[derive(Default)]
struct Counts {
    begun: Cell<u32>,
    done: Cell<u32>,
    rerun: Cell<u32>,
}

/// Inserts one key after another. Each is a number whose bits `flip` has been applied to.
async fn append(worker: Worker, tree: VarId, flip: u32, counts: Rc<Counts>) {
    while let number @ ..KEYS = counts.begun.replace(counts.begun.get() + 1) {
        let edit =
            Edit { tree, entry: (number ^ flip).to_be_bytes()[..].into(), is_removal: false };
        let insert =
            async |tx: &Tx| tx.apply_plan(tx.plan_edits(vec![edit.clone()], |_| false).await?);
        let outcome = worker.atomically(insert, std::future::pending()).await;
        outcome.result.unwrap();
        counts.done.update(|done| done + 1);
        counts.rerun.update(|rerun| rerun + u32::from(outcome.attempts > 1));
    }
}

#[test]
fn few_insertions_of_keys_in_order_are_rerun() {
    for flip in [0, 0xffff] {
        tell(|world| {
            let tree = world.create(0, [Create(HostId(1), Shape::RecordTable)])?[0];
            world.expect_trees(vec![tree]);
            let counts = Rc::new(Counts::default());
            for worker in world.workers().repeat(20) {
                world.spawn(worker, |context| append(context.worker, tree, flip, counts.clone()));
            }
            world.run_until("every insertion", |_| counts.done.get() == KEYS)?;
            assert!(counts.rerun.get() < KEYS / 10, "{:?} with {flip}", counts.rerun);
            Ok(())
        });
    }
}

/// Each body takes from a count after a range and a record. The count has 5 at first.
#[test]
fn what_followed_a_range_comes_with_its_leaf_next_time() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let shapes = [Shape::RecordTable, Shape::One(Content::Count(5))];
    let vars = world.create(0, shapes.map(|shape| Create(A.host(), shape))).unwrap();
    let (tree, count, rounds) = (vars[0], vars[1].head(), Rc::new(Cell::new(0)));
    world.expect_trees(vec![tree]);
    let counted = rounds.clone();
    world.hold(move |packet| {
        let is_read =
            matches!(packet.request(), Some(Request::Query(_, it)) if !it.asks().is_empty());
        counted.update(|it| it + u32::from(is_read && packet.from == NodeId(2)));
        false
    });
    let mut take = |amount: i64| {
        let has_taken = Rc::new(Cell::new(None));
        let outcome = has_taken.clone();
        world.spawn(1, move |context| async move {
            let body = async |tx: &Tx| {
                tx.range(&[tree], Span::all(), false, 10).await?;
                tx.read(A).await?;
                tx.take(count, amount).await.inspect_err(|_| outcome.set(Some(false)))
            };
            context.worker.atomically(body, std::future::pending()).await.result.unwrap();
            outcome.set(Some(true));
        });
        world.run_until("a take", |_| has_taken.get().is_some()).unwrap();
        (has_taken.get() == Some(true), rounds.take())
    };
    assert_eq!(take(2), (true, 3));
    // There is enough for two, and so for one. Then that says nothing of three.
    assert_eq!(take(1), (true, 1));
    assert_eq!(take(3), (false, 2));
}
