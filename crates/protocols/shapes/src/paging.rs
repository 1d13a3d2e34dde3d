//! Going through a variable of any size a page at a time: to find its references, to list it, or for
//! an [inspection](tessel_wire::inspect).

use tessel_wire::inspect::{Inspect, Inspection};
use tessel_wire::{Value, VarId, limits};

use crate::Variable;
use crate::array::PAGE_CELLS;

/// The most cells or items that one page covers.
pub const PAGE: usize = 1024;
/// One step of a [scan](crate::Behaviour::scan) ends once it has found this many references.
pub const SCAN_REFS: usize = 4096;

type Page = (Vec<(u64, Value)>, Option<u64>);

/// Whether a reference has ever been written here. If not, a scan need not look inside.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refers(bool);

/// The flag is only a hint, on which replicas may differ.
impl PartialEq for Refers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Refers {
    pub fn note(&mut self, refs: &[VarId]) {
        self.0 |= !refs.is_empty();
    }

    pub fn ever(self) -> bool {
        self.0
    }
}

impl Variable {
    /// The variable's outline, and the values that `inspect` asks for from the index `from` on.
    pub fn inspect(&self, from: u64, inspect: Inspect) -> Inspection {
        let is_wanted = |value: &Value| !inspect.only_referring || !value.refs().is_empty();
        let (values, next) = match !inspect.only_referring || self.may_refer() {
            true => {
                page(self.values_from(from), (inspect.cells.into(), limits::VALUE_BYTES), is_wanted)
            }
            false => Page::default(),
        };
        Inspection { outline: self.outline(), values, next }
    }

    /// Passes `found` every reference in the variable.
    pub fn scan_all(&self, mut found: impl FnMut(&[VarId])) {
        let mut next = Some(0);
        while let Some(first) = next {
            next = self.scan(first, &mut found);
        }
    }
}

/// Returns the wanted values among the first `most`, and the next index. The page ends early once
/// it has `enough_bytes`.
pub fn page<'a>(
    values: impl Iterator<Item = (u64, &'a Value)>,
    (most, enough_bytes): (usize, usize),
    is_wanted: impl Fn(&Value) -> bool,
) -> Page {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for (count, (index, value)) in values.enumerate() {
        if count == most.min(PAGE) || bytes >= enough_bytes {
            return (page, Some(index));
        }
        if is_wanted(value) {
            bytes += value.weight();
            page.push((index, value.clone()));
        }
    }
    (page, None)
}

/// Passes `found` the references of some of these values. Returns the index of the first value that
/// it skips.
pub fn scan_page<'a>(
    values: impl Iterator<Item = (u64, &'a [VarId])>,
    found: &mut dyn FnMut(&[VarId]),
) -> Option<u64> {
    let mut count = 0;
    for (scanned, (index, refs)) in values.enumerate() {
        if scanned == PAGE_CELLS || count >= SCAN_REFS {
            return Some(index);
        }
        count += refs.len();
        found(refs);
    }
    None
}

#[cfg(test)]
mod tests {
    use tessel_wire::{Cell, Content, HostId, Shape, Timestamp};

    use super::*;

    const REFERRING: Inspect = Inspect { cells: u16::MAX, only_referring: true };

    fn array_of(fill: Value) -> Variable {
        Variable::new(Shape::Array { len: 1 << 20, fill: Content::Value(fill) }, Timestamp(1))
    }

    #[test]
    fn a_search_for_references_pages_through_an_array_only_if_it_has_held_one() {
        let mut array = array_of(Value::default());
        assert_eq!(array.inspect(0, REFERRING).next, None);

        let value = Value::new(&[1], vec![VarId::root(HostId(1))]);
        let content = Content::Value(value.clone());
        array.make_mut().swap_cell(1500, &mut Cell { version: Timestamp(2), content });
        let pages = [0, 1024].map(|from| array.inspect(from, REFERRING));
        assert_eq!(
            pages.map(|page| (page.values, page.next)),
            [(vec![], Some(1024)), (vec![(1500, value)], Some(2048))]
        );
    }

    #[test]
    fn a_page_of_large_values_ends_early() {
        let array = array_of(Value::from(&[0; limits::VALUE_BYTES / 4][..]));
        let page = array.inspect(0, Inspect { only_referring: false, ..REFERRING });
        assert_eq!((page.values.len(), page.next), (4, Some(4)));
    }

    /// The references that a scan finds, and the steps that it takes.
    fn scan(variable: &Variable) -> (Vec<VarId>, usize) {
        let mut found = Vec::new();
        let next = |&first: &u64| variable.scan(first, &mut |refs| found.extend(refs));
        let steps = std::iter::successors(Some(0), next).count();
        (found, steps)
    }

    #[test]
    fn a_trace_finds_every_reference_in_a_collection_of_many_pages() {
        let refs: Vec<_> =
            (1..=1000).map(|serial| VarId { host: HostId(1), maker: 1, serial }).collect();
        let array = Shape::Array { len: 1 << 20, fill: Content::Value(Value::default()) };
        for shape in [array, Shape::Table, Shape::Bag] {
            let mut variable = Variable::new(shape, Timestamp(1));
            for &var in &refs {
                let (index, value) = (u64::from(var.serial) * 7, Value::new(&[1], vec![var]));
                variable.make_mut().set_item(index, Some(value.clone()));
                variable.make_mut().swap_cell(
                    index,
                    &mut Cell { version: Timestamp(2), content: Content::Value(value) },
                );
            }
            assert_eq!(scan(&variable).0, refs);
        }
    }

    #[test]
    fn a_scan_skips_the_pages_that_were_never_written() {
        let var = |serial| VarId { host: HostId(1), maker: 1, serial };
        let shape = Shape::Array { len: limits::ARRAY_LEN, fill: Content::Value(Value::default()) };
        let mut array = Variable::new(shape, Timestamp(1));
        let indexes = [300, 32_767, 32_768, 1 << 20, limits::ARRAY_LEN - 1];
        for (serial, index) in (1..).zip(indexes) {
            let content = Content::Value(Value::new(&[1], vec![var(serial)]));
            array.make_mut().swap_cell(index, &mut Cell { version: Timestamp(2), content });
        }
        assert_eq!(scan(&array), ((1..=5).map(var).collect(), 1 + indexes.len()));
    }

    #[test]
    fn an_array_that_has_never_held_a_reference_is_one_step_of_a_scan() {
        let shape = Shape::Array { len: 30_000_000, fill: Content::Count(0) };
        let mut bins = Variable::new(shape, Timestamp(1));
        bins.make_mut()
            .swap_cell(29_999_999, &mut Cell { version: Timestamp(2), content: Content::Count(1) });
        assert_eq!(scan(&bins), (Vec::new(), 1));
    }
}
