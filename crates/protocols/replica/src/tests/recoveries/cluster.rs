//! A model of one host, in which each step is atomic and ends with a confirmed write.
//!
//! Only the decision to take part is the shipped code. Raft is reduced to its voting rule, and the fence to
//! its effect: a node stops once a peer knows that it was replaced or removed.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tessel_wire::log::{Configuration, Point};
use tessel_wire::replica::{Footing, KnownReplicas};
use tessel_wire::{ClusterMap, HostId, Member, NodeId, Standing, Term};

use crate::rejoin::verdict::{Knowledge, Marks, Shown, Verdict};
use crate::{Assignment, Credentials, rules};

const HOST: HostId = HostId::DIRECTORY;

#[derive(Clone, PartialEq)]
pub struct Folder {
    map: Rc<ClusterMap>,
    configuration: Configuration,
    /// The index of the last entry. It is zero if there is no log.
    end: u64,
    /// How often each node has been replaced, as far as this folder knows.
    lineages: BTreeMap<NodeId, u32>,
    /// Whether it has a stop mark. The next write passes that.
    is_marked: bool,
}

#[derive(Clone)]
pub struct Node {
    pub machine: char,
    pub folder: Rc<Folder>,
    /// It is `None` while the node is down or cut off.
    pub footing: Option<Footing>,
    /// The folders that it has had, and those of them that were replaced and may still be started.
    pub past: Vec<Rc<Folder>>,
    pub retired: Vec<Rc<Folder>>,
}

#[derive(Clone)]
pub struct Cluster {
    pub nodes: BTreeMap<NodeId, Node>,
    /// What a replica has once it has caught up.
    latest: Folder,
    /// How many disks the shipped code has a write wait for, if the host has several replicas.
    disks: usize,
    /// The nodes that the operator has given up.
    pub waived: BTreeSet<NodeId>,
    /// The nodes that have started under another boot, and have yet to take part.
    rebooted: BTreeSet<NodeId>,
}

pub struct Judgement {
    pub verdict: Verdict,
    /// The furthest end of a log that the node was shown.
    floor: u64,
}

impl Cluster {
    /// Founds a host that has a replica for each letter, on the machine of that name.
    pub fn found(layout: &str) -> Self {
        let (map, configuration, lineages, nodes, waived, rebooted) = Default::default();
        let mut cluster = Self {
            nodes,
            waived,
            rebooted,
            disks: 2,
            latest: Folder { map, configuration, end: 1, lineages, is_marked: false },
        };
        let voters = Vec::from_iter(layout.chars().map(|machine| cluster.add_node(machine)));
        cluster.map().record_kind();
        cluster.settle_on(voters);
        cluster.write();
        cluster
    }

    pub fn voters(&self) -> &[NodeId] {
        &self.latest.configuration.voters
    }

    /// How many lost disks the host is promised to survive.
    pub fn spare_disks(&self) -> usize {
        let map = &self.latest.map;
        let kept = map.hosts[&HOST].iter().filter(|&&id| !map.has_dismissed(id));
        if kept.count() > 3 { 2 } else { 1 }
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.nodes[&id].footing.is_some()
    }

    pub fn machines(&self, nodes: &[NodeId]) -> BTreeSet<char> {
        nodes.iter().map(|id| self.nodes[id].machine).collect()
    }

    fn map(&mut self) -> &mut ClusterMap {
        let map = Rc::make_mut(&mut self.latest.map);
        map.epoch += 1;
        map
    }

    fn add_node(&mut self, machine: char) -> NodeId {
        let id = NodeId(self.nodes.len() as u32 + 1);
        let member = Member { machine: machine.into(), permanent: true, ..Member::default() };
        self.map().members.insert(id, member);
        let (folder, footing) = (Rc::new(self.latest.clone()), Some(Footing::Current));
        self.nodes.insert(id, Node { machine, folder, footing, past: vec![], retired: vec![] });
        id
    }

