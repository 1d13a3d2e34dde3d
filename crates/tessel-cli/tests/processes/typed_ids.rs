//! Commands that are pointed at the wrong thing, and `tessel watch`.

use std::collections::BTreeMap;

use tessel::{HostId, Tessel};

use crate::rig::{Rig, read, tessel, text};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_never_takes_another_kind_for_a_variable_or_an_id_for_a_new_name() {
    let mut rig = Rig::new(2);
    let worker = rig.worker(0).await;
    let set = |rig: &Rig, id: &str| rig.tessel(&["set", id, "7", "--timeout", "50"]);
    let limit = worker.copied(5).await.unwrap();
    worker.register("limit", &limit).await.unwrap();
    let maps = [
        worker.spread_map::<u8, u8>().await.unwrap().erase(),
        worker.record_map::<u8, BTreeMap<String, i64>>(&["n"]).await.unwrap().erase(),
        worker.ordered_map::<u8, u8>(&tessel::Schema::new()).await.unwrap().erase(),
        worker.work_queue::<u8>(3).await.unwrap().erase(),
    ];
    for id in maps.iter().map(|it| it.id()) {
        set(&rig, &id.variable().to_string()).fails_with(&format!("a {} cannot be set", id.kind()));
        set(&rig, &format!("var:{}", id.variable())).fails_with("is of another kind");
    }
    let dump = rig.tessel(&["dump", "--timeout", "50"]).ok();
    let copy =
        dump.lines().find(|it| it.ends_with(r#""value":5}"#)).unwrap().split('"').nth(3).unwrap();
    set(&rig, copy).fails_with("is a part of limit");
    set(&rig, &limit.id().variable().to_string()).ok();
    assert_eq!(rig.tessel(&["get", "limit", "--timeout", "50"]).json(), 7);

    let mut prices = Vec::new();
    for _ in 0..8 {
        prices.push(worker.atomically(async |tx| tx.on(HostId(2)).var(5)).await.unwrap());
    }
    let create = |name| rig.tessel(&["set", "--create", name, "7", "--timeout", "50"]);
    create("1.9f3a61c09f3a61c0.1").fails_with("there is no variable");
    create("1.2.3").ok();
    rig.node_mut(1).kill();
    let tries = prices
        .iter()
        .map(|it| rig.tessel(&["set", &it.id().variable().to_string(), "7", "--timeout", "2"]));
    assert!(Vec::from_iter(tries).into_iter().all(|it| !it.output().status.success()));
    rig.start().unwrap();
    assert_eq!(read(&worker, &prices[0]).await, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn up_founds_no_empty_cluster_beside_data_or_after_a_failed_restore() {
    let dir = tempfile::tempdir().unwrap();
    let (data, new) = (dir.path().join("data"), dir.path().join("new"));
    let up = |dir, flags: &[&str]| {
        tessel(&[&["up", "--nodes", "1", "--dir", text(dir)], flags].concat())
    };
    Tessel::open(&data).await.unwrap().close().await;
    for folder in [&data, dir.path()] {
        up(folder, &[]).fails_with("holds the data of");
    }
    up(&new, &["--restore", "no such file"]).fails_with("nothing was restored");
    up(&new, &[]).fails_with("did not finish");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_prints_every_value_of_a_variable_and_of_an_entry() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let price = worker.var(0).await.unwrap();
    let stock = worker.record_map::<String, BTreeMap<String, i64>>(&["n"]).await.unwrap();
    worker.register("price", &price).await.unwrap();
    worker.register("stock", &stock).await.unwrap();
    let record = BTreeMap::from([("n".to_owned(), 0)]);
    worker.atomically(async |tx| stock.insert(tx, "tea", &record).await).await.unwrap();
    let mut watchers =
        ["price", "stock[tea][n]"].map(|it| rig.tessel(&["watch", it, "--timeout", "50"]));
    watchers.iter_mut().for_each(|it| assert_eq!(it.line(), "0"));
    for value in 1..=200 {
        let step =
            async |tx: &tessel::Tx| stock.add(tx, "tea", "n", 1).await.and(price.write(tx, value));
        worker.atomically(step).await.unwrap();
    }
    for watcher in &mut watchers {
        (1..=200).for_each(|value| assert_eq!(watcher.line(), value.to_string()));
    }
    worker.atomically(async |tx| stock.remove(tx, "tea").await).await.unwrap();
    assert_eq!(watchers[1].line(), "null");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_bare_id_of_an_arrays_first_part_outlasts_a_spread() {
    let rig = Rig::new(2);
    let worker = rig.worker(0).await;
    let make = async |tx: &tessel::Tx| tx.spread_counters(&[HostId(1), HostId(2)], 5, 7);
    let stock = worker.atomically(make).await.unwrap();
    worker.register("stock", &stock).await.unwrap();
    let dump = rig.tessel(&["dump", "--timeout", "50"]).ok();
    let part =
        dump.lines().find(|it| it.contains(r#""len":3"#)).unwrap().split('"').nth(3).unwrap();
    let get = |path: &str| rig.tessel(&["get", path, "--timeout", "50"]).json();
    let before = get(part);
    rig.tessel(&["spread", "stock", "--hosts", "2", "--timeout", "50"]).ok();
    assert_eq!(get(part), before);
    rig.tessel(&["set", &format!("{part}[2]"), "9", "--timeout", "50"]).ok();
    assert_eq!(get("stock[4]"), 9);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_refuses_one_copy_of_a_variable_that_has_no_name() {
    let rig = Rig::new(2);
    let worker = rig.worker(0).await;
    let _limit = worker.copied(5).await.unwrap();
    let dump = rig.tessel(&["dump", "--timeout", "50"]).ok();
    let copy =
        dump.lines().find(|it| it.ends_with(r#""value":5}"#)).unwrap().split('"').nth(3).unwrap();
    let set = rig.tessel(&["set", copy, "7", "--timeout", "50"]).output();
    assert!(!set.status.success(), "one copy was set alone");
}

/// A copy is a counter and the variable after it. A host's search gives up once it has found twenty referrers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_refuses_what_may_be_a_copy_if_its_search_gives_up() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let pair = async |tx: &tessel::Tx| Ok((tx.counter(0)?, tx.var(5)?));
    let (_counter, var) = worker.atomically(pair).await.unwrap();
    let set = || rig.tessel(&["set", &var.id().to_string(), "7", "--timeout", "50"]);
    set().ok();
    let refer = async |tx: &tessel::Tx| (0..21).map(|_| tx.var(var.clone())).collect();
    let _referrers: Vec<_> = worker.atomically(refer).await.unwrap();
    set().fails_with("set it by a name or a path");
    worker.register("it", &var).await.unwrap();
    set().ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_prints_a_work_queue_or_a_large_collection_only_with_latest() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let (jobs, large) =
        (worker.work_queue::<u8>(1).await.unwrap(), worker.bag::<u8>().await.unwrap());
    worker.register("jobs", &jobs).await.unwrap();
    worker.register("large", &large).await.unwrap();
    for _ in 0..101 {
        worker.atomically(async |tx| (0..1000).try_for_each(|_| large.put(tx, 7))).await.unwrap();
    }
    for name in ["jobs", "large"] {
        rig.tessel(&["watch", name, "--timeout", "50"]).fails_with("add `--latest`");
        let mut watcher = rig.tessel(&["watch", name, "--latest", "--json", "--timeout", "50"]);
        watcher.line();
        worker.atomically(async |tx| jobs.put(tx, 1).and(large.put(tx, 1))).await.unwrap();
        let last = rig.tessel(&["get", name, "--json", "--timeout", "50"]).ok();
        assert_eq!(watcher.line(), last.trim());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_stops_if_it_loses_its_feed_or_its_path_leads_elsewhere() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let (old, new) = (worker.var(1).await.unwrap(), worker.var(2).await.unwrap());
    let shelf = worker.var(vec![old.clone()]).await.unwrap();
    worker.register("shelf", &shelf).await.unwrap();
    let watch = |flags: &[&str]| {
        let mut watcher = rig.tessel(&[&["watch", "shelf[0]", "--timeout", "50"], flags].concat());
        assert_eq!(watcher.line(), "1");
        watcher
    };
    let lost = watch(&[]);
    worker.drop_feed(&worker.feeds().await.unwrap()[0].name).await.unwrap();
    lost.fails_with("no longer keep the changes");

    let (moved, mut latest) = (watch(&[]), watch(&["--latest"]));
    let change = async |tx: &tessel::Tx| shelf.write(tx, vec![new.clone()]).and(old.write(tx, 3));
    worker.atomically(change).await.unwrap();
    moved.fails_with("another variable");
    assert_eq!(latest.line(), "2");
}

/// Each step of the path in turn leads elsewhere and back again, while the watches are paused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_prints_no_value_that_its_path_never_had() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let (blue, green) = (worker.var(1).await.unwrap(), worker.var(2).await.unwrap());
    let current = worker.var(blue.clone()).await.unwrap();
    let shelf = worker.var((0, blue.clone())).await.unwrap();
    let owners = worker.tmap::<u8, tessel::TVar<i32>>().await.unwrap();
    worker.register("current", &current).await.unwrap();
    worker.register("shelf", &shelf).await.unwrap();
    worker.register("owners", &owners).await.unwrap();
    let point = async |to: &tessel::TVar<i32>, count: u8| {
        let body = async |tx: &tessel::Tx| {
            tx.replace("live", to).await?;
            owners.insert(tx, count, &green).await?;
            owners.insert(tx, 0, to).await?;
            current.write(tx, to).and(shelf.write(tx, (count, to.clone())))
        };
        worker.atomically(body).await.unwrap()
    };
    let write =
        async |value: i32| worker.atomically(async |tx| blue.write(tx, value)).await.unwrap();
    point(&blue, 1).await;
    let mut watchers = ["live", "current[]", "shelf[1]", "owners[0]"]
        .map(|path| rig.tessel(&["watch", path, "-n", "3", "--timeout", "50"]));
    watchers.iter_mut().for_each(|it| assert_eq!(it.line(), "1"));

    // A change beside the path stops no watch.
    point(&blue, 2).await;
    write(3).await;
    watchers.iter_mut().for_each(|it| assert_eq!(it.line(), "3"));

    watchers.iter().for_each(|it| crate::rig::freeze(it.pid()));
    point(&green, 2).await;
    write(4).await;
    point(&blue, 2).await;
    for watcher in watchers {
        crate::rig::signal(watcher.pid(), rustix::process::Signal::CONT);
        watcher.fails_with("another variable");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn watch_stops_when_its_map_is_rebuilt() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let lots = worker.ordered_map(&tessel::Schema::new().index("price", &["price"])).await.unwrap();
    worker.register("lots", &lots).await.unwrap();
    let prices = ["10", "9.5"].map(|price| serde_json::json!({ "price": price }));
    worker.load(&lots, (0_u8..).zip(prices), drop).await.unwrap();
    let mut watcher = rig.tessel(&["watch", "lots", "--json", "--timeout", "50"]);
    watcher.line();
    rig.tessel(&["rebuild", "lots", "--number", "price"]).ok();
    watcher.fails_with("altered or rebuilt; add `--latest`");
}
