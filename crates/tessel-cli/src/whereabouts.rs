//! Has the directory record where a node has been started. [`Whereabouts`] says what that changes.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tessel::Tessel;
use tessel_placement::Whereabouts;
use tessel_server::{Node, fetch_map};
use tessel_wire::{ClusterMap, NodeId};

const TIMEOUT: Duration = Duration::from_secs(5);
const TRY_EVERY: Duration = Duration::from_secs(1);

/// Records that `node`, which listens at `address`, is `here`, as soon as the directory can be changed.
pub fn record_in_background(node: Arc<Node>, address: String, here: Whereabouts) {
    thread::spawn(move || {
        let Ok((_, me)) = node.wait_serving() else { return };
        while let Err(error) = record(&node, me, &address, &here) {
            tracing::debug!(%error, "could not record this node's machine yet");
            thread::sleep(TRY_EVERY);
        }
    });
}

fn record(node: &Node, me: NodeId, address: &str, here: &Whereabouts) -> Result<()> {
    // A folder that has made a new claim may be old, and its map with it.
    let own = fetch_map(address, TIMEOUT)?;
    if !here.record(&mut ClusterMap::clone(&own), &own, me) && !own.unrecorded.contains(&me) {
        return Ok(());
    }
    let record = |map: &mut ClusterMap| {
        here.record(map, &own, me);
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let map = runtime.block_on(async {
        let tessel = Tessel::connect(address).await?;
        let map = tessel.amend_map(record).await;
        tessel.close().await;
        map
    })?;
    tracing::info!(?here, "recorded where this node is");
    node.offer_map(map.into());
    Ok(())
}
