//! With `--setting`, every transaction first reads one setting, which the first worker changes
//! every two seconds. The setting's value is its **version**: how many times it has been changed.

use std::cell::Cell;

use anyhow::Result;
use serde::Serialize;
use tessel::{Attempt, TVar, Tessel, Tx};
use tokio::time::sleep;

use crate::clock::{Micros, SECOND, now, until};
use crate::plan::Round;
use crate::record::{HostIndex, Operation, Outcome, Record, SettingUse};
use crate::testbed::Testbed;
use crate::worker::Worker;

const PERIOD: Micros = 2 * SECOND;

/// Where the setting is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum SettingKind {
    /// One variable, on the busiest host
    Var,
    /// A copy on each host. A transaction reads the copy on a host that it uses anyway
    Copied,
}

/// Either one variable, or one for each host.
pub struct Setting {
    copies: Vec<TVar<u32>>,
}

impl Setting {
    pub async fn create(testbed: &Testbed, kind: SettingKind) -> Result<Self> {
        let hosts = match kind {
            SettingKind::Var => &testbed.hosts[..1],
            SettingKind::Copied => &testbed.hosts[..],
        };
        let body = async |tx: &Tx| hosts.iter().map(|host| tx.on(host.id).var(0)).collect();
        Ok(Self { copies: testbed.tessel.atomically(body).await? })
    }

    /// What another process needs to [`open`](Self::open) it.
    pub fn ids(&self) -> Vec<String> {
        self.copies.iter().map(|copy| copy.id().to_string()).collect()
    }

    pub fn open(tessel: &Tessel, ids: &[String]) -> Result<Self> {
        let open = |id: &String| Ok(tessel::binding::adopt(tessel, id.parse()?).cast()?);
        Ok(Self { copies: ids.iter().map(open).collect::<Result<_>>()? })
    }

    /// Reads the copy on `host`, or the only one.
    async fn read(&self, tx: &Tx, host: HostIndex) -> Attempt<u32> {
        self.copies[usize::from(host) % self.copies.len()].read(tx).await
    }

    /// Writes the next version to every copy, and returns it.
    async fn change(&self, tx: &Tx) -> Attempt<u32> {
        let version = self.read(tx, 0).await? + 1;
        self.copies.iter().try_for_each(|copy| copy.write(tx, version))?;
        Ok(version)
    }

    /// Makes the changes of `round`, one at a time. It skips any that fall due during another.
    pub async fn keep_changing(&self, worker: &Worker, round: &Round) -> Result<()> {
        let mut due = round.span.start + PERIOD / 2;
        while due < round.span.end {
            sleep(until(due)).await;
            let (version, timing) = worker.call(due, async |tx| self.change(tx).await).await?;
            let outcome = version.map(|_| Outcome::Done);
            worker.record_call(Operation::Setting(version), outcome, timing);
            due += ((timing.ended - due) / PERIOD + 1) * PERIOD;
        }
        Ok(())
    }
}

/// One call's reads of the setting. It does nothing if the run has no setting.
pub struct Reader<'a> {
    setting: Option<&'a Setting>,
    host: HostIndex,
    began: Micros,
    /// What the call's latest attempt read.
    version: Cell<u32>,
}

impl<'a> Reader<'a> {
    /// Call it just before the call, which must use `host`.
    pub fn begin(setting: Option<&'a Setting>, host: HostIndex) -> Self {
        Self { setting, host, began: setting.map_or(0, |_| now()), version: Cell::new(0) }
    }

    pub async fn read(&self, tx: &Tx) -> Attempt<()> {
        if let Some(setting) = self.setting {
            self.version.set(setting.read(tx, self.host).await?);
        }
        Ok(())
    }

    pub fn record_commit(&self, worker: &Worker) {
        if self.setting.is_some() {
            let (version, began) = (self.version.get(), self.began);
            worker.record(Record::SettingUse(SettingUse { worker: worker.number, version, began }));
        }
    }
}
