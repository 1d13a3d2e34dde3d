//! Lets one process at a time count as a node.
//!
//! A node that seems dead may only be paused, and an operator or a supervisor may start it again
//! elsewhere, on an empty folder or a copy, under any address. If both processes voted, a host would
//! have two majorities. So each start of a node is a [`Run`], runs are ordered, and every node keeps
//! the greatest run that it knows of each other node. These are the crash vectors of Michael, Ports,
//! Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage" (2017).
//!
//! A replica takes no part until all its host's other replicas have answered its question
//! (`replica/rejoin/asking.rs`). Questions and answers carry runs, and are subject to these rules:
//!
//! 1. A question or an answer from an earlier run than the greatest known is dropped. No link
//!    between replicas comes up without an answer, and the later run's question takes the earlier
//!    run's link down. So to each peer, the earlier run has crashed.
//! 2. A question or an answer waits until its runs are on this node's disk. So a peer that restarts
//!    still refuses the earlier run. It waits for no later runs, since there may always be another.
//! 3. An answer carries the runs of all the host's replicas, and a replica that is still asking
//!    throws away any answer that turns out to be from an earlier run. So a peer that has lost its
//!    disk learns of the fence before it takes part.
//!
//! Suppose that run A2 has joined a host with nodes B and C, and that B then counts the earlier run
//! A1. The run of B that answered A2 refuses A1, and so does any later run that has its disk. So B
//! has lost its disk, and therefore C has not. C answered both A2 and B's new run. If it answered A2
//! first, it told B of A2. Otherwise it told A2 of B's new run, and A2 waited for that run's answer.
//! Either way B knows of A2, which is a contradiction. (In the second case B lost its disk while A2
//! was still asking, which the promise does not cover. It holds if B's new run is the greater.)
//!
//! That argument is about the replicas for which A2 waited. A node D that is added to the host later may
//! still be linked with A1. So there is a fourth rule:
//!
//! 4. A question carries the runs of all the host's replicas too, and a replica that hears of a later
//!    run in any way takes its link with the earlier one down. A leader gives a learner a vote only
//!    once every replica has been **briefed**: it has answered a question which was drawn since the
//!    configuration last changed, and since the leader last heard of a later run of one of the host's nodes.
//!
//! When D gets its vote, the entry that made it a learner is committed, and is on the leader's disk. If
//! the leader answered A2 before that, D has saved A2 and dropped A1. If it answers later, it names D,
//! and A2 waits for D as well. (A leader that is A1 itself never answers, but another replica has that
//! entry and does.) A may be a learner too, since questions carry the learners' runs. It would be too
//! early to brief D before it is a learner: that entry may be lost from one log, and survive in another.
//!
//! A may later lose its replica, and be given another when none of the nodes that answered A2 has one.
//! A2 may have slept through all that, and would not wait for anyone again. Hence the last rule:
//!
//! 5. Questions and answers also carry the runs of nodes that have no replica of the host, unless they
//!    have left the cluster for good.
//!
//! So each briefing passes A2 on to the next voter, and every later voter refuses A1. A run that starts while its
//! node has no replica needs no new briefing. It can join only after a change of configuration has named the node.
//!
//! `replica/rejoin/skipping.rs` extends this to a replica that skips one node of five, and `replica/rejoin/pairing.rs`
//! to a host whose third member is logged out.
//!
//! # Which run is the greater
//!
//! The rules above hold whichever it is. But a run that wins with an old disk has the effect of a lost
//! disk, and a host can spare only one of those at a time. So runs are ordered first by their folders'
//! lineages (`lineage.rs`), which are the generations of their address claims:
//!
//! 6. A folder that is not proven to be in place claims more than its node's earlier folders, and saves
//!    that before it speaks. A folder that is in place keeps its claim. A run that hears of a greater
//!    claim, in a run or in a map, saves nothing and stops, whether or not it has taken part.
//!
//! Suppose that A2 has replaced the folder of A1 and has joined a host, and that A1's machine boots. The
//! new run has A1's claim, whatever its clock says, so it is an earlier run than A2 to every rule above.
//! It is refused by each replica that answered A2, and by their later runs, whether or not A2 is running.
//! Nor can retired folders vouch for each other. If B was replaced after A2 had joined, then B's old
//! folder answered A2 or was told of it, and refuses A1 as well. So the folders that let A1 join would
//! all have to be old or empty disks, and that is two of them at once. In a pair it is one, so there
//! A2 joins only on an operator's word that A1's folder will not be started again (`replica/rejoin/verdict.rs`).
//!
//! A replacement may hear of no claim but its own folder's, and have a clock that is behind. Its claim
//! may then be too low, and it stops before it has taken part, since its peers know better.
//!
//! Within a lineage, a run starts above the last one on its disk and above the wall clock's reading, so
//! the later start is nearly always the greater. If its disk was rolled back and its clock is behind, it
//! hears of a greater run before it has taken part. It then **outbids** that run, and asks its questions
//! afresh, exactly as if it had restarted. A run that has already taken part has been **superseded**, and
//! must stop. So has one whose rival started while this run was waiting for its peers. Generations cannot
//! show that, since this node's clock may be behind. A peer therefore says how old the rival is, and only a
//! rival that is older than this run is outbid.
//!
//! # Overrides
//!
//! An operator may let A2 join without C's answer. C has then not saved A2, and may still be linked with
//! A1. The argument above fails, since those two are a majority. So (`overrides.rs`):
//!
//! 7. A folder that is not proven to be in place, and in the same boot, records, before it speaks, that its node has a
//!    **predecessor** which may be running. From then on a replica skips no node until its host is
//!    **fenced**. It is fenced once every other replica has answered. It is also fenced once some other
//!    replica B has answered, and an operator then says that this very process has stopped.
//!
//! So when a replica skips a node, each earlier run of its own node is of one of three kinds:
//!
//! - It ran on this folder. It has ended, since this run holds its lock in the same boot.
//! - It ran on an earlier folder, and the operator has stopped it. If that folder starts again, it asks
//!   all the replicas, as every start does. B had already saved A2's claim, and refuses it.
//! - It ran on an earlier folder, and every replica has since answered a run of this folder. Rules 1 to 5
//!   keep it out of that host for good.
//!
//! None of them can count with C. Nor can an earlier run B1 of the other replica, while B2 counts with A2.
//! For B2 has either been answered by C, or skipped C under this same rule.
//!
//! That leaves what the operator accepts: the disk of a replica that skips a node must not be old. If it
//! is, it may have forgotten commits, and also runs of which only the skipped node could have told it.

