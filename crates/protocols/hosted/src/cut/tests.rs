//! Tests of a backup's cut, on real leaders. Transactions' messages are delivered in any order
//! between the messages of a cut.
//!
//! Each transaction adds one to a counter of its own on each of its hosts, so an image shows
//! exactly which parts it has.

use std::time::Duration;

use fastrand::Rng;
use tessel_base::{ConnId, Time};
use tessel_host::{Leader, Output, Owner, Step};
use tessel_state::{SpeculativeState, State};
use tessel_wire::host::{Decision, Proposal, Reply, Request, ToHost, Vote};
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::Holder;
use tessel_wire::*;

use super::*;

const HOSTS: [HostId; 3] = [HostId(1), HostId(2), HostId(3)];
const CONN: Owner = Owner::Backup(ConnId(1));

struct Host {
    speculative: SpeculativeState,
    leader: Leader,
    images: Images,
}

struct Transaction {
    hosts: Vec<HostId>,
    /// How many of its votes, or of its decisions' acknowledgements, are to come.
    missing: usize,
    timestamp: Timestamp,
    /// How many transactions had begun when it was acknowledged.
    acknowledged: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    None,
    NewLeader,
    /// Another replica leads, and this one has not noticed.
    Deposed,
    Stall,
}

struct World {
    rng: Rng,
    now: Time,
    hosts: BTreeMap<HostId, Host>,
    transactions: Vec<Transaction>,
    in_flight: Vec<(usize, HostId, Request)>,
    /// What goes wrong at the first host just before its pause ends.
    mishap: Mishap,
}

fn counter(host: HostId, number: usize) -> Key {
    VarId { host, maker: 1, serial: 1 }.at(number as u64)
}

fn id(number: usize) -> TxId {
    TxId::new(Timestamp(2), SessionId(number as u64), [])
}

impl World {
    fn new(seed: u64, mishap: Mishap) -> Self {
        let found = |host| {
            let mut state = State::founding(host);
            let counters = Shape::Array { len: 1000, fill: Content::Count(0) };
            state.apply(Mutation::Create(counter(host, 0).var, counters, Timestamp(1)));
            let mut speculative = SpeculativeState::new(state);
            let step = &mut Step { speculative: &mut speculative, now: Time(0) };
            let leader = Leader::new(host, Term(1), 0, step);
            (host, Host { speculative, leader, images: Images::default() })
        };
        let (rng, hosts) = (Rng::with_seed(seed), HOSTS.map(found).into());
        Self { rng, now: Time(0), hosts, transactions: vec![], in_flight: vec![], mishap }
    }

    fn run_a_while(&mut self) {
        for _ in 0..self.rng.usize(..40) {
            if self.in_flight.len() < 6 && self.rng.u8(..4) == 0 {
                self.begin();
            } else if !self.in_flight.is_empty() {
                let (number, host, request) =
                    self.in_flight.swap_remove(self.rng.usize(..self.in_flight.len()));
                self.deliver(number, host, request);
            }
        }
    }

    fn begin(&mut self) {
        let (number, count) = (self.transactions.len(), self.rng.usize(1..=3));
        let hosts = self.rng.choose_multiple(HOSTS, count);
        for &host in &hosts {
            let writes = vec![Write::Add(counter(host, number), 1)];
            let (part, priority) = (Part { writes, ..Part::default() }, Default::default());
            let proposal = Proposal {
                id: id(number),
                priority,
                hosts: hosts.clone(),
                part,
                members: Vec::new(),
            };
            self.in_flight.push((number, host, Request::Commit(proposal.into())));
        }
        let (missing, timestamp) = (hosts.len(), Timestamp::NEVER);
        self.transactions.push(Transaction { hosts, missing, timestamp, acknowledged: None });
    }

    /// Acts as the gateway, for a host whose disk and followers answer at once.
    fn deliver(&mut self, number: usize, host: HostId, request: Request) {
        let Host { speculative, leader, .. } = self.hosts.get_mut(&host).unwrap();
        let (mut step, mut out) = (Step { speculative, now: self.now }, Vec::new());
        let message =
            ToHost { host, id: RequestId(1), clock: Timestamp::NEVER, request: request.clone() };
        leader.handle(NodeId(1), message, &mut step);
        step.speculative.settle(step.speculative.head());
        leader.release(u64::MAX, &step, &mut out);
        let [Output::Send(_, from) | Output::SendLater(_, from)] = &out[..] else { panic!() };

        let begun = self.transactions.len();
        let it = &mut self.transactions[number];
        let next = match (&from.reply, &request) {
            (Reply::Busy, _) => return self.in_flight.push((number, host, request)),
            (Reply::Vote(Vote::Yes(timestamp) | Vote::Committed(timestamp)), _) => {
                it.timestamp = it.timestamp.max(*timestamp);
                Request::Decide(id(number), Decision::Commit(it.timestamp))
            }
            (Reply::Done, Request::Decide(..)) => Request::Forget(vec![id(number)]),
            (Reply::Done, _) => return,
            (other, _) => panic!("{other:?}"),
        };
        it.missing -= 1;
        if it.missing == 0 {
            it.missing = it.hosts.len();
            it.acknowledged.get_or_insert(begun);
            self.in_flight.extend(it.hosts.iter().map(|&host| (number, host, next.clone())));
        }
    }

