//! The only source of randomness in a run.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Shorthand for microseconds.
pub const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// Shorthand for milliseconds.
pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A seeded generator that gives the same draws on every platform.
pub(crate) struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    /// A separate generator for one part of the run, so that its draws do not affect the other
    /// parts'.
    pub fn fork(&mut self) -> Self {
        Self::new(self.seed())
    }

    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.f64() < probability
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.u64(range)
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.0.u64(..count as u64) as usize
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// A random non-empty subset of `choices`.
    pub fn some_of<T: Clone>(&mut self, choices: &[T]) -> Vec<T> {
        let chosen: Vec<T> = choices.iter().filter(|_| self.chance(0.5)).cloned().collect();
        if chosen.is_empty() { vec![self.pick(choices)] } else { chosen }
    }

    /// A duration between the two bounds, uniform on a logarithmic scale.
    pub fn span(&mut self, shortest: Duration, longest: Duration) -> Duration {
        let (shortest, longest) = (shortest.as_micros() as u64, longest.as_micros() as u64);
        let doublings = (longest / shortest).ilog2().max(1);
        let top = longest >> self.0.u32(..doublings);
        us(self.within((top / 2).max(shortest)..=top))
    }
}
