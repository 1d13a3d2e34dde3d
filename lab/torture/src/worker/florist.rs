//! The task that ties wreaths, trades them at hooks, and drops them.
//!
//! It keeps a few, and for each is the only reason that it exists. It walks every one before it
//! parts with it, so whatever was reclaimed too soon is missed by someone.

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
use crate::clock::now;
use crate::journal::Event;
use crate::retry::persist;
use crate::wreath;
use crate::wreath::{Deed, Hook, Wreath};

const KEPT: usize = 8;

pub(super) struct Florist<'a> {
    worker: &'a Worker,
    client: &'a Client,
    rng: StdRng,
    kept: Vec<Wreath>,
}

impl<'a> Florist<'a> {
    pub fn new(worker: &'a Worker, client: &'a Client) -> Self {
        let rng = StdRng::seed_from_u64(!worker.seed ^ client.process as u64);
        Self { worker, client, rng, kept: Vec::new() }
    }

    pub async fn run(mut self, finish: &Finish) -> Result<()> {
        while !finish.is_ordered() {
            if self.kept.len() < KEPT {
                self.tie().await?;
                continue;
            }
            let wreath = self.kept.swap_remove(self.rng.random_range(0..KEPT));
            match self.rng.random_ratio(1, 3) {
                true => self.client.discard(wreath).await,
                false => self.trade(wreath).await?,
            }
            sleep(Duration::from_millis(self.rng.random_range(0..200))).await;
        }
        for wreath in self.kept {
            self.client.discard(wreath).await;
        }
        Ok(())
    }

    async fn tie(&mut self) -> Result<()> {
        let (client, count) = (self.client, self.rng.random_range(1..=3));
        let hosts: Vec<_> =
            client.world.hosts.choose_multiple(&mut self.rng, count).copied().collect();
        let closed = self.rng.random();
        let tie = async |tx: &Tx| {
            let mut knots = wreath::tie(tx, &hosts, closed)?;
            client.note(&knots[0], Deed::Tied(knots.iter().map(wreath::id).collect()));
            Ok(knots.swap_remove(0))
        };
        match client.tessel.atomically_until(self.deadline(), tie).await {
            Ok(wreath) => self.keep(wreath),
            Err(failure) => self.recover(failure).await?,
        }
        Ok(())
    }

    async fn trade(&mut self, wreath: Wreath) -> Result<()> {
        let client = self.client;
        if !client.walk(&wreath).await {
            return Ok(());
        }
        let hook = client.world.hooks.choose(&mut self.rng).expect("there are hooks");
        client.note(&wreath, Deed::Offered);
        let swap = async |tx: &Tx| hook.swap(tx, Some(&wreath)).await;
        match client.tessel.atomically_until(self.deadline(), swap).await {
            Ok(taken) => taken.into_iter().for_each(|taken| self.keep(taken)),
            Err(failure) => {
                if matches!(failure, Failure::NotApplied(_)) {
                    self.keep(wreath);
                }
                self.recover(failure).await?;
            }
        }
        Ok(())
    }

    fn keep(&mut self, wreath: Wreath) {
        self.client.note(&wreath, Deed::Held);
        self.kept.push(wreath);
    }

    /// A call in doubt leaves its references in flight, with no one holding them.
    async fn recover(&self, failure: Failure) -> Result<()> {
        match failure {
            Failure::InDoubt(doubt) => self.worker.share_doubt(&doubt.to_string())?,
            Failure::NotApplied(Error::Cancelled) => {}
            Failure::NotApplied(Error::Unreachable(_) | Error::Disconnected) => {
                crate::retry::breathe().await
            }
            Failure::NotApplied(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// One call in eight is given up, about when its commit is out.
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
    /// Walks and drops whatever hangs on a hook.
    pub async fn clear(&self, hook: &Hook) -> tessel::Result<()> {
        let take = async || self.tessel.atomically(async |tx| hook.swap(tx, None).await).await;
        if let Some(wreath) = persist(take).await? {
            self.discard(wreath).await;
        }
        Ok(())
    }

    async fn discard(&self, wreath: Wreath) {
        self.walk(&wreath).await;
        self.note(&wreath, Deed::Dropped);
    }

    /// Says whether it could.
    async fn walk(&self, wreath: &Wreath) -> bool {
        let walk = async || self.tessel.atomically(async |tx| wreath::walk(tx, wreath).await).await;
        let met = persist(walk).await.map_err(|error| error.to_string());
        let could = met.is_ok();
        self.note(wreath, Deed::Walked(met));
        could
    }

    fn note(&self, wreath: &Wreath, deed: Deed) {
        self.journal.write(&Event::Wreath { at: now(), id: wreath::id(wreath), deed });
    }
}
