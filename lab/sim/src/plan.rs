//! The plan that a seed is expanded into.
//!
//! Each seed enables only a few kinds of fault and of transaction. A run with everything enabled
//! spends its time recovering, and seldom reaches the states that need many faults of one kind.

use std::time::Duration;

use tessel_base::Pace;
use tessel_reclaim::Retention;
use tessel_wire::{Format, Replication};

use crate::dice::{Dice, ms, us};
use crate::hazard::Hazard;
use crate::world::{Costs, Hardware, Lending};

/// Everything that is drawn before a run starts.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub hardware: Hardware,
    /// How long calls keep starting, and faults with them.
    pub length: Duration,
    /// How many tasks each worker has. Occasionally it is a large number.
    pub tasks: usize,
    /// About how many calls all the tasks make together.
    pub calls: usize,
    pub themes: Vec<Theme>,
    /// How many variables there are of each kind. One makes it hot.
    pub spread: usize,
    /// The chance that a call has a deadline short enough to strike in mid-commit.
    pub haste: f64,
    /// Empty for a run without faults.
    pub hazards: Vec<Hazard>,
    /// The longest time between faults.
    pub lull: Duration,
    /// The longest that a fault lasts.
    pub outage: Duration,
    /// Whether to idle at the end until the fences have been swept too.
    pub lingers: bool,
    /// Whether nodes also join, drain and leave.
    pub reshapes: bool,
    /// Whether the hosts' schedulers misbehave at random.
    pub random_scheduler: bool,
    /// Whether some transactions are of the largest size.
    pub is_large: bool,
    /// Whether programs on timers and leases run too.
    pub has_timers: bool,
    pub has_snapshots: bool,
    pub has_trees: bool,
    pub has_feed: bool,
    pub has_spreads: bool,
    /// Whether whoever resolves a doubt also reads the variables in its results.
    pub reads_results: bool,
}

impl Plan {
    pub fn draw(dice: &mut Dice) -> Self {
        let hardware = Hardware {
            nodes: dice.pick(&[1, 2, 2, 3, 3, 3, 3, 3, 4, 4, 5, 6]),
            as_if_among: 0,
            lending: Lending::Never,
            spare_hosts: 0,
            format: Format::NEWEST,
            replication: Replication::Three,
            workers: dice.within(2..=5) as usize,
            latency: dice.span(us(100), ms(3)),
            flush: dice.span(us(100), ms(4)),
            log_limit: dice.pick(&[4, 20, 100, 1000]),
            encodes: dice.chance(0.2),
            reorders: dice.chance(0.6),
            mbit_per_second: None,
            pace: Pace(dice.pick(&[ms(200), ms(200), ms(400), ms(1000)])),
            costs: Costs::default(),
            retention: Retention(dice.pick(&[0, 0, 1, 8])),
            direct_enrolments: None,
            firm_after: None,
            guesses_recklessly: false,
            renames_machines: false,
            layout: "",
        };
        let (hazards, lull) = match dice.below(10) {
            0 => (Vec::new(), ms(1000)),
            // The failovers are far enough apart that a parked call must still wake within a second
            // of each.
            1 | 2 => (Hazard::FAILOVERS.to_vec(), ms(3000)),
            3..6 => {
                ((0..3).map(|_| dice.pick(Hazard::ALL)).collect(), dice.span(ms(100), ms(1600)))
            }
            _ => (dice.some_of(Hazard::ALL), dice.span(ms(50), ms(800))),
        };
        let mut plan = Self {
            hardware,
            length: dice.span(ms(500), ms(4000)),
            tasks: if dice.chance(0.05) { 16 } else { dice.within(1..=4) as usize },
            calls: dice.pick(&[40, 100, 200, 300]),
            themes: if dice.chance(0.3) {
                vec![dice.pick(Theme::ALL), dice.pick(Theme::ALL)]
            } else {
                dice.some_of(Theme::ALL)
            },
            spread: dice.pick(&[1, 2, 2, 3, 4, 8]),
            haste: dice.pick(&[0.0, 0.0, 0.05, 0.3]),
            hazards,
            lull,
            outage: dice.pick(&[ms(100), ms(800), ms(800), ms(3000)]),
            lingers: dice.chance(0.01),
            reshapes: false,
            random_scheduler: false,
            is_large: false,
            has_timers: false,
            has_snapshots: false,
            has_trees: false,
            has_feed: false,
            has_spreads: false,
            reads_results: false,
        };
        if plan.hazards == Hazard::FAILOVERS {
            // Some calls must be parked, and the node away for longer than they may wait.
            plan.themes.extend([Theme::Watching; 3]);
            plan.outage = ms(6000);
        }
        plan
    }

