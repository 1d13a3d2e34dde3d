//! The library against real nodes, with real sockets and logs, inside the test's process.

mod blocking;
mod collections;
mod contention;
mod conveniences;
mod deserializing;
mod errors;
mod faults;
mod jobs;
mod keys;
mod kinds;
mod later;
mod mistakes;
mod models;
mod names;
mod nodes;
mod ordered_maps;
mod record_maps;
mod respreading;
mod semantics;
mod snapshots;
mod support;
mod tasks;
mod timers;
mod toolbox;
mod unknown_fields;
mod unknown_fields_moved;
