//! Runs Tessel's shipped protocols, the worker's side and Raft included, under seeded faults, and
//! holds what happens to every promise.
//!
//! [`run`] turns a seed into a cluster, a workload and faults. A test can also drive a [`World`] by
//! hand, to tell one story. `docs/testing.md` has more.

pub mod check;
mod dice;
mod ending;
mod hazard;
pub mod history;
pub mod model;
mod nemesis;
mod plan;
mod report;
mod restore;
mod work;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use tessel_core::host::RandomScheduler;
use tessel_core::rules::Rule;

use self::check::residue::Fences;
use self::check::{Promise, Verdict};
use self::dice::Dice;
pub use self::dice::{ms, us};
use self::nemesis::Nemesis;
pub use self::plan::Hardware;
use self::plan::Plan;
pub use self::report::{Probes, Report};
use self::work::{Mix, Theme, Timetable};
pub use self::work::{Patience, Step};
pub use self::world::{Backup, Comeback, Costs, Fault, Order, Packet, Weather, World};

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
    /// Whether programs on timers and leases run too. It cannot be combined with `restores`.
    pub timers: bool,
    /// Whether most faults are clean stops, after which nodes come back with any disk.
    pub stops: bool,
}

/// Runs one seed. The same seed always gives the same report.
pub fn run(seed: u64, options: Options) -> Report {
    if let Some(rule) = options.broken {
        return rule.broken_in(|| run(seed, Options { broken: None, ..options }));
    }
    let mut dice = Dice::new(seed);
    let plan = if options.hours { Plan::draw_hours(&mut dice) } else { Plan::draw(&mut dice) };
    let mut plan =
        Plan { reshapes: options.reshapes, random_scheduler: options.random_scheduler, ..plan };
    plan.has_timers = options.timers;
    if options.random_scheduler && dice.chance(0.5) {
        // The scheduler has most say over items, and ordinary seeds seldom contend for them.
        plan.themes = vec![Theme::Bags, Theme::Queues, Theme::Joins, dice.pick(Theme::ALL)];
    }
    let plan = if options.large { plan.enlarged(&mut dice) } else { plan };
    let plan = if options.stops { plan.with_clean_stops(&mut dice) } else { plan };
    let mut world = World::new(plan.hardware.clone(), dice.seed());
    world.trace.lines = options.trace.then(|| format!("{plan:?}\n{:?}\n", world.map().hosts));
    let verdict = catching(|| {
        let mix = lay_out(&mut world, &plan, &mut dice)?;
        match options.restores {
            true => restore::play(&mut world, &plan, &mix, &mut dice),
            false => play(&mut world, &plan, &mix, &mut dice, |_, _| {}),
        }
    });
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
    let hosts = dice.some_of(&[&world.map().name_hosts[..]; 2].concat());
    Mix::new(plan.clone(), hosts, dice, |steps| world.create(0, steps)).map(Rc::new)
}

/// Runs the load and the faults, and judges them. `interlude` is called before each fault.
fn play(
    world: &mut World,
    plan: &Plan,
    mix: &Rc<Mix>,
    dice: &mut Dice,
    mut interlude: impl FnMut(&mut World, &mut Nemesis),
) -> Verdict {
    let timetable = plan.has_timers.then(|| Timetable::create(world, dice)).transpose()?;
    let wall_clocks_jump = plan.has_timers && dice.chance(0.5);
    let end = world.now() + plan.length;
    let employ = |world: &mut World, worker, dice: &mut Dice| {
        for _ in 0..plan.tasks {
            world.spawn(worker, |context| mix.clone().task(context, dice.fork(), end));
        }
        for timetable in [&timetable; 2].into_iter().flatten() {
            world.spawn(worker, |context| timetable.clone().task(context, dice.fork(), end));
        }
    };
    world.workers().into_iter().for_each(|worker| employ(world, worker, dice));

    let scheduler = plan.random_scheduler.then(|| RandomScheduler::start(dice.seed()));
    if scheduler.is_some() {
        world.excuse_delays(true);
    }
    let mut nemesis = Nemesis::new(plan, dice.fork());
    while world.now() < end {
        interlude(world, &mut nemesis);
        if wall_clocks_jump {
            Timetable::set_a_clock(world, dice);
        }
        let newest = world.workers().pop();
        nemesis.strike(world, end);
        // A forked child goes to work with the handles that it inherited.
        for child in world.workers().into_iter().filter(|&worker| Some(worker) > newest) {
            employ(world, child, dice);
        }
        while world.workers().len() < plan.hardware.workers {
            let worker = world.start_worker(dice.pick(&world.nodes()));
            employ(world, worker, dice);
        }
    }
    world.run_for(dice.span(plan.outage / 16, plan.outage));
    if let Some(scheduler) = scheduler {
        scheduler.stop().into_iter().for_each(|misdeed| world.probes.hit(misdeed));
        world.settle()?;
        world.excuse_delays(false);
    }

    world.settle()?;
    world.complete(dice.pick(&world.workers()), mix.stir())?;
    if let Some(timetable) = timetable {
        let auditor = world.conclude()?;
        timetable.drain(world, auditor)?;
    }
    world.judge(if plan.lingers { Fences::MustGo } else { Fences::MayStay })
}
