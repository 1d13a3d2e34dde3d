//! How calls fail. An [`Error`] always means that nothing was applied and nothing will be.

use std::any::Any;
use std::error::Error as StdError;
use std::fmt;

use tessel_wire::{ClusterId, HostId, Key};
use tessel_worker::{self as worker, Stop};

use crate::{DoubtId, Id, Kind, export};

/// The result of a call outside a transaction.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The result of a step inside a transaction. Pass its failure on with `?`.
pub type Attempt<T> = Result<T, Abort>;

type Cause = Box<dyn StdError + Send + Sync>;

/// Why a call applied nothing. It is always safe to make the call again.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message says what its fields are")]
pub enum Error {
    /// The body failed with an error of its own. See [`Error::downcast_ref`].
    #[error(transparent)]
    Aborted(Cause),

    #[error("{}", unreachable(*.0))]
    Unreachable(HostId),
    #[error("no node of the cluster can be reached")]
    Disconnected,
    #[error("could not connect to {address}: {reason}")]
    Connect { address: String, reason: String },
    #[error("no address was given; pass one such as 127.0.0.1:7400, or set TESSEL_ADDRESS")]
    NoAddress,
    #[error("could not open {folder}: {reason}")]
    Open { folder: String, reason: String },
    #[error("the async runtime that made this connection has shut down")]
    Closed,
    #[error("the time ran out, and nothing was applied")]
    Timeout,
    #[error("the call was cancelled, and nothing was applied")]
    Cancelled,

    #[error("{}", not_found(.0))]
    NotFound(String),
    #[error("the name {0:?} is taken; unregister it first, or use `replace`")]
    NameTaken(String),
    #[error("there is no variable {} with an element {}", .0.var, .0.index)]
    Missing(Key),
    #[error(
        "this connection is to cluster {expected}, but a handle, an id or the node at its address \
         belongs to cluster {found}; after a restore, connect again and find variables by name"
    )]
    WrongCluster { expected: ClusterId, found: ClusterId },
    #[error("{id} is not a handle of the kind `{expected}`")]
    WrongKind { id: Id, expected: Kind },
    #[error("variable {} is of another kind than its handle says", .0.var)]
    Mislabelled(Key),
    #[error("{id} does not hold a value of the type `{expected}`: {reason}")]
    WrongType { id: Id, expected: &'static str, reason: String },
    #[error("the value cannot be stored: {0}")]
    Unencodable(String),
    #[error(
        "a size of {size} is over the limit of {limit}; split it among variables or transactions, \
         or read from a snapshot"
    )]
    TooLarge { size: usize, limit: usize },
    #[error("there is no element {index} in an array of {len}")]
    OutOfRange { index: u64, len: u64 },
    #[error(
        "a count of {} would be too large: a counter holds at most {}, and a counter field one less, \
         or what its type holds", .0.var, i64::MAX
    )]
    Overflow(Key),
    #[error(transparent)]
    Full(tessel_wire::capacity::Shortage),
    #[error("the amount {0} is negative; `add` raises a counter and `take` lowers it")]
    Negative(i64),
    #[error("the lease has run out or been ended, so the job may be another worker's by now")]
    LeaseLost,
    #[error("the snapshot cannot be used: {0}")]
    Snapshot(crate::SnapshotFailure),
    #[error("the consumer of the feed cannot go on: {0}")]
    FeedLost(crate::feed::Loss),

    #[error("the transaction retried without reading anything, so nothing could ever wake it")]
    EmptyRetry,
    #[error("a connection was used inside a transaction; use its `tx` instead")]
    Nested,
    /// The body left an operation unawaited, abandoned a branch that other work had depended on, or
    /// stored a handle on a variable whose creation was abandoned.
    #[error("{0}")]
    Misuse(String),
    #[error("{0}")]
    Invalid(String),
}

/// Stands for a host that could not be made. No real one has this number.
pub(crate) const UNMADE_HOST: HostId = HostId(u32::MAX);

fn unreachable(host: HostId) -> String {
    match host {
        UNMADE_HOST => "too few nodes could take a new host; `tessel status` shows why".into(),
        _ => format!("host {host} cannot be reached; `tessel status` shows what it is waiting for"),
    }
}

