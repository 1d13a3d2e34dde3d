//! A host's collector, which lasts for one term of its leader. In each period it does three things:
//!
//! 1. It asks some gateways about the connections that are enrolled here. It ends the enrolments of
//!    the sessions that have ended, and learns which suspects are held by workers and so need not
//!    be examined. After an override it also calls [the roll of the gateways](super::reenrolling).
//! 2. It runs a [collection](super::collection) on the other suspects, if there are any.
//! 3. It drops the [outcomes](super::outcomes) of sessions that are gone.
//!
//! A host with no suspects therefore does almost nothing, however many variables it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_base::{Time, allowance};
use tessel_host::{Leader, Step};
use tessel_state::{HOLDERS_AT_ONCE, State};
use tessel_wire::log::{Mutation, Suspicion};
use tessel_wire::overrides::Overrides;
use tessel_wire::reclaim::{CollectionId, Holder, Progress, Status};
use tessel_wire::{HostId, NodeId, SessionId, VarId};

use super::collection::Collection;
use super::exchange::{Exchange, Urgency};
use super::graph::Mark;
use super::outcomes::Orphans;
use super::reenrolling::RollCall;
use super::roots::{Absentee, RootSet, Turn};
use super::{Outbox, Pace, Retention, Site, results};
use crate::timing;

/// The most condemned sessions that wait for one period. `tessel gone` repeats its order for any others.
const MAX_CONDEMNED: usize = 1 << 18;
/// The most variables that a collection takes in, unless the last one needed more or was interrupted.
const USUAL_BUDGET: usize = 1 << 18;
const MIN_BUDGET: usize = 1 << 15;
/// How many gateways are asked in each period, besides those that there is a reason to ask.
const ROUTINE_GATEWAYS: usize = 16;
/// A collection that asks more hosts and gateways than this delays the next one, in proportion.
const PARTIES_PER_PERIOD: usize = 128;
/// How many suspects one mutation clears.
const CLEARED_AT_ONCE: usize = 2048;

enum Stage {
    Resting,
    /// These four are step 1. Each with a session is a pass over the enrolled connections, a page at a
    /// time, which goes on from that session.
    ChoosingGateways(SessionId),
    ListingHolders(SessionId),
    AskingGateways,
    NotingHolders(SessionId),
    Collecting(Box<Collection>),
    ReviewingOutcomes,
    AskingEveryHost,
}

/// The enrolled connections that are neither heard nor known to have ended.
pub type Unheard = BTreeMap<SessionId, Holder>;

/// What step 1 has found in this period.
#[derive(Default)]
struct Survey {
    /// The workers that count as ended if they are unheard.
    condemned: BTreeSet<SessionId>,
    /// The gateways of all the enrolled connections, and the gateways to ask.
    gateways: BTreeSet<NodeId>,
    chosen: BTreeSet<NodeId>,
    roots: RootSet,
    unheard: Unheard,
}

pub struct Collector {
    pub host: HostId,
    retention: Retention,
    pub exchange: Exchange,
    stage: Stage,
    /// A period begins with a pass over the exports, a page at a time, which goes on from this one.
    next_export: Option<VarId>,
    survey: Survey,
    /// How many connections step 1 has looked at in this slice.
    looked_at: usize,
    /// When this period began, and when to begin the next.
    began: Time,
    due: Time,
    /// When the current stretch of work began: the start of the latest period that inherited no
    /// unfinished work.
    busy_since: Time,
    /// Whether the collector can go on without waiting for a response. Even so, it does nothing
    /// before `rests_until`.
    has_work: bool,
    rests_until: Time,
    periods: u64,
    budget: usize,
    /// Until this time the collector is behind. It works in large slices, and soon repeats a
    /// collection that lost a host.
    hurried_until: Time,
    /// Where the last collection stopped in some long chain of garbage. The next one starts there.
    frontier: Vec<VarId>,
    /// The gateways whose workers held suspects in the last period, which are asked again.
    /// `last_routine` is where the rotation through the other gateways has got to.
    holding_gateways: BTreeSet<NodeId>,
    last_routine: NodeId,
    /// The orders that wait for the next period.
    condemned: BTreeSet<SessionId>,
    /// For each absentee, when it was first missed, and the period in which it was last missed.
    absentees: BTreeMap<Absentee, (Time, u64)>,
    orphans: Orphans,
    roll_call: RollCall,
    pub unheard: Unheard,
    was_interrupted: bool,
    progress: Option<Progress>,
}

