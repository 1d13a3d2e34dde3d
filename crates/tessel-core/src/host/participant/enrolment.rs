//! The connections that may have obtained references at a host, for [garbage
//! collection](crate::reclaim).
//!
//! - A connection is enrolled *directly*, or the host lists its *sponsors*. The host keeps nothing for a
//!   sponsored connection unless a collection finds it silent.
//! - A *registration* is a timestamp that the leader gives to a connection as it enrols, and that a
//!   commit must carry to store a reference. The leader accepts a registration only if it issued it
//!   under the current direct enrolment, and every collection that has been validated since then
//!   heard from the connection's gateway.
//! - A *firm* registration stays valid even if a collection did not hear from the gateway. That
//!   collection instead keeps everything that the commit could store. A commit takes a firm
//!   registration after it has been refused twice, so it gets through however slow it is.
//! - The horizon of a session that may be silent is logged, so that a later leader need not raise it
//!   to the start of its own term. The session's next acceptance withdraws that record, and is not
//!   answered until the withdrawal is durable.
//! - A body may send another process a handle on a variable that it has yet to commit. The host logs
//!   the adoption of such an *unborn* variable, and dates the variable's birth back to it.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tessel_wire::host::Proposal;
use tessel_wire::log::{EarlyAdoption, Mutation};
use tessel_wire::reclaim::{Enrolled, Enrolment, Holder, Missing, Residence, Sponsors};
use tessel_wire::{Answer, RequestId, SessionId, Timestamp, VarId};

use super::Participant;
use crate::host::Step;
use crate::rules::Rule;
use crate::state::HOLDERS_AT_ONCE;

/// How many firm registrations a connection can have. Beyond that, its oldest can be revoked as an
/// ordinary registration can.
const MAX_FIRM: usize = 256;
/// How many ranges of unborn variables a host keeps apart. Most of those that stay were made by
/// attempts that never committed, or have been deleted already.
const MAX_UNBORN: usize = 1 << 18;

/// What this leader knows of the enrolments, besides what is logged.
#[derive(Clone, Debug, Default)]
pub struct Enrolments {
    direct: FxHashMap<SessionId, Direct>,
    /// Each session's firm registrations in order, and how many snapshots had been taken at the last.
    firm: BTreeMap<SessionId, (VecDeque<Timestamp>, u64)>,
    /// How many snapshots had been taken when a session of these sponsors last enrolled.
    sponsors: BTreeMap<Sponsors, u64>,
    /// The horizons of the sponsored sessions that are silent. Any other sponsored session may have
    /// obtained any reference.
    silent: BTreeMap<SessionId, Timestamp>,
}

#[derive(Clone, Copy, Debug)]
struct Direct {
    /// How many snapshots had been taken when the connection enrolled. The collections that took
    /// those snapshots do not know of the connection.
    snapshots_before: u64,
    /// A registration from before this timestamp has been revoked, or is of an earlier enrolment.
    since: Timestamp,
    /// The connection has obtained no reference here to a variable that was born later than this.
    horizon: Timestamp,
}

impl Participant {
    /// Enrols a connection. If it is now enrolled directly, the answer has the clock to register
    /// with.
    pub fn enrol(&mut self, enrolment: &Enrolment, step: &mut Step) -> Answer {
        let &Enrolment { ref holder, ref adopted, sponsors, is_firm } = enrolment;
        let is_direct = enrolment.is_direct_at(self.host);
        match sponsors {
            Some(sponsors) if !is_direct => self.list_sponsors(sponsors, step),
            _ => self.enrol_directly(holder, sponsors, step),
        }
        if Rule::BarrierRecordsAdoptions.kept() {
            self.barrier.record(adopted.iter().copied());
        }
        let clock = self.clock.show(step);
        self.note_contact(holder.session, step);
        adopted.iter().for_each(|&var| self.note_if_unborn(var, step));
        // An old connection's enrolment may arrive after a later one's. It then has no effect.
        let stands =
            is_direct && step.state().holders()[&holder.session].connection == holder.connection;
        let clock = match (stands, is_firm) {
            (false, _) => Timestamp::NEVER,
            (true, false) => clock,
            (true, true) => self.register_firmly(holder.session, step),
        };
        Answer::Holds { clock, term: self.term }
    }

    /// Logs the adoption of `var` if it does not exist, so that it will be born within the horizon of
    /// the connection that has adopted it.
    fn note_if_unborn(&self, var: VarId, step: &mut Step) {
        let state = step.state();
        let is_absent = !var.is_inborn() && state.heap().residence(var) == Residence::Gone;
        if is_absent && state.unborn().covering(var).is_none() {
            let adoption = EarlyAdoption { last: var, at: self.clock.last() };
            step.speculative.mutation(Mutation::Unborn(var, Some(adoption)));
            for mutation in step.state().unborn().join_beyond(MAX_UNBORN).into_iter().flatten() {
                step.speculative.mutation(mutation);
            }
        }
    }

