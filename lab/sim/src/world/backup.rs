//! Taking a backup as `tessel backup` does, and founding a new cluster with it.
//!
//! The new cluster has the same hosts, so no handle needs rewriting. Its history opens with one
//! commit that creates all that the backup holds, and every checker then applies as usual.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_hosted::cut::{self, Leaders, Spoilt};
use tessel_io::Input;
use tessel_io::disk::Snapshot;
use tessel_placement::{self as placement, enrolment};
use tessel_state::State;
use tessel_wire::backup::{Order, Report};
use tessel_wire::log::Mutation;
use tessel_wire::worker::{FromWorker, Reason, Request, Response, ToWorker};
use tessel_wire::*;

use super::World;
use super::hardware::Hardware;
use crate::history::{Attempt, Call, Commit, End};
use crate::model::{Act, Op, Thing};

/// How long the operator waits for an answer before giving a backup up.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// The operator's connections are numbered from here, far above any worker's.
const FIRST_CONNECTION: u64 = 1 << 63;

/// One state of a whole cluster.
#[derive(Clone, Debug)]
pub struct Backup {
    /// When the operator began to take it.
    pub began: Time,
    /// When every host had its image.
    pub cut: Time,
    /// Its place in the feed, or zero if it was cut without one.
    pub stamp: Timestamp,
    /// Each host but the directory, as a restore would found it.
    pub hosts: BTreeMap<HostId, State>,
}

/// The operator's end of its connections.
#[derive(Default)]
pub struct Operator {
    /// Connections and requests are numbered from one count.
    numbers: u64,
    responses: BTreeMap<(ConnId, u64), Response>,
    /// Those of the backup that is being taken.
    lines: Vec<Line>,
}

impl Operator {
    pub fn receive(&mut self, conn: ConnId, message: ToWorker) {
        self.responses.insert((conn, message.id.0), message.response);
    }

    /// Its open connections to one life of a node.
    pub fn connections(&self, node: NodeId, life: u32) -> impl Iterator<Item = ConnId> {
        self.lines.iter().filter(move |it| (it.node, it.life) == (node, life)).map(|it| it.conn)
    }

    fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}

/// A connection to a host's leader. It ends if the node restarts.
#[derive(Clone, Copy)]
struct Line {
    node: NodeId,
    life: u32,
    conn: ConnId,
}

struct Session<'a> {
    world: &'a mut World,
    lines: BTreeMap<HostId, Line>,
    meddle: &'a mut dyn FnMut(&mut World),
}

impl Session<'_> {
    fn send(&mut self, host: HostId, request: Request) -> u64 {
        (self.meddle)(self.world);
        let (Line { node, life, conn }, id) =
            (self.lines[&host], self.world.operator.next_number());
        if self.world.machine(node).life == life {
            self.world.feed(node, Input::Worker(conn, FromWorker { id: RequestId(id), request }));
        }
        id
    }

    fn response(&mut self, host: HostId, id: u64) -> Result<Response, Spoilt> {
        let (conn, limit) = (self.lines[&host].conn, self.world.now() + ANSWER_TIMEOUT);
        loop {
            if let Some(response) = self.world.operator.responses.remove(&(conn, id)) {
                return Ok(response);
            }
            if !self.world.step(limit) {
                return Err(Spoilt::Lapsed(host));
            }
        }
    }

    fn take(&mut self, is_stamped: bool) -> Result<Backup, Spoilt> {
        let (began, hosts) = (
            self.world.now(),
            Vec::from_iter(self.lines.keys().copied().filter(|&it| it != HostId::DIRECTORY)),
        );
        let stamp = match is_stamped {
            true => cut::stamped_cut(&hosts, self).and_then(|stamp| self.place(stamp))?,
            false => cut::cut(&hosts, self).map(|()| Timestamp::NEVER)?,
        };
        if let Some(&host) = self.world.map.hosts.keys().last().filter(|it| !hosts.contains(it)) {
            return Err(Spoilt::Joined(host));
        }
        let cut = self.world.now();
        let hosts = hosts.into_iter().map(|host| Ok((host, self.read(host)?)));
        Ok(Backup { began, cut, stamp, hosts: hosts.collect::<Result<_, _>>()? })
    }

    /// Has the directory start any later host above a cut's stamp, and checks that it lists no other.
    fn place(&mut self, stamp: Timestamp) -> Result<Timestamp, Spoilt> {
        let (host, want) = (HostId::DIRECTORY, feed::Want::Status(Vec::new()));
        let queries = vec![(host, Query::Feed(feed::Request { at: stamp, want }.into()))];
        let id =
            self.send(host, Request::Query { priority: Priority::default(), attempt: 1, queries });
        match self.response(host, id)? {
            Response::Answers(answers)
                if let [Answer::Feed(reply)] = &answers[..]
                    && reply.hosts.iter().all(|it| self.lines.contains_key(it)) =>
            {
                Ok(stamp)
            }
            _ => Err(Spoilt::Lapsed(host)),
        }
    }

    fn read(&mut self, host: HostId) -> Result<State, Spoilt> {
        let mut state = State::founding(host);
        loop {
            match self.order(vec![(host, Order::Next)])?.remove(0) {
                Report::Mutations(part) if part.is_empty() => return Ok(state),
                Report::Mutations(part) => part.into_iter().for_each(|it| state.apply(it)),
                _ => return Err(Spoilt::Lapsed(host)),
            }
        }
    }
}

