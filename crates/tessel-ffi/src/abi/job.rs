//! A job is a request that has a [`Limit`] of its own: a whole transaction, or one question outside
//! any. It owns the futures of its requests that are waiting.
//!
//! Every request that is reported as pending gets exactly one reply, however its job ends.

use std::collections::BTreeMap;
use std::mem;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker, ready};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tessel::{Dynamic, Error};
use tokio::sync::Notify;

use super::completions::Completions;
use super::transaction::{Step, Transaction};
use super::{Reply, caught, encode};
use crate::{Arguments, Call, Fault, Limit};

pub struct Job {
    /// The token of the request that started it.
    pub token: u64,
    pub limit: Limit,
    wakeups: Arc<Wakeups>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    transaction: Option<Transaction>,
    waiting: BTreeMap<u64, Waiting>,
    /// Whether its request makes commits on other threads. Only those can say how it has ended.
    has_threads: bool,
    closed: bool,
    finished: bool,
}

/// A request that has not been answered.
struct Waiting {
    work: Work,
    waker: Waker,
}

enum Work {
    Future(BoxFuture<'static, Reply>),
    /// A `begin` or an `end`, which waits for the transaction's next attempt.
    NextAttempt,
}

impl Job {
    pub fn new(token: u64, limit: Limit, wakeups: Arc<Wakeups>) -> Arc<Self> {
        Arc::new(Self { token, limit, wakeups, state: Mutex::default() })
    }

    pub fn lock<'a>(self: &'a Arc<Self>, completions: &'a Completions) -> Locked<'a> {
        Locked { job: self, state: self.state.lock(), completions }
    }
}

/// A job that one thread has locked.
pub struct Locked<'a> {
    job: &'a Arc<Job>,
    state: MutexGuard<'a, State>,
    completions: &'a Completions,
}

impl Locked<'_> {
    /// Starts the job as a transaction.
    pub fn begin(&mut self, call: Call, feeds: &crate::feed::Feeds) -> Poll<Reply> {
        self.check_open()?;
        self.state.transaction = Some(Transaction::new(call, feeds.clone()));
        self.start(self.job.token, Work::NextAttempt)
    }

    /// Starts the job as a question, which must itself end at the job's limit.
    pub fn ask(&mut self, question: BoxFuture<'static, Reply>) -> Poll<Reply> {
        self.check_open()?;
        self.start(self.job.token, Work::Future(question))
    }

    /// As [`Self::ask`], for work that makes commits on other threads.
    pub fn carry_out(&mut self, work: BoxFuture<'static, Reply>) -> Poll<Reply> {
        self.state.has_threads = true;
        self.ask(work)
    }

    /// Starts a request that is part of the transaction.
    pub fn submit(&mut self, token: u64, verb: &str, arguments: Arguments) -> Poll<Reply> {
        self.check_open()?;
        let State { transaction, waiting, .. } = &mut *self.state;
        if waiting.contains_key(&token) {
            return Poll::Ready(Err(Fault::misuse("that token is in use")));
        }
        let ended = || Fault::misuse("a `tx` was used after its transaction ended");
        let transaction = transaction.as_mut().ok_or_else(ended)?;
        match transaction.step(token, verb, arguments, !waiting.is_empty())? {
            Step::Done(value) => Poll::Ready(Ok(value)),
            Step::Wait(operation) => self.start(token, self.limited(operation)),
            Step::LeftBranch(reply) => {
                self.drop_operations();
                Poll::Ready(reply)
            }
            Step::EndedBody => {
                self.drop_operations();
                self.start(token, Work::NextAttempt)
            }
            Step::Abandon => {
                self.drop_operations();
                self.state.transaction = None;
                Poll::Ready(Ok(Dynamic::Nil))
            }
        }
    }

    /// Polls a request that was woken. One that has had its reply stays pending.
    pub fn poll(&mut self, token: u64) -> Poll<Reply> {
        let State { transaction, waiting, .. } = &mut *self.state;
        let Some(Waiting { work, waker }) = waiting.get_mut(&token) else { return Poll::Pending };
        let cx = &mut Context::from_waker(waker);
        let reply = ready!(caught(|| match (&mut *work, &mut *transaction) {
            (Work::Future(future), _) => future.poll_unpin(cx),
            (Work::NextAttempt, Some(transaction)) => transaction.poll_attempt(cx),
            (Work::NextAttempt, None) => Poll::Ready(Err(Error::Closed.into())),
        }));
        if matches!(work, Work::NextAttempt) {
            transaction.take_if(|transaction| !transaction.is_in_body());
        }
        waiting.remove(&token);
        Poll::Ready(reply)
    }

    /// Answers every waiting request, because the client has been closed. If the job's claim is still being
    /// withdrawn, this does nothing and returns false.
    pub fn close(&mut self) -> bool {
        let is_stopping = self.state.has_threads && !self.state.waiting.is_empty();
        if is_stopping || self.state.transaction.as_ref().is_some_and(Transaction::may_stand) {
            return false;
        }
        for token in self.state.waiting.keys().copied().collect::<Vec<_>>() {
            match self.poll(token) {
                Poll::Ready(reply) => self.complete(token, reply),
                Poll::Pending => self.complete(token, Err(Error::Closed.into())),
            }
        }
        *self.state = State { closed: true, ..State::default() };
        true
    }

    /// Whether nothing is left of the job. It is true only once, since the token may be used again.
    pub fn just_finished(&mut self) -> bool {
        let is_over = self.state.transaction.is_none() && self.state.waiting.is_empty();
        is_over && !mem::replace(&mut self.state.finished, true)
    }

    fn check_open(&self) -> Result<(), Fault> {
        if self.state.closed { Err(Error::Closed.into()) } else { Ok(()) }
    }

    fn limited(&self, work: BoxFuture<'static, Reply>) -> Work {
        Work::Future(self.job.limit.clone().run(work).boxed())
    }

    fn start(&mut self, token: u64, work: Work) -> Poll<Reply> {
        let (job, wakeups) = (Arc::downgrade(self.job), self.job.wakeups.clone());
        let waker = Arc::new(RequestWaker { job, token, wakeups }).into();
        self.state.waiting.insert(token, Waiting { work, waker });
        self.poll(token)
    }

    /// Ends the operations that a body or branch left running, before they can change the attempt.
    fn drop_operations(&mut self) {
        for token in mem::take(&mut self.state.waiting).into_keys() {
            self.complete(token, Err(Fault::retry()));
        }
    }

    fn complete(&self, token: u64, reply: Reply) {
        self.completions.push(token, &encode(reply));
    }
}

/// The requests of one client that are worth polling again.
#[derive(Default)]
pub struct Wakeups {
    woken: Mutex<Vec<(Weak<Job>, u64)>>,
    notify: Notify,
}

impl Wakeups {
    /// Waits until there may be some.
    pub async fn wait(&self) {
        self.notify.notified().await;
    }

    /// Takes them all, each as its job and its token.
    pub fn take(&self) -> impl Iterator<Item = (Arc<Job>, u64)> {
        let woken = mem::take(&mut *self.woken.lock());
        woken.into_iter().filter_map(|(job, token)| Some((job.upgrade()?, token)))
    }
}

struct RequestWaker {
    job: Weak<Job>,
    token: u64,
    wakeups: Arc<Wakeups>,
}

impl Wake for RequestWaker {
    fn wake(self: Arc<Self>) {
        self.wakeups.woken.lock().push((self.job.clone(), self.token));
        self.wakeups.notify.notify_one();
    }
}
