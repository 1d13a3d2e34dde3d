//! Which jobs a worker's tasks draw, and how often.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

use crate::clock::now;
use crate::depot::{ID_STEP, OUTBOXES, ROUTINE, RUSH};
use crate::dock::DockCall;
use crate::journal::{Job, Step};
use crate::world::{BRANCH_ACCOUNTS, BRANCHES, ERA, PLAIN_CONTAINERS, TASKS, World, is_bag};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Lister,
    Banker,
    Producer,
    Consumer,
    Raiser,
    Waiter,
    Bumper,
    LongBumper,
    Shipper,
    Docker,
    Sender,
    Picker,
    Pourer,
}

/// The tasks of every worker.
pub const ROLES: [Role; TASKS] = {
    use Role::*;
    [
        Lister, Lister, Lister, Banker, Banker, Producer, Consumer, Consumer, Consumer, Raiser,
        Waiter, Waiter, Waiter, Waiter, Bumper, LongBumper, Shipper, Shipper, Shipper, Docker,
        Sender, Picker, Picker, Picker, Pourer, Pourer,
    ]
};

/// One task's seeded choices.
pub struct Script<'a> {
    role: Role,
    world: &'a World,
    rng: StdRng,
    /// The last number given to a list, a container or the dock. No two tasks' ranges meet.
    unique: i64,
}

impl<'a> Script<'a> {
    pub fn new(world: &'a World, seed: u64, process: usize, task: usize) -> Self {
        let number = (process * TASKS + task) as u64;
        let rng = StdRng::seed_from_u64(seed ^ number.rotate_right(24));
        Self { role: ROLES[task], world, rng, unique: number.cast_signed() * 10_000_000 }
    }

    /// How long to rest before the next call. It keeps a run's record small enough to judge.
    pub fn rest(&mut self) -> Duration {
        let most_ms = match self.role {
            Role::Consumer | Role::Waiter | Role::Bumper | Role::Picker => 20,
            Role::Lister | Role::Banker | Role::Shipper => 40,
            Role::Producer | Role::Docker | Role::Sender => 80,
            Role::Pourer => 160,
            Role::Raiser => 400,
            Role::LongBumper => 2_000,
        };
        Duration::from_millis(self.rng.random_range(0..most_ms))
    }

    /// One call in eight has a deadline, many of them short enough to end while a commit is in
    /// flight. More of the calls that wait at the depot have one, which may end while they stand.
    pub fn deadline(&mut self, job: &Job) -> Option<Duration> {
        let is_hurried = match job {
            Job::Pour { wait, .. } => *wait,
            Job::TakeLater { .. } => self.rng.random_ratio(1, 3),
            _ => false,
        };
        if is_hurried {
            return Some(Duration::from_secs_f64(10_f64.powf(self.rng.random_range(-3.0..0.3))));
        }
        let most_us = if self.rng.random_ratio(1, 8) { 3_000 } else { 300_000 };
        let limit = Duration::from_micros(self.rng.random_range(0..most_us));
        Some(limit).filter(|_| self.rng.random_ratio(1, 8))
    }

    pub fn job(&mut self) -> Job {
        let triggers = self.world.triggers.len();
        match self.role {
            Role::Lister => self.lists(),
            Role::Banker => self.banking(),
            Role::Producer => self.producing(),
            Role::Consumer => self.consuming(),
            Role::Raiser if self.rng.random_ratio(1, 10) => {
                Job::Raise { triggers: self.few(triggers) }
            }
            Role::Raiser => Job::NonChange {
                trigger: self.rng.random_range(0..triggers),
                fails: self.rng.random(),
            },
            Role::Waiter => Job::Wait { triggers: self.few(triggers) },
            Role::Bumper => Job::Bump { long: false },
            Role::LongBumper => Job::Bump { long: true },
            Role::Shipper => Job::Dock(DockCall::Ship { id: self.next_unique() }),
            Role::Docker if self.rng.random_ratio(1, 100) => Job::Retune,
            Role::Docker if self.rng.random() => Job::Dock(DockCall::Unload),
            Role::Docker => Job::Dock(DockCall::Inspect { queue_first: self.rng.random() }),
            Role::Sender if self.rng.random_ratio(1, 200) => Job::Recopy,
            Role::Sender => self.sending(),
            Role::Picker => self.picking(),
            Role::Pourer => Job::Pour {
                amount: self.rng.random_range(1..=4) * if self.rng.random() { 1 } else { -1 },
                wait: self.rng.random(),
                hand: self.rng.random_ratio(4, 5).then(|| self.place()),
            },
        }
    }

