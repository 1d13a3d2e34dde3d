//! Copied variables, record maps, ordered maps and expiry in an operator's commands.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tessel::{Range, Schema, TCopied, TMap, TOrderedMap, TRecordMap, Tessel};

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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_ordered_map_is_shown_and_restored_with_its_index() {
    let rig = Rig::new(3);
    let old = rig.worker(0).await;
    let schema = Schema::new().index("expiry", &["day"]).counter("count");
    let lots = old.spread_ordered_map::<i64, Value>(&schema).await.unwrap();
    old.register("lots", &lots).await.unwrap();
    // Keys that ascend from many calls at once leave some entries in inboxes.
    for first in (0..900).step_by(30) {
        let insert = async |n: i64| {
            old.atomically(async |tx| lots.insert(tx, n, json!({ "count": 1, "day": -n })).await)
                .await
                .unwrap()
        };
        in_time(futures_util::future::join_all((first..first + 30).map(insert))).await;
    }
    let shown = rig.tessel(&["get", "lots"]).json();
    assert_eq!(
        [&shown["length"], &shown["first"][10][0], &shown["indexes"]["expiry"]["first_keys"][0]],
        [900, 10, 899]
    );
    assert_eq!(rig.tessel(&["get", "lots[7]"]).json(), json!({ "count": 1, "day": -7 }));

    let [backup, dump] = ["backup", "dump"].map(|name| rig.dir.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    fs::write(&dump, rig.tessel(&["dump"]).ok().replace(r#""day":-899}"#, r#""day":1}"#)).unwrap();
    for (file, nodes, edits) in [(backup, 2, 0), (dump, 4, 1)] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), nodes, &["--restore", text(&file)]);
        let new = Tessel::connect(up.addresses()).await.unwrap();
        let lots: TOrderedMap<i64, Value> = new.lookup("lots").await.unwrap();
        in_time(new.atomically(async |tx| lots.remove(tx, 0).await)).await.unwrap();
        let keys = async |range: Range| {
            let found =
                in_time(new.atomically(async |tx| lots.range(tx, range.clone()).await)).await;
            Vec::from_iter(found.unwrap().into_iter().map(|(key, _)| key))
        };
        let mut by_day = Vec::from_iter((1..900).rev());
        by_day.rotate_left(edits);
        assert_eq!(keys(Range::all()).await, Vec::from_iter(1..900));
        assert_eq!(keys(Range::by("expiry")).await, by_day);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_does_not_guess_whether_text_in_an_index_of_release_0_3_is_a_number() {
    let rig = Rig::new(1);
    let old = rig.worker(0).await;
    let boxes = old.ordered_map(&Schema::new().index("version", &["version"])).await.unwrap();
    // The layouts of that release lack the list of numbers.
    let id = format!("var:{}", boxes.id().variable()).parse().unwrap();
    let layout: tessel::TVar<Vec<tessel::Dynamic>> = old.handle(id).unwrap().cast().unwrap();
    let shorten = async |tx: &tessel::Tx| layout.write(tx, layout.read(tx).await?[..2].to_vec());
    old.atomically(shorten).await.unwrap();
    old.register("boxes", &boxes).await.unwrap();
    let versions = ["3.1", "3.9", "3.10"].map(|version| json!({ "version": version }));
    old.load(&boxes, (0_u8..).zip(versions), drop).await.unwrap();
    let dump = rig.dir.path().join("dump");
    fs::write(&dump, rig.tessel(&["dump"]).ok()).unwrap();

    let dir = tempfile::tempdir().unwrap();
    let up = Up::with_flags(dir.path(), 1, &["--restore", text(&dump)]);
    let new = Tessel::connect(up.addresses()).await.unwrap();
    let boxes: TOrderedMap<u8, Value> = new.lookup("boxes").await.unwrap();
    let find = async |tx: &tessel::Tx| boxes.range(tx, Range::by("version").equal("3.10")).await;
    let why = in_time(new.atomically(&find)).await.expect_err("the range answered").to_string();
    assert!(why.contains("`tessel rebuild`"), "{why}");
    crate::rig::tessel(&["rebuild", "boxes", "--text", "version", "--address", &up.addresses()[0]])
        .ok();
    assert_eq!(in_time(new.atomically(&find)).await.unwrap(), [(2, json!({ "version": "3.10" }))]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_keep_their_expiries_through_a_backup_or_a_dump() {
    let rig = Rig::new(1);
    let (hour, date) = (Duration::from_secs(3600), UNIX_EPOCH + Duration::from_secs(4_000_000_000));
    let old = rig.worker(0).await;
    let fill = old.atomically(async |tx| {
        let plain = tx.tmap::<String, i64>()?;
        let records = tx.record_map::<String, Value>(&["count"])?;
        plain.insert_many(tx, &[("dated", 1), ("lasting", 2)]).await?;
        records.insert(tx, "delayed", json!({ "count": 3 })).await?;
        plain.expire(tx, "dated", date).await?;
        records.expire(tx, "delayed", hour).await?;
        tx.register("plain", &plain).await?;
        tx.register("records", &records).await
    });
    fill.await.unwrap();
    assert_eq!(rig.tessel(&["get", "records[delayed]"]).json(), json!({ "count": 3 }));

    let [backup, dump, edited] = ["backup", "dump", "edited"].map(|name| rig.dir.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    fs::write(&dump, rig.tessel(&["dump"]).ok()).unwrap();
    let shorten = |line: &str| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        line.get_mut("delay_us").into_iter().for_each(|left| *left = json!(1000));
        format!("{line}\n")
    };
    let lines = fs::read_to_string(&dump).unwrap();
    fs::write(&edited, String::from_iter(lines.lines().map(shorten))).unwrap();

    for (file, is_due) in [(backup, false), (dump, false), (edited, true)] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), 1, &["--restore", text(&file)]);
        let new = Tessel::connect(up.addresses()).await.unwrap();
        let check = new.atomically(async |tx| {
            let plain: TMap<String, i64> = tx.lookup("plain").await?;
            assert_eq!(plain.get_many(tx, &["dated", "lasting"]).await?, [Some(1), Some(2)]);
            assert_eq!(plain.expires(tx, "dated").await?, Some(date));
            assert_eq!(plain.expires(tx, "lasting").await?, None);
            let records: TRecordMap<String, Value> = tx.lookup("records").await?;
            if is_due {
                return tx.check(records.len(tx).await? == 0);
            }
            let end = records.expires(tx, "delayed").await?.unwrap();
            assert!((hour / 2..=hour).contains(&end.duration_since(SystemTime::now()).unwrap()));
            assert_eq!(records.get(tx, "delayed").await?, Some(json!({ "count": 3 })));
            Ok(())
        });
        in_time(check).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partitioned_map_is_rebuilt_and_restored() {
    type Lots = TOrderedMap<(u32, u32), Value>;
    let rig = Rig::new(3);
    let old = rig.worker(0).await;
    let schema = Schema::new().index("expiry", &["day"]).counter("count").partition_by(1);
    let lots: Lots = old.spread_ordered_map(&schema).await.unwrap();
    old.register("lots", &lots).await.unwrap();
    let lot = |n: u32| ((n / 3, n), json!({ "count": n, "day": 300 - n }));
    old.load(&lots, (0..300).map(lot), drop).await.unwrap();
    let audit = async |t: &Tessel| {
        let lots: Lots = t.lookup("lots").await.unwrap();
        let read = async |tx: &tessel::Tx| {
            for sku in 0..100 {
                let own = [0, 1, 2].map(|nth| lot(3 * sku + nth));
                assert_eq!(lots.range(tx, Range::all().prefix((sku,))).await?, own);
                assert_eq!(lots.wait_for(tx, own[0].0).await?, own[0].1);
            }
            lots.range(tx, Range::by("expiry")).await
        };
        assert!(in_time(t.atomically(read)).await.unwrap().into_iter().eq((0..300).rev().map(lot)));
    };
    rig.tessel(&["rebuild", "lots", "--number", "day"]).ok();
    audit(&old).await;

    let [backup, dump] = ["backup", "dump"].map(|name| rig.dir.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    let lines = rig.tessel(&["dump"]).ok();
    assert!(lines.contains(r#"{"needs":"0.5""#), "{lines}");
    fs::write(&dump, lines).unwrap();
    for (file, nodes) in [(backup, 1), (dump, 4)] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), nodes, &["--restore", text(&file)]);
        audit(&Tessel::connect(up.addresses()).await.unwrap()).await;
    }
}
