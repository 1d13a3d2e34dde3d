//! Which of the feed's transactions belong to the state at a moment.
//!
//! The feed is in the order of the hosts' logical clocks. After a restart those can be seconds apart, so
//! no prefix of the feed need be the state at a given time. A transaction's time lies between the start
//! of its call and its confirmation. So the state has every transaction up to the moment by that time,
//! and every transaction that one of those may depend on.
//!
//! - A transaction depends only on those before it in the feed.
//! - It may depend on any of them that changed one of its hosts.
//! - It depends on another with a later time only if the wall clocks differ by that much, and the logical
//!   clocks were then level. That is ruled out when the two are further out of order than the wall clocks
//!   have been seen to differ.
//!
//! A **checkpoint** is the earliest time that any host showed in one of the follower's polls. Each
//! transaction lies between two checkpoints, unless some clock was wrong. A poll also shows the **skew**, by
//! which the clocks differ. If a clock was wrong by more than [`TOLERANCE_US`],
//! the moments that it casts doubt on are refused.
//!
//! An **absence** is a time of over [`ABSENCE_US`] with no checkpoint. A clock that is wrong only then, and by less than
//! its length, leaves no trace. So the moments in it are refused too, unless the operator trusts the clocks.

use std::collections::BTreeSet;
use std::ops::Range;

use tessel_wire::feed::Transaction;
use tessel_wire::{HostId, WallTime};

/// How far the hosts' clocks may differ. A restored state may then be off by as much.
const TOLERANCE_US: u64 = 500_000;
/// A smaller difference between the clocks may not show in the checkpoints.
const UNSEEN_US: u64 = 50_000;

/// A running follower makes a checkpoint every half second.
const ABSENCE_US: u64 = 2_000_000;

/// The transactions and the checkpoints that follow a base.
#[derive(Default)]
pub struct Timeline {
    commits: Vec<Commit>,
    /// How many commits had come before each of the last two checkpoints.
    before_checkpoints: [usize; 2],
    checkpoint: WallTime,
    /// The most by which the clocks are known to have differed.
    error_us: u64,
    /// The skews before the last checkpoint, and since then.
    skews_us: [u64; 2],
    doubts: Vec<Range<WallTime>>,
    /// When the follower last saw the clocks, unless those are trusted.
    seen: Option<WallTime>,
    absences: Vec<Range<WallTime>>,
}

struct Commit {
    /// How far its stamp is ahead of its time.
    lead_us: i64,
    time: WallTime,
    /// The checkpoint before it.
    after: WallTime,
    hosts: Box<[HostId]>,
}

impl Timeline {
    /// A timeline that notes the absences after a base of this time. The default one trusts the clocks.
    pub fn noting_absences_from(base: WallTime) -> Self {
        Self { seen: Some(base), ..Self::default() }
    }

    pub fn add_transaction(&mut self, transaction: &Transaction) {
        let &Transaction { position, time, ref changes } = transaction;
        let mut hosts = Vec::from_iter(changes.iter().map(|it| it.var().host));
        hosts.dedup();
        let (lead_us, after) =
            (position.stamp.0.wrapping_sub(time.0).cast_signed(), self.checkpoint);
        self.note_order(after, time, time);
        self.commits.push(Commit { lead_us, time, after, hosts: hosts.into() });
    }

    /// A poll may have begun before the last transactions came, but not before the last checkpoint did.
    pub fn add_checkpoint(&mut self, time: WallTime) {
        let [checked, earlier] = self.before_checkpoints;
        for at in checked..earlier {
            let Commit { time: committed, after, .. } = self.commits[at];
            self.note_order(committed, time, after.min(time));
        }
        self.note_order(self.checkpoint, time, time);
        let [before_us, since_us] = self.skews_us;
        let latest = WallTime(time.0.saturating_add(before_us.max(since_us)));
        self.note_order(latest, time, self.checkpoint.min(time));
        self.note_presence(time);
        self.skews_us = [since_us, 0];
        (self.before_checkpoints, self.checkpoint) = ([earlier, self.commits.len()], time);
    }

    /// An absence includes the checkpoint that ends it, since only the next one bounds the transactions before that.
    pub fn note_presence(&mut self, time: WallTime) {
        let Some(seen) = &mut self.seen else { return };
        if time.0.saturating_sub(seen.0) > ABSENCE_US {
            self.absences.push(WallTime(seen.0 + 1)..WallTime(time.0.saturating_add(1)));
        }
        *seen = time;
    }

    /// The absence that a moment is in, if nothing else leaves that moment open.
    pub fn absence_at(&self, at: WallTime) -> Option<Range<WallTime>> {
        let absence = self.absences.iter().find(|it| it.contains(&at))?;
        self.choose_by_clocks(at).ok().map(|_| absence.clone())
    }

    pub fn add_skew(&mut self, skew_us: u64) {
        self.skews_us[1] = self.skews_us[1].max(skew_us);
        self.error_us = self.error_us.max(skew_us);
    }

    /// The latest time that every clock had surely reached, when one showed `time`.
    pub fn least_clock(&self, time: WallTime) -> WallTime {
        WallTime(time.0.saturating_sub(self.error_us))
    }