impl Leaders for Session<'_> {
    type Error = Spoilt;

    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>, Spoilt> {
        let send = |(host, order)| (host, self.send(host, Request::Backup(host, order)));
        let sent: Vec<_> = orders.into_iter().map(send).collect();
        let report = |(host, id)| {
            let Response::Backup(report) = self.response(host, id)? else {
                return Err(Spoilt::Lapsed(host));
            };
            if matches!(&report, Report::Released(_, undecided) if !undecided.is_empty()) {
                self.world.probes.hit("backup: settled an undecided commit");
            }
            Ok(report)
        };
        sent.into_iter().map(report).collect()
    }

    fn confirm(&mut self, host: HostId) -> Result<Term, Spoilt> {
        let queries = vec![(host, Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER })];
        let id =
            self.send(host, Request::Query { priority: Priority::default(), attempt: 1, queries });
        match self.response(host, id)? {
            Response::Answers(answers) if let [Answer::Holds { term, .. }] = answers[..] => {
                Ok(term)
            }
            _ => Err(Spoilt::Lapsed(host)),
        }
    }
}

impl World {
    /// Tries once to take a backup, while time passes. `meddle` is called before each request.
    pub fn back_up(&mut self, meddle: impl FnMut(&mut Self)) -> Result<Backup, Spoilt> {
        self.back_up_as(false, meddle)
    }

    /// The same, for a backup that has a place in the feed.
    pub fn back_up_stamped(&mut self) -> Result<Backup, Spoilt> {
        self.back_up_as(true, |_| {})
    }

    fn back_up_as(
        &mut self,
        is_stamped: bool,
        mut meddle: impl FnMut(&mut Self),
    ) -> Result<Backup, Spoilt> {
        let hosts =
            self.map.hosts.keys().copied().filter(|&host| is_stamped || host != HostId::DIRECTORY);
        let leaders = hosts.map(|host| Ok((host, self.leader(host).ok_or(Spoilt::Lapsed(host))?)));
        let leaders: Vec<_> = leaders.collect::<Result<_, _>>()?;
        let open = |(host, node)| {
            let conn = ConnId(FIRST_CONNECTION + self.operator.next_number());
            self.feed(node, Input::WorkerJoined(conn, Role::Operator, String::new()));
            (host, Line { node, life: self.machine(node).life, conn })
        };
        let lines: BTreeMap<_, _> = leaders.into_iter().map(open).collect();
        self.operator.lines = lines.values().copied().collect();
        let backup = Session { world: self, lines, meddle: &mut meddle }.take(is_stamped);
        for Line { node, life, conn } in std::mem::take(&mut self.operator.lines) {
            if self.machine(node).life == life {
                self.feed(node, Input::WorkerLeft(conn));
            }
        }
        backup
    }

