//! `tessel drain`, `undrain`, `remove` and `replace`.
//!
//! Each is one transaction on the map, and is safe to repeat. The cluster does the moving, so the
//! command only watches, and interrupting it undoes nothing.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tessel_core::placement;
use tessel_launch::Survey;
use tessel_wire::status::Role;
use tessel_wire::{ClusterMap, HostId, NodeId, Standing};

use crate::client::Client;
use crate::output::{listed, note, say};
use crate::status::under_way;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long a command watches moves that are all held up. A silent node is replaced sooner than this
/// if it can be. It is never marked absent if half of the nodes are silent.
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
                map.heirs.remove(&placement::home_host(node));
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
        self.check_hosts(self.subject.client.survey()?)?;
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
    fn check_hosts(&self, mut survey: Survey) -> Result<()> {
        let node = NodeId(self.subject.node);
        if self.gone {
            survey.nodes.remove(&node);
        }
        let stuck: Vec<_> =
            survey.map.replicas_on(node).filter(|&host| survey.leader(host).is_none()).collect();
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
    let permanent = map.members.iter().filter(|(other, it)| it.permanent && stays(**other)).count();
    let needed = map.replicas_on(node).map(|host| {
        let is_guest = |&&replica: &&NodeId| stays(replica) && !map.members[&replica].permanent;
        map.wanted(host).len() - map.wanted(host).iter().filter(is_guest).count()
    });
    match needed.max().filter(|&needed| needed > permanent) {
        None => Ok(()),
        Some(needed) => Err(format!(
            "node {node}'s hosts need {needed} permanent nodes, and {permanent} would be left; \
             add one first, with `tessel node --join`"
        )),
    }
}

/// Fails if another replica of one of the node's hosts is on a node that was declared gone. That
/// cannot be undone, and the host would never have a majority again. A survey cannot rule this out,
/// because two commands may both take theirs before either changes the map.
fn check_not_second(map: &ClusterMap, node: NodeId) -> Result<(), String> {
    let gone = |host| Some((host, map.holders(host).find(|&other| map.has_dismissed(other))?));
    match map.replicas_on(node).find_map(gone).filter(|_| !map.has_dismissed(node)) {
        None => Ok(()),
        Some((host, other)) => Err(format!(
            "host {host} would not be served without node {node}, since node {other} is gone too; \
             wait until node {other}'s replicas have been rebuilt"
        )),
    }
}

fn bequeath(map: &mut ClusterMap, node: NodeId, heir: NodeId) -> Result<(), String> {
    if !map.members.contains_key(&heir) {
        return Err(format!(
            "the cluster has no node {heir}; add it first, with `tessel node --join`"
        ));
    }
    if !map.is_active(heir) || !map.members[&heir].permanent {
        return Err(format!("node {heir} is not a permanent member that is in service"));
    }
    let hosts = map.hosts.keys().filter(|&&host| map.home(host) == Some(node));
    let heirs: Vec<_> = hosts.map(|&host| (host, heir)).collect();
    map.heirs.extend(heirs);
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
            map = self.watch(map);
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

    /// Returns the map once no replica or leader will move any more, unless a node returns or joins.
    fn watch(&self, mut map: ClusterMap) -> ClusterMap {
        let (mut said, mut handing_over) = (Vec::new(), true);
        let (mut is_stuck, mut last_moving) = (false, Instant::now());
        while !is_stuck && (handing_over || !is_still(&map)) {
            thread::sleep(LOOK_EVERY);
            // The node that we were pointed at may be the one that is leaving.
            let staying = map.members.iter().filter(|(node, _)| map.is_active(**node));
            let addresses: Vec<_> = staying.map(|(_, it)| it.address.clone()).take(3).collect();
            let survey = Survey::take(&addresses, self.client.probe_timeout());
            let Ok(survey) = survey.or_else(|_| self.client.survey()) else { continue };
            if survey.map.epoch >= map.epoch {
                map = ClusterMap::clone(&survey.map);
                let news = under_way::find(&survey);
                news.iter().filter(|it| !said.contains(*it) && !is_still(&map)).for_each(note);
                (said, handing_over) = (news, is_handing_over(&survey));
                let all = |test: fn(&Survey, HostId) -> bool| {
                    !map.moves.is_empty() && map.moves.keys().all(|&host| test(&survey, host))
                };
                if !all(is_held_up) || !is_planned(&map) {
                    last_moving = Instant::now();
                } else {
                    is_stuck = all(needs_lost_node) || last_moving.elapsed() > PATIENCE;
                }
            }
        }
        map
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

/// Whether the move of `host` waits for a leader, for a node that is down, or for the operator.
fn is_held_up(survey: &Survey, host: HostId) -> bool {
    let leader = survey.leader(host).and_then(|node| survey.replica(host, node));
    leader.is_none_or(|hosted| hosted.replica.hindrance.is_some())
        || survey.map.wanted(host).iter().any(|&node| is_down(survey, node))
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
    survey.map.hosts.iter().any(|(&host, replicas)| {
        let is_ready =
            survey.replica(host, replicas[0]).is_some_and(|it| it.replica.role == Role::Follower);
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