    /// Notes that a clock showed `first` before another showed `second`. If that cannot be right, the moments
    /// from `doubt_from` until `first` are in doubt.
    fn note_order(&mut self, first: WallTime, second: WallTime, doubt_from: WallTime) {
        let error_us = first.0.saturating_sub(second.0);
        self.error_us = self.error_us.max(error_us);
        if error_us > TOLERANCE_US {
            let mut doubt = doubt_from..first;
            while let Some(last) =
                self.doubts.pop_if(|it| it.start <= doubt.end && doubt.start <= it.end)
            {
                doubt = last.start.min(doubt.start)..last.end.max(doubt.end);
            }
            self.doubts.push(doubt);
        }
    }

    /// The choice of every transaction.
    pub fn all(&self) -> Vec<bool> {
        vec![true; self.commits.len()]
    }

    /// Whether each transaction belongs to the state at a moment, as far as the last that does. If wrong
    /// or unseen clocks leave that open, it returns some moments around this one for which they do.
    pub fn choose(&self, at: WallTime) -> Result<Vec<bool>, Range<WallTime>> {
        self.absence_at(at).map_or_else(|| self.choose_by_clocks(at), Err)
    }

    fn choose_by_clocks(&self, at: WallTime) -> Result<Vec<bool>, Range<WallTime>> {
        if let Some(doubt) = self.doubts.iter().find(|it| it.contains(&at)) {
            return Err(doubt.clone());
        }
        let count = self.commits.iter().rposition(|it| it.time <= at).map_or(0, |last| last + 1);
        let slack_us = UNSEEN_US.saturating_add(self.error_us.saturating_mul(2));
        let (mut chosen, mut hosts, mut least_lead_us) =
            (vec![false; count], BTreeSet::new(), i64::MAX);
        for (commit, is_chosen) in self.commits.iter().zip(&mut chosen).rev() {
            *is_chosen = commit.time <= at
                || commit.hosts.iter().any(|host| hosts.contains(host))
                || least_lead_us <= commit.lead_us.saturating_add_unsigned(slack_us);
            if *is_chosen {
                if commit.time.0.saturating_sub(at.0) > TOLERANCE_US {
                    return Err(self.commits[count - 1].time..commit.time);
                }
                hosts.extend(commit.hosts.iter().copied());
                least_lead_us = least_lead_us.min(commit.lead_us);
            }
        }
        Ok(chosen)
    }

