//! What is wrong with a cluster and what to do about it, causes before their effects.

use std::collections::{BTreeMap, BTreeSet};

use tessel_launch::{Survey, Unfit};
use tessel_wire::status::Role;
use tessel_wire::{HostId, NodeId};

use super::{headroom, machines, slowness};
use crate::output::listed;
use crate::refound;

/// Empty if the cluster is healthy.
pub fn find(survey: &Survey) -> Vec<String> {
    let missed = survey.nodes.iter().filter(|(node, _)| !is_excused(survey, **node));
    let silent = missed.filter_map(|(&node, report)| {
        report.as_ref().err().map(|why| silent_node(survey, node, why))
    });
    let returning = survey.nodes.keys().flat_map(|&node| returning_replicas(survey, node));
    let hosts = survey.map.hosts.keys().filter_map(|&host| {
        let trouble = host_trouble(survey, host)?;
        Some([trouble].into_iter().chain(unborn_host(survey, host)).collect::<Vec<_>>().join(" "))
    });
    let divergent = survey.map.hosts.keys().filter_map(|&host| divergence(survey, host));
    let stalled = survey.map.hosts.keys().filter_map(|&host| stalled_log(survey, host));
    let unfit = survey.map.absent.iter().filter_map(|&node| unfit_node(survey, node));
    let apart = survey.nodes.keys().flat_map(|&node| unfit_followers(survey, node));
    let slow = slowness::problems(survey);
    let nodes = silent.chain(unfit).chain(headroom::shortages(survey)).chain(slow).chain(returning);
    divergent
        .chain(nodes)
        .chain(apart)
        .chain(machines::misplaced(&survey.map))
        .chain(hosts)
        .chain(stalled)
        .collect()
}

/// Whether every problem may be only a busy machine's lapse, which a second look would not find.
pub fn may_all_pass(survey: &Survey) -> bool {
    let count = survey.nodes.keys().flat_map(|&node| unfit_followers(survey, node)).count();
    count > 0 && count == find(survey).len()
}

/// The replicas on `node` that their hosts' leaders cannot count on, for a reason that no other sentence gives.
fn unfit_followers(survey: &Survey, node: NodeId) -> impl Iterator<Item = String> {
    let mut hosts = BTreeMap::<Unfit, Vec<HostId>>::new();
    for host in survey.report(node).into_iter().flat_map(|it| &it.copies).map(|it| it.host) {
        // A new replica is expected to lag.
        let is_settled = survey.map.hosts.get(&host).is_some_and(|all| all.contains(&node));
        if let Some(unfit) = survey.unfit(host, node).filter(|_| is_settled)
            && survey.leader(host).is_some()
        {
            hosts.entry(unfit).or_default().push(host);
        }
    }
    hosts.into_iter().filter_map(move |(unfit, hosts)| {
        let leaders = BTreeSet::from_iter(hosts.iter().filter_map(|&it| survey.leader(it)));
        let trouble = match unfit {
            Unfit::Unled => "does not hear from",
            Unfit::Lagging => "is over two seconds behind",
            Unfit::Diverged | Unfit::Out | Unfit::Stalled => return None,
        };
        Some(format!(
            "Node {node} {trouble} {} on {}. If this lasts, check the network between them.",
            listed("node", leaders),
            listed("host", hosts)
        ))
    })
}

/// A host that has a leader, and whose log has stopped there or on a follower.
fn stalled_log(survey: &Survey, host: HostId) -> Option<String> {
    let leader = survey.leader(host)?;
    let stalled = survey.replicas(host).filter(|(_, hosted)| {
        hosted.replica.stalled && !matches!(hosted.replica.role, Role::Waiting(_))
    });
    let stalled: Vec<_> = stalled.map(|(node, _)| node).collect();
    if stalled.contains(&leader) {
        return Some(format!(
            "Host {host} has stopped committing: its leader, node {leader}, has had entries waiting \
             for several seconds. Check the disks of its replicas, and the network between them."
        ));
    }
    (!stalled.is_empty()).then(|| {
        format!(
            "The log of host {host} has stopped on {}. Check the disk there, and the network from \
             node {leader}.",
            listed("node", &stalled)
        )
    })
}

/// Whether `node` is not expected to be running.
fn is_excused(survey: &Survey, node: NodeId) -> bool {
    survey.map.standings.contains_key(&node) && survey.map.replicas_on(node).next().is_none()
}

