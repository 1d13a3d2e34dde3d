//! Describes a cluster to start, and takes the first steps: locking its folder and claiming its
//! ports.

use std::path::PathBuf;
use std::time::Duration;

use tessel_store::StoreError;
use tessel_wire::NodeId;

use crate::folder::{Folder, Layout};
use crate::node::Launcher;
use crate::{Claim, Cluster, Error, Node, retry_briefly};

/// Enough for a node to find the cluster while a few others are down too.
const SEEDS: usize = 8;

/// A local cluster, before it is started.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `tessel` program.
    pub binary: PathBuf,
    /// Where the cluster keeps everything. If it holds a cluster already, that one is started.
    pub dir: PathBuf,
    /// How many nodes.
    pub nodes: usize,
    /// How many hosts a new cluster has, if not the usual number.
    pub hosts: Option<usize>,
    /// The first of consecutive ports to listen on, or nothing to choose free ones.
    pub first_port: Option<u16>,
    /// Empty, or the address at which the others reach each node, such as a proxy's.
    pub advertise: Vec<String>,
    /// Whether each node serves the live page and its metrics, on a free port.
    pub pages: bool,
    /// More flags for every `tessel node`.
    pub args: Vec<String>,
    /// More environment variables for every node.
    pub env: Vec<(String, String)>,
    /// Empty, or the processors that the nodes share.
    pub cpus: Vec<usize>,
    /// Whether each node gets one of those processors, in rotation.
    pub one_cpu_each: bool,
    /// Whether the caller will restore a backup to the nodes. No empty cluster is then ever founded there.
    pub is_restored: bool,
    /// How long starting may take.
    pub timeout: Duration,
}

impl Plan {
    /// `nodes` nodes on free ports.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>, nodes: usize) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            nodes,
            hosts: None,
            first_port: None,
            advertise: Vec::new(),
            pages: false,
            args: Vec::new(),
            env: Vec::new(),
            cpus: Vec::new(),
            one_cpu_each: false,
            is_restored: false,
            timeout: Duration::from_secs(120),
        }
    }

    /// Starts the cluster, and waits until it is ready.
    pub fn start(self) -> Result<Cluster, Error> {
        let mut cluster = self.lay_out()?;
        cluster.start()?;
        Ok(cluster)
    }

    /// Takes the folder and the ports, but starts nothing.
    ///
    /// If this process has an [identity](tessel_tls::identity), the nodes share it.
    pub fn lay_out(mut self) -> Result<Cluster, Error> {
        self.check()?;
        if let Some(identity) = tessel_tls::identity()? {
            identity.check_for_node()?;
            self.args.extend(["--tls".to_owned(), identity.folder().display().to_string()]);
        }
        let folder = Folder::open(&self.dir)?;
        let (mut layout, mut claims) = match folder.load()? {
            Some(layout) => self.reclaim(layout, &folder)?,
            None => self.claim()?,
        };
        if layout.is_restored && !self.is_restored && !folder.has_member()? {
            return Err(Error::RestoreUnfinished(folder.path().into()));
        }
        layout.is_restored |= self.is_restored;
        folder.save(&layout)?;

        let listen: Vec<_> = claims.iter().map(Claim::address).collect();
        let public = if layout.advertise.is_empty() { &listen } else { &layout.advertise };
        let members: Vec<_> = (public.iter().enumerate())
            .filter(|&(index, _)| !was_removed(&folder, NodeId(index as u32 + 1)))
            .collect();
        let pages = Claim::any(if self.pages { self.nodes } else { 0 })?;
        let timeout = self.timeout;
        let launcher = Launcher::new(self)?;
        let nodes = listen.iter().enumerate().map(|(index, address)| {
            let mut flags = flags(index, &layout.advertise, &members);
            flags.extend(
                pages.get(index).into_iter().flat_map(|it| ["--http".into(), it.address()]),
            );
            Node::new(NodeId(index as u32 + 1), address.clone(), flags, &folder, launcher.clone())
        });
        let nodes = nodes.collect();
        claims.extend(pages);
        Ok(Cluster { nodes, layout, timeout, folder, claims })
    }

    fn check(&self) -> Result<(), Error> {
        let fits = |first: u16| first > 0 && self.nodes <= usize::from(u16::MAX - first) + 1;
        let complaint = if self.nodes == 0 {
            "a cluster needs at least one node"
        } else if !self.first_port.is_none_or(fits) {
            "the nodes' ports must all be between 1 and 65535"
        } else if ![0, self.nodes].contains(&self.advertise.len()) {
            "either every node or none must be given an address to advertise"
        } else {
            return Ok(());
        };
        Err(Error::Plan(complaint))
    }

    fn claim(&self) -> Result<(Layout, Vec<Claim>), Error> {
        let claims = match self.first_port {
            Some(first) => claim_all((first..=u16::MAX).take(self.nodes))?,
            None => Claim::any(self.nodes)?,
        };
        let ports = claims.iter().map(Claim::port).collect();
        Ok((
            Layout { ports, advertise: self.advertise.clone(), founded: false, is_restored: false },
            claims,
        ))
    }

    fn reclaim(&self, layout: Layout, folder: &Folder) -> Result<(Layout, Vec<Claim>), Error> {
        let dir = folder.path().to_owned();
        if layout.ports.len() != self.nodes {
            return Err(Error::WrongSize { dir, found: layout.ports.len(), asked: self.nodes });
        }
        let other_ports = self.first_port.is_some_and(|first| first != layout.ports[0]);
        if other_ports || !(self.advertise.is_empty() || self.advertise == layout.advertise) {
            return Err(Error::WrongAddresses(dir));
        }
        let claims = claim_all(layout.ports.iter().copied())?;
        Ok((layout, claims))
    }
}

