//! The bounds of one check: which transactions run, and how much may go wrong.

use tessel_wire::HostId;

use crate::script::{Claim, Script};

/// A fault, of which one run may have only a limited number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// A message between a gateway and a host is lost.
    Loss,
    /// A gateway gives up on its requests to a leader, which may yet get them.
    Timeout,
    /// A participant asks a gateway to recover a transaction.
    Recovery,
    /// A gateway restarts.
    Crash,
    /// A worker goes to the other gateway.
    Move,
    /// A leader is cut off from its followers, and is eventually replaced.
    Failover,
    /// A leader that is cut off notices it, and resigns.
    Resignation,
    /// A host sweeps its fences, and has its batches released.
    Sweep,
}

const KINDS: usize = Fault::Sweep as usize + 1;

/// How many faults may yet happen, of each kind and in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    each: [u8; KINDS],
    total: u8,
}

impl Budget {
    /// Up to `total` faults, of any kinds.
    pub fn any(total: u8) -> Self {
        Self { each: [total; _], total }
    }

    /// Any of these faults, each as often as it is listed.
    pub fn of(faults: &[Fault]) -> Self {
        let mut each = [0; _];
        faults.iter().for_each(|&fault| each[fault as usize] += 1);
        Self { each, total: faults.len() as u8 }
    }

    pub(crate) fn allows(self, fault: Fault) -> bool {
        self.each[fault as usize] > 0
    }

    pub(crate) fn spend(&mut self, fault: Fault) {
        self.each[fault as usize] -= 1;
        self.total -= 1;
        // This makes budgets that allow the same faults compare equal.
        self.each = self.each.map(|left| left.min(self.total));
    }
}

/// The transactions that run at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// One, on one host.
    OneHost,
    /// One, on two hosts.
    TwoHosts,
    /// One, on three hosts.
    ThreeHosts,
    /// Two on two hosts, each of which writes what the other only read.
    WriteSkew,
    /// One on two hosts, and a one-host commit that writes what the first one read.
    Overtaken,
    /// Two that read and write the same value, each with another host of its own.
    LostUpdate,
    /// A batch of two on two hosts, of which the second has only one.
    Batch,
    /// A batch of two on one host.
    OneHostBatch,
    /// One on two hosts, of which the second decides.
    Decided,
    /// One on three hosts, of which the second decides.
    DecidedOfThree,
    /// The two of `WriteSkew`, each decided by the host that it writes to.
    DecidedSkew,
    /// A deferred take at the second host, whose item the first stores.
    Taken,
    /// That, and a one-host take of the same item.
    RivalTakes,
    /// A one-host claim that stands at an empty queue, and a push onto that queue.
    Standing,
    /// A claim that awaits its item at the second host and stores it at the first, and the item's push.
    Awaited,
    /// A one-host claim whose guard is at another host, and a push onto the guard.
    Guarded,
    /// Two such claims, each of which pushes onto the other's guard.
    CrossedGuards,
}

const TAKEN: Script = Script::claiming(Claim::at(2), &[1, 2]);
const STANDING: Claim = Claim { stands: true, ..Claim::at(2) };
const PUSH: Script = Script { decider: Some(2), ..Script::new(&[], &[2]) };

const fn guarded(host: &'static [u32; 1], guard: u32) -> Script {
    Script::claiming(Claim { guard: Some(guard), ..Claim::at(host[0]) }, host)
}

impl Workload {
    fn scripts(self) -> &'static [Script] {
        match self {
            Self::OneHost => const { &[Script::new(&[], &[1])] },
            Self::TwoHosts => const { &[Script::new(&[], &[1, 2])] },
            Self::ThreeHosts => const { &[Script::new(&[], &[1, 2, 3])] },
            Self::WriteSkew => const { &[Script::new(&[1], &[2]), Script::new(&[2], &[1])] },
            Self::Overtaken => const { &[Script::new(&[1], &[2]), Script::new(&[], &[1])] },
            Self::Batch => {
                const {
                    &[
                        Script { batch: &[1, 2], ..Script::new(&[1], &[1, 2]) },
                        Script { batch: &[1, 2], ..Script::new(&[], &[1]) },
                    ]
                }
            }
            Self::OneHostBatch => {
                const {
                    &[
                        Script { batch: &[1], ..Script::new(&[1], &[1]) },
                        Script { batch: &[1], ..Script::new(&[], &[1]) },
                    ]
                }
            }
            Self::Decided => const { &[Script { decider: Some(2), ..Script::new(&[], &[1, 2]) }] },
            Self::DecidedOfThree => {
                const { &[Script { decider: Some(2), ..Script::new(&[], &[1, 2, 3]) }] }
            }
            Self::DecidedSkew => {
                const {
                    &[
                        Script { decider: Some(2), ..Script::new(&[1], &[2]) },
                        Script { decider: Some(1), ..Script::new(&[2], &[1]) },
                    ]
                }
            }
            Self::Taken => &[TAKEN],
            Self::RivalTakes => const { &[TAKEN, Script::claiming(Claim::at(2), &[2])] },
            Self::Standing => const { &[Script::claiming(STANDING, &[2]), PUSH] },
            Self::Awaited => const { &[Script::claiming(STANDING, &[1, 2]), PUSH] },
            Self::Guarded => const { &[guarded(&[1], 2), PUSH] },
            Self::CrossedGuards => {
                const {
                    &[
                        Script { decider: Some(1), ..guarded(&[1], 2) },
                        Script { decider: Some(2), ..guarded(&[2], 1) },
                    ]
                }
            }
            Self::LostUpdate => const { &[Script::new(&[1], &[1, 2]), Script::new(&[1], &[1, 3])] },
        }
    }
}

/// See the [module](self).
#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub scripts: &'static [Script],
    pub budget: Budget,
}

impl Scenario {
    pub fn new(workload: Workload, budget: Budget) -> Self {
        Self { scripts: workload.scripts(), budget }
    }

    pub fn hosts(self) -> impl Iterator<Item = HostId> {
        let last = self.scripts.iter().flat_map(|script| script.hosts()).max();
        (1..=last.map_or(0, |host| host.0)).map(HostId)
    }
}

pub const GATEWAYS: usize = 2;
