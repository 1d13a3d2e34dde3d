//! Where the planner puts replicas, as members come and go.

use std::collections::BTreeSet;

use tessel_wire::log::Configuration;
use tessel_wire::{Move, Standing};

use super::*;

/// Parses one word for each node: its machine's letter, and then perhaps its zone's digit.
fn members(words: &str) -> Vec<Member> {
    let member = |word: &str| {
        let (machine, zone) = (word[..1].into(), word[1..].into());
        Member { machine, zone, permanent: true, ..Member::default() }
    };
    words.split(' ').map(member).collect()
}

fn cluster(words: &str) -> ClusterMap {
    found(ClusterId(1), members(words))
}

/// Carries out every order until there are none. Returns how many there were.
pub fn settle(map: &mut ClusterMap) -> usize {
    let mut orders = 0;
    loop {
        map.epoch += 1;
        plan(map);
        if map.moves.is_empty() {
            return orders;
        }
        for (host, Move { order, to, .. }) in map.moves.clone() {
            assert!(
                to.len() >= map.hosts[&host].len().min(map.wanted_count(host)) && to.len() % 2 == 1
            );
            arrive(map, host, &Configuration { order, voters: to, ..Configuration::default() });
            orders += 1;
        }
        assert!(orders < 1000, "the planner never rests");
    }
}

fn is_spread(map: &ClusterMap, over: fn(&Member) -> &String) -> bool {
    let all = BTreeSet::from_iter(map.members.values().map(over)).len().max(REPLICAS);
    map.hosts.iter().all(|(&host, replicas)| {
        replicas.iter().map(|replica| over(&map.members[replica])).collect::<BTreeSet<_>>().len()
            == map.wanted_count(host).min(all)
    })
}

#[test]
fn a_new_cluster_needs_no_move() {
    for words in ["a", "a a", "a a a", "a b c d", "a a a a a a a a", "a1 b2 c3 d1 e2 f3"] {
        assert_eq!(settle(&mut cluster(words)), 0, "{words}");
    }
}

#[test]
fn five_replicas_come_to_rest_beside_a_drained_node() {
    let mut map = cluster("a a b c d e f");
    map.set_replication(tessel_wire::Replication::Five);
    map.standings.insert(NodeId(5), Standing::Drained);
    let mut replan = || {
        map.epoch += 1;
        plan(&mut map);
        Vec::from_iter(map.moves.values().map(|it| it.order))
    };
    let orders = replan();
    assert!(!orders.is_empty());
    assert_eq!(replan(), orders, "an unfinished order was replaced");
    settle(&mut map);
}

#[test]
fn newcomers_take_their_share_and_spread_the_zones() {
    let mut map = cluster("a1 b1 c2");
    members("d2 e3 f3").into_iter().for_each(|member| _ = join(&mut map, member));
    settle(&mut map);
    assert!(is_spread(&map, |member| &member.zone));
    for &node in map.members.keys() {
        assert_eq!(
            map.replicas_on(node).filter(|&host| host != HostId::DIRECTORY).count(),
            REPLICAS
        );
    }
}

#[test]
fn an_absent_node_is_done_without_and_gets_its_host_back() {
    let mut map = cluster("a b c d e f");
    map.absent.insert(NodeId(1));
    settle(&mut map);
    assert_eq!(map.replicas_on(NodeId(1)).count(), 0);
    assert!(is_spread(&map, |member| &member.machine));
    map.absent.clear();
    settle(&mut map);
    assert_eq!(map.hosts[&HostId(1)][0], NodeId(1));
}

#[test]
fn an_outage_does_not_put_two_replicas_on_one_machine() {
    let mut map = cluster("a b c a b c");
    map.absent.extend([NodeId(3), NodeId(6)]);
    assert_eq!(settle(&mut map), 0);
}

#[test]
fn a_drained_node_with_nowhere_to_send_its_replicas_only_stops_leading() {
    let mut map = cluster("a b c");
    map.standings.insert(NodeId(1), Standing::Drained);
    settle(&mut map);
    assert!(map.hosts.values().all(|replicas| replicas[1..].contains(&NodeId(1))));
}

#[test]
fn a_drained_node_keeps_its_replicas_while_the_rest_of_its_machine_is_only_silent() {
    let mut map = cluster("a a c c b b");
    map.absent.insert(NodeId(6));
    map.standings.insert(NodeId(5), Standing::Drained);
    settle(&mut map);
    assert!(map.hosts.values().all(|replicas| replicas.iter().any(|node| node.0 > 4)));
}

