//! What a body is given: one attempt at a transaction.

use std::error::Error as StdError;
use std::fmt;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use parking_lot::Mutex;
use tessel_wire::worker::{Reason, Welcome};
use tessel_wire::{HostId, Shape, Value, VarId};
use tessel_worker as worker;

use crate::kinds::Directories;
use crate::operation::InUse;
use crate::{AnyHandle, Attempt, Element, Error, Handle, Id, Kind, Result};

/// One attempt at a transaction, lent to its body by [`atomically`](crate::Tessel::atomically).
///
/// Everything read through it comes from one state of the whole cluster, even in an attempt that
/// will be thrown away. Writes are kept here until the commit. Any function that takes a `&Tx`
/// composes with any other.
///
/// An operation that returns a future must be awaited to its end. If the body returns `Ok` before
/// that, the call fails with [`Error::Misuse`] and applies nothing. An operation may be dropped
/// unfinished only along with the writes around it: when the body fails or retries, as after a
/// `try_join!` in which another operation did, or in a branch that is abandoned.
///
/// Joined futures, tasks and threads may share an attempt, and their operations then take effect one
/// at a time. But a branch of [`or_else`](Self::or_else) or [`catch`](Self::catch) cannot be undone
/// once something else has seen its writes, or written among them, or if it has a task that writes
/// or is still running. The call then fails with [`Error::Misuse`] as well.
pub struct Tx {
    pub(crate) core: worker::Tx,
    pub(crate) welcome: Arc<Welcome>,
    pub(crate) directories: Arc<Directories>,
    pub(crate) home: HostId,
    pub(crate) attempt: u32,
    pub(crate) reason: Reason,
    pub(crate) notes: Arc<Mutex<Notes>>,
    /// When the attempt's operations start to fail with [`Error::Timeout`].
    pub(crate) deadline: Option<tokio::time::Instant>,
    /// Set in a `Tx` that the body owns, and so could give to a task.
    pub(crate) _in_use: Option<InUse>,
}

/// What an attempt leaves for its call to do, besides commit it.
#[derive(Default)]
pub(crate) struct Notes {
    pub(crate) actions: Vec<Action>,
    pub(crate) committed_at: Option<tessel_wire::Timestamp>,
    /// Its commit's record, if that keeps the variables in its `numbered` results.
    pub(crate) record: Option<crate::later::unresolved::Record>,
    /// The attempt's claim, once its call has begun to withdraw that.
    pub(crate) withdrawing: Option<worker::InDoubt>,
    /// When the attempt first looked at a [`Delay`](crate::Delay).
    pub(crate) now: Option<Instant>,
    /// When the first of the delays that it found running ends.
    pub(crate) alarm: Option<Instant>,
    /// Whether the body has called [`Tx::drop_unknown_fields`].
    pub(crate) may_drop: bool,
    /// What a binding may have to [give back](crate::taking::give_back), by token.
    pub(crate) taken: std::collections::BTreeMap<u64, worker::Writes>,
    pub(crate) spread_hosts: crate::kinds::spread_hosts::SpreadHosts,
    /// The values that it has decoded which have handles in them.
    pub(crate) referring: Vec<Value>,
    /// What keeps the variables of the handles that it has encoded.
    pub(crate) encoded: Vec<crate::handle::holding::Keeper>,
    /// The results that a binding knows by number, in order.
    pub(crate) numbered: Vec<(u64, worker::Later, Id)>,
}

type Action = Box<dyn FnOnce() + Send>;

/// A part of a body that may be abandoned, and the actions that go with it if it is.
struct Branch {
    core: worker::Branch,
    actions: Vec<Action>,
}

impl Tx {
    /// Abandons this attempt, and parks the transaction until a commit changes something it read.
    ///
    /// Inside the first branch of [`or_else`](Self::or_else) it abandons only that branch. The
    /// retry is noted on the `Tx`, so a body that swallows the error still cannot commit.
    pub fn retry<T>(&self) -> Attempt<T> {
        Err(self.core.retry().into())
    }

    /// [Retries](Self::retry) unless `condition` holds.
    pub fn check(&self, condition: bool) -> Attempt<()> {
        if condition { Ok(()) } else { self.retry() }
    }

