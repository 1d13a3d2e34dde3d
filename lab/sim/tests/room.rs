//! Stories of moves for which some nodes have no room.

use tessel_sim::Step::{self, *};
use tessel_sim::check::residue::Fences;
use tessel_sim::history::End;
use tessel_sim::{Fault, Order, World, ms};
use tessel_wire::capacity::{Headroom, Resource};
use tessel_wire::{Content, HostId, NodeId, Shape, Standing, Value, VarId};

const HOST: HostId = HostId(1);
const ROOT: VarId = VarId::root(HOST);
const ONE: NodeId = NodeId(1);
const HOST_BYTES: u64 = 3 << 19;

fn commit(world: &mut World, steps: &[Step]) {
    let call = world.complete(3, steps).unwrap();
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
}

/// Runs for 30 seconds, during which only the `roomy` node has room for another replica of the host.
/// Returns the nodes that were given one.
fn run(world: &mut World, resource: Resource, roomy: Option<u32>) -> Vec<u32> {
    let mut given = std::collections::BTreeSet::new();
    for _ in 0..300 {
        for node in world.nodes() {
            let spare_bytes = if Some(node.0) == roomy { 4 * HOST_BYTES } else { HOST_BYTES };
            let (free_bytes, reserve_bytes) = (spare_bytes + (1 << 20), 1 << 20);
            world.measure(node, Headroom { resource, free_bytes, reserve_bytes });
        }
        world.run_for(ms(100));
        given.extend(world.map().holders(HOST).map(|node| node.0).filter(|&node| node > 3));
    }
    Vec::from_iter(given)
}

/// The host is on nodes 1 to 3. Node 1 also leads the directory, so a new controller has to decide.
#[test]
fn a_repair_or_a_drain_waits_until_some_node_has_room() {
    let faults = [Fault::PowerOff(ONE), Fault::Order(Order::Stand(ONE, Standing::Drained))];
    for (fault, resource) in faults.into_iter().zip([Resource::Disk, Resource::Memory]) {
        let world = &mut World::ready(6, 4, 1).unwrap();
        let half = Value::from(&vec![0; HOST_BYTES as usize / 2][..]);
        let half = Create(HOST, Shape::One(Content::Value(half)));
        commit(world, &[half.clone(), half, Name(ROOT.at(0))]);
        run(world, resource, None);
        world.inflict(fault);
        assert_eq!(run(world, resource, None), [0; 0]);
        assert_eq!(Vec::from_iter(world.map().replicas_on(ONE)), [HOST], "small hosts move");
        commit(world, &[Append(ROOT.at(1))]);
        assert_eq!(run(world, resource, Some(6)), [6]);
        assert_eq!(world.map().replicas_on(ONE).count(), 0);
        world.judge(Fences::MayStay).unwrap();
    }
}
