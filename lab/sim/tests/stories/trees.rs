//! Edits of different entries do not queue for one leaf of a tree.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::rc::Rc;

use futures_util::future::join_all;
use tessel_sim::rules;
use tessel_worker::tree::{Edit, Entry, Span};
use tessel_worker::{Tx, Worker};

use super::*;

/// Each entry that a call edits, and whether it is removed.
type Edits = Vec<(Entry, bool)>;

#[derive(Default)]
struct Counts {
    begun: Cell<u32>,
    done: Cell<u32>,
    calls: Cell<u32>,
    rerun: Cell<u32>,
}

fn entry(group: u32, number: u32) -> Entry {
    [group, number].map(u32::to_be_bytes).as_flattened().into()
}

/// Returns whether it had to rerun.
async fn edit(worker: &Worker, tree: VarId, edits: Edits) -> bool {
    let edit = |(entry, is_removal)| Edit { tree, entry, is_removal };
    let edits = Vec::from_iter(edits.into_iter().map(edit));
    let body = async |tx: &Tx| tx.apply_plan(tx.plan_edits(edits.clone(), |_| false).await?);
    let outcome = worker.atomically(body, pending()).await;
    outcome.result.unwrap();
    outcome.attempts > 1
}

/// What a run has cost.
#[derive(Debug)]
struct Costs {
    /// The share of the calls that were rerun.
    rerun: f64,
    /// How many of the tree's cells have a value in the end.
    cells: usize,
}

/// Under a `share` of the calls may be rerun.
fn few_are_rerun(
    share: f64,
    first: &[Entry],
    count: u32,
    job: impl Fn(u32) -> Vec<Edits> + Copy + 'static,
) {
    let costs = costs_of(60, first, count, job);
    assert!(costs.iter().all(|it| it.rerun < share), "{costs:?}");
}

/// Has some tasks make the calls of `count` jobs in all, on a tree that begins with `first`. The tree must end with just the
/// entries that they leave. Returns the costs in each of a few seeds.
fn costs_of(
    tasks: usize,
    first: &[Entry],
    count: u32,
    job: impl Fn(u32) -> Vec<Edits> + Copy + 'static,
) -> Vec<Costs> {
    let costs = RefCell::new(Vec::new());
    let mut wanted = std::collections::BTreeSet::from_iter(first.iter().cloned());
    for (entry, is_removal) in (0..count).flat_map(job).flatten() {
        assert!(if is_removal { wanted.remove(&entry) } else { wanted.insert(entry) });
    }
    tell(|world| {
        let tree = world.create(0, [Create(HostId(1), Shape::RecordTable)])?[0];
        world.expect_trees(vec![tree]);
        let first = Vec::from_iter(first.iter().map(|it| (it.clone(), false)));
        world.spawn(0, |context| async move { _ = edit(&context.worker, tree, first).await });
        world.run_for(ms(500));
        let counts = Rc::new(Counts::default());
        for worker in world.workers().repeat(tasks / 3) {
            let counts = counts.clone();
            world.spawn(worker, |context| async move {
                while let number = counts.begun.replace(counts.begun.get() + 1)
                    && number < count
                {
                    for edits in job(number) {
                        let was_rerun = edit(&context.worker, tree, edits).await;
                        counts.calls.update(|calls| calls + 1);
                        counts.rerun.update(|rerun| rerun + u32::from(was_rerun));
                    }
                    counts.done.update(|done| done + 1);
                }
            });
        }
        world.run_until("every job", |_| counts.done.get() == count)?;
        let rerun = f64::from(counts.rerun.get()) / f64::from(counts.calls.get());

        let found = Rc::new(std::cell::OnceCell::new());
        let result = found.clone();
        world.spawn(0, |context| async move {
            let body = async |tx: &Tx| {
                let (mut cells, mut next) = (0, Some(0));
                while let Some(from) = next {
                    let listing = tx.list(tree, from).await?;
                    (cells, next) = (cells + listing.indexes.len(), listing.next);
                }
                tx.range(&[tree], Span::all(), false, usize::MAX).await.map(|it| (it, cells))
            };
            _ = result.set(context.worker.atomically(body, pending()).await.result);
        });
        world.run_until("the range", |_| found.get().is_some())?;
        let (entries, cells) = found.get().unwrap().as_ref().unwrap();
        assert!(entries.iter().eq(&wanted));
        costs.borrow_mut().push(Costs { rerun, cells: *cells });
        Ok(())
    });
    costs.take()
}

