//! A handle that a call returns keeps its variable, though no host has given it to that connection.

use std::time::Duration;

use tessel::{Attempt, TQueue, TVar, Tessel, Tx};

use crate::deserializing::outlast_garbage;
use crate::support::*;

type Parcel = TVar<u8>;

/// One connection makes a variable on a host that the other never uses. The other gets a handle of its own by
/// `pass`, with an empty queue on its home, and the first handle is dropped.
async fn is_kept(pass: impl AsyncFnOnce(&Tessel, &TQueue<Parcel>, Parcel) -> Parcel) {
    let (node, _folder) = listening(Duration::from_millis(100)).await;
    let address = node.address().unwrap();
    let (far, user) = (node.on(node.new_host().await.unwrap()), Tessel::connect(&address).await);
    let user = user.unwrap();
    let kept = pass(&user, &user.queue().await.unwrap(), far.var(7).await.unwrap()).await;
    outlast_garbage(&far, &address).await;
    assert_eq!(get(&user, &kept).await, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deferred_take_of_the_bodys_own_put_keeps_its_variable() {
    is_kept(async |user, queue, parcel| {
        let rotate = async |tx: &Tx| {
            queue.push(tx, &parcel).await?;
            tx.take_later(&[queue]).await
        };
        user.atomically(rotate).await.unwrap().get().unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pop_of_the_bodys_own_put_keeps_its_variable() {
    is_kept(async |user, queue, parcel| {
        let rotate = async |tx: &Tx| {
            queue.push(tx, &parcel).await?;
            queue.pop(tx).await
        };
        user.atomically(rotate).await.unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_a_write_that_the_commit_does_not_store_keeps_its_variable() {
    is_kept(async |user, _, parcel| {
        let scratch = user.var(None::<Parcel>).await.unwrap();
        let read_back = async |tx: &Tx| -> Attempt<_> {
            scratch.write(tx, Some(parcel.clone()))?;
            let read = scratch.read(tx).await?;
            scratch.write(tx, None).map(|()| read)
        };
        user.atomically(read_back).await.unwrap().unwrap()
    })
    .await;
}
