//! One connection, the requests that are waiting on it, and the task that serves both.
//!
//! A request is first polled on the thread that submits it, so one that need not wait costs no
//! handoff. After that the client's task polls it, between rounds of I/O. A busy client's
//! requests go to that task from the start, through the [`Inbox`].
//!
//! These are the requests outside a transaction, each with its arguments and then its reply. A timeout may be
//! nil. [`crate::feed`] has those of the feed.
//!
//! - `connect` timeout, addresses... → the home host. With no address it uses `$TESSEL_ADDRESS`.
//! - `hosts` timeout → a list.
//! - `new_host` timeout → a number.
//! - `resolve` timeout, id → whether it committed. It may fail with `Forgotten`, or with `InDoubt` if the wait is
//!   cut short.
//! - `resolve_with_results` timeout, id → results, or nil if it did not commit. It has the same errors.
//! - `load` timeout, map, keys, values → how many entries to send next. It stores one chunk of a load. Start
//!   with 64, wait for each reply, and halve a chunk that is too large. It fails with `PartlyLoaded` if it
//!   leaves commits in doubt.
//! - `load_new` timeout, map, keys, values → the same, or nil if a key has an entry. It replaces no entry. Use
//!   it for records that may lack unknown fields, and after nil store the chunk by `map.insert_many`.
//! - `alter` timeout, map, options, decimal fields, all fields, defaulted fields → whether there was anything to do. It alters an
//!   ordered map. The options are named as in Python. The three lists describe the records' type, and may be nil.
//!   It fails with `PartlyAltered` unless the map is as it was. [`Fault::partly`] describes both kinds' messages.
//! - `export` timeout, handle, time → text.
//! - `import` timeout, text → `[handle, hold]`. Release that hold after taking your own.
//! - `begin` timeout, code, name → `[scope, attempt, reason, nil]`. Its token names the *call* from then on. The
//!   code is any integer that identifies the body's code: under overload, calls with different codes take turns.
//!   The name, which may be left out, is for `tessel top`.
//! - `snapshot` timeout, lifetime or nil → as for `begin`. The call has one attempt, which can only read. Its
//!   reads may fail with `SnapshotLost`.
//! - `cancel` token. It ends the waits of one of these requests, or of a call.

use std::collections::hash_map::Entry;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use std::{env, io};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessel::binding::{self, Holder};
use tessel::{AnyHandle, DoubtId, Dynamic, Error, Tessel};
use tokio::select;
use tokio::task::coop::unconstrained;
use tokio_util::sync::CancellationToken;

use super::completions::{Completions, frame, unframe};
use super::engine::Engine;
use super::inbox::{Inbox, verb_of};
use super::job::{Job, Locked, Wakeups};
use super::{Reply, caught, encode, parse, process, unknown};
use crate::feed::Feeds;
use crate::{Arguments, Call, Fault, Limit, holds, operations};

pub struct Client {
    pub completions: Completions,
    inbox: Inbox,
    engine: Arc<Engine>,
    closed: CancellationToken,
    connection: Mutex<Option<Connection>>,
    /// The unfinished jobs, each under the token of the request that started it. None once closed.
    jobs: Mutex<Option<FxHashMap<u64, Arc<Job>>>>,
    wakeups: Arc<Wakeups>,
    feeds: Feeds,
}

struct Connection {
    tessel: Tessel,
    /// Keeps this connection among the holders of the variables that the process has handles on.
    _holder: holds::Enlisted,
}

impl Client {
    /// Starts the task of a client that has not connected yet.
    pub fn start() -> io::Result<Arc<Self>> {
        let client = Arc::new(Self {
            completions: Completions::default(),
            inbox: Inbox::default(),
            engine: Engine::new()?,
            closed: CancellationToken::new(),
            connection: Mutex::default(),
            jobs: Mutex::new(Some(FxHashMap::default())),
            wakeups: Arc::default(),
            feeds: Feeds::default(),
        });
        let served = client.clone();
        // Tokio's budget would make a job that is ready look as if it had to wait.
        client.engine.start(unconstrained(async move {
            let _finish = scopeguard::guard((), |()| served.completions.finish());
            served.serve().await;
        }))?;
        Ok(client)
    }

    pub fn close(&self) {
        self.closed.cancel();
    }

    /// Blocks until there is a reply to take, or there will be no more.
    pub fn wait(&self) {
        if !self.completions.is_ready() {
            self.engine.wait_for(self.completions.ready());
        }
    }

