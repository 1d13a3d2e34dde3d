//! Arrays of values or counters. Each element behaves as a lone variable does, and takes room only
//! once it has been written. An array with no elements can serve as a [forward](tessel_wire::forward).

mod pages;

use std::iter::once;

use tessel_wire::forward::FORWARD;
use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Refusal, Shape, Timestamp, Value, VarId, Write, limits};

pub use self::pages::{PAGE_CELLS, prefetch};
use self::pages::{Page, Pages};
use crate::behaviour::cell_access;
use crate::behaviour::value_of;
use crate::paging::{Refers, scan_page};
use crate::{Behaviour, KeyAccess, Mutations, lone};

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Array {
    len: u64,
    /// What an element holds until it is written.
    fill: Cell,
    /// If the fill has references, how many elements hold something else.
    unfilled: u64,
    pub(crate) pages: Pages,
    refers: Refers,
}

impl Array {
    /// The values that have been written, from the index `from` on.
    pub(crate) fn written_values(&self, from: u64) -> impl Iterator<Item = (u64, &Value)> {
        let first = self.pages.next_written(from as usize / PAGE_CELLS);
        let pages = std::iter::successors(first, |number| self.pages.next_written(number + 1));
        let indexes = pages.flat_map(|number| number * PAGE_CELLS..(number + 1) * PAGE_CELLS);
        // An array of counts has no value to find, however long it is.
        let has_values = value_of(&self.fill).is_some();
        let written = indexes
            .take_while(move |_| has_values)
            .map(|index| index as u64)
            .filter(move |&it| it >= from && self.is_stored(it));
        written.filter_map(|index| Some((index, value_of(self.cell(index)?)?)))
    }

    pub(crate) fn new(len: u64, content: Content, version: Timestamp) -> Self {
        let (len, fill) = (len.min(limits::ARRAY_LEN), Cell { version, content });
        Self { len, fill, unfilled: 0, pages: Pages::default(), refers: Refers::default() }
    }

    pub(crate) fn is_creatable(len: u64, fill: &Content) -> bool {
        len <= limits::ARRAY_LEN && lone::is_creatable(fill)
    }

    fn get(&self, index: usize) -> &Cell {
        let page = self.pages.get(index / PAGE_CELLS);
        page.and_then(|page| page.get(index % PAGE_CELLS)).unwrap_or(&self.fill)
    }

    fn get_mut(&mut self, index: usize) -> &mut Cell {
        self.pages.make_mut(index / PAGE_CELLS, &self.fill).get_mut(index % PAGE_CELLS, &self.fill)
    }
}

impl Behaviour for Array {
    fn add_accesses(&self, write: &Write, accesses: &mut Vec<KeyAccess>) -> Result<(), Refusal> {
        let index = write.cell().index;
        accesses.push(cell_access(write, self.cell(index).filter(|_| index != FORWARD))?);
        Ok(())
    }

    fn cell(&self, index: u64) -> Option<&Cell> {
        match index < self.len {
            true => Some(self.get(index as usize)),
            false => (index == FORWARD && self.len == 0).then_some(&self.fill),
        }
    }

    fn outline(&self) -> Outline {
        match self.fill.content {
            Content::Value(_) => Outline::VarArray { len: self.len },
            Content::Count(_) => Outline::CounterArray { len: self.len },
        }
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        (index < self.len).then(|| {
            self.refers.note(new.content.refs());
            if !self.fill.content.refs().is_empty() {
                let differs = |cell: &Cell| u64::from(cell.content != self.fill.content);
                self.unfilled = self.unfilled + differs(new) - differs(self.get(index as usize));
            }
            std::mem::swap(self.get_mut(index as usize), new)
        })
    }

    fn mutations(&self, var: VarId) -> Mutations {
        let Self { len, fill, pages, .. } = self.clone();
        let create = Mutation::Create(var, Shape::Array { len, fill: fill.content }, fill.version);
        let runs = pages.into_written().flat_map(move |(number, page)| {
            page_mutations(var, (number * PAGE_CELLS) as u64, &page)
        });
        Box::new(once(create).chain(runs))
    }

    fn is_stored(&self, index: u64) -> bool {
        self.cell(index).is_some_and(|cell| !std::ptr::eq(cell, &self.fill))
    }

    fn weight(&self) -> usize {
        self.pages.len() * PAGE_CELLS * size_of::<Cell>()
    }

    fn may_refer(&self) -> bool {
        self.refers.ever() || self.fill.may_refer()
    }

    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        let (number, from) = (first as usize / PAGE_CELLS, first as usize % PAGE_CELLS);
        if first == 0 {
            found(self.shared_refs());
        }
        if !self.refers.ever() || number >= self.pages.len() {
            return None;
        }
        let (start, page) = (first - from as u64, self.pages.get(number));
        let runs = page.into_iter().flat_map(Page::runs);
        let cells = runs.flat_map(|(place, run)| (start + place as u64..).zip(run));
        let rest = cells.filter(|(index, _)| *index >= first);
        let rest = rest.map(|(index, cell)| (index, self.counted(&cell.content)));
        let next_page = || Some(self.pages.next_written(number + 1)? * PAGE_CELLS);
        scan_page(rest, found).or_else(|| Some(next_page()? as u64))
    }

    /// The fill keeps nothing once no element holds it. A forward has no elements, and its fill is read.
    fn shared_refs(&self) -> &[VarId] {
        if self.unfilled < self.len.max(1) { self.fill.content.refs() } else { &[] }
    }

    /// The fill counts once, however many of the elements hold it.
    fn counted<'a>(&self, content: &'a Content) -> &'a [VarId] {
        match content.refs() {
            [_, ..] if self.fill.content == *content => &[],
            refs => refs,
        }
    }
}

/// A mutation that was taken back leaves its cell behind, which makes no difference to the elements.
impl PartialEq for Array {
    fn eq(&self, other: &Self) -> bool {
        let written = self.pages.len().max(other.pages.len()) * PAGE_CELLS;
        (self.len, &self.fill) == (other.len, &other.fill)
            && (0..written.min(self.len as usize)).all(|index| self.get(index) == other.get(index))
    }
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
