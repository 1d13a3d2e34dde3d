//! Many claims in one transaction: each gets a job that a plain list allows, and few of them ask the host.

use std::cell::Cell;
use std::cmp::Reverse;
use std::rc::Rc;

use fastrand::Rng;
use tessel_wire::{Format, Value, Want};
use tessel_worker::{JobOptions, Lease, Stop, Tx, WorkQueue};

use super::jobs::{HOUR, queue_in, transact};
use super::*;

#[derive(Clone, Copy, Debug)]
struct Job {
    number: u64,
    priority: i32,
    group: Option<usize>,
    limit: u32,
    lease: Option<Lease>,
}

/// A queue, and its jobs in the order of their places.
#[derive(Clone)]
struct Model {
    queue: WorkQueue,
    jobs: Vec<Job>,
    submitted: u64,
    wrong_claims: usize,
}

impl Model {
    fn new() -> (World, Self) {
        let (world, queue) = queue_in(Format::NEWEST);
        let queue = WorkQueue { max_tries: u32::MAX, ..queue };
        (world, Self { queue, jobs: Vec::new(), submitted: 0, wrong_claims: 0 })
    }

    /// Commits what `body` does.
    fn commit(
        self,
        world: &mut World,
        body: impl AsyncFn(&mut Self, &Tx) -> Result<(), Stop> + 'static,
    ) -> Self {
        transact(world, async move |tx| {
            let mut model = self.clone();
            body(&mut model, tx).await.map(|()| model)
        })
    }

    async fn submit(
        &mut self,
        tx: &Tx,
        priority: i32,
        group: Option<usize>,
        limit: u32,
    ) -> Result<(), Stop> {
        self.submitted += 1;
        self.jobs.push(Job { number: self.submitted, priority, group, limit, lease: None });
        let job = Value::from(&self.submitted.to_be_bytes()[..]);
        if (priority, group) == (0, None) {
            return self.queue.put(tx, &job);
        }
        let limit = group.map_or(1, |_| limit);
        let options = JobOptions {
            priority,
            group: group.map(|it| it.to_string()),
            limit,
            ..Default::default()
        };
        self.queue.submit(tx, &job, &options).await.map(drop)
    }

    /// The first job of a group, if there is room for it.
    fn next_of(&self, group: Option<usize>) -> Option<&Job> {
        let members = || self.jobs.iter().filter(move |it| it.group == group);
        let first =
            members().filter(|it| it.lease.is_none()).min_by_key(|it| Reverse(it.priority))?;
        (group.is_none() || members().filter_map(|it| it.lease).count() < first.limit as usize)
            .then_some(first)
    }

    /// Returns the place of the job that it has claimed.
    async fn claim(&mut self, tx: &Tx) -> Result<Option<usize>, Stop> {
        let claim = async { self.queue.claim(tx, HOUR).await.map(Some) };
        let claim = tx.or_else(claim, async { Ok(None) }).await?;
        let groups = std::collections::BTreeSet::from_iter(self.jobs.iter().map(|it| it.group));
        let fronts = Vec::from_iter(groups.into_iter().filter_map(|it| self.next_of(it).copied()));
        let highest = fronts.iter().map(|it| it.priority).max();
        let is_claimed =
            |job: &Job| claim.as_ref().is_some_and(|it| it.job.bytes() == job.number.to_be_bytes());
        let got = fronts.into_iter().find(is_claimed).map(|it| it.priority);
        self.wrong_claims += usize::from(got != highest || got.is_some() != claim.is_some());
        let at = self.jobs.iter().position(is_claimed);
        Ok(at.inspect(|&at| self.jobs[at].lease = claim.map(|it| it.lease)))
    }

    async fn finish(&mut self, tx: &Tx, at: usize) -> Result<(), Stop> {
        self.jobs.remove(at).lease.unwrap().finish(tx).await
    }

    async fn submit_any(
        &mut self,
        tx: &Tx,
        dice: &mut Rng,
        [priorities, groups, limits]: [usize; 3],
    ) -> Result<(), Stop> {
        let group = dice.usize(..groups + 1).checked_sub(1);
        self.submit(tx, dice.usize(..priorities) as i32, group, 1 + dice.usize(..limits) as u32)
            .await
    }

    async fn take_any_step(
        &mut self,
        tx: &Tx,
        dice: &mut Rng,
        variety: [usize; 3],
    ) -> Result<(), Stop> {
        let leased =
            Vec::from_iter((0..self.jobs.len()).filter(|&at| self.jobs[at].lease.is_some()));
        match (dice.usize(..40), dice.choice(leased)) {
            (..8, _) => self.submit_any(tx, dice, variety).await,
            (8..18, Some(at)) => self.finish(tx, at).await,
            (18 | 19, Some(at)) => {
                self.jobs[at].lease.take().unwrap().put_back(tx, Duration::ZERO).await
            }
            (20, Some(at)) => {
                let job = self.jobs.remove(at);
                self.jobs.push(Job { lease: None, ..job });
                job.lease.unwrap().put_off(tx, Duration::ZERO.into()).await
            }
            (21, Some(at)) => self.jobs[at].lease.unwrap().extend(tx, HOUR).await,
            (22, _) if dice.u8(..3) == 0 => {
                let undone = async { self.queue.claim(tx, HOUR).await.and(Err(tx.retry())) };
                tx.or_else(undone, async { Ok(()) }).await
            }
            _ => self.claim(tx).await.map(drop),
        }
    }
}

