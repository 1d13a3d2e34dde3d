//! What a worker process is told: its arguments, and the orders on its standard input.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tokio::sync::watch;

/// The order to stop while holding a lock.
pub const HALT: &str = "halt";

#[derive(clap::Args, Clone, Debug)]
pub struct Worker {
    pub run: PathBuf,
    pub world: String,
    pub addresses: String,
    pub process: usize,
    pub seed: u64,
}

/// Closes when the worker is to finish.
pub struct Finish(pub watch::Receiver<()>);

impl Finish {
    pub fn is_ordered(&self) -> bool {
        self.0.has_changed().is_err()
    }

    pub async fn ordered(&self) {
        _ = self.0.clone().changed().await;
    }
}

pub fn doubts(run: &Path) -> io::Result<File> {
    File::options().create(true).read(true).append(true).open(run.join("doubts"))
}

impl Worker {
    pub fn share_doubt(&self, doubt: &str) -> io::Result<()> {
        doubts(&self.run)?.write_all(format!("{} {doubt}\n", self.process).as_bytes())
    }
}
