//! What a run leaves to be read.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use tessel_core::Time;

use crate::check::Violation;

/// How one run went.
#[derive(Debug)]
pub struct Report {
    /// The first promise found broken, if any was.
    pub verdict: Result<(), Violation>,
    /// The rare paths that it took.
    pub probes: Probes,
    /// Every event, a line each, if that was asked for.
    pub trace: String,
}

/// How often each rare path was taken. Faults that reach none of them prove nothing.
#[derive(Clone, Debug, Default)]
pub struct Probes(pub BTreeMap<&'static str, u64>);

impl Probes {
    pub(crate) fn hit(&mut self, path: &'static str) {
        *self.0.entry(path).or_default() += 1;
    }

    /// Adds another run's counts.
    pub fn merge(&mut self, other: Self) {
        for (path, count) in other.0 {
            *self.0.entry(path).or_default() += count;
        }
    }
}

/// Costs nothing unless it is on.
#[derive(Default)]
pub(crate) struct Trace(pub Option<String>);

impl Trace {
    pub fn note(&mut self, now: Time, event: fmt::Arguments) {
        if let Some(lines) = &mut self.0 {
            writeln!(lines, "{:>9} {event}", now.0).expect("a string takes anything");
        }
    }
}
