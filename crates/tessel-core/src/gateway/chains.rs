//! Handing a busy variable from one of this node's workers to the next, without asking its host.
//!
//! Of the calls here that only read one key and write it back, the oldest stands in the host's line
//! for all. Its turn is then *lent* to the node for a moment: as each commit leaves for the host,
//! the next call is shown what it wrote, as a *draft*. So many commit in one round trip.
//!
//! - No safety rule rests on the loan. A commit that read a draft names the one that wrote it, and
//!   the host accepts it only straight after that one.
//! - A draft is the whole of what its writer changed, and all that its reader may read.
//! - A call waits here only for an older one, or for a loan, which is short. One that keeps losing
//!   in chains stops joining them.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::*;

use super::{Caller, Gateway, Open};
use crate::Time;

/// How long a loan goes on from call to call. Its last call then has as long again, at least.
const LOAN: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
struct Chain {
    /// The call that stands in the host's line, or that has been shown the last draft.
    runner: Ticket,
    loan: Option<Loan>,
    /// Some may have been cancelled since.
    waiting: BTreeMap<Ticket, (Caller, Query)>,
}

#[derive(Clone, Copy, Debug)]
struct Loan {
    /// The host knows the turn, and every commit in it, by this.
    ticket: Ticket,
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Chains {
    chains: FxHashMap<Key, Chain>,
    runners: FxHashMap<Ticket, Key>,
    swept: Time,
}

/// A commit that the next call in its chain can follow.
#[derive(Debug)]
pub struct Link {
    /// The ticket whose turn it uses, and leaves running.
    pub ticket: Ticket,
    key: Key,
    value: Value,
}

impl Chains {
    /// Nothing if this is not a runner's commit, or if it does more than a draft can show.
    pub fn link(
        &mut self,
        (ticket, rank): (Ticket, Ticket),
        shares: &[(HostId, Share)],
        now: Time,
    ) -> Option<Link> {
        let key = *self.runners.get(&ticket)?;
        let [(_, Share { facts, creates, writes })] = shares else { return None };
        let ([fact], [], [Write::Set(set, value)]) = (&facts[..], &creates[..], &writes[..]) else {
            return None;
        };
        // A reference may reach a worker only from a host, which then keeps its variable alive.
        if fact.key() != key || *set != key || !value.refs().is_empty() {
            return None;
        }
        let loan = self.chain(key).loan.get_or_insert(Loan { ticket: rank, until: now + LOAN });
        Some(Link { ticket: loan.ticket, key, value: value.clone() })
    }

    pub fn next_timer(&self) -> Time {
        if self.chains.is_empty() { Time::NEVER } else { self.swept + LOAN }
    }

    fn chain(&mut self, key: Key) -> &mut Chain {
        self.chains.get_mut(&key).expect("a runner's key has a chain")
    }
}

/// The key of a query that may be answered with a draft.
fn chained_key(queries: &[(HostId, Query)]) -> Option<Key> {
    let [(host, Query::Read { asks, .. })] = queries else { return None };
    let [Ask { key, want: Want::Exact, turn: Turn::Chained }] = asks[..] else { return None };
    (key.host() == *host).then_some(key)
}

impl Gateway {
    /// Has the query wait in its key's chain, or else sends it to its hosts.
    pub(super) fn chain_or_scatter(
        &mut self,
        caller: Caller,
        (ticket, attempt): (Ticket, u32),
        mut queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        self.leave_chain(ticket, now);
        let Some(key) = chained_key(&queries) else {
            return self.scatter(caller, ticket, queries, now);
        };
        let Some(chain) = self.chains.chains.get_mut(&key) else {
            let chain = Chain { runner: ticket, loan: None, waiting: BTreeMap::new() };
            self.chains.chains.insert(key, chain);
            self.chains.runners.insert(ticket, key);
            return self.scatter(caller, ticket, queries, now);
        };
        chain.waiting.insert(ticket, (caller, queries.remove(0).1));
        let takes_over = match chain.loan {
            // It has lost in a chain before. If that was in this loan, all who follow will lose too.
            Some(_) => attempt > 2,
            // A younger runner may be waiting, through others, for a turn that this call still has.
            None => ticket < chain.runner,
        };
        if takes_over {
            self.line_up_again(key, now);
        }
    }

