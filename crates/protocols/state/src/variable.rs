//! The layout in memory of one variable, array, bag, queue, table or timer.

use std::iter::once;

use imbl::OrdMap;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Shape, Timestamp, Value, VarId, limits};
use triomphe::Arc;

use super::Table;
use super::pages::{PAGE_CELLS, Page, Pages};

/// One step of a [scan](Variable::scan) ends once it has found this many references.
pub const SCAN_REFS: usize = 4096;

/// One variable of any kind. It is cheap to clone: the clones share whatever neither has changed.
#[derive(Clone, Debug, PartialEq)]
pub enum Variable {
    /// A single value or counter.
    One(Cell),
    /// An array of values or counters.
    Array(Arc<Array>),
    /// A bag or a queue.
    Items(Arc<Items>),
    /// A table, which is what a map is stored in.
    Table(Arc<Table>, Refers),
    /// A timer. Its cell is boxed, since a second variant of that size would make every variable larger.
    Timer(Arc<Cell>),
}

#[derive(Clone, Debug)]
pub struct Array {
    pub(super) len: u64,
    /// What an element holds until it is written.
    pub(super) fill: Cell,
    pages: Pages,
    refers: Refers,
}

/// A bag or a queue: a counter of its length, and items that are each a key of their own.
#[derive(Clone, Debug, PartialEq)]
pub struct Items {
    /// [`Shape::Bag`], [`Shape::BoundedBag`] or [`Shape::Queue`].
    pub shape: Shape,
    /// The count of the items.
    pub head: Cell,
    /// The items, by index. An item's index is the head's version when it was put, so the oldest
    /// comes first.
    pub items: OrdMap<u64, Value>,
    refers: Refers,
}

/// Whether a reference has ever been written here. If not, a scan need not look inside.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refers(bool);

/// The flag is only a hint, on which replicas may differ.
impl PartialEq for Refers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Items {
    /// Whether items leave strictly in order.
    pub fn is_queue(&self) -> bool {
        matches!(self.shape, Shape::Queue { .. })
    }

    /// Whether there is no room for another item.
    pub fn is_full(&self) -> bool {
        self.shape.capacity().is_some_and(|capacity| self.items.len() as i64 >= capacity)
    }
}

impl Variable {
    /// A new variable of this shape, created at `version`.
    pub fn new(shape: Shape, version: Timestamp) -> Self {
        match shape {
            Shape::One(content) => Self::One(Cell { version, content }),
            Shape::Array { len, fill } => {
                let len = len.min(limits::ARRAY_LEN);
                let fill = Cell { version, content: fill };
                Self::Array(Arc::new(Array {
                    len,
                    fill,
                    pages: Pages::default(),
                    refers: Refers(false),
                }))
            }
            Shape::Table => Self::Table(Arc::new(Table::new(version)), Refers(false)),
            Shape::Timer(cell) => {
                Self::Timer(Arc::new(Cell { version, content: Content::Value(cell) }))
            }
            Shape::Bag | Shape::BoundedBag { .. } | Shape::Queue { .. } => {
                let head = Cell { version, content: Content::Count(0) };
                Self::Items(Arc::new(Items {
                    shape,
                    head,
                    items: OrdMap::new(),
                    refers: Refers(false),
                }))
            }
        }
    }

    /// The head, or an element.
    pub fn cell(&self, index: u64) -> Option<&Cell> {
        match self {
            Self::One(cell) => (index == 0).then_some(cell),
            Self::Timer(cell) => (index == 0).then_some(cell),
            Self::Items(items) => (index == 0).then_some(&items.head),
            Self::Array(array) => (index < array.len).then(|| array.get(index as usize)),
            Self::Table(table, _) => Some(table.get(index)),
        }
    }

    /// The variable's items, if it is a bag or a queue.
    pub fn items(&self) -> Option<&Items> {
        if let Self::Items(items) = self { Some(items) } else { None }
    }

    /// The variable's elements, if it is a table.
    pub fn table(&self) -> Option<&Table> {
        if let Self::Table(table, _) = self { Some(table) } else { None }
    }

    /// What the variable's cell holds, if it is a timer.
    pub fn timer(&self) -> Option<&Value> {
        match self {
            Self::Timer(cell) if let Content::Value(value) = &cell.content => Some(value),
            _ => None,
        }
    }

    /// The version of a cell or an item; [`Timestamp::NEVER`] if there is none.
    pub fn version(&self, index: u64) -> Timestamp {
        match self {
            Self::Items(items) if items.items.contains_key(&index) => Timestamp(index),
            _ => self.cell(index).map_or(Timestamp::NEVER, |cell| cell.version),
        }
    }

