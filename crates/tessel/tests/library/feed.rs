//! The feed of changes.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tessel::feed::{Change, Feed, Loss, Op, Options, Transaction};
use tessel::{Bytes, Dynamic, Error, JobState, Tessel, Tx};

use crate::support::*;

/// Everything up to now.
async fn drain(tessel: &Tessel, feed: &Feed) -> Vec<Transaction> {
    let (end, mut all) = (tessel.snapshot(async |s| s.position().await).await.unwrap(), Vec::new());
    while feed.position() < end {
        all.extend(in_time(feed.poll()).await.unwrap());
    }
    all
}

fn told(transactions: &[Transaction]) -> Vec<String> {
    let tell = |Change { variable, op, key, field, value, .. }: &Change| {
        let key = if matches!(op, Op::Put | Op::Take) { &Dynamic::Nil } else { key };
        format!("{} {} {key}{} {value}", variable.kind(), op.word(), field.as_deref().unwrap_or(""))
    };
    transactions.iter().map(|it| Vec::from_iter(it.changes.iter().map(tell)).join("; ")).collect()
}

#[tokio::test]
async fn each_kind_of_change_is_told_in_the_programs_terms() {
    let (tessel, _folder) = alone().await;
    let (queue, slot) = (tessel.queue::<u8>().await.unwrap(), tessel.mvar(Some(1)).await.unwrap());
    let (setting, cells) = (tessel.copied(1).await.unwrap(), tessel.array(9, 0_i64).await.unwrap());
    let records = tessel.record_map::<u8, BTreeMap<String, i64>>(&["a", "b"]).await.unwrap();
    let record =
        |a, b, c| BTreeMap::from([("a", a), ("b", b), ("c", c)].map(|(k, v)| (k.to_owned(), v)));
    let of = [
        queue.erase(),
        slot.erase(),
        setting.erase(),
        cells.at(4).unwrap().erase(),
        records.erase(),
    ];
    let feed = tessel.feed("all", of).await.unwrap();
    macro_rules! run {
        ($tx:ident: $($body:expr;)+) => { $(tessel.atomically(async |$tx| $body).await.unwrap();)+ };
    }
    run! { tx:
        queue.put_later(tx, 7, Duration::from_millis(1));
        queue.pop(tx).await;
        slot.take(tx).await;
        setting.write(tx, 2).await;
        cells.at(3)?.write(tx, 1);
        cells.at(4)?.write(tx, 1);
        records.insert(tx, 1, record(1, 2, 3)).await;
        records.insert(tx, 1, record(1, 5, 4)).await;
        records.add(tx, 1, "a", 2).await;
        records.take(tx, 1, "b", 5).await;
        records.remove(tx, 1).await;
    }
    let expected = [
        "queue put nil 7",
        "queue take nil 7",
        "mvar remove nil nil",
        "copied set nil 2",
        "var set nil 1",
        r#"record-map set 1 {"a": 1, "b": 2, "c": 3}"#,
        r#"record-map set 1 {"a": 1, "b": 5, "c": 4}"#,
        "record-map set 1a 3",
        "record-map set 1b 0",
        "record-map remove 1 nil",
    ];
    assert_eq!(told(&drain(&tessel, &feed).await), expected);
}

#[tokio::test]
async fn a_feed_of_everything_has_creations_and_names_but_no_saved_position() {
    let (tessel, _folder) = alone().await;
    let feed = tessel.feed("all", []).await.unwrap();
    let _other = tessel.feed("other", []).await.unwrap();
    let bins = tessel.counters(3, 5).await.unwrap();
    tessel.register("bins", &bins).await.unwrap();
    tessel.atomically(async |tx| bins.at(2)?.add(tx, 1)).await.unwrap();
    let all = drain(&tessel, &feed).await;
    let changes = Vec::from_iter(all.iter().flat_map(|it| &it.changes));
    let [create, name, add] = changes[..] else { panic!("{changes:?}") };
    assert_eq!(
        (create.variable, create.op, create.value_as().unwrap()),
        (bins.id(), Op::Create, 5)
    );
    assert_eq!((name.key.as_str(), name.value_as().unwrap()), (Some("bins"), bins.erase()));
    assert_eq!((add.variable, add.key_as().unwrap(), add.value_as().unwrap()), (bins.id(), 2, 6));
    feed.save(feed.position()).await.unwrap();
    assert_eq!(drain(&tessel, &feed).await, []);
}

