//! A local cluster: starting it, waiting for it, and stopping it.

use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tessel_server::{FoundError, found_cluster_with};
use tessel_store::Mark;
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::folder::{Folder, Layout};
use crate::{Claim, Error, Node, Survey, newest_map};

const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Node processes on this machine. Dropping it kills them, and leaves their folder.
#[derive(Debug)]
pub struct Cluster {
    // The nodes are declared first, so that they are killed before their folder and ports are
    // released.
    pub(crate) nodes: Vec<Node>,
    pub(crate) layout: Layout,
    pub(crate) timeout: Duration,
    pub(crate) folder: Folder,
    pub(crate) claims: Vec<Claim>,
}

impl Cluster {
    /// Starts every node that is down, founds the cluster if it is new, and waits until it has
    /// settled. From then on it can lose a node.
    pub fn start(&mut self) -> Result<(), Error> {
        self.start_stopped()?;
        if !self.layout.founded {
            self.found()?;
        }
        self.wait_until_settled(self.timeout).map(drop)
    }

    /// Starts every node that is down, and does not wait for them.
    pub fn start_stopped(&mut self) -> Result<(), Error> {
        for node in &mut self.nodes {
            if node.exit_status().is_some() || node.pid().is_none() {
                node.restart()?;
            }
        }
        Ok(())
    }

    /// The nodes, in order: the first is node 1.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// One of [`Cluster::nodes`].
    pub fn node(&self, index: usize) -> &Node {
        &self.nodes[index]
    }

    /// One of [`Cluster::nodes`], to kill or restart.
    pub fn node_mut(&mut self, index: usize) -> &mut Node {
        &mut self.nodes[index]
    }

    /// Starts one more node, with these flags besides the plan's, and waits until it has joined.
    /// Returns its index. The cluster's folder does not remember it.
    pub fn add_node(&mut self, flags: &[&str]) -> Result<usize, Error> {
        let index = self.start_joiner(flags)?;
        self.wait(self.timeout, |cluster| {
            let map = tessel_server::fetch_map(cluster.nodes[index].address(), SURVEY_TIMEOUT);
            map.map_err(|why| why.to_string())
        })?;
        Ok(index)
    }

    /// As [`Self::add_node`], but it does not wait. Nodes that join side by side may get each other's
    /// [numbers](Node::id).
    pub fn start_joiner(&mut self, flags: &[&str]) -> Result<usize, Error> {
        let claim = Claim::any(1)?.remove(0);
        let (index, address) = (self.nodes.len(), claim.address());
        let running = self.nodes.iter().filter(|node| node.pid().is_some());
        let seeds = running.map(Node::address).collect::<Vec<_>>().join(",");
        let flags = ["--join", &seeds].into_iter().chain(flags.iter().copied()).map(String::from);
        let (id, launcher) = (NodeId(index as u32 + 1), self.nodes[0].launcher());
        self.nodes.push(Node::new(id, address, flags.collect(), &self.folder, launcher));
        self.claims.push(claim);
        self.nodes[index].restart()?;
        Ok(index)
    }

