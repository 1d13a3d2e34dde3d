//! Every fault that can be injected into the world.
//!
//! A fault that does not apply, such as pausing a node that is down, does nothing. Nor does a fault
//! that the promises do not cover: a host never loses the disks of two replicas, unless they share a
//! machine, nor the disks of all its replicas.

use std::time::Duration;

use tessel_base::ConnId;
use tessel_io::{Fullness, Input};
use tessel_node::Origin;
use tessel_wire::{ClusterMap, NodeId};

use super::disk::Disk;
use super::{Event, Order, Weather, World};
use crate::dice::{ms, us};

/// A fault, or the end of one.
#[derive(Clone, Debug)]
pub enum Fault {
    /// The node's process dies, and its connections close.
    Kill(NodeId),
    /// The node's machine dies, and no connection is closed. If its disk was stalled, every write
    /// since the stall began is lost.
    PowerOff(NodeId),
    /// Every node on this node's machine loses power, and is left with an empty disk.
    Destroy(NodeId),
    /// The node is told to hand over and stop.
    Retire(NodeId),
    /// An operator's order goes to the directory's leader. It is lost if there is none.
    Order(Order),
    /// A dead node starts again.
    Restart(NodeId, Comeback),
    /// The node's process is paused, and another starts as the same node. [`Comeback::Intact`]
    /// gives it a copy of the disk. It passes for a restart in place, as every start does in release
    /// 0.2, so only their runs keep the two apart.
    Replace(NodeId, Comeback),
    /// The same, but the new process finds that it is on another folder.
    ReplaceFolder(NodeId, Comeback),
    /// The same, on a clone of its whole disk. If the original's machine boots, it too finds its disk moved.
    CloneDisk(NodeId),
    /// The same, on a clone that has its machine's firmware id. It passes for a reboot.
    CloneMachine(NodeId),
    /// The running one of a node's two processes is paused, and the other runs.
    Swap(NodeId),
    /// The machine that a node had before it was replaced boots, and its new process has the turn.
    BootOriginal(NodeId),
    /// The operator tells the first node to stop waiting for the second, unless its disk is old.
    Override(NodeId, NodeId),
    /// The same, after stopping the first node's original and saying so.
    StopAndOverride(NodeId, NodeId),
    /// Notes what the node's disk holds now, for [`Comeback::Old`].
    BackUp(NodeId),
    /// The node stops running. Its input waits for it.
    Pause(NodeId),
    /// The node runs again.
    Resume(NodeId),
    /// Nothing passes from the first nodes to the second.
    Cut(Vec<NodeId>, Vec<NodeId>),
    /// Nothing passes between these nodes and the others. Workers still reach them all.
    Split(Vec<NodeId>),
    /// Nothing passes between this node and the others. The workers on its machine find no better node.
    Isolate(NodeId),
    /// Ends every cut.
    Heal,
    /// Changes how every link behaves.
    Weather(Weather),
    /// The node's disk finishes nothing for this long.
    StallDisk(NodeId, Duration),
    /// The node's disk or memory is this full from now on.
    Fill(NodeId, Fullness),
    /// The node does not save its map for this long, or until it crashes.
    StallMap(NodeId, Duration),
    /// Each of the node's flushes takes this much longer. Zero ends that.
    SlowFlushes(NodeId, Duration),
    /// Each message to or from the node takes this much longer. Zero ends that.
    SlowLinks(NodeId, Duration),
    /// The node gets half of its CPU, in slices of this length. Zero ends that.
    HalveCpu(NodeId, Duration),
    /// The node stands still for the first of these times, and then runs for the second, again and again.
    Stutter(NodeId, Duration, Duration),
    /// Each message between these nodes and the others takes this much longer.
    SlowUplink(Vec<NodeId>, Duration),
    /// The node's monotonic clock leaps ahead, then ticks this often for each thousand true ticks.
    Skew(NodeId, Duration, u64),
    /// The node's wall clock is this many milliseconds ahead of true time from now on.
    SetWallClock(NodeId, i64),
    /// The first node is told that the second has probably died.
    Rumour(NodeId, NodeId),
    /// The worker dies for good.
    KillWorker(usize),
    /// The worker closes its session, and exits.
    ExitWorker(usize),
    /// The worker stops running.
    PauseWorker(usize),
    /// The worker runs again.
    ResumeWorker(usize),
    /// The worker's clock leaps ahead.
    SkewWorker(usize, Duration),
    /// The worker's connection breaks.
    Disconnect(usize),
    /// The worker's connection passes nothing for this long.
    StallConnection(usize, Duration),
}