fn silent_node(survey: &Survey, node: NodeId, why: &str) -> String {
    let map = &survey.map;
    if map.has_dismissed(node) {
        return format!("Node {node} is gone, and its replicas are yet to be rebuilt.");
    }
    let folder = if map.replicas_on(node).next().is_none() {
        &format!(
            "Its replicas were rebuilt elsewhere. If it is gone for good, run `tessel remove {node}`."
        )
    } else if map.replicas_on(node).all(|host| map.hosts[&host] != [node]) {
        "If its folder is lost, start it on an empty one with --peers, and it will be rebuilt."
    } else {
        "Its folder holds the only replica of its variables."
    };
    let address = &map.members[&node].address;
    format!(
        "Node {node} does not report at {address}: {why}. Start it, or check its machine and the network. {folder}"
    )
}

/// A node that the cluster does without, although it answers.
fn unfit_node(survey: &Survey, node: NodeId) -> Option<String> {
    survey.report(node).filter(|_| !is_excused(survey, node))?;
    Some(match has_stopped_writing(survey, node) {
        true => format!("Node {node} is out of service until its disk takes writes again."),
        false => format!(
            "Node {node} answers, but is out of service: it was silent, kept crashing or fell far \
             behind, or its disk was full or hung. It comes back by itself, but after relapses that \
             takes minutes. A clean restart ends the wait."
        ),
    })
}

/// A node whose disk is stuck calls all its replicas stalled. A lack of leaders can stall them too, but
/// leaves each with entries to apply, and does not keep the node from saving the map.
fn has_stopped_writing(survey: &Survey, node: NodeId) -> bool {
    survey.report(node).is_some_and(|report| {
        let mut replicas = report.copies.iter().map(|hosted| &hosted.replica);
        replicas.clone().all(|it| it.stalled)
            && (report.saved_epoch < survey.map.epoch
                || replicas.any(|it| it.applied_index == it.last_index))
    })
}

/// One sentence for all of a node's replicas that are in the same position.
fn returning_replicas(survey: &Survey, node: NodeId) -> Vec<String> {
    let mut waiting = BTreeMap::<NodeId, Vec<HostId>>::new();
    let mut behind = Vec::new();
    let replicas = survey.report(node).into_iter().flat_map(|report| &report.copies);
    // A new replica is expected to lag.
    for hosted in
        replicas.filter(|it| survey.map.hosts.get(&it.host).is_some_and(|all| all.contains(&node)))
    {
        match &hosted.replica.role {
            Role::Waiting(on) => {
                on.iter().for_each(|&other| waiting.entry(other).or_default().push(hosted.host));
            }
            Role::CatchingUp => behind.push(hosted.host),
            Role::Follower if !survey.takes_part(hosted.host, node) => behind.push(hosted.host),
            Role::Follower | Role::Leader | Role::Blank => {}
        }
    }
    let waiting = waiting.into_iter().map(|(other, hosts)| {
        if other == Role::OPERATOR {
            return format!(
                "Node {node} takes no part in {}, since too many of the folders are empty, damaged \
                 or copies to prove that none of the last commits is missing. Start every node on its \
                 latest folder, and keep every other folder. If that is not enough, only an operator \
                 can accept the loss: see `tessel override`.",
                listed("host", hosts)
            );
        }
        if other == node {
            return format!(
                "Node {node} has rebooted, or is on another folder or machine, and takes no part in {} \
                 while its earlier process may be running. If it had stopped cleanly, start every \
                 other node. Otherwise run `tessel override`, which names that process.",
                listed("host", hosts)
            );
        }
        let advice = match survey.report(other) {
            Some(_) if has_stopped_writing(survey, other) => {
                format!("Node {other} can answer only once its disk takes writes again.")
            }
            Some(_) => format!("Both are running: if this lasts, check the network between them, and the disk \
                 of node {other}."),
            None => format!(
                "Start node {other}. If it is gone for good, see `tessel override --gone {other}`."
            ),
        };
        format!(
            "Node {node} has restarted or has a new replica, and waits for node {other} before it \
             takes part in {}. {advice}",
            listed("host", hosts)
        )
    });
    let behind = (!behind.is_empty()).then(|| {
        let is_led = behind.iter().all(|&host| survey.elected(host).is_some());
        let need = if is_led { "" } else { ", which needs a leader" };
        format!("Node {node} is catching up on {}{need}.", listed("host", &behind))
    });
    waiting.chain(behind).collect()
}

