//! What the cluster is doing about its members, and what it is waiting for.

use std::collections::BTreeSet;

use tessel_launch::Survey;
use tessel_wire::{ClusterMap, HostId, Move, NodeId, Standing};

use crate::output::listed;
use crate::upgrade;

/// Empty if no replica is moving, and no node is drained or leaving, and no upgrade has begun.
pub fn find(survey: &Survey) -> Vec<String> {
    let map = &survey.map;
    let nodes = map.standings.iter().map(|(&node, &standing)| describe_node(map, node, standing));
    let moves = map.moves.iter().map(|(&host, order)| describe_move(survey, host, order));
    let waits = map.hosts.keys().filter_map(|&host| describe_wait_for_room(map, host));
    nodes.chain(moves).chain(waits).chain(upgrade::under_way(survey)).collect()
}

/// Says which nodes have no room for `host`, unless its move would only have evened out the replicas.
fn describe_wait_for_room(map: &ClusterMap, host: HostId) -> Option<String> {
    let refusals = map.hosting.no_room.range((host, NodeId(0))..=(host, NodeId(u32::MAX)));
    let (nodes, wanted) = (Vec::from_iter(refusals.map(|&(_, node)| node)), map.wanted(host));
    let sound = wanted.iter().filter(|&&node| map.is_active(node));
    let machines = BTreeSet::from_iter(sound.map(|node| &map.members[node].machine));
    let waits = machines.len() < map.wanted_count(host)
        || map.home(host).is_some_and(|home| nodes.contains(&home));
    (waits && !nodes.is_empty()).then(|| {
        format!(
            "Host {host} waits for room, since a replica of it would leave {} short of disk or \
             memory. Delete data, give a node more, or add one with `tessel node --join`.",
            listed("node", nodes)
        )
    })
}

pub fn describe_node(map: &ClusterMap, node: NodeId, standing: Standing) -> String {
    let (staying, moving): (Vec<_>, Vec<_>) =
        map.replicas_on(node).partition(|&host| map.wanted(host).contains(&node));
    let is_busy = map.replicas_on(node).any(|host| map.moves.contains_key(&host));
    let opening = match standing {
        Standing::Drained if is_busy => format!("Node {node} is being drained."),
        Standing::Drained => format!("Node {node} is drained; `tessel undrain {node}` ends that."),
        Standing::Leaving => format!("Node {node} is leaving, and will then stop by itself."),
        Standing::Gone => format!("Node {node} was declared gone."),
    };
    let moving = (!moving.is_empty())
        .then(|| format!(" Its replicas of {} are moving.", listed("host", moving)));
    let staying = (!staying.is_empty()).then(|| {
        format!(
            " It keeps {} for now: a host can move only while it is served, and to a machine that \
             has no replica of it and has room for one. `tessel node --join` adds one.",
            listed("host", staying)
        )
    });
    [opening].into_iter().chain(moving).chain(staying).collect()
}

/// How many of its leader's entries the replica of `host` on `node` lacks, if its log has stopped or is
/// seconds behind. A replica that is receiving its first snapshot is neither.
pub fn backlog(survey: &Survey, host: HostId, node: NodeId) -> Option<u64> {
    let (replica, (_, leader)) = (&survey.replica(host, node)?.replica, survey.elected(host)?);
    let lags = replica.lagging || survey.is_laggard(host, node);
    let is_behind = replica.stalled || (lags && replica.last_index > 0);
    is_behind.then(|| leader.replica.last_index.saturating_sub(replica.applied_index))
}

fn describe_move(survey: &Survey, host: HostId, Move { to, .. }: &Move) -> String {
    let leader = survey.elected(host).map(|(_, hosted)| hosted);
    let voters = leader.map(|hosted| &hosted.replica.voters);
    let newcomers = to.iter().filter(|node| voters.is_some_and(|voters| !voters.contains(node)));
    let (filling, silent): (Vec<NodeId>, Vec<_>) =
        newcomers.partition(|&&node| survey.report(node).is_some());
    let hindrance = leader.map(|hosted| &hosted.replica.hindrance);
    let behind = Vec::from_iter(to.iter().filter(|&&node| backlog(survey, host, node).is_some()));
    let step = match (hindrance, &silent[..], &filling[..]) {
        (None, ..) => "it waits for a leader".to_owned(),
        (Some(Some(_)), ..) => "the `tessel status` of release 0.4 says what it waits for".into(),
        (_, [_, ..], _) => format!("it waits for {} to answer", listed("node", silent)),
        _ if !behind.is_empty() => {
            format!("it waits for the disk or the link of {}", listed("node", behind))
        }
        (.., [_, ..]) => format!("it is being copied to {}", listed("node", filling)),
        _ => "it is nearly done".to_owned(),
    };
    let from = listed("node", &survey.map.hosts[&host]);
    format!("Host {host} is moving from {from} to {}; {step}.", listed("node", to))
}
