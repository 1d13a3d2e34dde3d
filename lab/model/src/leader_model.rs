//! The shipped [`Leader`] and [`SpeculativeState`] for one term, on top of a model of Raft.
//!
//! A leader that is in touch with its followers flushes and completes each read index at once.
//! Doing so later would only delay its replies, which the network does anyway. A leader that is
//! *cut off* does neither, but keeps taking requests. Any prefix of what it then logs may reach its
//! successor, and it may keep running beside that successor indefinitely.

use std::time::Duration;

use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_host::{self as host, Leader, Step};
use tessel_state::{SpeculativeState, State};
use tessel_wire::host::{FromHost, Reply, Request, ToHost, Vote};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::*;

use crate::interned::{Interned, Machine};
use crate::message::Message;
use crate::script::{self, FIRST, TRANSACTIONS};

/// Longer than any of a leader's timers for transactions.
const LONG: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub struct LeaderModel {
    pub host: HostId,
    pub term: Term,
    /// `None` once the leader has resigned.
    leader: Option<Leader>,
    speculative: SpeculativeState,
    now: Time,
    checked: u64,
    pub cut_off: bool,
    pub unflushed: Vec<Vec<Mutation>>,
    pub log: Log,
}

/// The durable state. The first yes vote on each transaction is also kept, only for the checker.
#[derive(Clone, Debug)]
pub struct Log {
    pub state: State,
    pub proposed: [Option<Timestamp>; TRANSACTIONS],
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Input {
    Deliver(Interned<Message>),
    CutOff,
    Resign,
    /// Turns into the next term's leader, whose log has this many of the unflushed entries.
    Succeed(usize),
    /// Lets enough time pass for the fences to be swept.
    Wait,
    /// Reads a transaction's tally, as of a timestamp.
    Read(usize, Timestamp),
    /// Ends a transaction that only read a tally, and saw zero.
    Confirm(usize),
}

pub enum Output {
    Send(Interned<Message>),
    Recover(Interned<(TxId, Vec<HostId>)>),
    Release(Interned<(TxId, Vec<HostId>)>, Timestamp),
    /// What a reader was shown.
    Tally(i64),
}

impl Log {
    fn propose(&mut self, id: TxId, timestamp: Timestamp) {
        for (tx, place) in script::members(id) {
            self.proposed[tx].get_or_insert(Timestamp(timestamp.0 + place));
        }
    }

    fn append(&mut self, mutations: Vec<Mutation>) {
        for mutation in mutations {
            match &mutation {
                Mutation::Outcome(id, Some(Outcome::Committed(at))) => self.propose(*id, *at),
                Mutation::Outcome(id, Some(Outcome::Returned(it))) => {
                    self.propose(*id, it.timestamp)
                }
                _ => {}
            }
            self.state.apply(mutation);
        }
    }
}

impl LeaderModel {
    pub fn first(host: HostId) -> Self {
        Self::begin(host, Term(1), Log { state: script::first_state(host), proposed: [None; _] })
    }

    fn begin(host: HostId, term: Term, log: Log) -> Self {
        let (mut speculative, now) = (SpeculativeState::new(log.state.clone()), Time(0));
        let leader =
            Some(Leader::new(host, term, 0, &mut Step { speculative: &mut speculative, now }));
        let (checked, cut_off, unflushed) = Default::default();
        let mut leader_model =
            Self { host, term, leader, speculative, now, checked, cut_off, unflushed, log };
        leader_model.run(&mut Vec::new());
        leader_model
    }

    /// Runs the leader until it needs another message.
    fn run(&mut self, out: &mut Vec<host::Output>) {
        let Some(leader) = &mut self.leader else { return };
        if let Some(round) = leader.start_check().filter(|_| !self.cut_off) {
            self.checked = round;
        }
        let mut step = Step { speculative: &mut self.speculative, now: self.now };
        leader.poll(self.checked, &mut Detector::default(), &mut step, out);
        if let Some((entry, position, _)) = step.speculative.take_batch() {
            let mutations = frame::decode(&entry).expect("a batch decodes");
            if self.cut_off {
                self.unflushed.push(mutations);
            } else {
                self.log.append(mutations);
                step.speculative.settle(position);
            }
        }
        leader.release(self.checked, &step, out);
        self.note_votes();
    }

