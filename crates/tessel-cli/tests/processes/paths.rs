//! Paths: `tessel status` prints them, and `tessel get` takes whatever it prints.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use tessel::{Attempt, HostId, Tx};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::rig::{Rig, eventually};

/// Runs `body` again and again, and returns the row that `status` then has in `list` with this
/// kind. The body may be hot, or may park.
async fn row_for(
    rig: &Rig,
    (list, kind): (&str, &str),
    body: impl AsyncFn(&Tx) -> Attempt<()> + Clone,
) -> Value {
    let worker = rig.worker(1).await;
    let load = async {
        loop {
            _ = worker.atomically(async |tx| body(tx).await).await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let (address, list, kind) =
        (rig.node(0).address().to_owned(), list.to_owned(), kind.to_owned());
    let row = tokio::task::spawn_blocking(move || {
        eventually(&format!("a {kind} is in the list `{list}`"), || {
            let status = crate::rig::tessel(&["status", "--json", "--address", &address]).json();
            status[&list].as_array()?.iter().find(|row| row["kind"] == kind).cloned()
        })
    });
    let row = tokio::select! { row = row => row.unwrap(), () = load => unreachable!() };
    worker.close().await;
    row
}

/// What `tessel get` prints for a row's variable.
fn get(rig: &Rig, row: &Value) -> Value {
    rig.tessel(&["get", row["variable"].as_str().unwrap()]).json()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hot_variable_is_shown_by_its_path_and_its_kind() {
    let rig = Rig::new(3);
    let worker = rig.worker(0).await;
    let create = worker.atomically(async |tx| {
        let (stock, users) = (tx.on(HostId(2)).counters(9, 0)?, tx.on(HostId(3)).tmap()?);
        let (docks, jobs) = (tx.tmap::<(u8, String), _>()?, tx.bag::<u8>()?);
        users.insert(tx, "ann", 0).await?;
        docks.insert(tx, (7, "east".to_owned()), tx.var(jobs.clone())?).await?;
        let hall =
            BTreeMap::from([("shelves", vec![stock.erase()]), ("the docks", vec![docks.erase()])]);
        tx.register("hall 1", &tx.var(hall)?).await?;
        tx.register("users", &users).await?;
        Ok((stock, users, jobs, tx.var(0u64)?))
    });
    let (stock, users, jobs, unnamed): (_, tessel::TMap<String, u64>, _, _) = create.await.unwrap();

    let row = row_for(&rig, ("hottest", "counter"), async |tx| stock.at(4)?.add(tx, 1)).await;
    assert_eq!(row["variable"], r#""hall 1"[shelves][0][4]"#);
    assert!(get(&rig, &row).as_u64() > Some(0));
    rig.tessel(&["why", row["id"].as_str().unwrap()]).ok();

    let row = row_for(&rig, ("hottest", "bag"), async |tx| jobs.put(tx, 5)).await;
    assert_eq!(row["variable"], r#""hall 1"["the docks"][0][[7,"east"]][]"#);
    assert_eq!(get(&rig, &row)["first"][0], 5);

    let visit = async |tx: &Tx| {
        users.insert(tx, "ann", users.wait_for(tx, "ann").await? + 1).await.map(drop)
    };
    let row = row_for(&rig, ("hottest", "map entry"), visit).await;
    assert_eq!(row["variable"], "users[ann]");
    assert!(get(&rig, &row).as_u64() > Some(0));

    let row =
        row_for(&rig, ("hottest", "var"), async |tx| unnamed.modify(tx, |n| n + 1).await).await;
    assert_eq!(row["variable"], unnamed.id().to_string());
    assert_eq!(get(&rig, &row), rig.tessel(&["get", row["id"].as_str().unwrap()]).json());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whatever_is_parked_on_can_be_got() {
    let rig = Rig::new(3);
    let worker = rig.worker(0).await;
    let (replies, news) =
        (worker.tmap::<u8, u8>().await.unwrap(), worker.chan::<u8>().await.unwrap());
    let (gate, unnamed_box) =
        (worker.sem(0).await.unwrap(), worker.mvar::<u8>(None).await.unwrap());
    let unnamed_queue = worker.bounded_queue::<u8>(5).await.unwrap();
    for (name, handle) in
        [("replies", replies.erase()), ("news", news.erase()), ("a[1]", gate.erase())]
    {
        worker.register(name, &handle).await.unwrap();
    }
    macro_rules! assert_parks_on {
        ($kind:literal, $start:expr, $value:expr, |$tx:ident| $body:expr) => {
            let row = row_for(&rig, ("parked", $kind), async |$tx| $body.await.map(drop)).await;
            assert!(row["variable"].as_str().unwrap().starts_with($start), "{row}");
            assert_eq!(get(&rig, &row), $value, "{row}");
        };
    }
    let empty = json!({ "length": 0, "first": [] });
    assert_parks_on!("missing entry", "replies[#", Value::Null, |tx| replies.wait_for(tx, 7));
    assert_parks_on!("chan", "news", json!({}), |tx| news.read(tx));
    assert_parks_on!("sem", "\"a[1]\"", 0, |tx| gate.wait(tx, 1));
    assert_parks_on!("var", "var:", json!({ "full": false }), |tx| unnamed_box.take(tx));
    assert_parks_on!("queue", &unnamed_queue.id().to_string(), empty, |tx| unnamed_queue.pop(tx));
    assert_parks_on!("free name", "map:", Value::Null, |tx| tx
        .wait_for::<tessel::AnyHandle>("later"));

    assert_eq!(rig.tessel(&["get", "a[1]"]).json(), 0);
    rig.tessel(&["drain", "3", "--no-wait"]).ok();
    let map = tessel_wire::ClusterMap::KEY.var;
    assert!(rig.tessel(&["get", &format!("var:{map}")]).json()["members"].is_object());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_of_a_spread_collection_or_a_work_queue_goes_by_the_path_of_the_whole() {
    let rig = Rig::new(3);
    let worker = rig.worker(0).await;
    let stock = worker.spread_counters(100, 0).await.unwrap();
    let users = worker.spread_map::<String, u8>().await.unwrap();
    let jobs = worker.work_queue::<String>(3).await.unwrap();
    for (name, handle) in
        [("stock", stock.erase()), ("users", users.erase()), ("jobs", jobs.erase())]
    {
        worker.register(name, &handle).await.unwrap();
    }

    let restock = async |tx: &Tx| stock.at(tx, 41).await?.add(tx, 1);
    let row = row_for(&rig, ("hottest", "counter"), restock).await;
    assert_eq!(row["variable"], "stock[41]");
    assert!(get(&rig, &row).as_u64() > Some(0));

    let row = row_for(&rig, ("parked", "missing entry"), async |tx| {
        users.wait_for(tx, "ann").await.map(drop)
    })
    .await;
    worker.atomically(async |tx| users.insert(tx, "ann", 9).await).await.unwrap();
    assert!(row["variable"].as_str().unwrap().starts_with("users[#"), "{row}");
    assert_eq!([get(&rig, &row), rig.tessel(&["get", "users[ann]"]).json()], [9, 9]);

    let claim = async |tx: &Tx| jobs.claim(tx, Duration::from_secs(60)).await.map(drop);
    let row = row_for(&rig, ("parked", "work-queue"), claim).await;
    worker.atomically(async |tx| jobs.put(tx, "x".repeat(200))).await.unwrap();
    assert_eq!(
        (&row["variable"], &get(&rig, &row)["first"]),
        (&json!("jobs"), &json!(["x".repeat(200)]))
    );
    assert_eq!(rig.tessel(&["get", "jobs[dead_letters]"]).json()["length"], 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn maps_and_queues_are_listed_even_while_a_taker_holds_the_front() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let create = worker.atomically(async |tx| {
        let (squares, jobs) = (tx.tmap::<u32, u32>()?, tx.queue::<u32>()?);
        for number in 0..1500 {
            squares.insert(tx, number, number * number).await?;
            jobs.push(tx, number).await?;
        }
        tx.register("squares", &squares).await?;
        tx.register("jobs", &jobs).await.map(|()| jobs)
    });
    let (jobs, is_held) = (create.await.unwrap(), Notify::new());
    let stuck = worker.atomically(async |tx| {
        jobs.pop(tx).await?;
        is_held.notify_one();
        std::future::pending::<Attempt<()>>().await
    });
    let mut stuck = std::pin::pin!(stuck);
    tokio::select! { _ = &mut stuck => unreachable!(), () = is_held.notified() => {} }

    let first = |count: u32| json!({ "length": 1500, "first": (0..count).collect::<Vec<_>>() });
    assert_eq!(rig.tessel(&["get", "jobs"]).json(), first(100));
    assert_eq!(rig.tessel(&["get", "jobs", "--limit", "9999"]).json(), first(1500));

    let listed = |limit| {
        let listing = rig.tessel(&["get", "squares", "--limit", limit]).json();
        serde_json::from_value::<Vec<(u32, u32)>>(listing["first"].clone()).unwrap()
    };
    assert_eq!(listed("3").len(), 3);
    assert_eq!(BTreeMap::from_iter(listed("9999")), (0..1500).map(|it| (it, it * it)).collect());
    assert_eq!(rig.tessel(&["get", "squares[12]"]).json(), 144);
    rig.tessel(&["get", "squares[1500]"]).fails_with("nothing at [1500]");
    rig.tessel(&["set", "cubes[12]", "0"]).fails_with("nothing is registered");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_of_several_pages_is_one_recent_state_under_load_and_across_a_kill() {
    const LENGTH: u64 = 1500;
    let mut rig = Rig::new(3);
    let worker = rig.worker(0).await;
    let create = worker.atomically(async |tx| {
        let belt = tx.on(HostId(2)).queue::<u64>()?;
        for number in 0..LENGTH {
            belt.push(tx, number).await?;
        }
        tx.register("belt", &belt).await.map(|()| belt)
    });
    let (belt, acknowledged) = (create.await.unwrap(), Arc::new(AtomicU64::new(0)));
    let mut load = JoinSet::new();
    for _ in 0..4 {
        let (worker, belt, acknowledged) = (worker.clone(), belt.clone(), acknowledged.clone());
        load.spawn(async move {
            let turn = async |tx: &Tx| belt.push(tx, belt.pop(tx).await? + LENGTH).await;
            loop {
                let has_turned = worker.atomically(turn).await.is_ok();
                acknowledged.fetch_add(has_turned.into(), Ordering::SeqCst);
            }
        });
    }
    let mut front = 0;
    for round in 0..20 {
        if round == 10 {
            rig.node_mut(1).kill();
        }
        let least = eventually("the belt turns", || {
            Some(acknowledged.load(Ordering::SeqCst)).filter(|&it| it > front)
        });
        let listing = rig.tessel(&["get", "belt", "--limit", "9999", "--timeout", "90"]).json();
        front = listing["first"][0].as_u64().unwrap();
        assert!(front >= least, "{front} is older than {least}");
        assert_eq!(
            listing,
            json!({ "length": LENGTH, "first": Vec::from_iter(front..front + LENGTH) })
        );
    }
}
