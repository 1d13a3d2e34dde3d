//! One client of a flood: a process with thousands of calls open on one connection.
//!
//! A line on its standard input begins the overload, and closing that ends the load. It writes its
//! [`Entry`]s to its standard output.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::pending;
use std::os::unix::process::parent_id;
use std::rc::Rc;
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tessel::{Attempt, Error, Failure, Outcome, TArray, TCounter, TVar, Tessel, Tx};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_local, yield_now};
use tokio::time::sleep;

use super::ledger::{Ledger, Wrong};
use super::output::{Entry, TICK, Tick};
use crate::clock::{SECOND, now};
use crate::findings::Promise;
use crate::retry::persist;
use crate::world;

/// The even groups are of variables that are read and then written, and the odd ones of counters.
const GROUPS: u64 = 1 << 15;
/// Enough to keep a node busy, and too few to make a backlog.
const BASELINE_CALLS: usize = 256;
/// In overload a client keeps open this many times the most that it has committed in a second.
const OVERLOAD_FACTOR: u64 = 4;
const MIN_OVERLOAD_CALLS: usize = 5_000;
/// A flood must overload the cluster without taking the cores of the nodes and the usual workers.
const NICENESS: i32 = 10;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);
/// One fault can make thousands of answers wrong. A client records at most this many.
const MAX_WRONGS: u32 = 100;
const GROUPS_READ_AT_ONCE: usize = 256;

#[derive(clap::Args, Debug)]
pub struct Client {
    addresses: String,
    seed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Baseline,
    Overload,
    Drain,
}

/// What a client's tasks share. Each task makes one call after another.
struct Shared {
    tessel: Tessel,
    /// One pair of arrays for each host. Group `n` uses element `n` in some of them.
    arrays: Vec<(TArray<TVar<i64>>, TArray<TCounter>)>,
    ledgers: RefCell<Vec<Ledger>>,
    phase: watch::Receiver<Phase>,
    rng: RefCell<StdRng>,
    tick: RefCell<Tick>,
    /// The most commits of any second so far.
    best_second: Cell<u64>,
    wrongs: Cell<u32>,
}

impl Client {
    pub fn run(&self) -> Result<()> {
        rustix::process::nice(NICENESS)?;
        let (order, phase) = watch::channel(Phase::Baseline);
        let run = parent_id();
        thread::spawn(move || {
            io::stdin().lines().map_while(Result::ok).for_each(|_| _ = order.send(Phase::Overload));
            _ = order.send(Phase::Drain);
            // If the run is gone, so is the cluster that the last calls are waiting for.
            while parent_id() == run {
                thread::sleep(Duration::from_millis(200));
            }
            std::process::exit(1);
        });
        let runtime =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        runtime?.block_on(self.flood(phase))
    }

    async fn flood(&self, phase: watch::Receiver<Phase>) -> Result<()> {
        let tessel = persist(async || Tessel::connect(&self.addresses).await).await?;
        let hosts = persist(async || tessel.hosts().await).await?;
        let create = async |tx: &Tx| {
            let on = hosts.iter().map(|&host| tx.on(host));
            on.map(|tx| Ok((tx.array(GROUPS, 0)?, tx.counters(GROUPS, 0)?))).collect()
        };
        let shared = Rc::new(Shared {
            arrays: persist(async || tessel.atomically(create).await).await?,
            tessel: tessel.clone(),
            ledgers: RefCell::new(vec![Ledger::default(); GROUPS as usize]),
            phase,
            rng: RefCell::new(StdRng::seed_from_u64(self.seed)),
            tick: RefCell::new(Tick { start: now() / TICK * TICK, ..Tick::default() }),
            best_second: Cell::new(0),
            wrongs: Cell::new(0),
        });
        spawn_local(shared.clone().write_ticks());
        shared.load().await?;
        write(&Entry::Drained(now()));
        shared.read_all().await?;
        // The last tick has yet to be written.
        sleep(Duration::from_nanos(2 * TICK)).await;
        tessel.close().await;
        Ok(())
    }
}