impl Fault {
    /// An image is in memory, and its leases go by no wall clock. A reader's end harms no other reader.
    fn may_end_snapshots(&self) -> bool {
        !matches!(
            self,
            Self::BackUp(_)
                | Self::SetWallClock(..)
                | Self::KillWorker(_)
                | Self::ExitWorker(_)
                | Self::Order(Order::Join | Order::Undrain(_) | Order::Replicas(_))
        )
    }
}

/// What a restarted node finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comeback {
    /// What it had flushed.
    Intact,
    /// The same, after a reboot of a machine that has a firmware id.
    Rebooted,
    /// The same, on another machine, or after a reboot of one that has no firmware id.
    Moved,
    /// What it held at its last [`Fault::BackUp`]. It has been rolled back in place.
    Old,
    /// Like `Old`, even if another replica has lost its disk too. No promise covers that.
    OldAnyway,
    /// An empty disk.
    Empty,
    /// One of its replicas is unreadable, and so blank.
    Damaged,
    /// What it held before it was a member, which is only its token.
    Unenrolled,
    /// Its replicas as a new cluster's would be, even if this cluster was restored with data.
    Refounded,
}

impl World {
    /// Lets `fault` happen later.
    pub fn inflict_after(&mut self, wait: Duration, fault: Fault) {
        self.agenda.after(wait, Event::Fault(fault));
    }

    /// Lets `fault` happen now.
    pub fn inflict(&mut self, fault: Fault) {
        let now = self.now();
        self.trace.note(now, format_args!("FAULT {fault:?}"));
        if let Fault::SkewWorker(worker, leap) = fault {
            self.history.borrow_mut().leaps.push((worker, now, leap));
        }
        if fault.may_end_snapshots() {
            self.history.borrow_mut().upsets.push(now);
        }
        self.end_lone_split();
        match fault {
            Fault::Kill(node) => self.crash(node, true),
            Fault::PowerOff(node) => self.crash(node, false),
            Fault::Destroy(node) => self.destroy(node),
            Fault::Retire(node) => self.feed(node, Input::Retire),
            Fault::Order(order) => self.give(order),
            Fault::Restart(node, comeback) => self.restart(node, comeback),
            // Only builds that can tell a replacement from a restart form pairs.
            Fault::Replace(node, comeback) if self.is_paired(node) => {
                self.replace_folder(node, comeback)
            }
            Fault::Replace(node, comeback) => self.replace(node, comeback, Origin::InPlace),
            Fault::ReplaceFolder(node, comeback) => self.replace_folder(node, comeback),
            Fault::CloneDisk(node) => self.replace(node, Comeback::Intact, Origin::Moved),
            Fault::CloneMachine(node) => self.replace(node, Comeback::Rebooted, Origin::InPlace),
            Fault::Swap(node) => self.swap(node),
            Fault::BootOriginal(node) => self.boot_original(node),
            Fault::Override(node, gone) => self.give_override(node, gone, false),
            Fault::StopAndOverride(node, gone) => self.give_override(node, gone, true),
            Fault::BackUp(node) => {
                let machine = self.machine(node);
                machine.backup = machine.disk.durable_state.clone();
            }
            Fault::Pause(node) => self.set_paused(node, true),
            Fault::Resume(node) => self.set_paused(node, false),
            Fault::Cut(senders, hearers) => self.cut(&senders, &hearers),
            Fault::Split(side) => {
                self.begin_lone_split();
                let rest =
                    Vec::from_iter(self.all_nodes().into_iter().filter(|it| !side.contains(it)));
                self.cut(&side, &rest);
                self.cut(&rest, &side);
            }
            Fault::Isolate(node) => {
                self.network.isolated.insert(node);
                self.cut(&[node], &self.all_nodes());
                self.cut(&self.all_nodes(), &[node]);
            }
            Fault::Heal => self.network.heal(),
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::StallDisk(node, span) => {
                let until = &mut self.machine(node).disk_stalled_until;
                *until = (now + span).max(*until);
            }
            Fault::Fill(node, fullness) => self.fill(node, fullness),
            Fault::StallMap(node, span) => self.machine(node).map_stalled_until = now + span,
            Fault::SlowFlushes(node, extra) => self.machine(node).extra_flush = extra,
            Fault::SlowLinks(node, extra) => _ = self.network.slow_links.insert(node, extra),
            Fault::HalveCpu(node, slice) => self.machine(node).stutter = [slice; 2],
            Fault::Stutter(node, stall, run) => self.machine(node).stutter = [stall, run],
            Fault::SlowUplink(nodes, extra) => self.network.slow_uplink = (nodes, extra),
            Fault::Skew(node, leap, pace) => self.skew(node, leap, pace),
            Fault::SetWallClock(node, ahead_ms) => {
                let machine = self.machine(node);
                machine.wall_clock_ahead_ms = ahead_ms;
                machine.been_ahead_ms = machine
                    .been_ahead_ms
                    .map(|(least, most)| (least.min(ahead_ms), most.max(ahead_ms)));
                self.run_node_at(node, now);
            }
            Fault::Rumour(node, peer) => {
                self.note_jolt(None);
                self.tell_lost(node, peer);
            }
            Fault::KillWorker(worker) => self.end_worker(worker, false),
            Fault::ExitWorker(worker) => self.end_worker(worker, true),
            Fault::PauseWorker(worker) => self.clients[worker].schedule.paused = true,
            Fault::ResumeWorker(worker) => {
                self.clients[worker].schedule.paused = false;
                self.run_worker_at(worker, now);
            }
            Fault::SkewWorker(worker, leap) => {
                self.clients[worker].clock.skew(now, leap, 1000);
                self.note_jolt(Some(worker));
                self.run_worker_at(worker, now);
            }
            Fault::Disconnect(worker) => self.disconnect(worker),
            Fault::StallConnection(worker, span) => {
                if let Some(conn) = self.clients[worker].conn {
                    let until = &mut self.connection(conn).stalled_until;
                    *until = (now + span).max(*until);
                    self.release_watchdog(conn);
                }
            }
        }
        self.review_health();
    }

