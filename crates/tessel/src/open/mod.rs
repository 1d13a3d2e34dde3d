//! Making a program a node.

mod directory;
mod followers;
#[cfg(test)]
mod upgrade_tests;

use std::error::Error as StdError;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tessel_placement as placement;
use tessel_placement::enrolment::{self, Enrolment};
use tessel_server::{Config, Listener, Node, Pace, Retention};
use tessel_store::{Folder, Identity};
use tessel_wire::{ClusterId, ClusterMap, Format, HostId, Member, NodeId};

use crate::link::{Routes, random};
use crate::{Addresses, Error, Result, Tessel};

/// Whatever goes wrong while opening becomes the reason of an [`Error::Open`].
type Step<T> = Result<T, Box<dyn StdError + Send + Sync>>;

/// How long a restart waits to hear which cluster its seeds are in. It does not need them.
const SEED_CHECK: Duration = Duration::from_secs(1);
/// Where a node that joins listens by default.
const ANY_PORT: &str = "127.0.0.1:0";

/// How to make this program a node, with its variables in its own process.
///
/// ```
/// use tessel::{NodeOptions, TVar};
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let (north_folder, south_folder) = (tempfile::tempdir()?, tempfile::tempdir()?);
/// let north = NodeOptions::new(north_folder.path()).listen("127.0.0.1:0").open().await?;
/// let seed = north.address().expect("it listens");
/// let south = NodeOptions::new(south_folder.path()).join(seed).open().await?;
///
/// south.register("south/stock", &south.var(12).await?).await?;
/// let stock: TVar<u32> = north.lookup("south/stock").await?;
/// assert_eq!(stock.host(), south.home());
/// assert_eq!(north.atomically(async |tx| stock.read(tx).await).await?, 12);
/// # Ok(()) }
/// ```
#[derive(Clone, Debug)]
#[must_use]
pub struct NodeOptions {
    folder: PathBuf,
    listen: Option<String>,
    advertise: Option<String>,
    seeds: Vec<String>,
    insecure: bool,
    permanent: Option<bool>,
    machine: Option<String>,
    pace: Pace,
    retention: Retention,
    zone: Option<String>,
}

