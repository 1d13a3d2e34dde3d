//! Operations that hosts run at the commit.

use std::time::Duration;

use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tessel::{Delay, Error, Failure, Later, TQueue, TVar, Tessel, Tx};
use tokio::join;

use crate::support::*;

async fn push(tessel: &Tessel, queue: &TQueue<u32>, item: u32) {
    tessel.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
}

#[tokio::test]
async fn a_crowd_takes_each_item_once_and_no_body_runs_again_for_a_conflict() {
    on_one_host_and_two(async |here, there| {
        let queue = there.queue().await.unwrap();
        join_all((0..200).map(|item| push(&here, &queue, item))).await;
        let take = async |_| {
            let hand = here.var(None::<u32>).await.unwrap();
            let body = async |tx: &Tx| {
                let item = tx.take_later(&[&queue]).await?;
                hand.write_result(tx, &item).await.map(|()| (item, tx.attempt()))
            };
            let (item, attempts) = here.atomically(body).await.unwrap();
            assert_eq!((get(&here, &hand).await, attempts), (item.get().ok(), 1));
            item.get().unwrap()
        };
        let mut taken = join_all((0..200).map(take)).await;
        taken.sort_unstable();
        assert!(taken.into_iter().eq(0..200));
    })
    .await;
}

#[tokio::test]
async fn a_take_prefers_its_earlier_sources_whichever_hosts_they_are_on() {
    on_one_host_and_two(async |here, there| {
        let [rush, own, far] =
            [there.queue().await, here.queue().await, there.queue().await].map(Result::unwrap);
        for count in [2, 3] {
            for (queue, item) in [(&far, 5), (&own, 3), (&rush, 1), (&own, 4), (&rush, 2)] {
                push(&here, queue, item).await;
            }
            for expected in 1..=count as u32 + 2 {
                let sources: [&dyn tessel::Source<u32>; 3] = [&rush, &own, &far];
                let item = here.atomically(async |tx| tx.take_later(&sources[..count]).await).await;
                assert_eq!(item.unwrap().get().unwrap(), expected);
            }
        }
    })
    .await;
}

#[tokio::test]
async fn a_take_gets_an_item_that_comes_while_it_stands_or_after_it_has_parked() {
    on_one_host_and_two(async |here, there| {
        let (rush, own) = (there.queue().await.unwrap(), here.queue().await.unwrap());
        for (queue, parks) in [(&rush, false), (&own, false), (&rush, true), (&own, true)] {
            let take = here.atomically(async |tx| tx.take_later(&[&rush, &own]).await);
            let feed = async {
                match parks {
                    true => parked(&here, 1).await,
                    false => tokio::time::sleep(A_WHILE / 3).await,
                }
                push(&there, queue, 7).await
            };
            assert_eq!(in_time(async { join!(take, feed) }).await.0.unwrap().get().unwrap(), 7);
        }
    })
    .await;
}

#[tokio::test]
async fn a_take_that_is_given_up_takes_nothing_afterwards() {
    on_one_host_and_two(async |here, there| {
        let queue = there.queue::<u32>().await.unwrap();
        let take = async |tx: &Tx| tx.take_later(&[&queue]).await;
        match here.atomically_within(A_WHILE / 3, take).await.unwrap_err() {
            Failure::InDoubt(id) => {
                assert_eq!(here.resolve(&id).await.unwrap(), tessel::Outcome::NotApplied)
            }
            Failure::NotApplied(error) => assert!(matches!(error, Error::Timeout)),
        }
        assert!(tokio::time::timeout(A_WHILE / 3, here.atomically(take)).await.is_err());
        push(&here, &queue, 1).await;
        assert_eq!(here.atomically(async |tx| queue.len(tx).await).await.unwrap(), 1);
    })
    .await;
}

#[tokio::test]
async fn deferred_operations_compose_as_reading_and_writing_would() {
    on_one_host_and_two(async |here, there| {
        let (queue, stock) = (there.queue::<u32>().await.unwrap(), there.var(2_u8).await.unwrap());
        let polled = here
            .atomically(async |tx| tx.optional(async |tx| tx.take_later(&[&queue]).await).await);
        assert!(polled.await.unwrap().is_none());
        let short = async |tx: &Tx| stock.add_later(tx, -3, 0..).await;
        let either =
            async |tx: &Tx| tx.or_else(short, async |tx| stock.add_later(tx, 3, ..).await).await;
        assert_eq!(here.atomically(either).await.unwrap().get().unwrap(), 5);
        let then_read = async |tx: &Tx| {
            stock.add_later(tx, 1, ..).await?;
            stock.read(tx).await
        };
        assert_eq!(here.atomically(then_read).await.unwrap(), 6);
        let overflow = here.atomically(async |tx| stock.add_later(tx, 250, ..).await).await;
        assert!(matches!(overflow, Err(Error::Overflow { .. })), "{overflow:?}");
        let delay = Delay::new(Duration::from_millis(20));
        let or_give_up = async |tx: &Tx| match delay.is_over(tx) {
            true => Ok(None),
            false => tx.take_later(&[&queue]).await.map(Some),
        };
        assert!(in_time(here.atomically(or_give_up)).await.unwrap().is_none());
        assert_eq!(get(&here, &stock).await, 6);
    })
    .await;
}

