//! A worker's process: the shipped [`Worker`], its tasks, and a driver that reconnects anywhere.

use std::future::Future;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_executor::LocalPool;
use futures_util::task::LocalSpawnExt;
use tessel_base::{ConnId, Time, timing};
use tessel_wire::reclaim::Process;
use tessel_wire::worker::{FromWorker, Response, ToWorker};
use tessel_wire::{NodeId, VarId};
use tessel_worker::{Driver, Hold, Next, Worker};

use super::agenda::{LocalClock, Schedule};
use super::search::{DETOUR, Search};
use super::{Event, World};
use crate::dice::{ms, us};
use crate::work::Context;

#[derive(Debug)]
pub enum Arrival {
    Message(ToWorker),
    /// From the watchdog of a node on the same machine.
    Stall,
    Closed,
}

pub struct Client {
    pub context: Context,
    pub clock: LocalClock,
    pub schedule: Schedule,
    /// The node on whose machine the worker runs.
    pub seat: NodeId,
    pub conn: Option<ConnId>,
    /// Whether the node has spoken on that connection.
    pub welcomed: bool,
    /// `None` once the worker has been killed.
    pub tasks: Option<LocalPool>,
    /// The worker's reference to its session's liveness lock, and the lock itself, which its
    /// children may keep held.
    pub share: Option<Arc<()>>,
    pub liveness: Weak<()>,
    /// The locks of its ancestors, which it holds until it has enrolled.
    inherited: std::rc::Weak<Vec<Arc<()>>>,
    pub searches: Vec<Search>,
    /// Whether it stays on a node that cannot reach a host.
    pub stays: bool,
    /// Once it has left such a node, no search begins before this.
    pub stays_until: Time,
    hooks: Arc<Hooks>,
    inbox: Vec<Arrival>,
    /// While the worker has no connection: when it next dials, and which node, if that is fixed.
    redial: (Time, Option<NodeId>),
    /// When its keeper next runs, by its own clock.
    keeper: Time,
}

#[derive(Default)]
struct Hooks {
    now: AtomicU64,
    woken: AtomicBool,
    keeper_woken: AtomicBool,
    process: Process,
}

impl Driver for Hooks {
    fn now(&self) -> Time {
        Time(self.now.load(Relaxed))
    }

    fn wake(&self) {
        self.woken.store(true, Relaxed);
    }

    fn wake_keeper(&self) {
        self.keeper_woken.store(true, Relaxed);
    }

    fn process(&self) -> Process {
        self.process.clone()
    }
}

/// Polls a worker, and decodes the frames that it sends.
fn poll(worker: &Worker, out: &mut Vec<FromWorker>) -> Next {
    let mut frames = Vec::new();
    let next = worker.poll(&mut frames);
    let rest = &mut &frames[..];
    let take = || tessel_wire::frame::take(rest, usize::MAX).expect("a worker's frames decode");
    out.extend(std::iter::from_fn::<FromWorker, _>(take));
    next
}

impl Client {
    /// Runs the tasks and the session until neither has anything left to do.
    fn work(&mut self, local: Time, out: &mut Vec<FromWorker>) -> Next {
        let (worker, tasks) = (&self.context.worker, self.tasks.as_mut().expect("it is alive"));
        tasks.run_until_stalled();
        loop {
            if self.hooks.keeper_woken.swap(false, Relaxed) || self.keeper <= local {
                self.keeper = worker.keep_alive().unwrap_or(Time::NEVER);
            }
            self.hooks.woken.store(false, Relaxed);
            let next = poll(worker, out);
            tasks.run_until_stalled();
            let again = self.hooks.woken.load(Relaxed) || self.hooks.keeper_woken.load(Relaxed);
            if next.hang_up || !again {
                return next;
            }
        }
    }
}

impl World {
    /// Starts a worker process, on the machine of `node`, which it dials first. Returns its number.
    pub fn start_worker(&mut self, node: NodeId) -> usize {
        self.start_worker_beside(node, node)
    }

    /// The same, on the machine of `neighbour`.
    pub fn start_worker_beside(&mut self, neighbour: NodeId, node: NodeId) -> usize {
        self.start_worker_on(self.real_name(neighbour), node)
    }