fn wrong_claims_with(seed: u64) -> usize {
    let ((mut world, mut model), mut dice) = (Model::new(), Rng::with_seed(seed));
    let variety = [
        dice.choice([1, 3, 50]).unwrap(),
        dice.choice([0, 1, 4, 20]).unwrap(),
        dice.choice([1, 1, 3]).unwrap(),
    ];
    for _ in 0..5 {
        let seed = dice.u64(..);
        model = model.commit(&mut world, async move |model, tx| {
            let dice = &mut Rng::with_seed(seed);
            for _ in 0..150 {
                model.take_any_step(tx, dice, variety).await?;
            }
            for _ in 0..dice.choice([0, 20, 80]).unwrap() {
                model.submit_any(tx, dice, variety).await?;
            }
            Ok(())
        });
    }
    model.wrong_claims
}

#[test]
fn each_claim_of_a_long_transaction_gets_a_job_that_the_model_allows() {
    assert_eq!((0..200).find(|&seed| wrong_claims_with(seed) > 0), None);
}

/// Worker 0 claims `fillers` jobs, submits one to a strict group, and claims all that it can. After `pause` claims, worker 1
/// commits an earlier job of that group, or else reserves one for a while. Returns the group's first job to be claimed.
fn first_claim_in_a_group_beside_a_rival(
    fillers: usize,
    pause: usize,
    reserves: bool,
) -> Option<Value> {
    let mut world = World::ready(3, 2, 1).unwrap();
    let queue = transact(&mut world, async |tx| {
        let queue = WorkQueue::create(tx, B.host(), 2)?;
        tx.write(A, Value::new(b"", vec![queue.root])).map(|()| queue)
    });
    let submit = async move |tx: &Tx, job: &[u8], group: Option<&str>| {
        let priority = i32::from(reserves && group.is_some());
        let options = JobOptions { priority, group: group.map(Into::into), ..Default::default() };
        queue.submit(tx, &job.into(), &options).await.map(drop)
    };
    transact(&mut world, async move |tx| {
        for _ in 0..fillers {
            submit(tx, b"filler", None).await?;
        }
        if reserves { submit(tx, b"earlier", Some("strict")).await } else { Ok(()) }
    });
    let (has_paused, first) = (Rc::new(Cell::new(false)), Rc::new(Cell::new(None)));
    let (pauses, told) = (has_paused.clone(), first.clone());
    world.spawn(1, async move |context| {
        while !reserves && !has_paused.get() {
            context.sleep(ms(1)).await;
        }
        let rival = async |tx: &Tx, _: &_| {
            if !reserves {
                return submit(tx, b"earlier", Some("strict")).await;
            }
            let undone = async {
                queue.claim(tx, HOUR).await?;
                context.sleep(ms(80)).await;
                Err(tx.retry())
            };
            tx.or_else(undone, async { Ok(()) }).await
        };
        context.call_with_timer_events(rival, ms(20_000)).await.unwrap();
    });
    world.run_for(ms(5));
    world.spawn(0, async move |context| {
        let body = async |tx: &Tx, _: &_| {
            for step in 0.. {
                if step == pause && !pauses.replace(true) {
                    context.sleep(ms(20)).await;
                }
                if step == fillers {
                    submit(tx, b"own", Some("strict")).await?;
                }
                let claim = async { queue.claim(tx, HOUR).await.map(|it| Some(it.job)) };
                match tx.or_else(claim, async { Ok(None) }).await? {
                    Some(job) if job.bytes() == b"filler" => {}
                    other => return Ok(other),
                }
            }
            unreachable!("the fillers run out")
        };
        told.set(context.call_with_timer_events(body, ms(20_000)).await.unwrap());
    });
    world.run_for(ms(1000));
    first.take()
}

#[test]
fn a_bodys_own_job_waits_for_an_earlier_one_of_its_strict_group() {
    for (fillers, reserves) in (0..10).flat_map(|it| [(it, false), (it, true)]) {
        for pause in 0..=fillers {
            let first = first_claim_in_a_group_beside_a_rival(fillers, pause, reserves);
            assert_eq!(first, Some(b"earlier"[..].into()), "{fillers}, {pause}, {reserves}");
        }
    }
}

#[test]
#[should_panic(expected = "each claim asked a question")]
fn known_issue_claims_that_alternate_with_the_ends_of_earlier_leases_carry_a_few_writes() {
    let (mut world, model) = Model::new();
    let model = model.commit(&mut world, async |model, tx| {
        for nth in 0..400 {
            model.submit(tx, 0, Some(nth % 200), 1).await?;
        }
        while model.claim(tx).await?.is_some() {}
        Ok(())
    });
    let carried = count_carried_writes(&mut world);
    model.commit(&mut world, async |model, tx| {
        for _ in 0..200 {
            model.finish(tx, 0).await?;
            model.claim(tx).await?;
        }
        Ok(())
    });
    assert!(carried.get() < 10_000, "each claim asked a question");
}

fn count_carried_writes(world: &mut World) -> Rc<Cell<usize>> {
    let carried = Rc::new(Cell::new(0));
    let counted = carried.clone();
    world.hold(move |packet| {
        let Some(Request::Query(_, query)) = packet.request() else { return false };
        for ask in query.asks() {
            if let Want::Jobs(question) = &ask.want {
                counted.update(|sum| sum + question.own.len());
            }
        }
        false
    });
    carried
}
