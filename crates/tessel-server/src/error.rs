//! Why a node did not start, or stopped.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tessel_store::StoreError;
use tessel_wire::format::Unsupported;
use tessel_wire::{AddressClaim, ClusterId, HostId, NodeId};

/// Why a node did not start, or stopped.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NodeError {
    /// The address is malformed, taken, or not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(String, Arc<io::Error>),
    /// The address to advertise is malformed, or has a wildcard for its host or port.
    #[error("others cannot dial `{0}`; advertise the HOST:PORT at which they reach this node")]
    Undiallable(String),
    /// A node that only its own machine can reach asked to join a cluster that has other machines.
    #[error(
        "this node's address, {own}, is on loopback, where the member at {other} cannot reach it; \
         listen on, and advertise, an address that the cluster's other machines can reach"
    )]
    OnLoopback {
        /// The joiner's address.
        own: String,
        /// The address of a member on another machine.
        other: String,
    },
    /// Without TLS, the node would obey anyone who can reach this address.
    #[error(
        "{0} can be reached from other machines, and there is no TLS; make certificates with \
         `tessel certs` and name the node's with --tls, or give --insecure on a trusted network"
    )]
    Exposed(String),
    /// The node's certificates are missing, have expired or are not a node's.
    #[error(transparent)]
    Certificates(#[from] tessel_tls::FolderError),
    /// The data folder could not be read or written.
    #[error(transparent)]
    Store(Arc<StoreError>),
    /// Most of the seeds that the node asked are in another cluster, and none is in the folder's.
    #[error(
        "this folder belongs to cluster {ours}, but the node at {seed} is in cluster {theirs}; \
         start this node on its own folder, or on an empty one"
    )]
    OtherCluster {
        /// The folder's cluster.
        ours: ClusterId,
        /// One seed that disagrees.
        seed: String,
        /// That seed's cluster.
        theirs: ClusterId,
    },
    /// The cluster has removed this node, or declared it gone.
    #[error(
        "node {0} was removed from its cluster, and its folder can never be used again; \
         to add this machine back, empty the folder and join as a new node"
    )]
    Dismissed(NodeId),
    /// It was started at a new address, but the same node still answers at an earlier one.
    #[error(
        "node {node} is still running at {address}, from another copy of this folder; stop it \
         before starting the node at a new address"
    )]
    AlreadyRunning {
        /// The folder's node.
        node: NodeId,
        /// Where it answered.
        address: String,
    },
    /// The node has heard of this later claim of its own. It reports that as [`Self::Replaced`], once it
    /// has marked its folder.
    #[error("another process has taken this node's place")]
    Superseded(AddressClaim),
    /// Another process has since been started as the same node, and has taken its place.
    #[error(
        "node {node} has since been started {}, on another folder, so this folder is retired and \
         may lack later commits; leave it stopped. To run the node here again, wait until every \
         other node is healthy, stop the other process, and then empty this folder or delete {}",
        address.as_ref().map_or("elsewhere".into(), |address| format!("at {address}")),
        mark.display()
    )]
    Replaced {
        /// The folder's node.
        node: NodeId,
        /// Where the other process is, if that is known to be another address.
        address: Option<String>,
        /// The file that keeps the folder from starting.
        mark: PathBuf,
    },
    /// The cluster is on one machine, and the node was given an address on another.
    #[error(
        "node {node}'s cluster is on one machine and stays there, but {seed} is neither a member's \
         address nor this machine's; take it out of --peers or --join. To move to three machines, \
         take a `tessel backup` and restore it there. If the cluster has grown since this folder was \
         last used, start the node on an empty one"
    )]
    PeerElsewhere {
        /// The folder's node.
        node: NodeId,
        /// The address.
        seed: String,
    },
    /// The cluster grew under release 0.4, and the folder is from before that.
    #[error(
        "node {0}'s folder is from before its cluster grew from one machine or one replica, so it \
         holds another, older cluster; move it aside, and start the node on an empty folder with \
         --peers"
    )]
    Outgrown(NodeId),
    /// The folder can serve a host with no other machine, and was copied or moved while it was in use.
    #[error(
        "node {node} may still be running at {address}, on the folder that this one came from, and \
         no other node could stop both from serving host {host}; make sure that the original has \
         stopped for good, and then delete {}",
        mark.display()
    )]
    MayBeRunning {
        /// The folder's node.
        node: NodeId,
        /// A host whose only replica it has.
        host: HostId,
        /// Where it last ran.
        address: String,
        /// The file that keeps the folder from starting.
        mark: PathBuf,
    },
    /// The cluster has been upgraded to a format that this build does not know.
    #[error("the cluster is in {0}")]
    Outdated(Unsupported),
    /// The node was given a CPU core that it is not allowed to use.
    #[error("the node cannot run on core {0}; give --core one that this machine lets it use")]
    NoSuchCore(usize),
    /// The operating system refused something that a node cannot do without.
    #[error("the node's event loop failed: {0}")]
    System(Arc<io::Error>),
    /// One of Tessel's own invariants was broken.
    #[error("the node stopped on a bug in Tessel: {0}")]
    Panicked(String),
    /// The node was told to stop before it could serve.
    #[error("the node was stopped")]
    Stopped,
}

impl From<StoreError> for NodeError {
    fn from(error: StoreError) -> Self {
        Self::Store(Arc::new(error))
    }
}

impl From<io::Error> for NodeError {
    fn from(error: io::Error) -> Self {
        Self::System(Arc::new(error))
    }
}
