//! When calls are made: one after another, or at random moments whatever became of the last.

use std::ops::Range;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp};

use crate::clock::{Alarm, Micros, SECOND, now};

/// Makes one call after another during `span`, telling each when it began.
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

/// Makes calls at the moments of a Poisson process, telling each when it was due, and returns when
/// all have ended.
///
/// A slow call holds up no other until several seconds' worth are open. Later ones then wait for
/// room, and since they are timed from when they were due, the wait shows. So it does if
/// the timer has a `grain`, which is what its moments are rounded up to.
pub async fn open_loop<F>(
    span: Range<Micros>,
    per_second: f64,
    grain: Micros,
    mut rng: SmallRng,
    mut call: impl FnMut(Micros) -> F,
) -> Result<()>
where
    F: Future<Output = Result<()>>,
{
    let room = (4.0 * per_second).clamp(64.0, 4096.0) as usize;
    let gap = Exp::new(per_second / SECOND as f64)?;
    let mut moments =
        std::iter::successors(Some(span.start as f64), |last| Some(last + gap.sample(&mut rng)))
            .skip(1)
            .map(|moment| moment as Micros);

    let mut alarm = Alarm::new()?;
    let mut open = FuturesUnordered::new();
    while let Some(due) = moments.next().filter(|&due| due < span.end) {
        loop {
            tokio::select! {
                biased;
                Some(ended) = open.next() => ended?,
                rung = alarm.wait(due + (-due).rem_euclid(grain)), if open.len() < room => break rung?,
            }
        }
        // Boxed, or it would be copied three times, and it is some kilobytes.
        open.push(Box::pin(call(due)));
    }
    while let Some(ended) = open.next().await {
        ended?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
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
}
