//! The list-append history, in the form that outside checkers read: one call a line.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::{Serialize, Serializer};

use crate::clock::Nanos;
use crate::journal::{Job, Step};
use crate::record::{Call, Fate, Record};

#[derive(Clone, Debug, Serialize)]
pub struct Entry {
    /// One process's calls never overlap. A task that leaves a call in doubt continues under a new
    /// number.
    pub process: usize,
    pub start_ns: Nanos,
    /// When its outcome was first known, or else the end of the history.
    pub end_ns: Nanos,
    pub outcome: Fate,
    pub ops: Vec<Op>,
}

#[derive(Clone, Debug)]
pub enum Op {
    Append(u64, i64),
    /// Only a call that is `ok` has an answer.
    Read(u64, Option<Vec<i64>>),
}

impl Serialize for Op {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Append(key, element) => ("append", format!("k{key}"), element).serialize(out),
            Self::Read(key, list) => ("r", format!("k{key}"), list).serialize(out),
        }
    }
}

/// In the order in which the calls began.
pub fn of(record: &Record) -> Vec<Entry> {
    let times = record.calls.iter().flat_map(|call| [call.start, call.known]);
    let end = times.filter(|&at| at != Nanos::MAX).max().unwrap_or(0) + 1;
    let (mut processes, mut doubts) = (HashMap::new(), HashMap::new());
    let mut history = Vec::new();
    for call in &record.calls {
        let Job::Lists(steps) = &call.job else { continue };
        let doubts: &mut usize = doubts.entry((call.process, call.task)).or_default();
        let fresh = processes.len();
        let process = *processes.entry((call.process, call.task, *doubts)).or_insert(fresh);
        *doubts += usize::from(call.doubt().is_some());
        let (start_ns, end_ns, ops) = (call.start, call.known.min(end), ops(call, steps));
        history.push(Entry { process, start_ns, end_ns, outcome: call.fate, ops });
    }
    history.sort_by_key(|entry| entry.start_ns);
    history
}

fn ops(call: &Call, steps: &[Step]) -> Vec<Op> {
    let mut lists = call.saw().lists.iter().filter(|_| call.fate == Fate::Ok).cloned();
    let op = |step: &Step| match step.append {
        Some(element) => Op::Append(step.key, element),
        None => Op::Read(step.key, lists.next()),
    };
    steps.iter().map(op).collect()
}

pub fn write(history: &[Entry], path: &Path) -> io::Result<()> {
    let mut out = BufWriter::new(File::create(path)?);
    for entry in history {
        serde_json::to_writer(&mut out, entry)?;
        writeln!(out)?;
    }
    out.flush()
}
