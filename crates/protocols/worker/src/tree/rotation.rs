//! Keeping [inboxes](super::inbox) small, since a range reads the whole of each that it overlaps.
//!
//! Now and then an insertion **rotates** its leaf's inboxes. It closes the open one, opens another, and drains the one that
//! was closed before. A rotation is put off while calls still edit that one. So it conflicts with few of the edits that are
//! under way, and an entry that is soon removed seldom reaches the leaf.
//!
//! When to rotate is decided from hints, on which no answer depends.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::slice;

use tessel_wire::{Ask, Bounds, Key, Lock, Want};
use twox_hash::XxHash64;

use super::access::{Pass, Pause, unless_waiting};
use super::inbox::{Inbox, ROOM, room_of, weight};
use super::page::{Entry, Span};
use super::shape::LEAF_ENTRIES;
use crate::snapshot::Source;
use crate::{Stop, Tx, rules};

/// One entry in this many rotates the inbox that it is put in, if that is due.
const ROTATE_EVERY: u64 = 128;
/// A closed inbox is idle once it has had no edit for one part in this many of the time since it was closed,
const IDLE_PARTS: u64 = 4;
/// or for as long as the open one has taken to gain this many entries.
const IDLE_ENTRIES: u64 = 16;
/// An open inbox with this many entries is rotated even if the closed one is busy.
const MAX_ENTRIES: u64 = 384;
/// Fewer drained entries than this may be all that removals have left, and do not show where insertions are going.
const MIN_TREND: usize = 16;

/// Whether the insertion of this entry should rotate its inbox, or drain one that it cannot use.
pub(super) fn rotates(entry: &[u8]) -> bool {
    XxHash64::oneshot(0, entry).is_multiple_of(ROTATE_EVERY)
}

impl Inbox {
    /// Whether a rotation of `open` drains it.
    fn precedes(&self, open: &Self) -> bool {
        !self.is_open && self.span.overlaps(&open.span)
    }
}

impl Pass<'_> {
    /// Whether the closed ones among a leaf's `inboxes` are idle, or else `open` is large. `newest` stands for its entries.
    pub fn is_rotation_due(
        &mut self,
        leaf: Key,
        inboxes: &[Inbox],
        (open, newest): (&Inbox, &Entry),
    ) -> Result<bool, Pause> {
        let closed = Vec::from_iter(inboxes.iter().filter(|it| it.precedes(open)));
        if closed.is_empty()
            || !matches!(self.state.source, Source::Leaders)
            || !rules::BusyInboxesStay.kept()
        {
            return Ok(true);
        }
        // Unlike an exact count, this answer holds up no one who is changing the room.
        let any = Want::Within(Bounds::ANY);
        let mut room = |it: &Inbox| self.version(room_of(it.label(leaf.var)), any.clone());
        let (edits, open_room) = (Vec::from_iter(closed.into_iter().map(&mut room)), room(open));
        let (opened, clock) = self.version(open.label(leaf.var), Want::Exact)?;
        let edited = edits.into_iter().try_fold(0, |last, it| it.map(|it| it.0.max(last)))?;
        // Time counts only up to the open inbox's last edit, since a pause between bursts shows nothing.
        let now = open_room?.0;
        let (idle, life) = (now.saturating_sub(edited), now.saturating_sub(opened));
        // But edits that cancel out leave the room's version as it was, so a long pause counts too.
        let has_paused = clock.saturating_sub(edited) / IDLE_PARTS >= edited.saturating_sub(opened);
        if idle >= life / IDLE_PARTS || has_paused {
            return Ok(true);
        }
        let size = self.sizes(leaf.var, slice::from_ref(open))?[0] as u64;
        Ok(idle.saturating_mul(size) / IDLE_ENTRIES >= life
            || size >= MAX_ENTRIES
            || size as i64 * weight(newest) >= ROOM / 2)
    }

    /// When a cell last changed, and its host's clock. The attempt does not rely on those.
    fn version(&mut self, cell: Key, want: Want) -> Result<(u64, u64), Pause> {
        self.notes.versions.get(&cell).map(|(version, clock)| (version.0, clock.0)).ok_or_else(
            || {
                self.needs.versions.insert(cell, want);
                Pause::Wait
            },
        )
    }

    /// Replaces a leaf's open inbox, and drains the one before that. `newest` is an entry that is on its way.
    pub fn rotate(&mut self, leaf: Key, open: &Inbox, newest: &Entry) -> Result<(), Pause> {
        let drained = self.drain(leaf, |it| it.precedes(open));
        let drained = unless_waiting(drained)?.unwrap_or_default();
        // Even slow insertions have moved past the older half of those, so the leaf may soon shed it.
        let (mut span, mut drift) = (open.span.clone(), open.drift);
        if drained.len() >= MIN_TREND
            && let middle = &drained[drained.len() / 2]
            && span.is_split_by(middle)
        {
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
        // A leaf cannot split within an inbox's span, and must fit in one value.
        if self.firm_page(leaf)?.weight_in(&Span::all()) > 2 * ROOM as usize {
            return self.drain(leaf, |_| true).map(drop);
        }
        if self.firm_page(leaf)?.weight_in(&span) > ROOM as usize {
            return self.drain(leaf, |it| it == open).map(drop);
        }
        self.close_inbox(leaf, open);
        self.open_inbox(leaf, span, drift).map(drop)
    }
}

impl Tx {
    /// Asks when these cells last changed, without relying on the answers.
    pub(super) async fn fetch_versions(&self, wants: BTreeMap<Key, Want>) -> Result<(), Stop> {
        let asks = wants.into_iter().map(|(key, want)| Ask { key, want, lock: Lock::None });
        let fetched = self.fetch(asks.collect()).await?;
        self.with(|state| {
            let versions = fetched.sightings.iter().map(|it| (it.key, (it.seen.version, it.until)));
            state.attempt.trees.get_or_insert_default().versions.extend(versions);
            if fetched.conflict { Err(Stop::Conflict) } else { Ok(()) }
        })
    }
}
