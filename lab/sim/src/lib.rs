//! The deterministic simulator. It runs Tessel's shipped protocols, including the worker's side and
//! Raft, under seeded faults, and checks every promise.
//!
//! [`run`] turns a seed into a cluster, a workload and faults. A test can also drive a [`World`] by
//! hand, which is called a **story**. `lab/TESTING.md` has more.

pub mod check;
mod clock_faults;
mod copies;
mod dead_nodes;
pub mod deferred;
mod dice;
mod ending;
mod expiry_load;
mod feed;
mod hazard;
pub mod history;
mod job_events;
mod job_load;
mod lost_tail;
pub mod meter;
mod mix;
pub mod model;
mod nemesis;
mod plan;
mod play;
mod report;
mod restore;
pub mod rules;
mod spread_load;
mod timer_events;
mod timer_load;
mod tree_load;
mod verdict;
mod work;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use tessel_base::allowance::with_steps;
use tessel_base::{Allowance, Rule};
use tessel_gateway::with_stuck_limit;
use tessel_host::with_page_bytes;

pub use self::dice::{ms, us};
pub use self::feed::FeedAudit;
pub use self::report::{Probes, Report};
pub use self::spread_load::list;
pub use self::work::{KindStep, Patience, Step};
pub use self::world::{Backup, Comeback, Costs, Fault, Order, Packet, Weather, World};
pub use self::world::{Hardware, Lending};
use crate::dice::Dice;
use crate::mix::Mix;
use crate::plan::{Plan, Theme};
use crate::play::play;
use crate::verdict::{Promise, Verdict};

/// How to run a seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A rule to switch off.
    pub broken: Option<Rule>,
    /// Whether to fill in [`Report::trace`].
    pub trace: bool,
    /// Whether to run for hours of simulated time, rather than seconds.
    pub hours: bool,
    /// Whether nodes also join, drain and leave.
    pub reshapes: bool,
    /// Whether the hosts' schedulers misbehave at random for as long as there are faults.
    pub random_scheduler: bool,
    /// Whether a backup is taken amid the faults, and the run goes on in a cluster restored from it.
    pub restores: bool,
    /// Whether some values and transactions are of the largest size, and links of limited speed.
    pub large: bool,
    /// Whether most transactions have operations that hosts run at the commit, or feed those.
    pub deferred: bool,
    /// Whether programs on timers and leases run too. It cannot be combined with `restores`.
    pub timers: bool,
    /// Whether workers pass many handles about, and take sponsors as they would in a large cluster.
    pub sponsors: bool,
    /// Whether most faults are clean stops, after which nodes come back with any disk.
    pub stops: bool,
    /// Whether most faults start a second process as a node whose first still lives.
    pub twins: bool,
    /// Half of the faults break the link between just two nodes.
    pub links: bool,
    /// Whether the only faults are splits of the nodes in two, one at a time.
    pub splits: bool,
    /// Whether outages are long, and gateways hand back all but a few of the requests that wait for them.
    pub hand_backs: bool,
    /// Whether bodies use copied variables and counter fields, and some seeds end with an override that
    /// loses data. It cannot be combined with `restores`.
    pub kinds: bool,
    /// Whether half of the faults fill a disk or a memory.
    pub full: bool,
    /// Whether nodes share machines, which go down or are destroyed as a whole.
    pub machines: bool,
    /// Whether hosts have five replicas, or change between three and five.
    pub five: bool,
    /// Whether half of the faults log a member out, and then hit the other two.
    pub pairs: bool,
    /// Whether workers also take snapshots, and run slow bodies that only read.
    pub snapshots: bool,
    /// Whether the cluster is founded in the last release's format, and its upgrade may be finalised amid the faults.
    pub upgrades: bool,
    /// Whether there are spare hosts, and hosts are made and moved as nodes come and go.
    pub grows: bool,
    /// Whether programs on the trees of ordered maps run too. It cannot be combined with `restores`.
    pub trees: bool,
    /// Whether a consumer follows the feed. It cannot be combined with `restores`.
    pub feed: bool,
    /// Whether collections are spread anew. It cannot be combined with `restores`.
    pub spreads: bool,
    /// Whether workers guess their first reads, however often they are wrong.
    pub guesses: bool,
}

/// Runs one seed. The same seed always gives the same report.
pub fn run(seed: u64, options: Options) -> Report {
    if let Some(rule) = options.broken {
        return rule.broken_in(|| run(seed, Options { broken: None, ..options }));
    }
    // A seed's load is too small for the shipped allowance to slice it, so that faults could come between slices.
    let steps = [Allowance::STEPS, 1, Allowance::STEPS, 8][(seed % 4) as usize];
    with_steps(if options.large { Allowance::STEPS } else { steps }, || {
        draw_and_play(seed, options)
    })
}

