//! Two live processes as one node.
//!
//! A node's **original** process is frozen, and a replacement starts on another disk. From then on
//! the two take turns: one runs and gets the messages for the node, while the other is paused. Any
//! order in which two running processes could act is some order of such turns. Messages go by a
//! node's number, so it makes no difference whether the two share an address.

use std::collections::BTreeSet;
use std::mem;

use tessel_base::ConnId;
use tessel_base::Rule;
use tessel_io::Input;
use tessel_node::Origin;
use tessel_wire::NodeId;

use super::agenda::Schedule;
use super::disk::{Disk, DurableState};
use super::machine::Process;
use super::{Comeback, Event, World};
use crate::dice::ms;

/// The one of a node's two processes that is paused, with its disk.
pub struct Twin {
    pub is_original: bool,
    /// What the replacement found out about its folder.
    origin: Origin,
    /// What the driver will find out about this disk at its next start.
    next_origin: Origin,
    process: Option<Process>,
    disk: Disk,
    /// The work that its disk has yet to report.
    pending: Vec<Event>,
}

/// A copy of a whole disk.
pub struct Image(DurableState);

impl World {
    /// Whether the node has a process that has been replaced, and has not exited.
    pub fn has_twin(&self, node: NodeId) -> bool {
        self.machines[node.0 as usize - 1].twin.is_some()
    }

    /// Whether the process that is now running as the node is one that has been replaced.
    pub(super) fn runs_original(&self, node: NodeId) -> bool {
        self.machines[node.0 as usize - 1].twin.as_ref().is_some_and(|twin| !twin.is_original)
    }

    pub(super) fn replace_folder(&mut self, node: NodeId, comeback: Comeback) {
        let origin = match comeback {
            Comeback::Intact if self.dice.chance(0.3) => Origin::Moved,
            Comeback::Empty => Origin::Empty,
            _ => Origin::Copied,
        };
        self.replace(node, comeback, origin);
    }

    /// What the node's disk holds now.
    pub fn image_of(&mut self, node: NodeId) -> Image {
        Image(self.machine(node).disk.durable_state.clone())
    }

    /// The node's process is paused, and another starts on a clone of its disk as it was in `image`.
    pub fn clone_from_image(&mut self, node: NodeId, image: Image) {
        let backup = mem::replace(&mut self.machine(node).backup, image.0);
        self.replace(node, Comeback::Old, Origin::Moved);
        self.machine(node).backup = backup;
    }

    /// Even a copy of the disk is an old disk, since the original may go on after it was made.
    pub(super) fn replace(&mut self, node: NodeId, comeback: Comeback, origin: Origin) {
        // An original that has yet to take part may outbid its replacement, as if it had restarted.
        let is_outranked =
            origin == Origin::Moved && self.node(node).is_none() && !self.machine(node).suspect;
        if self.has_twin(node) || (self.ails(node) && !is_outranked) || !self.may_lose_disk(node) {
            return;
        }
        let mut disk = Disk::default();
        disk.durable_state = self.machine(node).disk.durable_state.clone();
        let copy = Twin {
            is_original: false,
            origin,
            next_origin: origin,
            process: None,
            disk,
            pending: Vec::new(),
        };
        let machine = self.machine(node);
        machine.twin = Some(copy);
        machine.is_exact_copy = !machine.suspect;
        self.exchange(node, true);
        self.spoil_disk(node, comeback);
        self.machine(node).origin = origin;
        self.restart(node, Comeback::Intact);
        self.machine(node).suspect = true;
        self.probes.hit("node replaced while it lived");
    }

    /// Pauses the process that is running as the node, and lets the other one run.
    pub(super) fn swap(&mut self, node: NodeId) {
        if self.has_twin(node) {
            self.machine(node).is_exact_copy = false;
            self.exchange(node, self.runs_original(node));
            self.restart(node, Comeback::Intact);
            self.note_jolt(None);
        }
    }

    /// The original is gone for good, and the replacement runs.
    pub(super) fn bury_original(&mut self, node: NodeId) {
        if self.runs_original(node) {
            self.swap(node);
        }
        self.machine(node).twin = None;
    }

    /// What the node's replacement found out about its folder, while the original lives.
    pub(super) fn replacements_origin(&self, node: NodeId) -> Option<Origin> {
        self.machines[node.0 as usize - 1].twin.as_ref().map(|twin| twin.origin)
    }

