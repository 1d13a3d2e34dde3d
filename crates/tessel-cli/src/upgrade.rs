//! `tessel upgrade status`, `wait` and `finalise`.
//!
//! The operator replaces the nodes one at a time. Meanwhile they all keep to the cluster's format,
//! so any of them can go back. Finalising raises the [`Formats`] by two transactions on the map:
//!
//! 1. The new format is *required*. A node that saves this map has a folder that older builds
//!    refuse. A node that was put back on an older build at the last moment stops instead of saving
//!    it.
//! 2. Once every node has saved that map, the new format is put *in use*. The command returns once
//!    the running nodes have that map too, since the next command will go by one of their copies.
//!
//! Each step is safe to repeat, so the command can be interrupted and run again.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use tessel_launch::Survey;
use tessel_wire::status::NodeStatus;
use tessel_wire::{ClusterMap, Format, Formats, HostId, NodeId};

use crate::client::Client;
use crate::output::{listed, say, table};

const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show each node's release, the cluster's format, and what to do next
    Status(Client),
    /// Wait until every replica is up and has caught up, so that the next node can be stopped
    Wait(Client),
    /// Start using the new release's format. No node can go back afterwards
    #[command(alias = "finalize")]
    Finalise(Client),
}

impl Upgrade {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Status(client) => print_status(&client.survey()?, &client),
            Self::Wait(client) => {
                let mut goals = BTreeMap::new();
                wait_until(&client, |survey| check_caught_up(survey, &mut goals))?;
                let words = "Every replica is up and has caught up, so a node can be stopped.";
                Ok(if client.json { say(json!({ "ready": true })) } else { say(words) }?)
            }
            Self::Finalise(client) => finalise(&client),
        }
    }
}

/// How far an upgrade has got.
#[derive(Debug, PartialEq)]
enum Stage {
    /// No node that answered knows a later format than the one in use.
    Current,
    /// Some nodes know this format. Those that are listed do not, or did not answer.
    Mixed(Format, Vec<NodeId>),
    /// Every node knows this format.
    Ready(Format),
    /// This format is required, and not yet in use.
    Finalising(Format),
}

impl Stage {
    fn of(survey: &Survey) -> Self {
        let Formats { in_use, required } = survey.map.formats;
        let newest = |node| survey.report(node).map(|report| report.release.newest);
        let target = members(survey).filter_map(newest).max().unwrap_or(in_use);
        let behind: Vec<_> = members(survey).filter(|&node| newest(node) < Some(target)).collect();
        if in_use < required {
            Self::Finalising(required)
        } else if target <= in_use {
            Self::Current
        } else if behind.is_empty() {
            Self::Ready(target)
        } else {
            Self::Mixed(target, behind)
        }
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Current => "current",
            Self::Mixed(..) => "mixed",
            Self::Ready(_) => "ready",
            Self::Finalising(_) => "finalising",
        }
    }

    /// What to do next, if an upgrade is under way.
    fn advice(&self) -> Option<String> {
        Some(match self {
            Self::Current => return None,
            Self::Mixed(target, behind) => format!(
                "An upgrade to format {target} is under way, and waits for {}. Until it is \
                 finalised, any node can go back.",
                listed("node", behind)
            ),
            Self::Ready(target) => format!(
                "Every node knows format {target}. `tessel upgrade finalise` starts using it, and \
                 until then any node can go back."
            ),
            Self::Finalising(target) => format!(
                "The upgrade to format {target} is half finalised, so no node can go back. Run \
                 `tessel upgrade finalise` again once every node is up."
            ),
        })
    }
}

/// A line for `tessel status`, if an upgrade is under way.
pub fn under_way(survey: &Survey) -> Option<String> {
    Stage::of(survey).advice()
}

/// No one listens to a node that was declared gone, so it has no say.
fn members(survey: &Survey) -> impl Iterator<Item = NodeId> {
    survey.map.members.keys().copied().filter(|&node| !survey.map.has_dismissed(node))
}

