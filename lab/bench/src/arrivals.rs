//! Decides when calls are made. A closed loop makes each call when the last one ends. An open loop
//! makes calls at random times, whether or not earlier ones have ended.

use std::ops::Range;
use std::pin::Pin;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp};
use tokio::task::coop::unconstrained;
use tokio::task::yield_now;

use crate::burst::Burst;
use crate::clock::{Alarm, Micros, SECOND, now};
use crate::record::Offered;

/// A worker that has over a second's calls open, and at least [`MIN_BACKLOG`], makes its new calls
/// in groups this far apart. They would only wait behind the others, and their latency still counts
/// from when they were due. Waking the process for each call would cost half as much CPU as
/// committing it, and on one machine that CPU would be taken from the cluster.
const BACKLOG_GRAIN: Micros = SECOND / 4;
const MIN_BACKLOG: f64 = 16.0;

/// Makes one call after another during `span`, and passes each its start time.
pub async fn closed_loop<F>(span: Range<Micros>, mut call: impl FnMut(Micros) -> F) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    Alarm::new()?.wait(span.start).await?;
    while now() < span.end {
        call(now()).await?;
    }
    Ok(())
}

/// Keeps `count` calls open during `span`, starting one as soon as another ends.
pub async fn keep_open<F>(
    span: Range<Micros>,
    count: usize,
    mut call: impl FnMut(Micros) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    Alarm::new()?.wait(span.start).await?;
    let mut open = Open::new();
    while now() < span.end {
        // Several calls start for each one that ends. Otherwise a busy process would never reach
        // the count.
        for _ in 0..(count - open.len()).min(16) {
            open.push(call(now()));
        }
        tokio::select! {
            biased;
            Some(ended) = open.next() => ended?,
            () = async {}, if open.len() < count => {}
        }
        open.yield_if_due().await;
    }
    open.finish().await
}

/// The arrivals of an open loop. They are a Poisson process, independent of earlier calls.
pub struct Arrivals {
    pub span: Range<Micros>,
    pub per_second: f64,
    /// Counted from the start of `span`.
    pub burst: Option<Burst>,
    /// Timer deadlines are rounded up to a multiple of this. Latency still counts from when a call
    /// was due.
    pub grain: Micros,
    /// While this many calls are open, later ones are held back. A held-back call takes no memory,
    /// since it has not been generated yet. Its latency also counts from when it was due.
    pub max_open: usize,
}

impl Arrivals {
    pub fn steady(span: Range<Micros>, per_second: f64, max_open: usize) -> Self {
        Self { span, per_second, burst: None, grain: 1, max_open }
    }

    /// Makes each call, passing it the time at which it was due. Returns when all calls have ended.
    pub async fn offer<F>(
        self,
        mut rng: SmallRng,
        mut call: impl FnMut(Micros) -> F,
    ) -> Result<Offered>
    where
        F: Future<Output = Result<()>>,
    {
        let Self { span, per_second, burst, grain, max_open } = self;
        // Workers that are behind must not all wake at the same moments.
        let backlog_phase = rng.clone().random_range(0..BACKLOG_GRAIN);
        let gap = Exp::new(per_second / SECOND as f64)?;
        let moments = std::iter::successors(Some(0.0), |last| Some(last + gap.sample(&mut rng)))
            .skip(1)
            .map(|steady| burst.map_or(steady, |burst| burst.compress(steady)))
            .map(|since_start| span.start + since_start as Micros)
            .take_while(|&due| due < span.end);

        let (mut alarm, mut open, mut offered) = (Alarm::new()?, Open::new(), Offered::default());
        let mut last_full = Micros::MIN;
        for due in moments {
            loop {
                open.yield_if_due().await;
                let is_full = open.len() >= max_open;
                let is_behind = open.len() as f64 > per_second.max(MIN_BACKLOG);
                let (grain, phase) =
                    if is_behind { (BACKLOG_GRAIN, backlog_phase) } else { (grain, 0) };
                tokio::select! {
                    biased;
                    Some(ended) = open.next() => ended?,
                    rung = alarm.wait(due + (phase - due).rem_euclid(grain)), if !is_full => break rung?,
                }
                if is_full {
                    last_full = now();
                }
            }
            if due < last_full {
                offered.held_back += 1;
                offered.longest_hold = offered.longest_hold.max(now() - due);
            } else {
                offered.longest_lag = offered.longest_lag.max(now() - due);
            }
            open.push(call(due));
            offered.most_open = offered.most_open.max(open.len() as u64);
        }
        open.finish().await.map(|()| offered)
    }
}