    /// The same on any machine, which need not have a node.
    pub fn start_worker_on(&mut self, machine: String, node: NodeId) -> usize {
        let (now, number) = (self.now(), self.clients.len());
        let clock = LocalClock::start(now, &mut self.dice);
        let process = Process { machine, pid: number as u32, ..Process::default() };
        let hooks = Arc::new(Hooks { now: clock.read(now).0.into(), process, ..Hooks::default() });
        let worker = Worker::new(self.dice.seed(), hooks.clone());
        self.hardware.direct_enrolments.inspect(|&hosts| worker.limit_direct_enrolments(hosts));
        self.hardware.firm_after.inspect(|&refusals| worker.register_firmly_after(refusals));
        if self.hardware.guesses_recklessly {
            worker.guess_recklessly();
        }
        let share = Arc::new(());
        self.clients.push(Client {
            context: Context::new(number, worker, self.history.clone()),
            clock,
            schedule: Schedule::new(),
            seat: node,
            conn: None,
            welcomed: false,
            tasks: Some(LocalPool::new()),
            liveness: Arc::downgrade(&share),
            share: Some(share),
            inherited: Default::default(),
            searches: Vec::new(),
            stays: false,
            stays_until: now,
            hooks,
            inbox: Vec::new(),
            redial: (now, Some(node)),
            keeper: Time::NEVER,
        });
        self.run_worker_at(number, now);
        number
    }

    /// Forks a live worker, as the Python package does. The child has its parent's handles at once,
    /// and enrols after `wait` unless a call does that sooner. Returns its number.
    pub fn fork_worker(&mut self, parent: usize, wait: Duration) -> usize {
        self.probes.hit("worker forked");
        let Client { hooks, seat, .. } = &self.clients[parent];
        let child = self.start_worker_on(hooks.process.machine.clone(), *seat);
        let (parent, fork) = (&self.clients[parent], Arc::new(()));
        let lock = Arc::downgrade(&fork);
        drop(parent.context.worker.fork(move || lock.strong_count() > 0));
        self.clients[child].context.inherit(&parent.context, self.now());

        let older = parent.inherited.upgrade().map(|locks| locks.to_vec()).unwrap_or_default();
        let shares = Rc::new(older.into_iter().chain(parent.share.clone()).chain([fork]).collect());
        self.clients[child].inherited = Rc::downgrade(&shares);
        self.spawn(child, async move |context| {
            context.sleep(wait).await;
            while context.worker.enrol_holds().await.is_err() {}
            drop(shares);
        });
        child
    }

    /// Gives a worker a copy of each of another's handles, as a process's second connection gets one.
    pub fn send_handles(&mut self, from: usize, to: usize) {
        self.clients[to].context.inherit(&self.clients[from].context, self.now());
        self.run_worker_at(to, self.now());
    }

    /// As [`Self::send_handles`], but the worker knows that they come from outside, as in a pickle.
    pub fn unpickle_handles(&mut self, from: usize, to: usize) {
        let (from, now) = (&self.clients[from].context, self.now());
        self.clients[to].context.copy_handles(from, Worker::adopt, now);
        self.run_worker_at(to, now);
    }

    /// Has a worker hold any number of variables, for as long as the result lasts. No checker knows of them.
    pub fn adopt(&mut self, worker: usize, vars: &[VarId]) -> Vec<Hold> {
        let holds = vars.iter().map(|&var| self.clients[worker].context.worker.hold(var)).collect();
        self.run_worker_at(worker, self.now());
        holds
    }

    /// Ends a worker's process. If it `closes` its session first, its node receives its last
    /// messages.
    pub(super) fn end_worker(&mut self, worker: usize, closes: bool) {
        self.end_searches(worker, Time::NEVER);
        let (now, client) = (self.now(), &mut self.clients[worker]);
        let was_alive = client.tasks.take().is_some();
        client.share = None;
        self.history.borrow_mut().killed(worker, now);
        let Some(conn) = client.conn else { return };
        let mut out = Vec::new();
        if closes && was_alive {
            client.context.worker.close();
            poll(&client.context.worker, &mut out);
        }
        out.into_iter().for_each(|message| self.send_up(conn, message));
        let reset = !closes && self.dice.chance(0.5);
        self.sever(conn, reset, us(0));
    }

    /// Has `worker` run a task.
    pub fn spawn<F>(&mut self, worker: usize, task: impl FnOnce(Context) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        let client = &self.clients[worker];
        if let Some(tasks) = &client.tasks {
            tasks.spawner().spawn_local(task(client.context.clone())).expect("its pool is there");
            self.run_worker_at(worker, self.now());
        }
    }

    pub(super) fn tell_worker(&mut self, worker: usize, conn: ConnId, arrival: Arrival) {
        if self.clients[worker].conn == Some(conn) {
            self.clients[worker].inbox.push(arrival);
            let soon = self.now() + us(self.dice.within(1..=40));
            self.run_worker_at(worker, soon);
        } else {
            self.hear_probe(worker, conn, arrival);
        }
    }

