//! A host's part in garbage collection. The collector itself is the crate `tessel-reclaim`.
//!
//! [`enrolment`] and [`covers`] record who may hold references. [`barrier`] and [`doom`] keep a collection from
//! deleting what a commit has just reached. [`purge`] frees the removed entries of maps.

pub mod barrier;
mod covers;
pub mod doom;
pub mod enrolment;
pub mod pin_sweep;
pub mod purge;
