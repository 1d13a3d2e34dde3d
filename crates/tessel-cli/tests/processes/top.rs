//! Causes of slowness are planted, and must be found from what `tessel top` prints.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::Command;
use std::time::Duration;
use std::{env, fs};

use serde_json::{Value, json};
use tempfile::TempDir;
use tessel::{Attempt, Schema, TVar, Tessel, Tx};
use tessel_launch::{Cluster, Plan};
use tessel_wire::calls::NAMES;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::browser::Browser;
use crate::inside::{expect_text, get, metric};
use crate::rig::{BINARY, PATIENCE, eventually, tessel, text};

/// It must reach the terminal, the page and the metrics as text.
const ODD_NAME: &str = "<img src=x>\t\"a\\b\"\n\x1b[2J";

/// A cluster whose disks can be made slow.
struct Site {
    cluster: Cluster,
    dir: TempDir,
}

impl Site {
    fn new(nodes: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (source, library) = (dir.path().join("slow.c"), dir.path().join("slow.so"));
        fs::write(&source, include_str!("slow_disk.c")).unwrap();
        let flags = ["-shared", "-fPIC", "-Wall", "-Werror", "-o", text(&library), text(&source)];
        assert!(Command::new("cc").args(flags).status().unwrap().success());
        let env = [("LD_PRELOAD", &*library), ("SLOW_DISKS", dir.path())];
        let env = env.map(|(name, path)| (name.into(), text(path).into())).into();
        let plan = Plan::new(BINARY, dir.path().join("data"), nodes);
        Self { cluster: Plan { env, pages: true, timeout: PATIENCE, ..plan }.start().unwrap(), dir }
    }

    fn slow_down(&self, index: usize) {
        let pid = self.cluster.node(index).pid().unwrap();
        fs::write(self.dir.path().join(pid.to_string()), "").unwrap();
    }

    async fn worker(&self, index: usize) -> Tessel {
        Tessel::connect(self.cluster.node(index).address()).await.unwrap()
    }

    fn run(&self, args: &[&str]) -> String {
        tessel(&[args, &["--address", self.cluster.node(0).address()]].concat()).ok()
    }

    /// The first JSON of `command` that passes `check`.
    #[track_caller]
    fn json_when(&self, command: &str, what: &str, check: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || {
            serde_json::from_str(&self.run(&[command, "--json"])).ok().filter(&check)
        })
    }

    /// How many calls of this name the node has counted.
    fn counted(&self, index: usize, name: &str) -> f64 {
        let series = format!("tessel_call_seconds_count{{call=\"{name}\"}}");
        metric(&get(self.cluster.node(index), "/metrics").1, &series).unwrap_or(0.0)
    }
}

/// The row of `list` whose `field` is `value`, or null.
fn row<'a>(list: &'a Value, field: &str, value: &str) -> &'a Value {
    list.as_array().unwrap().iter().find(|it| it[field] == value).unwrap_or(&Value::Null)
}

fn call<'a>(top: &'a Value, name: &str) -> &'a Value {
    row(&top["calls"], "name", name)
}

async fn bump(tx: &Tx, var: &TVar<u64>, pause_ms: u64) -> Attempt<()> {
    let last = var.read(tx).await?;
    sleep(Duration::from_millis(pause_ms)).await;
    var.write(tx, last + 1)
}

/// Has calls of this name change a variable of their own, one after another.
async fn keep_bumping(load: &mut JoinSet<()>, worker: Tessel, name: &str, pause_ms: u64) {
    let (var, worker) = (worker.var(0).await.unwrap(), worker.named(name));
    load.spawn(async move {
        loop {
            _ = worker.atomically(async |tx| bump(tx, &var, pause_ms).await).await;
            sleep(Duration::from_millis(10)).await;
        }
    });
}

