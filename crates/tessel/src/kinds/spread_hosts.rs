//! The hosts that a spread collection lies on, unless its program names them.
//!
//! A host moves as a whole. So a collection can use added nodes only if it has more parts than the cluster
//! had nodes, and the cluster makes spare hosts for the first collection that needs them.

use std::sync::Arc;

use parking_lot::Mutex;
use tessel_wire::placement::Wish;
use tessel_wire::{HostId, limits};

use crate::tx::Notes;
use crate::{Attempt, Error, Result, Tessel, Tx};

/// The most parts that a collection gets. One commit creates them all, and this leaves it room for other hosts.
const MAX_PARTS: usize = limits::HOSTS - 24;

/// What a call knows of those hosts.
#[derive(Clone, Default)]
pub(crate) enum SpreadHosts {
    #[default]
    Unknown,
    /// An attempt has ended for lack of them.
    Wanted,
    Known(Arc<[HostId]>),
}

impl Tessel {
    /// The hosts for a spread collection that is to follow the cluster as it grows. They are all of its
    /// hosts, after it has made any spare ones that it lacks. It makes none during an outage that
    /// would leave them short of replicas. Of over 1,000 hosts, it gives 1,000.
    pub async fn spread_hosts(&self) -> Result<Vec<HostId>> {
        match self.await_hosts(Wish::Spares).await {
            Ok(_) | Err(Error::Unreachable(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(thin_out(self.hosts().await?))
    }

    /// Gives a new attempt the hosts that the `last` one had. If that one lacked them, returns the future
    /// that fetches them.
    #[cold]
    pub(crate) fn pass_on_spread_hosts(
        &self,
        last: &Mutex<Notes>,
        tx: &Tx,
    ) -> Option<impl Future<Output = Result<()>> + use<>> {
        let hosts = last.lock().spread_hosts.clone();
        let is_wanted = matches!(hosts, SpreadHosts::Wanted);
        tx.notes.lock().spread_hosts = hosts;
        let (tessel, notes) = is_wanted.then(|| (self.clone(), tx.notes.clone()))?;
        Some(Box::pin(async move {
            let hosts = tessel.spread_hosts().await?;
            notes.lock().spread_hosts = SpreadHosts::Known(hosts.into());
            Ok(())
        }))
    }
}

impl Tx {
    /// As [`Tessel::spread_hosts`]. The body runs once more, after they have been fetched.
    pub fn spread_hosts(&self) -> Attempt<Arc<[HostId]>> {
        if self.core.is_snapshot() {
            // Nothing can be created in a snapshot, and it cannot run again.
            return Ok([self.home].into());
        }
        match &mut self.notes.lock().spread_hosts {
            SpreadHosts::Known(hosts) => return Ok(hosts.clone()),
            unknown => *unknown = SpreadHosts::Wanted,
        }
        Err(self.core.rerun().into())
    }
}

/// At most [`MAX_PARTS`] of `hosts`, evenly spaced.
fn thin_out(hosts: Vec<HostId>) -> Vec<HostId> {
    let count = hosts.len().min(MAX_PARTS);
    (0..count).map(|nth| hosts[nth * hosts.len() / count]).collect()
}

#[test]
fn one_request_can_name_the_hosts_of_a_spread_collection_in_any_cluster() {
    for (count, parts) in [(9, 9), (1000, 1000), (1001, 1000), (3000, 1000)] {
        let hosts = thin_out((1..=count).map(HostId).collect());
        assert!(hosts.len() == parts && hosts.is_sorted_by(|a, b| a < b));
        assert!(hosts[parts - 1].0 > count - 3);
    }
}
