//! The promises that a run is checked against, and how a checker reports a broken one.

/// A property that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// P1 and P3: a success is applied once and whole, and an error not at all.
    Saved,
    /// P2: strict serializability.
    InOrder,
    /// P2: every attempt sees one state.
    Consistent,
    /// P4: parked calls rerun in time, and never without a change.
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
    /// The promise that was broken.
    pub promise: Promise,
    /// A description of the evidence.
    pub evidence: String,
}

/// A checker's result.
pub type Verdict<T = ()> = Result<T, Violation>;

impl Promise {
    /// The verdict that this promise is broken.
    pub fn broken<T>(self, evidence: String) -> Verdict<T> {
        Err(Violation { promise: self, evidence })
    }
}
