//! The recent extremes of the counts that attempts rely on being within bounds.
//!
//! A busy count gets a new version every few microseconds, so its version shows only that it has been
//! within bounds for that long. An attempt that also read another host could then never find a timestamp
//! at which both answers were true, and would end by locking the count. So once a count has been asked
//! about, the leader notes how low and how high it goes.
//!
//! - At every timestamp from an entry's `since` on, its count is within the entry's range, or else within
//!   the range that [escrow](super::escrow) gives now.
//! - Changes may be applied out of the order of their timestamps. So each widens the range by every count
//!   that it and the undecided changes could make.
//! - An entry that has missed a version of its count is not used.

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::{Bounds, Cell, Content, Key, Timestamp, Write};

use super::{View, escrow};
use crate::{rules, timing};

/// Past this many counts, no more are followed. That costs only reruns.
const MAX_COUNTS: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
struct Entry {
    since: Timestamp,
    range: Bounds,
    /// The count's version after the last change that was noted.
    version: Timestamp,
    asked_at: Time,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Extremes {
    counts: FxHashMap<Key, Entry>,
    swept_at: Time,
}

impl Extremes {
    /// The timestamp since which the count has been within `bounds`, whichever way undecided
    /// transactions go.
    pub fn within_since(&self, key: Key, bounds: Bounds, view: View) -> Option<Timestamp> {
        let version = escrow::version_if_within(key, bounds, view)?;
        let entry = self.counts.get(&key).filter(|it| it.version == version);
        Some(entry.filter(|it| bounds.covers(it.range)).map_or(version, |it| it.since))
    }

    /// Follows a count that has just been answered to be within some bounds `since` then.
    pub fn follow(&mut self, key: Key, since: Timestamp, view: View) {
        let has_room = self.counts.len() < MAX_COUNTS;
        match (self.counts.get_mut(&key), escrow::range(key, view)) {
            (Some(entry), _) if entry.since == since => entry.asked_at = view.now,
            (entry, Some((version, range))) if has_room || entry.is_some() => {
                self.counts
                    .insert(key, Entry { since: version, range, version, asked_at: view.now });
            }
            _ => {}
        }
    }

    /// Notes a write that is about to leave `new` in its cell.
    pub fn note(&mut self, write: &Write, new: &Cell, view: View) {
        let key = write.cell();
        if let Content::Count(count) = new.content
            && let Some(entry) = self.counts.get_mut(&key)
            && let Some(&Cell { version, content: Content::Count(old) }) = view.state.cell(key)
            && let Some((_, reachable)) =
                escrow::range(key, view).filter(|_| version == entry.version)
        {
            entry.version = new.version;
            if rules::ExtremesAreNoted.kept() {
                // A guarded claim's take may have a timestamp before puts that have been applied.
                let is_take = count < old && !matches!(write, Write::Add(..));
                let past = entry.range.widen(if is_take { count - old } else { 0 });
                let present = reachable.widen(count - old);
                entry.range =
                    Bounds { min: past.min.min(present.min), max: past.max.max(present.max) };
            }
        }
    }

    /// Stops following the counts that have not been asked about lately.
    pub fn sweep(&mut self, now: Time) {
        if !self.counts.is_empty() && now >= self.swept_at + timing::EXTREMES_MEMORY {
            let since = std::mem::replace(&mut self.swept_at, now);
            self.counts.retain(|_, entry| entry.asked_at >= since);
        }
    }
}
