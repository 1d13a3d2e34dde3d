//! What a commit of `tessel bench dispatch` costs the nodes' own code.
//!
//! Eight nodes run in one thread on a made-up clock, and every message is encoded and decoded on its way. So a run
//! always does the same work, and its count of instructions is exact even on a busy machine:
//!
//! ```sh
//! cargo build --release -p tessel-cost
//! valgrind --tool=callgrind --toggle-collect='*measured_turn*' target/release/tessel-cost
//! ```
//!
//! The arguments are the commits to measure, the commits a second, and the microseconds between a node's turns.
//! The digest covers every byte that the nodes sent or logged. A change that keeps it has kept their behaviour.

mod cluster;
#[allow(unsafe_code)]
#[path = "../../../crates/tessel-cli/src/memory/recycler.rs"]
mod recycler;
mod workers;

use std::time::Duration;

use crate::cluster::Cluster;
use crate::workers::Workers;

#[global_allocator]
static ALLOCATOR: recycler::Recycler = recycler::Recycler;

const NODES: u32 = 8;

fn main() {
    let mut numbers = std::env::args().skip(1).map(|it| it.parse().expect("each is a number"));
    let [commits, rate, turn_us]: [u64; 3] =
        [40_000, 200_000, 800].map(|default| numbers.next().unwrap_or(default));
    let mut cluster = Cluster::new(NODES, Duration::from_micros(turn_us));
    let mut workers = Workers::new(&mut cluster);
    workers.run(&mut cluster, commits, rate);
    cluster.start_measuring();
    let done = workers.run(&mut cluster, commits, rate);
    let (busy, turns, digest) = cluster.report();
    workers.finish(&mut cluster);
    let each_us = busy.as_secs_f64() * 1e6 / done as f64;
    println!("{done} commits in {turns} turns, {each_us:.2} µs each, digest {digest:016x}");
}
