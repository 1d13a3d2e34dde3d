//! Joined futures, tasks and threads in one body. The call applies all that they did, as if in one
//! sequence, or it is refused.

use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use tessel::{Attempt, Error, Failure, TVar, Tessel, Tx};
use tokio::sync::{Notify, watch};

use crate::support::*;

/// Checks that `body` is refused, and leaves `var` at zero.
async fn is_refused(tessel: &Tessel, var: &TVar<u8>, body: impl AsyncFn(&Tx) -> Attempt<()>) {
    let result = tessel.atomically_within(PATIENCE, async |tx| body(tx).await).await;
    assert!(matches!(result, Err(Failure::NotApplied(Error::Misuse(_)))), "{result:?}");
    assert_eq!(get(tessel, var).await, 0);
}

#[tokio::test]
async fn another_thread_cannot_write_in_the_middle_of_a_modify() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    let body = async |tx: &Tx| {
        var.read(tx).await?;
        let (done, is_done) = mpsc::channel();
        thread::scope(|threads| {
            let add_one = |it| {
                threads.spawn(|| done.send(var.modify(tx, |it| it + 10).now_or_never()));
                // The other thread must wait for this change, so the time always runs out.
                _ = is_done.recv_timeout(Duration::from_millis(200));
                it + 1
            };
            var.modify(tx, add_one).now_or_never().unwrap()
        })
    };
    tessel.atomically(body).await.unwrap();
    assert_eq!(get(&tessel, &var).await, 11);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn tasks_on_several_threads_lose_no_change() {
    let (tessel, _folder) = alone().await;
    for _ in 0..50 {
        let (total, map) = (tessel.var(0).await.unwrap(), tessel.tmap::<u8, u8>().await.unwrap());
        let body = async |tx: &Tx| {
            let tasks = [0, 1, 2, 3].map(|number| {
                let (tx, total, map) = (tx.on(tx.home()), total.clone(), map.clone());
                tokio::spawn(async move {
                    total.modify(&tx, |it| it + 1).await?;
                    map.insert(&tx, 7, number).await
                })
            });
            for task in tasks {
                task.await??;
            }
            Ok((total.read(tx).await?, map.len(tx).await?))
        };
        assert_eq!(tessel.atomically(body).await.unwrap(), (4, 1));
    }
}

#[tokio::test]
async fn a_joined_future_cannot_act_on_a_write_that_is_undone() {
    let (tessel, _folder) = alone().await;
    let (var, other) = (tessel.var(0).await.unwrap(), tessel.var(0).await.unwrap());
    let empty = tessel.counter(0).await.unwrap();
    let pick = async |tx: &Tx| {
        var.write(tx, 1)?;
        empty.take(tx, 1).await
    };
    let copy =
        async |tx: &Tx| other.write(tx, tokio::try_join!(tx.optional(pick), var.read(tx))?.1);
    is_refused(&tessel, &other, copy).await;

    // Nor can it park because of that write, whether or not the branch runs to its end.
    let is_zero = async |tx: &Tx| tx.check(var.read(tx).await? == 0);
    let dropped = async |tx: &Tx| tokio::try_join!(tx.optional(pick), is_zero(tx)).map(drop);
    is_refused(&tessel, &var, dropped).await;
    is_refused(&tessel, &var, async |tx| tokio::join!(tx.optional(pick), is_zero(tx)).1).await;

    // It may read whatever the branch has not written.
    let beside = async |tx: &Tx| {
        other.write(tx, 5)?;
        Ok(tokio::try_join!(tx.optional(pick), other.read(tx))?)
    };
    assert_eq!(tessel.atomically(beside).await.unwrap(), (None, 5));
}

#[tokio::test]
async fn a_joined_future_cannot_retry_at_a_branchs_write_after_a_write_of_its_own() {
    let (tessel, _folder) = alone().await;
    let (var, other) = (tessel.var(0).await.unwrap(), tessel.var(0).await.unwrap());
    let undecided = async |tx: &Tx| {
        var.write(tx, 1)?;
        std::future::pending::<Attempt<()>>().await
    };
    let is_zero = async |tx: &Tx| {
        other.write(tx, 1)?;
        tokio::task::yield_now().await;
        tx.check(var.read(tx).await? == 0)
    };
    let both = async |tx: &Tx| tokio::try_join!(biased; tx.optional(undecided), is_zero(tx));
    is_refused(&tessel, &var, async |tx| tx.optional(both).await.map(drop)).await;
}

