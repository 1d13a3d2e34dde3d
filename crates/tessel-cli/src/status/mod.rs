//! `tessel status`: each node and host, and what is wrong.
//!
//! It succeeds whenever any node answers, however unhealthy the cluster is, because that is when it
//! is needed.

mod activity;
mod counts;
mod headroom;
pub mod load;
mod machines;
mod names;
mod problems;
mod slowness;
pub mod under_way;
mod unheard;

use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use serde_json::{Value, json};
use tessel_launch::Survey;
use tessel_wire::status::Role;
use tessel_wire::{HostId, NodeId, Standing};

pub use self::activity::{Activity, span};
pub use self::names::{NameCache, Names};
use crate::client::Client;
use crate::output::{counted, listed, say, table};
use crate::top::Summaries;
use crate::why::holder_json;

/// On a busy machine a follower may miss its leader for a moment. That alone is reported only if so many looks find it.
const LOOKS: usize = 4;
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Status {
    #[command(flatten)]
    client: Client,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let mut survey = self.client.survey()?;
        for _ in 1..LOOKS {
            if !problems::may_all_pass(&survey) {
                break;
            }
            thread::sleep(LOOK_EVERY);
            survey = self.client.survey().unwrap_or(survey);
        }
        survey.look_further(self.client.probe_timeout());
        let activity = Activity::of(&survey);
        let summaries = Summaries::take(&survey, self.client.probe_timeout());
        let names = Names::read(&survey, &activity.keys(), &summaries, self.client.probe_timeout());
        let warnings = summaries.warnings();
        if !self.client.json {
            return Ok(print_words(&survey, &activity, &names, &warnings)?);
        }
        let mut status = to_json(&survey);
        activity.add_to(&mut status, &names);
        status["warnings"] = warnings.into();
        Ok(say(status)?)
    }
}

fn print_words(
    survey: &Survey,
    activity: &Activity,
    names: &Names,
    warnings: &[String],
) -> io::Result<()> {
    let problems = problems::find(survey);
    let (under_way, risks) = (under_way::find(survey), machines::risks(survey));
    let slow = slowness::risks(survey);
    let verdict = match (survey.is_served(), problems.is_empty()) {
        (true, true) if !survey.map.moves.is_empty() => "serves every host, and is moving replicas",
        (true, true) if !warnings.is_empty() => "is healthy, but calls are slow",
        (true, true) if !slow.is_empty() => "is healthy, but a machine is slow",
        (true, true) if risks.is_empty() || survey.map.is_on_one_machine() => "is healthy",
        (true, true) => "is healthy, but would not survive the loss of one machine",
        (true, false) => "serves every host, but needs attention",
        (false, _) => "is not serving every host",
    };
    let running = survey.nodes.values().flatten().count();
    say(format_args!(
        "Cluster {} {verdict}: {running} of {} up, {}{}.\n",
        survey.map.cluster,
        counted(survey.nodes.len() as u64, "node"),
        counted(survey.live_variables(), "live variable"),
        match survey.dormant_variables() {
            0 => String::new(),
            dormant => format!(" and {dormant} dormant"),
        },
    ))?;
    let heading = "node\taddress\tstate\tworkers\tparked\tcommits\tconflicts\tbusy".to_owned();
    table([heading].into_iter().chain(survey.nodes.keys().map(|&node| node_row(survey, node))))?;
    say("")?;
    let heading = "host\tled by\tvariables\tundecided\tcommits/s\tsize\tbusy\treplicas, home first"
        .to_owned();
    table(
        [heading].into_iter().chain(survey.map.hosts.keys().map(|&host| host_row(survey, host))),
    )?;
    activity.print(names)?;
    problems
        .iter()
        .chain(&Vec::from_iter(warnings.iter().map(|it| format!("{it} See `tessel top`."))))
        .chain(&under_way)
        .chain(&slow)
        .chain(&risks)
        .chain(&Vec::from_iter(headroom::warnings(survey)))
        .chain(&unheard::describe(&survey.reclaiming().unwrap_or_default()))
        .try_for_each(|line| say(format_args!("\n{line}")))
}

fn node_row(survey: &Survey, node: NodeId) -> String {
    let address = &survey.map.members[&node].address;
    let standing = standing(survey, node).map_or(String::new(), |it| format!(", {it}"));
    let busy = load::of_node(survey, node).map_or("-".into(), load::percent);
    match survey.report(node).map(|report| &report.gateway) {
        Some(gateway) => format!(
            "{node}\t{address}\tup{standing}\t{}\t{}\t{}\t{}\t{busy}",
            gateway.workers, gateway.parked, gateway.commits, gateway.conflicts
        ),
        None => format!("{node}\t{address}\tdown{standing}\t-\t-\t-\t-\t-"),
    }
}