#[test]
fn a_leaver_stays_until_there_is_room_and_its_number_is_never_used_again() {
    let mut map = cluster("a b c");
    map.standings.insert(NodeId(3), Standing::Leaving);
    settle(&mut map);
    assert!(!map.has_dismissed(NodeId(3)));
    let heir = join(&mut map, members("d").remove(0));
    map.hosting.heirs.insert(HostId(3), heir);
    settle(&mut map);
    assert!(map.has_dismissed(NodeId(3)));
    assert_eq!(map.hosts[&HostId(3)][0], heir);
    assert_eq!(join(&mut map, members("c").remove(0)), NodeId(5));
}

/// A move that waits for a lost node would never end, and nor would the command that watches it.
#[test]
fn a_leaver_keeps_its_replicas_if_the_node_that_was_to_take_them_is_lost() {
    let (leaver, lost) = (NodeId(2), NodeId(4));
    for is_gone in [false, true] {
        let mut map = cluster("a b c d");
        map.standings.insert(leaver, Standing::Leaving);
        map.epoch += 1;
        plan(&mut map);
        assert!(map.wanted(HostId(1)).contains(&lost));
        if is_gone {
            map.standings.insert(lost, Standing::Gone);
        } else {
            map.absent.insert(lost);
        }
        map.epoch += 1;
        plan(&mut map);
        assert!(map.moves.values().all(|it| !it.to.contains(&lost)), "{:?}", map.moves);
        settle(&mut map);
        assert!(map.hosts[&HostId(1)].contains(&leaver));
    }
}

/// Node 1 leads the directory, its own host, and the host of a node that was removed.
#[test]
fn a_node_that_is_undrained_keeps_every_host_that_has_not_left_it_yet() {
    for words in ["a b c", "a b c d", "a b c d e f"] {
        let mut map = cluster(words);
        let last = *map.members.keys().last().unwrap();
        if map.members.len() == 3 {
            map.hosts.values_mut().for_each(|replicas| replicas.truncate(1));
        }
        map.standings.insert(last, Standing::Leaving);
        settle(&mut map);
        assert!(map.has_dismissed(last));
        map.hosts.insert(HostId(last.0), map.hosts[&HostId(1)].clone());
        let leads = |map: &ClusterMap| {
            [HostId::DIRECTORY, HostId(1), HostId(last.0)].map(|it| map.wanted(it)[0] == NodeId(1))
        };
        map.standings.insert(NodeId(1), Standing::Drained);
        map.epoch += 1;
        plan(&mut map);
        assert_eq!(leads(&map), [false; 3], "{words}");
        map.standings.clear();
        settle(&mut map);
        assert_eq!(leads(&map), [true; 3], "{words}");
    }
}

/// Node 4 is taking over from node 1, on the same machine, when node 3 is lost.
#[test]
fn a_move_that_is_called_off_leaves_no_second_replica_on_the_machine() {
    for host in [HostId::DIRECTORY, HostId(1)] {
        let mut map = cluster("a b c");
        join(&mut map, members("a").remove(0));
        map.standings.insert(NodeId(1), Standing::Drained);
        map.epoch += 1;
        plan(&mut map);
        assert!(map.wanted(host).contains(&NodeId(4)));
        map.absent.insert(NodeId(3));
        map.standings.clear();
        settle(&mut map);
        assert_eq!(map.hosts[&host], [1, 2, 3].map(NodeId), "host {host}");
    }
}

/// Node 4 has taken over from node 1, on the same machine. Node 1 returns while node 3 is out of service.
#[test]
fn a_home_that_returns_puts_no_second_replica_on_its_machine() {
    for is_absent in [false, true] {
        let mut map = cluster("a b c a");
        map.absent.insert(NodeId(1));
        settle(&mut map);
        assert!(map.hosts[&HostId(1)].contains(&NodeId(4)));
        if is_absent {
            map.absent.insert(NodeId(3));
        } else {
            map.standings.insert(NodeId(3), Standing::Drained);
        }
        map.absent.remove(&NodeId(1));
        settle(&mut map);
        assert!(is_spread(&map, |member| &member.machine), "{:?}", map.hosts);
        map.absent.clear();
        settle(&mut map);
        assert!(is_spread(&map, |member| &member.machine), "{:?}", map.hosts);
        assert_eq!(map.hosts[&HostId(1)][0], NodeId(1));
    }
}

