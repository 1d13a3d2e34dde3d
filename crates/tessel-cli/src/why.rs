//! `tessel why`: whether a variable is still there, and what keeps it.
//!
//! It asks every node what it knows. It runs no transaction, so it neither holds nor wakes anything.

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tessel::Id;
use tessel_wire::reclaim::{self, Holder, Presence, Residence};
use tessel_wire::{NodeId, VarId};

use crate::client::Client;
use crate::inspector::names_in;
use crate::output::{listed, say};

#[derive(clap::Args)]
pub struct Why {
    /// An id, such as var:1.9f3a61c0.7. Its kind may be left out
    id: String,
    #[command(flatten)]
    client: Client,
}

/// Parses an id. Names are not accepted, because looking one up would hold the variable.
fn variable(id: &str) -> Result<VarId> {
    // `tessel status` names elements too, and one lasts as long as its array.
    let id = id.split_once('[').map_or(id, |(array, _)| array);
    match id.parse::<Id>().or_else(|error| format!("var:{id}").parse().or(Err(error))) {
        Ok(id) => Ok(id.variable()),
        Err(error) => bail!(
            "{error}; `tessel names` gives the id for each name, and `tessel get --json` for a path"
        ),
    }
}

/// What the nodes said, put together.
#[derive(Default)]
struct Findings {
    state: Option<Residence>,
    names: Vec<String>,
    exports: usize,
    referrers: Vec<String>,
    holders: Vec<(Holder, Presence)>,
    parked: Vec<(NodeId, Option<Holder>)>,
    unanswered: Vec<NodeId>,
    partial: bool,
}

impl Why {
    pub fn run(self) -> Result<()> {
        let (var, survey) = (variable(&self.id)?, self.client.survey()?);
        let mut found = Findings::default();
        for (node, answer) in survey.why(var, self.client.probe_timeout()) {
            match answer {
                Ok(mut why) => {
                    why.state = why.state.filter(|_| survey.leader(var.host) == Some(node));
                    found.add(var, node, why);
                }
                Err(_) => found.unanswered.push(node),
            }
        }
        let state = match found.state {
            Some(Residence::Live) => "live",
            Some(Residence::Dormant) => "dormant",
            None if survey.leader(var.host).is_some_and(|it| !found.unanswered.contains(&it)) => {
                bail!(
                    "host {} cannot say yet, since the commit that creates the variable is undecided \
                     there, or its leader has just changed; ask again",
                    var.host
                )
            }
            None if survey.map.hosts.contains_key(&var.host) => {
                bail!("host {} is not served, so it cannot say; see `tessel status`", var.host)
            }
            Some(Residence::Gone) | None => "gone",
        };
        if self.client.json {
            return Ok(say(found.to_json(&self.id, state))?);
        }
        say(format_args!("{} is {state}.", self.id))?;
        Ok(found.lines(var).into_iter().try_for_each(|line| say(format_args!("  {line}")))?)
    }
}

impl Findings {
    fn add(&mut self, var: VarId, node: NodeId, why: reclaim::Why) {
        self.state = self.state.or(why.state);
        for entry in &why.names {
            let names = names_in(entry).filter(|(_, handle)| handle.id().variable() == var);
            self.names.extend(names.map(|(name, _)| name));
        }
        for (referrer, is_export) in why.referrers {
            match is_export {
                true => self.exports += 1,
                false => self.referrers.push(referrer.to_string()),
            }
        }
        self.holders.extend(why.holders);
        self.parked.extend(why.parked.into_iter().map(|holder| (node, holder)));
        self.partial |= why.partial;
    }

    fn lines(&self, var: VarId) -> Vec<String> {
        let mut lines: Vec<_> =
            self.names.iter().map(|name| format!("It is named {name:?}.")).collect();
        if [VarId::root(var.host), VarId::names(var.host)].contains(&var) {
            lines.push("It is part of its host, and is never deleted.".to_owned());
        }
        lines.extend((self.exports > 0).then(|| "It has been exported.".to_owned()));
        lines.extend(self.referrers.iter().map(|var| format!("Variable {var} refers to it.")));
        lines.extend(self.holders.iter().map(|(holder, presence)| {
            format!("It is held by {} ({}).", describe(holder), presence_name(*presence))
        }));
        lines.extend(self.parked.iter().map(|(node, holder)| match holder {
            Some(holder) => format!("A transaction of {} is parked on it.", describe(holder)),
            None => format!("A transaction at node {node} is parked on it."),
        }));
        if lines.is_empty() && self.state.is_some_and(|state| state != Residence::Gone) {
            lines.push(
                "Nothing was found to hold it. It will soon be deleted, unless `tessel status` \
                 shows someone unheard who might."
                    .to_owned(),
            );
        }
        lines.extend(
            self.partial.then(|| "Only some variables were searched for references.".to_owned()),
        );
        if !self.unanswered.is_empty() {
            lines.push(format!("There was no answer from {}.", listed("node", &self.unanswered)));
        }
        lines
    }

    fn to_json(&self, id: &str, state: &str) -> Value {
        let holder = |(holder, presence): &(Holder, Presence)| {
            let mut holder = holder_json(holder);
            holder["presence"] = presence_name(*presence).into();
            holder
        };
        let parked = |(node, holder): &(NodeId, Option<Holder>)| {
            holder.as_ref().map_or_else(|| json!({ "node": node }), holder_json)
        };
        json!({
            "id": id,
            "state": state,
            "names": self.names,
            "exports": self.exports,
            "referrers": self.referrers,
            "referrers_partial": self.partial,
            "holders": self.holders.iter().map(holder).collect::<Value>(),
            "parked": self.parked.iter().map(parked).collect::<Value>(),
            "unanswered_nodes": self.unanswered,
        })
    }
}

fn describe(Holder { process, node, .. }: &Holder) -> String {
    format!("pid {} on {}, through node {node}", process.pid, process.machine.escape_debug())
}

pub fn holder_json(Holder { session, node, process, .. }: &Holder) -> Value {
    json!({ "session": session.to_string(), "node": node, "machine": process.machine, "pid": process.pid })
}

fn presence_name(presence: Presence) -> &'static str {
    match presence {
        Presence::Heard => "heard",
        Presence::Quiet => "quiet",
        Presence::Closed => "disconnected",
    }
}

#[test]
fn an_id_needs_no_kind_and_a_name_is_no_id() {
    assert_eq!(variable("2.9f.7").unwrap(), variable("counter:2.9f.7:15").unwrap());
    assert_eq!(variable("2.9f.7").unwrap(), variable("2.9f.7[22060]").unwrap());
    assert!(variable("dock/7").unwrap_err().to_string().contains("tessel names"));
}
