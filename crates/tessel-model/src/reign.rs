//! The shipped [`Leader`] and [`Overlay`] for one term, over a stand-in for Raft.
//!
//! A leader that is in touch with its mirrors flushes and passes its lead checks at once. Doing so
//! later would only delay its replies, which the network does anyway. Once it is *cut off* it does
//! neither, but goes on taking requests, and any prefix of what it then logs may reach its
//! successor. It lingers under that successor for as long as it likes.

use std::time::Duration;

use tessel_core::Time;
use tessel_core::host::{self, Leader, Step};
use tessel_core::state::{Overlay, State};
use tessel_wire::host::{FromHost, Reply, Request, ToHost, Vote};
use tessel_wire::log::{Edit, Outcome};
use tessel_wire::*;

use crate::known::{Known, Machine};
use crate::message::Message;
use crate::script::{self, FIRST, TRANSACTIONS};

/// Longer than any of a leader's timers for transactions.
const LONG: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub struct Reign {
    pub host: HostId,
    pub term: Term,
    /// Nothing once it has resigned.
    leader: Option<Leader>,
    overlay: Overlay,
    now: Time,
    checked: u64,
    pub cut_off: bool,
    pub unflushed: Vec<Vec<Edit>>,
    pub log: Log,
}

/// What is durable, and for the checker's eyes only, the first yes to each transaction.
#[derive(Clone, Debug)]
pub struct Log {
    pub state: State,
    pub proposed: [Option<Stamp>; TRANSACTIONS],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Input {
    Deliver(Known<Message>),
    CutOff,
    Resign,
    /// Turns into the next term's leader, whose log has this many of the unflushed entries.
    Succeed(usize),
    /// Lets enough time pass for the fences to be swept.
    Wait,
    /// Reads a transaction's tally, as of a stamp.
    Read(usize, Stamp),
    /// Ends a transaction that only read a tally, and saw zero.
    Confirm(usize),
}

pub enum Output {
    Send(Known<Message>),
    Recover(Known<(TxId, Vec<HostId>)>),
    Release(Known<(TxId, Vec<HostId>)>, Stamp),
    /// What a reader was shown.
    Tally(i64),
}

impl Log {
    fn propose(&mut self, id: TxId, stamp: Stamp) {
        for (tx, place) in script::members(id) {
            self.proposed[tx].get_or_insert(Stamp(stamp.0 + place));
        }
    }

    fn append(&mut self, edits: Vec<Edit>) {
        for edit in edits {
            if let Edit::Outcome(id, Some(Outcome::Committed(stamp))) = edit {
                self.propose(id, stamp);
            }
            self.state.apply(edit);
        }
    }
}

impl Reign {
    pub fn first(host: HostId) -> Self {
        Self::begin(host, Term(1), Log { state: script::first_state(host), proposed: [None; _] })
    }

    fn begin(host: HostId, term: Term, log: Log) -> Self {
        let (mut overlay, now) = (Overlay::new(log.state.clone()), Time(0));
        let leader = Some(Leader::new(host, term, 0, &mut Step { overlay: &mut overlay, now }));
        let (checked, cut_off, unflushed) = Default::default();
        let mut reign = Self { host, term, leader, overlay, now, checked, cut_off, unflushed, log };
        reign.run(&mut Vec::new());
        reign
    }

    /// Does all that it can without another message.
    fn run(&mut self, out: &mut Vec<host::Output>) {
        let Some(leader) = &mut self.leader else { return };
        if let Some(round) = leader.start_check().filter(|_| !self.cut_off) {
            self.checked = round;
        }
        let mut step = Step { overlay: &mut self.overlay, now: self.now };
        leader.poll(self.checked, &mut step, out);
        if let Some((entry, position)) = step.overlay.take_batch() {
            let edits = frame::decode(&entry).expect("a batch decodes");
            if self.cut_off {
                self.unflushed.push(edits);
            } else {
                self.log.append(edits);
                step.overlay.settle(position);
            }
        }
        leader.release(self.checked, &step, out);
        self.note_votes();
    }

