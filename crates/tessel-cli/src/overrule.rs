//! `tessel override`: the operator's order that restarted replicas stop waiting for a node.
//!
//! A restarted replica cannot tell whether its disk is old, so it takes no part until every other replica
//! has answered it. Skipping one is safe only if the disks that remain have lost nothing. No program
//! can know that, so this command explains the risk and acts only when told that it is accepted.
//!
//! A node that was started on another folder also refuses the order while its earlier process may be
//! running. This command names that process, and passes on the operator's word that it has stopped. In a host
//! whose third member is logged out, that word is all that such a node waits for.
//!
//! A host that has lost the folders of a quorum waits for no node, but for the operator to accept the loss.
//!
//! A host that does not hear of an override goes on serving its old copies of copied variables. So no order is given while a
//! node is silent, unless the operator says that it has stopped, nor while a waiting node cannot reach a host that is served.
//!
//! No loss is accepted while a running node has release 0.5, which neither enrols its workers again nor waits for others to.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use serde_json::json;
use tessel_launch::{Probe, Survey, in_parallel};
use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::{Format, HostId, NodeId, Predecessor, PredecessorId};

use crate::client::Client;
use crate::output::{listed, note, one_line, say};

const REPEAT_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Override {
    /// The number of the node that will not come back. Leave it out if a node waits only for your
    /// word, and for no other node
    #[arg(long, value_name = "NODE")]
    gone: Option<u32>,
    /// Only this host's replicas [default: all that wait for the node]
    #[arg(long)]
    host: Option<u32>,
    /// Confirm the order. If a waiting replica's disk is old or was emptied, acknowledged
    /// transactions may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// Your word that this earlier process of a waiting node has stopped for good, and that no other
    /// is running. Without it, the command says which processes need that
    #[arg(long, value_name = "PROCESS", value_delimiter = ',')]
    stopped: Vec<PredecessorId>,
    /// Your word that these nodes, which do not answer, have stopped and are not merely cut off.
    /// Without it, the command says which nodes need that
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    stopped_nodes: Vec<u32>,
    #[command(flatten)]
    client: Client,
}

impl Override {
    pub fn run(self) -> Result<()> {
        let survey = self.client.survey()?;
        match self.gone {
            Some(gone) => self.skip(NodeId(gone), &survey),
            None => self.vouch(&survey),
        }
    }

    /// Orders the replicas that wait for `gone` to do without it.
    fn skip(&self, gone: NodeId, survey: &Survey) -> Result<()> {
        ensure!(survey.map.members.contains_key(&gone), "the cluster has no node {gone}");
        ensure!(
            survey.report(gone).is_none(),
            "node {gone} is running, so it is not gone; check that the other nodes can reach it"
        );
        let dismissed = Some(gone).filter(|&node| survey.map.has_dismissed(node));
        let waiting = self.waiting_replicas(survey, |_, replica| {
            let is_partner = |node| replica.voters.len() == 2 && replica.voters.contains(&node);
            waits_for_node(replica, gone) || dismissed.is_some_and(is_partner)
        });
        if waiting.is_empty() && !self.needing_operator(survey).is_empty() {
            return self.vouch(survey);
        }
        ensure!(!waiting.is_empty(), "no replica is waiting for node {gone}; see `tessel status`");
        check_releases(survey)?;
        let nodes: BTreeSet<_> = waiting.iter().map(|&(node, _)| node).collect();
        let predecessors = self.predecessors(survey, &nodes)?;
        self.check_consent(gone, &nodes, &predecessors, survey)?;
        self.check_reach(survey, &waiting)?;
        for &node in &nodes {
            if predecessors.iter().any(|(of, _)| *of == node) {
                self.give_word(self.probe(survey, node))?;
            }
        }
        // One host's refusal must not keep the others waiting.
        let mut outcome = Ok(());
        for (node, host) in waiting {
            if let Err(why) = self.probe(survey, node).stop_waiting(host, gone) {
                outcome = Err(anyhow!(
                    "node {node} did not take the order for host {host} ({why}); try again"
                ));
                continue;
            }
            if self.client.json {
                say(json!({ "node": node, "host": host, "gone": gone }))?;
            } else {
                say(format_args!(
                    "Node {node}'s replica of host {host} no longer waits for node {gone}."
                ))?;
            }
        }
        outcome?;
        note(match predecessors.is_empty() {
            false => format!(
                "Now run `tessel remove {gone} --gone`, so that its disk never counts again."
            ),
            true => format!(
                "Node {gone} may come back if every waiting node had its own folder, just as it left \
                 it. Otherwise run `tessel remove {gone} --gone`, so that its disk never counts again."
            ),
        });
        Ok(())
    }