    /// The birth to log for a variable that is created by a commit which was born at `born`.
    pub(super) fn date_birth(var: VarId, born: Timestamp, step: &mut Step) -> Timestamp {
        let Some((first, adoption)) = step.state().unborn().covering(var) else { return born };
        if first == adoption.last {
            step.speculative.mutation(Mutation::Unborn(var, None));
        }
        if Rule::EarlyAdoptionsDateBirths.kept() { born.min(adoption.at) } else { born }
    }

    /// Returns a timestamp that no other registration has, and that the session's horizon has reached.
    fn register_firmly(&mut self, session: SessionId, step: &mut Step) -> Timestamp {
        // An ordinary registration is a reading of the clock. The second step moves the clock past
        // this one, so that no ordinary registration can be mistaken for it.
        let [registration, _] = [(); 2].map(|()| self.next_registration(step));
        self.note_contact(session, step);
        let (all, snapshots_before) = self.enrolments.firm.entry(session).or_default();
        all.drain(..all.len().saturating_sub(MAX_FIRM - 1));
        all.push_back(registration);
        *snapshots_before = self.barrier.taken();
        registration
    }

    fn enrol_directly(&mut self, holder: &Holder, sponsors: Option<Sponsors>, step: &mut Step) {
        let (session, known) = (holder.session, step.state().holders().get(&holder.session));
        if known.is_none_or(|known| known.connection < holder.connection) {
            let is_new = known.is_none();
            self.enrolments.firm.remove(&session);
            step.speculative.mutation(Mutation::Holder(session, Some(holder.clone())));
            let (snapshots_before, since) = (self.barrier.taken(), self.next_registration(step));
            if is_new {
                step.speculative.mutation(Mutation::EnrolledAt(session, Some(since)));
            }
            self.enrolments
                .direct
                .insert(session, Direct { snapshots_before, since, horizon: since });
        }
        if sponsors.is_some() && !step.state().sponsored().contains_key(&session) {
            step.speculative.mutation(Mutation::Sponsored(session, sponsors));
        }
    }

    fn list_sponsors(&mut self, sponsors: Sponsors, step: &mut Step) {
        self.enrolments.sponsors.insert(sponsors, self.barrier.taken());
        if !step.state().sponsors().contains(&sponsors) && Rule::SponsorsAreListed.kept() {
            step.speculative.mutation(Mutation::Sponsors(sponsors, true));
        }
    }

    /// Makes sure that any session which enrols from now on does so after `born`.
    pub fn enrol_after(&mut self, born: Timestamp, step: &mut Step) {
        self.clock.raise(born, step);
    }

    /// Ends the enrolments of sessions that have ended.
    pub fn retire(&mut self, sessions: &[SessionId], step: &mut Step) {
        super::purge::drop_pins_of(sessions, step);
        for &session in sessions {
            self.enrolments.direct.remove(&session);
            self.enrolments.firm.remove(&session);
            withdraw_horizon(session, step);
            if step.state().holders().contains_key(&session) {
                step.speculative.mutation(Mutation::Holder(session, None));
                step.speculative.mutation(Mutation::EnrolledAt(session, None));
            }
            if step.state().sponsored().contains_key(&session) {
                step.speculative.mutation(Mutation::Sponsored(session, None));
            }
        }
    }

    /// A page of the enrolments, and where the next one starts. They may change between pages. But a
    /// session that was enrolled before the first page is on one of them, unless it has ended.
    pub fn enrolled(&self, first: SessionId, step: &Step) -> (Enrolled, Option<SessionId>) {
        let (holders, next) = step.state().holders_from(first);
        let holders = holders.into_iter().map(|it| (it.clone(), self.direct(it.session).horizon));
        let mut page = Enrolled { holders: holders.collect(), ..Enrolled::default() };
        if first == SessionId(0) {
            page.sponsors.extend(step.state().sponsors());
            page.horizons.extend(self.enrolments.silent.iter().map(|(&it, &at)| (it, at)));
        }
        (page, next)
    }

    /// Acts on what the collection with this snapshot has learnt from gateways and sponsors. Returns
    /// the horizon of the firm registrations that it does not know of.
    pub fn note_missing(
        &mut self,
        snapshot: RequestId,
        missing: &Missing,
        step: &mut Step,
    ) -> Timestamp {
        let opened = self.barrier.taken_at(snapshot);
        let unknown = self.revoke_unreported(opened, &missing.silent, step);
        let Enrolments { direct, sponsors, silent, .. } = &mut self.enrolments;
        if let Some(sessions) = &missing.silent_sponsored {
            let horizon = |session| {
                let known = silent.get(session).or(step.state().horizons().get(session));
                known.copied().unwrap_or(self.clock.last())
            };
            let new = sessions.iter().map(|session| (*session, horizon(session))).collect();
            for session in std::mem::replace(silent, new).into_keys() {
                if !silent.contains_key(&session) && !direct.contains_key(&session) {
                    withdraw_horizon(session, step);
                }
            }
        }
        for vacant in &missing.vacant {
            if sponsors.get(vacant).is_none_or(|&at| at < opened) || !Rule::SponsorsInUseStay.kept()
            {
                sponsors.remove(vacant);
                step.speculative.mutation(Mutation::Sponsors(*vacant, false));
            }
        }
        let sponsored = missing.silent_sponsored.iter().flatten();
        self.log_horizons(missing.silent.iter().chain(sponsored).copied(), step);
        unknown
    }

