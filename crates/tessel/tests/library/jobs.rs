//! Work queues whose jobs have options. The simulator checks them under concurrency and faults.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use fastrand::Rng;
use tessel::{
    Attempt, Claim, Error, JobCursor, JobOptions, JobState, Lease, TWorkQueue, Tessel, Tx,
};

use crate::support::{alone, in_time, on_one_host_and_two, parked};

const HOUR: Duration = Duration::from_secs(3600);
type Queue = TWorkQueue<u32>;

async fn claim_later(tessel: &Tessel, queue: &Queue, finishing: Option<&Lease>) -> Claim<u32> {
    let body = async |tx: &Tx| {
        if let Some(lease) = finishing {
            lease.finish(tx).await?;
        }
        tx.claim_later(&[queue], HOUR).await
    };
    in_time(tessel.atomically(body)).await.unwrap().get().unwrap()
}

async fn all_jobs(tx: &Tx, queue: &Queue, state: JobState, most: usize) -> Attempt<Vec<u32>> {
    let (mut all, mut next) = (Vec::new(), Some(JobCursor::default()));
    while let Some(from) = next {
        let page;
        (page, next) = queue.page(tx, state, from.to_string().parse()?, most).await?;
        all.extend(page.into_iter().map(|it| it.job.unwrap()));
    }
    Ok(all)
}

/// Group 0 stands for no group, and each other's limit is its number. A job is its step in the test.
#[derive(Default)]
struct Model {
    ready: BTreeMap<u32, BTreeSet<(Reverse<i32>, u32)>>,
    served: BTreeMap<u32, u32>,
    out: Vec<(u32, Lease)>,
}

impl Model {
    /// The first job of each group that has room, between its priority and its group.
    fn firsts(&self) -> impl Iterator<Item = (Reverse<i32>, u32, u32)> {
        let has_room = |group| {
            group == 0 || (self.out.iter().filter(|it| it.0 == group).count() as u32) < group
        };
        let open = self.ready.iter().filter(move |it| has_room(*it.0));
        open.filter_map(|(&group, jobs)| {
            jobs.first().map(|&(priority, job)| (priority, job, group))
        })
    }

    /// Returns the next job and its group.
    fn claim(&mut self, step: u32) -> Option<(u32, u32)> {
        let turns = self.firsts().map(|(priority, job, group)| {
            (priority, job.max(self.served.get(&group).copied().unwrap_or(0)), group)
        });
        let (.., group) = turns.min()?;
        self.served.insert(group, step);
        Some((self.ready.get_mut(&group)?.pop_first()?.1, group))
    }
}

#[tokio::test]
async fn claims_go_by_priority_and_then_by_turns_within_each_groups_limit() {
    on_one_host_and_two(async |here, there| {
        let (queue, mut model, mut rng) =
            (there.work_queue(1).await.unwrap(), Model::default(), Rng::with_seed(1));
        for step in 1..600 {
            let (group, priority) = (rng.u32(..4), rng.i32(-1..=1));
            if rng.u8(..5) < 2 {
                let name = (group > 0).then(|| group.to_string());
                let options =
                    JobOptions { priority, group: name, limit: group.max(1), ..Default::default() };
                let submit = async |tx: &Tx| match options == JobOptions::default() && step % 2 == 0
                {
                    true => queue.put(tx, step),
                    false => queue.submit(tx, step, &options).await.map(drop),
                };
                here.atomically(submit).await.unwrap();
                model.ready.entry(group).or_default().insert((Reverse(priority), step));
                continue;
            }
            let at = rng.usize(..model.out.len() + 2);
            let finished = (at < model.out.len()).then(|| model.out.swap_remove(at).1);
            let expected = model.claim(step);
            let in_place = async |tx: &Tx| {
                if let Some(lease) = &finished {
                    lease.finish(tx).await?;
                }
                tx.optional(async |tx| queue.claim(tx, HOUR).await).await
            };
            let claim = match expected.is_some() && rng.bool() {
                true => Some(claim_later(&here, &queue, finished.as_ref()).await),
                false => here.atomically(in_place).await.unwrap(),
            };
            let (job, lease) = claim.map(|it| (it.job.unwrap(), it.lease)).unzip();
            assert_eq!(job, expected.map(|it| it.0), "at step {step}");
            model.out.extend(expected.map(|it| it.1).zip(lease));
        }
        let ready = BTreeSet::from_iter(model.ready.values().flatten().map(|it| it.1));
        let listed = here
            .atomically(async |tx| all_jobs(tx, &queue, JobState::Ready, 3).await)
            .await
            .unwrap();
        assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (ready.len(), ready));
    })
    .await;
}

