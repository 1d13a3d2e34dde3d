//! The variables that a session holds, and what its gateway has been told of them.
//!
//! - A new hold is declared ahead of the next request, and so before a program can rely on it.
//! - Each connection is told everything afresh, and only then who the worker is, or anything that enrols it. Until a
//!   host has enrolled it, the old connection's enrolment stands there, and keeps all that the session held.
//! - Parks and requests to resolve a commit go ahead of that. They need no enrolment, since a reference in a wakeup
//!   is unconfirmed, and one in an outcome is held by its record until the release.
//! - Other calls wait behind the holds, and so do the node's other workers. So many holds go as bitmaps, whose cost is
//!   for each [`Block`] and not for each variable, in messages that each take the gateway only a moment.
//! - A hold that comes from no attempt is *adopted*, and the variable's host [is told of it](super::enrolments).
//! - A hold that comes from an attempt is *unconfirmed*. It is confirmed only once a commit or a confirmation has
//!   created the variable, or has relied on a host's word that it stores the reference.
//! - Every other hold that a handle shares is adopted. A handle from outside any attempt adopts it at once. A call
//!   adopts it before it ends, if it has used the variable or written the reference. It does so as it ends, if the handle
//!   has escaped from an attempt that was never confirmed. Failing those, the second heartbeat does, since a call may stay parked.
//! - A hold that a call or a heartbeat has adopted is *unproven*: it may have come too late.
//! - Dropping a [`Hold`] only lowers a reference count. The next heartbeat notices that.
//! - A program can name a work queue's dead letters without reading the reference to them. The queue's
//!   hold keeps them until their own adoption has been acknowledged.
//! - A forked child has the program's handles before it has a session. Until it has enrolled one, or
//!   is gone, this session keeps what it held at the fork, even after it has closed.

use std::collections::BTreeSet;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::{Arc, Weak};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::{Rule, Time};
use tessel_wire::limits::BATCH;
use tessel_wire::reclaim::{Bitmaps, Holder, Process};
use tessel_wire::worker::{Request, Welcome};
use tessel_wire::{Block, SessionId, VarId};

use super::enrolments::Enrolments;
use crate::WorkQueue;
use crate::rules;
use crate::small_map::SmallMap;
use crate::timing;

/// The most drops that are reported at once, since the gateway does nothing else meanwhile.
const DROPS: usize = 256;
/// Fewer new holds than this are listed one by one, since sorting them into blocks would gain little.
const MANY: usize = 16;
/// The most blocks in one message, since the gateway does nothing else meanwhile.
const BLOCKS: usize = 1024;
/// An idle worker pings its node after this many heartbeats, which is when it would count as quiet.
const BEATS_TO_A_PING: u32 = 6;

/// Keeps a variable from being reclaimed, for as long as this and its session both last.
#[derive(Clone, Debug)]
#[expect(dead_code, reason = "both are only counted")]
pub struct Hold(Arc<()>, Option<Anchor>);

/// See [`Driver::anchor`](crate::Driver::anchor).
pub type Anchor = Arc<dyn std::fmt::Debug + Send + Sync + UnwindSafe + RefUnwindSafe>;

impl Hold {
    pub(crate) fn anchored(self, anchor: Option<Anchor>) -> Self {
        Self(self.0, anchor)
    }
}

/// Marks that a fork is under way. While this lasts, the child may inherit any new hold too.
#[derive(Debug)]
pub struct Forking(Arc<()>);

/// A forked child that relies on this session's holds.
struct Child {
    /// Whether the child, or one of its own children, still relies on them.
    is_dependent: Box<dyn Fn() -> bool + Send>,
    forking: Weak<()>,
    inherited: Vec<(VarId, Arc<()>)>,
}

/// How long a handle has shared an unconfirmed hold.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shared {
    Never,
    SinceLastBeat,
    Longer,
}

