//! What a call does for [copied variables](crate::copied) once its body has returned.

use futures_util::future::BoxFuture;
use tessel_wire::HostId;

use super::Finish;
use crate::{Copied, Error, Stop, Tx, Worker};

impl Tx {
    /// Checks what the attempt has assumed, and gives its host any copy that it lacked.
    pub(super) async fn finish_copied(&self, succeeded: bool) -> Result<(), Error> {
        if let Err(Stop::Error(error)) = self.settle_assumptions(succeeded).await {
            return Err(error);
        }
        // A call that is about to park must not wait for anything else, or its wakeup could be late.
        if self.stopped().is_none()
            && let Some((var, host)) = self.missing_copy()
            && !self.worker().session().is_read_only
        {
            self.worker().0.driver.detach(self.worker().clone().add_copy(var, host)).await;
        }
        Ok(())
    }
}

impl Worker {
    /// Makes one attempt at each transaction that this takes. Only speed rests on them, so a failure is ignored.
    fn add_copy(self, var: Copied, host: HostId) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            // If the root cannot be reached, the session goes on using the copies that it knows.
            let mut next = Some(host);
            while let Some(host) = next {
                let mut call = self.errand();
                let Ok(tx) = call.begin().await else { return };
                let Ok(then) = var.mend(&tx, host).await else { return };
                let Ok(finish) = call.finish(true).await else { return };
                self.copied().forget_copies(var);
                next = then.filter(|_| matches!(finish, Finish::Done));
            }
        })
    }
}
