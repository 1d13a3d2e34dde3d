//! A node on a folder from before its cluster grew.

use std::sync::Arc;

use tessel_base::{Time, WallClock};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_node::rules::OutgrownFoldersStop;
use tessel_node::{Fence, Node, Outdated};
use tessel_replica::rules::LoneReplicaGivesWay;
use tessel_wire::log::Point;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, Member, NodeId, Runs, Term, WallTime};

const STRANGER: NodeId = NodeId(4);

fn cluster(machines: &str, epoch: u64) -> ClusterMap {
    let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
    let mut map =
        tessel_placement::found_as(ClusterMap::default(), machines.chars().map(member).collect());
    if epoch > 1 {
        map.arrivals.extend(map.hosts.keys().map(|&it| (it, Point { term: Term(2), index: 9 })));
    }
    ClusterMap { epoch, ..map }
}

fn start(machines: &str) -> Node {
    let (map, me) = (Arc::new(cluster(machines, 1)), NodeId(1));
    let snapshot = |host| Some(Snapshot::founding(host));
    let stored = |host| (host, StoredReplica { snapshot: snapshot(host), ..Default::default() });
    let fence = Fence::new(me, Runs::new(), WallClock { reading: WallTime(1), at: Time(0) }, 1);
    Node::start(me, map.clone(), map.replicas_on(me).map(stored).collect(), fence, None, 1, Time(0))
}

/// Gives the node an input, and returns what it then does. Its runs are saved at once.
fn effects(node: &mut Node, input: Input) -> Vec<Effect> {
    let mut all = Vec::new();
    node.handle(input, Time(0));
    node.poll(Time(0), &mut all);
    for effect in &all {
        if let Effect::Disk(DiskJob::Runs(runs)) = effect {
            node.handle(Input::Disk(DiskEvent::RunsSaved(runs.clone())), Time(0));
        }
    }
    node.poll(Time(0), &mut all);
    all
}

#[test]
fn it_stops_when_it_has_the_map_of_the_grown_cluster() {
    let meet = |later| {
        let node = &mut start("aaa");
        effects(node, Input::Peer(STRANGER, PeerMessage::Map(cluster(later, 9).into())));
        node.outdated()
    };
    assert_eq!(meet("aaabc"), Some(Outdated::Folder));
    assert_eq!(meet("aaaa"), None);
    assert_eq!(OutgrownFoldersStop.broken_in(|| meet("aaabc")), None);
}

#[test]
fn it_stops_and_discards_nothing_if_its_only_replicas_have_gained_others() {
    let meet = || {
        let node = &mut start("a");
        let effects = effects(node, Input::Map(cluster("aaa", 9).into()));
        assert!(!effects.iter().any(|it| matches!(it, Effect::Disk(DiskJob::Discard(_)))));
        node.outdated()
    };
    assert_eq!(meet(), Some(Outdated::Folder));
    assert_eq!(LoneReplicaGivesWay.broken_in(meet), None);
}
