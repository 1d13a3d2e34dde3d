//! The promises that a run is checked against, and what a checker says of a broken one.

/// What a run is held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1 and P3: a success is applied once and whole, and an error not at all.
    Saved,
    /// P2: strict serializability.
    InOrder,
    /// P2: every attempt sees one state.
    Consistent,
    /// P4: parked calls rerun in time, and never for nothing.
    Woken,
    /// P5: what can be reached is kept, and nothing else is for long.
    Reclaimed,
    /// P6: every call commits or parks, in a bounded number of attempts.
    Progress,
    /// A host's replicas agree, and nothing is left behind.
    Tidy,
    /// The code's own assertions hold.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {evidence}")]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How it shows.
    pub evidence: String,
}

/// What a checker says.
pub type Verdict<T = ()> = Result<T, Violation>;

impl Promise {
    /// The verdict that this promise is broken.
    pub fn broken<T>(self, evidence: String) -> Verdict<T> {
        Err(Violation { promise: self, evidence })
    }
}
