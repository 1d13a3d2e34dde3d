//! Drives [`tessel_node::Node`] with real sockets, time and a disk.
//!
//! One thread owns the core and every socket, and waits for input only in `epoll`. Whatever could block
//! (the disk, looking up a name, asking seeds for the map) runs elsewhere and posts to its mailbox.
//! Under load it lends the core's replicas to other threads, and waits for them before each poll.
//! Workers on the same machine are reached through [shared-memory channels](tessel_shm).
//!
//! ```text
//!  listener ──► acceptor ──┬──► lobby, until the node is a member
//!            (hellos)  └──► network: workers, links ◄──► driver ◄──► core
//!                              ▲                           │
//!        seeds, `Node` ──► mailbox ◄─────── store ◄────────┘
//! ```

mod acceptor;
mod borrowers;
mod call;
mod capacity;
mod connection;
mod driver;
mod error;
mod founding;
mod hops;
mod idleness;
mod listener;
mod machines;
mod mailbox;
mod network;
mod node;
mod probe;
mod process;
mod provenance;
mod reactor;
mod relocation;
mod restoring;
mod seeds;
mod stalls;
mod succession;
mod system;
mod tcp_info;
mod unjoined;
mod workload;

pub use acceptor::is_reserved;
pub use call::{CallError, fetch_map, in_parallel};
pub use capacity::Memory;
pub use error::NodeError;
pub use founding::{FoundError, found_cluster, found_cluster_with};
pub use listener::{Listener, check_advertised};
pub use node::{Config, Node};
pub use probe::{Line, Probe, in_plain_words};
pub use restoring::Restoring;
pub use system::{check_core, raise_file_limit};
pub use tcp_info::time_in_backlog;
pub use tessel_base::Pace;
pub use tessel_process::{given_machine_identity, machine_identity};
pub use tessel_reclaim::Retention;
