//! A host's answers to collections, including its own collector's.
//!
//! - All that one collection reads of the host comes from one snapshot, and from the moment of that
//!   snapshot the host records every variable that a transaction uses. That record is the
//!   *barrier*.
//! - A validation is answered only once a mutation logged with it is durable. That proves that the
//!   snapshot is committed, and that no other leader has accepted anything that the barrier missed.
//! - No snapshot is taken during a recount, when the counts of references may be too low.
//! - Each request is a bounded amount of work, since commits wait meanwhile.

use std::collections::{BTreeMap, VecDeque};

use imbl::OrdMap;
use tessel_base::Time;
use tessel_host::{Leader, Step, wake_dormant};
use tessel_state::{Heap, Position, State, VarSet};
use tessel_wire::log::{Mutation, Suspicion};
use tessel_wire::reclaim::{
    CollectionId, Counts, Description, Examined, Holder, Missing, Questions, Reply, Request,
    Residence, Sponsored, Sponsors, Status, Sweep, Validated,
};
use tessel_wire::{
    ClusterMap, Content, HostId, Key, NodeId, RequestId, SessionId, Timestamp, VarId, frame,
};

use super::blocked::TimerSnapshot;
use super::collector::{Collector, Unheard};
use super::{Outbox, Site, goodbyes, outcomes, results, sentences};
use crate::rules;

/// A reply takes no more descriptions once it has this many references.
const MAX_REFS: usize = 4096;
/// The most steps of a scan that one description takes. A page with no references is a step.
const MAX_STEPS: usize = 16;

/// Where a reply is to go.
#[derive(Clone, Copy)]
pub struct Caller {
    pub via: NodeId,
    pub origin: NodeId,
    pub id: RequestId,
}

#[derive(Default)]
pub struct Server {
    /// At most one for each host's collector.
    snapshots: BTreeMap<HostId, Snapshot>,
    /// The same, for the collections that have been validated and so may doom variables.
    validated: BTreeMap<HostId, Validation>,
    /// The replies that wait for the log, in its order.
    replies: Vec<(Position, Caller, Reply)>,
    /// The requests for a snapshot that wait for a recount to end.
    postponed: Vec<(Caller, Request)>,
    /// The enrolments whose adoptions of unborn variables are being logged, a slice in each poll.
    adopting: VecDeque<(Caller, Request)>,
}

struct Validation {
    snapshot: RequestId,
    collection: CollectionId,
    expires: Time,
}

struct Snapshot {
    id: RequestId,
    collection: CollectionId,
    heap: Heap,
    /// The variables that were born before this count as restored.
    override_mark: Timestamp,
    exports: OrdMap<VarId, u64>,
    unheard_results: BTreeMap<VarId, u64>,
    timers: TimerSnapshot,
    /// The horizon of the firm registrations that the collection does not know of, so far.
    horizon: Timestamp,
    expires: Time,
}

