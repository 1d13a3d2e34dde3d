//! Polls a node for its resource use and its hosts' leaders, and notices when the node is lost.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use tessel::Tessel;
use tessel::status::NodeStatus;
use tokio::time::{sleep, timeout};

use crate::clock::now;
use crate::kernel::packets_sent;
use crate::record::{Lead, Packets, Record, RecordSender, Usage};
use crate::testbed::Endpoint;

const PERIOD: Duration = Duration::from_millis(250);
/// Hundreds of nodes on one machine are polled less often, so that the polls do not disturb the run.
const PERIOD_PER_NODE: Duration = Duration::from_millis(2);
/// A machine that loses power closes no connection, so only a timeout can detect it.
const SILENCE: Duration = Duration::from_secs(3);

/// Sends the usage of the node at `endpoint` until the receiver is dropped. This machine polls so many `nodes`.
pub async fn monitor(endpoint: Endpoint, nodes: usize, sender: RecordSender) {
    let mut connection = None;
    let mut has_answered = false;
    let mut terms_seen = BTreeSet::new();
    loop {
        let mut records = Vec::new();
        match timeout(SILENCE, ask(&endpoint, &mut connection)).await {
            Ok(Ok(NodeStatus { node, process, copies: replicas, .. })) => {
                has_answered = true;
                let (at, cpu_us, rss_bytes) = (now(), process.cpu_us, process.rss_bytes);
                records.push(Record::Usage(Usage { node, at, cpu_us, rss_bytes }));
                for hosted in replicas.iter().filter(|hosted| hosted.replica.leader.is_some()) {
                    let (host, term) = (hosted.host, hosted.replica.term.0);
                    if terms_seen.insert((host, term)) {
                        records.push(Record::Lead(Lead { host, term, at }));
                    }
                }
            }
            _ => {
                connection = None;
                let lost = Record::Lost { node: endpoint.node, noticed: now() };
                records.extend(has_answered.then_some(lost));
            }
        }
        if sender.send(records).await.is_err() {
            return;
        }
        sleep(PERIOD.max(PERIOD_PER_NODE * nodes as u32)).await;
    }
}

/// Sends this machine's packet count until the receiver is dropped.
pub async fn count_packets(place: usize, sender: RecordSender) {
    while let Some(sent) = packets_sent()
        && sender.send(vec![Record::Packets(Packets { place, at: now(), sent })]).await.is_ok()
    {
        sleep(PERIOD).await;
    }
}

async fn ask(endpoint: &Endpoint, connection: &mut Option<Tessel>) -> Result<NodeStatus> {
    let tessel = match connection {
        Some(tessel) => tessel,
        None => connection.insert(Tessel::connect(endpoint.address.as_str()).await?),
    };
    let status = tessel.status().await?;
    ensure!(status.node == endpoint.node, "the connection fell back on another node");
    Ok(status)
}