fn print_status(survey: &Survey, client: &Client) -> Result<()> {
    let (old_maps, has_all_maps) = crate::old_maps::old_maps(survey, client.timeout);
    let (stage, format) = (Stage::of(survey), survey.map.formats.in_use);
    let nodes = members(survey).map(|node| {
        (node, &survey.map.members[&node].address, survey.report(node).map(|it| &it.release))
    });
    if client.json {
        let nodes = nodes.map(|(node, address, release)| {
            json!({
                "node": node,
                "address": address,
                "release": release.map(|release| &release.version),
                "newest_format": release.map(|release| release.newest.to_string()),
            })
        });
        let nodes: Value = nodes.collect();
        return Ok(say(json!({
            "format": format.to_string(),
            "stage": stage.name(),
            "advice": stage.advice(),
            "nodes": nodes,
            "old_ordered_maps": old_maps,
            "has_all_maps": has_all_maps,
        }))?);
    }
    say(format_args!("Cluster {} uses format {format}.\n", survey.map.cluster))?;
    let rows = nodes.map(|(node, address, release)| match release {
        Some(release) => format!("{node}\t{address}\t{}\t{}", release.version, release.newest),
        None => format!("{node}\t{address}\tdown\t-"),
    });
    table(["node\taddress\trelease\tnewest format".to_owned()].into_iter().chain(rows))?;
    crate::old_maps::print_old_maps(&old_maps, has_all_maps)?;
    let advice = stage.advice().unwrap_or_else(|| "There is nothing to finalise.".to_owned());
    Ok(say(format_args!("\n{advice}"))?)
}

fn finalise(client: &Client) -> Result<()> {
    let survey = client.survey()?;
    let amend = |edit: &dyn Fn(&mut Formats)| {
        client.amend_map(|map| {
            edit(&mut map.formats);
            Ok(())
        })
    };
    let format = finalise_from(&survey, amend, |check| wait_until(client, check))?;
    Ok(match client.json {
        true => say(json!({ "format": format.to_string() })),
        false => say(format_args!("Cluster {} uses format {format}.", survey.map.cluster)),
    }?)
}

/// Does whatever is left to do, and returns the format that is then in use.
fn finalise_from(
    survey: &Survey,
    amend: impl Fn(&dyn Fn(&mut Formats)) -> Result<ClusterMap>,
    wait_until: impl Fn(&dyn Fn(&Survey) -> Result<()>) -> Result<()>,
) -> Result<Format> {
    match Stage::of(survey) {
        Stage::Current if check_heard(survey, &survey.map).is_ok() => Ok(survey.map.formats.in_use),
        // An earlier run may have been cut short in its last wait.
        Stage::Current => await_heard(&survey.map, wait_until),
        Stage::Mixed(target, behind) => bail!(
            "nothing was changed, since {} must first be up and know format {target}; see \
             `tessel upgrade status`, and `tessel remove --gone` for a node that is lost",
            listed("node", behind)
        ),
        Stage::Ready(target) | Stage::Finalising(target) => raise(target, amend, wait_until),
    }
}

/// Takes the two steps that the [module](self) describes, and returns the format that is then in
/// use.
fn raise(
    target: Format,
    amend: impl Fn(&dyn Fn(&mut Formats)) -> Result<ClusterMap>,
    wait_until: impl Fn(&dyn Fn(&Survey) -> Result<()>) -> Result<()>,
) -> Result<Format> {
    target.check().map_err(|why| anyhow!("nothing was changed, since the nodes know {why}"))?;
    let marked = amend(&|formats| formats.required = formats.required.max(target))?;
    wait_until(&|survey| check_saved(survey, &marked))
        .map_err(|why| anyhow!("the upgrade is half finalised ({why}); run this again"))?;
    let raised = amend(&|formats| formats.in_use = formats.in_use.max(target))?;
    await_heard(&raised, wait_until)
}

/// Waits until the running nodes have `map`, and returns the format that it has in use.
fn await_heard(
    map: &ClusterMap,
    wait_until: impl Fn(&dyn Fn(&Survey) -> Result<()>) -> Result<()>,
) -> Result<Format> {
    wait_until(&|survey| check_heard(survey, map))
        .map_err(|why| anyhow!("the upgrade is finalised, but {why}"))?;
    Ok(map.formats.in_use)
}

/// Surveys the cluster until `check` passes or the time is up. The node that is asked may be
/// restarting.
fn wait_until(client: &Client, mut check: impl FnMut(&Survey) -> Result<()>) -> Result<()> {
    let deadline = Instant::now() + client.timeout;
    loop {
        let began = Instant::now();
        match client.survey().and_then(|survey| check(&survey)) {
            // Surveying a large cluster without pause would slow it.
            Err(_) if Instant::now() < deadline => thread::sleep(began.elapsed().max(LOOK_EVERY)),
            done => return done.map_err(|why| anyhow!("the time ran out, and {why}")),
        }
    }
}

