//! The semantics of Haskell's stm, on one host and across two.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use serde::{Deserialize, Serialize};
use tessel::{Abort, Attempt, Reason, TVar, Tessel, Tx};
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio::{join, try_join};

use crate::support::*;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("saw {0}")]
struct Saw(i32);

async fn pair(here: &Tessel, there: &Tessel) -> (TVar<i32>, TVar<i32>) {
    try_join!(here.var(0), there.var(0)).unwrap()
}

async fn both(tessel: &Tessel, a: &TVar<i32>, b: &TVar<i32>) -> Vec<i32> {
    tessel.atomically(async |tx| tx.read_many([a, b]).await).await.unwrap()
}

/// Lets a test change something in the middle of another transaction's first attempt.
#[derive(Default)]
struct Interlude {
    reached: Notify,
    over: Notify,
}

impl Interlude {
    async fn pause(&self, tx: &Tx) {
        if tx.attempt() == 1 {
            self.reached.notify_one();
            self.over.notified().await;
        }
    }

    async fn fill(&self, work: impl Future<Output = ()>) {
        self.reached.notified().await;
        work.await;
        self.over.notify_one();
    }
}

#[tokio::test]
async fn a_body_reads_its_own_writes_and_others_see_them_afterwards() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let seen = here.atomically(async |tx| {
            a.write(tx, 1)?;
            b.modify(tx, |n| n + 2).await?;
            try_join!(a.read(tx), b.read(tx))
        });
        assert_eq!(seen.await.unwrap(), (1, 2));
        assert_eq!(both(&there, &a, &b).await, [1, 2]);
    })
    .await;
}

#[tokio::test]
async fn a_retry_is_woken_by_a_change_and_by_nothing_else() {
    on_one_host_and_two(async |here, there| {
        let (other, flag) = pair(&here, &there).await;
        let reasons = Mutex::new(Vec::new());
        let waiter = here.atomically(async |tx| {
            reasons.lock().unwrap().push((tx.attempt(), tx.reason()));
            other.write(tx, 5)?;
            tx.check(flag.read(tx).await? == 1)
        });
        let waker = async {
            parked(&here, 1).await;
            assert_eq!(get(&there, &other).await, 0, "a parked attempt has written nothing");
            set(&there, &flag, 0).await;
            set(&there, &other, 9).await;
            sleep(A_WHILE).await;
            set(&there, &flag, 1).await;
        };
        join!(waiter, waker).0.unwrap();
        assert_eq!(*reasons.lock().unwrap(), [(1, Reason::First), (2, Reason::Woken)]);
        assert_eq!(get(&there, &other).await, 5);
    })
    .await;
}

#[tokio::test]
async fn a_double_retry_parks_on_both_branches() {
    on_one_host_and_two(async |here, there| {
        for raised in 0..2 {
            let flags: [_; 2] = pair(&here, &there).await.into();
            let wait = async |tx: &Tx, which: usize| {
                tx.check(flags[which].read(tx).await? == 1).map(|()| which)
            };
            let either = here.atomically(async |tx| {
                tx.or_else(async |tx| wait(tx, 0).await, async |tx| wait(tx, 1).await).await
            });
            let raise = async {
                parked(&here, 1).await;
                set(&there, &flags[raised], 1).await;
            };
            assert_eq!(join!(either, raise).0.unwrap(), raised);
        }
    })
    .await;
}

#[tokio::test]
async fn nested_branches_that_retry_leave_no_writes() {
    async fn add_and_retry(tx: &Tx, var: &TVar<i32>) -> Attempt<()> {
        var.modify(tx, |n| n + 100).await?;
        tx.retry()
    }
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let inner = async |tx: &Tx| {
            b.write(tx, 10)?;
            let (first, second) = (&a, &b);
            tx.or_else(
                async |tx| add_and_retry(tx, first).await,
                async |tx| add_and_retry(tx, second).await,
            )
            .await
        };
        let outer = here.atomically(async |tx| {
            a.write(tx, 1)?;
            tx.or_else(inner, async |tx| b.modify(tx, |n| n + 2).await).await
        });
        outer.await.unwrap();
        assert_eq!(both(&there, &a, &b).await, [1, 2]);
    })
    .await;
}