pub struct Holds {
    pub enrolments: Enrolments,
    /// Whether the latest connection's node knows [`Request::HoldsInBlocks`].
    pub may_use_blocks: bool,
    held: FxHashMap<VarId, Arc<()>>,
    /// Those of `held` that came from attempts, and have been neither confirmed nor adopted.
    unconfirmed: FxHashMap<VarId, Shared>,
    /// Those of `held` that were adopted while unconfirmed, and whose variables have not been seen since.
    unproven: FxHashSet<VarId>,
    /// Those of `held` that got a handle while they were unconfirmed, and that may be the dead
    /// letters of a work queue in `held`. Such a handle may have come from the queue's, and not from
    /// an attempt.
    derived: FxHashSet<VarId>,
    /// The variables in `held` that this session created, and that no commit can have brought into
    /// existence yet.
    uncommitted: FxHashSet<VarId>,
    untold: Vec<VarId>,
    /// The holds on what commits have returned, from their releases until their calls have taken over.
    undelivered: Vec<(VarId, Hold)>,
    children: Vec<Child>,
    /// The variables that the last heartbeat found unused and has yet to drop, in order. They may
    /// be in use again.
    unused: Vec<VarId>,
    /// Whether the session has ever held anything, and whether this connection knows that.
    has_held: bool,
    attached: bool,
    heartbeat: Duration,
    next_beat: Time,
}

impl Holds {
    pub fn new(session: SessionId, process: Process) -> Self {
        let holder =
            Holder { session, connection: 0, node: Default::default(), process: process.into() };
        Self {
            enrolments: Enrolments::new(holder),
            may_use_blocks: false,
            held: FxHashMap::default(),
            unconfirmed: FxHashMap::default(),
            unproven: FxHashSet::default(),
            derived: FxHashSet::default(),
            uncommitted: FxHashSet::default(),
            untold: Vec::new(),
            undelivered: Vec::new(),
            children: Vec::new(),
            unused: Vec::new(),
            has_held: false,
            attached: false,
            heartbeat: Duration::ZERO,
            next_beat: Time::NEVER,
        }
    }

    pub fn take(&mut self, var: VarId) -> Hold {
        self.has_held = true;
        let count = self.held.entry(var).or_insert_with(|| {
            self.untold.push(var);
            self.unconfirmed.extend((!var.is_inborn()).then_some((var, Shared::Never)));
            Arc::default()
        });
        for child in self.children.iter_mut().filter(|child| child.forking.strong_count() > 0) {
            child.inherited.push((var, count.clone()));
        }
        Hold(count.clone(), None)
    }

    /// Holds a variable in a commit's results, so that no release can be sent ahead of the hold.
    pub fn take_for_delivery(&mut self, var: VarId) {
        let hold = self.take(var);
        self.undelivered.push((var, hold));
    }

    /// As [`Self::take`], but it takes over a hold of [`Self::take_for_delivery`] if there is one.
    pub fn deliver(&mut self, var: VarId) -> Hold {
        match self.undelivered.iter().position(|it| it.0 == var) {
            Some(at) => self.undelivered.swap_remove(at).1,
            None => self.take(var),
        }
    }

    pub fn is_uncommitted(&self, var: VarId) -> bool {
        self.uncommitted.contains(&var)
    }

    pub fn set_uncommitted(&mut self, var: VarId, uncommitted: bool) {
        match uncommitted && self.held.contains_key(&var) {
            true => self.uncommitted.insert(var),
            false => self.uncommitted.remove(&var),
        };
    }

    /// Like `take`, for a variable that perhaps no attempt is holding.
    pub fn adopt(&mut self, var: VarId) -> Hold {
        let is_new = !self.is_in_use(var) && !var.is_inborn();
        let hold = self.take(var);
        if is_new {
            self.adopt_held(var);
        } else if let Some(shared) = self.unconfirmed.get_mut(&var) {
            *shared = Shared::SinceLastBeat.max(*shared);
            if self.is_in_use(WorkQueue::root_of(var)) {
                self.derived.insert(var);
            }
        }
        hold
    }

