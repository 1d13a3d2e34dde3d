//! Inboxes, which let many transactions edit one leaf of a tree without conflicting.
//!
//! Each edit of a leaf has to wait for the one before. So a leaf where edits queue up opens an **inbox**. An insertion
//! then only glimpses the leaf, and writes its entry to a cell of the inbox that is chosen by a hash. A removal empties
//! that cell.
//!
//! - An inbox's **label** is a cell that holds its span for exactly as long as a leaf lists the inbox. An
//!   insertion relies on the label in place of the leaf.
//! - Its **room** is a counter. An entry takes its weight from it when it comes, and gives that back if it is removed.
//!   So a reader that has the room, and entries which account for all the weight that is gone, has every entry. That
//!   holds for as long as the room and those entries' cells are unchanged. The listing that led it to them is only a hint.
//! - When an inbox is **drained** into its leaf, its label, its room and all its cells are emptied. So a cell that holds
//!   an entry is in an inbox that a leaf lists, and a removal need rely on nothing else.
//!
//! Now and then an insertion **rotates** the inboxes. It opens a new one, and drains the one before last, which
//! no one is using any more. So a rotation does not conflict with the insertions that are under way.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use futures_util::future::try_join_all;
use tessel_wire::{Ask, Found, Key, Lock, Shape, Value, VarId, Want};
use twox_hash::XxHash64;

use super::access::{Pass, Pause, damaged, unless_waiting};
use super::page::{Entry, Page, Span};
use super::shape::LEAF_ENTRIES;
use crate::attempt::{Attempt, Halt, each};
use crate::snapshot::Source;
use crate::{Stop, Tx, rules};

/// The index of the first inbox's label. Each inbox has 2³² cells, of which its label is the first.
const FIRST_LABEL: u64 = 3 << 62;
const CELL_BITS: u32 = 32;
/// The room in a new inbox. A leaf has room for the entries of two, in one value.
const ROOM: i64 = 192 << 10;
/// What an entry weighs besides its bytes.
const TARE: i64 = 24;
/// A leaf that has this many inboxes opens one only by rotating another.
const MAX_INBOXES: usize = 2;
/// A new inbox takes over no more bytes of entries than this, which bounds what that adds to a transaction.
const MAX_TAKEN_BYTES: usize = 8 << 10;
/// One entry in this many rotates the inbox that it is put in.
const ROTATE_EVERY: u64 = 128;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Inbox {
    pub number: u64,
    /// Whether insertions that begin now are to use it.
    pub is_open: bool,
    /// How the entries that come compare with those before them. It is `Equal` until that is known.
    pub drift: Ordering,
    pub span: Span,
}

impl Inbox {
    pub fn label(&self, tree: VarId) -> Key {
        tree.at(FIRST_LABEL | self.number << CELL_BITS)
    }

    /// The only cell of it that can have this entry.
    pub fn cell_for(&self, tree: VarId, entry: &[u8]) -> Key {
        tree.at(self.label(tree).index | XxHash64::oneshot(0, entry) >> CELL_BITS | 1)
    }

    fn label_value(&self) -> Value {
        let mut bytes = Vec::new();
        self.span.write(&mut bytes);
        bytes[..].into()
    }
}

fn number_of(label: Key) -> u64 {
    (label.index - FIRST_LABEL) >> CELL_BITS
}

fn room_of(label: Key) -> Key {
    label.var.at(Shape::FIELD_COUNTS.start | number_of(label))
}

fn label_of(cell: Key) -> Key {
    cell.var.at(cell.index >> CELL_BITS << CELL_BITS)
}

fn weight(entry: &[u8]) -> i64 {
    TARE + entry.len() as i64
}

/// Whether the insertion of this entry should rotate its inbox, or drain one that it cannot use.
pub(super) fn rotates(entry: &[u8]) -> bool {
    XxHash64::oneshot(0, entry).is_multiple_of(ROTATE_EVERY)
}

/// The cells that a host has listed in an inbox.
pub(super) struct Listed {
    cells: Vec<u64>,
    /// Whether the attempt had read the inbox's room by then.
    is_after_room: bool,
}

