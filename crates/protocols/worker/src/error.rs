//! The ways in which an operation or a call can end without its result.

use tessel_wire::capacity::Shortage;
use tessel_wire::{ClusterId, HostId, Key, VarId};

use super::InDoubt;

/// When a call ends with one of these, nothing was applied and nothing will be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error("{} could be reached; `tessel status` shows what is down", unreached(*.0))]
    Unreachable(Option<HostId>),
    #[error("the deadline passed before the transaction could commit")]
    Timeout,
    #[error("variable {}[{}] does not exist", .0.var, .0.index)]
    NotFound(Key),
    #[error("variable {} is of another kind than it was used as", .0.var)]
    WrongKind(Key),
    #[error("the count in {}[{}] would be more than it can hold", .0.var, .0.index)]
    Overflow(Key),
    #[error("a size of {size} is over the limit of {limit}; split the value or the transaction")]
    TooLarge { size: usize, limit: usize },
    #[error(transparent)]
    Full(Shortage),
    #[error("an amount cannot be negative, and {0} is")]
    Negative(i64),
    #[error("the lease has run out or been ended, so the job may be another worker's by now")]
    LeaseLost,
    #[error("the transaction retried without reading anything, so nothing could ever wake it")]
    EmptyRetry,
    #[error("`atomically` was called inside a transaction's body; pass the outer `tx` instead")]
    Nested,
    #[error(
        "a branch cannot be undone after another future, task or thread has written in the middle \
         of it, or seen its writes; run `or_else` and `catch` before or after those"
    )]
    Tangled,
    #[error("the body returned before {0} had finished; await each operation, and each task")]
    Unawaited(&'static str),
    #[error("{0}")]
    Refused(String),
    #[error(
        "a handle on variable {0} cannot be stored, as the branch or attempt that created the \
         variable was abandoned; create it again"
    )]
    Dangling(VarId),
    #[error("a `tx` was used after its attempt had ended; use the one passed to the body")]
    Ended,
    #[error("expected cluster {expected} but met cluster {found}; check the address")]
    WrongCluster { expected: ClusterId, found: ClusterId },
    #[error("the connection to the cluster has been closed")]
    Closed,
    #[error("the snapshot cannot be used: {0}")]
    Snapshot(tessel_wire::snapshot::Failure),
    #[error("the consumer cannot go on: {0}")]
    Feed(tessel_wire::feed::Lapse),
    #[error("{0}")]
    Invalid(String),
}

fn unreached(host: Option<HostId>) -> String {
    host.map_or("no node".into(), |host| format!("no leader of host {host}"))
}

/// Refuses a `size` that is over its `limit`.
pub(super) fn check_size(size: usize, limit: usize) -> Result<(), Error> {
    if size > limit { Err(Error::TooLarge { size, limit }) } else { Ok(()) }
}

/// Why an operation in a body did not return. The body should pass it on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// The attempt is to park, unless an `or_else` has another branch.
    #[error("the transaction is waiting for a change")]
    Retry,
    /// The attempt cannot go on seeing one state, and will be run again.
    #[error("the transaction met another, and will run again")]
    Conflict,
    /// The operation failed. The body may carry on without it.
    #[error(transparent)]
    Error(#[from] Error),
}

/// Why a call has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure<E> {
    /// The body's own error, which it reached from a state that really existed.
    #[error(transparent)]
    Body(E),
    /// Nothing was applied.
    #[error(transparent)]
    Error(#[from] Error),
    /// The caller stopped waiting while the commit's outcome was unknown.
    #[error("the transaction may or may not have committed; resolve {0} to learn which")]
    InDoubt(InDoubt),
}
