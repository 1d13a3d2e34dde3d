//! Changing the number of nodes in mid-run, and measuring how the load follows.
//!
//! The run only starts nodes, or removes them as an operator would. The cluster decides which hosts move.
//! Workers connect to whichever node leads their host.

use std::ops::Range;
use std::process::Command;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use tessel::{ClusterMap, NodeId};
use tokio::task::JoinSet;

use crate::clock::{Micros, SECOND, in_ms, now, until};
use crate::harness::Tally;
use crate::report::{Check, Report, rounded};
use crate::testbed::{Endpoint, Testbed, hosts_of};

/// A worker that is told to move has done so after this long.
const RESEATING: Micros = 4 * SECOND;

/// The cluster is to have this many nodes from one second of the measured time on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Resize {
    /// The seconds before the change.
    pub at: u32,
    /// How many nodes there are to be.
    pub nodes: usize,
}

impl FromStr for Resize {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (at, nodes) = text.split_once(',').context("give AT,NODES, such as 10,9")?;
        let resize = Self { at: at.parse()?, nodes: nodes.parse()? };
        ensure!(resize.at > 0, "AT must be at least 1, to measure the rate before");
        ensure!(resize.nodes >= 3, "NODES must be at least 3, for each host's replicas");
        Ok(resize)
    }
}

/// The changes of size that a run has made so far.
#[derive(Default)]
pub struct Growth {
    changes: Vec<Change>,
    seats: Vec<Endpoint>,
    removals: JoinSet<Result<()>>,
}

struct Change {
    resize: Resize,
    /// The epoch of the map, and when it was first seen, if it has the right nodes and no moves.
    at_rest: Option<(u64, Micros)>,
}

impl Growth {
    /// Starts or removes nodes, and does not wait for them.
    pub async fn resize(&mut self, resize: Resize, testbed: &mut Testbed) -> Result<()> {
        let members = Vec::from_iter(testbed.tessel.map().await?.members.keys().copied());
        (members.len()..resize.nodes).try_for_each(|_| testbed.add_node())?;
        let leavers = Vec::from_iter(members.into_iter().skip(resize.nodes));
        let address = testbed.addresses().join(",");
        self.removals.spawn_blocking(move || retire(&leavers, &address));
        self.changes.push(Change { resize, at_rest: None });
        Ok(())
    }

    pub fn has_begun(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Notes how far the cluster has got. Returns each host's node, if any of them is new.
    pub fn follow(&mut self, map: &ClusterMap) -> Result<Option<Vec<Endpoint>>> {
        self.removals.try_join_next().transpose()?.transpose()?;
        let Some(Change { resize, at_rest }) = self.changes.last_mut() else { return Ok(None) };
        let since = at_rest.filter(|&(epoch, _)| epoch == map.epoch).unwrap_or((map.epoch, now()));
        *at_rest = (map.members.len() == resize.nodes && map.moves.is_empty()).then_some(since);
        let seats = Vec::from_iter(hosts_of(map).into_iter().map(|host| host.home));
        Ok((std::mem::replace(&mut self.seats, seats.clone()) != seats).then_some(seats))
    }

    /// The figures of a second change have `_2` after their names, and so on.
    pub fn report(&self, tally: &Tally, report: &mut Report) {
        let (start, seconds) = (tally.window.start, report.timeline.len());
        let (mut steady_from, mut unfinished) = (0, Vec::new());
        for (nth, Change { resize, at_rest }) in self.changes.iter().enumerate() {
            let (began, rested) = (resize.at as usize, at_rest.map(|(_, since)| since - start));
            let next = self.changes.get(nth + 1).map_or(seconds, |it| it.resize.at as usize);
            let moved =
                rested.map_or(next, |at| next.min(((at + RESEATING) / SECOND) as usize + 1));
            let took = rested.map(|at| rounded(in_ms(at) / 1_000.0 - f64::from(resize.at)));
            let suffix = if nth == 0 { String::new() } else { format!("_{}", nth + 1) };
            for (name, figure) in [
                ("tps_before", tps(tally, steady_from..began)),
                ("tps_after", tps(tally, moved..next)),
                ("balanced_after_s", took),
                ("moving_p99_ms", Some(tally.p99_of_seconds_ms(began..moved))),
            ] {
                report.set(&format!("{name}{suffix}"), figure);
            }
            steady_from = moved;
            if took.is_none() {
                unfinished
                    .push(format!("the change to {} nodes was still under way", resize.nodes));
            }
        }
        if !self.changes.is_empty() {
            report.checks.push(Check::none_of("the cluster settled at each new size", unfinished));
        }
    }
}

fn tps(tally: &Tally, seconds: Range<usize>) -> Option<f64> {
    let commits: u64 = seconds.clone().map(|second| tally.second(second).tps).sum();
    (!seconds.is_empty()).then(|| rounded(commits as f64 / seconds.len() as f64))
}

/// Drains these nodes, gives their workers time to leave, and then removes them.
fn retire(nodes: &[NodeId], address: &str) -> Result<()> {
    let order = |words: &[&str]| {
        nodes.iter().try_for_each(|node| {
            let mut command = Command::new(tessel_launch::server_program()?);
            let done =
                command.args(words).args([&node.to_string(), "--address", address]).output()?;
            ensure!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr).trim());
            Ok(())
        })
    };
    order(&["drain", "--no-wait"])?;
    order(&["drain"])?;
    if !nodes.is_empty() {
        std::thread::sleep(until(now() + RESEATING));
    }
    order(&["remove", "--no-wait"])
}

#[test]
fn a_change_of_size_that_never_ends_fails_the_run() {
    for at_rest in [Some((2, 3 * SECOND)), None] {
        let changes = vec![Change { resize: "1,9".parse().unwrap(), at_rest }];
        let (tally, mut report) = (Tally::new(0..20 * SECOND, 1), Report::default());
        report.timeline = tally.timeline();
        Growth { changes, ..Growth::default() }.report(&tally, &mut report);
        assert_eq!(report.checks[0].ok(), at_rest.is_some());
        assert_eq!(report.figure("balanced_after_s"), at_rest.map(|_| 2.0));
    }
}
