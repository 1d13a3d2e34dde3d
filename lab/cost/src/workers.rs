//! The requests that the workers of `dispatch` send, written out by hand.

use std::collections::{HashMap, HashSet};

use tessel_base::ConnId;
use tessel_wire::deferred::{Source, TakeFirst};
use tessel_wire::worker::{FromWorker, Receipt, Request, Response, ToWorker};
use tessel_wire::*;

use crate::NODES;
use crate::cluster::Cluster;

const WORKERS: u32 = 2400;
const BINS: u64 = 375_000;
const UNITS: i64 = 1_000_000;
/// A host's queues, which its overflow queue follows.
const QUEUES: u32 = 16;

struct Worker {
    secret: Secret,
    clock: Timestamp,
    /// The commits that it will release along with its next request.
    unreleased: Vec<Receipt>,
}

enum Call {
    Claim,
    Pick,
    Other,
}

/// An open request, with its id and hosts if it is a commit.
type Open = (Call, Option<(TxId, Vec<HostId>)>);

pub struct Workers {
    all: Vec<Worker>,
    open: HashMap<RequestId, Open>,
    /// The bins that calls have named.
    used: HashSet<Key>,
    last_id: u64,
    rng: fastrand::Rng,
    done: u64,
    is_ending: bool,
}

fn bins(host: HostId) -> VarId {
    VarId { host, maker: 0x9e37_79b9_7f4a_7c15, serial: 0 }
}

fn queue(host: HostId, index: u32) -> VarId {
    VarId { serial: 1 + index, ..bins(host) }
}

fn home(worker: u32) -> HostId {
    HostId(1 + worker % NODES)
}

fn hand(worker: u32) -> Key {
    VarId { host: home(worker), maker: Secret(worker.into()).session().0, serial: 1 }.head()
}

impl Workers {
    /// Connects the workers, creates their variables, and has each begin to claim.
    pub fn new(cluster: &mut Cluster) -> Self {
        let ((all, open, used), rng) = (Default::default(), fastrand::Rng::with_seed(1));
        let mut it = Self { all, open, used, last_id: 0, rng, done: 0, is_ending: false };
        for worker in 0..WORKERS {
            let secret = Secret(worker.into());
            it.all.push(Worker { secret, clock: Timestamp(1), unreleased: Vec::new() });
            cluster.join((worker % NODES) as usize, ConnId(worker.into()));
            it.post(cluster, worker, RequestId(0), Request::Identify(secret));
            let host = home(worker);
            let mut creates = vec![(hand(worker).var, Shape::One(Content::Value(empty_hand())))];
            if worker < NODES {
                creates.push((bins(host), Shape::Array { len: BINS, fill: Content::Count(UNITS) }));
                creates.extend((0..=QUEUES).map(|index| (queue(host, index), Shape::Bag)));
            }
            it.commit(
                cluster,
                worker,
                Call::Other,
                vec![(host, Part { creates, ..Part::default() })],
            );
        }
        while !it.open.is_empty() {
            it.turn(cluster);
        }
        assert_eq!(it.done, u64::from(WORKERS), "every variable is created");
        (0..WORKERS).for_each(|worker| it.claim(cluster, worker));
        it
    }

    /// Offers `rate` calls a second until about so many `commits` have ended. Returns how many have.
    pub fn run(&mut self, cluster: &mut Cluster, commits: u64, rate: u64) -> u64 {
        // Claims and picks follow from submits.
        let per_turn = 0.6 * rate as f64 * cluster.turn_length.as_secs_f64();
        let (before, mut due) = (self.done, 0.0);
        while self.done < before + commits {
            due += per_turn;
            while due >= 1.0 {
                due -= 1.0;
                self.start_call(cluster);
            }
            self.turn(cluster);
        }
        self.done - before
    }

    /// Lets the open calls end, and checks that every replica has all the stock.
    pub fn finish(&mut self, cluster: &mut Cluster) {
        self.is_ending = true;
        let end = cluster.now + std::time::Duration::from_millis(700);
        while cluster.now < end {
            self.turn(cluster);
        }
        assert!(self.open.is_empty(), "every call ends");
        let stock: i64 = self.used.iter().flat_map(|&key| cluster.counts(key)).sum();
        assert_eq!(stock, 3 * self.used.len() as i64 * UNITS);
    }

    fn start_call(&mut self, cluster: &mut Cluster) {
        let (worker, host) = (self.rng.u32(..WORKERS), self.host());
        let parts = match self.rng.u32(..60) {
            ..20 => {
                let index = if self.rng.u32(..10) == 0 { QUEUES } else { self.rng.u32(..QUEUES) };
                let job = Value::from(&[self.rng.u8(..); 36][..]);
                let writes = vec![Write::Put(queue(host, index), job)];
                vec![(host, Part { writes, ..Part::default() })]
            }
            20..40 => vec![(host, self.movement(host))],
            40..55 => {
                let mut hosts = Vec::from_iter((1..=NODES).map(HostId));
                self.rng.shuffle(&mut hosts);
                hosts.truncate(self.rng.usize(2..=8));
                let (from, taken) = (hosts[0], 1 - hosts.len() as i64);
                hosts.sort();
                let part = |host| (host, self.change(host, if host == from { taken } else { 1 }));
                hosts.into_iter().map(part).collect()
            }
            _ => {
                let count = self.rng.usize(1..=4);
                let ask = |_| Ask { key: self.bin(host), want: Want::Exact, lock: Lock::None };
                let queries = vec![(host, Query::ConfirmedRead((0..count).map(ask).collect()))];
                let request =
                    Request::Query { priority: self.priority(worker), attempt: 1, queries };
                return self.ask(cluster, worker, request, (Call::Other, None));
            }
        };
        self.commit(cluster, worker, Call::Other, parts);
    }

