//! The commands that read and change a running cluster.

use serde_json::{Value, json};
use tessel::{Dynamic, HostId, TCounter, TVar};

use crate::rig::{Rig, eventually, tessel};

#[test]
fn what_is_set_can_be_got_by_name_or_id_at_any_node() {
    let rig = Rig::new(3);
    let value =
        json!({ "a": [1, -2, 0.5, u64::MAX, null], "b": "text", "c": { "$bytes": "00ff" } });
    let set = rig.tessel(&["set", "--create", "dock/7", &value.to_string(), "--json"]).json();
    let id = set["id"].as_str().unwrap();
    assert_eq!(tessel(&["get", "dock/7", "--address", rig.node(2).address()]).json(), value);

    rig.tessel(&["set", id, "-3"]).ok();
    let expected = json!({ "name": "dock/7", "id": id, "kind": "var", "value": -3 });
    assert_eq!(rig.tessel(&["get", "dock/7", "--json"]).json(), expected);

    rig.tessel(&["set", "--create", "other", "0"]).ok();
    let names = json!({ "names": [{ "name": "dock/7", "id": id, "kind": "var" }] });
    assert_eq!(rig.tessel(&["names", "dock", "--json"]).json(), names);
    assert_eq!(rig.tessel(&["names"]).ok().lines().count(), 2);

    rig.tessel(&["get", "absent"]).fails_with("nothing is registered");
    rig.tessel(&["get", "var:1.abc.1"]).fails_with("there is no variable");
    rig.tessel(&["set", "other", "unquoted"]).fails_with("not JSON");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn setting_what_get_printed_changes_nothing() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let map = |entries: &[(Dynamic, Dynamic)]| Dynamic::Map(entries.into());
    let value = Dynamic::Array(vec![
        map(&[(7.into(), 3.into()), ("7".into(), f64::INFINITY.into())]),
        map(&[("$bytes".into(), "00".into())]),
        Dynamic::F32(0.1),
        Dynamic::Ext(5, vec![1]),
    ]);
    let var = worker.var(value.clone()).await.unwrap();
    let id = var.id().to_string();
    rig.tessel(&["set", &id, &rig.tessel(&["get", &id]).ok()]).ok();
    assert_eq!(worker.atomically(async |tx| var.read(tx).await).await.unwrap(), value);
}

#[test]
fn an_integer_that_is_too_wide_is_not_set_as_a_float() {
    let rig = Rig::new(1);
    for wide in ["18446744073709551616", "-9223372036854775809", r#"["\\",18446744073709551616]"#] {
        rig.tessel(&["set", "--create", "wide", wide]).fails_with("does not fit in 64 bits");
    }
    let fits = r#"[18446744073709551615, -9223372036854775808, "\"18446744073709551616",
        18446744073709551616.0, 0.18446744073709551616, 18446744073709551616e-1]"#;
    rig.tessel(&["set", "--create", "wide", fits]).ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_but_a_map_can_be_written_to_the_directory() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    for id in ["var:0.0.0", "var:0.0.0:1", "var:0.0.1:7"] {
        let var: TVar<u8> = worker.handle(id.parse().unwrap()).unwrap().cast().unwrap();
        let error = worker.atomically(async |tx| var.write(tx, 7)).await.unwrap_err();
        assert!(error.to_string().contains("holds only the cluster's map"), "{error}");
    }
    for id in ["var:0.0.0", "var:1.0.1:7"] {
        rig.tessel(&["set", id, "7"]).fails_with("the cluster's own");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_variable_is_shown() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let create = worker.atomically(async |tx| {
        let (count, bag, queue) = (tx.counter(5)?, tx.bag::<u8>()?, tx.queue::<String>()?);
        bag.put(tx, 1)?;
        queue.push(tx, "first".to_owned()).await?;
        queue.push(tx, "second".to_owned()).await?;
        tx.register("count", &count).await?;
        tx.register("bag", &bag).await?;
        tx.register("queue", &queue).await?;
        tx.register("bins", &tx.counters(3, 9)?).await?;
        tx.register("flags", &tx.array(1_000_000, false)?).await?;
        Ok(count)
    });
    let count = create.await.unwrap();
    let get = |name| rig.tessel(&["get", name]).json();

    for value in ["8", "2"] {
        rig.tessel(&["set", "count", value]).ok();
        assert_eq!(get("count").to_string(), value);
    }
    rig.tessel(&["set", "count", "-1"]).fails_with("zero or more");
    assert_eq!(get("bag"), json!({ "length": 1, "first": [1] }));
    rig.tessel(&["set", "bag", "1"]).fails_with("cannot be set");
    assert_eq!(get("queue"), json!({ "length": 2, "first": ["first", "second"] }));
    rig.tessel(&["set", "bins", "4", "--index", "1"]).ok();
    assert_eq!(get("bins"), json!({ "length": 3, "first": [9, 4, 9] }));
    rig.tessel(&["get", "bins", "--index", "3"]).fails_with("no element 3");
    assert_eq!(get("flags"), json!({ "length": 1_000_000, "first": ([false; 10]) }));

    let reference = json!({ "$ref": count.id().to_string() });
    rig.tessel(&["set", "--create", "pointer", &reference.to_string()]).ok();
    assert_eq!(get("pointer"), reference);
    let pointer: TVar<TCounter> = worker.lookup("pointer").await.unwrap();
    assert_eq!(worker.atomically(async |tx| pointer.read(tx).await).await.unwrap(), count);
}

#[test]
fn watch_parks_between_changes_and_outlives_the_node_that_has_the_variable() {
    let mut rig = Rig::new(3);
    tessel(&["set", "--create", "door", "0", "--address", rig.node(0).address()]).ok();
    let mut watch = tessel(&["watch", "door", "--count", "3", "--address", rig.node(0).address()]);
    assert_eq!(watch.line(), "0");
    eventually("it parks", || {
        (rig.tessel(&["status", "--json"]).json()["nodes"][0]["gateway"]["parked"] == 1)
            .then_some(())
    });
    rig.tessel(&["set", "door", "0"]).ok();
    rig.tessel(&["set", "door", "1"]).ok();
    assert_eq!(watch.line(), "1");

    rig.node_mut(0).kill();
    rig.settle();
    rig.tessel(&["set", "door", "2"]).ok();
    assert_eq!(watch.ok(), "2");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_counts_each_variable_once_and_says_who_leads() {
    let mut rig = Rig::new(3);
    let status = |rig: &Rig| rig.tessel(&["status", "--json"]).json();
    let leaders = |status: &Value| -> Value {
        status["hosts"].as_array().unwrap().iter().map(|host| host["leader"].clone()).collect()
    };
    let healthy =
        eventually("it is healthy", || Some(status(&rig)).filter(|now| now["healthy"] == true));
    assert_eq!((leaders(&healthy), &healthy["live_variables"]), (json!([1, 1, 2, 3]), &json!(0)));

    let worker = rig.worker(0).await;
    let mut held = Vec::new();
    for host in [1, 2, 2, 3] {
        held.push(worker.on(HostId(host)).var(0).await.unwrap());
    }
    eventually("they are counted", || (status(&rig)["live_variables"] == held.len()).then_some(()));

    rig.node_mut(1).kill();
    rig.settle();
    let degraded = status(&rig);
    assert_eq!((&degraded["healthy"], &degraded["nodes"][1]["up"]), (&json!(false), &json!(false)));
    assert_eq!(degraded["live_variables"], held.len());
    assert!(rig.tessel(&["status"]).ok().contains("stands in for node 2 as the leader of host 2"));
}
