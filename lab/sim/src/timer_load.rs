//! Programs that arm, move and cancel timers, and work through a queue of jobs under leases. They
//! run beside the others, on variables of their own, and record [`TimerEvent`]s.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::{Content, Delivery, Due, HostId, Key, Shape, Value, VarId};
use tessel_worker::{Claim, Error, Hold, Items, Lease, Stop, Supply, Tx, WorkQueue, Worker};

use crate::check::timers;
use crate::dice::{Dice, ms, us};
use crate::timer_events::{MAX_TRIES, Payload, TimerEvent, number};
use crate::verdict::{Promise, Verdict};
use crate::work::Context;
use crate::world::{Fault, World};

const LONGEST_DELAY: Duration = ms(1500);
/// No other program uses this element of a host's root array.
const NAME: u64 = 100;

/// The variables of these programs.
pub struct TimerLoad {
    /// A bag, a queue and a bounded bag on one host, and some timers there.
    targets: [Items; 3],
    timers: [VarId; 3],
    jobs: WorkQueue,
    /// A counter on any host, which some transactions add to so that they span hosts.
    elsewhere: Key,
    numbers: Cell<u64>,
    /// Whether most claims are left for the work queue's host to run.
    defers: bool,
}

/// What a task does next.
#[derive(Clone, Copy)]
enum TimerOp {
    /// Arms a new timer, and keeps no reference to it.
    Schedule(Items),
    Arm(VarId, Items),
    Move(VarId),
    Cancel(VarId),
    Receive(Items),
    Submit,
    Claim,
    Extend(Lease, Payload),
    PutBack(Lease, Payload),
    Finish(Lease, Payload),
    Bury,
}

/// A lease that a task has claimed.
type Held = (Lease, Payload, Hold);

impl TimerLoad {
    /// Creates the variables, and names them.
    pub fn create(world: &mut World, defers: bool, dice: &mut Dice) -> Verdict<Rc<Self>> {
        let hosts = world.map().name_hosts.clone();
        let (host, other) = (dice.pick(&hosts), dice.pick(&hosts));
        let body = async move |tx: &Tx, _: &_| {
            let (bag, bounded) = (Shape::Bag, Shape::BoundedBag { capacity: 2 });
            let (queue, timer) = (Shape::Queue { capacity: None }, Shape::Timer(Value::default()));
            let shapes = [bag, queue, bounded, timer.clone(), timer.clone(), timer];
            let vars: Vec<_> = shapes.map(|it| tx.create(host, it)).into_iter().flatten().collect();
            let jobs = WorkQueue::create(tx, host, MAX_TRIES)?;
            let counter = tx.create(other, Shape::One(Content::Count(0)))?;
            tx.write(name(host), Value::new(b"", [&vars[..], &[jobs.root, counter]].concat()))?;
            Ok(Rc::new(Self {
                targets: [Items::Bag(vars[0]), Items::Queue(vars[1]), Items::Bag(vars[2])],
                timers: [vars[3], vars[4], vars[5]],
                jobs,
                elsewhere: counter.head(),
                numbers: Cell::new(0),
                defers,
            }))
        };
        complete(world, 0, body)
    }