    pub fn is_in_use(&self, var: VarId) -> bool {
        self.held.get(&var).is_some_and(is_used)
    }

    /// Whether a handle may still share the hold on `var`, of which no host has heard or is about to.
    pub fn has_escaped(&self, var: VarId) -> bool {
        self.unconfirmed.get(&var).is_some_and(|&shared| shared != Shared::Never)
            && self.is_in_use(var)
            && !self.is_uncommitted(var)
    }

    /// An uncommitted variable is left out, because the commit that creates it will tell its host.
    pub fn adopt_if_unconfirmed(&mut self, var: VarId) {
        if self.unconfirmed.contains_key(&var) && !self.is_uncommitted(var) {
            self.adopt_held(var);
        }
    }

    /// Arranges for the variable's host to be told of this hold.
    pub fn adopt_held(&mut self, var: VarId) {
        self.unconfirmed.remove(&var);
        self.enrolments.adopt(var);
    }

    /// As [`Self::adopt_held`], for a variable that nothing may have kept until now.
    pub fn adopt_unproven(&mut self, var: VarId) {
        self.adopt_held(var);
        self.unproven.insert(var);
    }

    /// Those of `vars` whose holds are unproven.
    pub fn unproven(&self, vars: impl Iterator<Item = VarId>) -> BTreeSet<VarId> {
        match self.unproven.is_empty() {
            true => BTreeSet::new(),
            false => vars.filter(|var| self.unproven.contains(var)).collect(),
        }
    }

    /// Notes that `var` was there after its host had accepted the hold.
    pub fn prove(&mut self, var: VarId) {
        self.unproven.remove(&var);
    }

    /// Those of `vars` whose holds are unconfirmed.
    pub fn unconfirmed(&self, vars: impl Iterator<Item = VarId>) -> SmallMap<VarId, ()> {
        let mut found = SmallMap::default();
        if !self.unconfirmed.is_empty() {
            vars.filter(|var| self.unconfirmed.contains_key(var))
                .for_each(|var| _ = found.insert(var, ()));
        }
        found
    }

    /// Whether `var` is held, and some host has accepted that.
    pub fn is_settled(&self, var: VarId) -> bool {
        let is_pending = self.unconfirmed.contains_key(&var) || self.enrolments.is_adopted(var);
        self.held.contains_key(&var) && !is_pending
    }

    /// Whether the session is enrolled, and all of its holds are settled.
    #[inline(always)]
    pub fn are_settled(&self) -> bool {
        self.enrolments.first_enrolled_at.is_some()
            && self.unconfirmed.is_empty()
            && !self.enrolments.has_adopted()
    }

    pub fn confirm(&mut self, vars: impl Iterator<Item = VarId>) {
        vars.for_each(|var| _ = self.unconfirmed.remove(&var));
    }

    /// Counts every variable that is in use as adopted.
    pub fn adopt_all(&mut self) {
        let mut used = Vec::from_iter(self.held.iter().filter(|it| is_used(it.1)).map(|it| *it.0));
        used.sort_unstable();
        used.into_iter().for_each(|var| self.enrolments.adopt(var));
    }

    pub fn fork(&mut self, is_dependent: Box<dyn Fn() -> bool + Send>) -> Forking {
        self.release_children();
        let forking = Forking(Arc::default());
        let used = self.held.iter().filter(|(_, count)| is_used(count));
        let inherited = used.map(|(&var, count)| (var, count.clone())).collect();
        if rules::ForkKeepsHolds.kept() {
            self.children.push(Child {
                is_dependent,
                forking: Arc::downgrade(&forking.0),
                inherited,
            });
        }
        forking
    }

    fn release_children(&mut self) {
        self.children.retain(|child| (child.is_dependent)());
    }

