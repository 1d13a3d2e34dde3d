//! What the steps of an alteration share: reporting their progress, and outlasting a node's failure.

use std::cell::Cell;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tessel_wire::snapshot::{Contents, Scan};
use tessel_wire::{Value, VarId};
use tessel_worker::{SNAPSHOT_LIFETIME, Snapshot};
use tokio::sync::mpsc::UnboundedSender;

use crate::handle::holding;
use crate::kinds::map::len_of;
use crate::kinds::record_map::layout::RecordLayout;
use crate::link::apart::{self, Serving};
use crate::{Abort, AnyHandle, Attempt, Error, Reason, Result, Tessel, Tx};

/// An alteration gives up once it has been held up for this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// A snapshot that is younger than this serves the next part too. A cluster makes only a few each second, but an old
/// one keeps what has since been overwritten.
const RECENT: Duration = Duration::from_secs(2);
const TRY_EVERY: Duration = Duration::from_millis(250);

/// How far an [alteration](Tessel::alter) has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct Progress {
    /// What it is doing.
    pub step: Step,
    /// How many records that step has read.
    pub records: u64,
    /// How many the map had when the step began.
    pub total: u64,
}

/// The steps of an [alteration](Tessel::alter) that go through all the records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum Step {
    /// It writes what is new, in bulk.
    #[default]
    Building,
    /// It brings in the changes that were made meanwhile.
    Checking,
}

/// One process's work on an alteration.
pub(super) struct Run {
    pub tessel: Tessel,
    pub map: AnyHandle,
    reports: UnboundedSender<Progress>,
    progress: Cell<Progress>,
    /// The last snapshot, and when it was opened.
    snapshot: Cell<Option<(Snapshot, Instant)>>,
    #[expect(dead_code, reason = "it is only kept")]
    serving: Option<Serving>,
}

impl Run {
    pub fn new(tessel: Tessel, map: AnyHandle, reports: UnboundedSender<Progress>) -> Self {
        let (progress, snapshot, serving) = Default::default();
        Self { tessel: tessel.named("tessel.alter"), map, reports, progress, snapshot, serving }
    }

    /// The same work on a connection [of its own](apart), if it can have one.
    pub async fn apart(&self) -> Self {
        let (tessel, serving) = apart::connect(&self.tessel).await.unzip();
        let tessel = tessel.unwrap_or_else(|| self.tessel.clone());
        Self { serving, ..Self::new(tessel, self.map.clone(), self.reports.clone()) }
    }

    /// Waits until the caller has lost interest.
    pub async fn abandoned(&self) {
        self.reports.closed().await;
    }

    pub fn is_abandoned(&self) -> bool {
        self.reports.is_closed()
    }

    /// From here on, every snapshot has all that has been committed so far.
    pub async fn begin_step(&self, step: Step, tables: &RecordLayout) -> Result<()> {
        let [total] = self.lengths([tables]).await?;
        self.progress.set(Progress { step, records: 0, total });
        self.count(0);
        Ok(())
    }

    /// How many records each of these has, in a new snapshot.
    pub async fn lengths<const N: usize>(&self, maps: [&RecordLayout; N]) -> Result<[u64; N]> {
        let mut lengths = [0; N];
        self.snapshot.take();
        self.in_snapshots(async |tx| {
            for (length, tables) in lengths.iter_mut().zip(maps) {
                *length = try_join_all(tables.parts.iter().map(|part| len_of(tx, part.var)))
                    .await?
                    .iter()
                    .sum();
            }
            Ok(true)
        })
        .await?;
        Ok(lengths)
    }

    /// Reports that so many more records have been read.
    pub fn count(&self, records: usize) {
        self.progress.update(|it| Progress { records: it.records + records as u64, ..it });
        _ = self.reports.send(self.progress.get());
    }

    /// Runs a transaction, again and again while a host that it needs cannot be reached.
    pub async fn commit<T>(&self, body: impl AsyncFn(&Tx) -> Attempt<T>) -> Result<T> {
        let mut patience = Patience::new();
        loop {
            match self.tessel.atomically(async |tx| body(tx).await).await {
                Err(error) if may_pass(&error) => patience.wait(error).await?,
                result => return result,
            }
        }
    }

    /// Runs `read` until it says that it is done. If its snapshot is lost or runs out, it goes on in a new one.
    pub async fn in_snapshots(
        &self,
        mut read: impl AsyncFnMut(&Tx) -> Attempt<bool>,
    ) -> Result<()> {
        let mut patience = Patience::new();
        loop {
            let go_on = async {
                let (snapshot, opened) =
                    match self.snapshot.take().filter(|it| it.1.elapsed() < RECENT) {
                        Some(recent) => recent,
                        None => {
                            let opening = self.tessel.link().worker.snapshot(SNAPSHOT_LIFETIME);
                            (opening.await.map_err(Error::from_core)?, Instant::now())
                        }
                    };
                let tx = self.tessel.tx(snapshot.tx(), (1, Reason::First), None);
                while !holding::running(&tx, pin!(read(&tx))).await.map_err(Abort::into_error)? {
                    patience = Patience::new();
                }
                self.snapshot.set(Some((snapshot, opened)).filter(|_| opened.elapsed() < RECENT));
                Ok(())
            };
            match go_on.await {
                Err(error) if may_pass(&error) => patience.wait(error).await?,
                result => return result,
            }
        }
    }
}

fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Unreachable(_) | Error::Disconnected | Error::Snapshot(_))
}

/// Since when something has been tried in vain.
pub(super) struct Patience(Option<Instant>);

impl Patience {
    pub fn new() -> Self {
        Self(None)
    }

    /// Waits before the next try, or else fails with this error.
    pub async fn wait(&mut self, error: Error) -> Result<()> {
        if self.0.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return Err(error);
        }
        // A timer would panic if the connection's runtime ended meanwhile.
        tokio::task::spawn_blocking(|| std::thread::sleep(TRY_EVERY)).await.or(Err(Error::Closed))
    }
}

/// A pass through the records of one table, which may go on in another snapshot.
#[derive(Clone)]
pub(super) struct TableScan {
    fills_counts: bool,
    table: VarId,
    next: Option<u64>,
}

impl TableScan {
    /// Unless it `fills_counts`, the records' counter fields hold pointers.
    pub fn of(table: VarId, fills_counts: bool) -> Self {
        Self { table, fills_counts, next: Some(RecordLayout::record_index(0)) }
    }

    /// The next cells, or `None` at the end.
    pub async fn page(&mut self, tx: &Tx) -> Attempt<Option<Vec<Value>>> {
        let Some(from) = self.next else { return Ok(None) };
        let at = |index| Scan { from: self.table.at(index), fills_counts: self.fills_counts };
        let page = tx.core.scan(at(from)).await?;
        tx.core.scan_ahead(page.next.map(at))?;
        self.next = page.next;
        match page.contents {
            Contents::Values(cells) => Ok(Some(cells)),
            Contents::Counts(_) => Err(Error::Mislabelled(self.table.head()).into()),
        }
    }
}

#[test]
fn a_wait_that_outlasts_its_runtime_fails_as_closed() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let handle = runtime.handle().clone();
    drop(runtime);
    assert!(matches!(handle.block_on(Patience::new().wait(Error::Timeout)), Err(Error::Closed)));
}
