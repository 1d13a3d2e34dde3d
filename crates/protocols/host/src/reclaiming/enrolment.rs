//! The connections that may have obtained references at a host, for garbage
//! collection.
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

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use tessel_state::HOLDERS_AT_ONCE;
use tessel_wire::host::Proposal;
use tessel_wire::log::{EarlyAdoption, Mutation};
use tessel_wire::reclaim::{Enrolled, Enrolment, Holder, Missing, Residence, Sponsors};
use tessel_wire::{Answer, RequestId, SessionId, Timestamp, VarId};

use crate::Step;
use crate::participant::Participant;
use crate::rules;

/// How many firm registrations a connection can have. Beyond that, its oldest can be revoked as an
/// ordinary registration can.
const MAX_FIRM: usize = 256;
/// How many ranges of unborn variables a host keeps apart. Most of those that stay were made by
/// attempts that never committed, or have been deleted already.
const MAX_UNBORN: usize = 1 << 18;
/// How many adoptions of unborn variables are logged for one request in one turn.
const UNBORN_AT_ONCE: usize = 4096;

/// What this leader knows of the enrolments, besides what is logged.
#[derive(Clone, Debug, Default)]
pub struct Enrolments {
    direct: FxHashMap<SessionId, Direct>,
    /// The sessions that have enrolled under this leader, by their [`Direct::snapshots_before`].
    by_age: BTreeSet<(u64, SessionId)>,
    /// Each session's firm registrations in order, and how many snapshots had been taken at the last.
    firm: BTreeMap<SessionId, (VecDeque<Timestamp>, u64)>,
    /// How many snapshots had been taken when a session of these sponsors last enrolled.
    sponsors: BTreeMap<Sponsors, u64>,
    /// The horizons of the sponsored sessions that are silent, each with the count of snapshots at the
    /// last collection that found it so. Any other sponsored session may have obtained any reference.
    silent: BTreeMap<SessionId, (Timestamp, u64)>,
    /// Where to go on looking for those of them that are no longer silent.
    next_to_review: SessionId,
}

impl Enrolments {
    #[inline]
    pub fn prefetch(&self, session: SessionId) {
        tessel_base::cache::prefetch_any(self.direct.get(&session));
    }

