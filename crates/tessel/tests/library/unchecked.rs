//! Nothing that an attempt has only assumed reaches its caller, however the attempt ends.

use std::future::pending;

use tessel::{Attempt, TBag, TCopied, Tessel, Tx};
use tokio::sync::Notify;

use crate::support::*;

/// A setting that is now false, and that `tessel` has cached as true.
async fn outdated(tessel: &Tessel, other: &Tessel) -> TCopied<bool> {
    let setting = tessel.copied(true).await.unwrap();
    assert!(tessel.atomically(async |tx| setting.read(tx).await).await.unwrap());
    other.atomically(async |tx| setting.write(tx, false).await).await.unwrap();
    setting
}

fn overfill(tx: &Tx, bag: &TBag<String>) -> Attempt<()> {
    (0..20).try_for_each(|_| bag.put(tx, "x".repeat(500_000)))
}

/// Puts `mistake` behind each kind of step that an attempt can get past without asking, and that must
/// retry. No call may show that its body got there.
async fn is_never_reached(tessel: &Tessel, mistake: impl AsyncFn(&Tx) -> Attempt<()>) {
    let (stock, number) = (tessel.counter(0).await.unwrap(), tessel.var(0).await.unwrap());
    let empty = tessel.queue::<u8>().await.unwrap();
    let full = tessel.bounded_queue::<u8>(1).await.unwrap();
    tessel.atomically(async |tx| full.push(tx, 0).await).await.unwrap();
    for step in ["deduct", "push", "take_later", "add_later"] {
        let branch = async |tx: &Tx| {
            match step {
                "deduct" => stock.deduct(tx, 1).await?,
                "push" => full.push(tx, 1).await?,
                "take_later" => drop(tx.take_later(&[&empty]).await?),
                _ => drop(number.add_later(tx, -1, 0..).await?),
            }
            mistake(tx).await
        };
        let result = in_time(tessel.atomically(async |tx| tx.optional(branch).await)).await;
        assert!(matches!(result, Ok(None)), "behind `{step}`: {result:?}");
    }
}

async fn is_not_misled(
    tessel: &Tessel,
    setting: &TCopied<bool>,
    mistake: impl AsyncFn(&Tx) -> Attempt<()>,
) {
    let body = async |tx: &Tx| if setting.read(tx).await? { mistake(tx).await } else { Ok(()) };
    in_time(tessel.atomically(body)).await.unwrap();
}

#[tokio::test]
async fn a_transaction_is_not_too_large_for_what_it_would_never_write() {
    let pair = Pair::start().await;
    let (setting, bag) = (outdated(&pair.here, &pair.there).await, pair.here.bag().await.unwrap());
    is_not_misled(&pair.here, &setting, async |tx| overfill(tx, &bag)).await;
    is_never_reached(&pair.here, async |tx| overfill(tx, &bag)).await;
}

#[tokio::test]
async fn a_panic_that_a_body_would_never_get_to_does_not_reach_the_caller() {
    let pair = Pair::start().await;
    let setting = outdated(&pair.here, &pair.there).await;
    is_never_reached(&pair.here, async |_| panic!("that step cannot succeed")).await;
    is_not_misled(&pair.here, &setting, async |_| panic!("the setting is out of date")).await;
}

#[tokio::test]
async fn a_call_does_not_need_a_host_that_its_body_would_never_use() {
    let Pair { here, there, folders: _folders } = Pair::start().await;
    let settings = [outdated(&here, &there).await, outdated(&here, &there).await];
    let lost = there.var(0).await.unwrap();
    there.close().await;
    tokio::join!(
        is_not_misled(&here, &settings[0], async |tx| lost.read(tx).await.map(drop)),
        is_not_misled(&here, &settings[1], async |tx| lost.write(tx, 1)),
        is_never_reached(&here, async |tx| lost.write(tx, 1)),
    );
}

#[tokio::test]
async fn an_old_copied_value_does_not_outlast_a_call_that_is_given_up() {
    let pair = Pair::start().await;
    let (setting, is_stuck) = (outdated(&pair.here, &pair.there).await, Notify::new());
    let body = async |tx: &Tx| {
        if setting.read(tx).await? {
            is_stuck.notify_one();
            pending().await
        }
        Ok(())
    };
    pair.here.atomically_until(is_stuck.notified(), body).await.unwrap_err();
    pair.here.atomically_until(is_stuck.notified(), body).await.unwrap();
}
