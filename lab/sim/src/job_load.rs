//! Programs that use every operation of two work queues, several in one transaction. They run beside the
//! others, on variables of their own, and record [`JobEvent`]s.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::{Content, Due, HostId, Key, Shape, Value, VarId};
use tessel_worker::{Claim, Error, Items, JobOptions, Lease, Stop, Supply, Tx, WorkQueue};

use crate::check::{jobs, timers};
use crate::dice::{Dice, ms, us};
use crate::job_events::*;
use crate::timer_events::{MAX_TRIES, TimerEvent, number};
use crate::timer_load::{complete, value};
use crate::verdict::Verdict;
use crate::work::Context;
use crate::world::World;

/// No other program uses this element of a host's root array.
const NAME: u64 = 101;
const NAMES: usize = 8;

type Events = RefCell<Vec<TimerEvent>>;

/// The variables of these programs.
pub struct JobLoad {
    queues: [WorkQueue; 2],
    /// A counter on each of two hosts. Every transaction adds to one, so that it gets a timestamp.
    counters: [Key; 2],
    /// How many more calls add several jobs to the second queue. They come last and close together, so
    /// their jobs are left for the auditor, and faults have had time to set the clocks apart.
    bursts: Cell<u32>,
    numbers: Cell<u64>,
    /// The ids that have been generated, each with its job. Any task may use them, or any of the leases.
    ids: RefCell<Vec<(u64, String)>>,
    leases: RefCell<Vec<Lease>>,
}

#[derive(Clone, Debug)]
enum JobOp {
    Submit {
        queue: u64,
        name: Option<u8>,
        group: Option<usize>,
        priority: i32,
        delay: Duration,
    },
    Put(u64),
    /// It parks if there is no job, unless it is only a try.
    Claim {
        length: Duration,
        is_try: bool,
    },
    Step(Lease, LeaseStep),
    Seek {
        queue: u64,
        id: Result<u8, u64>,
        text: String,
        change: Option<JobChange>,
    },
    Count {
        queue: u64,
        is_final: bool,
    },
    Bury(u64),
}

/// What an attempt has got, for the other tasks to use once it has committed.
#[derive(Default)]
struct Gains(Vec<(u64, String)>, Vec<Claim>);

impl JobLoad {
    /// Creates the variables, and names them.
    pub fn create(world: &mut World, dice: &mut Dice) -> Verdict<Rc<Self>> {
        let all = world.map().name_hosts.clone();
        let hosts: [HostId; 3] = std::array::from_fn(|_| dice.pick(&all));
        let bursts = dice.pick(&[0, 80]);
        complete(world, 0, async move |tx: &Tx, _: &_| {
            let queue = |host| WorkQueue::create(tx, host, MAX_TRIES);
            let counter = |host| tx.create(host, Shape::One(Content::Count(0)));
            let queues = [queue(hosts[0])?, queue(hosts[1])?];
            let counters = [counter(hosts[1])?, counter(hosts[2])?];
            tx.write(
                name(hosts[0]),
                Value::new(b"", [queues.map(|it| it.root), counters].concat()),
            )?;
            let (ids, leases) = Default::default();
            Ok(Rc::new(Self {
                queues,
                counters: counters.map(VarId::head),
                bursts: bursts.into(),
                numbers: FIRST_JOB.into(),
                ids,
                leases,
            }))
        })
    }

