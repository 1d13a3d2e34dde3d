//! Variables with a copy on each host. `tessel_worker::Copied` has the protocol.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use tessel_wire::HostId;
use tessel_worker::Copied;

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Kind, Result, Storable, Tessel, Tx};

/// A variable for a setting, which many transactions read and few write. Each host has a copy.
///
/// A read is checked at a host that the transaction uses anyway. If the read comes first in a body it
/// usually sends no message, and the first attempt after a change may then see the old value and be
/// rerun. A write changes every copy at once, so it needs all their hosts.
///
/// A host that joins later gets its copy when a transaction there first reads the variable. There are
/// at most 1,000 copies, and a transaction that uses only other hosts involves one of those as well.
/// A value with handles in it is always fetched, so read such a variable after some other key.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (is_open, orders) = (tessel.copied(false).await?, tessel.counter(0).await?);
/// let order = async |tx: &tessel::Tx| {
///     tx.check(is_open.read(tx).await?)?; // Parks until the shop opens.
///     orders.add(tx, 1)
/// };
/// let open = async |tx: &tessel::Tx| is_open.write(tx, true).await;
/// tokio::try_join!(tessel.atomically(order), tessel.atomically(open))?;
/// # Ok(()) }
/// ```
pub struct TCopied<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TCopied<T>, Kind::Copied);

impl<T: Storable> TCopied<T> {
    /// Its value, with this transaction's own writes taken into account.
    pub fn read(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: DeserializeOwned,
    {
        tx.operation("`TCopied::read`", async move {
            let id = tx.admit(self)?;
            Ok(tx.decode(&Copied(id.var).read(&tx.core).await?, id)?)
        })
    }

    /// Sets every copy, if the transaction commits. Takes a `T` or a `&T`.
    pub fn write(&self, tx: &Tx, value: impl Borrow<T>) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TCopied::write`", async move {
            let id = tx.admit(self)?;
            Copied(id.var).write(&tx.core, tx.encode(value.borrow())?).await?;
            Ok(())
        })
    }
}

impl Tx {
    /// Creates a variable with a copy on [`home`](Self::home) and on each of `hosts`. It comes to
    /// exist if the transaction commits.
    pub fn copied<T: Storable>(&self, hosts: &[HostId], value: T) -> Attempt<TCopied<T>> {
        self.copied_from(hosts, &value)
    }

    fn copied_from<T: Storable>(&self, hosts: &[HostId], value: &T) -> Attempt<TCopied<T>> {
        hosts.iter().try_for_each(|&host| self.on(host).creating_host().map(drop))?;
        let var = Copied::create(&self.core, self.creating_host()?, hosts, &self.encode(value)?)?;
        Ok(self.handle_on(Kind::Copied, var.0, 0))
    }
}

impl Tessel {
    /// Creates a variable with a copy on every host, in a transaction of its own.
    pub async fn copied<T: Storable>(&self, value: T) -> Result<TCopied<T>> {
        let hosts = self.hosts().await?;
        self.atomically(async |tx| tx.copied_from(&hosts, &value)).await
    }
}