#[tokio::test]
async fn calls_that_commit_together_come_one_by_one_and_can_be_resumed_between() {
    on_one_host_and_two(async |here, there| {
        let (hot, count) = (here.var(0_i64).await.unwrap(), there.counter(0).await.unwrap());
        let open = async || here.feed("hot", [hot.erase(), count.erase()]).await.unwrap();
        let feed = open().await;
        let step = async |tx: &Tx| hot.modify(tx, |n| n + 1).await.and(count.add(tx, 1));
        join_all((0..300).map(|_| async { here.atomically(step).await.unwrap() })).await;
        let all = drain(&here, &feed).await;
        let values =
            |it: &Transaction| Vec::from_iter(it.changes.iter().map(|it| it.value.clone()));
        assert!(all.iter().map(values).eq((1..=300).map(|n| vec![Dynamic::from(n); 2])));
        for nth in [100, 101, 250] {
            open().await.save(all[nth].position).await.unwrap();
            assert_eq!(drain(&here, &open().await).await, all[nth + 1..]);
        }
    })
    .await;
}

#[tokio::test]
async fn a_transaction_of_many_pages_comes_whole() {
    let (tessel, _folder) = alone().await;
    let bins = tessel.counters(60_000, 0).await.unwrap();
    let feed = tessel.feed("wide", [bins.erase()]).await.unwrap();
    for _ in 0..2 {
        let add = async |tx: &Tx| (0..60_000).try_for_each(|at| bins.at(at)?.add(tx, 1));
        tessel.atomically(add).await.unwrap();
    }
    assert!(drain(&tessel, &feed).await.iter().map(|it| it.changes.len()).eq([60_000; 2]));
}

#[tokio::test]
async fn a_consumer_that_falls_behind_is_told_so_and_one_that_is_only_quiet_goes_on() {
    let (tessel, _folder) = alone().await;
    let (busy, quiet) = (tessel.var(Bytes::new()).await.unwrap(), tessel.var(0).await.unwrap());
    let open = async |name: &str| {
        let (name, of, keep_bytes) = (Some(name.into()), vec![quiet.erase()], Some(1 << 20));
        tessel.feed_with(Options { name, of, keep_bytes, everything: false }).await.unwrap()
    };
    let (stopped, running) = (open("stopped").await, open("running").await);
    let start = running.position();
    for round in 0..4 {
        set(&tessel, &busy, Bytes::from(vec![round; 200_000])).await;
        assert_eq!(drain(&tessel, &running).await, []);
        let passed = Some(running.position());
        eventually(async || {
            running.poll().await.unwrap();
            tessel.feeds().await.unwrap()[0].position >= passed
        })
        .await;
    }
    let error = in_time(stopped.next()).await.unwrap_err();
    assert!(error.to_string().contains("fell further behind"), "{error}");
    assert!(matches!(open("stopped").await.next().await, Err(Error::FeedLost(Loss::Lapsed(_)))));
    assert!(tessel.feeds().await.unwrap().iter().map(|it| it.loss.is_some()).eq([false, true]));

    // Another database would still have the first position, since no change has come.
    let running = open("running").await;
    running.seek(start).await.unwrap();
    tessel.drop_feed("stopped").await.unwrap();
    let anew = open("stopped").await;
    set(&tessel, &quiet, 1).await;
    for feed in [running, anew] {
        assert_eq!(told(&drain(&tessel, &feed).await), ["var set nil 1"]);
    }
}

