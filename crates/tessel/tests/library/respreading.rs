//! Collections that are spread anew while other connections use them.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::{join_all, maybe_done};
use serde::{Deserialize, Serialize};
use tessel::binding::{parts_of_spread, respread};
use tessel::{AnyHandle, HostId, TVar, Tessel, Tx};
use tokio::join;

use crate::support::{Cluster, eventually, in_time, parked};

const FIRST: &[HostId] = &[HostId(1), HostId(2)];

#[derive(Serialize, Deserialize)]
struct Bin {
    count: i64,
}

/// A mover that is starved of CPU loses its freeze, and is told to try again.
async fn spread(tessel: &Tessel, collection: &AnyHandle, hosts: &[HostId]) {
    while let Err(error) = respread(tessel, collection, hosts).await {
        assert!(error.to_string().contains("try again"), "{error}");
    }
    let parts = parts_of_spread(tessel, collection).await.unwrap();
    assert_eq!(Vec::from_iter(parts.iter().map(|it| it.variable().host)), hosts);
}

#[tokio::test]
async fn no_write_is_lost_and_no_attempt_sees_half_of_one() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (mover, tessel) = (cluster.worker(0).await, cluster.worker(1).await);
    let create = async |tx: &Tx| {
        let bins = tx.spread_record_map::<u64, Bin>(FIRST, &["count"])?;
        for task in 0..8 {
            bins.insert(tx, task, Bin { count: 0 }).await?;
        }
        let arrays = (tx.spread_counters(FIRST, 5000, 1 << 30)?, tx.spread_array(FIRST, 99, 0)?);
        Ok((bins, arrays, tx.spread_map::<(u64, i64), TVar<i64>>(FIRST)?))
    };
    let (bins, (left, done), latest) = tessel.atomically(create).await.unwrap();
    let (is_over, commits) = (Cell::new(false), Cell::new(0));
    let check = async |tx: &Tx, task: u64, count: i64| {
        assert_eq!(done.at(tx, task).await?.read(tx).await?, count);
        assert_eq!(left.at(tx, task).await?.get(tx).await?, (1 << 30) - count);
        assert_eq!(bins.wait_for(tx, task).await?.count, count);
        if count > 0 {
            assert_eq!(latest.get(tx, (task, count)).await?.unwrap().read(tx).await?, count);
        }
        Ok(())
    };
    let work = async |task: u64| {
        let mut count = 0;
        while !is_over.get() || count == 0 {
            let step = async |tx: &Tx| {
                left.at(tx, task).await?.deduct(tx, 1).await?;
                bins.add(tx, task, "count", 1).await?;
                done.at(tx, task).await?.write(tx, count + 1)?;
                latest.remove(tx, (task, count)).await?;
                latest.insert(tx, (task, count + 1), tx.var(count + 1)?).await?;
                if task < 4 { check(tx, task, count + 1).await } else { Ok(()) }
            };
            tessel.atomically(step).await.unwrap();
            count += 1;
            commits.update(|it| it + 1);
        }
        count
    };
    let moves = async {
        let hosts = mover.spread_hosts().await.unwrap();
        let all = [bins.clone().erase(), left.clone().erase(), done.clone().erase()];
        for hosts in [&hosts[..], &hosts[1..3]] {
            for collection in all.iter().chain([&latest.clone().erase()]) {
                commits.set(0);
                eventually(async || commits.get() > 20).await;
                spread(&mover, collection, hosts).await;
            }
        }
        is_over.set(true);
    };
    let (counts, ()) = in_time(async { join!(join_all((0..8).map(work)), Box::pin(moves)) }).await;
    // The connection still remembers the parts that this deletes.
    spread(&mover, &latest.clone().erase(), FIRST).await;
    for (task, count) in (0..).zip(counts) {
        tessel.snapshot(async |tx| check(tx, task, count).await).await.unwrap();
    }
    assert_eq!(tessel.atomically(async |tx| latest.len(tx).await).await.unwrap(), 8);
}

