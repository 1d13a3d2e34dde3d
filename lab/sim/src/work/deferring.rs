//! A body's deferred operations.

use tessel_worker::{Stop, Supply};

use super::body::Body;
use crate::deferred::{Deferred, update};

impl Body<'_> {
    /// An operation that is run in place is recorded at once. Any other is once its result is known.
    pub(super) async fn defer(&self, operation: &Deferred) -> Result<(), Stop> {
        let (later, stores) = match operation {
            Deferred::Take(sources, stores) => {
                let supplies = sources.iter().copied().map(Supply::Items).collect();
                (self.tx.take_later(supplies).await, &stores[..])
            }
            &Deferred::Add(key, amount) => {
                (self.tx.update_later(update(key, amount)).await, &[][..])
            }
        };
        let result = later.as_ref().ok().and_then(|it| it.provisional());
        {
            let mut history = self.context.history.borrow_mut();
            if later.is_ok() && result.is_none() {
                let before = history.attempt(self.id).ops.len();
                history.deferred_after.entry(self.id).or_insert(before);
            }
            let attempt = history.attempt_mut(self.id);
            match (&later, &result) {
                (Ok(later), None) => attempt.deferred.push((operation.clone(), later.clone())),
                (Ok(_) | Err(Stop::Retry), _) => attempt.ops.extend(operation.ops(result.as_ref())),
                (Err(_), _) => {}
            }
        }
        let later = later?;
        for &store in stores {
            self.tx.store_later(store, &later).await?;
        }
        self.handle_use.results.borrow_mut().push(later);
        Ok(())
    }
}
