//! An **assumption** is a cached value that a body has been shown before any host was asked.
//!
//! - Assumptions are made only while the view is empty, and their validity intervals overlap. So
//!   together they are one state, though perhaps a past one.
//! - No answer enters the view unless the stamp of each assumption does too, and is as assumed. The
//!   stamp is asked for in the same request, so it costs no round trip and adds no host.
//! - A deposed leader may have given the same stamp to a value that is then lost. So a stamp that is not yet
//!   durable bears out an assumption only if its version is the same too.
//! - An attempt that ends with an empty view still checks its stamps: by a condition of its commit
//!   at a host that it writes to, or else by reading them.
//! - A body that has an assumption may presume that a lease is held only if the commit that granted the lease
//!   checked the same stamp. So both were true in one state.
//! - A rerun that finds a newer stamp than the last attempt assumed has found the reason for it. So it
//!   may presume as a first attempt does, though not twice in a row after conflicts.

use smallvec::SmallVec;
use tessel_wire::worker::Reason;
use tessel_wire::{Bounds, Found, HostId, Key, Seen, Timestamp, Value, VarId, Want};

use super::cache::Stamped;
use super::{Copied, Copies, HostCopy};
use crate::tx::State;
use crate::view::Sighting;
use crate::{Lease, Stop, Tx, Worker, rules};

/// An attempt's use of one copied variable.
#[derive(Clone)]
pub(crate) struct Reading {
    var: Copied,
    copies: Copies,
    /// It is `None` if the attempt read a copy instead.
    assumed: Option<Stamped>,
}

impl Reading {
    pub fn copies(&self) -> &Copies {
        &self.copies
    }
}

/// The stamps that an attempt has assumed.
pub(crate) type Stamps = SmallVec<[(Copied, i64); 1]>;

/// A stamp that must be read along with other answers, and the count that it must have.
pub(crate) struct StampCheck {
    pub var: Copied,
    key: Key,
    stamp: i64,
    since: Timestamp,
}

impl State {
    /// The hosts that take part in the attempt, and then those that are expected to.
    pub(super) fn hosts_in_use(&self) -> impl Iterator<Item = HostId> {
        let changes = &self.attempt.changes;
        let asked = self.asked.asks.keys().chain(self.asked.takes()).copied();
        let keys = asked.chain(changes.accesses().map(|(key, _)| key));
        let expected = self.prefetched.keys().copied().chain(self.locks.changed());
        (self.attempt.view.hosts())
            .chain(self.deferred_hosts())
            .chain(keys.map(Key::host))
            .chain(changes.created_vars().map(|var| var.host))
            .chain(expected.map(Key::host))
    }

    /// Whether the attempt has created the root or read it, as it has if it wrote the variable.
    pub(super) fn knows_root(&self, var: Copied) -> bool {
        self.attempt.changes.created(var.0).is_some()
            || self.attempt.view.known(var.0.head()).is_some()
    }

    fn deferred_hosts(&self) -> impl Iterator<Item = HostId> {
        self.attempt.changes.deferred.operations().filter_map(|step| step.action.host())
    }

    /// Whether the body may be shown no further cached value. That is so once it has asked a host anything,
    /// or has gone on as if one had answered.
    fn must_read_copies(&self) -> bool {
        !(self.may_assume && self.asked.asks.is_empty() && self.asked.takes().is_empty())
            || self.attempt.job_use.has_asked()
            || self.deferred_hosts().next().is_some()
    }

    fn assumptions(&self) -> impl Iterator<Item = (&Reading, &Stamped)> {
        self.copied.iter().filter_map(|reading| Some((reading, reading.assumed.as_ref()?)))
    }

    fn assumed(&self, var: Copied) -> Option<Value> {
        let (_, assumed) = self.assumptions().find(|(reading, _)| reading.var == var)?;
        (!self.knows_root(var)).then(|| assumed.value.clone())
    }

    fn try_assume(&mut self, var: Copied, copies: Copies, new: Stamped) -> Option<Value> {
        let fits = |(reading, old): (&Reading, &Stamped)| {
            reading.var != var && (old.overlaps(&new) || !rules::AssumptionsOverlap.kept())
        };
        if self.must_read_copies() || !self.assumptions().all(fits) {
            return self.assumed(var);
        }
        self.attempt.may_presume |= self.explains_rerun(var, &new);
        let value = new.value.clone();
        self.copied.push(Reading { var, copies, assumed: Some(new) });
        Some(value)
    }

    /// Whether the variable has changed since the last attempt assumed its value.
    fn explains_rerun(&self, var: Copied, new: &Stamped) -> bool {
        let is_older = |&(of, stamp): &(Copied, i64)| of == var && stamp < new.stamp;
        self.locks.attempt == 1 && self.last_stamps.iter().any(is_older)
    }

