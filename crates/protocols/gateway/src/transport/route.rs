//! What a gateway believes about who leads one host, and how it searches for that leader.
//!
//! The gateway believes that a node leads only when that node says so itself. A follower would
//! often name a leader that has just died, and a commit that was sent there could never be sent
//! again.
//!
//! Only a host's own replicas decide whether its leader is alive. A gateway that has lost the
//! leader, or suspects it, probes the replicas. A replica that does not lead keeps the probe, and
//! answers it again if it is elected. So a new leader announces itself to the gateways that are
//! waiting for it, and a probe is repeated only in case it was lost. In a large cluster it announces itself
//! to every gateway, by gossip, so a gateway that has no urgent need of a late leader just waits.
//!
//! **A watch is a lease.** A parked call sends nothing, and a standing claim is answered only once it has an item. So
//! while a wakeup depends on a host, its leader must answer this gateway in every [`timing::WATCH_LEASE`], and is
//! probed if it has not. A leader that is silent then, or is known to have gone, is searched for at once.
//! An answer shows that the leader had its majority an election timeout ago: a request keeps it from resting, so
//! it resigns once its followers are silent, and it then tells its subscribers. No safety rule rests on the lease.
//!
//! A search's probes draw on the retry budget, which a node that was cut off has spent. So if a leader was lost
//! with its link, and its node is heard from again, it gets one probe for free.

use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{Haste, Time};
use tessel_wire::{NodeId, Term};

use super::Purpose;
use crate::{rules, timing};

#[derive(Clone, Debug, Default)]
pub struct Route {
    pub leader: Option<NodeId>,
    pub term: Term,
    /// How many unanswered requests a caller is waiting for, and how many only need an
    /// acknowledgement.
    awaited: u32,
    unacknowledged: u32,
    /// How many of the first kind are urgent, and until when the checks are urgent even if none is.
    urgent: u32,
    hurried_until: Time,
    /// The time from which the leader has owed an answer.
    owed_from: Option<Time>,
    /// The search for a leader goes on until this time, even if no request is outstanding.
    wanted_until: Time,
    /// When the leader was sent a probe that it has yet to answer.
    sounded_at: Option<Time>,
    /// Whether calls are parked on the host.
    has_parks: bool,
    /// When the leader last answered, or the lease began.
    renewed_at: Time,
    search: Option<Search>,
    /// The leader that was lost with its link, and when that last broke, unless it has been probed since.
    cut_off: Option<(NodeId, Option<Time>)>,
}

#[derive(Clone, Copy, Debug)]
struct Search {
    since: Time,
    probe_at: Time,
    probed_at: Option<Time>,
}

impl Route {
    pub fn new(home: Option<NodeId>) -> Self {
        Self { leader: home, ..Self::default() }
    }

    /// A bare acknowledgement is owed only after `delay`.
    pub fn add_request(&mut self, purpose: Purpose, delay: Duration, now: Time) {
        *self.count(purpose) += 1;
        if purpose.is_urgent() {
            self.hurry(now);
            self.begin_lease(now);
            self.urgent += 1;
        }
        self.owe(if purpose.is_awaited() { now } else { now + delay });
    }

    /// Notes that the leader owes an answer `from` then on, if it does not sooner.
    fn owe(&mut self, from: Time) {
        self.owed_from = Some(self.owed_from.map_or(from, |earlier| earlier.min(from)));
    }

    pub fn set_parked(&mut self, has_parks: bool, now: Time) {
        self.begin_lease(now);
        self.has_parks = has_parks;
    }

    /// Whether a wakeup may depend on the host.
    pub fn is_leased(&self) -> bool {
        (self.has_parks || self.is_needed()) && rules::WatchesAreLeases.kept()
    }

    /// A lease begins with a request, which is checked on as any other is.
    fn begin_lease(&mut self, now: Time) {
        if !self.is_leased() {
            self.renewed_at = now;
        }
    }

    /// When the lease needs a probe. That is on a tick, when the node is awake anyway.
    pub fn renewal_due(&self) -> Time {
        match self.leader {
            _ if !self.is_leased() || self.sounded_at.is_some() => Time::NEVER,
            Some(_) => (self.renewed_at + timing::WATCH_LEASE).floor(timing::HEARTBEAT),
            None => Time(0),
        }
    }

    /// A request has been answered or cancelled. The leader's silence still counts, so callers with
    /// short deadlines notice a dead leader too.
    pub fn remove_request(&mut self, purpose: Purpose) {
        *self.count(purpose) -= 1;
        self.urgent -= u32::from(purpose.is_urgent());
    }

    /// Makes the checks on the leader urgent for a while.
    pub fn hurry(&mut self, now: Time) {
        self.hurried_until = now + timing::URGENCY_MEMORY;
    }

    /// Whether an urgent request is waiting for the host.
    pub fn is_needed(&self) -> bool {
        self.urgent > 0
    }

    /// Patience is only for a leader whose node has been heard from. News of the next may predate this node's start.
    pub fn haste(&self, detector: &Detector, now: Time) -> Haste {
        let is_known = |leader| self.term > Term(0) || detector.has_heard(leader, Time(0));
        match self.is_needed() || self.has_parks || now < self.hurried_until {
            true => Haste::Urgent,
            false if !self.is_sound() || !self.leader.is_some_and(is_known) => Haste::Ordinary,
            false => Haste::OneOfMany,
        }
    }

