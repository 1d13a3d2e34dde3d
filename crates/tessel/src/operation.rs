//! What every operation that may wait has in common.
//!
//! Such an operation is a plain function that returns a future, and not an `async fn`. The attempt
//! thus learns of it when it is called, and refuses to commit if the body never awaits it.
//!
//! An operation such as `modify` reads and then writes within one poll. Each poll has the attempt to
//! itself, so tasks on several threads interleave only where they would on one.

use std::pin::Pin;
use std::task::{Context, Poll};

use pin_project_lite::pin_project;
use tessel_worker::{self as worker, OperationId};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::blocking::in_runtime;
use crate::{Attempt, Tx};

pin_project! {
    /// An operation's future. It reports its completion to the attempt, and fails at the call's
    /// deadline. The call cannot enforce that itself while a blocking body has the thread.
    pub(crate) struct Operation<'a, F> {
        tx: &'a Tx,
        id: OperationId,
        runs_alone: bool,
        timer: Option<Pin<Box<Sleep>>>,
        #[pin]
        work: F,
    }
}

impl Tx {
    /// Starts the operation `name`, which `work` carries out.
    pub(crate) fn operation<T, F>(&self, name: &'static str, work: F) -> Operation<'_, F>
    where
        F: Future<Output = Attempt<T>>,
    {
        let id = self.core.start_operation(name);
        Operation { tx: self, id, runs_alone: true, timer: None, work }
    }

    /// As [`Self::operation`], for one that reads in several rounds. If a joined future writes
    /// between them, it reads again, so that its result comes from one point in the attempt.
    pub(crate) fn listing<T, F>(
        &self,
        name: &'static str,
        read: impl Fn() -> F,
    ) -> impl Future<Output = Attempt<T>>
    where
        F: Future<Output = Attempt<T>>,
    {
        self.operation(name, async move {
            loop {
                let before = self.core.mutations()?;
                let result = read().await;
                // An error too may have come of reading partly before a write and partly after it.
                if self.core.mutations().ok().is_none_or(|after| after == before) {
                    return result;
                }
            }
        })
    }

    /// As [`Self::operation`], for one that runs the program's branches. They may wait for other
    /// threads that use the attempt, so it does not keep those out.
    pub(crate) fn branching<T, F>(&self, name: &'static str, work: F) -> Operation<'_, F>
    where
        F: Future<Output = Attempt<T>>,
    {
        let id = self.core.start_operation(name);
        Operation { tx: self, id, runs_alone: false, timer: None, work }
    }
}

impl<T, F: Future<Output = Attempt<T>>> Future for Operation<'_, F> {
    type Output = Attempt<T>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<Attempt<T>> {
        let this = self.project();
        let Tx { core, deadline, .. } = this.tx;
        let time_out = || Poll::Ready(Err(core.time_out().into()));
        if deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return time_out();
        }
        let poll = match *this.runs_alone {
            true => core.alone(|| this.work.poll(cx)),
            false => this.work.poll(cx),
        };
        if poll.is_ready() {
            core.finish_operation(*this.id);
        } else if let Some(deadline) = *deadline {
            let timer =
                this.timer.get_or_insert_with(|| Box::pin(in_runtime(|| sleep_until(deadline))));
            if timer.as_mut().poll(cx).is_ready() {
                return time_out();
            }
        }
        poll
    }
}

/// Counts as an unfinished operation until it is dropped.
///
/// A task can use an attempt only through a `Tx` of its own, and each of those has one of these.
/// So the attempt also refuses to commit ahead of a task that has yet to call its first operation.
pub(crate) struct InUse(worker::Tx, OperationId);

impl InUse {
    pub(crate) fn new(tx: &worker::Tx) -> Self {
        Self(tx.clone(), tx.start_task("a task that has a `Tx` from `on`"))
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.finish_operation(self.1);
    }
}