    /// Hosts keep a session's outcomes only while it is enrolled, so a commit counts as a hold.
    pub fn note_commit(&mut self) {
        self.has_held |=
            self.enrolments.first_enrolled_at.is_none() && rules::CommittersEnrol.kept();
    }

    /// Hosts keep a session's pins only while it is enrolled, so a pin counts as a hold.
    pub fn note_pin(&mut self) {
        self.has_held = true;
    }

    /// Whether it has holds that came of no attempt, and no host has yet heard of it.
    pub fn are_unlogged(&self) -> bool {
        self.has_held && self.enrolments.first_enrolled_at.is_none()
    }

    pub fn welcomed(&mut self, welcome: &Welcome) {
        let holder = &mut self.enrolments.holder;
        (holder.connection, holder.node) = (holder.connection + 1, welcome.node);
        (self.attached, self.heartbeat) =
            (false, Duration::from_millis(welcome.heartbeat_ms.max(1)));
        for var in self.find_unused() {
            self.drop_if_spare(var);
        }
        self.unused.clear();
        if rules::MoversDeclareHolds.kept() {
            self.untold = self.held.keys().copied().collect();
        }
        self.enrolments.reconnect(welcome.sponsors);
    }

    /// When the session has something to report, even if no request is sent.
    pub fn due(&self) -> Time {
        match (self.has_held, self.attached) {
            (true, false) => Time(0),
            (true, true) => self.next_beat.min(self.enrolments.due()),
            _ => self.next_beat,
        }
    }

    /// How long an idle worker may go without a message from its node, if there is a limit.
    pub fn max_silence(&self) -> Option<Duration> {
        self.attached.then(|| self.heartbeat * BEATS_TO_A_PING)
    }

    /// Emits the messages that must precede the next request.
    #[inline(always)]
    pub fn tell(&mut self, now: Time, mut say: impl FnMut(Request)) {
        if !self.untold.is_empty() {
            self.tell_taken(&mut say);
        }
        if self.due() <= now {
            self.tell_due(now, say);
        }
    }

    #[inline(never)]
    fn tell_taken(&mut self, mut say: impl FnMut(Request)) {
        let untold = std::mem::take(&mut self.untold);
        if self.may_use_blocks && untold.len() >= MANY {
            return in_blocks(untold)
                .chunks(BLOCKS)
                .for_each(|it| say(Request::HoldsInBlocks(it.to_vec())));
        }
        for taken in untold.chunks(BATCH) {
            say(Request::Holds { taken: taken.to_vec(), dropped: Vec::new() });
        }
    }

    #[cold]
    fn tell_due(&mut self, now: Time, mut say: impl FnMut(Request)) {
        let is_first = self.has_held && !std::mem::replace(&mut self.attached, true);
        if is_first {
            self.next_beat = now + self.heartbeat;
            say(Request::Attach(self.enrolments.holder.clone()));
        }
        if self.attached {
            self.enrolments.tell(now, self.heartbeat, &mut say);
        }
        if is_first || now < self.next_beat {
            return;
        }
        self.next_beat = now + self.heartbeat;
        let dropped = self.drop_some();
        if !dropped.is_empty() {
            say(Request::Holds { taken: Vec::new(), dropped });
        }
        if !self.unused.is_empty() {
            self.next_beat = now + timing::DROP_INTERVAL;
        }
        say(Request::Alive);
    }

    fn find_unused(&self) -> Vec<VarId> {
        self.held.iter().filter(|(_, it)| !is_used(it)).map(|it| *it.0).collect()
    }