    /// Adds the largest values and transactions, and links on which they take time.
    pub fn enlarged(mut self, dice: &mut Dice) -> Self {
        self.hardware.mbit_per_second = Some(dice.pick(&[200, 1000, 10_000]));
        Self { calls: 40, is_large: true, ..self }
    }

    /// Makes deferred operations the commonest theme. Half of the runs also leave many calls in doubt, and kill workers.
    pub fn deferring(mut self, dice: &mut Dice) -> Self {
        self.reads_results = true;
        if dice.chance(0.5) {
            self.hazards.extend(vec![Hazard::WorkerKill; 1 + self.hazards.len() / 3]);
            self.hardware.retention = Retention(dice.pick(&[1, 8, 8]));
            self.haste = 0.3;
        }
        self.themes.extend(vec![Theme::Deferred; 2 * self.themes.len()]);
        self
    }

    /// Makes clean stops the commonest fault, on enough nodes for hosts to have three replicas.
    pub fn with_clean_stops(mut self, dice: &mut Dice) -> Self {
        self.hardware.nodes = self.hardware.nodes.max(3);
        self.hazards = (0..dice.below(4)).map(|_| dice.pick(Hazard::ALL)).collect();
        self.hazards.extend([
            Hazard::CleanStop,
            Hazard::OldDiskAfterStop,
            Hazard::OldDiskAfterStop,
        ]);
        Self { lull: dice.span(ms(200), ms(1600)), ..self }
    }

    /// Makes two processes as one node the commonest fault, among clean stops and lost disks.
    pub fn with_twins(mut self, dice: &mut Dice) -> Self {
        use Hazard::*;
        self.hardware.nodes = self.hardware.nodes.max(3);
        self.hazards = (0..dice.below(4)).map(|_| dice.pick(Hazard::ALL)).collect();
        self.hazards.extend(dice.some_of(&[CleanStop, DiskLoss, Twins]));
        self.hazards.extend([Twins, OriginalWakes, OriginalWakes]);
        self.hazards.extend(self.reshapes.then_some(SlowMaps));
        let more: &[_] = dice.pick(&[&[][..], &[], &[Override; 3], &[OldMachinesBoot; 3]]);
        self.hazards.extend(more);
        Self { lull: dice.span(ms(200), ms(2500)), length: self.length + ms(1000), ..self }
    }

    /// Makes single broken links half of the faults, on enough nodes for one to be a relay.
    pub fn with_broken_links(mut self, dice: &mut Dice) -> Self {
        self.hardware.nodes = self.hardware.nodes.max(dice.pick(&[3, 4, 5]));
        self.hazards.extend(vec![Hazard::BrokenLink; self.hazards.len().max(1)]);
        Self { lull: dice.span(ms(100), ms(800)), length: self.length + ms(1000), ..self }
    }

    /// Makes splits the only faults, far enough apart that a parked call must wake within a second throughout.
    pub fn with_splits(mut self, dice: &mut Dice) -> Self {
        self.hardware.nodes = self.hardware.nodes.max(dice.pick(&[3, 5, 5, 7, 9]));
        self.themes.extend([Theme::Watching; 3]);
        if dice.chance(0.6) {
            // A worker that has other calls under way soon leaves its node for their sake.
            (self.themes, self.tasks, self.calls) = (vec![Theme::Watching], 1, 40);
        }
        let (hazards, length) = (vec![Hazard::Split], self.length + ms(6000));
        Self { hazards, length, lull: ms(3000), outage: ms(6000), ..self }
    }

    /// Puts several nodes on one machine, and makes half of the faults hit whole machines.
    pub fn with_shared_machines(mut self, dice: &mut Dice) -> Self {
        let (nodes, layout) = dice.pick(&[
            (3, "abcabcab"),
            (3, "aaaaaaaa"),
            (4, "aabcbc"),
            (4, "abcaad"),
            (5, "aaabcbb"),
            (6, "aabbcc"),
            (7, "aabbcde"),
        ]);
        (self.hardware.nodes, self.hardware.layout) = (nodes, layout);
        self.hazards = (0..dice.below(4)).map(|_| dice.pick(Hazard::ALL)).collect();
        self.hazards.extend([Hazard::MachineOutage, Hazard::MachineLoss]);
        Self { lull: dice.span(ms(200), ms(1600)), length: self.length + ms(1000), ..self }
    }

