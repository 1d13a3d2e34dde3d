//! The threads that run a node's [loans](Loan), while its event loop does other work.
//!
//! A thread starts when it is first needed, and sleeps between loans. There is one for each leader that is
//! lent, as far as the machine's cores allow, and the followers are shared among those.

use std::any::Any;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, io, mem, thread};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tessel_node::Loan;

use crate::idleness::Idleness;
use crate::system;

/// The event loop keeps about half of a node's work, so it could seldom feed more threads than this.
const MAX_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;
/// The threads end once nothing has been lent for this long. What a thread has allocated, and others have
/// freed, can be used again only by that thread or after it.
const IDLE_LIMIT: Duration = Duration::from_secs(2);

/// If this is `always` or `never`, the node lends its replicas so whatever its load. It is for tests, and for
/// measuring what lending gains: journal/cores-of-a-node.md. Lending below overload only adds latency.
const OVERRIDE_VARIABLE: &str = "TESSEL_LENDING";

/// The loans that a thread has run and the CPU time that they took, or else its panic.
type Returned = Result<(Vec<Loan>, Duration), Box<dyn Any + Send>>;

/// See the [module](self).
pub struct Borrowers {
    threads: Vec<Borrower>,
    /// How many of them have loans.
    busy: usize,
    most: usize,
    is_forced: bool,
    last_wanted: Instant,
    /// The cores that the loop could use before it was pinned to one.
    cores: CpuSet,
    idleness: Idleness,
}

/// Its thread ends when this is dropped.
struct Borrower {
    loans: Sender<Vec<Loan>>,
    returns: Receiver<Returned>,
}

impl Borrowers {
    pub fn new() -> io::Result<Self> {
        let (most, is_forced) = match env::var(OVERRIDE_VARIABLE).as_deref() {
            Ok("always") => (MAX_THREADS, true),
            Ok("never") => (0, false),
            _ => ((system::cores() / CORES_PER_THREAD).min(MAX_THREADS), false),
        };
        let (cores, last_wanted) = (sched_getaffinity(None)?, Instant::now());
        Ok(Self {
            threads: Vec::new(),
            busy: 0,
            most,
            is_forced,
            last_wanted,
            cores,
            idleness: Idleness::default(),
        })
    }

    /// Whether the node should lend in this turn, which also takes idle cores. If so, there is a thread to lend to.
    pub fn prepare(&mut self, is_wanted: bool, now: Instant) -> bool {
        if self.is_forced || is_wanted && self.most > 0 && self.idleness.has_room(&self.cores, now)
        {
            self.last_wanted = now;
            return self.start_threads(1) > 0;
        }
        if now > self.last_wanted + IDLE_LIMIT {
            self.threads.clear();
        }
        false
    }

    /// Returns how many threads there are, up to `wanted`.
    fn start_threads(&mut self, wanted: usize) -> usize {
        while self.threads.len() < wanted.min(self.most) {
            match Borrower::start(self.cores) {
                Ok(thread) => self.threads.push(thread),
                Err(error) => {
                    tracing::warn!(%error, "could not start another thread for the replicas");
                    self.most = self.threads.len();
                }
            }
        }
        self.threads.len().min(wanted)
    }

    /// Whether there are loans to [collect](Self::collect).
    pub fn have_loans(&self) -> bool {
        self.busy > 0
    }

    /// Starts to run the loans. While the same replicas are lent, each goes to the same thread.
    pub fn hand_out(&mut self, mut loans: Vec<Loan>) {
        if loans.is_empty() {
            return;
        }
        loans.sort_by_key(|loan| !loan.has_leader());
        self.busy = self.start_threads(loans.partition_point(Loan::has_leader).max(1));
        let mut shares = Vec::from_iter(self.threads[..self.busy].iter().map(|_| Vec::new()));
        for (number, loan) in loans.into_iter().enumerate() {
            shares[number % self.busy].push(loan);
        }
        for (thread, share) in self.threads.iter().zip(shares) {
            thread.loans.send(share).expect("a thread lasts as long as its queue");
        }
    }

    /// Waits for all the loans. Also returns the CPU time that they took together.
    pub fn collect(&mut self) -> (Vec<Loan>, Duration) {
        let (mut all, mut cpu) = (Vec::new(), Duration::ZERO);
        for thread in &self.threads[..mem::take(&mut self.busy)] {
            let returned = thread.returns.recv().expect("a thread lasts as long as its queue");
            let (loans, took) = returned.unwrap_or_else(|panic| panic::resume_unwind(panic));
            all.extend(loans);
            cpu += took;
        }
        (all, cpu)
    }
}

impl Borrower {
    fn start(cores: CpuSet) -> io::Result<Self> {
        let ((loans, queue), (give_back, returns)) = (mpsc::channel(), mpsc::channel());
        thread::Builder::new().name("tessel-replicas".into()).spawn(move || {
            _ = sched_setaffinity(None, &cores);
            let run = |mut loans: Vec<Loan>| {
                let before = system::thread_cpu();
                loans.iter_mut().for_each(Loan::run);
                (loans, system::thread_cpu() - before)
            };
            _ = queue.into_iter().try_for_each(|loans| {
                give_back.send(panic::catch_unwind(AssertUnwindSafe(|| run(loans))))
            });
        })?;
        Ok(Self { loans, returns })
    }
}

impl Drop for Borrowers {
    /// A replica may read the data folder, so none may be at work once the folder is unlocked.
    fn drop(&mut self) {
        self.threads[..self.busy].iter().for_each(|thread| drop(thread.returns.recv()));
    }
}
