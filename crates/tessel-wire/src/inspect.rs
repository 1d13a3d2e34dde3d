//! A look inside a variable, for an operator's tools.
//!
//! The host answers at once, from whatever it holds. An inspection takes no lock and waits for no
//! intent, so it delays no transaction. It is not part of a transaction either: what it shows may
//! be out of date, or not yet durable. A dormant variable is left on disk, and reported as missing.

use serde::{Deserialize, Serialize};

use crate::Value;

/// Which values to show, starting at the index of the key that is asked about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspect {
    /// How many cells to look at. The host may look at fewer. A table's unwritten cells do not
    /// count.
    pub cells: u16,
    /// Whether to leave out the values that refer to no variable.
    pub only_referring: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    pub outline: Outline,
    /// By index. The items of a bag or queue are never among them.
    pub values: Vec<(u64, Value)>,
    /// The index to continue from, if there may be more to show.
    pub next: Option<u64>,
}

/// A variable's kind and size, as far as its host can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outline {
    Var,
    Counter,
    VarArray { len: u64 },
    CounterArray { len: u64 },
    Bag { len: u64, capacity: Option<i64> },
    Queue { len: u64, capacity: Option<i64> },
    Table,
    Timer,
}
