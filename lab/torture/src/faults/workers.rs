//! Faults of workers.

use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::process::Signal;

use super::proxy::End;
use super::schedule::{Fault, Injector, sleep_ms};
use crate::clock::{Nanos, now};
use crate::pool::Pool;
use crate::record::{Scope, Trouble};

const DECK: [Fault; 8] = [
    Fault::KillWorker,
    Fault::PauseWorker,
    Fault::CutWorker,
    Fault::CutWorkerOneWay,
    Fault::LoseWorkerMessage,
    Fault::JumpWorkerClock,
    Fault::KillLockHolder,
    Fault::PauseLockHolder,
];

/// How long a worker gets to win the lock that it must hold when it is stopped.
const LOCK_TIMEOUT: Duration = Duration::from_secs(4);

pub struct WorkerFaults<'a> {
    pub injector: &'a Injector,
    pub pool: &'a mut Pool,
    /// Takes the number of each process once it is dead.
    pub killed: &'a Sender<usize>,
    /// The slots to choose among. The even ones use TCP, and so can be cut off.
    pub slots: usize,
    pub nodes: usize,
}

impl WorkerFaults<'_> {
    pub fn run(mut self, seed: u64) -> Result<()> {
        self.injector.deal(DECK.to_vec(), !seed, |fault, rng| self.strike(fault, rng))
    }

    fn strike(&mut self, fault: Fault, rng: &mut StdRng) -> Result<bool> {
        let slot = match (fault, rng.random_range(0..self.slots)) {
            (Fault::CutWorker | Fault::CutWorkerOneWay | Fault::LoseWorkerMessage, slot) => {
                slot & !1
            }
            (_, slot) => slot,
        };
        let (process, start) = (self.pool.slots[slot].process, now());
        self.injector.say(format_args!("{fault:?} of process {process}"));
        match fault {
            Fault::KillWorker => self.kill(slot, start)?,
            Fault::PauseWorker => self.pause(slot, start, rng),
            Fault::CutWorker => self.cut(slot, [true, true], rng),
            Fault::CutWorkerOneWay => {
                let outward = rng.random();
                self.cut(slot, [outward, !outward], rng);
            }
            Fault::LoseWorkerMessage => return Ok(self.lose(slot, rng)),
            Fault::JumpWorkerClock => {
                return Ok(self.injector.shim.jump(self.pool.slots[slot].pid(), rng).is_ok());
            }
            _ => {
                let halted = self.pool.slots[slot].halt(LOCK_TIMEOUT);
                if halted && fault == Fault::PauseLockHolder {
                    self.pause(slot, start, rng);
                } else {
                    // A worker that has not halted yet might still do so, so it is killed too.
                    self.kill(slot, start)?;
                }
                return Ok(halted);
            }
        }
        Ok(true)
    }

    fn kill(&mut self, slot: usize, start: Nanos) -> Result<()> {
        let process = self.pool.slots[slot].process;
        let scope = Scope::Process(process);
        self.injector.log().troubles.push(Trouble { scope, span: start..Nanos::MAX });
        self.pool.replace(slot)?;
        _ = self.killed.send(process);
        Ok(())
    }

    fn pause(&self, slot: usize, start: Nanos, rng: &mut StdRng) {
        let slot = &self.pool.slots[slot];
        slot.signal(Signal::STOP);
        sleep_ms(rng, 800..2_500);
        slot.signal(Signal::CONT);
        self.injector.trouble(Scope::Process(slot.process), start);
    }

    fn cut(&self, slot: usize, [outward, inward]: [bool; 2], rng: &mut StdRng) {
        let (worker, start) = (End::Worker(slot), now());
        self.injector.network.change(|conditions| {
            for node in (0..self.nodes).map(End::Node) {
                conditions.cuts.extend(outward.then_some((worker, node)));
                conditions.cuts.extend(inward.then_some((node, worker)));
            }
        });
        sleep_ms(rng, 200..2_500);
        self.injector
            .network
            .change(|conditions| conditions.cuts.retain(|&(a, b)| a != worker && b != worker));
        self.injector.trouble(Scope::Process(self.pool.slots[slot].process), start);
    }

    /// Drops a few messages. Each loss also breaks the connection.
    fn lose(&self, slot: usize, rng: &mut StdRng) -> bool {
        let (worker, start, mut lost) = (End::Worker(slot), now(), false);
        for _ in 0..8 {
            self.injector.network.change(|conditions| _ = conditions.losing.insert(worker));
            sleep_ms(rng, 20..150);
            self.injector.network.change(|conditions| lost |= !conditions.losing.remove(&worker));
        }
        self.injector.trouble(Scope::Process(self.pool.slots[slot].process), start);
        lost
    }
}