/// Each group has a backlog, so nothing but its turn keeps it from the next claim.
#[tokio::test]
async fn groups_take_turns_however_many_jobs_a_transaction_claims_or_finishes() {
    let (tessel, _folder) = alone().await;
    for seed in 0..36 {
        let (batch, finishes_in_4) = ([1, 2, 3, 7, 10, 40][seed % 6], [4, 0, 2][seed / 6 % 3]);
        let (queue, are_records): (Queue, _) = (tessel.work_queue(9).await.unwrap(), seed >= 18);
        let (mut ready, mut served, mut held) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for (group, first) in [1, 0, 60, 2, 30].into_iter().zip((0..).step_by(30)) {
            let name = (group > 0).then(|| group.to_string());
            let options = JobOptions { group: name, limit: group.max(1), ..Default::default() };
            let fill = async |tx: &Tx| {
                for job in first..first + 30 {
                    match group > 0 || are_records {
                        true => _ = queue.submit(tx, job, &options).await?,
                        false => queue.put(tx, job)?,
                    }
                }
                Ok(())
            };
            tessel.atomically(fill).await.unwrap();
            ready
                .insert(group, BTreeSet::from_iter((first..first + 30).map(|it| (Reverse(0), it))));
        }
        for first in (200..320).step_by(batch) {
            let work = async |tx: &Tx| {
                let mut model = Model { ready: ready.clone(), served: served.clone(), out: vec![] };
                let mut rng = Rng::with_seed(first.into());
                for lease in &held {
                    Lease::finish(lease, tx).await?;
                }
                for step in (first..).take(batch) {
                    let Some((job, group)) = model.claim(step) else { break };
                    let claim = queue.claim(tx, HOUR).await?;
                    assert_eq!(claim.job.unwrap(), job, "seed {seed}, step {step}");
                    match rng.u8(..4) < finishes_in_4 {
                        true => claim.lease.finish(tx).await?,
                        false => model.out.push((group, claim.lease)),
                    }
                }
                Ok(model)
            };
            let model = in_time(tessel.atomically(work)).await.unwrap();
            held = model.out.into_iter().map(|it| it.1).collect();
            (ready, served) = (model.ready, model.served);
        }
    }
}

#[tokio::test]
async fn groups_take_turns_in_the_transaction_that_submits_their_jobs() {
    let (tessel, _folder) = alone().await;
    let (queue, jobs): (Queue, _) = (tessel.work_queue(9).await.unwrap(), [10, 11, 12, 20, 21, 30]);
    let body = async |tx: &Tx| {
        for job in jobs {
            let options = JobOptions { group: Some((job / 10).to_string()), ..Default::default() };
            queue.submit(tx, job, &options).await?;
        }
        let mut order = Vec::new();
        for _ in jobs {
            let claim = queue.claim(tx, HOUR).await?;
            claim.lease.finish(tx).await?;
            order.push(claim.job.unwrap());
        }
        Ok(order)
    };
    assert_eq!(in_time(tessel.atomically(body)).await.unwrap(), [10, 20, 30, 11, 21, 12]);
}

