//! The rules by which an ordered map is altered while it is in use.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tessel_io::Fullness;
use tessel_sim::{Comeback, Fault, World, ms, rules};
use tessel_wire::capacity::Resource;
use tessel_wire::feed::{Lapse, Terms, knows_epochs};
use tessel_wire::host::Request;
use tessel_wire::{Content, HostId, NodeId, Shape, Value, VarId};
use tessel_worker::respread::{Freezer, Stage};
use tessel_worker::tree::{Edit, Span};
use tessel_worker::{Error, Stop, Tx};

use super::jobs::transact;

const RECORD: u64 = 3 << 62;
const EPOCH: i64 = 7;

/// A world with a record table on each of two hosts.
fn two_tables() -> (World, [VarId; 2]) {
    two_tables_in(World::ready(3, 1, 1).unwrap())
}

pub fn two_tables_in(mut world: World) -> (World, [VarId; 2]) {
    world.expect_spreads();
    let tables = transact(&mut world, async |tx| {
        let tables =
            [tx.create(HostId(1), Shape::RecordTable)?, tx.create(HostId(2), Shape::RecordTable)?];
        let names = VarId::root(HostId(1)).head();
        let kept = [tx.read(names).await?.refs(), &tables].concat();
        tx.write(names, Value::new(b"", kept)).map(|()| tables)
    });
    world.expect_trees(tables.into());
    (world, tables)
}

/// Starts a call. The result says whether it has committed, once it has ended.
fn start(
    world: &mut World,
    body: impl AsyncFn(&Tx) -> Result<(), Stop> + 'static,
) -> Rc<Cell<Option<bool>>> {
    let ended = Rc::new(Cell::new(None));
    let told = ended.clone();
    world.spawn(0, async move |context| {
        let call = context.worker.atomically(async |tx| body(tx).await, std::future::pending());
        told.set(Some(call.await.result.is_ok()));
    });
    ended
}

fn commits(world: &mut World, body: impl AsyncFn(&Tx) -> Result<(), Stop> + 'static) -> bool {
    let ended = start(world, body);
    world.run_until("the call", |_| ended.get().is_some()).unwrap();
    ended.get() == Some(true)
}

/// Rewrites a record by a layout that has this epoch.
async fn rewrite(tx: &Tx, table: VarId, epoch: i64) -> Result<(), Stop> {
    let longer = [tx.read(table.at(RECORD)).await?.bytes(), b"x"].concat();
    if epoch != 0 {
        tx.name_epoch(table, epoch)?;
    }
    tx.write(table.at(RECORD), longer[..].into())
}

#[test]
fn only_a_writer_with_the_present_epoch_commits() {
    let committed = || {
        let (mut world, [table, _]) = two_tables();
        assert!(!commits(&mut world, async move |tx| rewrite(tx, table, EPOCH).await));
        assert!(commits(&mut world, async move |tx| tx.set_epoch(table, EPOCH).await));
        [0, EPOCH - 1, EPOCH]
            .map(|epoch| commits(&mut world, async move |tx| rewrite(tx, table, epoch).await))
    };
    assert_eq!(committed(), [false, false, true]);
    assert_eq!(rules::WritersNameTheirEpoch.broken_in(committed), [true, false, true]);
}

#[test]
fn a_drain_waits_for_a_writer_that_was_prepared_before_the_first_epoch() {
    let is_drained_early = || {
        let (mut world, [table, other]) = two_tables();
        world.hold(|it| it.to == NodeId(2) && matches!(it.request(), Some(Request::Prepare(..))));
        let writer = start(&mut world, async move |tx| {
            [table, other].iter().try_for_each(|it| tx.write(it.at(RECORD), b"x"[..].into()))
        });
        world.run_for(ms(20));
        assert!(commits(&mut world, async move |tx| tx.set_epoch(table, EPOCH).await));
        let drain = start(&mut world, async move |tx| tx.drain_writers(table, EPOCH));
        world.run_for(ms(50));
        let is_early = drain.get().is_some();
        assert_eq!(writer.get(), None);
        world.release();
        world.run_for(ms(500));
        assert_eq!([writer.get(), drain.get()], [Some(true); 2]);
        is_early
    };
    assert!(!is_drained_early());
    assert!(rules::DrainsAwaitWriters.broken_in(is_drained_early));
}

#[test]
fn a_batch_does_not_carry_an_outdated_writer_past_the_host() {
    let outdated_commits = || {
        let (mut world, [table, _]) = two_tables();
        assert!(commits(&mut world, async move |tx| tx.set_epoch(table, EPOCH).await));
        let epochs = [EPOCH, EPOCH, 0].repeat(20);
        let call =
            |&epoch: &i64| start(&mut world, async move |tx| rewrite(tx, table, epoch).await);
        let calls = Vec::from_iter(epochs.iter().map(call));
        world.run_until("every call", |_| calls.iter().all(|it| it.get().is_some())).unwrap();
        let has_committed = |wanted| {
            calls
                .iter()
                .zip(&epochs)
                .filter(|it| *it.1 == wanted && it.0.get() == Some(true))
                .count()
        };
        assert_eq!(has_committed(EPOCH), 40);
        has_committed(0)
    };
    assert_eq!(outdated_commits(), 0);
    assert_ne!(rules::BatchesShareEpochs.broken_in(outdated_commits), 0);
}

