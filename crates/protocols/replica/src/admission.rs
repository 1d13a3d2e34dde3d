//! The rule that decides whether a restarted replica may take part. It is a pure function of what the
//! replica knows, its [`Knowledge`]. `rejoin` gathers that, and `tests/recoveries` searches the rule.
//!
//! The invariant is that **a host serves only from a quorum that has every confirmed commit, unless an
//! operator has accepted a loss**. A replica takes part once it can answer three questions.
//!
//! 1. *Has everyone answered who could know more?* Those are the replicas of the newest configuration. The
//!    nodes of a machine are one disk, so if this machine has a majority of the voters, its `witness`es
//!    must answer too. Until then the replica **waits**.
//! 2. *Is each earlier folder of this node shut out?* Among three, two peers refuse it, and one of them may
//!    forget. A pair has no second peer. A retired folder and a partner on an old disk are, byte for byte,
//!    a pair that has restarted. So a replacement in a pair **needs an operator** to say that the earlier
//!    process has stopped for good.
//! 3. *Does every quorum have a member whose log counts?* The log of a folder that is empty, damaged or a
//!    copy does not count until it has caught up. Nor does a blank log, if the map shows that its node has
//!    had entries. If such logs may have been a quorum, then they may have
//!    been all that had a commit, or knew of a newer member, or knew that a survivor's folder was retired.
//!    Their replicas then **need an operator** to accept the loss. The others are too few to serve. But a leader
//!    that keeps a quorum without this replica has all that the replica forgot, so its own log is then left out of the count.
//!
//! Such a folder vouches for no other disk either, since it may have its map from the very disk that is in doubt. So
//! **one restarted machine neither serves nor rebuilds anyone without an operator, if all that answers it from elsewhere
//! is such a folder**. That goes for a host's replicas, and for the witnesses of a host that is all on one machine.
//!
//! A disk that was rolled back in place cannot be told from one that was not, so it counts. That is why
//! all must answer, and why a host can spare only one such disk at a time. Where a node does not answer,
//! because it is skipped or logged out, only replicas that have kept running can make up for it.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::rules::BorrowedMapsProveNothing;
use tessel_wire::replica::{Footing, KnownReplicas};
use tessel_wire::{NodeId, Replication};

use super::Assignment;
use crate::rules;

/// What a replica's node has established about its own run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// No earlier run can count in this host (`node/overrides.rs`).
    pub is_unrivalled: bool,
    /// The folder's claim is not tentative (`node/lineage.rs`). Any host with other replicas needs that.
    pub is_confirmed: bool,
    /// The folder was empty, damaged or a copy, and has yet to catch up in all its hosts.
    pub is_rebuilding: bool,
    /// The folder was copied from under a process that may still be running.
    pub has_live_original: bool,
}

impl Credentials {
    /// Those of a node on its own folder.
    pub const IN_PLACE: Self = Self {
        is_unrivalled: true,
        is_confirmed: true,
        is_rebuilding: false,
        has_live_original: false,
    };
}

/// What a node has last shown of its replica's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    /// It has not answered.
    Nothing,
    /// It has not answered, and is not waited for.
    Excused,
    /// It has no log, and knows of none that it has lost. A newcomer starts so.
    Blank,
    /// Its folder is being rebuilt, and has no log.
    Emptied,
    /// Its folder is being rebuilt, and has a log of unknown age.
    Copy,
    /// It has restarted on what it takes for its own folder.
    Unchecked,
    /// It has caught up, and has run ever since.
    Current,
}

impl Shown {
    /// What a replica shows by its `footing`, and the index at which its log ends.
    pub fn of(footing: Footing, last_index: u64) -> Self {
        match (footing, last_index) {
            (Footing::Current, _) => Self::Current,
            (Footing::Rebuilding, 0) => Self::Emptied,
            (Footing::Rebuilding, _) => Self::Copy,
            (Footing::Unchecked, 0) => Self::Blank,
            (Footing::Unchecked, _) => Self::Unchecked,
        }
    }

