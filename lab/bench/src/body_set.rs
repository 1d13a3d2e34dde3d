//! Chooses the transaction bodies that a scenario's workers run.

use serde::{Deserialize, Serialize};

/// One way of writing a scenario's transactions. Every set does the same work, under the same
/// harness and the same checks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BodySet {
    /// Each body looks at what it takes or updates. These never change, so that their figures can
    /// be compared between releases.
    Classic,
    /// Takes and increments are left for their host to run, as the guide teaches.
    #[default]
    Deferred,
}

impl BodySet {
    /// The set to run, given the flag `--classic`.
    pub fn chosen(classic: bool) -> Self {
        if classic { Self::Classic } else { Self::default() }
    }
}