    /// Starts a request. If it is pending, its reply will be among the completions.
    pub fn submit(self: &Arc<Self>, token: u64, request: &[u8]) -> Poll<Reply> {
        if self.inbox.offer(token, request) {
            return Poll::Pending;
        }
        let _timers = self.engine.enter();
        // A call may end with nothing to wait for, and so leave no thread to send what frees its locks.
        match (verb_of(request) == Some("end")).then(|| self.tessel()) {
            Some(Ok(tessel)) => binding::batch(&tessel, || self.run(token, request)),
            _ => self.run(token, request),
        }
    }

    fn run(self: &Arc<Self>, token: u64, request: &[u8]) -> Poll<Reply> {
        caught(|| {
            let (verb, args) = parse(request)?;
            self.dispatch(token, &verb, args)
        })
    }

    fn dispatch(self: &Arc<Self>, token: u64, verb: &str, mut args: Arguments) -> Poll<Reply> {
        match verb {
            "cancel" => {
                // The job may have just finished, which is no mistake.
                _ = self.job(args.number()?).map(|job| job.limit.cancel());
                Poll::Ready(Ok(Dynamic::Nil))
            }
            "begin" => {
                let (limit, tessel) = (self.limit(&mut args)?, self.tessel()?);
                let code = args.optional(Arguments::number)?.map_or(0, |code: i128| code as u64);
                let name = args.optional(Arguments::text)?.unwrap_or_default();
                let job = self.add_job(token, limit.clone())?;
                self.drive(&job, |job| {
                    job.begin(Call::new(tessel, limit, code, &name), &self.feeds)
                })
            }
            "snapshot" => {
                let (limit, tessel) = (self.limit(&mut args)?, self.tessel()?);
                let lifetime = args.optional(Arguments::seconds)?;
                let job = self.add_job(token, limit.clone())?;
                self.drive(&job, |job| {
                    job.begin(Call::snapshot(tessel, limit, lifetime), &self.feeds)
                })
            }
            "resolve" | "resolve_with_results" => {
                let (limit, id) = (self.limit(&mut args)?, args.text()?.parse::<DoubtId>()?);
                let resolving = resolve(self.tessel()?, id.clone(), verb != "resolve");
                let question = limit.clone().run_resolving(id, resolving);
                self.drive(&self.add_job(token, limit)?, |job| job.ask(question.boxed()))
            }
            "load" | "load_new" | "alter" => {
                let (limit, tessel) = (self.limit(&mut args)?, self.tessel()?);
                let work = match verb {
                    "alter" => crate::alter::alter(tessel, args, limit.clone()).boxed(),
                    _ => crate::bulk::load(tessel, args, verb == "load", limit.clone()).boxed(),
                };
                self.drive(&self.add_job(token, limit)?, |job| job.carry_out(work))
            }
            "connect" | "hosts" | "new_host" | "export" | "import" => {
                let limit = self.limit(&mut args)?;
                let question = limit.clone().run(self.question(verb, args)?);
                self.drive(&self.add_job(token, limit)?, |job| job.ask(question.boxed()))
            }
            _ if verb.starts_with("feed.") => {
                let limit = self.limit(&mut args)?;
                let question =
                    limit.clone().run_feed(verb, self.feeds.ask(self.tessel()?, verb, args)?);
                self.drive(&self.add_job(token, limit)?, |job| job.ask(question.boxed()))
            }
            _ => {
                let job = self.job(args.number().map_err(|_| unknown(verb))?)?;
                self.drive(&job, |job| job.submit(token, verb, args))
            }
        }
    }

