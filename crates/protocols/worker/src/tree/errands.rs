//! Changing a leaf's inboxes in an **errand**, which is a transaction of the worker's own.
//!
//! An errand moves entries between a leaf and its inboxes, and adds or removes none. The call that needs it waits
//! without relying on the leaf, and then goes on in the same attempt. So the calls at a crowded leaf do not queue for
//! its lock. If an errand fails, they edit the leaf themselves.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessel_wire::{Key, VarId};

use super::access::{Pass, Pause};
use super::edit::{Edit, HOT_STREAK, Plan};
use super::inbox::Inbox;
use super::page::Page;
use crate::{Finish, Stop, Tx, Worker, rules};

/// The most errands that one attempt waits for.
const MAX_ERRANDS: u8 = 4;
/// A tree is crowded from this [score](Errands::scores) on.
const CROWDED: u8 = 16;
const MAX_SCORE: u8 = 3 * CROWDED;
/// A worker that has scores for more trees than this forgets them all.
const MAX_SCORES: usize = 1024;

/// What a worker keeps for its errands.
#[derive(Default)]
pub struct Errands {
    /// The errand that is under way at each leaf. Any call that waits for one drives it.
    running: Mutex<FxHashMap<Key, WeakShared<BoxFuture<'static, ()>>>>,
    /// For each tree, the insertions and the removals each have a score. An edit of a leaf takes one from it, and adds
    /// two if it then loses that leaf. So it stays high only while most such edits lose.
    scores: Mutex<FxHashMap<(VarId, bool), u8>>,
}

impl Errands {
    /// Changes the score of such edits as this, and returns it.
    fn score(&self, edit: &Edit, change: i8) -> u8 {
        let (scores, key) = (&mut *self.scores.lock(), (edit.tree, edit.is_removal));
        let score = scores.remove(&key).unwrap_or(0).saturating_add_signed(change).min(MAX_SCORE);
        if scores.len() >= MAX_SCORES {
            scores.clear();
        }
        scores.extend((score > 0).then_some((key, score)));
        score
    }
}

/// What is to be done to a leaf, for the sake of an edit there.
pub(super) struct Errand {
    pub leaf: Key,
    pub edit: Edit,
    /// The inbox to rotate. Without one, the leaf is to open an inbox for the edit.
    pub rotated: Option<Inbox>,
}

impl Pass<'_> {
    /// Whether the attempt may wait for an errand at this leaf. A rerun's own locks could hold one up.
    pub fn may_run_errand(&self, leaf: Key) -> bool {
        self.state.locks.attempt == 1
            && self.notes.errands < MAX_ERRANDS
            && !self.is_relied_on(leaf)
    }

    /// The errand that should first open an inbox for an edit that has none, if its leaf is crowded.
    ///
    /// That is so if the edit has lost the leaf, and so have others or it has done so often. While most removals from
    /// the tree lose, a removal need not have lost, since removals in order crowd one leaf after another.
    pub fn relief_for(&mut self, (leaf, streak): (Key, usize), edit: &Edit) -> Option<Errand> {
        if self.is_relied_on(leaf) || !self.may_open(leaf) || !rules::ErrandsOpenInboxes.kept() {
            return None;
        }
        let has_lost = self.state.locks.has_lost_page(leaf, self.fetched(leaf)?);
        if !has_lost && self.errands.score(edit, 0) == 0 {
            return None;
        }
        let is_new = self.notes.scored.lock().insert(leaf);
        let score = self.errands.score(edit, if has_lost && is_new { 2 } else { 0 });
        let is_crowded = match has_lost {
            true => {
                score >= CROWDED
                    || streak + 1 >= HOT_STREAK
                    || self.state.locks.is_last_try_at_editing()
            }
            false => score >= CROWDED && edit.is_removal,
        };
        // The errand might wait for a rerun, which in turn waits for an item that this attempt has reserved.
        if is_crowded && self.may_run_errand(leaf) && !self.state.locks.may_hold {
            return Some(Errand { leaf, edit: edit.clone(), rotated: None });
        }
        if is_new && !has_lost {
            self.errands.score(edit, -1);
        }
        None
    }
}

impl Tx {
    /// Runs an errand, unless the worker has one under way at that leaf. An edit that has no inbox then waits for that.
    pub(super) async fn run_errand(&self, errand: Errand) -> Result<(), Stop> {
        let (leaf, is_rotation, errands) =
            (errand.leaf, errand.rotated.is_some(), &self.worker().0.errands);
        let awaited = {
            let running = &mut *errands.running.lock();
            running.retain(|_, it| it.upgrade().is_some_and(|it| it.peek().is_none()));
            match running.get(&leaf).and_then(WeakShared::upgrade) {
                Some(_) if is_rotation => None,
                Some(other) => Some(other),
                None => {
                    let own = errand.run(self.worker().clone()).boxed().shared();
                    running.extend(own.downgrade().map(|it| (leaf, it)));
                    Some(own)
                }
            }
        };
        if let Some(errand) = awaited {
            errand.await;
        }
        self.with(|state| {
            let notes = state.attempt.trees.get_or_insert_default();
            notes.errands += 1;
            notes.has_rotated |= is_rotation;
            self.forget_page(state, leaf);
            Ok(())
        })
    }
}

impl Errand {
    async fn run(self, worker: Worker) {
        let (mut call, trees) = (worker.errand(), [self.leaf.var]);
        while let Ok(tx) = call.begin().await {
            let result = match tx.in_passes(&trees, |pass| self.plan(pass)).await.transpose() {
                Some(plan) => plan.and_then(|plan| tx.apply_plan(plan)),
                None => break,
            };
            match call.finish(result.is_ok()).await {
                Ok(Finish::Rerun) => {}
                // No edit can lose a leaf that was relieved in advance. So the score falls, until some edit tries again.
                Ok(Finish::Done) if self.rotated.is_none() && call.attempts() == 1 => {
                    worker.0.errands.score(&self.edit, -1);
                    break;
                }
                _ => break,
            }
            // A rerun locks the leaf and every cell that it drains, so a call with no locks first sees whether it is needed.
            let mut look = worker.errand();
            let Ok(tx) = look.begin().await else { break };
            let Ok(Some(_)) = tx.in_passes(&trees, |pass| self.find_leaf(pass)).await else {
                break;
            };
        }
    }

    /// The edit's leaf, unless another call has done the errand.
    fn find_leaf(&self, pass: &mut Pass) -> Result<Option<(Key, Arc<Page>)>, Pause> {
        let Edit { tree, entry, is_removal } = &self.edit;
        let (leaf, page) = pass.find(*tree, entry, 0)?;
        let is_needed = match &self.rotated {
            Some(inbox) => page.inboxes.contains(inbox),
            None if *is_removal => page.can_hand_over(entry),
            None => page.open_inbox_for(entry).is_none(),
        };
        Ok(is_needed.then_some((leaf, page)))
    }

    fn plan(&self, pass: &mut Pass) -> Result<Option<Plan>, Pause> {
        let Some((leaf, page)) = self.find_leaf(pass)? else { return Ok(None) };
        let entry = &self.edit.entry;
        match &self.rotated {
            // A rerun has lost to an edit, but one edit does not make an inbox busy.
            Some(open)
                if pass.state.locks.attempt > 1
                    || pass.is_rotation_due(leaf, &page.inboxes, (open, entry))? =>
            {
                pass.rotate(leaf, open, entry)?
            }
            Some(_) => return Ok(None),
            None => pass.note_crowded(leaf, &self.edit)?,
        }
        pass.finish().map(Some)
    }
}
