//! All of a member's connections, as a source of inputs and a sink for messages.
//!
//! Peers and the disk come first, coming in and going out, and workers then get a bounded time. A
//! crowd of workers therefore makes more turns rather than longer ones, and cannot hold up
//! replication.

mod addresses;
mod bulk;
mod closed_window;
mod dial;
mod framing;
mod links;
mod shm_channels;
#[cfg(test)]
mod tests;
mod turns;
mod workers;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_base::ConnId;
use tessel_io::Input;
use tessel_io::disk::DiskEvent;
use tessel_wire::handshake::{Greeting, Hello, Rejection};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::ToWorker;
use tessel_wire::{ClusterMap, NodeId, limits};

use self::links::Links;
use self::workers::Workers;
use crate::NodeError;
use crate::acceptor::{Acceptor, Caller};
use crate::mailbox::Mail;
use crate::reactor::{Owner, Reactor};
use crate::workload::Workload;

/// How long a turn may spend on reading from workers, and again on writing to them.
const WORKERS_SLICE: Duration = Duration::from_millis(1);
/// Workers are read until they have sent this many requests, so that the node can prefetch for them together.
const INPUTS_AT_ONCE: usize = 32;

/// This many workers are a crowd. With fewer, the rate of commits depends more on how soon each is
/// answered than on the CPU time that it takes.
const CROWD: usize = 128;

/// Answers that wait may take one part in this many of the free memory. The allocator may need twice as much for them.
const ANSWERS_SHARE: usize = 12;

pub struct Network {
    me: NodeId,
    reactor: Reactor,
    acceptor: Acceptor,
    links: Links,
    workers: Workers,
    inputs: Vec<Input>,
}

impl Network {
    pub fn new(
        me: NodeId,
        map: Arc<ClusterMap>,
        mut reactor: Reactor,
        acceptor: Acceptor,
    ) -> io::Result<Self> {
        reactor.has_neighbours = has_neighbours(me, &map);
        let links =
            Links::new(me, map, reactor.registry()?, reactor.mailbox.clone(), acceptor.identity());
        let workers = Workers::new(&reactor.registry()?, reactor.has_cores_to_spare)?;
        Ok(Self { me, reactor, acceptor, links, workers, inputs: Vec::new() })
    }

    pub fn set_map(&mut self, map: Arc<ClusterMap>) {
        self.reactor.has_neighbours = has_neighbours(self.me, &map);
        self.links.set_map(map, Instant::now(), &mut self.inputs);
    }

    pub fn set_timeout(&mut self, timeout: Duration) {
        self.links.set_timeout(timeout);
    }

    /// Limits the answers that wait for workers to a share of the memory that is free, and likewise those for peers.
    pub fn set_free_memory(&mut self, free_bytes: usize) {
        let room = free_bytes.saturating_add(self.workers.turns.held_bytes());
        let budget = limits::TRANSACTION_BYTES.max(room / ANSWERS_SHARE);
        (self.workers.turns.budget_bytes, self.links.reply_budget_bytes) = (budget, budget);
    }

    /// Sleeps until there is something to do, or until `deadline`.
    pub fn wait(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        let deadline = deadline.into_iter().chain(self.next_timer()).min();
        let mut callers = Vec::new();
        self.reactor.is_crowded = self.workers.len() >= CROWD;
        for (owner, event) in self.reactor.wait(deadline, Some(self.workers.shm_channels()))? {
            match owner {
                Owner::Worker(id) => self.workers.note(id, event),
                Owner::Peer(peer) => self.links.note(peer, event),
                Owner::Listener | Owner::Stranger(_) => {
                    callers.extend(self.acceptor.note(owner, event))
                }
                Owner::Mailbox | Owner::Founder => {}
            }
        }
        self.workers.note_calls();
        callers.into_iter().for_each(|(hello, caller)| self.greet(hello, caller));
        Ok(())
    }

    /// Has the next [`Self::wait`] keep looking for a moment before it sleeps.
    pub fn stay_awake(&mut self) {
        self.reactor.expects_input = true;
    }

    /// Has the next [`Self::wait`] last until the next turn is due, whatever arrives. Returns when that is.
    pub fn keep_pace(&mut self) -> Instant {
        self.reactor.has_lent = true;
        self.reactor.workload.next_turn()
    }

    pub fn workload(&mut self) -> &mut Workload {
        &mut self.reactor.workload
    }

