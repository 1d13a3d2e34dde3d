//! `tessel drain`, `undrain`, `remove` and `replace`.
//!
//! Each is one transaction on the map, and is safe to repeat. The cluster does the moving, so the
//! command only watches, and interrupting it undoes nothing.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_launch::Survey;
use tessel_placement as placement;
use tessel_wire::status::Role;
use tessel_wire::{ClusterMap, HostId, NodeId, Standing};

use crate::client::Client;
use crate::logging_out;
use crate::output::{listed, note, say};
use crate::status::under_way;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a command watches moves that are all held up, or waits for a home to be given the lead. A
/// silent node is replaced sooner than this if it can be. It is never marked absent if half of the nodes
/// are silent.
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(clap::Args)]
struct Subject {
    /// The node's number, as `tessel status` shows it
    #[arg(value_parser = number)]
    node: u32,
    /// Give the order, and do not wait for the replicas to move
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    client: Client,
}

#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    subject: Subject,
}

#[derive(clap::Args)]
pub struct Undrain {
    #[command(flatten)]
    subject: Subject,
}

#[derive(clap::Args)]
pub struct Remove {
    #[command(flatten)]
    subject: Subject,
    /// The node is dead for good: the others ignore it from now on, even before its replicas are
    /// rebuilt
    #[arg(long)]
    gone: bool,
}

#[derive(clap::Args)]
pub struct Replace {
    #[command(flatten)]
    removal: Remove,
    /// The node that takes its place, which must have joined already
    #[arg(long, value_name = "NODE", value_parser = number)]
    with: u32,
}

fn number(text: &str) -> Result<u32, &'static str> {
    text.parse().or(Err("expected a node's number, which `tessel status` shows"))
}

/// What must have become of the node, once nothing moves, for a command to succeed.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    InService,
    /// It leads nothing that another node could. A replica with nowhere else to go stays.
    Drained,
    /// The others ignore it for good. Its replicas may still wait for a machine to be rebuilt on.
    Dismissed,
    /// It is no longer a member.
    Removed,
}

impl Goal {
    fn is_met(self, map: &ClusterMap, node: NodeId) -> bool {
        match self {
            Self::InService => {
                map.members.contains_key(&node) && !map.standings.contains_key(&node)
            }
            Self::Drained => {
                let is_busy = map.replicas_on(node).any(|host| map.moves.contains_key(&host));
                (map.standings.contains_key(&node) && !is_busy) || map.has_dismissed(node)
            }
            Self::Dismissed => map.has_dismissed(node),
            Self::Removed => !map.members.contains_key(&node),
        }
    }

    fn participle(self) -> &'static str {
        match self {
            Self::InService => "put back in service",
            Self::Drained => "drained",
            Self::Dismissed | Self::Removed => "removed",
        }
    }
}

impl Drain {
    pub fn run(self) -> Result<()> {
        self.subject.order(Goal::Drained, |map, node| {
            map.standings.entry(node).or_insert(Standing::Drained);
            Ok(())
        })
    }
}

impl Undrain {
    pub fn run(self) -> Result<()> {
        self.subject.order(Goal::InService, |map, node| match map.standings.remove(&node) {
            Some(Standing::Gone) => Err(format!(
                "node {node} was declared gone, which cannot be undone; join as a new node instead"
            )),
            _ => {
                let own = map.own_host(node);
                if !map.hosting.pinned.contains(&own) {
                    map.hosting.heirs.remove(&own);
                }
                Ok(())
            }
        })
    }
}

impl Remove {
    pub fn run(self) -> Result<()> {
        self.run_with(None)
    }

    fn run_with(self, heir: Option<NodeId>) -> Result<()> {
        let standing = if self.gone { Standing::Gone } else { Standing::Leaving };
        self.check_hosts()?;
        let goal = if self.gone && heir.is_none() { Goal::Dismissed } else { Goal::Removed };
        self.subject.order(goal, |map, node| {
            if self.gone { check_not_second(map, node) } else { check_room(map, node) }?;
            let before = map.standings.entry(node).or_insert(standing);
            *before = standing.max(*before);
            heir.map_or(Ok(()), |heir| bequeath(map, node, heir))
        })
    }