#[tokio::test]
async fn a_call_that_is_parked_on_an_old_part_is_woken_by_a_write_to_a_new_one() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (here, there) = (cluster.worker(0).await, cluster.worker(1).await);
    let map = here.atomically(async |tx| tx.spread_map::<u8, u8>(FIRST)).await.unwrap();
    let answer = async {
        parked(&there, 1).await;
        spread(&here, &map.clone().erase(), &here.hosts().await.unwrap()).await;
        here.atomically(async |tx| map.insert(tx, 1, 7).await).await.unwrap();
    };
    let waiting = there.atomically(async |tx| map.wait_for(tx, 1).await);
    assert_eq!(in_time(async { join!(waiting, answer) }).await.0.unwrap(), 7);
}

/// Each way to use an element is the first use of a connection that has never seen the array, and of one whose
/// knowledge is one spread old.
#[tokio::test]
async fn a_handle_on_an_element_works_after_every_spread() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (mover, tessel) = (cluster.worker(0).await, cluster.worker(1).await);
    let create = async |tx: &Tx| {
        let (counters, vars) =
            (tx.spread_counters(FIRST, 9, 50)?, tx.spread_array(FIRST, 9, 50_i64)?);
        let (counter, var) = (counters.at(tx, 3).await?, vars.at(tx, 0).await?);
        tx.register("kept", &tx.var((counter.clone(), var.clone()))?).await?;
        Ok((counters, vars, counter, var))
    };
    let (counters, vars, counter, var) = tessel.atomically(create).await.unwrap();
    let (hosts, mut expected) = (mover.hosts().await.unwrap(), 100);
    for way in 0..6 {
        for array in [counters.erase(), vars.erase()] {
            spread(&mover, &array, &hosts[way % 2..]).await;
        }
        let stranger = cluster.worker(2).await;
        let sum = async |tx: &Tx| Ok(counter.get(tx).await? + var.read(tx).await?);
        assert_eq!(stranger.snapshot(sum).await.unwrap(), expected);
        for connection in [&stranger, &tessel] {
            let number = mover.atomically(async |tx| var.read(tx).await).await.unwrap();
            let change = async |tx: &Tx| match way {
                0 => counter.add(tx, 1).map(|()| 1),
                1 => counter.take(tx, 1).await.map(|()| -1),
                2 => counter.deduct(tx, 1).await.map(|()| -1),
                3 => var.write(tx, number + 1).map(|()| 1),
                4 => var.add_later(tx, 1, ..).await.map(|_| 1),
                _ => {
                    counter.add(tx, 1)?;
                    assert_eq!(counters.at(tx, 3).await?.get(tx).await?, expected - number + 1);
                    Ok(1)
                }
            };
            expected += in_time(connection.atomically(change)).await.unwrap();
        }
        let at = async |tx: &Tx| Ok((counters.at(tx, 3).await?, sum(tx).await?));
        assert_eq!(mover.atomically(at).await.unwrap(), (counter.clone(), expected));
    }
    assert_eq!(var.host(), hosts[1]);
    let as_commands_do = async |tx: &Tx| tessel::binding::read(tx, var.id().key()).await;
    assert_eq!(mover.atomically(as_commands_do).await.unwrap().bytes(), [54]);
    let total = async |tx: &Tx| {
        let (mut scan, mut total) = (tx.scan(&counters), var.read(tx).await?);
        while let Some(page) = scan.next_page().await? {
            total += page
                .iter()
                .map(|&(index, count)| if index == 3 { count } else { count - 50 })
                .sum::<i64>();
        }
        Ok(total)
    };
    assert_eq!(mover.snapshot(total).await.unwrap(), expected);
}

#[tokio::test]
async fn entries_expire_while_they_are_moved_and_afterwards() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let fill = async |tx: &Tx| {
        let map = tx.spread_map::<u64, u64>(FIRST)?;
        for ms in (1..300).map(|it| it * 10).chain([3_600_000]) {
            map.insert(tx, ms, ms).await?;
            assert!(map.expire(tx, ms, Duration::from_millis(ms)).await?);
        }
        Ok(map)
    };
    let map = tessel.atomically(fill).await.unwrap();
    for hosts in [&tessel.hosts().await.unwrap(), FIRST] {
        spread(&tessel, &map.clone().erase(), hosts).await;
    }
    let last_expiry = tessel.atomically(async |tx| {
        for ms in (1..300).rev().map(|it| it * 10) {
            if map.get(tx, ms).await?.is_some() {
                return tx.retry();
            }
        }
        map.expires(tx, 3_600_000).await
    });
    assert!(in_time(last_expiry).await.unwrap().is_some());
}

