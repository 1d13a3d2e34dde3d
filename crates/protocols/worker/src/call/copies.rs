//! What a call does for [copied variables](crate::copied) once its body has returned.

use futures_util::future::BoxFuture;

use crate::{Copied, Error, Stop, Tx, Worker};
use tessel_wire::HostId;

impl Tx {
    /// Checks what the attempt has assumed, and gives its host any copy that it lacked.
    pub(super) async fn finish_copied(&self, succeeded: bool) -> Result<(), Error> {
        if let Err(Stop::Error(error)) = self.settle_assumptions(succeeded).await {
            return Err(error);
        }
        // A call that is about to park must not wait for anything else, or its wakeup could be late.
        if self.stopped().is_none()
            && let Some((var, host)) = self.missing_copy()
        {
            self.worker().0.driver.detach(self.worker().clone().add_copy(var, host)).await;
        }
        Ok(())
    }
}

impl Worker {
    /// Makes one attempt at a transaction of its own. Only speed rests on it, so a failure is ignored.
    fn add_copy(self, var: Copied, host: HostId) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let mut call = self.errand();
            // If the root cannot be reached, the session goes on using the copies that it knows.
            if let Ok(tx) = call.begin().await
                && var.extend_to(&tx, host).await.is_ok()
                && call.finish(true).await.is_ok()
            {
                self.copied().forget_copies(var);
            }
        })
    }
}