    /// Notes that the attempt has committed, and has been granted `lease`.
    pub(crate) fn note_lease(&self, lease: Lease, worker: &Worker) {
        for (reading, assumed) in self.assumptions() {
            worker.copied().note_lease(reading.var, assumed.stamp, lease);
        }
    }

    /// Whether `lease` was held in some state that had every copied value which the body has been shown.
    pub(crate) fn was_held_as_assumed(&self, lease: Lease, worker: &Worker) -> bool {
        self.copied.iter().all(|Reading { var, assumed, .. }| {
            assumed.as_ref().is_some_and(|it| worker.copied().take_lease(*var, it.stamp, lease))
        })
    }

    /// If a cached list of copies has led the attempt to the `missing` variable, has the session forget
    /// that list. Returns whether it did.
    pub(crate) fn forget_list_with(&self, missing: VarId, worker: &Worker) -> bool {
        let is_missing = |copy: HostCopy| [copy.stamp.var, copy.value.var].contains(&missing);
        let misled = |it: &&Reading| {
            it.copies.on(missing.host).is_some_and(is_missing) && !self.knows_root(it.var)
        };
        self.copied
            .iter()
            .find(misled)
            .inspect(|it| worker.copied().note_lost(it.var, missing.host))
            .is_some()
    }

    /// The count in a stamp that was prefetched for this attempt.
    fn prefetched_stamp(&self, copies: &Copies) -> Option<&Found> {
        self.prefetched.values().find(|it| copies.has_stamp(it.key)).map(|it| &it.seen.found)
    }

    /// The checks of the assumptions whose stamps are not in the view yet. Each is at one of the hosts
    /// that `wants` goes to, if it can be.
    pub(crate) fn stamp_checks(&self, wants: &[(Key, Want)], home: HostId) -> Vec<StampCheck> {
        let view = &self.attempt.view;
        let check = |(&Reading { var, ref copies, .. }, assumed): (&Reading, &Stamped)| {
            let mut seen = view.hosts().filter_map(|host| view.known(copies.on(host)?.stamp));
            (seen.next().is_none() && rules::AssumptionsAreChecked.kept()).then(|| {
                let hosts = wants.iter().map(|(key, _)| key.host()).chain(self.hosts_in_use());
                let key = copies.nearest(hosts, home).stamp;
                StampCheck { var, key, stamp: assumed.stamp, since: assumed.since }
            })
        };
        self.assumptions().filter_map(check).collect()
    }
}

impl StampCheck {
    pub fn want(&self) -> (Key, Want) {
        (self.key, Want::Exact)
    }

    fn is_met_by(&self, seen: &Seen) -> bool {
        seen.found == Found::Count(self.stamp) && (seen.durable || seen.version == self.since)
    }

    /// Leaves the check to the commit. If the attempt fails, its rerun takes no locks.
    fn presume(&self, state: &mut State) {
        state.attempt.presumed.insert(self.key, Bounds::exactly(self.stamp));
    }
}

impl Tx {
    /// The variable's value, if the body may be shown it without a message.
    pub(super) fn assume(&self, var: Copied) -> Result<Option<Value>, Stop> {
        self.with(|state| {
            if let Some(value) = state.assumed(var) {
                return Ok(Some(value));
            }
            let Some((copies, cached)) = self.worker().copied().get(var) else { return Ok(None) };
            let is_likely = match state.prefetched_stamp(&copies) {
                Some(found) if *found == Found::Count(cached.stamp) => true,
                Some(_) => {
                    self.worker().copied().forget_value(var);
                    false
                }
                // A change to this very variable may be the reason for the rerun.
                None => self.reason() == Reason::First || state.explains_rerun(var, &cached),
            };
            Ok(is_likely.then(|| state.try_assume(var, copies, cached)).flatten())
        })
    }

    /// As [`Self::assume`], after fetching the value.
    pub(super) async fn assume_afresh(
        &self,
        var: Copied,
        copies: &Copies,
    ) -> Result<Option<Value>, Stop> {
        if self.with(|state| Ok(state.must_read_copies()))? {
            return Ok(None);
        }
        let Some(new) = self.refresh(var, copies).await? else { return Ok(None) };
        // An earlier assumption's interval may end too soon. Fetching it again extends it.
        let earlier = self.with(|state| Ok(state.copied.clone()))?;
        for (at, Reading { var, copies, assumed }) in earlier.into_iter().enumerate() {
            if let Some(old) = assumed.filter(|old| !old.overlaps(&new))
                && let Some(again) = self.refresh(var, &copies).await?
                && again.stamp == old.stamp
            {
                self.with(|state| Ok(state.copied[at].assumed.replace(old.extended_by(&again))))?;
            }
        }
        self.with(|state| Ok(state.try_assume(var, copies.clone(), new)))
    }