#[tokio::test]
async fn an_ordered_map_shows_its_entries_and_not_its_trees() {
    let (tessel, _folder) = alone().await;
    let map = tessel.ordered_map::<u8, u8>(&tessel::Schema::new()).await.unwrap();
    let feed = tessel.feed("it", [map.clone().erase()]).await.unwrap();
    tessel.atomically(async |tx| map.insert(tx, 1, 2).await).await.unwrap();
    tessel.atomically(async |tx| map.remove(tx, 1).await).await.unwrap();
    assert_eq!(
        told(&drain(&tessel, &feed).await),
        ["ordered-map set 1 2", "ordered-map remove 1 nil"]
    );
}

#[tokio::test]
async fn each_transaction_leaves_a_mirror_of_a_work_queue_with_the_jobs_that_pages_give() {
    let ((tessel, _folder), hour) = (alone().await, Duration::from_secs(3600));
    let queue = tessel.work_queue::<u8>(1).await.unwrap();
    let (letters, mut mirror) = (queue.dead_letters::<u8>(), BTreeMap::new());
    let feed = tessel.feed("it", [queue.clone().erase()]).await.unwrap();
    let page =
        async |tx: &Tx, state| queue.page(tx, state, Default::default(), 9).await.map(|it| it.0);
    let first_delayed =
        async |tx: &Tx| page(tx, JobState::Delayed).await.map(|it| it[0].id.clone());
    for step in 0..11 {
        let body = async |tx: &Tx| match step {
            0 => queue.put(tx, step),
            1 | 2 => queue.put_later(tx, step, hour).map(drop),
            3 => letters.put_later(tx, step, 2 * hour).map(drop),
            4 => queue.claim(tx, hour).await?.lease.fail(tx, "no", hour).await,
            5 => letters.push(tx, step).await,
            6 => queue.submit(tx, step, &Default::default()).await.map(drop),
            7 => queue.cancel(tx, &first_delayed(tx).await?).await.map(drop),
            8 => queue.reschedule(tx, &first_delayed(tx).await?, Duration::ZERO).await.map(drop),
            _ => letters.pop(tx).await.map(drop),
        };
        tessel.atomically(body).await.unwrap();
        let [transaction] = &drain(&tessel, &feed).await[..] else {
            panic!("step {step} is not one")
        };
        for Change { op, key, value, .. } in &transaction.changes {
            let id = key.as_str().expect("an id is text").to_owned();
            match op {
                Op::Put => mirror.insert(id, "ready".to_owned()),
                Op::Set => mirror.insert(id, value["state"].as_str().unwrap().to_owned()),
                _ => mirror.remove(&id),
            };
        }
        let mut listed = BTreeMap::new();
        for state in JobState::LISTED {
            let jobs = tessel.atomically(async |tx| page(tx, state).await).await.unwrap();
            listed.extend(jobs.into_iter().map(|job| (job.id, state.word().to_owned())));
        }
        assert_eq!(mirror, listed, "after step {step}");
    }
}

#[tokio::test]
async fn a_dead_job_leaves_in_the_transaction_that_pops_its_letter() {
    let ((tessel, _folder), hour) = (alone().await, Duration::from_secs(3600));
    let (queue, popped) =
        (tessel.work_queue::<i64>(1).await.unwrap(), tessel.counter(0).await.unwrap());
    let kill = async |tx: &Tx| {
        queue.put(tx, 1)?;
        queue.claim(tx, hour).await?.lease.fail(tx, "no", hour).await
    };
    tessel.atomically(kill).await.unwrap();
    let feed = tessel.feed("it", [queue.clone().erase(), popped.clone().erase()]).await.unwrap();
    tessel
        .atomically(async |tx| popped.add(tx, queue.dead_letters().pop(tx).await?))
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(drain(&tessel, &feed).await.iter().map(|it| it.changes.len())), [2]);
}

