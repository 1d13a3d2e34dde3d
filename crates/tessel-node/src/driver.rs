//! The event loop of a node that is a member of a cluster.
//!
//! A turn gives the core what has arrived, polls it once, starts the disk, and writes once to each
//! connection. Peers and the disk come first in both halves, and workers get a bounded time, so a
//! crowd of them cannot hold up replication.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_core::Time;
use tessel_core::disk::DiskJob;
use tessel_core::node::{Effect, Input, Node as Core};
use tessel_store::{Folder, Store};
use tessel_wire::handshake::{Greeting, Hello};
use tessel_wire::{ClusterMap, NodeId};

use crate::door::{Caller, Door};
use crate::links::Links;
use crate::mailbox::Mail;
use crate::reactor::{Owner, Reactor};
use crate::workers::Workers;
use crate::{NodeError, system};

/// How long a turn may spend on reading from workers, and again on writing to them.
const WORKERS_SLICE: Duration = Duration::from_millis(1);

pub struct Driver {
    core: Core,
    /// The core's time zero.
    started: Instant,
    reactor: Reactor,
    door: Door,
    links: Links,
    workers: Workers,
    /// Last, so that sockets close without waiting for the disk to finish.
    store: Store,
    inputs: Vec<Input>,
    effects: Vec<Effect>,
}

impl Driver {
    /// Reads the folder back, which may take a while.
    pub fn start(
        folder: Folder,
        id: NodeId,
        map: Arc<ClusterMap>,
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
        Ok(Self {
            links: Links::new(id, map.clone(), reactor.registry()?, reactor.mailbox.clone()),
            core: Core::start(id, map, stored, system::random(), Time(0)),
            started: Instant::now(),
            reactor,
            door,
            workers: Workers::new(),
            store,
            inputs: Vec::new(),
            effects: Vec::new(),
        })
    }

    pub fn run(mut self) -> Result<Infallible, NodeError> {
        loop {
            self.act();
            self.wait()?;
            self.gather()?;
        }
    }

    fn wait(&mut self) -> Result<(), NodeError> {
        let deadline = self.next_timer();
        let mut callers = Vec::new();
        for (owner, event) in self.reactor.wait(deadline)? {
            match owner {
                Owner::Worker(id) => self.workers.note(id, event),
                Owner::Peer(peer) => self.links.note(peer, event),
                Owner::Listener | Owner::Stranger(_) => {
                    callers.extend(self.door.note(owner, event))
                }
                Owner::Mailbox | Owner::Founder => {}
            }
        }
        callers.into_iter().for_each(|(hello, caller)| self.greet(hello, caller));
        Ok(())
    }

    fn next_timer(&self) -> Option<Instant> {
        let now = Instant::now();
        if !self.inputs.is_empty() || self.workers.readers() + self.workers.writers() > 0 {
            return Some(now);
        }
        let core = self.started.checked_add(self.core.next_timer() - Time(0));
        [core, self.links.next_timer(now), self.door.next_timer()].into_iter().flatten().min()
    }

    fn greet(&mut self, hello: Hello, caller: Caller) {
        match hello {
            Hello::Worker => self.workers.admit(caller, self.door.unix_name(), &mut self.inputs),
            Hello::Peer { cluster, from, to, link } => {
                match self.links.check(cluster, from, to, link) {
                    Ok(()) => self.links.admit(from, link, caller.connection, &mut self.inputs),
                    Err(rejection) => self.door.refuse(caller, rejection),
                }
            }
            Hello::Founder | Hello::Map => {
                self.door.dismiss(caller, &Greeting::Map(self.core.map().clone()));
            }
        }
    }

    /// Gives the core what has arrived.
    fn gather(&mut self) -> Result<(), NodeError> {
        let now = Instant::now();
        for mail in self.reactor.mailbox.collect() {
            match mail {
                Mail::Input(input) => self.inputs.push(input),
                Mail::Attach(stream) => self.door.attach(stream),
                Mail::Resolved(peer, found) => self.links.resolved(peer, found, now),
                Mail::Seeded(_) => {}
                Mail::Stop(why) => return Err(why),
            }
        }
        self.door.poll(now);
        self.links.poll(now, &mut self.inputs);
        let until = self.feed() + WORKERS_SLICE;
        for _ in 0..self.workers.readers() {
            self.workers.read_next(&mut self.inputs);
            if self.feed() >= until {
                break;
            }
        }
        Ok(())
    }

    /// Returns the time that it told the core.
    fn feed(&mut self) -> Instant {
        let now = Instant::now();
        let time = self.time(now);
        self.inputs.drain(..).for_each(|input| self.core.handle(input, time));
        now
    }

    /// Polls the core, and carries out what it asks.
    fn act(&mut self) {
        let now = Instant::now();
        self.core.poll(self.time(now), &mut self.effects);
        let mut jobs = Vec::new();
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Peer(peer, message) => self.links.send(peer, &message, now),
                Effect::Worker(id, message) => self.workers.send(id, &message, &mut self.inputs),
                Effect::Disk(job) => {
                    if let DiskJob::Map(map) = &job {
                        self.links.set_map(map.clone());
                    }
                    jobs.push(job);
                }
            }
        }
        if !jobs.is_empty() {
            self.store.submit(jobs);
        }
        self.links.flush(now, &mut self.inputs);
        let until = Instant::now() + WORKERS_SLICE;
        for _ in 0..self.workers.writers() {
            self.workers.write_next(&mut self.inputs);
            if Instant::now() >= until {
                break;
            }
        }
    }

    fn time(&self, now: Instant) -> Time {
        Time(0) + (now - self.started)
    }
}