    /// Fails if the order could never finish. A host with no leader cannot be moved, and a host
    /// that needs a gone node will never have a leader.
    fn check_hosts(&self) -> Result<()> {
        let (node, client) = (NodeId(self.subject.node), &self.subject.client);
        let deadline = Instant::now() + client.timeout;
        let stuck = loop {
            let mut survey = client.survey()?;
            let leaderless = |survey: &Survey| {
                let hosts = survey.map.replicas_on(node);
                Vec::from_iter(hosts.filter(|&host| survey.elected(host).is_none()))
            };
            // An election follows a death or an override, and takes a moment.
            if leaderless(&survey).is_empty() || Instant::now() >= deadline {
                if self.gone {
                    survey.nodes.remove(&node);
                }
                break leaderless(&survey);
            }
            thread::sleep(LOOK_EVERY);
        };
        ensure!(
            stuck.is_empty(),
            "nothing was changed, since {} would not be served without node {node}; if it is \
             running, remove it without --gone, and otherwise see `tessel status`",
            listed("host", stuck)
        );
        Ok(())
    }
}

impl Replace {
    pub fn run(self) -> Result<()> {
        self.removal.run_with(Some(NodeId(self.with)))
    }
}

fn check_room(map: &ClusterMap, node: NodeId) -> Result<(), String> {
    let stays = |other: NodeId| other != node && !map.is_leaving(other);
    let permanent = map.places(|other| other != node);
    let apart = if map.is_on_one_machine() { "" } else { " on different machines" };
    let needed = map.replicas_on(node).map(|host| {
        let is_guest = |&&replica: &&NodeId| stays(replica) && !map.members[&replica].permanent;
        // The directory goes back to three replicas by itself.
        let count = map.wanted(host).len().min(map.replication().count());
        count.saturating_sub(map.wanted(host).iter().filter(is_guest).count())
    });
    match needed.max().filter(|&needed| needed > permanent) {
        None => Ok(()),
        Some(needed) => Err(format!(
            "node {node}'s hosts need {needed} permanent nodes{apart}, and {permanent} would be left; \
             add one first, with `tessel node --join`"
        )),
    }
}

/// Fails if one of the node's hosts can spare no more replicas than were declared gone already. That
/// cannot be undone, and the host would never have a majority again. A survey cannot rule this out,
/// because two commands may both take theirs before either changes the map.
fn check_not_second(map: &ClusterMap, node: NodeId) -> Result<(), String> {
    let gone = |host| {
        let spare = (map.hosts[&host].len().min(map.wanted(host).len()) / 2).saturating_sub(1);
        Some((host, map.holders(host).filter(|&other| map.has_dismissed(other)).nth(spare)?))
    };
    match map.replicas_on(node).find_map(gone).filter(|_| !map.has_dismissed(node)) {
        None => Ok(()),
        Some((host, other)) => Err(format!(
            "host {host} would not be served without node {node}, since node {other} is gone too; \
             wait until node {other}'s replicas have been rebuilt"
        )),
    }
}

/// Fails unless `heir` can be made the home of a host.
pub fn check_in_service(map: &ClusterMap, heir: NodeId) -> Result<(), String> {
    if !map.members.contains_key(&heir) {
        return Err(format!(
            "the cluster has no node {heir}; add it first, with `tessel node --join`"
        ));
    }
    if !map.is_active(heir) || !map.members[&heir].permanent {
        return Err(format!("node {heir} is not a permanent member that is in service"));
    }
    Ok(())
}

fn bequeath(map: &mut ClusterMap, node: NodeId, heir: NodeId) -> Result<(), String> {
    check_in_service(map, heir)?;
    let hosts = map.hosts.keys().filter(|&&host| map.home(host) == Some(node));
    let heirs: Vec<_> = hosts.map(|&host| (host, heir)).collect();
    map.hosting.heirs.extend(heirs);
    Ok(())
}

