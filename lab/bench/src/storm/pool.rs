//! All of the storm's workers, as the controller sees them.
//!
//! ```text
//! one machine   controller, with one process of tasks
//! a fleet       controller ─┬─ machine ─ process (a process) ...
//!                          └─ TCP ─ machine (each other place) ─ process ...
//! ```
//!
//! Each machine keeps its wake logs by its own clock. The controller compares clocks whenever the
//! run is quiet. At the end it corrects each time by the nearest comparison.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use tessel::NodeId;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::machine::{Machine, Request};
use super::options::Options;
use super::process::{Assignment, Order, Process, Response};
use crate::clock::{Micros, Offset, Trip, in_ms, now};
use crate::options::Common;
use crate::pool::meeting::Hello;
use crate::pool::{meeting, receive_reply, send};
use crate::report::Report;
use crate::testbed::{Endpoint, Testbed, median};

/// This is longer than a process waits for its workers, so that the process reports the failure
/// first.
const SILENCE: Duration = Duration::from_secs(120);
const TRIPS: usize = 20;

pub struct Pool {
    own: Own,
    others: Vec<Place>,
}

enum Own {
    Tasks(Process),
    Processes(Machine),
}

struct Place {
    number: usize,
    link: TcpStream,
    /// The node that this machine can kill and restart.
    controls: Option<NodeId>,
    clock: Comparisons,
}

/// Clock comparisons, each with its time on the other machine's clock.
#[derive(Default)]
struct Comparisons(Vec<(Micros, Trip)>);

impl Pool {
    pub async fn park(board: String, testbed: &Testbed, options: &Options) -> Result<Self> {
        let Options { commit, ref common, .. } = *options;
        if common.machines == 1 {
            let endpoints = testbed.hosts.iter().map(|host| host.home.clone());
            let workers = (0..common.workers).zip(endpoints.cycle()).collect();
            let process = Process::fill(Assignment { board, commit, workers }).await?;
            return Ok(Self { own: Own::Tasks(process), others: Vec::new() });
        }
        let own_endpoints = meeting::endpoints_at(&common.address).await?;
        let (mut endpoints, mut others) = (BTreeMap::from([(0, own_endpoints)]), Vec::new());
        let admit = |hello: Hello, link| {
            let (controls, clock) =
                (hello.endpoints.last().map(|endpoint| endpoint.node), Default::default());
            others.push(Place { number: hello.place, link, controls, clock });
            endpoints.insert(hello.place, hello.endpoints);
        };
        meeting::gather(common, &testbed.tessel, admit).await?;

        let assignment = |place| Assignment {
            board: board.clone(),
            commit,
            workers: deal(common, &endpoints, place),
        };
        let fill = async |place: &mut Place| {
            let can_kill: bool = place.ask(Request::Fill(assignment(place.number))).await?;
            place.controls.take_if(|_| !can_kill);
            Ok(())
        };
        let mut machine = Machine::default();
        tokio::try_join!(
            try_join_all(others.iter_mut().map(fill)),
            machine.fill(assignment(0), common)
        )?;
        Ok(Self { own: Own::Processes(machine), others })
    }

    /// Sends an order, and returns once every machine has carried it out.
    pub async fn obey(&mut self, order: Order) -> Result<Response> {
        let own = async {
            match &mut self.own {
                Own::Tasks(process) => process.obey(&order).await,
                Own::Processes(machine) => machine.obey(&order).await,
            }
        };
        let obey = async |place: &mut Place| {
            let mut response: Response = place.ask(Request::Obey(order.clone())).await?;
            response.wake_log.move_times(|time| place.clock.correct(time));
            Ok(response)
        };
        let (others, mut response) =
            tokio::try_join!(try_join_all(self.others.iter_mut().map(obey)), own)?;
        others.into_iter().for_each(|other| response.merge(other));
        Ok(response)
    }

    pub async fn compare_clocks(&mut self) -> Result<()> {
        try_join_all(self.others.iter_mut().map(Place::compare_clock)).await.map(drop)
    }

    pub fn controls(&self, node: NodeId) -> bool {
        self.others.iter().any(|place| place.controls == Some(node))
    }

    /// Has the machine that [controls](Self::controls) `node` kill it or restart it.
    pub async fn command(&mut self, node: NodeId, request: Request) -> Result<()> {
        let place = self.others.iter_mut().find(|place| place.controls == Some(node));
        place.with_context(|| format!("no machine controls node {node}"))?.ask(request).await
    }

    pub fn report(&self, report: &mut Report) {
        let clocks = || self.others.iter().map(|place| &place.clock);
        if !self.others.is_empty() {
            let trips = clocks().flat_map(|clock| clock.0.iter().map(|(_, trip)| trip.took));
            report.set("round_trip_ms", in_ms(median(trips.collect())));
        }
        report.set("clock_error_ms", in_ms(clocks().map(Comparisons::error).max().unwrap_or(0)));
    }
}

/// The workers of `place`. Workers are assigned in rotation to all places' `endpoints`.
fn deal(
    common: &Common,
    endpoints: &BTreeMap<usize, Vec<Endpoint>>,
    place: usize,
) -> Vec<(u32, Endpoint)> {
    let all = endpoints
        .iter()
        .flat_map(|(at, endpoints)| endpoints.iter().map(move |endpoint| (*at, endpoint)));
    let dealt = (0..common.workers).zip(all.cycle()).filter(|(_, (at, _))| *at == place);
    dealt.map(|(worker, (_, endpoint))| (worker, endpoint.clone())).collect()
}

impl Place {
    async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T> {
        let asked = async {
            send(&mut self.link, &request).await?;
            timeout(SILENCE, receive_reply(&mut self.link)).await?
        };
        asked.await.with_context(|| format!("place {}", self.number))
    }

    async fn compare_clock(&mut self) -> Result<()> {
        let (mut offset, mut theirs) = (Offset::default(), 0);
        for _ in 0..TRIPS {
            let sent = now();
            theirs = self.ask(Request::Time).await?;
            offset.add(sent, theirs, now());
        }
        self.clock.0.push((theirs, offset.best()));
        Ok(())
    }
}

impl Comparisons {
    /// Converts a time from the other clock to this one.
    fn correct(&self, time: Micros) -> Micros {
        let nearest = self.0.iter().min_by_key(|(at, _)| at.abs_diff(time));
        time - nearest.map_or(0, |(_, trip)| trip.ahead)
    }

    /// The largest possible error in a wait. Each of its two ends can be wrong by half a round
    /// trip, plus the drift between two comparisons.
    fn error(&self) -> Micros {
        let between =
            |[(_, a), (_, b)]: &[(_, Trip); 2]| a.took.max(b.took) + (a.ahead - b.ahead).abs();
        self.0.array_windows().map(between).max().unwrap_or(0)
    }
}

#[test]
fn a_time_is_corrected_by_the_nearest_comparison_and_drift_counts_as_error() {
    let trips = [(1_000, Trip { took: 4, ahead: 500 }), (2_000, Trip { took: 6, ahead: 510 })];
    let clock = Comparisons(trips.into());
    assert_eq!([0, 1_400, 1_600].map(|time| clock.correct(time)), [-500, 900, 1_090]);
    assert_eq!(clock.error(), 16);
}
