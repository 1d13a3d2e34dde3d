//! The kinds of fault, and the seeded schedule on which they are injected.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use super::proxy::Network;
use super::shim::Shim;
use crate::clock::{Nanos, SECOND, now};
use crate::findings::{Promise, Violation};
use crate::forker::fork_worker;
use crate::record::{Scope, Trouble};

/// A run at least this long continues until every kind of fault has been injected.
pub const FULL_RUN: Nanos = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    KillNode,
    KillSeveral,
    KillAll,
    PauseNode,
    PauseSeveral,
    PauseAll,
    CutNode,
    CutOneWay,
    CutLink,
    Partition,
    LoseMessages,
    /// Every link is slowed to 50 Mbit/s, and must carry a transaction of the largest size.
    SlowLinks,
    /// One host is sent several transactions of the largest size at once, more than a frame holds.
    LargeCommits,
    JumpClock,
    FullDisk,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    /// Kills, pauses, cuts, losses and jumps in quick succession, with no time to recover.
    PileUp,
    /// SIGTERM, and a restart.
    StopNode,
    /// One node is killed, and a second is stopped cleanly. The cluster must serve once that is
    /// back.
    StopWithOneDead,
    /// A node is stopped cleanly twice, and the second time gets back its folder from the first.
    StopAndOldDisk,
    /// A paused node is started again on another folder, and then wakes as a peer restarts.
    TwinNode,
    DrainNode,
    /// A node joins, is given replicas, and is removed.
    AddNode,
    /// A node joins and is given replicas, but then dies and is replaced.
    ReplaceNode,
    KillWorker,
    PauseWorker,
    CutWorker,
    CutWorkerOneWay,
    LoseWorkerMessage,
    JumpWorkerClock,
    #[serde(rename = "kill_turn_holder")]
    KillLockHolder,
    #[serde(rename = "pause_turn_holder")]
    PauseLockHolder,
    /// A worker forks, and leaves its handles to a child that has yet to run.
    ForkWorker,
}

/// The state that all decks share: the means to inject faults, and the record of them.
pub struct Injector {
    pub network: Network,
    pub shim: Shim,
    pub started: Nanos,
    pub length: Nanos,
    pub log: Mutex<Log>,
}

#[derive(Default)]
pub struct Log {
    /// How often each kind in the decks has taken effect.
    pub fired: BTreeMap<Fault, u64>,
    pub troubles: Vec<Trouble>,
    pub violations: Vec<Violation>,
}

impl Injector {
    /// Injects faults from `deck` until the time is up. `strike` returns whether its fault took
    /// effect.
    pub(super) fn deal(
        &self,
        mut deck: Vec<Fault>,
        seed: u64,
        mut strike: impl FnMut(Fault, &mut StdRng) -> Result<bool>,
    ) -> Result<()> {
        self.log().fired.extend(deck.iter().map(|&fault| (fault, 0)));
        let mut dealer = StdRng::seed_from_u64(seed);
        let mut deals = 0;
        loop {
            deck.shuffle(&mut dealer);
            for &fault in &deck {
                let all_fired = deck.iter().all(|fault| self.log().fired[fault] > 0);
                if is_over(now() - self.started, self.length, all_fired, deals) {
                    return Ok(());
                }
                let rng = &mut StdRng::from_rng(&mut dealer);
                sleep_ms(rng, 100..1_300);
                let fired = strike(fault, rng)?;
                *self.log().fired.entry(fault).or_default() += u64::from(fired);
            }
            deals += 1;
        }
    }

    /// Has one worker after another fork, until the time is up.
    pub fn fork_workers(&self, run: &Path, addresses: &[String], seed: u64) -> Result<()> {
        self.deal(vec![Fault::ForkWorker], seed.rotate_left(32), |_, rng| {
            if let Err(error) = fork_worker(run, addresses, rng) {
                self.log().violations.push(Violation::new(Promise::P6, format!("{error:#}")));
            }
            Ok(true)
        })
    }

    /// The kinds that a full run should have fired, and did not.
    pub fn unfired(&self) -> Vec<Fault> {
        let log = self.log();
        let unfired = log.fired.iter().filter(|&(_, &count)| count == 0 && self.length >= FULL_RUN);
        unfired.map(|(&fault, _)| fault).collect()
    }

    /// Notes that `scope` was in trouble from `start` until now.
    pub fn trouble(&self, scope: Scope, start: Nanos) {
        self.log().troubles.push(Trouble { scope, span: start..now() });
    }

    pub fn say(&self, what: std::fmt::Arguments) {
        eprintln!("{:7.3} s  {what}", (now() - self.started) as f64 / SECOND as f64);
    }

    pub fn log(&self) -> std::sync::MutexGuard<'_, Log> {
        self.log.lock().expect("no holder panics")
    }
}

/// A full run gives up on a kind of fault only once it has tried it twice, however long that takes.
fn is_over(elapsed: Nanos, length: Nanos, all_fired: bool, deals: u32) -> bool {
    let gives_up = elapsed >= 2 * length && deals >= 2;
    elapsed >= length && (all_fired || length < FULL_RUN || gives_up)
}

pub fn sleep_ms(rng: &mut StdRng, ms: Range<u64>) {
    thread::sleep(Duration::from_millis(rng.random_range(ms)));
}

#[test]
fn a_full_run_deals_its_whole_deck_however_slowly() {
    assert!(!is_over(10 * FULL_RUN, FULL_RUN, false, 0));
    assert!(!is_over(10 * FULL_RUN, FULL_RUN, false, 1));
    assert!(is_over(2 * FULL_RUN, FULL_RUN, false, 2));
    assert!(is_over(FULL_RUN, FULL_RUN, true, 1));
    assert!(is_over(SECOND, SECOND, false, 0));
}
