//! Keeps asking a node what it has used, and so notices when it has gone.

use std::time::Duration;

use anyhow::{Result, ensure};
use tessel::Tessel;
use tokio::time::{sleep, timeout};

use super::Post;
use crate::clock::now;
use crate::record::{Record, Usage};
use crate::site::Seat;

const PERIOD: Duration = Duration::from_millis(250);
/// A machine that loses power closes no connection, so only silence tells.
const SILENCE: Duration = Duration::from_secs(3);

/// Posts the usage of the node at `seat` until no one listens.
pub async fn monitor(seat: Seat, post: Post) {
    let mut connection = None;
    let mut has_answered = false;
    loop {
        let record = match timeout(SILENCE, ask(&seat, &mut connection)).await {
            Ok(Ok(usage)) => {
                has_answered = true;
                Some(Record::Usage(usage))
            }
            _ => {
                connection = None;
                has_answered.then(|| Record::Lost { node: seat.node, noticed: now() })
            }
        };
        if post.send(record.into_iter().collect()).await.is_err() {
            return;
        }
        sleep(PERIOD).await;
    }
}

async fn ask(seat: &Seat, connection: &mut Option<Tessel>) -> Result<Usage> {
    let tessel = match connection {
        Some(tessel) => tessel,
        None => connection.insert(Tessel::connect(seat.address.as_str()).await?),
    };
    let status = tessel.status().await?;
    ensure!(status.node == seat.node, "the connection fell back on another node");
    let process = status.process;
    Ok(Usage { node: seat.node, at: now(), cpu_us: process.cpu_us, rss_bytes: process.rss_bytes })
}
