//! Stories of clusters that have more hosts than nodes, and grow, shrink and even out their load.

use std::cell::Cell;

use tessel_placement::hosts::made_for;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::{Comeback, Costs, Fault, Order, World, ms};
use tessel_wire::placement::Wish;
use tessel_wire::worker::Request;
use tessel_wire::{HostId, Key, NodeId, Standing, VarId};

fn key(host: HostId) -> Key {
    VarId::root(host).at(0)
}

/// Asks for a host until it has been made, as a worker does.
fn new_host(world: &mut World, token: u64) -> HostId {
    let ask = |_| {
        world.tell_nodes(&Request::NewHost(Wish::Own(token)));
        world.run_for(ms(25));
        made_for(world.map(), token).filter(|host| world.map().hosts.contains_key(host))
    };
    (0..1200).find_map(ask).expect("a host is made within 30 seconds")
}

/// Repeats an order, which a fault may lose, until it has been carried out.
fn insist(world: &mut World, order: Order, is_done: impl Fn(&World) -> bool) {
    let give = |_| {
        world.inflict(Fault::Order(order));
        world.run_for(ms(1000));
        is_done(world)
    };
    assert!((0..30).any(give), "{order:?} was never carried out");
}

#[test]
fn a_host_is_made_once_whenever_a_node_crashes_and_whatever_disk_it_has_afterwards() {
    for (nodes, step) in (0..30).map(|it| (3, it)).chain((0..10).map(|it| (1, 3 * it))) {
        let (world, victim) =
            (&mut World::ready(nodes, 1, step).unwrap(), NodeId(step as u32 % 3 + 1));
        for fault in [Fault::BackUp(victim), Fault::PowerOff(victim)] {
            world.inflict_after(ms(15 * step), fault);
        }
        world.inflict_after(ms(15 * step + 50), Fault::Restart(victim, Comeback::Intact));
        let host = new_host(world, 7);
        world.run_for(ms(500));
        world.complete(0, [Append(key(host))]).unwrap();
        world.inflict(Fault::Kill(victim));
        world.inflict(Fault::Restart(victim, Comeback::Old));
        world.complete(0, [Append(key(host))]).unwrap();
        world.judge(Fences::MayStay).unwrap();
        assert_eq!(world.map().hosts.len(), nodes + 2);
    }
}

#[test]
fn an_unborn_host_on_a_dead_node_is_dropped_for_another() {
    let world = &mut World::ready(4, 1, 1).unwrap();
    world.inflict(Fault::PowerOff(NodeId(2)));
    assert_eq!(new_host(world, 7), HostId(6));
    assert_eq!(world.map().settled(HostId(5)), None);
    world.complete(0, [Append(key(HostId(6)))]).unwrap();
    world.judge(Fences::MayStay).unwrap();
}

#[test]
fn a_cluster_grows_from_three_nodes_to_twelve_and_back_amid_crashes() {
    for seed in 0..3 {
        let world = &mut World::ready(3, 3, seed).unwrap();
        let mut step = seed as usize;
        let mut disturb = |world: &mut World| {
            step += 1;
            let (nodes, hosts) = (world.nodes(), world.map().hosts.len());
            let [a, b] = [step % (hosts - 1) + 1, hosts - 1].map(|it| HostId(it as u32));
            let (victim, wait) = (nodes[step * 7 % nodes.len()], ms(step as u64 * 97 % 600));
            world.inflict_after(wait, Fault::PowerOff(victim));
            world.inflict_after(wait + ms(300), Fault::Restart(victim, Comeback::Intact));
            world.inflict_after(ms(200), Fault::Order(Order::Give(nodes[step % nodes.len()], a)));
            world.call(step % 3, [Append(key(a)), Append(key(b))]);
        };
        let made = new_host(world, 1);
        let parked = world.call(0, [AwaitChange(VarId::root(made).at(1))]);
        let mut founders = 0;
        for size in [12, 3, 5] {
            while world.nodes().len() != size {
                disturb(world);
                let before = world.nodes();
                let leave = Order::Stand(before[before.len() - 1], Standing::Leaving);
                let order = if before.len() < size { Order::Grow } else { leave };
                // No host can move while one of its replicas is absent.
                let can_move = |world: &World| {
                    let map = world.map();
                    let mut vacant =
                        map.hosts.iter().skip(1).filter(|it| map.owner(*it.0).is_none());
                    vacant.any(|(_, replicas)| replicas.iter().all(|&node| map.is_active(node)))
                };
                let could_move = Cell::new(can_move(world));
                insist(world, order, |world| {
                    let is_done = world.nodes() != before;
                    if !is_done {
                        could_move.set(can_move(world));
                    }
                    is_done
                });
                founders += usize::from(size == 5 && !could_move.get());
            }
        }
        assert_eq!(world.map().hosts.len(), 14 + founders, "the last two joiners took over hosts");
        assert_eq!(world.history().calls[parked].attempts.len(), 1);
        world.judge(Fences::MayStay).unwrap();
    }
}

#[test]
fn a_busy_host_leaves_a_busy_node_once_though_the_controller_crashes() {
    let world = &mut World::ready(4, 1, 1).unwrap();
    let (host, busy) = (new_host(world, 1), NodeId(4));
    insist(world, Order::Give(busy, host), |world| world.leader(host) == Some(busy));
    world.set_costs(Costs { input: ms(1), ..Costs::default() });
    for host in [host, HostId(4), HostId(4)] {
        let worker = world.start_worker(busy);
        world.repeat(worker, [Set(VarId::root(host).at(worker as u64))], ms(90_000));
    }
    world.inflict_after(ms(10_000), Fault::Kill(NodeId(1)));
    world.inflict_after(ms(11_000), Fault::Restart(NodeId(1), Comeback::Intact));
    world.run_for(ms(25_000));
    assert_eq!(world.leader(host), Some(busy), "a burst moves nothing");
    world.run_for(ms(30_000));
    let relief = world.leader(host);
    world.run_for(ms(36_000));
    assert!(
        relief != Some(busy) && world.leader(host) == relief,
        "{:?}",
        world.node(busy).unwrap().load()
    );
    world.set_costs(Costs::default());
    world.judge(Fences::MayStay).unwrap();
}