#[test]
fn a_freeze_that_has_lapsed_at_one_host_deletes_nothing_at_another() {
    let (mut world, tables) = two_tables();
    let write = move |vars: Vec<VarId>, stage| {
        let freezer = Freezer { vars, new_hosts: Vec::new(), token: 1, forward: None };
        async move |tx: &Tx| freezer.write(tx, stage).await.map(drop)
    };
    assert!(commits(&mut world, write(vec![tables[0]], Stage::Freeze)));
    assert!(commits(&mut world, write(tables.into(), Stage::Delete)));
    assert!(commits(&mut world, async move |tx| tx.read(tables[0].at(RECORD)).await.map(drop)));
}

#[test]
fn tables_are_deleted_while_their_hosts_are_full() {
    let (mut world, tables) = two_tables();
    for node in world.nodes() {
        world.inflict(Fault::Fill(node, Fullness::Short(Resource::Memory)));
    }
    world.run_for(ms(1000));
    assert!(!commits(&mut world, async move |tx| rewrite(tx, tables[0], 0).await));
    for stage in [Stage::Freeze, Stage::Delete] {
        let freezer =
            Freezer { vars: tables.into(), new_hosts: Vec::new(), token: 1, forward: None };
        assert!(commits(&mut world, async move |tx| Ok(freezer.write(tx, stage).await??)));
    }
    assert!(!commits(&mut world, async move |tx| tx.read(tables[0].at(RECORD)).await.map(drop)));
}

/// A drop of an index by release 0.5 changes no epoch. So a writer that remembered a lost one would leave the index behind.
#[test]
fn no_worker_is_given_a_layout_that_a_crash_then_loses() {
    let given = || {
        let (mut world, layout) = (World::ready(1, 2, 1).unwrap(), Rc::new(RefCell::new(vec![])));
        world.expect_spreads();
        let var = transact(&mut world, async |tx| {
            let var = tx.create(HostId(1), Shape::One(Content::Value(b"old"[..].into())))?;
            let names = VarId::root(HostId(1)).head();
            let kept = [tx.read(names).await?.refs(), &[var]].concat();
            tx.write(names, Value::new(b"", kept)).map(|()| var)
        });
        world.inflict(Fault::StallDisk(NodeId(1), ms(5000)));
        start(&mut world, async move |tx| tx.write(var.head(), b"new"[..].into()));
        world.run_for(ms(20));
        let told = layout.clone();
        world.spawn(1, async move |context| {
            let read = async |tx: &Tx| {
                tx.read_layout(var).await.map(|it| told.borrow_mut().push(it.bytes().to_vec()))
            };
            while context.worker.atomically(read, std::future::pending()).await.result.is_err() {
                context.sleep(ms(50)).await;
            }
        });
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(0));
        world.inflict(Fault::PowerOff(NodeId(1)));
        world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
        world.run_for(ms(10_000));
        layout.take()
    };
    assert_eq!(given(), [b"old"]);
    assert_eq!(rules::LayoutsAreDurable.broken_in(given), [b"new", b"old"]);
}

#[test]
fn a_reader_of_the_feed_is_lost_at_an_epoch_unless_it_knows_of_epochs() {
    let (mut world, [table, _]) = two_tables();
    let ends = Rc::new(RefCell::new(Vec::new()));
    let told = ends.clone();
    world.spawn(0, async move |context| {
        let worker = &context.worker;
        let start = worker
            .subscribe("it", Terms { keep_bytes: u64::MAX, is_temporary: false })
            .await
            .unwrap();
        let set = async |tx: &Tx| tx.set_epoch(table, EPOCH).await;
        worker.atomically(set, std::future::pending()).await.result.unwrap();
        for vars in [vec![table], vec![table, knows_epochs(table.host)]] {
            let mut follower = worker.follow("it", Some(vars.into_iter().collect()), start);
            let end = loop {
                match follower.poll(start).await {
                    Ok(none) if none.is_empty() => context.sleep(ms(20)).await,
                    other => break other.map(drop),
                }
            };
            told.borrow_mut().push(end);
        }
    });
    world.run_until("both readers", |_| ends.borrow().len() == 2).unwrap();
    assert_eq!(ends.take(), [Err(Error::Feed(Lapse::Passed(table.host))), Ok(())]);
}

#[test]
fn an_inexact_tree_takes_an_entry_only_once_though_it_has_inboxes() {
    const ENTRIES: u32 = 600;
    let length = || {
        let (mut world, [tree, _]) = two_tables();
        let (next, tasks) = (Rc::new(Cell::new(0_u32)), Rc::new(()));
        for _ in 0..20 {
            let (next, task) = (next.clone(), tasks.clone());
            world.spawn(0, async move |context| {
                while let number @ ..ENTRIES = next.replace(next.get() + 1) {
                    for number in [number, number.saturating_sub(30)] {
                        let edit = Edit {
                            tree,
                            entry: number.to_be_bytes()[..].into(),
                            is_removal: false,
                        };
                        let insert = async |tx: &Tx| {
                            tx.apply_plan(tx.plan_edits(vec![edit.clone()], |_| true).await?)
                        };
                        context
                            .worker
                            .atomically(insert, std::future::pending())
                            .await
                            .result
                            .unwrap();
                    }
                }
                drop(task);
            });
        }
        world.run_until("every insertion", |_| Rc::strong_count(&tasks) == 1).unwrap();
        let found = Rc::new(RefCell::new(Vec::new()));
        let told = found.clone();
        assert!(commits(&mut world, async move |tx| {
            tx.range(&[tree], Span::all(), false, usize::MAX).await.map(|all| _ = told.replace(all))
        }));
        found.take().len()
    };
    assert_eq!(length(), ENTRIES as usize);
    assert!(rules::InexactTreesAreSearched.broken_in(length) > ENTRIES as usize);
}
