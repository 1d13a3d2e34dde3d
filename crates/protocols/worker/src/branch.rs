//! `or_else` and `catch`: an abandoned branch leaves no writes, but what it read still counts.
//!
//! An attempt has one list of writes, and abandoning a branch cuts off its end. That is right only
//! if the end is all the branch's own, if the branch has no other writes, and if nothing outside the
//! branch has seen them. Otherwise the branch is *tangled*, and abandoning it fails the attempt.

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
    tx: Tx,
    /// `None` if the branch is tangled.
    start: Option<Savepoint>,
    /// Its writes are those from `writes_from` on, and those in `earlier_writes`. The gaps belong to futures
    /// that are joined with it.
    writes_from: Savepoint,
    earlier_writes: Vec<Range<Savepoint>>,
    /// Whether something outside the branch has seen its writes.
    was_seen: bool,
    /// Whether something outside the branch has retried. The branch must not clear that retry.
    outer_retry: bool,
    paused: Option<Pause>,
    /// Whether its body is polled through [`Tx::step`]. It then runs on one thread between pauses.
    is_stepped: bool,
    /// How often the attempt had changed threads when the branch began, or last resumed.
    thread_changes: u64,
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
    looks: u64,
    retried: bool,
    retries: u64,
    actions: u64,
    next_operation: OperationId,
    /// Whether a task that the branch may have started was running.
    has_task: bool,
}

impl Branch {
    fn pause(&mut self, state: &State) {
        self.check_threads(state);
        let changes = &state.attempt.changes;
        self.paused = Some(Pause {
            savepoint: changes.savepoint(),
            mutations: changes.mutations(),
            looks: changes.looks(),
            retried: retried(state),
            retries: state.retries,
            actions: state.actions,
            next_operation: state.attempt.operations.next_id(),
            has_task: self.has_task(state),
        });
    }

    /// Accounts for what other futures and tasks did while this branch waited.
    fn resume(&mut self, state: &mut State) {
        let Some(then) = self.paused.take() else { return };
        state.note_thread();
        self.thread_changes = state.thread_changes;
        let (changes, next_operation) =
            (&state.attempt.changes, state.attempt.operations.next_id());
        if next_operation != then.next_operation {
            self.earlier_operations.push(self.operations_from..then.next_operation);
            self.operations_from = next_operation;
        }
        // A branch inside this one may have been undone, and so have shortened the list of writes.
        self.earlier_writes.iter_mut().for_each(|it| it.end = it.end.min(then.savepoint));
        let latest = self.writes_from..then.savepoint;
        let mut writes = self.earlier_writes.iter().chain(std::iter::once(&latest));
        self.was_seen |= writes.any(|it| changes.was_seen(it.start, it.end, then.looks));
        if changes.mutations() != then.mutations {
            self.earlier_writes.extend((!latest.is_empty()).then_some(latest));
            self.writes_from = changes.savepoint();
            let wrote_nothing = self.start == Some(then.savepoint) && !then.has_task;
            self.start = wrote_nothing.then_some(changes.savepoint());
        }
        if then.has_task && state.actions != then.actions {
            self.start = None;
        }
        if !retried(state) {
            self.outer_retry = false;
        } else if state.retries != then.retries && !self.outer_retry {
            // If the branch has retried too, or its task may have, no one knows whose retry stands.
            match then.retried || then.has_task {
                true => self.start = None,
                false => self.outer_retry = true,
            }
        }
    }

    /// What another thread does while the branch runs may or may not be part of the branch.
    fn check_threads(&mut self, state: &State) {
        if self.is_stepped && state.thread_changes != self.thread_changes {
            self.start = None;
        }
    }

    fn has_task(&self, state: &State) -> bool {
        let first = self.earlier_operations.first().map_or(self.operations_from, |ids| ids.start);
        state.attempt.operations.has_task_from(first)
    }
}

impl Drop for Branch {
    /// A retry outside the branch may rest on writes of the branch that would never have stood. So
    /// may anything else, if the branch is dropped before its end.
    fn drop(&mut self) {
        self.tx.count_branch(false);
        let is_unfinished = self.paused.is_some();
        if is_unfinished || self.was_seen {
            _ = self.tx.clone().with(|state| {
                self.resume(state);
                if self.was_seen && (is_unfinished || self.outer_retry) {
                    state.note(Error::Tangled.into());
                }
                Ok(())
            });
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
        self.count_branch(true);
        let mut branch = Branch {
            tx: self.clone(),
            start: None,
            writes_from: Savepoint::default(),
            earlier_writes: Vec::new(),
            was_seen: false,
            outer_retry: false,
            paused: None,
            is_stepped: false,
            thread_changes: 0,
            earlier_reads: 0,
            operations_from: OperationId::default(),
            earlier_operations: Vec::new(),
        };
        _ = self.with(|state| {
            state.note_thread();
            branch.writes_from = state.attempt.changes.savepoint();
            branch.start = Some(branch.writes_from);
            branch.outer_retry = retried(state);
            branch.thread_changes = state.thread_changes;
            branch.earlier_reads = state.locks.read_count();
            branch.operations_from = state.attempt.operations.next_id();
            Ok(())
        });
        branch
    }

    /// Polls a branch's body once. Other futures may use the attempt between such polls.
    pub fn step<T>(&self, branch: &mut Branch, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        branch.is_stepped = true;
        _ = self.with(|state| {
            branch.resume(state);
            Ok(())
        });
        let poll = poll();
        if poll.is_pending() {
            _ = self.with(|state| {
                branch.pause(state);
                Ok(())
            });
        }
        poll
    }

    /// The step in the middle of `or_else`. Returns whether the second branch is to run.
    pub fn abandon_if_retried(&self, mut branch: Branch) -> bool {
        let abandoned = self.with(|state| {
            let own_retry = retried(state) && !branch.outer_retry;
            if own_retry {
                state.noted = None;
                for key in state.locks.give_up_branch(branch.earlier_reads) {
                    self.worker().notify(Request::Return(state.locks.priority, key));
                }
            }
            Ok(own_retry && self.abandon(&mut branch, state))
        });
        abandoned == Ok(true)
    }

    /// The step in the middle of `catch`. Returns whether the handler is to run.
    pub fn abandon_failed(&self, mut branch: Branch) -> bool {
        self.with(|state| Ok(!retried(state) && self.abandon(&mut branch, state))) == Ok(true)
    }

    fn abandon(&self, branch: &mut Branch, state: &mut State) -> bool {
        branch.check_threads(state);
        let Some(start) = branch.start.filter(|_| !branch.was_seen && !branch.has_task(state))
        else {
            state.note(Error::Tangled.into());
            return false;
        };
        let latest = branch.operations_from..state.attempt.operations.next_id();
        for started in branch.earlier_operations.drain(..).chain([latest]) {
            state.attempt.operations.excuse(started);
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
}

fn retried(state: &State) -> bool {
    state.noted == Some(Stop::Retry)
}
