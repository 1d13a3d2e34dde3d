//! The flags of `tessel torture`.

use std::path::PathBuf;

use clap::value_parser;

#[derive(clap::Args, Debug)]
pub struct Options {
    /// How many nodes to start
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u8).range(1..=32))]
    pub nodes: u8,
    /// How many worker processes [default: two for each node]
    #[arg(long, value_parser = value_parser!(u16).range(2..))]
    pub workers: Option<u16>,
    /// How long the load lasts. From 60 up, it goes on until every kind of fault has fired
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=3600))]
    pub seconds: u64,
    /// The seed that decides the faults and the jobs [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Keep the cluster overloaded throughout, with one flooding client for each node
    #[arg(long)]
    pub overload: bool,
    /// Drive a running cluster instead, whose faults come from elsewhere. Nothing is judged as late
    #[arg(long, value_name = "HOST:PORT,..", value_delimiter = ',', conflicts_with = "nodes")]
    pub address: Vec<String>,
    /// Write the list-append history here, one call a line
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// The program built from lab/checkers/porcupine [default: the one that scripts/test built]
    #[arg(long, env = "TESSEL_PORCUPINE", value_name = "FILE")]
    pub porcupine: Option<PathBuf>,
    /// Print the result as one JSON object
    #[arg(long)]
    pub json: bool,
}

impl Options {
    pub fn workers(&self, nodes: usize) -> usize {
        self.workers.map_or(2 * nodes, usize::from)
    }

    pub fn flooders(&self, nodes: usize) -> usize {
        if self.overload { nodes } else { 0 }
    }

    /// The longest that the usual workers may have to run.
    pub fn seconds_of_work(&self) -> u64 {
        self.seconds + if self.overload { crate::flood::EXTRA_SECONDS } else { 0 }
    }
}
