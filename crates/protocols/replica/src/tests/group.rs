//! The replicas, and the network between them. Times are in milliseconds.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use tessel_base::Time;
use tessel_io::Effect;
use tessel_state::Position;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;
use tessel_wire::status::Role;
use tessel_wire::{ClusterMap, HostId, NodeId, Term};

use super::disk::{Disk, Image};
use super::history::{History, Link};
use crate::{Assignment, Lead, Replica, Sizes};

pub const HOST: HostId = HostId(1);

/// Small enough that short runs trim their logs and send snapshots in many chunks.
const SIZES: Sizes = Sizes { tail_bytes: 4 << 10, catch_up_bytes: 256 << 10, message_bytes: 300 };

pub fn node(member: usize) -> NodeId {
    NodeId(member as u32 + 1)
}

#[derive(Clone)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub message: Message,
}

impl Packet {
    pub fn touches(&self, member: usize) -> bool {
        self.from == member || self.to == member
    }

    /// Whether it is anything but a restarted replica's question, or the answer.
    pub fn is_linked(&self) -> bool {
        matches!(self.message, Message::Linked { .. })
    }
}

#[derive(Default)]
pub struct Machine {
    pub replica: Option<Replica>,
    pub disk: Disk,
    pub paused: bool,
    pub map: ClusterMap,
    /// How far its clock is from the others'.
    skew: u64,
    inbox: VecDeque<Packet>,
    /// For the term that it serves: its unsettled writes, and its unconfirmed read index rounds.
    /// Each round has the newest term that had been served when it was requested.
    term: Term,
    writes: VecDeque<(Position, Link)>,
    rounds: VecDeque<(u64, Term)>,
}

pub struct Group {
    pub now: u64,
    pub rng: Rng,
    pub machines: Vec<Machine>,
    pub history: History,
    /// The chance that a leader writes in a millisecond, and that it starts a read index round.
    pub load: f64,
    pub loss: f64,
    /// The most that a packet or a flush takes. A few packets take far longer, if any are lost.
    pub delay: u64,
    pub flush: u64,
    /// Everything sent, and everything blocked, since a test last cleared them.
    pub sent: Vec<Packet>,
    pub blocked: Vec<Packet>,
    blocks: Box<dyn Fn(&Packet) -> bool>,
    network: BTreeMap<(u64, u64), Packet>,
    /// For each mark written, the link before it.
    written: BTreeMap<i64, Link>,
    serial: u64,
}

impl Group {
    pub fn new(seed: u64, images: impl IntoIterator<Item = Image>) -> Self {
        let mut group = Self {
            now: 0,
            rng: Rng::with_seed(seed),
            machines: Vec::new(),
            history: History::default(),
            load: 0.0,
            loss: 0.0,
            delay: 1,
            flush: 1,
            sent: Vec::new(),
            blocked: Vec::new(),
            blocks: Box::new(|_| false),
            network: BTreeMap::new(),
            written: BTreeMap::new(),
            serial: 0,
        };
        for image in images {
            let mut machine = Machine { skew: group.rng.u64(..1000), ..Machine::default() };
            machine.disk.image = image;
            group.machines.push(machine);
        }
        let hosts = BTreeMap::from([(HOST, (0..group.machines.len()).map(node).collect())]);
        for Machine { map, .. } in &mut group.machines {
            (map.hosts, map.formats.in_use) = (hosts.clone(), tessel_wire::Format::NEWEST);
        }
        (0..group.machines.len()).for_each(|member| group.restart(member));
        group
    }

    /// Three founded replicas, with the home serving and a few writes on every disk.
    pub fn running(seed: u64) -> Self {
        let mut group = Self::new(seed, vec![Image::founded(); 3]);
        group.converge();
        group
    }

    pub fn replica(&mut self, member: usize) -> &mut Replica {
        self.machines[member].replica.as_mut().expect("the replica is running")
    }

    pub fn role(&self, member: usize) -> Option<Role> {
        self.machines[member].replica.as_ref().map(|replica| replica.status().role)
    }

    pub fn serves(&self, member: usize) -> bool {
        self.machines[member]
            .replica
            .as_ref()
            .is_some_and(|it| matches!(it.lead(), Lead::Serving(_)))
    }

    pub fn crash(&mut self, member: usize, lucky_records: usize) {
        let machine = &mut self.machines[member];
        machine.disk.crash(lucky_records);
        let (skew, disk) = (machine.skew, std::mem::take(&mut machine.disk));
        *machine = Machine { skew, disk, map: machine.map.clone(), ..Machine::default() };
    }

    pub fn restart(&mut self, member: usize) {
        self.crash(member, 0);
        let assignment = Assignment::of(&self.machines[member].map, HOST, node(member));
        let (seed, now) = (self.rng.u64(..), self.time(member));
        let stored = self.machines[member].disk.image.read();
        let replica = Replica::start_with(SIZES, HOST, node(member), assignment, stored, seed, now);
        self.machines[member].replica = Some(replica);
    }

    pub fn image(&self, member: usize) -> Image {
        self.machines[member].disk.image.clone()
    }

    pub fn restart_from(&mut self, member: usize, image: Image) {
        self.machines[member].disk.image = image;
        self.restart(member);
    }

    /// Tells the running replicas that `lost` closed its connections.
    pub fn report_lost(&mut self, lost: usize) {
        for replica in self.machines.iter_mut().filter_map(|machine| machine.replica.as_mut()) {
            replica.handle_peer_lost(node(lost), Time::default());
        }
    }

