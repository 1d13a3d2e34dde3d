//! `tessel jobs`, and the jobs in backups and dumps.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tessel::{HostId, JobOptions, Lease, TCounter, TWorkQueue, Tessel, Tx};

use crate::rig::{Rig, Up, in_time, tessel, text};

const HOUR: Duration = Duration::from_secs(3600);

/// Registers a queue that has a job in each state, and the lease of the one that is out.
async fn fill(worker: &Tessel) {
    let worker = worker.on(HostId(3));
    let (jobs, stock) =
        (worker.work_queue::<TCounter>(1).await.unwrap(), worker.counter(7).await.unwrap());
    let submit = async |id: &str, group: Option<&str>, due: Duration| {
        let (id, group, due) = (Some(id.into()), group.map(Into::into), Some(due.into()));
        let options = JobOptions { id, group, due, remember: HOUR, ..JobOptions::default() };
        worker.atomically(async |tx| jobs.submit(tx, &stock, &options).await).await.unwrap();
    };
    for (id, group) in [("done", None), ("broken", None), ("out", Some("g")), ("behind", Some("g"))]
    {
        submit(id, group, Duration::ZERO).await;
    }
    submit("later\n", None, HOUR).await;
    let work = async |tx: &Tx| {
        jobs.claim(tx, HOUR).await?.lease.finish(tx).await?;
        tx.register("lease", &jobs.claim(tx, HOUR).await?.lease).await?;
        jobs.claim(tx, HOUR).await?.lease.fail(tx, "jammed", HOUR).await?;
        tx.register("jobs", &jobs).await
    };
    worker.atomically(work).await.unwrap();
    worker.atomically(async |tx| jobs.put(tx, &stock)).await.unwrap();
}

/// Each listed job's id, state and reason.
fn listed(list: Value) -> Value {
    list["jobs"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| json!([it["id"], it["state"], it["reason"]]))
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn jobs_are_counted_listed_shown_cancelled_and_retried() {
    let rig = Rig::new(3);
    fill(&rig.worker(0).await).await;
    let counts = || {
        let counts = rig.tessel(&["jobs", "count", "jobs", "--json"]).json();
        ["ready", "delayed", "leased", "dead"].map(|state| counts[state].as_u64().unwrap())
    };
    assert_eq!(counts(), [2, 1, 1, 1]);
    assert_eq!(rig.tessel(&["get", "jobs"]).json()["ready"], 2);
    assert_eq!(rig.tessel(&["jobs", "list", "jobs"]).ok().lines().count(), 6);
    let page = ["jobs", "list", "jobs", "--json", "--state", "ready", "--limit", "1"];
    let first = rig.tessel(&page).json();
    let second = rig
        .tessel(&[&page[..], &["--from", first["more"]["ready"].as_str().unwrap()]].concat())
        .json();
    assert_eq!((&second["jobs"][0]["id"], &second["more"]), (&json!("behind"), &json!({})));
    assert_eq!(rig.tessel(&["jobs", "show", "jobs", "broken"]).json()["reason"], "jammed");

    rig.tessel(&["jobs", "show", "jobs", "other"]).fails_with("has no job \"other\"");
    rig.tessel(&["jobs", "retry", "jobs", "broken", "out"]).fails_with("has no dead job \"out\"");
    rig.tessel(&["jobs", "count", "lease"]).fails_with("work-queue");
    assert_eq!(counts(), [2, 1, 1, 1]);
    assert_eq!(
        rig.tessel(&["jobs", "cancel", "jobs", "out", "later\n", "out"]).ok().trim(),
        "2 jobs cancelled."
    );
    assert_eq!(
        rig.tessel(&["jobs", "retry", "jobs", "--all", "--json"]).json(),
        json!({ "retried": 1 })
    );
    assert_eq!(counts(), [3, 0, 0, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn jobs_in_every_state_come_back_from_a_backup_and_from_a_dump() {
    let (rig, folder) = (Rig::new(3), tempfile::tempdir().unwrap());
    fill(&rig.worker(0).await).await;
    let [backup, dump] = ["backup", "dump"].map(|name| folder.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    fs::write(&dump, rig.tessel(&["dump"]).ok()).unwrap();
    for file in [backup, dump] {
        let up = Up::with_flags(&file.with_extension("restored"), 1, &["--restore", text(&file)]);
        let address = &up.addresses()[0];
        let list = ["jobs", "list", "jobs", "--json", "--address", address];
        assert_eq!(listed(tessel(&list).json()), listed(rig.tessel(&list[..4]).json()));
        let worker = Tessel::connect(address.as_str()).await.unwrap();
        let jobs: TWorkQueue<TCounter> = worker.lookup("jobs").await.unwrap();
        let change = async |tx: &Tx| {
            let is_kept = jobs.len(tx).await? == 1 && jobs.job(tx, "done").await?.is_some();
            tx.lookup::<Lease>("lease").await?.finish(tx).await?;
            Ok(is_kept && jobs.revive(tx, "broken").await? && jobs.len(tx).await? == 3)
        };
        assert!(worker.atomically(change).await.unwrap());
        let stock = async |tx: &Tx| jobs.claim(tx, HOUR).await?.job.unwrap().get(tx).await;
        assert_eq!(in_time(worker.atomically(stock)).await.unwrap(), 7);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_of_a_busy_queue_has_each_job_once() {
    let rig = Rig::new(1);
    let worker = rig.worker(0).await;
    let polls = worker.work_queue::<u8>(1).await.unwrap();
    let fill = async |tx: &Tx| polls.put(tx, 1).and(tx.register("polls", &polls).await);
    worker.atomically(fill).await.unwrap();
    let lists = tokio::task::spawn_blocking(move || {
        let list = |_| rig.tessel(&["jobs", "list", "polls", "--json"]).json();
        (Vec::from_iter((0..20).map(list)), rig)
    });
    while !lists.is_finished() {
        let claim = worker.atomically(async |tx| polls.claim(tx, HOUR).await);
        let lease = in_time(claim).await.unwrap().lease;
        in_time(worker.atomically(async |tx| lease.put_off(tx, Duration::ZERO).await))
            .await
            .unwrap();
    }
    for list in lists.await.unwrap().0 {
        assert_eq!(list["jobs"].as_array().unwrap().len(), 1, "{list}");
    }
}
