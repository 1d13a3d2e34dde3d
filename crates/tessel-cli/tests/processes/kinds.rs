//! Copied variables and record maps in an operator's commands.

use std::fs;

use serde_json::{Value, json};
use tessel::{TCopied, TRecordMap, Tessel};

use crate::rig::{Rig, Up, in_time, text};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copied_variables_and_counter_fields_are_shown_and_restored() {
    let rig = Rig::new(3);
    let old = rig.worker(0).await;
    let bins = old.spread_record_map::<String, Value>(&["count"]).await.unwrap();
    old.register("limit", &old.copied(1).await.unwrap()).await.unwrap();
    let fill = old.atomically(async |tx| {
        for n in 0..20 {
            bins.insert(tx, format!("A{n}"), json!({ "sku": "tea", "count": n })).await?;
        }
        tx.register("lone", &tx.copied(&[], 9)?).await?;
        tx.register("bins", &bins).await
    });
    fill.await.unwrap();
    old.atomically(async |tx| bins.remove(tx, "A19").await).await.unwrap();
    rig.tessel(&["set", "limit", "2"]).ok();
    assert_eq!(rig.tessel(&["get", "limit"]).json(), 2);
    assert_eq!(rig.tessel(&["get", "bins[A7]"]).json(), json!({ "sku": "tea", "count": 7 }));
    assert_eq!(rig.tessel(&["get", "bins"]).json()["length"], 19);

    let [backup, dump] = ["backup", "dump"].map(|name| rig.dir.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    fs::write(&dump, rig.tessel(&["dump"]).ok()).unwrap();
    for (file, nodes) in [(backup, 4), (dump, 2)] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), nodes, &["--restore", text(&file)]);
        let new = Tessel::connect(up.addresses()).await.unwrap();
        let bins: TRecordMap<String, Value> = new.lookup("bins").await.unwrap();
        let limit: TCopied<i64> = new.lookup("limit").await.unwrap();
        let lone: TCopied<i64> = new.lookup("lone").await.unwrap();
        for n in 0..19 {
            let raise = new.atomically(async |tx| {
                bins.add(tx, format!("A{n}"), "count", limit.read(tx).await?).await?;
                bins.wait_for(tx, format!("A{n}")).await
            });
            assert_eq!(in_time(raise).await.unwrap(), json!({ "sku": "tea", "count": 2 * n + 2 }));
            in_time(new.atomically(async |tx| limit.write(tx, n + 3).await)).await.unwrap();
        }
        let rest = new.atomically(async |tx| Ok((bins.len(tx).await?, lone.read(tx).await?)));
        assert_eq!(in_time(rest).await.unwrap(), (19, 9));
    }
}
