//! The variables that are in memory, by id.
//!
//! Single variables are many, so they are in a tree of [`Block`]s. The tree stores no id for each,
//! and keeps variables that were created together side by side. Arrays, bags, queues and tables are
//! few and busy, so they are in a hash map.

use std::ops::RangeInclusive;

use imbl::shared_ptr::DefaultSharedPtr;
use imbl::{GenericHashMap, OrdMap};
use rustc_hash::FxBuildHasher;
use tessel_wire::{Block, Timestamp, VarId};
use triomphe::Arc;

use super::Variable;

#[derive(Clone, Debug, PartialEq)]
pub struct Live {
    pub variable: Variable,
    pub born: Timestamp,
}

/// The variables in memory. An id is in one of the two maps, never both.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Living {
    collections: GenericHashMap<VarId, Live, FxBuildHasher, DefaultSharedPtr>,
    lone: OrdMap<Block, Packed>,
    lone_count: usize,
}

/// The single variables of one block. There is at least one.
#[derive(Clone, Debug, Default, PartialEq)]
struct Packed {
    bitmap: u64,
    /// One variable for each bit that is set, in order.
    variables: Arc<Vec<Live>>,
}

impl Living {
    pub fn len(&self) -> usize {
        self.collections.len() + self.lone_count
    }

    /// About how many bytes the variables take, judged by a sample of them.
    pub fn weight(&self) -> usize {
        fn scaled<'a>(all: impl Iterator<Item = &'a Live>, count: usize) -> usize {
            let sample = count.clamp(1, 256);
            all.take(sample).map(|live| live.variable.weight()).sum::<usize>() * count / sample
        }
        let lone = self.lone.values().flat_map(|packed| packed.variables.iter());
        scaled(self.collections.values(), self.collections.len()) + scaled(lone, self.lone_count)
    }

    pub fn get(&self, var: &VarId) -> Option<&Live> {
        self.collections.get(var).or_else(|| {
            let (block, bit) = Block::of(*var);
            let packed = self.lone.get(&block)?;
            Some(&packed.variables[packed.find(bit).ok()?])
        })
    }

    pub fn get_mut(&mut self, var: &VarId) -> Option<&mut Live> {
        self.collections.get_mut(var).or_else(|| {
            let (block, bit) = Block::of(*var);
            let packed = self.lone.get_mut(&block)?;
            let at = packed.find(bit).ok()?;
            Some(&mut Arc::make_mut(&mut packed.variables)[at])
        })
    }

    pub fn insert(&mut self, var: VarId, live: Live) -> Option<Live> {
        match live.variable {
            Variable::One(_) | Variable::Timer(_) => {
                self.insert_lone(var, live).or(self.collections.remove(&var))
            }
            _ => self.collections.insert(var, live).or(self.remove_lone(var)),
        }
    }

    pub fn remove(&mut self, var: &VarId) -> Option<Live> {
        self.collections.remove(var).or_else(|| self.remove_lone(*var))
    }

    pub fn collections(&self) -> impl Iterator<Item = (VarId, &Variable)> {
        self.collections.iter().map(|(&var, live)| (var, &live.variable))
    }

    pub fn into_entries(self) -> impl Iterator<Item = (VarId, Live)> + Send {
        let unpack = |(block, packed): (Block, Packed)| {
            block.vars(packed.bitmap).zip(Arc::unwrap_or_clone(packed.variables))
        };
        self.collections.into_iter().chain(self.lone.into_iter().flat_map(unpack))
    }

    pub fn lone_vars(&self, ids: RangeInclusive<VarId>) -> impl Iterator<Item = VarId> {
        let blocks = self.lone.range(Block::of(*ids.start()).0..=Block::of(*ids.end()).0);
        blocks
            .flat_map(|(block, packed)| block.vars(packed.bitmap))
            .filter(move |it| ids.contains(it))
    }

    /// The single variables whose ids are higher than `var`, or else lower, with the nearest blocks
    /// first.
    pub fn neighbours(&self, var: VarId, higher: bool) -> Box<dyn Iterator<Item = VarId> + '_> {
        let (block, _) = Block::of(var);
        let vars = |(block, packed): (&Block, &Packed)| block.vars(packed.bitmap);
        match higher {
            true => Box::new(self.lone.range(block..).flat_map(vars).filter(move |it| *it > var)),
            false => {
                Box::new(self.lone.range(..=block).rev().flat_map(vars).filter(move |it| *it < var))
            }
        }
    }

    fn insert_lone(&mut self, var: VarId, live: Live) -> Option<Live> {
        let (block, bit) = Block::of(var);
        let packed = self.lone.entry(block).or_default();
        let (found, variables) = (packed.find(bit), Arc::make_mut(&mut packed.variables));
        let at = match found {
            Ok(at) => return Some(std::mem::replace(&mut variables[at], live)),
            Err(at) => at,
        };
        if variables.len() == variables.capacity() {
            // Doubling would leave a quarter of the room unused.
            let room = u64::BITS as usize - variables.len();
            variables.reserve_exact(room.min(1 + variables.len() / 4));
        }
        variables.insert(at, live);
        packed.bitmap |= bit;
        self.lone_count += 1;
        None
    }

    fn remove_lone(&mut self, var: VarId) -> Option<Live> {
        let (block, bit) = Block::of(var);
        let packed = self.lone.get_mut(&block)?;
        let at = packed.find(bit).ok()?;
        let variables = Arc::make_mut(&mut packed.variables);
        let live = variables.remove(at);
        packed.bitmap &= !bit;
        self.lone_count -= 1;
        match variables.len() {
            0 => drop(self.lone.remove(&block)),
            len if 4 * len <= variables.capacity() => variables.shrink_to_fit(),
            _ => {}
        }
        Some(live)
    }
}

impl Packed {
    /// Where the variable with this bit is, or else where it would go.
    fn find(&self, bit: u64) -> Result<usize, usize> {
        let before = (self.bitmap & (bit - 1)).count_ones() as usize;
        if self.bitmap & bit != 0 { Ok(before) } else { Err(before) }
    }
}