/// What a pass does to inboxes.
#[derive(Default)]
pub(super) struct Mail {
    /// The leaves that a rerun has locked, and then not needed because they have an inbox.
    pub bypassed: Vec<Key>,
    /// An entry of each leaf that is to open an inbox, once the leaves have been split.
    pub crowded: Vec<(VarId, Entry)>,
    /// The values of the new inboxes' labels, and the entries that each takes over from its leaf.
    opened: BTreeMap<Key, (Value, BTreeMap<Key, Entry>)>,
    /// The entries that are removed from inboxes, by their cells.
    withdrawn: BTreeMap<Key, Entry>,
    /// The new entries, by their cells.
    posted: BTreeMap<Key, Entry>,
    /// For each drained inbox, its label, its room and the cells of its entries.
    drained: Vec<(Key, i64, Vec<Key>)>,
}

impl Mail {
    pub fn has_opened(&self, label: Key) -> bool {
        self.opened.contains_key(&label)
    }

    pub fn apply(self, attempt: &mut Attempt) -> Result<(), Halt> {
        for (label, (value, entries)) in self.opened {
            attempt.write(label, value)?;
            let weighed = entries.values().filter(|_| rules::TakenEntriesUseRoom.kept());
            attempt.add(room_of(label), ROOM - weighed.map(|it| weight(it)).sum::<i64>())?;
            entries.into_iter().try_for_each(|(cell, it)| attempt.write(cell, it[..].into()))?;
        }
        for (cell, entry) in self.posted {
            attempt.write(cell, entry[..].into())?;
            attempt.deduct(room_of(label_of(cell)), weight(&entry))?;
        }
        for (cell, entry) in self.withdrawn {
            attempt.write(cell, Value::default())?;
            attempt.add(room_of(label_of(cell)), weight(&entry))?;
        }
        for (label, room, cells) in self.drained {
            cells.into_iter().try_for_each(|cell| attempt.write(cell, Value::default()))?;
            if rules::DrainsShutInboxes.kept() {
                attempt.write(label, Value::default())?;
                attempt.take(room_of(label), room)?;
            }
        }
        Ok(())
    }
}

