//! How busy an event loop has lately been, and so whether it should spin, keep a pace or share its work.

use std::time::{Duration, Instant};

/// A quiet node's work comes in bursts too, so the loop is judged over periods of this length.
const SPAN: Duration = Duration::from_millis(50);

/// A loop that keeps a pace begins a turn at most this often. Each turn costs packets, a flush and
/// wakeups however little it carries, and a crowd of workers needs that CPU time.
pub const PACE: Duration = Duration::from_micros(800);
/// It also sleeps for at least this long after each turn. A worker of low priority that is queued on
/// the loop's core does not run until the loop sleeps.
const MIN_REST: Duration = Duration::from_micros(60);
/// The kernel lets a sleep last this much longer than was asked.
const TIMER_SLACK: Duration = Duration::from_micros(50);

/// See the [module](self).
pub struct Workload {
    span_began: Instant,
    waited: Duration,
    turns: u32,
    pub inputs: u32,
    turn_began: Instant,
    /// Whether the loop worked for over a third of the last period.
    pub is_busy: bool,
    /// Whether inputs came so often that a turn at the [`PACE`] has several to share its cost.
    pub is_streaming: bool,
    /// Whether its turns were so long that a second thread would delay no input.
    pub has_long_turns: bool,
}

impl Workload {
    pub fn new(now: Instant) -> Self {
        let (waited, turns, inputs, is_busy, is_streaming, has_long_turns) = Default::default();
        Self { span_began: now, waited, turns, inputs, turn_began: now, is_busy, is_streaming, has_long_turns }
    }

    pub fn note_wait(&mut self, began: Instant, now: Instant) {
        self.waited += now - began;
        self.turns += 1;
        self.turn_began = now;
        let span = now - self.span_began;
        if span >= SPAN {
            let worked = span.saturating_sub(self.waited);
            let is_saturated = 3 * worked > 2 * span;
            let stream = crate::x("STREAM", 8) as u32;
            *self = Self {
                is_busy: 3 * worked > span,
                is_streaming: if stream == 0 { is_saturated } else { PACE * self.inputs > span * stream },
                has_long_turns: is_saturated && worked > self.turns * Duration::from_micros(crate::x("LONG", 400)),
                ..Self::new(now)
            };
        }
    }

    /// How long to rest so as to keep the [`PACE`]. Work that is due by the `deadline` waits only for [`MIN_REST`].
    pub fn rest(&self, now: Instant, deadline: Option<Instant>) -> Duration {
        let until = deadline.into_iter().fold(self.turn_began + Duration::from_micros(crate::x("PACE", 800)), Instant::min);
        until.saturating_duration_since(now + TIMER_SLACK).max(MIN_REST)
    }
}
