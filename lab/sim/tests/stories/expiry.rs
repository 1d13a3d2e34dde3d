//! Entries that expire: when they go, and what may hold them up.

use tessel_sim::Hardware;
use tessel_wire::{Due, Format, Value, expiry};
use tessel_worker::Error;

use super::jobs::transact;
use super::*;

const DELAY: Duration = ms(5000);

/// A table on host 2, with this many entries that expire together.
fn expiring(count: u64) -> (World, Vec<Key>) {
    let mut world = World::ready(3, 1, 1).unwrap();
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

#[test]
fn expiry_is_refused_until_the_upgrade_is_finalised() {
    let hardware = Hardware { format: Format::V0_2, ..Hardware::plain(3, 1) };
    let mut world = World::ready_on(hardware, 1).unwrap();
    let refusal = transact(&mut world, async |tx| Ok(tx.require_expiry().await));
    assert_eq!(refusal, Err(Error::Invalid(expiry::OLD_FORMAT.into()).into()));
}