    /// Logs the horizons of these sessions, which may be silent. It is safe for any session. It looks
    /// at one page of them, since leaving one out only keeps more garbage.
    pub fn log_horizons(&self, sessions: impl IntoIterator<Item = SessionId>, step: &mut Step) {
        let Enrolments { direct, silent, .. } = &self.enrolments;
        let record = |session| {
            let horizon =
                direct.get(&session).map(|it| it.horizon).or(silent.get(&session).copied());
            Some(Mutation::Horizon(session, Some(horizon?)))
        };
        let page = sessions.into_iter().take(HOLDERS_AT_ONCE);
        let unlogged = page.filter(|it| !step.state().horizons().contains_key(it));
        for mutation in Vec::from_iter(unlogged.filter_map(record)) {
            step.speculative.mutation(mutation);
        }
    }

    /// Raises and withdraws every logged horizon, because the log may have lost their withdrawals.
    pub fn void_horizons(&mut self, step: &mut Step) {
        let logged = step.state().horizons().clone();
        logged.keys().for_each(|&session| self.note_contact(session, step));
    }

    /// Revokes the registrations of the connections whose commits in flight a collection cannot know
    /// of: those that enrolled after its snapshot, and those of the `silent` sessions. Returns their
    /// latest firm registration since the snapshot. The horizons in the snapshot cover earlier ones.
    fn revoke_unreported(
        &mut self,
        opened: u64,
        silent: &[SessionId],
        step: &mut Step,
    ) -> Timestamp {
        let (since, mut latest) = (self.next_registration(step), Timestamp::NEVER);
        for (session, direct) in &mut self.enrolments.direct {
            if direct.snapshots_before >= opened && Rule::LateEnrolmentsAreRevoked.kept()
                || silent.binary_search(session).is_ok() && Rule::SilentAreRevoked.kept()
            {
                direct.since = since;
                let firm = self.enrolments.firm.get(session).filter(|it| it.1 >= opened);
                latest = firm.and_then(|it| it.0.back()).map_or(latest, |&at| latest.max(at));
            }
        }
        latest
    }

    /// Moves the clock past every registration that has been issued, and returns it.
    fn next_registration(&mut self, step: &mut Step) -> Timestamp {
        let since = self.clock.next(Timestamp::NEVER, step.now);
        self.clock.raise(since, step);
        since
    }

    /// Whether the proposal has no registration, or one that is still valid.
    pub(super) fn is_registered(&self, Proposal { id, part, .. }: &Proposal, step: &Step) -> bool {
        part.registration.as_ref().is_none_or(|registration| {
            let at = registration.enrolled_at;
            let is_firm =
                || self.enrolments.firm.get(&id.session).is_some_and(|it| it.0.contains(&at));
            step.state().holders().contains_key(&id.session)
                && (self.direct(id.session).since <= at || is_firm())
                || !(Rule::LateRefsAreRefused.kept() && Rule::EnrolFirst.kept())
        })
    }

    /// Moves a session's horizon up to the clock, since it may be getting references.
    pub(super) fn note_contact(&mut self, session: SessionId, step: &mut Step) {
        if Rule::ContactWithdrawsHorizon.kept() {
            withdraw_horizon(session, step);
        }
        if Rule::ContactMovesHorizon.kept() {
            let Enrolments { direct, silent, .. } = &mut self.enrolments;
            let horizons =
                [direct.get_mut(&session).map(|it| &mut it.horizon), silent.get_mut(&session)];
            horizons.into_iter().flatten().for_each(|horizon| *horizon = self.clock.last());
        }
    }

    /// Takes over the enrolments that earlier leaders logged.
    pub(super) fn inherit_enrolments(&mut self, step: &mut Step) {
        let holders = step.state().holders().clone();
        self.enrolments.direct = holders.keys().map(|&it| (it, self.direct(it))).collect();
        for (&session, &horizon) in step.state().horizons() {
            match self.enrolments.direct.get_mut(&session) {
                Some(direct) => direct.horizon = horizon,
                None => _ = self.enrolments.silent.insert(session, horizon),
            }
        }
        // The last leader's node may have been the gateway of any of them.
        self.log_horizons(holders.keys().copied(), step);
    }

    fn direct(&self, session: SessionId) -> Direct {
        let first = self.clock.first();
        let inherited = Direct { snapshots_before: 0, since: first, horizon: first };
        self.enrolments.direct.get(&session).copied().unwrap_or(inherited)
    }
}

fn withdraw_horizon(session: SessionId, step: &mut Step) {
    if step.state().horizons().contains_key(&session) {
        step.speculative.mutation(Mutation::Horizon(session, None));
    }
}