    fn configure(&mut self, voters: Vec<NodeId>) {
        let at = Point { term: Term(2), index: self.latest.end + 1 };
        self.latest.configuration = Configuration { at, voters, ..Configuration::default() };
        self.disks = Self::assignment(&self.latest.map).fewest_members();
    }

    fn settle_on(&mut self, voters: Vec<NodeId>) {
        self.map().hosts.insert(HOST, voters.clone());
        self.configure(voters);
    }

    fn running_voters(&self) -> Vec<NodeId> {
        self.voters().iter().copied().filter(|&id| self.is_up(id)).collect()
    }

    pub fn has_majority(&self) -> bool {
        2 * self.running_voters().len() > self.voters().len()
    }

    fn is_quorum(&self, nodes: &[NodeId], voters: &[NodeId]) -> bool {
        2 * nodes.len() > voters.len()
            && (nodes.len() >= self.disks.min(voters.len())
                || !rules::FiveReplicasKeepThreeDisks.kept())
    }

    /// Confirms a write if the host can, and notes what each folder then holds.
    pub fn write(&mut self) {
        self.latest.end += u64::from(self.is_quorum(&self.running_voters(), self.voters()));
        for (id, node) in &mut self.nodes {
            if node.footing.is_some() && self.latest.configuration.names(*id) {
                (node.folder, node.footing) =
                    (Rc::new(self.latest.clone()), Some(Footing::Current));
            } else if node.footing.is_some() {
                // A member that is logged out gets no entries, but hears of the others' runs.
                let lineages = self.latest.lineages.clone();
                node.folder = Rc::new(Folder { lineages, ..Folder::clone(&node.folder) });
            }
            node.past.push(node.folder.clone());
        }
    }

    fn assignment(map: &ClusterMap) -> Assignment {
        Assignment::of(map, HOST, NodeId(1))
    }

    /// Logs the dead voters out.
    pub fn log_out(&mut self, is_gone: bool) -> Option<()> {
        let (rest, voters) = (self.running_voters(), self.voters());
        let dead = *voters.iter().find(|id| !rest.contains(id))?;
        let can_spare =
            Self::assignment(&self.latest.map).can_spare(voters.len() - rest.len(), voters.len());
        (can_spare && (is_gone || self.is_quorum(&rest, voters))).then_some(())?;
        if is_gone {
            self.map().standings.insert(dead, Standing::Gone);
        }
        self.configure(rest);
        Some(())
    }

    /// Starts a member that was logged out, and gives it its vote back.
    pub fn log_in(&mut self) -> Option<()> {
        let map = &self.latest.map;
        let is_out = |id: &NodeId| !self.voters().contains(id) && !map.has_dismissed(*id);
        let back = map.hosts[&HOST].iter().copied().find(is_out)?;
        (self.running_voters() == self.voters()).then_some(())?;
        let mut voters = map.hosts[&HOST].clone();
        voters.retain(|id| *id == back || self.voters().contains(id));
        self.node(back).footing = Some(Footing::Unchecked);
        self.configure(voters);
        Some(())
    }

    /// Moves replicas to new machines, until three machines have a running voter.
    pub fn repair(&mut self) -> Option<()> {
        let mut voters = self.running_voters();
        voters.dedup_by_key(|id| self.nodes[id].machine);
        (voters.len() < 3).then_some(())?;
        while voters.len() < 3 {
            let machine = ('a'..).find(|&it| self.nodes.values().all(|node| node.machine != it))?;
            voters.push(self.add_node(machine));
        }
        self.settle_on(voters);
        Some(())
    }

    pub fn is_on_one_machine(&self) -> bool {
        self.latest.map.is_on_one_machine()
    }

