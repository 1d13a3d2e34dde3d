//! Durable timers.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::time::SystemTime;

use tessel_wire::{Delivery, Due, Shape, Value, VarId};

use crate::handle::typed_handle;
use crate::{
    AnyHandle, Attempt, Handle, Kind, Result, Storable, TBag, TBoundedBag, TQueue, Tessel, Tx,
};

/// Puts an item in a bag or queue at a later time, whatever has been restarted by then.
///
/// Arming, moving and cancelling a timer are writes like any others: they happen if the transaction
/// commits, and compose under [`Tx::or_else`] and [`Tx::retry`]. Firing is a transaction too, which
/// the target's host runs. So an item is either delivered or cancelled, exactly once.
///
/// A time is a [`Duration`](std::time::Duration) from the commit, or a [`SystemTime`]. A duration
/// is elapsed time, which includes outages and ignores steps of the wall clocks. A `SystemTime` has
/// come when the wall clock of the host's leader shows it. A timer whose target is full waits for
/// room. An armed timer is kept even if no one refers to it.
///
/// ```
/// use std::time::Duration;
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let reminders = tessel.queue::<u32>().await?;
/// let remind = async |order: u32, after: Duration| {
///     tessel.atomically(async |tx| reminders.put_later(tx, order, after)).await
/// };
/// let unpaid = remind(1, Duration::from_secs(3600)).await?;
/// remind(2, Duration::from_millis(10)).await?;
/// assert!(tessel.atomically(async |tx| unpaid.cancel(tx).await).await?);
/// assert_eq!(tessel.atomically(async |tx| reminders.pop(tx).await).await?, 2);
/// # Ok(()) }
/// ```
pub struct TTimer {
    any: AnyHandle,
    holds: PhantomData<()>,
}

typed_handle!([] TTimer, Kind::Timer);

/// A [`TBag`], a [`TBoundedBag`] or a [`TQueue`]: what a [`TTimer`] can put an item in.
pub trait Target: Handle {
    /// What it holds.
    type Item;
}

impl TTimer {
    /// Has the timer put `item` in `target` when it is `due`, in place of whatever it was armed to
    /// do. The two must be on one host. Takes an item or a reference to one.
    pub fn arm<C: Target<Item: Storable>>(
        &self,
        tx: &Tx,
        target: &C,
        item: impl Borrow<C::Item>,
        due: impl Into<Due>,
    ) -> Attempt<()> {
        Ok(tx.core.arm(tx.admit(self)?.var, &tx.delivery(target, item.borrow(), due.into())?)?)
    }

    /// Disarms it. Returns whether it was still armed, in which case its item is never delivered.
    pub fn cancel(&self, tx: &Tx) -> impl Future<Output = Attempt<bool>> {
        tx.operation("`TTimer::cancel`", async move {
            Ok(tx.core.cancel(tx.admit(self)?.var).await?.is_some())
        })
    }

    /// Changes when it is due, if it is still armed. Returns whether it was.
    pub fn reschedule(&self, tx: &Tx, due: impl Into<Due>) -> impl Future<Output = Attempt<bool>> {
        let due = due.into();
        tx.operation("`TTimer::reschedule`", async move {
            Ok(tx.core.reschedule(tx.admit(self)?.var, due).await?)
        })
    }

    /// When it is due, if it is still armed. A fault can make a delay end after that time. A delay
    /// that this transaction has set is counted from now.
    pub fn due(&self, tx: &Tx) -> impl Future<Output = Attempt<Option<SystemTime>>> {
        tx.operation("`TTimer::due`", async move { tx.due(tx.admit(self)?.var).await })
    }
}

macro_rules! target {
    ($($name:ident),*) => {$(
        impl<T> Target for $name<T> {
            type Item = T;
        }

        impl<T: Storable> $name<T> {
            /// Adds an item when it is `due`, by a new [`TTimer`]. Takes a `T` or a `&T`.
            pub fn put_later(
                &self,
                tx: &Tx,
                item: impl Borrow<T>,
                due: impl Into<Due>,
            ) -> Attempt<TTimer> {
                let timer = tx.core.schedule(&tx.delivery(self, item.borrow(), due.into())?)?;
                Ok(tx.handle_on(Kind::Timer, timer, 0))
            }
        }
    )*};
}

target!(TBag, TBoundedBag, TQueue);

impl Tx {
    /// Creates a timer on [`home`](Self::home) that is not armed. It comes to exist if the
    /// transaction commits.
    pub fn timer(&self) -> Attempt<TTimer> {
        self.create(Kind::Timer, 0, Shape::Timer(Value::default()))
    }

    fn delivery(&self, target: &impl Target, item: &impl Storable, due: Due) -> Result<Delivery> {
        Ok(Delivery {
            schedule: due.into(),
            target: self.admit(target)?.var,
            item: self.encode(item)?,
        })
    }

    async fn due(&self, timer: VarId) -> Attempt<Option<SystemTime>> {
        let pending = self.core.pending(timer).await?;
        Ok(pending.map(|it| it.schedule.expected(SystemTime::now().into()).into()))
    }
}

impl Tessel {
    /// Creates a timer on [`home`](Self::home) that is not armed, in a transaction of its own.
    pub async fn timer(&self) -> Result<TTimer> {
        self.atomically(async |tx| tx.timer()).await
    }
}
