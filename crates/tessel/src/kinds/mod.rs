//! The kinds of variable, with one module for each. `CONTRIBUTING.md` says how to add one.

mod array;
mod bag;
mod bounded_bag;
mod chan;
mod copied;
mod counter;
pub(crate) mod directories;
mod map;
mod mvar;
pub(crate) mod ordered_map;
mod queue;
pub(crate) mod record_map;
pub(crate) mod respread;
mod sem;
pub(crate) mod spread;
pub(crate) mod spread_hosts;
mod timer;
mod var;
mod work_queue;

pub use array::{Element, TArray};
pub use bag::TBag;
pub use bounded_bag::TBoundedBag;
pub use chan::TChan;
pub use copied::TCopied;
pub use counter::TCounter;
pub(crate) use directories::Directories;
pub use map::{AsKey, Cursor, TMap};
pub use mvar::TMVar;
pub use ordered_map::{Bookmark, Range, Schema, TOrderedMap};
pub use queue::TQueue;
pub use record_map::TRecordMap;
pub use sem::TSem;
pub use spread::{TSpreadArray, TSpreadMap};
pub use timer::{TTimer, Target};
pub use var::TVar;
pub use work_queue::{Claim, Lease, TWorkQueue, Undecodable};
