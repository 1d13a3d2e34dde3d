//! A local cluster, set up so that every kind of fault can be injected into it.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use tessel_launch::{Cluster, Plan};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::clock::{COLLECT_EVERY, SECOND};
use crate::faults::proxy::{Network, Proxy, WorkerRoute};
use crate::faults::shim::Shim;

/// Small enough that snapshots are taken, and sent to replicas that lag, all through a run.
const LOG_LIMIT: &str = "1MiB";

pub struct Testbed {
    pub cluster: Cluster,
    pub network: Network,
    pub shim: Shim,
    /// For each slot, the addresses that its worker connects to.
    pub routes: Vec<String>,
}

impl Testbed {
    pub fn start(runtime: &Runtime, run: &Path, nodes: usize, slots: usize) -> Result<Self> {
        let (network, shim) = (Network::default(), Shim::install(run)?);
        let (listeners, public) = listen(runtime, nodes)?;
        let mut plan = Plan::new(tessel_launch::server_program()?, run.join("cluster"), nodes);
        plan.advertise.clone_from(&public);
        let pace = (COLLECT_EVERY as f64 / SECOND as f64).to_string();
        plan.args = ["--log-limit", LOG_LIMIT, "--reclaim-every", &pace].map(Into::into).into();
        // The last reading resolves every doubt again, long after some of their workers were killed.
        plan.args.extend(["--keep-outcomes".into(), u32::MAX.to_string()]);
        plan.env = shim.env();
        let mut cluster = plan.lay_out()?;

        let targets = cluster.addresses();
        let open = |listeners: Vec<TcpListener>, worker: Option<Arc<WorkerRoute>>| {
            for (node, listener) in listeners.into_iter().enumerate() {
                let proxy =
                    Proxy { listener, node, target: targets[node].clone(), worker: worker.clone() };
                runtime.spawn(network.clone().serve(proxy));
            }
        };
        open(listeners, None);
        let mut routes = Vec::new();
        for slot in 0..slots {
            let (listeners, own) = listen(runtime, nodes)?;
            routes.push(route(&own, slot));
            let proxies = public.iter().cloned().zip(own).collect();
            open(listeners, Some(Arc::new(WorkerRoute { slot, local: slot % 2 == 1, proxies })));
        }
        cluster.start()?;
        Ok(Self { cluster, network, shim, routes })
    }
}

/// All the addresses, starting at a different one for each slot.
pub fn route(addresses: &[String], slot: usize) -> String {
    let (before, after) = addresses.split_at(slot % addresses.len());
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