fn divergence(survey: &Survey, host: HostId) -> Option<String> {
    let divergent = survey.divergent(host);
    let nodes = listed("node", &divergent);
    match divergent.len() {
        0 => None,
        1 => Some(format!(
            "The replica of host {host} on {nodes} has diverged from the others, and serves \
             nothing. Stop that node, move its folder aside and keep it, and start it on a new \
             one with --peers. The old folder may have the only copy of some commits."
        )),
        _ => Some(format!(
            "The replicas of host {host} on {nodes} have diverged from each other, and serve \
             nothing. Start the host's other replicas, which may show which is right. Otherwise see \
             \"Replace a diverged replica\" in docs/recovery.md."
        )),
    }
}

fn host_trouble(survey: &Survey, host: HostId) -> Option<String> {
    let replicas = &survey.map.hosts[&host];
    let home = replicas[0];
    match survey.leader(host) {
        Some(leader) if leader == home || survey.map.moves.contains_key(&host) => None,
        _ if survey.divergent(host).contains(&home) => None,
        Some(leader) if slowness::is_withheld(survey, host, leader) => None,
        Some(leader) => Some(format!(
            "Node {leader} stands in for node {home} as the leader of host {host}, and will hand \
             back by itself."
        )),
        None if survey.served_unseen.contains(&host) => Some(format!(
            "Host {host} is served, though too few of its replicas report. Before you start any of \
             them again, check whether its address now leads to another machine."
        )),
        None if survey.replicas(host).any(|(_, hosted)| hosted.replica.role == Role::Blank) => {
            Some(format!(
                "Host {host} is not served: no replica that answers has its data. Restore the folder \
                 of one of {}.",
                listed("node", replicas)
            ))
        }
        None if let Some(pair) = survey.pair(host)
            && pair.iter().any(|&node| !survey.takes_part(host, node)) =>
        {
            let gone = pair.iter().find(|&&node| survey.map.has_dismissed(node));
            let advice = gone.map(|gone| format!(" See `tessel override --gone {gone}`."));
            Some(format!(
                "Host {host} is not served: it needs both of {}, since its third replica was \
                 logged out while it was down.{}",
                listed("node", pair),
                advice.unwrap_or_default()
            ))
        }
        None if let Some(three @ [_, _, _]) = survey.voters(host)
            && replicas.len() > three.len()
            && three.iter().any(|&node| !survey.takes_part(host, node)) =>
        {
            Some(format!(
                "Host {host} is not served: it needs all of {}, since its other replicas were \
                 logged out while they were down.",
                listed("node", three)
            ))
        }
        None => {
            let ready = survey
                .replicas(host)
                .filter(|(_, hosted)| matches!(hosted.replica.role, Role::Leader | Role::Follower));
            let (ready, all) = (ready.count(), replicas.len());
            let why = if ready > all / 2 {
                "its replicas are electing a leader. If this lasts, check the network between them"
                    .to_owned()
            } else {
                format!("it needs {} of its replicas, and has {ready} of {all}", all / 2 + 1)
            };
            Some(format!("Host {host} is not served: {why}."))
        }
    }
}

/// The way out for a host that may never have had any data.
fn unborn_host(survey: &Survey, host: HostId) -> Option<String> {
    refound::seems_unborn(survey, host).then(|| {
        format!(
            "If node {host} lost its folder before host {host} had any data, see `tessel refound {host}`."
        )
    })
}

#[test]
fn a_stalled_log_is_a_problem_though_every_host_has_its_leader() {
    use tessel_wire::status::{CopyStatus, NodeStatus, ReplicaStatus};
    let (host, nodes) = (HostId(1), [1, 2, 3].map(NodeId));
    let problems = |stalled: &[u32]| {
        let report = |node: NodeId| {
            let leader = (node == nodes[0]).then(Default::default);
            let (voters, stalled) = (nodes.to_vec(), stalled.contains(&node.0));
            let replica =
                ReplicaStatus { voters, stalled, leader: Some(nodes[0]), ..Default::default() };
            let replicas = vec![CopyStatus { host, replica, leader, ..Default::default() }];
            (node, Ok(NodeStatus { copies: replicas, ..Default::default() }))
        };
        let hosts = [(host, nodes.to_vec())].into();
        let map = tessel_wire::ClusterMap { hosts, ..Default::default() }.into();
        find(&Survey { map, nodes: nodes.map(report).into(), served_unseen: [].into() }).concat()
    };
    assert_eq!(problems(&[]), "");
    assert!(problems(&[1, 2, 3]).starts_with("Host 1 has stopped committing"));
    assert!(problems(&[3]).starts_with("The log of host 1 has stopped on node 3."));
}
