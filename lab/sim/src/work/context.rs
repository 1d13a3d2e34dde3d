//! What a worker's tasks can do: call, resolve and sleep.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::future::{Either, select};
use tessel_core::Time;
use tessel_core::worker::{Failure, InDoubt, Stop, Tx, Worker};
use tessel_wire::VarId;

use super::Step;
use super::body::{Body, Halt};
use super::pocket::{Hand, Pocket};
use crate::check::timers::Deed;
use crate::history::{End, History};

/// How a caller waits.
#[derive(Clone, Copy, Debug)]
pub enum Patience {
    /// Until the run ends.
    Endless,
    /// It cancels the call after this long, and learns what there is to learn.
    Deadline(Duration),
    /// It drops the call after this long, and learns nothing.
    WalksAway(Duration),
}

#[derive(Clone)]
pub struct Context {
    pub worker: Worker,
    pub(super) history: Rc<RefCell<History>>,
    pub(super) pocket: Rc<RefCell<Pocket>>,
    number: usize,
    alarms: Rc<RefCell<Alarms>>,
    cancelled: Rc<Cell<bool>>,
}

#[derive(Default)]
struct Alarms {
    set: u64,
    wakers: BTreeMap<(Time, u64), Option<Waker>>,
}

/// Takes an alarm off the list when its sleeper is gone.
struct Alarm<'a>(&'a RefCell<Alarms>, (Time, u64));

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        self.0.borrow_mut().wakers.remove(&self.1);
    }
}

impl Context {
    pub fn new(number: usize, worker: Worker, history: Rc<RefCell<History>>) -> Self {
        Self {
            worker,
            history,
            pocket: Rc::default(),
            number,
            alarms: Rc::default(),
            cancelled: Rc::default(),
        }
    }

    /// Takes a copy of each of `parent`'s handles, as a forked child does.
    pub fn inherit(&self, parent: &Self, now: Time) {
        let hand = Hand::default();
        hand.kept.replace(
            parent.pocket.borrow().vars().map(|var| (var, self.worker.hold(var))).collect(),
        );
        let mut history = self.history.borrow_mut();
        history.now = now;
        self.pocket.borrow_mut().settle(&hand, self.number, &mut history);
    }

    pub fn now(&self) -> Time {
        self.history.borrow().now
    }

    pub fn next_alarm(&self) -> Time {
        self.alarms.borrow().wakers.first_key_value().map_or(Time::NEVER, |((time, _), _)| *time)
    }

    pub fn ring_alarms(&self) {
        let mut alarms = self.alarms.borrow_mut();
        let due = alarms.wakers.range_mut(..=(self.now(), u64::MAX));
        due.filter_map(|(_, waker)| waker.take()).for_each(Waker::wake);
    }

    pub fn cancel_calls(&self) {
        self.cancelled.set(true);
        self.alarms.borrow().wakers.values().flatten().for_each(Waker::wake_by_ref);
    }

    pub async fn sleep(&self, span: Duration) {
        self.wait(self.now() + span, || false).await;
    }

    async fn wait(&self, until: Time, over: impl Fn() -> bool) {
        self.alarms.borrow_mut().set += 1;
        let alarm = Alarm(&self.alarms, (until, self.alarms.borrow().set));
        poll_fn(|task| {
            if self.now() >= until || over() {
                return Poll::Ready(());
            }
            self.alarms.borrow_mut().wakers.insert(alarm.1, Some(task.waker().clone()));
            Poll::Pending
        })
        .await;
    }

    /// Runs `steps` as one transaction. Returns the doubt that it ended in, if it did.
    pub async fn call(&self, steps: &[Step], patience: Patience) -> Option<InDoubt> {
        let call = self.history.borrow_mut().begin_call(self.number);
        self.finish_call(call, steps, patience).await
    }