impl Pass<'_> {
    /// Puts `entry` in an inbox. Returns false if that has no place for it, or has been drained.
    pub fn post(&mut self, tree: VarId, inbox: &Inbox, entry: &Entry) -> Result<bool, Pause> {
        let (label, attempt) = (inbox.label(tree), &self.state.attempt);
        let cell = inbox.cell_for(tree, entry);
        let earlier = self.mail.posted.iter().filter(|(cell, _)| label_of(**cell) == label);
        let wanted = weight(entry) + earlier.map(|(_, entry)| weight(entry)).sum::<i64>();
        let is_presumed = attempt.may_presume && attempt.view.known(room_of(label)).is_none();
        let has_room = match attempt.require_enough(room_of(label), wanted) {
            _ if is_presumed => Ok(true),
            Err(Halt::Stop(Stop::Retry)) => Ok(false),
            enough => self.need(enough).map(|_| true),
        };
        let is_listed = self.rely_on(label).map(|value| value == inbox.label_value());
        let is_free =
            self.rely_on(cell)?.bytes().is_empty() && !self.mail.posted.contains_key(&cell);
        let fits = has_room? & is_listed? & is_free;
        if fits {
            self.mail.posted.insert(cell, entry.clone());
        }
        Ok(fits)
    }

    /// Removes `entry` from whichever of these inboxes has it. Returns false if none has.
    pub fn withdraw(
        &mut self,
        tree: VarId,
        inboxes: &[Inbox],
        entry: &Entry,
    ) -> Result<bool, Pause> {
        let cells =
            inboxes.iter().filter(|it| it.span.has(entry)).map(|it| it.cell_for(tree, entry));
        let cells = Vec::from_iter(cells);
        let values = self.need(each(&cells, |cell| self.state.attempt.read(cell)))?;
        let found = values.iter().position(|value| value.bytes() == &entry[..]);
        self.mail.withdrawn.extend(found.map(|at| (cells[at], entry.clone())));
        Ok(found.is_some())
    }

    /// An inbox's room, and its entries with their cells, before this pass's own changes.
    pub fn contents(&mut self, label: Key) -> Result<(i64, Vec<(Key, Entry)>), Pause> {
        let attempt = &self.state.attempt;
        let (mut indexes, is_last_word) = self.listed(label)?;
        let own = attempt.changes.sets_from(label.var.at(label.index + 1)).map(|(index, _)| index);
        indexes.extend(own.take_while(|&index| label_of(label.var.at(index)) == label));
        let cells = Vec::from_iter(indexes.into_iter().map(|index| label.var.at(index)));
        let room = self.need(attempt.count(room_of(label)));
        let (values, room) = (self.need(each(&cells, |cell| attempt.read(cell)))?, room?);
        let filled = cells.into_iter().zip(&values).filter(|(_, value)| !value.bytes().is_empty());
        let entries =
            Vec::from_iter(filled.map(|(cell, value)| (cell, Entry::from(value.bytes()))));
        let is_all = entries.iter().map(|(_, entry)| weight(entry)).sum::<i64>() == ROOM - room;
        if is_all || !rules::InboxesAreWeighed.kept() {
            Ok((room, entries))
        } else if !matches!(self.state.source, Source::Leaders) {
            Err(damaged(label).into())
        } else if is_last_word {
            Err(Pause::Stop(Stop::Conflict))
        } else {
            self.needs.listings.insert(label);
            Err(Pause::Wait)
        }
    }

    /// The indexes at which an inbox is said to have entries, and whether asking again would be of no use.
    fn listed(&mut self, label: Key) -> Result<(BTreeSet<u64>, bool), Pause> {
        if let Source::Leaders = self.state.source {
            let Some(listed) = self.notes.listed.get(&label) else {
                self.needs.listings.insert(label);
                return Err(Pause::Wait);
            };
            return Ok((listed.cells.iter().copied().collect(), listed.is_after_room));
        }
        let (mut cells, mut next) = (Vec::new(), Some(label.index + 1));
        while let Some(from) = next {
            let listing = self.need(self.state.attempt.stored_listing(label.var, from))?;
            next = add_listed(label, &listing, &mut cells);
        }
        Ok((cells.into_iter().collect(), true))
    }

    /// Moves the entries of a leaf's chosen inboxes into it, and returns them in order.
    pub fn drain(
        &mut self,
        leaf: Key,
        is_chosen: impl Fn(&Inbox) -> bool,
    ) -> Result<Vec<Entry>, Pause> {
        let page = self.firm_page(leaf)?;
        let labels = page.inboxes.iter().filter(|it| is_chosen(it)).map(|it| it.label(leaf.var));
        let labels = Vec::from_iter(labels);
        drop(page);
        if labels.is_empty() {
            return Ok(Vec::new());
        }
        let mut stored = Vec::new();
        for &label in &labels {
            if !self.mail.has_opened(label) {
                stored.push(unless_waiting(self.contents(label))?.map(|it| (label, it)));
            }
        }
        let mut moved = Vec::new();
        for (label, (room, entries)) in
            stored.into_iter().collect::<Option<Vec<_>>>().ok_or(Pause::Wait)?
        {
            self.mail.drained.push((label, room, entries.iter().map(|it| it.0).collect()));
            let stays = |(cell, _): &(Key, Entry)| {
                self.mail.withdrawn.remove(cell).is_none() || !rules::DrainsOmitRemovals.kept()
            };
            moved.extend(entries.into_iter().filter(stays).map(|it| it.1));
        }
        self.mail.opened.retain(|label, _| !labels.contains(label));
        let is_moved = |(cell, _): &(Key, Entry)| labels.contains(&label_of(*cell));
        let posted: BTreeMap<_, _>;
        (posted, self.mail.posted) =
            mem::take(&mut self.mail.posted).into_iter().partition(is_moved);
        moved.extend(posted.into_values());
        moved.sort_unstable();
        let Page { entries, inboxes, .. } = self.page_mut(leaf);
        inboxes.retain(|inbox| !is_chosen(inbox));
        entries.extend_from_slice(&moved);
        entries.sort();
        entries.dedup();
        Ok(moved)
    }

    /// Gives a leaf a new inbox.
    fn open_inbox(&mut self, leaf: Key, span: Span, drift: Ordering) -> Result<Inbox, Pause> {
        let label = self.free_cell(|random| label_of(leaf.var.at(FIRST_LABEL | random)))?;
        let inbox = Inbox { number: number_of(label), is_open: true, drift, span };
        self.mail.opened.insert(label, (inbox.label_value(), BTreeMap::new()));
        self.page_mut(leaf).inboxes.push(inbox.clone());
        Ok(inbox)
    }

    /// Opens an inbox for all of `entry`'s leaf that has none. If that leaf has just lost an entry, the inbox takes
    /// over the others, so that they can be removed without conflicts too. The last stays, since only a removal from
    /// the leaf itself merges it.
    pub fn relieve(&mut self, tree: VarId, entry: &Entry) -> Result<(), Pause> {
        let (leaf, _) = self.find(tree, entry, 0)?;
        let page = self.firm_page(leaf)?;
        let mut span = page.span.clone();
        for Inbox { span: taken, .. } in &page.inboxes {
            match taken.start > *entry {
                true => span.end = span.end.min(taken.start.clone()),
                false => span.start = span.start.max(taken.end.clone()),
            }
        }
        if page.inboxes.len() >= MAX_INBOXES || !span.has(entry) {
            return Ok(());
        }
        let inbox = self.open_inbox(leaf, span, Ordering::Equal)?;
        if self.shrunk.contains(&leaf) && page.weight_in(&inbox.span) <= MAX_TAKEN_BYTES {
            let all_but_last = page.entries_in(&inbox.span).iter().rev().skip(1);
            let taken = all_but_last.map(|it| (inbox.cell_for(tree, it), it.clone()));
            let taken = BTreeMap::from_iter(taken);
            let page = self.page_mut(leaf);
            page.entries.retain(|it| taken.get(&inbox.cell_for(tree, it)) != Some(it));
            page.latest = 0;
            self.mail.opened.insert(inbox.label(tree), (inbox.label_value(), taken));
        }
        Ok(())
    }

    /// Replaces a leaf's open inbox, and drains the one before that. `newest` is an entry that is on its way.
    pub fn rotate(&mut self, leaf: Key, open: &Inbox, newest: &Entry) -> Result<(), Pause> {
        let drained = self.drain(leaf, |it| !it.is_open && it.span.overlaps(&open.span));
        let drained = unless_waiting(drained)?.unwrap_or_default();
        // Even slow insertions have moved past the older half of those, so the leaf may soon shed it.
        let (mut span, mut drift) = (open.span.clone(), open.drift);
        if let Some(middle) = drained.get(drained.len() / 2).filter(|it| span.is_split_by(it)) {
            // A slow insertion looks like a descending one, so descent needs better evidence.
            if newest > middle || (*newest < drained[0] && drained.len() >= LEAF_ENTRIES) {
                drift = drift.then(newest.cmp(middle));
            }
            match drift {
                Ordering::Greater => span.start = middle.clone(),
                Ordering::Less => span.end = middle.clone(),
                Ordering::Equal => {}
            }
        }
        if self.firm_page(leaf)?.weight_in(&span) > ROOM as usize {
            return self.drain(leaf, |it| it == open).map(drop);
        }
        self.page_mut(leaf)
            .inboxes
            .iter_mut()
            .filter(|it| *it == open)
            .for_each(|it| it.is_open = false);
        self.open_inbox(leaf, span, drift).map(drop)
    }
}

