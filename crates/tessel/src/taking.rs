//! An operation that removes a value has no effect if that value is not of its caller's type.
//!
//! Most of Rust's operations decode the value before they write. A binding can decode it only afterwards, so it runs
//! the operation by [`take`], and calls [`give_back`] if that fails.

use std::future::poll_fn;
use std::pin::pin;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_worker::{Items, Writes};

use crate::value::repeats;
use crate::{Attempt, Dynamic, Id, Tx};

impl Tx {
    /// Takes the next of `items`, which belong to `id`.
    pub(crate) async fn pop<T: Serialize + DeserializeOwned>(
        &self,
        items: Items,
        id: Id,
    ) -> Attempt<T> {
        let (item, writes) = self.with_writes(self.core.pop(items)).await;
        self.decode(&item?, id).or_else(|error| {
            self.core.undo(writes)?;
            Err(error.into())
        })
    }

    /// Runs an operation, and gives all that it has written too.
    async fn with_writes<T>(&self, operation: impl Future<Output = T>) -> (T, Option<Writes>) {
        let (mut operation, mut writes) = (pin!(operation), None);
        let result =
            poll_fn(|cx| self.core.noting_writes(&mut writes, || operation.as_mut().poll(cx)))
                .await;
        (result, writes)
    }
}

/// Runs an operation that returns what it removes or replaces. The caller chooses a `token` to know it by.
pub async fn take(
    tx: &Tx,
    token: u64,
    operation: impl Future<Output = Attempt<Dynamic>>,
) -> Attempt<Dynamic> {
    let (taken, writes) = tx.with_writes(operation).await;
    let mut taken = taken?;
    tx.notes.lock().taken.extend(writes.map(|it| (token, it)));
    repeats::keep_last(&mut taken);
    Ok(taken)
}

/// Undoes the latest operation that has succeeded under `token`, if any has. It fails the attempt if that has
/// written since, or has seen the removal.
pub fn give_back(tx: &Tx, token: u64) -> Attempt<()> {
    let writes = tx.notes.lock().taken.remove(&token);
    if writes.is_some() { Ok(tx.core.undo(writes)?) } else { Ok(()) }
}