/// The values of a feed's next `count` changes.
async fn values(feed: &tessel::feed::Feed, count: usize) -> Vec<i64> {
    let mut all = Vec::new();
    while all.len() < count {
        let changes = in_time(feed.next()).await.unwrap().into_iter().flat_map(|it| it.changes);
        all.extend(changes.map(|change| change.value.as_i64().unwrap()));
    }
    all
}

#[tokio::test]
async fn a_consumer_outlasts_spreads_whether_it_is_open_or_not() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (mover, tessel) = (cluster.worker(0).await, cluster.worker(1).await);
    let create = async |tx: &Tx| {
        let array = tx.spread_array(FIRST, 9, 0_i64)?;
        Ok((tx.spread_map::<i64, i64>(FIRST)?, array.at(tx, 5).await?, array))
    };
    let (map, element, array) = tessel.atomically(create).await.unwrap();
    let open = async |name| tessel.feed(name, [map.erase(), element.erase()]).await.unwrap();
    let (prompt, _) = (open("prompt").await, open("late").await);
    let hosts = mover.hosts().await.unwrap();
    for round in 1..=3 {
        let change =
            async |tx: &Tx| element.write(tx, round).and(map.insert(tx, round, round).await);
        tessel.atomically(change).await.unwrap();
        for collection in [map.erase(), array.erase()] {
            spread(&mover, &collection, &hosts[round as usize % 2..]).await;
        }
        assert_eq!(values(&prompt, 2).await, [round; 2]);
    }
    assert_eq!(values(&open("late").await, 6).await, [1, 1, 2, 2, 3, 3]);
}

/// The receipts make the backlog many pages long. The consumer saves and rests just after each switch, so
/// that its saved position moves while it reads again from the old one.
#[tokio::test]
async fn a_consumer_that_lags_through_spreads_gets_the_true_counts() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let create = async |tx: &Tx| {
        let here = tx.on(FIRST[0]);
        Ok((tx.spread_map::<i64, i64>(FIRST)?, here.counter(0)?, here.var(String::new())?))
    };
    let (prices, sold, receipt) = tessel.atomically(create).await.unwrap();
    let feed = tessel.feed("reports", [prices.erase(), sold.erase()]).await.unwrap();
    let hosts = tessel.hosts().await.unwrap();
    for sale in 1..=90_usize {
        let text = sale.to_string().repeat(50_000);
        tessel.atomically(async |tx| sold.add(tx, 1).and(receipt.write(tx, &text))).await.unwrap();
        if sale % 30 == 0 {
            spread(&tessel, &prices.erase(), &hosts[sale / 30 % 2..]).await;
        }
    }
    let (mut counts, mut unsaved, mut empty_polls) = (Vec::new(), None, 0);
    while counts.len() < 90 {
        let transactions = in_time(feed.poll()).await.unwrap();
        let changes = transactions.iter().flat_map(|it| &it.changes);
        counts.extend(changes.map(|change| change.value.as_i64().unwrap()));
        unsaved = transactions.last().map(|it| it.position).or(unsaved);
        empty_polls = if transactions.is_empty() { empty_polls + 1 } else { 0 };
        // The first such poll passes the switch, and the second begins to read again.
        if empty_polls >= 2
            && let Some(position) = unsaved.take()
        {
            feed.save(position).await.unwrap();
            tokio::time::sleep(Duration::from_millis(600)).await;
        }
    }
    assert_eq!(counts, Vec::from_iter(1..=90));
}

#[tokio::test]
async fn a_feed_of_everything_ends_the_new_parts_of_a_chosen_collection_at_its_switch() {
    use tessel::feed::{Op, Options};

    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let create = async |tx: &Tx| {
        let map = tx.spread_map::<i64, i64>(FIRST)?;
        map.insert(tx, 1, 1).await?;
        Ok((tx.spread_array(FIRST, 9, 0_i64)?, map))
    };
    let (array, map) = tessel.atomically(create).await.unwrap();
    let of = vec![map.erase(), array.erase()];
    let options = Options { of: of.clone(), everything: true, ..Options::default() };
    let (feed, mut parts) = (tessel.feed_with(options).await.unwrap(), Vec::new());
    for collection in &of {
        spread(&tessel, collection, &tessel.hosts().await.unwrap()).await;
        parts.extend(parts_of_spread(&tessel, collection).await.unwrap());
    }
    tessel.atomically(async |tx| map.insert(tx, 2, 2).await).await.unwrap();
    let mut changes = Vec::<tessel::feed::Change>::new();
    while !changes.iter().any(|it| it.variable == map.id()) {
        changes.extend(in_time(feed.next()).await.unwrap().into_iter().flat_map(|it| it.changes));
    }
    for part in parts {
        let own =
            Vec::from_iter(changes.iter().filter(|it| it.variable.variable() == part.variable()));
        let (first, last) = (own[0], own[own.len() - 1]);
        assert_eq!((first.op, last.op, last.variable), (Op::Create, Op::Reclaim, first.variable));
    }
}