/// Node 4 has taken over from node 1. A new replica on node 1 would wait for node 3, and node 1 would
/// not be ready meanwhile. Node 3 is found absent either before or after node 1 returns.
#[test]
fn a_host_does_not_set_out_for_home_while_it_would_wait_for_a_lost_replica() {
    for first in [&[1, 3][..], &[]] {
        let mut map = cluster("a b c a");
        map.absent.insert(NodeId(1));
        settle(&mut map);
        for absent in [first, &[3]] {
            map.absent = absent.iter().copied().map(NodeId).collect();
            map.epoch += 1;
            plan(&mut map);
        }
        assert!(!map.wanted(HostId(1)).contains(&NodeId(1)), "{:?}", map.moves);
        settle(&mut map);
        map.absent.clear();
        settle(&mut map);
        assert_eq!(map.hosts[&HostId(1)][0], NodeId(1));
    }
}

/// A node joins while the only node of one machine is drained.
#[test]
fn a_drained_node_is_better_than_a_shared_machine() {
    for (words, joiner) in [("a c b", "c"), ("a c b", "a")] {
        let mut map = cluster(words);
        map.standings.insert(NodeId(3), Standing::Drained);
        settle(&mut map);
        join(&mut map, members(joiner).remove(0));
        settle(&mut map);
        assert!(is_spread(&map, |member| &member.machine), "{:?}", map.hosts);
        assert!(map.hosts.values().all(|replicas| replicas[0] != NodeId(3)));
    }
}

/// Asks to join from `machine`, as a real node does. Returns whether that was refused.
fn is_refused(map: &mut ClusterMap, machine: &str, silent: &[NodeId]) -> bool {
    let (before, token) = (map.clone(), map.hosts.len() as u64);
    let joiner = Member { token, ..members(machine).remove(0) };
    let Err(refusal) = enrolment::apply(map, &joiner, false, silent) else { return false };
    assert_eq!((refusal, &*map), (enrolment::Refusal::TooFewMachines, &before));
    true
}

#[test]
fn a_join_is_refused_if_an_outage_would_put_two_replicas_on_one_machine() {
    let mut map = cluster("a c b");
    assert!(is_refused(&mut map, "a", &[NodeId(3)]));
    map.absent.insert(NodeId(3));
    assert!(is_refused(&mut map, "a", &[]));
    for machine in ["b", "d"] {
        let mut map = map.clone();
        assert!(!is_refused(&mut map, machine, &[]));
        assert!(is_spread(&map, |member| &member.machine));
    }
    map.standings.insert(NodeId(3), Standing::Gone);
    assert!(is_refused(&mut map, "a", &[]));
}

#[test]
fn a_join_is_not_refused_for_a_machine_that_is_drained() {
    let mut map = cluster("a c b");
    map.standings.insert(NodeId(3), Standing::Drained);
    assert!(!is_refused(&mut map, "a", &[]));
    assert!(is_spread(&map, |member| &member.machine), "{:?}", map.hosts);
}

#[test]
fn a_cluster_on_one_machine_takes_no_node_from_another_and_keeps_its_number_of_replicas() {
    for (words, count) in [("a", 1), ("a a", 1), ("a a a", 3)] {
        let mut map = cluster(words);
        let refusal = enrolment::admit(&mut map, members("b").remove(0), &[]);
        assert_eq!(refusal, Err(enrolment::Refusal::OtherMachine));
        (0..3).for_each(|_| assert!(!is_refused(&mut map, "a", &[])));
        map.standings.insert(NodeId(1), Standing::Leaving);
        settle(&mut map);
        assert!(map.has_dismissed(NodeId(1)) && map.hosts.values().all(|it| it.len() == count));
    }
    assert!(is_refused(&mut cluster("a a a"), "a", &[NodeId(1), NodeId(2)]));
}

#[test]
fn an_order_of_release_0_4_to_grow_from_one_replica_is_called_off() {
    let mut map = cluster("a");
    members("a a").into_iter().for_each(|member| _ = join(&mut map, member));
    plan::order(&mut map, HostId(1), [1, 2, 3].map(NodeId).into());
    settle(&mut map);
    assert_eq!(map.hosts[&HostId(1)], [NodeId(1)]);
}

#[test]
fn a_node_that_has_moved_beside_another_gives_its_replicas_up_if_a_machine_is_free() {
    for (words, is_parted) in [("a b c", false), ("a b c d", true)] {
        let mut map = cluster(words);
        map.members.get_mut(&NodeId(1)).unwrap().machine = "b".into();
        settle(&mut map);
        assert_eq!(map.misplaced_beside(HostId(1), NodeId(1)).is_none(), is_parted);
    }
}