    /// Founds a cluster with a backup's data, and a node for each of its hosts. For odd seeds the
    /// map lists the members as earlier versions did, under the complements of their tokens.
    pub fn restored(hardware: Hardware, seed: u64, backup: &Backup) -> Self {
        let hardware = Hardware { nodes: backup.hosts.len(), layout: "", ..hardware };
        let listed = |member: Member| match seed % 2 {
            1 => Member { token: !member.token, ..member },
            _ => Member { token: member.token ^ 1 << 40, ..member },
        };
        let members = (1..=hardware.nodes).map(|n| hardware.member(n)).map(listed).collect();
        let timestamp_bound =
            backup.hosts.values().map(State::timestamp_bound).max().unwrap_or_default();
        let first = |host| {
            let mut state = backup.hosts.get(&host).cloned().unwrap_or(State::founding(host));
            state.apply(Mutation::TimestampBound(timestamp_bound));
            Snapshot::restored(state)
        };
        let world = Self::start(hardware, seed, placement::found(ClusterId(seed), members), first);
        world.record_creation_of(backup);
        world
    }

    /// The hosts that `node` founds, if it starts on a folder from before it was a member.
    pub(super) fn enrol_old_folder(&mut self, node: NodeId) -> Vec<HostId> {
        self.probes.hit("restore: an old folder came back");
        let (mut map, me) = (ClusterMap::clone(&self.map), self.hardware.member(node.0 as usize));
        match self.dice.chance(0.5) {
            true => enrolment::recognise(&map, node, me.token).founded,
            false => enrolment::apply(&mut map, &me, true, &[]).map_or(vec![], |it| it.founded),
        }
    }

    fn record_creation_of(&self, backup: &Backup) {
        let op = |(key, thing): (Key, Thing)| match thing {
            Thing::Value(value) if key.var.is_inborn() => Op::On(key, Act::Write(value)),
            thing => Op::On(key, Act::Create(thing)),
        };
        let (at, timestamp) = (Time(0), Timestamp(1));
        let attempt = Attempt {
            deferred: Vec::new(),
            returned: None,
            reason: Reason::First,
            began: at,
            ops: backup.things().into_iter().map(op).collect(),
            retried: None,
            confirmed: None,
            parked: Vec::new(),
            speculative_values: Vec::new(),
            is_on_cut: false,
        };
        let mut history = self.history.borrow_mut();
        let (hosts, verdicts) = (Vec::new(), vec![(at, Some(timestamp))]);
        let commit = Commit {
            attempt: (history.calls.len(), 0),
            hosts,
            sent: at,
            verdicts,
            shown: None,
            evaluated: None,
        };
        let end = Some((at, End::Done));
        history.calls.push(Call { worker: 0, began: at, attempts: vec![attempt], end });
        history.commits.insert(TxId::new(timestamp, SessionId(0), []), commit);
    }
}

impl Backup {
    /// What each key holds, in the model's terms. Root keys that were never written are left out.
    pub fn things(&self) -> BTreeMap<Key, Thing> {
        let mut things = BTreeMap::new();
        for mutation in self.hosts.values().cloned().flat_map(State::into_mutations) {
            match mutation {
                Mutation::Create(var, shape, _) if !var.is_inborn() => {
                    things.extend((0..).map(|index| var.at(index)).zip(Thing::of_shape(&shape)));
                }
                Mutation::Cell(key, cell) => set(&mut things, key, cell),
                Mutation::Cells(first, cells) => (first.index..)
                    .zip(cells)
                    .for_each(|(index, cell)| set(&mut things, first.var.at(index), cell)),
                Mutation::Item(key, Some(item)) => match things.get_mut(&key.var.head()) {
                    Some(Thing::Bag(items)) => items.push(item),
                    Some(Thing::Queue(items, _)) => items.push_back(item),
                    other => panic!("{key:?} is an item of {other:?}"),
                },
                _ => {}
            }
        }
        things
    }
}

/// The length of a bag or queue is not a thing of its own.
fn set(things: &mut BTreeMap<Key, Thing>, key: Key, cell: Cell) {
    if !matches!(things.get(&key), Some(Thing::Bag(_) | Thing::Queue(..))) {
        things.insert(key, Thing::of_shape(&Shape::One(cell.content)).remove(0));
    }
}
