//! What the commands that look at a running cluster share.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tessel::{Attempt, ClusterMap, Failure, Tessel, Tx};
use tessel_launch::Survey;

use crate::settings::DEFAULT_ADDRESS;

/// A healthy node answers at once, so one that takes longer is reported as silent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, clap::Args)]
pub struct Client {
    /// Any of the cluster's nodes, separated by commas
    #[arg(long, short, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(env = "TESSEL_ADDRESS", default_value = DEFAULT_ADDRESS, value_parser = crate::typed::word)]
    address: Vec<String>,
    /// Print JSON, one object a line
    #[arg(long)]
    pub json: bool,
    /// Give up after this many seconds
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = seconds)]
    pub timeout: Duration,
}

impl Client {
    pub fn probe_timeout(&self) -> Duration {
        self.timeout.min(PROBE_TIMEOUT)
    }

    /// The same client, with more nodes to try.
    pub fn with_addresses(&self, more: impl IntoIterator<Item = String>) -> Self {
        Self { address: self.address.iter().cloned().chain(more).collect(), ..*self }
    }

    pub fn survey(&self) -> Result<Survey> {
        Ok(Survey::take(&self.address, self.probe_timeout())?)
    }

    /// Runs `work` on a connection, and closes it so that the hosts may forget its commits.
    pub fn with_cluster<T>(&self, work: impl AsyncFnOnce(&Tessel) -> Result<T>) -> Result<T> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let tessel = self.connect().await?;
            let result = work(&tessel).await;
            tessel.close().await;
            result
        })
    }

    /// Changes the map within the time allowed, and returns it. `edit` must be safe to repeat.
    pub fn amend_map(
        &self,
        edit: impl Fn(&mut ClusterMap) -> Result<(), String>,
    ) -> Result<ClusterMap> {
        self.with_cluster(async |tessel| {
            let amended = tokio::time::timeout(self.timeout, tessel.amend_map(edit)).await;
            Ok(amended.context("the directory did not answer; it is safe to repeat this")??)
        })
    }

    pub async fn connect(&self) -> Result<Tessel> {
        let why =
            match tokio::time::timeout(self.timeout, Tessel::connect(self.address.clone())).await {
                Ok(Err(tessel::Error::Connect { reason, .. })) => reason,
                Ok(result) => return Ok(result?),
                Err(_) => "the time ran out".to_owned(),
            };
        Err(tessel_launch::Error::NoNode { addresses: self.address.join(", "), why }.into())
    }

    /// Connects, and runs one transaction within the time allowed.
    pub fn transact<T>(
        &self,
        body: impl AsyncFnOnce(&Tessel, &Tx) -> Attempt<T> + Clone,
    ) -> Result<T> {
        self.with_cluster(async |tessel| {
            let outcome = tessel.atomically_within(self.timeout, async |tx| body(tessel, tx).await);
            outcome.await.map_err(explain)
        })
    }
}

/// A commit is in doubt if the time ran out, but also if a host has forgotten its outcome.
fn explain(failure: Failure) -> anyhow::Error {
    match failure {
        Failure::NotApplied(error) => error.into(),
        Failure::InDoubt(id) => {
            anyhow!("the transaction may or may not have committed; ask `tessel resolve {id}`")
        }
    }
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.001..1e9).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a positive number of seconds")
}

#[test]
fn a_doubt_is_not_blamed_on_the_time() {
    use tessel_wire::{ClusterId, HostId, SessionId, Timestamp, TxId};

    let (cluster, hosts) = (ClusterId(1), vec![HostId(1)]);
    let id = TxId::new(Timestamp::NEVER.next(), SessionId(1), hosts.clone());
    let id = tessel_worker::InDoubt { cluster, id, hosts }.to_string();
    let said = explain(Failure::InDoubt(id.parse().unwrap())).to_string();
    assert!(said.contains(&format!("tessel resolve {id}")) && !said.contains("time"), "{said}");
}
