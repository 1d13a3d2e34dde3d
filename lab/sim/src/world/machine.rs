//! A node's machine: runs the shipped [`Node`] as its real driver does, a batch of inputs at a time.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_base::{MachineTime, Time, WallClock, allowance};
use tessel_io::disk::{DiskEvent, DiskJob};
use tessel_io::{Effect, Fullness, Input};
use tessel_node::{Fence, Node, Origin};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{NodeId, Run, WallTime};

use super::agenda::{LocalClock, Schedule};
use super::disk::{Disk, DurableState};
use super::twins::Twin;
use super::{Event, World, membership};
use crate::dice::{ms, us};
use crate::meter;

/// What a wall clock that is right shows as a run begins.
const EPOCH_US: u64 = 1_800_000_000_000_000;

pub struct Machine {
    pub process: Option<Process>,
    /// How many times the node has started. Events for an earlier incarnation are dropped.
    pub life: u32,
    pub disk: Disk,
    pub fullness: Fullness,
    /// Nothing is flushed or saved before this.
    pub disk_stalled_until: Time,
    /// The map is not saved before this, while the log and the snapshots go on.
    pub map_stalled_until: Time,
    /// How much longer each flush takes than the hardware's.
    pub extra_flush: Duration,
    /// For how long the node stands still at a time, and for how long it runs in between.
    pub stutter: [Duration; 2],
    /// The saved contents with which an old disk comes back.
    pub backup: DurableState,
    /// It has lost part of its disk, and has not yet caught up.
    pub suspect: bool,
    /// An order to declare it gone has been given, and may have taken effect.
    pub condemned: bool,
    pub wall_clock_ahead_ms: i64,
    /// The least and the most that this has been since the node last ran and had all its writes flushed, and
    /// that it has ever been.
    pub been_ahead_ms: [(i64, i64); 2],
    pub twin: Option<Twin>,
    /// What the driver will find out about the folder at the next start.
    pub origin: Origin,
    /// Whether that start is under another boot, though the folder is in place.
    pub has_rebooted: bool,
    /// The claim that retired the folder, if the operator has taken it back.
    pub rival_generation: u64,
    /// Its disk is a copy that lacks nothing, because the original has not run since.
    pub is_exact_copy: bool,
    /// The greatest run that the node has had, not counting what an original does once it is replaced.
    pub greatest_run: Option<Run>,
}

pub struct Process {
    pub node: Node,
    pub clock: LocalClock,
    /// The boot clock keeps true time, from a start that differs with each process.
    boot_ahead: Duration,
    has_run: bool,
    pub schedule: Schedule,
    /// The peers that it knows it has a connection to.
    pub linked: BTreeSet<NodeId>,
    pub inbox: Vec<Input>,
    /// When the running flush began, and the stall that the node is in.
    flush_began: Time,
    stall_began: Option<Time>,
    /// The time of the last poll, by its own clock.
    polled: Time,
}

impl Machine {
    pub fn new(disk: Disk) -> Self {
        let backup = disk.durable_state.clone();
        Self {
            process: None,
            life: 0,
            disk,
            fullness: Fullness::Roomy,
            disk_stalled_until: Time(0),
            map_stalled_until: Time(0),
            extra_flush: Duration::ZERO,
            stutter: [Duration::ZERO; 2],
            backup,
            suspect: false,
            condemned: false,
            wall_clock_ahead_ms: 0,
            been_ahead_ms: [(0, 0); 2],
            twin: None,
            origin: Origin::InPlace,
            has_rebooted: false,
            rival_generation: 0,
            is_exact_copy: false,
            greatest_run: None,
        }
    }

    fn wall_clock(&self, now: Time) -> WallTime {
        WallTime((EPOCH_US + now.0).saturating_add_signed(1000 * self.wall_clock_ahead_ms))
    }

    pub fn is_slow(&self) -> bool {
        !(self.extra_flush + self.stutter[0]).is_zero()
    }

    /// When it will next run its node, if it is not doing so `now`.
    fn next_slice(&self, now: Time) -> Option<Time> {
        let [stall, run] = self.stutter;
        let began = (!stall.is_zero()).then(|| now.floor(stall + run))?;
        (now >= began + run).then(|| began + run + stall)
    }
}