/// Whether every node has saved `map`, or a later one. A node that joins later starts with such a
/// map.
fn check_saved(survey: &Survey, map: &ClusterMap) -> Result<()> {
    ensure!(survey.map.epoch >= map.epoch, "the new map has not spread");
    members(survey).try_for_each(|node| {
        ensure!(
            report(survey, node)?.saved_epoch >= map.epoch,
            "node {node} has not saved the new map"
        );
        Ok(())
    })
}

/// Whether every node that answers has `map`, or a later one. The others get it when they are back.
fn check_heard(survey: &Survey, map: &ClusterMap) -> Result<()> {
    ensure!(survey.map.epoch >= map.epoch, "the new map has not spread");
    members(survey).try_for_each(|node| {
        let is_behind = survey.report(node).is_some_and(|report| report.saved_epoch < map.epoch);
        ensure!(!is_behind, "node {node} has not saved the new map");
        Ok(())
    })
}

/// Whether every replica is [fit](tessel_launch::Unfit), and has reached its host's goal. A node that has no replica
/// may be down.
///
/// A replica that stopped cleanly takes part at once, however much it has missed, and under load
/// a follower is always a little behind. So the goal is the entry that the leader had applied when
/// all of the host's replicas were first seen to be fit.
fn check_caught_up(survey: &Survey, goals: &mut BTreeMap<HostId, u64>) -> Result<()> {
    let check_host = |&host: &HostId| {
        let replica = |node| {
            report(survey, node)?;
            if let Some(unfit) = survey.unfit(host, node) {
                bail!("node {node} {}, on host {host}", unfit.words());
            }
            Ok(&survey.replica(host, node).expect("a fit replica has reported").replica)
        };
        survey.map.holders(host).try_for_each(|node| replica(node).map(drop))?;
        let leader = survey.leader(host).with_context(|| format!("host {host} is not served"))?;
        let goal = *goals.entry(host).or_insert(replica(leader)?.applied_index);
        survey.map.holders(host).try_for_each(|node| {
            ensure!(replica(node)?.applied_index >= goal, "node {node} has not caught up");
            Ok(())
        })
    };
    // Every host is looked at, so that all the goals are set as early as they can be.
    survey.map.hosts.keys().map(check_host).fold(Ok(()), Result::and)
}

