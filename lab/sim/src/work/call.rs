//! Makes a task's calls, and records each in the history.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use tessel_base::Time;
use tessel_wire::{Value, VarId};
use tessel_worker::{Failure, InDoubt, Later, SNAPSHOT_LIFETIME, Stop, Tx};

use super::body::{Body, Halt};
use super::context::Context;
use super::kept_handles::HandleUse;
use super::step::Step;
use crate::history::{AttemptId, End, Handle};
use crate::ms;
use crate::timer_events::TimerEvent;

/// How a caller waits.
#[derive(Clone, Copy, Debug)]
pub enum Patience {
    /// Until the run ends.
    Endless,
    /// It cancels the call after this long, and is told the outcome or that it is in doubt.
    Deadline(Duration),
    /// It drops the call after this long, and learns nothing.
    WalksAway(Duration),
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

impl Context {
    /// Runs `steps` as one transaction. Returns the doubt that it ended in, if it did.
    pub async fn call(&self, steps: &[Step], patience: Patience) -> Option<InDoubt> {
        let call = self.begin_call();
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
        let handle_use =
            HandleUse { known: self.history.borrow().handles.len(), ..HandleUse::default() };
        let body = async |tx: &Tx| {
            let id = self.begin_attempt(call, tx);
            _ = (handle_use.borrowed.take(), handle_use.kept.take(), handle_use.dropped.take());
            let body = Body {
                context: self,
                tx,
                id,
                awaited: &awaited,
                made: Cell::new(0),
                handle_use: &handle_use,
            };
            let result = body.run(steps).await;
            self.history.borrow_mut().end_body(id, tx.view_start());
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
            Either::Left((outcome, _)) => {
                if let Err(Failure::InDoubt(doubt)) = &outcome.result {
                    let results = outcome.own_results.iter().filter_map(Later::get).collect();
                    self.history.borrow_mut().own_results.insert(doubt.id, results);
                }
                ending(outcome.result)
            }
            Either::Right(_) => (End::Abandoned, None),
        };
        if end == End::Done {
            let results =
                Vec::from_iter(handle_use.results.borrow().iter().filter_map(|it| it.get()));
            let vars = results.iter().flat_map(|result| result.value.refs());
            handle_use.kept.borrow_mut().extend(vars.map(|&var| (var, self.worker.hold(var))));
            self.kept_handles.borrow_mut().settle(
                &handle_use,
                self.number,
                &mut self.history.borrow_mut(),
            );
        }
        self.history.borrow_mut().end_call(call, end);
        doubt
    }

    /// Runs `steps`, which only read, on a snapshot. A fault may end that at any point, so the call
    /// promises only what its one attempt saw.
    pub async fn snapshot(&self, call: usize, steps: &[Step]) {
        let (awaited, handle_use) = (&RefCell::default(), &HandleUse::default());
        let read = pin!(async {
            let snapshot = self.worker.snapshot(SNAPSHOT_LIFETIME).await?;
            let (tx, made) = (snapshot.tx(), Cell::new(0));
            let id = self.begin_attempt(call, tx);
            let result = Body { context: self, tx, id, awaited, made, handle_use }.run(steps).await;
            self.history.borrow_mut().end_body(id, tx.view_start());
            result.map_err(Failure::Body)
        });
        let end = match select(read, pin!(self.wait(Time::NEVER, || self.cancelled.get()))).await {
            Either::Left((result, _)) => ending(result).0,
            Either::Right(_) => End::Abandoned,
        };
        self.history.borrow_mut().end_call(call, end);
    }

    fn begin_attempt(&self, call: usize, tx: &Tx) -> AttemptId {
        let mut history = self.history.borrow_mut();
        let id = history.begin_attempt(call, tx.priority(), tx.reason());
        history.attempt_mut(id).is_on_cut = tx.is_on_cut();
        id
    }

    /// Runs a transaction that records timer events instead of operations, for at most `limit`.
    pub async fn call_with_timer_events<T>(
        &self,
        body: impl AsyncFn(&Tx, &RefCell<Vec<TimerEvent>>) -> Result<T, Stop>,
        limit: Duration,
    ) -> Option<T> {
        let call = self.begin_call();
        self.history.borrow_mut().timer_calls.insert(call);
        let (body, value) = (&body, &Cell::new(None));
        let recorded = async move |tx: &Tx| {
            let id = self.begin_attempt(call, tx);
            let timer_events = RefCell::default();
            let result = body(tx, &timer_events).await;
            let mut history = self.history.borrow_mut();
            history.end_body(id, tx.view_start());
            history
                .timer_events
                .extend(timer_events.take().into_iter().map(|timer_event| (id, timer_event)));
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
        let call = self.begin_call();
        let read = async |tx: &Tx| {
            self.begin_attempt(call, tx);
            let refs = tx.read(voucher.head()).await?.refs().to_vec();
            Ok::<_, Stop>(refs.into_iter().map(|var| (var, self.worker.hold(var))).collect())
        };
        let result = self.worker.atomically(read, pending()).await.result;
        self.history.borrow_mut().end_call(call, End::Abandoned);
        let Ok(kept) = result else { return };
        if self.worker.confirm_import(voucher).await == Ok(true) {
            let handle_use = HandleUse { kept: RefCell::new(kept), ..HandleUse::default() };
            self.kept_handles.borrow_mut().settle(
                &handle_use,
                self.number,
                &mut self.history.borrow_mut(),
            );
        }
    }

    pub async fn resolve(&self, doubt: &InDoubt) {
        // An error here says nothing of the outcome. The end of the run asks again.
        if let Ok(resolution) = self.worker.resolve(doubt).await {
            self.history.borrow_mut().resolved(doubt.id, resolution);
        }
    }

    /// Asks for the results of a commit in doubt, and reads each variable in them.
    pub async fn read_results(&self, doubt: &InDoubt) {
        let own = self.history.borrow().own_results.get(&doubt.id).cloned().unwrap_or_default();
        let Ok((_, results)) = self.worker.resolve_with_results(doubt, own, Value::clone).await
        else {
            return;
        };
        let (worker, from) = (self.number, self.now());
        let values = Vec::from_iter(results.iter().filter_map(Later::get).map(|it| it.value));
        let vars = Vec::from_iter(values.iter().flat_map(Value::refs).copied());
        let first = self.history.borrow().handles.len();
        let handles = vars.iter().map(|&var| Handle { worker, var, from, until: Time::NEVER });
        self.history.borrow_mut().handles.extend(handles);
        for var in &vars {
            self.call(&[Step::Read(var.head())], Patience::Deadline(ms(1000))).await;
        }
        let now = self.now();
        self.history.borrow_mut().handles[first..][..vars.len()]
            .iter_mut()
            .for_each(|it| it.until = now);
    }
}
