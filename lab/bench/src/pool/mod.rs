//! The workers of a run, wherever they are, as the controller sees them.
//!
//! ```text
//! controller (place 0) ─┬─ socket pair ─ worker process ...
//!                      └─ TCP ─ relay (each other place) ─ socket pair ─ worker process ...
//! ```
//!
//! The controller sends [`Order`]s and receives [`Record`]s. A process exits when its link closes,
//! so none outlives the controller, however the controller ends.

mod bare_commit;
pub mod child;
mod fork;
mod link;
mod local;
pub mod meeting;
mod monitor;
mod relay;

use anyhow::{Context, Result};
use tokio::sync::mpsc;

pub use self::fork::{WORKER_VARIABLE, fork_each};
pub use self::link::{receive, receive_reply, reply, send};
use self::local::LocalPool;
pub use self::local::raise_file_limit;
use self::relay::Places;
pub use self::relay::{relay, relay_period};
use crate::clock::{Micros, now};
use crate::options::Common;
use crate::plan::{Configuration, EncodedWork, Order, Plan};
use crate::record::{Record, WAITING_BATCHES};
use crate::report::{Event, Observer};
use crate::testbed::{Endpoint, Testbed};

pub struct Pool {
    pub configuration: Configuration,
    /// How long each bare commit took before the workers started. There are none on one machine.
    pub bare_commits: Vec<Micros>,
    /// When the first worker was started.
    pub began: Micros,
    local_pool: LocalPool,
    places: Places,
    /// The machine of each endpoint in the configuration.
    endpoint_places: Vec<usize>,
    records: mpsc::Receiver<Vec<Record>>,
    sender: mpsc::WeakSender<Vec<Record>>,
}

impl Pool {
    /// Starts the workers on every machine. Each will record that it is [`Record::Ready`].
    pub async fn start(
        common: &Common,
        testbed: &Testbed,
        work: EncodedWork,
        observer: Observer<'_>,
    ) -> Result<Self> {
        let (sender, mut records) = mpsc::channel(WAITING_BATCHES);
        let (mut places, mut bare_commits) = (Places::default(), Vec::new());
        let mut own: Vec<_> = testbed.hosts.iter().map(|host| host.home.clone()).collect();
        if common.machines > 1 {
            observer(Event::Stage(format!("waiting for {} more machines", common.machines - 1)));
            let seats = if common.controller_apart { &[][..] } else { &common.address };
            own = meeting::endpoints_at(seats).await?;
            places = Places::gather(common, &testbed.tessel, &sender).await?;
            observer(Event::Stage("timing bare commits on the idle machines".into()));
            match places.time_bare_commits(common, &mut records).await? {
                Ok(times) => bare_commits = times,
                Err(why) => observer(Event::Stage(format!("bare commits were not timed: {why}"))),
            }
        }
        let home = |endpoint: &Endpoint| {
            let found = testbed.hosts.iter().position(|host| host.home.node == endpoint.node);
            Ok(found.with_context(|| format!("{} is no permanent node", endpoint.address))? as _)
        };
        let homes = match common.machines {
            1 => (0..).take(own.len()).collect(),
            _ => own.iter().chain(places.endpoints()).map(home).collect::<Result<_>>()?,
        };
        let (workers, bystanders) = (common.workers, work.bystanders);
        let configuration = Configuration { workers, bystanders, homes };
        let plan = Plan { work, seed: testbed.seed, configuration };

        observer(Event::Stage(format!("starting {} workers", common.workers)));
        let began = now();
        places.assign(&plan, own.len()).await?;
        let local_pool =
            LocalPool::start(common, &plan, &own, 0, testbed.layout.as_ref(), &sender).await?;
        let (configuration, sender) = (plan.configuration, sender.downgrade());
        let endpoint_places = own.iter().map(|_| 0).chain(places.of_each_endpoint()).collect();
        Ok(Self {
            configuration,
            bare_commits,
            began,
            local_pool,
            places,
            endpoint_places,
            records,
            sender,
        })
    }

    /// Sends each host's workers to the node at its place in `seats`.
    pub async fn reseat(&mut self, seats: Vec<Endpoint>) -> Result<()> {
        self.local_pool.monitor(&seats, &self.sender.upgrade().context("every worker has gone")?);
        self.order(&Order::Follow(seats)).await
    }

    pub async fn order(&mut self, order: &Order) -> Result<()> {
        self.places.order(order).await?;
        self.local_pool.order(order).await
    }

    pub fn place_of(&self, worker: u32) -> usize {
        self.endpoint_places.get(self.configuration.endpoint_of(worker)).copied().unwrap_or(0)
    }

    /// Has every machine make bare commits for `seconds` from `start` on. Returns how many will report.
    pub async fn time_bare_commits(&self, start: Micros, seconds: u32) -> Result<usize> {
        let sender = self.sender.upgrade().context("every worker has gone")?;
        self.places.repeat_bare_commits(start - now(), seconds, &sender).await
    }

    /// The next batch of records. Cancel safe.
    pub async fn records(&mut self) -> Result<Vec<Record>> {
        self.records.recv().await.context("every worker has gone")
    }
}