    fn sending(&mut self) -> Job {
        let container = self.rng.random_range(PLAIN_CONTAINERS..=RUSH);
        if self.rng.random_ratio(1, 10) {
            return Job::Count { container };
        }
        let id = self.next_unique() * ID_STEP + container as i64;
        Job::Send { container, id, label: self.rng.random_ratio(1, 2).then(|| self.place()) }
    }

    fn picking(&mut self) -> Job {
        let (hand, outbox) = (self.place(), OUTBOXES[self.rng.random_range(0..OUTBOXES.len())]);
        let rush = self.rng.random_ratio(2, 3).then_some(RUSH);
        let routine = ROUTINE[self.rng.random_range(0..ROUTINE.len())];
        let containers = rush.into_iter().chain(routine.iter().copied()).collect();
        let wait = self.rng.random_ratio(3, 4);
        match self.rng.random_range(0..10) {
            0 => Job::Take { containers, wait, pass_on: None },
            1 => Job::Unpack { hand },
            2..4 => Job::TakeLater { containers: vec![outbox], wait: false, hand, outbox: None },
            4 => Job::TakeLater { containers, wait, hand, outbox: Some(outbox) },
            _ => Job::TakeLater { containers, wait, hand, outbox: None },
        }
    }

    fn place(&mut self) -> usize {
        self.rng.random_range(0..self.world.hosts.len())
    }

    fn lists(&mut self) -> Job {
        let era = ((now() - self.world.born) / ERA).min(self.world.eras - 1);
        let (keys, hosts) = (self.world.keys(era), self.world.hosts.len() as u64);
        if self.rng.random_ratio(1, 3) {
            // Each call reads on one host and writes on the other, in either direction. That would
            // expose write skew.
            let (read, written) = if self.rng.random() { (0, 1) } else { (1, 0) };
            let step = |offset, append| Step { key: keys.start + offset, append };
            return Job::Lists(vec![step(read, None), step(written, Some(self.next_unique()))]);
        }
        let only_host = self.rng.random_ratio(1, 3).then(|| self.rng.random_range(0..hosts));
        let read_only = self.rng.random_ratio(1, 4);
        let steps = (0..self.rng.random_range(1..=4)).map(|_| {
            let key = self.rng.random_range(keys.clone());
            let key = only_host.map_or(key, |host| key - key % hosts + host);
            Step { key, append: (!read_only && self.rng.random()).then(|| self.next_unique()) }
        });
        Job::Lists(steps.collect())
    }

    fn banking(&mut self) -> Job {
        let branch = self.rng.random_range(0..BRANCHES);
        if self.rng.random_ratio(1, 3) {
            return Job::Audit { branch, at_once: self.rng.random() };
        }
        let pair = sample(&mut self.rng, BRANCH_ACCOUNTS, 2);
        let [from, to] = [0, 1].map(|which| branch * BRANCH_ACCOUNTS + pair.index(which));
        Job::Transfer { from, to, amount: self.rng.random_range(1..=40) }
    }

    fn producing(&mut self) -> Job {
        let container = self.rng.random_range(0..PLAIN_CONTAINERS);
        if self.rng.random_ratio(1, 4) {
            return Job::Count { container };
        }
        let items = (0..self.rng.random_range(1..=3)).map(|_| self.next_unique()).collect();
        Job::Put { container, items }
    }

    fn consuming(&mut self) -> Job {
        let next = self.rng.random_range(0..PLAIN_CONTAINERS);
        let pass_on = is_bag(next).then(|| (next, self.next_unique()));
        Job::Take {
            containers: self.few(PLAIN_CONTAINERS),
            wait: self.rng.random_ratio(2, 3),
            pass_on,
        }
    }

    /// One or two different indexes below `count`.
    fn few(&mut self, count: usize) -> Vec<usize> {
        let how_many = self.rng.random_range(1..=2);
        sample(&mut self.rng, count, how_many).into_vec()
    }

    fn next_unique(&mut self) -> i64 {
        self.unique += 1;
        self.unique
    }
}
