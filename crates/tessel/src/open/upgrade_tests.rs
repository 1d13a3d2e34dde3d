//! A program's own node, on a folder in the last release's format.

use super::*;
use crate::feed::Loss;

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

#[tokio::test]
async fn a_consumer_is_lost_at_a_spread_from_before_finalising() {
    let dir = old_folder();
    let tessel = NodeOptions::new(dir.path()).listen("127.0.0.1:0").open().await.unwrap();
    let create = async |tx: &crate::Tx| tx.spread_map::<u8, u8>(&[HostId(1)]);
    let (map, other) =
        (tessel.atomically(create).await.unwrap(), tessel.atomically(create).await.unwrap());
    let feed = tessel.feed("it", [map.erase()]).await.unwrap();
    let switch = tessel.atomically(async |tx| {
        Ok(tx.core.write(map.id().var.head(), tx.core.read(other.id().var.head()).await?)?)
    });
    switch.await.unwrap();
    tessel.atomically(async |tx| other.insert(tx, 1, 1).await).await.unwrap();
    assert!(matches!(feed.next().await, Err(Error::FeedLost(Loss::Respread))));
}