use std::collections::BTreeMap;

use tessel_base::{Time, WallClock};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;
use tessel_wire::{AddressClaim, ClusterMap, HostId, NodeId, Predecessors, Run, Runs, StopMarks};

use super::{Effect, Node};
use crate::rules;

/// What a node knows of its own run and of the others'. See the [module](self).
pub struct Fence {
    /// The greatest run that has been heard of for each other node, and this node's own.
    known: Runs,
    saved: Runs,
    /// The wall clock as this run began. Later readings are not used, since the clock may be set.
    began: WallClock,
    /// When each known run first spoke to this one. A run that is known only from the disk, or from
    /// another node, is missing.
    met_at: BTreeMap<NodeId, Time>,
    /// The runs that are on their way to the disk.
    saving: Option<Runs>,
    /// The last question, and the last answer, that wait for the disk from each peer for each host.
    held: BTreeMap<(NodeId, HostId, bool), Message>,
    /// The same for those with later runs than are being saved. If they displaced the others, a peer that
    /// repeated itself might never be heard.
    held_for_next_save: BTreeMap<(NodeId, HostId, bool), Message>,
    /// Whether some peer has shown that it knows of this run.
    is_acknowledged: bool,
    has_taken_part: bool,
    /// The claim of the process that has taken this one's place, as far as it is known.
    superseded_by: Option<AddressClaim>,
    /// See `overrides.rs`.
    pub(super) predecessors: Predecessors,
    pub(super) stop_marks: StopMarks,
}