    /// The stamps to compare with in the next attempt, if there is one.
    pub(crate) fn stamps_for_rerun(&self) -> Stamps {
        self.inspect(|state| {
            let is_second_chance = self.reason() == Reason::Conflict && state.attempt.may_presume;
            let assumed = state.assumptions().filter(|_| !is_second_chance);
            assumed.map(|(reading, assumed)| (reading.var, assumed.stamp)).collect()
        })
    }

    /// Notes that the attempt reads one of these copies.
    pub(super) fn note_reading(&self, var: Copied, copies: Copies) -> Result<(), Stop> {
        self.with(|state| {
            if state.copied.iter().all(|reading| reading.var != var) {
                state.copied.push(Reading { var, copies, assumed: None });
            }
            Ok(())
        })
    }

    /// Ends the attempt unless these answers bear out its assumptions.
    pub(crate) fn check_stamps(&self, checks: &[StampCheck], new: &[Sighting]) -> Result<(), Stop> {
        if checks.is_empty() {
            return Ok(());
        }
        let holds = |check: &&StampCheck| {
            new.iter().any(|it| it.key == check.key && check.is_met_by(&it.seen))
        };
        let Some(failed) = checks.iter().find(|check| !holds(check)) else {
            // Deferred steps may be run in place after the stamps were left to a commit.
            return self.with(|State { attempt, copied, .. }| {
                attempt
                    .presumed
                    .retain(|&key, _| !copied.iter().any(|it| it.copies.has_stamp(key)));
                Ok(())
            });
        };
        self.worker().copied().forget_value(failed.var);
        self.with(|state| {
            if new.iter().any(|it| it.key == failed.key && it.seen.found == Found::Missing) {
                state.forget_list_with(failed.key.var, self.worker());
            }
            if state.attempt.may_presume {
                failed.presume(state);
            }
            Err(Stop::Conflict)
        })
    }

    /// Whether the attempt has read a copied variable.
    pub(crate) fn has_used_copied(&self) -> bool {
        self.inspect(|it| !it.copied.is_empty())
    }

    /// Sees to the assumptions that no read has checked, once the body has returned.
    pub(crate) async fn settle_assumptions(&self, succeeded: bool) -> Result<(), Stop> {
        let must_read = self.with(|state| {
            let checks = state.stamp_checks(&[], self.home());
            let writes =
                !state.attempt.changes.is_empty() || state.deferred_hosts().next().is_some();
            let commits = succeeded && state.noted.is_none() && writes;
            if commits && (state.attempt.may_presume || self.reason() == Reason::Woken) {
                checks.iter().for_each(|check| check.presume(state));
                return Ok(false);
            }
            Ok(!checks.is_empty())
        })?;
        if must_read { Box::pin(self.learn(Vec::new())).await } else { Ok(()) }
    }

    /// A variable that has no copy on any host that the attempt uses for other keys, and one such
    /// host. Or else a copy to replace. It gives none while the attempt has locks, or if the session has lately tried to add one.
    pub(crate) fn missing_copy(&self) -> Option<(Copied, HostId)> {
        let missing = self.with(|state| {
            let is_copy = |key: &Key| {
                let mut copies = state.copied.iter().filter_map(|it| it.copies.on(key.host()));
                copies.any(|copy| [copy.stamp, copy.value].contains(key))
            };
            let lacks = |Reading { var, copies, .. }: &Reading| {
                let asked = state.asked.asks.keys().chain(state.asked.takes()).copied();
                let keys = asked.chain(state.attempt.changes.accesses().map(|(key, _)| key));
                let hosts = keys.filter(|key| !is_copy(key)).map(Key::host);
                let mut hosts = state.deferred_hosts().chain(hosts).peekable();
                let first = *hosts.peek().filter(|&&host| host != HostId::DIRECTORY)?;
                (hosts.all(|host| copies.on(host).is_none())
                    && copies.all().len() < Copied::MAX_COPIES
                    && state.locks.attempt == 1
                    && !state.knows_root(*var)
                    && self.worker().copied().start_extension(*var, self.worker().0.driver.now()))
                .then_some((*var, first))
            };
            let may_replace = |&(var, _): &(Copied, HostId)| {
                state.locks.attempt == 1
                    && !state.knows_root(var)
                    && self.worker().copied().start_extension(var, self.worker().0.driver.now())
            };
            let to_replace = || state.copy_chores.to_replace.filter(may_replace);
            Ok(state.copied.iter().find_map(lacks).or_else(to_replace))
        });
        missing.ok().flatten()
    }
}