impl World {
    /// What a node's wall clock shows.
    pub fn wall_time(&mut self, node: NodeId) -> WallTime {
        let now = self.now();
        self.machine(node).wall_clock(now)
    }

    pub(super) fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize - 1]
    }

    pub(super) fn process(&mut self, node: NodeId) -> Option<&mut Process> {
        self.machine(node).process.as_mut()
    }

    /// The name that the processes beside `node` report. They can see no other node's processes, even
    /// if the map has the two nodes on one machine.
    pub(super) fn real_name(&self, node: NodeId) -> String {
        let machine = membership::member(node.0 as usize).machine;
        if self.hardware.renames_machines { format!("real-{machine}") } else { machine }
    }

    pub(super) fn boot(&mut self, id: NodeId) {
        let (now, map, seed) =
            (self.now(), self.machine(id).disk.durable_state.map.clone(), self.dice.seed());
        if map.has_dismissed(id) {
            return;
        }
        let clock = LocalClock::start(now, &mut self.dice);
        let (pace, name) = (self.pace(), self.real_name(id));
        let retention = self.hardware.retention;
        self.history.borrow_mut().elected = now;
        self.ends.reset(id);
        // No promise may depend on the clock that a run starts with, so it is often lost.
        let is_lost = self.loses_clocks && seed.is_multiple_of(2);
        let reading = if is_lost { WallTime(0) } else { self.machine(id).wall_clock(now) };
        if !self.prepare_folder(id, reading, seed) {
            return self.refuse_retired_folder(id);
        }
        let machine = &mut self.machines[id.0 as usize - 1];
        machine.life += 1;
        let began = WallClock { reading, at: clock.read(now) };
        let DurableState { map, runs, predecessors, stop_marks, .. } = &machine.disk.durable_state;
        let fence = Fence::new(id, runs.clone(), began, seed)
            .after(predecessors.clone(), stop_marks.clone());
        let map = map.clone();
        machine.process = Some(Process {
            node: Node::start(id, map, machine.disk.recover(), fence, None, seed, clock.read(now))
                .reclaiming(pace, retention, name)
                .as_if_among(self.hardware.as_if_among),
            clock,
            boot_ahead: ms(seed % 3 * 86_400_000),
            has_run: false,
            schedule: Schedule::new(),
            linked: BTreeSet::new(),
            inbox: Vec::new(),
            flush_began: now,
            stall_began: None,
            polled: Time(0),
        });
        self.note_run(id);
        self.report_fullness_at_start(id);
        self.run_node_at(id, now);
    }

    /// A node first reads its wall clock in its first turn.
    fn note_if_misled(&mut self, id: NodeId) {
        let machine = self.machine(id);
        let has_old_disk = machine.suspect || machine.twin.is_some();
        let (least, most) = machine.been_ahead_ms[usize::from(has_old_disk)];
        let (ahead_ms, now) = (machine.wall_clock_ahead_ms, self.agenda.now());
        let faults = &mut self.history.borrow_mut().clock_faults;
        if ahead_ms > least {
            faults.note_start_ahead(id, &self.map, now);
        }
        if ahead_ms < most {
            faults.note_start_behind(now);
        }
    }

    /// Hands `input` to the node, if it is up. Inputs that come close together make one batch.
    pub(super) fn feed(&mut self, id: NodeId, input: Input) {
        let soon = self.now() + us(self.dice.within(1..=40));
        if let Some(process) = self.process(id) {
            process.inbox.push(input);
            self.run_node_at(id, soon);
        }
    }

    pub(super) fn run_node_at(&mut self, id: NodeId, time: Time) {
        let time = time.max(self.occupancy.core_free_at(id));
        if self.process(id).is_some_and(|process| process.schedule.book(time)) {
            self.agenda.at(time, Event::RunNode(id));
        }
    }

    pub(super) fn run_node(&mut self, id: NodeId) {
        let now = self.now();
        let next_slice = self.machine(id).next_slice(now);
        let wall_clock = self.machine(id).wall_clock(now);
        let Some(process) = &mut self.machines[id.0 as usize - 1].process else { return };
        if !process.schedule.claim(now) {
            return;
        }
        if let Some(next_slice) = next_slice {
            process.stall_began.get_or_insert(now);
            return self.run_node_at(id, next_slice);
        }
        let (local, had_input) = (process.clock.read(now), !process.inbox.is_empty());
        if let Some(began) = process.stall_began.take() {
            // As in a driver, the wait that ends a sleep stands for the whole sleep.
            let slept = (local - process.polled).saturating_sub(now - began);
            process.node.note_stall(slept.min(tessel_base::timing::HEARTBEAT), now - began);
        }
        // A round-trip measurement is a few bytes in another message's packet.
        let is_work = |input: &&Input| !matches!(input, Input::Peer(_, PeerMessage::Timing(_)));
        let work = process.inbox.iter().filter(is_work).count();
        self.occupancy.begin_turn(id, work, self.hardware.costs, now);
        process.node.note_cpu(self.hardware.costs.input * work as u32);
        let (reads, began) = (self.dormant_reads.all(), meter::blocks());
        // Nothing has reached the node since its last poll, so this is as if it had lent its replicas then.
        let mut loans = process.node.lend(process.polled);
        for input in process.inbox.drain(..) {
            self.trace.note(now, format_args!("node {id} takes {input:?}"));
            process.node.handle(input, local);
        }
        for loan in &mut loans {
            self.trace.note(now, format_args!("node {id} takes back host {}", loan.host()));
            self.probes.hit(if loan.has_leader() { "leader lent" } else { "follower lent" });
            loan.run();
        }
        process.node.take_back(loans, local);
        self.has_overridden |= self.has_ordered_override && process.node.has_obeyed_override();
        let lends = self.hardware.lending.is_on(id, now);
        process.node.set_lending(lends);
        process.polled = local;
        let (mut effects, boot) = (Vec::new(), now + process.boot_ahead);
        process.node.set_machine_time(MachineTime { wall: wall_clock, boot, at: local });
        let steps = allowance::steps_in_small_slices();
        process.node.poll(local, &mut effects);
        process.schedule.steps += allowance::steps_in_small_slices() - steps;
        meter::end_turn(began);
        self.dormant_reads.by_nodes += self.dormant_reads.all() - reads;
        let timer = process.clock.reaches(process.node.next_timer());
        // A replica applies only a few entries of its log in each turn.
        let applied =
            || process.node.status().copies.iter().map(|it| it.replica.applied_index).sum();
        process.schedule.watch_for_spin(had_input, timer, now, applied);
        if let Some(rival) = process.node.superseded_by().map(|claim| claim.generation) {
            return self.stop_superseded(id, rival);
        }
        if !std::mem::replace(&mut process.has_run, true) {
            self.note_if_misled(id);
        }
        self.note_run(id);
        self.note_shown_commits(id);
        for effect in effects {
            self.carry_out(id, effect);
        }
        self.start_flush(id);
        let machine = self.machine(id);
        if machine.disk.is_flushed() {
            machine.been_ahead_ms[0] = (machine.wall_clock_ahead_ms, machine.wall_clock_ahead_ms);
        }
        let least = if lends && timer <= now { self.dice.span(us(1), ms(1)) } else { us(1) };
        self.run_node_at(id, timer.max(now + least));
        self.stop_if_retired(id);
    }

    fn carry_out(&mut self, id: NodeId, effect: Effect) {
        match effect {
            Effect::Peer(to, message) => self.transmit(id, to, message),
            Effect::Worker(conn, message) => self.send_down(conn, message),
            Effect::Disk(DiskJob::Append { host, number, records }) => {
                self.note_sweeps(&records);
                self.note_pairs(host, &records);
                self.check_voters(host, &records);
                self.machine(id).disk.append(host, number, records);
            }
            Effect::Disk(DiskJob::Snapshot(host, snapshot)) => {
                self.probes.hit("snapshot saved");
                let (encodes, takes) = (self.hardware.encodes, self.dice.span(us(200), ms(30)));
                self.machine(id).disk.start_save(host, *snapshot, encodes);
                self.after_disk(id, takes, Event::Saved);
            }
            Effect::Disk(DiskJob::Load(host)) => self.load_shelved(id, host),
            Effect::Disk(DiskJob::Runs(runs)) => {
                let takes = self.dice.span(self.hardware.flush / 2, self.hardware.flush * 2);
                let event = DiskEvent::RunsSaved(runs);
                self.after_disk(id, takes, |id, life| Event::Fetched(id, life, event));
            }
            Effect::Disk(DiskJob::Predecessors(predecessors)) => {
                self.machine(id).disk.next_predecessors = Some(*predecessors);
                self.start_chores(id);
            }
            Effect::Disk(DiskJob::Spill(bundle)) => self.spill(&bundle),
            Effect::Disk(DiskJob::Fetch(host, fetch)) => {
                let takes = self.dice.span(us(200), ms(30));
                let event = DiskEvent::Fetched(host, fetch.read());
                self.after_disk(id, takes, |id, life| Event::Fetched(id, life, event));
            }
            Effect::Disk(DiskJob::Digest(host, check, state)) => self.hash(id, host, check, *state),
            Effect::Disk(DiskJob::Dispose(_)) | Effect::Expect(_) => {}
            Effect::Suspect(holder) => self.look_for(id, &holder),
            Effect::Disk(DiskJob::Map(map)) => {
                self.machine(id).disk.next_map = Some(map.clone());
                self.start_chores(id);
                self.note_map(id, map);
            }
            Effect::Disk(DiskJob::Discard(host)) => {
                self.sight("replica discarded", id, id);
                self.machine(id).disk.discards.push(host);
                self.start_chores(id);
            }
        }
    }

    fn start_chores(&mut self, id: NodeId) {
        let takes = self.dice.span(us(200), ms(30));
        self.after_disk(id, takes, Event::Chores);
    }

    pub(super) fn finish_chores(&mut self, id: NodeId) {
        if self.now() < self.machine(id).map_stalled_until {
            return self.start_chores(id);
        }
        for event in self.machine(id).disk.finish_chores() {
            self.feed(id, Input::Disk(event));
        }
        if !self.machine(id).disk.discards.is_empty() {
            self.start_chores(id);
        }
    }

    fn start_flush(&mut self, id: NodeId) {
        if self.machine(id).disk.start_flush() {
            let (now, extra) = (self.now(), self.machine(id).extra_flush);
            self.process(id).into_iter().for_each(|process| process.flush_began = now);
            let takes = self.dice.span(self.hardware.flush / 4, self.hardware.flush) + extra;
            self.after_disk(id, takes, Event::Flushed);
        }
    }

    pub(super) fn after_disk(
        &mut self,
        id: NodeId,
        takes: Duration,
        event: impl FnOnce(NodeId, u32) -> Event,
    ) {
        let Machine { life, disk_stalled_until, .. } = *self.machine(id);
        self.agenda.at(self.now().max(disk_stalled_until) + takes, event(id, life));
    }

    pub(super) fn finish_flush(&mut self, id: NodeId) {
        let (now, log_limit) = (self.now(), self.hardware.log_limit);
        if let Some(process) = self.process(id) {
            process.node.note_flush(now - process.flush_began);
        }
        for event in self.machine(id).disk.finish_flush(log_limit) {
            self.feed(id, Input::Disk(event));
        }
        self.start_flush(id);
    }

    pub(super) fn finish_save(&mut self, id: NodeId) {
        if let Some(event) = self.save_if_room(id) {
            self.feed(id, Input::Disk(event));
        }
    }

    /// Records the commits that this node's leaders have applied. An attempt may see one that is
    /// later taken back, and no worker is ever told its timestamp.
    pub(super) fn note_shown_commits(&mut self, id: NodeId) {
        let Some(process) = &mut self.machines[id.0 as usize - 1].process else { return };
        for (tx, outcome) in process.node.take_shown() {
            self.history.borrow_mut().recorded(id, tx, &outcome);
        }
    }
}
