//! A file of a run's slow calls and late wakeups, for tracing a tail to its machines and moments.
//!
//! Each line is a JSON object. Its `at` is in Unix seconds on the controller's clock, so it can be
//! matched with the nodes' logs. Hosts are given by the numbers of their home nodes.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde_json::{Value, json};

use crate::clock::{MILLISECOND, Micros, SECOND, in_ms, now};
use crate::options::Common;

pub struct SlowCalls {
    file: Option<BufWriter<File>>,
    least: Micros,
    /// What to add to a moment to get its Unix time.
    epoch: Micros,
}

impl SlowCalls {
    pub fn create(common: &Common) -> Result<Self> {
        let file = common.slow_calls.as_ref().map(File::create).transpose();
        Ok(Self {
            file: file.context("--slow-calls")?.map(BufWriter::new),
            least: Micros::from(common.slow_ms) * MILLISECOND,
            epoch: SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as Micros - now(),
        })
    }

    /// Writes a line with these `details`, if the `span` is long enough.
    pub fn enter(&mut self, span: Range<Micros>, details: impl FnOnce() -> Value) -> Result<()> {
        let took = span.end - span.start;
        let Some(file) = self.file.as_mut().filter(|_| took >= self.least) else { return Ok(()) };
        let mut line = details();
        line["at"] = json!((span.start + self.epoch) as f64 / SECOND as f64);
        line["ms"] = json!(in_ms(took));
        writeln!(file, "{line}").context("--slow-calls")
    }
}
