//! Names.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use futures_util::future::{join_all, try_join_all};
use tessel::{AnyHandle, Attempt, Error, TCounter, TVar};
use tokio::join;

use crate::support::*;

#[tokio::test]
async fn a_name_is_registered_replaced_listed_and_freed() {
    on_one_host_and_two(async |here, there| {
        let (var, counter) = (here.var(1).await.unwrap(), there.counter(2).await.unwrap());
        assert!(matches!(there.lookup::<AnyHandle>("a/1").await, Err(Error::NotFound(_))));
        for name in ["a/2", "a/1", "a/1", "b"] {
            here.register(name, &var).await.unwrap();
        }
        assert_eq!(there.lookup::<TVar<i32>>("a/1").await.unwrap(), var);
        assert!(matches!(there.register("a/1", &counter).await, Err(Error::NameTaken(_))));
        assert_eq!(there.replace("a/1", &counter).await.unwrap(), Some(var.erase()));
        let listed = [("a/1".to_string(), counter.erase()), ("a/2".to_string(), var.erase())];
        assert_eq!(here.names("a/").await.unwrap(), listed);
        assert_eq!(here.unregister("a/1").await.unwrap(), counter.erase());
        assert!(matches!(there.unregister("a/1").await, Err(Error::NotFound(_))));
    })
    .await;
}

#[tokio::test]
async fn thousands_of_names_all_keep_their_own_targets() {
    on_one_host_and_two(async |here, there| {
        let bins = here.counters(5_000, 0).await.unwrap();
        let name = |index| format!("bin/{index:04}");
        let batches = join_all((0..10).map(|batch| {
            let bins = &bins;
            here.atomically(async move |tx| {
                for index in batch * 500..(batch + 1) * 500 {
                    tx.register(&name(index), &bins.at(index)?).await?;
                }
                Ok(())
            })
        }));
        batches.await.into_iter().for_each(Result::unwrap);
        let expected = (0..).map(name).zip(bins.iter().map(|bin| bin.erase()));
        assert!(there.names("").await.unwrap().into_iter().eq(expected));
    })
    .await;
}

#[tokio::test]
async fn a_waiter_is_woken_by_its_own_name_alone() {
    on_one_host_and_two(async |here, there| {
        let (counter, runs) = (there.counter(0).await.unwrap(), AtomicU32::new(0));
        let waiter = here.atomically(async |tx| {
            runs.fetch_add(1, SeqCst);
            tx.wait_for::<TCounter>("wanted").await
        });
        let namer = async {
            parked(&here, 1).await;
            // Enough to share any small hash with it.
            let crowd = there.atomically(async |tx| {
                let names: Vec<_> = (0..8_000).map(|n| format!("unwanted/{n}")).collect();
                try_join_all(names.chunks(20).map(async |few| {
                    for name in few {
                        tx.register(name, &counter).await?;
                    }
                    Attempt::Ok(())
                }))
                .await
            });
            crowd.await.unwrap();
            tokio::time::sleep(A_WHILE).await;
            there.register("wanted", &counter).await.unwrap();
        };
        assert_eq!(join!(waiter, namer).0.unwrap(), counter);
        assert_eq!(runs.into_inner(), 2);
    })
    .await;
}

#[tokio::test]
async fn of_many_who_race_for_a_name_one_gets_it() {
    on_one_host_and_two(async |here, there| {
        let claims = [&here, &there].repeat(4).into_iter().map(|tessel| {
            tessel.atomically(async |tx| tx.register("leader", &tx.counter(0)?).await)
        });
        let claims = join_all(claims).await;
        assert_eq!(claims.iter().filter(|it| matches!(it, Err(Error::NameTaken(_)))).count(), 7);
        assert!(claims.iter().any(Result::is_ok));
    })
    .await;
}
