//! Reading dormant variables back, on any thread but the node's own.
//!
//! A fetch changes only which [`Bundle`] a replica keeps its dormant variables in, and that is not
//! part of the replicated state. **Waking** a dormant variable (making it live again) is an
//! ordinary mutation, which then finds the variable in memory.

use std::sync::Arc;

use tessel_wire::VarId;

use super::Bundle;
use super::heap::Sleeper;

/// Dormant variables that a replica is about to wake, or that the image with this number needs.
#[derive(Debug)]
pub struct Fetch(pub(super) Vec<(VarId, Sleeper)>, pub(super) Option<u64>);

/// Dormant variables that have been read, with a bundle in memory that has them in this order.
#[derive(Clone, Debug)]
pub struct Fetched {
    pub(super) sleepers: Vec<(VarId, Sleeper)>,
    pub(super) bundle: Arc<Bundle>,
    /// The number of the [`Image`](super::Image) that they are for, unless they are to be woken.
    pub image: Option<u64>,
}

impl Fetch {
    /// Reads the variables. It blocks on the disk.
    pub fn read(self) -> Fetched {
        let bundle = Bundle::new(self.0.iter().map(|(_, sleeper)| sleeper.read()).collect());
        Fetched { sleepers: self.0, bundle, image: self.1 }
    }
}

impl PartialEq for Fetched {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.bundle, &other.bundle)
    }
}

impl Eq for Fetched {}
