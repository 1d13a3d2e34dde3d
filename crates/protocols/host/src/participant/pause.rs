//! The two pauses that a cut asks of a leader: it stops forgetting outcomes, and then it stops
//! committing. Several cuts may have them at once.
//!
//! Both pauses expire by themselves, so a cut that dies does not block the host for long. They
//! also end with the leader, so a cut that finds them in force knows that they were never
//! interrupted.
//!
//! Each pause of commits earns the writers a **rest**, which snapshots wait for before the next.
//! Pauses that overlap earn it once, since all the nodes that wait out one rest then cut together.

use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_wire::NodeId;
use tessel_wire::snapshot::CutId;

use crate::rules;
use crate::timing;

/// A rest is this many times as long as its pause, which keeps pauses under 1% of the time.
const REST_PER_PAUSE: u32 = 128;

/// Whom a cut is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// The backup on this connection.
    Backup(ConnId),
    /// The readers of this snapshot.
    Snapshot(CutId),
}

#[derive(Clone, Debug, Default)]
pub struct Pause {
    cuts: Vec<Paused>,
    rested_at: Time,
    spell: Spell,
}

/// The latest stretch of time throughout which some cut paused commits.
#[derive(Clone, Debug, Default)]
struct Spell {
    began: Time,
    /// How much of it has earned a rest so far, and how much may.
    counted: Duration,
    most: Duration,
}

#[derive(Clone, Copy, Debug)]
struct Paused {
    owner: Owner,
    forgetting_until: Time,
    commits_until: Option<Time>,
}

impl Pause {
    /// Pauses forgetting, unless this is a backup and another backup has. Returns whether it did.
    pub fn remember(&mut self, owner: Owner, now: Time) -> bool {
        self.end(|it| it.owner == owner || now >= it.forgetting_until, now);
        let is_backup = |owner| matches!(owner, Owner::Backup(_));
        let is_free = !(is_backup(owner) && self.cuts.iter().any(|it| is_backup(it.owner)));
        if is_free {
            let forgetting_until = now + timing::FORGET_PAUSE_TIMEOUT;
            self.cuts.push(Paused { owner, forgetting_until, commits_until: None });
        }
        is_free
    }

    /// Pauses commits too, if forgetting will stay paused for as long. Returns whether it did.
    pub fn hold(&mut self, owner: Owner, now: Time) -> bool {
        self.end_lapsed(now);
        if self.cuts.iter().all(|it| it.commits_until.is_none()) {
            // What a spell counts for can only double from one to the next. A fault that stalls a
            // cut or two would otherwise keep readers waiting for half a minute.
            let most =
                (2 * self.spell.counted).clamp(timing::LONG_PAUSE, timing::COMMIT_PAUSE_TIMEOUT);
            self.spell = Spell { began: now, counted: Duration::ZERO, most };
        }
        let until = now + timing::COMMIT_PAUSE_TIMEOUT;
        let cut = self.cuts.iter_mut().find(|it| it.owner == owner && until < it.forgetting_until);
        cut.map(|cut| cut.commits_until = Some(until)).is_some()
    }

    /// Ends both pauses, and returns whether they had lasted until now.
    pub fn release(&mut self, owner: Owner, now: Time) -> bool {
        let has_lasted = |it: &Paused| it.owner == owner && Some(now) < it.commits_until;
        let has_lasted = self.cuts.iter().any(has_lasted);
        self.end(|it| it.owner == owner, now);
        has_lasted
    }

    /// Ends the pauses of the cuts that `node` makes. It gives those up when its link breaks, and may fail to say so.
    pub fn on_broken_link(&mut self, node: NodeId, now: Time) {
        if rules::PausesEndWithTheirLink.kept() {
            self.end(|it| matches!(it.owner, Owner::Snapshot(CutId(by, _)) if by == node), now);
        }
    }

    /// How long a snapshot should wait before it pauses commits.
    pub fn rest(&mut self, now: Time) -> Duration {
        self.end_lapsed(now);
        (self.rested_at.max(now) - now).saturating_sub(timing::REST_OWED)
    }

    pub fn stops_forgetting(&self, now: Time) -> bool {
        self.cuts.iter().any(|it| now < it.forgetting_until) && rules::BackupKeepsRecords.kept()
    }

    pub fn stops_commits(&self, now: Time) -> bool {
        now < self.commits_resume_by()
    }

    /// When the last of the pauses of commits expires, unless it is released sooner.
    pub fn commits_resume_by(&self) -> Time {
        let last = self.cuts.iter().filter_map(|it| it.commits_until).max();
        last.filter(|_| rules::BackupHoldsCommits.kept()).unwrap_or_default()
    }

    fn end_lapsed(&mut self, now: Time) {
        self.end(|it| it.commits_until.is_some_and(|until| until <= now), now);
    }

    fn end(&mut self, is_over: impl Fn(&Paused) -> bool, now: Time) {
        for until in self.cuts.extract_if(.., |it| is_over(it)).filter_map(|it| it.commits_until) {
            let Spell { began, counted, most } = &mut self.spell;
            let length = (now.min(until).max(*began) - *began).min(*most);
            let more = length.saturating_sub(*counted).max(timing::SHORTEST_PAUSE);
            *counted += more;
            self.rested_at = self.rested_at.max(now) + more * REST_PER_PAUSE;
        }
    }
}

#[test]
fn snapshots_that_wait_for_each_rest_pause_commits_for_under_a_hundredth_of_the_time() {
    for (length, nodes) in [(200, 1), (3_000, 1), (120_000, 1), (120_000, 5)] {
        let (mut pause, mut now) = (Pause::default(), Time(0));
        for number in 0..1000 {
            let owners = (0..nodes).map(|it| Owner::Snapshot(CutId(NodeId(it), number)));
            now = now + pause.rest(now);
            assert!(owners.clone().all(|it| pause.remember(it, now) && pause.hold(it, now)));
            now = now + Duration::from_micros(length);
            assert!(owners.clone().all(|it| pause.stops_commits(now) && pause.release(it, now)));
        }
        assert!((100..=130).contains(&(now.0 / (1000 * length))), "{length} µs, {nodes} nodes");
    }
}
