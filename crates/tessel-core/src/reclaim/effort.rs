//! How much marking or sweeping a node does at a time.
//!
//! Commits wait while a slice runs, so the work begins in slices that take about as long as one
//! commit does. They grow as it drags on, so that a heap of any size is soon done all the same.

use std::time::Duration;

use super::Pace;
use crate::Time;

/// In variables, or pages of an array.
const FIRST_SLICE: usize = 48;
const DOUBLINGS: u32 = 4;
/// From one full slice to the next.
const REST: Duration = Duration::from_millis(1);

pub struct Effort {
    began: Time,
    doubles_every: Duration,
    rests_until: Time,
}

impl Effort {
    pub fn new(pace: Pace, now: Time) -> Self {
        Self { began: now, doubles_every: pace.0 / 4, rests_until: now }
    }

    /// The size of a slice that starts now, unless it is resting.
    pub fn slice(&self, now: Time) -> Option<usize> {
        let doublings = (now - self.began).div_duration_f32(self.doubles_every) as u32;
        (now >= self.rests_until).then(|| FIRST_SLICE << doublings.min(DOUBLINGS))
    }

    pub fn rest(&mut self, now: Time) {
        self.rests_until = now + REST;
    }

    pub fn rests_until(&self) -> Time {
        self.rests_until
    }
}

#[test]
fn slices_start_small_and_grow_to_a_limit() {
    let mut effort = Effort::new(Pace::default(), Time(0));
    let after = |seconds| effort.slice(Time(0) + Duration::from_secs(seconds));
    assert_eq!([0, 4, 5, 20, 3600].map(after), [48, 48, 96, 768, 768].map(Some));
    effort.rest(Time(0));
    assert_eq!(effort.slice(Time(1)), None);
}