/// Node 4 is lost while it takes over from node 1. Node 3 is lost too, but soon returns.
#[test]
fn a_follower_that_returns_does_not_join_its_stand_in_on_one_machine() {
    let mut map = cluster("a b c a c");
    map.standings.insert(NodeId(1), Standing::Gone);
    for absent in [&[][..], &[4], &[3, 4], &[4]] {
        map.absent = absent.iter().copied().map(NodeId).collect();
        map.epoch += 1;
        plan(&mut map);
    }
    let is_crowded = |it: &Move| it.to.contains(&NodeId(3)) && it.to.contains(&NodeId(5));
    assert!(!map.moves.values().any(is_crowded), "{:?}", map.moves);
}

/// Node 4 is taking over from node 2, on the same machine, when node 3 is lost.
#[test]
fn a_replica_that_is_moving_does_not_stay_on_the_machine_that_it_moves_to() {
    let mut map = cluster("a b c");
    join(&mut map, members("b").remove(0));
    map.standings.insert(NodeId(2), Standing::Leaving);
    map.epoch += 1;
    plan(&mut map);
    map.absent.insert(NodeId(3));
    map.epoch += 1;
    plan(&mut map);
    let is_crowded = |it: &Move| it.to.contains(&NodeId(2)) && it.to.contains(&NodeId(4));
    assert!(!map.moves.values().any(is_crowded), "{:?}", map.moves);
}

/// Node 3 is to hand over to node 2, on the same machine, while the host's third node is not in service.
#[test]
fn a_leavers_machine_gets_no_second_replica() {
    for is_absent in [false, true] {
        let mut map = cluster("a b b c");
        map.hosts.insert(HostId(1), [1, 3, 4].map(NodeId).into());
        if is_absent {
            map.absent.insert(NodeId(4));
        } else {
            map.standings.insert(NodeId(4), Standing::Drained);
        }
        map.standings.insert(NodeId(3), Standing::Drained);
        settle(&mut map);
        assert!(is_spread(&map, |member| &member.machine), "{:?}", map.hosts);
        map.standings.insert(NodeId(3), Standing::Leaving);
        settle(&mut map);
        assert!(map.has_dismissed(NodeId(3)) && is_spread(&map, |member| &member.machine));
    }
}

/// The newcomer would wait for the lost replica, and so the move would never end.
#[test]
fn load_is_not_evened_out_while_a_host_lacks_a_replica() {
    let mut map = cluster("a b c c");
    map.absent.insert(NodeId(1));
    map.hosts.values_mut().for_each(|replicas| *replicas = [2, 3, 1].map(NodeId).into());
    map.hosting.heirs.extend(map.hosts.keys().map(|&host| (host, NodeId(2))));
    assert_eq!(settle(&mut map), 0);
}

fn in_three_zones(nodes: usize) -> ClusterMap {
    let member = |n: usize| {
        let (machine, zone) = (n.to_string(), (n % 3).to_string());
        Member { machine, zone, permanent: true, ..Member::default() }
    };
    found(ClusterId(1), (0..nodes).map(member).collect())
}

#[test]
fn the_index_finds_the_node_that_a_search_of_all_would() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machines, zones) = (rng.u32(1..30), rng.u32(1..20));
        let member = |_| {
            let machine = rng.u32(..machines);
            let zone = "z".repeat((machine % zones) as usize);
            Member { machine: machine.to_string(), zone, permanent: true, ..Member::default() }
        };
        let mut map = found(ClusterId(1), (0..30).map(member).collect());
        let mut some = |count| rng.choose_multiple((1..=30).map(NodeId), count);
        map.hosts.values_mut().for_each(|replicas| *replicas = some(3));
        let replicas = some(seed as usize % 5);
        let load = |node| map.replicas_on(node).filter(|&it| it != HostId::DIRECTORY).count();
        let others = map.members.keys().copied().filter(|it| !replicas.contains(it));
        let best = others.min_by_key(|&it| (crowding(&map, it, &replicas), load(it)));
        assert_eq!(loads::Loads::of(&map).least_crowded(HostId(1), &replicas), best, "seed {seed}");
    }
}

#[test]
fn the_leads_of_a_lost_zone_are_spread_over_both_the_others() {
    let mut map = in_three_zones(90);
    map.absent.extend((1..=90).step_by(3).map(NodeId));
    settle(&mut map);
    let leaders = Vec::from_iter(map.hosts.values().skip(1).map(|replicas| replicas[0]));
    assert_eq!(leaders.iter().filter(|it| map.members[it].zone == "1").count(), 45);
    assert!(leaders.iter().all(|node| leaders.iter().filter(|&it| it == node).count() <= 2));
}

