//! The transactions that are checked, and the variables that they use.
//!
//! Each host has one value for transactions to conflict over, and for each transaction a *tally*:
//! a counter that it adds one to if it writes there, and so says how often it was applied.

use tessel_state::State;
use tessel_wire::deferred::{Source, TakeFirst};
use tessel_wire::log::Mutation;
use tessel_wire::*;

/// The most transactions in one check.
pub const TRANSACTIONS: usize = 2;
/// The version that every variable starts with, and that every transaction has read.
pub const FIRST: Timestamp = Timestamp(1);
/// The bytes of every item.
pub const JOB: &[u8] = b"job";

/// A transaction, by the numbers of its hosts.
#[derive(Clone, Copy, Debug)]
pub struct Script {
    /// The hosts whose value it has read.
    pub reads: &'static [u32],
    /// The hosts whose value it sets.
    pub writes: &'static [u32],
    /// The hosts of its batch, if it is a member of one. Its number is then its position in the
    /// batch.
    pub batch: &'static [u32],
    /// A host that it writes to, and at which it also pushes onto a queue. That host decides.
    pub decider: Option<u32>,
    /// Its deferred take. The other hosts that it writes to store the item as their value.
    pub claim: Option<Claim>,
}

/// A deferred take, at a host that the transaction writes to.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub host: u32,
    /// Whether it waits at the host's empty queue. Otherwise it takes the one item of the host's stock.
    pub stands: bool,
    /// The host whose queue must be empty.
    pub guard: Option<u32>,
}

impl Claim {
    pub const fn at(host: u32) -> Self {
        Self { host, stands: false, guard: None }
    }

    fn write(self) -> Write {
        let var = if self.stands { queue } else { stock }(HostId(self.host));
        Write::TakeFirst(Box::new(TakeFirst {
            sources: vec![Source { var, lease: None }],
            guard: self.guard.map(|host| queue(HostId(host))).into_iter().collect(),
            is_guard_prepared: false,
            patience_ms: if self.stands { 500 } else { 0 },
        }))
    }
}

impl Script {
    pub const fn new(reads: &'static [u32], writes: &'static [u32]) -> Self {
        Self { reads, writes, batch: &[], decider: None, claim: None }
    }

    pub const fn claiming(claim: Claim, writes: &'static [u32]) -> Self {
        Self { claim: Some(claim), ..Self::new(&[], writes) }
    }

    /// Whether it stores the item that it takes at `host`.
    pub fn stores_at(self, host: HostId) -> bool {
        self.writes_to(host) && self.claim.is_some_and(|claim| claim.host != host.0)
    }

    pub fn hosts(self) -> impl Iterator<Item = HostId> {
        (1..=3).filter(move |n| self.reads.contains(n) || self.writes.contains(n)).map(HostId)
    }

    pub fn is_member(self) -> bool {
        !self.batch.is_empty()
    }

    /// The hosts whose votes decide it.
    pub fn voters(self) -> impl Iterator<Item = HostId> {
        let votes =
            move |host: &HostId| self.batch.contains(&host.0) || self.hosts().any(|it| it == *host);
        (1..=3).map(HostId).filter(votes)
    }

    pub fn writes_to(self, host: HostId) -> bool {
        self.writes.contains(&host.0)
    }

    /// Whether it read a value as it was before `other` wrote it, or a queue before `other` pushed.
    pub fn must_precede(self, other: Self) -> bool {
        self.reads.iter().any(|host| other.writes.contains(host))
            || self.claim.is_some_and(|it| it.guard.is_some() && it.guard == other.decider)
    }

    pub fn part(self, tx: usize, host: HostId) -> Part {
        let read =
            self.reads.contains(&host.0).then_some(ReadCondition::Version(value(host), FIRST));
        let set = Write::Set(value(host), Value::from(&[b'a' + tx as u8][..]));
        let add = Write::Add(tally(host, tx), 1);
        let mut writes = if self.writes_to(host) { vec![set, add] } else { Vec::new() };
        if self.decider == Some(host.0) {
            writes.push(Write::Put(queue(host), JOB.into()));
        }
        if self.stores_at(host) {
            writes.remove(0);
            writes.push(Write::SetResult(value(host), 0));
        }
        writes.extend(self.claim.filter(|claim| claim.host == host.0).map(Claim::write));
        Part { conditions: read.into_iter().collect(), writes, ..Part::default() }
    }
}

pub fn secret(tx: usize) -> Secret {
    Secret(tx as u64)
}

pub fn id(tx: usize, script: Script) -> TxId {
    TxId::new(FIRST.next(), secret(tx).session(), script.hosts())
}

/// The transactions that `id` stands for, each with its position. For a batch's id, those are all
/// its members.
pub fn members(id: TxId) -> Vec<(usize, u64)> {
    match (0..TRANSACTIONS).find(|&tx| secret(tx).session() == id.session) {
        Some(tx) => vec![(tx, 0)],
        None => (0..TRANSACTIONS).zip(0..).collect(),
    }
}

pub fn priority(tx: usize) -> Priority {
    Priority { drawn: FIRST, session: secret(tx).session() }
}

pub fn tally(host: HostId, tx: usize) -> Key {
    VarId { host, maker: 1, serial: tx as u32 }.head()
}

pub fn value(host: HostId) -> Key {
    VarId { host, maker: 2, serial: 0 }.head()
}

pub fn queue(host: HostId) -> VarId {
    VarId { host, maker: 3, serial: 0 }
}

fn stock(host: HostId) -> VarId {
    VarId { host, maker: 3, serial: 1 }
}

pub fn first_state(host: HostId) -> State {
    let tallies = (0..TRANSACTIONS).map(|tx| (tally(host, tx), Content::Count(0)));
    let mut state = State::default();
    for (key, content) in tallies.chain([(value(host), Content::Value(Value::default()))]) {
        state.apply(Mutation::Create(key.var, Shape::One(content), FIRST));
    }
    state.apply(Mutation::Create(queue(host), Shape::Queue { capacity: None }, FIRST));
    state.apply(Mutation::Create(stock(host), Shape::Queue { capacity: None }, FIRST));
    let head = Cell { version: FIRST, content: Content::Count(1) };
    state.apply(Mutation::Cell(stock(host).head(), head));
    state.apply(Mutation::Item(stock(host).at(FIRST.0), Some(JOB.into())));
    state.apply(Mutation::TimestampBound(FIRST));
    state
}