#[tokio::test]
async fn a_group_keeps_its_turn_when_its_first_job_is_cancelled() {
    let (tessel, _folder) = alone().await;
    let queue: Queue = tessel.work_queue(9).await.unwrap();
    for job in [10, 11, 12, 13, 20, 21] {
        let [id, group] = [job, job / 10].map(|it| Some(it.to_string()));
        let options = JobOptions { id, group, ..Default::default() };
        tessel.atomically(async |tx| queue.submit(tx, job, &options).await).await.unwrap();
    }
    for (cancelled, next) in [("10", 11), ("12", 20), ("none", 13)] {
        let work = async |tx: &Tx| {
            queue.cancel(tx, cancelled).await?;
            let claim = queue.claim(tx, HOUR).await?;
            claim.lease.finish(tx).await.map(|()| claim.job.unwrap())
        };
        assert_eq!(in_time(tessel.atomically(work)).await.unwrap(), next);
    }
}

/// Later claims of a long transaction use jobs that were reserved with earlier ones.
#[tokio::test]
async fn many_claims_in_one_transaction_keep_to_priorities_and_groups_whatever_comes_between() {
    let (tessel, _folder) = alone().await;
    for seed in 0..60 {
        let queue: Queue = tessel.work_queue(9).await.unwrap();
        let submit = async |tx: &Tx, model: &mut Model, rng: &mut Rng, job| {
            let (group, priority) = ([0, 1, 2, 30, 60][rng.usize(..5)], rng.i32(-1..=1));
            let name = (group > 0).then(|| group.to_string());
            let options =
                JobOptions { priority, group: name, limit: group.max(1), ..Default::default() };
            model.ready.entry(group).or_default().insert((Reverse(priority), job));
            queue.submit(tx, job, &options).await
        };
        let fill = async |tx: &Tx| {
            let (mut model, mut rng) = (Model::default(), Rng::with_seed(seed));
            for job in 0..200 {
                submit(tx, &mut model, &mut rng, job).await?;
            }
            Ok(model.ready)
        };
        let ready = tessel.atomically(fill).await.unwrap();
        let drain = async |tx: &Tx| {
            let mut model = Model { ready: ready.clone(), ..Model::default() };
            let (mut rng, mut finishes) = (Rng::with_seed(!seed), seed % 2 == 0);
            for step in 200.. {
                match rng.u8(..50) {
                    0 | 1 => _ = submit(tx, &mut model, &mut rng, step).await?,
                    2 => finishes = !finishes,
                    3 if !model.out.is_empty() => model.out.remove(0).1.finish(tx).await?,
                    4 => {
                        let undone =
                            async |tx: &Tx| queue.claim(tx, HOUR).await.and(tx.check(false));
                        tx.optional(undone).await?;
                    }
                    _ => {}
                }
                let firsts = Vec::from_iter(model.firsts());
                let Some(claim) = tx.optional(async |tx| queue.claim(tx, HOUR).await).await? else {
                    assert_eq!(firsts, [], "seed {seed}");
                    break;
                };
                let (job, best) = (claim.job.unwrap(), firsts.iter().map(|it| it.0).min());
                let found = firsts.iter().find(|it| (Some(it.0), it.1) == (best, job));
                let &(.., group) =
                    found.unwrap_or_else(|| panic!("seed {seed}: {job}, {firsts:?}"));
                model.ready.get_mut(&group).unwrap().pop_first();
                match finishes {
                    true => claim.lease.finish(tx).await?,
                    false => model.out.push((group, claim.lease)),
                }
            }
            Ok(())
        };
        in_time(tessel.atomically(drain)).await.unwrap();
    }
}

#[tokio::test]
async fn jobs_that_fall_due_together_come_in_the_order_of_their_commits() {
    on_one_host_and_two(async |here, there| {
        let (queue, by_timer) =
            (here.work_queue(1).await.unwrap(), here.work_queue(1).await.unwrap());
        let (due, mut timers) = (SystemTime::now() + HOUR, Vec::new());
        for job in 0..20 {
            let options = JobOptions {
                id: Some(job.to_string()),
                due: Some(due.into()),
                ..Default::default()
            };
            let submit = async |tx: &Tx| {
                queue.submit(tx, job, &options).await.and(by_timer.put_later(tx, job, due))
            };
            timers.push([&here, &there][job as usize % 2].atomically(submit).await.unwrap());
        }
        for queue in [&queue, &by_timer] {
            let listed =
                here.atomically(async |tx| all_jobs(tx, queue, JobState::Delayed, 7).await).await;
            assert_eq!(listed.unwrap(), Vec::from_iter(0..20));
        }
        let hasten = async |tx: &Tx| {
            for job in (0..20).rev() {
                queue.reschedule(tx, &job.to_string(), SystemTime::UNIX_EPOCH).await?;
            }
            Ok(())
        };
        here.atomically(hasten).await.unwrap();
        for job in 0..20 {
            assert_eq!(claim_later(&here, &queue, None).await.job.unwrap(), job);
        }
    })
    .await;
}