#[tokio::test]
async fn a_body_cannot_look_at_a_result() {
    let (tessel, _folder) = alone().await;
    let number = tessel.var(0).await.unwrap();
    for reads_first in [false, true] {
        let body = async |tx: &Tx| {
            if reads_first {
                number.read(tx).await?;
            }
            Ok(number.add_later(tx, 1, ..).await?.get()?)
        };
        let error = tessel.atomically(body).await.unwrap_err();
        assert!(matches!(error.downcast_ref(), Some(tessel::NoValue::Uncommitted)), "{error}");
    }
    assert_eq!(get(&tessel, &number).await, 0);
}

#[tokio::test]
async fn a_crowd_adds_to_a_field_and_each_gets_a_sum_of_its_own() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Show {
        title: String,
        sold: u16,
    }
    on_one_host_and_two(async |here, there| {
        let show = there.var(Show { title: "sold".into(), sold: 0 }).await.unwrap();
        let sell = async |tx: &Tx| show.add_to_field_later(tx, &["sold"], 1, ..=300_u16).await;
        let sales =
            join_all((0..310).map(|_| here.atomically(async |tx| tx.optional(sell).await))).await;
        let seats = sales.into_iter().filter_map(Result::unwrap);
        let mut seats = Vec::from_iter(seats.map(|seat: Later<u16>| seat.get().unwrap()));
        seats.sort_unstable();
        assert!(seats.into_iter().eq(1..=300));
        assert_eq!(get(&here, &show).await, Show { title: "sold".into(), sold: 300 });
    })
    .await;
}

#[tokio::test]
async fn a_claim_gives_a_lease_and_the_handle_in_its_job() {
    on_one_host_and_two(async |here, there| {
        let jobs = there.work_queue::<TVar<u32>>(2).await.unwrap();
        here.atomically(async |tx| jobs.put(tx, tx.var(9)?)).await.unwrap();
        let claim = async |span| {
            let claim = here.atomically(async |tx| tx.claim_later(&[&jobs], span).await);
            in_time(claim).await.unwrap().get().unwrap()
        };
        let (lapsed, held) = (claim(Duration::from_millis(10)).await, claim(PATIENCE).await);
        assert_eq!((lapsed.tries, held.tries), (1, 2));
        assert_eq!(get(&here, &held.job.unwrap()).await, 9);
        let late = here.atomically(async |tx| lapsed.lease.finish(tx).await).await;
        assert!(matches!(late, Err(Error::LeaseLost)));
        here.atomically(async |tx| held.lease.finish(tx).await).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_result_keeps_its_variables_after_its_connection_has_closed() {
    let (node, _folder) = listening(Duration::from_millis(50)).await;
    let orders = node.queue::<TVar<u32>>().await.unwrap();
    let taker = Tessel::connect(node.address().unwrap()).await.unwrap();
    taker.atomically(async |tx| orders.push(tx, tx.var(7)?).await).await.unwrap();
    let order = taker.atomically(async |tx| tx.take_later(&[&orders]).await).await.unwrap();
    taker.close().await;

    // Each of these becomes garbage later than the order would have.
    for _ in 0..2 {
        let maker = Tessel::connect(node.address().unwrap()).await.unwrap();
        let garbage = maker.var(0).await.unwrap().id();
        maker.close().await;
        let garbage: TVar<u32> = tessel::binding::handle(node.cluster(), garbage).cast().unwrap();
        eventually(async || {
            tokio::time::sleep(2 * A_WHILE).await;
            node.atomically(async |tx| garbage.read(tx).await).await.is_err()
        })
        .await;
    }
    assert_eq!(get(&node, &order.get().unwrap()).await, 7);
}

#[tokio::test]
async fn a_delay_wakes_a_call_that_waits_to_store_a_result() {
    let (tessel, _folder) = alone().await;
    let (number, full) = (tessel.var(0).await.unwrap(), tessel.bounded_queue(1).await.unwrap());
    push(&tessel, &full, 0).await;
    let delay = Delay::new(A_WHILE);
    let body = async |tx: &Tx| {
        let ticket = number.add_later(tx, 1, ..).await?;
        if delay.is_over(tx) { Ok(()) } else { full.push_result(tx, &ticket).await }
    };
    in_time(tessel.atomically(body)).await.unwrap();
    assert_eq!(get(&tessel, &number).await, 1);
}