impl Collector {
    pub fn new(host: HostId, retention: Retention, pace: Pace, now: Time) -> Self {
        let (exchange, holding_gateways, condemned, absentees, orphans, unheard) =
            Default::default();
        Self {
            host,
            retention,
            exchange,
            stage: Stage::Resting,
            next_export: None,
            survey: Survey::default(),
            looked_at: 0,
            began: now,
            busy_since: now,
            // Hosts that are elected together do not collect together.
            due: now + pace.0 * (2 + host.0 * 5 % 13) / 16,
            has_work: false,
            rests_until: now,
            periods: 0,
            budget: USUAL_BUDGET,
            hurried_until: Time(0),
            frontier: Vec::new(),
            holding_gateways,
            last_routine: NodeId(host.0),
            condemned,
            absentees,
            orphans,
            roll_call: RollCall::default(),
            unheard,
            was_interrupted: false,
            progress: None,
        }
    }

    /// How the last period went, if one has ended.
    pub fn progress(&self, first: SessionId) -> Option<Progress> {
        let page = self.unheard.range(first..).take(tessel_wire::limits::UNHEARD_LISTED);
        let unheard = page.map(|(_, holder)| holder.clone()).collect();
        Some(Progress { unheard, ..self.progress.clone()? })
    }

    /// Has the next period end those of these sessions that are unheard, since an operator has declared them gone.
    pub fn condemn(&mut self, sessions: &BTreeSet<SessionId>) {
        self.condemned.extend(sessions.iter().take(MAX_CONDEMNED - self.condemned.len()));
    }

    pub fn running(&self) -> Option<CollectionId> {
        if let Stage::Collecting(collection) = &self.stage { Some(collection.id) } else { None }
    }

    pub fn next_timer(&self) -> Time {
        self.next_work().min(self.exchange.next_timer())
    }

    /// Returns whether the period's collection was interrupted, if the period's work has just ended.
    /// `overrides` are those that the node knows.
    pub fn poll(
        &mut self,
        overrides: &Overrides,
        site: &mut Site,
        out: &mut Outbox,
    ) -> Option<bool> {
        let (now, pace) = (site.now, site.pace());
        self.exchange.poll(self.urgency(pace, now), site, out);
        if now < self.next_work() {
            return None;
        }
        let is_due = self.urgency(pace, now) == Urgency::Due;
        self.rests_until = match (site.gateway.has_spare_budget(), is_due) {
            // This ends the turn, so the node serves whatever has arrived before the next slice.
            (true, true) => now + Duration::from_micros(1),
            (true, false) | (false, true) => now + timing::COLLECTOR_REST,
            (false, false) => now + timing::COLLECTOR_LONG_REST,
        };
        if let Stage::Collecting(collection) = &mut self.stage {
            collection.is_hurried |= is_due;
        }
        let Some((leader, mut step)) = site.leader(self.host) else {
            self.rests_until = now + pace.retry();
            return None;
        };
        // Another replica may be further on with the recount. A collection that began now could
        // clear a suspect there which it did not know to be a cycle suspect.
        if matches!(self.stage, Stage::Resting) && step.speculative.state().heap().is_recounting() {
            self.rests_until = now + timing::COLLECTOR_REST;
            return None;
        }
        if matches!(self.stage, Stage::Resting) {
            self.next_export = end_expired_exports(self.next_export, leader, &mut step);
            if self.next_export.is_some() {
                return None;
            }
        }
        (self.has_work, self.looked_at) = (false, 0);
        while self.looked_at < HOLDERS_AT_ONCE && self.advance(overrides, site, out) {}
        self.has_work |= self.looked_at >= HOLDERS_AT_ONCE;
        self.exchange.poll(self.urgency(pace, now), site, out);
        matches!(self.stage, Stage::Resting).then(|| std::mem::take(&mut self.was_interrupted))
    }

