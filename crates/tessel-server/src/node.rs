//! A running node, as its owner sees it.

use std::any::Any;
use std::convert::Infallible;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, OnceLock};
use std::{io, thread};

use tessel_io::Input;
use tessel_node::NewMachine;
use tessel_store::Folder;
use tessel_wire::{ClusterId, ClusterMap, Member, NodeId};

use crate::acceptor::Acceptor;
use crate::driver::{Driver, Engine};
use crate::mailbox::{Mail, Mailbox};
use crate::network::Network;
use crate::reactor::Reactor;
use crate::succession::Tenure;
use crate::unjoined::UnjoinedNode;
use crate::{Listener, Memory, NodeError, Pace, Retention, seeds, system};

/// How to run a node. The default suits a lone program.
#[derive(Debug, Default)]
pub struct Config {
    /// Where to accept connections. Without a listener, only workers in this process can reach the
    /// node.
    pub listener: Option<Listener>,
    /// A name shared by nodes that fail together. By default,
    /// [`machine_identity`](crate::machine_identity).
    pub machine: Option<String>,
    /// A name shared by machines that may fail together. It is read when the node is founded.
    pub zone: String,
    /// The addresses of other nodes of the cluster. The node asks them who it is if its disk is
    /// emptied, and where the others are if they have moved.
    pub seeds: Vec<String>,
    /// How often to collect garbage. It should be the same on every node.
    pub pace: Pace,
    /// For how many collection periods the outcomes of a worker that is gone are kept. It should be
    /// the same on every node.
    pub retention: Retention,
    /// A CPU core that has been set aside for the event loop.
    pub core: Option<usize>,
    /// How much memory the process may use, and how it gives some back.
    pub memory: Memory,
}

/// A node, running on a thread of its own. Dropping this stops it, and waits.
pub struct Node {
    mailbox: Arc<Mailbox>,
    lifecycle: Arc<Lifecycle>,
}

#[derive(Default)]
struct Lifecycle {
    serving: OnceLock<Result<(ClusterId, NodeId), NodeError>>,
    ended: OnceLock<NodeError>,
}

impl Node {
    /// Starts a node. If the folder is a member's, this returns once it has been read back.
    /// Otherwise it returns at once, and the node waits for a founder or for its seeds.
    pub fn start(folder: Folder, config: Config) -> Result<Self, NodeError> {
        system::raise_file_limit();
        let is_member = folder.membership().is_some();
        let mut reactor = Reactor::new()?;
        reactor.has_cores_to_spare |= config.core.is_some();
        let (mailbox, lifecycle) = (reactor.mailbox.clone(), Arc::<Lifecycle>::default());
        thread::Builder::new().name("tessel-node".into()).spawn({
            let (mailbox, lifecycle) = (mailbox.clone(), lifecycle.clone());
            move || {
                let run = AssertUnwindSafe(|| run(folder, config, reactor, &lifecycle));
                let Err(why) = panic::catch_unwind(run).unwrap_or_else(|panic| Err(bug(&*panic)));
                if !matches!(why, NodeError::Stopped) {
                    tracing::error!("the node has stopped: {why}");
                    // A program that keeps no log would only see that its calls reach no node.
                    if !tracing::enabled!(tracing::Level::ERROR)
                        && lifecycle.serving.get().is_some()
                    {
                        _ = writeln!(
                            io::stderr(),
                            "tessel: this program's node has stopped: {why}"
                        );
                    }
                }
                mailbox.close();
                lifecycle.serving.get_or_init(|| Err(why.clone()));
                lifecycle.ended.get_or_init(|| why);
            }
        })?;
        let node = Self { mailbox, lifecycle };
        if is_member {
            node.wait_serving()?;
        }
        Ok(node)
    }

    /// Waits until the node is a member, and takes workers.
    pub fn wait_serving(&self) -> Result<(ClusterId, NodeId), NodeError> {
        self.lifecycle.serving.wait().clone()
    }

