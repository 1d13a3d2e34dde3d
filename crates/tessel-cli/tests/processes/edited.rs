//! Dumps, settings and paths, as people edit and type them.

use std::fs;
use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tessel::{TMap, TSpreadMap, TWorkQueue, Tessel};

use crate::rig::{Process, Rig, Up, command, in_time, text};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_and_jobs_that_are_added_to_a_dump_or_deleted_from_it_are_read_as_meant() {
    let rig = Rig::new(3);
    let old = rig.worker(0).await;
    let (jobs, users, spread) = (
        old.work_queue::<String>(3).await.unwrap(),
        old.tmap::<String, u8>().await.unwrap(),
        old.spread_map::<u8, u8>().await.unwrap(),
    );
    let fill = old.atomically(async |tx| {
        jobs.put(tx, "pick".to_owned())?;
        users.insert(tx, "ann", 1).await?;
        users.insert(tx, "cy", 3).await?;
        spread.insert(tx, 0, 99).await?;
        tx.register("all", &tx.var((jobs.clone(), users.clone(), spread.clone()))?).await
    });
    fill.await.unwrap();

    let mut edited = String::new();
    for line in rig.tessel(&["dump"]).ok().lines() {
        let line: Value = serde_json::from_str(line).unwrap();
        let copy = |value: Value| json!({ "in": line["in"], "at": line["at"], "value": value });
        let lines = match line["value"].to_string().as_str() {
            r#""pick""# => vec![json!({ "in": line["in"], "value": "pack order 17" })],
            r#"[["ann",1]]"# => vec![copy(json!([["bob", 2], ["di", 4]])), line.clone()],
            r#"[["cy",3]]"# => Vec::new(),
            "[[0,99]]" => (0..20).map(|key| copy(json!([[key, key]]))).collect(),
            _ => vec![line.clone()],
        };
        edited.extend(lines.iter().map(|line| format!("{line}\r\n")));
    }
    let mut piped = command(&["restore", "/dev/stdin", "--check"]);
    let mut piped = piped.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    piped.stdin.take().unwrap().write_all(edited.as_bytes()).unwrap();
    assert!(piped.wait().unwrap().success());

    let (file, dir) = (rig.dir.path().join("dump"), tempfile::tempdir().unwrap());
    fs::write(&file, edited).unwrap();
    let up = Up::with_flags(dir.path(), 2, &["--restore", text(&file)]);
    let new = Tessel::connect(up.addresses()).await.unwrap();
    let audit = new.atomically(async |tx| {
        type All = (TWorkQueue<String>, TMap<String, u8>, TSpreadMap<u8, u8>);
        let (jobs, users, spread) = tx.lookup::<tessel::TVar<All>>("all").await?.read(tx).await?;
        let claim = jobs.claim(tx, Duration::from_secs(60)).await?;
        assert_eq!((claim.job.unwrap().as_str(), claim.tries), ("pack order 17", 1));
        assert_eq!((users.len(tx).await?, spread.len(tx).await?), (3, 20));
        for (name, found) in [("ann", Some(1)), ("bob", Some(2)), ("cy", None), ("di", Some(4))] {
            assert_eq!(users.get(tx, name).await?, found);
        }
        for key in 0..20 {
            assert_eq!(spread.get(tx, key).await?, Some(key));
        }
        Ok(())
    });
    in_time(audit).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_path_finds_what_was_meant_or_names_what_is_wrong() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let fill = worker.atomically(async |tx| {
        let stock = tx.tmap::<String, u8>()?;
        for (key, count) in [("007", 1), ("SKU 1", 2), ("12", 3)] {
            stock.insert(tx, key, count).await?;
        }
        tx.register("stock", &stock).await?;
        tx.register("dock", &tx.var(4)?).await?;
        tx.register("dock ", &tx.var(5)?).await
    });
    fill.await.unwrap();
    for (path, value) in [("stock[007]", 1), ("stock [SKU 1] ", 2), (" dock", 4), ("dock ", 5)] {
        assert_eq!(rig.tessel(&["get", path]).json(), value);
    }
    rig.tessel(&["get", "stock[12]"]).fails_with(r#"is written ["12"]"#);
    rig.tessel(&["get", "stok[12]"]).fails_with(r#"nothing is registered as "stok""#);
    rig.tessel(&["set", "stock[12", "1"]).fails_with("a `]` is missing");
}

#[test]
fn a_folder_that_was_made_under_a_literal_tilde_is_not_left_behind() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("~/data")).unwrap();
    let mut node = command(&["node", "--listen", "127.0.0.1:0"]);
    let node = node.env("TESSEL_DIR", "~/data").env("HOME", dir.path()).current_dir(&dir);
    Process::start(node).fails_with("`./~/data` exists too");
}