#[tokio::test]
async fn a_task_cannot_outlast_the_abandoned_branch_that_started_it() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    let write_in_a_task = |tx: &Tx| {
        let (tx, var) = (tx.on(tx.home()), var.clone());
        tokio::spawn(async move { var.write(&tx, 1) })
    };
    let awaited = async |tx: &Tx| {
        write_in_a_task(tx).await??;
        tx.retry::<()>()
    };
    is_refused(&tessel, &var, async |tx| tx.optional(awaited).await.map(drop)).await;

    is_refused(&tessel, &var, async |tx| {
        let mut task = None;
        let left_running = async |tx: &Tx| {
            task = Some(write_in_a_task(tx));
            tx.retry::<()>()
        };
        tx.optional(left_running).await?;
        task.unwrap().await?
    })
    .await;
}

#[tokio::test]
async fn abandoning_a_branch_never_drops_the_write_of_another_thread() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    is_refused(&tessel, &var, async |outer| {
        let branch = async |tx: &Tx| {
            thread::scope(|threads| threads.spawn(|| var.write(outer, 1)).join().unwrap())?;
            tx.retry::<()>()
        };
        outer.optional(branch).await.map(drop)
    })
    .await;
}

#[tokio::test]
async fn abandoning_a_branch_never_clears_the_retry_of_a_joined_future() {
    let (tessel, _folder) = alone().await;
    let (var, other) = (tessel.var(0).await.unwrap(), tessel.var(0).await.unwrap());
    let retries = async |tx: &Tx| tx.check(false);
    is_refused(&tessel, &var, async |tx| {
        let slow = async |tx: &Tx| tokio::join!(retries(tx), other.read(tx)).0;
        _ = tokio::join!(tx.optional(slow), retries(tx));
        var.write(tx, 1)
    })
    .await;
}

#[tokio::test]
async fn a_task_of_an_abandoned_branch_leaves_no_action() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    let branch = async |tx: &Tx| {
        let lent = tx.on(tx.home());
        tokio::spawn(async move { lent.after_commit(|| ()) }).await?;
        tx.retry::<()>()
    };
    is_refused(&tessel, &var, async |tx| tx.optional(branch).await.map(drop)).await;
}

#[tokio::test]
async fn abandoning_a_branch_never_drops_the_action_of_another_thread() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    is_refused(&tessel, &var, async |outer| {
        let branch = async |tx: &Tx| {
            thread::scope(|threads| threads.spawn(|| outer.after_commit(|| ())).join().unwrap());
            tx.retry::<()>()
        };
        outer.optional(branch).await.map(drop)
    })
    .await;
}

#[tokio::test]
async fn a_task_of_an_earlier_attempt_leaves_no_action_in_a_later_one() {
    let (tessel, _folder) = alone().await;
    let stock = tessel.counter(0).await.unwrap();
    let ((sent, receipts), (restocked, is_restocked)) = (mpsc::channel(), watch::channel(false));
    let (is_short, tasks) = (Notify::new(), Mutex::new(Vec::new()));
    let order = async |tx: &Tx| {
        let (lent, sent, mut ready) = (tx.on(tx.home()), sent.clone(), is_restocked.clone());
        tasks.lock().unwrap().push(tokio::spawn(async move {
            ready.wait_for(|&it| it).await.unwrap();
            lent.after_commit(move || sent.send("shipped").unwrap());
        }));
        stock.take(tx, 1).await.inspect_err(|_| is_short.notify_one())?;
        restocked.send_replace(true);
        let tasks = std::mem::take(&mut *tasks.lock().unwrap());
        Ok(try_join_all(tasks).await?.len())
    };
    let restock = async {
        is_short.notified().await;
        tessel.atomically(async |tx| stock.add(tx, 1)).await
    };
    let (attempts, ()) = tokio::try_join!(tessel.atomically(order), restock).unwrap();
    assert!(attempts > 1);
    assert_eq!(Vec::from_iter(receipts.try_iter()), ["shipped"]);
}

#[tokio::test]
async fn two_joined_registrations_of_one_name_never_both_succeed() {
    let (tessel, _folder) = alone().await;
    let (first, second) = (tessel.var(0u8).await.unwrap(), tessel.var(0u8).await.unwrap());
    // An attempt's 1,024th read yields. These counts put it at each step of a registration.
    for reads in 1010..1030 {
        let name = format!("after {reads} reads");
        let body = async |tx: &Tx| {
            _ = tx.lookup::<TVar<u8>>(&name).await;
            for _ in 0..reads {
                first.read(tx).await?;
            }
            let both = tokio::join!(tx.register(&name, &first), tx.register(&name, &second));
            Ok((both.0.is_ok(), both.1.is_ok()))
        };
        match tessel.atomically(body).await {
            Ok((is_first, is_second)) => {
                assert_ne!(is_first, is_second, "{name}");
                let holder: TVar<u8> = tessel.lookup(&name).await.unwrap();
                assert_eq!(holder == first, is_first, "{name}");
            }
            Err(error) => assert!(matches!(error, Error::Misuse(_)), "{error}"),
        }
    }
}