    /// From now on, these packets and no others are kept from arriving.
    pub fn block(&mut self, blocks: impl Fn(&Packet) -> bool + 'static) {
        self.blocks = Box::new(blocks);
    }

    pub fn deliver(&mut self, packet: Packet) {
        if self.machines[packet.to].replica.is_some() {
            self.machines[packet.to].inbox.push_back(packet);
        }
    }

    /// Returns the number of the new link.
    pub fn write(&mut self, member: usize) -> u64 {
        assert!(self.serves(member));
        self.serial += 1;
        let mark = self.serial as i64;
        let speculative = self.replica(member).speculative_mut();
        let head = Link::head_of(speculative.state());
        let link = Link { number: head.number + 1, mark };
        link.mutations().into_iter().for_each(|mutation| speculative.mutation(mutation));
        let position = speculative.head();
        self.machines[member].writes.push_back((position, link));
        self.written.insert(mark, head);
        link.number
    }

    /// Returns the round.
    pub fn request_read_index(&mut self, member: usize) -> u64 {
        self.serial += 1;
        let round = self.serial;
        self.replica(member).request_read_index(round);
        self.machines[member].rounds.push_back((round, self.history.newest_term()));
        round
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            if self.now - start > 30_000 {
                let replicas = self.machines.iter().map(|machine| machine.replica.as_ref());
                panic!(
                    "stuck at {:?}",
                    replicas.map(|it| it.map(Replica::status)).collect::<Vec<_>>()
                );
            }
            self.step();
        }
        self.now - start
    }

    /// Has the home serve and write, and every running replica end with the state of the history.
    #[track_caller]
    pub fn converge(&mut self) {
        self.block(|_| false);
        (self.load, self.loss) = (0.0, 0.0);
        self.run_until(|group| group.serves(0));
        self.write(0);
        self.run_until(|group| {
            let mut replicas = group.machines.iter().filter_map(|it| it.replica.as_ref());
            group.serves(0)
                && replicas.all(|replica| {
                    let speculative = replica.speculative();
                    speculative.head() == speculative.durable()
                        && Link::head_of(speculative.state()).number == group.history.len()
                        && matches!(replica.status().role, Role::Leader | Role::Follower)
                })
        });
        for replica in self.machines.iter().filter_map(|machine| machine.replica.as_ref()) {
            self.history.ends_in(replica.speculative().state(), &self.written);
        }
    }

    fn time(&self, member: usize) -> Time {
        Time((self.now + self.machines[member].skew) * 1000)
    }

    fn step(&mut self) {
        self.now += 1;
        while let Some(next) = self.network.first_entry().filter(|it| it.key().0 <= self.now) {
            let packet = next.remove();
            if (self.blocks)(&packet) { self.blocked.push(packet) } else { self.deliver(packet) }
        }
        for member in 0..self.machines.len() {
            if self.machines[member].replica.is_some() && !self.machines[member].paused {
                self.step_replica(member);
            }
        }
    }

    fn step_replica(&mut self, member: usize) {
        let now = self.time(member);
        while let Some(event) = self.machines[member].disk.finish(self.now) {
            self.replica(member).handle_disk(event, now);
            self.judge(member);
        }
        while let Some(Packet { from, message, .. }) = self.machines[member].inbox.pop_front() {
            self.replica(member).handle_message(node(from), message, now);
            self.judge(member);
        }
        if self.serves(member) && self.rng.f64() < self.load {
            self.write(member);
        }
        if self.serves(member) && self.rng.f64() < self.load {
            self.request_read_index(member);
        }
        let mut effects = Vec::new();
        self.replica(member).poll(now, &mut effects);
        self.judge(member);
        effects.into_iter().for_each(|effect| self.carry_out(member, effect));
    }

    fn carry_out(&mut self, from: usize, effect: Effect) {
        match effect {
            Effect::Disk(job) => {
                self.machines[from].disk.start(job, self.now, self.rng.u64(1..=self.flush))
            }
            Effect::Peer(to, PeerMessage::Replica(HOST, message)) => {
                let packet = Packet { from, to: to.0 as usize - 1, message };
                self.sent.push(packet.clone());
                let longest = if self.rng.f64() < self.loss { 1000 } else { self.delay };
                self.serial += 1;
                if self.rng.f64() >= self.loss {
                    self.network
                        .insert((self.now + self.rng.u64(1..=longest), self.serial), packet);
                }
            }
            other => unreachable!("{other:?}"),
        }
    }

    fn judge(&mut self, member: usize) {
        let Machine { replica: Some(replica), term, writes, rounds, .. } =
            &mut self.machines[member]
        else {
            return;
        };
        let speculative = replica.speculative();
        let head = Link::head_of(speculative.state());
        let (Lead::Serving(now) | Lead::Draining(now)) = replica.lead() else {
            assert_eq!(
                speculative.head(),
                speculative.durable(),
                "only a leader is ahead of its log"
            );
            return self.history.is_durable(head);
        };
        if std::mem::replace(term, now) != now {
            writes.clear();
            rounds.clear();
        }
        self.history.serves(member, now, head);
        while let Some((_, link)) = writes.pop_front_if(|write| write.0 <= speculative.durable()) {
            self.history.is_durable(link);
        }
        while let Some((_, newest)) = rounds.pop_front_if(|round| round.0 <= replica.checked()) {
            assert!(now >= newest, "a deposed leader was told that it leads");
        }
    }
}