    /// Starts `id` on an empty folder, with the oldest map that a running node could give it. If that map
    /// does not list it, it stays out of the cluster.
    pub fn empty(&mut self, id: NodeId, footing: Footing) {
        let up = self.nodes.iter().filter(|(other, node)| **other != id && node.footing.is_some());
        let oldest = up.map(|(_, node)| &node.folder.map).min_by_key(|map| map.epoch);
        let map = oldest.unwrap_or(&self.latest.map).clone();
        if !map.members.contains_key(&id) {
            return;
        }
        let configuration =
            Configuration { voters: map.hosts[&HOST].clone(), ..Configuration::default() };
        let folder = Folder {
            map,
            configuration,
            end: 0,
            lineages: [(id, u32::MAX)].into(),
            is_marked: false,
        };
        self.start(id, folder.into(), footing);
    }

    pub fn start(&mut self, id: NodeId, folder: Rc<Folder>, footing: Footing) {
        let node = self.node(id);
        (node.folder, node.footing) = (folder, Some(footing));
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("the node has joined")
    }

    /// Rebuilds a voter elsewhere. If the operator's word is asked for, it is true.
    pub fn replace(&mut self, id: NodeId) -> Option<()> {
        // An empty folder is refused in the place of a host's only replica.
        let old = (self.voters().len() > 1).then(|| self.nodes[&id].folder.clone())?;
        self.empty(id, Footing::Rebuilding);
        match self.judge(id).verdict {
            Verdict::TakePart => self.node(id).retired.push(old),
            Verdict::NeedsOperator { risks_loss: false, .. } => self.node(id).retired.clear(),
            _ => return None,
        }
        *self.latest.lineages.entry(id).or_default() += 1;
        Some(())
    }

    /// Stops these voters cleanly, and starts them again in place.
    pub fn restart_cleanly(&mut self, stopped: &[NodeId]) {
        let is_marked = self.known_to(self.voters()[0]).has_pair;
        for (id, node) in &mut self.nodes {
            if stopped.contains(id) && node.footing.is_some() {
                node.folder = Rc::new(Folder { is_marked, ..Folder::clone(&node.folder) });
                node.footing = Some(Footing::Unchecked);
            }
            node.past.push(node.folder.clone());
        }
    }

    /// Starts every member that is down, and was not declared gone.
    pub fn start_all(&mut self) {
        for (_, node) in self.nodes.iter_mut().filter(|it| !self.latest.map.has_dismissed(*it.0)) {
            node.footing.get_or_insert(Footing::Unchecked);
        }
    }

    /// Boots every machine again.
    pub fn reboot_all(&mut self) {
        self.rebooted = self.nodes.keys().copied().collect();
    }

    /// Freezes `id`, and boots a clone of its disk as that was at its last clean stop, or else as it is.
    /// No operator is asked, so the original may wake.
    pub fn clone_machine(&mut self, id: NodeId) -> Option<()> {
        let Node { folder, past, .. } = self.nodes[&id].clone();
        let image = past.into_iter().rfind(|it| it.is_marked).unwrap_or(folder.clone());
        self.start(id, image, Footing::Unchecked);
        self.rebooted = [id].into();
        self.have_all_joined().then_some(())?;
        self.rebooted.clear();
        self.node(id).retired.push(folder);
        *self.latest.lineages.entry(id).or_default() += 1;
        Some(())
    }

    /// Whether every running voter takes part.
    pub fn have_all_joined(&self) -> bool {
        self.running_voters().into_iter().all(|id| {
            self.nodes[&id].footing == Some(Footing::Current)
                || self.judge(id).verdict == Verdict::TakePart
        })
    }

    /// Whether `peer` would refuse the process that runs as `id`.
    fn refuses(&self, peer: NodeId, id: NodeId) -> bool {
        let (theirs, node) = (&self.nodes[&peer].folder, &self.nodes[&id]);
        let is_retired = theirs.lineages.get(&id) > node.folder.lineages.get(&id);
        let has_claimed = node.footing == Some(Footing::Rebuilding);
        self.is_up(peer) && (theirs.map.has_dismissed(id) || (is_retired && !has_claimed))
    }