#[tokio::test]
async fn a_call_that_finds_several_parts_missing_at_once_runs_again() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (mover, tessel) = (cluster.worker(0).await, cluster.worker(1).await);
    let map = tessel.atomically(async |tx| tx.spread_map::<u8, u8>(FIRST)).await.unwrap();
    tessel.atomically(async |tx| map.insert(tx, 1, 1).await).await.unwrap();
    for _ in 0..20 {
        spread(&mover, &map.erase(), &mover.hosts().await.unwrap()).await;
        assert_eq!(tessel.atomically(async |tx| map.len(tx).await).await.unwrap(), 1);
    }
}

/// Each call is dropped before a second answer can come, and finding the parts takes many rounds.
#[tokio::test]
async fn a_feed_of_many_variables_gets_on_though_each_call_is_dropped() {
    let cluster = Cluster::start();
    let tessel = cluster.worker(0).await;
    let create = async |tx: &Tx| (0..2000).map(|_| tx.var(0_i64)).collect();
    let vars: Vec<_> = tessel.atomically(create).await.unwrap();
    let feed = tessel.feed("it", vars.iter().map(|it| it.erase())).await.unwrap();
    tessel.atomically(async |tx| vars[0].write(tx, 7)).await.unwrap();
    let hurried = async {
        loop {
            if let Ok(next) = tokio::time::timeout(Duration::from_millis(5), feed.next()).await {
                return next.unwrap();
            }
        }
    };
    assert_eq!(in_time(hurried).await[0].changes[0].value.as_i64(), Some(7));
}

/// The opening is stopped after each number of its steps in turn, while the map is spread.
#[tokio::test]
async fn a_feed_that_is_opened_across_a_spread_follows_the_new_parts() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (mover, tessel) = (cluster.worker(0).await, cluster.worker(1).await);
    for steps in 1..5 {
        let map = tessel.atomically(async |tx| tx.spread_map::<i64, i64>(FIRST)).await.unwrap();
        let mut opening = std::pin::pin!(maybe_done(tessel.feed("it", [map.erase()])));
        for _ in 0..steps {
            futures_util::FutureExt::now_or_never(&mut opening);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        spread(&mover, &map.erase(), &[HostId(2), HostId(3)]).await;
        opening.as_mut().await;
        tessel.atomically(async |tx| map.insert(tx, 1, steps).await).await.unwrap();
        assert_eq!(values(&opening.take_output().unwrap().unwrap(), 1).await, [steps]);
        tessel.drop_feed("it").await.unwrap();
    }
}

#[tokio::test]
#[should_panic(expected = "the spread reran the body")]
async fn known_issue_a_spread_does_not_rerun_a_parked_call() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (here, there) = (cluster.worker(0).await, cluster.worker(1).await);
    let map = here.atomically(async |tx| tx.spread_map::<u8, u8>(FIRST)).await.unwrap();
    let in_vain = Cell::new(0);
    let waiting = there.atomically(async |tx| {
        let found = map.get(tx, 1).await?;
        in_vain.update(|it| it + u32::from(found.is_none()));
        tx.check(found.is_some())
    });
    let answer = async {
        parked(&there, 1).await;
        let before = in_vain.get();
        for hosts in [&here.hosts().await.unwrap(), FIRST].repeat(3) {
            spread(&here, &map.erase(), hosts).await;
            parked(&there, 1).await;
        }
        assert_eq!(in_vain.get(), before, "the spread reran the body");
        here.atomically(async |tx| map.insert(tx, 1, 7).await).await.unwrap();
    };
    in_time(async { join!(waiting, answer) }).await.0.unwrap();
}
