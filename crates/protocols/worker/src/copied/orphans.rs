//! An **orphan** is a copy that its root does not list, because an override has lost the commit that added it.
//! Readers may still use it, since they ask only its own host. An override can also lose a copy that is still listed.
//!
//! - The first write after an override of the root's host asks every other host for an orphan, and lists those again.
//! - That write [signs](Mark) the stamps, so later ones ask no one.
//! - A write unlists each copy that is missing. So does a reader that would use it, and who then adds it anew.

use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, Ask, Found, HostId, Key, Lock, Query, Timestamp, Want};

use super::{Copied, Copies, HostCopy, root_of};
use crate::session::scramble;
use crate::{Error, Stop, Tx, rules};

/// The version of the [override mark](Key::override_mark) of a root's host, if that has had an override.
///
/// A writer that has looked for orphans leaves a hash of it in the low bits of the stamp. A recent stamp proves
/// nothing by itself, since a writer of release 0.3 adds one without looking.
#[derive(Clone, Copy)]
pub(super) struct Mark(Option<Timestamp>);

impl Mark {
    const SIGNATURES: i64 = 1 << 16;
    /// The most that one change adds to a stamp, without a signature and with one. Those leave room for a
    /// million million changes, and for a sixteenth of that.
    const MAX_STEPS: [u64; 2] = [1 << 24, 1 << 28];

    fn signature(self) -> Option<i64> {
        self.0.map(|version| (scramble(version.0) % Self::SIGNATURES as u64) as i64)
    }

    /// Whether no writer is known to have looked since the override, given a stamp and its version.
    fn is_news_to(self, stamp: i64, version: Option<Timestamp>) -> bool {
        version < self.0 || self.signature().is_some_and(|it| stamp % Self::SIGNATURES != it)
    }

    /// How far a change is to raise `stamp`.
    pub fn step(self, stamp: i64, random: u64) -> i64 {
        let step = 1 + (random % Self::MAX_STEPS[usize::from(self.0.is_some())]) as i64;
        let low_bits = stamp % Self::SIGNATURES + step;
        step + self.signature().map_or(0, |it| (it - low_bits).rem_euclid(Self::SIGNATURES))
    }
}

impl Copied {
    /// Every copy that a reader may be using.
    pub(super) async fn copies_to_write(self, tx: &Tx) -> Result<(Copies, Mark), Stop> {
        let (root, key) = (self.0.head(), Key::override_mark(self.0.host));
        let is_new = tx.with(|state| Ok(state.attempt.changes.created(self.0).is_some()))?;
        if is_new || !rules::WritesListOrphans.kept() {
            return Ok((self.copies(tx).await?, Mark(None)));
        }
        tx.read_many(&[root, key]).await?;
        loop {
            let copies = self.copies(tx).await?;
            let near = copies.nearest([self.0.host], tx.home());
            let stamps = Vec::from_iter(copies.all().iter().map(|copy| copy.stamp));
            let read = tx.run(|attempt| {
                attempt.view.leave_unwatched(key);
                attempt.require_known(near.value, &stamps)?;
                let version = |key| attempt.view.known(key).map(|it| it.version);
                let mark = Mark(version(key).filter(|&it| it > Timestamp(1)));
                Ok((mark, mark.is_news_to(attempt.count(near.stamp)?, version(near.stamp))))
            });
            match read.await {
                Ok((mark, true)) => {
                    return Ok((Box::pin(self.list_orphans(tx, copies)).await?, mark));
                }
                Ok((mark, false)) => return Ok((copies, mark)),
                Err(stop) => self.unlist_if_missing(tx, &copies, stop)?,
            }
        }
    }

    /// Unlists the copy that `stop` says is missing, if there is another. Passes on any other stop.
    pub(super) fn unlist_if_missing(
        self,
        tx: &Tx,
        listed: &Copies,
        stop: Stop,
    ) -> Result<(), Stop> {
        let Stop::Error(Error::NotFound(key)) = stop else { return Err(stop) };
        let rest = listed.without(|copy| copy.ids().contains(&key.var)).ok_or(stop)?;
        tx.write(self.0.head(), root_of(rest.all().iter().flat_map(|copy| copy.ids()).collect()))
    }

    async fn list_orphans(self, tx: &Tx, listed: Copies) -> Result<Copies, Stop> {
        let Response::Map(map) = tx.worker().request(Request::Map).await? else {
            unreachable!("the session passes on only a response that suits");
        };
        // A reader of release 0.3 may have given an orphan's host another copy.
        let hosts = map.hosts.keys().filter(|&&host| host != HostId::DIRECTORY);
        let unlisted =
            hosts.map(|&it| HostCopy::expected(self, it)).filter(|it| !listed.all().contains(it));
        let found = existing(tx, unlisted.collect()).await?;
        // An orphan is garbage, and may be deleted at any time until its host has accepted a hold.
        let mut holds = Vec::new();
        for var in found.iter().flat_map(|copy| copy.ids()) {
            holds.push(tx.worker().adopt(var));
            tx.worker().enrol_hold(var).await?;
            tx.hold(&[var]);
        }
        let orphans = existing(tx, found).await?;
        let refs = listed.all().iter().chain(&orphans).flat_map(|copy| copy.ids());
        tx.write(self.0.head(), root_of(refs.collect()))?;
        self.copies(tx).await
    }
}

/// Those of `copies` that exist. The reads are no part of the attempt's view.
async fn existing(tx: &Tx, copies: Vec<HostCopy>) -> Result<Vec<HostCopy>, Stop> {
    let query = |&HostCopy { stamp: key, .. }: &HostCopy| {
        (
            key.host(),
            Query::ConfirmedRead([Ask { key, want: Want::Exact, lock: Lock::None }].into()),
        )
    };
    let mut found = Vec::new();
    for some in copies.chunks(Copied::MAX_COPIES) {
        for (&copy, answer) in some.iter().zip(tx.round(some.iter().map(query).collect()).await?) {
            let Answer::Read { seen, .. } = answer else { return Err(tx.rerun()) };
            found.extend(seen.iter().any(|it| matches!(it.found, Found::Count(_))).then_some(copy));
        }
    }
    Ok(found)
}
