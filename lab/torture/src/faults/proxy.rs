//! The network between processes. Every connection to a node goes through a proxy that can inject
//! faults.
//!
//! Nodes advertise their proxies' addresses, and identify themselves in their hello. Each worker
//! has its own proxies. A cut is silent, as when packets vanish, so nothing is refused or reset.
//! Data that was sent during a cut arrives when the cut heals, even if its sender has closed the
//! connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tessel_wire::frame;
use tessel_wire::handshake::{self, Greeting, Hello};
use tessel_wire::limits::FRAME_BYTES;
use tessel_wire::worker::{Response, ToWorker};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// One end of a connection: a node's index, or a worker's slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum End {
    Node(usize),
    Worker(usize),
    /// A client that only asks for the map.
    Stranger,
}

#[derive(Default)]
pub struct Conditions {
    /// The cut directions, as pairs of sender and receiver.
    pub cuts: BTreeSet<(End, End)>,
    /// The fraction of messages between nodes that are dropped.
    pub loss: f64,
    /// The speed of each link between nodes, each way, if it is limited.
    pub mbit_per_second: Option<u32>,
    /// Workers whose next message, in either direction, is dropped. TCP never skips data, so the
    /// connection breaks too.
    pub losing: BTreeSet<End>,
    /// The nodes whose new connections go to another process, and where that process listens.
    pub detours: BTreeMap<usize, String>,
}

#[derive(Clone, Default)]
pub struct Network {
    conditions: watch::Sender<Conditions>,
}

/// A proxy in front of one node.
pub struct Proxy {
    pub listener: TcpListener,
    pub node: usize,
    pub target: String,
    pub worker: Option<Arc<WorkerRoute>>,
}

/// The worker that a proxy is kept for.
pub struct WorkerRoute {
    pub slot: usize,
    /// Whether the worker may move to the node's Unix socket, which no cut affects.
    pub local: bool,
    /// Each advertised address, and this worker's proxy to the same node.
    pub proxies: Vec<(String, String)>,
}

impl Network {
    pub fn change(&self, change: impl FnOnce(&mut Conditions)) {
        self.conditions.send_modify(change);
    }

    pub async fn serve(self, proxy: Proxy) {
        let proxy = Arc::new(proxy);
        loop {
            let Ok((caller, _)) = proxy.listener.accept().await else { continue };
            let (network, proxy) = (self.clone(), proxy.clone());
            tokio::spawn(async move { network.connect(caller, &proxy).await });
        }
    }

    async fn connect(&self, mut caller: TcpStream, proxy: &Proxy) -> io::Result<()> {
        let hello: Hello = opening(&mut caller).await?;
        let near = match (&hello, &proxy.worker) {
            (Hello::Peer { from, .. }, _) => End::Node(from.0 as usize - 1),
            (_, Some(worker)) => End::Worker(worker.slot),
            _ => End::Stranger,
        };
        let far = End::Node(proxy.node);
        self.passage(near, far).await;
        let detour = self.conditions.borrow().detours.get(&proxy.node).cloned();
        let mut node = TcpStream::connect(detour.as_ref().unwrap_or(&proxy.target)).await?;
        caller.set_nodelay(true).and(node.set_nodelay(true))?;
        open(&mut node, &hello).await?;

        let mut greeting: Greeting = opening(&mut node).await?;
        if let Greeting::Worker { socket } = &mut greeting {
            socket.take_if(|_| proxy.worker.as_ref().is_some_and(|worker| !worker.local));
        }
        self.passage(far, near).await;
        open(&mut caller, &greeting).await?;
        let route = proxy.worker.as_deref().filter(|_| matches!(greeting, Greeting::Worker { .. }));
        if let Some(route) = route {
            caller.write_all(&route.reroute(whole_frame(&mut node).await?)).await?;
        }

        let ((from_caller, to_caller), (from_node, to_node)) =
            (caller.into_split(), node.into_split());
        let there = self.carry(near, far, from_caller, to_node, None);
        let back = self.carry(far, near, from_node, to_caller, route);
        _ = tokio::join!(there, back);
        Ok(())
    }

