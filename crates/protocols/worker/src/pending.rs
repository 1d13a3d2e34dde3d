//! Guards for what a call has open in the session: a request that it awaits, or a body that it
//! runs. Dropping a guard cleans up, so it makes no difference how a call ends.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tessel_base::Time;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Priority, Query, RequestId};

use super::session::{Kind, Need, Owner, Place};
use super::{Error, InDoubt, Worker};

/// A request, and the future of its response.
pub struct Pending {
    worker: Worker,
    /// None once the session has forgotten the request.
    id: Option<RequestId>,
}

impl Worker {
    /// The request may go only on a connection that is enrolled at the hosts in `enrolled_at`.
    pub(super) fn submit(
        &self,
        request: Request,
        enrolled_at: Vec<HostId>,
    ) -> Result<Pending, Error> {
        self.enqueue(request, enrolled_at, false)
    }

    fn enqueue(
        &self,
        request: Request,
        enrolled_at: Vec<HostId>,
        has_locks: bool,
    ) -> Result<Pending, Error> {
        let need = Need::of(&request, has_locks)?;
        let id = self.update(|session, _| session.submit(request, enrolled_at, need))?;
        Ok(Pending { worker: self.clone(), id: Some(id) })
    }

    /// Waits until a new call of this kind may start. If it has waited, the result has its credit reserved.
    pub(super) async fn await_credit(&self, kind: Kind) -> Option<Owner> {
        struct Waiting<'a>(&'a Worker, Option<Place>);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                if let Some(place) = self.1 {
                    self.0.update(|session, _| session.stop_waiting_for_credit(place));
                }
            }
        }
        let mut waiting = Waiting(self, None);
        poll_fn(|cx| {
            let owner = waiting.1.map(Owner::Started);
            self.update(|session, now| session.poll_credit(kind, &mut waiting.1, cx.waker(), now))
                .map(|()| owner)
        })
        .await
    }

    /// One round: an answer for each query, in order.
    pub(super) async fn query(
        &self,
        priority: Priority,
        attempt: u32,
        queries: Vec<(HostId, Query)>,
        enrolled_at: Vec<HostId>,
    ) -> Result<Vec<Answer>, Error> {
        if queries.is_empty() {
            return Ok(Vec::new());
        }
        self.submit(Request::Query { priority, attempt, queries }, enrolled_at)?.answers().await
    }

    /// A round that may ask for locks. `has_locks` is whether its call may hold some already.
    pub(super) async fn read(
        &self,
        (priority, attempt, has_locks): (Priority, u32, bool),
        queries: Vec<(HostId, Query)>,
    ) -> Result<Vec<Answer>, Error> {
        if queries.is_empty() {
            return Ok(Vec::new());
        }
        let request = Request::Query { priority, attempt, queries };
        self.enqueue(request, Vec::new(), has_locks)?.answers().await
    }
}

impl Pending {
    async fn answers(self) -> Result<Vec<Answer>, Error> {
        match self.await? {
            Response::Answers(answers) => Ok(answers),
            _ => unreachable!("the session passes on only a response that suits"),
        }
    }

    /// Stops waiting for a commit. Unless this returns an `InDoubt`, the commit is never applied.
    pub fn give_up(mut self) -> Option<InDoubt> {
        let id = self.id.take()?;
        self.worker.update(|session, _| session.give_up(id))
    }
}

impl Future for Pending {
    type Output = Result<Response, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let id = self.id.expect("a response is yielded once");
        let mut session = self.worker.session();
        if let Err(closed) = ready!(session.poll_ended(id, cx.waker())) {
            return Poll::Ready(Err(closed));
        }
        let now = self.worker.0.driver.now();
        let result = session.retire(id, now);
        self.worker.leave(session, now);
        self.id = None;
        Poll::Ready(result)
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.worker.update(|session, now| session.abandon(id, now));
        }
    }
}

/// A body that holds locks or reservations and is waiting for no response. While there is one, the
/// gateway is told that this worker is not paused.
pub struct Running {
    worker: Worker,
    since: Time,
}

impl Running {
    pub fn new(worker: &Worker) -> Self {
        let asleep = worker.session().keeper.body_started();
        if asleep {
            worker.0.driver.wake_keeper();
        }
        Self { worker: worker.clone(), since: worker.0.driver.now() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let ran = self.worker.0.driver.now() - self.since;
        self.worker.session().keeper.body_stopped(ran);
    }
}
