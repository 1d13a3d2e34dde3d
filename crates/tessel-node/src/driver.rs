//! The event loop of a node that is a member of a cluster.
//!
//! A turn gives the core what has arrived, polls it once, starts the disk, and writes once to each
//! connection. The busier the node, the more each flush and each packet carries.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use tessel_core::Time;
use tessel_core::disk::DiskJob;
use tessel_core::node::{Effect, Input, Node as Core};
use tessel_store::{Folder, Store};
use tessel_wire::reclaim::Process;
use tessel_wire::worker::Response;
use tessel_wire::{ClusterMap, NodeId};

use crate::door::Door;
use crate::mailbox::{Mail, Mailbox};
use crate::network::Network;
use crate::reactor::Reactor;
use crate::{NodeError, Pace, process, system};

pub struct Driver {
    /// First to be dropped, so that peers learn of a stop without waiting for the rest.
    network: Network,
    store: Store,
    core: Core,
    mailbox: Arc<Mailbox>,
    process: Process,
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
        pace: Pace,
        reactor: Reactor,
        door: Door,
    ) -> Result<Self, NodeError> {
        let mailbox = reactor.mailbox.clone();
        let (store, stored) = folder.start(move |event| {
            mailbox.post(match event {
                Ok(event) => Mail::Input(Input::Disk(event)),
                Err(error) => Mail::Stop(error.into()),
            });
        })?;
        let process = process::this_process();
        let core = Core::start(id, map.clone(), stored, system::random(), Time(0));
        Ok(Self {
            mailbox: reactor.mailbox.clone(),
            network: Network::new(id, map, reactor, door)?,
            store,
            core: core.reclaiming(pace, process.machine.clone()),
            process,
            started: Instant::now(),
            effects: Vec::new(),
        })
    }

    pub fn run(mut self) -> Result<Infallible, NodeError> {
        let started = self.started;
        let time = |now: Instant| Time(0) + (now - started);
        loop {
            let now = Instant::now();
            self.core.poll(time(now), &mut self.effects);
            self.carry_out(now);
            self.network.wait(started.checked_add(self.core.next_timer() - Time(0)))?;
            self.network.receive(|input, now| self.core.handle(input, time(now)))?;
        }
    }

    fn carry_out(&mut self, now: Instant) {
        let mut jobs = Vec::new();
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Peer(peer, message) => self.network.send_to_peer(peer, &message, now),
                Effect::Worker(id, mut message) => {
                    if let Response::Status(status) = &mut message.response {
                        status.process = system::process_status();
                    }
                    self.network.send_to_worker(id, &message);
                }
                Effect::Suspect(holder) => {
                    if process::is_gone(&holder.process, &self.process) {
                        self.mailbox.post(Mail::Input(Input::Dead(holder.session)));
                    }
                }
                Effect::Disk(job) => {
                    if let DiskJob::Map(map) = &job {
                        self.network.set_map(map.clone());
                    }
                    jobs.push(job);
                }
            }
        }
        if !jobs.is_empty() {
            self.store.submit(jobs);
        }
        self.network.flush(now);
    }
}