    /// Gives hosts five replicas, or has them change between three and five, and makes half of the faults
    /// restarts beside a node that stays silent for long enough to be skipped.
    pub fn with_five_replicas(mut self, dice: &mut Dice) -> Self {
        use Hazard::*;
        self.hardware.nodes = self.hardware.nodes.max(dice.pick(&[5, 5, 5, 6, 7]));
        let resizes = dice.chance(0.5);
        if !resizes || dice.chance(0.6) {
            self.hardware.replication = Replication::Five;
        }
        let more = [RestartBesideSilent, RestartBesideSilent, BlackoutButOne, Resize, Resize];
        let (more, count) = (&more[..if resizes { 5 } else { 3 }], self.hazards.len().max(3));
        self.hazards.extend((0..count).map(|_| dice.pick(more)));
        Self { lull: dice.span(ms(1500), ms(9000)), length: self.length + ms(12_000), ..self }
    }

    /// Makes half of the faults log a member out of a host of three, and then hit the two that are left.
    pub fn with_pairs(mut self, dice: &mut Dice) -> Self {
        self.hardware.nodes = self.hardware.nodes.max(3);
        self.hazards.extend(vec![Hazard::Pair; self.hazards.len().max(1)]);
        Self { lull: dice.span(ms(500), ms(5000)), length: self.length + ms(5000), ..self }
    }

    /// Gives the cluster spare hosts. Half of the faults then make hosts, move them, or add or remove nodes.
    pub fn growing(mut self, dice: &mut Dice) -> Self {
        use Hazard::*;
        self.hardware.spare_hosts = dice.within(1..=5) as usize;
        let changes = [NewHost, MoveHost, MoveHost, MoveHost, Join, Join, Remove];
        self.hazards.extend((0..self.hazards.len().max(3)).map(|_| dice.pick(&changes)));
        Self { lull: dice.span(ms(100), ms(800)), length: self.length + ms(1000), ..self }
    }

    /// Makes faults last long enough for gateways to take hosts for lost.
    pub fn with_long_outages(mut self, dice: &mut Dice) -> Self {
        self.hardware.nodes = self.hardware.nodes.max(2);
        self.hazards.extend((0..2).map(|_| dice.pick(Hazard::ALL)));
        let outage = dice.pick(&[ms(3000), ms(3000), ms(8000)]);
        Self { outage, length: self.length + ms(2000), ..self }
    }

    /// A run of hours at the default collection period, in which a fault may last an hour.
    pub fn draw_hours(dice: &mut Dice) -> Self {
        let (mut plan, hour) = (Self::draw(dice), Duration::from_secs(3600));
        plan.hardware.pace = Pace::default();
        plan.themes.extend([Theme::Handles; 4]);
        let hazards = dice.some_of(Hazard::LASTING);
        Self { length: 2 * hour, calls: 600, hazards, lull: hour / 2, outage: hour, ..plan }
    }
}

/// A kind of thing for a transaction to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Theme {
    Appends,
    /// Reads one list and appends to another, which is how write skew begins.
    Skew,
    Transfers,
    Reads,
    BlindWrites,
    DependentReads,
    References,
    /// Keeps handles, passes them on, ties them in cycles, and drops them.
    Handles,
    Watching,
    Counters,
    /// A counter close to overflowing.
    Brim,
    Bags,
    Queues,
    BoundedQueues,
    Maps,
    /// Concurrent operations of every kind, so that their requests interleave.
    Joins,
    Branches,
    Failures,
    SlowBodies,
    Long,
    /// Takes and updates that hosts run. Only [`Plan::deferring`] adds it.
    Deferred,
    /// Copied variables. This and the next are used only with [`Options::kinds`](crate::Options::kinds).
    Settings,
    /// Records with a counter field.
    Records,
}

impl Theme {
    #[rustfmt::skip]
    pub const ALL: &[Self] = {
        use Theme::*;
        &[
            Appends, Skew, Transfers, Reads, BlindWrites, DependentReads, References, Watching,
            Counters, Brim, Bags, Queues, BoundedQueues, Joins, Branches, Failures, SlowBodies, Long,
            Maps, Handles, Handles, Handles,
        ]
    };
}
