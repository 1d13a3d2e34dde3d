//! A call that is parked on a range, beside writers of other keys in its leaf.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::{Hardware, Step, World, ms, rules};
use tessel_wire::worker::Reason;
use tessel_wire::{HostId, Shape, VarId};
use tessel_worker::tree::{Edit, Entry, Span};
use tessel_worker::{Stop, Tx};

const AWAITED: u64 = 1000;

fn entry(key: u64) -> Entry {
    key.to_be_bytes()[..].into()
}

async fn set(tx: &Tx, tree: VarId, key: u64, is_there: bool) -> Result<(), Stop> {
    let edit = Edit { tree, entry: entry(key), is_removal: !is_there };
    tx.apply_plan(tx.plan_edits(vec![edit], |_| false).await?)
}

/// The time from the commit of the awaited key until its waiter reruns. One writer in `one_in` is slow, and takes that long.
fn wakeup(seed: u64, writers: u64, (one_in, takes): (u64, Duration)) -> Duration {
    let world =
        &mut World::ready_on(Hardware { latency: ms(1), ..Hardware::plain(3, 3) }, seed).unwrap();
    let tree = world.create(0, [Step::Create(HostId(1), Shape::RecordTable)]).unwrap()[0];
    world.expect_trees(vec![tree]);
    for writer in 0..writers {
        world.spawn(0, async move |context| {
            for is_there in [true, false].into_iter().cycle() {
                let body = async |tx: &Tx| {
                    // A writer that has read the leaf needs its lock, even if that has an inbox.
                    let is_slow = writer % one_in == 0;
                    if is_slow {
                        let span = Span { start: entry(0), end: entry(writers) };
                        tx.range(&[tree], span, false, 1).await?;
                    }
                    set(tx, tree, writer, is_there).await?;
                    context.sleep(if is_slow { takes } else { ms(0) }).await;
                    Ok::<_, Stop>(())
                };
                context.worker.atomically(body, std::future::pending()).await.result.unwrap();
            }
        });
    }
    let [rung, woken] = [(); 2].map(|()| Rc::new(Cell::new(None)));
    let ended = woken.clone();
    world.spawn(1, async move |context| {
        let body = async |tx: &Tx| {
            let span = Span { start: entry(AWAITED), end: entry(AWAITED + 1) };
            if tx.reason() != Reason::First {
                ended.set(Some(context.now()));
            }
            match tx.range(&[tree], span, false, 1).await?.is_empty() {
                true => Err(tx.retry()),
                false => Ok(()),
            }
        };
        context.worker.atomically(body, std::future::pending()).await.result.unwrap();
    });
    world.run_for(ms(3000));
    woken.set(None);
    let ended = rung.clone();
    world.spawn(2, async move |context| {
        let body = async |tx: &Tx| set(tx, tree, AWAITED, true).await;
        context.worker.atomically(body, std::future::pending()).await.result.unwrap();
        ended.set(Some(context.now()));
    });
    world.run_until("a wakeup", |_| rung.get().and(woken.get()).is_some()).unwrap();
    woken.get().unwrap() - rung.get().unwrap()
}

#[test]
fn a_wakeup_for_a_range_does_not_wait_behind_its_leafs_writers() {
    let slowest = || (0..12).map(|seed| wakeup(seed, 60, (3, ms(80)))).max().unwrap();
    let waits = [slowest(), rules::ErrandsTryWithoutLocks.broken_in(slowest)];
    assert!(waits[0] < ms(100) && waits[1] > ms(1000), "{waits:?}");
}

/// About one errand in twenty loses to the quick writers until it takes locks. The search begins at a seed in which one does.
#[test]
#[should_panic(expected = "a wakeup took")]
fn known_issue_nor_does_it_beside_many_more_writers() {
    for seed in 3..100 {
        let wait = wakeup(seed, 150, (15, ms(400)));
        assert!(wait < ms(1000), "a wakeup took {wait:?}");
    }
}
