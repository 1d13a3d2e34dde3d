//! Asks the hosts, as an operator would, whether links have been reclaimed. Asking holds no
//! reference.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tessel::Id;
use tessel_launch::{Cluster, Probe};
use tessel_wire::reclaim::Residence;
use tessel_wire::{ClusterMap, VarId};

use crate::clock::{HEALED_TIMEOUT, Nanos, now};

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
            let (at, map) = (now(), cluster.survey()?.map);
            let found = residences(&map, &reclaim_wait.left, HEALED_TIMEOUT);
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
pub fn residences(
    map: &ClusterMap,
    vars: &[VarId],
    timeout: Duration,
) -> BTreeMap<VarId, Residence> {
    let ask = |probe: Probe| {
        let answers = vars.iter().zip(probe.residences(vars).unwrap_or_default());
        answers.filter_map(|(&var, residence)| Some((var, residence?))).collect::<Vec<_>>()
    };
    thread::scope(|scope| {
        let asking = map.members.iter().map(|(&node, member)| {
            let probe = Probe { address: &member.address, cluster: map.cluster, node, timeout };
            scope.spawn(move || ask(probe))
        });
        let asking: Vec<_> = asking.collect();
        asking.into_iter().flat_map(|node| node.join().expect("it does not panic")).collect()
    })
}
