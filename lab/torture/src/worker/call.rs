//! Makes a call, and records all that it sent and received.

use std::cell::{Cell, RefCell};
use std::future::pending;

use tessel::{Error, Failure, Tx};

use super::bodies::Body;
use super::client::Client;
use crate::clock::{Nanos, now};
use crate::journal::{Attempt, Ending, Event, Job, Saw};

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
        let attempt = Attempt { start, end: now(), reason, saw };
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
    /// Runs `job` until it ends or `stop` does. Returns what its last attempt saw, too.
    pub async fn call(
        &self,
        task: usize,
        job: &Job,
        stop: impl Future<Output = ()>,
    ) -> (Ending, Saw) {
        self.journal.write(&Event::Begin { task, at: now(), job: job.clone() });
        let (last, goal) = (&RefCell::<Saw>::default(), &Cell::new(None));
        let body = async |tx: &Tx| {
            let (start, reason, saw) = (now(), tx.reason(), RefCell::default());
            if last.borrow().parked {
                self.journal.write(&Event::Resumed { task, at: start, reason });
            }
            let recorder = AttemptRecorder { client: self, task, start, reason, saw, last };
            Body { client: self, task, saw: &recorder.saw, goal }.run(tx, job).await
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
    pub async fn call_until_done(&self, task: usize, job: &Job) -> Saw {
        loop {
            match self.call(task, job, pending()).await {
                (Ending::Failed(_), _) => crate::retry::back_off().await,
                (_, saw) => return saw,
            }
        }
    }
}
