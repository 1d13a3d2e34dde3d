//! The kinds of variable, a module each.

mod array;
mod bag;
mod chan;
mod counter;
mod map;
mod mvar;
mod queue;
mod sem;
mod var;

pub use array::{Element, TArray};
pub use bag::TBag;
pub use chan::TChan;
pub use counter::TCounter;
pub(crate) use map::index_of;
pub use map::{AsKey, Cursor, TMap};
pub use mvar::TMVar;
pub use queue::TQueue;
pub use sem::TSem;
pub use var::TVar;
