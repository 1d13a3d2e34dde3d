//! The core with its disk: all of a member but its sockets.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use tessel_base::{Time, WallClock};
use tessel_io::disk::DiskJob;
use tessel_io::{Effect, Input};
use tessel_node::{Fence, NewMachine, Node as Core, Outdated};
use tessel_store::{Folder, Store};
use tessel_wire::worker::Response;
use tessel_wire::{ClusterMap, NodeId};

use crate::capacity::{Capacity, Memory};
use crate::mailbox::{Mail, Mailbox};
use crate::process::{ProcessChecker, machine_of};
use crate::stalls::Stalls;
use crate::succession::Tenure;
use crate::{NodeError, Pace, Retention, system};

/// What one turn of the core leaves for the network to do.
#[derive(Default)]
pub struct Orders {
    /// A new map, which has the addresses for the messages.
    pub map: Option<Arc<ClusterMap>>,
    /// The messages, and the peers to expect.
    pub effects: Vec<Effect>,
    /// The failure detector's timeout.
    pub timeout: Duration,
    /// Whether calls are waiting for each other, so that every delay holds up many.
    pub is_urgent: bool,
}

pub struct Engine {
    /// This field is dropped while the store still has the folder locked.
    tenure: Tenure,
    store: Store,
    core: Core,
    process_checker: ProcessChecker,
    capacity: Capacity,
    id: NodeId,
    /// This node's, as it was started.
    address: String,
    /// The core's time zero.
    started: Instant,
    stalls: Stalls,
    /// When to poll again, if no input comes first.
    pub wake_at: Option<Instant>,
}

impl Engine {
    /// Reads the folder back, which may take a while. The engine must stay on the calling thread.
    pub fn start(
        folder: Folder,
        id: NodeId,
        map: Arc<ClusterMap>,
        new_machine: Option<NewMachine>,
        (pace, retention, memory): (Pace, Retention, Memory),
        mailbox: &Arc<Mailbox>,
    ) -> Result<Self, NodeError> {
        if map.has_dismissed(id) {
            return Err(NodeError::Dismissed(id));
        }
        let (machine, for_store) = (machine_of(&folder)?, mailbox.clone());
        let address = map.members.get(&id).map(|me| me.address.clone()).unwrap_or_default();
        let tenure = Tenure::begin(&folder, &address)?;
        let runs = folder.runs()?;
        let (store, stored) = folder.start(move |event| {
            for_store.post(match event {
                Ok(event) => Mail::Input(Input::Disk(event)),
                Err(error) => Mail::Stop(error.into()),
            });
        })?;
        let began = WallClock { reading: SystemTime::now().into(), at: Time(0) };
        let fence = Fence::new(id, runs, began, system::random())
            .after(store.predecessors()?, tenure.stop_marks()?);
        let mut core = Core::start(id, map, stored, fence, new_machine, system::random(), Time(0))
            .reclaiming(pace, retention, machine.name().into());
        let capacity = Capacity::watch(store.gauge(), memory, mailbox.clone())?;
        core.note_headroom(&capacity.latest(), |it| store.stored_bytes(it));
        let started = Instant::now();
        Ok(Self {
            process_checker: ProcessChecker::new(machine, mailbox.clone()),
            stalls: Stalls::new(started),
            wake_at: None,
            core,
            capacity,
            address,
            tenure,
            store,
            id,
            started,
        })
    }

    fn time(&self, now: Instant) -> Time {
        Time(0) + (now - self.started)
    }

    pub fn handle(&mut self, input: Input, now: Instant) {
        self.core.handle(input, self.time(now));
    }

    /// Polls the core, starts the disk's work, and adds the rest to `orders`.
    pub fn poll(&mut self, orders: &mut Orders) -> Result<(), NodeError> {
        let now = Instant::now();
        let time = self.time(now);
        self.take_readings(now);
        self.core.poll(time, &mut orders.effects);
        if let Some(rival) = self.core.superseded_by() {
            return Err(NodeError::Superseded(rival.clone()));
        }
        orders.timeout = self.core.timeout(time);
        orders.is_urgent = self.core.expects_input() || (crate::x("CONT", 0) == 1 && self.core.is_contended(time));
        self.start_local_work(orders);
        let timer = self.started.checked_add(self.core.next_timer() - Time(0));
        self.wake_at = timer.into_iter().chain(self.stalls.next_timer()).min();
        Ok(())
    }

    fn take_readings(&mut self, now: Instant) {
        if let Some(stall) = self.stalls.check(now, self.wake_at) {
            self.core.note_stall(stall.slept, stall.imposed());
            self.core.note_cpu(stall.cpu);
            if stall.is_long() {
                tracing::warn!(length = ?stall.length, cpu = ?stall.cpu, "the node stood still");
            }
        }
        if self.core.is_load_due(self.time(now)) {
            self.core.note_headroom(&self.capacity.latest(), |it| self.store.stored_bytes(it));
            self.capacity.set_vacated(self.core.vacated_bytes());
        }
        if let Some(took) = self.store.take_flush_time() {
            self.core.note_flush(took);
        }
        self.core.set_machine_time(system::machine_time(self.time(now)));
    }

    /// Carries out the effects that need no socket, and completes the answers about this process.
    fn start_local_work(&mut self, orders: &mut Orders) {
        let (mut jobs, mut suspects) = (Vec::new(), Vec::new());
        let is_local = |effect: &mut Effect| {
            if let Effect::Worker(_, message) = effect {
                if let Response::Status(status) = &mut message.response {
                    status.process = system::process_status();
                    status.flushes = self.store.flush_times();
                } else if let Response::Headroom(headroom) = &mut message.response {
                    *headroom = self.capacity.latest();
                }
            }
            matches!(effect, Effect::Disk(_) | Effect::Suspect(_))
        };
        for effect in orders.effects.extract_if(.., is_local) {
            match effect {
                Effect::Suspect(holder) => suspects.push(holder),
                Effect::Disk(job) => {
                    if let DiskJob::Map(map) = &job {
                        orders.map = Some(map.clone());
                    }
                    jobs.push(job);
                }
                Effect::Peer(..) | Effect::Expect(_) | Effect::Worker(..) => {}
            }
        }
        self.process_checker.examine(suspects);
        if !jobs.is_empty() {
            self.store.submit(jobs);
        }
    }

    /// Fails if the node is to stop once its last orders have been carried out.
    pub fn check_ending(&self) -> Result<(), NodeError> {
        match self.core.outdated() {
            Some(Outdated::Build(why)) => return Err(NodeError::Outdated(why)),
            Some(Outdated::Folder) => return Err(NodeError::Outgrown(self.id)),
            None => {}
        }
        match (self.core.has_retired(), self.core.map().has_dismissed(self.id)) {
            (false, _) => Ok(()),
            (true, true) => Err(NodeError::Dismissed(self.id)),
            (true, false) => Err(NodeError::Stopped),
        }
    }

    /// Records in the folder why the node has stopped, and returns what to tell its owner.
    pub fn end(&mut self, why: NodeError) -> NodeError {
        match why {
            NodeError::Superseded(rival) => self.tenure.give_way(self.id, &self.address, &rival),
            NodeError::Stopped if self.core.has_retired() => {
                self.tenure.end(&self.core.stop_marks());
                NodeError::Stopped
            }
            why => why,
        }
    }
}
