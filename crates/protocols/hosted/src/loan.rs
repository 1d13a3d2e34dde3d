//! A replica that its node has lent out, with work that needs nothing but that replica.
//!
//! A leader serves requests, and a follower applies committed entries. Neither sends or logs anything
//! meanwhile, so what they have done shows only at the node's next poll.

use tessel_base::Time;
use tessel_host::Output;
use tessel_wire::host::ToHost;
use tessel_wire::{HostId, NodeId};

use crate::{HostedReplica, prefetch};

/// See the [module](self).
pub struct Loan {
    pub(crate) hosted: HostedReplica,
    requests: Vec<(NodeId, ToHost)>,
    now: Time,
    pub(crate) out: Vec<Output>,
    pub(crate) has_run: bool,
}

impl Loan {
    pub(crate) fn new(hosted: HostedReplica, requests: Vec<(NodeId, ToHost)>, now: Time) -> Self {
        Self { hosted, requests, now, out: Vec::new(), has_run: false }
    }

    pub fn host(&self) -> HostId {
        self.hosted.host
    }

    pub fn has_leader(&self) -> bool {
        self.hosted.has_leader()
    }

    /// Does the work. Any thread may call this.
    pub fn run(&mut self) {
        let Self { hosted, requests, now, out, .. } = self;
        prefetch::expect(requests.iter().map(|(_, message)| message), |_| Some(hosted));
        requests.drain(..).for_each(|(from, message)| hosted.handle(from, message, *now, out));
        hosted.replica.apply_what_was_left();
        self.has_run = true;
    }
}
