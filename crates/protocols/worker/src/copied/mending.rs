//! Adding the copies that readers lack, and replacing those that are missing or outdated.
//!
//! - An outdated copy's host is asked to drop it, so that whoever still lists it finds it missing. One commit then
//!   unlists it, and makes a disposable copy.
//! - A missing disposable copy is unlisted by one commit, and made again by another. The second thus stores a new
//!   reference, of which the copy's host is told.
//!
//! Each step is safe by itself, and only speed rests on the next.

use tessel_wire::{HostId, Key, Query, VarId};

use super::{Copied, Copies, HostCopy, check_total, new_copy, root_of};
use crate::{Error, Stop, Tx};

/// What an attempt leaves for its call to see to.
#[derive(Clone, Copy, Default)]
pub(crate) struct Chores {
    /// A variable whose root lists a copy on this host that is missing or outdated.
    pub to_replace: Option<(Copied, HostId)>,
}

impl Copied {
    /// Takes the next step towards a readable copy on `host`. Returns the host that another commit must see to, if any.
    pub(crate) async fn mend(self, tx: &Tx, host: HostId) -> Result<Option<HostId>, Stop> {
        let mut copies = self.copies(tx).await?;
        while let Some(old) = copies.outdated(self).find(|it| it.stamp.host() == host) {
            tx.worker().ask(host, Query::DropCopy(old.stamp.var)).await?;
            // Another reader may have made it again already.
            let Err(stop) = tx.count(old.stamp).await else { return Ok(None) };
            self.unlist_if_missing(tx, &copies, stop)?;
            copies = self.copies(tx).await?;
        }
        match copies.on(host) {
            None => self.extend_to(tx, &copies, host).await?,
            Some(copy) => {
                if let Err(stop) = tx.count(copy.stamp).await {
                    return self.unlist_if_missing(tx, &copies, stop).map(|()| Some(host));
                }
            }
        }
        Ok(copies.outdated(self).next().map(|it| it.stamp.host()))
    }

    /// Gives `host` a copy, unless there is no room for more.
    async fn extend_to(self, tx: &Tx, copies: &Copies, host: HostId) -> Result<(), Stop> {
        if copies.all().len() >= Self::MAX_COPIES {
            return Ok(());
        }
        // If the host follows an override meanwhile, the root's host may have lost its part of this commit.
        tx.read(Key::override_mark(host)).await?;
        let own = copies.own(self);
        let (stamp, value) = (tx.count(own.stamp).await?, tx.read(own.value).await?);
        check_total(&value, copies.all().len() + 1)?;
        let mut refs = Vec::from_iter(copies.all().iter().flat_map(|copy| copy.ids()));
        let mut new = HostCopy::disposable(self, host).stamp.var;
        // A restore may have moved an earlier copy from this host, and another may merge the two hosts.
        if refs.iter().any(|&it| VarId { host, ..it } == new) {
            new = VarId::disposable(host, tx.worker().session().names.random());
        }
        refs.extend(new_copy(tx, new.copy(), stamp, &value)?);
        tx.write(self.0.head(), root_of(refs))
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
        tx.ignore_dropped(key)?;
        tx.write(self.0.head(), root_of(rest.all().iter().flat_map(|copy| copy.ids()).collect()))
    }
}

impl Tx {
    /// Keeps the call from parking on a copy that it has found missing, since its host would wake it at once.
    pub(super) fn ignore_dropped(&self, key: Key) -> Result<(), Stop> {
        self.with(|state| {
            state.attempt.view.leave_unwatched(key);
            Ok(())
        })
    }
}