    /// Makes calls until `end`.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        while context.now() < end {
            let deferred = dice.chance(0.3).then(|| span(&mut dice).max(us(200)));
            let count = dice.pick(&[1, 1, 1, 2, 2, 4]) - usize::from(deferred.is_some());
            let mut ops = Vec::from_iter((0..count).map(|_| self.choose(&mut dice)));
            // A host reserves jobs ahead only for a long run of claims.
            if let [claim @ JobOp::Claim { is_try: true, .. }, other] = &ops[..] {
                ops = [claim, other].repeat(6).into_iter().cloned().collect();
            }
            let is_burst = self.bursts.get() > 0 && context.now() + ms(300) > end;
            if is_burst {
                self.bursts.update(|it| it - 1);
                ops.extend(burst(&mut dice));
            }
            let counter = dice.pick(&self.counters);
            let body = async |tx: &Tx, events: &Events| {
                let gains = self.run_all(tx, &ops, events).await?;
                tx.add(counter, 1)?;
                let Some(length) = deferred else { return Ok((gains, None)) };
                let later =
                    tx.take_later(self.queues.map(|it| Supply::Jobs(it, length)).into()).await?;
                context.history.borrow_mut().defer_claim(tx.priority(), later.clone(), length);
                Ok((gains, Some(later)))
            };
            let limit = dice.span(ms(2), ms(1000));
            if let Some((Gains(ids, claims), later)) =
                context.call_with_timer_events(body, limit).await
            {
                self.ids.borrow_mut().extend(ids);
                for claim in claims.into_iter().chain(later.and_then(|it| Claim::of(it.get()?))) {
                    self.leases.borrow_mut().push(claim.lease);
                    let generated = Some(claim.id).filter(|id| id.starts_with('#'));
                    self.ids.borrow_mut().extend(generated.map(|id| (number(&claim.job), id)));
                }
            }
            context.sleep(dice.span(us(100), if is_burst { ms(10) } else { ms(60) })).await;
        }
    }

    /// Counts what is left, claims it, judges the events, and drops the name. No other call may be open or in doubt,
    /// and the last must have ended more than two seconds ago.
    pub fn judge(self: &Rc<Self>, world: &mut World, auditor: usize) -> Verdict {
        let this = self.clone();
        complete(world, auditor, async move |tx: &Tx, events: &Events| {
            this.run_all(tx, &[0, 1].map(|queue| JobOp::Count { queue, is_final: true }), events)
                .await?;
            let claim = [JobOp::Claim { length: FOR_EVER, is_try: true }];
            while !this.run_all(tx, &claim, events).await?.1.is_empty() {}
            tx.write(name(this.queues[0].root.host), Value::default())
        })?;
        let history = world.history();
        let events = timers::committed_events(&history);
        jobs::check_places(&history, &events)?;
        jobs::check(&events).and_then(|()| jobs::check_last_claims(&events))
    }

    fn choose(&self, dice: &mut Dice) -> JobOp {
        let (queue, name) = (dice.pick(&[0, 1, 1]), dice.below(NAMES) as u8);
        let (priority, span) = (dice.pick(&[-1, 0, 0, 0, 1]), span(dice));
        let changes = [
            JobChange::Cancel,
            JobChange::Prioritise(priority),
            JobChange::Reschedule(span),
            JobChange::Revive,
        ];
        let change = Some(dice.pick(&changes)).filter(|_| dice.chance(0.8));
        let (leases, ids) = (self.leases.borrow(), self.ids.borrow());
        match dice.below(20) {
            0..7 if !leases.is_empty() => {
                use LeaseStep::*;
                let step = dice.pick(&[Finish, Finish, Extend(span), PutOff(span), Fail(span)]);
                JobOp::Step(dice.pick(&leases[leases.len().saturating_sub(4)..]), step)
            }
            7 if !ids.is_empty() => {
                let (job, text) = dice.pick(&ids[ids.len().saturating_sub(16)..]);
                JobOp::Seek { queue: job % 2, id: Err(job), text, change }
            }
            8 | 9 => JobOp::Seek { queue, id: Ok(name), text: name.to_string(), change },
            10 => JobOp::Count { queue, is_final: false },
            11 => JobOp::Bury(queue),
            12 => JobOp::Put(queue),
            13..16 => JobOp::Claim { length: span, is_try: dice.chance(0.7) },
            _ => {
                let group = Some(dice.below(LIMITS.len())).filter(|_| dice.chance(0.8));
                JobOp::Submit {
                    queue,
                    name: Some(name).filter(|_| dice.chance(0.4)),
                    group,
                    priority,
                    delay: if dice.chance(0.3) { span } else { Duration::ZERO },
                }
            }
        }
    }

    async fn run_all(&self, tx: &Tx, ops: &[JobOp], events: &Events) -> Result<Gains, Stop> {
        let mut gains = Gains::default();
        for op in ops {
            let done = self.run(tx, op, &mut gains).await?;
            events.borrow_mut().extend(done.into_iter().map(TimerEvent::Job));
        }
        Ok(gains)
    }

    async fn run(&self, tx: &Tx, op: &JobOp, gains: &mut Gains) -> Result<Vec<JobEvent>, Stop> {
        let at = |queue: u64| self.queues[queue as usize];
        let fresh = |queue: u64| self.numbers.replace(self.numbers.get() + 2) + queue;
        Ok(vec![match *op {
            JobOp::Submit { queue, name, group, priority, delay } => {
                let options = JobOptions {
                    id: name.map(|it| it.to_string()),
                    remember: if name.is_some_and(|it| it % 4 == 0) {
                        FOR_EVER
                    } else {
                        Duration::ZERO
                    },
                    priority,
                    group: group.map(|it| it.to_string()),
                    limit: group.map_or(1, |it| LIMITS[it]),
                    due: Some(Due::After(delay)),
                };
                let job = fresh(queue);
                let id = at(queue).submit(tx, &value(job), &options).await?;
                let is_new = id.is_some();
                gains.0.extend(id.filter(|_| name.is_none()).map(|id| (job, id)));
                JobEvent::Submitted { job, name, group, priority, delay, is_new }
            }
            JobOp::Put(queue) => {
                let (job, (name, group, priority, delay)) = (fresh(queue), Default::default());
                at(queue).put(tx, &value(job))?;
                JobEvent::Submitted { job, name, group, priority, delay, is_new: true }
            }
            JobOp::Claim { length, is_try } => {
                let claim = async {
                    tx.or_else(at(0).claim(tx, length), at(1).claim(tx, length)).await.map(Some)
                };
                let otherwise = async { if is_try { Ok(None) } else { Err(tx.retry()) } };
                let claim = tx.or_else(claim, otherwise).await?;
                gains.1.extend(claim.clone());
                claim.map_or(JobEvent::NothingToClaim, |it| JobEvent::of_claim(&it, length))
            }
            JobOp::Step(lease, step) => {
                // A transaction that has claimed a job goes on with that one.
                let lease = gains.1.last().map_or(lease, |claim| claim.lease);
                let was_held = match take_step(tx, lease, step).await {
                    Err(Stop::Error(Error::LeaseLost)) => false,
                    other => other.map(|()| true)?,
                };
                JobEvent::Stepped { lease: lease.index, step, was_held }
            }
            JobOp::Seek { queue, id, ref text, change } => {
                let found = at(queue).job(tx, text).await?.map(|it| Seen {
                    job: if it.job.weight() > 0 { number(&it.job) } else { 0 },
                    state: it.state,
                    tries: it.tries,
                    priority: it.priority,
                });
                let sought = JobEvent::Sought { queue, id, found };
                let Some((Seen { job, .. }, change)) = found.zip(change) else {
                    return Ok(vec![sought]);
                };
                let is_done = make_change(tx, at(queue), text, change).await?;
                return Ok(vec![sought, JobEvent::Changed { job, change, is_done }]);
            }
            JobOp::Count { queue, is_final } => {
                let it = at(queue).counts(tx).await?;
                JobEvent::Counted {
                    queue,
                    counts: [it.ready, it.delayed, it.leased, it.dead],
                    is_final,
                }
            }
            JobOp::Bury(queue) => {
                let pop = async { tx.pop(Items::Queue(at(queue).dead_letters())).await.map(Some) };
                let letter = tx.or_else(pop, async { Ok(None) }).await;
                // A transaction that has revived or cancelled a dead job may not take a letter.
                let letter =
                    if let Err(Stop::Error(Error::Invalid(_))) = letter { None } else { letter? };
                return Ok(Vec::from_iter(letter.map(|it| JobEvent::Buried(number(&it)))));
            }
        }])
    }
}

