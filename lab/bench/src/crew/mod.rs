//! The workers of a run, wherever they are, as the conductor sees them.
//!
//! ```text
//! conductor (place 0) ─┬─ socket pair ─ worker process ...
//!                      └─ TCP ─ relay (each other place) ─ socket pair ─ worker process ...
//! ```
//!
//! [`Order`]s go down and [`Record`]s come up. A process exits when its link closes, so none
//! outlives the conductor, however that ends.

mod bare_commit;
mod brood;
pub mod child;
mod link;
pub mod meeting;
mod monitor;
mod relay;
mod team;

use std::ops::Range;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

pub use self::brood::fork_each;
pub use self::link::{receive, receive_reply, reply, send};
use self::relay::Places;
pub use self::relay::{relay, relay_period};
use self::team::Team;
pub use self::team::raise_file_limit;
use crate::burst::Burst;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::record::{HostIndex, Record};
use crate::site::{Seat, Site};
use crate::worker::Work;
use crate::{Common, Event, Observer};

/// Batches of records that may wait for their reader. Beyond that, they wait in the workers.
const WAITING_BATCHES: usize = 4096;

type Post = mpsc::Sender<Vec<Record>>;

/// What every worker is told first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub work: Work,
    pub seed: u64,
    pub configuration: Configuration,
}

/// Who sits where. Workers are dealt to the seats in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Configuration {
    pub workers: u32,
    /// They are numbered after the workers. The first sits with the first worker, and so on.
    pub bystanders: u32,
    /// For each seat, the host that its node is the home of.
    pub homes: Vec<HostIndex>,
}

/// A worker process's part in the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workers: Vec<(u32, Seat)>,
    pub cores: Option<Vec<usize>>,
    pub manner: Manner,
    /// What the open calls of each of these workers may take.
    pub backlog_bytes: u64,
    /// How many serials were used by the workers that this process replaces.
    pub used_serials: u32,
}

/// How far a worker process gives way to others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Manner {
    Nice,
    /// As with `nice -n 19 chrt --batch`: when it wakes, it lets whoever has its core finish.
    InTurn,
    /// As with `chrt --idle`: a node that wakes takes its core as if that were free.
    Idle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Run(Round),
    /// Give up every open call, learn its outcome, and report.
    Stop,
}

/// A stretch of load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub number: u32,
    /// The load lasts this long, warm-up included.
    pub span: Range<Micros>,
    /// Calls a second from all workers together. Without one, the loop is closed.
    pub rate: Option<f64>,
    /// Counted from the start of `span`.
    pub burst: Option<Burst>,
    /// Whether a long transaction starts each second.
    pub with_long: bool,
}

impl Configuration {
    /// The workers and the bystanders together.
    pub fn clients(&self) -> u32 {
        self.workers + self.bystanders
    }

    pub fn seat_of(&self, client: u32) -> usize {
        (client % self.workers) as usize % self.homes.len()
    }

    pub fn home_of(&self, worker: u32) -> HostIndex {
        self.homes[self.seat_of(worker)]
    }

    /// How many workers were dealt to the same seat before this one.
    pub fn rank_of(&self, worker: u32) -> usize {
        worker as usize / self.homes.len()
    }

    /// How often a worker sends its records: the more workers, the less they may disturb the run.
    pub fn report_period(&self) -> Micros {
        (Micros::from(self.workers) * MILLISECOND).clamp(SECOND / 10, SECOND)
    }
}

pub struct Crew {
    pub configuration: Configuration,
    /// How long each bare commit took before the workers started. There are none on one machine.
    pub bare_commits: Vec<Micros>,
    team: Team,
    places: Places,
    records: mpsc::Receiver<Vec<Record>>,
}

impl Crew {
    /// Starts the workers on every machine. Each will record that it is [`Record::Ready`].
    pub async fn hire(
        common: &Common,
        site: &Site,
        work: Work,
        observer: Observer<'_>,
    ) -> Result<Self> {
        let (post, mut records) = mpsc::channel(WAITING_BATCHES);
        let (mut places, mut bare_commits) = (Places::default(), Vec::new());
        let mut own: Vec<_> = site.hosts.iter().map(|host| host.home.clone()).collect();
        if common.machines > 1 {
            observer(Event::Stage(format!("waiting for {} more machines", common.machines - 1)));
            own = meeting::seats_at(&common.address).await?;
            places = Places::gather(common, &site.tessel, &post).await?;
            observer(Event::Stage("timing bare commits on the idle machines".into()));
            match places.time_bare_commits(common, &mut records).await? {
                Ok(times) => bare_commits = times,
                Err(why) => observer(Event::Stage(format!("bare commits were not timed: {why}"))),
            }
        }
        let home = |seat: &Seat| {
            let found = site.hosts.iter().position(|host| host.home.node == seat.node);
            Ok(found.with_context(|| format!("{} is no permanent node", seat.address))? as _)
        };
        let homes = own.iter().chain(places.seats()).map(home).collect::<Result<_>>()?;
        let (workers, bystanders) = (common.workers, work.bystanders());
        let configuration = Configuration { workers, bystanders, homes };
        let plan = Plan { work, seed: site.seed, configuration };

        observer(Event::Stage(format!("starting {} workers", common.workers)));
        places.assign(&plan, own.len()).await?;
        let team = Team::start(common, &plan, &own, 0, site.layout.as_ref(), &post).await?;
        Ok(Self { configuration: plan.configuration, bare_commits, team, places, records })
    }

    pub async fn order(&mut self, order: &Order) -> Result<()> {
        self.places.order(order).await?;
        self.team.order(order).await
    }

    pub fn place_of(&self, worker: u32) -> usize {
        // Place 0's seats come first, and then each other's in turn.
        let from_end = self.configuration.homes.len() - 1 - self.configuration.seat_of(worker);
        self.places.of_each_seat().nth_back(from_end).unwrap_or(0)
    }

    /// The next batch of records. Cancel safe.
    pub async fn records(&mut self) -> Result<Vec<Record>> {
        self.records.recv().await.context("every worker has gone")
    }
}