impl Subject {
    fn order(
        &self,
        goal: Goal,
        edit: impl Fn(&mut ClusterMap, NodeId) -> Result<(), String>,
    ) -> Result<()> {
        let node = NodeId(self.node);
        let edit = |map: &mut ClusterMap| match map.members.contains_key(&node) {
            true => edit(map, node),
            false if map.has_dismissed(node) => Ok(()),
            false => Err(format!("the cluster has no node {node}")),
        };
        let mut map = self.client.amend_map(edit)?;
        if !self.no_wait {
            map = watch(&self.client, map)?;
            if map.standings.get(&node) == Some(&Standing::Gone) {
                logging_out::watch(&self.client, node);
            }
        }
        let outcome = match map.standings.get(&node) {
            Some(&standing) => under_way::describe_node(&map, node, standing),
            None if map.has_dismissed(node) => format!("Node {node} has been removed."),
            None => format!("Node {node} is in service."),
        };
        let is_met = goal.is_met(&map, node);
        if self.client.json {
            let awaits_room = goal == Goal::Dismissed && map.members.contains_key(&node);
            let done = is_met && is_still(&map) && !awaits_room;
            say(json!({ "node": node, "done": done, "outcome": outcome }))?;
        }
        ensure!(
            is_met || self.no_wait,
            "node {node} has not been {}, and nothing more can move; see `tessel status`. {outcome}",
            goal.participle()
        );
        if !self.client.json {
            say(outcome)?;
        }
        Ok(())
    }
}

/// Returns the map once no replica or leader will move any more, unless a node returns or joins.
/// Fails if the cluster does not say how far it has come, or does not plan the moves.
pub fn watch(client: &Client, mut map: ClusterMap) -> Result<ClusterMap> {
    let (mut said, mut progress) = (Vec::new(), Progress::new(Instant::now()));
    loop {
        thread::sleep(LOOK_EVERY);
        // The node that we were pointed at may be the one that is leaving.
        let staying = map.members.iter().filter(|(node, _)| map.is_active(**node));
        let addresses: Vec<_> = staying.map(|(_, it)| it.address.clone()).take(3).collect();
        let survey = Survey::take(&addresses, client.probe_timeout());
        let survey =
            survey.or_else(|_| client.survey()).ok().filter(|it| it.map.epoch >= map.epoch);
        if let Some(survey) = &survey {
            map = ClusterMap::clone(&survey.map);
            let news = under_way::find(survey);
            news.iter().filter(|it| !said.contains(*it) && !is_still(&map)).for_each(note);
            said = news;
        }
        if progress.has_ended(survey.as_ref(), Instant::now()) {
            ensure!(
                survey.is_some() && is_planned(&map),
                "the cluster took the order, but has stopped answering or acting on it; it will go \
                 on once its nodes are back, so see `tessel status`"
            );
            return Ok(map);
        }
    }
}

/// Decides when a command has nothing more to wait for.
struct Progress {
    /// When some move was last under way, and not held up.
    last_seen: Instant,
    /// The fewest entries that each replica of a moving host has lacked while it was behind.
    backlogs: BTreeMap<(HostId, NodeId), u64>,
}

impl Progress {
    fn new(now: Instant) -> Self {
        Self { last_seen: now, backlogs: BTreeMap::new() }
    }

    /// Whether some replica that is behind has come closer to its leader than it has been before.
    fn has_gained(&mut self, survey: &Survey) -> bool {
        let mut has_gained = false;
        for (&host, order) in &survey.map.moves {
            for &node in &order.to {
                let Some(backlog) = under_way::backlog(survey, host, node) else { continue };
                let least = self.backlogs.entry((host, node)).or_insert(backlog);
                has_gained |= backlog < *least;
                *least = backlog.min(*least);
            }
        }
        has_gained
    }

    /// There is no `survey` if no node answered with a current map.
    fn has_ended(&mut self, survey: Option<&Survey>, now: Instant) -> bool {
        let is_overdue = now - self.last_seen > PATIENCE;
        let Some(survey) = survey else { return is_overdue };
        let map = &survey.map;
        let all = |test: fn(&Survey, HostId) -> bool| map.moves.keys().all(|&it| test(survey, it));
        let is_planned = is_planned(map);
        if self.has_gained(survey)
            || !all(is_held_up)
            || !(is_planned || is_held_up(survey, HostId::DIRECTORY))
        {
            self.last_seen = now;
            return false;
        }
        // A home on a slow machine may not be given the lead at all.
        (is_planned && all(needs_lost_node) && !is_handing_over(survey)) || is_overdue
    }
}