    /// Forwards frames in one direction. Returning drops `output`, which closes the connection.
    async fn carry(
        &self,
        from: End,
        to: End,
        input: OwnedReadHalf,
        mut output: OwnedWriteHalf,
        route: Option<&WorkerRoute>,
    ) -> io::Result<()> {
        let (mut input, mut batch) = (BufReader::with_capacity(64 << 10, input), Vec::new());
        let between_nodes = matches!((from, to), (End::Node(_), End::Node(_)));
        let mut busy_until = Instant::now();
        loop {
            let frame = whole_frame(&mut input).await;
            // A cut also delays the closing of a connection.
            self.passage(from, to).await;
            if self.takes_loss(from) || self.takes_loss(to) {
                return Ok(());
            }
            let frame = match route {
                Some(route) => route.reroute(frame?),
                None => frame?,
            };
            let speed = self.conditions.borrow().mbit_per_second.filter(|_| between_nodes);
            if let Some(bits_per_us) = speed {
                let takes = Duration::from_micros(8 * frame.len() as u64) / bits_per_us;
                busy_until = busy_until.max(Instant::now()) + takes;
                // A timer cannot wait for less than a millisecond, so small frames wait together.
                if busy_until > Instant::now() + Duration::from_millis(1) {
                    output.write_all(&std::mem::take(&mut batch)).await?;
                    sleep_until(busy_until).await;
                }
            }
            if !(between_nodes && rand::random_bool(self.conditions.borrow().loss)) {
                batch.extend(frame);
            }
            if !holds_frame(input.buffer()) {
                output.write_all(&batch).await?;
                batch.clear();
            }
        }
    }

    async fn passage(&self, from: End, to: End) {
        let is_open = |conditions: &Conditions| !conditions.cuts.contains(&(from, to));
        if !is_open(&self.conditions.borrow()) {
            _ = self.conditions.subscribe().wait_for(is_open).await;
        }
    }

    fn takes_loss(&self, end: End) -> bool {
        let losing = self.conditions.borrow().losing.contains(&end);
        losing && self.conditions.send_if_modified(|conditions| conditions.losing.remove(&end))
    }
}

impl WorkerRoute {
    /// Rewrites any fallbacks in a frame to name this worker's own proxies, so that the worker cannot
    /// bypass a cut.
    fn reroute(&self, frame: Vec<u8>) -> Vec<u8> {
        let Ok(Some(mut message)) = frame::take::<ToWorker>(&mut &frame[..], FRAME_BYTES) else {
            return frame;
        };
        let fallbacks = match &mut message.response {
            Response::Welcome(welcome) => &mut welcome.fallbacks,
            Response::Fallbacks(fallbacks) => fallbacks,
            _ => return frame,
        };
        for fallback in fallbacks {
            if let Some((_, proxy)) = self.proxies.iter().find(|(public, _)| public == fallback) {
                fallback.clone_from(proxy);
            }
        }
        let mut out = Vec::new();
        frame::put(&message, &mut out);
        out
    }
}

async fn opening<T: serde::de::DeserializeOwned>(input: &mut TcpStream) -> io::Result<T> {
    let mut preamble = [0; frame::PREAMBLE_BYTES];
    input.read_exact(&mut preamble).await?;
    let bytes = [&preamble[..], &whole_frame(input).await?].concat();
    let opening = handshake::take(&mut &bytes[..], FRAME_BYTES).map_err(io::Error::other)?;
    Ok(opening.expect("the frame is whole"))
}

async fn open(output: &mut TcpStream, opening: &impl serde::Serialize) -> io::Result<()> {
    let mut bytes = Vec::new();
    handshake::put(opening, &mut bytes);
    output.write_all(&bytes).await
}

/// The next frame, with its length.
async fn whole_frame(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = input.read_u32_le().await?;
    if length as usize > FRAME_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut frame = length.to_le_bytes().to_vec();
    frame.resize(size_of::<u32>() + length as usize, 0);
    input.read_exact(&mut frame[size_of::<u32>()..]).await?;
    Ok(frame)
}

fn holds_frame(buffer: &[u8]) -> bool {
    let first = buffer.split_first_chunk();
    first.is_some_and(|(&length, rest)| rest.len() >= u32::from_le_bytes(length) as usize)
}
