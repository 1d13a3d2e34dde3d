//! The task that builds chains, swaps them at roots, and drops them.
//!
//! The task keeps a few chains, and holds the only reference to each. It walks each chain before
//! giving it up, so it notices any link that was reclaimed too soon.

use std::future::pending;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tessel::{Error, Failure, Tx};
use tokio::time::sleep;

use super::client::Client;
use super::orders::{Finish, Worker};
use crate::chain;
use crate::chain::{Action, Chain, Root};
use crate::clock::now;
use crate::journal::Event;
use crate::retry::persist;

const KEPT: usize = 8;

pub(super) struct ChainTask<'a> {
    worker: &'a Worker,
    client: &'a Client,
    rng: StdRng,
    kept: Vec<Chain>,
}

impl<'a> ChainTask<'a> {
    pub fn new(worker: &'a Worker, client: &'a Client) -> Self {
        let rng = StdRng::seed_from_u64(!worker.seed ^ client.process as u64);
        Self { worker, client, rng, kept: Vec::new() }
    }

    pub async fn run(mut self, finish: &Finish) -> Result<()> {
        while !finish.is_ordered() {
            if self.kept.len() < KEPT {
                self.build().await?;
                continue;
            }
            let chain = self.kept.swap_remove(self.rng.random_range(0..KEPT));
            match self.rng.random_ratio(1, 3) {
                true => self.client.discard(chain).await,
                false => self.trade(chain).await?,
            }
            sleep(Duration::from_millis(self.rng.random_range(0..200))).await;
        }
        for chain in self.kept {
            self.client.discard(chain).await;
        }
        Ok(())
    }

    async fn build(&mut self) -> Result<()> {
        let (client, count) = (self.client, self.rng.random_range(1..=3));
        let hosts: Vec<_> =
            client.world.hosts.choose_multiple(&mut self.rng, count).copied().collect();
        let closed = self.rng.random();
        let build = async |tx: &Tx| {
            let mut links = chain::build(tx, &hosts, closed)?;
            client.note(&links[0], Action::Built(links.iter().map(chain::id).collect()));
            Ok(links.swap_remove(0))
        };
        match client.tessel.atomically_until(self.deadline(), build).await {
            Ok(chain) => self.keep(chain),
            Err(failure) => self.recover(failure).await?,
        }
        Ok(())
    }

    async fn trade(&mut self, chain: Chain) -> Result<()> {
        let client = self.client;
        if !client.walk(&chain).await {
            return Ok(());
        }
        let root = client.world.roots.choose(&mut self.rng).expect("there are roots");
        client.note(&chain, Action::Offered);
        let swap = async |tx: &Tx| root.swap(tx, Some(&chain)).await;
        match client.tessel.atomically_until(self.deadline(), swap).await {
            Ok(taken) => taken.into_iter().for_each(|taken| self.keep(taken)),
            Err(failure) => {
                if matches!(failure, Failure::NotApplied(_)) {
                    self.keep(chain);
                }
                self.recover(failure).await?;
            }
        }
        Ok(())
    }

    fn keep(&mut self, chain: Chain) {
        self.client.note(&chain, Action::Held);
        self.kept.push(chain);
    }

    /// A call in doubt leaves its references in flight, where no process holds them.
    async fn recover(&self, failure: Failure) -> Result<()> {
        match failure {
            Failure::InDoubt(doubt) => self.worker.share_doubt(&doubt.to_string())?,
            Failure::NotApplied(Error::Cancelled) => {}
            Failure::NotApplied(Error::Unreachable(_) | Error::Disconnected) => {
                crate::retry::back_off().await
            }
            Failure::NotApplied(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// One call in eight is cancelled, at about the time when its commit is in flight.
    fn deadline(&mut self) -> impl Future<Output = ()> + use<> {
        let limit = Duration::from_micros(self.rng.random_range(0..10_000));
        let limit = Some(limit).filter(|_| self.rng.random_ratio(1, 8));
        async move {
            match limit {
                Some(limit) => sleep(limit).await,
                None => pending().await,
            }
        }
    }
}

impl Client {
    /// Walks and drops the chain that is in a root.
    pub async fn clear(&self, root: &Root) -> tessel::Result<()> {
        let take = async || self.tessel.atomically(async |tx| root.swap(tx, None).await).await;
        if let Some(chain) = persist(take).await? {
            self.discard(chain).await;
        }
        Ok(())
    }

    async fn discard(&self, chain: Chain) {
        self.walk(&chain).await;
        self.note(&chain, Action::Dropped);
    }

    /// Walks a chain, and returns whether that succeeded.
    async fn walk(&self, chain: &Chain) -> bool {
        let walk = async || self.tessel.atomically(async |tx| chain::walk(tx, chain).await).await;
        let met = persist(walk).await.map_err(|error| error.to_string());
        let could = met.is_ok();
        self.note(chain, Action::Walked(met));
        could
    }

    fn note(&self, chain: &Chain, action: Action) {
        self.journal.write(&Event::Chain { at: now(), id: chain::id(chain), action });
    }
}
