//! A large cluster comes back from the loss and return of a zone, and from a restart of every node (P6).
//!
//! All nodes share one network, which is over half full before any fault. So if the messages that a fault
//! causes delay others until those seem faults too, the cluster never recovers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::Set;
use tessel_sim::history::End;
use tessel_sim::{Comeback, Costs, Fault, Hardware, World, rules};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::{Carried, PeerMessage};
use tessel_wire::replica::{Body, Message};
use tessel_wire::{HostId, NodeId, VarId};

const SECOND: Duration = Duration::from_secs(1);
/// The packets that the network carries in a second, and the calls that start, for each node.
const PACKETS: usize = 200;
const CALLS: usize = 5;

fn kind_of(message: &PeerMessage) -> &'static str {
    match message {
        PeerMessage::ToHost(it) if it.request == Request::Probe => "probe",
        PeerMessage::FromHost(it) if matches!(it.reply, Reply::NotLeader | Reply::Serving) => {
            "probe"
        }
        PeerMessage::ToHost(_) | PeerMessage::FromHost(_) => "call",
        PeerMessage::Replica(_, Message::Ask { .. } | Message::Answer { .. }) => "question",
        PeerMessage::Replica(_, Message::Linked { body: Body::RequestVote { .. }, .. }) => "poll",
        PeerMessage::Replica(
            _,
            Message::Linked { body: Body::Heartbeat { .. } | Body::Alive, .. },
        ) => "heartbeat",
        PeerMessage::Replica(_, Message::Linked { body: Body::Append { .. }, .. }) => "append",
        PeerMessage::Replica(..) => "raft",
        PeerMessage::Timing(it) if it.is_ping => "ping",
        PeerMessage::Timing(_) => "timing",
        PeerMessage::Envelope(it) if matches!(it.carried, Carried::Call | Carried::Answer) => {
            "relay search"
        }
        PeerMessage::Envelope(it) if it.carried == Carried::Turn => "turn",
        PeerMessage::Envelope(_) => "relayed",
        PeerMessage::Epoch(_) | PeerMessage::NewerMap(_) | PeerMessage::MapChange(_) => "epoch",
        PeerMessage::Map(_) => "map",
        PeerMessage::Runs(..) => "new link",
        PeerMessage::Reclaim(_) => "reclaim",
        PeerMessage::RollCall | PeerMessage::Present(..) => "roll",
        PeerMessage::Placement(_) => "report",
        _ => "other",
    }
}

struct Cluster {
    world: World,
    random: fastrand::Rng,
    sent: Rc<RefCell<BTreeMap<&'static str, usize>>>,
}

impl Cluster {
    fn new(nodes: usize) -> Self {
        let hardware = Hardware { encodes: false, ..Hardware::plain(nodes, nodes) };
        let mut world = World::ready_on(hardware, 1).unwrap();
        world.set_costs(Costs { packet: SECOND / (nodes * PACKETS) as u32, ..Costs::default() });
        let sent = Rc::new(RefCell::new(BTreeMap::new()));
        let counts = sent.clone();
        world.hold(move |packet| {
            *counts.borrow_mut().entry(kind_of(&packet.message)).or_default() += 1;
            false
        });
        let mut cluster = Self { world, random: fastrand::Rng::with_seed(0), sent };
        assert!(cluster.keeps_up_within(3));
        cluster
    }

    /// Starts calls for a second, and prints each node's messages. Returns whether nearly all have committed.
    fn keeps_up(&mut self) -> bool {
        let (start, nodes) = (self.world.now(), self.world.nodes().len());
        let calls = Vec::from_iter((0..nodes * CALLS).map(|_| {
            let random = &mut self.random;
            let mut key =
                || VarId::root(HostId(random.u32(1..=nodes as u32))).at(random.u64(..1000));
            let steps = [Set(key()), Set(key())];
            let call = self.world.call(random.usize(..nodes), steps);
            self.world.run_for(SECOND / (nodes * CALLS) as u32);
            call
        }));
        let is_done =
            |&&call: &&usize| matches!(self.world.history().calls[call].end, Some((_, End::Done)));
        let (done, mut sent) = (calls.iter().filter(is_done).count(), self.sent.take());
        sent.values_mut().for_each(|count| *count /= nodes);
        println!("{start:?}: {done} of {} calls, {sent:?}", calls.len());
        10 * done >= 9 * calls.len()
    }

    /// Whether the cluster keeps up for three seconds in a row, within this many.
    fn keeps_up_within(&mut self, seconds: usize) -> bool {
        let mut in_a_row = 0;
        (0..seconds).any(|_| {
            in_a_row = if self.keeps_up() { in_a_row + 1 } else { 0 };
            in_a_row == 3
        })
    }

    fn strike_every(&mut self, nth: usize, fault: impl Fn(NodeId) -> Fault) {
        self.world.nodes().into_iter().step_by(nth).for_each(|it| self.world.inflict(fault(it)));
    }
}

fn restart(node: NodeId) -> Fault {
    Fault::Restart(node, Comeback::Intact)
}

fn restarted(nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(nodes);
    cluster.strike_every(1, Fault::Kill);
    cluster.strike_every(1, restart);
    cluster
}

fn recovers_from_a_restart(nodes: usize) -> bool {
    restarted(nodes).keeps_up_within(30)
}

/// Every third node has one replica of each host, as a zone would.
fn recovers_from_a_zones_return(nodes: usize) -> bool {
    let mut cluster = Cluster::new(nodes);
    for fault in [Fault::Kill, restart] {
        cluster.strike_every(3, fault);
        (0..15).for_each(|_| _ = cluster.keeps_up());
    }
    cluster.keeps_up_within(30) && cluster.world.map().absent.is_empty()
}

#[test]
fn a_cluster_comes_back_after_every_node_has_restarted() {
    assert!(recovers_from_a_restart(12) && recovers_from_a_restart(36));
}

#[test]
fn so_it_does_after_a_zone_has_been_replaced_and_has_returned() {
    assert!(recovers_from_a_zones_return(36));
}

#[test]
fn over_a_hundred_nodes_come_back_as_soon() {
    assert!(recovers_from_a_restart(120), "it is still behind");
}

#[test]
fn they_do_only_if_repeats_follow_round_trips() {
    assert!(!rules::RepeatsFollowRoundTrips.broken_in(|| recovers_from_a_restart(120)));
}