impl Tx {
    /// Asks which cells of these inboxes have entries, without relying on the answers.
    pub(super) async fn list_inboxes(&self, labels: BTreeSet<Key>) -> Result<(), Stop> {
        try_join_all(labels.into_iter().map(|label| self.list_inbox(label))).await.map(drop)
    }

    async fn list_inbox(&self, label: Key) -> Result<(), Stop> {
        let is_after_room = self.with(|state| Ok(state.attempt.count(room_of(label)).is_ok()))?;
        let (mut cells, mut next) = (Vec::new(), Some(label.index + 1));
        while let Some(from) = next {
            let ask = Ask { key: label.var.head(), want: Want::Listing(from), lock: Lock::None };
            next = match self.fetch(vec![ask]).await?.sightings.pop().map(|it| it.seen.found) {
                Some(Found::Listing(listing)) => add_listed(label, &listing, &mut cells),
                _ => None,
            };
        }
        self.with(|state| {
            state
                .attempt
                .trees
                .get_or_insert_default()
                .listed
                .insert(label, Listed { cells, is_after_room });
            Ok(())
        })
    }
}

/// Adds the cells of one inbox in `listing` to `cells`. Returns where to go on, if it may have more.
fn add_listed(label: Key, listing: &tessel_wire::Listing, cells: &mut Vec<u64>) -> Option<u64> {
    let is_inside = |index: &u64| label_of(label.var.at(*index)) == label;
    cells.extend(listing.indexes.iter().copied().take_while(is_inside));
    listing.next.filter(is_inside)
}
