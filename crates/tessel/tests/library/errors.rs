//! Misuse gets a clear error, and applies nothing.

use std::time::Duration;

use tessel::{Error, Failure, HostId, Kind, TBag, TCounter, TVar, Tessel};
use tessel_launch::Claim;

use crate::support::*;

macro_rules! assert_fails {
    ($call:expr, $pattern:pat) => {
        let error = in_time($call).await.map(drop).unwrap_err();
        assert!(matches!(error, $pattern), "{error:?}");
    };
}

#[tokio::test]
async fn a_retry_that_read_nothing_and_a_nested_transaction_are_refused() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    assert_fails!(
        tessel.atomically(async |tx| var.write(tx, 1).and(tx.check(false))),
        Error::EmptyRetry
    );
    let inner = async || tessel.atomically(async |tx| var.write(tx, 2)).await;
    assert_fails!(tessel.atomically(async |_| Ok(inner().await?)), Error::Nested);
    assert_eq!(get(&tessel, &var).await, 0);
}

#[tokio::test]
async fn a_handle_of_another_cluster_can_be_neither_used_nor_stored() {
    let ((ours, _a), (theirs, _b)) = (alone().await, alone().await);
    let foreign = theirs.var(0).await.unwrap();
    assert_fails!(ours.atomically(async |tx| foreign.read(tx).await), Error::WrongCluster { .. });
    assert_fails!(ours.var(vec![foreign.clone()]), Error::WrongCluster { .. });
    assert_fails!(ours.register("it", &foreign), Error::WrongCluster { .. });
}

#[tokio::test]
async fn a_handle_of_the_wrong_kind_or_type_says_so() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(5).await.unwrap();
    tessel.register("five", &var).await.unwrap();
    assert_fails!(tessel.lookup::<TBag<u8>>("five"), Error::WrongKind { expected: Kind::Bag, .. });

    let text: TVar<String> = tessel.lookup("five").await.unwrap();
    assert_fails!(tessel.atomically(async |tx| text.read(tx).await), Error::WrongType { .. });
    let caught = tessel.atomically(async |tx| tx.catch(async |tx| text.read(tx).await).await);
    assert!(matches!(caught.await, Ok(Err(Error::WrongType { .. }))));

    let forged = var.id().to_string().replace("var", "counter").parse().unwrap();
    let forged: TCounter = tessel.handle(forged).unwrap().cast().unwrap();
    assert_fails!(tessel.atomically(async |tx| forged.get(tx).await), Error::Mislabelled(_));
    assert_fails!(tessel.atomically(async |tx| forged.add(tx, 1)), Error::Mislabelled(_));
    assert_eq!(get(&tessel, &var).await, 5);
}

#[tokio::test]
async fn a_variable_from_an_attempt_that_failed_does_not_exist() {
    let (tessel, _folder) = alone().await;
    let leaked = std::sync::OnceLock::new();
    let fail = tessel.atomically::<()>(async |tx| {
        _ = leaked.set(tx.var(0)?);
        Err(std::fmt::Error)?
    });
    assert_eq!(fail.await.unwrap_err().downcast().ok(), Some(std::fmt::Error));
    let leaked = leaked.get().unwrap();
    assert_fails!(tessel.atomically(async |tx| leaked.read(tx).await), Error::Missing(_));
    assert_fails!(tessel.atomically(async |tx| leaked.write(tx, 1)), Error::Missing(_));
    assert_fails!(tessel.on(HostId(99)).var(0), Error::Unreachable(_) | Error::Invalid(_));
}

#[tokio::test]
async fn sizes_indexes_and_amounts_have_limits() {
    let (tessel, _folder) = alone().await;
    assert_fails!(tessel.var("x".repeat(1 << 20)), Error::TooLarge { .. });
    assert_fails!(tessel.counters(u64::MAX, 0), Error::TooLarge { .. });
    assert_fails!(tessel.bounded_queue::<u8>(0), Error::Invalid(_));
    let (bag, page) = (tessel.bag::<String>().await.unwrap(), "x".repeat(1_000_000));
    let flood = tessel.atomically(async |tx| (0..9).try_for_each(|_| bag.put(tx, &page)));
    assert_fails!(flood, Error::TooLarge { .. });

    let bins = tessel.counters(3, i64::MAX - 1).await.unwrap();
    let past_the_end = tessel.atomically(async |tx| bins.at(3)?.add(tx, 1));
    assert_fails!(past_the_end, Error::OutOfRange { index: 3, len: 3 });
    let bin = bins.at(2).unwrap();
    assert_fails!(tessel.atomically(async |tx| bin.add(tx, 2)), Error::Overflow(_));
    assert_fails!(tessel.atomically(async |tx| bin.add(tx, -1)), Error::Negative(-1));
    assert_fails!(tessel.atomically(async |tx| bin.take(tx, -1).await), Error::Negative(-1));
    assert_fails!(tessel.counter(-1), Error::Negative(-1));
    let left = tessel.atomically(async |tx| Ok((bin.get(tx).await?, bag.len(tx).await?)));
    assert_eq!(left.await.unwrap(), (i64::MAX - 1, 0));
}

#[tokio::test]
async fn a_parked_transaction_can_time_out_be_cancelled_or_be_dropped() {
    let (tessel, _folder) = alone().await;
    let empty = tessel.counter(0).await.unwrap();
    let take = async |tx: &tessel::Tx| empty.take(tx, 1).await;
    let timed = tessel.atomically_within(Duration::from_millis(50), take);
    assert_fails!(timed, Failure::NotApplied(Error::Timeout));
    parked(&tessel, 0).await;
    assert_fails!(
        tessel.atomically_until(parked(&tessel, 1), take),
        Failure::NotApplied(Error::Cancelled)
    );
    parked(&tessel, 0).await;
    tokio::select! {
        _ = tessel.atomically(take) => panic!("there is nothing to take"),
        () = parked(&tessel, 1) => parked(&tessel, 0).await,
    }
}

#[tokio::test]
async fn connecting_to_no_node_says_what_was_tried() {
    assert_fails!(Tessel::connect(" "), Error::NoAddress);
    let unused = Claim::any(1).unwrap();
    let error = in_time(Tessel::connect(unused[0].address())).await.unwrap_err().to_string();
    assert!(error.contains(&unused[0].address()) && error.contains("nothing listens"), "{error}");
}