fn host_row(survey: &Survey, host: HostId) -> String {
    let suffix = match host {
        HostId::DIRECTORY => " (directory)",
        _ if survey.map.hosting.pinned.contains(&host) => " (pinned)",
        _ => "",
    };
    let leader = listed("node", survey.leader(host));
    let replicas = survey.map.holders(host).map(|node| match role(survey, host, node) {
        Some(Role::Waiting(on)) if on.contains(&Role::OPERATOR) => {
            format!("{node} waiting for an operator")
        }
        Some(Role::Waiting(on)) if !on.is_empty() => {
            format!("{node} waiting for {}", listed("node", on))
        }
        Some(Role::Follower) => format!("{node} follower"),
        role => format!("{node} {}", role_name(role)),
    });
    let (variables, undecided) = (survey.variables(host), undecided(survey, host));
    let replicas = replicas.collect::<Vec<_>>().join(", ");
    format!(
        "{host}{suffix}\t{leader}\t{variables}\t{undecided}\t{}\t{replicas}",
        load::cells(survey, host)
    )
}

pub fn to_json(survey: &Survey) -> Value {
    let problems = problems::find(survey);
    json!({
        "cluster": survey.map.cluster.to_string(),
        "healthy": problems.is_empty() && survey.map.moves.is_empty(),
        "served": survey.is_served(),
        "live_variables": survey.live_variables(),
        "dormant_variables": survey.dormant_variables(),
        "reclaiming": survey.reclaiming().map(|progress| json!({
            "collections_finished": progress.finished,
            "collections_failed": progress.failed,
            "last_collection_ms": progress.took_ms,
            "absent_hosts": progress.absent_hosts,
            "unheard_workers": progress.unheard.iter().map(holder_json).collect::<Value>(),
        })),
        "problems": problems,
        "risks": Value::from_iter(machines::risks(survey).into_iter().chain(slowness::risks(survey)).chain(headroom::warnings(survey))),
        "under_way": under_way::find(survey),
        "nodes": survey.nodes.keys().map(|&node| node_json(survey, node)).collect::<Value>(),
        "hosts": survey.map.hosts.keys().map(|&host| host_json(survey, host)).collect::<Value>(),
    })
}

fn node_json(survey: &Survey, node: NodeId) -> Value {
    let (member, report) = (&survey.map.members[&node], survey.nodes[&node].as_ref());
    json!({
        "node": node,
        "address": member.address,
        "machine": member.machine,
        "zone": member.zone,
        "standing": standing(survey, node),
        "up": report.is_ok(),
        "busy": load::of_node(survey, node),
        "error": report.err(),
        "gateway": report.ok().map(|report| &report.gateway),
        "headroom": report.ok().map(|report| &report.headroom),
    })
}

fn host_json(survey: &Survey, host: HostId) -> Value {
    let nodes = &survey.map.hosts[&host];
    let replicas = survey.map.holders(host).map(|node| {
        let (hosted, role) = (survey.replica(host, node), role(survey, host, node));
        json!({
            "node": node,
            "role": role_name(role),
            "waiting_for": if let Some(Role::Waiting(on)) = role { &on[..] } else { &[] },
            "term": hosted.map(|hosted| hosted.replica.term),
            "last_index": hosted.map(|hosted| hosted.replica.last_index),
            "applied_index": hosted.map(|hosted| hosted.replica.applied_index),
            "stalled": hosted.map(|hosted| hosted.replica.stalled),
            "outcomes": hosted.map(|hosted| hosted.outcomes),
            "divergent": survey.divergent(host).contains(&node),
            "checks_passed": hosted.map(|hosted| hosted.replica.checks_passed),
        })
    });
    json!({
        "host": host,
        "home": nodes[0],
        "owner": survey.map.owner(host),
        "pinned": survey.map.hosting.pinned.contains(&host),
        "load": load::to_json(survey, host),
        "moving_to": survey.map.moves.get(&host).map(|under_way| &under_way.to),
        "leader": survey.leader(host),
        "voters": survey.elected(host).map(|(_, hosted)| &hosted.replica.voters),
        "stopped_by_loss_of": machines::vital(survey, host),
        "variables": survey.variables(host),
        "dormant": survey.dormant(host),
        "undecided": undecided(survey, host),
        "copies": replicas.collect::<Value>(),
    })
}

fn standing(survey: &Survey, node: NodeId) -> Option<&'static str> {
    survey.map.standings.get(&node).map(|standing| match standing {
        Standing::Drained => "drained",
        Standing::Leaving => "leaving",
        Standing::Gone => "gone",
    })
}

fn undecided(survey: &Survey, host: HostId) -> u64 {
    survey.replicas(host).map(|(_, hosted)| hosted.undecided).max().unwrap_or(0)
}

fn role(survey: &Survey, host: HostId, node: NodeId) -> Option<&Role> {
    survey.replica(host, node).map(|hosted| &hosted.replica.role)
}

/// The role as `--json` has always spelt it.
fn role_name(role: Option<&Role>) -> &'static str {
    match role {
        Some(Role::Leader) => "leader",
        Some(Role::Follower) => "mirror",
        Some(Role::CatchingUp) => "catching up",
        Some(Role::Waiting(_)) => "waiting",
        Some(Role::Blank) => "blank",
        None => "down",
    }
}
