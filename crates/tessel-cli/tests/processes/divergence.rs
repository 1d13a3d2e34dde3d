//! Old folders that come back to a restored cluster, and replicas whose states differ.

use std::fs;
use std::path::Path;
use std::sync::mpsc;

use serde_json::Value;
use tempfile::TempDir;
use tessel::{HostId, TVar, Tessel};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot};
use tessel_launch::{Cluster, Plan};
use tessel_state::State;
use tessel_store::Folder;

use crate::inside::get;
use crate::rig::{BINARY, PATIENCE, Rig, eventually, in_time, read, tessel, text};

/// A cluster restored from a backup that has one account on each host.
struct Restored {
    cluster: Cluster,
    /// All that the second node's folder held before the restore.
    token: Vec<u8>,
    dir: TempDir,
}

impl Restored {
    async fn new(nodes: usize) -> Self {
        let (rig, dir) = (Rig::new(nodes), tempfile::tempdir().unwrap());
        let (worker, file) = (rig.worker(0).await, dir.path().join("backup"));
        for host in 1..=nodes as u32 {
            let account = worker.on(HostId(host)).var(100_i64).await.unwrap();
            worker.register(&format!("account/{host}"), &account).await.unwrap();
        }
        rig.tessel(&["backup", text(&file), "--timeout", "50"]).ok();

        let plan = Plan { pages: true, ..Plan::new(BINARY, dir.path().join("new"), nodes) };
        let mut cluster = plan.lay_out().unwrap();
        (0..nodes).for_each(|index| cluster.node_mut(index).restart().unwrap());
        let token = cluster.node(1).dir().join("token");
        let token = eventually("the node draws its token", || fs::read(&token).ok());
        tessel(&["restore", text(&file), &cluster.addresses().join(",")]).ok();
        cluster.wait_until_settled(PATIENCE).unwrap();
        Self { cluster, token, dir }
    }

    /// Stops the second node, and leaves it the folder that it had before the restore.
    fn bring_back_old_folder(&mut self) {
        let seed = self.cluster.node(0).address().to_owned();
        let node = self.cluster.node_mut(1);
        node.kill();
        fs::remove_dir_all(node.dir().join("store")).unwrap();
        fs::write(node.dir().join("token"), &self.token).unwrap();
        node.add_flags(&["--join", &seed]);
    }

    async fn audit(&self) {
        let worker = Tessel::connect(self.cluster.node(0).address()).await.unwrap();
        for host in 1..=self.cluster.nodes().len() {
            let account: TVar<i64> = in_time(async {
                loop {
                    match worker.lookup(&format!("account/{host}")).await {
                        Err(tessel::Error::Unreachable(_)) => tokio::task::yield_now().await,
                        found => return found.unwrap(),
                    }
                }
            })
            .await;
            assert_eq!(read(&worker, &account).await, 100);
        }
    }

    fn status(&self) -> Value {
        let status = tessel(&["status", "--json", "-a", &self.cluster.addresses().join(",")]);
        serde_json::from_slice(&status.output().stdout).unwrap()
    }
}

/// Empties the snapshot of `host` in a folder, and leaves it at the same point of the log.
fn empty_snapshot(folder: &Path, host: HostId) {
    let (sender, events) = mpsc::channel();
    let notify = move |event: Result<_, _>| _ = sender.send(event.unwrap());
    let (store, stored) = Folder::open(folder).unwrap().start(notify).unwrap();
    let point = stored[&host].snapshot.as_ref().unwrap().point;
    let snapshot = Snapshot { point, state: State::founding(host) };
    store.submit([DiskJob::Snapshot(host, Box::new(snapshot))]);
    events.iter().find(|event| matches!(event, DiskEvent::Saved(..))).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_from_before_a_restore_joins_as_a_blank_replica() {
    let mut restored = Restored::new(3).await;
    restored.bring_back_old_folder();
    restored.cluster.node_mut(1).restart().unwrap();
    restored.cluster.wait_until_settled(PATIENCE).unwrap();
    restored.audit().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_from_before_a_restore_is_refused_if_no_one_could_rebuild_it() {
    let mut restored = Restored::new(2).await;
    restored.bring_back_old_folder();
    let command: Vec<_> = restored.cluster.node(1).command().iter().map(String::as_str).collect();
    tessel(&command[1..]).fails_with("host 2 has no other replica");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_differs_is_reported_everywhere_and_serves_nothing_until_it_is_replaced() {
    let mut restored = Restored::new(3).await;
    let node = restored.cluster.node_mut(1);
    node.kill();
    empty_snapshot(node.dir(), HostId(2));
    node.restart().unwrap();

    let node = restored.cluster.node(1);
    let is_unready = |(code, why): &(u16, String)| *code == 503 && why.contains("2 has diverged");
    eventually("it is not ready", || Some(get(node, "/ready")).filter(is_unready));
    assert!(get(node, "/metrics").1.contains("tessel_copy_divergent{host=\"2\"} 1"));
    let has_logged = || fs::read_to_string(node.log()).unwrap().contains("HAS DIVERGED");
    eventually("it logs that", || has_logged().then_some(()));
    let status = restored.status();
    assert!(status["problems"][0].as_str().unwrap().contains("host 2 on node 2 has diverged"));
    assert_eq!(status["hosts"][2]["copies"][0]["divergent"], true);
    restored.audit().await;

    // This is what `tessel status` advises.
    let node = restored.cluster.node_mut(1);
    node.kill();
    fs::rename(node.dir(), restored.dir.path().join("kept")).unwrap();
    node.restart().unwrap();
    let is_healthy = |status: &Value| status["problems"].as_array().is_some_and(Vec::is_empty);
    eventually("all is well", || Some(restored.status()).filter(is_healthy));
    assert_eq!(restored.status()["hosts"][2]["leader"], 2);
    restored.audit().await;
}
