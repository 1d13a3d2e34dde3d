//! Local clusters of real `tessel node` processes, for `tessel up`, benchmarks and tests; and
//! surveys of any running cluster. Everything here blocks.
//!
//! ```no_run
//! let mut cluster = tessel_launch::Plan::new("target/release/tessel", "data", 3).start()?;
//! cluster.node_mut(0).kill();
//! let survey = cluster.wait_until_served(std::time::Duration::from_secs(10))?;
//! println!("{} variables, and a follower has stood in", survey.live_variables());
//! # Ok::<(), tessel_launch::Error>(())
//! ```

mod cluster;
mod error;
mod fitness;
mod folder;
mod node;
mod plan;
mod ports;
mod programs;
mod survey;
mod usage;

use std::thread;
use std::time::Duration;

pub use cluster::Cluster;
pub use error::Error;
pub use fitness::Unfit;
pub use node::{LIFELINE_VARIABLE, Node};
pub use plan::Plan;
pub use ports::Claim;
pub use programs::{lab_program, server_program};
pub use survey::{Survey, newest_map};
pub use tessel_server::{Line, Probe, in_parallel, in_plain_words};
pub use usage::Usage;

/// Tries for about three seconds, since a killed process keeps its locks and ports until it is
/// gone.
fn retry_briefly<T>(attempt: impl Fn() -> Option<T>) -> Option<T> {
    (0..30).find_map(|tries| {
        thread::sleep(Duration::from_millis(7 * tries));
        attempt()
    })
}