    fn is_rebuilding(self) -> bool {
        matches!(self, Self::Emptied | Self::Copy)
    }
}

/// All that the rule goes by.
pub struct Knowledge<'a> {
    pub me: NodeId,
    pub own: Shown,
    pub credentials: Credentials,
    /// The voters, by this replica's own log.
    pub voters: &'a [NodeId],
    /// The newest configurations that it has heard of.
    pub known: &'a KnownReplicas,
    /// What its map and its `--peers` say.
    pub assignment: &'a Assignment,
    /// Each other node that has or may have a replica.
    pub others: BTreeMap<NodeId, Shown>,
    /// The epoch of the newest map that each node has said is on its disk.
    pub epochs: &'a BTreeMap<NodeId, u64>,
    /// What each node that has answered last showed, even if it is only a witness.
    pub shown: &'a BTreeMap<NodeId, Shown>,
    /// The nodes that an operator has given up, accepting the loss of what only they had.
    pub waived: &'a BTreeSet<NodeId>,
    /// Whether some leader has kept its quorum for many election timeouts, without this replica.
    pub has_steady_leader: bool,
    /// Whether that leader still runs, and this replica has yet to join.
    pub is_done_without: bool,
    /// Whether any of the logs has an entry that a leader made.
    pub has_been_led: bool,
}

/// What the rule says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    TakePart,
    /// These nodes must answer first, and so must any [unheard seeds](Knowledge::unheard_seeds).
    Wait(BTreeSet<NodeId>),
    NeedsOperator {
        /// The operator must say that the node's earlier processes have stopped for good.
        has_rival: bool,
        /// The operator must accept that commits may be lost.
        risks_loss: bool,
    },
}

impl<'a> Knowledge<'a> {
    pub fn verdict(&self) -> Verdict {
        let silent = self.others.iter().filter(|(_, shown)| **shown == Shown::Nothing);
        let mut awaited = self.unheard_witnesses();
        awaited.extend(silent.map(|(node, _)| node));
        let (has_rival, risks_loss) =
            (self.has_rival(), self.risks_loss() || !self.worthless_witnesses().is_empty());
        if !awaited.is_empty() || !self.unheard_seeds().is_empty() {
            Verdict::Wait(awaited)
        } else if has_rival || risks_loss {
            Verdict::NeedsOperator { has_rival, risks_loss }
        } else {
            Verdict::TakePart
        }
    }

    /// The witnesses that may know of a newer map than this replica does.
    pub fn unheard_witnesses(&self) -> BTreeSet<NodeId> {
        if !self.needs_witnesses() {
            return BTreeSet::new();
        }
        let mut nodes = self.assignment.witnesses.asked(self.voters);
        nodes.retain(|node| {
            self.epochs.get(node).is_none_or(|&epoch| epoch > self.assignment.epoch)
                && !self.waived.contains(node)
        });
        nodes
    }

