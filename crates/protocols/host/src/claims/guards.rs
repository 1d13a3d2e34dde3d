//! Serving the claims that have a **guard**: bags and queues of another host that must be empty.
//!
//! A prepare there would log every such claim, and keep that host's puts waiting. Instead this host
//! notes a [mark](super::uses), and then has the guard [looked at](super::looks). If the guard was
//! empty, the claims take effect as of the moment of that look, though they are applied later. For
//! that to be so, a claim is served by a look only if:
//!
//! - the claim and its item were both here before the mark, and the same leader made the mark;
//! - it commutes with everything that this host has shown or done since the mark, other than the
//!   claims that the same look serves;
//! - it gets one of the timestamps at which the guard was empty. Those are above this host's clock at
//!   the mark, so timestamps still give a serial order.
//!
//! A claim that looks keep failing has its guard prepared instead, and so disturbs the claims behind it.
//! A use of a source therefore counts against only the first claim in line, or the whole line would follow.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use tessel_base::Time;
use tessel_wire::deferred::{Look, Sight, Source, TakeFirst, Unmet};
use tessel_wire::host::Reply;
use tessel_wire::{NodeId, Part, Timestamp, VarId, Write};

use super::lines::Ticket;
use super::promises::len_of;
use crate::participant::{CANDIDATES, Obstacle};
use crate::request::{Asker, Commit};
use crate::{Leader, Step, rules, timing};

/// After this many looks that others have made useless, a claim is to have its guard prepared.
const MAX_DISTURBANCES: u32 = 3;
/// Likewise if it has this often had to wait for a lock or an intent. Preparing the guard would seldom help
/// then, and each claim that fell back to locks would make the others wait in turn.
const MAX_WAITS: u32 = 100;
/// After this many checks in a row have served no one, the next are spaced out. In a cluster of one
/// node, no network paces them.
const QUICK_CHECKS: u32 = 16;

/// A look that may find the guard empty.
#[derive(Clone, Debug)]
struct Check {
    look: Arc<Look>,
    mark: u64,
    /// The last claim that arrived before the mark.
    arrivals: u64,
    /// The versions that the sources had at the mark. An item's index is the version that its put gave.
    versions: BTreeMap<VarId, Timestamp>,
}

/// What is kept for the claims that have one guard.
#[derive(Clone, Debug, Default)]
struct Guarded {
    claims: BTreeSet<Ticket>,
    /// Their timestamps must be above this, which is at least their ids and the votes on them.
    after: Timestamp,
    /// Those of them that are to be answered after the next check, whatever it finds.
    impatient: Vec<Ticket>,
    /// The sources that have items for them.
    stocked: BTreeSet<VarId>,
    /// The looks that are out, and when each is given up. The lookout waits only for an item.
    check: Option<(Time, Check)>,
    lookout: Option<(Time, Arc<Look>)>,
    /// How many checks have been sent since one served a claim, and when the next may be.
    vain_checks: u32,
    rests_until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Guards {
    by_guard: BTreeMap<Vec<VarId>, Guarded>,
    /// The guards that may need a look.
    due: BTreeSet<Vec<VarId>>,
    /// Those that need a check once their rests have ended.
    resting: BTreeSet<(Time, Vec<VarId>)>,
    swept_at: Time,
    looks: u64,
}

impl Guards {
    pub fn add(&mut self, take: &TakeFirst, ticket: Ticket, after: Timestamp, is_impatient: bool) {
        if take.guard.is_empty() {
            return;
        }
        if !self.by_guard.contains_key(&take.guard) {
            self.by_guard.insert(take.guard.clone(), Guarded::default());
        }
        let guarded = self.by_guard.get_mut(&take.guard).expect("it was just added");
        guarded.claims.insert(ticket);
        guarded.after = guarded.after.max(after);
        guarded.impatient.extend(is_impatient.then_some(ticket));
        if guarded.lookout.is_none() {
            self.make_due(&take.guard);
        }
    }

    pub fn remove(&mut self, take: &TakeFirst, ticket: Ticket) {
        if let Some(guarded) = self.by_guard.get_mut(&take.guard) {
            guarded.claims.remove(&ticket);
        }
    }

    pub fn has_claims(&self, guard: &[VarId]) -> bool {
        self.by_guard.get(guard).is_some_and(|it| !it.claims.is_empty())
    }

    /// Notes that `source` has an item for a claim that stands with this guard.
    pub fn note_stocked(&mut self, guard: &[VarId], source: VarId) {
        let guarded = self.by_guard.get_mut(guard).expect("a claim with this guard stands");
        guarded.stocked.insert(source);
        if guarded.check.is_none() {
            self.make_due(guard);
        }
    }

    /// The host's clock, or a later timestamp, when each check that is out was sent.
    pub fn checks(&self) -> impl Iterator<Item = Timestamp> {
        self.by_guard.values().filter_map(|it| Some(it.check.as_ref()?.1.look.empty_at?.0))
    }