#[test]
fn nodes_that_return_are_refilled_side_by_side_with_one_copy_at_a_time_each() {
    let mut map = in_three_zones(90);
    map.absent.extend((1..=90).step_by(3).map(NodeId));
    settle(&mut map);
    map.absent.clear();
    for _round in 0..6 {
        map.epoch += 1;
        plan(&mut map);
        let mut receivers = BTreeSet::new();
        for (host, Move { order, to, .. }) in map.moves.clone() {
            let mut newcomers = to.iter().filter(|it| !map.hosts[&host].contains(it));
            assert!(newcomers.all(|&node| receivers.insert(node)));
            arrive(&mut map, host, &Configuration { order, voters: to, ..Default::default() });
        }
    }
    assert_eq!(settle(&mut map), 0);
    assert!(is_spread(&map, |member| &member.zone));
}

#[test]
fn a_node_that_returns_before_it_is_replaced_keeps_its_replicas() {
    let mut map = cluster("a b c d e f");
    let before = map.hosts.clone();
    map.absent.insert(NodeId(3));
    plan(&mut map);
    map.absent.clear();
    recall(&mut map, NodeId(3));
    assert!(map.moves.len() >= 3 && before.iter().all(|(&host, it)| map.wanted(host) == it));
    settle(&mut map);
    assert_eq!(map.hosts, before);
}

#[test]
fn a_joiner_takes_over_a_departed_nodes_host_and_does_not_found_it() {
    let mut map = cluster("a b c d");
    map.standings.insert(NodeId(2), Standing::Leaving);
    settle(&mut map);
    for (token, host, founded) in [(5, 2, &[][..]), (5, 2, &[]), (6, 5, &[HostId(5)])] {
        let joiner = Member { token, ..members("e").remove(0) };
        let enrolment = enrolment::apply(&mut map, &joiner, false, &[]).unwrap();
        let (node, host) = (NodeId(token as u32), HostId(host));
        settle(&mut map);
        assert_eq!((enrolment.node, &enrolment.founded[..]), (node, founded));
        assert_eq!((map.own_host(node), map.hosts[&host][0]), (host, node));
    }
    assert!(map.has_dismissed(NodeId(2)) && !map.has_dismissed(NodeId(7)));
}

#[test]
fn the_planner_keeps_replicas_apart_and_comes_to_rest_whatever_happens() {
    for seed in 0..500 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let word = |rng: &mut fastrand::Rng| {
            let machine = rng.u8(..6);
            format!("{}{}", char::from(b'a' + machine), machine % 3)
        };
        let mut map = cluster(rng.choice(["a0", "a0 a0 a0", "a0 b1 c2", "a0 a0 b1 c2"]).unwrap());
        if rng.bool() {
            map.set_replication(tessel_wire::Replication::Five);
        }
        for _ in 0..20 {
            let node = *rng.choice(map.members.keys()).unwrap();
            match rng.u8(..6) {
                0 | 1 => _ = enrolment::admit(&mut map, members(&word(&mut rng)).remove(0), &[]),
                2 => _ = map.absent.insert(node) || map.absent.remove(&node),
                3 => _ = map.standings.insert(node, Standing::Drained),
                4 => _ = map.standings.insert(node, Standing::Leaving),
                _ => _ = map.standings.remove(&node),
            }
            map.epoch += 1;
            plan(&mut map);
            let is_placed =
                |&host| map.holders(host).all(|it| map.misplaced_beside(host, it).is_none());
            assert!(map.hosts.keys().all(is_placed), "seed {seed}: {map:?}");
            // Most faults strike before the last moves have ended, unless those may change a host's size.
            if rng.u8(..3) == 0 || map.hosts.keys().any(|&it| map.holders(it).count() >= 5) {
                settle(&mut map);
            }
            assert!(map.hosts.values().flatten().all(|replica| map.members.contains_key(replica)));
        }
    }
}

#[test]
fn big_machines_share_no_host_and_their_workers_can_fall_back_on_other_machines() {
    let member = |n: usize| Member {
        address: n.to_string(),
        machine: (n / 8).to_string(),
        permanent: true,
        ..Member::default()
    };
    let map = found(ClusterId(1), (0..24).map(member).collect());
    for replicas in map.hosts.values() {
        let machines = BTreeSet::from_iter(replicas.iter().map(|it| &map.members[it].machine));
        assert_eq!(machines.len(), 3);
    }
    assert_eq!(fallbacks(&map, NodeId(1)), ["1", "8", "16", "2"]);
}
