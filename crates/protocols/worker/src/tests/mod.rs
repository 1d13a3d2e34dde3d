//! The worker against a scripted gateway: each test says what must be sent, and what comes back.

mod connections;
mod credits;
mod kinds;
mod moving;
mod presuming;
mod reading;
mod reports;
mod reruns;
mod sharing;

use std::collections::VecDeque;
use std::future::{pending, poll_fn};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Wake, Waker};

use tessel_wire::reclaim::Process;
use tessel_wire::worker::*;
use tessel_wire::*;

use super::*;

const A: HostId = HostId(1);
const B: HostId = HostId(2);
const X: Key = key(A, 1);
const Y: Key = key(B, 2);
const Z: Key = key(A, 3);
const TERM: Term = Term(1);

const fn key(host: HostId, serial: u32) -> Key {
    VarId { host, maker: 1, serial }.head()
}

fn value(text: &str) -> Value {
    text.as_bytes().into()
}

fn ask(key: Key, want: Want, lock: Lock) -> Ask {
    Ask { key, want, lock }
}

fn version(key: Key, version: u64) -> ReadCondition {
    ReadCondition::Version(key, Timestamp(version))
}

/// One host's answers, each true from its version up to `clock`.
fn found(all: impl IntoIterator<Item = (Found, u64)>, clock: u64) -> Answer {
    let seen = |(found, version)| Seen {
        found,
        version: Timestamp(version),
        since: Timestamp(version),
        durable: true,
    };
    Answer::Read { seen: all.into_iter().map(seen).collect(), clock: Timestamp(clock), term: TERM }
}

fn text(text: &str, version: u64, clock: u64) -> Answer {
    found([(Found::Value(value(text)), version)], clock)
}

fn holds(clock: u64) -> Answer {
    Answer::Holds { clock: Timestamp(clock), term: TERM }
}

/// Runs a joined operation whose read comes too late to share the request of the one before it.
async fn apart<T>(tx: &Tx, operation: impl Future<Output = T>) -> T {
    tx.worker().session().share_no_more();
    operation.await
}

#[derive(Default)]
struct World {
    now: AtomicU64,
    poll_asked: AtomicBool,
    keeper_wakes: AtomicU64,
}

impl Driver for World {
    fn now(&self) -> Time {
        Time(self.now.load(Relaxed))
    }

    fn wake(&self) {
        assert!(!self.poll_asked.swap(true, Relaxed), "asked twice between polls");
    }

    fn wake_keeper(&self) {
        self.keeper_wakes.fetch_add(1, Relaxed);
    }

    fn process(&self) -> Process {
        Process::default()
    }
}

/// A future that is polled only when it has been woken, so a lost wakeup fails the test.
struct Task<T> {
    future: Pin<Box<dyn Future<Output = T> + Send>>,
    woken: Arc<Flag>,
    output: Option<T>,
}

#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl<T> Task<T> {
    fn new(future: impl Future<Output = T> + Send + 'static) -> Self {
        Self { future: Box::pin(future), woken: Arc::new(Flag(true.into())), output: None }
    }

    fn run(&mut self) {
        let waker = Waker::from(self.woken.clone());
        while self.output.is_none() && self.woken.0.swap(false, Relaxed) {
            if let Poll::Ready(output) = self.future.as_mut().poll(&mut Context::from_waker(&waker))
            {
                self.output = Some(output);
            }
        }
    }
}

/// A worker, one call on it, and the other end of its connection.
struct Script<T> {
    world: Arc<World>,
    worker: Worker,
    task: Option<Task<Outcome<T, Stop>>>,
    cancelled: Arc<Flag>,
    /// The secret that this connection has been shown, and the other requests that it was sent.
    shown: Option<tessel_wire::Secret>,
    sent: VecDeque<FromWorker>,
    /// The last request taken from `sent`.
    last: RequestId,
    next: Next,
    /// Whether the driver would report a stall of the node.
    watched: bool,
    /// The credits that the gateway grants with each response.
    credits: u32,
}

