//! Making a call, and writing down all that it sent and got.

use std::cell::{Cell, RefCell};
use std::future::pending;

use tessel::{DoubtId, Error, Failure, Lease, Outcome, Tessel, Tx};

use super::bodies::Body;
use crate::journal::{Attempt, Ending, Event, Job, Journal, Nanos, Saw, now};
use crate::world::World;

pub struct Client {
    pub tessel: Tessel,
    pub world: World,
    pub journal: Journal,
    pub process: usize,
    /// Set when the process is to stop itself the next time it holds the hot variable's turn.
    pub must_halt: Cell<bool>,
    /// The lease of the last attempt that claimed a job.
    pub lease: RefCell<Option<Lease>>,
}

/// Writes an attempt down however it ends, even if a deadline drops it halfway.
struct Witness<'a> {
    client: &'a Client,
    task: usize,
    start: Nanos,
    reason: tessel::Reason,
    saw: RefCell<Saw>,
    last: &'a RefCell<Saw>,
}

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        let (start, reason, saw) = (self.start, self.reason, self.saw.take());
        self.last.replace(saw.clone());
        let attempt = Attempt { start, end: now(), reason, saw };
        self.client.journal.write(&Event::Attempt { task: self.task, attempt });
    }
}

impl Client {
    pub fn new(tessel: Tessel, world: World, journal: Journal, process: usize) -> Self {
        Self {
            tessel,
            world,
            journal,
            process,
            must_halt: Cell::new(false),
            lease: RefCell::default(),
        }
    }

    /// Runs `job` until it ends or `stop` does. Returns what its last attempt saw, too.
    pub async fn call(
        &self,
        task: usize,
        job: &Job,
        stop: impl Future<Output = ()>,
    ) -> (Ending, Saw) {
        self.journal.write(&Event::Begin { task, at: now(), job: job.clone() });
        let (last, goal) = (&RefCell::default(), &Cell::new(None));
        let body = async |tx: &Tx| {
            let (start, reason, saw) = (now(), tx.reason(), RefCell::default());
            let witness = Witness { client: self, task, start, reason, saw, last };
            Body { client: self, task, saw: &witness.saw, goal }.run(tx, job).await
        };
        let ending = match self.tessel.atomically_until(stop, body).await {
            Ok(()) => Ending::Ok,
            Err(Failure::InDoubt(doubt)) => Ending::InDoubt(doubt.to_string()),
            Err(Failure::NotApplied(error)) if is_expected(&error, job) => {
                Ending::Failed(error.to_string())
            }
            Err(Failure::NotApplied(error)) => Ending::Broken(error.to_string()),
        };
        self.journal.write(&Event::End { task, at: now(), ending: ending.clone() });
        (ending, last.take())
    }

    /// Calls until it succeeds, or fails in a way that no fault explains.
    pub async fn insist(&self, task: usize, job: &Job) -> Saw {
        loop {
            match self.call(task, job, pending()).await {
                (Ending::Failed(_), _) => super::breathe().await,
                (_, saw) => return saw,
            }
        }
    }

    pub async fn resolve(&self, doubt: &str) -> tessel::Result<()> {
        let committed = match self.tessel.resolve(&doubt.parse::<DoubtId>()?).await? {
            Outcome::Forgotten => {
                let why = format!(
                    "{doubt} is forgotten; the nodes need a --keep-outcomes that outlasts the run"
                );
                return Err(Error::Invalid(why));
            }
            outcome => outcome == Outcome::Committed,
        };
        self.journal.write(&Event::Resolved { doubt: doubt.into(), at: now(), committed });
        Ok(())
    }
}

fn is_expected(error: &Error, job: &Job) -> bool {
    match error {
        Error::Unreachable(_) | Error::Disconnected | Error::Cancelled => true,
        Error::Aborted(_) => matches!(job, Job::Feint { fails: true, .. }),
        _ => false,
    }
}