    /// Passes `found` the references in about one page of the variable, from index `first` on.
    /// Returns the index at which to continue.
    pub fn scan(&self, first: u64, mut found: impl FnMut(&[VarId])) -> Option<u64> {
        match self {
            Self::One(cell) => found(cell.content.refs()),
            Self::Timer(cell) => found(cell.content.refs()),
            Self::Array(array) => {
                let (number, from) = (first as usize / PAGE_CELLS, first as usize % PAGE_CELLS);
                if first == 0 {
                    found(array.fill.content.refs());
                }
                if array.refers.0 && number < array.pages.len() {
                    let (start, page) = (first - from as u64, array.pages.get(number));
                    let runs = page.into_iter().flat_map(Page::runs);
                    let cells = runs.flat_map(|(place, run)| (start + place as u64..).zip(run));
                    let rest = cells.filter(|(index, _)| *index >= first);
                    let rest = rest.map(|(index, cell)| (index, self.counted(&cell.content)));
                    let next_page = || Some(array.pages.next_written(number + 1)? * PAGE_CELLS);
                    return scan_page(rest, found).or_else(|| Some(next_page()? as u64));
                }
            }
            Self::Items(items) if items.refers.0 => {
                let rest = items.items.range(first..);
                return scan_page(rest.map(|(&index, value)| (index, value.refs())), found);
            }
            Self::Table(table, Refers(true)) => {
                let rest = table.written.range(first..);
                return scan_page(rest.map(|(&index, cell)| (index, cell.content.refs())), found);
            }
            Self::Items(_) | Self::Table(..) => {}
        }
        None
    }

    pub(super) fn scan_all(&self, mut found: impl FnMut(&[VarId])) {
        let mut next = Some(0);
        while let Some(first) = next {
            next = self.scan(first, &mut found);
        }
    }

    /// The references that a scan finds in a cell with this content. An array's fill counts once,
    /// however many of its elements hold it.
    pub(super) fn counted<'a>(&self, content: &'a Content) -> &'a [VarId] {
        match (self, content.refs()) {
            (Self::Array(array), [_, ..]) if array.fill.content == *content => &[],
            (_, refs) => refs,
        }
    }

    /// A quick estimate of how many bytes the variable takes.
    pub fn weight(&self) -> usize {
        match self {
            Self::One(cell) => size_of::<Cell>() + cell.content.weight(),
            Self::Timer(cell) => size_of::<Cell>() + cell.content.weight(),
            Self::Array(array) => array.pages.len() * PAGE_CELLS * size_of::<Cell>(),
            Self::Table(table, _) => table.written.get_max().map_or(0, |(_, last)| {
                table.written.len() * (size_of::<Cell>() + last.content.weight())
            }),
            Self::Items(items) => items
                .items
                .get_min()
                .map_or(0, |(_, first)| items.items.len() * (size_of::<Cell>() + first.weight())),
        }
    }

    /// Whether any value in it may refer to a variable.
    pub(super) fn may_refer(&self) -> bool {
        match self {
            Self::One(cell) => !cell.content.refs().is_empty(),
            Self::Timer(cell) => !cell.content.refs().is_empty(),
            Self::Array(array) => array.refers.0 || !array.fill.content.refs().is_empty(),
            Self::Items(items) => items.refers.0,
            Self::Table(_, refers) => refers.0,
        }
    }

    pub(super) fn pages(&self) -> Option<&Pages> {
        if let Self::Array(array) = self { Some(&array.pages) } else { None }
    }

    pub(super) fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        let old = match self {
            Self::One(cell) if index == 0 => cell,
            Self::Timer(cell) if index == 0 => Arc::make_mut(cell),
            Self::Items(items) if index == 0 => &mut Arc::make_mut(items).head,
            Self::Array(array) if index < array.len => {
                let array = Arc::make_mut(array);
                array.refers.0 |= !new.content.refs().is_empty();
                array.get_mut(index as usize)
            }
            Self::Table(table, refers) => {
                refers.0 |= !new.content.refs().is_empty();
                *new = Arc::make_mut(table).replace(index, new.clone());
                return Some(());
            }
            _ => return None,
        };
        std::mem::swap(old, new);
        Some(())
    }

    /// Sets the purge version. Returns the old one, if this is a table.
    pub(super) fn set_purged(&mut self, version: Timestamp) -> Option<Timestamp> {
        let Self::Table(table, _) = self else { return None };
        Some(std::mem::replace(&mut Arc::make_mut(table).purged, version))
    }

    pub(super) fn set_item(&mut self, index: u64, value: Option<Value>) -> Option<Value> {
        let Self::Items(items) = self else { return None };
        let Items { items, refers, .. } = Arc::make_mut(items);
        refers.0 |= value.as_ref().is_some_and(|value| !value.refs().is_empty());
        match value {
            Some(value) => items.insert(index, value),
            None => items.remove(&index),
        }
    }

    pub(super) fn into_mutations(self, var: VarId) -> Box<dyn Iterator<Item = Mutation> + Send> {
        match self {
            Self::One(cell) => {
                Box::new(once(Mutation::Create(var, Shape::One(cell.content), cell.version)))
            }
            Self::Timer(ref cell) => {
                let shape = Shape::Timer(self.timer().cloned().unwrap_or_default());
                Box::new(once(Mutation::Create(var, shape, cell.version)))
            }
            Self::Array(array) => {
                let Array { len, fill, pages, .. } = Arc::unwrap_or_clone(array);
                let create =
                    Mutation::Create(var, Shape::Array { len, fill: fill.content }, fill.version);
                let runs = pages.into_written().flat_map(move |(number, page)| {
                    page_mutations(var, (number * PAGE_CELLS) as u64, &page)
                });
                Box::new(once(create).chain(runs))
            }
            Self::Table(table, _) => Box::new(Arc::unwrap_or_clone(table).into_mutations(var)),
            Self::Items(items) => {
                let Items { shape, head, items, .. } = Arc::unwrap_or_clone(items);
                let start =
                    [Mutation::Create(var, shape, head.version), Mutation::Cell(var.head(), head)];
                let item = move |(index, value)| Mutation::Item(var.at(index), Some(value));
                Box::new(start.into_iter().chain(items.into_iter().map(item)))
            }
        }
    }
}

