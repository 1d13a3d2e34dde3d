//! Keys that come in order do not make one leaf of a tree hot.

use std::cell::Cell;
use std::rc::Rc;

use tessel_worker::tree::Edit;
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
