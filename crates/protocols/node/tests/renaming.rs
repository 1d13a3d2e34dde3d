//! A node that starts under a new machine's name, beside a neighbour that starts under another.

use std::sync::Arc;
use std::time::Duration;

use tessel_base::{Time, WallClock};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_node::{Fence, NewMachine, Node};
use tessel_wire::status::Role;
use tessel_wire::{ClusterId, ClusterMap, HostId, Member, NodeId, Runs, WallTime};

const RENAMED: NodeId = NodeId(1);

/// Runs the nodes for a second, on perfect links and disks.
fn run(nodes: &mut [Node], now: &mut Time) {
    let mut effects = Vec::new();
    for from in (0..3000).map(|turn| NodeId(turn % 3 + 1)) {
        *now = *now + Duration::from_secs(1) / 3000;
        nodes[from.0 as usize - 1].poll(*now, &mut effects);
        for effect in effects.drain(..) {
            let on_disk = |event| (from, Input::Disk(event));
            let (to, input) = match effect {
                Effect::Peer(to, message) => (to, Input::Peer(from, message)),
                Effect::Disk(DiskJob::Runs(runs)) => on_disk(DiskEvent::RunsSaved(runs)),
                Effect::Disk(DiskJob::Append { host, number, .. }) => {
                    on_disk(DiskEvent::Flushed(host, number))
                }
                _ => continue,
            };
            nodes[to.0 as usize - 1].handle(input, *now);
        }
    }
}

fn start(id: NodeId, map: &Arc<ClusterMap>) -> Node {
    let snapshot = |host| Some(Snapshot::founding(host));
    let stored = |host| (host, StoredReplica { snapshot: snapshot(host), ..Default::default() });
    let stored = map.replicas_on(id).map(stored).collect();
    let machine = NewMachine::of("its own name".into(), map, id).filter(|_| id == RENAMED);
    let began = WallClock { reading: WallTime(1), at: Time(0) };
    let fence = Fence::new(id, Runs::new(), began, id.0.into());
    Node::start(id, map.clone(), stored, fence, machine, id.0.into(), Time(0))
}

#[test]
fn a_node_takes_part_though_the_map_with_its_own_name_comes_after_its_neighbours() {
    let member = |name: &str| Member { machine: name.into(), permanent: true, ..Member::default() };
    let first = Arc::new(tessel_placement::found(ClusterId(1), ["a", "b", "c"].map(member).into()));
    let mut nodes = Vec::from_iter(first.members.keys().map(|&id| start(id, &first)));
    let mut now = Time(0);
    let mut waits_after = |changes: u64, name: &str| {
        let mut map = ClusterMap { epoch: first.epoch + changes, ..ClusterMap::clone(&first) };
        map.members.get_mut(&RENAMED).unwrap().machine = name.into();
        nodes[0].handle(Input::Map(map.into()), now);
        run(&mut nodes, &mut now);
        let copies = nodes[0].status().copies;
        let of_host = copies.iter().find(|it| it.host == HostId(1)).unwrap();
        matches!(of_host.replica.role, Role::Waiting(_))
    };
    assert!(waits_after(2, "its neighbour's name"), "it took part before any map had its name");
    assert!(!waits_after(1, "its own name"), "it waits for good");
}
