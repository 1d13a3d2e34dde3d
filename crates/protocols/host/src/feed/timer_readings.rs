//! Tells the feed what the clocks for delays and leases show, so that a continuous backup can work out
//! how much is left of each at any moment.
//!
//! A reading is recorded after each cut whose position is asked for, in each term, and whenever a clock
//! has not kept pace with the wall clock since the last. A host that has had no timer records none.

use tessel_state::Readings;
use tessel_wire::HostTime;
use tessel_wire::feed::{Change, Edit, Entry};
use tessel_wire::log::Mutation;

use crate::{Leader, Step};

/// How far a clock may drift from the wall clock before another reading is recorded.
const DRIFT_US: u64 = 100_000;

#[derive(Clone, Debug, Default)]
pub(super) struct Recorded {
    /// The logged reading that was looked at last. None is logged while the host cannot commit.
    seen: HostTime,
    last: Option<Readings>,
}

impl Leader {
    pub(super) fn record_timer_clocks(&mut self, step: &mut Step) {
        let (logged, now) = (step.state().time(), self.participant.timer_clocks.readings());
        let recorded = &mut self.feed.timer_readings;
        let has_drifted = |last: Readings| {
            let passed = now.wall.0.saturating_sub(last.wall.0);
            [now.delays_us.abs_diff(last.delays_us), now.leases_us.abs_diff(last.leases_us)]
                .iter()
                .any(|counted| counted.abs_diff(passed) > DRIFT_US)
        };
        if std::mem::replace(&mut recorded.seen, logged) != logged
            && step.state().backlog().is_recording()
            && recorded.last.is_none_or(has_drifted)
        {
            recorded.last = Some(now);
            let time = HostTime { delays_us: now.delays_us, leases_us: now.leases_us, ..logged };
            let entry = Entry::Change(Change::of_time(self.participant.host(), time));
            self.participant.change_alone(Mutation::Feed(Edit::Entries(vec![entry])), step);
        }
    }
}