impl Fence {
    /// Begins a run of the node `me`, whose disk holds `saved`. `nonce` must be drawn afresh.
    pub fn new(me: NodeId, saved: Runs, began: WallClock, nonce: u64) -> Self {
        let next = saved.get(&me).map_or(1, |last| last.generation.saturating_add(1));
        let mut known = saved.clone();
        known.insert(me, Run { claim: 0, generation: next.max(began.reading.0), nonce });
        Self {
            known,
            saved,
            began,
            met_at: BTreeMap::new(),
            saving: None,
            held: BTreeMap::new(),
            held_for_next_save: BTreeMap::new(),
            is_acknowledged: false,
            has_taken_part: false,
            superseded_by: None,
            predecessors: Predecessors::default(),
            stop_marks: StopMarks::new(),
        }
    }

    /// Gives the run the `predecessors` and the `stop_marks` that are on its disk.
    #[must_use]
    pub fn after(self, predecessors: Predecessors, stop_marks: StopMarks) -> Self {
        Self { predecessors, stop_marks, ..self }
    }

    /// Puts this run at the address that `map` has for the node `me`.
    pub(super) fn place(&mut self, me: NodeId, map: &ClusterMap) {
        let claim = map.claim(me).unwrap_or_default().generation;
        self.known.entry(me).and_modify(|own| own.claim = claim);
    }

    /// The greatest run that is known of `node`.
    pub(super) fn run_of(&self, node: NodeId) -> Option<Run> {
        self.known.get(&node).copied()
    }

    pub(super) fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// How many runs are known, and so about how many each question carries.
    pub(super) fn run_count(&self) -> usize {
        self.known.len()
    }

    fn runs_of(&self, nodes: impl IntoIterator<Item = NodeId>) -> Runs {
        nodes.into_iter().filter_map(|node| Some((node, *self.known.get(&node)?))).collect()
    }

    /// For how many microseconds the known run of `node` has existed. Wall clocks decide that only if
    /// the run has never spoken to this one.
    fn age_of(&self, node: NodeId, now: Time) -> u64 {
        let by_wall_clock = |run: &Run| self.began.read(now).0.saturating_sub(run.generation);
        let by_meeting = self.met_at.get(&node).map(|at| now.0.saturating_sub(at.0));
        by_meeting.or(self.known.get(&node).map(by_wall_clock)).unwrap_or_default()
    }

    fn is_from_earlier_run(&self, from: NodeId, runs: &Runs) -> bool {
        runs.get(&from) < self.known.get(&from) && rules::EarlierRunsAreIgnored.kept()
    }

    /// Whether `file` has each of these `runs` or a later one, and the current run of the node `me` if
    /// they name it.
    fn covers(&self, file: &Runs, runs: &Runs, me: NodeId) -> bool {
        runs.iter().all(|(node, run)| match *node != me && rules::LaterRunsAreNotAwaited.kept() {
            true => file.get(node) >= Some(run),
            false => file.get(node) == self.known.get(node),
        })
    }
}

impl Node {
    /// The claim of a later run of this node, if one has taken its place. The driver must then stop
    /// the node at once, and carry out none of its effects.
    pub fn superseded_by(&self) -> Option<&AddressClaim> {
        self.fence.superseded_by.as_ref()
    }

    /// This run, for a checker to look at.
    pub fn run(&self) -> Run {
        self.fence.known[&self.id]
    }

    pub(super) fn give_way(&mut self, rival: AddressClaim) {
        if rules::EarlierRunsAreIgnored.kept() {
            self.fence.superseded_by = self.fence.superseded_by.take().max(Some(rival));
        }
    }

    /// Tells `peer` of this run, and of the greatest run of `peer` itself that is known here.
    pub(super) fn compare_runs(&mut self, peer: NodeId, now: Time) {
        let (runs, age) = (self.fence.runs_of([self.id, peer]), self.fence.age_of(peer, now));
        self.outbox.send(peer, PeerMessage::Runs(runs, age));
    }