fn draw_and_play(seed: u64, options: Options) -> Report {
    let mut dice = Dice::new(seed);
    let plan = if options.hours { Plan::draw_hours(&mut dice) } else { Plan::draw(&mut dice) };
    let mut plan =
        Plan { reshapes: options.reshapes, random_scheduler: options.random_scheduler, ..plan };
    (plan.has_timers, plan.has_snapshots) = (options.timers, options.snapshots);
    plan.has_trees = options.trees;
    plan.has_feed = options.feed;
    plan.has_spreads = options.spreads || options.feed && dice.chance(0.3);
    plan.hardware.guesses_recklessly = options.guesses;
    plan.hardware.as_if_among = [0, 0, 0, 20, 1000][(seed % 5) as usize];
    plan.hardware.lending = match seed % 7 {
        0 | 1 => Lending::Always,
        2 => Lending::Fitfully,
        _ => Lending::Never,
    };
    if options.random_scheduler && dice.chance(0.5) {
        // The scheduler has most influence over items, and ordinary seeds seldom contend for them.
        plan.themes = vec![Theme::Bags, Theme::Queues, Theme::Joins, dice.pick(Theme::ALL)];
    }
    if options.kinds {
        plan.themes.extend([Theme::Settings, Theme::Records].repeat(plan.themes.len().div_ceil(3)));
    }
    if options.sponsors {
        plan.hardware.nodes = plan.hardware.nodes.max(dice.pick(&[2, 4, 5, 6]));
        plan.hardware.direct_enrolments = Some(dice.pick(&[0, 0, 1, 2]));
        plan.hardware.firm_after = dice.pick(&[None, None, Some(0), Some(1)]);
        plan.themes.extend([Theme::Handles; 3]);
    }
    if options.upgrades {
        plan.hardware.format = tessel_wire::Format::OLDEST;
    }
    let plan = if options.large { plan.enlarged(&mut dice) } else { plan };
    let plan = if options.deferred { plan.deferring(&mut dice) } else { plan };
    let plan = if options.stops { plan.with_clean_stops(&mut dice) } else { plan };
    let plan = if options.twins { plan.with_twins(&mut dice) } else { plan };
    let plan = if options.links { plan.with_broken_links(&mut dice) } else { plan };
    let plan = if options.splits { plan.with_splits(&mut dice) } else { plan };
    let plan = if options.hand_backs { plan.with_long_outages(&mut dice) } else { plan };
    let twins = if options.twins && options.machines { plan.hazards.clone() } else { Vec::new() };
    let mut plan = if options.machines { plan.with_shared_machines(&mut dice) } else { plan };
    plan.hazards.extend(twins);
    if options.full {
        plan.hazards.extend(vec![hazard::Hazard::Filling; plan.hazards.len().max(1)]);
    }
    let plan = if options.pairs { plan.with_pairs(&mut dice) } else { plan };
    let plan = if options.five { plan.with_five_replicas(&mut dice) } else { plan };
    let plan = if options.grows { plan.growing(&mut dice) } else { plan };
    let stuck_limit = options.hand_backs.then(|| dice.pick(&[0, 0, 1, 3]));
    let is_paged = options.feed && !options.large;
    let page_bytes = is_paged.then(|| dice.pick(&[2 << 10, 16 << 10, 1 << 20]));
    let mut world = World::new(plan.hardware.clone(), dice.seed());
    world.excuse_lost_last_chances(options.hand_backs);
    world.loses_clocks = options.twins;
    world.trace.lines = options.trace.then(|| format!("{plan:?}\n{:?}\n", world.map().hosts));
    let story = || {
        let mix = lay_out(&mut world, &plan, &mut dice)?;
        match options.restores {
            true => restore::play(&mut world, &plan, &mix, &mut dice),
            false => play(&mut world, &plan, &mix, &mut dice, |_, _| {}),
        }
    };
    let mut verdict =
        with_stuck_limit(stuck_limit, || with_page_bytes(page_bytes, || catching(story)));
    if options.kinds && verdict.is_ok() && dice.chance(0.25) {
        let mut sequel = World::new(lost_tail::hardware(&plan.hardware, &mut dice), dice.seed());
        sequel.trace = std::mem::take(&mut world.trace);
        verdict = catching(|| lost_tail::play(&mut sequel, &mut dice));
        world.trace = sequel.trace;
        world.probes.hit("an override lost the end of a log");
    }
    let (trace, digest) = (world.trace.lines.unwrap_or_default(), world.trace.digest);
    Report { verdict, probes: world.probes, trace, digest }
}

/// Turns a failed assertion into a verdict.
pub fn catching(story: impl FnOnce() -> Verdict) -> Verdict {
    catch_unwind(AssertUnwindSafe(story)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied());
        Promise::NoPanic.broken(text.unwrap_or("a panic").to_owned())
    })
}

/// Creates the variables that the run works on.
fn lay_out(world: &mut World, plan: &Plan, dice: &mut Dice) -> Verdict<Rc<Mix>> {
    world.settle()?;
    let hosts = Vec::from_iter(world.map().hosts.keys().copied().skip(1));
    let hosts = dice.some_of(&hosts.repeat(2));
    Mix::new(plan.clone(), hosts, dice, |steps| world.create(0, steps)).map(Rc::new)
}
