//! All of the storm's workers, as the conductor sees them.
//!
//! ```text
//! one machine   conductor, with one room of tasks
//! a fleet       conductor ─┬─ house ─ room (a process) ...
//!                          └─ TCP ─ house (each other place) ─ room ...
//! ```
//!
//! Each machine keeps its diaries by its own clock. The conductor compares clocks at every lull, and
//! at the end moves each time by the comparison that is nearest to it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use tessel::NodeId;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::house::{House, Request};
use super::options::Options;
use super::room::{Guests, News, Room, Wish};
use crate::clock::{Micros, Offset, Trip, in_ms, now};
use crate::crew::meeting::Hello;
use crate::crew::{meeting, receive_reply, send};
use crate::options::Common;
use crate::report::Report;
use crate::site::{Seat, Site, median};

/// Longer than a room waits for its workers, so that it is the room that says what went wrong.
const SILENCE: Duration = Duration::from_secs(120);
const TRIPS: usize = 20;

pub struct Crowd {
    own: Own,
    others: Vec<Place>,
}

enum Own {
    Tasks(Room),
    Processes(House),
}

struct Place {
    number: usize,
    link: TcpStream,
    /// The node that it can kill and restart.
    controls: Option<NodeId>,
    clock: Comparisons,
}

/// Each with when it was made, by the other clock.
#[derive(Default)]
struct Comparisons(Vec<(Micros, Trip)>);

impl Crowd {
    pub async fn park(board: String, site: &Site, options: &Options) -> Result<Self> {
        let Options { commit, ref common, .. } = *options;
        if common.machines == 1 {
            let seats = site.hosts.iter().map(|host| host.home.clone());
            let workers = (0..common.workers).zip(seats.cycle()).collect();
            let room = Room::fill(Guests { board, commit, workers }).await?;
            return Ok(Self { own: Own::Tasks(room), others: Vec::new() });
        }
        let own_seats = meeting::seats_at(&common.address).await?;
        let (mut seats, mut others) = (BTreeMap::from([(0, own_seats)]), Vec::new());
        let admit = |hello: Hello, link| {
            let (controls, clock) = (hello.seats.last().map(|seat| seat.node), Default::default());
            others.push(Place { number: hello.place, link, controls, clock });
            seats.insert(hello.place, hello.seats);
        };
        meeting::gather(common, &site.tessel, admit).await?;

        let guests =
            |place| Guests { board: board.clone(), commit, workers: deal(common, &seats, place) };
        let fill = async |place: &mut Place| {
            let can_kill: bool = place.ask(Request::Fill(guests(place.number))).await?;
            place.controls.take_if(|_| !can_kill);
            Ok(())
        };
        let mut house = House::default();
        tokio::try_join!(try_join_all(others.iter_mut().map(fill)), house.fill(guests(0), common))?;
        Ok(Self { own: Own::Processes(house), others })
    }

    /// Returns once it is so on every machine.
    pub async fn grant(&mut self, wish: Wish) -> Result<News> {
        let own = async {
            match &mut self.own {
                Own::Tasks(room) => room.grant(&wish).await,
                Own::Processes(house) => house.grant(&wish).await,
            }
        };
        let grant = async |place: &mut Place| {
            let mut news: News = place.ask(Request::Grant(wish.clone())).await?;
            news.diary.move_times(|time| place.clock.correct(time));
            Ok(news)
        };
        let (others, mut news) =
            tokio::try_join!(try_join_all(self.others.iter_mut().map(grant)), own)?;
        others.into_iter().for_each(|other| news.merge(other));
        Ok(news)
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

/// The workers of `place`. All are dealt in turn to every place's `seats`.
fn deal(common: &Common, seats: &BTreeMap<usize, Vec<Seat>>, place: usize) -> Vec<(u32, Seat)> {
    let all = seats.iter().flat_map(|(at, seats)| seats.iter().map(move |seat| (*at, seat)));
    let dealt = (0..common.workers).zip(all.cycle()).filter(|(_, (at, _))| *at == place);
    dealt.map(|(worker, (_, seat))| (worker, seat.clone())).collect()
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
    /// From the other clock to this one.
    fn correct(&self, time: Micros) -> Micros {
        let nearest = self.0.iter().min_by_key(|(at, _)| at.abs_diff(time));
        time - nearest.map_or(0, |(_, trip)| trip.ahead)
    }

    /// Twice the most by which a corrected time can be wrong, since a wait has two ends: a round
    /// trip, and what the clocks drifted from one comparison to the next.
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