impl Server {
    /// `collector` is the host's own.
    pub fn handle(
        &mut self,
        collector: &Collector,
        caller: Caller,
        request: Request,
        site: &mut Site,
        out: &mut Outbox,
    ) {
        let (host, expires) = (collector.host, site.now + site.pace().expiry());
        let sponsored = match &request {
            Request::Sponsored(sponsors, hosts, first) => {
                account_for((*sponsors, *first), host, hosts, out.me, site)
            }
            _ => None,
        };
        let map = site.gateway.map().clone();
        let Some((leader, step)) = &mut site.leader(host) else { return out.reply(caller, None) };
        let reply = match request {
            Request::Examine(collection, _) if self.must_postpone(collection, step) => {
                return self.postponed.push((caller, request));
            }
            Request::Examine(collection, questions) => {
                let snapshot =
                    self.snapshot(collection, caller.id, &collector.unheard, leader, step, out);
                snapshot.expires = expires;
                let enrolled =
                    questions.enrolled_from.map(|it| leader.participant().enrolled(it, step));
                let examined = Examined { enrolled, ..snapshot.answer(&questions) };
                if examined.snapshot == caller.id {
                    site.replicas.entry(host).and_modify(|hosted| hosted.protect_images());
                }
                return out.reply(caller, Some(Reply::Examined(examined)));
            }
            Request::Report(collection, missing) => {
                // A deposed leader may have a snapshot too, and its revocations would not count.
                if rules::ReportsProveLead.kept() {
                    leader.participant().log_time(step);
                }
                self.note_missing(collection, &missing, leader, step).map(|()| Reply::Done)
            }
            Request::Validate(collection, missing) => {
                let reply = self.validate(host, collection, &missing, leader, step, out);
                if let Some(Reply::Validated(Validated { snapshot, .. })) = reply {
                    leader.participant().allow_dooms(snapshot);
                    let last = self
                        .validated
                        .insert(collection.0, Validation { snapshot, collection, expires });
                    last.inspect(|last| leader.participant().forbid_dooms(last.snapshot));
                }
                match reply {
                    reply if !rules::ValidationProvesLead.kept() => {
                        return out.reply(caller, reply);
                    }
                    reply => reply,
                }
            }
            Request::Doom(collection, snapshot, vars) => {
                self.validation(collection).and_then(|validation| {
                    validation.expires = expires;
                    leader.participant().doom(collection, snapshot, vars, step).map(Reply::Revived)
                })
            }
            Request::Reprieve(collection, vars) => {
                leader.participant().reprieve(collection, vars, step);
                Some(Reply::Done)
            }
            Request::Sentence(collection, ..) if collector.running() != Some(collection) => None,
            Request::Sentence(collection, hosts, clock) => {
                for host in hosts {
                    step.speculative.mutation(Mutation::Sentence(collection, host, Some(clock)));
                }
                Some(Reply::Done)
            }
            Request::Fate(collection, of) => {
                leader.participant().log_time(step);
                let fate = sentences::fate(collection, of, step.speculative.state().dooms());
                Some(Reply::Fate((collector.running() != Some(collection)).then_some(fate)))
            }
            Request::HasDooms(collection) => {
                leader.participant().log_time(step);
                let doomed = step.speculative.state().dooms().doomed();
                Some(Reply::HasDooms(doomed.contains_key(&collection)))
            }
            Request::Sweep(sweep) => {
                carry_out(sweep, leader, step);
                Some(Reply::Done)
            }
            Request::Enrol(ref all) if !leader.participant().log_unborn_slice(all, step) => {
                return self.adopting.push_back((caller, request));
            }
            Request::Enrol(all) => {
                for enrolment in all {
                    if !step.speculative.state().goodbyes().contains(&enrolment.holder.session) {
                        leader.participant().enrol(&enrolment, step);
                    }
                }
                if tessel_base::rules::AdoptionProvesLead.kept() {
                    leader.participant().log_time(step);
                }
                Some(Reply::Done)
            }
            Request::Sessions(sessions, born) => {
                leader.participant().enrol_after(born.min(Timestamp::LIMIT), step);
                let (asked, state) = (sessions.len(), step.speculative.state());
                let (needed, epoch) = (outcomes::needed(sessions, state), epoch(host, state));
                // Only the answer that a session is not needed has to come from the true leader.
                if needed.len() < asked {
                    leader.participant().log_time(step);
                }
                Some(Reply::Sessions(needed, epoch))
            }
            Request::Sponsored(..) => {
                if rules::SponsorProvesLead.kept() {
                    leader.participant().log_time(step);
                }
                sponsored.map(Reply::Sponsored)
            }
            Request::Goodbyes(sessions) => {
                goodbyes::keep_of_movers(&sessions, &map, step.speculative);
                leader.participant().retire(&sessions, step);
                // A deposed leader may not know of an enrolment, and would then have nothing to log.
                leader.participant().log_time(step);
                Some(Reply::Done)
            }
            Request::KeepGoodbyes(sessions) => {
                goodbyes::keep(sessions, step.speculative);
                Some(Reply::Done)
            }
            Request::VoidHorizons => {
                leader.follow_own_override(caller.id.0, step);
                leader.participant().log_time(step);
                Some(Reply::Done)
            }
            Request::Roots(..)
            | Request::NodesOn(_)
            | Request::Deposit(..)
            | Request::Reenrolled(_) => None,
        };
        match reply {
            Some(reply) => self.replies.push((step.speculative.head(), caller, reply)),
            None => out.reply(caller, None),
        }
    }