    /// The nearest moments before and after this one that are not in doubt, if they are soon found.
    pub fn clear_around(&self, at: WallTime) -> [Option<WallTime>; 2] {
        let search = |beyond: fn(Range<WallTime>) -> WallTime| {
            let mut moment = at;
            (0..32).find_map(|_| match self.choose(moment) {
                Ok(_) => Some(moment),
                Err(doubt) => {
                    moment = beyond(doubt);
                    None
                }
            })
        };
        [search(|doubt| WallTime(doubt.start.0.saturating_sub(1))), search(|doubt| doubt.end)]
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::feed::{Change, Form, Position};
    use tessel_wire::{Timestamp, VarId};

    use super::*;

    const START_US: u64 = 1 << 50;
    const SECOND: u64 = 1_000_000;

    fn commit(host: usize, stamp: u64, time: u64) -> Transaction {
        let changes = vec![Change::Free(VarId::root(HostId(host as u32 + 1)), Form::Var)];
        Transaction { position: Position::after(Timestamp(stamp)), time: WallTime(time), changes }
    }

    /// The hosts' logical clocks are apart, and the follower is away until the end. The clocks are trusted.
    #[test]
    fn with_right_clocks_a_moment_has_exactly_the_commits_before_it() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let leads = [(); 3].map(|()| random.u64(..30) * SECOND / 2);
            let mut feed = Vec::from_iter((0..100).map(|_| {
                let (host, time) = (random.usize(..3), random.u64(..20 * SECOND));
                commit(host, time + leads[host], START_US + time)
            }));
            feed.sort_by_key(|it| it.position);
            let mut timeline = Timeline::default();
            feed.iter().for_each(|it| timeline.add_transaction(it));
            (21..24).for_each(|it| timeline.add_checkpoint(WallTime(START_US + it * SECOND)));
            let at = WallTime(START_US + random.u64(..20 * SECOND));
            let mut chosen = timeline.choose(at).unwrap();
            chosen.resize(feed.len(), false);
            assert!(feed.iter().map(|it| it.time <= at).eq(chosen), "seed {seed}");
        }
    }

    /// One worker commits on each host in turn. The follower sees the skew once, and is then away. The clocks are trusted.
    #[test]
    fn a_steady_skew_gives_no_effect_without_its_cause() {
        for seed in 0..500 {
            let mut random = fastrand::Rng::with_seed(seed);
            let error: i64 = [1, -1][random.usize(..2)] * (1000 << random.u32(..14));
            let (mut timeline, step_us) = (Timeline::default(), 5000);
            let poll = |timeline: &mut Timeline, now: u64| {
                timeline.add_skew(error.unsigned_abs() * 3 / 4);
                timeline
                    .add_checkpoint(WallTime((START_US + now).saturating_add_signed(error.min(0))));
            };
            poll(&mut timeline, 0);
            for step in 0..2000 {
                let (host, now) = (step as usize % 3, step * step_us);
                let time = (START_US + now).saturating_add_signed(error * i64::from(host == 0));
                timeline.add_transaction(&commit(host, now, time));
            }
            poll(&mut timeline, 30 * SECOND);
            match timeline.choose(WallTime(START_US + random.u64(..10 * SECOND))) {
                Ok(chosen) => assert!(
                    !chosen.contains(&false) && error.unsigned_abs() < SECOND,
                    "seed {seed}"
                ),
                Err(_) => assert!(error.unsigned_abs() > TOLERANCE_US, "seed {seed}"),
            }
        }
    }

    /// One worker commits on each host in turn, so only a prefix of its commits is a state.
    #[test]
    fn with_wrong_clocks_a_moment_is_a_state_from_about_then_or_is_refused() {
        let (mut restored, mut refused) = (0, 0);
        for seed in 0..500 {
            let mut random = fastrand::Rng::with_seed(seed);
            let error: i64 = [1, -1][random.usize(..2)] * (1000 << random.u32(..22));
            let from = random.u64(..10 * SECOND);
            let wrong = from..from + random.u64(SECOND / 10..5 * SECOND);
            let clock = |host: usize, now: u64| {
                (START_US + now)
                    .saturating_add_signed(error * i64::from(host == 0 && wrong.contains(&now)))
            };
            let (mut timeline, step_us) = (Timeline::default(), 5000);
            for step in 0..4000 {
                let (host, now) = (step as usize % 3, step * step_us);
                timeline.add_transaction(&commit(host, now, clock(host, now)));
                if step % 4 == 0 {
                    timeline.add_checkpoint(WallTime(clock(0, now).min(clock(1, now))));
                }
            }
            let at = random.u64(..15 * SECOND);
            match timeline.choose(WallTime(START_US + at)) {
                Ok(chosen) => {
                    let off_us = (chosen.len() as u64 * step_us).abs_diff(at);
                    assert!(
                        !chosen.contains(&false) && off_us <= TOLERANCE_US + UNSEEN_US,
                        "seed {seed}"
                    );
                    restored += 1;
                }
                Err(_) => {
                    let around = timeline.clear_around(WallTime(START_US + at));
                    assert!(error.unsigned_abs() > TOLERANCE_US, "seed {seed}");
                    assert!(around.iter().all(|it| timeline.choose(it.unwrap()).is_ok()));
                    refused += 1;
                }
            }
        }
        assert!(restored > 100 && refused > 20);
    }

    /// As above, but the follower is away twice, and a clock is wrong only within the first absence.
    #[test]
    fn a_clock_that_is_wrong_during_an_absence_spoils_no_moment() {
        let (mut restored, mut refused) = (0, 0);
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let error: i64 = [1, -1][random.usize(..2)] * (1000 << random.u32(..15));
            let from = random.u64(..5 * SECOND);
            let first = from..from + random.u64(ABSENCE_US + UNSEEN_US..10 * SECOND);
            let back = first.end + random.u64(..2) * SECOND + 20_000;
            let second = back..back + random.u64(..2) * 5 * SECOND;
            let wrong = random.u64(first.clone())..random.u64(first.clone());
            let (mut timeline, step_us) =
                (Timeline::noting_absences_from(WallTime(START_US)), 5000);
            for step in 0..5000 {
                let (host, now) = (step as usize % 3, step * step_us);
                let error = error * i64::from(host == 0 && wrong.contains(&now));
                timeline.add_transaction(&commit(
                    host,
                    now,
                    (START_US + now).saturating_add_signed(error),
                ));
                if step % 4 == 0 && !first.contains(&now) && !second.contains(&now) {
                    timeline.add_checkpoint(WallTime(START_US + now));
                }
            }
            let at = WallTime(START_US + random.u64(..22 * SECOND));
            let around = timeline.clear_around(at).into_iter().flatten();
            for moment in around.filter(|it| (START_US..START_US + 24 * SECOND).contains(&it.0)) {
                let chosen = timeline.choose(moment).unwrap();
                let off_us = (START_US + chosen.len() as u64 * step_us).abs_diff(moment.0);
                assert!(
                    !chosen.contains(&false) && off_us <= TOLERANCE_US + UNSEEN_US,
                    "seed {seed}"
                );
            }
            let is_near = |it: &Range<u64>| {
                (it.start.saturating_sub(UNSEEN_US)..it.end + UNSEEN_US)
                    .contains(&(at.0 - START_US))
            };
            if timeline.choose(at).is_ok() {
                restored += 1;
            } else {
                let is_wrong = error.unsigned_abs() > TOLERANCE_US;
                assert!(is_wrong || is_near(&first) || is_near(&second), "seed {seed}");
                refused += 1;
            }
        }
        assert!(restored > 100 && refused > 50);
    }
}
