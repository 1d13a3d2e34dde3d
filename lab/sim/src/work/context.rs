//! What the tasks of one simulated worker share: its session, its handles and its alarms.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::VarId;
use tessel_worker::{Hold, Worker};

use super::kept_handles::{HandleUse, KeptHandles};
use crate::history::History;

#[derive(Clone)]
pub struct Context {
    pub worker: Worker,
    pub(crate) history: Rc<RefCell<History>>,
    pub(super) kept_handles: Rc<RefCell<KeptHandles>>,
    pub(crate) number: usize,
    alarms: Rc<RefCell<Alarms>>,
    pub(super) cancelled: Rc<Cell<bool>>,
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
            kept_handles: Rc::default(),
            number,
            alarms: Rc::default(),
            cancelled: Rc::default(),
        }
    }

    /// Takes a copy of each of `parent`'s handles, as a forked child does.
    pub fn inherit(&self, parent: &Self, now: Time) {
        self.copy_handles(parent, Worker::hold, now);
    }

    /// Takes a copy of each of `parent`'s handles, and holds it by `hold`.
    pub fn copy_handles(&self, parent: &Self, hold: fn(&Worker, VarId) -> Hold, now: Time) {
        let handle_use = HandleUse::default();
        handle_use.kept.replace(
            parent.kept_handles.borrow().vars().map(|var| (var, hold(&self.worker, var))).collect(),
        );
        let mut history = self.history.borrow_mut();
        history.now = now;
        self.kept_handles.borrow_mut().settle(&handle_use, self.number, &mut history);
    }

    /// Adds a call to the history, and returns its number.
    pub fn begin_call(&self) -> usize {
        self.history.borrow_mut().begin_call(self.number)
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

    pub(super) async fn wait(&self, until: Time, over: impl Fn() -> bool) {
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
}