fn not_found(text: &str) -> String {
    match text.starts_with(export::PREFIX) {
        true => format!("{text:?} has expired, or is not an export of this cluster"),
        false => format!("nothing is registered as {text:?}"),
    }
}

impl Error {
    /// The body's own error, if that is what this is and it has the type `E`.
    pub fn downcast_ref<E: StdError + 'static>(&self) -> Option<&E> {
        match self {
            Self::Aborted(cause) => cause.downcast_ref(),
            _ => None,
        }
    }

    /// As [`downcast_ref`](Self::downcast_ref), but by value. Any other error is handed back.
    pub fn downcast<E: StdError + 'static>(self) -> Result<E> {
        match self {
            Self::Aborted(cause) => cause.downcast().map(|own| *own).map_err(Self::Aborted),
            other => Err(other),
        }
    }

    /// Its message as the cause of another failure, which may have applied something.
    #[doc(hidden)]
    pub fn reason(&self) -> String {
        match self {
            Self::Timeout => "the time ran out".into(),
            Self::Cancelled => "the call was cancelled".into(),
            other => other.to_string(),
        }
    }

    /// Has a [`WrongType`](Self::WrongType) say which entry of its map it is about.
    pub(crate) fn at_key(mut self, key: &crate::Dynamic) -> Self {
        if let Self::WrongType { reason, .. } = &mut self {
            *reason += &format!(" (in the entry with the key {:.200})", key.to_string());
        }
        self
    }

    pub(crate) fn from_core(error: worker::Error) -> Self {
        use worker::Error as Core;
        match error {
            Core::Unreachable(Some(host)) => Self::Unreachable(host),
            Core::Unreachable(None) => Self::Disconnected,
            Core::Timeout => Self::Timeout,
            Core::NotFound(key) => Self::Missing(key),
            Core::WrongKind(key) => Self::Mislabelled(key),
            Core::Overflow(key) => Self::Overflow(key),
            Core::TooLarge { size, limit } => Self::TooLarge { size, limit },
            Core::Full(shortage) => Self::Full(shortage),
            Core::Negative(amount) => Self::Negative(amount),
            Core::LeaseLost => Self::LeaseLost,
            Core::Snapshot(why) => Self::Snapshot(why),
            Core::Feed(lapse) => Self::FeedLost(crate::feed::Loss::Lapsed(lapse)),
            Core::EmptyRetry => Self::EmptyRetry,
            Core::Nested => Self::Nested,
            Core::WrongCluster { expected, found } => Self::WrongCluster { expected, found },
            Core::Closed => {
                crate::link::anchor::wait_if_exiting();
                Self::Closed
            }
            Core::Unawaited(_) | Core::Dangling(_) | Core::Tangled | Core::Refused(_) => {
                Self::Misuse(error.to_string())
            }
            other => Self::Invalid(other.to_string()),
        }
    }
}

/// Why a body stops short: it retries, it has met a conflict, or it has failed.
///
/// `?` makes one from any error that is `Send` and `Sync`: a type of your own, an `anyhow::Error`, a
/// boxed error or a message. The transaction then applies nothing, and its caller gets that error
/// back as [`Error::Aborted`], unless [`Tx::catch`](crate::Tx::catch) takes it first.
///
/// ```
/// fn quantity(text: &str) -> anyhow::Result<i64> {
///     Ok(text.parse()?)
/// }
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let stock = tessel.counter(0).await?;
/// let error = tessel.atomically(async |tx| stock.add(tx, quantity("many")?)).await.unwrap_err();
/// assert!(error.downcast_ref::<std::num::ParseIntError>().is_some());
/// # Ok(()) }
/// ```
#[derive(Debug)]
pub struct Abort(Cause);

impl Abort {
    /// Fails with a message, or with any error.
    pub fn new(error: impl Into<Cause>) -> Self {
        let cause: Cause = match error.into().downcast::<Stop>().map(|stop| *stop) {
            Ok(Stop::Error(error)) => Box::new(Error::from_core(error)),
            Ok(stop) => Box::new(stop),
            Err(cause) => cause,
        };
        Self(cause)
    }