    /// Passes the operator's word to the nodes that wait for nothing else.
    fn vouch(&self, survey: &Survey) -> Result<()> {
        let nodes = self.needing_operator(survey);
        ensure!(
            !nodes.is_empty(),
            "no node is waiting for an operator; name the node that they wait for with --gone"
        );
        let predecessors = self.predecessors(survey, &nodes)?;
        let mut risks = Vec::from_iter(self.unstopped(&predecessors, "a peer that loses its disk"));
        let lost = self.waiting_replicas(survey, |_, it| waits_for_node(it, Role::OPERATOR));
        if !lost.is_empty() {
            check_releases(survey)?;
        }
        if !lost.is_empty() && !self.accept_data_loss {
            risks.push(format!(
                "{} would go on from a minority of the replicas, and commits that no running node has \
                 would be lost for good, so start every node on its latest folder and none on a \
                 replaced one, even one that `tessel status` does not list, and only then repeat \
                 this with --accept-data-loss",
                listed("host", BTreeSet::from_iter(lost.iter().map(|&(_, host)| host)))
            ));
        }
        risks.extend(self.silent(survey).filter(|_| !lost.is_empty()));
        // The ids for --stopped come last, where they are easy to copy.
        risks.reverse();
        ensure!(risks.is_empty(), "nothing was changed: {}", risks.join(". Also, "));
        self.check_reach(survey, &lost)?;
        for node in nodes {
            self.give_word(self.probe(survey, node))?;
            for &(_, host) in lost.iter().filter(|(on, _)| *on == node) {
                self.probe(survey, node).stop_waiting(host, Role::OPERATOR).map_err(|why| {
                    anyhow!("node {node} did not take the order for host {host} ({why}); try again")
                })?;
            }
            ensure!(
                self.predecessors(survey, &[node].into())?.is_empty(),
                "node {node} cannot take your word for a host until another of its replicas has \
                 answered; see `tessel status`, and try again"
            );
            if self.client.json {
                say(json!({ "node": node }))?;
            } else {
                say(format_args!("Node {node} no longer waits for an operator."))?;
            }
        }
        Ok(())
    }

    /// The nodes that wait for the word that an earlier process has stopped, or for a loss to be accepted.
    fn needing_operator(&self, survey: &Survey) -> BTreeSet<NodeId> {
        let waits = |node, replica: &ReplicaStatus| {
            waits_for_node(replica, node) || waits_for_node(replica, Role::OPERATOR)
        };
        self.waiting_replicas(survey, waits).into_iter().map(|(node, _)| node).collect()
    }