    fn make_due(&mut self, guard: &[VarId]) {
        if !self.due.contains(guard) {
            self.due.insert(guard.to_vec());
        }
    }

    pub fn next_timer(&self) -> Time {
        let rested = self.resting.first().map_or(Time::NEVER, |it| it.0);
        match (self.due.is_empty(), self.by_guard.is_empty()) {
            (false, _) => Time(0),
            (true, false) => rested.min(self.swept_at + timing::LOOK_TIMEOUT),
            (true, true) => Time::NEVER,
        }
    }
}

impl Leader {
    /// Asks the gateway of this node, `me`, for the looks that are needed.
    pub(super) fn send_looks(&mut self, me: NodeId, step: &mut Step) {
        let (claims, now, term) = (&mut self.claims, step.now, self.participant.term());
        let Guards { by_guard, due, resting, swept_at, looks } = &mut claims.guards;
        due.extend(resting.extract_if(.., |it| it.0 <= now).map(|(_, guard)| guard));
        if now >= *swept_at + timing::LOOK_TIMEOUT {
            *swept_at = now;
            by_guard.retain(|guard, it| {
                let lost = it.check.take_if(|(until, _)| *until <= now);
                lost.inspect(|(_, check)| claims.uses.end(check.mark));
                it.lookout.take_if(|(until, _)| *until <= now);
                due.insert(guard.clone());
                if it.claims.is_empty() {
                    claims.guard_changes.forget(guard);
                }
                !it.claims.is_empty() || it.check.is_some()
            });
        }
        for guard in mem::take(due) {
            let Some(it) = by_guard.get_mut(&guard).filter(|it| !it.claims.is_empty()) else {
                continue;
            };
            let (until, takers) = (now + 2 * timing::LOOK_TIMEOUT, it.claims.len() as u32);
            let shown = self.participant.last_timestamp().max(it.after);
            let mut send = |empty_at| {
                *looks += 1;
                let look = Look { guard: guard.clone(), takers, empty_at, term, number: *looks };
                let look = Arc::new(look);
                self.participant.outbox().now(Asker::unprompted(me), Reply::Look(look.clone()));
                look
            };
            let needs_check =
                it.check.is_none() && !(it.stocked.is_empty() && it.impatient.is_empty());
            if needs_check && now < it.rests_until {
                resting.insert((it.rests_until, guard.clone()));
            } else if needs_check {
                it.vain_checks = it.vain_checks.saturating_add(1);
                if it.vain_checks > QUICK_CHECKS && rules::VainChecksRest.kept() {
                    it.rests_until = now + timing::VAIN_CHECK_GAP;
                }
                let items = it.stocked.iter().filter_map(|&var| len_of(var, step.state()));
                let span = items.sum::<usize>().min(takers as usize) as u32;
                let version = |var: VarId| (var, step.state().version(var.head()));
                let versions = mem::take(&mut it.stocked).into_iter().map(version).collect();
                let (mark, arrivals) = (claims.uses.mark(), claims.lines.arrivals());
                it.check = Some((
                    until,
                    Check { look: send(Some((shown, span))), mark, arrivals, versions },
                ));
            }
            it.lookout.get_or_insert_with(|| (until, send(None)));
        }
    }

    /// Acts on the answer to a look.
    pub(crate) fn on_sight(&mut self, look: &Look, sight: Sight, step: &mut Step) {
        let Some(it) = self.claims.guards.by_guard.get_mut(&look.guard) else { return };
        if let Sight::Version(version) = sight {
            if look.term == self.participant.term() {
                self.claims.guard_changes.on_version(look, version);
            }
            return;
        }
        if it.lookout.take_if(|(_, out)| **out == *look).is_some() {
            self.claims.guard_changes.ask_soon(&look.guard);
        }
        let check = it.check.take_if(|(_, out)| *out.look == *look).map(|(_, check)| check);
        let offered = if let Sight::Items(count) = sight { count as usize } else { 0 };
        for ticket in Vec::from_iter(it.claims.iter().copied().take(offered)) {
            self.turn_away(ticket, Unmet::Elsewhere, step);
        }
        self.claims.guards.make_due(&look.guard);
        let Some(check) = check else { return };
        if let Sight::Empty(at) = sight
            && self.claims.uses.is_in_force(check.mark)
        {
            let mut served = Vec::new();
            for &source in check.versions.keys() {
                self.serve_by_check(source, &check, at, &mut served, step);
            }
            self.claims.uses.end(check.mark);
            served.iter().for_each(|commit| self.claims.uses.note_part(&commit.proposal.part));
            if let Some(it) = self.claims.guards.by_guard.get_mut(&look.guard)
                && !served.is_empty()
            {
                (it.vain_checks, it.rests_until) = Default::default();
            }
        }
        self.claims.uses.end(check.mark);
        self.claims.stirred.extend(check.versions.keys().map(|var| var.head()));
        self.review_impatient(&look.guard, step);
    }