    pub fn poll(&mut self, collector: &Collector, site: &mut Site, out: &mut Outbox) {
        for (caller, request) in
            std::mem::take(&mut self.postponed).into_iter().chain(self.adopting.pop_front())
        {
            self.handle(collector, caller, request, site, out);
        }
        let now = site.now;
        if self.replies.is_empty() && now < self.next_timer() {
            return;
        }
        let pace = site.pace();
        let Some((leader, step)) = site.leader(collector.host) else {
            self.snapshots.values_mut().for_each(|it| it.expires = now + pace.retry());
            self.validated.values_mut().for_each(|it| it.expires = now + pace.retry());
            return self.refuse_all(out);
        };
        // `Done` also waits until dormant variables have been read back, so that a collection
        // cannot ask for them faster than the disk reads them.
        let is_ready = |(position, _, reply): &mut (Position, Caller, Reply)| {
            *position <= step.speculative.durable()
                && !(*reply == Reply::Done && step.speculative.awaits_fetch())
        };
        for (_, caller, reply) in self.replies.extract_if(.., is_ready) {
            out.reply(caller, Some(reply));
        }
        for (_, snapshot) in self.snapshots.extract_if(.., |_, it| it.expires <= now) {
            snapshot.end(leader, out);
        }
        for (_, validation) in self.validated.extract_if(.., |_, it| it.expires <= now) {
            leader.participant().forbid_dooms(validation.snapshot);
        }
    }

    pub fn next_timer(&self) -> Time {
        let adopting = if self.adopting.is_empty() { Time::NEVER } else { Time(0) };
        let validations = self.validated.values().map(|validation| validation.expires);
        self.snapshots
            .values()
            .map(|snapshot| snapshot.expires)
            .chain(validations)
            .fold(adopting, Time::min)
    }

    pub fn refuse_all(&mut self, out: &mut Outbox) {
        self.replies.drain(..).for_each(|(_, caller, _)| out.reply(caller, None));
        let waiting = self.postponed.drain(..).chain(self.adopting.drain(..));
        waiting.for_each(|(caller, _)| out.reply(caller, None));
    }

    fn validation(&mut self, collection: CollectionId) -> Option<&mut Validation> {
        self.validated.get_mut(&collection.0).filter(|it| it.collection == collection)
    }

    fn must_postpone(&self, collection: CollectionId, step: &Step) -> bool {
        step.speculative.state().heap().is_recounting()
            && self.snapshots.get(&collection.0).is_none_or(|it| it.collection != collection)
            && rules::SnapshotsWaitForRecounts.kept()
    }

    /// The collection's snapshot, which is taken now and named `id` if there is none.
    fn snapshot(
        &mut self,
        collection: CollectionId,
        id: RequestId,
        unheard: &Unheard,
        leader: &mut Leader,
        step: &Step,
        out: &mut Outbox,
    ) -> &mut Snapshot {
        if self.snapshots.get(&collection.0).is_some_and(|it| it.collection != collection) {
            self.snapshots.remove(&collection.0).and_then(|stale| stale.end(leader, out));
        }
        self.snapshots.entry(collection.0).or_insert_with(|| {
            leader.participant().open_barrier(id);
            let state = step.speculative.state();
            let (heap, exports) = (state.heap().clone(), state.exports().clone());
            Snapshot {
                id,
                collection,
                heap,
                override_mark: state.version(Key::override_mark(leader.participant().host())),
                exports,
                unheard_results: results::of_sessions(unheard, state),
                timers: TimerSnapshot::new(state.timers().clone(), leader.clocks().readings()),
                horizon: Timestamp::NEVER,
                expires: Time::NEVER,
            }
        })
    }

