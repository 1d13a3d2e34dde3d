//! A timer: one cell, which is empty or holds a valid [`Delivery`]. Its host's leader fires it.

use std::iter::once;

use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Delivery, Refusal, Shape, Timestamp, Value, VarId, Write};

use crate::behaviour::{cell_access, value_of};
use crate::{Behaviour, KeyAccess, Mutations, is_storable};

/// See the [module](self).
#[derive(Clone, Debug, PartialEq)]
pub struct Timer(Cell);

impl Timer {
    pub(crate) fn new(delivery: Value, version: Timestamp) -> Self {
        Self(Cell { version, content: Content::Value(delivery) })
    }

    pub(crate) fn is_creatable(var: VarId, delivery: &Value) -> bool {
        is_storable(delivery) && Delivery::is_valid(var, delivery)
    }

    pub(crate) fn delivery(&self) -> Option<&Value> {
        value_of(&self.0)
    }
}

impl Behaviour for Timer {
    fn add_accesses(&self, write: &Write, accesses: &mut Vec<KeyAccess>) -> Result<(), Refusal> {
        accesses.push(cell_access(write, self.cell(write.cell().index))?);
        match write {
            Write::Set(key, value) if !Delivery::is_valid(key.var, value) => {
                Err(Refusal::WrongKind(*key))
            }
            _ => Ok(()),
        }
    }

    fn cell(&self, index: u64) -> Option<&Cell> {
        self.0.cell(index)
    }

    fn outline(&self) -> Outline {
        Outline::Timer
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        self.0.swap_cell(index, new)
    }

    fn mutations(&self, var: VarId) -> Mutations {
        let shape = Shape::Timer(self.delivery().cloned().unwrap_or_default());
        Box::new(once(Mutation::Create(var, shape, self.0.version)))
    }

    fn weight(&self) -> usize {
        self.0.weight()
    }

    fn may_refer(&self) -> bool {
        self.0.may_refer()
    }

    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        self.0.scan(first, found)
    }
}
