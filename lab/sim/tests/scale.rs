//! A node's work in keeping a cluster together is the same among hundreds of nodes as among tens.
//!
//! These count messages, so they do not depend on the machine. Replication and reclaiming have
//! their own tests, and their messages are left out.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::{AwaitChange, Read, Set};
use tessel_sim::{Comeback, Fault, Order, World, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{HostId, NodeId, Standing, VarId};

const NODES: usize = 240;

/// How many messages each node has sent and been sent.
#[derive(Clone, Default)]
struct Traffic(Rc<RefCell<BTreeMap<NodeId, usize>>>);

impl Traffic {
    fn count(world: &mut World, counts: fn(&PeerMessage) -> bool) -> Self {
        let traffic = Self::default();
        let counted = traffic.0.clone();
        world.hold(move |packet| {
            for node in [packet.from, packet.to].into_iter().filter(|_| counts(&packet.message)) {
                *counted.borrow_mut().entry(node).or_default() += 1;
            }
            false
        });
        traffic
    }

    fn most(&self) -> usize {
        self.0.borrow().values().copied().max().unwrap_or(0)
    }
}

fn is_roll_call(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::RollCall)
}

fn is_whole_map(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Map(_))
}

#[test]
fn a_roll_call_reaches_everyone_a_few_at_a_time() {
    let mut world = World::ready(NODES, 0, 1).unwrap();
    let calls = Traffic::count(&mut world, is_roll_call);
    world.run_for(ms(10_000));
    assert_eq!(calls.0.borrow().len(), NODES);
    assert!(calls.most() <= 3 * 80, "{} calls in three rolls", calls.most());
}

#[test]
fn a_large_cluster_finds_a_node_absent_within_a_minute() {
    let mut world = World::ready(90, 0, 1).unwrap();
    let lost = [NodeId(50), NodeId(71)];
    lost.into_iter().for_each(|node| world.inflict(Fault::PowerOff(node)));
    world.run_for(ms(55_000));
    assert_eq!(world.map().absent, lost.into());
}

/// A leader has news for a dead node, and so keeps looking for a way round to it. Each node that it
/// asks needs a link to it, and dials the dead node.
#[test]
fn only_a_few_nodes_are_asked_to_relay_to_a_dead_one() {
    let (mut world, key) = (World::ready(80, 1, 1).unwrap(), VarId::root(HostId(40)).at(0));
    let writer = world.start_worker(NodeId(40));
    world.call(0, [AwaitChange(key)]);
    world.run_for(ms(500));
    world.inflict(Fault::PowerOff(NodeId(1)));
    let callers = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = callers.clone();
    world.hold(move |packet| {
        if packet.to == NodeId(1) && matches!(packet.message, PeerMessage::Envelope(_)) {
            noted.borrow_mut().insert(packet.from);
        }
        false
    });
    world.complete(writer, [Set(key)]).unwrap();
    world.run_for(ms(20_000));
    let callers = callers.borrow().len();
    assert!((2..=12).contains(&callers), "{callers} nodes called the dead one");
}

#[test]
fn a_new_map_reaches_everyone_and_no_node_sends_it_to_all() {
    let mut world = World::ready(NODES, 0, 1).unwrap();
    let whole = Traffic::count(&mut world, is_whole_map);
    let maps = Traffic::count(&mut world, |message| matches!(message, PeerMessage::MapChange(_)));
    world.inflict(Fault::Order(Order::Stand(NodeId(100), Standing::Drained)));
    world.run_for(ms(50));
    assert_eq!(world.map().epoch, 2);
    assert!(world.nodes().into_iter().all(|id| world.node(id).unwrap().map().epoch == 2));
    assert!(maps.most() <= 20, "one node handled {} maps", maps.most());
    assert_eq!(whole.most(), 0);
}

#[test]
fn a_large_cluster_repairs_the_loss_of_many_nodes_and_seldom_sends_its_map_whole() {
    let mut world = World::ready(90, 0, 1).unwrap();
    let whole = Traffic::count(&mut world, is_whole_map);
    let lost = Vec::from_iter((6..90).step_by(6).map(NodeId));
    lost.iter().for_each(|&node| world.inflict(Fault::PowerOff(node)));
    world.run_for(ms(15_000));
    assert!(world.map().absent.iter().eq(&lost) && world.map().moves.is_empty());
    lost.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::Intact)));
    world.run_for(ms(30_000));
    let map = world.map();
    assert!(map.absent.is_empty() && map.moves.is_empty());
    assert!(world.nodes().into_iter().all(|id| world.node(id).unwrap().map().epoch == map.epoch));
    let sent = whole.0.borrow().values().sum::<usize>() / 2;
    assert!(sent <= 3 * lost.len(), "{sent} whole maps");
}

#[test]
fn gateways_that_have_lost_a_host_do_not_all_ask_the_same_nodes_for_the_map() {
    let (nodes, host) = (60, HostId(30));
    let mut world = World::ready(nodes, nodes, 1).unwrap();
    for node in world.map().hosts[&host].clone() {
        world.inflict(Fault::PowerOff(node));
    }
    let asks = Traffic::count(&mut world, |message| matches!(message, PeerMessage::Epoch(_)));
    (0..nodes).for_each(|worker| _ = world.call(worker, [Read(VarId::root(host).at(0))]));
    world.run_for(ms(3_000));
    let mean = asks.0.borrow().values().sum::<usize>() / nodes;
    assert!(mean > 0 && asks.most() <= 2 * mean, "{} against a mean of {mean}", asks.most());
}

/// Prints what is sent with no load: `cargo test -p tessel-sim --test scale -- --ignored --nocapture`.
#[test]
#[ignore = "it only measures"]
fn idle_traffic() {
    let span = Duration::from_secs(6);
    for nodes in [20, 80, 300, 1_000] {
        let mut world = World::ready(nodes, 0, 1).unwrap();
        let traffic = Traffic::count(&mut world, |message| {
            !matches!(message, PeerMessage::Reclaim(_) | PeerMessage::Timing(_))
        });
        world.run_for(span);
        let mut counts: Vec<_> = traffic.0.borrow().values().copied().collect();
        counts.sort_unstable();
        let [median, most] = [counts[nodes / 2], traffic.most()].map(|n| n as u64 / span.as_secs());
        println!(
            "{nodes} nodes: {median} messages a second at the median node, {most} at the busiest"
        );
    }
}
