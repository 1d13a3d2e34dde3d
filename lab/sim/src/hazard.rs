//! A **hazard** is a kind of failure that a seed can inject. Each consists of a few faults and
//! their ends.

use std::time::Duration;

use tessel_io::Fullness;
use tessel_wire::capacity::Resource;
use tessel_wire::placement::Wish;
use tessel_wire::{NodeId, Standing};

use crate::dice::{Dice, ms, us};
use crate::world::{Comeback, Fault, Order, Weather, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    Kill,
    PowerOff,
    /// Two machines lose power, or all of them.
    Blackout,
    /// Disks stall, and power fails with their writes still pending.
    Brownout,
    DiskLoss,
    /// A replica forgets what only it and the leader had, just as the leader goes away.
    LostEntries,
    /// A node is stopped cleanly, often with another one away, and comes back with any disk.
    CleanStop,
    /// A replica comes back from a clean stop, and later from a copy of its disk as it was at that
    /// stop.
    OldDiskAfterStop,
    Pause,
    Isolation,
    /// A leader is cut off, with a clock so slow that it does not notice.
    StaleLeader,
    Partition,
    /// The nodes are split in two, and workers reach both sides.
    Split,
    OneWayCut,
    Weather,
    /// The messages of one protocol step are lost or delayed.
    Clog,
    SlowDisk,
    /// A machine has a slow disk or half its CPU, often for long enough to lose its leads.
    SlowMachine,
    Skew,
    /// One host's clock jumps ahead, and requests stop carrying clocks to the other hosts.
    ClockLeap,
    Rumour,
    WorkerKill,
    /// A worker forks. The child may be stopped at once, and the parent may exit or be killed.
    WorkerFork,
    WorkerPause,
    WorkerSkew,
    Disconnect,
    Stall,
    Join,
    Drain,
    Remove,
    /// A node is declared gone, though it may be running or come back.
    DeclareGone,
    /// A node is marked absent, as if it had long been silent. It may or may not be.
    Absence,
    /// A node is stopped cleanly, and started again.
    CleanRestart,
    /// A node is replaced while it is only paused, and the two processes then take turns.
    Twins,
    /// The original wakes beside peers that lack the latest commits, or have restarted.
    OriginalWakes,
    /// A node is replaced or restarted while a peer is away, and is told not to wait for that peer. The
    /// original then wakes beside the peer.
    Override,
    /// Two of a host's nodes are replaced in turn, and then both their old machines boot.
    OldMachinesBoot,
    /// Nodes are slow to save their maps, often as one joins, and may lose power meanwhile.
    SlowMaps,
    /// The link between two nodes is cut, one way or both, for long enough that they go round it.
    BrokenLink,
    /// All the nodes of a machine lose power, or are cut off from the other machines.
    MachineOutage,
    /// A machine loses all its disks, often after it has run without the others for a while.
    MachineLoss,
    /// A node runs short of disk or memory, or its disk fills completely and may stand still.
    Filling,
    /// One of five replicas restarts or is replaced, and cannot reach another for long enough to skip it.
    RestartBesideSilent,
    /// Every machine loses power, and one stays away for long enough to be skipped.
    BlackoutButOne,
    /// The number of replicas is changed, often just as a node restarts.
    Resize,
    /// A member is logged out, and the other two restart, lose power or are replaced.
    Pair,
    /// A worker asks for a host.
    NewHost,
    /// A host is given another home, as the balancer would give it.
    MoveHost,
}

impl Hazard {
    #[rustfmt::skip]
    pub const ALL: &[Self] = {
        use Hazard::*;
        &[
            Kill, PowerOff, Blackout, Brownout, DiskLoss, LostEntries, Pause, Isolation, StaleLeader,
            Partition, OneWayCut, Weather, Clog, SlowDisk, Skew, ClockLeap, Rumour,
            WorkerKill, WorkerFork, WorkerPause, WorkerSkew, Disconnect, Stall, SlowMachine,
            CleanStop, OldDiskAfterStop,
        ]
    };
    /// The hazards that make a node or a worker silent.
    pub const LASTING: &[Self] = {
        use Hazard::*;
        &[Kill, PowerOff, Pause, Isolation, Partition, WorkerKill, WorkerFork, WorkerPause, Stall]
    };
    #[rustfmt::skip]
    pub const MEMBERSHIP: &[Self] = {
        use Hazard::*;
        &[Join, Join, Drain, Drain, Remove, DeclareGone, Absence, Absence, CleanRestart]
    };
    pub const FAILOVERS: &[Self] = &[Self::Kill, Self::PowerOff, Self::Pause, Self::Isolation];
}