/// `order` reads the price of tea, among others that never change. Through another node, `reprice` changes it.
async fn plant_hot_key(site: &Site) -> JoinSet<()> {
    let (buyer, clerk) =
        (site.worker(0).await.named("order"), site.worker(1).await.named("reprice"));
    let (prices, mut load) = (buyer.tmap::<String, u64>().await.unwrap(), JoinSet::new());
    let items = ["salt", "tea", "rice"].map(String::from);
    let fill = async |tx: &Tx| {
        for item in &items {
            prices.insert(tx, item.clone(), 1).await?;
        }
        tx.register("prices", &prices).await
    };
    site.worker(0).await.atomically(fill).await.unwrap();
    for _ in 0..3 {
        let (buyer, prices, items) = (buyer.clone(), prices.clone(), items.clone());
        let bill = buyer.named("open").var(0).await.unwrap();
        load.spawn(async move {
            let order = async |tx: &Tx| {
                for item in &items {
                    prices.get(tx, item).await?;
                }
                bump(tx, &bill, 20).await
            };
            loop {
                _ = buyer.atomically(order).await;
            }
        });
    }
    load.spawn(async move {
        for price in 2.. {
            _ = clerk.atomically(async |tx| prices.insert(tx, "tea".to_owned(), price).await).await;
        }
    });
    load
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn top_finds_a_hot_key_and_the_call_that_writes_it() {
    let site = Site::new(3);
    let _load = plant_hot_key(&site).await;
    let top = site.json_when("top", "the key shows", |top| {
        let lost = row(&top["contended"], "call", "order");
        lost["variable"] == "prices[tea]"
            && lost["written_by"] == json!(["reprice"])
            && call(top, "order")["attempts"].as_f64() > Some(1.2)
            && call(top, "order")["mean_ms"]["locks"].as_f64() > Some(0.0)
    });
    for innocent in ["prices[salt]", "prices[rice]"] {
        assert!(row(&top["contended"], "variable", innocent).is_null(), "{top}");
    }
    eventually("it is put in words", || {
        let has_all =
            |line: &str| ["prices[tea]", "order", "reprice"].iter().all(|it| line.contains(it));
        site.run(&["top"]).lines().any(has_all).then_some(())
    });
}

/// Each call moves a task within one leaf of an index, and adds to a count that no one reads.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn top_names_a_contended_index_before_a_count_that_is_only_added_to() {
    let (site, mut load) = (Site::new(1), JoinSet::new());
    let worker = site.worker(0).await;
    let schema = Schema::new().index("due\n", &["shift", "turn"]);
    let tasks = worker.ordered_map::<u32, Value>(&schema).await.unwrap();
    let task = |turn: u64| json!({ "shift": "<b>", "turn": turn });
    worker.load(&tasks, (0..20).map(|key| (key, task(key.into()))), drop).await.unwrap();
    let done = worker.counter(0).await.unwrap();
    worker.register("tasks", &tasks).await.unwrap();
    worker.register("done", &done).await.unwrap();
    for key in 0..20 {
        let (worker, tasks, done) = (worker.named("finish"), tasks.clone(), done.clone());
        load.spawn(async move {
            for turn in 20.. {
                let finish = async |tx: &Tx| {
                    done.add(tx, 1)?;
                    tasks.insert(tx, key, task(turn)).await
                };
                _ = worker.atomically(finish).await;
            }
        });
    }
    site.json_when("top", "the index comes first", |top| {
        let first = &top["contended"][0];
        let place = r#"index `due\u000a` near ["<b>","#;
        first["variable"] == "tasks" && first["kind"].as_str().unwrap().starts_with(place)
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn top_finds_a_slow_body_and_status_warns_of_it() {
    let (site, mut load) = (Site::new(1), JoinSet::new());
    keep_bumping(&mut load, site.worker(0).await, "invoice", 2100).await;
    keep_bumping(&mut load, site.worker(0).await, "scan", 0).await;
    let top = site.json_when("top", "the body shows", |top| {
        call(top, "invoice")["mostly"] == "body"
            && call(top, "scan")["p50_ms"].as_f64() < Some(1000.0)
    });
    let invoice = call(&top, "invoice");
    assert!(
        invoice["mean_ms"]["body"].as_f64() >= Some(2100.0)
            && invoice["p50_ms"].as_f64() > Some(2000.0)
    );
    eventually("status warns", || {
        let words = site.run(&["status"]);
        let has = |it: &&str| words.contains(it);
        ["but calls are slow", "`invoice`", "in their body"].iter().all(has).then_some(())
    });
    drop(load);
    site.json_when("status", "the warning ends", |it| it["warnings"] == json!([]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn top_finds_a_slow_disk() {
    let (site, mut load) = (Site::new(3), JoinSet::new());
    keep_bumping(&mut load, site.worker(0).await, "scan", 0).await;
    site.slow_down(1);
    site.json_when("top", "the one disk shows", |top| {
        top["disks"][0]["node"] == 2 && top["disks"][0]["p99_ms"].as_f64() > Some(95.0)
    });
    eventually("it is put in words", || site.run(&["top"]).contains(" is slow: ").then_some(()));
    [0, 2].into_iter().for_each(|index| site.slow_down(index));
    site.json_when("top", "the calls show it", |top| {
        let scan = call(top, "scan");
        scan["mostly"] == "disks" && scan["p99_ms"].as_f64() > Some(95.0)
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_warns_of_a_call_that_has_not_ended() {
    let (site, mut load) = (Site::new(1), JoinSet::new());
    keep_bumping(&mut load, site.worker(0).await, "scan", 0).await;
    fs::write(site.dir.path().join("hung"), "").unwrap();
    site.json_when("status", "it warns", |it| {
        it["warnings"][0].as_str().is_some_and(|it| it.starts_with("Calls are waiting: 1 request"))
    });
    fs::remove_file(site.dir.path().join("hung")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn time_parked_is_kept_apart_and_status_shows_how_long_a_claim_has_waited() {
    let site = Site::new(1);
    let worker = site.worker(0).await;
    let picks = worker.work_queue::<u8>(3).await.unwrap();
    let (picker, queue) = (worker.named("pick"), picks.clone());
    let picking = tokio::spawn(async move {
        let claim = async |tx: &Tx| tx.claim_later(&[&queue], PATIENCE).await.map(drop);
        picker.atomically(claim).await.unwrap()
    });
    let status = site.json_when("status", "the claim has an age", |it| {
        it["parked"][0]["longest_ms"].as_f64() > Some(2500.0)
    });
    assert!(!status["warnings"].to_string().contains("pick"), "{status}");
    worker.atomically(async |tx| picks.put(tx, 1)).await.unwrap();
    picking.await.unwrap();
    eventually("the call is counted", || (site.counted(0, "pick") == 1.0).then_some(()));
    let (_, metrics) = get(site.cluster.node(0), "/metrics");
    assert!(metric(&metrics, "tessel_call_parked_seconds_total{call=\"pick\"}") > Some(2.5));
}

/// The map has too many records to search. So only its host can say which has the busy count.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_record_and_field_of_a_busy_count_and_of_an_awaited_one() {
    type Bin = BTreeMap<String, i64>;
    let site = Site::new(1);
    let worker = site.worker(0).await;
    let bin = || Bin::from([("free".into(), 0), ("held".into(), 0)]);
    let new_map = async |name, len| {
        let map = worker.record_map::<u32, Bin>(&["free", "held"]).await.unwrap();
        worker.register(name, &map).await.unwrap();
        for first in (0..len).step_by(2000) {
            let records = Vec::from_iter((first..first + 2000).map(|key| (key, bin())));
            worker.atomically(async |tx| map.insert_many(tx, &records).await).await.unwrap();
        }
        map
    };
    let (bins, shelves) = (new_map("bins", 40_000).await, new_map("shelves", 2000).await);
    let (mut load, taker) = (JoinSet::new(), worker.clone());
    load.spawn(async move {
        _ = taker.atomically(async |tx| shelves.take(tx, &77, "free", 1).await).await
    });
    load.spawn(async move {
        for key in (7..11).cycle() {
            _ = worker.atomically(async |tx| bins.add(tx, &key, "held", 1).await).await;
        }
    });
    site.json_when("status", "the counts are named", |it| {
        let is_named =
            |key| !row(&it["hottest"], "variable", &format!("bins[{key}][held]")).is_null();
        (7..11).all(is_named)
            && row(&it["parked"], "variable", "shelves[77][free]")["kind"] == "counter field"
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_call_is_counted_once_under_its_name_and_counting_goes_on_after_a_failover() {
    let mut site = Site::new(3);
    let worker = site.worker(2).await;
    let var = worker.var(0).await.unwrap();
    let name = "processes::top::each_call_is_counted_once_under_its_name_and_counting_goes_on_after_a_failover";
    let add = async || worker.atomically(async |tx| bump(tx, &var, 0).await).await;
    for _ in 0..30 {
        add().await.unwrap();
    }
    let stuck = worker.named("stuck");
    let wait = async |tx: &Tx| tx.check(var.read(tx).await? == 0);
    stuck.atomically_within(Duration::from_millis(10), wait).await.unwrap_err();
    tokio::time::timeout(Duration::from_millis(10), stuck.atomically(wait)).await.unwrap_err();
    let total = |site: &Site, nodes, name| (0..nodes).map(|it| site.counted(it, name)).sum::<f64>();
    // A report is lost if the worker takes its node for stalled, and leaves it.
    let stayed = || worker.node() == site.cluster.node(2).id();
    eventually("all are counted", || {
        let counts = [name, "stuck"].map(|it| total(&site, 3, it));
        assert!(counts[0] <= 30.0 && counts[1] <= 2.0, "{counts:?}");
        (counts == [30.0, 2.0] || !stayed()).then_some(())
    });

    site.cluster.node_mut(2).kill();
    let (mut made, before) = (0.0, total(&site, 2, name));
    while total(&site, 2, name) == before {
        _ = add().await;
        made += 1.0;
        assert!(made < 10_000.0, "no call was counted");
        sleep(Duration::from_millis(20)).await;
    }
    assert!(total(&site, 2, name) <= 30.0 + made);
    site.json_when("top", "the gap is named", |it| {
        it["gaps"].to_string().contains("through node 3")
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn names_stay_text_and_only_so_many_become_metrics() {
    let (site, mut load) = (Site::new(1), JoinSet::new());
    let worker = site.worker(0).await;
    keep_bumping(&mut load, worker.clone(), ODD_NAME, 0).await;
    site.json_when("top", "the name shows", |top| !call(top, ODD_NAME).is_null());
    let escaped = r#"<img src=x>\u0009"a\b"\u000a\u001b[2J  "#;
    eventually("it is printed", || site.run(&["top"]).contains(escaped).then_some(()));
    assert!(site.counted(0, r#"<img src=x>\\u0009\"a\\\\b\"\\u000a\\u001b[2J"#) > 0.0);

    for nth in 0..2 * NAMES {
        let worker = worker.named(&format!("order {nth}"));
        load.spawn(async move {
            while worker.atomically(async |_| Ok(())).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
    eventually("the rest are counted together", || {
        (site.counted(0, "(other)") > 0.0).then_some(())
    });
    let (_, metrics) = get(site.cluster.node(0), "/metrics");
    assert_eq!(metrics.matches("tessel_call_seconds_count{").count(), NAMES + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_page_shows_calls_and_conflicts_in_a_real_browser() {
    let Ok(browser) = env::var("TESSEL_BROWSER") else {
        return writeln!(std::io::stderr(), "SKIPPED: $TESSEL_BROWSER names no Chromium.").unwrap();
    };
    let site = Site::new(3);
    let mut load = plant_hot_key(&site).await;
    keep_bumping(&mut load, site.worker(2).await, ODD_NAME, 2100).await;
    let page = &mut Browser::open(&browser, &site.cluster.node(0).page().unwrap());
    expect_text(page, "#contended", "prices[tea]map entryorder");
    expect_text(page, "#contended", "reprice");
    expect_text(page, "#calls", ODD_NAME);
    expect_text(page, "#verdict.warn", "calls are slow");
    expect_text(page, "#problems", "<img src=x>");
    expect_text(page, "#disks", site.cluster.node(1).address());
    assert_eq!(page.text("img"), None);
}