#[tokio::test]
async fn a_call_can_wait_for_a_job_a_lease_or_a_whole_queue_to_end() {
    let (tessel, _folder) = alone().await;
    let queue = tessel.work_queue::<u32>(1).await.unwrap();
    let timer = tessel
        .atomically(async |tx| queue.put(tx, 1).and(queue.put_later(tx, 2, HOUR)))
        .await
        .unwrap();
    let claim = claim_later(&tessel, &queue, None).await;
    let job_ends =
        tessel.atomically(async |tx| tx.check(queue.job(tx, claim.id()).await?.is_none()));
    let lease_ends =
        tessel.atomically(async |tx| tx.check(claim.lease.expires(tx).await?.is_none()));
    let all_end =
        tessel.atomically(async |tx| tx.check(queue.counts(tx).await? == Default::default()));
    let finish = async {
        parked(&tessel, 3).await;
        tessel.atomically(async |tx| claim.lease.finish(tx).await).await
    };
    let finish_and_cancel = async {
        tokio::try_join!(job_ends, lease_ends, finish)?;
        parked(&tessel, 1).await;
        tessel.atomically(async |tx| timer.cancel(tx).await).await
    };
    in_time(async { tokio::try_join!(all_end, finish_and_cancel) }).await.unwrap();
}

#[tokio::test]
async fn taking_a_dead_letter_frees_its_id_at_once() {
    let (tessel, _folder) = alone().await;
    let (queue, options) = (
        tessel.work_queue::<u32>(1).await.unwrap(),
        JobOptions { id: Some("a".into()), ..Default::default() },
    );
    tessel.atomically(async |tx| queue.submit(tx, 1, &options).await).await.unwrap();
    let (lease, reason) = (claim_later(&tessel, &queue, None).await.lease, "é".repeat(3000));
    tessel.atomically(async |tx| lease.fail(tx, &reason, HOUR).await).await.unwrap();
    let resubmit = async |tx: &Tx| {
        let kept = queue.job(tx, "a").await?.unwrap().reason;
        let refused = queue.submit(tx, 2, &options).await?;
        let job: u32 = queue.dead_letters().pop(tx).await?;
        Ok((kept, refused, queue.submit(tx, job, &options).await?))
    };
    assert_eq!(
        tessel.atomically(resubmit).await.unwrap(),
        (Some("é".repeat(2048)), None, options.id.clone())
    );
    assert_eq!(claim_later(&tessel, &queue, None).await.tries, 1);
    let stale = tessel.atomically(async |tx| lease.finish(tx).await).await;
    assert!(
        matches!(stale, Err(Error::LeaseLost)),
        "an id's second job must not revive the first's lease"
    );
}

#[tokio::test]
async fn or_else_reaches_the_last_of_thousands_of_queues() {
    let (tessel, _folder) = alone().await;
    let create = async |tx: &Tx| (0..3000).map(|_| tx.work_queue(1)).collect();
    let queues: Vec<Queue> = tessel.atomically(create).await.unwrap();
    tessel.atomically(async |tx| queues[2999].put(tx, 7)).await.unwrap();
    let claim = async |tx: &Tx| {
        for queue in &queues {
            if let Some(claim) = tx.optional(async |tx| queue.claim(tx, HOUR).await).await? {
                return Ok(claim);
            }
        }
        tx.retry()
    };
    assert_eq!(in_time(tessel.atomically(claim)).await.unwrap().job.unwrap(), 7);
}

