//! Escrow (O'Neil, 1986), which lets many transactions change one count at once.
//!
//! A change relies on bounds, not on a version. It is accepted if its bounds, and those of every
//! undecided transaction, hold whichever of those transactions commit and in whatever order.

use std::collections::BTreeSet;

use tessel_wire::{Bounds, Content, Key, Timestamp};

use super::View;
use super::access::KeyAccess;
use crate::rules;

/// Whether an access to a count can be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Fits,
    /// The answer depends on how undecided transactions end.
    Unsure,
    /// The count is out of bounds however they end.
    Outside,
    Overflow,
}

/// All that escrow needs to know of the intents on a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Margins {
    /// The sums of their negative and of their positive deltas.
    down: i128,
    up: i128,
    /// Every intent's bounds hold beforehand exactly if the count cannot leave this range, whichever
    /// of them commit. An intent's own range is its bounds, widened by its own delta.
    floor: i128,
    ceiling: i128,
}

impl Margins {
    pub(super) fn of(intent: &KeyAccess) -> Self {
        let (down, up) = (i128::from(intent.delta.min(0)), i128::from(intent.delta.max(0)));
        let Bounds { min, max } = intent.bounds;
        Self { down, up, floor: i128::from(min) + down, ceiling: i128::from(max) + up }
    }

    /// Whether the intents may keep the count from rising as far as `count`.
    pub fn may_stop_below(self, count: i64) -> bool {
        self.ceiling - self.up < i128::from(count)
    }

    /// Whether every intent's bounds still hold if `count` may also change by `delta`.
    fn allow(self, count: i64, delta: i64) -> bool {
        let range = reachable(count, Some(self)).widen(delta);
        self.floor <= i128::from(range.min) && i128::from(range.max) <= self.ceiling
    }
}

/// The [`Margins`] of several intents, kept up to date as they come and go.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    down: i128,
    up: i128,
    /// Each intent's floor and ceiling, with a number that tells the intents apart.
    floors: BTreeSet<(i128, u64)>,
    ceilings: BTreeSet<(i128, u64)>,
}

impl Totals {
    pub fn add(&mut self, number: u64, intent: &KeyAccess) {
        let Margins { down, up, floor, ceiling } = Margins::of(intent);
        (self.down, self.up) = (self.down + down, self.up + up);
        self.floors.insert((floor, number));
        self.ceilings.insert((ceiling, number));
    }

    pub fn remove(&mut self, number: u64, intent: &KeyAccess) {
        let Margins { down, up, floor, ceiling } = Margins::of(intent);
        (self.down, self.up) = (self.down - down, self.up - up);
        self.floors.remove(&(floor, number));
        self.ceilings.remove(&(ceiling, number));
    }

    pub fn margins(&self) -> Margins {
        let floor = self.floors.last().map_or(i128::MIN, |it| it.0);
        let ceiling = self.ceilings.first().map_or(i128::MAX, |it| it.0);
        Margins { down: self.down, up: self.up, floor, ceiling }
    }
}

/// Judges an access to a key that holds `count`, and whose intents have these margins.
pub fn judge(access: &KeyAccess, count: i64, intents: Option<Margins>) -> Verdict {
    let intents = intents.filter(|_| rules::Escrow.kept());
    let others_still_fit = intents.is_none_or(|it| it.allow(count, access.delta));
    let (range, overflows) = (reachable(count, intents), count.checked_add(access.delta).is_none());
    let may_fit = range.min.max(access.bounds.min) <= range.max.min(access.bounds.max);
    if access.bounds.covers(range) && others_still_fit {
        Verdict::Fits
    } else if intents.is_some() && (may_fit || overflows) {
        Verdict::Unsure
    } else if overflows {
        Verdict::Overflow
    } else {
        Verdict::Outside
    }
}

/// A count's version, and the range that it stays in whichever way undecided transactions go.
pub fn range(key: Key, view: View) -> Option<(Timestamp, Bounds)> {
    let cell = view.state.cell(key)?;
    let Content::Count(count) = cell.content else { return None };
    Some((cell.version, reachable(count, view.intents.margins(key))))
}

/// A count's version, if it stays within `bounds` whichever way undecided transactions go.
pub fn version_if_within(key: Key, bounds: Bounds, view: View) -> Option<Timestamp> {
    let (version, range) = range(key, view)?;
    bounds.covers(range).then_some(version)
}

/// Every value that `count` could have once some of `intents` have committed.
fn reachable(count: i64, intents: Option<Margins>) -> Bounds {
    let moved = |by: i128| (i128::from(count) + by).clamp(i64::MIN.into(), i64::MAX.into()) as i64;
    intents.map_or(Bounds::exactly(count), |it| Bounds { min: moved(it.down), max: moved(it.up) })
}

/// The model tries every subset of the transactions that could commit before each one.
#[test]
fn an_access_fits_exactly_if_all_bounds_hold_in_every_order() {
    let all_hold = |count: i64, all: &[KeyAccess]| {
        (0..1 << all.len()).all(|subset: usize| {
            let (before, after): (Vec<_>, Vec<_>) =
                all.iter().enumerate().partition(|(at, _)| subset >> at & 1 == 1);
            let value = count + before.iter().map(|(_, it)| it.delta).sum::<i64>();
            after.iter().all(|(_, it)| it.bounds.covers(Bounds::exactly(value)))
        })
    };
    let key = tessel_wire::VarId::root(tessel_wire::HostId(1)).head();
    for seed in 0..300 {
        let (mut rng, mut totals) = (fastrand::Rng::with_seed(seed), Totals::default());
        let mut intents: Vec<(u64, KeyAccess)> = Vec::new();
        for number in 0..40 {
            if intents.len() > rng.usize(..7) {
                let (number, intent) = intents.swap_remove(rng.usize(..intents.len()));
                totals.remove(number, &intent);
            }
            let bounds = Bounds { min: rng.i64(0..12), max: rng.i64(9..22) };
            let (access, delta) = (tessel_wire::Access::CHANGE, rng.i64(-3..=3));
            let access = KeyAccess { key, access, bounds, delta };
            let all = Vec::from_iter(intents.iter().map(|it| it.1).chain([access]));
            let margins = (!intents.is_empty()).then(|| totals.margins());
            let fits = judge(&access, 10, margins) == Verdict::Fits;
            assert_eq!(fits, all_hold(10, &all), "{all:?}");
            if fits {
                totals.add(number, &access);
                intents.push((number, access));
            }
        }
    }
}

/// A busy count always has intents, so a commit that waited for them to end would wait in vain.
#[test]
fn an_access_waits_only_if_some_outcome_of_the_intents_would_let_it_fit() {
    let key = tessel_wire::VarId::root(tessel_wire::HostId(1)).head();
    let access =
        |bounds, delta| KeyAccess { key, access: tessel_wire::Access::BOUND, bounds, delta };
    let verdict =
        |wanted, intent| judge(&access(Bounds::exactly(wanted), 0), 10, Some(Margins::of(&intent)));
    assert_eq!(verdict(9, access(Bounds::exactly(10), 0)), Verdict::Outside);
    assert_eq!(verdict(12, access(Bounds::ANY, 1)), Verdict::Outside);
    assert_eq!(verdict(11, access(Bounds::ANY, 1)), Verdict::Unsure);
}
