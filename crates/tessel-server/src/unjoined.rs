//! A node that is in no cluster yet. It never founds one itself. It waits until one of two things
//! happens:
//!
//! - A [founder](crate::founding) sends it a charter, after its hosts' data if the cluster is being
//!   restored.
//! - A seed's map has a member at this node's address. The node is then that member, back with an
//!   empty disk.
//!
//! [`enrolment`] says which of its replicas start founded. The others start blank, and are rebuilt.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tessel_io::Input;
use tessel_io::disk::Snapshot;
use tessel_placement::enrolment::{self, Enrolment};
use tessel_state::State;
use tessel_store::{Folder, Identity};
use tessel_wire::handshake::{Charter, Founding, Greeting, Hello, Rejection};
use tessel_wire::{ClusterMap, HostId, Member, NodeId, frame, limits};

use crate::NodeError;
use crate::acceptor::{Acceptor, Caller};
use crate::capacity::{Memory, MemoryGauge};
use crate::connection::Connection;
use crate::mailbox::Mail;
use crate::reactor::{Owner, Reactor};

const READ_BYTES: usize = 64 << 10;
/// A restore looks at the memory once in this many reads.
const READS_PER_LOOK: u32 = 8;

type Stock = BTreeMap<HostId, State>;

pub struct UnjoinedNode<'a> {
    folder: &'a mut Folder,
    acceptor: &'a mut Acceptor,
    candidate: Member,
    /// The founder that holds this node. While there is one, other founders and the seeds are
    /// ignored.
    founder: Option<Connection>,
    /// What that founder has sent for the hosts to start with.
    stock: Stock,
    memory: Memory,
}

impl<'a> UnjoinedNode<'a> {
    pub fn new(
        folder: &'a mut Folder,
        acceptor: &'a mut Acceptor,
        candidate: Member,
        memory: Memory,
    ) -> Self {
        Self { folder, acceptor, candidate, founder: None, stock: Stock::new(), memory }
    }

    /// Returns once the folder is a member's.
    pub fn run(mut self, reactor: &mut Reactor) -> Result<(), NodeError> {
        tracing::info!(address = self.candidate.address, "waiting to be made part of a cluster");
        while self.folder.membership().is_none() {
            let mut callers = Vec::new();
            for (owner, event) in reactor.wait(self.acceptor.next_timer(), None, false)? {
                match (owner, &mut self.founder) {
                    (Owner::Founder, Some(founder)) => founder.note(event),
                    (Owner::Listener | Owner::Stranger(_), _) => {
                        callers.extend(self.acceptor.note(owner, event));
                    }
                    _ => {}
                }
            }
            self.hear_founder()?;
            callers.into_iter().for_each(|(hello, caller)| self.greet(hello, caller));
            for mail in reactor.mailbox.collect() {
                match mail {
                    Mail::Seeded(map) => self.recognise(&map)?,
                    Mail::Attach(stream) => self.acceptor.attach(stream),
                    Mail::Stop(why) => return Err(why),
                    Mail::Input(Input::Retire) => return Err(NodeError::Stopped),
                    Mail::Input(_) | Mail::Resolved(..) | Mail::Frames(..) => {}
                }
            }
            self.acceptor.poll(Instant::now());
        }
        Ok(())
    }

    fn greet(&mut self, hello: Hello, mut caller: Caller) {
        if hello != Hello::Founder {
            return self.acceptor.refuse(caller, Rejection::NoCluster);
        }
        if self.is_spoken_for() {
            return self.acceptor.refuse(caller, Rejection::OtherFounder);
        }
        let founder = &mut caller.connection;
        founder.queue_opening(&Greeting::Candidate(self.candidate.clone()));
        let watched = founder.keep_alive().and_then(|()| founder.hand_to(Owner::Founder));
        if !founder.has_hung_up() && watched.is_ok() && founder.flush().is_ok() {
            self.founder = Some(caller.connection);
        }
    }

    fn is_spoken_for(&self) -> bool {
        self.founder.is_some() || self.folder.membership().is_some()
    }

    fn hear_founder(&mut self) -> Result<(), NodeError> {
        let Some(mut founder) = self.founder.take() else { return Ok(()) };
        let verdict = match receive_charter(&mut founder, &mut self.stock, self.memory) {
            Ok(None) => {
                self.founder = Some(founder);
                return Ok(());
            }
            Ok(Some(Founding::Charter(Charter { node, map })))
                if map.members.get(&node) == Some(&self.candidate) =>
            {
                Ok(self.enrol(node, &map)?)
            }
            Ok(Some(Founding::Restore(Charter { node, map })))
                if map
                    .members
                    .get(&node)
                    .is_some_and(|it| it.address == self.candidate.address) =>
            {
                Ok(self.restore(node, &map)?)
            }
            Ok(Some(_)) => Err(Rejection::Invalid("the charter is not this node's".into())),
            Err(why) => Err(Rejection::Invalid(why)),
        };
        self.stock.clear();
        (self.memory.give_back)();
        frame::put(&verdict, founder.outbox());
        _ = founder.flush();
        Ok(())
    }

    fn restore(&mut self, node: NodeId, map: &ClusterMap) -> Result<(), NodeError> {
        let found = |host| {
            let state = self.stock.remove(&host).unwrap_or_else(|| State::founding(host));
            (host, Snapshot::restored(state))
        };
        let identity = Identity { node, token: map.members[&node].token };
        self.folder.enrol_with(identity, map, map.replicas_on(node).map(found).collect())?;
        tracing::info!(%node, cluster = %map.cluster, "enrolled with a backup's data");
        Ok(())
    }

    fn recognise(&mut self, map: &Arc<ClusterMap>) -> Result<(), NodeError> {
        let address = &self.candidate.address;
        match map.member_at(address) {
            Some(node) if !self.is_spoken_for() => self.enrol(node, map)?,
            Some(_) => {}
            None => {
                tracing::warn!(cluster = %map.cluster, "the cluster of --peers has no single member at {address}; start a new node with --join instead")
            }
        }
        Ok(())
    }

    fn enrol(&mut self, node: NodeId, map: &Arc<ClusterMap>) -> Result<(), NodeError> {
        let Enrolment { token, founded, .. } =
            enrolment::recognise(map, node, self.candidate.token);
        self.folder.enrol(Identity { node, token }, map, &founded)?;
        let how = if founded.is_empty() { "with an empty disk" } else { "as a new member" };
        tracing::info!(%node, cluster = %map.cluster, "enrolled {how}");
        Ok(())
    }
}

/// Returns the message that holds the charter, once it has come.
fn receive_charter(
    founder: &mut Connection,
    stock: &mut Stock,
    memory: Memory,
) -> Result<Option<Founding>, String> {
    let (mut charter, mut reads) = (None, 0_u32);
    let is_used_up = || MemoryGauge::new(Path::new("/"), memory.limit_bytes).is_used_up();
    while charter.is_none() && founder.can_receive() {
        if reads.is_multiple_of(READS_PER_LOOK) && !stock.is_empty() && is_used_up() {
            return Err("the node has too little memory for its share of the backup".into());
        }
        reads += 1;
        founder
            .receive(&mut [0; READ_BYTES], limits::FRAME_BYTES, |message| match message {
                Founding::Charter(_) | Founding::Restore(_) => charter = Some(message),
                Founding::Stock(host, mutations) => {
                    let state = stock.entry(host).or_insert_with(|| State::founding(host));
                    mutations.into_iter().for_each(|mutation| state.apply(mutation));
                }
            })
            .map_err(|why| why.to_string())?;
    }
    Ok(charter)
}
