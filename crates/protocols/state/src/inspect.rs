//! Pages of a variable's content: for an [inspection](tessel_wire::inspect), and for listing the
//! items of a bag or queue.

use tessel_wire::inspect::{Inspect, Inspection, Outline};
use tessel_wire::{Cell, Content, Listing, Value, limits};

use super::{Items, Variable};

/// The most cells or items that one page covers.
const PAGE: usize = 1024;

type Page = (Vec<(u64, Value)>, Option<u64>);

impl Variable {
    /// The variable's outline, and the values that `inspect` asks for from the index `from` on.
    pub fn inspect(&self, from: u64, inspect: Inspect) -> Inspection {
        let is_wanted = |value: &Value| !inspect.only_referring || !value.refs().is_empty();
        let (values, next) = match !inspect.only_referring || self.may_refer() {
            true => page(self.values_from(from), inspect.cells.into(), is_wanted),
            false => Page::default(),
        };
        Inspection { outline: self.outline(), values, next }
    }

    fn outline(&self) -> Outline {
        match self {
            Self::One(Cell { content: Content::Value(_), .. }) => Outline::Var,
            Self::One(_) => Outline::Counter,
            Self::Array(array) => match array.fill.content {
                Content::Value(_) => Outline::VarArray { len: array.len },
                Content::Count(_) => Outline::CounterArray { len: array.len },
            },
            Self::Items(items) => {
                let (len, capacity) = (items.items.len() as u64, items.shape.capacity());
                match items.is_queue() {
                    true => Outline::Queue { len, capacity },
                    false => Outline::Bag { len, capacity },
                }
            }
            Self::Table(..) => Outline::Table,
            Self::Timer(_) => Outline::Timer,
        }
    }

    fn values_from(&self, from: u64) -> Box<dyn Iterator<Item = (u64, &Value)> + '_> {
        fn value(cell: &Cell) -> Option<&Value> {
            if let Content::Value(value) = &cell.content { Some(value) } else { None }
        }
        match self {
            Self::Table(table, _) => Box::new(
                table.written.range(from..).filter_map(|(&at, cell)| Some((at, value(cell)?))),
            ),
            _ => Box::new((from..u64::MAX).map_while(|at| Some((at, value(self.cell(at)?)?)))),
        }
    }
}

impl Items {
    /// Some of the items, oldest first, from the index `from` on.
    pub fn list(&self, from: u64) -> Listing {
        let all = self.items.range(from..).map(|(&index, item)| (index, item));
        let (items, next) = page(all, PAGE, |_| true);
        let (indexes, items) = items.into_iter().unzip();
        Listing { indexes, items, next }
    }
}

/// Returns the wanted values among the first `most`, and the next index. The page ends early once
/// it is large.
fn page<'a>(
    values: impl Iterator<Item = (u64, &'a Value)>,
    most: usize,
    is_wanted: impl Fn(&Value) -> bool,
) -> Page {
    let (mut page, mut bytes) = (Vec::new(), 0);
    for (count, (index, value)) in values.enumerate() {
        if count == most.min(PAGE) || bytes >= limits::VALUE_BYTES {
            return (page, Some(index));
        }
        if is_wanted(value) {
            bytes += value.weight();
            page.push((index, value.clone()));
        }
    }
    (page, None)
}

#[cfg(test)]
mod tests {
    use tessel_wire::{HostId, Shape, Timestamp, VarId};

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
        array.swap_cell(1500, &mut Cell { version: Timestamp(2), content });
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
}
