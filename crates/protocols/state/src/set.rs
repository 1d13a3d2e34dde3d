//! A set of variables that takes a few bytes for each, and that clones share.

// A method is documented when its name leaves something unsaid.
#![allow(missing_docs)]

use std::ops::{Bound, RangeBounds};

use imbl::OrdMap;
use imbl::ordmap::Entry;
use tessel_wire::{Block, HostId, VarId};

/// How many variables one mutation of a snapshot names.
const MUTATION_LEN: usize = 4096;

/// A bitmap for each [`Block`] that has a member.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct VarSet {
    blocks: OrdMap<Block, u64>,
    len: usize,
}

impl VarSet {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn contains(&self, var: VarId) -> bool {
        let (block, bit) = Block::of(var);
        self.bitmap(block) & bit != 0
    }

    pub fn bitmap(&self, block: Block) -> u64 {
        self.blocks.get(&block).copied().unwrap_or_default()
    }

    /// The hosts of its members, in order.
    pub fn hosts(&self) -> Vec<HostId> {
        let from = |host| Some(self.blocks(Block(VarId::root(host))..).next()?.0.0.host);
        let next = |host: &HostId| from(HostId(host.0.checked_add(1)?));
        std::iter::successors(from(HostId(0)), next).collect()
    }

    /// Adds a variable, and returns whether it is new.
    pub fn insert(&mut self, var: VarId) -> bool {
        let before = self.len;
        self.insert_block(Block::of(var));
        self.len > before
    }

    pub fn insert_block(&mut self, (block, bits): (Block, u64)) {
        let bitmap = self.blocks.entry(block).or_default();
        self.len += (bits & !*bitmap).count_ones() as usize;
        *bitmap |= bits;
    }

    pub fn remove(&mut self, var: VarId) {
        let (block, bit) = Block::of(var);
        if let Entry::Occupied(mut entry) = self.blocks.entry(block) {
            self.len -= usize::from(entry.get() & bit != 0);
            *entry.get_mut() &= !bit;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Adds the members of `other`. The time taken is proportional to the smaller set.
    pub fn append(&mut self, mut other: Self) {
        if other.blocks.len() > self.blocks.len() {
            std::mem::swap(self, &mut other);
        }
        other.blocks.into_iter().for_each(|block| self.insert_block(block));
    }

    pub fn blocks(&self, range: impl RangeBounds<Block>) -> impl Iterator<Item = (Block, u64)> {
        self.blocks.range(range).map(|(&block, &bitmap)| (block, bitmap))
    }

    /// The blocks of one host's variables.
    pub fn blocks_of(&self, host: HostId) -> impl Iterator<Item = (Block, u64)> {
        let first = Bound::Included(Block(VarId::root(host)));
        self.blocks((first, Bound::Unbounded)).take_while(move |(block, _)| block.0.host == host)
    }

    pub fn into_vars(self) -> impl Iterator<Item = VarId> + Send {
        self.blocks.into_iter().flat_map(|(block, bitmap)| block.vars(bitmap))
    }

    /// The members, in lists that each fit in a mutation.
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<VarId>> + Send {
        let mut vars = self.into_vars();
        std::iter::from_fn(move || {
            Some(Vec::from_iter(vars.by_ref().take(MUTATION_LEN))).filter(|it| !it.is_empty())
        })
    }
}

impl Extend<VarId> for VarSet {
    fn extend<I: IntoIterator<Item = VarId>>(&mut self, vars: I) {
        vars.into_iter().for_each(|var| self.insert_block(Block::of(var)));
    }
}

impl FromIterator<VarId> for VarSet {
    fn from_iter<I: IntoIterator<Item = VarId>>(vars: I) -> Self {
        let mut set = Self::default();
        set.extend(vars);
        set
    }
}
