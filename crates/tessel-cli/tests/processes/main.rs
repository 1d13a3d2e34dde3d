//! The shipped binary and the public library, on real processes, sockets and disks.

mod addresses;
mod backup;
mod bad_input;
mod browser;
mod clocks;
mod commands;
mod divergence;
mod hostile;
mod inside;
mod joining;
mod large;
mod ledger;
mod membership;
mod nonsense;
mod outcomes;
mod parking;
mod paths;
mod programs;
mod raw;
mod reclaiming;
mod recovery;
mod releases;
mod rig;
mod siblings;
mod starting;
mod stranded;
mod tls;
mod twins;
#[path = "../verdict/mod.rs"]
mod verdict;
