//! The promises, and what the checks have found out about them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    /// The run exercised too little to prove anything.
    Run,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// Whether the violation is of a time limit, so that a slow enough machine could cause it.
    pub timed: bool,
    pub what: String,
}

impl Violation {
    pub fn new(promise: Promise, what: String) -> Self {
        Self { promise, timed: false, what }
    }
}

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<Violation>,
    /// Things that were late, but by less than the machine itself had stalled meanwhile.
    pub starved: Vec<String>,
    /// How much was checked, and how close the run came to each limit.
    pub figures: BTreeMap<&'static str, u64>,
}

impl Findings {
    pub fn broke(&mut self, promise: Promise, what: String) {
        self.violations.push(Violation::new(promise, what));
    }

    pub fn count(&mut self, figure: &'static str) {
        *self.figures.entry(figure).or_default() += 1;
    }

    pub fn most(&mut self, figure: &'static str, value: u64) {
        let most = self.figures.entry(figure).or_default();
        *most = value.max(*most);
    }
}