    /// Ends every fault, and drops those that were still to come.
    pub fn mend(&mut self) {
        self.agenda.retain(|event| !matches!(event, Event::Fault(_)));
        self.release();
        self.trace.note(self.now(), format_args!("MEND"));
        self.end_lone_split();
        self.network.heal();
        self.network.weather = Weather::default();
        for node in self.all_nodes() {
            self.bury_original(node);
            self.fill(node, Fullness::Roomy);
            self.network.slow_links.remove(&node);
            self.network.slow_uplink.0.clear();
            let machine = self.machine(node);
            (machine.extra_flush, machine.stutter, machine.map_stalled_until) = Default::default();
            match self.process(node) {
                None => self.inflict(Fault::Restart(node, Comeback::Intact)),
                Some(process) if process.schedule.paused => self.inflict(Fault::Resume(node)),
                Some(_) => {}
            }
            if self.process(node).is_some_and(|process| !process.clock.keeps_time()) {
                self.inflict(Fault::Skew(node, Duration::ZERO, 1000));
            }
        }
        self.mended = true;
        for worker in self.workers() {
            if self.clients[worker].schedule.paused {
                self.inflict(Fault::ResumeWorker(worker));
            }
        }
        self.review_health();
    }

    pub(super) fn crash(&mut self, node: NodeId, noticed: bool) {
        if self.runs_original(node) {
            return self.bury_original(node);
        }
        self.end_process(node, noticed);
    }

    pub(super) fn end_process(&mut self, node: NodeId, noticed: bool) {
        self.note_shown_commits(node);
        let machine = &mut self.machines[node.0 as usize - 1];
        if machine.process.take().is_none() {
            return;
        }
        let life = machine.life;
        machine.life += 1;
        self.probes.hit("node crashed");
        self.history.borrow_mut().upsets.push(self.agenda.now());
        let written_none = !noticed && machine.disk_stalled_until > self.agenda.now();
        machine.disk_stalled_until = self.agenda.now();
        machine.map_stalled_until = self.agenda.now();
        if machine.disk.crash(written_none, &mut self.dice) > 0 {
            self.probes.hit("node crashed, losing writes");
        }
        if self.dice.chance(0.5) {
            self.agenda.retain(|event| !matches!(event, Event::Packet(p) if p.from == node));
        }
        for conn in (0..self.connections.len() as u64).map(ConnId) {
            if (self.connection(conn).node, self.connection(conn).life) == (node, life) {
                let unnoticed = if noticed { us(0) } else { self.dice.span(ms(50), ms(3000)) };
                let reset = self.dice.chance(0.5);
                self.sever(conn, reset, unnoticed);
            }
        }
        for peer in self.all_nodes() {
            self.network.gaps.insert((node, peer));
            if self.process(peer).is_some_and(|process| process.linked.remove(&node)) && noticed {
                let takes = self.latency();
                self.agenda.after(takes, Event::Lost { node: peer, peer: node });
            }
        }
    }