/// A queue whose jobs are the numbers below `count`, each leased for its only try.
async fn with_leases(tessel: &Tessel, count: u32) -> (Queue, Vec<Lease>) {
    let (queue, mut leases) = (tessel.work_queue(1).await.unwrap(), Vec::new());
    for job in 0..count {
        let options = JobOptions { id: Some(job.to_string()), ..Default::default() };
        tessel.atomically(async |tx| queue.submit(tx, job, &options).await).await.unwrap();
        leases.push(claim_later(tessel, &queue, None).await.lease);
    }
    (queue, leases)
}

async fn listed(tessel: &Tessel, queue: &Queue, state: JobState) -> Vec<u32> {
    tessel.atomically(async |tx| all_jobs(tx, queue, state, 2).await).await.unwrap()
}

async fn hasten_first(tessel: &Tessel, queue: &Queue, state: JobState) {
    let hasten = async |tx: &Tx| {
        let (page, _) = queue.page(tx, state, JobCursor::default(), 1).await?;
        queue.set_priority(tx, &page[0].id, 5).await
    };
    assert!(tessel.atomically(hasten).await.unwrap());
}

#[tokio::test]
async fn the_longest_lease_outlasts_a_short_one() {
    let (tessel, _folder) = alone().await;
    let (queue, leases) = with_leases(&tessel, 2).await;
    for (lease, length) in
        leases.iter().zip([Duration::from_secs(1 << 63), Duration::from_millis(1)])
    {
        tessel.atomically(async |tx| lease.extend(tx, length).await).await.unwrap();
    }
    let first_to_die = tessel.atomically(async |tx| queue.dead_letters::<u32>().pop(tx).await);
    assert_eq!(in_time(first_to_die).await.unwrap(), 1);
}

#[tokio::test]
async fn jobs_are_put_off_in_the_order_of_the_body() {
    let (tessel, _folder) = alone().await;
    let (queue, leases) = with_leases(&tessel, 2).await;
    let body = async |tx: &Tx| {
        queue.put(tx, 7)?;
        leases[1].put_off(tx, Duration::ZERO).await?;
        leases[0].put_off(tx, Duration::ZERO).await?;
        queue.put(tx, 8)
    };
    tessel.atomically(body).await.unwrap();
    assert_eq!(listed(&tessel, &queue, JobState::Ready).await, [7, 1, 0, 8]);
}

#[tokio::test]
async fn a_deferred_take_finds_the_letter_of_a_job_that_its_body_has_failed() {
    let (tessel, _folder) = alone().await;
    let (queue, leases) = with_leases(&tessel, 1).await;
    let body = async |tx: &Tx| {
        leases[0].fail(tx, "no", HOUR).await?;
        tx.take_later(&[&queue.dead_letters::<u32>()]).await
    };
    assert_eq!(in_time(tessel.atomically(body)).await.unwrap().get().unwrap(), 0);
    assert!(listed(&tessel, &queue, JobState::Dead).await.is_empty());
}

#[tokio::test]
async fn rescheduling_gives_no_try_past_the_last() {
    let (tessel, _folder) = alone().await;
    let (queue, leases) = with_leases(&tessel, 1).await;
    tessel.atomically(async |tx| leases[0].put_back(tx, HOUR).await).await.unwrap();
    for delay in [2 * HOUR, Duration::ZERO] {
        tessel.atomically(async |tx| queue.reschedule(tx, "0", delay).await).await.unwrap();
    }
    assert_eq!(listed(&tessel, &queue, JobState::Dead).await, [0]);
}