    fn obey(&mut self, host: HostId, order: Order) -> Report {
        let Host { speculative, leader, images } = self.hosts.get_mut(&host).unwrap();
        let mut step = Step { speculative, now: self.now };
        match self.mishap {
            _ if (host, &order) != (HOSTS[0], &Order::Release) => {}
            Mishap::NewLeader => *leader = Leader::new(host, Term(2), 0, &mut step),
            Mishap::Stall => step.now = step.now + Duration::from_secs(1),
            Mishap::None | Mishap::Deposed => {}
        }
        images.obey(CONN, (host, order), Some(leader), &mut step)
    }

    fn read_image(&mut self, host: HostId) -> State {
        let mut state = State::default();
        loop {
            let Report::Mutations(mutations) = self.obey(host, Order::Next) else { panic!() };
            if mutations.is_empty() {
                return state;
            }
            mutations.into_iter().for_each(|mutation| state.apply(mutation));
        }
    }
}

impl Leaders for World {
    type Error = Spoilt;

    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>, Spoilt> {
        let obey = |(host, order)| {
            self.run_a_while();
            self.obey(host, order)
        };
        Ok(orders.into_iter().map(obey).collect())
    }

    fn confirm(&mut self, host: HostId) -> Result<Term, Spoilt> {
        Ok(if self.mishap == Mishap::Deposed { Term(2) } else { self.hosts[&host].leader.term() })
    }
}

/// Takes a backup under load, and says what is wrong with it.
fn back_up(seed: u64) -> Result<(), &'static str> {
    let mut world = World::new(seed, Mishap::None);
    world.run_a_while();
    let promised: Vec<_> = world.transactions.iter().map(|it| it.acknowledged.is_some()).collect();
    cut(&HOSTS, &mut world).unwrap();
    world.run_a_while();
    let images = BTreeMap::from(HOSTS.map(|host| (host, world.read_image(host))));

    let parts = |number: usize| {
        let has = |host: &&HostId| {
            images[host].cell(counter(**host, number)).unwrap().content == Content::Count(1)
        };
        world.transactions[number].hosts.iter().filter(has).count()
    };
    let last_in = (0..world.transactions.len()).rfind(|&number| parts(number) > 0);
    for (number, it) in world.transactions.iter().enumerate() {
        match parts(number) {
            0 if promised.get(number) == Some(&true) => return Err("lost"),
            0 if it.acknowledged.is_some_and(|begun| Some(begun) <= last_in) => {
                return Err("out of order");
            }
            count if count != 0 && count != it.hosts.len() => return Err("partial"),
            _ => {}
        }
    }
    Ok(())
}

fn flaws() -> BTreeSet<&'static str> {
    (0..2000).filter_map(|seed| back_up(seed).err()).collect()
}

#[test]
fn a_backup_has_whole_transactions_and_all_that_came_before_them() {
    assert_eq!(flaws(), [].into());
}

#[test]
fn backup_holds_commits() {
    assert_eq!(
        tessel_host::rules::BackupHoldsCommits.broken_in(flaws),
        ["out of order", "partial"].into()
    );
}

#[test]
fn backup_keeps_records() {
    assert!(tessel_host::rules::BackupKeepsRecords.broken_in(flaws).contains("partial"));
}

#[test]
fn a_cut_fails_unless_every_hold_was_unbroken() {
    for mishap in [Mishap::NewLeader, Mishap::Deposed, Mishap::Stall] {
        assert_eq!(cut(&HOSTS, &mut World::new(0, mishap)), Err(Spoilt::Lapsed(HOSTS[0])));
    }
}

#[test]
fn commits_go_on_when_a_backup_is_abandoned() {
    let mut world = World::new(0, Mishap::None);
    for order in [Order::Remember, Order::Hold] {
        world.order(HOSTS.map(|host| (host, order.clone())).into()).unwrap();
    }
    let number = world.transactions.len();
    world.begin();
    (0..10).for_each(|_| world.run_a_while());
    assert_eq!(world.transactions[number].acknowledged, None);
    world.now = world.now + Duration::from_millis(300);
    (0..10).for_each(|_| world.run_a_while());
    assert!(world.transactions[number].acknowledged.is_some());
}

#[test]
fn a_second_backup_waits_for_the_first_to_end() {
    let mut world = World::new(0, Mishap::None);
    let first = Owner::Backup(ConnId(2));
    assert!(world.hosts.get_mut(&HOSTS[1]).unwrap().leader.pause().remember(first, world.now));
    assert_eq!(cut(&HOSTS, &mut world), Err(Spoilt::Lapsed(HOSTS[1])));
    let Host { leader, images, .. } = world.hosts.get_mut(&HOSTS[1]).unwrap();
    images.abandon(first, Some(leader), world.now);
    assert_eq!(cut(&HOSTS, &mut world), Ok(()));
}

#[test]
fn an_image_has_dormant_variables_and_nothing_of_the_old_workers_or_nodes() {
    let (mut world, host) = (World::new(0, Mishap::None), HOSTS[0]);
    let (var, session) = (VarId { host, maker: 2, serial: 1 }, SessionId(9));
    let holder = Holder { session, connection: 1, node: NodeId(1), process: Default::default() };
    for mutation in [
        Mutation::Create(var, Shape::One(Content::Count(7)), Timestamp(1)),
        Mutation::Sleep(vec![var]),
        Mutation::Holder(session, Some(holder)),
        Mutation::Subscriber(NodeId(5), true),
    ] {
        world.hosts.get_mut(&host).unwrap().speculative.mutation(mutation);
    }
    cut(&HOSTS, &mut world).unwrap();
    let image = world.read_image(host);
    assert_eq!(image.cell(var.head()).unwrap().content, Content::Count(7));
    assert_eq!(
        (image.holders().len(), image.subscribers().len(), image.outcomes().len()),
        (0, 0, 0)
    );
}
