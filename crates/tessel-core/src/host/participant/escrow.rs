//! Escrow (O'Neil, 1986), which lets many transactions change one count at once.
//!
//! A change relies on bounds, not on a version. It is accepted if its bounds, and those of every
//! undecided transaction, hold whichever of those transactions commit and in whatever order.

use tessel_wire::{Bounds, Content, Key, Timestamp};

use super::View;
use super::access::KeyAccess;
use crate::rules::Rule;

/// Whether an access to a count can be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// The answer depends on how undecided transactions end.
    Unsure,
    Outside,
    Overflow,
}

/// Judges an access to a key that holds `count` and has these intents.
pub fn judge<'a>(
    access: &KeyAccess,
    count: i64,
    intents: impl Iterator<Item = &'a KeyAccess> + Clone,
) -> Verdict {
    let intents = intents.filter(|_| Rule::Escrow.kept());
    let range = reachable(count, intents.clone());
    let still_fits = |intent: &KeyAccess| {
        let others =
            Bounds { min: range.min - intent.delta.min(0), max: range.max - intent.delta.max(0) };
        intent.bounds.covers(others.widen(access.delta))
    };
    if access.bounds.covers(range) && intents.clone().all(still_fits) {
        Verdict::Fits
    } else if intents.clone().next().is_some() {
        Verdict::Unsure
    } else if count.checked_add(access.delta).is_none() {
        Verdict::Overflow
    } else {
        Verdict::Outside
    }
}

/// A count's version, and the range that it stays in whichever way undecided transactions go.
pub fn range(key: Key, view: View) -> Option<(Timestamp, Bounds)> {
    let cell = view.state.cell(key)?;
    let Content::Count(count) = cell.content else { return None };
    Some((cell.version, reachable(count, view.intents.on(key))))
}

/// Every value that `count` could have once some of `intents` have committed.
fn reachable<'a>(count: i64, intents: impl Iterator<Item = &'a KeyAccess>) -> Bounds {
    intents.fold(Bounds::exactly(count), |range, intent| range.widen(intent.delta))
}
