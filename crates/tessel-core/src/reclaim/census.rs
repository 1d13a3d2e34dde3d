//! Who may hold what: the conductor's reading of the nodes' reports.
//!
//! - Every connection that can have been given a reference is enrolled with some host. A session is
//!   *accounted for* if a gateway has had its holds, on that connection or a later one, throughout.
//! - One that is not is *silent*, and so is an absent host. No one knows what they hold, but it is
//!   nothing born after references last could have reached them. That moment is the *horizon*.
//! - An absent node is not silent in itself, since a gateway holds nothing of its own.
//! - A session ends only by its goodbye, by proof that its process is gone, or by an operator's
//!   word. That counts from the next trace, as it may have been at work during this one.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::reclaim::{Attached, Holder, Presence, Report, Sweep, TraceId};
use tessel_wire::{HostId, NodeId, SessionId};

use super::outcomes::{Departed, Retention};
use crate::rules::Rule;

/// Who answered the muster.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Attendance {
    /// Each with its life and its machine.
    pub nodes: BTreeMap<NodeId, (u64, String)>,
    pub absent_hosts: Vec<HostId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Connection(SessionId, u32),
    Host(HostId),
}

#[derive(Clone, Copy, Debug)]
struct Silence {
    horizon: TraceId,
    /// Its gateway is back without it, so nothing can reach it any more.
    sealed: bool,
}

/// What a conductor carries from one trace to the next. Losing it only moves the horizon up.
#[derive(Debug)]
pub struct Census {
    silent: BTreeMap<Party, Silence>,
    last: Option<(TraceId, Attendance)>,
    /// Whether the last trace let go of holds that a worker may have carried to an absent host.
    carried: bool,
    departed: Departed,
}

/// What follows from one trace's reports.
#[derive(Debug, Default)]
pub struct Findings {
    pub horizon: TraceId,
    pub sweeps: BTreeMap<NodeId, Sweep>,
    pub unheard: Vec<Holder>,
}

/// Everything reported of one session.
#[derive(Default)]
struct Session<'a> {
    /// Its latest connection that any host has logged.
    enrolled: Option<&'a Holder>,
    attached: Vec<&'a Attached>,
    dead: bool,
}

impl Census {
    pub fn new(retention: Retention) -> Self {
        Self {
            silent: BTreeMap::new(),
            last: None,
            carried: false,
            departed: Departed::new(retention),
        }
    }

    pub fn take(
        &mut self,
        trace: TraceId,
        present: &Attendance,
        reports: &BTreeMap<NodeId, Report>,
    ) -> Findings {
        let sessions = gather(reports);
        let last = self.last.replace((trace, present.clone()));
        let was_absent = |host| last.as_ref().is_some_and(|(_, it)| it.absent_hosts.contains(host));
        // A failover that merely crossed the muster is no reason to write a host's data out.
        let sleep = present.absent_hosts.iter().all(was_absent);
        let is_steady = last.is_some_and(|(id, it)| id.0 + 1 == trace.0 && it == *present);
        let stirred = !is_steady || self.carried || reports.values().any(|report| report.contact);
        let horizon = self.move_horizon(trace, stirred, silent_parties(present, &sessions));

        let unheard = sessions.values().filter(|it| !it.has_ended()).filter_map(Session::unheard);
        let unheard: Vec<_> = unheard.cloned().collect();
        let all_hosts = present.absent_hosts.is_empty();
        let departed = self.departed.count(reports, all_hosts);
        let sweep = |(&node, report): (&NodeId, &Report)| {
            let session = |holder: &Holder| &sessions[&holder.session];
            let ended = report.enrolled.iter().filter(|holder| session(holder).has_ended());
            let spent =
                report.attached.iter().filter(|it| session(&it.holder).has_spent(it, all_hosts));
            let nearby = unheard.iter().filter(|it| it.process.machine == present.nodes[&node].1);
            let sweep = Sweep {
                sleep,
                retire: ended.map(|holder| holder.session).collect(),
                forget: spent.map(|it| (it.holder.session, it.holder.connection)).collect(),
                departed: report
                    .remembered
                    .iter()
                    .copied()
                    .filter(|it| departed.contains(it))
                    .collect(),
                suspects: nearby.cloned().collect(),
                ..Sweep::default()
            };
            (node, sweep)
        };
        let sweeps: BTreeMap<_, _> = reports.iter().map(sweep).collect();
        self.carried = !all_hosts && sweeps.values().any(|sweep| !sweep.forget.is_empty());
        Findings { horizon, sweeps, unheard }
    }