    /// The original's machine boots, and starts the node on its own folder. No promise covers that if
    /// the replacement passed for a restart. A clone's original finds itself moved only once the clone has
    /// caught up. Before that, whichever of the two is accepted first would rightly win.
    pub(super) fn boot_original(&mut self, node: NodeId) {
        let is_moved = match self.replacements_origin(node) {
            None | Some(Origin::InPlace) => return,
            Some(Origin::Moved) => !self.machine(node).suspect,
            Some(_) => self.dice.chance(0.3),
        };
        if !self.runs_original(node) {
            self.swap(node);
        }
        self.end_process(node, false);
        self.machine(node).origin = if is_moved { Origin::Moved } else { Origin::InPlace };
        self.probes.hit("replaced folder booted");
        self.boot(node);
    }

    pub(super) fn note_run(&mut self, node: NodeId) {
        let run = self.node(node).map(|it| it.run()).filter(|_| !self.runs_original(node));
        let greatest = &mut self.machine(node).greatest_run;
        *greatest = run.max(*greatest);
    }

    /// A peer has told a folder, before its node started, that it was replaced.
    pub(super) fn refuse_retired_folder(&mut self, node: NodeId) {
        assert!(self.runs_original(node), "node {node}'s latest folder was refused as retired");
        self.probes.hit("superseded process exited");
        self.bury_original(node);
    }

    /// A process that is no original can be superseded only by a greater run that started before it. Its
    /// disk was then old, and either of a retired lineage or on a machine whose clock was behind. The
    /// operator takes the folder back.
    pub(super) fn stop_superseded(&mut self, node: NodeId, rival_generation: u64) {
        if self.runs_original(node) {
            self.probes.hit("superseded process exited");
            self.bury_original(node);
        } else {
            let has_reason = self.node(node).map(|it| it.run()) < self.machine(node).greatest_run;
            assert!(has_reason || !Rule::all_kept(), "node {node} was superseded for no reason");
            self.probes.hit("process superseded by a dead one");
            self.trace.note(self.now(), format_args!("SUPERSEDED by a dead run: node {node}"));
            self.crash(node, true);
            // A retired folder may lack commits, so it cannot rebuild another without the operator's consent.
            let mut others = self.all_nodes().into_iter().filter(|&other| other != node);
            self.has_lost_two |= others.any(|other| self.machine(other).suspect);
            let machine = self.machine(node);
            (machine.origin, machine.rival_generation) = (Origin::TakenBack, rival_generation);
            (machine.suspect, machine.is_exact_copy) = (true, false);
            self.restart(node, Comeback::Intact);
            self.note_jolt(None);
        }
        self.review_health();
    }

    fn exchange(&mut self, node: NodeId, pauses_original: bool) {
        self.note_shown_commits(node);
        let (life, now) = (self.machine(node).life, self.now());
        let mut inbox =
            Vec::from_iter(self.operator.connections(node, life).map(Input::WorkerLeft));
        for conn in (0..self.connections.len() as u64).map(ConnId) {
            if (self.connection(conn).node, self.connection(conn).life) == (node, life) {
                let unnoticed = self.dice.span(ms(1), ms(200));
                self.sever(conn, false, unnoticed);
                inbox.push(Input::WorkerLeft(conn));
            }
        }
        for peer in self.all_nodes().into_iter().filter(|&peer| peer != node) {
            self.network.gaps.extend([(node, peer), (peer, node)]);
            self.process(peer).into_iter().for_each(|process| _ = process.linked.remove(&node));
        }
        self.ends.reset(node);
        let pending = self.agenda.extract(|event| event.of_disk() == Some((node, life)));

        let machine = self.machine(node);
        machine.life += 1;
        let twin = machine.twin.as_mut().expect("the node has two processes");
        mem::swap(&mut machine.process, &mut twin.process);
        mem::swap(&mut machine.disk, &mut twin.disk);
        mem::swap(&mut machine.origin, &mut twin.next_origin);
        twin.is_original = pauses_original;
        if let Some(paused) = &mut twin.process {
            (paused.linked, paused.schedule) = (BTreeSet::new(), Schedule::new());
            paused.inbox.append(&mut inbox);
        }
        let life = machine.life;
        for event in mem::replace(&mut twin.pending, pending) {
            self.agenda.at(now, event.in_life(life));
        }
        self.run_node_at(node, now);
    }
}

impl Event {
    /// The node and the incarnation whose disk this event is from.
    fn of_disk(&self) -> Option<(NodeId, u32)> {
        match *self {
            Self::Flushed(node, life)
            | Self::Saved(node, life)
            | Self::Chores(node, life)
            | Self::Fetched(node, life, _) => Some((node, life)),
            _ => None,
        }
    }

    fn in_life(mut self, later: u32) -> Self {
        if let Self::Flushed(_, life)
        | Self::Saved(_, life)
        | Self::Chores(_, life)
        | Self::Fetched(_, life, _) = &mut self
        {
            *life = later;
        }
        self
    }
}
