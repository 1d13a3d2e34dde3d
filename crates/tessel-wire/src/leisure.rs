//! How long a request, and its bare acknowledgement, may wait for a packet that is leaving anyway.
//!
//! Only the gateway knows whether a caller waits for a [`Reply::Done`](crate::host::Reply::Done). It says so in
//! the lowest bits of the request's id, which the reply repeats. They mean nothing before format 0.5.

use crate::RequestId;

/// See the [module](self).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leisure {
    /// Someone may be waiting.
    None,
    /// A decision, whose acknowledgement only lets its commit be forgotten.
    Decision,
    /// A request to forget commits, whose acknowledgement only shows that it need not be repeated.
    Forgetting,
}

const STEP: u64 = 4;

impl RequestId {
    /// The next id of a request that has this leisure.
    #[must_use]
    pub fn next_with(self, leisure: Leisure) -> Self {
        Self(self.0 - self.0 % STEP + STEP + leisure as u64)
    }

    /// The leisure that the id was made with.
    pub fn leisure(self) -> Leisure {
        match self.0 % STEP {
            1 => Leisure::Decision,
            2 => Leisure::Forgetting,
            _ => Leisure::None,
        }
    }
}
