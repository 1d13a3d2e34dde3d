//! What a session remembers of copied variables.
//!
//! The cache is filled only by confirmed reads that are part of no attempt's view. So each value in
//! it was durably committed with its stamp, and fetching it adds no host to a transaction.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::Time;
use tessel_wire::worker::{Reason, Request};
use tessel_wire::{
    Answer, Ask, Found, HostId, Key, Lock, Query, Seen, Timestamp, Value, VarId, Want,
};

use super::{Copied, Copies, HostCopy};
use crate::tx::State;
use crate::{Error, Lease, Stop, Tx};

/// A cache that grows past either of these forgets everything.
const MAX_VARIABLES: usize = 1024;
const MAX_BYTES: usize = 32 << 20;
/// The most leases that are remembered with one value.
const MAX_LEASES: usize = 1 << 14;
/// How long a session waits between its tries to add a copy to one variable.
const EXTENSION_PAUSE: Duration = Duration::from_secs(1);

/// A value that a copied variable has had, with its stamp and its validity interval.
#[derive(Clone)]
pub(super) struct Stamped {
    pub value: Value,
    pub stamp: i64,
    pub since: Timestamp,
    until: Timestamp,
}

impl Stamped {
    /// Adds the interval of a later read of the same stamp. The value was the same in between.
    pub fn extended_by(self, again: &Self) -> Self {
        Self { until: self.until.max(again.until), ..self }
    }

    /// Whether there was a state in which both variables had these values.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.since <= other.until && other.since <= self.until
    }
}

#[derive(Default)]
struct Entry {
    /// The copies to use, and all the readable ones that the root had when it was last read.
    copies: Option<Copies>,
    listed: Option<Copies>,
    /// The host of a copy that has been found missing since the root was last read.
    lost: Option<HostId>,
    latest: Option<Stamped>,
    /// Whether the value last had references. Only a read in an attempt's view protects those.
    has_refs: bool,
    extended_at: Option<Time>,
    /// Whether the last read of the root ended with no answer.
    is_root_away: bool,
    /// Some leases that were granted while the variable had this stamp.
    leases: (i64, FxHashSet<(VarId, u64)>),
}

#[derive(Default)]
pub(crate) struct Cache(FxHashMap<VarId, Entry>);

impl Cache {
    pub(super) fn get(&self, var: Copied) -> Option<(Copies, Stamped)> {
        let entry = self.0.get(&var.0)?;
        entry.copies.clone().zip(entry.latest.clone())
    }

    pub fn forget_value(&mut self, var: Copied) {
        self.entry(var).latest = None;
    }

    /// Has the next read fetch the list of copies again.
    pub fn forget_copies(&mut self, var: Copied) {
        self.entry(var).copies = None;
    }

    /// The same, since the copy on `host` is missing. It is then left out, even if the root still lists it.
    pub(super) fn note_lost(&mut self, var: Copied, host: HostId) {
        let entry = self.entry(var);
        (entry.copies, entry.lost) = (None, Some(host));
    }

    /// Leaves just the copies on these `hosts` out of the list. Returns whether there may be another.
    pub(super) fn avoid_copies(&mut self, var: Copied, hosts: &BTreeSet<HostId>) -> bool {
        let Entry { copies, listed, .. } = self.entry(var);
        let all = listed.iter().flat_map(Copies::all).copied();
        let others = Vec::from_iter(all.filter(|it| !hosts.contains(&it.stamp.host())));
        let has_hope = listed.is_none() || !others.is_empty();
        *copies = if others.is_empty() { listed.clone() } else { Some(Copies(others.into())) };
        has_hope
    }

    /// Notes a value that was read in a view, which shows whether fetching one is worth while.
    pub(super) fn note_value(&mut self, var: Copied, value: &Value) {
        self.entry(var).has_refs = !value.refs().is_empty();
    }

    /// Notes that a commit which relied on this `stamp` has granted `lease`.
    pub(super) fn note_lease(&mut self, var: Copied, stamp: i64, lease: Lease) {
        let (of, leases) = &mut self.entry(var).leases;
        if std::mem::replace(of, stamp) != stamp || leases.len() == MAX_LEASES {
            leases.clear();
        }
        leases.insert((lease.var, lease.index));
    }

    /// Forgets `lease`, and returns whether it was granted while the variable had this `stamp`.
    pub(super) fn take_lease(&mut self, var: Copied, stamp: i64, lease: Lease) -> bool {
        let (of, leases) = &mut self.entry(var).leases;
        leases.remove(&(lease.var, lease.index)) && *of == stamp
    }

    /// Whether it is time for another try to add a copy. If so, the caller is to make that try.
    pub(super) fn start_extension(&mut self, var: Copied, now: Time) -> bool {
        let last = &mut self.entry(var).extended_at;
        let is_due = last.is_none_or(|last| last + EXTENSION_PAUSE <= now);
        if is_due {
            *last = Some(now);
        }
        is_due
    }

    fn entry(&mut self, var: Copied) -> &mut Entry {
        if self.0.len() >= MAX_VARIABLES && !self.0.contains_key(&var.0) {
            self.0.clear();
        }
        self.0.entry(var.0).or_default()
    }

    fn keep(&mut self, var: Copied, stamped: Stamped) {
        let values = self.0.values().filter_map(|entry| entry.latest.as_ref());
        if values.map(|it| it.value.weight()).sum::<usize>() > MAX_BYTES {
            self.0.clear();
        }
        self.entry(var).latest = Some(stamped);
    }
}

