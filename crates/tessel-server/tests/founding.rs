//! How nodes come to be members, with real folders and sockets.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tessel_placement as placement;
use tessel_server::{CallError, Config, FoundError, Listener, Node, NodeError};
use tessel_server::{fetch_map, found_cluster};
use tessel_store::Folder;
use tessel_wire::handshake::{self, Charter, Founding, Greeting, Hello, Rejection};
use tessel_wire::{ClusterId, ClusterMap, Member, NodeId, frame};

const PATIENCE: Duration = Duration::from_secs(60);

/// A folder and an address, and the node that may be running there.
struct Site {
    node: Option<Node>,
    folder: TempDir,
    address: String,
}

impl Site {
    fn new() -> Self {
        // Each site has a loopback address to itself, so no one takes its port while it is down.
        let [a, b, c, ..] = getrandom::u64().unwrap().to_le_bytes();
        let address = format!("127.{}.{b}.{}:0", a | 1, c % 250 + 1);
        let mut site = Self { node: None, folder: TempDir::new().unwrap(), address };
        site.start(&[]);
        site
    }

    fn start(&mut self, seeds: &[String]) -> &Node {
        self.node = None;
        let listener = Listener::bind(&self.address).unwrap();
        self.address = listener.address().to_owned();
        let config =
            Config { listener: Some(listener), seeds: seeds.to_vec(), ..Config::default() };
        self.node.insert(Node::start(Folder::open(self.folder.path()).unwrap(), config).unwrap())
    }

    fn node(&self) -> &Node {
        self.node.as_ref().unwrap()
    }

    /// Stops the node, and counts its replicas that are not blank.
    fn founded_replicas(&mut self) -> usize {
        self.node = None;
        let (_store, stored) = Folder::open(self.folder.path()).unwrap().start(|_| ()).unwrap();
        stored.values().filter(|replica| replica.snapshot.is_some()).count()
    }

    /// Holds the node as a founder does.
    fn hold(&self) -> (TcpStream, Member) {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        let mut hello = Vec::new();
        handshake::put(&Hello::Founder, &mut hello);
        stream.write_all(&hello).unwrap();
        stream.read_exact(&mut [0; frame::PREAMBLE_BYTES]).unwrap();
        let Greeting::Candidate(member) = receive(&mut stream) else { panic!("not a candidate") };
        (stream, member)
    }
}

fn sites(count: usize) -> (Vec<Site>, Vec<String>) {
    let sites: Vec<_> = (0..count).map(|_| Site::new()).collect();
    let addresses = sites.iter().map(|site| site.address.clone()).collect();
    (sites, addresses)
}

fn receive<T: DeserializeOwned>(stream: &mut TcpStream) -> T {
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut body).unwrap();
    frame::decode(&body).unwrap()
}

fn grant(stream: &mut TcpStream, charter: &Founding) -> Result<(), Rejection> {
    let mut bytes = Vec::new();
    frame::put(charter, &mut bytes);
    stream.write_all(&bytes).unwrap();
    receive(stream)
}

fn is_waiting(address: &str) -> bool {
    matches!(fetch_map(address, PATIENCE), Err(CallError::Rejected(Rejection::NoCluster)))
}

/// Holds every site, gives only the first its charter, and goes away.
fn interrupt_founding(sites: &[Site]) -> Arc<ClusterMap> {
    interrupt(sites, Member::clone, Founding::Charter)
}