#[tokio::test]
async fn the_reads_of_a_retried_or_failed_branch_count() {
    on_one_host_and_two(async |here, there| {
        for fails in [false, true] {
            let (taken, flag) = pair(&here, &there).await;
            let first = async |tx: &Tx| match flag.read(tx).await? {
                0 if fails => Err(Saw(0).into()),
                0 => tx.retry(),
                _ => Ok(1),
            };
            let interlude = Interlude::default();
            let choose = here.atomically(async |tx| {
                let caught = async |tx: &Tx| Ok(tx.catch::<_, Saw>(first).await?.unwrap_or(2));
                let branch = tx.or_else(caught, async |_| Ok(2)).await?;
                interlude.pause(tx).await;
                taken.write(tx, branch).map(|()| tx.reason())
            });
            let (reason, ()) = join!(choose, interlude.fill(set(&there, &flag, 1)));
            assert_eq!((reason.unwrap(), get(&here, &taken).await), (Reason::Conflict, 1));
        }
    })
    .await;
}

#[tokio::test]
async fn catch_undoes_its_body_and_takes_only_its_own_type() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let caught = here.atomically(async |tx| {
            a.write(tx, 1)?;
            let fail = async |tx: &Tx| b.write(tx, 2).and(Err::<(), _>(Saw(2).into()));
            tx.catch(async |tx| tx.catch::<_, std::fmt::Error>(fail).await).await
        });
        assert_eq!(caught.await.unwrap(), Err(Saw(2)));
        assert_eq!(both(&there, &a, &b).await, [1, 0]);
    })
    .await;
}

#[tokio::test]
async fn an_error_or_a_panic_applies_nothing() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let failed = here.atomically(async |tx| {
            a.write(tx, 1)?;
            let fail = async |tx: &Tx| b.write(tx, 1).and(Err(Abort::new("no")));
            tx.or_else(fail, async |_| Ok(())).await
        });
        assert_eq!(failed.await.unwrap_err().to_string(), "no");

        let moved = (here.clone(), a.clone(), b.clone());
        let panicked = tokio::spawn(async move {
            let (here, a, b) = moved;
            here.atomically::<()>(async |tx| {
                try_join!(a.modify(tx, |n| n + 1), b.modify(tx, |n| n + 1))?;
                panic!("on purpose")
            })
            .await
        });
        assert!(panicked.await.unwrap_err().is_panic());
        assert_eq!(both(&here, &a, &b).await, [0, 0]);
    })
    .await;
}

#[tokio::test]
async fn a_body_that_swallows_a_retry_still_parks() {
    on_one_host_and_two(async |here, there| {
        let (copy, flag) = pair(&here, &there).await;
        let careless = here.atomically(async |tx| {
            let seen = flag.read(tx).await?;
            _ = tx.check(seen > 0);
            _ = copy.write(tx, seen + 1);
            Ok(())
        });
        let raise = async {
            parked(&here, 1).await;
            set(&there, &flag, 7).await;
        };
        join!(careless, raise).0.unwrap();
        assert_eq!(get(&here, &copy).await, 8);
    })
    .await;
}

#[tokio::test]
async fn a_body_never_sees_half_of_a_commit() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let (interlude, torn) = (Interlude::default(), AtomicBool::new(false));
        let look = here.atomically(async |tx| {
            let first = a.read(tx).await?;
            interlude.pause(tx).await;
            torn.fetch_or(first != b.read(tx).await?, SeqCst);
            Ok(first)
        });
        let change = async {
            there.atomically(async |tx| a.write(tx, 1).and(b.write(tx, 1))).await.unwrap();
        };
        join!(look, interlude.fill(change)).0.unwrap();
        assert!(!torn.into_inner());
    })
    .await;
}

