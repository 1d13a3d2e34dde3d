//! The shipped binary and the public library, on real processes, sockets and disks.

mod addresses;
mod backup;
mod bad_input;
mod browser;
#[path = "../../../../lab/program/tests/built/mod.rs"]
mod built;
mod clocks;
mod commands;
mod dead_nodes;
mod divergence;
mod edited;
mod editing;
mod feed;
mod hostile;
mod inside;
mod jobs;
mod joining;
mod kinds;
mod large;
mod ledger;
mod lost_folders;
mod machines;
mod membership;
mod moments;
mod nonsense;
mod outcomes;
mod overridden_copies;
mod parking;
mod paths;
mod raw;
mod readers;
mod reclaiming;
mod recovery;
mod releases;
mod replacements;
mod rig;
mod settings;
mod siblings;
mod starting;
mod stranded;
mod tls;
mod top;
mod twins;
mod typed_ids;
#[path = "../../../../lab/program/tests/verdict/mod.rs"]
mod verdict;