/// A steady open loop. Slow calls delay later ones only when several seconds' worth are open.
pub async fn open_loop<F>(
    span: Range<Micros>,
    per_second: f64,
    grain: Micros,
    rng: SmallRng,
    call: impl FnMut(Micros) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let max_open = (4.0 * per_second).clamp(64.0, 4096.0) as usize;
    let arrivals = Arrivals { grain, ..Arrivals::steady(span, per_second, max_open) };
    arrivals.offer(rng, call).await.map(drop)
}

/// The open calls of one task. A call that waits costs nothing but its memory.
struct Open<F> {
    /// A call's future takes some kilobytes, and would be copied three times if it were not boxed.
    calls: FuturesUnordered<Pin<Box<F>>>,
    /// The calls begun or ended since the task last yielded.
    steps: u32,
}

impl<F: Future<Output = Result<()>>> Open<F> {
    /// The task yields this often, so that a backlog never delays the process's woken transactions.
    const STEPS_PER_YIELD: u32 = 64;

    fn new() -> Self {
        Self { calls: FuturesUnordered::new(), steps: 0 }
    }

    fn len(&self) -> usize {
        self.calls.len()
    }

    fn push(&mut self, call: F) {
        self.calls.push(Box::pin(call));
        self.steps += 1;
    }

    /// Drives the calls until one ends. Cancel safe.
    async fn next(&mut self) -> Option<Result<()>> {
        // Once a task has spent tokio's cooperative budget, every ready call is polled without
        // making progress. With thousands ready at once, that would take quadratic time.
        let ended = unconstrained(self.calls.next()).await;
        self.steps += 1;
        ended
    }

    async fn yield_if_due(&mut self) {
        if self.steps >= Self::STEPS_PER_YIELD {
            self.steps = 0;
            yield_now().await;
        }
    }

    async fn finish(mut self) -> Result<()> {
        while let Some(ended) = self.next().await {
            ended?;
            self.yield_if_due().await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use rand::SeedableRng;

    use super::*;
    use crate::clock::{MILLISECOND, until};

    #[tokio::test]
    async fn a_slow_call_holds_up_no_later_one() {
        let span = now()..now() + 200 * MILLISECOND;
        let (arrived, watched) = tokio::sync::watch::channel(0);
        // No call ends until 100 have begun.
        let call = |due| {
            assert!(span.contains(&due) && until(due).is_zero());
            arrived.send_modify(|count| *count += 1);
            let mut watched = watched.clone();
            async move { Ok(watched.wait_for(|&count| count >= 100).await.map(drop)?) }
        };
        open_loop(span.clone(), 5_000.0, 500, SmallRng::seed_from_u64(1), call).await.unwrap();
        assert!((900..1100).contains(&*watched.borrow()));
    }

    /// Offers about 20,000 calls that are all overdue, and none of which ends until `gate` have begun.
    async fn overdue(max_open: usize, gate: u32, begun: &Cell<u32>) -> Offered {
        let opened = tokio_util::sync::CancellationToken::new();
        let call = |_| {
            begun.update(|begun| begun + 1);
            if begun.get() == gate {
                opened.cancel();
            }
            opened.cancelled().map(Ok)
        };
        let arrivals = Arrivals::steady(now() - SECOND..now(), 20_000.0, max_open);
        arrivals.offer(SmallRng::seed_from_u64(1), call).await.unwrap()
    }

    #[tokio::test]
    async fn every_call_that_is_due_is_made_and_any_that_is_held_back_is_counted() {
        let offered = overdue(usize::MAX, 15_000, &Cell::new(0)).await;
        assert_eq!((offered.most_open, offered.held_back), (15_000, 0));
        let begun = Cell::new(0);
        let offered = overdue(100, 100, &begun).await;
        assert_eq!((offered.most_open, offered.held_back), (100, u64::from(begun.get()) - 100));
        assert!(offered.longest_hold > SECOND / 2, "the first of them was most of a second late");
    }

    #[tokio::test]
    async fn a_loop_that_is_behind_lets_other_work_run() {
        let begun = Cell::new(0);
        let other = async { begun.get() };
        let (_, begun_before) = tokio::join!(biased; overdue(usize::MAX, 15_000, &begun), other);
        assert!(begun_before < 100, "{begun_before}");
    }

    #[tokio::test]
    async fn a_flood_keeps_its_number_of_calls_open() {
        let (open, most) = (&Cell::new(0), &Cell::new(0));
        let call = |_| async {
            open.update(|open| open + 1);
            most.set(open.get().max(most.get()));
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            open.update(|open| open - 1);
            Ok(())
        };
        keep_open(now()..now() + 500 * MILLISECOND, 200, call).await.unwrap();
        assert_eq!((most.get(), open.get()), (200, 0));
    }
}