    /// Keeps the search for the leader going, although no request is outstanding.
    pub fn want(&mut self, now: Time) {
        self.wanted_until = now + timing::MAX_TIMEOUT;
        self.owe(now);
    }

    /// Starts to expect an answer to a probe, so that a silent leader is suspected. Returns whether
    /// to send the probe.
    pub fn sound_out(&mut self, now: Time) -> bool {
        self.hurry(now);
        self.owe(now);
        let is_new = self.sounded_at.is_none();
        self.sounded_at.get_or_insert(now);
        is_new
    }

    /// Whether to believe a node that claims to lead in `term`. After a long search even an earlier
    /// term is believed, since an operator may have brought the host back from an old disk.
    pub fn believes(&self, term: Term, now: Time) -> bool {
        term >= self.term || self.is_lost(now)
    }

    pub fn hear_leader(&mut self, node: NodeId, term: Term, delay: Duration, now: Time) {
        (self.leader, self.term, self.search, self.sounded_at) = (Some(node), term, None, None);
        (self.renewed_at, self.cut_off) = (now, None);
        self.owed_from = match (self.awaited, self.unacknowledged) {
            (1.., _) => Some(now),
            (0, 1..) => Some(now + delay),
            (0, 0) => None,
        };
    }

    /// Notes that `node` has said that it does not lead, as of `term`.
    pub fn hear_denial(&mut self, node: NodeId, term: Term) {
        if self.leader == Some(node) || (term > self.term && self.term != Term(0)) {
            self.leader = None;
        }
    }

    /// Stops believing that `node` leads, since the link to it has broken.
    pub fn lose_link(&mut self, node: NodeId, now: Time) {
        let was_leader = self.leader.take_if(|leader| *leader == node).is_some();
        if was_leader || self.cut_off.is_some_and(|(last, _)| last == node) {
            self.cut_off = Some((node, Some(now)));
        }
    }

    /// The leader that was lost with its link, if that works again. It is returned once for each break.
    pub fn take_returned(&mut self, detector: &Detector) -> Option<NodeId> {
        let (node, broke_at) = self.cut_off.as_mut()?;
        broke_at.take_if(|at| detector.has_heard(*node, *at)).map(|_| *node)
    }

    pub fn end_search(&mut self) {
        self.search = None;
    }

    /// Makes the next check probe the replicas, if a search is under way.
    pub fn probe_again(&mut self, now: Time) {
        if let Some(search) = &mut self.search {
            search.probe_at = search.probe_at.min(now);
        }
    }

    /// Starts or ends the search for the leader. Returns when a probe fell due, if one has.
    pub fn check(&mut self, detector: &mut Detector, now: Time) -> Option<Time> {
        let owed_from = self.owed_from?;
        let is_idle = self.awaited + self.unacknowledged == 0
            && self.wanted_until <= now
            && self.sounded_at.is_none();
        let is_alive = self.leader.is_some_and(|leader| detector.has_heard(leader, owed_from));
        if is_idle && (is_alive || self.is_lost(now)) {
            (self.owed_from, self.search) = (None, None);
            return None;
        }
        let is_trusted = self.leader.is_some_and(|leader| {
            let is_prompt = |sounded_at| now - sounded_at < detector.timeout_for(leader, now);
            self.sounded_at.is_none_or(is_prompt)
                && !detector.suspects(leader, owed_from, self.haste(detector, now), now)
        });
        if is_trusted {
            self.search = None;
            return None;
        }
        let search =
            self.search.get_or_insert(Search { since: now, probe_at: now, probed_at: None });
        (search.probe_at <= now).then_some(search.probe_at)
    }

    /// Notes that the replicas have been probed, and backs off from `least` before the next time.
    pub fn note_probed(&mut self, least: Duration, now: Time) {
        if let Some(search) = &mut self.search {
            search.probe_at = timing::back_off(search.since, least, now);
            search.probed_at = Some(now);
        }
    }

    /// Since when the replicas have owed an answer, if a search is under way.
    pub fn asked_at(&self) -> Option<Time> {
        self.search.map(|search| search.probed_at.unwrap_or(search.since))
    }

    /// The earliest time at which the lease or [`Self::check`] may have something to do.
    pub fn next_check(&self) -> Time {
        match (self.owed_from, self.is_sound()) {
            (None, _) => self.renewal_due(),
            (Some(owed_from), true) => self.renewal_due().min(owed_from + timing::MIN_TIMEOUT),
            (Some(_), false) => Time(0),
        }
    }

    pub fn is_sound(&self) -> bool {
        self.leader.is_some() && self.search.is_none()
    }

    pub fn is_searching(&self) -> bool {
        self.search.is_some()
    }

    pub fn is_lost(&self, now: Time) -> bool {
        self.searched_for(now) > timing::LOST_AFTER
    }

    pub fn is_unreachable(&self, now: Time) -> bool {
        self.searched_for(now) > timing::UNREACHABLE_AFTER
    }

    pub fn searched_for(&self, now: Time) -> Duration {
        self.search.map_or(Duration::ZERO, |search| now - search.since)
    }

    fn count(&mut self, purpose: Purpose) -> &mut u32 {
        if purpose.is_awaited() { &mut self.awaited } else { &mut self.unacknowledged }
    }
}