    /// Runs `first`, and if that retries, undoes its writes and runs `second`.
    ///
    /// What `first` read still counts: the commit checks it, and if `second` retries too, a change
    /// to what either read wakes the transaction. An error in `first` is passed on.
    ///
    /// For more than two branches there are [`or_else!`](crate::or_else) and [`first_of`](Self::first_of).
    pub fn or_else<T>(
        &self,
        first: impl AsyncFnOnce(&Tx) -> Attempt<T>,
        second: impl AsyncFnOnce(&Tx) -> Attempt<T>,
    ) -> impl Future<Output = Attempt<T>> {
        self.branching("`Tx::or_else`", async move {
            // Each async layer here would count towards the compiler's recursion limit once for every
            // nested branch in a program, so the core's branch is stepped by hand.
            let mut branch = self.branch();
            let result = {
                let mut first = pin!(first(self));
                poll_fn(|cx| self.step(&mut branch, || first.as_mut().poll(cx))).await
            };
            if !self.core.abandon_if_retried(branch.core) {
                self.notes.lock().actions.append(&mut branch.actions);
                return result;
            }
            drop(result);
            second(self).await
        })
    }

    /// Runs `body`, and if that fails with an `E`, undoes its writes and returns the error.
    ///
    /// What `body` read still counts. Retries, conflicts and errors of other types are passed on.
    ///
    /// ```
    /// use tessel::{Attempt, TVar, Tx};
    ///
    /// #[derive(Debug, PartialEq, thiserror::Error)]
    /// #[error("the account would be overdrawn")]
    /// struct Overdrawn;
    ///
    /// async fn pay(tx: &Tx, account: &TVar<i64>, sum: i64) -> Attempt<()> {
    ///     account.modify(tx, |balance| balance - sum).await?;
    ///     if account.read(tx).await? < 0 { Err(Overdrawn)? } else { Ok(()) }
    /// }
    ///
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let account = tessel.var(10).await?;
    /// let seen = tessel.atomically(async |tx| {
    ///     let paid = tx.catch(async |tx| pay(tx, &account, 99).await).await?;
    ///     Ok((paid, account.read(tx).await?))
    /// });
    /// assert_eq!(seen.await?, (Err(Overdrawn), 10));
    ///
    /// // Uncaught, it reaches the caller.
    /// let error = tessel.atomically(async |tx| pay(tx, &account, 99).await).await.unwrap_err();
    /// assert_eq!(error.downcast_ref(), Some(&Overdrawn));
    /// # Ok(()) }
    /// ```
    pub fn catch<T, E: StdError + 'static>(
        &self,
        body: impl AsyncFnOnce(&Tx) -> Attempt<T>,
    ) -> impl Future<Output = Attempt<Result<T, E>>> {
        self.branching("`Tx::catch`", async move {
            let mut branch = self.branch();
            let result = {
                let mut body = pin!(body(self));
                poll_fn(|cx| self.step(&mut branch, || body.as_mut().poll(cx))).await
            };
            match result {
                Err(abort) if abort.is::<E>() && self.core.abandon_failed(branch.core) => {
                    abort.downcast().map(Err)
                }
                other => {
                    self.notes.lock().actions.append(&mut branch.actions);
                    other.map(Ok)
                }
            }
        })
    }

    /// Has `action` run once, after the transaction has committed and before its call returns.
    ///
    /// Actions run in order. Like a write, an action is dropped with an attempt or a branch that is
    /// abandoned. No action runs if the call ends in doubt, or if the process dies first. If
    /// something must always follow a commit, have the commit put a job for it in a bag. If an action
    /// panics, that is only logged, because a panic would tell the caller that nothing was applied.
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let seats = tessel.counter(2).await?;
    /// let book = async |tx: &tessel::Tx| {
    ///     tx.after_commit(|| println!("booked"));
    ///     seats.take(tx, 1).await
    /// };
    /// tessel.atomically(book).await?;
    /// # Ok(()) }
    /// ```
    pub fn after_commit(&self, action: impl FnOnce() + Send + 'static) {
        self.core.alone(|| {
            self.core.note_action();
            self.notes.lock().actions.push(Box::new(action));
        });
    }

    /// Reads many variables, or many counters, in one round, whichever hosts they are on.
    pub fn read_many<'a, E: Element + 'a>(
        &self,
        cells: impl IntoIterator<Item = &'a E>,
    ) -> impl Future<Output = Attempt<Vec<E::Content>>> + Send {
        let ids: Result<Vec<_>> = cells.into_iter().map(|cell| self.admit(cell)).collect();
        self.operation("`Tx::read_many`", async move { E::read_all(self, ids?).await })
    }

    /// Lets the rest of this attempt write the types that this process has read with a loss.
    ///
    /// A newer program may have added fields to a record. A program can read it without them, but any
    /// later write of that type by the process fails its call with [`Error::Misuse`]. So it does once
    /// the type has changed any stored part, as by rounding a float to 32 bits.
    ///
    /// Call this first to remove, rename or convert a field on purpose. To keep such fields, give the struct a field
    /// `#[serde(flatten)] unknown: BTreeMap<String, tessel::Dynamic>`.
    pub fn drop_unknown_fields(&self) {
        self.core.alone(|| self.notes.lock().may_drop = true);
    }

    /// Why this attempt runs.
    pub fn reason(&self) -> Reason {
        self.reason
    }

    /// How many times the body has been run in this call, this time included.
    pub fn attempt(&self) -> u32 {
        self.attempt
    }

    /// The host on which this creates variables.
    pub fn home(&self) -> HostId {
        self.home
    }

    /// The same attempt, but creating its variables on `host`: `tx.on(host).var(0)`.
    ///
    /// The result must be dropped before the body returns, so a task that is given one must be
    /// awaited. Otherwise the call fails with [`Error::Misuse`].
    pub fn on(&self, host: HostId) -> Self {
        Self { home: host, _in_use: Some(InUse::new(&self.core)), ..self.share() }
    }

    /// Another handle on the attempt, which may outlive the body.
    pub(crate) fn share(&self) -> Self {
        let (core, welcome, notes) = (self.core.clone(), self.welcome.clone(), self.notes.clone());
        Self { core, welcome, notes, directories: self.directories.clone(), _in_use: None, ..*self }
    }

    fn branch(&self) -> Branch {
        Branch { core: self.core.branch(), actions: Vec::new() }
    }

    /// Polls a branch's body once. Its actions are kept apart from those of futures joined with it.
    fn step<T>(&self, branch: &mut Branch, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        let others = self.notes.lock().actions.len();
        let poll = self.core.step(&mut branch.core, poll);
        let actions = &mut self.notes.lock().actions;
        // A branch on another thread may have taken some meanwhile.
        branch.actions.extend(actions.drain(others.min(actions.len())..));
        poll
    }

    /// The handle's id, if it belongs to this cluster.
    pub(crate) fn admit(&self, handle: &impl Handle) -> Result<Id> {
        Ok(handle.any().id_in(self.welcome.cluster)?.located(|key| self.core.locate(key)))
    }

    pub(crate) fn create<H: Handle>(&self, kind: Kind, extent: u64, shape: Shape) -> Attempt<H> {
        Ok(self.handle_on(kind, self.core.create(self.creating_host()?, shape)?, extent))
    }

    /// [`Self::home`], if variables can be created there.
    pub(crate) fn creating_host(&self) -> Result<HostId> {
        match self.home {
            HostId::DIRECTORY => Err(Error::Invalid("the directory holds no variables".into())),
            host => Ok(host),
        }
    }

    /// A handle on a variable that this attempt has created. `kind` must be that of `H`.
    pub(crate) fn handle_on<H: Handle>(&self, kind: Kind, var: VarId, extent: u64) -> H {
        H::wrap(AnyHandle::new(self.welcome.cluster, Id { kind, var, extent }, self.core.worker()))
    }
}

impl fmt::Debug for Tx {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        (f.debug_struct("Tx").field("attempt", &self.attempt).field("reason", &self.reason()))
            .finish_non_exhaustive()
    }
}