    /// Whether the collector still gives way to workers' calls. It does so for only the first half
    /// of a period, because some garbage needs several collections in a row.
    fn urgency(&self, pace: Pace, now: Time) -> Urgency {
        let is_resting = matches!(self.stage, Stage::Resting) && now >= self.hurried_until;
        if is_resting || now - self.busy_since <= pace.0 / 2 {
            Urgency::Early
        } else {
            Urgency::Due
        }
    }

    fn next_work(&self) -> Time {
        match self.stage {
            Stage::Resting => self.due.max(self.rests_until),
            _ if self.has_work || self.exchange.is_ready() => self.rests_until,
            _ => Time::NEVER,
        }
    }

    /// Returns whether to go straight on with the next stage.
    fn advance(&mut self, overrides: &Overrides, site: &mut Site, out: &mut Outbox) -> bool {
        let (now, pace, map) = (site.now, site.pace(), site.gateway.map().clone());
        let (leader, mut step) = site.leader(self.host).expect("the host is led here");
        self.stage = match &mut self.stage {
            Stage::Resting => {
                (self.began, self.due, self.periods) = (now, now + pace.0, self.periods + 1);
                self.absentees.retain(|_, (_, period)| *period + 1 >= self.periods);
                if now >= self.hurried_until {
                    (self.exchange, self.frontier) = Default::default();
                    self.busy_since = now;
                }
                if step.speculative.state().heap().references().has_fresh_suspects() {
                    step.speculative.mutation(Mutation::Suspects(Suspicion::Examine));
                }
                self.survey.condemned = std::mem::take(&mut self.condemned);
                let suspects = step.speculative.state().heap().references().suspects().clone();
                let turn = Turn { host: self.host, period: self.periods as usize };
                self.survey.roots = RootSet::new(suspects.hosts(), suspects, map, turn);
                Stage::ChoosingGateways(SessionId(0))
            }
            &mut Stage::ChoosingGateways(first) => {
                let (holders, next) = self.next_page(first, step.speculative.state());
                self.choose_doubtful_gateways(&holders);
                if next.is_none() {
                    self.choose_routine_gateways();
                }
                next.map_or(Stage::ListingHolders(SessionId(0)), Stage::ChoosingGateways)
            }
            &mut Stage::ListingHolders(first) => {
                let (holders, next) = self.next_page(first, step.speculative.state());
                let Survey { roots, chosen, .. } = &mut self.survey;
                roots.list(holders.into_iter().filter(|it| chosen.contains(&it.node)));
                if next.is_none() {
                    let holding_gateways = self.holding_gateways.iter().copied().chain([out.me]);
                    roots.ask(holding_gateways, &mut self.exchange);
                    self.roll_call.ask(
                        self.host,
                        step.speculative.state(),
                        &map,
                        &mut self.exchange,
                    );
                }
                next.map_or(Stage::AskingGateways, Stage::ListingHolders)
            }
            Stage::AskingGateways => {
                if let Some(response) = self.exchange.take() {
                    self.roll_call.handle(&response);
                    self.looked_at += self.survey.roots.handle(response, &mut self.exchange);
                    return true;
                }
                if !self.exchange.is_idle() {
                    return false;
                }
                Stage::NotingHolders(SessionId(0))
            }
            &mut Stage::NotingHolders(first) => {
                let (holders, next) = self.next_page(first, step.speculative.state());
                let ended = self.note_holders(&holders);
                leader.participant().retire(&ended, &mut step);
                let unheard = self.survey.unheard.range(first..).map(|(&session, _)| session);
                leader.participant().log_horizons(unheard, &mut step);
                if let Some(next) = next {
                    self.stage = Stage::NotingHolders(next);
                    return true;
                }
                self.roll_call.end(&map, leader, &mut step);
                let mut survey = std::mem::take(&mut self.survey);
                std::mem::swap(&mut self.unheard, &mut survey.unheard);
                let heap = step.speculative.state().heap().clone();
                let RootSet { live, holding_gateways, suspects, .. } = &mut survey.roots;
                let (live, suspects) = (std::mem::take(live), std::mem::take(suspects));
                let holding_gateways = std::mem::take(holding_gateways);
                if first != SessionId(0) {
                    out.dispose(survey);
                }
                self.holding_gateways = holding_gateways;
                let seed = move |var| {
                    let is_doubtful = !live.contains(var) || heap.is_dormant(var);
                    is_doubtful.then(|| (var, heap.references().is_cycle_suspect(var)))
                };
                let results = results::of_sessions(&self.unheard, step.speculative.state());
                let frontier = self
                    .frontier
                    .clone()
                    .into_iter()
                    .chain(results.into_keys())
                    .map(|var| Some((var, true)));
                let seeds = Box::new(frontier.chain(suspects.clone().into_vars().map(seed)));
                // The number differs from that of any collection under an earlier leader.
                let id =
                    (self.host, (out.next_id().0 << 32) + (self.periods & u64::from(u32::MAX)));
                let mut collection = Collection::new(id, map, suspects, seeds, self.budget);
                collection.is_hurried = now < self.hurried_until;
                Stage::Collecting(Box::new(collection))
            }
            Stage::Collecting(collection) => {
                let mark_for = |absentee| {
                    let (since, period) = self.absentees.entry(absentee).or_insert((now, 0));
                    *period = self.periods;
                    if now - *since >= pace.absence() { Mark::PossiblyLive } else { Mark::Unsure }
                };
                collection.doubt = self.roll_call.doubt(overrides);
                self.has_work = collection.work(&mut self.exchange, mark_for);
                let rest = collection.cleared.len().saturating_sub(CLEARED_AT_ONCE);
                if !collection.cleared.is_empty() {
                    let cleared = collection.cleared.split_off(rest);
                    step.speculative.mutation(Mutation::Suspects(Suspicion::Clear(cleared)));
                }
                self.has_work |= rest > 0;
                if self.has_work || !collection.is_done() {
                    return false;
                }
                let done = std::mem::replace(&mut self.stage, Stage::Resting);
                if let Stage::Collecting(collection) = done {
                    self.learn_from(&collection, pace, now);
                    if collection.scope > 0 {
                        out.dispose(collection);
                    }
                }
                self.orphans.review(step.speculative.state(), &mut self.exchange);
                Stage::ReviewingOutcomes
            }
            stage @ (Stage::ReviewingOutcomes | Stage::AskingEveryHost) => {
                std::iter::from_fn(|| self.exchange.take()).for_each(|it| self.orphans.handle(it));
                if !self.exchange.is_idle() {
                    return false;
                }
                if let Stage::ReviewingOutcomes = stage {
                    self.orphans.ask_every_host(&map, &mut self.exchange);
                    Stage::AskingEveryHost
                } else {
                    self.orphans.settle(now);
                    if !leader.pause().stops_forgetting(now) {
                        self.orphans.forget(self.retention, pace, now, step.speculative);
                    }
                    if now >= self.hurried_until {
                        self.due = self.due.max(now + pace.retry());
                    }
                    Stage::Resting
                }
            }
        };
        !matches!(self.stage, Stage::Resting)
    }