#[tokio::test]
async fn a_timer_keeps_its_job_and_delivers_it_with_its_new_priority() {
    let (tessel, _folder) = alone().await;
    let queue: Queue = tessel.work_queue(1).await.unwrap();
    let timer = tessel.atomically(async |tx| queue.put_later(tx, 2, HOUR)).await.unwrap();
    tessel.atomically(async |tx| queue.put(tx, 1)).await.unwrap();
    hasten_first(&tessel, &queue, JobState::Delayed).await;
    assert!(
        tessel.atomically(async |tx| timer.reschedule(tx, Duration::ZERO).await).await.unwrap()
    );
    in_time(tessel.atomically(async |tx| tx.check(queue.len(tx).await? == 2))).await.unwrap();
    let claim = claim_later(&tessel, &queue, None).await;
    assert_eq!((claim.job.unwrap(), claim.tries), (2, 1));
}

#[tokio::test]
async fn a_new_priority_leaves_a_jobs_age_as_it_is() {
    let (tessel, _folder) = alone().await;
    let queues: [Queue; 2] =
        [tessel.work_queue(1).await.unwrap(), tessel.work_queue(1).await.unwrap()];
    let fill = async |tx: &Tx| {
        queues[0].put(tx, 1).and(queues[1].submit(tx, 1, &JobOptions::default()).await)
    };
    tessel.atomically(fill).await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    for queue in queues.iter().chain(&queues) {
        let oldest =
            async || tessel.atomically(async |tx| queue.counts(tx).await).await.unwrap().oldest;
        let before = oldest().await;
        hasten_first(&tessel, queue, JobState::Ready).await;
        assert!(oldest().await + Duration::from_secs(1) >= before);
    }
}

#[tokio::test]
async fn len_goes_by_the_limit_of_each_job() {
    let (tessel, _folder) = alone().await;
    for (limits, claimable) in [([3, 1, 1], 1), ([1, 3, 3], 3)] {
        let queue: Queue = tessel.work_queue(1).await.unwrap();
        for limit in limits {
            let options = JobOptions { group: Some("a".into()), limit, ..Default::default() };
            tessel.atomically(async |tx| queue.submit(tx, 0, &options).await).await.unwrap();
        }
        assert_eq!(tessel.atomically(async |tx| queue.len(tx).await).await.unwrap(), claimable);
    }
}

#[tokio::test]
async fn len_may_be_joined_with_a_submit() {
    let (tessel, _folder) = alone().await;
    let (queue, options): (Queue, _) = (tessel.work_queue(1).await.unwrap(), JobOptions::default());
    let both = async |tx: &Tx| tokio::try_join!(queue.len(tx), queue.submit(tx, 0, &options));
    assert_eq!(tessel.atomically(both).await.unwrap().0, 1);
}

#[tokio::test]
async fn delayed_jobs_of_every_form_are_listed_soonest_first() {
    let (tessel, _folder) = alone().await;
    let queue: Queue = tessel.work_queue(1).await.unwrap();
    let plan = async |tx: &Tx| {
        for (job, due) in [(4, (SystemTime::now() + 4 * HOUR).into()), (2, (2 * HOUR).into())] {
            queue.submit(tx, job, &JobOptions { due: Some(due), ..Default::default() }).await?;
        }
        queue.put_later(tx, 1, HOUR)?;
        queue.dead_letters::<u32>().put_later(tx, 3, 3 * HOUR)
    };
    tessel.atomically(plan).await.unwrap();
    assert_eq!(listed(&tessel, &queue, JobState::Delayed).await, [1, 2, 3, 4]);
}

#[tokio::test]
async fn a_job_that_is_given_back_can_be_claimed_again_under_its_own_higher_limit() {
    let (tessel, _folder) = alone().await;
    let queue: Queue = tessel.work_queue(2).await.unwrap();
    for limit in [2, 1] {
        let options = JobOptions { group: Some("a".into()), limit, ..Default::default() };
        tessel.atomically(async |tx| queue.submit(tx, limit, &options).await).await.unwrap();
    }
    let lease = claim_later(&tessel, &queue, None).await.lease;
    let body = async |tx: &Tx| {
        lease.put_off(tx, Duration::ZERO).await?;
        Ok([queue.claim(tx, HOUR).await?, queue.claim(tx, HOUR).await?].map(|it| it.job.unwrap()))
    };
    assert_eq!(in_time(tessel.atomically(body)).await.unwrap(), [1, 2]);
}
