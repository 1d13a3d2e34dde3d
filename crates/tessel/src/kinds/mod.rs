//! The kinds of variable, a module each.

mod array;
mod bag;
mod counter;
mod queue;
mod var;

pub use array::{Element, TArray};
pub use bag::TBag;
pub use counter::TCounter;
pub use queue::TQueue;
pub use var::TVar;
