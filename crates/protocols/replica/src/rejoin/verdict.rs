//! The rule that decides whether a restarted replica may take part. It is a pure function of what the
//! replica knows, its [`Knowledge`]. `asking` gathers that, and `tests/recoveries` searches the rule.
//!
//! The invariant is that **a host serves only from a quorum that has every confirmed commit, unless an
//! operator has accepted a loss**. A replica takes part once it can answer three questions.
//!
//! 1. *Has everyone answered who could know more?* Those are the replicas of the newest configuration. Until
//!    then the replica **waits**. Any folder names enough of them, since a cluster never outgrows one machine.
//! 2. *Is each earlier folder of this node shut out?* Among three, two peers refuse it, and one of them may
//!    forget. A pair has no second peer. A retired folder and a partner on an old disk are, byte for byte,
//!    a pair that has restarted. So a replacement in a pair **needs an operator** to say that the earlier
//!    process has stopped for good. So does a member of a pair that has rebooted, unless it had stopped cleanly and the
//!    third member is back (`stop_marks`).
//! 3. *Does every quorum have a member whose log counts?* The log of a folder that is empty, damaged or a
//!    copy does not count until it has caught up. Nor does a blank log, if the map shows that its node has
//!    had entries. If such logs may have been a quorum, then they may have
//!    been all that had a commit, or knew of a newer member, or knew that a survivor's folder was retired.
//!    Their replicas then **need an operator** to accept the loss. The others are too few to serve. But a leader
//!    that keeps a quorum without this replica has all that the replica forgot, so its own log is then left out of the count.
//!
//! A disk that was rolled back in place cannot be told from one that was not, so it counts. That is why
//! all must answer, and why a host can spare only one such disk at a time. Where a node does not answer,
//! because it is skipped or logged out, only replicas that have kept running can make up for it.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::replica::{Footing, KnownReplicas};
use tessel_wire::{NodeId, Replication};

use crate::Assignment;
use crate::rules;

/// What a replica's node has established about its own run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// No earlier run can count in this host (`node/overrides.rs`).
    pub is_unrivalled: bool,
    /// The folder's claim is not tentative (`node/lineage.rs`). Any host with other replicas needs that.
    pub is_confirmed: bool,
    /// The folder was empty, damaged or a copy, and has yet to catch up in this host.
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
}

/// What a replica knows of stop marks (`stop_marks`).
pub struct Marks<'a> {
    pub is_marked: bool,
    /// Whether the host has gone on since this replica's mark was made.
    pub is_passed: bool,
    /// The nodes that have answered, even if they are logged out.
    pub heard: &'a BTreeSet<NodeId>,
    /// The nodes whose last answers said that they are marked.
    pub marked: &'a BTreeSet<NodeId>,
}

/// All that the rule goes by.
pub struct Knowledge<'a> {
    pub me: NodeId,
    pub own: Shown,
    pub credentials: Credentials,
    /// The newest configurations that it has heard of.
    pub known: &'a KnownReplicas,
    /// What its map says.
    pub assignment: &'a Assignment,
    /// Each other node that has or may have a replica.
    pub others: BTreeMap<NodeId, Shown>,
    /// The nodes that an operator has given up, accepting the loss of what only they had.
    pub waived: &'a BTreeSet<NodeId>,
    pub marks: Marks<'a>,
    /// Whether some leader has kept its quorum for many election timeouts, without this replica, and still runs,
    /// and this replica has yet to join.
    pub is_done_without: bool,
}

/// What the rule says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    TakePart,
    /// These nodes must answer first.
    Wait(BTreeSet<NodeId>),
    NeedsOperator {
        /// The operator must say that the node's earlier processes have stopped for good.
        has_rival: bool,
        /// The operator must accept that commits may be lost.
        risks_loss: bool,
    },
}

