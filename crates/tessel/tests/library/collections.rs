//! Bounded bags, the kinds that spread over hosts, and choosing among many branches.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tessel::{Cursor, Error, HostId, TSpreadMap, Tx};
use tokio::join;

use crate::support::*;

#[tokio::test]
async fn a_bounded_bag_never_holds_more_than_its_capacity() {
    on_one_host_and_two(async |here, there| {
        let (bag, puts) =
            (there.bounded_bag::<u32>(3).await.unwrap(), here.counter(0).await.unwrap());
        let put = async |item: u32| {
            here.atomically(async |tx| bag.put(tx, item).await.and(puts.add(tx, 1))).await.unwrap()
        };
        let take_all = async {
            let mut taken = BTreeSet::new();
            while taken.len() < 40 {
                let take = async |tx: &Tx| Ok((bag.len(tx).await?, bag.take(tx).await?));
                let (len, item) = there.atomically(take).await.unwrap();
                assert!(len <= 3 && taken.insert(item));
            }
        };
        join!(join_all((0..40).map(put)), take_all);
    })
    .await;
}

#[tokio::test]
async fn any_of_many_branches_wakes_a_call_and_only_that_branch_applies() {
    let (tessel, _folder) = alone().await;
    let bags = join_all((0..100).map(async |_| tessel.bag::<u32>().await.unwrap())).await;
    let tried = tessel.counter(0).await.unwrap();
    let (worker, bags2, tried2) = (tessel.clone(), bags.clone(), tried.clone());
    let taking = tokio::spawn(async move {
        let take = async |tx: &Tx, at: usize| tried2.add(tx, 1).and(bags2[at].take(tx).await);
        worker.atomically(async |tx| tx.first_of(0..100, take).await).await
    });
    parked(&tessel, 1).await;
    tessel.atomically(async |tx| bags[99].put(tx, 7)).await.unwrap();
    assert_eq!(in_time(taking).await.unwrap().unwrap(), 7);

    let unlike = async |tx: &Tx| {
        tessel::or_else!(
            tx,
            async |tx| tried.take(tx, 2).await.map(|()| -1),
            async |tx| bags[0].take(tx).await.map(i64::from),
            async |tx| tried.get(tx).await,
            async |_| Ok(-2),
        )
        .await
    };
    assert_eq!(tessel.atomically(unlike).await.unwrap(), 1);
}

#[tokio::test]
async fn a_spread_map_is_one_map_to_every_connection() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (here, there) = (cluster.worker(0).await, cluster.worker(1).await);
    let map = here.spread_map::<u32, u32>().await.unwrap();
    here.register("map", &map).await.unwrap();
    let found: TSpreadMap<u32, u32> = there.lookup("map").await.unwrap();
    let insert =
        async |key: u32| here.atomically(async |tx| map.insert(tx, key, key * 2).await).await;
    let (awaited, _) = join!(
        there.atomically(async |tx| found.wait_for(tx, 299).await),
        join_all((0..300).map(insert))
    );
    assert_eq!(awaited.unwrap(), 598);
    assert_eq!(there.atomically(async |tx| found.remove(tx, 0).await).await.unwrap(), Some(0));

    let (mut paged, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page;
        (page, next) = there.atomically(async |tx| found.page(tx, cursor).await).await.unwrap();
        assert!((15..55).contains(&page.len()), "each host has about a ninth");
        paged.extend(page);
    }
    let all = async |tx: &Tx| Ok((found.len(tx).await?, found.entries(tx).await?));
    assert_eq!(there.atomically(all).await.unwrap(), (299, paged.clone()));
    paged.sort_unstable();
    assert_eq!(paged, Vec::from_iter((1..300).map(|key| (key, key * 2))));
}

#[tokio::test]
async fn a_spread_array_deals_its_elements_to_the_hosts() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let hosts = tessel.hosts().await.unwrap();
    let array = tessel.atomically(async |tx| tx.spread_array(&hosts, 7, 0_u64)).await.unwrap();
    let fill = async |tx: &Tx| {
        let mut elements = Vec::new();
        for index in 0..7 {
            elements.push_mut(array.at(tx, index).await?).write(tx, index)?;
        }
        Ok(elements)
    };
    let elements = tessel.atomically(fill).await.unwrap();
    let values = tessel.atomically(async |tx| tx.read_many(&elements).await).await.unwrap();
    assert_eq!(values, Vec::from_iter(0..7));
    let hosts: Vec<_> = elements.iter().map(|element| element.host()).collect();
    assert_eq!(hosts, [1, 2, 3, 1, 2, 3, 1].map(HostId));
    let beyond = tessel.atomically(async |tx| array.at(tx, 7).await).await;
    assert!(matches!(beyond, Err(Error::OutOfRange { index: 7, len: 7 })));

    // A call that has read nothing cannot park, which shows that the directory is not read again.
    let parks = tessel.atomically(async |tx| array.at(tx, 1).await.and(tx.retry::<()>())).await;
    assert!(matches!(parks, Err(Error::EmptyRetry)));
}
