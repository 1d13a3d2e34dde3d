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
mod work;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use tessel_core::rules::Rule;

use self::check::residue::Fences;
use self::check::{Promise, Verdict};
use self::dice::Dice;
pub use self::dice::{ms, us};
use self::nemesis::Nemesis;
pub use self::plan::Hardware;
use self::plan::Plan;
pub use self::report::{Probes, Report};
use self::work::Mix;
pub use self::work::{Patience, Step};
pub use self::world::{Comeback, Fault, Order, Packet, Weather, World};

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
}

/// Runs one seed. The same seed always gives the same report.
pub fn run(seed: u64, options: Options) -> Report {
    if let Some(rule) = options.broken {
        return rule.broken_in(|| run(seed, Options { broken: None, ..options }));
    }
    let mut dice = Dice::new(seed);
    let plan = if options.hours { Plan::draw_hours(&mut dice) } else { Plan::draw(&mut dice) };
    let plan = Plan { reshapes: options.reshapes, ..plan };
    let mut world = World::new(plan.hardware.clone(), dice.seed());
    world.trace.lines = options.trace.then(|| format!("{plan:?}\n{:?}\n", world.map().hosts));
    let verdict = catching(|| play(&mut world, &plan, &mut dice));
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

fn play(world: &mut World, plan: &Plan, dice: &mut Dice) -> Verdict {
    world.settle()?;
    let hosts = dice.some_of(&[&world.map().name_hosts[..]; 2].concat());
    let mix = Rc::new(Mix::new(plan.clone(), hosts, dice, |steps| world.create(0, steps))?);
    let end = world.now() + plan.length;
    let employ = |world: &mut World, worker, dice: &mut Dice| {
        for _ in 0..plan.tasks {
            world.spawn(worker, |context| mix.clone().task(context, dice.fork(), end));
        }
    };
    world.workers().into_iter().for_each(|worker| employ(world, worker, dice));

    let mut nemesis = Nemesis::new(plan, dice.fork());
    while world.now() < end {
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

    world.settle()?;
    world.complete(dice.pick(&world.workers()), mix.stir())?;
    world.judge(if plan.lingers { Fences::MustGo } else { Fences::MayStay })
}
