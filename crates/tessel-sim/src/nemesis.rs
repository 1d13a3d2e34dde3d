//! Chooses faults, and the worst moments for them.
//!
//! A fault at a random time nearly always lands between transactions. So most wait in ambush for
//! one step of a protocol, rare steps as often as common ones, and strike a node that took part.

use std::time::Duration;

use tessel_core::Time;
use tessel_wire::NodeId;

use crate::dice::{Dice, ms, us};
use crate::plan::Plan;
use crate::world::{Comeback, Fault, Sighting, Weather, World};

/// A kind of fault, with its ending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hazard {
    Kill,
    PowerOff,
    Blackout,
    DiskLoss,
    Pause,
    Isolation,
    Partition,
    OneWayCut,
    Weather,
    /// Bad weather for one step of a protocol alone.
    Clog,
    SlowDisk,
    /// A slow disk, and a crash with its writes still pending.
    DyingDisk,
    Skew,
    Rumour,
    WorkerKill,
    WorkerPause,
    Disconnect,
    Stall,
}

impl Hazard {
    pub const ALL: &[Self] = {
        use Hazard::*;
        &[
            Kill,
            PowerOff,
            Blackout,
            DiskLoss,
            Pause,
            Isolation,
            Partition,
            OneWayCut,
            Weather,
            Clog,
            SlowDisk,
            DyingDisk,
            Skew,
            Rumour,
            WorkerKill,
            WorkerPause,
            Disconnect,
            Stall,
        ]
    };
    pub const FAILOVERS: &[Self] = &[Self::Kill, Self::PowerOff, Self::Pause, Self::Isolation];
}

/// How long an ambush waits for its moment.
const PATIENCE: Duration = ms(400);

pub(crate) struct Nemesis<'a> {
    plan: &'a Plan,
    dice: Dice,
    /// The steps seen so far.
    moments: Vec<&'static str>,
    /// Workers that it has killed, and not yet replaced.
    pub vacancies: usize,
}

impl<'a> Nemesis<'a> {
    pub fn new(plan: &'a Plan, dice: Dice) -> Self {
        let moments = vec!["sent: commit acknowledged", "sent: new leader", "node restarted"];
        Self { plan, dice, moments, vacancies: 0 }
    }

    /// Lets the world run up to the next fault and inflicts it, unless `end` comes first.
    pub fn strike(&mut self, world: &mut World, end: Time) {
        let longest = self.plan.lull.min(self.plan.length);
        let lull = self.dice.span(longest / 64, longest);
        self.watch(world, end.min(world.now() + lull), None);
        let moment = self.dice.pick(&self.moments);
        let ambush = self.dice.chance(0.7).then_some(moment);
        let limit = end.min(world.now() + PATIENCE);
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
        let hazard = self.dice.pick(&self.plan.hazards);
        let lasts = self.dice.span(self.plan.outage / 16, self.plan.outage);
        for (wait, fault) in self.faults(hazard, victim, lasts, world) {
            if wait.is_zero() { world.inflict(fault) } else { world.inflict_after(wait, fault) }
        }
        if self.plan.hazards == Hazard::FAILOVERS {
            self.watch(world, end.min(world.now() + lasts + ms(1200)), None);
        }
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

    /// The faults that make up `hazard`, each with how long from now it happens.
    fn faults(
        &mut self,
        hazard: Hazard,
        node: NodeId,
        lasts: Duration,
        world: &World,
    ) -> Vec<(Duration, Fault)> {
        let dice = &mut self.dice;
        let (other, worker) = (dice.pick(&world.nodes()), dice.pick(&world.workers()));
        let others: Vec<_> = world.nodes().into_iter().filter(|&peer| peer != node).collect();
        let once = |fault| vec![(us(0), fault)];
        let spell = |fault, ending| vec![(us(0), fault), (lasts, ending)];
        let restart = |node| Fault::Restart(node, Comeback::Intact);
        match hazard {
            Hazard::Kill => spell(Fault::Kill(node), restart(node)),
            Hazard::PowerOff => spell(Fault::PowerOff(node), restart(node)),
            Hazard::Blackout => {
                let dark = if dice.chance(0.6) { world.nodes() } else { vec![node, other] };
                let back = |node| (dice.span(lasts / 4, lasts), restart(node));
                let offs = dark.iter().map(|&node| (us(0), Fault::PowerOff(node)));
                offs.chain(dark.iter().copied().map(back)).collect()
            }
            Hazard::DiskLoss => {
                let comeback =
                    dice.pick(&[Comeback::Old, Comeback::Old, Comeback::Empty, Comeback::Damaged]);
                let (dies, backed_up) = (dice.span(us(100), ms(100)), dice.pick(&[node, other]));
                let back = Fault::Restart(node, comeback);
                vec![
                    (us(0), Fault::BackUp(backed_up)),
                    (dies, Fault::Kill(node)),
                    (dies + lasts, back),
                ]
            }
            Hazard::Pause => spell(Fault::Pause(node), Fault::Resume(node)),
            Hazard::Isolation => spell(Fault::Isolate(node), Fault::Heal),
            Hazard::Partition | Hazard::OneWayCut if others.is_empty() => Vec::new(),
            Hazard::Partition => {
                let (near, far) = (vec![node, other], dice.some_of(&others));
                [
                    once(Fault::Cut(near.clone(), far.clone())),
                    spell(Fault::Cut(far, near), Fault::Heal),
                ]
                .concat()
            }
            Hazard::OneWayCut => {
                let (near, far) = (vec![node], dice.some_of(&others));
                spell(
                    if dice.chance(0.5) { Fault::Cut(near, far) } else { Fault::Cut(far, near) },
                    Fault::Heal,
                )
            }
            Hazard::Weather | Hazard::Clog => {
                let only = (hazard == Hazard::Clog).then(|| dice.pick(&self.moments));
                let odds: &[f64] =
                    if only.is_some() { &[0.0, 0.5, 0.9] } else { &[0.0, 0.02, 0.1, 0.3] };
                let (loss, lateness) = (dice.pick(odds), dice.pick(odds));
                let weather =
                    Weather { loss, lateness, delay: dice.pick(&[ms(8), ms(200), ms(4000)]), only };
                spell(Fault::Weather(weather), Fault::Weather(Weather::default()))
            }
            Hazard::SlowDisk => once(Fault::StallDisk(node, lasts)),
            Hazard::DyingDisk => {
                let dies = dice.span(ms(1), ms(60));
                let stall = Fault::StallDisk(node, dies + ms(1));
                vec![(us(0), stall), (dies, Fault::Kill(node)), (dies + lasts, restart(node))]
            }
            Hazard::Skew => {
                let leap = dice.span(ms(1), Duration::from_secs(4000));
                let skew = Fault::Skew(node, leap, dice.pick(&[1000, 1000, 100, 700, 1500, 4000]));
                let for_node = spell(skew, Fault::Skew(node, us(0), 1000));
                if dice.chance(0.7) { for_node } else { once(Fault::SkewWorker(worker, leap)) }
            }
            Hazard::Rumour => once(Fault::Rumour(other, node)),
            Hazard::WorkerKill => {
                self.vacancies += 1;
                once(Fault::KillWorker(worker))
            }
            Hazard::WorkerPause => spell(Fault::PauseWorker(worker), Fault::ResumeWorker(worker)),
            Hazard::Disconnect => once(Fault::Disconnect(worker)),
            Hazard::Stall => once(Fault::StallConnection(worker, lasts)),
        }
    }
}
