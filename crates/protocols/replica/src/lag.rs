//! Noticing that a follower is behind its leader, so that its node does not report itself ready.
//!
//! A busy follower is always a little behind, so it is measured by time and not by entries. It notes
//! how far its leader has committed, and waits to get that far before it takes the next note. It
//! *lags* unless the last note that it reached is at most [`LAG_TICKS`] old.
//!
//! On a narrow link the leader's word queues behind its entries, so the follower takes old news for new. The leader
//! therefore judges its followers too, by whether they have acknowledged what it had committed that long ago.

use tessel_wire::NodeId;

use super::Replica;
use crate::timing::LAG_TICKS;

impl Replica {
    /// The followers that lag, if this replica leads.
    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        let due = self.leader_state.as_ref().and_then(|it| it.past_commits.front().copied());
        let lacks = move |&node: &NodeId| Some(self.consensus.progress(node).matched) < due;
        self.follower_nodes().into_iter().filter(lacks)
    }

    /// Notes how much is committed. A leader calls this at each tick.
    pub(super) fn note_commit(&mut self) {
        let Some(leader_state) = &mut self.leader_state else { return };
        if leader_state.past_commits.len() as u64 > LAG_TICKS {
            leader_state.past_commits.pop_front();
        }
        leader_state.past_commits.push_back(self.consensus.committed());
    }
}

/// See the [module](self).
#[derive(Default)]
pub struct Lag {
    ticks: u64,
    /// An index that a leader has committed, and the tick at which this replica heard of that.
    goal: Option<(u64, u64)>,
    /// The tick at which this replica heard of the last goal that it has reached.
    level_at: Option<u64>,
}

impl Lag {
    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    pub fn hear_of(&mut self, leaders_commit: u64) {
        let (index, _) = self.goal.get_or_insert((leaders_commit, self.ticks));
        // An earlier leader's entries may have been lost to an override.
        *index = leaders_commit.min(*index);
    }

    pub fn note_committed(&mut self, own_commit: u64) {
        if let Some((_, heard_at)) = self.goal.take_if(|(index, _)| *index <= own_commit) {
            self.level_at = Some(heard_at);
        }
    }

    pub fn is_lagging(&self) -> bool {
        self.level_at.is_none_or(|at| self.ticks - at > LAG_TICKS)
    }
}

#[test]
fn a_follower_lags_by_the_age_of_what_it_lacks() {
    for (ticks_behind, lags) in [(0, false), (LAG_TICKS / 4, false), (2 * LAG_TICKS, true)] {
        let mut lag = Lag::default();
        for tick in 0..10 * LAG_TICKS {
            lag.tick();
            lag.hear_of(1000 * (tick + ticks_behind));
            lag.note_committed(1000 * tick);
            assert!(tick < ticks_behind || lag.is_lagging() == lags, "at tick {tick}");
        }
    }
}

/// After an override that loses data, the next leader's log may be far shorter than the last one's.
#[test]
fn a_follower_does_not_wait_for_entries_that_were_lost() {
    let mut lag = Lag::default();
    lag.hear_of(1000);
    for _ in 0..2 * LAG_TICKS {
        lag.tick();
        lag.hear_of(10);
        lag.note_committed(10);
    }
    assert!(!lag.is_lagging());
}
