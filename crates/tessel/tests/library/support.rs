//! Clusters for tests, and a connection that can be cut.

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockFilter, SockRef};
use tempfile::TempDir;
use tessel::status::Role;
use tessel::{NodeOptions, TVar, Tessel};
use tessel_launch::Claim;
use tessel_server::{Config, Listener, Node};
use tessel_store::Folder;
use tessel_wire::handshake::{self, Greeting};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(90);
/// Long enough for something that must not happen to show itself, most of the time.
pub const A_WHILE: Duration = Duration::from_millis(300);

/// Three nodes, each with a replica of every host.
pub struct Cluster {
    nodes: Vec<Option<Node>>,
    ports: Vec<Claim>,
    folder: TempDir,
}

impl Cluster {
    pub fn start() -> Self {
        let (ports, folder) = (Claim::any(3).unwrap(), tempfile::tempdir().unwrap());
        let mut cluster = Self { nodes: vec![None, None, None], ports, folder };
        (0..3).for_each(|node| cluster.restart(node));
        let addresses: Vec<_> = cluster.ports.iter().map(Claim::address).collect();
        tessel_server::found_cluster(&addresses, PATIENCE).unwrap();
        cluster
    }

    pub fn address(&self, node: usize) -> String {
        self.ports[node].address()
    }

    pub async fn worker(&self, node: usize) -> Tessel {
        Tessel::connect(self.address(node)).await.unwrap()
    }

    /// Waits until every replica takes part, so that any one node may be stopped.
    pub async fn settle(&self) {
        for node in 0..3 {
            settle(&self.worker(node).await).await;
        }
    }

    pub fn stop(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    pub fn restart(&mut self, node: usize) {
        self.stop(node);
        let folder = Folder::open(&self.folder.path().join(node.to_string())).unwrap();
        let listener = Some(Listener::bind(&self.address(node)).unwrap());
        let config = Config { listener, ..Config::default() };
        self.nodes[node] = Some(Node::start(folder, config).unwrap());
    }
}

/// Waits until each replica on this connection's node follows a leader.
pub async fn settle(tessel: &Tessel) {
    eventually(async || {
        let (status, map) = (tessel.status().await.unwrap(), tessel.map().await.unwrap());
        status.copies.len() == map.replicas_on(status.node).count()
            && (status.copies.iter().map(|hosted| &hosted.replica))
                .all(|it| matches!(it.role, Role::Follower | Role::Leader) && it.leader.is_some())
    })
    .await;
}

/// A cluster of one, inside this process.
pub async fn alone() -> (Tessel, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Tessel::open(folder.path()).await.unwrap(), folder)
}

/// As [`alone`], but others can connect, and it looks for garbage this often.
pub async fn listening(reclaim_every: Duration) -> (Tessel, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let options = NodeOptions::new(folder.path()).listen("127.0.0.1:0");
    (options.reclaim_every(reclaim_every).open().await.unwrap(), folder)
}

/// Two programs that are nodes. The host of `there` has no other replica, so closing that loses it.
pub struct Pair {
    pub here: Tessel,
    pub there: Tessel,
    pub folders: [TempDir; 2],
}

impl Pair {
    pub async fn start() -> Self {
        let (here, first) = listening(Duration::from_secs(60)).await;
        let second = tempfile::tempdir().unwrap();
        let there = NodeOptions::new(second.path()).join(here.address().unwrap()).open().await;
        eventually(async || here.hosts().await.unwrap().len() == 2).await;
        Self { here, there: there.unwrap(), folders: [first, second] }
    }
}

/// Runs `test` twice: with `here` and `there` on one host, and then on two nodes and their hosts.
pub async fn on_one_host_and_two(test: impl AsyncFn(Tessel, Tessel)) {
    let (tessel, _folder) = alone().await;
    in_time(test(tessel.clone(), tessel)).await;
    let cluster = Cluster::start();
    cluster.settle().await;
    in_time(test(cluster.worker(0).await, cluster.worker(1).await)).await;
}