    /// The log does not hold the timestamp that a yes vote proposes, so a clone of the leader is
    /// asked.
    fn note_votes(&mut self) {
        let is_prepared = |(_, outcome): &(_, &Outcome)| matches!(outcome, Outcome::Prepared(_));
        let prepared = self.log.state.outcomes().filter(is_prepared).map(|(id, _)| id);
        let unnoted = prepared.filter(|&id| self.log.proposed[script::members(id)[0].0].is_none());
        for id in unnoted.collect::<Vec<_>>() {
            let mut copy = self.clone();
            copy.log.proposed = [Some(Timestamp::NEVER); _];
            let Some(Reply::Vote(Vote::Yes(timestamp) | Vote::YesWithoutJobs(timestamp))) =
                copy.ask(Request::QueryAndFence(id))
            else {
                unreachable!("a prepare that has just become durable has a yes");
            };
            self.log.propose(id, timestamp);
        }
    }

    fn ask(mut self, request: Request) -> Option<Reply> {
        let message =
            ToHost { host: self.host, id: RequestId(1), clock: Timestamp::NEVER, request };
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
        leader.handle(
            from,
            message,
            &mut Step { speculative: &mut self.speculative, now: self.now },
        );
        self.run(out);
    }

    /// What a reader would be shown now, unless it would have to wait. The leader is not changed.
    fn show(&self, query: Query) -> Option<Output> {
        match self.clone().ask(Request::Query(Priority::default(), query.into()))? {
            Reply::Answer(Answer::Read { seen, .. }) => match seen[0].found {
                Found::Count(count) => Some(Output::Tally(count)),
                _ => unreachable!("a tally is a count"),
            },
            Reply::Answer(Answer::Holds { .. }) => Some(Output::Tally(0)),
            _ => None,
        }
    }
}

impl Machine for LeaderModel {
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
                self.speculative.roll_back();
                if let Some(leader) = self.leader.take() {
                    leader.depose(
                        &Step { speculative: &mut self.speculative, now: self.now },
                        &mut out,
                    );
                }
            }
            Input::Succeed(entries) => {
                let mut log = self.log.clone();
                self.unflushed.drain(..entries).for_each(|mutations| log.append(mutations));
                *self = Self::begin(self.host, Term(self.term.0 + 1), log);
            }
            Input::Wait => {
                self.now = self.now + LONG;
                self.run(&mut out);
            }
            Input::Read(tx, at) => {
                let key = script::tally(self.host, tx);
                let asks = vec![Ask { key, want: Want::Exact, lock: Lock::None }];
                return self.show(Query::Read { asks, at }).into_iter().collect();
            }
            Input::Confirm(tx) => {
                let conditions = vec![ReadCondition::Version(script::tally(self.host, tx), FIRST)];
                return self.show(Query::Confirm { conditions, at: FIRST }).into_iter().collect();
            }
        }
        let output = |output| match output {
            // In the model any gateway may start the recovery, and not only the one that the leader
            // asks.
            host::Output::Send(_, FromHost { reply: Reply::Undecided(id, hosts), .. }) => {
                Output::Recover(Interned::new((id, hosts)))
            }
            host::Output::Send(to, reply) | host::Output::SendLater(to, reply) => {
                Output::Send(Message::from_host(to, reply))
            }
            host::Output::Introduce(_) => unreachable!("no host joins the model's cluster"),
            host::Output::Followed { .. } => unreachable!("the model has no overrides"),
            host::Output::Release(id, it) => {
                Output::Release(Interned::new((id, it.hosts.clone())), it.timestamp)
            }
        };
        // A gateway repeats a request for as long as it is told this, which would make the states
        // infinite. Here it repeats the request only after a timeout.
        out.retain(|it| !matches!(it, host::Output::Send(_, FromHost { reply: Reply::Busy, .. })));
        out.into_iter().map(output).collect()
    }
}
