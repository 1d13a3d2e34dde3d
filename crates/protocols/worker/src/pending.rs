//! Guards for what a call has open in the session: a request that it awaits, or a body that it
//! runs. Dropping a guard cleans up, so it makes no difference how a call ends.

use std::future::poll_fn;
use std::hint::cold_path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tessel_base::Time;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Priority, Query, RequestId};

use super::aside::rarely;
use super::session::{Kind, Need, Owner, Place, Seat, Sharing};
use super::{Error, InDoubt, Record, Worker};

/// A request, and the future of its response.
pub struct Pending {
    worker: Worker,
    /// None once the session has forgotten the request.
    id: Option<RequestId>,
    /// It comes with the response to a commit whose results have handles.
    pub record: Option<Record>,
}

impl Worker {
    /// The request may go only on a connection that is enrolled at the hosts in `enrolled_at`.
    pub(super) fn submit(
        &self,
        request: Request,
        enrolled_at: Vec<HostId>,
    ) -> Result<Pending, Error> {
        self.enqueue(request, enrolled_at, false, Sharing::Never)
    }

    fn enqueue(
        &self,
        request: Request,
        enrolled_at: Vec<HostId>,
        has_locks: bool,
        sharing: Sharing,
    ) -> Result<Pending, Error> {
        let need = Need::of(&request, has_locks)?;
        let (mut session, now) = self.enter();
        let id = session.submit(request, enrolled_at, need, sharing != Sharing::Never)?;
        if sharing == Sharing::Expected {
            drop(session);
            self.leave_time_for_riders();
        } else {
            self.leave(session, now);
        }
        Ok(Pending { worker: self.clone(), id: Some(id), record: None })
    }

    #[inline(never)]
    fn leave_time_for_riders(&self) {
        if !self.0.driver.poll_soon() {
            self.update(|_, _| ());
        }
    }

    /// Waits until a new call of this kind may start. If it has waited, the result has its credit reserved.
    pub(super) async fn await_credit(&self, kind: Kind) -> Option<Owner> {
        struct Waiting<'a>(&'a Worker, Option<Place>);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                if let Some(place) = self.1 {
                    cold_path();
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
        let response = self.submit(Request::Query { priority, attempt, queries }, enrolled_at)?;
        Ok(answers_in(response.await?).expect("only a shared request is to be made again"))
    }

    /// A round that may ask for locks. `has_locks` is whether its call may hold some already. It gives
    /// `None` if it has shared a request, and is to be made again without.
    pub(super) async fn read(
        &self,
        (priority, attempt, has_locks): (Priority, u32, bool),
        queries: Vec<(HostId, Query)>,
        sharing: Sharing,
    ) -> Result<Option<Vec<Answer>>, Error> {
        if queries.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let mut request = Request::Query { priority, attempt, queries };
        if sharing == Sharing::Expected {
            let ridden = self.session().ride(request);
            match ridden {
                Ok((id, seat)) => {
                    self.0.driver.poll_soon();
                    return Ok(answers_in(Ride { worker: self, id: Some(id), seat }.await));
                }
                Err(read) => request = read,
            }
        }
        self.enqueue(request, Vec::new(), has_locks, sharing)?.await.map(answers_in)
    }
}

fn answers_in(response: Response) -> Option<Vec<Answer>> {
    match response {
        Response::Answers(answers) => Some(answers),
        Response::Again => None,
        _ => unreachable!("the session passes on only a response that suits"),
    }
}

/// A read that shares another's request, and the future of its response.
struct Ride<'a> {
    worker: &'a Worker,
    /// None once it has its response.
    id: Option<RequestId>,
    seat: Arc<Seat>,
}

impl Future for Ride<'_> {
    type Output = Response;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Response> {
        let response = ready!(self.seat.poll(cx.waker()));
        self.id = None;
        Poll::Ready(response)
    }
}

impl Drop for Ride<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.worker.update(|session, _| session.disband(id));
        }
    }
}

impl Pending {
    /// Stops waiting for a commit. Unless this returns an `InDoubt`, the commit is never applied.
    #[inline(always)]
    pub fn give_up(mut self) -> Option<InDoubt> {
        let id = self.id.take()?;
        rarely(|| self.worker.update(|session, _| session.give_up(id)))
    }
}

impl Future for Pending {
    type Output = Result<Response, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let id = self.id.expect("a response is yielded once");
        let Self { worker, record, .. } = &mut *self;
        let mut session = worker.session();
        if let Err(closed) = ready!(session.poll_ended(id, cx.waker())) {
            cold_path();
            return Poll::Ready(Err(closed));
        }
        let now = worker.0.driver.now();
        let result = session.retire(id, record, now);
        worker.leave(session, now);
        self.id = None;
        Poll::Ready(result)
    }
}

impl Drop for Pending {
    #[inline(always)]
    fn drop(&mut self) {
        if let Some(id) = self.id {
            rarely(|| self.worker.update(|session, now| session.abandon(id, now)));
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