pub async fn in_time<T>(work: impl Future<Output = T>) -> T {
    timeout(PATIENCE, work).await.expect("it hung")
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    in_time(async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// Waits until `count` transactions are parked at this connection's node.
pub async fn parked(tessel: &Tessel, count: u64) {
    eventually(async || tessel.status().await.unwrap().gateway.parked == count).await;
}

pub async fn get<T: Serialize + DeserializeOwned>(tessel: &Tessel, var: &TVar<T>) -> T {
    tessel.atomically(async |tx| var.read(tx).await).await.unwrap()
}

pub async fn set<T: tessel::Storable>(tessel: &Tessel, var: &TVar<T>, value: T) {
    tessel.atomically(async |tx| var.write(tx, &value)).await.unwrap();
}

/// What a [`Cable`] lets through.
#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    Both,
    /// Both, at under a megabyte a second.
    Slow,
    RequestsOnly,
    Nothing,
}

/// A TCP route to a node, which hides the node's Unix socket.
pub struct Cable {
    pub address: String,
    flow: Arc<watch::Sender<Flow>>,
    task: JoinHandle<()>,
}

impl Cable {
    pub async fn to(node: String) -> Self {
        Self::from(TcpListener::bind("127.0.0.1:0").await.unwrap(), node)
    }

    /// As with a wrong MTU, no packet of over 1,000 bytes from the worker gets through.
    pub async fn that_loses_large_packets(node: String) -> Self {
        const LOSE_LARGE: [SockFilter; 4] = [
            SockFilter::new(0x80, 0, 0, 0),        // Load the packet's length.
            SockFilter::new(0x25, 0, 1, 1000),     // If it is greater,
            SockFilter::new(0x06, 0, 0, 0),        // keep none of the packet,
            SockFilter::new(0x06, 0, 0, u32::MAX), // and otherwise all.
        ];
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        SockRef::from(&listener).attach_filter(&LOSE_LARGE).unwrap();
        Self::from(listener, node)
    }

    fn from(listener: TcpListener, node: String) -> Self {
        let address = listener.local_addr().unwrap().to_string();
        let flow = Arc::new(watch::Sender::new(Flow::Both));
        let flows = flow.subscribe();
        let task = tokio::spawn(async move {
            let mut carried = tokio::task::JoinSet::new();
            while let Ok((worker, _)) = listener.accept().await {
                carried.spawn(carry(worker, node.clone(), flows.clone()));
            }
        });
        Self { address, flow, task }
    }

    /// What is not let through is lost.
    pub fn allow(&self, flow: Flow) {
        self.flow.send_replace(flow);
    }
}

impl Drop for Cable {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn carry(
    worker: TcpStream,
    node: String,
    flow: watch::Receiver<Flow>,
) -> std::io::Result<()> {
    let node = TcpStream::connect(node).await?;
    worker.set_nodelay(true).and(node.set_nodelay(true))?;
    let ((from_worker, mut to_worker), (mut from_node, to_node)) =
        (worker.into_split(), node.into_split());
    let responses = async {
        from_node.read_exact(&mut [0; tessel_wire::frame::PREAMBLE_BYTES]).await?;
        let mut greeting = vec![0; from_node.read_u32_le().await? as usize];
        from_node.read_exact(&mut greeting).await?;
        greeting.clear();
        handshake::put(&Greeting::Worker { socket: None }, &mut greeting);
        if matches!(*flow.borrow(), Flow::Both | Flow::Slow) {
            to_worker.write_all(&greeting).await?;
        }
        pump(from_node, to_worker, &flow, |it| matches!(it, Flow::Both | Flow::Slow)).await
    };
    tokio::select! {
        ended = pump(from_worker, to_node, &flow, |it| it != Flow::Nothing) => ended,
        ended = responses => ended,
    }
}

async fn pump(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    flow: &watch::Receiver<Flow>,
    is_open: impl Fn(Flow) -> bool,
) -> std::io::Result<()> {
    let mut bytes = vec![0; 4096];
    loop {
        match from.read(&mut bytes).await? {
            0 => return Ok(()),
            count if is_open(*flow.borrow()) => to.write_all(&bytes[..count]).await?,
            _ => {}
        }
        if *flow.borrow() == Flow::Slow {
            sleep(Duration::from_millis(5)).await;
        }
    }
}
