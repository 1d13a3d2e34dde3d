//! Entries that expire: when they go, and what may hold them up.

use tessel_sim::Hardware;
use tessel_wire::{Due, Value};

use super::jobs::transact;
use super::*;

const DELAY: Duration = ms(5000);

/// A table on host 2, with this many entries that expire together.
fn expiring(count: u64) -> (World, Vec<Key>) {
    let mut world = World::ready_on(Hardware::plain(3, 1), 1).unwrap();
    let cells = transact(&mut world, async move |tx| {
        let table = tx.create(B.host(), Shape::Table)?;
        let cells = Vec::from_iter((0..count).map(|nth| table.at(Shape::TABLE_COUNTERS + nth)));
        for &cell in &cells {
            tx.write(cell, Value::from(&b"\x91\x92\x00\x00"[..]))?;
            tx.expire(cell, Due::After(DELAY))?;
        }
        tx.write(A.var.at(100), Value::new(b"", vec![table])).map(|()| cells)
    });
    world.run_for(ms(100));
    (world, cells)
}

fn left(world: &World, cells: &[Key]) -> Vec<Key> {
    let leader = world.node(world.leader(B.host()).unwrap()).unwrap();
    let table = leader.state(B.host()).unwrap().state().table(cells[0].var).unwrap();
    cells.iter().copied().filter(|cell| !table.is_empty(cell.index)).collect()
}

#[test]
fn thousands_of_entries_expire_on_time_after_a_failover() {
    let (mut world, cells) = expiring(3000);
    world.run_for(ms(1000));
    world.inflict(Fault::PowerOff(world.leader(B.host()).unwrap()));
    world.run_for(DELAY - ms(1200));
    assert_eq!(left(&world, &cells), cells);
    world.run_for(ms(500));
    assert_eq!(left(&world, &cells), []);
}

#[test]
fn an_entry_that_an_undecided_commit_has_read_waits_for_it_and_holds_up_no_other() {
    let (mut world, cells) = expiring(3);
    let (read, later) = (cells[0], cells[1]);
    transact(&mut world, async move |tx| {
        tx.read(later).await?;
        tx.expire(later, Due::After(DELAY + ms(200)))
    });
    world.run_for(DELAY - ms(300));
    world.hold(|it| matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_))));
    transact(&mut world, async move |tx| tx.write(A.var.at(101), tx.read(read).await?));
    world.run_for(ms(700));
    assert_eq!(left(&world, &cells), [read]);
    world.release();
    world.run_for(ms(100));
    assert_eq!(left(&world, &cells), []);
}

/// One call has read an entry's value, and another its expiry too. Returns how often each has run after each step.
fn runs_of_parked_calls() -> Vec<[u32; 2]> {
    let (mut world, cells) = expiring(1);
    let (cell, runs) = (cells[0], [(); 2].map(|()| std::rc::Rc::new(std::cell::Cell::new(0))));
    for (runs, reads_expiry) in runs.clone().into_iter().zip([false, true]) {
        world.spawn(0, async move |context| {
            let wait = async |tx: &tessel_worker::Tx, _: &_| {
                tx.read(cell).await?;
                runs.update(|it| it + 1);
                reads_expiry.then(|| tx.expiry(cell)).transpose()?;
                Err::<(), _>(tx.retry())
            };
            context.call_with_timer_events(wait, ms(60_000)).await;
        });
    }
    let renew = |world: &mut World| {
        transact(world, async move |tx| tx.read(cell).await.and(tx.expire(cell, Due::After(DELAY))))
    };
    let fail_over = |world: &mut World| world.inflict(Fault::Kill(world.leader(B.host()).unwrap()));
    let insert = |entry: &'static [u8]| {
        move |world: &mut World| transact(world, async move |tx| tx.write(cell, entry.into()))
    };
    let steps: [&dyn Fn(&mut World); 6] = [
        &|_| (),
        &renew,
        &renew,
        &fail_over,
        &insert(b"\x91\x92\x00\x00"),
        &insert(b"\x91\x92\x00\x01"),
    ];
    Vec::from_iter(steps.map(|step| {
        step(&mut world);
        world.run_for(ms(1000));
        runs.each_ref().map(|it| it.get())
    }))
}

#[test]
fn a_new_expiry_wakes_only_the_calls_that_have_seen_the_old_one() {
    let runs = runs_of_parked_calls;
    assert_eq!(runs(), [[1, 1], [1, 2], [1, 3], [1, 3], [1, 4], [2, 5]]);
    assert_eq!(tessel_sim::rules::RenewalsAreTold.broken_in(runs)[1], [2, 2]);
}

#[test]
#[should_panic(expected = "a restart woke it to find the same value")]
fn known_issue_nor_does_it_wake_them_after_a_restart() {
    let runs_after = |commits: usize| {
        let (mut world, cells) = expiring(1);
        let (cell, runs) = (cells[0], Rc::new(Cell::new(0)));
        let counted = runs.clone();
        world.spawn(0, async move |context| {
            let wait = async |tx: &tessel_worker::Tx, _: &_| {
                tx.read(cell).await?;
                counted.update(|it| it + 1);
                Err::<(), _>(tx.retry())
            };
            context.call_with_timer_events(wait, ms(600_000)).await;
        });
        world.run_for(ms(100));
        let hour = Due::After(ms(3_600_000));
        transact(&mut world, async move |tx| tx.read(cell).await.and(tx.expire(cell, hour)));
        (0..commits).for_each(|_| _ = world.complete(0, [Fill(B, 1000)]).unwrap());
        world.run_for(ms(1000));
        assert_eq!(runs.get(), 1);
        let nodes = world.nodes();
        nodes.iter().for_each(|&it| world.inflict(Fault::Kill(it)));
        nodes.iter().for_each(|&it| world.inflict(Fault::Restart(it, Comeback::Intact)));
        world.run_for(ms(3000));
        runs.get()
    };
    assert_eq!(runs_after(0), 1);
    // That many commits have the log compacted.
    assert_eq!(runs_after(3000), 1, "a restart woke it to find the same value");
}

#[test]
#[should_panic(expected = "a new expiry woke the take")]
fn known_issue_nor_does_it_wake_a_deferred_take_that_has_just_begun() {
    let runs_if_renewed_after = |pause| {
        let (mut world, cells) = expiring(1);
        let shape = Shape::Queue { capacity: None };
        let queue = Items::Queue(world.create(0, [Create(B.host(), shape)]).unwrap()[0]);
        let (cell, runs) = (cells[0], Rc::new(Cell::new(0)));
        let counted = runs.clone();
        world.spawn(0, async move |context| {
            let take = async |tx: &tessel_worker::Tx, _: &_| {
                tx.read(cell).await?;
                counted.update(|it| it + 1);
                tx.take_later(vec![tessel_worker::Supply::Items(queue)]).await.map(drop)
            };
            context.call_with_timer_events(take, ms(60_000)).await;
        });
        world.run_for(pause);
        let (before, hour) = (runs.get(), Due::After(ms(3_600_000)));
        transact(&mut world, async move |tx| tx.read(cell).await.and(tx.expire(cell, hour)));
        world.run_for(ms(100));
        runs.get() - before
    };
    assert_eq!(runs_if_renewed_after(ms(2000)), 0);
    assert_eq!(runs_if_renewed_after(ms(100)), 0, "a new expiry woke the take");
}
