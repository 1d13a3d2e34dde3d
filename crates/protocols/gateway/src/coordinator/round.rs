//! What the coordinator remembers about one transaction.

use std::sync::Arc;

use smallvec::{SmallVec, smallvec};
use tessel_base::Time;
use tessel_wire::deferred::Returns;
use tessel_wire::host::{Proposal, Request};
use tessel_wire::worker::Response;
use tessel_wire::{HostId, Priority, RequestId, Timestamp, TxId, Write};

use super::placing::Placers;
use crate::ids::Caller;
use crate::rules;
use crate::transport::{Purpose, Transport};

pub type Callers = SmallVec<[Caller; 1]>;

#[derive(Clone, Debug)]
pub struct Round {
    /// The participants.
    pub hosts: Arc<[HostId]>,
    pub phase: Phase,
    pub origin: Origin,
    /// The parts that may store references, if the worker sent the commit to this gateway and it has not committed.
    pub storing: SmallVec<[Arc<Proposal>; 2]>,
    /// The workers' requests that are waiting for the outcome.
    pub callers: Callers,
    /// The prepares or status queries that have been sent in this phase.
    pub requests: SmallVec<[RequestId; 2]>,
    /// The earliest time at which to ask other nodes for [help](super::Coordinator::seek_help) again.
    pub seek_help_at: Time,
    pub stand: Stand,
    /// The hosts whose decisions its callers will [wait for](super::placing).
    pub placers: Placers,
    /// The batch in which it has committed, if it was in one.
    pub batch: Option<TxId>,
    /// The results of its deferred operations, once a participant has reported them.
    pub returns: Option<Arc<Returns>>,
}

/// Whether the round has a [claim](super::claims) that may be standing at a host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stand {
    #[default]
    Never,
    /// It is a claim, and has not awaited its item. If it is voting, it stands as a commit.
    Unasked,
    Awaiting(HostId),
}

/// Why this gateway runs a round.
#[derive(Clone, Debug)]
pub enum Origin {
    /// A worker's call sent its commit here at `since`, and has not been told the outcome.
    Call { priority: Priority, since: Time },
    /// This gateway combined the commits of `members` into one [batch](super::batch).
    Batch { priority: Priority, members: Vec<TxId> },
    /// No call here depends on the round, which recovers, releases or finishes a transaction.
    Other,
}

#[derive(Clone, Debug)]
pub enum Phase {
    /// A participant seems to be down. No prepare has been sent, so the commit can safely fail.
    /// `decider` is the index of the proposal that is to be sent last, if one is.
    Unsent { proposals: SmallVec<[Arc<Proposal>; 2]>, decider: Option<usize> },
    /// The transaction is a member of a batch, whose outcome is not known yet.
    InBatch,
    /// `missing` participants have yet to vote. `timestamp` is the highest proposed so far. The
    /// [decider](super::decider) is among the missing, and its part is here until it is the only one.
    Voting { missing: usize, timestamp: Timestamp, last: Option<(HostId, Arc<Proposal>)> },
    /// The transaction is committed, and `missing` participants have yet to record that durably.
    Deciding { missing: usize, timestamp: Timestamp, released: bool },
    /// Every participant has recorded the commit. The worker has not released it yet.
    Decided { timestamp: Timestamp },
}

impl Phase {
    /// The phase in which none of `hosts` has voted yet.
    pub fn voting(hosts: &[HostId]) -> Self {
        Self::Voting { missing: hosts.len(), timestamp: Timestamp::NEVER, last: None }
    }

    /// The commit timestamp, if the transaction is known to be committed.
    pub fn committed_at(&self) -> Option<Timestamp> {
        match *self {
            Self::Deciding { timestamp, .. } | Self::Decided { timestamp } => Some(timestamp),
            Self::Unsent { .. } | Self::InBatch | Self::Voting { .. } => None,
        }
    }
}

impl Round {
    pub fn new(hosts: Arc<[HostId]>, phase: Phase, origin: Origin) -> Self {
        let (callers, requests, seek_help_at, stand, returns) = Default::default();
        Self {
            hosts,
            phase,
            origin,
            storing: SmallVec::new(),
            callers,
            requests,
            seek_help_at,
            stand,
            placers: Placers::new(),
            batch: None,
            returns,
        }
    }

    /// The round for a commit that a worker has just sent.
    pub fn of_call(
        caller: Caller,
        priority: Priority,
        hosts: Arc<[HostId]>,
        phase: Phase,
        now: Time,
    ) -> Self {
        let round = Self::new(hosts, phase, Origin::Call { priority, since: now });
        Self { callers: smallvec![caller], ..round }
    }

    /// A round for a transaction that this gateway knows only by its id and its participants.
    pub fn unknown(hosts: Vec<HostId>) -> Self {
        let phase = Phase::voting(&hosts);
        Self { placers: hosts[..].into(), ..Self::new(hosts.into(), phase, Origin::Other) }
    }

    /// Starts the vote on an unsent round, by sending each participant but the decider its part.
    pub fn send_prepares(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let Phase::Unsent { proposals, decider } = &mut self.phase else { return };
        assert_eq!(proposals.len(), self.hosts.len(), "every participant must vote");
        let mut last = None;
        let places_job = |it: &Arc<Proposal>| it.part.writes.iter().any(Write::may_place_job);
        let may_expose = self.hosts.len() > 1;
        let votes_late =
            self.placers.is_empty() || decider.is_some() || !proposals.iter().any(places_job);
        let is_exposed =
            |it: &_| may_expose && (votes_late || (self.placers.len() > 1 && places_job(it)));
        let purpose =
            if self.stand == Stand::Unasked { Purpose::Claim(id) } else { Purpose::Vote(id) };
        for (at, (proposal, &host)) in proposals.drain(..).zip(self.hosts.iter()).enumerate() {
            let request = match (proposal, *decider == Some(at)) {
                (proposal, false) if is_exposed(&proposal) => Request::Prepare(proposal),
                (proposal, false) => Request::Commit(proposal),
                (proposal, true) if rules::DeciderIsAskedLast.kept() => {
                    last = Some((host, proposal));
                    continue;
                }
                (proposal, true) => Request::CommitLast(proposal, Timestamp::NEVER),
            };
            self.requests.push(transport.ask(host, request, purpose, now));
        }
        self.phase = Phase::Voting { missing: self.hosts.len(), timestamp: Timestamp::NEVER, last };
    }

    /// Starts the vote afresh, by asking every participant for its vote. A participant that has no
    /// record of the transaction logs a fence, so that it can never vote yes.
    pub fn query_and_fence(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        assert!(self.phase.committed_at().is_none(), "a committed transaction has no more votes");
        self.cancel_requests(transport);
        let ask = |&host| transport.ask(host, Request::QueryAndFence(id), Purpose::Vote(id), now);
        self.requests = self.hosts.iter().map(ask).collect();
        self.phase = Phase::voting(&self.hosts);
    }

    /// What to tell a worker of the transaction, which has committed at `timestamp`.
    pub fn success(&self, timestamp: Timestamp) -> Response {
        self.returns.clone().map_or(Response::Committed(timestamp), Response::Returned)
    }

    pub fn cancel_requests(&mut self, transport: &mut Transport) {
        self.requests.drain(..).for_each(|request| transport.cancel(request));
    }
}