    fn next_page<'a>(
        &mut self,
        first: SessionId,
        state: &'a State,
    ) -> (Vec<&'a Holder>, Option<SessionId>) {
        let (holders, next) = state.holders_from(first);
        self.looked_at += holders.len();
        (holders, next)
    }

    /// Notes the gateways of these connections, and chooses each that there is a reason to ask.
    fn choose_doubtful_gateways(&mut self, holders: &[&Holder]) {
        let Survey { condemned, gateways, chosen, .. } = &mut self.survey;
        for Holder { session, node, .. } in holders {
            gateways.insert(*node);
            if self.unheard.contains_key(session) || condemned.contains(session) {
                chosen.insert(*node);
            }
        }
    }

    /// Chooses the next few gateways in rotation, which in a small cluster is all of them. It also
    /// chooses the host's home, and the gateways that held suspects.
    fn choose_routine_gateways(&mut self) {
        let (before, after): (Vec<_>, Vec<_>) =
            self.survey.gateways.iter().partition(|&&it| it <= self.last_routine);
        let routine = Vec::from_iter(after.into_iter().chain(before).take(ROUTINE_GATEWAYS));
        self.last_routine = routine.last().copied().unwrap_or_default();
        let holding_gateways = self.holding_gateways.iter().copied().chain([NodeId(self.host.0)]);
        self.survey.chosen.extend(routine.into_iter().chain(holding_gateways));
    }

    /// Notes which of these connections are unheard. Returns the sessions that have ended.
    fn note_holders(&mut self, holders: &[&Holder]) -> Vec<SessionId> {
        let Survey { condemned, roots, unheard, .. } = &mut self.survey;
        let mut ended = Vec::new();
        for &holder in holders {
            match roots.status(holder) {
                None | Some(Status::Heard) => {}
                Some(Status::Ended) => ended.push(holder.session),
                Some(_) if condemned.contains(&holder.session) => ended.push(holder.session),
                Some(_) => drop(unheard.insert(holder.session, holder.clone())),
            }
        }
        ended
    }

    /// Chooses the size and the time of the next collection.
    fn learn_from(&mut self, collection: &Collection, pace: Pace, now: Time) {
        let took = now - self.began;
        self.holding_gateways.extend(&collection.roots.holding_gateways);
        self.was_interrupted = collection.is_interrupted;
        let Collection { scope, settled, is_partial, is_interrupted, .. } = *collection;
        self.budget = match (is_interrupted, is_partial) {
            // If a collection is too large to finish between two failures, the next ones are
            // smaller.
            (true, _) => MIN_BUDGET.max(scope / 2),
            (_, true) if settled >= scope / 2 => USUAL_BUDGET.min(self.budget * 2),
            _ => USUAL_BUDGET.max(scope * 4),
        };
        if is_partial || is_interrupted {
            self.hurried_until = now + pace.0;
        }
        let is_spoilt = now < self.hurried_until && collection.lost_hosts().next().is_some();
        if !is_spoilt || !collection.frontier.is_empty() {
            self.frontier.clone_from(&collection.frontier);
        }
        let for_traffic = pace.0 * (collection.parties() / PARTIES_PER_PERIOD) as u32;
        let for_work = if scope > USUAL_BUDGET { took * 2 } else { Duration::ZERO };
        self.due = match (is_partial, is_spoilt) {
            (true, false) => now,
            (_, true) => now + for_traffic.clamp(pace.retry() / 4, pace.longest_rest()),
            _ => self.due.max(now + for_traffic.max(for_work).min(pace.longest_rest())),
        };
        let (took_ms, absent_hosts) = (took.as_millis() as u64, collection.lost_hosts().collect());
        self.progress = Some(Progress { took_ms, absent_hosts, ..Progress::default() });
    }
}

