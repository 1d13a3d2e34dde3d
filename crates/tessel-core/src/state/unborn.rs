//! The variables that workers have adopted before they exist. See [`Mutation::Unborn`].
//!
//! [`Mutation::Unborn`]: tessel_wire::log::Mutation::Unborn

use imbl::{OrdMap, OrdSet};
use tessel_wire::{Timestamp, VarId};

/// See the [module](self).
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Unborn {
    adopted_at: OrdMap<VarId, Timestamp>,
    by_age: OrdSet<(Timestamp, VarId)>,
}

impl Unborn {
    /// The host's clock when `var` was first adopted.
    pub fn adopted_at(&self, var: VarId) -> Option<Timestamp> {
        self.adopted_at.get(&var).copied()
    }

    /// The variable that was adopted first, if there are more than `limit`.
    pub fn oldest_beyond(&self, limit: usize) -> Option<VarId> {
        self.by_age.get_min().filter(|_| self.by_age.len() > limit).map(|it| it.1)
    }

    /// Returns what was recorded before.
    pub(super) fn set(&mut self, var: VarId, new: Option<Timestamp>) -> Option<Timestamp> {
        let old = self.adopted_at.remove(&var).inspect(|&at| _ = self.by_age.remove(&(at, var)));
        self.adopted_at.extend(new.map(|at| (var, at)));
        self.by_age.extend(new.map(|at| (at, var)));
        old
    }

    pub(super) fn into_entries(self) -> impl Iterator<Item = (VarId, Timestamp)> {
        self.adopted_at.into_iter()
    }
}

#[test]
fn the_oldest_is_the_first_to_go() {
    let var = |serial| VarId { host: tessel_wire::HostId(1), maker: 1, serial };
    let mut unborn = Unborn::default();
    for (serial, at) in [(1, 30), (2, 10), (3, 20)] {
        unborn.set(var(serial), Some(Timestamp(at)));
    }
    assert_eq!([3, 2].map(|limit| unborn.oldest_beyond(limit)), [None, Some(var(2))]);
    assert_eq!(unborn.set(var(2), None), Some(Timestamp(10)));
    assert_eq!([2, 1].map(|limit| unborn.oldest_beyond(limit)), [None, Some(var(3))]);
}