    /// The same, for the witnesses that are known only by an address in `--peers`.
    pub fn unheard_seeds(&self) -> &'a [String] {
        let witnesses = &self.assignment.witnesses;
        let are_needed = self.needs_witnesses() && witnesses.needs_seeds(self.voters);
        if are_needed { &witnesses.strangers } else { &[] }
    }

    /// The witnesses on other machines, if only they could know that this disk is old, and all are being rebuilt.
    /// One sound witness is enough, since a host leaves its machine only once they all know.
    pub fn worthless_witnesses(&self) -> BTreeSet<NodeId> {
        let witnesses = &self.assignment.witnesses;
        let are_needed = self.needs_witnesses() && witnesses.is_one_disk(self.voters);
        if !are_needed || !self.waived.is_empty() || !BorrowedMapsProveNothing.kept() {
            return BTreeSet::new();
        }
        let mut nodes = witnesses.asked(self.voters);
        nodes.retain(|&node| !witnesses.is_here(node));
        let is_rebuilding = |node| self.shown.get(node).is_some_and(|it| it.is_rebuilding());
        if nodes.iter().all(is_rebuilding) { nodes } else { BTreeSet::new() }
    }

    /// Whether this replica must leave the other nodes of its machine unanswered, since they would serve
    /// without it. Their `--peers` may lack a witness that this node's have.
    pub fn holds_neighbours_back(&self) -> bool {
        let witnesses = &self.assignment.witnesses;
        (!self.unheard_seeds().is_empty()
            || self.unheard_witnesses().iter().any(|&node| !witnesses.is_here(node)))
            && rules::NeighboursAwaitWitnesses.kept()
    }

    /// A neighbour that is current shows that the machine's disk is not old.
    fn needs_witnesses(&self) -> bool {
        let witnesses = &self.assignment.witnesses;
        let is_proof =
            |(&node, &shown): (_, &Shown)| shown == Shown::Current && witnesses.is_here(node);
        witnesses.has_majority(self.voters)
            && !self.others.iter().any(is_proof)
            && rules::LoneReplicaAsksWitnesses.kept()
    }

    /// No peer would refuse the original in a pair, nor if a quorum's folders were copied together.
    fn has_rival(&self) -> bool {
        let is_forked = || {
            self.credentials.has_live_original && self.is_quorum(|_, shown| shown == Shown::Copy)
        };
        !self.credentials.is_unrivalled && (self.is_in_pair() || is_forked())
    }

    /// Whether the replicas that pass `test` may have been a quorum.
    fn is_quorum(&self, test: impl Fn(NodeId, Shown) -> bool) -> bool {
        let least = if self.known.has_five { 3 } else { 2 };
        self.replicas().filter(|&(node, shown)| test(node, shown)).count() >= least
    }

    fn is_in_pair(&self) -> bool {
        self.known.has_pair
            && self.known.nodes.contains(&self.me)
            && rules::PairNeedsEndedRuns.kept()
    }

    fn is_committed_pair(&self) -> bool {
        self.is_in_pair() && self.known.nodes.len() == 2
    }

    /// Whether a confirmed commit could be lost if this replica took part, and no operator has accepted that.
    pub fn risks_loss(&self) -> bool {
        // If no replica has a log, there is nothing to go on from. But one disk may be from before it had any.
        ((self.is_in_lost_quorum() && self.has_log()) || self.rests_on_one_disk())
            && self.waived.is_empty()
            && (self.own != Shown::Blank || rules::BlankVotersAwaitOperator.kept())
            && rules::LostMajorityAwaitsOperator.kept()
    }

    /// Whether any replica has shown a log.
    pub fn has_log(&self) -> bool {
        self.replicas().any(|it| matches!(it.1, Shown::Copy | Shown::Unchecked | Shown::Current))
    }

    /// Whether all the answers that count are from one restarted machine, and those from elsewhere are from lost logs.
    /// The machine's replicas then wait if they could elect a leader, and so do those that it would rebuild.
    fn rests_on_one_disk(&self) -> bool {
        let Assignment { machines, witnesses, settled, has_newcomers, is_unborn, .. } =
            self.assignment;
        let all =
            || self.others.iter().map(|(&it, &shown)| (it, shown)).chain([(self.me, self.own)]);
        // A replica that a move has yet to fill vouches for nothing, in place of a voter that has lost its log.
        let is_unfilled =
            |&(node, shown): &_| shown == Shown::Blank && !settled.voters.contains(&node);
        let sound = all().filter(|&(node, shown)| !self.is_lost(node, shown));
        let Some((sound, _)) = sound.min_by_key(is_unfilled) else {
            return false;
        };
        let is_there = |node| node == sound || machines.are_together(node, sound);
        let elsewhere = Vec::from_iter(all().filter(|&(node, _)| !is_there(node)));
        // Before format 0.4, the followers of a new host look like lost logs.
        let may_be_new = *has_newcomers && (!self.has_been_led || elsewhere.len() > 1);
        let is_lost = |&(node, shown): &_| {
            self.is_lost(node, shown) && !(may_be_new && shown == Shown::Blank)
        };
        let has_lost_voter =
            elsewhere.iter().any(|it| is_lost(it) && settled.voters.contains(&it.0));
        (!is_there(self.me) || witnesses.has_majority(self.voters))
            && !is_unborn
            && !elsewhere.is_empty()
            && elsewhere.iter().all(|it| is_lost(it) || (has_lost_voter && is_unfilled(it)))
            && all().all(|(_, shown)| shown != Shown::Current)
            && rules::OneDiskRebuildsNoOne.kept()
    }

    /// Whether this replica's log is among those that do not count, and those may have been a quorum.
    fn is_in_lost_quorum(&self) -> bool {
        // The survivor of a pair may be on a retired folder, which only the lost one would have refused.
        let has_lost_partner = self.is_committed_pair()
            && self.replicas().any(|(node, shown)| self.is_lost(node, shown));
        let is_doubted = |node, shown| {
            self.is_lost(node, shown) || (has_lost_partner && shown == Shown::Unchecked)
        };
        let counts = |node| node != self.me || !self.is_done_without;
        is_doubted(self.me, self.own)
            && self.is_quorum(|node, shown| counts(node) && is_doubted(node, shown))
    }

    /// Whether `node` may have had entries that it does not show.
    pub fn is_lost(&self, node: NodeId, shown: Shown) -> bool {
        let Assignment { machines, settled, .. } = self.assignment;
        let is_spread = || machines.may_be_apart(self.known.nodes.iter().copied());
        match shown {
            Shown::Excused | Shown::Emptied => true,
            // If one machine has the whole host, then its disk is all there is, and may be copied whole.
            Shown::Copy => is_spread(),
            // Before format 0.4, an emptied node cannot say that it is no newcomer.
            Shown::Blank if node != self.me && !self.assignment.tells_footing() => {
                settled.voters.contains(&node)
                    || (machines.are_together(self.me, node) && is_spread())
            }
            Shown::Blank => {
                settled.voters.contains(&node)
                    && (!self.assignment.has_newcomers || self.is_committed_pair())
            }
            Shown::Nothing | Shown::Unchecked | Shown::Current => false,
        }
    }

    /// Whether the others' logs make up for that of the `silent` node, among five voters (`skipping`).
    pub fn can_do_without(&self, silent: NodeId) -> bool {
        let mut spare = self.known.nodes.len().saturating_sub(Replication::Five.count());
        let is_sound = |(&node, &shown): (&NodeId, &Shown)| match shown {
            _ if node == silent => true,
            Shown::Nothing => !rules::OnlyOneIsSkipped.kept(),
            Shown::Blank if spare > 0 && !self.is_lost(node, shown) => {
                spare -= 1;
                true
            }
            // Before format 0.4, no answer can say that a replica is current.
            Shown::Unchecked => self.has_steady_leader && !self.assignment.tells_footing(),
            _ => shown == Shown::Current,
        };
        self.others.iter().all(is_sound) || !rules::SkipNeedsSoundDisks.kept()
    }

    /// Whether the others would know if the `joiner` had ever started, and can serve without it (`skipping`).
    pub fn can_do_without_joiner(&self, joiner: NodeId) -> bool {
        let followers = || self.replicas().filter(|&(node, _)| node != joiner);
        self.assignment.has_newcomers
            && self.assignment.tells_footing()
            && self.credentials.is_unrivalled
            && self.assignment.machines.are_apart(&Vec::from_iter(followers().map(|it| it.0)))
            && followers()
                .all(|it| matches!(it.1, Shown::Blank | Shown::Unchecked | Shown::Current))
            && followers().any(|it| it.1 != Shown::Blank)
    }

    /// The nodes of the newest configurations, this one included if it is among them.
    fn replicas(&self) -> impl Iterator<Item = (NodeId, Shown)> {
        let shown = |node| match node == self.me {
            true => self.own,
            false => self.others.get(&node).copied().unwrap_or(Shown::Excused),
        };
        self.known.nodes.iter().map(move |&node| (node, shown(node)))
    }
}