impl Tx {
    /// Some of the variable's copies, unless the attempt is to get them from the root itself.
    pub(super) async fn cached_copies(&self, var: Copied) -> Result<Option<Copies>, Stop> {
        if self.with(|state| Ok(state.knows_root(var)))? {
            return Ok(None);
        }
        let cached = self.worker().copied().entry(var).copies.clone();
        if cached.is_some() {
            return Ok(cached);
        }
        let is_root_away = self.worker().copied().entry(var).is_root_away;
        if is_root_away && let Some(copies) = self.find_nearby_copy(var).await? {
            return Ok(Some(copies));
        }
        let note = |is_away| self.worker().copied().entry(var).is_root_away = is_away;
        let mut is_away = scopeguard::guard(true, note);
        match self.copies_in_root(var).await {
            Err(stop @ Stop::Error(Error::Unreachable(Some(_)))) => {
                self.find_nearby_copy(var).await?.map(Some).ok_or(stop)
            }
            listed => listed.inspect(|_| *is_away = false),
        }
    }

    /// Looks for a copy on the hosts that the attempt uses, and then at home, without asking the root.
    async fn find_nearby_copy(&self, var: Copied) -> Result<Option<Copies>, Stop> {
        let used = self.with(|state| Ok(BTreeSet::from_iter(state.hosts_in_use())))?;
        for host in used.into_iter().chain([self.home()]).filter(|&it| it != var.0.host) {
            let copy = HostCopy::disposable(var, host);
            if let Some(([Seen { found: Found::Count(_), .. }], _)) =
                self.read_aside([copy.stamp]).await?
            {
                let copies = Copies([copy].into());
                return Ok(Some(self.worker().copied().entry(var).copies.insert(copies).clone()));
            }
        }
        Ok(None)
    }

    async fn copies_in_root(&self, var: Copied) -> Result<Option<Copies>, Stop> {
        let Some(([Seen { found: Found::Value(root), .. }], _)) =
            self.read_aside([var.0.head()]).await?
        else {
            return Ok(None);
        };
        // Only the root keeps the copies, and no later call need go to its host.
        self.worker().enrol_hold(var.0).await?;
        let Some(all) = Copies::listed_in(&root) else { return Ok(None) };
        let readable = all.readable(var);
        let lost = self.worker().copied().entry(var).lost.take();
        let outdated = all.outdated(var).next().map(|it| it.stamp.host());
        self.with(|State { copy_chores: chores, .. }| {
            chores.to_replace = lost.or(outdated).map(|host| (var, host)).or(chores.to_replace);
            Ok(())
        })?;
        let others = lost.and_then(|host| readable.without(|it| it.stamp.host() == host));
        let mut cache = self.worker().copied();
        let Entry { copies, listed, .. } = cache.entry(var);
        *copies = Some(others.unwrap_or_else(|| readable.clone()));
        *listed = Some(readable);
        Ok(copies.clone())
    }

    /// Fetches the value into the cache, if it is one that may be cached.
    pub(super) async fn refresh(
        &self,
        var: Copied,
        copies: &Copies,
    ) -> Result<Option<Stamped>, Stop> {
        if self.worker().copied().entry(var).has_refs {
            return Ok(None);
        }
        let copy = self.with(|state| Ok(copies.nearest(state.hosts_in_use(), self.home())))?;
        let Some(([stamp, value], until)) = self.read_aside([copy.stamp, copy.value]).await? else {
            return Ok(None);
        };
        let since = stamp.since.max(value.since);
        let (Found::Count(stamp), Found::Value(value)) = (stamp.found, value.found) else {
            return Ok(None);
        };
        let mut cache = self.worker().copied();
        cache.note_value(var, &value);
        cache.forget_value(var);
        let stamped = value.refs().is_empty().then_some(Stamped { value, stamp, since, until });
        Ok(stamped.inspect(|it| cache.keep(var, it.clone())))
    }

    /// Reads with shared locks, as a new call that holds nothing, and leaves at once. It thus waits for any
    /// call that is changing the variable, which may be why the last attempt lost. Otherwise every call in the
    /// cluster would lose to that one again, and go on to take locks.
    async fn read_after_writer(&self, keys: &[Key]) -> Result<Vec<Answer>, Stop> {
        let worker = self.worker();
        let priority = worker.drive(|session, now| session.names.priority(now));
        scopeguard::defer!(worker.notify(Request::Leave(priority)));
        let asks = keys.iter().map(|&key| Ask { key, want: Want::Exact, lock: Lock::Shared });
        let query = (keys[0].host(), Query::ConfirmedRead(asks.collect()));
        Ok(worker.query(priority, 2, vec![query], Vec::new()).await?)
    }

    /// Reads keys of one host, and gives the end of the answers' validity. An attempt that takes
    /// locks gets no answer, since all that it waits for must go by wound-wait.
    async fn read_aside<const N: usize>(
        &self,
        keys: [Key; N],
    ) -> Result<Option<([Seen; N], Timestamp)>, Stop> {
        let mut answers = match self.with(|it| Ok((it.locks.attempt, it.locks.may_hold)))? {
            (2.., _) => return Ok(None),
            (_, false) if self.reason() == Reason::Conflict => {
                self.read_after_writer(&keys).await?
            }
            _ => {
                let asks = keys.map(|key| Ask { key, want: Want::Exact, lock: Lock::None });
                self.round(vec![(keys[0].host(), Query::ConfirmedRead(asks.into()))]).await?
            }
        };
        Ok(match answers.pop() {
            Some(Answer::Read { seen, clock, .. }) => seen.try_into().ok().zip(Some(clock)),
            _ => None,
        })
    }
}