    pub(crate) fn is<E: StdError + 'static>(&self) -> bool {
        self.0.is::<E>()
    }

    pub(crate) fn is_invalid(&self) -> bool {
        matches!(self.0.downcast_ref(), Some(Error::Invalid(_)))
    }

    /// The retry or the conflict that this is, if it is not a failure.
    pub(crate) fn stop(&self) -> Option<&Stop> {
        self.0.downcast_ref()
    }

    pub(crate) fn downcast<E: StdError + 'static>(self) -> Attempt<E> {
        self.0.downcast().map(|error| *error).map_err(Self)
    }

    pub(crate) fn into_error(self) -> Error {
        self.downcast().unwrap_or_else(|Self(own)| Error::Aborted(own))
    }
}

impl<E: Into<Cause> + 'static> From<E> for Abort {
    fn from(error: E) -> Self {
        // `anyhow`'s ordinary conversion would hide the type of the error that it wraps.
        let mut error = Some(error);
        match (&mut error as &mut dyn Any).downcast_mut().and_then(Option::<anyhow::Error>::take) {
            Some(wrapped) => Self::new(wrapped.reallocate_into_boxed_dyn_error_without_backtrace()),
            None => Self::new(error.expect("only an `anyhow::Error` is taken")),
        }
    }
}

impl fmt::Display for Abort {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How a transaction that was given a deadline, or a way to cancel it, can fail.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Nothing was applied, and nothing will be.
    #[error(transparent)]
    NotApplied(#[from] Error),
    /// The caller stopped waiting while its commit was on the way. Do not simply run it again:
    /// [`Tessel::resolve`](crate::Tessel::resolve) says whether it was applied.
    #[error("the transaction may or may not have committed; resolve {0:?} to find out")]
    InDoubt(DoubtId),
}

/// Why a [`Later`](crate::Later) gives no value. It is not an [`Error`], since its transaction may have committed.
#[derive(Debug, thiserror::Error)]
pub enum NoValue {
    /// The call has not returned success, or the `Later` is from an attempt or a branch that was abandoned.
    #[error("a `Later` has no result until its transaction has committed; return it from the body")]
    Uncommitted,
    /// The transaction has committed, but its item is of another type.
    #[error("{reason}; its transaction has committed, and this error has the item")]
    Undecodable {
        /// Why it could not be decoded.
        reason: String,
        /// The item, which has left its bag or queue.
        item: Box<crate::AnyResult>,
    },
}

/// How a [load](crate::Tessel::load) fails. It is not an [`Error`], since it may have stored some entries.
#[derive(Debug, thiserror::Error)]
#[error("the load has stored its first {loaded} entries, and maybe more: {}", .cause.reason())]
pub struct PartlyLoaded {
    /// How many of the first entries are on disk. It is safe to go on from there.
    pub loaded: u64,
    /// What ended the load.
    pub cause: Error,
    /// The commits that were on their way. Once each has been [resolved](crate::Tessel::resolve), nothing more is stored.
    pub in_doubt: Vec<DoubtId>,
}

impl From<Error> for PartlyLoaded {
    fn from(cause: Error) -> Self {
        Self { loaded: 0, cause, in_doubt: Vec::new() }
    }
}

/// How an [alteration](crate::Tessel::alter) fails.
#[derive(Debug, thiserror::Error)]
pub enum AlterFailure {
    /// The map is as it was.
    #[error(transparent)]
    NotApplied(#[from] Error),
    /// The alteration may be under way, or complete.
    #[error("the alteration may be under way, so repeat, resume or cancel it: {}", .cause.reason())]
    PartlyAltered {
        /// What ended the call.
        cause: Error,
        /// The commits that were on their way. [Resolve](crate::Tessel::resolve) each before you cancel it.
        in_doubt: Vec<DoubtId>,
    },
}

/// What became of a commit that was in doubt. An answer never changes, except to `Forgotten`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// All of it was applied.
    Committed,
    /// None of it was applied, and none will be.
    NotApplied,
    /// The commit was either applied or not, but the cluster no longer knows which. This answer
    /// comes only some time after the connection that made the commit has closed, or its process is
    /// known to be gone.
    Forgotten,
}

impl Outcome {
    pub(crate) fn of(resolution: worker::Resolution) -> Self {
        match resolution {
            worker::Resolution::Committed(_) => Self::Committed,
            worker::Resolution::NotApplied => Self::NotApplied,
            worker::Resolution::Forgotten => Self::Forgotten,
        }
    }
}