    /// The rest of [`Self::call`], for one that is already in the history.
    pub async fn finish_call(
        &self,
        call: usize,
        steps: &[Step],
        patience: Patience,
    ) -> Option<InDoubt> {
        let awaited = RefCell::default();
        let hand = Hand { known: self.history.borrow().handles.len(), ..Hand::default() };
        let body = async |tx: &Tx| {
            let id = self.history.borrow_mut().begin_attempt(call, tx.priority(), tx.reason());
            _ = (hand.borrowed.take(), hand.kept.take(), hand.dropped.take());
            let body =
                Body { context: self, tx, id, awaited: &awaited, made: Cell::new(0), hand: &hand };
            let result = body.run(steps).await;
            self.history.borrow_mut().end_body(id);
            if let Some(Stop::Retry) = tx.stopped() {
                let now = self.now();
                self.history.borrow_mut().attempt_mut(id).retried = Some(now);
            }
            result
        };
        let deadline = match patience {
            Patience::Deadline(span) => self.now() + span,
            _ => Time::NEVER,
        };
        let outcome =
            pin!(self.worker.atomically(body, self.wait(deadline, || self.cancelled.get())));
        let walks_away = pin!(async {
            let Patience::WalksAway(span) = patience else { return pending().await };
            self.sleep(span).await;
        });
        let (end, doubt) = match select(outcome, walks_away).await {
            Either::Left((outcome, _)) => ending(outcome.result),
            Either::Right(_) => (End::Abandoned, None),
        };
        if end == End::Done {
            self.pocket.borrow_mut().settle(&hand, self.number, &mut self.history.borrow_mut());
        }
        self.history.borrow_mut().end_call(call, end);
        doubt
    }

    /// Runs a transaction that writes down deeds instead of operations, for at most `limit`.
    pub async fn call_with_deeds<T>(
        &self,
        body: impl AsyncFn(&Tx, &RefCell<Vec<Deed>>) -> Result<T, Stop>,
        limit: Duration,
    ) -> Option<T> {
        let call = self.history.borrow_mut().begin_call(self.number);
        self.history.borrow_mut().timer_calls.insert(call);
        let (body, value) = (&body, &Cell::new(None));
        let recorded = async move |tx: &Tx| {
            let id = self.history.borrow_mut().begin_attempt(call, tx.priority(), tx.reason());
            let deeds = RefCell::default();
            let result = body(tx, &deeds).await;
            let mut history = self.history.borrow_mut();
            history.end_body(id);
            history.timer_deeds.extend(deeds.take().into_iter().map(|deed| (id, deed)));
            let retried = (tx.stopped() == Some(Stop::Retry)).then_some(history.now);
            history.attempt_mut(id).retried = retried;
            result.map(|result| value.set(Some(result))).map_err(Halt::Stop)
        };
        let deadline = self.wait(self.now() + limit, || self.cancelled.get());
        let (end, _) = ending(self.worker.atomically(recorded, deadline).await.result);
        let value = value.take().filter(|_| end == End::Done);
        self.history.borrow_mut().end_call(call, end);
        value
    }

    pub async fn import(&self, voucher: VarId) {
        let call = self.history.borrow_mut().begin_call(self.number);
        let read = async |tx: &Tx| {
            self.history.borrow_mut().begin_attempt(call, tx.priority(), tx.reason());
            let refs = tx.read(voucher.head()).await?.refs().to_vec();
            Ok::<_, Stop>(refs.into_iter().map(|var| (var, self.worker.hold(var))).collect())
        };
        let result = self.worker.atomically(read, pending()).await.result;
        self.history.borrow_mut().end_call(call, End::Abandoned);
        let Ok(kept) = result else { return };
        if self.worker.confirm_import(voucher).await == Ok(true) {
            let hand = Hand { kept: RefCell::new(kept), ..Hand::default() };
            self.pocket.borrow_mut().settle(&hand, self.number, &mut self.history.borrow_mut());
        }
    }

    pub async fn resolve(&self, doubt: &InDoubt) {
        // An error here is no outcome, and the end of the run asks again.
        if let Ok(resolution) = self.worker.resolve(doubt).await {
            self.history.borrow_mut().resolved(doubt.id, resolution);
        }
    }
}

fn ending(result: Result<(), Failure<Halt>>) -> (End, Option<InDoubt>) {
    match result {
        Ok(()) => (End::Done, None),
        Err(Failure::Body(Halt::Own)) => (End::Failed, None),
        Err(Failure::Error(error) | Failure::Body(Halt::Stop(Stop::Error(error)))) => {
            (End::Error(error), None)
        }
        Err(Failure::Body(Halt::Stop(stop))) => panic!("{stop:?} reached the caller"),
        Err(Failure::InDoubt(doubt)) => (End::InDoubt(doubt.id), Some(doubt)),
    }
}