    /// Acts on some of what a collection has learnt from gateways, if its snapshot still lasts.
    fn note_missing(
        &mut self,
        collection: CollectionId,
        missing: &Missing,
        leader: &mut Leader,
        step: &mut Step,
    ) -> Option<()> {
        leader.participant().retire(&missing.ended, step);
        let snapshot =
            self.snapshots.get_mut(&collection.0).filter(|it| it.collection == collection)?;
        let horizon = leader.participant().note_missing(snapshot.id, missing, step);
        snapshot.horizon = snapshot.horizon.max(horizon);
        Some(())
    }

    fn validate(
        &mut self,
        host: HostId,
        collection: CollectionId,
        missing: &Missing,
        leader: &mut Leader,
        step: &mut Step,
        out: &mut Outbox,
    ) -> Option<Reply> {
        self.note_missing(collection, missing, leader, step)?;
        let snapshot = self.snapshots.remove(&collection.0)?;
        let horizon = leader.participant().revoke_late(snapshot.id, step).max(snapshot.horizon);
        let horizon = horizon.max(leader.participant().horizon_of_images(step.speculative.state()));
        if missing.silent_sponsored.is_some() {
            leader.participant().drop_spare_horizons(snapshot.id, step);
        }
        let (id, used) = (snapshot.id, VarSet::from_iter(snapshot.end(leader, out)?));
        let clock = leader.participant().log_time(step);
        let (used, epoch) = (used.blocks(..).collect(), epoch(host, step.speculative.state()));
        Some(Reply::Validated(Validated { snapshot: id, used, horizon, clock, epoch }))
    }
}

impl Snapshot {
    /// Returns the variables that were used meanwhile.
    fn end(self, leader: &mut Leader, out: &mut Outbox) -> Option<Vec<VarId>> {
        let used = leader.participant().close_barrier(self.id);
        out.dispose(self);
        used
    }

    fn answer(&mut self, questions: &Questions) -> Examined {
        let counts = questions.count.iter().map(|&var| self.counts(var)).collect();
        let mut reply = Examined { snapshot: self.id, counts, ..Examined::default() };
        let asked = questions.describe.iter().copied();
        let (count, higher) = (questions.prefetch.unsigned_abs() as usize, questions.prefetch > 0);
        let heap = self.heap.clone();
        let neighbours = asked.clone().flat_map(|(var, _)| {
            heap.neighbours(var, higher).take(count).map(|neighbour| (neighbour, 0))
        });
        let mut refs = 0;
        for (var, first) in asked.chain(neighbours) {
            let description = self.describe(var, first);
            refs += description.refs.len();
            reply.descriptions.push(description);
            if refs >= MAX_REFS {
                break;
            }
        }
        let was_passed_on = |var: &&VarId| heap.references().referrers(**var).next().is_some();
        for &var in questions.count.iter().filter(was_passed_on) {
            reply.descriptions.push(self.describe(var, 0));
        }
        reply
    }

    fn describe(&mut self, var: VarId, first: u64) -> Description {
        let (residence, mut born) = self.heap.birth(var);
        if born < self.override_mark && rules::OverridesVoidLists.kept() {
            born = Timestamp::NEVER;
        }
        let (mut refs, mut next) = (Vec::new(), Some(first).filter(|_| !var.is_inborn()));
        for _ in 0..MAX_STEPS {
            let Some(from) = next.filter(|_| refs.len() < MAX_REFS) else { break };
            next = self.timers.scan(var, from, &self.heap, &mut refs);
        }
        let (referrers, counts) =
            (self.heap.references().referrers(var).collect(), self.counts(var));
        Description { var, residence, born, referrers, counts, refs, first, next }
    }

