//! Timeouts inside a transaction.
//!
//! A delay is kept by the program that made it, and not in the cluster, so it costs no commit and
//! ends on time whatever is down. An attempt that finds one running and retries sets an [`Alarm`],
//! which cuts its park short. The alarm is set only from a retry until the next attempt's body, so
//! it never interrupts a commit.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel_worker::Stop;
use tokio::time::{Sleep, sleep_until};

use crate::blocking::in_runtime;
use crate::{Attempt, Tx};

/// A span of time that a transaction can wait for. Make it outside the body, or each rerun would
/// start it afresh.
///
/// ```
/// use std::time::Duration;
/// use tessel::Delay;
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let jobs = tessel.bag::<u32>().await?;
/// let patience = Delay::new(Duration::from_millis(50));
/// let job = tessel.atomically(async |tx| {
///     let take = async |tx: &tessel::Tx| jobs.take(tx).await.map(Some);
///     tx.or_else(take, async |tx| patience.wait(tx).map(|()| None)).await
/// });
/// assert_eq!(job.await?, None);
/// # Ok(()) }
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delay {
    /// When the delay ends, or `None` if that is too far off for the clock.
    ends: Option<Instant>,
}

impl Delay {
    /// A delay that starts now.
    pub fn new(length: Duration) -> Self {
        Self { ends: Instant::now().checked_add(length) }
    }

    /// A delay that ends at the given instant.
    pub fn until(end: Instant) -> Self {
        Self { ends: Some(end) }
    }

    /// Whether the delay has ended. Time stands still within an attempt. If this returns false and
    /// the attempt retries, the end of the delay wakes it.
    pub fn is_over(&self, tx: &Tx) -> bool {
        let Some(ends) = self.ends else { return false };
        let mut notes = tx.notes.lock();
        let is_over = ends <= *notes.now.get_or_insert_with(Instant::now);
        if !is_over {
            notes.alarm = Some(notes.alarm.map_or(ends, |alarm| alarm.min(ends)));
            drop(notes);
            tx.core.stop_deferring();
        }
        is_over
    }

    /// [Retries](Tx::retry) until it has ended.
    pub fn wait(&self, tx: &Tx) -> Attempt<()> {
        tx.check(self.is_over(tx))
    }
}

/// One call's alarm. See the [module](self).
#[derive(Default)]
pub(crate) struct Alarm(Mutex<State>);

#[derive(Default)]
enum State {
    #[default]
    Off,
    Set(Pin<Box<Sleep>>),
    Rung,
}

impl Alarm {
    /// Sets the alarm if the attempt, whose body has ended, is about to park with a delay running.
    #[inline(always)]
    pub(crate) fn set_by(&self, tx: &Tx) {
        let alarm = tx.notes.lock().alarm;
        if let Some(at) = alarm {
            self.set_if_retried(tx, at);
        }
    }

    #[cold]
    fn set_if_retried(&self, tx: &Tx, at: Instant) {
        if tx.core.stopped() == Some(Stop::Retry) {
            *self.0.lock() = State::Set(Box::pin(in_runtime(|| sleep_until(at.into()))));
        }
    }

    /// Turns it off, and returns whether it had rung.
    #[inline(always)]
    pub(crate) fn reset(&self) -> bool {
        matches!(std::mem::take(&mut *self.0.lock()), State::Rung)
    }

    pub(crate) fn is_set(&self) -> bool {
        matches!(*self.0.lock(), State::Set(_))
    }

    /// Whether the alarm, and not the caller, ended the last wait.
    pub(crate) fn has_rung(&self) -> bool {
        matches!(*self.0.lock(), State::Rung)
    }

    /// Ready when the caller's `stop` is, or else at the moment that the alarm rings.
    pub(crate) fn poll_after(
        &self,
        stop: Pin<&mut impl Future<Output = ()>>,
        cx: &mut Context,
    ) -> Poll<()> {
        let stopped = stop.poll(cx).is_ready();
        let mut state = self.0.lock();
        let next = match &mut *state {
            _ if stopped => State::Off,
            State::Set(sleep) => std::task::ready!(sleep.as_mut().poll(cx).map(|()| State::Rung)),
            State::Off | State::Rung => return Poll::Pending,
        };
        *state = next;
        Poll::Ready(())
    }
}