    fn shown(&self, id: NodeId) -> Shown {
        let node = &self.nodes[&id];
        node.footing.map_or(Shown::Nothing, |footing| Shown::of(footing, node.folder.end))
    }

    /// The newest configuration that `id` finds by asking around.
    fn known_to(&self, id: NodeId) -> KnownReplicas {
        let of = |id: NodeId| &self.nodes[&id].folder.configuration;
        let mut newest = of(id);
        while let Some(newer) =
            newest.nodes().filter(|&it| self.is_up(it)).map(of).find(|it| it.at > newest.at)
        {
            newest = newer;
        }
        KnownReplicas { has_pair: (2..=self.disks).contains(&newest.voters.len()), ..newest.into() }
    }

    /// What the rule says to the restarted node `me`.
    pub fn judge(&self, me: NodeId) -> Judgement {
        let (node, known) = (&self.nodes[&me], self.known_to(me));
        let assignment = Assignment::of(&node.folder.map, HOST, me);
        let outsiders = assignment.visited.iter().filter(|_| known.has_pair);
        let asked = || {
            let named = known.nodes.iter().chain(outsiders.clone()).copied();
            named.chain(node.folder.configuration.nodes())
        };
        let is_refused = |id| asked().any(|peer| self.refuses(peer, id));
        let answers = |id: &NodeId| self.is_up(*id) && !is_refused(*id) && !is_refused(me);
        let heard = BTreeSet::from_iter(self.nodes.keys().copied().filter(answers));
        let marked = heard.iter().copied().filter(|id| self.nodes[id].folder.is_marked).collect();
        let floor = heard.intersection(&known.nodes).map(|id| self.nodes[id].folder.end).max();
        let shown = |id| (id, if answers(&id) { self.shown(id) } else { Shown::Nothing });
        let mut knowledge = Knowledge {
            me,
            own: self.shown(me),
            credentials: Credentials {
                is_unrivalled: node.footing != Some(Footing::Rebuilding)
                    && !self.rebooted.contains(&me),
                is_rebuilding: node.footing == Some(Footing::Rebuilding),
                ..Credentials::IN_PLACE
            },
            known: &known,
            assignment: &assignment,
            others: known.nodes.iter().copied().filter(|&id| id != me).map(shown).collect(),
            waived: &self.waived,
            marks: Marks {
                is_marked: node.folder.is_marked,
                is_passed: floor > Some(node.folder.end),
                heard: &heard,
                marked: &marked,
            },
            is_done_without: false,
        };
        for gone in &self.waived {
            knowledge.others.entry(*gone).and_modify(|shown| *shown = Shown::Excused);
        }
        let silent = Vec::from_iter(knowledge.others.keys().copied().filter(|id| !answers(id)));
        if let [silent] = silent[..]
            && known.has_five
            && knowledge.can_do_without(silent)
        {
            knowledge.others.remove(&silent);
        }
        Judgement { verdict: knowledge.verdict(), floor: floor.unwrap_or(0) }
    }

    /// For each node that could lead and serve now, whether it has every confirmed write.
    pub fn leaders(&self) -> Vec<bool> {
        let mut floors = BTreeMap::new();
        for (&id, node) in &self.nodes {
            match node.footing {
                None => {}
                Some(Footing::Current) => _ = floors.insert(id, node.folder.end),
                Some(_) => {
                    let Judgement { verdict, floor } = self.judge(id);
                    floors.extend((verdict == Verdict::TakePart).then_some((id, floor)));
                }
            }
        }
        let can_serve = |folder: &&Folder| {
            let voters = &folder.configuration.voters;
            let backs = |id: &NodeId| floors.get(id).is_some_and(|&floor| floor <= folder.end);
            folder.end > 0
                && self.is_quorum(&Vec::from_iter(voters.iter().copied().filter(backs)), voters)
        };
        let candidates = floors.keys().map(|id| &*self.nodes[id].folder);
        candidates.filter(can_serve).map(|folder| folder.end == self.latest.end).collect()
    }
}
