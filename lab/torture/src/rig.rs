//! A local cluster, set up so that every fault can be done to it.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tessel_launch::{Cluster, Plan};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::clock::{SECOND, TRACE_EVERY};
use crate::faults::proxy::{Door, Guest, Network};
use crate::faults::shim::Shim;

/// Small enough that snapshots are taken, and sent to replicas that lag, all through a run.
const LOG_LIMIT: &str = "1MiB";

pub struct Rig {
    pub cluster: Cluster,
    pub network: Network,
    pub shim: Shim,
    /// For each seat, the addresses that its worker connects to.
    pub routes: Vec<String>,
}

impl Rig {
    pub fn start(runtime: &Runtime, run: &Path, nodes: usize, seats: usize) -> Result<Self> {
        let (network, shim) = (Network::default(), Shim::install(run)?);
        let (listeners, public) = listen(runtime, nodes)?;
        let mut plan = Plan::new(tessel_launch::server_program()?, run.join("cluster"), nodes);
        plan.advertise.clone_from(&public);
        let pace = (TRACE_EVERY as f64 / SECOND as f64).to_string();
        plan.args = ["--log-limit", LOG_LIMIT, "--reclaim-every", &pace].map(Into::into).into();
        // The last reading resolves every doubt again, long after some of their workers were killed.
        plan.args.extend(["--keep-outcomes".into(), u32::MAX.to_string()]);
        plan.env = shim.env();
        let mut cluster = plan.lay_out()?;

        let targets = cluster.addresses();
        let open = |listeners: Vec<TcpListener>, guest: Option<Arc<Guest>>| {
            for (node, listener) in listeners.into_iter().enumerate() {
                let door =
                    Door { listener, node, target: targets[node].clone(), guest: guest.clone() };
                runtime.spawn(network.clone().serve(door));
            }
        };
        open(listeners, None);
        let mut routes = Vec::new();
        for seat in 0..seats {
            let (listeners, own) = listen(runtime, nodes)?;
            routes.push(route(&own, seat));
            let doors = public.iter().cloned().zip(own).collect();
            open(listeners, Some(Arc::new(Guest { seat, local: seat % 2 == 1, doors })));
        }
        cluster.start()?;
        Ok(Self { cluster, network, shim, routes })
    }
}

/// All the addresses, starting at a different one for each seat.
pub fn route(addresses: &[String], seat: usize) -> String {
    let (before, after) = addresses.split_at(seat % addresses.len());
    [after, before].concat().join(",")
}

fn listen(runtime: &Runtime, count: usize) -> Result<(Vec<TcpListener>, Vec<String>)> {
    let listen = |_| {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let address = listener.local_addr()?.to_string();
        Ok((listener, address))
    };
    (0..count).map(listen).collect()
}
