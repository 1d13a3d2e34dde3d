//! How much long work a node does in one turn of its event loop.
//!
//! Heartbeats leave only between turns, so a long turn costs a node its leads. Work that grows with the load
//! therefore keeps a cursor in its owner's state, and goes on only while the owner's [`Allowance`] lasts. While
//! any is left undone, the owner's timer is [`Allowance::next_slice`].
//!
//! - Work is counted in **steps** of about a microsecond, such as one key. Nothing is timed, so a seed replays.
//! - A turn is known by its time, so an allowance renews itself.
//! - The step that exhausts an allowance is finished, so every slice makes progress.
//! - The end of a slice decides only when something happens. No promise of safety rests on it.

use std::time::Duration;

use crate::{Time, timing};

/// Background work gets this small a share of the steps.
const BACKGROUND_DIVISOR: usize = 16;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Allowance {
    left: usize,
    renews_at: Time,
}

impl Allowance {
    /// The steps that one owner may take in a turn.
    pub const STEPS: usize = 1 << 13;
    /// The least time between two turns.
    pub const NEXT_TURN: Duration = Duration::from_micros(1);

    /// Whether any steps are left in this turn.
    #[inline]
    pub fn has_left(&mut self, now: Time) -> bool {
        if now >= self.renews_at {
            (self.left, self.renews_at) = (steps(), now + Self::NEXT_TURN);
        }
        self.left > 0
    }

    /// How many steps of some work may be taken now. That is at least a [`few`], so a small load never waits for a large one.
    #[inline]
    pub fn reach(&mut self, now: Time) -> usize {
        self.has_left(now);
        self.left.max(few())
    }

    /// Counts steps that have been taken.
    #[inline]
    pub fn spend(&mut self, steps: usize) {
        self.left = self.left.saturating_sub(steps);
        #[cfg(feature = "sabotage")]
        SPENT.set(SPENT.get() + steps as u64);
    }

    /// Whether some work may be done in this turn. If so, its `steps` are counted.
    #[inline]
    pub fn take(&mut self, steps: usize, now: Time) -> bool {
        let has_left = self.has_left(now);
        self.spend(steps);
        has_left
    }

    /// Takes one step of work that no call waits for. That gets small slices, with a rest after each.
    pub fn take_in_background(&mut self, now: Time) -> bool {
        if now >= self.renews_at {
            self.left = steps().div_ceil(BACKGROUND_DIVISOR);
            self.renews_at = now + timing::SWEEP_INTERVAL;
        }
        self.take(1, now)
    }

    /// When work that was left undone may go on.
    pub fn next_slice(&self) -> Time {
        if self.left > 0 { Time(0) } else { self.renews_at }
    }
}

/// The size of an allowance, which a test may have lowered.
#[inline]
pub fn steps() -> usize {
    #[cfg(feature = "sabotage")]
    return STEPS.get();
    #[cfg(not(feature = "sabotage"))]
    Allowance::STEPS
}

/// So many steps as any request may cost, which is 16 as shipped.
#[inline]
pub fn few() -> usize {
    steps().div_ceil(512)
}

#[cfg(feature = "sabotage")]
thread_local! {
    static STEPS: std::cell::Cell<usize> = const { std::cell::Cell::new(Allowance::STEPS) };
    static SPENT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// How many steps this thread has taken, if a test has lowered its allowances. Otherwise it is zero.
#[cfg(feature = "sabotage")]
pub fn steps_in_small_slices() -> u64 {
    if steps() < Allowance::STEPS { SPENT.get() } else { 0 }
}

/// Runs `test` with allowances of this size on this thread, so that a small load is sliced too.
#[cfg(feature = "sabotage")]
pub fn with_steps<T>(steps: usize, test: impl FnOnce() -> T) -> T {
    struct Restore(usize);
    impl Drop for Restore {
        fn drop(&mut self) {
            STEPS.set(self.0);
        }
    }
    let _restore = Restore(STEPS.replace(steps));
    test()
}

#[test]
fn an_allowance_covers_any_first_step_and_is_renewed_only_in_a_later_turn() {
    let (mut allowance, now) = (Allowance::default(), Time(7));
    assert!(allowance.take(10 * Allowance::STEPS, now) && !allowance.take(1, now));
    let next = allowance.next_slice();
    assert!(next > now);
    assert_eq!((0..).take_while(|_| allowance.take(1, next)).count(), Allowance::STEPS);
}