fn report(survey: &Survey, node: NodeId) -> Result<&NodeStatus> {
    survey.nodes[&node].as_ref().map_err(|why| anyhow!("node {node} does not answer ({why})"))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tessel_placement as placement;
    use tessel_wire::status::{CopyStatus, Release, ReplicaStatus, Role};
    use tessel_wire::{ClusterId, Member, Standing};

    use super::*;

    const OLD: Format = Format::OLDEST;
    const NEW: Format = Format::NEWEST;

    /// A cluster in the old format. Its nodes know these formats, or are down, and have saved its
    /// map.
    fn cluster(newest: [Option<Format>; 3]) -> Survey {
        let member = Member { permanent: true, ..Member::default() };
        let map = placement::found(ClusterId(1), vec![member; 3]);
        let report = |newest| {
            let release = Release { newest, ..Release::default() };
            NodeStatus { release, saved_epoch: map.epoch, ..NodeStatus::default() }
        };
        let reports = newest.map(|newest| newest.map(report).ok_or_else(String::new));
        let nodes = (1..).map(NodeId).zip(reports).collect();
        Survey {
            map: ClusterMap { formats: OLD.into(), ..map }.into(),
            nodes,
            served_unseen: [].into(),
        }
    }

    #[test]
    fn a_node_that_is_old_or_down_holds_an_upgrade_back_unless_it_is_gone() {
        assert_eq!(Stage::of(&cluster([Some(OLD), Some(OLD), None])), Stage::Current);
        assert_eq!(Stage::of(&cluster([Some(NEW); 3])), Stage::Ready(NEW));
        for third in [Some(OLD), None] {
            let mut survey = cluster([Some(NEW), Some(NEW), third]);
            assert_eq!(Stage::of(&survey), Stage::Mixed(NEW, vec![NodeId(3)]));
            std::sync::Arc::make_mut(&mut survey.map).standings.insert(NodeId(3), Standing::Gone);
            assert_eq!(Stage::of(&survey), Stage::Ready(NEW));
        }
    }

    #[test]
    fn a_follower_has_caught_up_once_it_is_where_its_leader_was_when_it_came_back() {
        let survey = |applied: [u64; 3]| {
            let mut survey = cluster([Some(OLD); 3]);
            for ((node, report), applied_index) in survey.nodes.iter_mut().zip(applied) {
                let replica = |&host: &HostId| {
                    let (role, voters) = (Role::Follower, survey.map.hosts[&host].clone());
                    let replica = ReplicaStatus {
                        role,
                        voters,
                        applied_index,
                        leader: Some(NodeId(1)),
                        ..Default::default()
                    };
                    let leader = (*node == NodeId(1)).then(Default::default);
                    CopyStatus { host, replica, leader, ..Default::default() }
                };
                report.as_mut().unwrap().copies = survey.map.hosts.keys().map(replica).collect();
            }
            survey
        };
        let mut goals = BTreeMap::new();
        assert!(check_caught_up(&survey([100, 100, 7]), &mut goals).is_err());
        assert!(check_caught_up(&survey([120, 115, 99]), &mut goals).is_err());
        let mut survey = survey([140, 135, 130]);
        assert!(check_caught_up(&survey, &mut goals).is_ok());
        let leader = survey.nodes.get_mut(&NodeId(1)).unwrap().as_mut().unwrap();
        leader.laggards.push((HostId(1), NodeId(3)));
        let refusal = check_caught_up(&survey, &mut goals).unwrap_err().to_string();
        assert_eq!(refusal, "node 3 has not caught up, on host 1");
    }

    #[test]
    fn a_format_is_not_used_until_every_node_has_saved_the_map_that_requires_it() {
        let mut survey = cluster([Some(NEW); 3]);
        let map = survey.map.clone();
        assert!(check_saved(&survey, &map).is_ok());
        assert!(check_saved(&cluster([Some(NEW), Some(NEW), None]), &map).is_err());
        survey.nodes.get_mut(&NodeId(2)).unwrap().as_mut().unwrap().saved_epoch -= 1;
        assert!(check_saved(&survey, &map).is_err());
    }

    /// The nodes hear of a new map only while the command is waiting for that.
    #[test]
    fn finalising_ends_once_every_node_has_the_last_map() {
        let survey = RefCell::new(cluster([Some(OLD); 3]));
        let formats = Format::of_release(0, 1).into();
        let directory = RefCell::new(ClusterMap { formats, ..(*survey.borrow().map).clone() });
        let amend = |edit: &dyn Fn(&mut Formats)| {
            let mut map = directory.borrow_mut();
            edit(&mut map.formats);
            map.epoch += 1;
            Ok(map.clone())
        };
        let wait_until = |check: &dyn Fn(&Survey) -> Result<()>| {
            let (survey, map) = (&mut *survey.borrow_mut(), directory.borrow());
            survey.map = map.clone().into();
            for node in [1, 2, 3].map(NodeId) {
                assert!(check(survey).is_err(), "it did not wait for node {node}");
                survey.nodes.get_mut(&node).unwrap().as_mut().unwrap().saved_epoch = map.epoch;
            }
            check(survey)
        };
        assert_eq!(raise(OLD, amend, wait_until).unwrap(), OLD);
        assert_eq!(Stage::of(&survey.borrow()), Stage::Current);
    }

    #[test]
    fn a_second_run_also_waits_for_a_node_that_lacks_the_last_map() {
        let mut survey = cluster([Some(OLD); 3]);
        assert_eq!(Stage::of(&survey), Stage::Current);
        let run = |survey: &Survey| {
            finalise_from(survey, |_| panic!("the map was changed"), |check| check(survey))
        };
        assert_eq!(run(&survey).unwrap(), OLD);
        survey.nodes.get_mut(&NodeId(2)).unwrap().as_mut().unwrap().saved_epoch -= 1;
        let said = run(&survey).unwrap_err().to_string();
        assert_eq!(said, "the upgrade is finalised, but node 2 has not saved the new map");
    }

    #[test]
    fn a_node_that_dies_after_the_last_step_does_not_hold_finalising_up() {
        let survey = cluster([Some(NEW), Some(NEW), None]);
        assert!(check_heard(&survey, &survey.map).is_ok());
    }
}