impl NodeOptions {
    /// The node keeps its data in `folder`, which is created if need be. Its address, zone
    /// and permanence stay as they were, unless they are set here. Its [machine](Self::machine) counts
    /// at every start.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        let (listen, advertise, permanent, machine, zone, pace) = Default::default();
        Self {
            folder: folder.into(),
            listen,
            advertise,
            seeds: Vec::new(),
            insecure: false,
            permanent,
            machine,
            zone,
            pace,
            retention: Retention::default(),
        }
    }

    /// How often to look for variables that no one can reach, if not every 20 seconds. It should
    /// be the same on every node of a cluster.
    pub fn reclaim_every(self, period: Duration) -> Self {
        Self { pace: Pace(period.max(Pace::QUICKEST.0)), ..self }
    }

    /// For how many of those periods a worker's commits can still be [resolved](Tessel::resolve)
    /// once the worker is gone. It should be the same on every node. The default is 8.
    ///
    /// An outcome holds the variables in its results, so a higher value keeps those for longer too.
    pub fn keep_outcomes(self, periods: u32) -> Self {
        Self { retention: Retention(periods), ..self }
    }

    /// Accepts workers and other nodes at this `host:port`. Port 0 takes the last run's if it is
    /// free, and otherwise any. By default a node that joins listens on port 0 of loopback, and a lone one
    /// not at all. A node on loopback cannot join a cluster that has members on other machines.
    ///
    /// A fixed address stands for its node: an emptied folder that joins with it is taken to be the
    /// same member, and is rebuilt from the followers.
    pub fn listen(self, address: impl Into<String>) -> Self {
        Self { listen: Some(address.into()), ..self }
    }

    /// Lets it listen beyond loopback without [TLS](crate::use_identity). Whoever can reach it can
    /// then read, change and destroy everything.
    pub fn insecure(self, insecure: bool) -> Self {
        Self { insecure, ..self }
    }

    /// The address that others should dial, if it is not the one listened on.
    pub fn advertise(self, address: impl Into<String>) -> Self {
        Self { advertise: Some(address.into()), ..self }
    }

    /// Joins the cluster of these nodes instead of founding one. The new host gets as many
    /// replicas as the others. A folder that has joined no longer needs its seeds.
    ///
    /// If the cluster keeps its replicas on three machines and fewer are running, counting this
    /// one, the join waits 20 seconds for a third and then fails. The folder can be used again.
    ///
    /// A cluster that a program has founded is on one machine, with one replica of each host. It
    /// stays so, and refuses a node from another machine.
    pub fn join(self, seeds: impl Addresses) -> Self {
        Self { seeds: seeds.to_list(), ..self }
    }

    /// Whether this node means to stay, and so may be given followers of other hosts. By default
    /// only the founder does.
    pub fn permanent(self, permanent: bool) -> Self {
        Self { permanent: Some(permanent), ..self }
    }

    /// A name shared by nodes that fail together, so that a host's replicas can be kept apart. By
    /// default it is the machine's own identity, so give it at every start or at none.
    pub fn machine(self, machine: impl Into<String>) -> Self {
        Self { machine: Some(machine.into()), ..self }
    }

    /// A name shared by machines that may fail together. A host's replicas go to different zones
    /// where they can.
    pub fn zone(self, zone: impl Into<String>) -> Self {
        Self { zone: Some(zone.into()), ..self }
    }

    /// Makes the folder a member of the cluster given to [`join`](Self::join), unless it is one
    /// already, and starts nothing. Any failure is an [`Error::Open`].
    pub async fn enrol(self) -> Result<()> {
        let folder = self.folder.display().to_string();
        let enrolled = Box::pin(self.make_member()).await.map(drop);
        enrolled.map_err(|why| Error::Open { folder, reason: why.to_string() })
    }

    /// Starts the node, and connects to it. Any failure is an [`Error::Open`].
    pub async fn open(self) -> Result<Tessel> {
        let folder = self.folder.display().to_string();
        Box::pin(self.start()).await.map_err(|why| Error::Open { folder, reason: why.to_string() })
    }

    async fn start(self) -> Step<Tessel> {
        self.make_member().await?.serve().await
    }

    async fn make_member(self) -> Step<Start> {
        self.check()?;
        let start = unblock(move || Start::prepare(self)).await?;
        if start.must_join() { start.join().await } else { Ok(start) }
    }

    /// Refuses what would take effect wrongly. All nodes with an empty name would count as one machine.
    fn check(&self) -> Step<()> {
        for (what, name) in [("machine", &self.machine), ("zone", &self.zone)] {
            if name.as_ref().is_some_and(|name| name.trim().is_empty()) {
                return Err(format!("the name of the {what} is empty").into());
            }
        }
        if self.folder.as_os_str().is_empty() {
            return Err("the folder's path is empty".into());
        }
        Ok(self.advertise.as_deref().map_or(Ok(()), tessel_server::check_advertised)?)
    }

    fn bind(&self, before: Option<&Member>) -> Step<Option<Listener>> {
        let last = before.map(|member| &member.address).filter(|address| !address.is_empty());
        let listen = match (&self.listen, last) {
            (None, Some(last)) if !self.seeds.is_empty() && last.starts_with("127.0.0.1:") => {
                ANY_PORT
            }
            (Some(address), _) | (None, Some(address)) => address,
            (None, None) if self.seeds.is_empty() => return Ok(None),
            (None, None) => ANY_PORT,
        };
        let bind = |address: &str| Listener::bind_with(address, self.insecure);
        let same_port = listen.strip_suffix(":0").zip(last.and_then(|last| last.rsplit_once(':')));
        let again = same_port.and_then(|(host, (_, port))| bind(&format!("{host}:{port}")).ok());
        let listener = again.map_or_else(|| bind(listen), Ok)?;
        Ok(Some(match self.advertise.clone() {
            Some(address) => listener.advertise(address),
            None => listener,
        }))
    }

    fn has_fixed_address(&self) -> bool {
        self.advertise.as_ref().or(self.listen.as_ref()).is_some_and(|it| !it.ends_with(":0"))
    }

    fn check_seeds(&self, cluster: ClusterId) -> Step<()> {
        let ask = |seed| Some((seed, tessel_server::fetch_map(seed, SEED_CHECK).ok()?.cluster));
        match self.seeds.iter().map(String::as_str).find_map(ask) {
            Some((seed, other)) if other != cluster => Err(format!(
                "it belongs to cluster {cluster}, but {seed} is in cluster {other}; \
                 join with an empty folder"
            ))?,
            _ => Ok(()),
        }
    }
}

/// A node on its way up: its folder is locked, and its port is bound.
struct Start {
    options: NodeOptions,
    folder: Folder,
    listener: Option<Listener>,
    /// What the map should say of it, if it is a new member.
    member: Member,
    /// Whether this start has finished a join, so that its host is new.
    is_new: bool,
}

impl Start {
    /// Founds a cluster if the folder is new and there is none to join.
    fn prepare(options: NodeOptions) -> Step<Self> {
        let mut folder = Folder::open(&options.folder)?;
        let membership = folder.membership();
        if let Some((_, map)) = &membership {
            options.check_seeds(map.cluster)?;
        }
        let before = membership.as_ref().and_then(|(me, map)| map.members.get(&me.node));
        let listener = options.bind(before)?;
        let zone = options.zone.as_ref().or(before.map(|before| &before.zone));
        let permanent = options.permanent.or(before.map(|before| before.permanent));
        let member = Member {
            address: listener.as_ref().map_or("", Listener::address).into(),
            machine: options.machine.clone().unwrap_or_else(tessel_server::machine_identity),
            zone: zone.cloned().unwrap_or_default(),
            permanent: permanent.unwrap_or(options.seeds.is_empty()),
            token: folder.token()?,
        };
        if membership.is_none() && options.seeds.is_empty() {
            let map = placement::found(ClusterId(random()), vec![member.clone()]);
            let hosts: Vec<_> = map.hosts.keys().copied().collect();
            folder.enrol(Identity { node: NodeId(1), token: member.token }, &map, &hosts)?;
        }
        Ok(Self { options, folder, listener, member, is_new: false })
    }

