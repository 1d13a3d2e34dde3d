//! Names, by which programs find each other's variables.
//!
//! Each host is created with a map of names, and a name's hash decides which host's map it is in.
//! So naming is transactional, and each name conflicts and parks separately.

use futures_util::future::join_all;
use tessel_wire::{HostId, VarId};

use crate::key::index_of;
use crate::{AnyHandle, Attempt, Error, Handle, Id, Kind, Result, TMap, Tessel, Tx, binding};

const NAME_BYTES: usize = 1024;

pub(crate) fn check(name: &str) -> Result<()> {
    if !(1..=NAME_BYTES).contains(&name.len()) {
        return Err(Error::Invalid(format!("a name has 1 to {NAME_BYTES} bytes")));
    }
    Ok(())
}

type Names = TMap<String, AnyHandle>;

impl Tx {
    /// Gives `handle` a name. Fails with [`Error::NameTaken`] if something else has that name.
    pub fn register(&self, name: &str, handle: &impl Handle) -> impl Future<Output = Attempt<()>> {
        self.operation("`Tx::register`", async move {
            match self.find(name).await? {
                // Any read may yield, so a joined future may have taken the name meanwhile.
                None => match self.replace(name, handle).await? {
                    Some(holder) if holder != *handle.any() => {
                        Err(binding::refuse(self, format!("{name:?} was registered twice at once")))
                    }
                    _ => Ok(()),
                },
                Some(holder) if holder == *handle.any() => Ok(()),
                Some(_) => Err(Error::NameTaken(name.into()).into()),
            }
        })
    }

    /// Gives `handle` a name, and returns whatever had that name before.
    pub fn replace(
        &self,
        name: &str,
        handle: &impl Handle,
    ) -> impl Future<Output = Attempt<Option<AnyHandle>>> {
        self.operation("`Tx::replace`", async move {
            self.map_of(name)?.insert(self, name, handle.any()).await
        })
    }

    /// Frees a name and returns what had it, or fails with [`Error::NotFound`].
    pub fn unregister(&self, name: &str) -> impl Future<Output = Attempt<AnyHandle>> {
        self.operation("`Tx::unregister`", async move {
            let holder = self.map_of(name)?.remove(self, name).await?;
            Ok(holder.ok_or_else(|| Error::NotFound(name.into()))?)
        })
    }

    /// What has this name. Fails with [`Error::NotFound`] or [`Error::WrongKind`].
    pub fn lookup<H: Handle>(&self, name: &str) -> impl Future<Output = Attempt<H>> {
        self.operation("`Tx::lookup`", async move {
            Ok(self.find(name).await?.ok_or_else(|| Error::NotFound(name.into()))?.cast()?)
        })
    }

    /// As [`lookup`](Self::lookup), but [retries](Self::retry) while nothing has the name.
    pub fn wait_for<H: Handle>(&self, name: &str) -> impl Future<Output = Attempt<H>> {
        self.operation("`Tx::wait_for`", async move {
            match self.find(name).await? {
                Some(holder) => Ok(holder.cast()?),
                None => self.retry(),
            }
        })
    }

    /// The names that start with `prefix`, in order. This conflicts with every change to any name.
    ///
    /// It reads them all, whatever the prefix, and one transaction can read about 200,000.
    pub fn names(&self, prefix: &str) -> impl Future<Output = Attempt<Vec<(String, AnyHandle)>>> {
        self.listing("`Tx::names`", move || async move {
            let list = async |host| self.map_on(host)?.entries(self).await;
            // If one host fails, the other listings still finish, so the body may carry on without them.
            let lists = join_all(self.welcome.name_hosts.iter().copied().map(list)).await;
            let mut names = lists.into_iter().collect::<Attempt<Vec<_>>>()?.concat();
            names.retain(|(name, _)| name.starts_with(prefix));
            names.sort_by(|(a, _), (b, _)| a.cmp(b));
            Ok(names)
        })
    }

    pub(crate) async fn find(&self, name: &str) -> Attempt<Option<AnyHandle>> {
        self.map_of(name)?.get(self, name).await
    }

    pub(crate) fn map_of(&self, name: &str) -> Result<Names> {
        check(name)?;
        self.map_on(HostId::of_name(index_of(self.encode(&name)?), &self.welcome.name_hosts))
    }

    fn map_on(&self, host: HostId) -> Result<Names> {
        let id = Id { kind: Kind::Map, var: VarId::names(host), extent: 0 };
        AnyHandle::unheld(self.welcome.cluster, id).cast()
    }
}

/// Each of these is a transaction of its own, around the [`Tx`] method of the same name.
impl Tessel {
    /// Gives `handle` a name. Fails with [`Error::NameTaken`] if something else has that name.
    pub async fn register(&self, name: &str, handle: &impl Handle) -> Result<()> {
        self.atomically(async |tx| tx.register(name, handle).await).await
    }

    /// Gives `handle` a name, and returns whatever had that name before.
    pub async fn replace(&self, name: &str, handle: &impl Handle) -> Result<Option<AnyHandle>> {
        self.atomically(async |tx| tx.replace(name, handle).await).await
    }

    /// Frees a name and returns what had it, or fails with [`Error::NotFound`].
    pub async fn unregister(&self, name: &str) -> Result<AnyHandle> {
        self.atomically(async |tx| tx.unregister(name).await).await
    }

    /// What has this name. Fails with [`Error::NotFound`] or [`Error::WrongKind`].
    pub async fn lookup<H: Handle>(&self, name: &str) -> Result<H> {
        self.atomically(async |tx| tx.lookup(name).await).await
    }

    /// As [`lookup`](Self::lookup), but parks until something has the name. It writes nothing, so
    /// it is safe to drop.
    pub async fn wait_for<H: Handle>(&self, name: &str) -> Result<H> {
        self.atomically(async |tx| tx.wait_for(name).await).await
    }

    /// The names that start with `prefix`, in order.
    pub async fn names(&self, prefix: &str) -> Result<Vec<(String, AnyHandle)>> {
        self.atomically(async |tx| tx.names(prefix).await).await
    }
}
