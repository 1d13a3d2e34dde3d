//! What each image **pins**: the memory and the references that it has, and that the live
//! state has given up since the cut.
//!
//! A displaced cell belongs to the images whose clocks are at or above its version. So a busy key
//! counts once for each image, however often it is written.
//!
//! The memory is an estimate. A cell's first write also copies the page around it, but all such
//! copies together are no larger than the collections that they are part of.

use rustc_hash::FxHashSet;
use tessel_host::rules;
use tessel_state::{Displaced, Heap, State, VarSet, Variable};
use tessel_wire::deferred::Returns;
use tessel_wire::log::Outcome;
use tessel_wire::{Cell, Timestamp, VarId};

/// About the size of an array's page, or of a node in a tree.
const PAGE_BYTES: usize = 3 << 10;
/// About what a single variable takes, besides its value.
const SINGLE_BYTES: usize = 48;

/// The accounts of a replica's images, oldest first. A `Cut` names an image.
pub struct Pinned<Cut> {
    accounts: Vec<Account<Cut>>,
    last_number: u64,
}

impl<Cut> Default for Pinned<Cut> {
    fn default() -> Self {
        Self { accounts: Vec::new(), last_number: 0 }
    }
}

pub struct Account<Cut> {
    cut: Cut,
    number: u64,
    clock: Timestamp,
    heap: Heap,
    refs: VarSet,
    value_bytes: usize,
    cells: usize,
    /// The size of the collections that have been written.
    collection_bytes: usize,
    /// The collections that were written while this image was the newest, and so are counted by the
    /// older ones too. `None` stands for all the single variables.
    written: FxHashSet<Option<VarId>>,
    /// What the image pins and no newer image does.
    own_bytes: usize,
}

impl<Cut> Account<Cut> {
    fn bytes(&self) -> usize {
        self.value_bytes + self.collection_bytes.min(self.cells * PAGE_BYTES)
    }
}

impl<Cut: Copy + Eq> Pinned<Cut> {
    /// Opens the account of an image of `state`, in which no version is above `clock`.
    pub fn open(&mut self, cut: Cut, state: &State, clock: Timestamp) {
        // The image may come to include the undecided transactions, which get later versions here. Those
        // of other hosts may store the results that are recorded here.
        let mut refs = VarSet::default();
        for (_, outcome) in state.outcomes() {
            match outcome {
                Outcome::Prepared(proposal) => refs.extend(proposal.part.refs()),
                _ => refs.extend(outcome.returns().into_iter().flat_map(|it| refs_in(it))),
            }
        }
        self.last_number += 1;
        self.accounts.push(Account {
            cut,
            number: self.last_number,
            clock,
            heap: state.heap().clone(),
            refs,
            value_bytes: 0,
            cells: 0,
            collection_bytes: 0,
            written: FxHashSet::default(),
            own_bytes: 0,
        });
    }

    /// Closes an account, and returns it to be dropped elsewhere.
    pub fn close(&mut self, cut: Cut) -> Option<Account<Cut>> {
        let at = self.accounts.iter().position(|it| it.cut == cut)?;
        let closed = self.accounts.remove(at);
        if let Some(older) = self.accounts[..at].last_mut() {
            older.own_bytes = older.bytes().min(older.own_bytes + closed.own_bytes);
            older.written.extend(&closed.written);
        }
        Some(closed)
    }

    pub fn len(&self) -> usize {
        self.accounts.len()
    }

    /// A number for a cut's image, which no other image of this replica has had.
    pub fn number(&self, cut: Cut) -> Option<u64> {
        self.accounts.iter().find(|it| it.cut == cut).map(|it| it.number)
    }

    pub fn cut(&self, number: u64) -> Option<Cut> {
        self.accounts.iter().find(|it| it.number == number).map(|it| it.cut)
    }

    /// The oldest image, if the images together pin more than `limit` bytes.
    pub fn oldest_if_over(&self, limit: usize) -> Option<Cut> {
        let bytes: usize = self.accounts.iter().map(|it| it.own_bytes).sum();
        self.accounts.first().filter(|_| bytes > limit).map(|it| it.cut)
    }

    /// The variables that some image refers to in a place where the live state may not.
    pub fn refs(&self) -> impl Iterator<Item = VarId> {
        let blocks = self.accounts.iter().flat_map(|it| it.refs.blocks(..));
        blocks.flat_map(|(block, bitmap)| block.vars(bitmap))
    }

    /// Pins the results that an image stores as it is settled. The image that they came from may end first.
    pub fn add_results(&mut self, cut: Cut, returns: &Returns) {
        for account in self.accounts.iter_mut().filter(|it| it.cut == cut) {
            account.refs.extend(refs_in(returns));
        }
    }

    /// Counts memory that one image has taken for itself.
    pub fn add_own(&mut self, cut: Cut, bytes: usize) {
        for account in self.accounts.iter_mut().filter(|it| it.cut == cut) {
            account.value_bytes += bytes;
            account.own_bytes += bytes;
        }
    }

    pub fn add(&mut self, displaced: &Displaced) {
        let Some(before) = self.accounts.last().map(Account::bytes) else { return };
        match *displaced {
            Displaced::Cell(var, ref cell) => self.add_cell(var, cell),
            Displaced::Part(var) => {
                for Account { heap, refs, .. } in &mut self.accounts {
                    let mut next = Some(0);
                    while let Some(first) = next {
                        next = heap.scan(var, first, |found| refs.extend(found.iter().copied()));
                    }
                }
            }
            Displaced::Variable(var, bytes) => {
                let keepers = self.accounts.iter_mut().filter(|it| it.heap.live(var).is_some());
                keepers.for_each(|account| account.value_bytes += bytes);
            }
        }
        let newest = self.accounts.last_mut().expect("there was one above");
        newest.own_bytes += newest.bytes() - before;
    }

    fn add_cell(&mut self, var: VarId, cell: &Cell) {
        let Some(newest) = self.accounts.last().filter(|it| cell.version <= it.clock) else {
            return;
        };
        let collection = match newest.heap.live(var) {
            Some(Variable::One(_) | Variable::Timer(_)) | None => None,
            Some(_) => Some(var),
        };
        let unaware = |it: &&mut Account<Cut>| !it.written.contains(&collection);
        for Account { heap, collection_bytes, .. } in
            self.accounts.iter_mut().rev().take_while(unaware)
        {
            *collection_bytes += match collection {
                Some(var) => heap.live(var).map_or(0, |it| it.weight()),
                None => heap.live_count() * SINGLE_BYTES,
            };
        }
        self.accounts.last_mut().map(|newest| newest.written.insert(collection));
        for account in self.accounts.iter_mut().rev().take_while(|it| cell.version <= it.clock) {
            account.cells += 1;
            account.value_bytes += cell.content.weight();
            account.refs.extend(cell.content.refs().iter().copied());
        }
    }
}

fn refs_in(returns: &Returns) -> impl Iterator<Item = VarId> {
    let results = returns.results.iter().filter(|_| rules::ImagesKeepResults.kept());
    results.flat_map(|result| result.value.refs()).copied()
}
