//! What the clients in other languages share.
//!
//! A client runs a transaction's body on its own stack, in its own language, and this crate does
//! everything else. It has two layers.
//!
//! The lower layer is a set of futures on [`Dynamic`](tessel::Dynamic) values. Python waits for
//! them itself.
//!
//! - [`Call`] is the library's retry loop, advanced one attempt at a time.
//! - [`operations`] names every operation on every kind of variable.
//! - [`later`] has those that a host runs at the commit, and their results.
//! - [`feed`] has the feeds that a connection has open.
//! - [`Limit`] ends a call's waits at its deadline, or when it is cancelled.
//! - [`holds`] keeps the variables that the client has handles on.
//! - [`Fault`] sorts errors into the [`ErrorKind`]s that every language has.
//!
//! The upper layer, `abi`, runs those futures behind six C functions, for Go, Java and TypeScript.
//! `docs/abi.md` specifies it.

pub mod alter;
mod arguments;
pub mod bulk;
mod call;
mod fault;
pub mod feed;
pub mod holds;
mod jobs;
pub mod keys;
pub mod later;
mod limit;
pub mod losses;
pub mod operations;
mod ordered;
pub mod reply;
mod scan;

#[cfg(feature = "c-abi")]
pub mod abi;

pub use arguments::Arguments;
pub use call::{Call, GaveUp};
pub use fault::{ErrorKind, Fault};
pub use limit::{Limit, span};
