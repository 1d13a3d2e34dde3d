//! Counts that many transactions change at once.
//!
//! A change relies on bounds, not on a version. It is admitted if its bounds, and those of every
//! undecided commit, hold whichever of those commit and in whatever order.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::{Bounds, Content, Key, Timestamp};

use super::claims::Claim;
use super::{Leader, Step};
use crate::Time;
use crate::rules::Rule;

/// How far back [`History`] reaches, at least.
const MEMORY: Duration = Duration::from_millis(100);

/// Whether a claim on a count can be granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// It hangs on undecided commits.
    Unsure,
    Outside,
    Overflow,
}

/// Everywhere that `count` could be once some of `claims` have committed.
fn swing<'a>(count: i64, claims: impl IntoIterator<Item = &'a Claim>) -> Bounds {
    claims.into_iter().fold(Bounds::exactly(count), |range, claim| widen(range, claim.delta))
}

fn widen(range: Bounds, delta: i64) -> Bounds {
    Bounds {
        min: range.min.saturating_add(delta.min(0)),
        max: range.max.saturating_add(delta.max(0)),
    }
}

/// Judges a claim on a key that holds `count` and has these marks.
pub fn judge<'a>(
    claim: &Claim,
    count: i64,
    marks: impl Iterator<Item = &'a Claim> + Clone,
) -> Verdict {
    let marks = marks.filter(|_| Rule::Escrow.kept());
    let range = swing(count, marks.clone());
    let spares = |mark: &Claim| {
        let others =
            Bounds { min: range.min - mark.delta.min(0), max: range.max - mark.delta.max(0) };
        mark.bounds.covers(widen(others, claim.delta))
    };
    if claim.bounds.covers(range) && marks.clone().all(spares) {
        Verdict::Fits
    } else if marks.clone().next().is_some() {
        Verdict::Unsure
    } else if count.checked_add(claim.delta).is_none() {
        Verdict::Overflow
    } else {
        Verdict::Outside
    }
}

/// Where lately changed counts have been.
///
/// A busy counter's version is always recent. If "there is enough" were true only from then, its
/// span would seldom overlap another host's, and most transfers would pay for an extra round.
/// A count that seldom changes is left out, which keeps the tables small enough for the cache.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Two generations, the older first, of: since this timestamp, the count has kept within these bounds.
    ranges: [FxHashMap<Key, (Timestamp, Bounds)>; 2],
    turned: Time,
}

impl History {
    fn note(&mut self, key: Key, version: Timestamp, range: Bounds, is_busy: bool, now: Time) {
        if now - self.turned > MEMORY {
            self.turned = now;
            self.ranges.swap(0, 1);
            self.ranges[1].clear();
        }
        let [older, newer] = &mut self.ranges;
        let newer = match is_busy {
            true => Some(newer.entry(key).or_insert((version, range))),
            false => newer.get_mut(&key),
        };
        for (_, known) in older.get_mut(&key).into_iter().chain(newer) {
            *known = Bounds { min: known.min.min(range.min), max: known.max.max(range.max) };
        }
    }

    fn since(&self, key: Key, bounds: Bounds) -> Option<Timestamp> {
        let mut known = self.ranges.iter().filter_map(|ranges| ranges.get(&key));
        known.find(|(_, range)| bounds.covers(*range)).map(|&(since, _)| since)
    }
}

impl Leader {
    /// From when the count is known to be within `bounds`, whichever way undecided commits go.
    pub(super) fn within_since(&self, key: Key, bounds: Bounds, step: &Step) -> Option<Timestamp> {
        let (version, range) = self.range(key, step)?;
        bounds.covers(range).then(|| self.history.since(key, bounds).unwrap_or(version))
    }

    /// Records where a count may go, now that `claim` is admitted.
    pub(super) fn note_admitted(&mut self, claim: &Claim, step: &Step) {
        if claim.delta != 0
            && let Some((version, range)) = self.range(claim.key, step)
        {
            let is_busy = self.clock.last().0 < version.0 + MEMORY.as_micros() as u64;
            self.history.note(claim.key, version, widen(range, claim.delta), is_busy, step.now);
        }
    }

    fn range(&self, key: Key, step: &Step) -> Option<(Timestamp, Bounds)> {
        let cell = step.state().cell(key)?;
        let Content::Count(count) = cell.content else { return None };
        Some((cell.version, swing(count, self.lines.marks(key))))
    }
}
