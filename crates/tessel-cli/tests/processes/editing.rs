//! `tessel set` and `tessel unset` on every sort of path.

use std::time::Duration;

use serde_json::{Value, json};
use tessel::{Dynamic, Range, Schema, Tx};

use crate::rig::{Process, Rig};

fn run(rig: &Rig, args: &[&str]) -> Process {
    rig.tessel(&[args, &["--timeout", "50"]].concat())
}

fn get(rig: &Rig, path: &str) -> Value {
    run(rig, &["get", path]).json()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entry_a_field_and_a_count_are_edited_in_every_kind_of_map() {
    let rig = Rig::new(2);
    let worker = rig.worker(0).await;
    let schema = Schema::new().index("sku", &["sku"]).counter("count");
    let maps = [
        ("plain", worker.tmap::<String, Value>().await.unwrap().erase()),
        ("spread", worker.spread_map::<String, Value>().await.unwrap().erase()),
        ("records", worker.record_map::<String, Value>(&["count"]).await.unwrap().erase()),
        ("ordered", worker.spread_ordered_map::<String, Value>(&schema).await.unwrap().erase()),
    ];
    for (name, map) in maps {
        worker.register(name, &map).await.unwrap();
        let at = |steps: &str| format!("{name}{steps}");
        let set = |steps, words: &[&str]| run(&rig, &[&["set", &at(steps)], words].concat());
        let unset = |steps, words: &[&str]| run(&rig, &[&["unset", &at(steps)], words].concat());
        let record = r#"{"sku": "tea", "count": 5, "tags": [1, 2, 3], "weight": {"$f32": "0.1"}}"#;
        set("[a1][sku]", &["1"]).fails_with("nothing at [a1]");
        set("[a1]", &[record, "--if", "null"]).fails_with("nothing at [a1]");
        set("[a1]", &[record]).ok();
        set("[a1][count]", &["9", "--if", "4"]).fails_with("it is 5 and not 4");
        set("[a1][count]", &["2", "--if", "5"]).ok();
        set("[a1][sku]", &[r#""jam""#]).ok();
        set("[a1][tags][3]", &["0"]).fails_with("nothing at [3]");
        set("[a1][tags][2]", &["-3"]).ok();
        set("[a1][note]", &["true"]).fails_with("add --create");
        set("[a1][note]", &["true", "--create"]).ok();
        assert_eq!(unset("[a1][tags][0]", &[]).json(), 1);
        let mut expected =
            json!({ "sku": "jam", "count": 2, "tags": [2, -3], "weight": { "$f32": "0.1" } });
        assert_eq!(unset("[a1][note]", &["--if", "true"]).json(), true);
        assert_eq!(get(&rig, &at("[a1]")), expected, "{name}");
        if let "records" | "ordered" = name {
            set("[a1][count]", &["-1"]).fails_with("negative");
            set("[a1][count]", &["7.0"]).fails_with("the float 7.0");
            unset("[a1][count]", &[]).fails_with("counter field `count` is missing");
        }
        unset("[a1]", &["--if", record]).fails_with("nothing was changed");
        assert_eq!(unset("[a1]", &["--if", &expected.to_string()]).json(), expected.take());
        unset("[a1]", &[]).fails_with("nothing at [a1]");
        assert_eq!(get(&rig, name)["length"], 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn indexes_follow_and_an_entry_keeps_its_expiry() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let lots = worker.ordered_map::<u8, Value>(&Schema::new().index("price", &["price"])).await;
    let (lots, carts) = (lots.unwrap(), worker.tmap::<u8, Value>().await.unwrap());
    worker.load(&lots, (1..=3).map(|it| (it, json!({ "price": it }))), drop).await.unwrap();
    let fill = async |tx: &Tx| {
        tx.register("lots", &lots).await?;
        tx.register("carts", &carts).await?;
        carts.insert(tx, 1, json!({ "items": 0 })).await?;
        carts.expire(tx, 1, Duration::from_secs(86_400)).await
    };
    worker.atomically(fill).await.unwrap();

    run(&rig, &["set", "lots[1][price]", "9"]).ok();
    run(&rig, &["set", "lots[4]", r#"{"price": 0}"#]).ok();
    run(&rig, &["unset", "lots[2]"]).ok();
    let by_price = worker.atomically(async |tx| lots.range(tx, Range::by("price")).await).await;
    assert_eq!(Vec::from_iter(by_price.unwrap().into_iter().map(|it| it.0)), [4, 3, 1]);

    run(&rig, &["set", "carts[1][items]", "2"]).ok();
    assert!(worker.atomically(async |tx| carts.expires(tx, 1).await).await.unwrap().is_some());

    // To change a part by its own id would pass over the indexes.
    let root = format!("var:{}", lots.id().variable());
    let records = get(&rig, &root)[0]["$ref"].as_str().unwrap().to_owned();
    let table = get(&rig, &format!("var:{}", records.split_once(':').unwrap().1))[0][0].take();
    for part in [&records, table["$ref"].as_str().unwrap()] {
        run(&rig, &["set", &format!("{part}[1]"), "0"]).fails_with("part of a larger map");
        run(&rig, &["unset", &format!("{part}[1]")]).fails_with("part of a larger map");
    }
    run(&rig, &["unset", &format!("{root}[0]")]).fails_with("is of another kind");
    run(&rig, &["set", &format!("{}[1][items]", carts.id()), "3"]).ok();
    let names = tessel_wire::VarId::names(tessel::HostId(1));
    run(&rig, &["unset", &format!("map:{names}[lots]")]).fails_with("the cluster's own");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_is_made_only_when_asked_and_unset_removes_a_handle_and_not_its_variable() {
    let rig = Rig::new(2);
    let worker = rig.worker(0).await;
    run(&rig, &["set", "dock", "1"]).fails_with("add --create");
    run(&rig, &["set", "dock", "1", "--if", "1"]).fails_with("nothing is registered");
    assert_eq!(run(&rig, &["names"]).ok(), "");
    run(&rig, &["set", "--create", "dock", "1"]).ok();
    run(&rig, &["unset", "dock", "--if", "2"]).fails_with("it is 1 and not 2");
    let id = run(&rig, &["unset", "dock", "--if", "1"]).json()["$ref"].take();
    run(&rig, &["unset", "dock"]).fails_with("nothing is registered");
    assert!(id.as_str().unwrap().starts_with("var:"));

    let (count, limits) = (worker.counter(1).await.unwrap(), json!({ "most": 1 }));
    let fill = async |tx: &Tx| {
        let map = tx.tmap::<u8, Dynamic>()?;
        map.insert(tx, 1, count.erase().to_dynamic()).await?;
        tx.register("box", &tx.mvar(Some(limits.clone()))?).await?;
        tx.register("counts", &map).await
    };
    worker.atomically(fill).await.unwrap();
    worker.register("limits", &worker.copied(limits.clone()).await.unwrap()).await.unwrap();
    for path in ["counts[1]", "limits[most]", "box[most]"] {
        run(&rig, &["set", path, "6", "--if", "1"]).ok();
        for node in rig.addresses() {
            assert_eq!(run(&rig, &["get", path, "--address", &node]).json(), 6);
        }
    }
    run(&rig, &["unset", "counts[1]"]).ok();
    assert_eq!(get(&rig, "counts")["length"], 0);
    assert_eq!(worker.atomically(async |tx| count.get(tx).await).await.unwrap(), 6);
    run(&rig, &["unset", &count.id().to_string()]).fails_with("once nothing refers to it");
}

#[test]
fn of_many_commands_that_expect_one_value_exactly_one_succeeds() {
    let rig = Rig::new(1);
    run(&rig, &["set", "--create", "dock", r#"{"owner": 0}"#]).ok();
    let all = Vec::from_iter(
        (1..=6).map(|it| run(&rig, &["set", "dock[owner]", &it.to_string(), "--if", "0"])),
    );
    let ends = (1..).zip(all).filter_map(|(nth, it)| it.output().status.success().then_some(nth));
    assert_eq!(json!(Vec::from_iter(ends)), json!([get(&rig, "dock[owner]")]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reference_replaces_a_handle_and_leaves_its_variable_alone() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let (ann, bob) = (worker.var(100).await.unwrap(), worker.var(90).await.unwrap());
    let owners = worker.tmap::<String, tessel::TVar<i64>>().await.unwrap();
    let fill = async |tx: &Tx| {
        owners.insert(tx, "van", &ann).await?;
        tx.register("owners", &owners).await?;
        tx.register("hall", &tx.var((ann.clone(), tx.var(ann.clone())?, tx.var(())?))?).await
    };
    worker.atomically(fill).await.unwrap();
    let to_bob = json!({ "$ref": bob.id().to_string() });
    for path in ["owners[van]", "hall[0]"] {
        run(&rig, &["set", path, &to_bob.to_string()]).ok();
        assert_eq!(get(&rig, path), 90);
    }
    // A variable that holds a reference takes the new one, and one that holds null could be meant either way.
    let hall = get(&rig, "hall");
    run(&rig, &["set", "hall[1]", &to_bob.to_string()]).ok();
    run(&rig, &["set", "hall[2]", &to_bob.to_string()]).fails_with("could replace either");
    assert_eq!((get(&rig, "hall"), get(&rig, "hall[1]")), (hall, to_bob));
    assert_eq!(crate::rig::read(&worker, &ann).await, 100);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_part_of_a_channel_is_set_by_its_id() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let channels = [worker.chan::<u8>().await.unwrap(), worker.chan().await.unwrap()];
    worker.register("news", &channels[0]).await.unwrap();
    for (channel, message) in channels.iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        worker.atomically(async |tx| channel.write(tx, message).await).await.unwrap();
    }
    let dump = run(&rig, &["dump"]).ok();
    let lines = dump.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    let parts = Vec::from_iter(lines.filter(|it| it["create"].is_string()));
    assert_eq!(parts.len(), 12, "each has an array, a tail, three messages and a hole");
    for part in parts {
        let id = part["create"].as_str().unwrap();
        let paths = match part["kind"] == "array" {
            true => vec![format!("{id}[0]"), format!("var:{id}:1")],
            false => vec![id.to_owned()],
        };
        paths.iter().for_each(|it| run(&rig, &["set", it, "9"]).fails_with("cannot be set alone"));
    }
    for (channel, message) in channels.iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
        assert_eq!(worker.atomically(async |tx| channel.read(tx).await).await.unwrap(), message);
    }
    let reply = worker.var(None::<u8>).await.unwrap();
    run(&rig, &["set", &reply.id().to_string(), "9"]).ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delay_stays_a_delay_and_goes_on_running() {
    let rig = Rig::new(2);
    let worker = rig.worker(0).await;
    let day = Duration::from_secs(86_400);
    macro_rules! check {
        ($name:literal, $map:expr) => {
            let map = $map.await.unwrap();
            let fill = async |tx: &Tx| {
                tx.register($name, &map).await?;
                map.insert(tx, 1, json!({ "items": 0, "note": 0 })).await?;
                map.expire(tx, 1, day).await
            };
            worker.atomically(fill).await.unwrap();
            let due = async || worker.atomically(async |tx| map.expires(tx, 1).await).await.unwrap();
            let before = due().await;
            run(&rig, &["set", concat!($name, "[1][note]"), "2"]).ok();
            assert_eq!(due().await, before);
        };
    }
    check!("plain", worker.tmap::<u8, Value>());
    check!("spread", worker.spread_map::<u8, Value>());
    check!("records", worker.record_map::<u8, Value>(&["items"]));
    let dump = run(&rig, &["dump"]).ok();
    assert_eq!(
        (dump.matches("delay_us").count(), dump.matches("due_us").count()),
        (3, 0),
        "{dump}"
    );
}