#[tokio::test]
async fn a_job_is_an_entry_from_its_claim_to_its_end() {
    let (tessel, _folder) = alone().await;
    let queue = tessel.work_queue::<u8>(2).await.unwrap();
    let feed = tessel.feed("it", [queue.clone().erase()]).await.unwrap();
    tessel.atomically(async |tx| queue.put(tx, 7)).await.unwrap();
    let claim = tessel.atomically(async |tx| queue.claim(tx, Duration::from_secs(3600)).await);
    let claim = claim.await.unwrap();
    tessel.atomically(async |tx| claim.lease.finish(tx).await).await.unwrap();
    let all = Vec::from_iter(drain(&tessel, &feed).await.into_iter().flat_map(|it| it.changes));
    assert_eq!(
        Vec::from_iter(all.iter().map(|it| it.op)),
        [Op::Put, Op::Take, Op::Set, Op::Remove]
    );
    assert!(all.iter().all(|it| it.key == all[0].key));
    assert_eq!(all[2].value.to_string(), r#"{"job": 7, "state": "leased", "tries": 1}"#);
}

#[tokio::test]
async fn a_count_that_changes_as_its_record_is_renewed_is_told_as_a_field() {
    let (tessel, _folder) = alone().await;
    let records = tessel.record_map::<u8, BTreeMap<String, i64>>(&["a", "b"]).await.unwrap();
    let record = BTreeMap::from([("a".to_owned(), 1), ("b".to_owned(), 2)]);
    tessel.atomically(async |tx| records.insert(tx, 1, &record).await).await.unwrap();
    let feed = tessel.feed("it", [records.clone().erase()]).await.unwrap();
    let renew = async |tx: &Tx| {
        records.add(tx, 1, "a", 1).await?;
        records.expire(tx, 1, Duration::from_secs(3600)).await
    };
    tessel.atomically(renew).await.unwrap();
    assert_eq!(told(&drain(&tessel, &feed).await), ["record-map set 1a 2"]);
}

#[tokio::test]
async fn other_variables_and_a_position_that_was_never_given_are_refused_and_lose_nothing() {
    let (tessel, _folder) = alone().await;
    let (x, y) = (tessel.var(0).await.unwrap(), tessel.var(0).await.unwrap());
    let feed = tessel.feed("it", [x.erase()]).await.unwrap();
    set(&tessel, &x, 1).await;
    let other = tessel.feed("it", [y.erase()]).await;
    assert!(matches!(other, Err(Error::FeedLost(Loss::OtherVariables))));
    let future =
        format!("{}-{:016x}-{:016x}-00000000", tessel.cluster(), 1_u64 << 50, 0).parse().unwrap();
    let saved_in = tessel.atomically(async |tx| feed.save_in(tx, future).await).await;
    for refusal in [feed.seek(future).await, feed.save(future).await, saved_in] {
        assert!(matches!(refusal, Err(Error::FeedLost(Loss::Lapsed(_)))));
    }
    assert_eq!(told(&drain(&tessel, &feed).await), ["var set nil 1"]);
    feed.save(feed.position()).await.unwrap();
}

#[tokio::test]
async fn a_consumer_of_a_copied_variable_goes_on_once_a_lower_host_has_a_copy() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let (low, high) = (cluster.worker(0).await, cluster.worker(2).await);
    let setting = high.atomically(async |tx| tx.copied(&[tessel::HostId(2)], 5)).await.unwrap();
    high.feed("it", [setting.erase()]).await.unwrap();
    let (same, total) = (tessel::binding::adopt(&low, setting.id()), low.var(0).await.unwrap());
    let same: tessel::TCopied<i32> = same.cast().unwrap();
    eventually(async || {
        let copy = async |tx: &Tx| total.write(tx, total.read(tx).await? + same.read(tx).await?);
        low.atomically(copy).await.unwrap();
        let root = high.atomically(async |tx| tessel::binding::read(tx, setting.id().key()).await);
        root.await.unwrap().refs()[0].host == total.host()
    })
    .await;
    high.atomically(async |tx| setting.write(tx, 7).await).await.unwrap();
    let feed = high.feed("it", [setting.erase()]).await.unwrap();
    assert_eq!(told(&drain(&high, &feed).await), ["copied set nil 7"]);
}
