//! The flags of `tessel bench storm`.

use crate::options::Common;

/// The flags of `tessel bench storm`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "storm")]
pub struct Options {
    /// Have each worker that is woken also commit a write on its own host
    #[arg(long)]
    pub commit: bool,
    /// The process of the last node in --address, which the run may kill if it is the busiest
    #[arg(long, value_name = "PID", requires_all = ["address", "restart_with"])]
    #[arg(value_parser = clap::value_parser!(i32).range(2..), help_heading = "A running cluster")]
    pub node_pid: Option<i32>,
    /// A shell command that starts that node again, and returns
    #[arg(long, value_name = "COMMAND", requires = "node_pid", help_heading = "A running cluster")]
    pub restart_with: Option<String>,
    /// The flags that every scenario takes. `seconds` and `rate` are those of each stream of jobs.
    #[command(flatten)]
    pub common: Common,
}
