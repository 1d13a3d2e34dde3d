//! A **reader**: one use of a cut, from asking for it until it is dropped.
//!
//! Its requests change nothing, so they are repeated on a new connection as queries are.
//!
//! An image keeps what it refers to only while it lasts. So the reader adopts a reference, and then checks that
//! the image and its cover still last. Only then may the reference reach a program.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_base::rules::ReferencesNeedCover;
use tessel_wire::snapshot::{
    Cut, Failure, ImageAt, Page, Read, Reply, Request, Scan, Scope, cover_of,
};
use tessel_wire::worker::{self, Response};
use tessel_wire::{Answer, Format, HostId, Key, Priority, Query, Seen, VarId, Want, limits};

use super::pending::Pending;
use super::{Error, Hold, Worker, lock};

/// How many pages a reader may have asked for ahead of its scans.
const PAGES_AHEAD: usize = 128;

pub struct Reader {
    lease: Lease,
    cut: Cut,
    ends: Time,
    /// How many connections had been lost when the cut was last made known to a node.
    connections_lost: AtomicU64,
    ahead: Mutex<VecDeque<(Scan, Pending)>>,
    kept: Mutex<FxHashMap<VarId, Hold>>,
    /// The first host that was wanted, and is not in the cut.
    pub missed: OnceLock<HostId>,
}

/// Ends the reader when it is dropped, even if its cut has yet to come.
struct Lease {
    worker: Worker,
    id: Priority,
}

impl Lease {
    fn wrap(&self, request: Request) -> worker::Request {
        worker::Request::Snapshot(self.id, request.into())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.worker.notify(self.wrap(Request::Close));
    }
}

impl Reader {
    /// Waits for a cut that has every commit which returned before this call.
    pub async fn open(worker: &Worker, scope: Scope, life: Duration) -> Result<Self, Error> {
        let id = worker.drive(|session, now| session.names.priority(now));
        let lease = Lease { worker: worker.clone(), id };
        let connections_lost = worker.session().connections_lost.into();
        let life_ms = life.as_millis().try_into().unwrap_or(u64::MAX);
        let pending = worker.submit(lease.wrap(Request::Open { scope, life_ms }), Vec::new())?;
        let Reply::Opened(cut) = reply_to(pending).await? else { return Err(inapt()) };
        let (ends, (ahead, kept, missed)) = (worker.0.driver.now() + life, Default::default());
        Ok(Self { lease, cut, ends, connections_lost, ahead, kept, missed })
    }

    pub fn image(&self, host: HostId) -> Result<ImageAt, Error> {
        let found = self.cut.images.binary_search_by_key(&host, |image| image.host);
        found.map(|at| self.cut.images[at]).map_err(|_| {
            _ = self.missed.set(host);
            Error::Invalid(format!("host {host} was not in the cluster when the snapshot began"))
        })
    }

    /// The cut's position in the feed.
    pub async fn position(&self) -> Result<tessel_wire::feed::Position, Error> {
        let has = |host| self.cut.images.binary_search_by_key(&host, |it| it.host).is_ok();
        self.lease.worker.position_of_cut(self.cut.stamp, has).await
    }

    /// Answers all of these, from their hosts side by side.
    pub async fn look_up(&self, wants: Vec<(Key, Want)>) -> Result<Vec<(Key, Want, Seen)>, Error> {
        let mut by_host = BTreeMap::<HostId, VecDeque<_>>::new();
        wants.into_iter().for_each(|it| by_host.entry(it.0.host()).or_default().push_back(it));
        let lookups = by_host.into_iter().map(|(host, wants)| self.look_up_at(host, wants));
        Ok(try_join_all(lookups).await?.into_iter().flatten().collect())
    }

    /// Makes sure of holds on these variables, which last as long as the reader. Each comes with the host whose
    /// image refers to it.
    pub async fn keep(&self, mut refs: Vec<(HostId, VarId)>) -> Result<(), Error> {
        refs.retain(|(_, var)| !lock(&self.kept).contains_key(var));
        if refs.is_empty() {
            return Ok(());
        }
        let Lease { worker, id } = &self.lease;
        let holds = worker.update(|session, _| {
            let holds = Vec::from_iter(refs.iter().map(|&(_, var)| (var, session.holds.take(var))));
            refs.iter().for_each(|&(_, var)| session.holds.adopt_if_unconfirmed(var));
            holds
        });
        let owners = BTreeSet::from_iter(refs.iter().map(|(_, var)| var.host));
        try_join_all(owners.into_iter().map(|host| worker.enrol_adopted(host, *id, 1))).await?;
        let sources = BTreeSet::from_iter(refs.into_iter().map(|(source, _)| source));
        try_join_all(sources.into_iter().map(|host| self.check(host))).await?;
        lock(&self.kept).extend(holds);
        Ok(())
    }

