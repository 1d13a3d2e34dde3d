//! The messages between whoever makes a cut, for a backup or a snapshot, and the node that leads a host.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::deferred::Returns;
use crate::log::Mutation;
use crate::{HostId, Term, Timestamp, TxId};

/// The orders, in the sequence in which they are given. Each goes to every host before the next
/// goes to any.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Forget no commit for a while. Gets `Done`.
    Remember,
    /// Keep an image of the state, and admit no commit for a moment. Gets `Done`.
    Hold,
    /// Resume commits. Gets `Released` if neither of the earlier orders has expired.
    Release,
    /// Gets `Lacks`, with those of these transactions that have no yes vote in the image.
    Find(Vec<TxId>),
    /// Commits every prepared transaction in the image, except these, which are in order. Gets `Done`.
    Settle(Vec<TxId>),
    /// Gets `Mutations`: the next part of the image, or none at its end.
    Next,
    /// As `Settle`, with the results that prepared transactions are to store. Since format 0.3.
    SettleWith(Vec<TxId>, Vec<(TxId, Arc<Returns>)>),
    /// As `Hold`, but gets `Held`. This and the next are since format 0.3.
    HoldAndTell,
    /// Raises the clock to the cut's stamp, and then does as `Release` does.
    ReleaseAbove(Timestamp),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    Done,
    /// With the image's undecided transactions, and their participants.
    Released(Term, Vec<(TxId, Vec<HostId>)>),
    Lacks(Vec<TxId>),
    Mutations(Vec<Mutation>),
    /// The node does not lead the host, or did not for all of this backup. The backup must start
    /// again.
    Lapsed,
    /// As `Lacks`, with the results that the image has of the other transactions. Since format 0.3.
    Found(Vec<TxId>, Vec<(TxId, Arc<Returns>)>),
    /// With the host's clock. Since format 0.3.
    Held(Timestamp),
}
