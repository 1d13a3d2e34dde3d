//! What each of a gateway's workers holds.
//!
//! A worker declares a hold before the request that lets its program have the reference, on the
//! same connection. So the holds here are complete for as long as it uses no other connection,
//! whether it is running, paused or cut off.
//!
//! - Holds outlive their connection. Only the conductor's word, or a goodbye, ends them.
//! - From a trace's beginning until this gateway reports, a dropped hold still counts.
//! - A commit carries the last trace that is sure to count its worker's holds.

use std::collections::BTreeMap;

use imbl::OrdSet;
use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::reclaim::{Attached, Holder, Presence, TraceId};
use tessel_wire::{HostId, SessionId, VarId, limits};

use super::{Pace, Vars};
use crate::Time;
use crate::io::ConnId;
use crate::rules::Rule;

/// Passing over this many holds costs about as much as marking one.
const SKIPS: usize = 32;

#[derive(Clone, Debug, Default)]
struct Held {
    /// A trace takes a clone, and marks far faster in this order, which is the heap's.
    vars: OrdSet<VarId>,
    /// Who it is, and the trace that had last begun when it said so.
    holder: Option<(Holder, TraceId)>,
    /// Once the connection has closed: when it was last heard.
    closed: Option<Time>,
    said_goodbye: bool,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Holds {
    pub pace: Pace,
    conns: BTreeMap<ConnId, Held>,
    /// The most that one of them has held.
    most: usize,
    /// The holds dropped since the trace began, while it is yet to be reported to.
    dropped: Option<Vec<VarId>>,
    /// The last trace that it has heard of, begun, reported to, and called the roll for.
    known: TraceId,
    begun: TraceId,
    reported: TraceId,
    called: TraceId,
    /// For each host, the trace that had last begun when a reference was last sent to it.
    sent: FxHashMap<HostId, TraceId>,
}

/// A gateway's part of a report.
#[derive(Default)]
pub struct Statement {
    pub attached: Vec<Attached>,
    pub bright: Vec<Vars>,
    pub dim: Vec<Vars>,
}

/// What workers do.
impl Holds {
    pub fn change(&mut self, conn: ConnId, taken: Vec<VarId>, dropped: Vec<VarId>) {
        let held = self.conns.entry(conn).or_default();
        held.vars.extend(taken);
        dropped.iter().for_each(|var| _ = held.vars.remove(var));
        self.most = self.most.max(held.vars.len());
        self.remember(dropped);
    }

    /// Whether any connection has ever held more than its limit.
    pub fn is_crowded(&self) -> bool {
        self.most > limits::HOLDS
    }

    pub fn count(&self, conn: ConnId) -> usize {
        self.conns.get(&conn).map_or(0, |held| held.vars.len())
    }

    pub fn attach(&mut self, conn: ConnId, holder: Holder) {
        self.conns.entry(conn).or_default().holder.get_or_insert((holder, self.begun));
    }

    pub fn goodbye(&mut self, conn: ConnId) {
        let Some(held) = self.conns.get_mut(&conn) else { return };
        held.said_goodbye = true;
        let vars = std::mem::take(&mut held.vars);
        self.remember(vars);
    }

    pub fn close(&mut self, conn: ConnId, heard: Time) {
        match self.conns.get_mut(&conn) {
            Some(held) if held.holder.is_some() => held.closed = Some(heard),
            _ => drop(self.conns.remove(&conn)),
        }
    }

    /// The highest-numbered trace that this gateway has begun or been told of.
    pub fn newest(&self) -> TraceId {
        self.known.max(self.begun)
    }

    /// The last roll call. A connection made since need not answer it.
    pub fn called(&self) -> TraceId {
        self.called
    }

    /// What to put in the commit of a worker that has `answered` that roll call.
    pub fn vouch(&self, answered: TraceId) -> TraceId {
        let is_here = answered == self.called || !Rule::RollCall.kept();
        if is_here { self.known } else { TraceId::default() }
    }

    /// Records that a prepare which stores a reference has been sent to `host`.
    pub fn note_sent(&mut self, host: HostId) {
        self.sent.insert(host, self.begun);
    }

    fn remember(&mut self, vars: impl IntoIterator<Item = VarId>) {
        if let Some(dropped) = self.dropped.as_mut().filter(|_| Rule::DropsWaitForReport.kept()) {
            dropped.extend(vars);
        }
    }
}

/// What traces do. `heard` tells when an open connection last spoke.
impl Holds {
    /// Takes part in `trace`. It follows on without a roll call if the one before was reported to.
    pub fn begin(&mut self, trace: TraceId) {
        (self.begun, self.dropped) = (trace, Some(Vec::new()));
        if self.reported.0 + 1 == trace.0 {
            self.known = self.known.max(trace);
        }
    }