    /// A connection for a worker in this process, which begins with a hello like any other. If the
    /// node has stopped, the connection is already closed.
    pub fn attach(&self) -> io::Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        self.mailbox.post(Mail::Attach(ours));
        Ok(theirs)
    }

    /// Tells the node of a map that this process has just committed to the directory.
    pub fn offer_map(&self, map: Arc<ClusterMap>) {
        self.mailbox.post(Mail::Input(Input::Map(map)));
    }

    /// Tells the node to transfer its leaderships, finish its workers' commits and stop. Does not
    /// wait.
    pub fn retire(&self) {
        self.mailbox.post(Mail::Input(Input::Retire));
    }

    /// Tells the node to stop once it has passed on its workers' goodbyes, and does not wait.
    pub fn part(&self) {
        self.mailbox.post(Mail::Input(Input::Part));
    }

    /// Tells the node to stop at once, and does not wait.
    pub fn stop(&self) {
        self.mailbox.post(Mail::Stop(NodeError::Stopped));
    }

    /// Waits until the node has ended, and let go of its port and its folder. It is an error if
    /// anything but [`Node::stop`], [`Node::part`] or [`Node::retire`] ended it.
    pub fn wait(&self) -> Result<(), NodeError> {
        match self.lifecycle.ended.wait() {
            NodeError::Stopped => Ok(()),
            error => Err(error.clone()),
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
        self.lifecycle.ended.wait();
    }
}

fn run(
    mut folder: Folder,
    config: Config,
    mut reactor: Reactor,
    lifecycle: &Lifecycle,
) -> Result<Infallible, NodeError> {
    let Config { listener, machine, zone, mut seeds, pace, retention, core, memory } = config;
    let address = listener.as_ref().map_or("", Listener::address).to_owned();
    let bound = listener.as_ref().map(|listener| listener.local_addr().to_string());
    seeds.retain(|seed| *seed != address && Some(seed) != bound.as_ref());
    let mailbox = reactor.mailbox.clone();
    let has_siblings = listener.as_ref().is_some_and(|listener| listener.shared.is_some());
    let mut acceptor = Acceptor::new(listener, reactor.registry()?)?;
    let machine = machine.unwrap_or_else(crate::machine_identity);
    if folder.membership().is_none() {
        let _asking = seeds::find_map(&seeds, mailbox.clone())?;
        let candidate = Member {
            address: address.clone(),
            machine: machine.clone(),
            zone,
            permanent: true,
            token: folder.token()?,
        };
        UnjoinedNode::new(&mut folder, &mut acceptor, candidate, memory).run(&mut reactor)?;
    }
    Tenure::prepare(&mut folder, &address, &seeds, has_siblings)?;
    let (identity, map) = folder.membership().expect("only members leave the lobby");
    let (cluster, node) = (map.cluster, identity.node);
    let machine = NewMachine::of(machine, &map, node);
    let _hearing = seeds::hear_all(&seeds, cluster, mailbox.clone())?;
    let _asking = seeds::check_cluster(&seeds, cluster, mailbox.clone())?;
    let engine = Engine::start(folder, node, map.clone(), machine, (pace, retention, memory), &mailbox)?;
    // A second thread would share the core that the first is pinned to.
    let may_split = reactor.has_cores_to_spare && core.is_none() && crate::x("SPLIT", 1) == 1;
    let driver = Driver { network: Network::new(node, map, reactor, acceptor)?, engine, may_split };
    // Pin the thread only now, so that the threads that it has started do not inherit the core.
    core.map(system::settle_on).transpose()?;
    tracing::info!(%node, %cluster, "serving");
    lifecycle.serving.get_or_init(|| Ok((cluster, node)));
    driver.run()
}

fn bug(panic: &(dyn Any + Send)) -> NodeError {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    NodeError::Panicked(text.or(panic.downcast_ref().copied()).unwrap_or("a panic").to_owned())
}
