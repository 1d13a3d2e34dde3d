//! Keeps the nodes of a cluster's first machine from losing their witnesses.
//!
//! Only `--peers` can tell an old disk of that machine that the cluster has grown (`replica/witness.rs`). No host leaves the
//! machine until they name another. This module refuses any later start without one, as when that node has been removed.

use std::collections::BTreeSet;
use std::path::Path;

use tessel_store::Mark;
use tessel_wire::{ClusterMap, Format, HostId, NodeId};

use crate::NodeError;

/// Marks the `folder` of `node` while the directory is all on its machine. Fails if the directory has since gained
/// a node on another, and the `seeds` name none.
pub fn check_seeds(
    folder: &Path,
    map: &ClusterMap,
    node: NodeId,
    seeds: &[String],
) -> Result<(), NodeError> {
    let own = map.members.get(&node).filter(|it| it.permanent && !map.has_dismissed(node));
    let (Some(own), Some(directory)) = (own, map.settled(HostId::DIRECTORY)) else { return Ok(()) };
    let here = || map.members.iter().filter(|(_, it)| it.machine == own.machine);
    let neighbours = BTreeSet::from_iter(here().map(|(&node, _)| node));
    let first: Option<BTreeSet<NodeId>> = Mark::FirstMachine.read(folder)?;
    let elsewhere = Vec::from_iter(directory.iter().filter(|it| !neighbours.contains(it)));
    if elsewhere.is_empty()
        && first.as_ref() != Some(&neighbours)
        && map.formats.in_use >= Format::V0_4
    {
        Mark::FirstMachine.write(folder, &neighbours)?;
    }
    // A node that was here may only seem to have left, while the machine's nodes take a new name one by one.
    let is_later = |it: &&NodeId| first.as_ref().is_some_and(|first| !first.contains(it));
    let later = elsewhere.into_iter().filter(|it| is_later(it) && !map.has_dismissed(**it));
    let peers = Vec::from_iter(later.map(|it| &*map.members[it].address));
    let is_here = |seed: &String| here().any(|(_, it)| it.address == *seed);
    if !peers.is_empty() && seeds.iter().all(is_here) {
        let mark = Mark::FirstMachine.path(folder);
        return Err(NodeError::NeedsPeers { node, peers: peers.join(","), mark });
    }
    Ok(())
}

#[test]
fn a_first_machine_does_not_start_once_its_only_witness_is_off_the_list() {
    use tessel_wire::{ClusterId, Member};

    let map_of = |machines: &str| {
        let member = |(nth, machine): (usize, char)| Member {
            address: format!("{machine}:{nth}"),
            machine: machine.into(),
            permanent: true,
            ..Member::default()
        };
        tessel_placement::found(ClusterId(1), machines.chars().enumerate().map(member).collect())
    };
    let starts = |before, after, seed: &str| {
        let folder = tempfile::tempdir().unwrap();
        check_seeds(folder.path(), &map_of(before), NodeId(1), &[]).unwrap();
        check_seeds(folder.path(), &map_of(after), NodeId(1), &[seed.into()]).is_ok()
    };
    assert!(!starts("aaa", "aaabc", "a:1"));
    assert!(starts("aaa", "aaabc", "c:4") && starts("aaa", "aaabc", "removed:9"));
    assert!(starts("aaa", "aaaa", "a:1") && starts("aaa", "aab", "a:1"));
    assert!(starts("aabc", "aabcd", "a:1"));
}
