//! A run in two halves. Backups are taken during the first half's load and faults, and each is
//! checked. The last is restored, and the load and faults continue in the new cluster on the same
//! variables. Meanwhile a node comes back with a folder from before the restore.

use std::rc::Rc;

use crate::check;
use crate::dice::{Dice, ms, us};
use crate::mix::Mix;
use crate::plan::Plan;
use crate::verdict::{Promise, Verdict};
use crate::world::{Backup, Comeback, Fault, World};

pub(crate) fn play(world: &mut World, plan: &Plan, mix: &Rc<Mix>, dice: &mut Dice) -> Verdict {
    let backup = back_up_amid_faults(world, plan, mix, dice)?;
    let mut restored = World::restored(plan.hardware.clone(), dice.seed(), &backup);
    std::mem::swap(&mut restored.trace, &mut world.trace);
    std::mem::swap(&mut restored.probes, &mut world.probes);
    restored.excuse_lost_last_chances(world.history().has_few_last_chances);
    *world = restored;
    mix.forget_doubts();

    // An old folder does most harm early, while the other nodes' logs still reach back to their
    // start.
    let node = dice.pick(&world.nodes());
    let comeback = dice.pick(&[Comeback::Unenrolled, Comeback::Refounded]);
    world.run_for(dice.span(us(100), ms(1000)));
    world.inflict(Fault::Kill(node));
    world.inflict(Fault::Restart(node, comeback));
    crate::play::play(world, plan, mix, dice, |_, _| {})
}

fn back_up_amid_faults(
    world: &mut World,
    plan: &Plan,
    mix: &Rc<Mix>,
    dice: &mut Dice,
) -> Verdict<Backup> {
    let (mut backups, mut own) = (Vec::new(), dice.fork());
    crate::play::play(world, plan, mix, dice, |world, nemesis| {
        world.run_for(own.span(us(100), plan.lull.min(plan.length) / 8));
        let taken = world.back_up(|world| {
            world.run_for(own.span(us(1), plan.hardware.latency));
            if own.chance(0.02) {
                nemesis.strike_now(world);
            }
        });
        world.probes.hit(match (&taken, world.is_healthy()) {
            (Err(_), _) => "backup: given up",
            (Ok(_), true) => "backup: taken",
            (Ok(_), false) => "backup: taken amid faults",
        });
        backups.extend(taken);
    })?;
    if backups.is_empty() {
        // A leader that is still transferring the lead to its home would rightly make the single
        // try fail.
        world.await_homes()?;
        let failed = |why| Promise::Progress.broken(format!("a calm backup failed: {why}"));
        backups.push(world.back_up(|_| {}).or_else(failed)?);
    }
    backups.iter().try_for_each(|backup| check::backup::check(&world.history(), backup))?;
    Ok(backups.pop().expect("one was taken"))
}
