//! Starting at a new address.
//!
//! A member whose address is not the one in its folder makes an [`AddressClaim`] of the next
//! generation, and saves it before it speaks to anyone as a peer. The other nodes need no one's
//! leave to accept it, so any number of nodes can move at once, the directory's included.
//!
//! The folder may be a copy, whose original is still running. The node does not start if a node of
//! its own number answers at its last address. An original that is paused or cut off cannot answer,
//! and is shut out like any other earlier process (`succession`).

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use tessel_store::Folder;
use tessel_wire::handshake::{Hello, LinkId, Rejection};
use tessel_wire::{AddressClaim, ClusterId, NodeId, WallTime};

use crate::call::{Call, in_parallel};
use crate::{CallError, NodeError, fetch_map};

/// How many seeds, and how many members, are asked whether the folder's claim is the latest.
const ASKED: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(1);

/// Makes the map in a member's folder say that the member is at `address`.
pub fn claim(folder: &mut Folder, address: &str, seeds: &[String]) -> Result<(), NodeError> {
    let (identity, map) = folder.membership().expect("only a member has an address to change");
    let (cluster, me) = (map.cluster, identity.node);
    let Some(own) = map.claim(me).filter(|_| !address.is_empty()) else { return Ok(()) };
    // A claim that the directory has yet to record may have been made from an old folder while no
    // peer was up, and so be too low.
    if own.address == address && !map.unrecorded.contains(&me) {
        return Ok(());
    }
    // The folder may be old, and the node may have moved since it was copied.
    let members = map.others_from(0, me).take(ASKED).map(|node| &map.members[&node].address);
    let asked: BTreeSet<_> = seeds.iter().take(ASKED).chain(members).collect();
    let answers = in_parallel(asked, |other| Some((other, fetch_map(other, TIMEOUT).ok()?)));
    let (ours, strangers): (Vec<_>, Vec<_>) =
        answers.into_iter().flatten().partition(|(_, it)| it.cluster == cluster);
    // A folder that was mistaken for another is left as it is.
    if let (None, Some((seed, theirs))) =
        (ours.first(), strangers.iter().find(|(other, _)| seeds.contains(other)))
    {
        let (seed, theirs) = (seed.to_string(), theirs.cluster);
        return Err(NodeError::OtherCluster { ours: cluster, seed, theirs });
    }
    let latest = ours.iter().filter_map(|(_, it)| it.claim(me)).fold(own.clone(), Ord::max);
    if latest == own && own.address == address {
        return Ok(());
    }

    let earlier = BTreeSet::from([&own.address, &latest.address]);
    let earlier = earlier.into_iter().filter(|&it| it != address);
    let running = in_parallel(earlier, |it| is_running_at(it, cluster, me).then(|| it.clone()));
    if let Some(address) = running.into_iter().flatten().next() {
        return Err(NodeError::AlreadyRunning { node: me, address });
    }
    tracing::info!(from = latest.address, to = address, "this node's address has changed");
    // By the clock, this claim is most likely above any that neither the folder nor a peer showed.
    let generation = latest.generation.saturating_add(1).max(WallTime::from(SystemTime::now()).0);
    let mut map = (*map).clone();
    map.accept(me, AddressClaim { generation, address: address.to_owned() });
    Ok(folder.enrol(identity, &map, &[])?)
}

/// A node refuses a link from its own number, and says who it is.
fn is_running_at(address: &str, cluster: ClusterId, node: NodeId) -> bool {
    let (link, claim) = (LinkId { run: 0, serial: 0 }, AddressClaim::default());
    let hello = Hello::Peer { cluster, from: node, to: node, link, claim };
    let refusal = Call::open(address, hello, TIMEOUT).err();
    matches!(refusal, Some(CallError::Rejected(Rejection::OtherNode(found))) if found == node)
}