    /// The work of a request that is not part of a transaction.
    fn question(
        self: &Arc<Self>,
        verb: &str,
        mut args: Arguments,
    ) -> Result<BoxFuture<'static, Reply>, Fault> {
        if verb == "connect" {
            return Ok(self.clone().connect(args.rest(Arguments::text)?).boxed());
        }
        let tessel = self.tessel()?;
        Ok(match verb {
            "hosts" => async move { Ok(operations::hosts(&tessel).await?) }.boxed(),
            "new_host" => async move { Ok(tessel.new_host().await?.0.into()) }.boxed(),
            "export" => {
                let (handle, life) = (args.handle()?, args.seconds()?);
                async move { Ok(operations::export(&tessel, &handle, life).await?.into()) }.boxed()
            }
            _ => import(tessel, args.text()?).boxed(),
        })
    }

    async fn connect(self: Arc<Self>, mut addresses: Vec<String>) -> Reply {
        if addresses.is_empty() {
            addresses.push(env::var("TESSEL_ADDRESS").unwrap_or_default());
        }
        let tessel = Tessel::connect(addresses).await?;
        let home = tessel.home().0;
        match &mut *self.connection.lock() {
            Some(_) => return Err(Fault::misuse("this client has connected already")),
            none => {
                *none = Some(Connection { _holder: holds::enlist(Holder::of(&tessel)), tessel })
            }
        }
        Ok(home.into())
    }

    fn tessel(&self) -> Result<Tessel, Fault> {
        let tessel = self.connection.lock().as_ref().map(|it| it.tessel.clone());
        tessel.ok_or_else(|| match self.closed.is_cancelled() {
            true => Error::Closed.into(),
            false => Fault::misuse("this client has not connected"),
        })
    }

    fn limit(&self, args: &mut Arguments) -> Result<Limit, Fault> {
        let timeout: Option<Duration> = args.optional(Arguments::seconds)?;
        Ok(Limit::new(&self.closed, timeout))
    }

    fn add_job(&self, token: u64, limit: Limit) -> Result<Arc<Job>, Fault> {
        match self.jobs.lock().as_mut().ok_or(Error::Closed)?.entry(token) {
            Entry::Occupied(_) => Err(Fault::misuse("that token is in use")),
            Entry::Vacant(slot) => {
                Ok(slot.insert(Job::new(token, limit, self.wakeups.clone())).clone())
            }
        }
    }

    fn job(&self, token: u64) -> Result<Arc<Job>, Fault> {
        let job = self.jobs.lock().as_ref().ok_or(Error::Closed)?.get(&token).cloned();
        job.ok_or_else(|| Fault::misuse("a `tx` was used after its transaction ended"))
    }

    /// Acts on a job under its lock, and forgets the job if that finished it.
    fn drive<T>(&self, job: &Arc<Job>, act: impl FnOnce(&mut Locked) -> T) -> T {
        let mut locked = job.lock(&self.completions);
        let result = act(&mut locked);
        if locked.just_finished() {
            self.jobs.lock().as_mut().map(|jobs| jobs.remove(&job.token));
        }
        result
    }

    /// Runs the requests that are queued or woken, until the client is closed.
    async fn serve(self: &Arc<Self>) {
        let mut closed = pin!(self.closed.cancelled());
        loop {
            select! {
                biased;
                () = &mut closed => break,
                () = self.wakeups.wait() => {}
                () = self.inbox.wait() => {}
            }
            self.run_queued(&self.inbox.take());
            self.run_woken();
            let jobs = self.jobs.lock().as_ref().map_or(0, FxHashMap::len);
            self.inbox.adjust(jobs);
            // Jobs can keep each other woken, and must not keep the connection's task from running.
            tokio::task::yield_now().await;
        }
        self.run_queued(&self.inbox.close());
        let jobs = self.jobs.lock().take().unwrap_or_default();
        // Every call has been woken. Those with claims end as soon as these have been withdrawn.
        for job in jobs.values() {
            while !job.lock(&self.completions).close() {
                self.wakeups.wait().await;
                self.run_woken();
                tokio::task::yield_now().await;
            }
        }
        self.feeds.clear();
        let connection = self.connection.lock().take();
        if let Some(Connection { tessel, _holder: enlisted }) = connection {
            drop(enlisted);
            tessel.close().await;
        }
    }

    fn run_queued(self: &Arc<Self>, requests: &[u8]) {
        self.complete(unframe(requests).map(|(token, request)| (token, self.run(token, request))));
    }

    fn run_woken(&self) {
        let poll = |(job, token)| (token, self.drive(&job, |job| job.poll(token)));
        self.complete(self.wakeups.take().map(poll));
    }

    /// Queues the replies that are ready, and sends the messages that the polls made. Both go in
    /// batches, so that the node and the client's language can start on one while this makes the next.
    fn complete(&self, polls: impl Iterator<Item = (u64, Poll<Reply>)>) {
        const BATCH: usize = 64;
        let (mut polls, tessel) = (polls.fuse(), self.tessel().ok());
        let mut frames = Vec::new();
        loop {
            let mut run_batch = || {
                let batch = polls.by_ref().take(BATCH);
                let add = |(token, poll): (_, Poll<_>)| {
                    poll.map(|it| frame(&mut frames, token, &encode(it)))
                };
                batch.map(add).count()
            };
            let count = match &tessel {
                Some(tessel) => binding::batch(tessel, run_batch),
                None => run_batch(),
            };
            self.completions.extend(&frames);
            frames.clear();
            if count < BATCH {
                return;
            }
        }
    }
}

async fn resolve(tessel: Tessel, id: DoubtId, with_results: bool) -> Reply {
    if !with_results {
        return Ok(operations::resolve(&tessel, &id).await?.into());
    }
    Ok(operations::resolve_with_results(&tessel, &id).await?.map_or(Dynamic::Nil, process::lend))
}

/// No attempt holds an imported handle, so the reply carries a hold for the client to release.
async fn import(tessel: Tessel, text: String) -> Reply {
    let handle: AnyHandle = tessel.import(&text).await?;
    Ok(Dynamic::Array(vec![handle.to_dynamic(), process::hold(&handle).into()]))
}
