//! Makes a call, and records all that it sent and received.

use std::cell::{Cell, RefCell};
use std::future::pending;

use tessel::{Error, Failure, Tx};

use super::bodies::Body;
use super::client::Client;
use crate::clock::{Nanos, now};
use crate::depot::Got;
use crate::journal::{Attempt, Ending, Event, Job, Saw};
use crate::retry::persist;

/// Records an attempt however it ends, even if a deadline cancels it halfway.
struct AttemptRecorder<'a> {
    client: &'a Client,
    task: usize,
    start: Nanos,
    reason: tessel::Reason,
    saw: RefCell<Saw>,
    last: &'a RefCell<Saw>,
}

impl Drop for AttemptRecorder<'_> {
    fn drop(&mut self) {
        let (start, reason, saw) = (self.start, self.reason, self.saw.take());
        self.last.replace(saw.clone());
        let attempt = Box::new(Attempt { start, end: now(), reason, saw });
        self.client.journal.write(&Event::Attempt { task: self.task, attempt });
    }
}

fn is_expected(error: &Error, job: &Job) -> bool {
    match error {
        Error::Unreachable(_) | Error::Disconnected | Error::Cancelled => true,
        Error::Aborted(_) => matches!(job, Job::NonChange { fails: true, .. }),
        _ => false,
    }
}

impl Client {
    /// Runs `job` until it ends or `stop` does. Returns what its last attempt saw, and its results.
    pub async fn call(
        &self,
        task: usize,
        job: &Job,
        stop: impl Future<Output = ()>,
    ) -> (Ending, Saw, Vec<Got>) {
        self.journal.write(&Event::Begin { task, at: now(), job: job.clone() });
        let (last, goal) = (&RefCell::<Saw>::default(), &Cell::new(None));
        let laters = &RefCell::new(Vec::new());
        let body = async |tx: &Tx| {
            laters.borrow_mut().clear();
            let (start, reason, saw) = (now(), tx.reason(), RefCell::default());
            if last.borrow().parked {
                self.journal.write(&Event::Resumed { task, at: start, reason });
            }
            let recorder = AttemptRecorder { client: self, task, start, reason, saw, last };
            Body { client: self, task, saw: &recorder.saw, goal, laters }.run(tx, job).await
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
        let results = match &ending {
            Ending::Ok if job.hand().is_some() => {
                laters.take().iter().map(|it| it().map(Some)).collect()
            }
            Ending::InDoubt(doubt) if job.hand().is_some() || matches!(job, Job::Unpack { .. }) => {
                // The caller of a body that returns its results has none of them now.
                laters.take();
                persist(async || self.resolve(doubt).await).await
            }
            _ => Ok(None),
        };
        let got = results.and_then(|it| it.map_or(Ok(Vec::new()), |it| self.accept(task, &it)));
        (ending, last.take(), got.expect("a call's own results can be read"))
    }

    /// Calls until it succeeds, or fails in a way that no fault explains.
    pub async fn call_until_done(&self, task: usize, job: &Job) -> Saw {
        loop {
            match self.call(task, job, pending()).await {
                (Ending::Failed(_), ..) => crate::retry::back_off().await,
                (_, saw, _) => return saw,
            }
        }
    }
}