    /// Adopts the holds that a handle has shared for a whole heartbeat, and that are still unconfirmed.
    fn adopt_overdue(&mut self) {
        let mut overdue = Vec::new();
        for (&var, shared) in self.unconfirmed.iter_mut().filter(|it| *it.1 != Shared::Never) {
            if std::mem::replace(shared, Shared::Longer) == Shared::Longer {
                overdue.push(var);
            }
        }
        overdue.retain(|&var| self.has_escaped(var));
        overdue.sort_unstable();
        // This may come too late to stand in for another rule, but a slow story would not notice that rule's absence.
        if rules::OverdueHoldsAreAdopted.kept() && Rule::all_kept() {
            overdue.into_iter().for_each(|var| self.adopt_unproven(var));
        }
    }

    fn drop_some(&mut self) -> Vec<VarId> {
        if self.unused.is_empty() {
            self.release_children();
            self.adopt_overdue();
            self.unused = self.find_unused();
            self.unused.sort_unstable();
        }
        let mut dropped = self.unused.split_off(self.unused.len().saturating_sub(DROPS));
        dropped.retain(|&var| self.drop_if_spare(var));
        if self.held.capacity() > 8 * self.held.len() {
            self.held.shrink_to_fit();
            self.uncommitted.shrink_to_fit();
            self.unconfirmed.shrink_to_fit();
            self.unproven.shrink_to_fit();
            self.derived.shrink_to_fit();
        }
        dropped
    }

    /// Drops the hold on `var` if nothing relies on it, and returns whether it did.
    fn drop_if_spare(&mut self, var: VarId) -> bool {
        if self.held.get(&var).is_none_or(is_used) {
            return false;
        }
        // The session does not know a variable's kind, so it treats any as a work queue.
        let dead_letters = WorkQueue { root: var, max_tries: 0 }.dead_letters();
        if self.is_in_use(dead_letters) && rules::QueueWaitsForDeadLetters.kept() {
            if self.derived.contains(&dead_letters) {
                self.adopt_if_unconfirmed(dead_letters);
            }
            if self.enrolments.is_adopted(dead_letters) {
                return false;
            }
        }
        self.held.remove(&var);
        self.uncommitted.remove(&var);
        self.unconfirmed.remove(&var);
        self.unproven.remove(&var);
        self.derived.remove(&var);
        self.enrolments.forget(var);
        true
    }

    /// Drops every hold that no child relies on. Returns the messages for the gateway.
    pub fn end(&mut self) -> Vec<Request> {
        self.release_children();
        self.uncommitted = FxHashSet::default();
        let children = std::mem::take(&mut self.children);
        let (mut held, untold) = (std::mem::take(&mut self.held), std::mem::take(&mut self.untold));
        (self.has_held, self.next_beat, self.unused) = (false, Time::NEVER, Vec::new());
        if !std::mem::take(&mut self.attached) {
            return Vec::new();
        }
        if children.is_empty() || !rules::GoodbyeWaitsForChildren.kept() {
            return vec![Request::Goodbye];
        }
        // Without a goodbye the gateway keeps the remaining holds, until a node finds that the
        // children have gone.
        for &(var, _) in children.iter().flat_map(|child| &child.inherited) {
            held.remove(&var);
            // These may be dead letters that only their work queue's hold is sure to keep.
            let is_unheard = self.derived.contains(&var) || self.enrolments.is_adopted(var);
            if is_unheard && rules::QueueWaitsForDeadLetters.kept() {
                held.remove(&WorkQueue::root_of(var));
            }
        }
        let dropped: Vec<_> = held.into_keys().collect();
        let take = |vars: &[VarId]| Request::Holds { taken: vars.into(), dropped: Vec::new() };
        let drop = |vars: &[VarId]| Request::Holds { taken: Vec::new(), dropped: vars.into() };
        untold.chunks(BATCH).map(take).chain(dropped.chunks(BATCH).map(drop)).collect()
    }
}

/// The blocks are in order, since the gateway inserts them more quickly then.
fn in_blocks(vars: Vec<VarId>) -> Bitmaps {
    let mut blocks = FxHashMap::<Block, u64>::default();
    vars.into_iter()
        .map(Block::of)
        .for_each(|(block, bit)| *blocks.entry(block).or_default() |= bit);
    let mut blocks = Vec::from_iter(blocks);
    blocks.sort_unstable();
    blocks
}

