//! Giving a spread collection new parts on other hosts, while programs use it.
//!
//! 1. The old parts are copied from snapshots, again and again while that brings the copy closer.
//! 2. Their hosts [freeze](Freezer) them. Calls that would change them wait, and the last changes are copied.
//! 3. One commit lists the new parts in the collection's own variable, and deletes the old ones. Workers
//!    then find those missing, and read the list again.
//!
//! So at that commit the new parts have exactly the entries of the old ones: no copy expires before it.
//! Nothing refers to the new parts before that commit, and a freeze lapses by itself. So a mover that
//! fails leaves only garbage, and a backup has the collection either wholly as before or wholly as after.

mod copy;
mod freezer;
mod write;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use tessel_wire::{Content, Key, Shape, Value, VarId};

use self::copy::Copier;
pub use self::freezer::{Freezer, Stage};
use crate::{Error, Failure, Stop, Tx, Worker, rules};

/// The parts are frozen once a pass has found no more changes than this, or has not halved them.
const FEW_CHANGES: u64 = 10_000;
const RENEW_EVERY: Duration = Duration::from_secs(1);

/// One spread of one collection. The caller has created the new parts, and holds them.
pub struct Plan<'a> {
    /// The collection's own variable.
    pub whole: VarId,
    /// What that holds now.
    pub old: Parts,
    /// What it is to hold.
    pub new: Parts,
    /// What the parts have in them.
    pub cells: Cells<'a>,
}

/// A collection's parts.
pub struct Parts {
    /// The parts, in the order of their places.
    pub vars: Vec<VarId>,
    /// The value that lists them.
    pub list: Value,
}

/// What the parts of a collection have in them.
pub enum Cells<'a> {
    /// The parts are arrays.
    Elements {
        /// What the elements of the new parts hold at first.
        fill: Content,
        /// A handle on the whole, if the old parts are to leave [forwards](tessel_wire::forward).
        forward: Option<Value>,
    },
    /// The parts are tables.
    Entries {
        /// Whether the entries are records, which have counts.
        has_counts: bool,
        /// The place of the new part for the entry that is in this cell of an old part.
        place: &'a dyn Fn(Key, &Value) -> Result<usize, Error>,
    },
}

/// What spreading a collection anew has taken.
#[derive(Clone, Copy, Debug)]
pub struct Respread {
    /// How many cells were written, some of them more than once.
    pub copied: u64,
    /// For how long the calls that change the collection had to wait.
    pub frozen: Duration,
}

impl Plan<'_> {
    /// Carries the plan out. After an error the collection is whole. The cluster must use format 0.4.
    pub async fn run(
        &self,
        worker: &Worker,
        sleep: impl AsyncFn(Duration),
    ) -> Result<Respread, Error> {
        let copier = Copier::new(worker, self);
        let (mut copied, mut before) = (0, u64::MAX);
        let hold =
            |tx: &Tx| self.tables().try_for_each(|it| tx.add(it.at(Shape::REMOVALS), held()));
        transact(worker, async |tx: &Tx| hold(tx)).await?;
        loop {
            let changes = copier.pass(None).await?;
            copied += changes;
            if changes <= FEW_CHANGES || changes > std::mem::replace(&mut before, changes) / 2 {
                break;
            }
        }
        let began = worker.0.driver.now();
        copied += self.while_frozen(worker, sleep, copier.pass(Some(began))).await?;
        self.commit(worker, Stage::Delete, &copier.lengths()).await?;
        Ok(Respread { copied, frozen: worker.0.driver.now() - began })
    }

    async fn while_frozen<T>(
        &self,
        worker: &Worker,
        sleep: impl AsyncFn(Duration),
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.commit(worker, Stage::Freeze, &BTreeMap::new()).await?;
        self.commit(worker, Stage::Renew, &BTreeMap::new()).await?;
        match select(pin!(work), pin!(self.keep_renewing(worker, sleep))).await {
            Either::Left((done, _)) => done,
            Either::Right((Err(error), _)) => Err(error),
        }
    }

    /// The new parts, if they are tables.
    fn tables(&self) -> impl Iterator<Item = VarId> {
        self.new.vars.iter().copied().filter(|_| matches!(self.cells, Cells::Entries { .. }))
    }

    async fn keep_renewing(
        &self,
        worker: &Worker,
        sleep: impl AsyncFn(Duration),
    ) -> Result<Infallible, Error> {
        loop {
            sleep(RENEW_EVERY).await;
            self.commit(worker, Stage::Renew, &BTreeMap::new()).await?;
        }
    }

    /// The last commit is given the number of entries in each new table.
    async fn commit(
        &self,
        worker: &Worker,
        stage: Stage,
        lengths: &BTreeMap<VarId, i64>,
    ) -> Result<(), Error> {
        let freezer = self.freezer();
        let body = async |tx: &Tx| {
            freezer.write(tx, stage).await??;
            if tx.read(self.whole.head()).await? != self.old.list {
                return Err(Error::Invalid("it has been spread anew meanwhile".into()).into());
            }
            if stage == Stage::Delete {
                for (table, len) in lengths {
                    tx.add(table.at(Shape::TURNOVER), len + 2 * held())?;
                }
                tx.write(self.whole.head(), self.new.list.clone())?;
            }
            Ok(())
        };
        transact(worker, body).await
    }

    fn freezer(&self) -> Freezer {
        Freezer {
            vars: self.old.vars.clone(),
            new_hosts: self.new.vars.iter().map(|var| var.host).collect(),
            // No other spread has the same new parts.
            token: self.new.vars[0].maker.rotate_left(32) ^ u64::from(self.new.vars[0].serial),
            forward: match &self.cells {
                Cells::Elements { forward, .. } if rules::FirstPartsForward.kept() => {
                    forward.clone()
                }
                _ => None,
            },
        }
    }
}

/// The [removals](Shape::REMOVALS) that a new table is given first, so that it expires nothing.
fn held() -> i64 {
    rules::CopiesAwaitTheSwitch.kept().into()
}

async fn transact(
    worker: &Worker,
    body: impl AsyncFnOnce(&Tx) -> Result<(), Stop> + Clone,
) -> Result<(), Error> {
    worker.atomically(body, pending()).await.result.map_err(|failure| match failure {
        Failure::Body(stop) => error_of(stop),
        Failure::Error(error) => error,
        Failure::InDoubt(_) => {
            Error::Invalid("a commit's outcome has been forgotten; try again".into())
        }
    })
}

fn error_of(stop: Stop) -> Error {
    let Stop::Error(error) = stop else {
        unreachable!("neither a call nor a snapshot ends with {stop:?}")
    };
    error
}