    /// The first host is picked twice as often as the others.
    fn host(&mut self) -> HostId {
        HostId(self.rng.u32(..=NODES).max(1))
    }

    /// Nearly Zipf's law with an exponent of one, scrambled.
    fn bin(&mut self, host: HostId) -> Key {
        let rank = (BINS as f64).powf(self.rng.f64()) as u64;
        let key = bins(host).at(rank * 2_654_435_761 % BINS);
        self.used.insert(key);
        key
    }

    fn change(&mut self, host: HostId, units: i64) -> Part {
        let key = self.bin(host);
        let enough = ReadCondition::Within(key, Bounds { min: -units, max: i64::MAX });
        let conditions = (units < 0).then_some(enough).into_iter().collect();
        Part { conditions, writes: vec![Write::Add(key, units)], ..Part::default() }
    }

    fn movement(&mut self, host: HostId) -> Part {
        let units = self.rng.i64(1..=10);
        let mut part = self.change(host, -units);
        let from = part.writes[0].cell();
        let to = std::iter::repeat_with(|| self.bin(host)).find(|&to| to != from);
        part.writes.extend(to.map(|to| Write::Add(to, units)));
        part
    }

    fn claim(&mut self, cluster: &mut Cluster, worker: u32) {
        let host = home(worker);
        let sources = [worker / NODES % QUEUES, QUEUES]
            .map(|index| Source { var: queue(host, index), lease: None });
        let (sources, guard) = (sources.into(), Vec::new());
        let take = TakeFirst { sources, guard, is_guard_prepared: false, patience_ms: 500 };
        let writes = vec![Write::TakeFirst(take.into()), Write::SetResult(hand(worker), 0)];
        self.commit(cluster, worker, Call::Claim, vec![(host, Part { writes, ..Part::default() })]);
    }

    fn pick(&mut self, cluster: &mut Cluster, worker: u32, claimed_at: Timestamp) {
        let mut part = self.movement(home(worker));
        part.conditions.push(ReadCondition::Version(hand(worker), claimed_at));
        part.writes.push(Write::Set(hand(worker), empty_hand()));
        self.commit(cluster, worker, Call::Pick, vec![(home(worker), part)]);
    }

    fn priority(&mut self, worker: u32) -> Priority {
        let Worker { secret, clock, .. } = &mut self.all[worker as usize];
        *clock = clock.next();
        Priority { drawn: *clock, session: secret.session() }
    }

    fn commit(
        &mut self,
        cluster: &mut Cluster,
        worker: u32,
        call: Call,
        parts: Vec<(HostId, Part)>,
    ) {
        let (priority, hosts) =
            (self.priority(worker), Vec::from_iter(parts.iter().map(|it| it.0)));
        let id = TxId::new(priority.drawn, priority.session, hosts.iter().copied());
        self.ask(
            cluster,
            worker,
            Request::Commit { id, priority, parts },
            (call, Some((id, hosts))),
        );
    }

    fn ask(&mut self, cluster: &mut Cluster, worker: u32, request: Request, open: Open) {
        self.last_id += 1;
        self.open.insert(RequestId(self.last_id), open);
        self.post(cluster, worker, RequestId(self.last_id), request);
        for receipt in std::mem::take(&mut self.all[worker as usize].unreleased) {
            self.post(cluster, worker, RequestId(0), Request::Release(receipt));
        }
    }

    fn post(&self, cluster: &mut Cluster, worker: u32, id: RequestId, request: Request) {
        cluster.send((worker % NODES) as usize, ConnId(worker.into()), &FromWorker { id, request });
    }

    fn turn(&mut self, cluster: &mut Cluster) {
        let mut responses = Vec::new();
        cluster.turn(|conn, response| responses.push((conn.0 as u32, response)));
        for (worker, ToWorker { id, clock, response, .. }) in responses {
            let Worker { secret, clock: own_clock, unreleased } = &mut self.all[worker as usize];
            *own_clock = clock.max(*own_clock);
            let Some((call, commit)) = self.open.remove(&id) else { continue };
            assert!(!matches!(response, Response::Invalid(_)), "{response:?}");
            let committed = response.committed_at();
            self.done += u64::from(committed.is_some() || matches!(response, Response::Answers(_)));
            if let Some(((id, hosts), timestamp)) = commit.zip(committed) {
                unreleased.push(Receipt { id, hosts, timestamp, secret: *secret });
            }
            match (call, committed) {
                (Call::Claim, Some(timestamp)) => self.pick(cluster, worker, timestamp),
                (Call::Claim | Call::Pick, _) if !self.is_ending => self.claim(cluster, worker),
                _ => {}
            }
        }
    }
}

/// MessagePack's nil.
fn empty_hand() -> Value {
    Value::from(&[0xc0][..])
}