    /// Whether joining has yet to begin, or was cut short.
    fn must_join(&self) -> bool {
        self.folder
            .membership()
            .is_none_or(|(me, map)| enrolment::is_applicant(&map, me.node, me.token))
    }

    /// Takes the steps that [`directory`] describes, through a seed.
    async fn join(mut self) -> Step<Self> {
        let seed = Tessel::connect(&self.options.seeds).await?;
        if self.folder.membership().is_none() {
            self = self.check_reachable(&*seed.map().await?).await?;
            let fixed_address = self.options.has_fixed_address();
            let returning = directory::return_unaided(&seed, &self.member, fixed_address).await?;
            if let Some((Enrolment { node, token, founded }, map)) = returning {
                seed.close().await;
                self.member.token = token;
                return self.enrol(Identity { node, token }, map, founded).await;
            }
            let place = directory::apply(&seed, &self.member, fixed_address);
            let (Enrolment { node, token, founded }, map) = place.await?;
            self.member.token = token;
            self = self.enrol(Identity { node, token }, map, founded).await?;
        }
        // A member that is only returning is no applicant.
        self.is_new = self.must_join();
        let identity = self.identity();
        let map = directory::record(&seed, identity.node, &self.member).await?;
        seed.close().await;
        self.enrol(identity, map, Vec::new()).await
    }

    async fn check_reachable(self, map: &ClusterMap) -> Step<Self> {
        let staying = map.members.iter().filter(|(node, _)| !map.has_dismissed(**node));
        let others = Vec::from_iter(staying.map(|(_, member)| member.address.clone()));
        unblock(move || {
            self.listener.iter().try_for_each(|it| it.check_reachable_from(&others))?;
            Ok(self)
        })
        .await
    }

    async fn enrol(mut self, me: Identity, map: ClusterMap, founded: Vec<HostId>) -> Step<Self> {
        unblock(move || {
            founded.iter().for_each(|&host| followers::found(&map, host));
            self.folder.enrol(me, &map, &founded)?;
            Ok(self)
        })
        .await
    }

    fn identity(&self) -> Identity {
        self.folder.membership().expect("the folder has been enrolled").0
    }

    async fn serve(self) -> Step<Tessel> {
        let me = self.identity().node;
        let Self { options, folder, listener, member, is_new } = self;
        let address = listener.as_ref().map(|listener| listener.address().into());
        let here = placement::Whereabouts {
            identity: tessel_server::machine_identity(),
            machine: options.machine.or_else(tessel_server::given_machine_identity),
            zone: options.zone,
            permanent: options.permanent,
        };
        let config = Config {
            listener,
            machine: Some(member.machine.clone()),
            zone: member.zone.clone(),
            seeds: options.seeds,
            pace: options.pace,
            retention: options.retention,
            ..Config::default()
        };
        let node = Arc::new(unblock(move || Ok(Node::start(folder, config)?)).await?);
        let routes = Routes::inside(Arc::downgrade(&node), address);
        let tessel = Tessel::start(routes, Some(node.clone())).await?;
        // This comes after the start, since the directory may have its only replica here.
        let own = tessel.map().await?;
        if here.record(&mut ClusterMap::clone(&own), &own, me) {
            let record = |map: &mut ClusterMap| {
                here.record(map, &own, me);
                Ok(())
            };
            node.offer_map(tessel.amend_map(record).await?.into());
        }
        finalise_if_alone(&tessel, &node).await?;
        if is_new {
            let map = tessel.map().await?;
            let host = map.own_host(me);
            tokio::task::spawn_blocking(move || followers::await_joined(&map, host)).await?;
        }
        Ok(tessel)
    }
}

/// Finalises the upgrade of a lone node that has no port, since no command can reach it.
async fn finalise_if_alone(tessel: &Tessel, node: &Node) -> Step<()> {
    let map = tessel.map().await?;
    if map.formats.in_use < Format::NEWEST && map.members.values().all(|it| it.address.is_empty()) {
        for in_use in [map.formats.in_use, Format::NEWEST] {
            let raise = |map: &mut ClusterMap| {
                (map.formats.required, map.formats.in_use) = (Format::NEWEST, in_use);
                Ok(())
            };
            node.offer_map(tessel.amend_map(raise).await?.into());
        }
    }
    Ok(())
}

/// Keeps the disk's delays off the runtime's threads.
async fn unblock<T: Send + 'static>(work: impl FnOnce() -> Step<T> + Send + 'static) -> Step<T> {
    tokio::task::spawn_blocking(work).await?
}