    /// Answers the claims that may not wait for an item, unless there is one for them.
    fn review_impatient(&mut self, guard: &[VarId], step: &mut Step) {
        let Some(it) = self.claims.guards.by_guard.get_mut(guard) else { return };
        let (lines, mut unmet) = (&mut self.claims.lines, Vec::new());
        it.impatient.retain(|&ticket| {
            let Some(claim) = lines.get_mut(ticket) else { return false };
            let mut sources = claim.take().sources.iter().map(|source| source.var);
            let stocked = sources.find(|&var| len_of(var, step.state()) > Some(0));
            it.stocked.extend(stocked);
            unmet.extend(stocked.is_none().then_some(ticket));
            stocked.is_some()
        });
        unmet.into_iter().for_each(|ticket| self.turn_away(ticket, Unmet::Retry, step));
    }

    /// Serves the line at `source`, for as long as it has items from before the check's mark.
    fn serve_by_check(
        &mut self,
        source: VarId,
        check: &Check,
        empty_at: Timestamp,
        served: &mut Vec<Commit>,
        step: &mut Step,
    ) {
        let is_old = |var, index| {
            check.versions.get(&var).is_some_and(|version| index <= version.0)
                || !rules::GuardedItemsAreOld.kept()
        };
        let marked = |var| check.versions.get(&var).copied().unwrap_or_default();
        let marked = |var| rules::GuardedItemsAreOld.kept().then(|| marked(var));
        // Since when a source has had what a claim would get. For a plain item that is its index.
        let oldest = |var, step: &Step| {
            let variable = step.state().variable(var)?;
            let (items, Some(_)) = (variable.items()?, variable.jobs()) else {
                return Some(variable.items()?.items.get_min()?.0);
            };
            let ages = || items.candidates(&[]).map(|job| items.claimable_since(job).0);
            ages().take(CANDIDATES).find(|&since| is_old(var, since)).or_else(|| ages().next())
        };
        let (mut last, mut has_blamed_source) = (None, false);
        let span = check.look.empty_at.map_or(0, |(_, span)| span as usize);
        while served.len() < span
            && oldest(source, step).is_some_and(|index| is_old(source, index))
            && let Some((ticket, claim)) = self.claims.lines.next(source.head(), last)
            && claim.stale_from.is_none()
        {
            last = Some(ticket);
            let take = claim.take();
            let first = take.sources.iter().find_map(|it| Some((it.var, oldest(it.var, step)?)));
            if claim.only_awaits
                || take.guard != check.look.guard
                || ticket.1 > check.arrivals && rules::GuardedClaimsAreOld.kept()
                || first.is_none_or(|(var, index)| !is_old(var, index))
            {
                continue;
            }
            let as_of = Timestamp(empty_at.0 + 1 + served.len() as u64);
            let as_of = rules::ClaimsFollowTheirLook.kept().then_some(as_of);
            let (asker, commit) = (claim.asker, Commit { as_of, ..claim.commit.clone() });
            let take = commit.proposal.part.claim().expect("only a claim stands");
            let commutes = |part: &Part, leader: &Self| {
                part.writes
                    .iter()
                    .all(|it| !matches!(it, Write::Take(key) if !is_old(key.var, key.index)))
                    && (leader.claims.uses.commutes_since(check.mark, part, take)
                        || !rules::GuardedClaimsCommute.kept())
            };
            let outcome = match self.evaluate(&commit, &marked, step) {
                Err(Unmet::Disturbed) => None,
                Ok((plain, _)) if !commutes(&plain.proposal.part, self) => None,
                Ok((plain, results)) => {
                    Some(self.commit_evaluated(asker, &plain, results, step).map(|()| plain))
                }
                Err(unmet) => Some(Err(unmet.into())),
            };
            match outcome {
                Some(Ok(plain)) => {
                    served.push(plain);
                    self.claims.remove(ticket);
                }
                None | Some(Err(Obstacle::Wait(_))) => {
                    let is_in_use = |it: &Source| match &outcome {
                        Some(Err(Obstacle::Wait(wait))) => wait.key().var == it.var,
                        _ => !self.claims.uses.is_only_fed_since(check.mark, it.var),
                    };
                    if !take.sources.iter().any(is_in_use)
                        || !mem::replace(&mut has_blamed_source, true)
                    {
                        self.on_disturbed(ticket, outcome.is_some(), step);
                    }
                }
                Some(Err(obstacle)) => {
                    self.claims.remove(ticket);
                    self.participant.refuse(asker, commit.proposal.id, obstacle, step);
                }
            }
        }
    }

    fn on_disturbed(&mut self, ticket: Ticket, must_wait: bool, step: &mut Step) {
        let claim = self.claims.lines.get_mut(ticket).expect("the claim still stands");
        match must_wait {
            true => claim.waits += 1,
            false => claim.disturbances += 1,
        }
        if claim.disturbances == MAX_DISTURBANCES || claim.waits == MAX_WAITS {
            self.turn_away(ticket, Unmet::Disturbed, step);
        }
    }
}
