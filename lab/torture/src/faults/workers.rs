//! Faults of workers.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rustix::process::Signal;

use super::proxy::End;
use super::schedule::{Fault, Stage, nap};
use crate::clock::{Nanos, now};
use crate::crew::Crew;
use crate::record::{Scope, Trouble};

const DECK: [Fault; 8] = [
    Fault::KillWorker,
    Fault::PauseWorker,
    Fault::CutWorker,
    Fault::CutWorkerOneWay,
    Fault::LoseWorkerMessage,
    Fault::JumpWorkerClock,
    Fault::KillTurnHolder,
    Fault::PauseTurnHolder,
];

/// How long a worker gets to win the turn that it is to be stopped with.
const TURN_PATIENCE: Duration = Duration::from_secs(4);

pub struct WorkerFaults<'a> {
    pub stage: &'a Stage,
    pub crew: &'a mut Crew,
    /// The seats to choose among. The even ones use TCP, and so can be cut off.
    pub seats: usize,
    pub nodes: usize,
}

impl WorkerFaults<'_> {
    pub fn run(mut self, seed: u64) -> Result<()> {
        self.stage.deal(DECK.to_vec(), !seed, |fault, rng| self.strike(fault, rng))
    }

    fn strike(&mut self, fault: Fault, rng: &mut StdRng) -> Result<bool> {
        let seat = match (fault, rng.random_range(0..self.seats)) {
            (Fault::CutWorker | Fault::CutWorkerOneWay | Fault::LoseWorkerMessage, seat) => {
                seat & !1
            }
            (_, seat) => seat,
        };
        let (process, start) = (self.crew.seats[seat].process, now());
        self.stage.say(format_args!("{fault:?} of process {process}"));
        match fault {
            Fault::KillWorker => self.kill(seat, start)?,
            Fault::PauseWorker => self.pause(seat, start, rng),
            Fault::CutWorker => self.cut(seat, [true, true], rng),
            Fault::CutWorkerOneWay => {
                let outward = rng.random();
                self.cut(seat, [outward, !outward], rng);
            }
            Fault::LoseWorkerMessage => return Ok(self.lose(seat, rng)),
            Fault::JumpWorkerClock => {
                return Ok(self.stage.shim.jump(self.crew.seats[seat].pid(), rng).is_ok());
            }
            _ => {
                let halted = self.crew.seats[seat].halt(TURN_PATIENCE);
                if halted && fault == Fault::PauseTurnHolder {
                    self.pause(seat, start, rng);
                } else {
                    // One that has not halted yet still might, so it is killed too.
                    self.kill(seat, start)?;
                }
                return Ok(halted);
            }
        }
        Ok(true)
    }

    fn kill(&mut self, seat: usize, start: Nanos) -> Result<()> {
        let scope = Scope::Process(self.crew.seats[seat].process);
        self.stage.log().troubles.push(Trouble { scope, span: start..Nanos::MAX });
        Ok(self.crew.replace(seat)?)
    }

    fn pause(&self, seat: usize, start: Nanos, rng: &mut StdRng) {
        let seat = &self.crew.seats[seat];
        seat.signal(Signal::STOP);
        nap(rng, 800..2_500);
        seat.signal(Signal::CONT);
        self.stage.trouble(Scope::Process(seat.process), start);
    }

    fn cut(&self, seat: usize, [outward, inward]: [bool; 2], rng: &mut StdRng) {
        let (worker, start) = (End::Worker(seat), now());
        self.stage.network.change(|weather| {
            for node in (0..self.nodes).map(End::Node) {
                weather.cuts.extend(outward.then_some((worker, node)));
                weather.cuts.extend(inward.then_some((node, worker)));
            }
        });
        nap(rng, 200..2_500);
        self.stage
            .network
            .change(|weather| weather.cuts.retain(|&(a, b)| a != worker && b != worker));
        self.stage.trouble(Scope::Process(self.crew.seats[seat].process), start);
    }

    /// Loses a few messages, and with each the connection.
    fn lose(&self, seat: usize, rng: &mut StdRng) -> bool {
        let (worker, start, mut lost) = (End::Worker(seat), now(), false);
        for _ in 0..8 {
            self.stage.network.change(|weather| _ = weather.doomed.insert(worker));
            nap(rng, 20..150);
            self.stage.network.change(|weather| lost |= !weather.doomed.remove(&worker));
        }
        self.stage.trouble(Scope::Process(self.crew.seats[seat].process), start);
        lost
    }
}