/// The same, with the members listed as `listed` has them.
fn interrupt(
    sites: &[Site],
    listed: fn(&Member) -> Member,
    charter: fn(Charter) -> Founding,
) -> Arc<ClusterMap> {
    let (mut streams, members): (Vec<_>, Vec<_>) = sites.iter().map(Site::hold).unzip();
    let map = Arc::new(placement::found(ClusterId(7), members.iter().map(listed).collect()));
    grant(&mut streams[0], &charter(Charter { node: NodeId(1), map: map.clone() })).unwrap();
    for mut stream in streams {
        stream.shutdown(std::net::Shutdown::Write).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    map
}

#[test]
fn a_cluster_is_founded_once_and_remembered() {
    let (mut sites, addresses) = sites(4);
    assert!(is_waiting(&addresses[0]));
    let map = found_cluster(&addresses, PATIENCE).unwrap();
    assert!(matches!(found_cluster(&addresses, PATIENCE), Err(FoundError::AlreadyFounded { .. })));
    for (site, node) in sites.iter_mut().zip((1..).map(NodeId)) {
        assert_eq!(site.node().wait_serving().unwrap(), (map.cluster, node));
        assert_eq!(site.founded_replicas(), map.replicas_on(node).count());
        assert_eq!(site.start(&addresses).wait_serving().unwrap(), (map.cluster, node));
        assert_eq!(fetch_map(&site.address, PATIENCE).unwrap(), map);
    }
}

#[test]
fn a_founder_waits_for_a_late_node_but_changes_nothing_without_it() {
    let (mut sites, addresses) = sites(3);
    sites[2].node = None;
    let impatient = found_cluster(&addresses, Duration::ZERO);
    assert!(matches!(impatient, Err(FoundError::Unavailable(..))), "{impatient:?}");
    assert!(is_waiting(&addresses[0]) && is_waiting(&addresses[1]));

    let founder = thread::spawn(move || found_cluster(&addresses, PATIENCE));
    thread::sleep(Duration::from_millis(100));
    let (cluster, _) = sites[2].start(&[]).wait_serving().unwrap();
    assert_eq!(founder.join().unwrap().unwrap().cluster, cluster);
}

#[test]
fn a_node_hears_one_founder_and_takes_only_its_own_charter() {
    let (sites, addresses) = sites(1);
    let (mut stream, member) = sites[0].hold();
    assert!(matches!(
        found_cluster(&addresses, PATIENCE),
        Err(FoundError::Unavailable(_, CallError::Rejected(Rejection::OtherFounder)))
    ));
    let other = Member { token: member.token ^ 1, ..member };
    let map = Arc::new(placement::found(ClusterId(7), vec![other]));
    let charter = Founding::Charter(Charter { node: NodeId(1), map });
    assert!(matches!(grant(&mut stream, &charter), Err(Rejection::Invalid(_))));
    assert!(is_waiting(&addresses[0]));

    let twice = [addresses[0].clone(), addresses[0].clone()];
    assert!(matches!(found_cluster(&twice, PATIENCE), Err(FoundError::SameAddress(_))));
    assert!(matches!(found_cluster(&[], PATIENCE), Err(FoundError::NoNodes)));
}

#[test]
fn an_interrupted_founding_is_finished_by_another_founder_or_by_seeds() {
    let (mut sites, addresses) = sites(3);
    let map = interrupt_founding(&sites);
    assert_eq!(sites[1].start(&addresses).wait_serving().unwrap(), (map.cluster, NodeId(2)));
    assert_eq!(found_cluster(&addresses, PATIENCE).unwrap(), map);
    for site in &mut sites {
        assert_eq!(site.founded_replicas(), 4);
    }
}

#[test]
fn a_member_that_lost_its_replicas_comes_back_blank() {
    let (mut sites, addresses) = sites(3);
    let map = found_cluster(&addresses, PATIENCE).unwrap();
    // With a replica down, the returning ones cannot be rebuilt before they are looked at.
    sites[2].node = None;
    for lost in ["", "store"] {
        let site = &mut sites[1];
        site.node().wait_serving().unwrap();
        site.node = None;
        fs::remove_dir_all(site.folder.path().join(lost)).unwrap();
        site.start(&[]);
        let again = found_cluster(&addresses[..2], PATIENCE);
        assert!(matches!(again, Err(FoundError::AlreadyFounded { .. })), "{again:?}");

        assert_eq!(site.start(&addresses).wait_serving().unwrap(), (map.cluster, NodeId(2)));
        assert_eq!(site.founded_replicas(), 0);
        site.start(&[]);
    }
}

#[test]
fn a_stranger_is_not_taken_in_by_its_seeds() {
    let (_sites, addresses) = sites(1);
    found_cluster(&addresses, PATIENCE).unwrap();
    let mut stranger = Site::new();
    stranger.start(&addresses);
    thread::sleep(Duration::from_millis(300));
    assert!(is_waiting(&stranger.address));
    stranger.node().stop();
    assert!(matches!(stranger.node().wait_serving(), Err(NodeError::Stopped)));
    stranger.node().wait().unwrap();
}

#[test]
fn a_folder_from_another_cluster_stops_its_node_and_no_other() {
    let (mut sites, addresses) = sites(4);
    found_cluster(&addresses[..3], PATIENCE).unwrap();
    found_cluster(&addresses[3..], PATIENCE).unwrap();
    sites[0].start(&[addresses[1].clone(), addresses[3].clone()]);
    let error = sites[3].start(&addresses).wait().unwrap_err();
    assert!(matches!(error, NodeError::OtherCluster { .. }), "{error}");
    fetch_map(&addresses[0], PATIENCE).unwrap();
}

#[test]
fn a_node_that_missed_the_end_of_a_restore_is_never_founded_empty() {
    let (mut sites, addresses) = sites(3);
    let listed = |member: &Member| Member { token: member.token ^ 1, ..member.clone() };
    let map = interrupt(&sites, listed, Founding::Restore);
    assert!(matches!(found_cluster(&addresses, PATIENCE), Err(FoundError::AlreadyFounded { .. })));
    // Stopped, so that nothing rebuilds the second node before it is looked at.
    sites[2].node = None;
    assert_eq!(sites[1].start(&addresses).wait_serving().unwrap(), (map.cluster, NodeId(2)));
    assert_eq!(sites[1].founded_replicas(), 0);
    assert_eq!(sites[0].founded_replicas(), 4);
}