    pub(super) fn run_worker_at(&mut self, worker: usize, time: Time) {
        if self.clients[worker].schedule.book(time) {
            self.agenda.at(time, Event::RunWorker(worker));
        }
    }

    pub(super) fn run_worker(&mut self, worker: usize) {
        let (now, client) = (self.agenda.now(), &mut self.clients[worker]);
        if client.tasks.is_none() || !client.schedule.claim(now) {
            return;
        }
        let (local, had_input) = (client.clock.read(now), !client.inbox.is_empty());
        client.hooks.now.store(local.0, Relaxed);
        self.history.borrow_mut().now = now;
        self.read_inbox(worker);
        if let Some(better) = self.end_searches(worker, now) {
            self.probes.hit(DETOUR);
            self.clients[worker].stays_until = now + timing::LEAST_STAY;
            self.direct(worker, better);
            self.hang_up(worker);
        }
        self.widen_searches(worker);
        self.redial(worker);

        let (client, mut out) = (&mut self.clients[worker], Vec::new());
        client.context.ring_alarms();
        let next = client.work(local, &mut out);
        let timer = client.clock.reaches(next.timer.min(client.keeper));
        client.schedule.watch_for_spin(had_input, timer, now, || 0);
        for message in out {
            let conn = self.clients[worker].conn.expect("a worker sends only when connected");
            self.history.borrow_mut().sent(worker, &message);
            self.send_up(conn, message);
        }
        if next.hang_up {
            self.probes.hit("worker hung up on a stalled node");
            self.hang_up(worker);
        }

        let client = &self.clients[worker];
        let redial = if client.conn.is_none() { client.redial.0 } else { Time::NEVER };
        let wakes = timer.min(redial).min(client.context.next_alarm());
        let wakes = client.searches.iter().map(Search::next_timer).fold(wakes, Time::min);
        self.run_worker_at(worker, wakes.max(now + us(1)));
    }

    fn read_inbox(&mut self, worker: usize) {
        for arrival in std::mem::take(&mut self.clients[worker].inbox) {
            self.trace.note(self.now(), format_args!("worker {worker} takes {arrival:?}"));
            let message = match arrival {
                Arrival::Message(message) => message,
                Arrival::Stall => {
                    self.clients[worker].context.worker.stalled();
                    continue;
                }
                Arrival::Closed => return self.hang_up(worker),
            };
            let hand_back = self.history.borrow().hand_back_in(worker, &message);
            hand_back.into_iter().for_each(|path| self.probes.hit(path));
            self.history.borrow_mut().got(worker, &message);
            if let Response::OutOfReach(host, replicas) = &message.response {
                self.start_search(worker, *host, replicas.clone());
            }
            let session = &self.clients[worker].context.worker;
            session.handle(message).expect("a node sends nothing that its worker rejects");
            if !std::mem::replace(&mut self.clients[worker].welcomed, true) {
                self.review_health();
            }
        }
    }

    /// Has a worker dial this node, and not just any, when it next needs one.
    pub fn direct(&mut self, worker: usize, node: NodeId) {
        self.clients[worker].redial.1 = Some(node);
    }

    fn hang_up(&mut self, worker: usize) {
        self.end_searches(worker, Time::NEVER);
        let redial = self.now() + self.dice.span(us(100), ms(20));
        let client = &mut self.clients[worker];
        let Some(conn) = client.conn.take() else { return };
        client.context.worker.disconnected();
        (client.redial.0, client.welcomed) = (redial, false);
        self.sever(conn, false, us(0));
        self.run_worker_at(worker, self.now());
        self.review_health();
    }

    fn redial(&mut self, worker: usize) {
        let (now, client) = (self.agenda.now(), &mut self.clients[worker]);
        if client.conn.is_some() || now < client.redial.0 {
            return;
        }
        let anyone = NodeId(self.dice.below(self.machines.len()) as u32 + 1);
        let node = std::mem::replace(&mut client.redial, (now + ms(20), None)).1.unwrap_or(anyone);
        let Some(conn) = self.connect(worker, node) else { return };
        self.trace.note(now, format_args!("worker {worker} connects to node {node}: {conn:?}"));
        self.clients[worker].conn = Some(conn);
        let watched = self.dice.chance(0.5);
        self.connection(conn).watched = watched;
        self.clients[worker].context.worker.connected(watched);
    }
}