impl Shared {
    /// Adds tasks as the phase and the rate require, and returns when all have ended.
    async fn load(self: &Rc<Self>) -> Result<()> {
        let mut tasks = JoinSet::new();
        loop {
            let behind = (OVERLOAD_FACTOR * self.best_second.get()) as usize;
            let wanted = match *self.phase.borrow() {
                Phase::Baseline => BASELINE_CALLS,
                Phase::Overload => behind.max(MIN_OVERLOAD_CALLS),
                Phase::Drain => return tasks.join_all().await.into_iter().collect(),
            };
            while tasks.len() < wanted {
                tasks.spawn_local(self.clone().task());
                if tasks.len().is_multiple_of(BASELINE_CALLS) {
                    yield_now().await;
                }
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn task(self: Rc<Self>) -> Result<()> {
        while *self.phase.borrow() != Phase::Drain {
            self.tick.borrow_mut().open += 1;
            self.call().await?;
            self.tick.borrow_mut().open -= 1;
        }
        Ok(())
    }

    /// One call in eight only reads. One in 64 has a deadline, which most often ends its wait.
    async fn call(&self) -> Result<()> {
        let (group, raises, deadline) = {
            let rng = &mut *self.rng.borrow_mut();
            let limit = rng.random_ratio(1, 64).then(|| rng.random_range(0..4 * SECOND));
            (rng.random_range(0..GROUPS), !rng.random_ratio(1, 8), limit.map(Duration::from_nanos))
        };
        let (start, cells) = (now(), &self.cells(group)?);
        let before = self.enter(group, |ledger| ledger.begun += i64::from(raises));
        // The result is saved here, because a commit that was in doubt returns no value.
        let last_seen = &Cell::new(None);
        let body = async |tx: &Tx| {
            // A counter is raised without being read.
            if !raises || group.is_multiple_of(2) {
                let seen = read(tx, cells).await?;
                self.judge(group, Ledger::check_attempt(&seen));
                last_seen.set(Some(seen[0]));
            }
            for cell in cells.iter().filter(|_| raises) {
                cell.add(tx, 1).await?;
            }
            Ok(())
        };
        let stop = async {
            match deadline {
                Some(limit) => sleep(limit).await,
                None => pending().await,
            }
        };
        let has_committed = match self.tessel.atomically_until(stop, body).await {
            Ok(()) => true,
            Err(Failure::InDoubt(doubt)) => {
                self.tick.borrow_mut().doubts += 1;
                persist(async || self.tessel.resolve(&doubt).await).await? == Outcome::Committed
            }
            Err(Failure::NotApplied(Error::Cancelled)) if deadline.is_some() => false,
            Err(Failure::NotApplied(error)) => {
                if matches!(error, Error::Unreachable(_) | Error::Disconnected) {
                    let tick = &mut *self.tick.borrow_mut();
                    tick.failed_since = tick.failed_since.max(Some(start));
                } else {
                    self.judge(group, Err((Promise::P3, format!("failed for no reason: {error}"))));
                }
                sleep(PAUSE_AFTER_ERROR).await;
                false
            }
        };
        let after = self.enter(group, |ledger| match has_committed {
            true => ledger.committed += i64::from(raises),
            false => ledger.failed += i64::from(raises),
        });
        if let Some(seen) = last_seen.get().filter(|_| has_committed) {
            self.judge(group, after.check_read(&before, seen));
        }
        self.tick.borrow_mut().commits += u64::from(has_committed);
        Ok(())
    }

    async fn read_all(&self) -> Result<()> {
        let groups: Vec<_> = (0..GROUPS).collect();
        for groups in groups.chunks(GROUPS_READ_AT_ONCE) {
            let cells = groups.iter().map(|&group| self.cells(group));
            let cells: Vec<_> = cells.collect::<Result<_, _>>()?;
            let body = async |tx: &Tx| try_join_all(cells.iter().map(|it| read(tx, it))).await;
            let seen = persist(async || self.tessel.atomically(body).await).await?;
            for (&group, seen) in groups.iter().zip(seen) {
                self.judge(group, self.ledgers.borrow()[group as usize].check_last(&seen));
            }
        }
        Ok(())
    }

    /// A group's variables: one, two or three, on hosts that follow one another.
    fn cells(&self, group: u64) -> tessel::Result<Vec<world::Cell>> {
        let (hosts, pair) = (self.arrays.len(), group as usize / 2);
        let arrays = self.arrays.iter().cycle().skip(pair % hosts);
        let cell = |(vars, counters): &(TArray<TVar<i64>>, TArray<TCounter>)| match group % 2 {
            0 => vars.at(group).map(world::Cell::Var),
            _ => counters.at(group).map(world::Cell::Counter),
        };
        arrays.take(hosts.min(1 + pair / hosts % 3)).map(cell).collect()
    }

    /// Changes a group's ledger, and returns it.
    fn enter(&self, group: u64, change: impl FnOnce(&mut Ledger)) -> Ledger {
        let ledger = &mut self.ledgers.borrow_mut()[group as usize];
        change(ledger);
        *ledger
    }

    fn judge(&self, group: u64, checked: Result<(), Wrong>) {
        if let Err((promise, what)) = checked
            && self.wrongs.get() < MAX_WRONGS
        {
            self.wrongs.update(|wrongs| wrongs + 1);
            write(&Entry::Wrong(promise, format!("group {group}, at {}: {what}", now())));
        }
    }

    async fn write_ticks(self: Rc<Self>) {
        let mut recent = VecDeque::<Tick>::new();
        loop {
            sleep(Duration::from_nanos(TICK - now() % TICK)).await;
            let (start, open) = (now() / TICK * TICK, self.tick.borrow().open);
            let tick = self.tick.replace(Tick { start, open, ..Tick::default() });
            write(&Entry::Tick(tick));
            // The calls stayed open in any ticks that the process was too busy to count.
            for start in (tick.start + TICK..start).step_by(TICK as usize) {
                write(&Entry::Tick(Tick { start, open, ..Tick::default() }));
            }
            recent.push_back(tick);
            recent.retain(|tick| tick.start + SECOND >= start);
            let commits = recent.iter().map(|tick| tick.commits).sum();
            self.best_second.update(|best| best.max(commits));
        }
    }
}

async fn read(tx: &Tx, cells: &[world::Cell]) -> Attempt<Vec<i64>> {
    try_join_all(cells.iter().map(|cell| cell.count(tx))).await
}

fn write(entry: &Entry) {
    println!("{}", serde_json::to_string(entry).expect("entries always encode"));
}