    /// Says whether `trace` is news. If so, workers may have left for other gateways and dropped
    /// what they held here, with their last commits still unread. So the roll must be called.
    pub fn learn(&mut self, trace: TraceId) -> bool {
        let is_news = trace > self.known;
        if is_news {
            (self.known, self.called) = (trace, trace);
        }
        is_news
    }

    /// The trace has been given up.
    pub fn abandon(&mut self) {
        self.dropped = None;
    }

    pub fn report(&mut self, heard: impl Fn(ConnId) -> Time, now: Time) -> Statement {
        self.reported = self.begun;
        let dropped = Box::new(self.dropped.take().unwrap_or_default().into_iter());
        let mut statement = Statement { bright: vec![dropped], ..Statement::default() };
        let mut last_bright = OrdSet::new();
        for (&conn, held) in &self.conns {
            let is_quiet = now - held.closed.unwrap_or_else(|| heard(conn)) > self.pace.silence();
            let vars = held.vars.clone();
            match is_quiet {
                false => {
                    let marked = std::mem::replace(&mut last_bright, vars.clone());
                    statement.bright.push(Box::new(mostly_without(vars, marked)));
                }
                true if Rule::QuietKeepsHolds.kept() => {
                    statement.dim.push(Box::new(vars.into_iter()));
                }
                true => {}
            }
            statement.attached.extend(held.holder.clone().map(|(holder, attached_in)| Attached {
                whole: holder.connection == 1 || attached_in < self.begun,
                presence: held.presence(is_quiet),
                holder,
            }));
        }
        statement
    }

    /// The hosts that have been sent a reference since `trace` began.
    pub fn sent_since(&self, trace: TraceId) -> impl Iterator<Item = HostId> {
        self.sent.iter().filter(move |(_, last)| **last >= trace).map(|(&host, _)| host)
    }

    /// Returns the connections that these were, which must not be listened to any more.
    pub fn forget(&mut self, holders: &[(SessionId, u32)]) -> Vec<ConnId> {
        let holders: FxHashSet<_> = holders.iter().collect();
        let is_named = |(it, _): &(Holder, _)| holders.contains(&(it.session, it.connection));
        let forgotten =
            self.conns.extract_if(.., |_, held| held.holder.as_ref().is_some_and(is_named));
        forgotten.map(|(conn, _)| conn).collect()
    }

    pub fn holder(&self, conn: ConnId) -> Option<Holder> {
        self.conns.get(&conn)?.holder.clone().map(|(holder, _)| holder)
    }

    pub fn holders_of(
        &self,
        var: VarId,
        heard: impl Fn(ConnId) -> Time,
        now: Time,
    ) -> Vec<(Holder, Presence)> {
        let holding = self.conns.iter().filter(|(_, held)| held.vars.contains(&var));
        let describe = |(&conn, held): (&ConnId, &Held)| {
            Some((self.holder(conn)?, held.presence(now - heard(conn) > self.pace.silence())))
        };
        holding.filter_map(describe).collect()
    }
}

impl Held {
    fn presence(&self, is_quiet: bool) -> Presence {
        match self {
            Self { said_goodbye: true, .. } => Presence::SaidGoodbye,
            Self { closed: Some(_), .. } => Presence::Closed,
            _ if is_quiet => Presence::Quiet,
            _ => Presence::Heard,
        }
    }
}

/// Workers of one program hold much the same, and each mark is a step of a slow trace. So this gives
/// all of `vars` that are not in `marked`, and just enough of the others to keep each step short.
fn mostly_without(vars: OrdSet<VarId>, marked: OrdSet<VarId>) -> impl Iterator<Item = VarId> {
    let (mut marked, mut skipped) = (marked.into_iter().peekable(), 0);
    vars.into_iter().filter(move |var| {
        let mut last = None;
        while skipped < SKIPS
            && let Some(other) = marked.next_if(|other| other <= var)
        {
            (last, skipped) = (Some(other), skipped + 1);
        }
        let is_given = last != Some(*var) || skipped == SKIPS;
        if is_given {
            skipped = 0;
        }
        is_given
    })
}

#[test]
fn what_another_worker_holds_too_is_mostly_left_out_and_nothing_else_is() {
    let var = |serial| VarId { host: HostId(1), maker: 1, serial };
    let every = |step| (0..3_200).step_by(step).map(var).collect::<OrdSet<_>>();
    assert_eq!(mostly_without(every(1), every(1)).count(), 3_200 / SKIPS);
    for (own, other) in [(1, 2), (2, 3), (100, 1), (101, 2), (1, 100), (7, 4_000)] {
        let given: OrdSet<VarId> = mostly_without(every(own), every(other)).collect();
        assert!(given.is_subset(every(own)) && every(own).is_subset(given + every(other)));
    }
}
