//! With `--setting`, every transaction first reads one setting, which the first worker changes
//! every two seconds. The setting's value is its **version**: how many times it has been changed.

use std::cell::Cell;

use anyhow::Result;
use serde::Serialize;
use tessel::{Attempt, TCopied, TVar, Tessel, Tx};
use tokio::time::sleep;

use crate::clock::{Micros, SECOND, now, until};
use crate::plan::Round;
use crate::record::{Operation, Outcome, Record, SettingUse};
use crate::testbed::Testbed;
use crate::worker::Worker;

const PERIOD: Micros = 2 * SECOND;

/// Where the setting is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum SettingKind {
    /// One variable, on the busiest host
    Var,
    /// A variable with a copy on each host
    Copied,
}

pub enum Setting {
    Var(TVar<u32>),
    Copied(TCopied<u32>),
}

impl Setting {
    pub async fn create(testbed: &Testbed, kind: SettingKind) -> Result<Self> {
        let busiest = testbed.tessel.on(testbed.hosts[0].id);
        Ok(match kind {
            SettingKind::Var => Self::Var(busiest.var(0).await?),
            SettingKind::Copied => Self::Copied(busiest.copied(0).await?),
        })
    }

    /// What another process needs to [`open`](Self::open) it.
    pub fn id(&self) -> String {
        match self {
            Self::Var(it) => it.id().to_string(),
            Self::Copied(it) => it.id().to_string(),
        }
    }

    pub fn open(tessel: &Tessel, id: &str) -> Result<Self> {
        let handle = tessel::binding::adopt(tessel, id.parse()?);
        Ok(handle.cast().map(Self::Var).or_else(|_| handle.cast().map(Self::Copied))?)
    }

    async fn read(&self, tx: &Tx) -> Attempt<u32> {
        match self {
            Self::Var(it) => it.read(tx).await,
            Self::Copied(it) => it.read(tx).await,
        }
    }

    /// Writes the next version, and returns it.
    async fn change(&self, tx: &Tx) -> Attempt<u32> {
        let version = self.read(tx).await? + 1;
        match self {
            Self::Var(it) => it.write(tx, version)?,
            Self::Copied(it) => it.write(tx, version).await?,
        }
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
    began: Micros,
    /// What the call's latest attempt read.
    version: Cell<u32>,
}

impl<'a> Reader<'a> {
    /// Call it just before the call.
    pub fn begin(setting: Option<&'a Setting>) -> Self {
        Self { setting, began: setting.map_or(0, |_| now()), version: Cell::new(0) }
    }

    pub async fn read(&self, tx: &Tx) -> Attempt<()> {
        if let Some(setting) = self.setting {
            self.version.set(setting.read(tx).await?);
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