    pub(super) fn tell_lost(&mut self, node: NodeId, peer: NodeId) {
        if let Some(process) = self.process(node).filter(|_| node != peer) {
            process.linked.remove(&peer);
            self.feed(node, Input::PeerLost(peer));
        }
    }

    pub(super) fn restart(&mut self, node: NodeId, comeback: Comeback) {
        if self.process(node).is_none() {
            self.spoil_disk(node, comeback);
            self.boot(node);
            self.sight("node restarted", node, node);
        }
    }

    pub(super) fn spoil_disk(&mut self, node: NodeId, comeback: Comeback) {
        if comeback == Comeback::Moved {
            self.machine(node).origin = Origin::Moved;
        } else if comeback == Comeback::Rebooted {
            self.machine(node).has_rebooted = true;
        } else if comeback == Comeback::OldAnyway
            || comeback != Comeback::Intact && self.may_lose_disk(node)
        {
            let damaged = self.dice.pick(&self.map.replicas_on(node).collect::<Vec<_>>());
            let map = self.map.clone();
            let founded = match comeback {
                Comeback::Unenrolled => self.enrol_old_folder(node),
                Comeback::Refounded => map.replicas_on(node).collect(),
                _ => Vec::new(),
            };
            let machine = self.machine(node);
            (machine.suspect, machine.is_exact_copy) = (true, false);
            match comeback {
                Comeback::Old | Comeback::OldAnyway => {
                    machine.disk.durable_state = machine.backup.clone()
                }
                Comeback::Damaged => {
                    machine.disk.durable_state.replicas.remove(&damaged);
                    machine.disk.durable_state.predecessors.set_rebuilding(true);
                }
                _ => {
                    machine.origin = Origin::Empty;
                    machine.disk.durable_state =
                        Disk::founding(&map, founded.into_iter()).durable_state
                }
            }
            self.probes.hit("node came back with an old, empty or damaged disk");
        }
    }

    pub(super) fn may_lose_disk(&self, node: NodeId) -> bool {
        let machine = |node: NodeId| &self.machines[node.0 as usize - 1];
        let sound = |replica: NodeId| {
            replica == node || !(machine(replica).suspect || self.is_dying(replica))
        };
        let is_alone = |map: &ClusterMap| map.replicas_on(node).any(|it| map.hosts[&it].len() == 1);
        // Once replicas have moved, any two nodes may share a host, or may have shared one.
        let mut company = match self.ordered {
            true => self.all_nodes(),
            false => self.map.replicas_on(node).flat_map(|host| self.map.holders(host)).collect(),
        }
        .into_iter();
        company.all(sound)
            && self.map.replicas_on(node).next().is_some()
            && !is_alone(&self.map)
            && !self.is_newborn(node)
    }

    fn set_paused(&mut self, node: NodeId, paused: bool) {
        if let Some(process) = self.process(node) {
            process.schedule.paused = paused;
            self.run_node_at(node, self.now());
        }
        for conn in self.clients.iter().filter_map(|client| client.conn).collect::<Vec<_>>() {
            if paused && self.connection(conn).node == node {
                self.release_watchdog(conn);
            }
        }
    }

    fn cut(&mut self, senders: &[NodeId], hearers: &[NodeId]) {
        let pairs = senders.iter().flat_map(|&from| hearers.iter().map(move |&to| (from, to)));
        self.network.cuts.extend(pairs.filter(|(from, to)| from != to));
    }

    fn skew(&mut self, node: NodeId, leap: Duration, pace: u64) {
        let now = self.now();
        if let Some(process) = self.process(node) {
            process.clock.skew(now, leap, pace);
            self.note_jolt(None);
            self.run_node_at(node, now);
        }
    }

    fn disconnect(&mut self, worker: usize) {
        if let Some(conn) = self.clients[worker].conn {
            let reset = self.dice.chance(0.5);
            self.sever(conn, reset, us(0));
        }
    }
}
