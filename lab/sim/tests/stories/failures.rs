//! Errors that end an attempt whatever its body does.

use std::cell::RefCell;
use std::future::pending;
use std::rc::Rc;

use tessel_sim::{Comeback, Fault, World, ms, rules};
use tessel_wire::{Content, HostId, NodeId, Shape, Value, VarId, limits};
use tessel_worker::{Error, Failure, Stop, Tx};

use super::jobs::transact;

/// A body writes as many values as a variable says. Only a write that a crash loses says too many.
#[test]
fn no_call_is_too_large_because_of_a_write_that_a_crash_then_loses() {
    let is_too_large = |excess: usize| {
        let mut world = World::ready(1, 2, 1).unwrap();
        world.expect_spreads();
        let [size, table] = transact(&mut world, async |tx| {
            let size = tx.create(HostId(1), Shape::One(Content::Value([0][..].into())))?;
            let (table, names) =
                (tx.create(HostId(1), Shape::Table)?, VarId::root(HostId(1)).head());
            let kept = [tx.read(names).await?.refs(), &[size, table]].concat();
            tx.write(names, Value::new(b"", kept)).map(|()| [size, table])
        });
        world.inflict(Fault::StallDisk(NodeId(1), ms(5000)));
        world.spawn(0, async move |context| {
            let raise = async |tx: &Tx| tx.write(size.head(), [1][..].into());
            context.worker.atomically(raise, pending()).await;
        });
        world.run_for(ms(20));
        let ended = Rc::new(RefCell::new(None));
        let told = ended.clone();
        world.spawn(1, async move |context| {
            let fill = async |tx: &Tx| {
                let is_raised = tx.read(size.head()).await?.bytes() == [1];
                let part = Value::from(&vec![0; limits::TRANSACTION_BYTES / 128][..]);
                for index in 0..usize::from(is_raised) * (128 + excess) {
                    tx.write(table.at(Shape::TABLE_COUNTERS + index as u64), part.clone())?;
                }
                Ok::<_, Stop>(())
            };
            let is_too_large = loop {
                match context.worker.atomically(fill, pending()).await.result {
                    Ok(()) => break false,
                    Err(Failure::Error(Error::TooLarge { .. })) => break true,
                    Err(_) => context.sleep(ms(50)).await,
                }
            };
            told.replace(Some(is_too_large));
        });
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(0));
        world.inflict(Fault::PowerOff(NodeId(1)));
        world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
        world.run_until("the call", |_| ended.borrow().is_some()).unwrap();
        ended.take() == Some(true)
    };
    for excess in [0, 64] {
        assert!(!is_too_large(excess));
        assert!(rules::FailuresAreConfirmed.broken_in(|| is_too_large(excess)));
    }
}
