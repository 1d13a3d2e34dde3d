//! A body's first reads may be guessed, and a guess that is wrong costs only a rerun.

use std::cell::RefCell;

use tessel::{Attempt, TVar, Tessel, Tx};

use crate::support::*;

/// Calls one body until it is shown a value that `there` has just replaced, and has it `react` to that.
/// Returns the replacement, and what that call returned.
async fn mislead(
    (here, there): (&Tessel, &Tessel),
    react: impl AsyncFn(&Tx, &TVar<u64>) -> Attempt<()>,
) -> (u64, u64) {
    let (setting, twin) = (there.var(0).await.unwrap(), there.var(0).await.unwrap());
    let (used, seen) = (here.var(0).await.unwrap(), RefCell::new(Vec::new()));
    let call = async |latest| {
        let body = async |tx: &Tx| {
            let value = setting.read(tx).await?;
            seen.borrow_mut().push(value);
            if value != latest {
                react(tx, &twin).await?;
            }
            used.write(tx, value).map(|()| value)
        };
        seen.borrow_mut().clear();
        here.atomically_within(PATIENCE, body).await.unwrap()
    };
    // On a busy machine, a value may grow too old to be guessed.
    for old in 0..100 {
        for _ in 0..20 {
            assert_eq!((call(old).await, seen.borrow().last()), (old, Some(&old)));
        }
        let change = async |tx: &Tx| setting.write(tx, old + 1).and(twin.write(tx, old + 1));
        there.atomically(change).await.unwrap();
        let returned = call(old + 1).await;
        if seen.borrow()[0] == old {
            assert_eq!(here.atomically(async |tx| used.read(tx).await).await.unwrap(), returned);
            return (old + 1, returned);
        }
    }
    panic!("nothing was ever guessed");
}

async fn is_harmless(react: impl AsyncFn(&Tx, &TVar<u64>) -> Attempt<()>) {
    let cluster = Cluster::start();
    let (here, there) = (cluster.worker(0).await, cluster.worker(1).await);
    let (latest, returned) = mislead((&here, &there), react).await;
    assert_eq!(returned, latest);
}

#[tokio::test]
async fn a_wrong_guess_is_not_committed() {
    is_harmless(async |_, _| Ok(())).await;
}

#[tokio::test]
async fn a_wrong_guess_does_not_park() {
    is_harmless(async |tx, _| tx.retry()).await;
}

#[tokio::test]
async fn an_error_from_a_wrong_guess_does_not_reach_the_caller() {
    is_harmless(async |_, _| Err(std::fmt::Error)?).await;
}

#[tokio::test]
async fn a_panic_from_a_wrong_guess_does_not_reach_the_caller() {
    is_harmless(async |_, _| panic!("the setting is out of date")).await;
}

#[tokio::test]
async fn a_misuse_from_a_wrong_guess_does_not_reach_the_caller() {
    is_harmless(async |tx, twin| {
        drop(twin.read(tx));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_body_is_shown_nothing_newer_than_its_wrong_guess() {
    let shown = RefCell::new(Vec::new());
    is_harmless(async |tx, twin| twin.read(tx).await.map(|it| shown.borrow_mut().push(it))).await;
    assert!(shown.borrow().is_empty());
}
