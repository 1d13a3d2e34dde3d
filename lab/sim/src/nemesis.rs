//! Chooses faults, and the worst moments at which to inject them.
//!
//! A fault at a random time nearly always lands between transactions. So most faults wait for one
//! protocol step as their trigger, and hit a node that took part in it. Rare steps are chosen as
//! often as common ones.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::NodeId;

use crate::dice::{Dice, ms};
use crate::hazard::{Hazard, Strike};
use crate::plan::Plan;
use crate::world::{Sighting, World};

/// How long a fault waits for its trigger.
const TRIGGER_TIMEOUT: Duration = ms(150);

pub(crate) struct Nemesis<'a> {
    plan: &'a Plan,
    dice: Dice,
    /// The steps seen so far.
    moments: Vec<&'static str>,
}

impl<'a> Nemesis<'a> {
    pub fn new(plan: &'a Plan, dice: Dice) -> Self {
        let mut moments = vec!["sent: commit acknowledged", "sent: new leader", "node restarted"];
        moments.extend(["sent: configuration"; 6].iter().filter(|_| plan.reshapes));
        Self { plan, dice, moments }
    }

    /// Lets the world run up to the next fault and inflicts it, unless `end` comes first.
    pub fn strike(&mut self, world: &mut World, end: Time) {
        let longest = self.plan.lull.min(self.plan.length);
        let lull = self.dice.span(longest / 64, longest);
        self.watch(world, end.min(world.now() + lull), None);
        let moment = self.dice.pick(&self.moments);
        let ambush = self.dice.chance(0.7).then_some(moment);
        let limit = end.min(world.now() + TRIGGER_TIMEOUT);
        let sighting = ambush.and_then(|_| self.watch(world, limit, ambush));
        if world.now() >= end || self.plan.hazards.is_empty() {
            return;
        }
        let victim = match sighting {
            Some(sighting) => self.dice.pick(&sighting.nodes),
            None => self.dice.pick(&world.nodes()),
        };
        if self.dice.chance(0.6) {
            let round = self.plan.hardware.latency + self.plan.hardware.flush;
            world.run_for(self.dice.span(round / 8, round * 2));
        }
        let lasts = self.hit(world, victim);
        if self.plan.hazards == Hazard::FAILOVERS || self.plan.hazards == [Hazard::Split] {
            self.watch(world, end.min(world.now() + lasts + ms(1200)), None);
        }
    }

    /// Inflicts a fault at once, if the plan has any. The next fault needs a worker to aim at, so
    /// this never risks the last one.
    pub fn strike_now(&mut self, world: &mut World) {
        if !self.plan.hazards.is_empty() && world.workers().len() > 1 {
            let victim = self.dice.pick(&world.nodes());
            self.hit(world, victim);
        }
    }

    /// Returns how long the fault lasts.
    fn hit(&mut self, world: &mut World, victim: NodeId) -> Duration {
        let reshapes = self.plan.reshapes && self.dice.chance(0.35);
        let hazard = self.dice.pick(if reshapes { Hazard::MEMBERSHIP } else { &self.plan.hazards });
        let lasts = self.dice.span(self.plan.outage / 16, self.plan.outage);
        let (dice, moments) = (&mut self.dice, &self.moments);
        Strike { world, dice, moments, node: victim, lasts }.inflict(hazard);
        lasts
    }

    fn watch(&mut self, world: &mut World, limit: Time, awaited: Option<&str>) -> Option<Sighting> {
        while world.step(limit) {
            for sighting in &world.sightings {
                if awaited == Some(sighting.moment) {
                    return Some(*sighting);
                }
                if !self.moments.contains(&sighting.moment) {
                    self.moments.push(sighting.moment);
                }
            }
        }
        None
    }
}