    fn move_horizon(
        &mut self,
        trace: TraceId,
        stirred: bool,
        silent: Vec<(Party, bool)>,
    ) -> TraceId {
        let stirred = stirred && Rule::ContactMovesHorizon.kept();
        let carry_on = |(party, sealed)| {
            let unchanged = self.silent.get(&party).filter(|known| known.sealed || !stirred);
            (party, Silence { horizon: unchanged.map_or(trace, |known| known.horizon), sealed })
        };
        self.silent = silent.into_iter().map(carry_on).collect();
        self.silent.values().map(|silence| silence.horizon).max().unwrap_or_default()
    }
}

fn gather(reports: &BTreeMap<NodeId, Report>) -> BTreeMap<SessionId, Session<'_>> {
    let mut sessions = BTreeMap::<SessionId, Session>::new();
    for report in reports.values() {
        for holder in &report.enrolled {
            let enrolled = &mut sessions.entry(holder.session).or_default().enrolled;
            *enrolled =
                enrolled.filter(|known| known.connection > holder.connection).or(Some(holder));
        }
        for attached in &report.attached {
            sessions.entry(attached.holder.session).or_default().attached.push(attached);
        }
    }
    let dead: BTreeSet<_> = reports.values().flat_map(|report| &report.dead).collect();
    let condemned: BTreeSet<_> = reports.values().flat_map(|report| &report.condemned).collect();
    for (id, session) in &mut sessions {
        let is_condemned = |holder: &Holder| condemned.contains(&holder.process.machine);
        session.dead = dead.contains(id) || session.unheard().is_some_and(is_condemned);
    }
    sessions
}

/// Each with whether it is sealed.
fn silent_parties(
    present: &Attendance,
    sessions: &BTreeMap<SessionId, Session>,
) -> Vec<(Party, bool)> {
    let connections = sessions.values().filter_map(|session| {
        let holder = session.enrolled.filter(|holder| !session.is_whole_from(holder.connection))?;
        let is_known = session.attached.iter().any(|it| it.holder.connection == holder.connection);
        let sealed = present.nodes.contains_key(&holder.node) && !is_known;
        Some((Party::Connection(holder.session, holder.connection), sealed))
    });
    let hosts = present.absent_hosts.iter().map(|&host| (Party::Host(host), false));
    (connections.filter(|_| Rule::SilentKeepsHorizon.kept()))
        .chain(hosts.filter(|_| Rule::AbsentKeepsHorizon.kept()))
        .collect()
}

impl Session<'_> {
    /// Whether a gateway has had its holds throughout, on this connection or a later one.
    fn is_whole_from(&self, connection: u32) -> bool {
        self.attached.iter().any(|it| it.whole && it.holder.connection >= connection)
    }

    fn has_ended(&self) -> bool {
        self.dead || self.attached.iter().any(|it| it.presence == Presence::SaidGoodbye)
    }

    /// Who it is, unless it is being heard.
    fn unheard(&self) -> Option<&Holder> {
        let holders = self.attached.iter().map(|it| &it.holder).chain(self.enrolled);
        let latest = holders.max_by_key(|holder| holder.connection)?;
        let is_heard = |it: &&Attached| it.holder == *latest && it.presence == Presence::Heard;
        (!self.attached.iter().any(is_heard)).then_some(latest)
    }

    /// Whether a gateway may let go of one of its connections. A goodbye is kept until no host has
    /// the session enrolled, since nothing else could show that it has ended.
    fn has_spent(&self, attached: &Attached, all_hosts: bool) -> bool {
        let is_unenrolled = self.enrolled.is_none() && all_hosts;
        match attached.presence {
            Presence::SaidGoodbye => is_unenrolled,
            Presence::Closed if is_unenrolled => true,
            _ => {
                self.has_ended() || self.is_whole_from(attached.holder.connection.saturating_add(1))
            }
        }
    }
}
