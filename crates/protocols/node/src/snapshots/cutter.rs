//! Making cuts for the readers that have turned to this node, one cut at a time.
//!
//! - A reader gets only a cut whose first image is taken after its request arrived. So the cut has
//!   every commit that returned before the reader asked.
//! - A cut begins only once each of its hosts has answered, and has had the rest that it asked for.
//!   All the readers that have arrived by then share it.
//! - A reader that needs a host with no leader holds up no other reader.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::Time;
use tessel_hosted::cut::{Cutting, Round, Spoilt};
use tessel_wire::backup::{Order, Report};
use tessel_wire::snapshot::{Cut, CutId, Failure, ImageAt, Message, Reply, Scope};
use tessel_wire::{Answer, HostId, NodeId, Priority, Query, RequestId, Term, Timestamp, host};

use super::post::{Asker, Post};
use crate::{rules, timing};

#[derive(Default)]
pub struct Cutter {
    waiting: Vec<Waiter>,
    current: Option<Try>,
    /// When a round is next checked on, a rest is over, or the next try may start.
    due: Time,
}

struct Waiter {
    asker: Asker,
    reader: Priority,
    scope: Scope,
    /// When a host first stood in its way.
    hindered_since: Option<Time>,
}

/// One try at a cut.
struct Try {
    id: CutId,
    leaders: BTreeMap<HostId, NodeId>,
    is_wide: bool,
    /// It is set, and so are the readers, once the hosts have rested.
    cutting: Option<Cutting>,
    readers: Vec<Waiter>,
    /// The requests of this round that are unanswered, and what the others have brought.
    awaited: BTreeMap<RequestId, HostId>,
    round_began: Time,
    /// Whether one of those requests may have been lost.
    is_broken: bool,
    rest: Duration,
    reports: BTreeMap<HostId, Report>,
    terms: BTreeMap<HostId, Term>,
}

impl Cutter {
    pub fn add(&mut self, asker: Asker, reader: Priority, scope: Scope, post: &mut Post) {
        let waiter = Waiter { asker, reader, scope, hindered_since: None };
        match &mut self.current {
            Some(it) if !rules::ReadersAwaitFreshCut.kept() && it.suits(&waiter) => {
                it.readers.push(waiter)
            }
            _ => self.waiting.push(waiter),
        }
        self.poll(post);
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.current.as_ref().is_some_and(|it| it.awaited.contains_key(&id))
    }

    pub fn on_reply(&mut self, id: RequestId, reply: host::Reply, post: &mut Post) {
        let Some(current) = &mut self.current else { return };
        let Some(host) = current.awaited.remove(&id) else { return };
        if let Err(failure) = current.note(host, reply) {
            return self.give_up(host, failure, post);
        }
        if !current.awaited.is_empty() {
            return;
        }
        let Some(cutting) = &mut current.cutting else {
            self.due = post.now + current.rest;
            // A rest is no fault, so it uses up no reader's patience.
            let hindered = self.waiting.iter_mut().filter(|it| current.suits(it));
            hindered.flat_map(|it| &mut it.hindered_since).for_each(|it| *it = *it + current.rest);
            return self.poll(post);
        };
        let terms = Vec::from_iter(std::mem::take(&mut current.terms).into_values());
        let next = match terms.is_empty() {
            true => {
                cutting.on_reports(std::mem::take(&mut current.reports).into_values().collect())
            }
            false => cutting.on_confirmed(&terms),
        };
        match next {
            Ok(round) => self.start_round(round, post),
            Err(Spoilt::Lapsed(host)) => self.give_up(host, Failure::Unreachable(host), post),
            Err(Spoilt::Joined(host)) => {
                // Transactions reach beyond these hosts, so the next try takes in all that it can.
                for Waiter { scope, .. } in &mut current.readers {
                    scope.needed.push(host);
                    scope.is_wide = true;
                }
                self.give_up(host, Failure::Unreachable(host), post)
            }
        }
    }

    pub fn on_broken_path(&mut self, peer: NodeId, now: Time) {
        if self.current.iter().any(|it| it.awaited.values().any(|host| it.leaders[host] == peer)) {
            self.due = now;
            self.current.iter_mut().for_each(|it| it.is_broken = true);
        }
    }

    pub fn poll(&mut self, post: &mut Post) {
        if post.now < self.next_timer() {
            return;
        }
        let Some(current) = &mut self.current else { return self.start_try(post) };
        if let Some(silent) = current.silent_host(post) {
            return self.give_up(silent, Failure::Unreachable(silent), post);
        } else if !current.awaited.is_empty() {
            self.due = post.now + timing::HEARTBEAT;
            return;
        }
        let readers = Vec::from_iter(self.waiting.extract_if(.., |it| current.suits(it)));
        current.readers.extend(readers);
        let (cutting, round) = Cutting::start(current.leaders.keys().copied().collect(), true);
        current.cutting = Some(cutting);
        self.start_round(round, post);
    }

    pub fn next_timer(&self) -> Time {
        if self.current.is_none() && self.waiting.is_empty() { Time::NEVER } else { self.due }
    }

