//! The main part of a seeded run: the load, the faults and the final checks.

use std::cell::Cell;
use std::rc::Rc;

use tessel_host::RandomScheduler;
use tessel_wire::Format;

use crate::check::residue::Fences;
use crate::dice::Dice;
use crate::expiry_load::ExpiryLoad;
use crate::feed::FeedAudit;
use crate::job_load::JobLoad;
use crate::mix::Mix;
use crate::nemesis::Nemesis;
use crate::plan::{Plan, Theme};
use crate::spread_load::SpreadLoad;
use crate::timer_load::TimerLoad;
use crate::tree_load::TreeLoad;
use crate::verdict::Verdict;
use crate::world::{Fault, Order, World};

/// Runs the load and the faults, and judges them. `interlude` is called before each fault.
pub fn play(
    world: &mut World,
    plan: &Plan,
    mix: &Rc<Mix>,
    dice: &mut Dice,
    mut interlude: impl FnMut(&mut World, &mut Nemesis),
) -> Verdict {
    let defers = plan.themes.contains(&Theme::Deferred);
    let timer_load = plan.has_timers.then(|| TimerLoad::create(world, defers, dice)).transpose()?;
    let tree_load = plan.has_trees.then(|| TreeLoad::create(world, dice)).transpose()?;
    let job_load = plan.has_timers.then(|| JobLoad::create(world, dice)).transpose()?;
    let wall_clocks_jump = (plan.has_timers || plan.has_spreads) && dice.chance(0.5);
    let expiry_load = (plan.has_timers && dice.chance(0.5) || plan.has_spreads)
        .then(|| ExpiryLoad::create(world, plan.has_spreads, dice))
        .transpose()?;
    let records = expiry_load.as_ref().and_then(|it| it.map.as_ref());
    let spread_load = records.map(|it| SpreadLoad::create(world, it.whole, dice)).transpose()?;
    let feed = plan.has_feed.then(FeedAudit::default);
    // Otherwise the consumer begins amid the load.
    if let Some(feed) = feed.as_ref().filter(|_| dice.chance(0.5)) {
        feed.keep_running(world, dice.pick(&world.workers()), dice.seed());
        world.run_until("the consumer to begin", |_| feed.has_begun())?;
        feed.back_up(world);
    }
    let end = world.now() + plan.length;
    let employ = |world: &mut World, worker, dice: &mut Dice| {
        for _ in 0..plan.tasks {
            world.spawn(worker, |context| mix.clone().task(context, dice.fork(), end));
        }
        if plan.has_snapshots {
            world.spawn(worker, |context| mix.clone().report(context, dice.fork(), end));
        }
        for tree_load in [&tree_load; 2].into_iter().flatten() {
            world.spawn(worker, |context| tree_load.clone().task(context, dice.fork(), end));
            world.spawn(worker, |context| tree_load.clone().append(context, dice.fork(), end));
        }
        for load in [&expiry_load; 2].into_iter().flatten() {
            world.spawn(worker, |context| load.clone().task(context, dice.fork(), end));
        }
        for (load, is_slow) in [&spread_load; 2].into_iter().flatten().zip([false, true]) {
            world.spawn(worker, |context| load.clone().task(context, dice.fork(), end, is_slow));
        }
        for timer_load in [&timer_load; 2].into_iter().flatten() {
            world.spawn(worker, |context| timer_load.clone().task(context, dice.fork(), end));
        }
        for job_load in [&job_load; 2].into_iter().flatten() {
            world.spawn(worker, |context| job_load.clone().task(context, dice.fork(), end));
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
        if plan.hardware.format < Format::NEWEST && dice.chance(0.5) {
            world.inflict(Fault::Order(Order::Finalise));
        }
        if let Some(feed) = &feed {
            feed.keep_running(world, dice.pick(&world.workers()), dice.seed());
            dice.chance(0.5).then(|| feed.back_up(world));
        }
        if wall_clocks_jump {
            TimerLoad::set_a_clock(world, dice);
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
    if world.map().formats.in_use > plan.hardware.format {
        world.probes.hit("upgrade finalised");
    }
    world.run_for(dice.span(plan.outage / 16, plan.outage));
    if let Some(scheduler) = scheduler {
        scheduler.stop().into_iter().for_each(|misdeed| world.probes.hit(misdeed));
        world.settle()?;
        world.excuse_delays(false);
    }

    world.settle()?;
    world.finalise_after_an_override()?;
    if plan.reads_results {
        // By then a collection has had its chance to delete what only a killed worker's results refer to.
        world.run_for(3 * world.pace().0);
        let is_done = Rc::new(Cell::new(false));
        let (mix, done) = (mix.clone(), is_done.clone());
        world.spawn(dice.pick(&world.workers()), async move |context| {
            mix.read_all_results(context).await;
            done.set(true);
        });
        world.run_until("every doubt's results to be read", |_| is_done.get())?;
    }
    spread_load.iter().try_for_each(|it| it.wind_down(world))?;
    world.complete(dice.pick(&world.workers()), mix.stir())?;
    feed.map_or(Ok(()), |feed| feed.judge(world))?;
    if let Some(tree_load) = tree_load {
        tree_load.conclude(world)?;
    }
    if plan.has_timers || plan.has_spreads {
        let auditor = world.conclude()?;
        timer_load.map_or(Ok(()), |it| it.drain(world, auditor))?;
        spread_load.map_or(Ok(()), |it| it.judge(world, auditor))?;
        job_load.map_or(Ok(()), |it| it.judge(world, auditor))?;
        expiry_load.map_or(Ok(()), |it| it.judge(world, auditor))?;
    }
    world.judge(if plan.lingers { Fences::MustGo } else { Fences::MayStay })
}
