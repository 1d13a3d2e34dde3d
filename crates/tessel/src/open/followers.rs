//! Making a joiner's new host independent of the joiner's folder, which may be lost at any moment.
//!
//! Each step gives up if a follower is down, and the join goes on without it. The host's leader
//! fills that follower in once it is back.

use std::thread;
use std::time::{Duration, Instant};

use tessel_server::{Probe, in_parallel};
use tessel_wire::status::{NodeStatus, ReplicaStatus, Role};
use tessel_wire::{ClusterMap, HostId};

const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Has the followers of an applicant's `host` save its first state. Otherwise only the applicant's
/// folder would have that state, and without it the host could be neither served nor moved.
pub(super) fn found(map: &ClusterMap, host: HostId) {
    poll(map, host, |probe| probe.found(host), |replica| replica.last_index > 0);
}

/// Waits until the followers of a new `host` take part. Until then they need its home to answer
/// them, so a program that joined and closed at once would leave the host unserved.
pub(super) fn await_joined(map: &ClusterMap, host: HostId) {
    let takes_part =
        |replica: &ReplicaStatus| matches!(replica.role, Role::Follower | Role::Leader);
    poll(map, host, |probe| probe.status(), takes_part);
}

/// Asks the followers of `host` until all their replicas are done, or one of them fails to answer.
fn poll(
    map: &ClusterMap,
    host: HostId,
    ask: impl Fn(Probe) -> Result<NodeStatus, String> + Sync,
    is_done: impl Fn(&ReplicaStatus) -> bool,
) {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        let reports = in_parallel(&map.hosts[&host][1..], |&node| {
            let address = &map.members[&node].address;
            ask(Probe { address, cluster: map.cluster, node, timeout: PATIENCE })
        });
        let Ok(reports) = reports.into_iter().collect::<Result<Vec<_>, _>>() else { return };
        let is_done = |report: &NodeStatus| {
            report.copies.iter().any(|hosted| hosted.host == host && is_done(&hosted.replica))
        };
        if reports.iter().all(is_done) {
            return;
        }
        thread::sleep(LOOK_EVERY);
    }
}
