//! Reading the entries in a span, from several trees as if they were one.

use std::sync::Arc;

use tessel_wire::{Key, VarId};

use super::access::{Pass, Pause, Probe, Reached, unless_waiting};
use super::page::{Entry, Page, Span, successor};
use super::shape::{CHILDREN, LEAF_ENTRIES};
use crate::{Stop, Tx, rules};

/// The most entries that one series of passes looks for.
const STEP: usize = 2048;

/// What an attempt has been told: that these are all the entries in a span of some trees.
#[derive(Clone)]
pub struct RangeRead {
    pub trees: Vec<VarId>,
    pub span: Span,
    pub is_reverse: bool,
    pub entries: Vec<Entry>,
}

/// The leaves that a pass has found, and the part of its span that they cover in every tree.
struct Found {
    leaves: Vec<(Key, Arc<Page>)>,
    covered: Span,
    is_reverse: bool,
}

impl Found {
    /// Sorts `entries` and keeps the first `limit`. If it has that many, what lies beyond them no longer matters.
    fn keep_first(&mut self, entries: &mut Vec<Entry>, limit: usize) {
        entries.sort();
        if self.is_reverse {
            entries.reverse();
        }
        entries.truncate(limit);
        match entries.get(limit - 1) {
            Some(last) if self.is_reverse => self.covered.start = last.clone(),
            Some(last) => self.covered.end = successor(last),
            None => {}
        }
    }
}

impl Tx {
    /// The first `limit` entries that any of these trees has in `span`, in ascending order or in reverse.
    ///
    /// If the attempt parks, it is woken by any change to that answer, and by no other change to the trees.
    pub async fn range(
        &self,
        trees: &[VarId],
        mut span: Span,
        is_reverse: bool,
        limit: usize,
    ) -> Result<Vec<Entry>, Stop> {
        let (mut entries, mut rest) = (Vec::new(), span.clone());
        while entries.len() < limit && !rest.is_empty() {
            let wanted = STEP.min(limit - entries.len());
            let step = |pass: &mut Pass| pass.range(trees, &rest, is_reverse, wanted);
            let (mut more, covered) = self.in_passes(trees, step).await?;
            entries.append(&mut more);
            if is_reverse { rest.end = covered.start } else { rest.start = covered.end }
        }
        if is_reverse {
            span.start = rest.end
        } else {
            span.end = rest.start
        }
        if !self.is_on_cut() && !span.is_empty() {
            let read =
                RangeRead { trees: trees.into(), span, is_reverse, entries: entries.clone() };
            self.with(|state| {
                state.attempt.trees.get_or_insert_default().ranges.push(read);
                Ok(())
            })?;
        }
        Ok(entries)
    }
}

impl Pass<'_> {
    /// Up to `limit` entries from the near end of `span`, and the part of it in which there are no others.
    fn range(
        &mut self,
        trees: &[VarId],
        span: &Span,
        is_reverse: bool,
        limit: usize,
    ) -> Result<(Vec<Entry>, Span), Pause> {
        let mut found = Found { leaves: Vec::new(), covered: span.clone(), is_reverse };
        // The trees are expected to have about equal shares of any span.
        let share = limit.min(limit / trees.len().max(1) * 9 / 8 + 8);
        for &tree in trees {
            unless_waiting(self.find_leaves(tree, span, share, &mut found))?;
        }
        self.require_all()?;
        let in_leaves = found.leaves.iter().flat_map(|(_, leaf)| leaf.entries_in(&found.covered));
        let mut entries = Vec::from_iter(in_leaves.cloned());
        found.keep_first(&mut entries, limit);
        for (cell, leaf) in found.leaves.iter().filter(|it| it.1.span.overlaps(&found.covered)) {
            if rules::RangesRelyOnLeaves.kept() {
                unless_waiting(self.rely_on(*cell))?;
            }
            for inbox in leaf.inboxes.iter().filter(|it| it.span.overlaps(&found.covered)) {
                let posted =
                    unless_waiting(self.contents(inbox.label(cell.var)))?.unwrap_or_default().1;
                entries
                    .extend(posted.into_iter().map(|it| it.1).filter(|it| found.covered.has(it)));
            }
        }
        found.keep_first(&mut entries, limit);
        Ok((entries, found.covered))
    }

    /// Finds one tree's leaves from the near end of `span`, until they have `share` entries. It goes on past a
    /// page that has yet to be fetched, so that one round fetches all that are likely to be needed.
    fn find_leaves(
        &mut self,
        tree: VarId,
        span: &Span,
        share: usize,
        found: &mut Found,
    ) -> Result<(), Pause> {
        let (mut rest, mut count) = (span.clone(), 0);
        while count < share && !rest.is_empty() {
            let probe =
                if found.is_reverse { Probe::JustBelow(&rest.end) } else { Probe::At(&rest.start) };
            let (passed, entries) = match self.descend(tree, probe, 0)? {
                Reached::Unfetched(0, span) => (span, LEAF_ENTRIES / 2),
                Reached::Unfetched(_, span) => (span, LEAF_ENTRIES * CHILDREN / 4),
                Reached::Page(cell, leaf) => {
                    found.leaves.push((cell, leaf.clone()));
                    (leaf.span.clone(), leaf.entries_in(&rest).len())
                }
            };
            count += entries;
            if found.is_reverse { rest.end = passed.start } else { rest.start = passed.end }
        }
        let covered = &mut found.covered;
        match found.is_reverse {
            true => covered.start = rest.end.max(covered.start.clone()),
            false => covered.end = rest.start.min(covered.end.clone()),
        }
        Ok(())
    }
}