/// Starts `atomically` on a connected worker. Being a macro, it also checks that the call is `Send`.
macro_rules! start {
    ($body:expr) => {{
        let mut script = Script::new();
        start!(script, $body);
        script
    }};
    ($script:ident, $body:expr) => {{
        let (worker, cancel) = ($script.worker.clone(), $script.cancel_signal());
        $script.task = Some(Task::new(async move { worker.atomically($body, cancel).await }));
        $script.settle();
    }};
}
use start;

impl<T> Script<T> {
    fn new() -> Self {
        Self::connected(true)
    }

    fn connected(watched: bool) -> Self {
        let world = Arc::new(World::default());
        let mut script = Self {
            worker: Worker::new(7, world.clone()),
            world,
            task: None,
            cancelled: Arc::default(),
            shown: None,
            sent: VecDeque::new(),
            last: RequestId(0),
            next: Next { timer: Time::NEVER, hang_up: false },
            watched,
            credits: limits::OPEN_REQUESTS as u32,
        };
        // The session enrolled on an earlier connection, so a commit of no reference need not.
        let mut session = script.worker.session();
        session.holds.enrolments.holder.connection = 1;
        session.holds.enrolments.first_enrolled_at = Some(Timestamp::NEVER);
        drop(session);
        script.connect(ClusterId(1), watched).unwrap();
        script
    }

