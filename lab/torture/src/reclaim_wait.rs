//! Asks the hosts, as an operator would, whether links have been reclaimed. Asking holds no
//! reference.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tessel::Id;
use tessel_launch::{Cluster, Probe};
use tessel_wire::VarId;
use tessel_wire::reclaim::Residence;

use crate::clock::{HEALED_TIMEOUT, Nanos, now};

const ASKED_AT_ONCE: usize = 1_000;

/// A wait for links to be reclaimed.
#[derive(Clone, Debug)]
pub struct ReclaimWait {
    pub goal: Goal,
    /// The wait, up to the last poll that found a link left.
    pub span: Range<Nanos>,
    /// How many were asked about, and how many had been deleted before the wait began.
    pub links: usize,
    pub deleted_before: usize,
    /// The links that still existed when the wait gave up.
    pub left: Vec<VarId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The links are dormant or deleted, which is all that is promised while some process is
    /// silent.
    OutOfMemory,
    Deleted,
}

impl ReclaimWait {
    pub fn run(cluster: &Cluster, links: &[&str], goal: Goal) -> Result<Self> {
        let left =
            links.iter().map(|id| Ok(id.parse::<Id>()?.variable())).collect::<Result<_>>()?;
        let start = now();
        let mut reclaim_wait =
            Self { goal, span: start..start, links: links.len(), deleted_before: 0, left };
        for look in 0.. {
            let (at, found) = (now(), residences(cluster, &reclaim_wait.left)?);
            if look == 0 {
                reclaim_wait.deleted_before =
                    found.values().filter(|it| **it == Residence::Gone).count();
            }
            reclaim_wait.left.retain(|var| match found.get(var) {
                Some(Residence::Gone) => false,
                Some(Residence::Dormant) => goal == Goal::Deleted,
                Some(Residence::Live) | None => true,
            });
            if reclaim_wait.left.is_empty() || Duration::from_nanos(at - start) > HEALED_TIMEOUT {
                break;
            }
            reclaim_wait.span.end = at;
            thread::sleep(Duration::from_millis(50));
        }
        Ok(reclaim_wait)
    }
}

/// Where each of `vars` is kept. Variables whose leaders did not answer are left out.
fn residences(cluster: &Cluster, vars: &[VarId]) -> Result<BTreeMap<VarId, Residence>> {
    let (map, mut found) = (cluster.survey()?.map, BTreeMap::new());
    for (&node, member) in &map.members {
        let probe =
            Probe { address: &member.address, cluster: map.cluster, node, timeout: HEALED_TIMEOUT };
        for vars in vars.chunks(ASKED_AT_ONCE) {
            let answers = vars.iter().zip(probe.residences(vars).unwrap_or_default());
            found.extend(answers.filter_map(|(&var, residence)| Some((var, residence?))));
        }
    }
    Ok(found)
}
