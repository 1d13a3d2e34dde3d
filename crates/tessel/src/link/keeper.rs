//! The **keeper** is the library's one thread. It sends a worker's messages while the worker's own
//! threads are busy.
//!
//! A body that computes for a second blocks its runtime, but should keep its locks. A blocking
//! program does not run its runtime between calls, but should still release its commits, report
//! dropped handles, and reconnect.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use tessel_base::Time;

use super::Link;
use crate::per_process::PerProcess;

const STACK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Duty {
    /// Keep the locks of the bodies that are running.
    KeepAlive,
    /// Run the worker's timers until it has none.
    RunTimers,
}

type Job = (Duty, Weak<Link>);

/// The way to a process's keeper.
struct Keeper(Sender<Job>);

impl Default for Keeper {
    fn default() -> Self {
        let (sender, jobs) = mpsc::channel();
        let builder = thread::Builder::new().name("tessel-keeper".into()).stack_size(STACK_BYTES);
        if let Err(error) = builder.spawn(move || run(&jobs)) {
            tracing::warn!(
                "could not start a thread, so slow bodies may lose their locks: {error}"
            );
        }
        Self(sender)
    }
}

/// Gives the keeper a job. The first call starts the thread.
pub(super) fn ask(duty: Duty, link: Weak<Link>) {
    static KEEPER: PerProcess<Keeper> = PerProcess::new();
    _ = KEEPER.get().0.send((duty, link));
}

fn run(jobs: &Receiver<Job>) {
    let mut agenda = Agenda::default();
    loop {
        if let Ok(job) = jobs.recv_timeout(agenda.idle_time()) {
            agenda.visit(job);
        }
        agenda.visit_due();
    }
}

/// The jobs to repeat later, by time and then by a serial number.
#[derive(Default)]
struct Agenda {
    jobs: BTreeMap<(Instant, u64), Job>,
    serial: u64,
}

impl Agenda {
    fn idle_time(&self) -> Duration {
        self.jobs.keys().next().map_or(Duration::MAX, |&(due, _)| due - Instant::now())
    }

    fn visit_due(&mut self) {
        let now = Instant::now();
        while let Some(first) = self.jobs.first_entry().filter(|first| first.key().0 <= now) {
            let job = first.remove();
            self.visit(job);
        }
    }

    fn visit(&mut self, job: Job) {
        let Some(link) = job.1.upgrade() else { return };
        let again = match job.0 {
            Duty::KeepAlive => link.then_flush(|| link.worker.keep_alive()),
            Duty::RunTimers => run_timers(&link),
        };
        if let Some(due) = again.and_then(|time| link.instant(time)) {
            self.serial += 1;
            self.jobs.insert((due, self.serial), job);
        }
    }
}

fn run_timers(link: &Link) -> Option<Time> {
    // Cleared first, so that a call that ends during the flush asks again.
    link.keeper_runs_timers.store(false, Ordering::SeqCst);
    let timer = tend(link).min(link.flush());
    (timer != Time::NEVER && !link.keeper_runs_timers.swap(true, Ordering::SeqCst)).then_some(timer)
}

/// Runs the link's task briefly if it has work. Otherwise a program that is idle when its node
/// restarts would not reconnect, and the cluster would keep every variable that it might hold.
fn tend(link: &Link) -> Time {
    let Some(runtime) = link.idle_runtime.get().and_then(Weak::upgrade) else { return Time::NEVER };
    if !link.needs_task() {
        return Time::NEVER;
    }
    runtime.block_on(tokio::task::yield_now());
    Time(link.started.elapsed().as_micros() as u64) + tessel_base::timing::KEEPALIVE
}
