//! The hazards in which nodes restart beside one that is dead, or seems so.

use std::time::Duration;

use tessel_wire::{NodeId, Replication};

use crate::dice::{ms, us};
use crate::hazard::Strike;
use crate::world::{Comeback, Fault, Order};

impl Strike<'_> {
    /// The silent node may be out of reach of the restarted one alone. Later it is left with that node's
    /// original, if there is one, and with a third node that may just have lost its disk.
    pub(crate) fn restart_beside_silent(&mut self) {
        let Some([node, silent, third]) = self.shuffled_cast() else { return };
        let mut unreachable = self.dice.some_of(&self.world.nodes());
        unreachable.push(node);
        self.after(us(0), split(vec![silent], unreachable));
        let (restarts, comeback) = (self.dice.span(us(100), ms(700)), self.any_comeback(node));
        self.after(restarts, comeback);

        let regroups = restarts + self.dice.span(ms(5100), ms(7000));
        let (group, mut rest) = (vec![node, silent, third], self.world.nodes());
        rest.retain(|it| !group.contains(it));
        if self.dice.chance(0.5) {
            let comeback = self.any_comeback(third);
            self.after(regroups, comeback);
            self.after(regroups, [Fault::Swap(node), Fault::Heal]);
            self.after(regroups, split(vec![node, silent], rest));
        } else {
            self.after(regroups, [Fault::Swap(node), Fault::Heal]);
            self.after(regroups, split(group, rest));
        }
        let ends = regroups + self.dice.pick(&[ms(700), ms(6000)]);
        self.after(ends, [Fault::Heal, Fault::Swap(node)]);
    }

    /// The machine that stays away may first come back for a moment, and one other may have any disk.
    pub(crate) fn blackout_but_one(&mut self) {
        let (away, mut others) = (self.node, self.world.nodes());
        others.retain(|&it| it != away);
        self.world.inflict(Fault::PowerOff(away));
        self.power_off(&others, us(0));
        let unlucky = Fault::Restart(self.dice.pick(&others), self.any_disk());
        self.after(us(1), [unlucky]);
        if self.dice.chance(0.3) {
            let dies = self.lasts + self.dice.span(ms(1), ms(100));
            self.after(self.lasts, [Fault::Restart(away, Comeback::Intact)]);
            self.after(dies, [Fault::PowerOff(away)]);
        }
        self.after(self.lasts + ms(7000), [Fault::Restart(away, Comeback::Intact)]);
    }

    pub(crate) fn resize(&mut self) {
        let count = match self.world.map().replication() {
            Replication::Three => Replication::Five,
            Replication::Five => Replication::Three,
        };
        let wait = self.dice.span(us(100), ms(700)) + self.dice.pick(&[us(0), us(0), ms(5000)]);
        self.after(wait, [Fault::Order(Order::Replicas(count))]);
        if self.dice.chance(0.5) {
            self.restart_beside_silent();
        }
    }

    /// The member that is logged out comes back at any moment, and may fail again as it is logged in.
    pub(crate) fn pair(&mut self) {
        let Some([first, second, out]) = self.shuffled_cast() else { return };
        let (leaves, returns) = self.dice.pick(&[
            (Fault::Kill(out), Fault::Restart(out, Comeback::Intact)),
            (Fault::PowerOff(out), Fault::Restart(out, Comeback::Empty)),
            (Fault::Pause(out), Fault::Resume(out)),
        ]);
        self.world.inflict(leaves.clone());
        let mut wait = self.dice.span(us(100), ms(900));
        self.after(wait, [Fault::Retire(first)]);
        for _ in 0..self.dice.within(1..=4) {
            wait += self.dice.span(ms(200), ms(2500));
            let [node, peer] = self.dice.pick(&[[first, second], [second, first]]);
            let faults = match self.dice.below(9) {
                0 => vec![Fault::BackUp(node), Fault::Retire(node), Fault::Retire(peer)],
                1 => [vec![Fault::Swap(peer)], self.any_comeback(node)].concat(),
                2 => vec![Fault::BootOriginal(node)],
                3 => Vec::new(),
                4 => vec![Fault::BackUp(peer), self.any_clone()(node)],
                5 => vec![Fault::Kill(node), Fault::Restart(node, Comeback::Rebooted)],
                6 => {
                    self.stop_and_clone([node, peer], wait);
                    self.after(wait, [returns.clone()]);
                    continue;
                }
                _ => self.any_comeback(node),
            };
            if faults.is_empty() {
                self.power_off(&[node, peer], wait);
            }
            self.after(wait, faults);
        }
        let back = self.dice.span(wait / 2, wait + ms(1500));
        self.after(back, [returns.clone()]);
        if self.dice.chance(0.3) {
            let again = back + self.dice.span(ms(1), ms(400));
            self.after(again, [leaves]);
            self.after(again + self.lasts, [returns]);
        }
    }

    /// The node stops cleanly, and often its partner too. A clone takes over, before or after the original has
    /// restarted. The original wakes later, beside an old disk of the partner.
    fn stop_and_clone(&mut self, [node, peer]: [NodeId; 2], wait: Duration) {
        let (both_stop, clone) = (self.dice.chance(0.5), self.any_clone());
        self.after(wait, [Fault::Retire(node)]);
        self.after(wait, both_stop.then_some(Fault::Retire(peer)));
        let clones = wait + self.dice.span(ms(200), ms(2000));
        self.after(clones, [Fault::BackUp(peer), clone(node), Fault::Heal]);
        let wakes = clones + self.dice.span(ms(300), ms(1500));
        let mut others = self.world.nodes();
        others.retain(|it| ![node, peer].contains(it));
        self.after(wakes, split(vec![node, peer], others));
        self.after(
            wakes,
            [Fault::Kill(peer), Fault::Swap(node), Fault::Restart(peer, Comeback::Old)],
        );
        self.after(wakes + ms(700), [Fault::Heal, Fault::Swap(node)]);
    }

    fn any_clone(&mut self) -> fn(NodeId) -> Fault {
        self.dice.pick(&[Fault::CloneDisk, Fault::CloneMachine])
    }

    /// The node restarts or is replaced, with any disk.
    fn any_comeback(&mut self, node: NodeId) -> Vec<Fault> {
        match self.dice.chance(0.5) {
            true => vec![Fault::Kill(node), Fault::Restart(node, self.any_disk())],
            false => vec![Fault::ReplaceFolder(node, self.any_disk())],
        }
    }

    fn shuffled_cast(&mut self) -> Option<[NodeId; 3]> {
        let mut cast = self.cast()?;
        cast.rotate_left(self.dice.below(3));
        Some(cast)
    }

    fn after(&mut self, wait: Duration, faults: impl IntoIterator<Item = Fault>) {
        faults.into_iter().for_each(|fault| self.world.inflict_after(wait, fault));
    }
}

fn split(near: Vec<NodeId>, far: Vec<NodeId>) -> [Fault; 2] {
    [Fault::Cut(near.clone(), far.clone()), Fault::Cut(far, near)]
}
