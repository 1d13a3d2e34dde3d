//! Counters, bags, queues and arrays, alone and composed.

use tessel::{AnyHandle, Attempt, Dynamic, Kind, TVar, Tx};
use tokio::join;

use crate::support::*;

async fn attempt<T>(tx: &Tx, step: impl AsyncFnOnce(&Tx) -> Attempt<T>) -> Attempt<Option<T>> {
    tx.or_else(async |tx| step(tx).await.map(Some), async |_| Ok(None)).await
}

#[tokio::test]
async fn a_take_parks_until_the_count_is_enough() {
    on_one_host_and_two(async |here, there| {
        let (stock, sold) = (there.counter(1).await.unwrap(), here.counter(0).await.unwrap());
        let sell = here.atomically(async |tx| {
            sold.add(tx, 5)?;
            stock.take(tx, 5).await
        });
        let restock = async {
            for _ in 0..2 {
                parked(&here, 1).await;
                assert_eq!(there.atomically(async |tx| sold.get(tx).await).await.unwrap(), 0);
                there.atomically(async |tx| stock.add(tx, 3)).await.unwrap();
            }
        };
        join!(sell, restock).0.unwrap();
        let counts = here.atomically(async |tx| tx.read_many([&stock, &sold]).await);
        assert_eq!(counts.await.unwrap(), [2, 5]);
    })
    .await;
}

#[tokio::test]
async fn an_abandoned_branch_gives_back_what_it_took_and_put() {
    on_one_host_and_two(async |here, there| {
        let (count, bag) = (here.counter(3).await.unwrap(), there.bag::<u8>().await.unwrap());
        let queue = there.queue::<u8>().await.unwrap();
        there.atomically(async |tx| bag.put(tx, 1).and(queue.push(tx, 2).await)).await.unwrap();
        let swap = async |tx: &Tx| {
            count.take(tx, 3).await?;
            queue.push(tx, bag.take(tx).await?).await?;
            bag.put(tx, queue.pop(tx).await?)?;
            count.take(tx, 1).await
        };
        let left = here.atomically(async |tx| {
            assert_eq!(attempt(tx, swap).await?, None);
            Ok((count.get(tx).await?, bag.take(tx).await?, queue.pop(tx).await?))
        });
        assert_eq!(left.await.unwrap(), (3, 1, 2));
        let lens = there.atomically(async |tx| Ok((bag.len(tx).await?, queue.len(tx).await?)));
        assert_eq!(lens.await.unwrap(), (0, 0));
    })
    .await;
}

#[tokio::test]
async fn a_queue_yields_its_stored_items_and_then_those_just_pushed() {
    on_one_host_and_two(async |here, there| {
        let queue = there.queue::<u8>().await.unwrap();
        for item in 0..3 {
            there.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
        }
        let drained = here.atomically(async |tx| {
            queue.push(tx, 3).await?;
            assert_eq!((queue.peek(tx).await?, queue.len(tx).await?), (0, 4));
            let mut items = Vec::new();
            while let Some(item) = attempt(tx, async |tx| queue.pop(tx).await).await? {
                items.push(item);
            }
            queue.push(tx, 4).await.map(|()| items)
        });
        assert_eq!(drained.await.unwrap(), [0, 1, 2, 3]);
        assert_eq!(there.atomically(async |tx| queue.pop(tx).await).await.unwrap(), 4);
    })
    .await;
}

#[tokio::test]
async fn a_push_parks_while_the_queue_is_full() {
    on_one_host_and_two(async |here, there| {
        let queue = there.bounded_queue::<u8>(2).await.unwrap();
        let producer = async {
            for item in 0..10 {
                here.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
            }
        };
        let consumer = async {
            parked(&here, 1).await;
            for item in 0..10 {
                let pop = there.atomically(async |tx| {
                    assert!(queue.len(tx).await? <= 2);
                    queue.pop(tx).await
                });
                assert_eq!(pop.await.unwrap(), item);
            }
        };
        join!(producer, consumer);
    })
    .await;
}

#[tokio::test]
async fn the_elements_of_a_huge_array_are_separate() {
    on_one_host_and_two(async |here, there| {
        let words = there.array(200_000_000, "fill".to_string()).await.unwrap();
        let (first, last) = (words.at(0).unwrap(), words.at(words.len() - 1).unwrap());
        let holder = here.var(last.clone()).await.unwrap();
        set(&here, &get(&there, &holder).await, "last".into()).await;
        let ends = there.atomically(async |tx| tx.read_many([&first, &last]).await);
        assert_eq!(ends.await.unwrap(), ["fill", "last"]);

        let bins: Vec<_> = here.counters(5_000, 2).await.unwrap().iter().collect();
        there.atomically(async |tx| bins[17].take(tx, 2).await).await.unwrap();
        let counts = there.atomically(async |tx| tx.read_many(&bins).await).await.unwrap();
        assert_eq!((counts[17], counts.iter().sum()), (0, 9_998));
    })
    .await;
}

#[tokio::test]
async fn values_larger_than_a_socket_holds_go_both_ways() {
    on_one_host_and_two(async |here, there| {
        let pages: Vec<_> = there.array(12, String::new()).await.unwrap().iter().collect();
        let text = |page: usize| char::from(b'a' + page as u8).to_string().repeat(1_000_000);
        for half in [0..6, 6..12] {
            let write = async |tx: &Tx| half.clone().try_for_each(|i| pages[i].write(tx, text(i)));
            here.atomically(write).await.unwrap();
        }
        let book = here.atomically(async |tx| tx.read_many(&pages).await).await.unwrap();
        assert!(book.into_iter().eq((0..12).map(text)));
    })
    .await;
}

#[tokio::test]
async fn a_tool_can_follow_ids_and_values_of_unknown_type() {
    let (tessel, _folder) = alone().await;
    let queue = tessel.bounded_queue::<u8>(9).await.unwrap();
    let text = tessel.var((7, queue.clone())).await.unwrap().id().to_string();

    let var: TVar<Dynamic> = tessel.handle(text.parse().unwrap()).unwrap().cast().unwrap();
    let value = get(&tessel, &var).await;
    let inner = AnyHandle::from_dynamic(&value[1]).unwrap();
    assert_eq!((value[0].as_i64(), inner.kind()), (Some(7), Kind::Queue));
    set(&tessel, &var, inner.to_dynamic()).await;
    assert_eq!(get::<tessel::TQueue<u8>>(&tessel, &var.erase().cast().unwrap()).await, queue);
}
