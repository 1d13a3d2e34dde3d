//! What a node asks of the others before it makes an address claim.
//!
//! A member that starts at a new address, or on another folder, makes an [`AddressClaim`] of a higher
//! generation, and saves it before it speaks to anyone as a peer (`succession`). The other nodes need no
//! one's leave to accept it, so any number of nodes can move at once, the directory's included.
//!
//! The folder may be a copy, whose original is still running. The node does not start if a node of
//! its own number answers at its last address. An original that is paused or cut off cannot answer,
//! and is shut out like any other earlier process.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_wire::handshake::{Hello, LinkId, Rejection};
use tessel_wire::{AddressClaim, ClusterId, ClusterMap, NodeId};

use crate::call::{Call, in_parallel};
use crate::{CallError, NodeError, fetch_map};

/// How many seeds, and how many members, are asked whether the folder's claim is the latest.
const ASKED: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(1);

/// The greatest claim of the node `me` that its folder's `map` or any of a few other nodes has. The
/// folder may be old, and the node may have moved or been replaced since.
pub fn latest_claim(
    map: &ClusterMap,
    me: NodeId,
    seeds: &[String],
) -> Result<AddressClaim, NodeError> {
    let members = map.others_from(0, me).take(ASKED).map(|node| &map.members[&node].address);
    let asked: BTreeSet<_> = seeds.iter().take(ASKED).chain(members).collect();
    let answers = in_parallel(asked, |other| Some((other, fetch_map(other, TIMEOUT).ok()?)));
    let (ours, strangers): (Vec<_>, Vec<_>) =
        answers.into_iter().flatten().partition(|(_, it)| it.cluster == map.cluster);
    // A folder that was mistaken for another is left as it is.
    if let (None, Some((seed, theirs))) =
        (ours.first(), strangers.iter().find(|(other, _)| seeds.contains(other)))
    {
        let (seed, theirs) = (seed.to_string(), theirs.cluster);
        return Err(NodeError::OtherCluster { ours: map.cluster, seed, theirs });
    }
    let claims = ours.iter().filter_map(|(_, it)| it.claim(me));
    Ok(claims.chain(map.claim(me)).max().unwrap_or_default())
}

/// Fails if `node`, which is to start at `address`, still answers at one of its `earlier` addresses.
pub fn check_vacated(
    earlier: [&AddressClaim; 2],
    address: &str,
    cluster: ClusterId,
    node: NodeId,
) -> Result<(), NodeError> {
    let earlier = BTreeSet::from(earlier.map(|claim| &claim.address));
    let earlier = earlier.into_iter().filter(|&it| it != address);
    let running = in_parallel(earlier, |it| is_running_at(it, cluster, node).then(|| it.clone()));
    let address = running.into_iter().flatten().next();
    address.map_or(Ok(()), |address| Err(NodeError::AlreadyRunning { node, address }))
}

/// A node refuses a link from its own number, and says who it is.
fn is_running_at(address: &str, cluster: ClusterId, node: NodeId) -> bool {
    let (link, claim) = (LinkId { run: 0, serial: 0 }, AddressClaim::default());
    let hello = Hello::Peer { cluster, from: node, to: node, link, claim };
    let refusal = Call::open(address, hello, TIMEOUT).err();
    matches!(refusal, Some(CallError::Rejected(Rejection::OtherNode(found))) if found == node)
}