fn is_still(map: &ClusterMap) -> bool {
    map.moves.is_empty() && is_planned(map)
}

/// Whether the planner has no further order to give.
fn is_planned(map: &ClusterMap) -> bool {
    let mut planned = map.clone();
    placement::plan(&mut planned);
    planned == *map
}

/// Whether the move of `host` waits for a leader, for a node that is down, behind or out of its peers'
/// reach, or for the operator.
fn is_held_up(survey: &Survey, host: HostId) -> bool {
    let holds_up = |&node: &NodeId| {
        let role = survey.replica(host, node).map(|hosted| &hosted.replica.role);
        is_down(survey, node)
            || survey.map.absent.contains(&node)
            || matches!(role, Some(Role::Waiting(_)))
            || under_way::backlog(survey, host, node).is_some()
    };
    survey.elected(host).is_none_or(|(_, hosted)| hosted.replica.hindrance.is_some())
        || survey.map.wanted(host).iter().any(holds_up)
}

/// Whether the move of `host` needs a node on which the cluster has given up. Voters change only while
/// all that stay are answering, so that may be an old replica's node as well as a new one's.
fn needs_lost_node(survey: &Survey, host: HostId) -> bool {
    let (map, wanted) = (&survey.map, survey.map.wanted(host));
    let is_given_up = |node| map.absent.contains(&node) || map.has_dismissed(node);
    wanted.iter().any(|node| !map.hosts[&host].contains(node))
        && wanted.iter().any(|&node| is_given_up(node) && is_down(survey, node))
}

fn is_down(survey: &Survey, node: NodeId) -> bool {
    survey.report(node).is_none() || survey.map.has_dismissed(node)
}

/// Whether some host's home is ready for the lead, and does not have it yet.
fn is_handing_over(survey: &Survey) -> bool {
    survey.map.hosts.keys().any(|&host| {
        let home = survey.map.wanted(host)[0];
        let is_ready =
            survey.replica(host, home).is_some_and(|it| it.replica.role == Role::Follower);
        is_ready && survey.leader(host).is_some()
    })
}

#[test]
fn two_of_a_hosts_nodes_are_never_both_declared_gone() {
    let member = tessel_wire::Member { permanent: true, ..Default::default() };
    let mut map = placement::found(tessel_wire::ClusterId(1), vec![member; 9]);
    assert_eq!(check_not_second(&map, NodeId(2)), Ok(()));
    map.standings.insert(NodeId(2), Standing::Gone);
    assert!(check_not_second(&map, NodeId(3)).is_err_and(|why| why.contains("node 2 is gone too")));
    // The order may be repeated, and a node that shares no host with node 2 may go as well.
    assert_eq!([2, 6].map(|node| check_not_second(&map, NodeId(node))), [Ok(()), Ok(())]);
}

#[cfg(test)]
mod tests {
    use tessel_wire::status::{CopyStatus, NodeStatus, ReplicaStatus};
    use tessel_wire::{ClusterId, Member};

    use super::*;

    /// A cluster on as many machines as nodes, just after node `drained` was drained.
    fn draining(nodes: u32, drained: u32) -> ClusterMap {
        let member =
            |n: u32| Member { permanent: true, machine: n.to_string(), ..Member::default() };
        let mut map = placement::found(ClusterId(1), (1..=nodes).map(member).collect());
        map.standings.insert(NodeId(drained), Standing::Drained);
        placement::plan(&mut map);
        map
    }

