//! Edits of different entries do not queue for one leaf of a tree.

use std::cell::Cell;
use std::rc::Rc;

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
    let outcome = worker.atomically(body, std::future::pending()).await;
    outcome.result.unwrap();
    outcome.attempts > 1
}

/// Has 60 tasks make the calls of `count` jobs in all, on a tree that begins with `first`. The tree must end with just the
/// entries that they leave, and under a `share` of the calls may be rerun.
fn few_are_rerun(
    share: f64,
    first: &[Entry],
    count: u32,
    job: impl Fn(u32) -> Vec<Edits> + Copy + 'static,
) {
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
        for worker in world.workers().repeat(20) {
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
        assert!(rerun < share, "{rerun} of the calls were rerun");

        let found = Rc::new(std::cell::OnceCell::new());
        let result = found.clone();
        world.spawn(0, |context| async move {
            let body = async |tx: &Tx| tx.range(&[tree], Span::all(), false, usize::MAX).await;
            _ = result.set(context.worker.atomically(body, std::future::pending()).await.result);
        });
        world.run_until("the range", |_| found.get().is_some())?;
        assert!(found.get().unwrap().as_ref().unwrap().iter().eq(&wanted));
        Ok(())
    });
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

#[test]
fn nor_are_the_changes_of_an_index_of_states() {
    let job = |number| {
        let [done, ready, running] = [0, 1, 2].map(|state| entry(state, number));
        let (start, finish) =
            ([(ready.clone(), true), (running.clone(), false)], [(running, true), (done, false)]);
        vec![vec![(ready, false)], start.into(), finish.into()]
    };
    few_are_rerun(0.5, &[], 1500, job);
}

#[test]
fn nor_are_all_removals_in_order() {
    let first = Vec::from_iter((0..2000).map(|number| entry(0, number)));
    few_are_rerun(0.85, &first, 2000, |number| vec![vec![(entry(0, number), true)]]);
}

/// An inbox takes over its leaf's entries, and keeps each in a cell of its own long after the crowd has gone.
#[test]
#[should_panic(expected = "the tree has swollen")]
fn known_issue_a_crowds_removals_in_order_leave_a_tree_no_larger() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let tree = world.create(0, [Create(HostId(1), Shape::RecordTable)]).unwrap()[0];
    world.expect_trees(vec![tree]);
    let sizes = Rc::new(Cell::new(None));
    let result = sizes.clone();
    world.spawn(0, move |context| async move {
        let worker = &context.worker;
        let count_cells = async |tx: &Tx| {
            let (mut cells, mut next) = (0, Some(0));
            while let Some(from) = next {
                let listing = tx.list(tree, from).await?;
                (cells, next) = (cells + listing.indexes.len(), listing.next);
            }
            Ok::<_, tessel_worker::Stop>(cells)
        };
        let cells = async || worker.atomically(count_cells, std::future::pending()).await.result;
        edit(worker, tree, (0..2000).map(|it| (entry(0, it), false)).collect()).await;
        let (before, next) = (cells().await.unwrap(), Cell::new(0));
        let remove = async |_| {
            while let number @ ..2000 = next.replace(next.get() + 4) {
                edit(worker, tree, vec![(entry(0, number), true)]).await;
            }
        };
        futures_util::future::join_all((0..60).map(&remove)).await;
        context.sleep(ms(5000)).await;
        result.set(Some([before, cells().await.unwrap()]));
    });
    world.run_until("every removal", |_| sizes.get().is_some()).unwrap();
    let [before, after] = sizes.get().unwrap();
    assert!(after <= 2 * before, "the tree has swollen from {before} cells to {after}");
}
