//! Letting the reads that a body starts together share one request.
//!
//! A read that finds a request of its own call still unsent adds its asks to that, and becomes a **rider**.
//! The answers are dealt out again, so each read goes on exactly as if it had been sent alone.
//!
//! - Only reads without locks or takes share a request, so no answer is speculative or reserves anything.
//! - If any of the reads is dropped, or the request gets anything but answers, each read is told to ask
//!   again, and then does so alone. So none waits for a read that has gone, or gets another's error.
//! - A rider that a host has not answered in full also asks again.

use std::mem;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use smallvec::SmallVec;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Query, RequestId};

use super::open::{Open, Stage};
use super::{Need, Session};

/// The most asks in a request that is shared.
const MAX_ASKS: usize = 64;
/// How many of the latest unsent requests a read looks through. Other threads' may be among them.
const SEARCHED: usize = 8;

/// Whether a read may share its request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sharing {
    Never,
    /// It leaves at once, and is joined only by the reads that happen to be in time.
    IfInTime,
    /// Others are likely to follow, so it leaves once the work that is ready has run.
    Expected,
}

/// Where a rider gets its response, which is [`Response::Again`] if it is to ask alone.
#[derive(Default)]
pub struct Seat(Mutex<(Option<Response>, Option<Waker>)>);

pub struct Rider {
    /// Its hosts in order, each with the positions of its asks in that host's query.
    spans: SmallVec<[(HostId, usize, usize); 1]>,
    seat: Arc<Seat>,
}

impl Seat {
    pub fn poll(&self, waker: &Waker) -> Poll<Response> {
        let (response, waiter) = &mut *self.0.lock();
        if response.is_none() && !waiter.as_ref().is_some_and(|it| it.will_wake(waker)) {
            *waiter = Some(waker.clone());
        }
        response.take().map_or(Poll::Pending, Poll::Ready)
    }

    fn fill(&self, response: Response) -> Option<Waker> {
        mem::replace(&mut *self.0.lock(), (Some(response), None)).1
    }
}

impl Open {
    fn has_room_for(&self, read: &Request) -> bool {
        let count =
            |queries: &[(_, Query)]| queries.iter().map(|it| it.1.asks().len()).sum::<usize>();
        let (
            Request::Query { priority, attempt, queries },
            Request::Query { priority: its_priority, attempt: its_attempt, queries: more },
        ) = (&self.request, read)
        else {
            return false;
        };
        self.may_be_shared
            && (priority, attempt) == (its_priority, its_attempt)
            && queries[0].1.at() == more[0].1.at()
            && count(queries) + count(more) <= MAX_ASKS
    }

    fn add_rider(&mut self, more: Vec<(HostId, Query)>) -> Arc<Seat> {
        let Request::Query { queries, .. } = &mut self.request else {
            unreachable!("it is a read")
        };
        let add = |(host, mut query): (HostId, Query)| {
            let (place, count) = (queries.partition_point(|it| it.0 < host), query.asks().len());
            match (queries.get_mut(place).filter(|it| it.0 == host), &mut query) {
                (Some((_, Query::Read { asks, .. })), Query::Read { asks: more, .. }) => {
                    asks.append(more);
                    (host, asks.len() - count, asks.len())
                }
                _ => {
                    queries.insert(place, (host, query));
                    (host, 0, count)
                }
            }
        };
        let (spans, seat) = (more.into_iter().map(add).collect(), Arc::<Seat>::default());
        self.riders.push(Rider { spans, seat: seat.clone() });
        self.need =
            Need::of(&self.request, false).expect("a shared request is far below the limit");
        seat
    }

    /// Gives the riders their parts of `response`, and returns what is left for the first read.
    #[inline(never)]
    pub fn deal(&mut self, response: Response, woken: &mut impl Extend<Waker>) -> Response {
        let (Request::Query { queries, .. }, Response::Answers(mut answers)) =
            (&mut self.request, response)
        else {
            self.dismiss_riders(woken);
            return Response::Again;
        };
        // The last rider's asks are at the end of each query.
        for Rider { spans, seat } in self.riders.drain(..).rev() {
            let mut is_whole = true;
            let take = |(host, start, end): (HostId, usize, usize)| {
                let place = queries.partition_point(|it| it.0 < host);
                let answer = match &mut answers[place] {
                    _ if start == 0 => {
                        queries.remove(place);
                        answers.remove(place)
                    }
                    &mut Answer::Read { ref mut seen, clock, term } => {
                        Answer::Read { seen: seen.split_off(start.min(seen.len())), clock, term }
                    }
                    other => other.clone(),
                };
                is_whole &=
                    !matches!(&answer, Answer::Read { seen, .. } if seen.len() < end - start);
                answer
            };
            let own = Response::Answers(spans.into_iter().map(take).collect());
            woken.extend(seat.fill(if is_whole { own } else { Response::Again }));
        }
        Response::Answers(answers)
    }

    /// Has each rider ask again.
    #[cold]
    pub fn dismiss_riders(&mut self, woken: &mut impl Extend<Waker>) {
        woken.extend(self.riders.drain(..).filter_map(|rider| rider.seat.fill(Response::Again)));
    }
}

impl Session {
    /// Has the next read go in a request of its own, as it does if the earlier ones have left.
    #[cfg(test)]
    pub fn share_no_more(&mut self) {
        self.open.iter_mut().for_each(|(_, open)| open.may_be_shared = false);
    }

    /// Makes `read` a rider on an unsent request, or else gives it back.
    pub fn ride(&mut self, read: Request) -> Result<(RequestId, Arc<Seat>), Request> {
        let mut latest = self.unsent.iter().rev().take(SEARCHED).filter(|_| !self.refuses_calls);
        match (latest.find(|id| self.open[id].has_room_for(&read)), read) {
            (Some(&id), Request::Query { queries, .. }) => {
                Ok((id, self.open.get_mut(&id).expect("it is open").add_rider(queries)))
            }
            (_, read) => Err(read),
        }
    }

    /// A rider on request `id` has gone. If that is still to be answered, its other reads ask again.
    #[cold]
    pub fn disband(&mut self, id: RequestId) {
        if self.open.get(&id).is_some_and(|open| !open.riders.is_empty()) {
            let open = self.cancel(id).expect("it is open");
            let open = self.open.entry(id).or_insert(open);
            open.stage = Stage::Ended(Ok(Response::Again));
            self.woken.extend(open.waker.take());
        }
    }
}
