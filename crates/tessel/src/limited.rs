//! Giving a limit to library code that commits, such as [`Feed::save`](crate::feed::Feed::save).
//!
//! To drop such a future would hide whether its commit was applied. So at the limit its call of
//! [`atomically`](crate::Tessel::atomically) is stopped instead, as one of `atomically_until` would be.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use tokio::task::coop::unconstrained;

use crate::{DoubtId, Error, Failure};

/// How long the work goes on after its limit, to undo what it has prepared. It can commit no more.
const CLEAN_UP: Duration = Duration::from_secs(1);

tokio::task_local! {
    static LIMIT: Arc<Limit>;
}

#[derive(Default)]
struct Limit {
    is_reached: AtomicBool,
    is_lifted: AtomicBool,
    doubt: OnceLock<DoubtId>,
}

/// Runs `work` until `stop` completes. Its transactions then fail with [`Error::Cancelled`], unless one has
/// a commit on the way, which ends the work in doubt. No more than one of them may write.
///
/// Work that `cleans_up` gets a moment more. Any other ends at once, unless it has committed.
pub async fn until<T>(
    stop: impl Future<Output = ()>,
    cleans_up: bool,
    work: impl Future<Output = T>,
) -> Result<T, Failure> {
    let limit = Arc::<Limit>::default();
    let mut work = pin!(LIMIT.scope(limit.clone(), work));
    let mut work = poll_fn(|cx| match (work.as_mut().poll(cx), limit.doubt.get()) {
        (_, Some(id)) => Poll::Ready(Err(Failure::InDoubt(id.clone()))),
        (poll, None) => poll.map(Ok),
    });
    tokio::select! {
        biased;
        () = stop => limit.is_reached.store(true, Ordering::Relaxed),
        result = &mut work => return result,
    }
    match unconstrained(poll_fn(|cx| Poll::Ready(pin!(&mut work).poll(cx)))).await {
        Poll::Ready(result) => return result,
        Poll::Pending if cleans_up => {
            if let Ok(result) = tokio::time::timeout(CLEAN_UP, &mut work).await {
                return result;
            }
        }
        Poll::Pending => {}
    }
    if limit.is_lifted.load(Ordering::Relaxed) { work.await } else { Err(Error::Cancelled.into()) }
}

/// Whether the calling work has ended in doubt. Work can ask that as [`until`] drops it.
pub fn is_in_doubt() -> bool {
    LIMIT.try_with(|it| it.doubt.get().is_some()).unwrap_or(false)
}

/// Lets the calling work run to its end whatever its limit, because it has committed.
pub(crate) fn lift() {
    _ = LIMIT.try_with(|it| it.is_lifted.store(true, Ordering::Relaxed));
}

/// Completes once the work that polls it has reached its limit, if it has one. [`until`] then polls again.
pub(crate) fn reached() -> impl Future<Output = ()> {
    poll_fn(|_| match LIMIT.try_with(|it| it.is_reached.load(Ordering::Relaxed)) {
        Ok(true) => Poll::Ready(()),
        _ => Poll::Pending,
    })
}

/// Ends the calling work in doubt, if it has a limit. Returns whether it has.
pub(crate) fn end_in_doubt(id: &DoubtId) -> bool {
    LIMIT.try_with(|it| it.doubt.set(id.clone())).is_ok()
}