    /// `age` is that of this node's run among `runs`, if the message gives it.
    pub(super) fn learn_runs(&mut self, from: NodeId, runs: &Runs, age: Option<u64>, now: Time) {
        for (&node, &run) in runs {
            let known = self.fence.known.get(&node).copied();
            if node == self.id {
                self.fence.is_acknowledged |= known == Some(run);
                if run.claim < self.run().claim {
                    self.date_predecessor(run);
                }
                if known < Some(run) && rules::EarlierRunsAreIgnored.kept() {
                    self.meet_rival(run, age, now);
                }
                continue;
            }
            if known < Some(run) {
                self.fence.known.insert(node, run);
                self.fence.met_at.remove(&node);
                if known.is_some() {
                    self.suspects.note_restart(node, now);
                }
                self.replicas.values_mut().for_each(|hosted| hosted.replica.note_later_run(node));
            }
            if node == from && known <= Some(run) {
                self.fence.met_at.entry(node).or_insert(now);
            }
        }
    }

    fn meet_rival(&mut self, rival: Run, age: Option<u64>, now: Time) {
        self.note_taking_part();
        let own = self.run();
        let own_age = now.0.saturating_sub(self.fence.began.at.0);
        let is_younger = age.is_some_and(|age| match age {
            // The peer also says this if it has never met the rival, and the rival's clock was ahead.
            0 => rival.generation <= self.fence.began.read(now).0,
            _ => age <= own_age,
        });
        if self.fence.has_taken_part || is_younger || rival.claim > own.claim {
            // A run does not say where it is.
            return self.give_way(AddressClaim { generation: rival.claim, address: String::new() });
        }
        // The peer will give the rival's age when it drops this run's next question.
        if age.is_none() || self.fence.superseded_by.is_some() {
            return;
        }
        tracing::info!("the peers know of a later start of this node than its folder does");
        let generation = rival.generation.saturating_add(1).max(own.generation);
        self.fence.known.entry(self.id).and_modify(|own| own.generation = generation);
        self.fence.is_acknowledged = false;
        self.ask_afresh(now);
    }

    /// Has the replicas that have not joined others ask again, since this run has become a greater one.
    pub(super) fn ask_afresh(&mut self, now: Time) {
        let replicas = self.replicas.values_mut();
        for hosted in replicas.filter(|it| !(it.replica.has_joined() && it.replica.has_peers())) {
            self.seed = self.seed.wrapping_add(1);
            hosted.replica.ask_afresh(self.seed, now);
        }
    }

    /// A run has taken part once one of its replicas may have voted. A node whose replicas share no
    /// host with others has done so once a peer knows of it, or two such runs would outbid each
    /// other for ever.
    pub(super) fn note_taking_part(&mut self) {
        let replicas = || self.replicas.values().map(|hosted| &hosted.replica);
        self.fence.has_taken_part = self.fence.has_taken_part
            || replicas().any(|replica| replica.has_joined() && replica.has_peers())
            || (self.fence.is_acknowledged && replicas().all(|replica| replica.has_joined()));
    }

    /// Passes on a message from another node's replica, if and when the rules allow it.
    pub(super) fn screen(&mut self, from: NodeId, host: HostId, message: Message, now: Time) {
        let (Message::Ask { runs, .. } | Message::Answer { runs, .. }) = &message else {
            return self.handle_replica(from, host, message, now);
        };
        self.learn_runs(from, runs, None, now);
        if self.fence.is_from_earlier_run(from, runs) {
            self.compare_runs(from, now);
        } else if self.fence.covers(&self.fence.saved, runs, self.id)
            || !rules::RunsAreSavedFirst.kept()
        {
            self.handle_replica(from, host, message, now);
        } else {
            self.save_runs();
            let fence = &mut self.fence;
            let is_covered = fence.saving.iter().any(|it| fence.covers(it, runs, self.id));
            let held = if is_covered { &mut fence.held } else { &mut fence.held_for_next_save };
            held.insert((from, host, matches!(message, Message::Ask { .. })), message);
        }
    }

    /// Saves the known runs, unless a save is under way.
    pub(super) fn save_runs(&mut self) {
        if !self.fence.is_saving() {
            self.outbox.save_runs(self.fence.saving.insert(self.fence.known.clone()).clone());
        }
    }

    /// Saves this run with a greater `claim`, unless another save is under way. No one hears of that
    /// claim until it is saved, or a restart would take it for a replacement's.
    pub(super) fn save_claim(&mut self, claim: u64) {
        if self.fence.saving.is_none() {
            let mut runs = self.fence.known.clone();
            runs.insert(self.id, Run { claim, ..self.run() });
            self.outbox.save_runs(self.fence.saving.insert(runs).clone());
        }
    }

