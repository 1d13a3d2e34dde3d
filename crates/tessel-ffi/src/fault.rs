//! The library's errors, sorted into the few kinds that every language reports.

use std::fmt;

use tessel::{Abort, DoubtId, Error, Failure, binding};

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// Which of its language's errors the client reports.
    pub kind: ErrorKind,
    /// A sentence for people, or for [`ErrorKind::InDoubt`] the id to resolve.
    pub message: String,
}

/// The kinds of error. Each but `InDoubt`, `Forgotten`, `PartlyLoaded`, `PartlyAltered` and `Internal` means that
/// nothing was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The attempt has retried or met a conflict, so its body must stop. No caller sees this.
    Retry,
    /// The caller stopped waiting while its commit was on the way.
    InDoubt,
    /// The cluster no longer knows the outcome of a commit that was in doubt.
    Forgotten,
    /// A chunk of a load has left commits in doubt. See [`Fault::partly`].
    PartlyLoaded,
    /// An alteration may be under way. See [`Fault::partly`].
    PartlyAltered,
    /// No node answers, or a host that the transaction needs has no leader.
    Unreachable,
    /// The deadline passed before a commit was sent.
    Timeout,
    /// The caller cancelled before a commit was sent.
    Cancelled,
    /// The connection has been closed.
    Closed,
    /// There is no such name, export or variable.
    NotFound,
    /// Another variable is registered under the name.
    NameTaken,
    /// A value or a transaction is over its limit.
    TooLarge,
    /// A value cannot be stored.
    BadValue,
    /// A variable is of another kind, or holds another type, than it was used as.
    WrongType,
    /// A counter would pass its maximum.
    Overflow,
    /// A node is nearly out of disk or memory, and the transaction would store more.
    Full,
    /// A lease has run out or been ended.
    LeaseLost,
    /// A snapshot has passed its lifetime or a limit, or has lost a node.
    SnapshotLost,
    /// A consumer of the feed has fallen too far behind, or has been taken over or dropped.
    FeedLost,
    /// The program made a mistake.
    Misuse,
    /// A folder of data or of certificates cannot be used.
    Folder,
    /// A bug in Tessel caused a panic. Nothing is known about the request's outcome.
    Internal,
}

impl ErrorKind {
    /// The name that crosses the ABI.
    pub fn name(self) -> String {
        format!("{self:?}")
    }
}

impl Fault {
    /// A fault of the given kind.
    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }

    /// The end of a request that makes several commits. The message's first line has the kind of the cause and then
    /// the ids to resolve, with spaces between them. The rest is the cause's message.
    pub fn partly(kind: ErrorKind, cause: Error, in_doubt: &[DoubtId]) -> Self {
        let reason = cause.reason();
        let (cause, ids) =
            (Self::from(cause), String::from_iter(in_doubt.iter().map(|id| format!(" {id}"))));
        let reason = if cause.kind == ErrorKind::Closed { cause.message } else { reason };
        Self::new(kind, format!("{}{ids}\n{reason}", cause.kind.name()))
    }

    /// The ids that a fault from [`Self::partly`] names.
    pub fn in_doubt(&self) -> Vec<&str> {
        let is_partly = matches!(self.kind, ErrorKind::PartlyLoaded | ErrorKind::PartlyAltered);
        let first = self.message.lines().next().filter(|_| is_partly);
        first.into_iter().flat_map(|line| line.split(' ').skip(1)).collect()
    }

    /// A mistake in the program.
    pub fn misuse(message: impl ToString) -> Self {
        Self::new(ErrorKind::Misuse, message)
    }

    /// The signal that unwinds a body.
    pub fn retry() -> Self {
        Self::new(ErrorKind::Retry, "this attempt is over; let the error pass")
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}: {}", self.kind, self.message)
    }
}

impl std::error::Error for Fault {}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        use Error::*;
        let kind = match error {
            Unreachable(_) | Disconnected | Connect { .. } => ErrorKind::Unreachable,
            Timeout => ErrorKind::Timeout,
            Cancelled => ErrorKind::Cancelled,
            Closed => return Self::new(ErrorKind::Closed, "the connection has been closed"),
            NotFound(_) | Missing(_) => ErrorKind::NotFound,
            NameTaken(_) => ErrorKind::NameTaken,
            TooLarge { .. } => ErrorKind::TooLarge,
            Unencodable(_) => ErrorKind::BadValue,
            WrongKind { .. } | WrongType { .. } => ErrorKind::WrongType,
            Overflow(_) => ErrorKind::Overflow,
            Full(_) => ErrorKind::Full,
            LeaseLost => ErrorKind::LeaseLost,
            Snapshot(_) => ErrorKind::SnapshotLost,
            FeedLost(_) => ErrorKind::FeedLost,
            Open { .. } => ErrorKind::Folder,
            _ => ErrorKind::Misuse,
        };
        Self::new(kind, error)
    }
}

impl From<Abort> for Fault {
    fn from(abort: Abort) -> Self {
        binding::error_of(abort).map_or_else(Self::retry, Self::from)
    }
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NotApplied(error) => error.into(),
            Failure::InDoubt(id) => Self::new(ErrorKind::InDoubt, id),
        }
    }
}