    /// Where the nodes listen.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address().to_owned()).collect()
    }

    /// Asks every node for its status, bypassing any address that it advertises.
    pub fn survey(&self) -> Result<Survey, Error> {
        let shortcuts = self.nodes.iter().map(|node| (node.id(), node.address())).collect();
        // Fetch the map from only a few nodes. A map grows with the cluster, so fetching every
        // node's would take quadratic time.
        let map = (self.addresses().chunks(3).map(|few| newest_map(few, SURVEY_TIMEOUT)))
            .find(Result::is_ok)
            .unwrap_or_else(|| newest_map(&self.addresses()[..1], SURVEY_TIMEOUT))?;
        Ok(Survey::of(map, &shortcuts, SURVEY_TIMEOUT))
    }

    /// Waits until every host has a leader.
    pub fn wait_until_served(&mut self, timeout: Duration) -> Result<Survey, Error> {
        self.wait(timeout, |cluster| {
            let survey = cluster.survey().map_err(|error| error.to_string())?;
            match cluster.hosts(&survey.map).find(|&host| survey.leader(host).is_none()) {
                Some(host) => Err(format!("host {host} has no leader")),
                None => Ok(survey),
            }
        })
    }

    /// Waits until every running node answers, and the cluster [has settled](Survey::is_settled).
    pub fn wait_until_settled(&mut self, timeout: Duration) -> Result<Survey, Error> {
        self.wait(timeout, |cluster| {
            let survey = cluster.survey().map_err(|error| error.to_string())?;
            for node in cluster.nodes.iter().filter(|node| node.pid().is_some()) {
                if let Some(Err(why)) = survey.nodes.get(&node.id()) {
                    return Err(format!("node {} does not report ({why})", node.id()));
                }
            }
            match cluster.hosts(&survey.map).find(|&host| !survey.has_settled(host)) {
                Some(host) => {
                    let replicas =
                        survey.replicas(host).map(|(node, hosted)| (node.0, &hosted.replica.role));
                    Err(format!("host {host}'s replicas are {:?}", replicas.collect::<Vec<_>>()))
                }
                None => Ok(survey),
            }
        })
    }

    /// Sends every node SIGKILL at once, and waits until they are gone.
    pub fn kill_all(&mut self) {
        self.kill_where(|_| true);
    }

    /// As [`Self::kill_all`], but the folders of the nodes that were running then count as stopped cleanly.
    /// So a copy of them does not wait for its originals.
    pub fn shut_down(mut self) {
        let running = self.nodes.iter().filter(|node| node.pid().is_some());
        let dirs = Vec::from_iter(running.map(|node| node.dir().to_owned()));
        self.kill_all();
        for dir in dirs.iter().filter(|dir| Mark::Running.path(dir).exists()) {
            // The lock shows that no other process has the folder. A mark that stays only makes a copy wait.
            if let Ok(_locked) = tessel_store::Folder::open(dir) {
                _ = Mark::Running.remove(dir);
            }
        }
    }

    /// As [`Self::kill_all`], for some of the nodes.
    pub fn kill_where(&mut self, is_killed: impl Fn(NodeId) -> bool) {
        let killed = Vec::from_iter(self.nodes.iter_mut().filter(|node| is_killed(node.id())));
        if killed.len() == 1 && std::env::var("TRIAL_FREEZE").is_ok() {
            return killed[0].freeze_then_kill();
        }
        killed.iter().for_each(|node| node.signal(Signal::KILL));
        killed.into_iter().for_each(Node::kill);
    }

    /// The sum of [`Node::cpu_time`].
    pub fn cpu_time(&self) -> Duration {
        self.nodes.iter().map(Node::cpu_time).sum()
    }

    /// The sum of [`Node::rss_bytes`].
    pub fn rss_bytes(&self) -> u64 {
        self.nodes.iter().map(Node::rss_bytes).sum()
    }

    /// The hosts to wait for. They are all but those of programs that joined later.
    fn hosts(&self, map: &ClusterMap) -> impl Iterator<Item = HostId> + use<> {
        let is_unowned = |host: &HostId| map.owner(*host).is_none();
        let staying = self.nodes.iter().map(Node::id).filter(|&node| !map.has_dismissed(node));
        let owned = staying.map(|node| map.own_host(node));
        Vec::from_iter(map.hosts.keys().copied().filter(is_unowned).chain(owned)).into_iter()
    }

    fn found(&mut self) -> Result<(), Error> {
        // Make one short attempt at a time, so that a node that cannot start is noticed at once.
        self.wait(self.timeout, |cluster| {
            let (hosts, patience) =
                (cluster.nodes[0].launcher().plan.hosts, Duration::from_secs(1));
            match found_cluster_with(&cluster.addresses(), Default::default(), hosts, patience) {
                // An earlier run founded the cluster, and was killed before it could record that.
                Ok(_) | Err(FoundError::AlreadyFounded { .. }) => Ok(()),
                Err(error) => Err(error.to_string()),
            }
        })?;
        self.layout.founded = true;
        self.folder.save(&self.layout)
    }

    /// Repeats `step` until it succeeds, a node stops by itself, or the time is up.
    fn wait<T>(
        &mut self,
        timeout: Duration,
        step: impl Fn(&Self) -> Result<T, String>,
    ) -> Result<T, Error> {
        let started = Instant::now();
        loop {
            self.nodes.iter_mut().try_for_each(Node::check_alive)?;
            let tried = Instant::now();
            match step(self) {
                Ok(done) => return Ok(done),
                Err(why) if started.elapsed() > timeout => {
                    return Err(Error::NotReady { waited: timeout, why });
                }
                // Surveying a large cluster without a pause would slow it down.
                Err(_) => thread::sleep(tried.elapsed().clamp(POLL_INTERVAL, 20 * POLL_INTERVAL)),
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}