fn is_used(count: &Arc<()>) -> bool {
    Arc::strong_count(count) > 1
}

#[test]
fn drops_are_told_a_few_at_a_time_and_spare_what_is_held_again() {
    let var = |serial| VarId { host: tessel_wire::HostId(1), maker: 1, serial };
    let mut holds = Holds::new(SessionId(1), Process::default());
    (0..1000).for_each(|serial| drop(holds.take(var(serial))));
    let beat = |holds: &mut Holds| {
        let mut all = Vec::new();
        holds.tell(holds.due(), |request| {
            if let Request::Holds { dropped, .. } = request {
                all.extend(dropped);
            }
        });
        all.len()
    };
    assert_eq!([beat(&mut holds), beat(&mut holds)], [0, DROPS]);
    let _again = holds.take(var(0));
    assert_eq!([(); 4].map(|()| beat(&mut holds)), [DROPS, DROPS, 999 - 3 * DROPS, 0]);
}

#[test]
fn unused_adoptions_do_not_wait_for_each_other() {
    let var = |serial| VarId { host: tessel_wire::HostId(1), maker: 1, serial };
    let mut holds = Holds::new(SessionId(1), Process::default());
    (0..1000).for_each(|serial| drop(holds.adopt(var(serial))));
    assert_eq!(holds.drop_some().len(), DROPS);
}

#[test]
fn a_child_inherits_what_is_in_use_at_any_moment_of_its_fork() {
    let var = |serial| VarId { host: tessel_wire::HostId(1), maker: 1, serial };
    let mut holds = Holds::new(SessionId(1), Process::default());
    drop(holds.take(var(0)));
    let before = holds.take(var(1));
    let forking = holds.fork(Box::new(|| true));
    drop((before, holds.take(var(2)), forking));
    drop(holds.take(var(3)));
    assert_eq!(holds.drop_some(), [var(0), var(3)]);
}

#[test]
fn a_new_connection_is_told_the_same_holds_in_a_tenth_of_the_bytes_if_its_node_knows_blocks() {
    use tessel_wire::{ClusterId, HostId, NodeId, frame};
    let var =
        |at: u32| VarId { host: HostId(at / 18), maker: u64::MAX, serial: at / 18 * 64 + at % 18 };
    let mut holds = Holds::new(SessionId(1), Process::default());
    let mut kept = Vec::from_iter((0..18_000).map(|at| holds.take(var(at))));
    kept.pop();
    let welcome = Welcome {
        cluster: ClusterId(1),
        node: NodeId(1),
        home: HostId(1),
        name_hosts: Vec::new(),
        fallbacks: Vec::new(),
        heartbeat_ms: 1_000,
        sponsors: Default::default(),
    };
    let [listed, in_blocks] = [false, true].map(|may_use_blocks| {
        holds.may_use_blocks = may_use_blocks;
        holds.welcomed(&welcome);
        let (mut told, mut bytes, mut is_attached) = (BTreeSet::new(), Vec::new(), false);
        holds.tell(Time(0), |request| {
            assert!(!is_attached, "the holds come first");
            frame::put(&request, &mut bytes);
            match request {
                Request::Holds { taken, .. } => told.extend(taken),
                Request::HoldsInBlocks(blocks) if may_use_blocks => {
                    told.extend(blocks.into_iter().flat_map(|(block, bits)| block.vars(bits)))
                }
                Request::Attach(_) => is_attached = true,
                other => panic!("{other:?}"),
            }
        });
        assert!(is_attached && told.into_iter().eq((0..17_999).map(var)));
        bytes.len()
    });
    assert!(in_blocks * 10 < listed, "{in_blocks} bytes, against {listed}");
}