    /// Fails unless the host has kept all that its image refers to until now.
    async fn check(&self, host: HostId) -> Result<(), Error> {
        let image = self.collect(self.ask(host, Read::Keys(Vec::new()))?);
        let cover =
            self.lease.worker.ask(host, Query::Import(cover_of(host, self.image(host)?.term)));
        match try_join(image, cover).await? {
            (_, Answer::Conflict) if ReferencesNeedCover.kept() => {
                Err(Error::Snapshot(Failure::Lost(host)))
            }
            _ => Ok(()),
        }
    }

    /// Asks for a page that [`Self::page`] is soon to be called for.
    pub fn read_ahead(&self, scan: Scan) {
        let ahead = &mut *lock(&self.ahead);
        if ahead.iter().all(|(asked, _)| *asked != scan)
            && let Ok(pending) = self.ask(scan.from.host(), Read::Scan(scan))
        {
            ahead.push_front((scan, pending));
            ahead.truncate(PAGES_AHEAD);
        }
    }

    pub async fn page(&self, scan: Scan) -> Result<Page, Error> {
        let early = {
            let ahead = &mut *lock(&self.ahead);
            ahead.iter().position(|(asked, _)| *asked == scan).and_then(|at| ahead.remove(at))
        };
        let pending =
            early.map_or_else(|| self.ask(scan.from.host(), Read::Scan(scan)), |it| Ok(it.1))?;
        match self.collect(pending).await? {
            Reply::Page(page) => Ok(page),
            _ => Err(Error::NotFound(scan.from.var.head())),
        }
    }

    /// What a host's clock for delays shows now. The cluster must use format 0.4.
    pub async fn delay_clock_us(&self, host: HostId) -> Result<u64, Error> {
        match self.collect(self.ask(host, Read::DelayClock)?).await? {
            Reply::DelayClock { us } => Ok(us),
            _ => Err(inapt()),
        }
    }

    /// How long the reader may still be used.
    pub fn life_left(&self) -> Result<Duration, Error> {
        let now = self.lease.worker.0.driver.now();
        if now < self.ends { Ok(self.ends - now) } else { Err(Error::Snapshot(Failure::Expired)) }
    }

    async fn look_up_at(
        &self,
        host: HostId,
        mut wants: VecDeque<(Key, Want)>,
    ) -> Result<Vec<(Key, Want, Seen)>, Error> {
        let mut found = Vec::with_capacity(wants.len());
        while !wants.is_empty() {
            let asked = wants.iter().take(limits::SNAPSHOT_KEYS).cloned().collect();
            match self.collect(self.ask(host, Read::Keys(asked))?).await? {
                Reply::Seen(seen) if (1..=wants.len()).contains(&seen.len()) => {
                    let answered = wants.drain(..seen.len()).zip(seen);
                    found.extend(answered.map(|((key, want), seen)| (key, want, seen)));
                }
                _ => return Err(inapt()),
            }
        }
        Ok(found)
    }

    fn ask(&self, host: HostId, read: Read) -> Result<Pending, Error> {
        let request = Request::Read(self.cut.id, self.image(host)?, read);
        self.lease.worker.submit(self.lease.wrap(request), Vec::new())
    }

    async fn collect(&self, pending: Pending) -> Result<Reply, Error> {
        let reply = reply_to(pending).await;
        let life_ms = self.life_left()?.as_millis() as u64;
        let lost = self.lease.worker.session().connections_lost;
        if self.connections_lost.swap(lost, Ordering::Relaxed) != lost {
            let resume = Request::Resume { cut: self.cut.clone(), life_ms };
            self.lease.worker.notify(self.lease.wrap(resume));
        }
        reply
    }
}

impl Worker {
    /// The format that the cluster uses, as its node last heard.
    pub async fn format_in_use(&self) -> Result<Format, Error> {
        let Response::Map(map) = self.request(worker::Request::Map).await? else {
            return Err(inapt());
        };
        Ok(map.formats.in_use)
    }
}

async fn reply_to(pending: Pending) -> Result<Reply, Error> {
    let Response::Snapshot(reply) = pending.await? else { return Err(inapt()) };
    match *reply {
        Reply::Failed(Failure::Unreachable(host)) => Err(Error::Unreachable(Some(host))),
        Reply::Failed(failure) => Err(Error::Snapshot(failure)),
        reply => Ok(reply),
    }
}

pub fn inapt() -> Error {
    Error::Invalid("a host's answer does not fit the question".into())
}
