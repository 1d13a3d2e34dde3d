//! The results of a run.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use tessel_base::Time;

use crate::verdict::Violation;

/// How one run went.
#[derive(Debug)]
pub struct Report {
    /// The first promise found broken, if any was.
    pub verdict: Result<(), Violation>,
    /// The rare paths that it took.
    pub probes: Probes,
    /// Every event, a line each, if that was asked for.
    pub trace: String,
    /// A hash of when each event happened. A change that only moves code leaves it as it was.
    pub digest: u64,
}

/// How often each rare code path was taken. Faults that reach none of them prove nothing.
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

/// The events of a run.
#[derive(Default)]
pub(crate) struct Trace {
    /// The events as text, if that was asked for.
    pub lines: Option<String>,
    pub digest: u64,
}

impl Trace {
    pub fn note(&mut self, now: Time, event: fmt::Arguments) {
        const FNV_PRIME: u64 = 0x100_0000_01b3;
        self.digest = (self.digest ^ now.0).wrapping_mul(FNV_PRIME);
        if let Some(lines) = &mut self.lines {
            writeln!(lines, "{:>9} {event}", now.0).expect("a string takes anything");
        }
    }
}
