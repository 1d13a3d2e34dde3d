//! The task that uses timers and leases. Its delays are about as long as its rests, so that firing
//! races with cancelling, and expiry with finishing.

use std::future::pending;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::client::Client;
use super::orders::{Finish, Worker};
use crate::desk::{Chore, DESKS, Effect, TIMERS, Ticket, Visit};
use crate::journal::{Ending, Job};
use crate::world::CLERK;

pub async fn run(worker: &Worker, client: &Client, finish: &Finish) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(!worker.seed ^ (worker.process as u64).rotate_right(24));
    let mut numbers = worker.process as i64 * 10_000_000..;
    let mut held = None::<(usize, Ticket)>;
    while !finish.is_ordered() {
        let desk = held.map_or(rng.random_range(0..DESKS), |(desk, _)| desk);
        let number = numbers.next().expect("it never ends");
        let chore = choose(held.map(|(_, ticket)| ticket), number, &mut rng);
        let longest_ms = if rng.random_ratio(1, 4) { 1500 } else { 60 };
        let delay = Duration::from_millis(rng.random_range(0..longest_ms));
        let job = Job::Desk(Visit { desk, chore, delay, side: rng.random_range(0..2) });
        let deadline = rng.random_ratio(1, 8).then(|| rng.random_range(0..10_000));
        let stop = async {
            let Some(deadline) = deadline else { return pending().await };
            sleep(Duration::from_micros(deadline)).await;
        };
        let (ending, saw) = client.call(CLERK, &job, stop).await;
        held = match (ending, saw.effect) {
            // One lease in eight is abandoned.
            (Ending::Ok, Some(Effect::Claimed(ticket) | Effect::Extended(ticket))) => {
                rng.random_ratio(7, 8).then_some((desk, ticket))
            }
            (Ending::InDoubt(doubt), _) => worker.share_doubt(&doubt).map(|()| None)?,
            _ => None,
        };
        sleep(Duration::from_millis(rng.random_range(0..60))).await;
    }
    Ok(())
}

fn choose(held: Option<Ticket>, number: i64, rng: &mut StdRng) -> Chore {
    let timer = rng.random_range(0..TIMERS);
    match (held, rng.random_range(0..16)) {
        (Some(ticket), 0..4) => Chore::Extend(ticket),
        (Some(ticket), 4..8) => Chore::PutBack(ticket),
        (Some(ticket), _) => Chore::Finish(ticket),
        (None, 0) => Chore::Schedule { item: number },
        (None, 1 | 2) => Chore::Arm { timer, item: number },
        (None, 3) => Chore::Move { timer },
        (None, 4) => Chore::Cancel { timer },
        (None, 5..8) => Chore::Receive,
        (None, 8 | 9) => Chore::Submit { job: number },
        (None, 10) => Chore::Bury,
        (None, _) => Chore::Claim,
    }
}
