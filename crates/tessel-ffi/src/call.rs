//! One transaction, advanced an attempt at a time.
//!
//! The retry loop is the library's own. The body that it is given only hands its attempt out to the
//! client, and waits to be told how the client's body ended.

use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tessel::{
    Abort, Attempt, ClusterId, DoubtId, Dynamic, Error, Failure, Later, Tessel, Tx, binding,
};

use crate::later::Results;
use crate::{Fault, Limit};

/// A transaction whose body runs in another language.
///
/// [`poll_attempt`](Self::poll_attempt) yields an attempt. The client runs the body on it, calls
/// [`end_body`](Self::end_body), and polls again.
pub struct Call {
    limit: Limit,
    handover: Arc<Mutex<Handover>>,
    /// The retry loop, until it ends.
    running: Option<BoxFuture<'static, Result<(), Failure>>>,
    /// How the loop ended. A client may be interrupted before it has passed that on.
    ending: GaveUp,
}

/// What passes between the library's body and the client's.
#[derive(Default)]
struct Handover {
    attempt: Option<Tx>,
    succeeded: Option<bool>,
    /// Those of the last attempt, if its body has succeeded.
    results: Vec<(u64, Later<Dynamic>)>,
    /// That attempt, if it has any, until the call ends. Then its commit's record, if that keeps their variables.
    deferring: Option<Tx>,
    record: Option<binding::Record>,
    /// The keys of the call's conflicts, once it has ended.
    conflicts: Option<String>,
}

/// How a call stood when it was given up.
#[derive(Clone)]
pub enum GaveUp {
    /// Nothing was applied, and nothing will be.
    NotApplied,
    /// Its commit had just succeeded.
    Committed,
    /// Its commit was on the way.
    InDoubt(DoubtId),
}

impl GaveUp {
    fn after(result: &Result<(), Failure>) -> Self {
        match result {
            Ok(()) => Self::Committed,
            Err(Failure::InDoubt(id)) => Self::InDoubt(id.clone()),
            Err(Failure::NotApplied(_)) => Self::NotApplied,
        }
    }
}

impl Call {
    /// A transaction that starts when it is first polled. `code` is any number that identifies the
    /// code of its body, and `name` is what an operator sees it as.
    pub fn new(tessel: Tessel, limit: Limit, code: u64, name: &str) -> Self {
        let code = (code, binding::call_name(name));
        let handover = Arc::<Mutex<Handover>>::default();
        let running = run(tessel, limit.clone(), code, handover.clone()).boxed();
        Self { limit, handover, running: Some(running), ending: GaveUp::NotApplied }
    }

    /// A snapshot, which is a call that has exactly one attempt.
    pub fn snapshot(tessel: Tessel, limit: Limit, lifetime: Option<Duration>) -> Self {
        let handover = Arc::<Mutex<Handover>>::default();
        let lifetime = lifetime.unwrap_or(tessel::SNAPSHOT_LIFETIME);
        let running = run_snapshot(tessel, limit.clone(), lifetime, handover.clone()).boxed();
        Self { limit, handover, running: Some(running), ending: GaveUp::NotApplied }
    }

    /// When its waits must end.
    pub fn limit(&self) -> &Limit {
        &self.limit
    }

    /// Records how the body of the current attempt ended.
    pub fn end_body(&mut self, succeeded: bool) {
        self.handover.lock().succeeded = Some(succeeded);
    }