#[test]
fn few_insertions_of_keys_in_order_are_rerun() {
    for flip in [0, 0xffff] {
        few_are_rerun(0.1, &[], 6000, move |number| vec![vec![(entry(0, number ^ flip), false)]]);
    }
}

#[test]
fn nor_are_those_of_keys_that_ascend_in_several_places() {
    let job = |number: u32| vec![vec![(entry(number % 5, number), false)]];
    few_are_rerun(0.1, &[], 4000, job);
}

fn through_states(number: u32) -> Vec<Edits> {
    let [done, ready, running] = [0, 1, 2].map(|state| entry(state, number));
    let (start, finish) =
        ([(ready.clone(), true), (running.clone(), false)], [(running, true), (done, false)]);
    vec![vec![(ready, false)], start.into(), finish.into()]
}

#[test]
fn nor_are_the_changes_of_an_index_of_states() {
    few_are_rerun(0.1, &[], 1500, through_states);
}

#[test]
fn nor_are_they_if_more_jobs_are_under_way_than_two_rotations_apart() {
    let costs = costs_of(300, &[], 2000, through_states);
    assert!(costs.iter().all(|it| it.rerun < 0.1), "{costs:?}");
}

/// A crowd opens an inbox in a tree of one leaf. One task then inserts entries, and removes each a little later.
/// Returns how often that has changed the leaf.
fn changes_of_a_leaf() -> usize {
    const LIFE: u32 = 40;
    let world = &mut World::ready(3, 3, 0).unwrap();
    let tree = world.create(0, [Create(HostId(1), Shape::RecordTable)]).unwrap()[0];
    world.expect_trees(vec![tree]);
    let changes = Rc::new(Cell::new(None));
    let result = changes.clone();
    world.spawn(0, move |context| async move {
        let worker = &context.worker;
        join_all((0..LIFE).map(|it| edit(worker, tree, vec![(entry(0, it), false)]))).await;
        let (root, mut leaves) = (tree.at(Shape::FIELD_COUNTS.end), Vec::new());
        for old in 0..2500 {
            edit(worker, tree, vec![(entry(0, old), true), (entry(0, old + LIFE), false)]).await;
            let read = worker.atomically(async |tx: &Tx| tx.read(root).await, pending());
            leaves.push(read.await.result.unwrap());
        }
        leaves.dedup();
        result.set(Some(leaves.len()));
    });
    world.run_until("every edit", |_| changes.get().is_some()).unwrap();
    changes.get().unwrap()
}

#[test]
fn a_rotation_waits_for_an_inbox_whose_entries_are_still_being_removed() {
    let changes = [changes_of_a_leaf(), rules::BusyInboxesStay.broken_in(changes_of_a_leaf)];
    // The inboxes must still rotate, or a range would list ever more emptied cells.
    assert!((6..60).contains(&changes[0]) && changes[1] > 100, "{changes:?}");
}

fn remove_in_order(is_reverse: bool) -> Vec<Costs> {
    let first = Vec::from_iter((0..2000).map(|number| entry(0, number)));
    let job =
        move |number| vec![vec![(entry(0, if is_reverse { 1999 - number } else { number }), true)]];
    costs_of(60, &first, 2000, job)
}

#[test]
fn nor_are_removals_in_order() {
    let costs = remove_in_order(false);
    assert!(costs.iter().all(|it| it.rerun < 0.4), "{costs:?}");
    let costs = rules::ErrandsOpenInboxes.broken_in(|| remove_in_order(false));
    assert!(costs.iter().all(|it| it.rerun > 0.5), "{costs:?}");
}

/// The root is left, with a few empty inboxes at most.
#[test]
fn leaves_that_removals_empty_do_not_pile_up() {
    for is_reverse in [false, true] {
        let costs = remove_in_order(is_reverse);
        assert!(costs.iter().all(|it| it.cells <= 7), "{costs:?}");
    }
    let costs = rules::LeavesWithInboxesAreMerged.broken_in(|| remove_in_order(true));
    assert!(costs.iter().all(|it| it.cells > 20), "{costs:?}");
}
