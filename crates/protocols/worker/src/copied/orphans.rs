//! An **orphan** is a copy that its root does not list, because an override has lost the commit that added it.
//! Readers may still use it, since they ask only its own host.
//!
//! - The first write after an override of the root's host asks every other host for an orphan, and lists those again.
//! - That write raises the stamps' versions past the [mark](Key::override_mark), so later ones ask no one.

use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, Ask, Found, HostId, Key, Lock, Query, Want};

use super::{Copied, Copies, HostCopy, root_of};
use crate::{Stop, Tx, rules};

impl Copied {
    /// Every copy that a reader may be using.
    pub(super) async fn copies_to_write(self, tx: &Tx) -> Result<Copies, Stop> {
        let (root, mark) = (self.0.head(), Key::override_mark(self.0.host));
        let is_new = tx.with(|state| Ok(state.attempt.changes.created(self.0).is_some()))?;
        if is_new || !rules::WritesListOrphans.kept() {
            return self.copies(tx).await;
        }
        tx.read_many(&[root, mark]).await?;
        let copies = self.copies(tx).await?;
        let near = copies.nearest([self.0.host], tx.home());
        let stamps = Vec::from_iter(copies.all().iter().map(|copy| copy.stamp));
        let is_first = tx.run(|attempt| {
            attempt.view.leave_unwatched(mark);
            attempt.require_known(near.value, &stamps)?;
            let version = |key| attempt.view.known(key).map(|it| it.version);
            Ok(version(near.stamp) < version(mark))
        });
        if is_first.await? { Box::pin(self.list_orphans(tx, copies)).await } else { Ok(copies) }
    }

    async fn list_orphans(self, tx: &Tx, listed: Copies) -> Result<Copies, Stop> {
        let Response::Map(map) = tx.worker().request(Request::Map).await? else {
            unreachable!("the session passes on only a response that suits");
        };
        let lacks = |&host: &HostId| host != HostId::DIRECTORY && listed.on(host).is_none();
        let hosts = map.hosts.keys().copied().filter(lacks);
        let found = existing(tx, hosts.map(|it| HostCopy::expected(self, it)).collect()).await?;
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
