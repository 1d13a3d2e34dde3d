//! The run's own client, process 0. It creates the variables before the load, and reads them all
//! afterwards.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tessel::{Attempt, Tessel};
use tessel_wire::limits;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::clock::{HEALED_TIMEOUT, now};
use crate::dock::DockCall;
use crate::findings::{Promise, Violation};
use crate::journal::{Job, Journal, Step};
use crate::record::FinalRead;
use crate::retry::persist;
use crate::timer_group::TimerCall;
use crate::worker::Client;
use crate::worker::orders::Worker;
use crate::world::{CONTAINERS, TRIGGERS_PER_HOST, World};

pub struct Controller<'a> {
    runtime: &'a Runtime,
    client: Client,
    /// The arguments with which workers are started.
    pub orders: Worker,
}

impl<'a> Controller<'a> {
    /// Makes a world for `seconds` of load by `workers`, and by those that replace them.
    pub fn begin(
        runtime: &'a Runtime,
        addresses: &[String],
        run: &Path,
        seed: u64,
        seconds: u64,
        workers: usize,
    ) -> Result<Self> {
        let name = format!("torture/{:016x}", rand::random::<u64>());
        // A run may overrun. The last lists then take all the later appends.
        let (seconds, processes) = (2 * seconds + 10, workers + 2 * seconds as usize + 20);
        let (tessel, world) = runtime.block_on(async {
            let tessel = Tessel::connect(addresses).await?;
            let hosts = tessel.hosts().await?;
            let create = async |tx: &tessel::Tx| {
                let world = World::create(tx, &name, &hosts, now(), seconds, processes).await?;
                tx.register(&name, &tx.var(world.clone())?).await?;
                Ok(world)
            };
            let world = persist(async || tessel.atomically(create).await).await?;
            anyhow::Ok((tessel, world))
        })?;
        let client = Client::new(tessel, world, Journal::create(run, 0)?, 0);
        let orders =
            Worker { run: run.into(), world: name, addresses: String::new(), process: 0, seed };
        Ok(Self { runtime, client, orders })
    }

    /// Raises every trigger of the host at this place.
    pub fn raise(&self, place: usize) {
        let triggers = (place * TRIGGERS_PER_HOST..(place + 1) * TRIGGERS_PER_HOST).collect();
        let stop = async { sleep(Duration::from_secs(2)).await };
        self.runtime.block_on(self.client.call(0, &Job::Raise { triggers }, stop));
    }

    /// Commits `count` transactions of the largest size at once, and reads each back. Each writes its
    /// values on the host at this place, and counts itself on the next host.
    pub fn commit_largest(&self, place: usize, count: usize) -> Result<(), Violation> {
        let commits = try_join_all((0..count).map(|nth| self.write_and_read_largest(place, nth)));
        let (promise, what) =
            match self.runtime.block_on(async { timeout(HEALED_TIMEOUT, commits).await }) {
                Ok(Ok(whole)) if !whole.contains(&false) => return Ok(()),
                Ok(Ok(_)) => (Promise::P1, "did not read back as it was written".to_owned()),
                Ok(Err(error)) => (Promise::P6, format!("failed: {error}")),
                Err(_) => (Promise::P6, "did not end".to_owned()),
            };
        Err(Violation::new(promise, format!("a transaction of the largest size {what}")))
    }

    async fn write_and_read_largest(&self, place: usize, nth: usize) -> tessel::Result<bool> {
        const VALUES: usize = limits::TRANSACTION_BYTES / limits::VALUE_BYTES;
        let Client { tessel, world, .. } = &self.client;
        let host = |place: usize| world.hosts[place % world.hosts.len()];
        // Each leaves a little room for its encoding, and for the rest of the request.
        let value = |at| format!("{nth:2}{at:2}").repeat(limits::VALUE_BYTES / 4 - 32);
        let write = async |tx: &tessel::Tx| {
            let vars = (0..VALUES).map(|at| tx.on(host(place)).var(value(at)));
            Ok((vars.collect::<Attempt<Vec<_>>>()?, tx.on(host(place + 1)).counter(1)?))
        };
        let (vars, counter) = persist(async || tessel.atomically(write).await).await?;
        let mut is_whole = true;
        for (at, var) in vars.iter().enumerate() {
            let read = async |tx: &tessel::Tx| Ok((var.read(tx).await?, counter.get(tx).await?));
            is_whole &= persist(async || tessel.atomically(read).await).await? == (value(at), 1);
        }
        Ok(is_whole)
    }

    /// Resolves every doubt once more, and reads everything that `processes` processes wrote.
    pub fn close(&self, doubts: &[String], processes: usize) -> Result<FinalRead> {
        let close = async { timeout(5 * HEALED_TIMEOUT, self.read_all(doubts, processes)).await };
        self.runtime.block_on(close).context("the last reading did not end")?
    }

    async fn read_all(&self, doubts: &[String], processes: usize) -> Result<FinalRead> {
        let Self { client, .. } = self;
        for doubts in doubts.chunks(64) {
            try_join_all(doubts.iter().map(|doubt| persist(async || client.resolve(doubt).await)))
                .await?;
        }
        let start = now();
        let tallies = client.world.read_tallies(&client.tessel, processes).await?;
        let hands = client.world.depot.read_hands(&client.tessel, processes).await?;
        client.call_until_done(0, &Job::Bump { long: true }).await;
        for container in 0..CONTAINERS {
            let take = Job::Take { containers: vec![container], wait: false, pass_on: None };
            while client.call_until_done(0, &take).await.taken.is_some() {}
        }
        let unload = async || client.call_until_done(0, &Job::Dock(DockCall::Unload)).await.dock;
        while unload().await.and_then(|view| view.front).is_some_and(|front| !front.is_empty()) {}
        for (place, timer_group) in client.world.timer_groups.iter().enumerate() {
            let clear = async || {
                let mut found = false;
                for timer_call in TimerCall::clearing(place) {
                    found |= client
                        .call_until_done(0, &Job::TimerGroup(timer_call))
                        .await
                        .effect
                        .is_some();
                }
                Ok(found)
            };
            // Anything that is not drained is missing from the record, which the check reports.
            timer_group.drain(&client.tessel, clear).await?;
        }
        for era in 0..client.world.eras {
            let reads = client.world.keys(era).map(|key| Step { key, append: None });
            client.call_until_done(0, &Job::Lists(reads.collect())).await;
        }
        for root in &client.world.roots {
            client.clear(root).await?;
        }
        client.tessel.unregister(&self.orders.world).await?;
        Ok(FinalRead { start, tallies, hands })
    }
}