    /// The log does not hold the stamp that a yes proposes, so a copy of the leader is asked.
    fn note_votes(&mut self) {
        let is_prepared = |(_, outcome): &(_, &Outcome)| matches!(outcome, Outcome::Prepared(_));
        let prepared = self.log.state.outcomes().filter(is_prepared).map(|(id, _)| id);
        let unnoted = prepared.filter(|&id| self.log.proposed[script::members(id)[0].0].is_none());
        for id in unnoted.collect::<Vec<_>>() {
            let mut copy = self.clone();
            copy.log.proposed = [Some(Stamp::NEVER); _];
            let Some(Reply::Vote(Vote::Yes(stamp))) = copy.ask(Request::Inquire(id)) else {
                unreachable!("a prepare that has just become durable has a yes");
            };
            self.log.propose(id, stamp);
        }
    }

    fn ask(mut self, request: Request) -> Option<Reply> {
        let message = ToHost { host: self.host, id: RequestId(1), clock: Stamp::NEVER, request };
        let mut out = Vec::new();
        self.handle(NodeId::default(), message, &mut out);
        out.into_iter().find_map(|output| match output {
            host::Output::Send(to, message) if to == NodeId::default() => Some(message.reply),
            _ => None,
        })
    }

    fn handle(&mut self, from: NodeId, message: ToHost, out: &mut Vec<host::Output>) {
        let Some(leader) = &mut self.leader else {
            let (ToHost { host, id, clock, .. }, term) = (message, self.term);
            let bounce = FromHost { host, id, term, clock, reply: Reply::NotLeader };
            return out.push(host::Output::Send(from, bounce));
        };
        leader.handle(from, message, &mut Step { overlay: &mut self.overlay, now: self.now });
        self.run(out);
    }

    /// What a reader would be shown now, if it is not kept waiting. It leaves no trace.
    fn show(&self, query: Query) -> Option<Output> {
        match self.clone().ask(Request::Query(Ticket::default(), query.into()))? {
            Reply::Answer(Answer::Read { seen, .. }) => match seen[0].found {
                Found::Count(count) => Some(Output::Tally(count)),
                _ => unreachable!("a tally is a count"),
            },
            Reply::Answer(Answer::Holds { .. }) => Some(Output::Tally(0)),
            _ => None,
        }
    }
}

impl Machine for Reign {
    type Input = Input;
    type Output = Output;
    const IDLE_FIELDS: &[&str] = &["messages:"];

    fn step(&mut self, input: Input) -> Vec<Output> {
        let mut out = Vec::new();
        match input {
            Input::Deliver(message) => {
                let Message::ToHost(from, _, message) = &*message else { unreachable!() };
                self.handle(*from, message.clone(), &mut out);
            }
            Input::CutOff => self.cut_off = true,
            Input::Resign => {
                self.overlay.roll_back();
                if let Some(leader) = self.leader.take() {
                    leader.depose(&Step { overlay: &mut self.overlay, now: self.now }, &mut out);
                }
            }
            Input::Succeed(entries) => {
                let mut log = self.log.clone();
                self.unflushed.drain(..entries).for_each(|edits| log.append(edits));
                *self = Self::begin(self.host, Term(self.term.0 + 1), log);
            }
            Input::Wait => {
                self.now = self.now + LONG;
                self.run(&mut out);
            }
            Input::Read(tx, at) => {
                let key = script::tally(self.host, tx);
                let asks = vec![Ask { key, want: Want::Exact, turn: Turn::None }];
                return self.show(Query::Read { asks, at }).into_iter().collect();
            }
            Input::Confirm(tx) => {
                let facts = vec![Fact::Version(script::tally(self.host, tx), FIRST)];
                return self.show(Query::Confirm { facts, at: FIRST }).into_iter().collect();
            }
        }
        let output = |output| match output {
            host::Output::Send(to, reply) | host::Output::SendLater(to, reply) => {
                Output::Send(Message::from_host(to, reply))
            }
            host::Output::Recover(id, hosts) => Output::Recover(Known::new((id, hosts))),
            host::Output::Glance(..) => unreachable!("no lease here is ever lengthened"),
            host::Output::Release(id, it) => {
                Output::Release(Known::new((id, it.hosts.clone())), it.stamp)
            }
        };
        out.into_iter().map(output).collect()
    }
}