    /// Makes calls until `end`.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        let mut held = None::<Held>;
        while context.now() < end {
            let timer_op = self.choose(held.as_ref(), &mut dice);
            let (delay, spans) = (dice.span(us(200), LONGEST_DELAY), dice.chance(0.5));
            let body = async |tx: &Tx, timer_events: &RefCell<Vec<TimerEvent>>| {
                let claimed = self.run(tx, timer_op, delay, timer_events).await?;
                if spans {
                    tx.add(self.elsewhere, 1)?;
                }
                Ok(claimed)
            };
            let limit = dice.span(ms(2), ms(500));
            let result = match timer_op {
                // Some of these outlast their patience at the host.
                TimerOp::Claim if self.defers && dice.chance(0.8) => {
                    self.claim_later(&context, (delay, spans), 3 * limit).await.map(Some)
                }
                _ => context.call_with_timer_events(body, limit).await,
            };
            // A lease is kept after it has been extended, and sometimes just abandoned.
            let keeps = matches!(timer_op, TimerOp::Extend(..));
            held = result.flatten().or(held.filter(|_| keeps)).filter(|_| dice.chance(0.9));
            let longest = if held.is_some() { 2 * delay } else { ms(60) };
            context.sleep(dice.span(us(100), longest.min(end - context.now()).max(us(200)))).await;
        }
    }

    /// Claims a job by a deferred take. The history notes its timer events once its result is known.
    async fn claim_later(
        &self,
        context: &Context,
        (lease, spans): (Duration, bool),
        limit: Duration,
    ) -> Option<Held> {
        let body = async |tx: &Tx, _: &RefCell<Vec<TimerEvent>>| {
            if spans {
                tx.add(self.elsewhere, 1)?;
            }
            let later = tx.take_later(vec![Supply::Jobs(self.jobs, lease)]).await?;
            context.history.borrow_mut().defer_claim(tx.priority(), later.clone(), lease);
            Ok(later)
        };
        let result = context.call_with_timer_events(body, limit).await?;
        let claim = result.get().and_then(Claim::of).expect("a claim that commits has a lease");
        Some(hold(&claim, &context.worker))
    }

    /// Sets some node's wall clock, mostly to a wrong time.
    pub fn set_a_clock(world: &mut World, dice: &mut Dice) {
        const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;
        let ahead_ms = dice.pick(&[0, 300, 5000, YEAR_MS]) * dice.pick(&[-1, 1]);
        world.inflict(Fault::SetWallClock(dice.pick(&world.nodes()), ahead_ms));
    }

    /// Takes all that is delivered until no timer should be left, judges the timer events, and drops the
    /// name. No other call may be open or in doubt.
    pub fn drain(self: &Rc<Self>, world: &mut World, auditor: usize) -> Verdict {
        let all_due = world.now() + LONGEST_DELAY + ms(1000);
        let errands =
            self.targets.map(TimerOp::Receive).into_iter().chain([TimerOp::Claim, TimerOp::Bury]);
        loop {
            let (is_last, before) = (world.now() > all_due, world.history().timer_events.len());
            for timer_op in errands.clone() {
                let this = self.clone();
                complete(
                    world,
                    auditor,
                    async move |tx: &Tx, timer_events: &RefCell<Vec<TimerEvent>>| {
                        let run = async {
                            this.run(tx, timer_op, Duration::ZERO, timer_events).await.map(drop)
                        };
                        tx.or_else(run, async { Ok(()) }).await
                    },
                )?;
            }
            let is_idle = world.history().timer_events.len() == before;
            if is_idle && is_last || world.now() > all_due + ms(60_000) {
                break;
            }
            world.run_for(ms(if is_idle { 500 } else { 20 }));
        }
        timers::check(&world.history(), &timers::committed_events(&world.history()))?;
        let name = name(self.jobs.root.host);
        complete(world, auditor, async move |tx: &Tx, _: &_| tx.write(name, Value::default()))
    }

    fn choose(&self, held: Option<&Held>, dice: &mut Dice) -> TimerOp {
        let (timer, target) = (dice.pick(&self.timers), dice.pick(&self.targets));
        match (held, dice.below(12)) {
            (Some(&(lease, payload, _)), 0..3) => TimerOp::Extend(lease, payload),
            (Some(&(lease, payload, _)), 3..6) => TimerOp::PutBack(lease, payload),
            (Some(&(lease, payload, _)), _) => TimerOp::Finish(lease, payload),
            (None, 0) => TimerOp::Schedule(target),
            (None, 1 | 2) => TimerOp::Arm(timer, target),
            (None, 3) => TimerOp::Move(timer),
            (None, 4) => TimerOp::Cancel(timer),
            (None, 5 | 6) => TimerOp::Receive(target),
            (None, 7) => TimerOp::Submit,
            (None, 8) => TimerOp::Bury,
            (None, _) => TimerOp::Claim,
        }
    }

    /// Returns the lease that it claimed, if any.
    async fn run(
        &self,
        tx: &Tx,
        timer_op: TimerOp,
        delay: Duration,
        timer_events: &RefCell<Vec<TimerEvent>>,
    ) -> Result<Option<Held>, Stop> {
        let note = |timer_event| timer_events.borrow_mut().push(timer_event);
        let item =
            |cell: Option<Delivery>| cell.map(|it| Payload { number: number(&it.item), tries: 0 });
        let delivery = |target: Items| {
            let (number, may_wait) = (self.fresh(), target == self.targets[2]);
            note(TimerEvent::Armed { payload: Payload { number, tries: 0 }, delay, may_wait });
            let (Items::Bag(target) | Items::Queue(target)) = target;
            Delivery { schedule: Due::After(delay).into(), target, item: value(number) }
        };
        let unless_lost = |result, payload, timer_event| {
            note(match result {
                Ok(()) => timer_event,
                Err(Stop::Error(Error::LeaseLost)) => TimerEvent::Lost(payload),
                Err(stop) => return Err(stop),
            });
            Ok(())
        };
        match timer_op {
            TimerOp::Schedule(target) => _ = tx.schedule(&delivery(target))?,
            TimerOp::Arm(timer, target) => {
                item(tx.pending(timer).await?)
                    .inspect(|&payload| note(TimerEvent::Cancelled(payload)));
                tx.arm(timer, &delivery(target))?;
            }
            TimerOp::Move(timer) => {
                item(tx.pending(timer).await?)
                    .inspect(|&payload| note(TimerEvent::Moved(payload, delay)));
                tx.reschedule(timer, Due::After(delay)).await?;
            }
            TimerOp::Cancel(timer) => {
                item(tx.cancel(timer).await?).into_iter().map(TimerEvent::Cancelled).for_each(note)
            }
            TimerOp::Receive(target) => {
                note(TimerEvent::Received(Payload {
                    number: number(&tx.pop(target).await?),
                    tries: 0,
                }));
            }
            TimerOp::Submit => {
                let job = self.fresh();
                self.jobs.put(tx, &value(job)).map(|()| note(TimerEvent::Submitted(job)))?;
            }
            TimerOp::Claim => {
                let claim = self.jobs.claim(tx, delay).await?;
                TimerEvent::of_claim(&claim, delay).for_each(note);
                return Ok(Some(hold(&claim, tx.worker())));
            }
            TimerOp::Extend(lease, payload) => unless_lost(
                lease.extend(tx, delay).await,
                payload,
                TimerEvent::Moved(payload, delay),
            )?,
            TimerOp::PutBack(lease, payload) => unless_lost(
                lease.put_back(tx, delay).await,
                payload,
                TimerEvent::PutBack(payload, delay),
            )?,
            TimerOp::Finish(lease, payload) => {
                unless_lost(lease.finish(tx).await, payload, TimerEvent::Cancelled(payload))?
            }
            TimerOp::Bury => note(TimerEvent::DeadLetter(number(
                &tx.pop(Items::Queue(self.jobs.dead_letters())).await?,
            ))),
        }
        Ok(None)
    }

    fn fresh(&self) -> u64 {
        self.numbers.replace(self.numbers.get() + 1)
    }
}

fn hold(claim: &Claim, worker: &Worker) -> Held {
    (claim.lease, Payload::of_claim(claim), worker.hold(claim.lease.var))
}

fn name(host: HostId) -> Key {
    VarId::root(host).at(NAME)
}

pub fn value(number: u64) -> Value {
    Value::from(&number.to_be_bytes()[..])
}

/// Has `worker` run a transaction that must succeed.
pub fn complete<T: 'static>(
    world: &mut World,
    worker: usize,
    body: impl AsyncFn(&Tx, &RefCell<Vec<TimerEvent>>) -> Result<T, Stop> + 'static,
) -> Verdict<T> {
    let ended = Rc::new(RefCell::new(None));
    let result = ended.clone();
    world.spawn(worker, async move |context| {
        result.replace(Some(context.call_with_timer_events(body, ms(20_000)).await));
    });
    world.run_until("a call on timers to end", |_| ended.borrow().is_some())?;
    let failed = || Promise::Progress.broken("a call on timers failed in calm".into());
    ended.take().flatten().map_or_else(failed, Ok)
}