fn claim_all(ports: impl Iterator<Item = u16>) -> Result<Vec<Claim>, Error> {
    ports.map(Claim::exactly).collect()
}

/// Whether `node` has been removed from the cluster. It is then left out of `--peers`.
fn was_removed(folder: &Folder, node: NodeId) -> bool {
    let membership = open_data(folder, node).and_then(|data| data.membership());
    membership.is_some_and(|(me, map)| map.has_dismissed(me.node))
}

/// Opens the data of `node`, if it has any. A node that was just killed may let go of its port before
/// its lock, so this gives it a moment.
fn open_data(folder: &Folder, node: NodeId) -> Option<tessel_store::Folder> {
    let data = Some(folder.data_of(node)).filter(|data| data.exists())?;
    retry_briefly(|| match tessel_store::Folder::open(&data) {
        Err(StoreError::InUse { .. }) => None,
        opened => Some(opened.ok()),
    })?
}

/// The flags by which a node that has lost its folder learns who it is.
fn flags(index: usize, advertise: &[String], members: &[(usize, &String)]) -> Vec<String> {
    let (before, after) = members.split_at(members.partition_point(|&(other, _)| other < index));
    let others = after.iter().chain(before).filter(|&&(other, _)| other != index);
    let seeds: Vec<_> = others.take(SEEDS).map(|(_, address)| address.as_str()).collect();
    let mut flags = Vec::new();
    if let Some(address) = advertise.get(index) {
        flags.extend(["--advertise".to_owned(), address.clone()]);
    }
    if !seeds.is_empty() {
        flags.extend(["--peers".to_owned(), seeds.join(",")]);
    }
    flags
}

#[test]
fn a_launcher_waits_for_a_dying_node_to_unlock_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan::new("tessel", dir.path(), 1);
    let data = plan.clone().lay_out().unwrap().node(0).dir().to_owned();
    let dying = tessel_store::Folder::open(&data).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(300));
        drop(dying);
    });
    let _cluster = plan.lay_out().unwrap();
    tessel_store::Folder::open(&data).unwrap();
}