impl Knowledge<'_> {
    pub fn verdict(&self) -> Verdict {
        let silent = self.others.iter().filter(|(_, shown)| **shown == Shown::Nothing);
        let mut awaited = BTreeSet::from_iter(silent.map(|(&node, _)| node));
        if self.is_marked_pair() {
            awaited.extend(self.unheard_outsiders().filter(|it| !self.waived.contains(it)));
        }
        let (has_rival, risks_loss) = (self.has_rival(), self.risks_loss());
        if !awaited.is_empty() {
            Verdict::Wait(awaited)
        } else if has_rival || risks_loss {
            Verdict::NeedsOperator { has_rival, risks_loss }
        } else {
            Verdict::TakePart
        }
    }

    /// No peer would refuse the original in a pair, nor if a quorum's folders were copied together.
    fn has_rival(&self) -> bool {
        let is_forked = || {
            self.credentials.has_live_original && self.is_quorum(|_, shown| shown == Shown::Copy)
        };
        !self.credentials.is_unrivalled
            && ((self.is_in_pair() && !self.is_back_from_planned_stop()) || is_forked())
    }

    /// The members that are logged out of this replica's pair, and have not answered it.
    pub fn unheard_outsiders(&self) -> impl Iterator<Item = NodeId> {
        self.assignment.visited.iter().copied().filter(|node| {
            self.is_in_pair()
                && !self.known.nodes.contains(node)
                && !self.marks.heard.contains(node)
        })
    }

    /// Whether clones may have gone on from a stop mark, and only the members that are logged out would know.
    fn is_marked_pair(&self) -> bool {
        let is_doubted = |(node, shown): (_, &Shown)| match shown {
            Shown::Nothing => false,
            _ if self.marks.marked.contains(node) => rules::MarkedPairsNeedThird.kept(),
            Shown::Current => false,
            _ => self.marks.is_marked && rules::MarkedPairsNeedThird.kept(),
        };
        self.others.iter().any(is_doubted)
    }

    /// Whether any other process of this node is marked, and every member would refuse it from now on.
    fn is_back_from_planned_stop(&self) -> bool {
        let Assignment { visited, gone, .. } = self.assignment;
        let are_all_back = self.unheard_outsiders().next().is_none()
            && self.others.values().all(|&shown| shown != Shown::Excused)
            && visited.len() > 2
            && gone.is_empty();
        self.marks.is_marked
            && !self.credentials.is_rebuilding
            && (!self.marks.is_passed || !rules::PassedMarksProveNothing.kept())
            && (are_all_back || !rules::RebootedPairsNeedThird.kept())
    }

    /// Whether the replicas that pass `test` may have been a quorum.
    fn is_quorum(&self, test: impl Fn(NodeId, Shown) -> bool) -> bool {
        let least = if self.known.has_five { 3 } else { 2 };
        self.replicas().filter(|&(node, shown)| test(node, shown)).count() >= least
    }

    pub fn is_in_pair(&self) -> bool {
        self.known.has_pair
            && self.known.nodes.contains(&self.me)
            && rules::PairNeedsEndedRuns.kept()
    }

    fn is_committed_pair(&self) -> bool {
        self.is_in_pair() && self.known.nodes.len() == 2
    }

    /// Whether a confirmed commit could be lost if this replica took part, and no operator has accepted that.
    pub fn risks_loss(&self) -> bool {
        // If no replica has a log, there is nothing to go on from.
        self.is_in_lost_quorum()
            && self.has_log()
            && self.waived.is_empty()
            && (self.own != Shown::Blank || rules::BlankVotersAwaitOperator.kept())
            && rules::LostMajorityAwaitsOperator.kept()
    }

    /// Whether any replica has shown a log.
    pub fn has_log(&self) -> bool {
        self.replicas().any(|it| matches!(it.1, Shown::Copy | Shown::Unchecked | Shown::Current))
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
        let Assignment { is_on_one_machine, settled, .. } = self.assignment;
        match shown {
            Shown::Excused | Shown::Emptied => true,
            // If one machine has the whole host, then its disk is all there is, and may be copied whole.
            Shown::Copy => !is_on_one_machine,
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
            _ => shown == Shown::Current,
        };
        self.others.iter().all(is_sound) || !rules::SkipNeedsSoundDisks.kept()
    }

    /// Whether the others would know if the `joiner` had ever started, and can serve without it (`skipping`).
    pub fn can_do_without_joiner(&self, joiner: NodeId) -> bool {
        let followers = || self.replicas().filter(|&(node, _)| node != joiner);
        self.assignment.has_newcomers
            && self.credentials.is_unrivalled
            && !self.assignment.is_on_one_machine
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