    /// The next attempt, or none if the last body's result stands, be it a value or an error.
    pub fn poll_attempt(&mut self, cx: &mut Context) -> Poll<Result<Option<Tx>, Fault>> {
        let Some(running) = &mut self.running else {
            return Poll::Ready(Err(Error::Closed.into()));
        };
        let Poll::Ready(result) = running.poll_unpin(cx) else {
            let attempt = self.handover.lock().attempt.take();
            attempt.iter().for_each(|tx| self.limit.shorten_standing(tx));
            return attempt.map_or(Poll::Pending, |tx| Poll::Ready(Ok(Some(tx))));
        };
        (self.running, self.ending) = (None, GaveUp::after(&result));
        Poll::Ready(match result {
            // The client has kept the body's own error.
            Ok(()) | Err(Failure::NotApplied(Error::Aborted(_))) => Ok(None),
            Err(Failure::NotApplied(Error::Cancelled)) => Err(self.limit.error().into()),
            Err(failure) => Err(failure.into()),
        })
    }

    /// The keys that the call has conflicted on, with spaces between them, once it has ended.
    pub fn conflicts(&self) -> Option<String> {
        self.handover.lock().conflicts.clone()
    }

    /// Whether the last body has left operations for its commit.
    pub fn has_operations(&self) -> bool {
        !self.handover.lock().results.is_empty()
    }

    /// The results of those operations, once the call has committed.
    pub fn results(&self) -> Results {
        let known = |(number, later): &(u64, Later<_>)| Some((*number, later.untyped().ok()?));
        Results(self.handover.lock().results.iter().filter_map(known).collect())
    }

    /// An id for a call that has committed, but whose caller will not hear of it. See [`binding::id_of_committed`].
    pub fn id_of_committed(&self, cluster: ClusterId) -> DoubtId {
        let results = self.results();
        binding::id_of_committed(cluster, self.handover.lock().record.as_ref(), results.iter())
    }

    /// Ends the call, unless it has ended already, and says how it stands. This waits only if the call
    /// [has operations](Self::has_operations), for a moment, to hear that its claim has been withdrawn.
    pub fn poll_give_up(&mut self, cx: &mut Context) -> Poll<GaveUp> {
        if let Some(running) = &mut self.running {
            self.limit.cancel();
            let result = ready!(running.poll_unpin(cx));
            (self.running, self.ending) = (None, GaveUp::after(&result));
        }
        Poll::Ready(self.ending.clone())
    }
}

async fn run(
    tessel: Tessel,
    limit: Limit,
    code: (u64, &'static str),
    handover: Arc<Mutex<Handover>>,
) -> Result<(), Failure> {
    let (shared, conflicts) = (handover.clone(), OnceLock::new());
    let body = async move |tx: &Tx| hand_over(tx, &shared).await;
    let result = binding::atomically(&tessel, code, &conflicts, limit.reached(), body).await;
    let handover = &mut *handover.lock();
    handover.conflicts = conflicts.into_inner();
    handover.record = handover.deferring.take().and_then(|tx| binding::take_record(&tx));
    result
}

async fn run_snapshot(
    tessel: Tessel,
    limit: Limit,
    lifetime: Duration,
    handover: Arc<Mutex<Handover>>,
) -> Result<(), Failure> {
    tokio::select! {
        biased;
        result = tessel.snapshot_for(lifetime, async move |tx: &Tx| hand_over(tx, &handover).await) => result?,
        () = limit.reached() => return Err(Error::Cancelled.into()),
    }
    // A client that is interrupted now has no commit to report, so this ends as a failed body does.
    Err(Error::Aborted("a snapshot commits nothing".into()).into())
}

/// Gives the client an attempt, and waits to hear how its body ended.
async fn hand_over(tx: &Tx, handover: &Mutex<Handover>) -> Attempt<()> {
    *handover.lock() = Handover { attempt: Some(binding::share(tx)), ..Handover::default() };
    // The client polls again after `end_body`, so no waker is needed.
    let ended = poll_fn(|_| handover.lock().succeeded.take().map_or(Poll::Pending, Poll::Ready));
    if !ended.await {
        return Err(Abort::new("the body failed"));
    }
    let handover = &mut *handover.lock();
    handover.results = binding::numbered_results(tx);
    handover.deferring = (!handover.results.is_empty()).then(|| binding::share(tx));
    Ok(())
}