    fn counts(&self, var: VarId) -> Counts {
        let mut counts = self.heap.references().counts(var);
        let unheard = self.unheard_results.get(&var).map_or(0, |&it| counts.named.min(it));
        (counts.named, counts.spilled) = (counts.named - unheard, counts.spilled + unheard);
        counts.named += u64::from(var.is_inborn() || self.exports.contains_key(&var));
        self.timers.count(var, &self.heap, &mut counts);
        counts
    }
}

/// What a page of the sessions of `sponsors` hold of the variables of `hosts`, if `host` is led here.
fn account_for(
    (sponsors, first): (Sponsors, SessionId),
    host: HostId,
    hosts: &[HostId],
    node: NodeId,
    site: &mut Site,
) -> Option<Sponsored> {
    let (_, step) = site.leader(host)?;
    let state = step.speculative.state();
    let (holders, next) = state.holders_from(first);
    let is_theirs = |holder: &&Holder| state.sponsored().get(&holder.session) == Some(&sponsors);
    let holders = holders.into_iter().filter(is_theirs).cloned();
    let (local, mut others): (Vec<_>, Vec<_>) = holders.partition(|holder| holder.node == node);
    let sessions = (local.len() + others.len()) as u64;
    let mut roots = site.gateway.roots(&local, hosts, site.now);
    let statuses = roots.statuses.drain(..).chain(std::iter::repeat(Status::Unknown));
    others.extend(
        local.into_iter().zip(statuses).filter(|it| it.1 == Status::Unknown).map(|it| it.0),
    );
    Some(Sponsored { sessions, node, roots, others, next })
}

fn carry_out(sweep: Sweep, leader: &mut Leader, step: &mut Step) {
    // A commit that will certainly abort can still use garbage, which must exist until the commit
    // has aborted.
    let in_doubt = leader.participant().in_doubt();
    match sweep {
        Sweep::Free(vars, clock) => {
            let must_stay = |var, state: &State| !state.dooms().has(var) || in_doubt.contains(&var);
            let vars = spare(vars, must_stay, step);
            leader.free(vars, clock.min(Timestamp::LIMIT), step)
        }
        Sweep::Spill(vars) => {
            let vars = spare(vars, |var, _| in_doubt.contains(&var), step);
            step.speculative.mutation(Mutation::Sleep(vars))
        }
        Sweep::Forget(mut vars) => {
            // These variables have been deleted already, so `Free` only removes them from this
            // host's suspects.
            vars.retain(|&var| step.speculative.state().heap().residence(var) == Residence::Gone);
            step.speculative.mutation(Mutation::Free(vars))
        }
        Sweep::Load(vars) => _ = wake_dormant(vars.into_iter(), step),
    }
}

/// Leaves those of `vars` that `must_stay` to a later collection, and returns the others.
fn spare(
    mut vars: Vec<VarId>,
    mut must_stay: impl FnMut(VarId, &State) -> bool,
    step: &mut Step,
) -> Vec<VarId> {
    let spared =
        Vec::from_iter(vars.extract_if(.., |var| must_stay(*var, step.speculative.state())));
    if !spared.is_empty() {
        step.speculative.mutation(Mutation::Suspects(Suspicion::AddCyclic(spared)));
    }
    vars
}

/// The epoch of the map as the directory stores it, or zero if `host` is not the directory. The
/// copy of the map that a node keeps may be older.
fn epoch(host: HostId, state: &State) -> u64 {
    match state.cell(ClusterMap::KEY).map(|cell| &cell.content) {
        Some(Content::Value(value)) if host == HostId::DIRECTORY => {
            frame::decode::<ClusterMap>(value.bytes()).map_or(0, |map| map.epoch)
        }
        _ => 0,
    }
}
