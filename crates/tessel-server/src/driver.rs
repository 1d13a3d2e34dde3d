//! The event loop of a node that is a member of a cluster.
//!
//! Each **turn** of the loop gives the core the inputs that have arrived, polls it once, starts the
//! disk's work, and writes once to each connection. The busier the node, the more each flush and
//! each packet carries.
//!
//! Once turns are too long, the loop lends the replicas to [other threads](crate::borrowers) after each
//! poll. They serve requests and apply entries while it writes and reads, and it takes them back for the
//! next poll.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use tessel_base::{Time, WallClock};
use tessel_io::disk::DiskJob;
use tessel_io::{Effect, Input};
use tessel_node::{Fence, NewMachine, Node as Core, Outdated};
use tessel_store::{Folder, Store};
use tessel_wire::capacity::Resource;
use tessel_wire::worker::Response;
use tessel_wire::{ClusterMap, NodeId};

use crate::acceptor::Acceptor;
use crate::borrowers::Borrowers;
use crate::capacity::{Capacity, Memory};
use crate::mailbox::Mail;
use crate::network::Network;
use crate::process::{ProcessChecker, machine_of};
use crate::reactor::Reactor;
use crate::stalls::Stalls;
use crate::succession::Tenure;
use crate::{NodeError, Pace, Retention, system};

pub struct Driver {
    /// This field is dropped first, so that peers learn of a stop without waiting for the rest.
    network: Network,
    borrowers: Borrowers,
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
    effects: Vec<Effect>,
}

impl Driver {
    /// Reads the folder back, which may take a while.
    pub fn start(
        folder: Folder,
        id: NodeId,
        map: Arc<ClusterMap>,
        new_machine: Option<NewMachine>,
        (pace, retention, memory): (Pace, Retention, Memory),
        reactor: Reactor,
        acceptor: Acceptor,
    ) -> Result<Self, NodeError> {
        if map.has_dismissed(id) {
            return Err(NodeError::Dismissed(id));
        }
        let (machine, mailbox) = (machine_of(&folder)?, reactor.mailbox.clone());
        let address = map.members.get(&id).map(|me| me.address.clone()).unwrap_or_default();
        let tenure = Tenure::begin(&folder, &address)?;
        let runs = folder.runs()?;
        let (store, stored) = folder.start(move |event| {
            mailbox.post(match event {
                Ok(event) => Mail::Input(Input::Disk(event)),
                Err(error) => Mail::Stop(error.into()),
            });
        })?;
        let began = WallClock { reading: SystemTime::now().into(), at: Time(0) };
        let fence = Fence::new(id, runs, began, system::random())
            .after(store.predecessors()?, tenure.stop_marks()?);
        let core =
            Core::start(id, map.clone(), stored, fence, new_machine, system::random(), Time(0));
        Ok(Self {
            core: core.reclaiming(pace, retention, machine.name().into()),
            process_checker: ProcessChecker::new(machine, reactor.mailbox.clone()),
            capacity: Capacity::watch(store.gauge(), memory, reactor.mailbox.clone())?,
            address,
            tenure,
            network: Network::new(id, map, reactor, acceptor)?,
            borrowers: Borrowers::new()?,
            store,
            id,
            started: Instant::now(),
            effects: Vec::new(),
        })
    }

    pub fn run(mut self) -> Result<Infallible, NodeError> {
        self.take_turns().map_err(|why| match why {
            NodeError::Superseded(rival) => self.tenure.give_way(self.id, &self.address, &rival),
            NodeError::Stopped if self.core.has_retired() => {
                self.tenure.end(&self.core.stop_marks());
                NodeError::Stopped
            }
            why => why,
        })
    }

