//! Waits for hosts to log out a node that was declared gone. Until they have, a restart waits for that node.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use tessel_launch::Survey;
use tessel_wire::{HostId, NodeId};

use crate::client::Client;
use crate::output::note;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A host cannot log a node out while another of its replicas is unwell.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn watch(client: &Client, gone: NodeId) {
    let deadline = Instant::now() + PATIENCE;
    let until = |is_done: &dyn Fn(&Survey, HostId) -> bool| {
        while Instant::now() < deadline {
            thread::sleep(LOOK_EVERY);
            let all_done = |it: &Survey| it.map.replicas_on(gone).all(|host| is_done(it, host));
            if let Some(survey) = client.survey().ok().filter(all_done) {
                return Some(survey);
            }
        }
        None
    };
    let mut last = until(&|survey, host| survey.voters(host).is_none_or(|it| !it.contains(&gone)));
    // A leader logs the new voters twice, and proposes the second entry once it has applied the first.
    for _ in 0..2 {
        last = last.and_then(|earlier| {
            let ends = ends_of_logs(&earlier);
            until(&|survey, host| ends.get(&host).is_none_or(|&end| has_applied(survey, host, end)))
        });
    }
    if last.is_none() {
        note(format!(
            "Some host still counts node {gone}, so a node that restarts now may wait for it. \
             See `tessel status`."
        ));
    }
}

fn ends_of_logs(survey: &Survey) -> BTreeMap<HostId, u64> {
    let end = |&host| Some((host, survey.elected(host)?.1.replica.last_index));
    survey.map.hosts.keys().filter_map(end).collect()
}

fn has_applied(survey: &Survey, host: HostId, index: u64) -> bool {
    let mut voters = survey.replicas(host).filter(|&(node, _)| survey.takes_part(host, node));
    voters.all(|(_, hosted)| hosted.replica.applied_index >= index)
}
