//! A read of a copied variable needs only one of its copies.

use std::time::Duration;

use tessel::{TCopied, Tessel, Tx};

use crate::support::*;

async fn read(tessel: &Tessel, price: &TCopied<u8>) -> u8 {
    in_time(tessel.atomically(async |tx| price.read(tx).await)).await.unwrap()
}

#[tokio::test]
async fn a_worker_reads_its_hosts_copy_while_the_makers_host_is_down() {
    let Pair { here, there, folders: _folders } = Pair::start().await;
    let price = there.copied(5).await.unwrap();
    there.close().await;
    assert_eq!(read(&here, &price).await, 5);
}

#[tokio::test]
async fn a_worker_whose_host_has_no_copy_turns_to_one_that_it_can_reach() {
    let Pair { here, there, folders: _folders } = Pair::start().await;
    let other = here.new_host().await.unwrap();
    let folder = tempfile::tempdir().unwrap();
    let third = tessel::NodeOptions::new(folder.path()).join(here.address().unwrap());
    let third = third.open().await.unwrap();
    // The lost copy is the first of one list, and the last of the other.
    let mut prices = Vec::new();
    for lost in [there.home(), third.home()] {
        let make = async |tx: &Tx| tx.copied(&[lost], 5);
        prices.push(here.on(other).atomically(make).await.unwrap());
        assert_eq!(read(&here, &prices[prices.len() - 1]).await, 5);
    }
    tokio::join!(there.close(), third.close());
    assert_eq!(tokio::join!(read(&here, &prices[0]), read(&here, &prices[1])), (5, 5));
}

/// A try to add a copy takes a second or more to fail, and a session makes one each second.
#[tokio::test]
async fn a_call_does_not_wait_for_its_host_to_get_a_copy() {
    let Pair { here, there, folders: _folders } = Pair::start().await;
    let price = there.copied(5).await.unwrap();
    let takings = here.on(here.new_host().await.unwrap()).var(0).await.unwrap();
    read(&here, &price).await;
    there.close().await;
    let sell = async |tx: &Tx| takings.write(tx, price.read(tx).await?);
    eventually(async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        here.atomically_within(Duration::from_millis(900), sell).await.is_ok()
    })
    .await;
}