async fn take_step(tx: &Tx, lease: Lease, step: LeaseStep) -> Result<(), Stop> {
    match step {
        LeaseStep::Finish => lease.finish(tx).await,
        LeaseStep::Extend(length) => lease.extend(tx, length).await,
        LeaseStep::PutOff(delay) => lease.put_off(tx, Due::After(delay)).await,
        LeaseStep::Fail(backoff) => lease.fail(tx, "failed", backoff).await,
    }
}

async fn make_change(tx: &Tx, queue: WorkQueue, id: &str, change: JobChange) -> Result<bool, Stop> {
    match change {
        JobChange::Cancel => queue.cancel(tx, id).await,
        JobChange::Prioritise(priority) => queue.set_priority(tx, id, priority).await,
        JobChange::Reschedule(delay) => queue.reschedule(tx, id, Due::After(delay)).await,
        JobChange::Revive => queue.revive(tx, id).await,
    }
}

/// Several jobs for one commit, all put or all submitted.
fn burst(dice: &mut Dice) -> Vec<JobOp> {
    let delay = dice.pick(&[Duration::ZERO, ms(1)]);
    let submit = JobOp::Submit { queue: 1, name: None, group: None, priority: 0, delay };
    vec![dice.pick(&[JobOp::Put(1), JobOp::Put(1), submit]); dice.pick(&[2, 3, 8])]
}

fn span(dice: &mut Dice) -> Duration {
    let short = dice.span(us(200), ms(250));
    dice.pick(&[Duration::ZERO, short, short, ms(250), ms(250), FOR_EVER])
}

fn name(host: HostId) -> Key {
    VarId::root(host).at(NAME)
}
