//! Limiting the bytes of commits that are on their way over each link.
//!
//! A commit that is too large for one frame waits in its link's [stream](tessel_base::pieces), and a stream
//! that grows too long breaks the link. So the transport keeps the excess. A commit that is kept here
//! has had no effect, and costs the link nothing if it is cancelled.
//!
//! A commit's bytes count until its node has replied or the link has broken. They still count after
//! the commit is cancelled, because they stay in the stream.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tessel_base::pieces::SMALL_BYTES;
use tessel_wire::host::Request;
use tessel_wire::{NodeId, RequestId, limits};

/// No more commits are sent to a node that has this many bytes unanswered. The last commit that is
/// sent may take the total above this.
const MAX_BYTES: usize = 2 * limits::TRANSACTION_BYTES;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Bulk {
    links: FxHashMap<NodeId, Link>,
}

#[derive(Clone, Debug, Default)]
struct Link {
    unanswered: FxHashMap<RequestId, usize>,
    bytes: usize,
    /// The requests that have been kept back. Some may since have been cancelled, or sent elsewhere.
    kept: BTreeSet<RequestId>,
}

impl Bulk {
    /// Whether a request may be sent to `node` now. If not, it comes back from [`Self::next_released`].
    pub fn admit(&mut self, node: NodeId, id: RequestId, request: &Request) -> bool {
        let Some(proposal) = request.proposal() else { return true };
        let bytes @ SMALL_BYTES.. = proposal.part.weight() else { return true };
        let link = self.links.entry(node).or_default();
        if link.bytes >= MAX_BYTES {
            link.kept.insert(id);
            return false;
        }
        link.bytes = link.bytes + bytes - link.unanswered.insert(id, bytes).unwrap_or(0);
        true
    }

    pub fn on_reply(&mut self, node: NodeId, id: RequestId) {
        if let Some(link) = self.links.get_mut(&node) {
            link.bytes -= link.unanswered.remove(&id).unwrap_or(0);
        }
    }

    /// The oldest request that was kept back from `node`, if there is room for it now.
    pub fn next_released(&mut self, node: NodeId) -> Option<RequestId> {
        let link = self.links.get_mut(&node).filter(|link| link.bytes < MAX_BYTES)?;
        let next = link.kept.pop_first();
        if next.is_none() && link.unanswered.is_empty() {
            self.links.remove(&node);
        }
        next
    }

    /// A link's streams end with it. The requests that were kept back go to the next leader found.
    pub fn on_broken_link(&mut self, node: NodeId) {
        self.links.remove(&node);
    }
}
