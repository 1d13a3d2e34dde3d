//! A program's own node, on a folder in the last release's format.

use tessel_wire::{Freeze, Value};

use super::*;
use crate::feed::{Loss, Transaction};

fn old_folder() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let mut folder = Folder::open(dir.path()).unwrap();
    let (token, formats) = (folder.token().unwrap(), Format::OLDEST.into());
    let blank = ClusterMap { cluster: ClusterId(7), formats, ..ClusterMap::default() };
    let map =
        placement::found_as(blank, vec![Member { token, permanent: true, ..Member::default() }]);
    let hosts = Vec::from_iter(map.hosts.keys().copied());
    folder.enrol(Identity { node: NodeId(1), token }, &map, &hosts).unwrap();
    dir
}

#[tokio::test]
async fn a_node_with_no_port_finalises_its_own_upgrade() {
    let dir = old_folder();
    let tessel = Tessel::open(dir.path()).await.unwrap();
    assert_eq!(tessel.amend_map(|_| Ok(())).await.unwrap().formats.in_use, Format::NEWEST);
}

/// What a consumer reads after a switch, if the freeze before it had this `forward`.
async fn read_after_a_switch(
    forward: Option<Value>,
    format_by_then: Format,
) -> Result<Vec<Transaction>> {
    let dir = old_folder();
    let tessel = NodeOptions::new(dir.path()).listen("127.0.0.1:0").open().await.unwrap();
    let create = async |tx: &crate::Tx| tx.spread_map::<u8, u8>(&[HostId(1)]);
    let (map, other) =
        (tessel.atomically(create).await.unwrap(), tessel.atomically(create).await.unwrap());
    let feed = tessel.feed("it", [map.erase()]).await.unwrap();
    let parts = crate::binding::parts_of_spread(&tessel, &map.erase()).await.unwrap();
    let (key, frozen) = (Freeze::key(HostId(1)), vec![parts[0].var]);
    let freeze = Freeze { frozen, forward, ..Freeze::default() }.to_value();
    tessel.atomically(async |tx| Ok(tx.core.write(key, freeze.clone())?)).await.unwrap();
    let switch = tessel.atomically(async |tx| {
        tx.core.write(key, Freeze::default().to_value())?;
        Ok(tx.core.write(map.id().var.head(), tx.core.read(other.id().var.head()).await?)?)
    });
    switch.await.unwrap();
    tessel.atomically(async |tx| other.insert(tx, 1, 1).await).await.unwrap();
    for in_use in [Format::OLDEST, format_by_then] {
        let raise = tessel.amend_map(|map| {
            (map.formats.required, map.formats.in_use) = (format_by_then, in_use);
            Ok(())
        });
        let epoch = raise.await.unwrap().epoch;
        while tessel.status().await.unwrap().saved_epoch < epoch {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    feed.next().await
}

#[tokio::test]
async fn a_consumer_is_lost_at_a_spread_of_the_last_release_whenever_it_gets_there() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let read = read_after_a_switch(None, format).await;
        assert!(matches!(read, Err(Error::FeedLost(Loss::Respread))), "in {format}: {read:?}");
    }
}

#[tokio::test]
async fn a_consumer_outlasts_a_spread_though_its_node_has_not_heard_of_the_finalising() {
    let read = read_after_a_switch(Some(Value::default()), Format::OLDEST).await.unwrap();
    assert_eq!(read[0].changes[0].key_as::<u8>().unwrap(), 1);
}
