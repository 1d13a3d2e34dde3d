//! The task that uses timers and leases. Its delays are about as long as its rests, so that firing
//! races with cancelling, and expiry with finishing.

use std::future::pending;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::client::Client;
use super::orders::{Finish, Worker};
use crate::journal::{Ending, Job};
use crate::timer_group::{Effect, JobTry, TIMER_GROUPS, TIMERS, TimerCall, TimerOp};
use crate::world::TIMER_TASK;

pub async fn run(worker: &Worker, client: &Client, finish: &Finish) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(!worker.seed ^ (worker.process as u64).rotate_right(24));
    let mut numbers = worker.process as i64 * 10_000_000..;
    let mut held = None::<(usize, JobTry)>;
    while !finish.is_ordered() {
        let timer_group =
            held.map_or(rng.random_range(0..TIMER_GROUPS), |(timer_group, _)| timer_group);
        // A job's number tells its timer group.
        let number =
            numbers.next().expect("it never ends") * TIMER_GROUPS as i64 + timer_group as i64;
        let timer_op = match choose(held.map(|(_, job_try)| job_try), number, &mut rng) {
            TimerOp::Claim if rng.random_ratio(1, 3) => TimerOp::ClaimLater {
                rush: Some(rng.random_range(0..TIMER_GROUPS)).filter(|&it| it != timer_group),
                hand: rng.random_range(0..client.world.hosts.len()),
            },
            timer_op => timer_op,
        };
        let longest_ms = if rng.random_ratio(1, 4) { 1500 } else { 60 };
        let delay = Duration::from_millis(rng.random_range(0..longest_ms));
        let job = Job::TimerGroup(TimerCall {
            timer_group,
            timer_op,
            delay,
            side: rng.random_range(0..2),
        });
        let deadline = rng.random_ratio(1, 8).then(|| rng.random_range(0..10_000));
        let deadline = deadline.or_else(|| job.hand().map(|_| rng.random_range(0..200_000)));
        let stop = async {
            let Some(deadline) = deadline else { return pending().await };
            sleep(Duration::from_micros(deadline)).await;
        };
        let (ending, saw, got) = client.call(TIMER_TASK, &job, stop).await;
        let claimed = got.first().and_then(|it| Some(JobTry { job: it.number, tries: it.tries? }));
        held = match (ending, saw.effect.or(claimed.map(Effect::Claimed))) {
            // One lease in eight is abandoned.
            (Ending::Ok, Some(Effect::Claimed(job_try) | Effect::Extended(job_try))) => {
                rng.random_ratio(7, 8).then_some((job_try.job as usize % TIMER_GROUPS, job_try))
            }
            (Ending::InDoubt(doubt), _) => worker.share_doubt(&doubt).map(|()| None)?,
            _ => None,
        };
        sleep(Duration::from_millis(rng.random_range(0..60))).await;
    }
    Ok(())
}

fn choose(held: Option<JobTry>, number: i64, rng: &mut StdRng) -> TimerOp {
    let timer = rng.random_range(0..TIMERS);
    match (held, rng.random_range(0..16)) {
        (Some(job_try), 0..4) => TimerOp::Extend(job_try),
        (Some(job_try), 4..8) => TimerOp::PutBack(job_try),
        (Some(job_try), _) => TimerOp::Finish(job_try),
        (None, 0) => TimerOp::Schedule { item: number },
        (None, 1 | 2) => TimerOp::Arm { timer, item: number },
        (None, 3) => TimerOp::Move { timer },
        (None, 4) => TimerOp::Cancel { timer },
        (None, 5..8) => TimerOp::Receive,
        (None, 8 | 9) => TimerOp::Submit { job: number },
        (None, 10) => TimerOp::TakeDeadLetter,
        (None, _) => TimerOp::Claim,
    }
}
