//! Guarded additions that a host runs.

use std::ops::{Bound, RangeBounds};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Bounds;
use tessel_wire::deferred::Update;

use super::Later;
use crate::{Attempt, TVar, Tx};

/// A type of whole number that a host can add to. No sum may be over `i64::MAX`.
pub trait Integer: Copy + Into<i128> + Serialize + DeserializeOwned {
    #[doc(hidden)]
    const RANGE: (Self, Self);
}

macro_rules! integers {
    ($($type:ty),*) => {$(
        impl Integer for $type {
            const RANGE: (Self, Self) = (Self::MIN, Self::MAX);
        }
    )*};
}

integers!(i8, i16, i32, i64, u8, u16, u32, u64);

pub(crate) fn bounds<N: Integer>(range: &impl RangeBounds<N>) -> Bounds {
    let end = |bound: Bound<&N>, inward: i128, open: i64| {
        let end = match bound {
            Bound::Included(&end) => end.into(),
            Bound::Excluded(&end) => end.into() + inward,
            Bound::Unbounded => open.into(),
        };
        end.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    };
    Bounds { min: end(range.start_bound(), 1, i64::MIN), max: end(range.end_bound(), -1, i64::MAX) }
}

impl<T> TVar<T> {
    /// Adds `amount` to it and gives the sum, or [retries](Tx::retry) if that would be outside `guard`.
    ///
    /// Its host does the addition as it commits, so such transactions never conflict. See [`Later`]. A sum
    /// that a `T` cannot hold is an [`Overflow`](crate::Error::Overflow).
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let last_ticket = tessel.var(0_u32).await?;
    /// let ticket = tessel.atomically(async |tx| last_ticket.add_later(tx, 1, ..=500).await);
    /// assert_eq!(ticket.await?.get()?, 1);
    /// # Ok(()) }
    /// ```
    pub fn add_later(
        &self,
        tx: &Tx,
        amount: i64,
        guard: impl RangeBounds<T>,
    ) -> impl Future<Output = Attempt<Later<T>>>
    where
        T: Integer,
    {
        self.add_to_field_later(tx, &[], amount, guard)
    }

    /// As [`add_later`](Self::add_later), for a field of type `N` in the record that it holds. `path` has
    /// the field's stored name, after those of any fields that lead to it.
    pub fn add_to_field_later<N: Integer>(
        &self,
        tx: &Tx,
        path: &[&str],
        amount: i64,
        guard: impl RangeBounds<N>,
    ) -> impl Future<Output = Attempt<Later<N>>> {
        let (guard, range) = (bounds(&guard), bounds(&(N::RANGE.0..=N::RANGE.1)));
        self.update_later(tx, path, amount, guard, range)
    }

    pub(super) fn update_later<N: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        path: &[&str],
        amount: i64,
        guard: Bounds,
        range: Bounds,
    ) -> impl Future<Output = Attempt<Later<N>>> {
        tx.operation("`TVar::add_later`", async move {
            let (id, path) = (tx.admit(self)?, path.iter().map(|&name| name.into()).collect());
            let update = Update { key: id.key(), path, amount, guard, range };
            Ok(Later::plain(tx, tx.core.update_later(update).await?, id))
        })
    }
}
