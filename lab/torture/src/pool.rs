//! The worker processes of a run. Each has a slot, which a new process takes if it is killed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::findings::{Promise, Violation};
use crate::worker::orders::{HALT, Worker};

pub struct Pool {
    /// What every worker is told. Its process number is the last one used.
    orders: Worker,
    env: Vec<(String, String)>,
    pub slots: Vec<Slot>,
    pub violations: Vec<Violation>,
}

pub struct Slot {
    addresses: String,
    pub process: usize,
    child: Child,
}

impl Pool {
    /// Starts one worker for each list of addresses.
    pub fn start(
        orders: Worker,
        addresses: Vec<String>,
        env: Vec<(String, String)>,
    ) -> io::Result<Self> {
        let mut pool = Self { orders, env, slots: Vec::new(), violations: Vec::new() };
        for addresses in addresses {
            let slot = pool.spawn(addresses)?;
            pool.slots.push(slot);
        }
        Ok(pool)
    }

    /// How many processes have worked, counting the run's own, which is process 0.
    pub fn processes(&self) -> usize {
        self.orders.process + 1
    }

    /// Kills a worker, and starts another in its slot.
    pub fn replace(&mut self, slot: usize) -> io::Result<()> {
        if let Some(status) = self.slots[slot].child.try_wait()? {
            self.blame(slot, &format!("stopped by itself ({status})"));
        }
        self.slots[slot] = self.spawn(self.slots[slot].addresses.clone())?;
        Ok(())
    }

    /// Tells these workers to finish, and waits for them. One that does not in time is killed.
    pub fn finish(&mut self, slots: std::ops::Range<usize>, timeout: Duration) -> io::Result<()> {
        let deadline = Instant::now() + timeout;
        self.slots[slots.clone()].iter_mut().for_each(|slot| slot.child.stdin = None);
        for slot in slots {
            let child = &mut self.slots[slot].child;
            while child.try_wait()?.is_none() && Instant::now() < deadline {
                thread::sleep(Duration::from_millis(20));
            }
            match child.try_wait()? {
                Some(status) if status.success() => {}
                Some(status) => self.blame(slot, &format!("stopped by itself ({status})")),
                None => {
                    child.kill()?;
                    self.blame(slot, "still had calls open long after the last fault");
                }
            }
        }
        Ok(())
    }

    fn spawn(&mut self, addresses: String) -> io::Result<Slot> {
        self.orders.process += 1;
        let Worker { run, world, process, seed, .. } = &self.orders;
        let mut command = Command::new(env::current_exe()?);
        command.args(["torture", "worker"]).arg(run).args([world, &addresses]);
        command.args([process.to_string(), seed.to_string()]).envs(self.env.iter().cloned());
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::create(self.log(*process))?);
        // A process that is killed at once has still left a journal.
        crate::journal::Journal::create(run, *process)?;
        Ok(Slot { addresses, process: *process, child: command.spawn()? })
    }

    fn blame(&mut self, slot: usize, what: &str) {
        let process = self.slots[slot].process;
        let said = fs::read_to_string(self.log(process)).unwrap_or_default();
        let what = format!("process {process} {what}. {}", said.trim());
        self.violations.push(Violation::new(Promise::P6, what));
    }

    fn log(&self, process: usize) -> std::path::PathBuf {
        self.orders.run.join(format!("process-{process}.log"))
    }
}

impl Slot {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) {
        _ = kill_process(Pid::from_child(&self.child), signal);
    }

    /// Pauses the worker, and returns once it has stopped or ended.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        _ = waitid(WaitId::Pid(Pid::from_child(&self.child)), options);
    }

    /// Orders the worker to stop itself while it holds a lock. Returns whether it did so within
    /// `timeout`.
    pub fn halt(&mut self, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        _ = self.child.stdin.as_mut().map(|orders| writeln!(orders, "{HALT}"));
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG;
        while Instant::now() < deadline {
            if matches!(waitid(WaitId::Pid(Pid::from_child(&self.child)), options), Ok(Some(_))) {
                return true;
            }
            thread::sleep(Duration::from_millis(2));
        }
        false
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
