//! The record that a run leaves for the checks: every call, and the period of each fault.

use std::collections::HashMap;
use std::ops::Range;

use serde::Serialize;

use crate::chain::Action;
use crate::clock::Nanos;
use crate::depot::{Got, Hand};
use crate::evictions::Stays;
use crate::flood::FloodRecord;
use crate::journal::{Attempt, Ending, Event, Job, Saw};
use crate::reclaim_wait::ReclaimWait;
use crate::restore::Restored;

#[derive(Default)]
pub struct Record {
    /// Each task's calls are in order.
    pub calls: Vec<Call>,
    /// Every answer that `resolve` gave for each doubt: when, and whether it had committed.
    pub resolutions: HashMap<String, Vec<(Nanos, bool)>>,
    /// The results in each of those answers that had any.
    pub told: HashMap<String, Vec<Vec<Got>>>,
    /// The times at which a process stopped while it held the hot variable's lock.
    pub halts: Vec<Nanos>,
    pub actions: Vec<ChainRecord>,
    pub reclaim_waits: Vec<ReclaimWait>,
    pub stays: Stays,
    /// `None` if the faults came from outside, in which case no time limit is checked.
    pub troubles: Option<Vec<Trouble>>,
    pub stalls: Vec<Range<Nanos>>,
    /// When each process was ready to run and had no core.
    pub without_core: HashMap<usize, Vec<Range<Nanos>>>,
    /// `None` unless the run was overloaded.
    pub flood: Option<FloodRecord>,
    /// `None` if the run did not get as far as its last reading.
    pub final_read: Option<FinalRead>,
    /// `None` if no backup was restored.
    pub restored: Option<Restored>,
}

/// What a process did with a chain.
pub struct ChainRecord {
    pub process: usize,
    pub at: Nanos,
    pub id: String,
    pub action: Action,
}

/// The last reading, made after every worker has gone.
#[derive(Default)]
pub struct FinalRead {
    /// Its calls are those that start from now on.
    pub start: Nanos,
    /// Each task's count of its commits, by process and task, unless it is zero.
    pub tallies: HashMap<(usize, usize), i64>,
    pub hands: HashMap<Hand, i64>,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub process: usize,
    pub task: usize,
    pub job: Job,
    pub start: Nanos,
    pub attempts: Vec<Attempt>,
    /// `None` if the call's process was killed first.
    pub returned: Option<(Nanos, Ending)>,
    /// The call's outcome, as far as it is known.
    pub fate: Fate,
    /// When any process first knew the call's fate, or the maximum time if none did.
    pub known: Nanos,
    /// The results of the operations that it left to a host.
    pub got: Option<Vec<Got>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Fate {
    Ok,
    Fail,
    Unknown,
}

#[derive(Clone, Debug, Serialize)]
pub struct Trouble {
    pub scope: Scope,
    pub span: Range<Nanos>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Scope {
    /// Some host may have had no majority, or messages were being lost.
    Cluster,
    /// This worker was paused, cut off or dead.
    Process(usize),
    /// Slow links were carrying a transaction of the largest size. That excuses no late wakeup, but
    /// a call may wait for those bytes.
    SlowLinks,
    /// The cluster had not settled. That alone excuses neither a late wakeup nor a slow call.
    Failover,
}

impl Record {
    pub fn add(&mut self, process: usize, events: Vec<Event>) {
        let (mut open, mut unfinished) = (HashMap::new(), HashMap::new());
        for event in events {
            match event {
                Event::Begin { task, at, job } => {
                    open.insert(task, self.calls.len());
                    self.calls.push(Call::new(process, task, at, job));
                }
                Event::Resumed { task, at, reason } => {
                    let attempt = Attempt { start: at, end: at, reason, saw: Saw::default() };
                    unfinished.insert(open[&task], attempt);
                }
                Event::Attempt { task, attempt } => {
                    unfinished.remove(&open[&task]);
                    self.calls[open[&task]].attempts.push(*attempt);
                }
                Event::End { task, at, ending } => self.calls[open[&task]].end(at, ending),
                Event::Results { task, got } => self.calls[open[&task]].got = Some(got),
                Event::Resolved { doubt, at, committed, got } => {
                    if !got.is_empty() {
                        self.told.entry(doubt.clone()).or_default().push(got);
                    }
                    self.resolutions.entry(doubt).or_default().push((at, committed));
                }
                Event::Attached { .. } => {}
                Event::WithoutCore(span) => {
                    self.without_core.entry(process).or_default().push(span)
                }
                Event::Halted { at } => self.halts.push(at),
                Event::Chain { at, id, action } => {
                    self.actions.push(ChainRecord { process, at, id, action })
                }
            }
        }
        unfinished.into_iter().for_each(|(call, attempt)| self.calls[call].attempts.push(attempt));
    }

    pub fn committed(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().filter(|call| call.fate == Fate::Ok)
    }

    pub fn is_final_read(&self, call: &Call) -> bool {
        self.final_read.as_ref().is_some_and(|final_read| call.start >= final_read.start)
    }
}

impl Call {
    pub fn new(process: usize, task: usize, start: Nanos, job: Job) -> Self {
        let (attempts, returned) = (Vec::new(), None);
        Self {
            process,
            task,
            job,
            start,
            attempts,
            returned,
            fate: Fate::Unknown,
            known: Nanos::MAX,
            got: None,
        }
    }

    pub fn end(&mut self, at: Nanos, ending: Ending) {
        match ending {
            Ending::Ok => (self.fate, self.known) = (Fate::Ok, at),
            Ending::Failed(_) | Ending::Broken(_) => (self.fate, self.known) = (Fate::Fail, at),
            Ending::InDoubt(_) => {}
        }
        self.returned = Some((at, ending));
    }

    pub fn doubt(&self) -> Option<&str> {
        match &self.returned {
            Some((_, Ending::InDoubt(doubt))) => Some(doubt),
            _ => None,
        }
    }

    /// When it returned, or else never.
    pub fn ended(&self) -> Nanos {
        self.returned.as_ref().map_or(Nanos::MAX, |&(at, _)| at)
    }

    /// What the call's last attempt saw. No other attempt can have committed.
    pub fn saw(&self) -> &Saw {
        static NOTHING: std::sync::LazyLock<Saw> = std::sync::LazyLock::new(Saw::default);
        self.attempts.last().map_or(&NOTHING, |attempt| &attempt.saw)
    }
}

/// Enough to find the call in its process's journal.
impl std::fmt::Display for Call {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "{:?} (process {}, task {}, at {})",
            self.job, self.process, self.task, self.start
        )
    }
}
