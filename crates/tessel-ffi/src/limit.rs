//! Deadlines and cancellation.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use tessel::{DoubtId, Error, Failure, Tx, binding};
use tokio::select;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use crate::{ErrorKind, Fault};

/// When the waits of one call must end: at its deadline, when it is cancelled, or when its
/// connection is closed. Clones share one state.
#[derive(Clone)]
pub struct Limit(Arc<Shared>);

struct Shared {
    deadline: Option<Instant>,
    /// Cancelled by [`Limit::cancel`], and by the connection's closing.
    stop: CancellationToken,
    cancelled_by_caller: AtomicBool,
}

impl Limit {
    /// The limit of a call that starts now, on a connection that cancels `closed` as it closes.
    pub fn new(closed: &CancellationToken, timeout: Option<Duration>) -> Self {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let cancelled_by_caller = AtomicBool::new(false);
        Self(Arc::new(Shared { deadline, stop: closed.child_token(), cancelled_by_caller }))
    }

    /// Ends the call's waits now.
    pub fn cancel(&self) {
        self.0.cancelled_by_caller.store(true, Ordering::SeqCst);
        self.0.stop.cancel();
    }

    /// Runs `work`, which must be safe to drop, until it finishes or the limit is reached.
    pub async fn run<T>(self, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        select! {
            biased;
            result = pin!(work) => result,
            () = self.reached() => Err(self.error().into()),
        }
    }

    /// As [`Self::run`], for a request about a feed. If the limit finds its commit on the way, it ends in doubt.
    pub fn run_feed<T, F>(self, verb: &str, work: F) -> impl Future<Output = F::Output> + use<T, F>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let commits = ["feed.open", "feed.save", "feed.seek", "feed.drop"].contains(&verb);
        let cleans_up = verb == "feed.open";
        async move {
            if !commits {
                return self.run(work).await;
            }
            match binding::until(self.reached(), cleans_up, work)
                .await
                .unwrap_or_else(|it| Err(it.into()))
            {
                Err(Fault { kind: ErrorKind::Cancelled, .. }) => Err(self.error().into()),
                result => result,
            }
        }
    }

    /// As [`Self::run`], for work that resolves `id`. At the limit the commit is still in doubt, and any other
    /// error would say that it was not applied.
    pub async fn run_resolving<T>(
        self,
        id: DoubtId,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        self.run(work).await.map_err(|fault| match fault.kind {
            ErrorKind::Timeout | ErrorKind::Cancelled | ErrorKind::Closed => {
                Failure::InDoubt(id).into()
            }
            _ => fault,
        })
    }

    /// Ends the attempt if the limit has been reached. Call it before each operation, since one that
    /// need not wait would otherwise never meet the limit.
    pub fn admit(&self, tx: &Tx) -> Result<(), Error> {
        if self.0.stop.is_cancelled() || self.is_late() {
            binding::time_out(tx);
            return Err(self.error());
        }
        Ok(())
    }

    /// Has the attempt's claim, if it finds no item, park before the deadline.
    pub(crate) fn shorten_standing(&self, tx: &Tx) {
        if let Some(deadline) = self.0.deadline {
            binding::park_before(tx, deadline);
        }
    }

    fn is_late(&self) -> bool {
        self.0.deadline.is_some_and(|deadline| deadline <= Instant::now())
    }

    /// Why the limit was reached.
    pub(crate) fn error(&self) -> Error {
        if self.0.cancelled_by_caller.load(Ordering::SeqCst) {
            Error::Cancelled
        } else if self.0.stop.is_cancelled() {
            Error::Closed
        } else {
            Error::Timeout
        }
    }

    /// The error of work that was to stop at this limit, with the reason if it has.
    pub(crate) fn explain(&self, error: Error) -> Error {
        if matches!(error, Error::Cancelled) { self.error() } else { error }
    }

    pub(crate) async fn reached(&self) {
        // A timer needs a runtime, and a call that is given up after its connection has closed has
        // none. So the timer is made only if it is polled.
        let timer =
            OptionFuture::from(self.0.deadline.map(async |at| sleep_until(at.into()).await));
        // No thread runs the timers while a blocking body computes, so check the clock as well.
        let is_late =
            |_: &mut Context| if self.is_late() { Poll::Ready(()) } else { Poll::Pending };
        select! {
            biased;
            () = self.0.stop.cancelled() => {}
            () = poll_fn(is_late) => {}
            Some(()) = timer => {}
        }
    }
}

/// A number of seconds as a duration. A negative number is zero, and a huge one never ends.
pub fn span(seconds: f64) -> Result<Duration, Error> {
    if seconds.is_nan() {
        return Err(Error::Invalid("a time must be a number of seconds".into()));
    }
    Ok(Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX))
}

#[test]
fn a_timed_call_on_a_closed_connection_ends_without_a_runtime() {
    let closed = CancellationToken::new();
    let limit = Limit::new(&closed, Some(Duration::from_secs(3600)));
    closed.cancel();
    assert!(futures_util::FutureExt::now_or_never(limit.reached()).is_some());
}
