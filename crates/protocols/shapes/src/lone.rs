//! A single value or counter, which is just a [`Cell`].

use std::iter::once;

use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Shape, VarId};

use crate::{Behaviour, Mutations, is_storable};

pub fn is_creatable(content: &Content) -> bool {
    match content {
        Content::Value(value) => is_storable(value),
        Content::Count(count) => *count >= 0,
    }
}

impl Behaviour for Cell {
    fn cell(&self, index: u64) -> Option<&Cell> {
        (index == 0).then_some(self)
    }

    fn outline(&self) -> Outline {
        match self.content {
            Content::Value(_) => Outline::Var,
            Content::Count(_) => Outline::Counter,
        }
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        (index == 0).then(|| std::mem::swap(self, new))
    }

    fn mutations(&self, var: VarId) -> Mutations {
        Box::new(once(Mutation::Create(var, Shape::One(self.content.clone()), self.version)))
    }

    fn weight(&self) -> usize {
        size_of::<Self>() + self.content.weight()
    }

    fn may_refer(&self) -> bool {
        !self.content.refs().is_empty()
    }

    fn scan(&self, _: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        found(self.content.refs());
        None
    }
}