    fn take_turns(&mut self) -> Result<Infallible, NodeError> {
        let started = self.started;
        let time = |now: Instant| Time(0) + (now - started);
        let (mut stalls, mut wake_at) = (Stalls::new(started), None);
        self.pass_on_headroom();
        let mut file = std::env::var("FO_DIR").ok().map(|it| std::fs::File::create(format!("{it}/turns.{}", self.id.0)).unwrap());
        loop {
            let t0 = Instant::now();
            if self.borrowers.have_loans() {
                self.take_back(&mut stalls);
            }
            let now = Instant::now();
            if let Some(stall) = stalls.check(now, wake_at) {
                self.core.note_stall(stall.slept, stall.imposed());
                self.core.note_cpu(stall.cpu);
                self.core.set_working_share(self.network.workload().share);
                if stall.is_long() {
                    tracing::warn!(length = ?stall.length, cpu = ?stall.cpu, "the node stood still");
                }
            }
            if self.core.is_load_due(time(now)) {
                self.pass_on_headroom();
                self.capacity.set_vacated(self.core.vacated_bytes());
            }
            if let Some(took) = self.store.take_flush_time() {
                self.core.note_flush(took);
            }
            self.core.set_machine_time(system::machine_time(time(now)));
            // A loan adds a turn to each step, which every call that waits for a lock would pay many times.
            let is_wanted =
                self.network.workload().is_overloaded && !self.core.expects_input(time(now));
            let lends = self.borrowers.prepare(is_wanted, now);
            self.core.set_lending(lends);
            self.core.poll(time(now), &mut self.effects);
            if let Some(rival) = self.core.superseded_by() {
                return Err(NodeError::Superseded(rival.clone()));
            }
            self.network.set_timeout(self.core.timeout(time(now)));
            let timer = started.checked_add(self.core.next_timer() - Time(0));
            // A node that is about to end must have its replicas at hand.
            if lends && self.check_ending().is_ok() {
                self.borrowers.hand_out(self.core.lend(time(now)));
            }
            let t1 = Instant::now();
            self.carry_out(now);
            let t2 = Instant::now();
            self.check_ending()?;
            wake_at = timer.into_iter().chain(stalls.next_timer()).min();
            if self.borrowers.have_loans() {
                wake_at = Some(self.network.keep_pace());
            } else if self.core.expects_input(time(now)) {
                self.network.stay_awake();
            }
            self.network.wait(wake_at)?;
            let (t3, t4) = (self.network.workload().turn_began, Instant::now());
            let (mut lost, mut joined, mut rel, mut n, mut core) = (0, 0, 0, 0, std::time::Duration::ZERO);
            self.network.receive(|inputs, now| {
                if file.is_some() {
                    n += inputs.len();
                    for it in inputs.iter() {
                        match it {
                            Input::PeerLost(_) => lost += 1,
                            Input::WorkerJoined(..) => joined += 1,
                            Input::Worker(_, it) if matches!(it.request, tessel_wire::worker::Request::Release(_)) => rel += 1,
                            _ => {}
                        }
                    }
                }
                self.core.handle_all(inputs, time(now));
                core += now.elapsed();
            })?;
            if let Some(file) = &mut file {
                use std::io::Write;
                let at = SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64();
                let [a, b, c, d, e, f] = [t1 - t0, t2 - t1, t3 - t2, t4 - t3, t4.elapsed() - core, core].map(|it| it.as_micros());
                if a + b + d + e + f > 700 || lost + joined > 0 {
                    _ = file.write_all(format!("{at} {a} {b} {c} {d} {e} {f} {lost} {joined} {rel} {n}\n").as_bytes());
                }
            }
        }
    }

    fn take_back(&mut self, stalls: &mut Stalls) {
        let began = Instant::now();
        let ((loans, cpu), now) = (self.borrowers.collect(), Instant::now());
        stalls.note_work_elsewhere(cpu.min(now - began));
        self.network.workload().note_loans(now - began, cpu);
        self.core.take_back(loans, Time(0) + (now - self.started));
    }

    fn pass_on_headroom(&mut self) {
        let headroom = self.capacity.latest();
        self.core.note_headroom(&headroom, |it| self.store.stored_bytes(it));
        if let Some(memory) = headroom.iter().find(|it| it.resource == Resource::Memory) {
            self.network.set_free_memory(memory.free_bytes as usize);
        }
    }

    fn check_ending(&self) -> Result<(), NodeError> {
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

    fn carry_out(&mut self, now: Instant) {
        let (mut jobs, mut suspects) = (Vec::new(), Vec::new());
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Peer(peer, message) => self.network.send_to_peer(peer, &message, now),
                Effect::Worker(id, mut message) => {
                    if let Response::Status(status) = &mut message.response {
                        status.process = system::process_status();
                        status.flushes = self.store.flush_times();
                    } else if let Response::Headroom(headroom) = &mut message.response {
                        *headroom = self.capacity.latest();
                    }
                    self.network.send_to_worker(id, &message);
                }
                Effect::Expect(peer) => self.network.expect_peer(peer),
                Effect::Suspect(holder) => suspects.push(holder),
                Effect::Disk(job) => {
                    if let DiskJob::Map(map) = &job {
                        self.network.set_map(map.clone());
                    }
                    jobs.push(job);
                }
            }
        }
        self.process_checker.examine(suspects);
        if !jobs.is_empty() {
            self.store.submit(jobs);
        }
        self.network.flush(now);
    }
}
