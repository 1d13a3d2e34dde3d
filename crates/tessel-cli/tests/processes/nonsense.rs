//! Requests that are well formed but make no sense. They use so few ids, priorities and keys that
//! they keep colliding.

use std::sync::Arc;

use fastrand::Rng;
use tessel_wire::reclaim::{Enrolment, Holder, Sponsors};
use tessel_wire::worker::{Park, Parked, Receipt, Request};
use tessel_wire::*;

use crate::hostile::is_unharmed;
use crate::raw::{Raw, SECRET};
use crate::rig::Rig;

struct Babbler {
    rng: Rng,
    /// The latest clock that any gateway has sent.
    clock: Timestamp,
}

impl Babbler {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn some<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.rng.usize(..=most)).map(|_| make(self)).collect()
    }

    fn number(&mut self) -> i64 {
        self.pick(&[0, 1, 1, 1, 2, -1, i64::MIN, i64::MAX])
    }

    fn timestamp(&mut self) -> Timestamp {
        let near = self.clock.0 + self.rng.u64(..20);
        Timestamp(self.pick(&[0, 1, near, near, near, near, near + 1000]))
    }

    fn hosts(&mut self) -> Vec<HostId> {
        let hosts = self.pick(&[&[1][..], &[1], &[2], &[1, 2], &[2, 1], &[1, 2, 3]]);
        hosts.iter().copied().map(HostId).collect()
    }

    /// Now and then it is another host's.
    fn var(&mut self, host: HostId) -> VarId {
        let host = if self.rng.u8(..30) == 0 { HostId(3) } else { host };
        VarId { host, maker: 9, serial: self.rng.u32(..8) }
    }

    fn key(&mut self, host: HostId) -> Key {
        let recent = self.clock.0;
        self.var(host).at(self.pick(&[0, 0, 0, 0, 0, 1, recent, u64::MAX]))
    }

    fn priority(&mut self) -> Priority {
        Priority { drawn: Timestamp(self.rng.u64(..5)), session: SECRET.session() }
    }

    fn bounds(&mut self) -> Bounds {
        Bounds { min: self.number(), max: self.number() }
    }

    fn value(&mut self) -> Value {
        Value::from(&[self.rng.u8(..3)][..])
    }

    fn condition(&mut self, host: HostId) -> ReadCondition {
        let key = self.key(host);
        let earlier = TxId::new(self.timestamp(), SECRET.session(), [host]);
        let conditions = [
            ReadCondition::Version(key, self.timestamp()),
            ReadCondition::Within(key, self.bounds()),
            ReadCondition::LeftBy(key, earlier),
        ];
        self.pick(&conditions)
    }

    fn shape(&mut self) -> Shape {
        let contents = [Content::Value(self.value()), Content::Count(self.number())];
        let fill = self.pick(&contents);
        let shapes = [
            Shape::One(fill.clone()),
            Shape::Array { len: self.number() as u64, fill },
            Shape::Bag,
            Shape::Queue { capacity: self.rng.bool().then(|| self.number()) },
        ];
        self.pick(&shapes)
    }

    fn write(&mut self, host: HostId) -> Write {
        let (key, value, amount) = (self.key(host), self.value(), self.number());
        let put = Write::Put(key.var, value.clone());
        self.pick(&[Write::Set(key, value), Write::Add(key, amount), put, Write::Take(key)])
    }

    fn part(&mut self, host: HostId) -> Part {
        let creates = (self.rng.u8(..8) == 0).then(|| (self.var(host), self.shape()));
        Part {
            conditions: self.some(1, |it| it.condition(host)),
            creates: creates.into_iter().collect(),
            writes: self.some(2, |it| it.write(host)),
            registration: (self.rng.u8(..8) == 0).then(|| self.registration(host).into()),
        }
    }

    fn registration(&mut self, host: HostId) -> Registration {
        let referrer = |it: &mut Self| (HostId(it.rng.u32(..5)), it.some(2, |it| it.var(host)));
        Registration { enrolled_at: self.timestamp(), referrers: self.some(2, referrer) }
    }

    fn ask(&mut self, host: HostId) -> Ask {
        let wants = [
            Want::Exact,
            Want::Exact,
            Want::SpeculativeTake,
            Want::Within(self.bounds()),
            Want::Item {
                taken: Taken {
                    indexes: self.some(1, |it| it.number() as u64),
                    window: self.some(1, |it| it.number() as u64..=it.number() as u64).pop(),
                },
            },
            Want::Lock(Access::from_bits_retain(self.rng.u8(..32))),
        ];
        let lock = self.pick(&[Lock::None, Lock::Shared, Lock::Exclusive, Lock::Batch]);
        Ask { key: self.key(host), want: self.pick(&wants), lock }
    }

    fn read(&mut self, host: HostId) -> Query {
        Query::Read { asks: self.some(2, |it| it.ask(host)), at: Timestamp::NEVER }
    }

    fn query(&mut self, host: HostId) -> Query {
        let (conditions, at) = (self.some(2, |it| it.condition(host)), self.timestamp());
        match self.rng.u8(..12) {
            0 => Query::Extend { conditions, at },
            1 => Query::Confirm { conditions, at },
            2 => Query::Export(self.var(host), self.number() as u64),
            3 => {
                let (holder, adopted) = (self.holder(), self.some(2, |it| it.var(host)));
                let sponsors = self.sponsors();
                Query::Enrol(
                    Enrolment { holder, adopted, sponsors, is_firm: self.rng.bool() }.into(),
                )
            }
            _ => self.read(host),
        }
    }

    fn holder(&mut self) -> Holder {
        let (connection, node) = (self.number() as u32, NodeId(self.number() as u32));
        Holder { session: SECRET.session(), connection, node, process: Arc::default() }
    }

    fn sponsors(&mut self) -> Option<Sponsors> {
        self.rng.bool().then(|| Sponsors([(); 2].map(|()| HostId(self.number() as u32))))
    }

    fn park(&mut self, hosts: &[HostId]) -> Park {
        let reads = self.some(3, |it| Parked {
            was_empty: false,
            digest: None,
            key: it.key(hosts[0]),
            version: it.timestamp(),
            unsure_in: it.rng.bool().then(|| Term(it.number() as u64)),
            wants_item: it.rng.bool(),
        });
        let prefetch = hosts.iter().map(|&host| (host, self.read(host))).collect();
        let (priority, next, repeated) = (self.priority(), self.priority(), self.rng.bool());
        Park { priority, reads, next, prefetch, repeated }
    }

    fn request(&mut self) -> Request {
        let (hosts, priority) = (self.hosts(), self.priority());
        let id = TxId::new(self.timestamp(), SECRET.session(), hosts.iter().copied());
        match self.rng.u8(..24) {
            0..6 => {
                let queries = hosts.iter().map(|&host| (host, self.query(host))).collect();
                Request::Query { priority, attempt: self.number() as u32, queries }
            }
            6..12 => {
                let parts = hosts.iter().map(|&host| (host, self.part(host))).collect();
                Request::Commit { id, priority, parts }
            }
            12 | 13 => Request::Park(self.park(&hosts)),
            14 => Request::Resolve { id, hosts },
            15 => {
                Request::Release(Receipt { id, hosts, timestamp: self.timestamp(), secret: SECRET })
            }
            16 => Request::Leave(priority),
            17 => Request::Return(priority, self.key(hosts[0])),
            18 => {
                let [taken, dropped] = [(); 2].map(|()| self.some(2, |it| it.var(hosts[0])));
                Request::Holds { taken, dropped }
            }
            19 => {
                let others = [
                    Request::Attach(self.holder()),
                    Request::HoldsInBlocks(self.some(2, |it| Block::of(it.var(hosts[0])))),
                    Request::Enrol(hosts[0], self.some(2, |it| it.var(hosts[0])), self.sponsors()),
                    Request::Why(self.var(hosts[0])),
                    Request::Goodbye,
                ];
                self.pick(&others)
            }
            _ => Request::Cancel,
        }
    }
}

#[test]
fn no_nonsense_stops_a_node() {
    let mut rig = Rig::new(3);
    let seed = fastrand::u64(..);
    println!("seed {seed}");
    let mut babbler = Babbler { rng: Rng::with_seed(seed), clock: Timestamp::NEVER };
    let connect = |index: usize| Raw::worker(rig.node(index / 2).address(), None);
    let mut workers: Vec<_> = (0..4).map(connect).collect();
    let mut is_holder = [false; 4];
    for _ in 0..3000 {
        let index = babbler.rng.usize(..workers.len());
        for _ in 0..20 {
            let id = RequestId(babbler.rng.u64(u64::MAX - 40..));
            let request = babbler.request();
            is_holder[index] |= matches!(request, Request::Attach(_));
            workers[index].send_as(id, request);
        }
        // A collection may make a gateway drop a holder's connection, which then gets no pong.
        workers[index].ask(if is_holder[index] { Request::Status } else { Request::Ping });
        babbler.clock = babbler.clock.max(workers[index].clock);
        if babbler.rng.u8(..20) == 0 {
            (workers[index], is_holder[index]) = (connect(index), false);
        }
    }
    is_unharmed(&mut rig);
}