/// Passes `found` the references of some of these values. Returns the index of the first value that
/// it skips.
fn scan_page<'a>(
    values: impl Iterator<Item = (u64, &'a [VarId])>,
    mut found: impl FnMut(&[VarId]),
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

/// One mutation for each run of written cells. A run that would make a huge mutation is split.
fn page_mutations(var: VarId, start: u64, page: &Page) -> Vec<Mutation> {
    let mut mutations = Vec::new();
    for (place, run) in page.runs() {
        let (first, weights) = (start + place as u64, run.iter().map(|cell| cell.content.weight()));
        if run.len() > 1 && weights.sum::<usize>() <= limits::VALUE_BYTES {
            mutations.push(Mutation::Cells(var.at(first), run.to_vec()));
        } else {
            mutations.extend(
                (first..).zip(run).map(|(at, cell)| Mutation::Cell(var.at(at), cell.clone())),
            );
        }
    }
    mutations
}

/// A mutation that was taken back leaves its cell behind, which makes no difference to the elements.
impl PartialEq for Array {
    fn eq(&self, other: &Self) -> bool {
        let written = self.pages.len().max(other.pages.len()) * PAGE_CELLS;
        (self.len, &self.fill) == (other.len, &other.fill)
            && (0..written.min(self.len as usize)).all(|index| self.get(index) == other.get(index))
    }
}

impl Array {
    fn get(&self, index: usize) -> &Cell {
        let page = self.pages.get(index / PAGE_CELLS);
        page.and_then(|page| page.get(index % PAGE_CELLS)).unwrap_or(&self.fill)
    }

    fn get_mut(&mut self, index: usize) -> &mut Cell {
        self.pages.make_mut(index / PAGE_CELLS, &self.fill).get_mut(index % PAGE_CELLS, &self.fill)
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::HostId;

    use super::*;

    /// The references that a scan finds, and the steps that it takes.
    fn scan(variable: &Variable) -> (Vec<VarId>, usize) {
        let mut found = Vec::new();
        let next = |&first: &u64| variable.scan(first, |refs| found.extend(refs));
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
                variable.set_item(index, Some(value.clone()));
                variable.swap_cell(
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
            array.swap_cell(index, &mut Cell { version: Timestamp(2), content });
        }
        assert_eq!(scan(&array), ((1..=5).map(var).collect(), 1 + indexes.len()));
    }

    #[test]
    fn an_array_that_has_never_held_a_reference_is_one_step_of_a_scan() {
        let shape = Shape::Array { len: 30_000_000, fill: Content::Count(0) };
        let mut bins = Variable::new(shape, Timestamp(1));
        bins.swap_cell(29_999_999, &mut Cell { version: Timestamp(2), content: Content::Count(1) });
        assert_eq!(scan(&bins), (Vec::new(), 1));
    }
}