    /// Asks the hosts of every reader that can be served how long they want to rest.
    fn start_try(&mut self, post: &mut Post) {
        let (mut leaders, mut is_wide, now) = (BTreeMap::new(), false, post.now);
        let mut find = |host| Ok((host, post.gateway.sound_leader(host, now).ok_or(host)?));
        let mut leaderless = Vec::new();
        for Waiter { scope, .. } in &self.waiting {
            let unknown = scope.needed.iter().copied().filter(|it| !leaders.contains_key(it));
            match unknown.map(&mut find).collect::<Result<Vec<_>, HostId>>() {
                Ok(found) => {
                    leaders.extend(found);
                    is_wide |= scope.is_wide;
                }
                Err(host) => leaderless.extend((!leaderless.contains(&host)).then_some(host)),
            }
        }
        for host in if is_wide { post.all_hosts() } else { Vec::new() } {
            leaders.extend(post.gateway.sound_leader(host, now).map(|node| (host, node)));
        }
        leaderless.into_iter().for_each(|it| self.hinder(it, now, Failure::Unreachable(it), post));
        if leaders.is_empty() {
            self.due = now + timing::SWEEP_INTERVAL;
            return;
        }
        let ask = |(&host, &node)| (post.ask(node, host, Message::Pace), host);
        let awaited = leaders.iter().map(ask).collect();
        let id = CutId(post.node, post.ids.draw().0);
        let (cutting, readers, rest, reports, terms) = Default::default();
        self.current = Some(Try {
            id,
            leaders,
            is_wide,
            cutting,
            readers,
            awaited,
            round_began: now,
            is_broken: false,
            rest,
            reports,
            terms,
        });
        self.due = now + timing::HEARTBEAT;
    }

    fn start_round(&mut self, round: Round, post: &mut Post) {
        let Try { id, leaders, readers, awaited, round_began, .. } =
            self.current.as_mut().expect("a round is part of a try");
        (*round_began, self.due) = (post.now, post.now + timing::HEARTBEAT);
        match round {
            Round::Orders(orders) => {
                for (host, order) in orders {
                    if let Order::Settle(_) | Order::SettleWith(..) = order {
                        let readers = readers.iter().map(|it| it.reader).collect();
                        post.tell(leaders[&host], host, Message::Keep(*id, readers));
                    }
                    awaited
                        .insert(post.ask(leaders[&host], host, Message::Order(*id, order)), host);
                }
            }
            Round::Confirm => {
                let nothing = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER };
                let request = host::Request::Query(Priority::default(), nothing.into());
                let ask = |(&host, &node)| (post.ask(node, host, request.clone()), host);
                awaited.extend(leaders.iter().map(ask));
            }
            Round::Done => self.finish(post),
        }
    }

    fn finish(&mut self, post: &mut Post) {
        let Some(Try { id, leaders, cutting: Some(cutting), readers, .. }) = self.current.take()
        else {
            unreachable!("only a cut that has begun can finish");
        };
        let image = |((host, node), &term)| ImageAt { host, node, term };
        let images = leaders.into_iter().zip(cutting.terms()).map(image).collect();
        let cut = Cut { id, stamp: cutting.stamp(), images };
        readers.iter().for_each(|it| post.reply(it.asker, Reply::Opened(cut.clone())));
        self.due = post.now;
    }

    /// Ends the current try, which has failed at `host`.
    fn give_up(&mut self, host: HostId, failure: Failure, post: &mut Post) {
        let Some(Try { id, leaders, readers, round_began, .. }) = self.current.take() else {
            return;
        };
        leaders.into_iter().for_each(|(host, node)| post.tell(node, host, Message::Abandon(id)));
        post.gateway.sound_out(host, post.now);
        self.waiting.extend(readers);
        self.hinder(host, round_began, failure, post);
        self.due = post.now + timing::SWEEP_INTERVAL;
    }

    /// Fails those of the readers that want `host` which have been hindered for too long.
    fn hinder(&mut self, host: HostId, since: Time, failure: Failure, post: &mut Post) {
        let now = post.now;
        let is_hopeless = |it: &mut Waiter| {
            (it.scope.is_wide || it.scope.needed.contains(&host))
                && (now - *it.hindered_since.get_or_insert(since) >= timing::UNREACHABLE_AFTER
                    || failure == Failure::TooMany(host))
        };
        for waiter in self.waiting.extract_if(.., is_hopeless) {
            post.reply(waiter.asker, Reply::Failed(failure));
        }
    }
}

impl Try {
    fn suits(&self, Waiter { scope, .. }: &Waiter) -> bool {
        (self.is_wide || !scope.is_wide)
            && scope.needed.iter().all(|host| self.leaders.contains_key(host))
    }

    /// A host whose answer is no longer worth waiting for.
    fn silent_host(&self, post: &mut Post) -> Option<HostId> {
        let is_over = self.is_broken || post.now - self.round_began >= timing::CUT_ROUND_TIMEOUT;
        self.awaited.values().copied().find(|&host| {
            post.gateway.sound_out(host, post.now);
            is_over || post.gateway.sound_leader(host, post.now) != Some(self.leaders[&host])
        })
    }

    fn note(&mut self, host: HostId, reply: host::Reply) -> Result<(), Failure> {
        match reply {
            host::Reply::Answer(Answer::Holds { term, .. }) => _ = self.terms.insert(host, term),
            host::Reply::Snapshot(reply) => match *reply {
                Reply::Rest { us } => self.rest = self.rest.max(Duration::from_micros(us)),
                Reply::Report(report) => _ = self.reports.insert(host, report),
                Reply::Failed(full @ Failure::TooMany(_)) => return Err(full),
                _ => return Err(Failure::Unreachable(host)),
            },
            _ => return Err(Failure::Unreachable(host)),
        }
        Ok(())
    }
}
