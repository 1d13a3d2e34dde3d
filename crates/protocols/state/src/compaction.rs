//! Moving a state's values closer together in memory, after deletions have left holes between them.
//!
//! An allocator gives a page back only once it is empty, and fills its holes only with values of the same size. So a
//! **compaction** copies each value, which fills some pages and empties others. Redis calls that active defragmentation.
//!
//! - It changes where values are, and nothing that a reader, a digest or a snapshot could see.
//! - Values that left all pages at once would empty none before it was filled again. So memory is divided into
//!   [`BANDS`] stripes, and each pass empties one of them.
//! - A value that is shared stays where it is, since a copy would take more memory.

use tessel_wire::{HostId, Value, VarId};

use super::Variable;
use super::living::Living;

const BANDS: usize = 8;
/// One slice of work visits about this many values, or copies at most about this many bytes.
const SLICE_VALUES: usize = 2048;
const SLICE_BYTES: usize = 4 << 20;
/// An allocator hands out again what has just been freed, so the originals are kept until they take this much.
const KEPT_BYTES: usize = 8 << 20;

const FIRST: VarId = VarId { host: HostId(0), maker: 0, serial: 0 };
const LAST: VarId = VarId { host: HostId(u32::MAX), maker: u64::MAX, serial: u32::MAX };

/// How far a compaction has come. See the [module](self).
#[derive(Default)]
pub struct Compaction {
    /// How many passes have begun.
    passes: usize,
    /// The variables to visit next, from the last, and the index to go on from in that one.
    vars: Vec<VarId>,
    index: u64,
    /// Where to go on listing the single variables.
    next_lone: Option<VarId>,
    originals: Vec<Value>,
    kept_bytes: usize,
}

impl Compaction {
    /// Does one slice of the work. Returns whether any is left.
    pub(super) fn advance(&mut self, living: &mut Living) -> bool {
        let is_between_passes = self.vars.is_empty() && self.next_lone.is_none();
        if !self.originals.is_empty() && (is_between_passes || self.kept_bytes >= KEPT_BYTES) {
            self.originals.truncate(self.originals.len().saturating_sub(SLICE_VALUES));
            self.kept_bytes *= usize::from(!self.originals.is_empty());
        } else if is_between_passes {
            self.passes += 1;
            self.vars = living.collections().map(|(var, _)| var).collect();
            self.next_lone = Some(FIRST);
        } else if let Some(first) = self.next_lone.filter(|_| self.vars.is_empty()) {
            self.vars = living.lone_vars(first..=LAST).take(SLICE_VALUES + 1).collect();
            self.next_lone = (self.vars.len() > SLICE_VALUES).then(|| self.vars.pop()).flatten();
        } else {
            self.move_some(living);
        }
        self.passes <= BANDS
    }

    fn move_some(&mut self, living: &mut Living) {
        let mut allowance = SLICE_BYTES;
        while let Some(&var) = self.vars.last().filter(|_| allowance > 0) {
            allowance = allowance.saturating_sub(SLICE_BYTES / SLICE_VALUES);
            let found = living.get(&var).map(|it| self.choose(&it.variable, &mut allowance));
            let (chosen, next) = found.unwrap_or_default();
            for index in chosen {
                let variable = &mut living.get_mut(&var).expect("it was just visited").variable;
                let original = variable.relocate(index);
                self.kept_bytes += original.weight();
                self.originals.push(original);
            }
            self.index = next.unwrap_or(0);
            self.vars.pop_if(|_| next.is_none());
        }
    }

    /// The indexes of the values to move, among those that `allowance` covers, and the index to go on from.
    fn choose(&self, variable: &Variable, allowance: &mut usize) -> (Vec<u64>, Option<u64>) {
        let mut chosen = Vec::new();
        for (index, value) in variable.stored_values(self.index) {
            // A stripe is wider than the allocator's pages for values of this size.
            let width = (64 * value.weight()).next_power_of_two().max(1 << 20);
            let is_in_band = |address: usize| address / width % BANDS == self.passes - 1;
            chosen.extend(value.sole_address().is_some_and(is_in_band).then_some(index));
            *allowance = allowance.saturating_sub(value.weight().max(SLICE_BYTES / SLICE_VALUES));
            if *allowance == 0 {
                return (chosen, index.checked_add(1));
            }
        }
        (chosen, None)
    }
}

#[test]
fn a_compaction_moves_every_value_that_is_not_shared_and_changes_none() {
    use tessel_wire::{Cell, Content, Shape, Timestamp};

    use super::living::Live;
    let value = |number: u64| Value::from(&number.to_le_bytes().repeat(20)[..]);
    let build = |shared: &Value| {
        let (mut living, version) = (Living::default(), Timestamp(2));
        let collections = [
            Shape::Table,
            Shape::Bag,
            Shape::Array { len: 1 << 20, fill: Content::Value(value(0)) },
        ];
        let lone = (0..3000).map(|number| Shape::One(Content::Value(value(number))));
        for (serial, shape) in (0..).zip(collections.into_iter().chain(lone)) {
            let mut variable = Variable::new(shape.clone(), version);
            for number in (1..3000).filter(|_| serial < 3) {
                let value = if number == 7 { shared.clone() } else { value(number) };
                let index = shape.first_value() + 99 * number;
                match shape {
                    Shape::Bag => drop(variable.make_mut().set_item(index, Some(value))),
                    _ => {
                        _ = variable
                            .make_mut()
                            .swap_cell(index, &mut Cell { version, content: Content::Value(value) })
                    }
                }
            }
            living.insert(VarId { serial, ..FIRST }, Live { variable, born: version });
        }
        living
    };
    let shared = value(7);
    let (mut living, mut compaction) = (build(&shared), Compaction::default());
    let mut unmoved = std::collections::BTreeSet::new();
    for serial in 0..3003 {
        let variable = &living.get(&VarId { serial, ..FIRST }).unwrap().variable;
        unmoved.extend(variable.stored_values(0).filter_map(|(_, it)| it.sole_address()));
    }
    assert_eq!(unmoved.len(), 3000 + 3 * 2998);
    while compaction.advance(&mut living) {
        for original in &compaction.originals {
            unmoved.remove(&original.sole_address().expect("a shared value stays"));
        }
    }
    assert!(unmoved.is_empty() && compaction.originals.is_empty());
    assert!(living == build(&shared));
}