    fn probe<'a>(&self, survey: &'a Survey, node: NodeId) -> Probe<'a> {
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        Probe { address, cluster, node, timeout: self.client.timeout }
    }

    /// A node takes the word for a host once another replica has answered it, which one that has only
    /// just started may still be waiting for.
    fn give_word(&self, probe: Probe) -> Result<()> {
        let (node, deadline) = (probe.node, Instant::now() + self.client.timeout);
        let fail = |why| anyhow!("node {node} did not take the order ({why}); try again");
        while !probe.predecessors(&self.stopped).map_err(fail)?.is_empty()
            && Instant::now() < deadline
        {
            sleep(REPEAT_EVERY);
        }
        Ok(())
    }

    /// The earlier processes of `nodes` that may still be running.
    fn predecessors(
        &self,
        survey: &Survey,
        nodes: &BTreeSet<NodeId>,
    ) -> Result<Vec<(NodeId, Predecessor)>> {
        let mut all = Vec::new();
        for &node in nodes {
            let processes = self.probe(survey, node).predecessors(&[]);
            let processes = processes
                .map_err(|why| anyhow!("node {node} did not answer ({why}); try again"))?;
            all.extend(processes.into_iter().map(|process| (node, process)));
        }
        Ok(all)
    }

    /// What the `predecessors` could do with an `accomplice`, unless the operator has said that all have stopped.
    fn unstopped(
        &self,
        predecessors: &[(NodeId, Predecessor)],
        accomplice: &str,
    ) -> Option<String> {
        predecessors.iter().find(|(_, process)| !self.stopped.contains(&process.id))?;
        let processes: Vec<_> = predecessors.iter().map(|(node, it)| describe(*node, it)).collect();
        let ids: Vec<_> = predecessors.iter().map(|(_, it)| it.id.to_string()).collect();
        Some(format!(
            "an earlier process may still be running, and with {accomplice} it would be a second \
             majority that loses confirmed writes: {}. Being silent, frozen or cut off is not \
             enough, so kill it or power its machine off, make sure that no other process runs \
             as that node and that no earlier folder of it will be started again, and only then repeat this with --stopped {}",
            processes.join("; "),
            ids.join(",")
        ))
    }

    /// What the nodes that do not answer could do, unless the operator has said that all have stopped.
    fn silent(&self, survey: &Survey) -> Option<String> {
        let is_silent = |&node: &NodeId| {
            survey.report(node).is_none()
                && !survey.map.has_dismissed(node)
                && self.gone != Some(node.0)
        };
        let silent = Vec::from_iter(survey.map.members.keys().copied().filter(is_silent));
        silent.iter().find(|node| !self.stopped_nodes.contains(&node.0))?;
        Some(format!(
            "{} did not answer, and a node that is only cut off would go on serving values that \
             the override takes back. Start each such node and mend any split of the network, or \
             else make sure that it has stopped and repeat this with --stopped-nodes {}",
            listed("node", &silent),
            Vec::from_iter(silent.iter().map(NodeId::to_string)).join(",")
        ))
    }

    /// Fails if a host is served where the news from some of these `waiting` replicas would not reach it.
    /// This command may reach both sides of a split.
    fn check_reach(&self, survey: &Survey, waiting: &[(NodeId, HostId)]) -> Result<()> {
        let served = survey.map.hosts.keys().filter(|&&host| survey.leader(host).is_some());
        let served = Vec::from_iter(served.copied());
        for node in BTreeSet::from_iter(waiting.iter().map(|&(node, _)| node)) {
            let probe = self.probe(survey, node);
            let missed = in_parallel(&served, |&host| (!probe.reaches(host)).then_some(host));
            let missed = Vec::from_iter(missed.into_iter().flatten());
            ensure!(
                missed.is_empty(),
                "nothing was changed: node {node} cannot reach {}, which would go on serving values \
                 that the override takes back. Mend the split of the network, or stop the nodes \
                 beyond it, and repeat this",
                listed("host", missed)
            );
        }
        Ok(())
    }

    /// Fails unless the operator has accepted each risk, and says which are left.
    fn check_consent(
        &self,
        gone: NodeId,
        nodes: &BTreeSet<NodeId>,
        predecessors: &[(NodeId, Predecessor)],
        survey: &Survey,
    ) -> Result<()> {
        let mut risks = Vec::from_iter(self.silent(survey));
        risks.extend(self.unstopped(predecessors, &format!("node {gone}")));
        if !self.accept_data_loss {
            risks.push(format!(
                "if the disk of {} is old or was emptied, transactions that only node {gone} still \
                 has would be lost for good, and a replaced folder could count again, so start node \
                 {gone} if you can, or else keep replaced folders stopped and repeat this \
                 with --accept-data-loss",
                listed("node", nodes)
            ));
        }
        ensure!(risks.is_empty(), "nothing was changed: {}", risks.join(". Also, "));
        Ok(())
    }

    fn waiting_replicas(
        &self,
        survey: &Survey,
        waits: impl Fn(NodeId, &ReplicaStatus) -> bool,
    ) -> Vec<(NodeId, HostId)> {
        let hosts =
            survey.map.hosts.keys().filter(|host| self.host.is_none_or(|only| only == host.0));
        (hosts.flat_map(|&host| survey.replicas(host)))
            .filter(|(node, hosted)| waits(*node, &hosted.replica))
            .map(|(node, hosted)| (node, hosted.host))
            .collect()
    }
}

/// Fails if a running node would not keep the variables of a worker whose enrolment the override loses.
fn check_releases(survey: &Survey) -> Result<()> {
    let is_old = |&&node: &&NodeId| {
        let release = survey.report(node).map(|it| &it.release);
        release.is_some_and(|it| it.newest < Format::V0_6) && !survey.map.has_dismissed(node)
    };
    let old = Vec::from_iter(survey.nodes.keys().filter(is_old));
    ensure!(
        old.is_empty(),
        "nothing was changed: release 0.5 can delete a live worker's variable after an override, and \
         it runs on {}. Restart each such node on its own folder with this release, and repeat this \
         command. If you cannot upgrade, give the order with the `tessel` of 0.5, and restart the workers",
        listed("node", old)
    );
    Ok(())
}

fn waits_for_node(replica: &ReplicaStatus, node: NodeId) -> bool {
    matches!(&replica.role, Role::Waiting(on) if on.contains(&node))
}

/// All that is known of a process, for an operator who has to find it.
fn describe(node: NodeId, process: &Predecessor) -> String {
    let Predecessor { id, address, machine, pid, started_us } = process;
    let mut words = format!("process {id} was node {node} at {}", one_line(address));
    words += &match machine {
        Some(machine) => format!(", on machine {}", one_line(machine)),
        None => ", on whichever machine had that address before".into(),
    };
    words.extend(pid.map(|pid| format!(", with pid {pid}")));
    let seconds = started_us.map(|us| (us / 1_000_000) as i64);
    if let Some(Ok(time)) = seconds.map(time::UtcDateTime::from_unix_timestamp) {
        let (date, (hour, minute, second)) = (time.date(), time.as_hms());
        words += &format!(", started {date} {hour:02}:{minute:02}:{second:02} UTC");
    }
    words
}