    fn cancel_signal(&mut self) -> impl Future<Output = ()> + use<T> {
        self.cancelled = Arc::default();
        let flag = self.cancelled.clone();
        poll_fn(move |_| if flag.0.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending })
    }

    fn cancel(&mut self) {
        self.cancelled.wake_by_ref();
        self.task.as_ref().unwrap().woken.wake_by_ref();
        self.settle();
    }

    fn drop_call(&mut self) {
        self.task = None;
        self.settle();
    }

    fn connect(&mut self, cluster: ClusterId, watched: bool) -> Result<(), Error> {
        self.worker.connected(watched);
        self.shown = None;
        self.poll();
        let (name_hosts, fallbacks) = Default::default();
        let welcome = Welcome {
            cluster,
            node: NodeId(1),
            home: A,
            name_hosts,
            fallbacks,
            heartbeat_ms: 10_000,
            sponsors: Default::default(),
        };
        self.deliver(RequestId(0), Response::Welcome(Box::new(welcome)))
    }

    fn disconnect(&mut self) {
        self.worker.disconnected();
        self.poll();
    }

    fn reconnect(&mut self) {
        self.disconnect();
        self.connect(ClusterId(1), self.watched).unwrap();
    }

    fn stall(&mut self) {
        self.worker.stalled();
        self.poll();
        assert_eq!(self.request(), Request::Ping);
    }

    fn deliver(&mut self, id: RequestId, response: Response) -> Result<(), Error> {
        self.worker.handle(ToWorker {
            id,
            clock: Timestamp(1000),
            credits: self.credits,
            response,
        })?;
        self.poll();
        self.settle();
        Ok(())
    }

    fn poll(&mut self) {
        self.world.poll_asked.store(false, Relaxed);
        let mut out = Vec::new();
        self.next = self.worker.poll(&mut out);
        let frames = &mut &out[..];
        while let Some(message) =
            tessel_wire::frame::take::<FromWorker>(frames, usize::MAX).unwrap()
        {
            match message.request {
                Request::Identify(secret) => assert_eq!(self.shown.replace(secret), None),
                _ => self.sent.push_back(message),
            }
            assert!(self.shown.is_some(), "a connection begins with its session's secret");
        }
    }

    fn settle(&mut self) {
        self.task.iter_mut().for_each(Task::run);
        if self.world.poll_asked.load(Relaxed) {
            self.poll();
        }
    }

    /// Lets time pass, firing the timer whenever it is due, unless the worker hangs up first.
    fn wait_ms(&mut self, ms: u64) {
        let end = self.world.now().0 + ms * 1000;
        while self.next.timer.0 <= end && !self.next.hang_up {
            self.world.now.fetch_max(self.next.timer.0, Relaxed);
            self.poll();
            self.settle();
        }
        self.world.now.store(end, Relaxed);
    }

    #[track_caller]
    fn request(&mut self) -> Request {
        let FromWorker { id, request } = self.sent.pop_front().expect("nothing was sent");
        self.last = id;
        request
    }

    #[track_caller]
    fn queries(&mut self) -> Vec<(HostId, Query)> {
        match self.request() {
            Request::Query { queries, .. } => queries,
            other => panic!("expected a query, not {other:?}"),
        }
    }

    /// The asks of the next request, whatever their hosts.
    #[track_caller]
    fn asks(&mut self) -> Vec<Ask> {
        let asks = |(_, query)| match query {
            Query::Read { asks, .. } => asks,
            other => panic!("expected a read, not {other:?}"),
        };
        self.queries().into_iter().flat_map(asks).collect()
    }

    #[track_caller]
    fn parts(&mut self) -> Vec<(HostId, Part)> {
        match self.request() {
            Request::Commit { parts, .. } => parts,
            other => panic!("expected a commit, not {other:?}"),
        }
    }

    #[track_caller]
    fn parked(&mut self) -> Vec<(Key, u64)> {
        let Request::Park(Park { reads, .. }) = self.request() else { panic!("expected a park") };
        let mut reads: Vec<_> = reads.iter().map(|read| (read.key, read.version.0)).collect();
        reads.sort();
        reads
    }

    #[track_caller]
    fn respond(&mut self, response: Response) {
        self.deliver(self.last, response).unwrap();
    }

    #[track_caller]
    fn answer(&mut self, answers: impl IntoIterator<Item = Answer>) {
        self.respond(Response::Answers(answers.into_iter().collect()));
    }

    /// Expects a session's first holds, and then its enrolment, and grants that.
    #[track_caller]
    fn enrol(&mut self) -> Vec<VarId> {
        let Request::Holds { taken, .. } = self.request() else { panic!("expected holds") };
        let Request::Attach(holder) = self.request() else { panic!("expected a holder") };
        assert_eq!(
            self.queries(),
            [(
                A,
                Query::Enrol(
                    tessel_wire::reclaim::Enrolment {
                        holder,
                        adopted: Vec::new(),
                        sponsors: None,
                        is_firm: false
                    }
                    .into()
                )
            )]
        );
        self.answer([Answer::Holds { clock: Timestamp(0), term: TERM }]);
        taken
    }

    /// Expects a first attempt's question, and answers it.
    #[track_caller]
    fn serve(&mut self, key: Key, want: Want, answer: Answer) {
        assert_eq!(self.asks(), [ask(key, want, Lock::None)]);
        self.answer([answer]);
    }

    /// Answers the question whether the missing variable of `key` has left a forward.
    #[track_caller]
    fn deny_forward(&mut self, key: Key) {
        let question = ask(key.var.at(tessel_wire::forward::FORWARD), Want::Exact, Lock::None);
        assert_eq!(self.queries(), [(key.host(), Query::ConfirmedRead(vec![question]))]);
        self.answer([found([(Found::Missing, 0)], 10)]);
    }

    #[track_caller]
    fn assert_silent(&self) {
        assert_eq!(self.sent, []);
    }

    fn is_done(&self) -> bool {
        self.task.as_ref().unwrap().output.is_some()
    }

    #[track_caller]
    fn outcome(&mut self) -> Outcome<T, Stop> {
        self.task.take().and_then(|task| task.output).expect("the call is still waiting")
    }
}

/// Each of these tests must fail when its rule is switched off.
#[test]
fn breaking_a_rule_is_noticed() {
    use crate::rules;
    let tests: [(_, fn()); _] = [
        (rules::IntervalsOverlap, reading::a_body_is_not_shown_half_of_a_commit),
        (rules::OneTermPerHost, reading::two_terms_of_one_host_mean_a_rerun),
        (rules::ErrorIsConfirmed, reading::an_error_from_a_stale_read_is_not_returned),
        (
            tessel_base::rules::PrepareOnce,
            connections::a_commit_that_left_is_resolved_and_never_sent_again,
        ),
    ];
    for (rule, test) in tests {
        assert!(rule.broken_in(|| std::panic::catch_unwind(test)).is_err(), "{rule:?}");
    }
}
