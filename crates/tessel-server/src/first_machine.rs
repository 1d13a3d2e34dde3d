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
/// Release 0.3 made no marks. So until the upgrade is finalised, a folder counts as marked if all the founders that
/// are left are on its machine. Its first start is then refused, while an operator is there and the other nodes run.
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
    let needs_mark =
        has_grown_unmarked || (elsewhere.is_empty() && first.as_ref() != Some(&neighbours));
    let first = if has_grown_unmarked { Some(&neighbours) } else { first.as_ref() };
    // A node that was here may only seem to have left, while the machine's nodes take a new name one by one.
    let is_later = |it: &&NodeId| first.is_some_and(|first| !first.contains(it));
    let later = elsewhere.into_iter().filter(|it| is_later(it) && !map.has_dismissed(**it));
    let peers = Vec::from_iter(later.map(|it| &*map.members[it].address));
    let is_here = |seed: &String| here().any(|(_, it)| it.address == *seed);
    if !peers.is_empty() && seeds.iter().all(is_here) {
        let mark = is_finalised.then(|| Mark::FirstMachine.path(folder));
        return Err(NodeError::NeedsPeers { node, peers: peers.join(","), mark });
    }
    if needs_mark {
        Mark::FirstMachine.write(folder, &neighbours)?;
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
    fn nor_at_its_upgrade_if_the_cluster_grew_under_the_last_release() {
        let (folder, mut map) = (tempfile::tempdir().unwrap(), map_of("aaabc"));
        let refusal = |map: &ClusterMap, seed: &str| {
            check_seeds(folder.path(), map, NodeId(1), &[seed.into()])
                .err()
                .map(|it| it.to_string())
        };
        map.formats.in_use = Format::V0_3;
        assert_eq!(refusal(&map, "a:1"), None, "it was founded on three machines");
        for founders in [3, 3, 1] {
            map.name_hosts.truncate(founders);
            let words = refusal(&map, "a:1").expect("every try is refused");
            assert!(words.contains("--peers b:3,c:4") && !words.contains("delete"), "{words}");
            assert!(!Mark::FirstMachine.path(folder.path()).exists());
        }
        assert_eq!(refusal(&map, "b:3"), None);
        assert!(!refusal(&map, "a:1").unwrap().contains("delete"));

        map.formats.in_use = Format::V0_4;
        assert!(refusal(&map, "a:1").unwrap().contains("delete"));
        Mark::FirstMachine.remove(folder.path()).unwrap();
        assert_eq!(refusal(&map, "a:1"), None);
    }
}