/// One hazard that is about to be injected at one node.
pub struct Strike<'a> {
    pub world: &'a mut World,
    pub dice: &'a mut Dice,
    /// The protocol steps that can be clogged.
    pub moments: &'a [&'static str],
    pub node: NodeId,
    pub lasts: Duration,
}

impl Strike<'_> {
    pub fn inflict(mut self, hazard: Hazard) {
        let (node, lasts) = (self.node, self.lasts);
        let other = self.dice.pick(&self.world.nodes());
        let worker = self.dice.pick(&self.world.workers());
        let leap = self.dice.span(ms(1), Duration::from_secs(4000));
        match hazard {
            Hazard::Kill => self.spell(Fault::Kill(node), Fault::Restart(node, Comeback::Intact)),
            Hazard::PowerOff => self.power_off(&[node], us(0)),
            Hazard::Blackout if self.dice.chance(0.4) => self.power_off(&[node, other], us(0)),
            Hazard::Blackout => self.power_off(&self.world.nodes(), us(0)),
            Hazard::Brownout => self.brownout(),
            Hazard::DiskLoss => {
                let dies = self.dice.span(us(100), ms(100));
                self.lose_disk(node, dies, dies + lasts);
            }
            Hazard::LostEntries => self.amnesia(),
            Hazard::CleanStop => self.clean_stop(other),
            Hazard::OldDiskAfterStop => self.old_disk_after_stop(),
            Hazard::Pause => self.spell(Fault::Pause(node), Fault::Resume(node)),
            Hazard::Isolation => self.spell(Fault::Isolate(node), Fault::Heal),
            Hazard::StaleLeader => {
                self.lasts += ms(400);
                self.spell(Fault::Isolate(node), Fault::Heal);
                self.skew(us(0), 100);
            }
            Hazard::Partition => {
                let (near, far) = (vec![node, other], self.dice.some_of(&self.world.nodes()));
                self.world.inflict(Fault::Cut(near.clone(), far.clone()));
                self.spell(Fault::Cut(far, near), Fault::Heal);
            }
            Hazard::Split => {
                let mut side = self.world.nodes();
                side.retain(|&it| it == node || it != other && self.dice.chance(0.5));
                self.spell(Fault::Split(side), Fault::Heal);
            }
            Hazard::OneWayCut => {
                let mut sides = [vec![node], self.dice.some_of(&self.world.nodes())];
                sides.rotate_left(self.dice.below(2));
                let [senders, hearers] = sides;
                self.spell(Fault::Cut(senders, hearers), Fault::Heal);
            }
            Hazard::BrokenLink => {
                let both = vec![node, other];
                let (senders, hearers) = match self.dice.below(4) {
                    0 => (vec![node], vec![other]),
                    1 => (vec![other], vec![node]),
                    _ => (both.clone(), both),
                };
                self.lasts += self.dice.span(ms(300), ms(6000));
                self.spell(Fault::Cut(senders, hearers), Fault::Heal);
            }
            Hazard::Weather => self.storm(None, &[0.0, 0.02, 0.1, 0.3]),
            Hazard::Clog => {
                let step = self.dice.pick(self.moments);
                self.storm(Some(step), &[0.0, 0.5, 0.9]);
            }
            Hazard::SlowDisk => self.world.inflict(Fault::StallDisk(node, lasts)),
            Hazard::Filling => self.fill(),
            Hazard::SlowMachine => {
                let fault =
                    self.dice.pick(&[Fault::SlowFlushes, Fault::HalveCpu, Fault::SlowLinks]);
                let span = self.dice.span(ms(10), ms(100));
                self.lasts += self.dice.pick(&[us(0), ms(3000)]);
                self.spell(fault(node, span), fault(node, us(0)));
            }
            Hazard::Skew => {
                let pace = self.dice.pick(&[1000, 1000, 100, 700, 1500, 4000]);
                self.skew(leap, pace);
            }
            Hazard::ClockLeap => {
                self.weather(Weather { muffles_clocks: true, ..Weather::default() });
                self.skew(leap, 4000);
            }
            Hazard::Rumour => self.world.inflict(Fault::Rumour(other, node)),
            Hazard::WorkerKill => self.world.inflict(Fault::KillWorker(worker)),
            Hazard::WorkerFork => self.fork(worker),
            Hazard::WorkerPause => {
                self.spell(Fault::PauseWorker(worker), Fault::ResumeWorker(worker))
            }
            Hazard::WorkerSkew => self.world.inflict(Fault::SkewWorker(worker, leap)),
            Hazard::Disconnect => self.world.inflict(Fault::Disconnect(worker)),
            Hazard::Stall => self.world.inflict(Fault::StallConnection(worker, lasts)),
            Hazard::Join => self.world.inflict(Fault::Order(Order::Join)),
            Hazard::NewHost => self.world.wish(Wish::Own(self.dice.seed())),
            Hazard::MoveHost => {
                let host = self.dice.pick(&Vec::from_iter(self.world.map().hosts.keys().copied()));
                self.world.inflict(Fault::Order(Order::Give(node, host)));
            }
            Hazard::Drain => self.spell(
                Fault::Order(Order::Stand(node, Standing::Drained)),
                Fault::Order(Order::Undrain(node)),
            ),
            Hazard::Remove => {
                self.world.inflict(Fault::Order(Order::Stand(node, Standing::Leaving)))
            }
            Hazard::DeclareGone => self.replace(Order::Stand(node, Standing::Gone)),
            Hazard::Absence => self.replace(Order::Miss(node)),
            Hazard::Twins => self.twins(),
            Hazard::OriginalWakes => self.original_wakes(),
            Hazard::Override => self.override_wait(),
            Hazard::OldMachinesBoot => self.old_machines_boot(),
            Hazard::SlowMaps => self.slow_maps(),
            Hazard::MachineOutage if self.dice.chance(0.5) => self.cut_off_machine(lasts),
            Hazard::MachineOutage => self.power_off(&self.world.nodes_beside(node), us(0)),
            Hazard::MachineLoss => self.lose_machine(),
            Hazard::RestartBesideSilent => self.restart_beside_silent(),
            Hazard::BlackoutButOne => self.blackout_but_one(),
            Hazard::Resize => self.resize(),
            Hazard::Pair => self.pair(),
            Hazard::CleanRestart => {
                self.lasts += ms(400);
                self.spell(Fault::Retire(node), Fault::Restart(node, Comeback::Intact));
            }
        }
    }

    fn spell(&mut self, fault: Fault, ending: Fault) {
        self.world.inflict(fault);
        self.world.inflict_after(self.lasts, ending);
    }

    fn fill(&mut self) {
        let [disk, memory] = [Resource::Disk, Resource::Memory].map(Fullness::Short);
        let kinds = [disk, memory, Fullness::Strained, Fullness::Exhausted];
        let (node, fullness) = (self.node, self.dice.pick(&kinds));
        self.lasts += self.dice.pick(&[us(0), us(0), ms(3000)]);
        if fullness == Fullness::Exhausted && self.dice.chance(0.5) {
            self.world.inflict_after(self.lasts / 2, Fault::StallDisk(node, self.lasts / 2));
        }
        self.spell(Fault::Fill(node, fullness), Fault::Fill(node, Fullness::Roomy));
    }

    fn fork(&mut self, parent: usize) {
        let child = self.world.fork_worker(parent, self.dice.span(us(100), ms(300)));
        if self.dice.chance(0.6) {
            self.spell(Fault::PauseWorker(child), Fault::ResumeWorker(child));
        }
        match self.dice.below(4) {
            0 => self.world.inflict(Fault::ExitWorker(parent)),
            1 => self.world.inflict(Fault::KillWorker(parent)),
            _ => {}
        }
    }

    /// The node is cut off while its replicas are rebuilt elsewhere, and then comes back.
    fn replace(&mut self, order: Order) {
        let node = self.node;
        self.world.inflict_after(ms(400), Fault::Order(order));
        self.lasts += ms(1000);
        match self.dice.below(4) {
            0 => self.spell(Fault::Pause(node), Fault::Resume(node)),
            1 => self.spell(Fault::Isolate(node), Fault::Heal),
            2 => self.lose_disk(node, us(100), self.lasts),
            _ => self.spell(Fault::Kill(node), Fault::Restart(node, Comeback::Intact)),
        }
    }

    pub(crate) fn power_off(&mut self, nodes: &[NodeId], wait: Duration) {
        for &node in nodes {
            let back = wait + self.dice.span(self.lasts / 4, self.lasts);
            self.world.inflict_after(wait, Fault::PowerOff(node));
            self.world.inflict_after(back, Fault::Restart(node, Comeback::Intact));
        }
    }

    /// The one node whose disk keeps working may lose it instead.
    fn brownout(&mut self) {
        let (spared, dies) = (self.dice.pick(&self.world.nodes()), self.dice.span(ms(2), ms(100)));
        let mut stalled = self.world.nodes();
        if self.dice.chance(0.5) {
            stalled.retain(|&node| node != spared);
            self.lose_disk(spared, dies, dies + self.lasts);
        } else if self.dice.chance(0.5) {
            stalled = vec![self.node];
        }
        for &node in &stalled {
            self.world.inflict(Fault::StallDisk(node, dies + ms(1)));
        }
        self.power_off(&stalled, dies);
    }

    fn lose_disk(&mut self, node: NodeId, dies: Duration, back: Duration) {
        let comeback =
            self.dice.pick(&[Comeback::Old, Comeback::Old, Comeback::Empty, Comeback::Damaged]);
        if self.dice.chance(0.7) {
            self.world.inflict(Fault::BackUp(node));
        }
        self.world.inflict_after(dies, Fault::Kill(node));
        self.world.inflict_after(back, Fault::Restart(node, comeback));
    }

    fn amnesia(&mut self) {
        let Some([leader, forgetful, lagging]) = self.cast() else { return };
        let dies = self.dice.span(ms(5), ms(300));
        let (back, leaves) =
            (dies + self.dice.span(us(100), ms(20)), dies + self.dice.span(us(100), ms(100)));
        self.world.inflict(Fault::Cut(vec![leader], vec![lagging]));
        self.lose_disk(forgetful, dies, back);
        self.world.inflict_after(leaves, Fault::Isolate(leader));
        self.world.inflict_after(leaves + ms(400) + self.lasts, Fault::Heal);
    }

    /// The disk is copied before the stop, during it, just after it, or not at all.
    fn clean_stop(&mut self, other: NodeId) {
        let (node, stops) = (self.node, self.dice.span(us(100), ms(500)));
        let back = stops + self.dice.span(ms(20), ms(600));
        self.lasts += back;
        match self.dice.below(4) {
            0 => self.spell(Fault::Isolate(other), Fault::Heal),
            1 | 2 => self.spell(Fault::Kill(other), Fault::Restart(other, Comeback::Intact)),
            _ => {}
        }
        if self.dice.chance(0.8) {
            let copied = self.dice.pick(&[us(0), stops + ms(1), back - us(1)]);
            self.world.inflict_after(copied, Fault::BackUp(node));
        }
        use Comeback::*;
        let comeback = self.dice.pick(&[Intact, Intact, Intact, Old, Old, Empty, Damaged]);
        self.world.inflict_after(stops, Fault::Retire(node));
        self.world.inflict_after(back, Fault::Restart(node, comeback));
    }

    /// As in `amnesia`, only the leader and the forgetful replica have the latest commits. The
    /// forgetful one crashes, or stops cleanly again.
    fn old_disk_after_stop(&mut self) {
        let Some([leader, forgetful, lagging]) = self.cast() else { return };
        let back = self.dice.span(ms(30), ms(200));
        let dies = back + self.dice.span(ms(20), ms(300));
        let is_clean = self.dice.chance(0.4);
        let returns = dies + if is_clean { self.dice.span(ms(10), ms(400)) } else { us(100) };
        let ending = if is_clean { Fault::Retire(forgetful) } else { Fault::Kill(forgetful) };
        let comeback = self.dice.pick(&[Comeback::Old, Comeback::Old, Comeback::Empty]);
        self.world.inflict(Fault::Retire(forgetful));
        for (wait, fault) in [
            (back - us(1), Fault::BackUp(forgetful)),
            (back, Fault::Restart(forgetful, Comeback::Intact)),
            (back, Fault::Cut(vec![leader], vec![lagging])),
            (dies, ending),
            (dies, Fault::Isolate(leader)),
            (returns, Fault::Restart(forgetful, comeback)),
            (returns + ms(500) + self.lasts, Fault::Heal),
        ] {
            self.world.inflict_after(wait, fault);
        }
    }

    pub(crate) fn any_disk(&mut self) -> Comeback {
        self.dice.pick(&[Comeback::Intact, Comeback::Old, Comeback::Empty])
    }

    fn start_twin(&mut self, node: NodeId, comeback: Comeback) {
        let fault = self.dice.pick(&[Fault::Replace, Fault::Replace, Fault::ReplaceFolder]);
        self.world.inflict(fault(node, comeback));
    }

    fn twins(&mut self) {
        let (node, comeback, mut wait) = (self.node, self.any_disk(), us(0));
        self.start_twin(node, comeback);
        for _ in 0..2 * self.dice.within(1..=4) {
            wait += self.dice.span(us(100), ms(600));
            self.world.inflict_after(wait, Fault::Swap(node));
        }
    }

    /// The replacement and one peer have the latest commits. That peer then restarts with any disk,
    /// or is cut off, and the original wakes within reach of only some of the others.
    fn original_wakes(&mut self) {
        let Some(mut cast) = self.cast() else { return };
        cast.rotate_left(self.dice.pick(&[0, 0, 1]));
        let [twin, peer, lagging] = cast;
        let comeback = self.any_disk();
        self.start_twin(twin, comeback);
        let lags = self.dice.span(ms(200), ms(600));
        let wakes = lags + self.dice.span(ms(20), ms(400));
        self.world.inflict_after(lags, Fault::Isolate(lagging));
        let mut faults = vec![Fault::Swap(twin), Fault::Heal];
        for node in self.dice.some_of(&[peer, peer, lagging]) {
            let comeback = self.any_disk();
            faults.extend([Fault::Kill(node), Fault::Restart(node, comeback)]);
        }
        let mut unreachable = self.world.nodes();
        let reachable = self.dice.pick(&[peer, peer, lagging]);
        unreachable.retain(|&node| node != reachable && self.dice.chance(0.9));
        faults.push(Fault::Cut(vec![twin], unreachable.clone()));
        faults.push(Fault::Cut(unreachable, vec![twin]));
        faults.into_iter().for_each(|fault| self.world.inflict_after(wakes, fault));
        self.world.inflict_after(wakes + ms(500) + self.lasts, Fault::Heal);
        self.world.inflict_after(wakes + ms(500) + self.lasts, Fault::Swap(twin));
    }

    fn override_wait(&mut self) {
        let Some(mut cast) = self.cast() else { return };
        cast.rotate_left(self.dice.below(3));
        let [twin, _, skipped] = cast;
        if self.dice.chance(0.85) {
            self.world.inflict(Fault::ReplaceFolder(twin, Comeback::Intact));
        }
        self.world.inflict(Fault::Isolate(skipped));
        let ordered = self.dice.span(ms(10), ms(300));
        // A restart in place must not make the replacement forget its original.
        if self.dice.chance(0.4) {
            self.world.inflict_after(ordered / 2, Fault::Kill(twin));
            self.world.inflict_after(ordered / 2, Fault::Restart(twin, Comeback::Intact));
        }
        let order = self.dice.pick(&[Fault::Override, Fault::Override, Fault::StopAndOverride]);
        self.world.inflict_after(ordered, order(twin, skipped));
        let wakes = ordered + self.dice.span(ms(400), ms(900));
        let (pair, mut rest) = (vec![twin, skipped], self.world.nodes());
        rest.retain(|node| !pair.contains(node));
        let wake = self.dice.pick(&[Fault::Swap, Fault::Swap, Fault::BootOriginal]);
        let cuts = [Fault::Cut(pair.clone(), rest.clone()), Fault::Cut(rest, pair)];
        for fault in [wake(twin), Fault::Heal].into_iter().chain(cuts) {
            self.world.inflict_after(wakes, fault);
        }
        self.world.inflict_after(wakes + ms(700) + self.lasts, Fault::Heal);
        self.world.inflict_after(wakes + ms(700) + self.lasts, Fault::Swap(twin));
    }

    /// The replacements have the latest commits, and the third replica lacks them.
    fn old_machines_boot(&mut self) {
        let Some(mut cast) = self.cast() else { return };
        cast.rotate_left(self.dice.below(3));
        let [first, second, lagging] = cast;
        let mut wait = us(0);
        for node in [first, second] {
            let comeback = self.any_disk();
            self.world.inflict_after(wait, Fault::ReplaceFolder(node, comeback));
            wait += self.dice.span(ms(300), ms(800));
        }
        self.world.inflict_after(wait, Fault::Isolate(lagging));
        wait += self.dice.span(ms(20), ms(500));
        for node in [first, second] {
            self.world.inflict_after(wait, Fault::BootOriginal(node));
            self.world.inflict_after(wait + ms(700) + self.lasts, Fault::Swap(node));
        }
        self.world.inflict_after(wait + self.dice.span(us(1), ms(200)), Fault::Heal);
    }

    fn cut_off_machine(&mut self, lasts: Duration) {
        self.world.inflict(Fault::Split(self.world.nodes_beside(self.node)));
        self.world.inflict_after(lasts, Fault::Heal);
    }

    fn lose_machine(&mut self) {
        let dies = self.dice.span(ms(5), ms(1500));
        if self.dice.chance(0.7) {
            self.cut_off_machine(dies + us(1));
        }
        self.world.inflict_after(dies, Fault::Destroy(self.node));
        for node in self.world.nodes_beside(self.node) {
            let back = dies + self.dice.span(self.lasts / 4, self.lasts);
            self.world.inflict_after(back, Fault::Restart(node, Comeback::Intact));
        }
    }

    fn slow_maps(&mut self) {
        let (slow, dies) = (self.dice.some_of(&self.world.nodes()), ms(200) + self.lasts);
        slow.iter().for_each(|&node| self.world.inflict(Fault::StallMap(node, 2 * dies)));
        if self.dice.chance(0.5) {
            self.world.inflict(Fault::Order(Order::Join));
        }
        if self.dice.chance(0.7) {
            self.power_off(&slow, dies);
        }
    }

    /// The replicas of this node's own host: its usual leader, and then two followers in either
    /// order.
    pub(crate) fn cast(&mut self) -> Option<[NodeId; 3]> {
        let host = self.world.map().own_host(self.node);
        let mut all = self.world.map().hosts.get(&host)?.clone();
        while all.len() > 3 {
            all.remove(1 + self.dice.below(all.len() - 1));
        }
        let mut replicas: [NodeId; 3] = all.try_into().ok()?;
        if self.dice.chance(0.5) {
            replicas.swap(1, 2);
        }
        Some(replicas)
    }

    fn storm(&mut self, only: Option<&'static str>, odds: &[f64]) {
        let (loss, lateness) = (self.dice.pick(odds), self.dice.pick(odds));
        let delay = self.dice.pick(&[ms(8), ms(200), ms(4000), ms(16_000)]);
        self.weather(Weather { loss, lateness, delay, only, muffles_clocks: false });
    }

    fn weather(&mut self, weather: Weather) {
        self.spell(Fault::Weather(weather), Fault::Weather(Weather::default()));
    }

    fn skew(&mut self, leap: Duration, pace: u64) {
        self.spell(Fault::Skew(self.node, leap, pace), Fault::Skew(self.node, us(0), 1000));
    }
}
