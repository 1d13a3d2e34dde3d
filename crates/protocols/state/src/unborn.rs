//! The variables that workers have adopted before they exist. See [`Mutation::Unborn`].
//!
//! A host cannot tell a variable that is yet to be committed from one that never will be, so it may
//! forget none of them. To bound its memory, it keeps *ranges* of ids, and joins the two closest when
//! there are too many. A range may therefore cover ids that nobody has adopted, which only makes
//! those variables look older. A worker numbers its variables in order from a random start, so the
//! closest ranges are nearly always one worker's, and the ids between them have been used already.
//!
//! [`Mutation::Unborn`]: tessel_wire::log::Mutation::Unborn

use std::ops::Bound::{Excluded, Unbounded};

use imbl::{OrdMap, OrdSet};
use tessel_wire::VarId;
use tessel_wire::log::{EarlyAdoption, Mutation};

/// See the [module](self).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Unborn {
    /// The ranges, by their first ids. They do not overlap.
    ranges: OrdMap<VarId, EarlyAdoption>,
    /// For each two neighbouring ranges, the distance between them and their first ids.
    gaps: OrdSet<(u128, VarId, VarId)>,
}

impl Unborn {
    /// The range that covers `var`, with its first id.
    pub fn covering(&self, var: VarId) -> Option<(VarId, EarlyAdoption)> {
        let (&first, &range) = self.ranges.get_prev(&var)?;
        (var <= range.last).then_some((first, range))
    }

    /// The mutations that join the two closest ranges, if there are more than `limit`.
    pub fn join_beyond(&self, limit: usize) -> Option<[Mutation; 2]> {
        let &(_, low, high) = self.gaps.get_min().filter(|_| self.ranges.len() > limit)?;
        let at = self.ranges[&low].at.min(self.ranges[&high].at);
        let joined = EarlyAdoption { last: self.ranges[&high].last, at };
        Some([Mutation::Unborn(high, None), Mutation::Unborn(low, Some(joined))])
    }

    /// Returns what was recorded before.
    pub(super) fn set(
        &mut self,
        first: VarId,
        new: Option<EarlyAdoption>,
    ) -> Option<EarlyAdoption> {
        self.gaps_around(first).iter().for_each(|gap| _ = self.gaps.remove(gap));
        let old = self.ranges.remove(&first);
        self.ranges.extend(new.map(|range| (first, range)));
        self.gaps.extend(self.gaps_around(first));
        old
    }

    /// The gaps on both sides of the range that begins at `first`, or else the gap that `first` is in.
    fn gaps_around(&self, first: VarId) -> Vec<(u128, VarId, VarId)> {
        let before = self.ranges.range(..first).next_back();
        let after = self.ranges.range((Excluded(first), Unbounded)).next();
        let ranges = Vec::from_iter(
            [before, self.ranges.get_key_value(&first), after].into_iter().flatten(),
        );
        let gap = |pair: &[(&VarId, &EarlyAdoption)]| {
            let ((&low, range), (&high, _)) = (pair[0], pair[1]);
            (high.number().abs_diff(range.last.number()), low, high)
        };
        ranges.windows(2).map(gap).collect()
    }

    pub(super) fn into_entries(self) -> impl Iterator<Item = (VarId, EarlyAdoption)> {
        self.ranges.into_iter()
    }
}

#[test]
fn the_closest_ranges_are_joined_and_no_adoption_is_forgotten() {
    use tessel_wire::{HostId, Timestamp};

    let var = |(maker, serial)| VarId { host: HostId(1), maker, serial };
    let adoptions = [((1, 9), 30), ((5, 1), 10), ((1, 2), 40), ((5, 90), 20), ((3, 7), 50)];
    let mut unborn = Unborn::default();
    for (id, at) in adoptions {
        unborn.set(var(id), Some(EarlyAdoption { last: var(id), at: Timestamp(at) }));
        for mutation in unborn.join_beyond(3).into_iter().flatten() {
            let Mutation::Unborn(first, new) = mutation else { unreachable!() };
            unborn.set(first, new);
        }
    }
    let at = |id| unborn.covering(var(id)).map(|(_, range)| range.at.0);
    assert_eq!(adoptions.map(|it| at(it.0)), [30, 10, 30, 10, 50].map(Some));
    assert_eq!([(1, 1), (1, 10), (2, 5), (5, 91)].map(at), [None; 4]);

    // A replica that has only the snapshot must choose the same ranges to join.
    let mut rebuilt = Unborn::default();
    unborn.clone().into_entries().for_each(|(first, range)| _ = rebuilt.set(first, Some(range)));
    assert_eq!((rebuilt.ranges.len(), &rebuilt), (3, &unborn));
}
