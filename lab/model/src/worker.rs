//! A worker's side of one commit. The worker sends the commit once, asks for its outcome on each
//! new connection until it is answered, and then releases it.

use tessel_base::ConnId;
use tessel_wire::worker::{Receipt, Request};
use tessel_wire::{NodeId, Timestamp};

use crate::interned::{Interned, Machine};
use crate::message::Message;
use crate::scenario::GATEWAYS;
use crate::script;
use crate::script::{Script, TRANSACTIONS};

#[derive(Clone, Debug)]
pub struct Worker {
    pub tx: usize,
    pub script: Script,
    moves: usize,
    /// The answer, once there is one: the commit's timestamp, or `None` for an error.
    pub told: Option<Option<Timestamp>>,
    /// Whether the answer had the item that a deferred take gives.
    pub has_job: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Input {
    Commit,
    /// The worker moves to the next gateway. What it sent to the last one may still arrive.
    Move,
    Told(Option<Timestamp>, bool),
}

impl Worker {
    pub fn new(tx: usize, script: Script) -> Self {
        // Members all start at the first gateway.
        Self {
            tx,
            script,
            moves: if script.is_member() { tx } else { 0 },
            told: None,
            has_job: false,
        }
    }

    pub fn gateway(&self) -> NodeId {
        NodeId(((self.tx + self.moves) % GATEWAYS) as u32)
    }

    pub fn conn(&self) -> ConnId {
        ConnId((self.moves * TRANSACTIONS + self.tx) as u64)
    }
}

impl Machine for Worker {
    type Input = Input;
    type Output = Interned<Message>;
    const IDLE_FIELDS: &[&str] = &[];

    fn step(&mut self, input: Input) -> Vec<Interned<Message>> {
        match input {
            Input::Commit => {}
            Input::Move => self.moves += usize::from(self.told != Some(None)),
            Input::Told(outcome, has_job) => {
                assert_eq!(self.told.replace(outcome), None, "answered twice");
                self.has_job = has_job;
            }
        }
        let (id, hosts) = (script::id(self.tx, self.script), self.script.hosts());
        let request = match self.told {
            None if input == Input::Commit => {
                let parts = hosts.map(|host| (host, self.script.part(self.tx, host))).collect();
                Request::Commit { id, priority: script::priority(self.tx), parts }
            }
            None => Request::Resolve { id, hosts: hosts.collect() },
            Some(Some(timestamp)) => Request::Release(Receipt {
                id,
                hosts: hosts.collect(),
                timestamp,
                secret: script::secret(self.tx),
            }),
            Some(None) => return Vec::new(),
        };
        vec![Interned::new(Message::FromWorker(self.gateway(), self.conn(), request))]
    }
}
