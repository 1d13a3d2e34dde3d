//! What can go wrong, each as a sentence that says what to do.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessel_wire::NodeId;

/// Why a cluster could not be started or surveyed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Error {
    /// This process has certificates that are not valid for nodes.
    #[error(transparent)]
    Certificates(#[from] tessel_tls::FolderError),
    #[error("{0}")]
    Plan(&'static str),
    #[error("{} is in use by a running cluster; stop it first, or choose another folder", .0.display())]
    FolderInUse(PathBuf),
    #[error(
        "{} holds a cluster of {found} nodes, not {asked}; ask for {found}, or choose another folder",
        dir.display()
    )]
    WrongSize { dir: PathBuf, found: usize, asked: usize },
    #[error(
        "{} holds a cluster with other addresses, which cannot be changed; leave them out",
        .0.display()
    )]
    WrongAddresses(PathBuf),
    #[error(
        "{} holds nodes' data, but its cluster.json is missing or damaged; restore that file, or choose another folder",
        .0.display()
    )]
    NoLayout(PathBuf),
    #[error(
        "a cluster was founded in {}, but all its data is gone; restore it, or delete the folder to start afresh",
        .0.display()
    )]
    DataGone(PathBuf),
    #[error(
        "{} holds the data of `tessel node` or of a program; run that with `tessel node --dir`, or choose another folder",
        .0.display()
    )]
    OtherData(PathBuf),
    #[error(
        "a restore into {} did not finish; repeat it, or delete the folder to start afresh",
        .0.display()
    )]
    RestoreUnfinished(PathBuf),
    #[error("could not claim {0} free ports; ask for fewer nodes, or raise `ulimit -n`")]
    NoPorts(usize),
    #[error("port {0} is in use; stop whatever holds it, which may be a node from an earlier run")]
    PortInUse(u16),
    #[error("node {node} stopped: {last_words} (see {})", log.display())]
    NodeStopped { node: NodeId, last_words: String, log: PathBuf },
    #[error("the cluster was not ready after {} s: {why}", waited.as_secs())]
    NotReady { waited: Duration, why: String },
    #[error("could not connect to {addresses}: {why}")]
    NoNode { addresses: String, why: String },
    #[error("could not use {}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
}

impl Error {
    /// Adds `path` to an I/O error.
    pub(crate) fn at(path: impl AsRef<Path>) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { path: path.as_ref().to_owned(), error }
    }
}