#[tokio::test]
async fn two_transactions_cannot_each_miss_the_others_write() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = pair(&here, &there).await;
        let interlude = Interlude::default();
        let slow = here.atomically(async |tx| {
            let seen = b.read(tx).await?;
            interlude.pause(tx).await;
            a.write(tx, seen + 1)
        });
        let quick = async {
            there.atomically(async |tx| b.write(tx, a.read(tx).await? + 1)).await.unwrap();
        };
        join!(slow, interlude.fill(quick)).0.unwrap();
        assert_eq!(both(&here, &a, &b).await, [2, 1]);
    })
    .await;
}

#[derive(Serialize, Deserialize)]
struct Cons {
    head: String,
    tail: Option<TVar<Cons>>,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn variables_made_in_a_body_are_reached_through_values_from_anywhere() {
    on_one_host_and_two(async |here, there| {
        let (maker, far) = (here.clone(), there.home());
        let make = tokio::spawn(async move {
            let make = maker.atomically(async |tx| {
                let last = tx.on(far).var(Cons { head: "b".into(), tail: None })?;
                let first = tx.var(Cons { head: "a".into(), tail: Some(last.clone()) })?;
                let close = async |tx: &Tx| {
                    let (_, cons) = try_join!(first.read(tx), last.read(tx))?;
                    last.write(tx, Cons { tail: Some(first.clone()), ..cons })
                };
                tx.or_else(async |tx| tx.or_else(close, async |tx| tx.retry()).await, close)
                    .await?;
                Ok(first)
            });
            make.await
        });
        let first = make.await.unwrap().unwrap();
        let last = get(&there, &first).await.tail.unwrap();
        assert_eq!((first.host(), last.host()), (here.home(), there.home()));
        let Cons { head, tail } = get(&there, &last).await;
        assert_eq!((head.as_str(), tail), ("b", Some(first)));
    })
    .await;
}

/// That this compiles is most of the test.
#[tokio::test]
async fn branches_nest_deeply_inside_a_spawned_task() {
    macro_rules! layers {
        ($last:ident) => {};
        ($inner:ident $outer:ident $($rest:ident)*) => {
            async fn $outer(tx: &Tx, var: &TVar<i32>) -> Attempt<()> {
                var.modify(tx, |n| n + 1).await?;
                tx.or_else(async |tx| $inner(tx, var).await, async |_| Ok(())).await
            }
            layers!($outer $($rest)*);
        };
    }
    async fn zero(tx: &Tx, var: &TVar<i32>) -> Attempt<()> {
        var.write(tx, -1).and(tx.retry())
    }
    layers!(zero one two three four five six seven eight);

    let (tessel, _folder) = alone().await;
    let depth = tokio::spawn(async move {
        let var = tessel.var(0).await.unwrap();
        tessel.atomically(async |tx| eight(tx, &var).await).await.unwrap();
        get(&tessel, &var).await
    });
    assert_eq!(depth.await.unwrap(), 8);
}

/// As above: async closures easily make a future that the compiler cannot prove `Send`.
#[tokio::test]
async fn every_kind_of_call_can_be_spawned() {
    let folder = tempfile::tempdir().unwrap();
    let calls = tokio::spawn(async move {
        let node = tessel::NodeOptions::new(folder.path()).listen("127.0.0.1:0").open().await?;
        let tessel = Tessel::connect(&node.address().unwrap_or_default()).await?;
        let (array, queue) = (tessel.array(2, 1).await?, tessel.bounded_queue::<i32>(2).await?);
        tessel.register("queue", &queue).await?;
        tessel.replace("queue", &tessel.wait_for::<tessel::AnyHandle>("queue").await?).await?;
        assert_eq!((tessel.names("").await?.len(), tessel.hosts().await?.len()), (1, 1));
        let cells: Vec<_> = array.iter().collect();
        let body = async |tx: &Tx| {
            let sum: i32 = tx.read_many(cells.iter().filter(|_| true)).await?.into_iter().sum();
            tx.catch::<_, Saw>(async |tx| queue.push(tx, &sum).await).await??;
            queue.len(tx).await
        };
        tessel.atomically_within(PATIENCE, body).await?;
        let len = tessel.atomically_until(sleep(PATIENCE), body).await;
        tessel.close().await;
        len
    });
    assert_eq!(calls.await.unwrap().unwrap(), 2);
}