    pub(super) fn handle_runs_saved(&mut self, saved: Runs, now: Time) {
        self.use_confirmed_claim(&saved, now);
        (self.fence.saved, self.fence.saving) = (saved, None);
        let held = [&mut self.fence.held, &mut self.fence.held_for_next_save].map(std::mem::take);
        for ((from, host, _), message) in held.into_iter().flatten() {
            if !self.map().has_dismissed(from) {
                self.screen(from, host, message, now);
            }
        }
    }

    /// Fills in the runs of the questions and answers that are about to be sent.
    pub(super) fn attach_runs(&self, effects: &mut [Effect]) {
        for effect in effects {
            let Effect::Peer(to, PeerMessage::Replica(host, message)) = effect else { continue };
            let (Message::Ask { runs, .. } | Message::Answer { runs, .. }) = message else {
                continue;
            };
            let map = self.map();
            let may_hold_replica = |node: &NodeId| match rules::RunsOutliveReplicas.kept() {
                true => map.members.contains_key(node) || !map.has_dismissed(*node),
                false => map.holders(*host).any(|holder| holder == *node),
            };
            runs.clone_from(&self.fence.known);
            runs.retain(|node, _| {
                [self.id, *to].contains(node)
                    || may_hold_replica(node) && rules::AnswersCarryAllRuns.kept()
            });
        }
    }
}

/// Node 1's original has been cut off since it started, so it has taken no part. Node 2 has met the
/// replacement, so neither of their wall clocks matters.
#[test]
fn an_original_that_is_still_waiting_gives_way_to_its_replacement() {
    use tessel_wire::{ClusterId, Member, WallTime};

    const SECOND: u64 = 1_000_000;
    let (one, two) = (NodeId(1), NodeId(2));
    let member = Member { permanent: true, ..Member::default() };
    let map = std::sync::Arc::new(tessel_placement::found(ClusterId(1), vec![member; 3]));
    let start = |node, wall_seconds| {
        let began = WallClock { reading: WallTime(wall_seconds * SECOND), at: Time(0) };
        let (stored, machine) = Default::default();
        let fence = Fence::new(node, Runs::new(), began, 0);
        Node::start(node, map.clone(), stored, fence, machine, 0, Time(0))
    };
    for (own_clock, peers_clock) in [(100, 0), (100, 100), (100, 3600), (0, 100)] {
        let (mut original, mut peer) = (start(one, own_clock), start(two, peers_clock));
        let replacement = Runs::from([(one, Run { claim: 0, generation: 105 * SECOND, nonce: 1 })]);
        peer.learn_runs(one, &replacement, None, Time(5 * SECOND));
        let now = Time(9 * SECOND);
        original.learn_runs(two, &replacement, None, now);
        original.learn_runs(two, &replacement, Some(peer.fence.age_of(one, now)), now);
        assert!(original.superseded_by().is_some());
    }
}

/// Two peers give the rival's age in one turn, before the driver has stopped the node.
#[test]
fn a_run_that_has_given_way_outbids_no_rival() {
    use tessel_wire::{ClusterId, Member, WallTime};

    let member = Member { permanent: true, ..Member::default() };
    let map = std::sync::Arc::new(tessel_placement::found(ClusterId(1), vec![member; 3]));
    let (me, began) = (NodeId(1), WallClock { reading: WallTime(100), at: Time(0) });
    for has_given_way in [false, true] {
        let (stored, machine) = Default::default();
        let fence = Fence::new(me, Runs::new(), began, 0);
        let mut node = Node::start(me, map.clone(), stored, fence, machine, 0, Time(0));
        let rival = Runs::from([(me, Run { generation: 105, ..node.run() })]);
        if has_given_way {
            node.learn_runs(NodeId(2), &rival, Some(4), Time(9));
        }
        node.learn_runs(NodeId(3), &rival, Some(60), Time(9));
        assert_eq!(node.superseded_by().is_some(), has_given_way);
        assert_eq!(node.run() < rival[&me], has_given_way);
    }
}
