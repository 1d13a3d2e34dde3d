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
///
/// Release 0.3 made no marks. So until the upgrade is finalised, a folder is marked if all the founders that are
/// left are on its machine. No start fails until then, since that would stop the upgrade.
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
    let is_finalised = map.formats.in_use >= Format::V0_4;
    let founders = map.name_hosts.iter().map(|host| NodeId(host.0));
    let founders = BTreeSet::from_iter(founders.filter(|it| map.members.contains_key(it)));
    let has_grown_unmarked =
        !is_finalised && first.is_none() && !founders.is_empty() && founders.is_subset(&neighbours);
    if has_grown_unmarked || (elsewhere.is_empty() && first.as_ref() != Some(&neighbours)) {
        Mark::FirstMachine.write(folder, &neighbours)?;
    }
    // A node that was here may only seem to have left, while the machine's nodes take a new name one by one.
    let is_later = |it: &&NodeId| first.as_ref().is_some_and(|first| !first.contains(it));
    let later = elsewhere.into_iter().filter(|it| is_later(it) && !map.has_dismissed(**it));
    let peers = Vec::from_iter(later.map(|it| &*map.members[it].address));
    let is_here = |seed: &String| here().any(|(_, it)| it.address == *seed);
    if is_finalised && !peers.is_empty() && seeds.iter().all(is_here) {
        let mark = Mark::FirstMachine.path(folder);
        return Err(NodeError::NeedsPeers { node, peers: peers.join(","), mark });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member};

    use super::*;

    fn map_of(machines: &str) -> ClusterMap {
        let member = |(nth, machine): (usize, char)| Member {
            address: format!("{machine}:{nth}"),
            machine: machine.into(),
            permanent: true,
            ..Member::default()
        };
        tessel_placement::found(ClusterId(1), machines.chars().enumerate().map(member).collect())
    }

    /// Whether node 1 starts on the map `after` with one `seed`, once it has started on `before` with none.
    fn starts(before: &ClusterMap, after: &ClusterMap, seed: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        check_seeds(folder.path(), before, NodeId(1), &[]).unwrap();
        check_seeds(folder.path(), before, NodeId(1), &[]).unwrap();
        check_seeds(folder.path(), after, NodeId(1), &[seed.into()]).is_ok()
    }

    #[test]
    fn a_first_machine_does_not_start_once_its_only_witness_is_off_the_list() {
        let starts = |before, after, seed| starts(&map_of(before), &map_of(after), seed);
        assert!(!starts("aaa", "aaabc", "a:1"));
        assert!(starts("aaa", "aaabc", "c:4") && starts("aaa", "aaabc", "removed:9"));
        assert!(starts("aaa", "aaaa", "a:1") && starts("aaa", "aab", "a:1"));
        assert!(starts("aabc", "aabcd", "a:1"));
    }

    #[test]
    fn nor_once_a_cluster_that_grew_under_the_last_release_is_finalised() {
        let starts = |founders, seed| {
            let mut after = map_of("aaabc");
            after.name_hosts.truncate(founders);
            let mut before = after.clone();
            before.formats.in_use = Format::V0_3;
            starts(&before, &after, seed)
        };
        assert!(!starts(3, "a:1") && !starts(1, "a:1"));
        assert!(starts(3, "b:3") && starts(5, "a:1"));
    }
}