    fn remove_direct(&mut self, session: SessionId) {
        self.firm.remove(&session);
        if let Some(direct) = self.direct.remove(&session) {
            self.by_age.remove(&(direct.snapshots_before, session));
        }
    }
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
        if rules::BarrierRecordsAdoptions.kept() {
            self.barrier.record(adopted.iter().copied());
            self.dooms.adoptions.record(adopted.iter().copied());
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

    /// Logs a slice of these enrolments' adoptions of unborn variables, if they have more than a slice.
    /// Returns whether the rest are few enough to enrol now. An adoption that is logged ahead of its
    /// enrolment only makes its variable look older.
    pub fn log_unborn_slice(&self, enrolments: &[Enrolment], step: &mut Step) -> bool {
        let adopted = enrolments.iter().flat_map(|it| &it.adopted).copied();
        let unlogged = adopted.filter(|&var| is_unborn_and_unlogged(var, step));
        let slice = Vec::from_iter(unlogged.take(UNBORN_AT_ONCE));
        let is_full = slice.len() == UNBORN_AT_ONCE;
        if is_full {
            slice.into_iter().for_each(|var| self.note_if_unborn(var, step));
        }
        !is_full
    }

    /// Logs the adoption of `var` if it does not exist, so that it will be born within the horizon of
    /// the connection that has adopted it.
    fn note_if_unborn(&self, var: VarId, step: &mut Step) {
        if is_unborn_and_unlogged(var, step) {
            let adoption = EarlyAdoption { last: var, at: self.clock.last() };
            step.speculative.mutation(Mutation::Unborn(var, Some(adoption)));
            for mutation in step.state().unborn().join_beyond(MAX_UNBORN).into_iter().flatten() {
                step.speculative.mutation(mutation);
            }
        }
    }

    /// The birth to log for a variable that is created by a commit which was born at `born`.
    pub(crate) fn date_birth(var: VarId, born: Timestamp, step: &mut Step) -> Timestamp {
        let Some((first, adoption)) = step.state().unborn().covering(var) else { return born };
        if first == adoption.last {
            step.speculative.mutation(Mutation::Unborn(var, None));
        }
        if rules::EarlyAdoptionsDateBirths.kept() { born.min(adoption.at) } else { born }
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
            self.enrolments.remove_direct(session);
            step.speculative.mutation(Mutation::Holder(session, Some(holder.clone())));
            let (snapshots_before, since) = (self.barrier.taken(), self.next_registration(step));
            if is_new {
                step.speculative.mutation(Mutation::EnrolledAt(session, Some(since)));
            }
            self.enrolments.by_age.insert((snapshots_before, session));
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
        if !step.state().sponsors().contains(&sponsors) && rules::SponsorsAreListed.kept() {
            step.speculative.mutation(Mutation::Sponsors(sponsors, true));
        }
    }

    /// Makes sure that any session which enrols from now on does so after `born`.
    pub fn enrol_after(&mut self, born: Timestamp, step: &mut Step) {
        self.clock.raise(born, step);
    }

    /// Ends the enrolments of sessions that have ended.
    pub fn retire(&mut self, sessions: &[SessionId], step: &mut Step) {
        for &session in sessions {
            self.enrolments.remove_direct(session);
            withdraw_horizon(session, step);
            if step.state().holders().contains_key(&session) {
                self.pin_sweep.want(step);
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
        let (holders, next_holder) = step.state().holders_from(first);
        let silent = self.enrolments.silent.range(first..).map(|(&session, it)| (session, it.0));
        let next_silent = silent.clone().nth(HOLDERS_AT_ONCE).map(|it| it.0);
        let next = next_holder.into_iter().chain(next_silent).min();
        let is_on_page = |session| next.is_none_or(|next| session < next);
        let holders = holders.into_iter().take_while(|it| is_on_page(it.session));
        let page = Enrolled {
            holders: holders.map(|it| (it.clone(), self.direct(it.session).horizon)).collect(),
            sponsors: match first {
                SessionId(0) => step.state().sponsors().iter().copied().collect(),
                _ => Vec::new(),
            },
            horizons: silent.take_while(|it| is_on_page(it.0)).collect(),
        };
        (page, next)
    }

    /// Acts on some of what the collection with this snapshot has learnt from gateways and sponsors.
    /// Returns the horizon of the silent sessions' firm registrations that it does not know of.
    pub fn note_missing(
        &mut self,
        snapshot: RequestId,
        missing: &Missing,
        step: &mut Step,
    ) -> Timestamp {
        let opened = self.barrier.taken_at(snapshot);
        let revoked = if rules::SilentAreRevoked.kept() { &missing.silent[..] } else { &[] };
        let unknown = self.revoke(opened, revoked, step);
        let Enrolments { sponsors, silent, .. } = &mut self.enrolments;
        for &session in missing.silent_sponsored.iter().flatten() {
            let horizon = step.state().horizons().get(&session).copied();
            let (_, found_by) =
                silent.entry(session).or_insert((horizon.unwrap_or(self.clock.last()), opened));
            *found_by = opened.max(*found_by);
        }
        for vacant in &missing.vacant {
            if sponsors.get(vacant).is_none_or(|&at| at < opened)
                || !rules::SponsorsInUseStay.kept()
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
                direct.get(&session).map(|it| it.horizon).or(silent.get(&session).map(|it| it.0));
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

    /// Drops the horizons of the sponsored sessions that the collection with this snapshot did not find
    /// silent. It looks at the next page of them, since a horizon stays true for as long as it is kept.
    pub fn drop_spare_horizons(&mut self, snapshot: RequestId, step: &mut Step) {
        let opened = self.barrier.taken_at(snapshot);
        let Enrolments { direct, silent, next_to_review, .. } = &mut self.enrolments;
        let mut rest = silent.range(*next_to_review..);
        let page = rest.by_ref().take(HOLDERS_AT_ONCE);
        let spare = Vec::from_iter(page.filter(|(_, it)| it.1 < opened).map(|it| *it.0));
        *next_to_review = rest.next().map_or(SessionId(0), |it| *it.0);
        for session in spare {
            silent.remove(&session);
            if !direct.contains_key(&session) {
                withdraw_horizon(session, step);
            }
        }
    }

    /// As [`Self::revoke`], for the connections that have enrolled since this snapshot.
    pub fn revoke_late(&mut self, snapshot: RequestId, step: &mut Step) -> Timestamp {
        let opened = self.barrier.taken_at(snapshot);
        let late = self.enrolments.by_age.range((opened, SessionId(0))..).map(|it| it.1);
        let late = Vec::from_iter(late.filter(|_| rules::LateEnrolmentsAreRevoked.kept()));
        self.revoke(opened, &late, step)
    }

    /// Revokes the registrations of sessions whose commits in flight a collection cannot know of.
    /// Returns their latest firm registration since its snapshot. The horizons in the snapshot cover
    /// earlier ones.
    fn revoke(&mut self, opened: u64, sessions: &[SessionId], step: &mut Step) -> Timestamp {
        let (since, mut latest) = (self.next_registration(step), Timestamp::NEVER);
        for session in sessions {
            let Some(direct) = self.enrolments.direct.get_mut(session) else { continue };
            direct.since = since;
            let firm = self.enrolments.firm.get(session).filter(|it| it.1 >= opened);
            latest = firm.and_then(|it| it.0.back()).map_or(latest, |&at| latest.max(at));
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
    pub(crate) fn is_registered(&self, Proposal { id, part, .. }: &Proposal, step: &Step) -> bool {
        part.registration.as_ref().is_none_or(|registration| {
            let at = registration.enrolled_at;
            let is_firm =
                || self.enrolments.firm.get(&id.session).is_some_and(|it| it.0.contains(&at));
            step.state().holders().contains_key(&id.session)
                && (self.direct(id.session).since <= at || is_firm())
                || !(rules::LateRefsAreRefused.kept() && tessel_base::rules::EnrolFirst.kept())
        })
    }

    /// Moves a session's horizon up to the clock, since it may be getting references.
    pub(crate) fn note_contact(&mut self, session: SessionId, step: &mut Step) {
        if rules::ContactWithdrawsHorizon.kept() {
            withdraw_horizon(session, step);
        }
        if rules::ContactMovesHorizon.kept() {
            let Enrolments { direct, silent, .. } = &mut self.enrolments;
            let horizons = [
                direct.get_mut(&session).map(|it| &mut it.horizon),
                silent.get_mut(&session).map(|it| &mut it.0),
            ];
            horizons.into_iter().flatten().for_each(|horizon| *horizon = self.clock.last());
        }
    }

    /// Takes over the enrolments that earlier leaders logged.
    pub(crate) fn inherit_enrolments(&mut self, step: &mut Step) {
        let holders = step.state().holders().clone();
        self.enrolments.direct = holders.keys().map(|&it| (it, self.direct(it))).collect();
        for (&session, &horizon) in step.state().horizons() {
            match self.enrolments.direct.get_mut(&session) {
                Some(direct) => direct.horizon = horizon,
                None => _ = self.enrolments.silent.insert(session, (horizon, 0)),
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

fn is_unborn_and_unlogged(var: VarId, step: &Step) -> bool {
    let is_absent = !var.is_inborn() && step.state().heap().residence(var) == Residence::Gone;
    is_absent && step.state().unborn().covering(var).is_none()
}

fn withdraw_horizon(session: SessionId, step: &mut Step) {
    if step.state().horizons().contains_key(&session) {
        step.speculative.mutation(Mutation::Horizon(session, None));
    }
}
