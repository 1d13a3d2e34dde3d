//! `or_else` and `catch`: an abandoned branch leaves no writes, but what it read still counts.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::task::Poll;

use tessel_wire::worker::Request;

use super::changes::Savepoint;
use super::tx::State;
use super::{Error, Items, OperationId, Stop, Tx};

/// The start of a part of a body that may be abandoned. Dropping it keeps what that part wrote.
pub struct Branch {
    /// `None` if the branch's writes cannot be separated from those of concurrent futures.
    start: Option<Savepoint>,
    /// Whether something outside the branch has retried. The branch must not clear that retry.
    outer_retry: bool,
    paused: Option<Pause>,
    /// How many reads the attempt's locks had noted when the branch began.
    earlier_reads: usize,
    /// The operations that it started are those from `operations_from` on, and those in
    /// `earlier_operations`. The gaps belong to futures that are joined with it.
    operations_from: OperationId,
    earlier_operations: Vec<Range<OperationId>>,
}

/// The state of the attempt when a branch last had to wait.
struct Pause {
    savepoint: Savepoint,
    mutations: u64,
    retried: bool,
    next_operation: OperationId,
}

impl Pause {
    fn of(state: &State) -> Self {
        let changes = &state.attempt.changes;
        Self {
            savepoint: changes.savepoint(),
            mutations: changes.mutations(),
            retried: retried(state),
            next_operation: state.operations.next_id(),
        }
    }
}

impl Branch {
    /// Accounts for what futures joined with this branch did while it waited.
    fn resume(&mut self, then: &Pause, now: &Pause) {
        self.outer_retry |= now.retried && !then.retried;
        if now.next_operation != then.next_operation {
            self.earlier_operations.push(self.operations_from..then.next_operation);
            self.operations_from = now.next_operation;
        }
        if now.mutations != then.mutations {
            let wrote_nothing = self.start == Some(then.savepoint);
            self.start = wrote_nothing.then_some(now.savepoint);
        }
    }
}

impl Tx {
    /// Runs `first`, or if that retries, `second` in its place.
    pub async fn or_else<T, E>(
        &self,
        first: impl Future<Output = Result<T, E>>,
        second: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (branch, result) = self.in_branch(first).await;
        if !self.abandon_if_retried(branch) {
            return result;
        }
        drop(result);
        second.await
    }

    /// Runs `body`, or if that fails, `handler` in its place. A retry or a conflict passes through.
    pub async fn catch<T, E>(
        &self,
        body: impl Future<Output = Result<T, E>>,
        handler: impl AsyncFnOnce(E) -> Result<T, E>,
    ) -> Result<T, E> {
        match self.in_branch(body).await {
            (_, Ok(result)) => Ok(result),
            (branch, Err(error)) => match self.abandon_failed(branch) {
                true => handler(error).await,
                false => Err(error),
            },
        }
    }

    /// Starts a branch that the caller drives by hand. Nothing else may use the attempt, except
    /// between [`Self::step`]s.
    pub fn branch(&self) -> Branch {
        let now = self.pause();
        let outer_retry = now.as_ref().is_some_and(|now| now.retried);
        Branch {
            start: now.as_ref().map(|now| now.savepoint),
            outer_retry,
            paused: None,
            earlier_reads: self.with(|state| Ok(state.locks.read_count())).unwrap_or_default(),
            operations_from: now.map(|now| now.next_operation).unwrap_or_default(),
            earlier_operations: Vec::new(),
        }
    }

    /// Polls a branch's body once. Other futures may use the attempt between such polls.
    pub fn step<T>(&self, branch: &mut Branch, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        if let Some(then) = branch.paused.take()
            && let Some(now) = self.pause()
        {
            branch.resume(&then, &now);
        }
        let poll = poll();
        if poll.is_pending() {
            branch.paused = self.pause();
        }
        poll
    }

    /// The step in the middle of `or_else`. Returns whether the second branch is to run.
    pub fn abandon_if_retried(&self, branch: Branch) -> bool {
        let abandoned = self.with(|state| {
            let own_retry = retried(state) && !branch.outer_retry;
            if own_retry {
                state.noted = None;
                for key in state.locks.give_up_branch(branch.earlier_reads) {
                    self.worker().notify(Request::Return(state.locks.priority, key));
                }
            }
            Ok(own_retry && self.abandon(branch, state))
        });
        abandoned == Ok(true)
    }

    /// The step in the middle of `catch`. Returns whether the handler is to run.
    pub fn abandon_failed(&self, branch: Branch) -> bool {
        self.with(|state| Ok(!retried(state) && self.abandon(branch, state))) == Ok(true)
    }

    fn abandon(&self, branch: Branch, state: &mut State) -> bool {
        let Some(start) = branch.start else {
            state.note(Error::Tangled.into());
            return false;
        };
        let latest = branch.operations_from..state.operations.next_id();
        for started in branch.earlier_operations.into_iter().chain([latest]) {
            state.operations.excuse(started);
        }
        let untaken = state.attempt.changes.roll_back(start);
        // The attempt still relies on those items being there. After a conflict it therefore keeps
        // their reservations, or other consumers could starve it.
        if state.locks.attempt == 1 {
            for (bag, place) in untaken {
                let (index, _) = state.attempt.stored_items(Items::Bag(bag))[place];
                self.worker().notify(Request::Return(state.locks.priority, bag.at(index)));
            }
        }
        true
    }

    async fn in_branch<T>(&self, body: impl Future<Output = T>) -> (Branch, T) {
        let (mut branch, mut body) = (self.branch(), pin!(body));
        let result = poll_fn(|cx| self.step(&mut branch, || body.as_mut().poll(cx))).await;
        (branch, result)
    }

    fn pause(&self) -> Option<Pause> {
        self.with(|state| Ok(Pause::of(state))).ok()
    }
}

fn retried(state: &State) -> bool {
    state.noted == Some(Stop::Retry)
}
