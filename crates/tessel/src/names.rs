//! Names, by which programs find each other's variables.
//!
//! A name hashes to one of a fixed number of buckets, which are ordinary variables spread over the
//! hosts. So naming is transactional, and whoever waits for a name parks on its bucket alone.
//! `docs/values.md` specifies the hash and a bucket's contents.

use std::collections::BTreeMap;

use tessel_wire::{Key, Value, VarId};

use crate::{AnyHandle, Attempt, Error, Handle, Id, Kind, Result, Tessel, Tx};

const BUCKETS: u64 = VarId::ROOT_LEN;
const NAME_BYTES: usize = 1024;

type Bucket = BTreeMap<String, AnyHandle>;

impl Tx {
    /// Gives `handle` a name. Fails with [`Error::NameTaken`] if something else has that name.
    pub async fn register(&self, name: &str, handle: &impl Handle) -> Attempt<()> {
        match self.find(name).await? {
            None => self.replace(name, handle).await.map(drop),
            Some(holder) if holder == *handle.any() => Ok(()),
            Some(_) => Err(Error::NameTaken(name.into()).into()),
        }
    }

    /// Gives `handle` a name, and returns whatever had that name before.
    pub async fn replace(&self, name: &str, handle: &impl Handle) -> Attempt<Option<AnyHandle>> {
        let (key, mut bucket) = self.bucket_of(name).await?;
        let before = bucket.insert(name.into(), handle.any().clone());
        self.core.write(key, self.encode(&bucket)?)?;
        Ok(before)
    }

    /// Frees a name and returns what had it, or fails with [`Error::NotFound`].
    pub async fn unregister(&self, name: &str) -> Attempt<AnyHandle> {
        let (key, mut bucket) = self.bucket_of(name).await?;
        let holder = bucket.remove(name).ok_or_else(|| Error::NotFound(name.into()))?;
        self.core.write(key, self.encode(&bucket)?)?;
        Ok(holder)
    }

    /// What has this name. Fails with [`Error::NotFound`] or [`Error::WrongKind`].
    pub async fn lookup<H: Handle>(&self, name: &str) -> Attempt<H> {
        Ok(self.find(name).await?.ok_or_else(|| Error::NotFound(name.into()))?.cast()?)
    }

    /// As [`lookup`](Self::lookup), but [retries](Self::retry) while nothing has the name.
    pub async fn wait_for<H: Handle>(&self, name: &str) -> Attempt<H> {
        match self.find(name).await? {
            Some(holder) => Ok(holder.cast()?),
            None => self.retry(),
        }
    }

    /// The names that start with `prefix`, in order. This conflicts with every change to any name.
    pub async fn names(&self, prefix: &str) -> Attempt<Vec<(String, AnyHandle)>> {
        let keys: Vec<_> = (0..BUCKETS).map(|number| self.bucket_key(number)).collect();
        let mut names = Bucket::new();
        for (value, key) in self.core.read_many(&keys).await?.iter().zip(keys) {
            names.extend(
                decode(self, value, key)?.into_iter().filter(|(name, _)| name.starts_with(prefix)),
            );
        }
        Ok(names.into_iter().collect())
    }

    async fn find(&self, name: &str) -> Attempt<Option<AnyHandle>> {
        Ok(self.bucket_of(name).await?.1.remove(name))
    }

    async fn bucket_of(&self, name: &str) -> Attempt<(Key, Bucket)> {
        if !(1..=NAME_BYTES).contains(&name.len()) {
            return Err(Error::Invalid(format!("a name has 1 to {NAME_BYTES} bytes")).into());
        }
        let key = self.bucket_key(u64::from(crc32fast::hash(name.as_bytes())) % BUCKETS);
        Ok((key, decode(self, &self.core.read(key).await?, key)?))
    }

    fn bucket_key(&self, number: u64) -> Key {
        let hosts = &self.welcome.name_hosts;
        VarId::root(hosts[number as usize % hosts.len()]).at(number)
    }
}

fn decode(tx: &Tx, value: &Value, key: Key) -> Result<Bucket> {
    if value.bytes().is_empty() {
        return Ok(Bucket::new());
    }
    tx.decode(value, Id { kind: Kind::Var, var: key.var, extent: key.index })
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
