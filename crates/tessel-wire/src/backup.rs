//! Between whoever takes a backup and the node that leads a host.

use serde::{Deserialize, Serialize};

use crate::log::Mutation;
use crate::{HostId, Term, TxId};

/// In the order that they are given. Each goes to every host before the next goes to any.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Forget no commit for a while. Gets `Done`.
    Remember,
    /// Keep an image of the state, and admit no commit for a moment. Gets `Done`.
    Hold,
    /// Carry on. Gets `Released` if neither of the orders before has lapsed.
    Release,
    /// Gets `Lacks`, with those of these that the image has no yes for.
    Find(Vec<TxId>),
    /// Commits in the image all that it has prepared, other than these. Gets `Done`.
    Settle(Vec<TxId>),
    /// Gets `Mutations`: the next part of the image, or none at its end.
    Next,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    Done,
    /// With the image's undecided transactions, and their participants.
    Released(Term, Vec<(TxId, Vec<HostId>)>),
    Lacks(Vec<TxId>),
    Mutations(Vec<Mutation>),
    /// The node does not lead the host, or not for this backup. It must start again.
    Lapsed,
}