    /// Shows the next call what the commit `by`, which has just been sent, wrote.
    pub(super) fn pass_on(&mut self, Link { key, value, .. }: Link, by: TxId, now: Time) {
        let Some(Chain { loan: Some(loan), .. }) = self.chains.chains.get(&key) else { return };
        let next = (now < loan.until).then(|| self.next_runner(key)).flatten();
        let Some((caller, _)) = next else { return self.line_up_again(key, now) };
        let (found, never) = (Found::Draft { value, by }, Stamp::NEVER);
        let seen = vec![Seen { found, version: never, since: never, durable: false }];
        let answer = Answer::Read { seen, clock: never, term: Term(0) };
        self.answer(caller, Response::Answers(vec![answer]), now);
        // The whole chain waits for this response, so it is written first.
        self.responses.rotate_right(1);
    }

    /// The call is not going to add a link, so its chain goes on without it.
    pub(super) fn leave_chain(&mut self, ticket: Ticket, now: Time) {
        if let Some(&key) = self.chains.runners.get(&ticket) {
            self.line_up_again(key, now);
        }
    }

    pub(super) fn poll_chains(&mut self, now: Time) {
        if now < self.chains.next_timer() {
            return;
        }
        self.chains.swept = now;
        for key in self.chains.chains.keys().copied().collect::<Vec<_>>() {
            if self.chains.chain(key).loan.is_some_and(|loan| loan.until + LOAN <= now) {
                self.line_up_again(key, now);
            }
            // Each call would otherwise find out in its turn that the host cannot be reached.
            while self.chains.chains.contains_key(&key) && !self.links.is_sound(key.host(), now) {
                self.line_up_again(key, now);
            }
        }
    }

    /// Sends the oldest waiting call to stand in the host's line, and gives back any loan. In that
    /// order, or the host would first serve a younger call, only to take its turn away.
    fn line_up_again(&mut self, key: Key, now: Time) {
        let loan = self.chains.chain(key).loan.take();
        match self.next_runner(key) {
            Some((caller, query)) => {
                let ticket = self.chains.chain(key).runner;
                self.scatter(caller, ticket, vec![(key.host(), query)], now);
                // If the loan's own call is back, it keeps the turn that it had.
                if loan.is_some_and(|loan| loan.ticket == self.rank(ticket, now)) {
                    return;
                }
            }
            None => {
                let chain = self.chains.chains.remove(&key).expect("it was there a moment ago");
                self.chains.runners.remove(&chain.runner);
            }
        }
        if let Some(loan) = loan {
            self.links.tell(key.host(), Request::Leave(loan.ticket));
        }
    }

    /// Makes the oldest call that still waits the runner, and returns its query.
    fn next_runner(&mut self, key: Key) -> Option<(Caller, Query)> {
        let Chains { chains, runners, .. } = &mut self.chains;
        let chain = chains.get_mut(&key)?;
        let waits = |&(ticket, (caller, _)): &(Ticket, (Caller, Query))| {
            let open = self.conns.get(&caller.conn).and_then(|conn| conn.open.get(&caller.id));
            matches!(open, Some(&Open::Query(asker)) if asker == ticket)
                && !self.queries.is_gathering(caller)
                && runners.get(&ticket).is_none_or(|&runs| runs == key)
        };
        let (ticket, next) = std::iter::from_fn(|| chain.waiting.pop_first()).find(waits)?;
        runners.remove(&std::mem::replace(&mut chain.runner, ticket));
        runners.insert(ticket, key);
        Some(next)
    }
}