    /// What the nodes other than `silent` report, if each host is led by its `leader`.
    fn survey(map: &ClusterMap, silent: &[u32], leader: impl Fn(HostId) -> NodeId) -> Survey {
        let copy = |node, host| {
            let leads = leader(host) == node;
            let role = if leads { Role::Leader } else { Role::Follower };
            let voters = map.hosts[&host].clone();
            let replica = ReplicaStatus { role, voters, ..ReplicaStatus::default() };
            CopyStatus { host, replica, leader: leads.then(Default::default), ..Default::default() }
        };
        let report = |&node: &NodeId| {
            let hosts = map.hosts.iter().filter(|(_, replicas)| replicas.contains(&node));
            let copies = hosts.map(|(&host, _)| copy(node, host)).collect();
            (node, Ok(NodeStatus { node, copies, ..NodeStatus::default() }))
        };
        let answering = map.members.keys().filter(|node| !silent.contains(&node.0));
        Survey {
            nodes: answering.map(report).collect(),
            map: map.clone().into(),
            served_unseen: [].into(),
        }
    }

    /// Whether a command has ended at once, after 89 seconds, and after 91.
    fn endings<'a>(survey: impl Into<Option<&'a Survey>>) -> [bool; 3] {
        let (survey, start) = (survey.into(), Instant::now());
        let mut progress = Progress::new(start);
        [0, 89, 91].map(|it| progress.has_ended(survey, start + Duration::from_secs(it)))
    }

    #[test]
    fn a_command_waits_for_a_slow_move_but_not_for_a_silent_destination() {
        let map = draining(4, 4);
        let staying = |host| *map.hosts[&host].iter().find(|it| it.0 != 4).unwrap();
        assert_eq!(endings(&survey(&map, &[], staying)), [false; 3]);
        // Every host that moves is to be on all of nodes 1 to 3.
        assert_eq!(endings(&survey(&map, &[1], staying)), [false, false, true]);
    }

    #[test]
    fn a_command_waits_for_a_replica_that_is_behind_only_while_it_gains() {
        let map = draining(4, 4);
        let with_backlog = |backlog: u64| {
            let mut survey = survey(&map, &[], |host| *map.hosts[&host].iter().min().unwrap());
            for hosted in survey.nodes.values_mut().flatten().flat_map(|it| &mut it.copies) {
                (hosted.replica.last_index, hosted.replica.applied_index) = (100, 100 - backlog);
                hosted.replica.lagging = hosted.leader.is_none();
            }
            survey
        };
        for (later, gives_up) in [(40, false), (50, true), (60, true)] {
            let start = Instant::now();
            let (mut progress, end) = (Progress::new(start), start + Duration::from_secs(91));
            assert!(!progress.has_ended(Some(&with_backlog(50)), start));
            assert_eq!(progress.has_ended(Some(&with_backlog(later)), end), gives_up);
        }
    }

    #[test]
    fn a_command_gives_up_if_no_node_answers_or_the_directory_cannot_plan() {
        assert_eq!(endings(None), [false, false, true]);
        let mut map = draining(4, 4);
        map.moves.clear();
        assert_eq!(endings(&survey(&map, &[], |host| map.hosts[&host][0])), [false; 3]);
        assert_eq!(endings(&survey(&map, &[1, 2, 3], |_| NodeId(1))), [false, false, true]);
    }

    #[test]
    fn a_command_waits_for_the_lead_to_move_but_not_for_ever() {
        let mut map = draining(3, 3);
        let moves = std::mem::take(&mut map.moves);
        map.hosts.extend(moves.into_iter().map(|(host, it)| (host, it.to)));
        assert_eq!(endings(&survey(&map, &[], |host| map.hosts[&host][0])), [true; 3]);
        assert_eq!(endings(&survey(&map, &[], |_| NodeId(3))), [false, false, true]);
    }

    /// Host 3 cannot grow while node 1 is absent. Node 3 is not drained while it still leads that host.
    #[test]
    fn a_stuck_move_does_not_cut_a_handover_short() {
        let mut map = draining(3, 3);
        map.absent.insert(NodeId(1));
        map.hosts.values_mut().for_each(|replicas| *replicas = [2, 3].map(NodeId).into());
        map.moves.values_mut().for_each(|it| it.to = [2, 3, 1].map(NodeId).into());
        (0..3).for_each(|_| placement::plan(&mut map));
        assert!(!map.moves.is_empty());
        assert_eq!(endings(&survey(&map, &[1], |_| NodeId(2))), [true; 3]);
        assert_eq!(endings(&survey(&map, &[1], |_| NodeId(3))), [false, false, true]);
    }
}