    fn next_timer(&self) -> Option<Instant> {
        let now = Instant::now();
        if !self.inputs.is_empty() || self.workers.readers() + self.workers.writers() > 0 {
            return Some(now);
        }
        let timers = [
            self.links.next_timer(now),
            self.acceptor.next_timer(),
            self.workers.shm_channels().next_timer(),
            self.workers.turns.next_timer(now),
        ];
        timers.into_iter().flatten().min()
    }

    fn greet(&mut self, hello: Hello, caller: Caller) {
        match hello {
            Hello::Worker | Hello::LocalWorker => self.admit_worker(hello, caller),
            Hello::Peer { cluster, from, to, link, claim } => {
                match self.links.check(cluster, from, to, link, claim, caller.connection.format()) {
                    Ok(()) => self.links.admit(from, link, caller.connection, &mut self.inputs),
                    Err(rejection) => self.acceptor.refuse(caller, rejection),
                }
            }
            Hello::Founder | Hello::Map => {
                self.acceptor.dismiss(caller, &Greeting::Map(self.links.map().clone()));
            }
        }
    }

    /// Admits a worker. A shared-memory channel takes a second descriptor, so none is given out
    /// once half of the descriptors are in use.
    fn admit_worker(&mut self, hello: Hello, caller: Caller) {
        let (used, room) = (self.workers.descriptors(), self.acceptor.room_for_workers());
        if used >= room || self.workers.len() >= limits::CONNECTIONS {
            return self.acceptor.refuse(caller, Rejection::Full);
        }
        let wants_shm = hello == Hello::LocalWorker && !caller.entrance.is_tcp() && used < room / 2;
        // A reader that moved to the Unix socket would have every right there.
        let socket = self.acceptor.unix_name().filter(|_| caller.role != tessel_wire::Role::Reader);
        self.workers.admit(caller, wants_shm, socket, &mut self.inputs);
    }

    /// Passes `handle` each input that has arrived, with the time. Returns an error if the node
    /// must stop.
    pub fn receive(
        &mut self,
        mut handle: impl FnMut(&mut Vec<Input>, Instant),
    ) -> Result<(), NodeError> {
        let mut hand_over = |inputs: &mut Vec<Input>| {
            self.reactor.workload.note_inputs(inputs.len());
            handle(inputs, Instant::now());
        };
        let now = Instant::now();
        for mail in self.reactor.mailbox.collect() {
            match mail {
                Mail::Input(input) => {
                    if let Input::Disk(DiskEvent::MapSaved(map)) = &input {
                        self.links.note_saved(map.clone());
                    }
                    self.inputs.push(input);
                }
                Mail::Attach(stream) => self.acceptor.attach(stream),
                Mail::Resolved(peer, found) => self.links.resolved(peer, found, now),
                Mail::Seeded(_) => {}
                Mail::Stop(why) => return Err(why),
            }
        }
        self.acceptor.poll(now);
        self.links.poll(now, &mut self.inputs);
        hand_over(&mut self.inputs);
        let until = Instant::now() + WORKERS_SLICE;
        for _ in 0..self.workers.readers() {
            self.workers.read_next(&mut self.inputs);
            if self.inputs.len() >= INPUTS_AT_ONCE {
                hand_over(&mut self.inputs);
            }
            if Instant::now() >= until {
                break;
            }
        }
        hand_over(&mut self.inputs);
        Ok(())
    }

    pub fn send_to_peer(&mut self, peer: NodeId, message: &PeerMessage, now: Instant) {
        self.links.send(peer, message, now);
    }

    pub fn expect_peer(&mut self, peer: NodeId) {
        self.links.expect(peer);
    }

    pub fn send_to_worker(&mut self, id: ConnId, message: &ToWorker) {
        self.workers.send(id, message, &mut self.inputs);
    }

    /// Writes once to each connection that has something to send.
    pub fn flush(&mut self, now: Instant) {
        self.links.flush(now, &mut self.inputs);
        self.workers.leave_bells_to_ringer(self.reactor.is_paced());
        self.workers.flush(WORKERS_SLICE, &mut self.inputs);
    }
}

/// Whether another member is on the machine of `me`.
fn has_neighbours(me: NodeId, map: &ClusterMap) -> bool {
    let Some(own) = map.members.get(&me) else { return false };
    map.members.iter().any(|(&node, it)| node != me && it.machine == own.machine)
}