/// Ends the expired exports in one page. Returns where the next page begins, if there is one.
fn end_expired_exports(
    first: Option<VarId>,
    leader: &mut Leader,
    step: &mut Step,
) -> Option<VarId> {
    let exports = step.speculative.state().exports().clone();
    let lowest = exports.get_min()?.0;
    if first.is_none() {
        leader.participant().log_time(step);
    }
    let (mut rest, led_ms) =
        (exports.range(first.unwrap_or(lowest)..), step.speculative.state().led_ms());
    for (&var, _) in rest.by_ref().take(allowance::steps()).filter(|(_, until)| **until < led_ms) {
        if step.speculative.state().cover_horizons().contains_key(&var) {
            step.speculative.mutation(Mutation::CoverHorizon(var, None));
        }
        step.speculative.mutation(Mutation::Export(var, None));
    }
    rest.next().map(|(var, _)| *var)
}

#[test]
fn a_report_fits_in_a_frame_however_many_workers_are_unheard() {
    use tessel_wire::reclaim::Process;
    use tessel_wire::{frame, limits};

    let mut collector = Collector::new(HostId(1), Retention::default(), Pace::default(), Time(0));
    let process = std::sync::Arc::new(Process { machine: "m".repeat(255), ..Process::default() });
    for session in (0..130_000).map(SessionId) {
        let holder = Holder { session, connection: 1, node: NodeId(1), process: process.clone() };
        collector.unheard.insert(session, holder);
    }
    collector.progress = Some(Progress::default());
    let progress = collector.progress(SessionId(0)).unwrap();
    assert!(progress.is_cut_short() && frame::encode(&progress).len() < limits::FRAME_BYTES / 16);
}
