//! The journal, in which a process records its calls as it makes them.
//!
//! Each event is one line and one `write`, made before the action that it describes can take
//! effect. So a killed process has recorded every call that it began, and every attempt that may
//! have committed.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessel::{NodeId, Reason};

use crate::chain::Action;
use crate::clock::Nanos;
use crate::depot::Got;
use crate::dock::{DockCall, View};
use crate::timer_group::{Effect, TimerCall, TimerOp};

/// What a call sets out to do. The numbers are indexes into the [`World`](crate::world::World).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Lists(Vec<Step>),
    /// Moves nothing if `from` is short.
    Transfer {
        from: usize,
        to: usize,
        amount: i64,
    },
    Audit {
        branch: usize,
        at_once: bool,
    },
    Put {
        container: usize,
        items: Vec<i64>,
    },
    /// Takes from the first of `containers` that has an item, and then puts `pass_on` in a container.
    Take {
        containers: Vec<usize>,
        wait: bool,
        pass_on: Option<(usize, i64)>,
    },
    Count {
        container: usize,
    },
    /// Increments each trigger's count.
    Raise {
        triggers: Vec<usize>,
    },
    /// Changes nothing. It writes the value that is already there, or increments and then fails.
    NonChange {
        trigger: usize,
        fails: bool,
    },
    /// Parks until the triggers have been incremented a few times.
    Wait {
        triggers: Vec<usize>,
    },
    /// Adds one to the hot variable. If `long`, it first reads every account, one at a time.
    Bump {
        long: bool,
    },
    TimerGroup(TimerCall),
    Dock(DockCall),
    /// Adds one to the setting.
    Retune,
    /// Adds one to the depot's copied variable.
    Recopy,
    /// Puts an item in one of the depot's containers, with a label on the host at this place.
    Send {
        container: usize,
        id: i64,
        label: Option<usize>,
    },
    /// Has a host take an item, and store it in the hand at this place and in any `outbox`.
    TakeLater {
        containers: Vec<usize>,
        wait: bool,
        hand: usize,
        outbox: Option<usize>,
    },
    /// Empties a hand. It reads that item's label, and the oldest label that the process holds.
    Unpack {
        hand: usize,
    },
    /// Adds to the tank, within its bounds. With a `hand`, the host does so.
    Pour {
        amount: i64,
        wait: bool,
        hand: Option<usize>,
    },
}

impl Job {
    /// If it has results, the place of the hand in which it stores the first.
    pub fn hand(&self) -> Option<usize> {
        match *self {
            Self::TakeLater { hand, .. }
            | Self::TimerGroup(TimerCall { timer_op: TimerOp::ClaimLater { hand, .. }, .. }) => {
                Some(hand)
            }
            Self::Pour { hand, .. } => hand,
            _ => None,
        }
    }
}

/// Appends to a list, or else reads it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step {
    pub key: u64,
    pub append: Option<i64>,
}

/// One run of a body, as far as it got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub start: Nanos,
    pub end: Nanos,
    pub reason: Reason,
    pub saw: Saw,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Saw {
    /// One for each step that reads.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<Vec<i64>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub balances: Vec<(usize, i64)>,
    /// The count of a container, of the hot variable or of each trigger, before any change.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub counts: Vec<i64>,
    /// A container and an item.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub taken: Option<(usize, i64)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub effect: Option<Effect>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dock: Option<View>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub setting: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied: Option<i64>,
    /// An item's id, and what its label held.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<(i64, i64)>,
    /// Whether it ran to its end, and added one to its task's tally beside its other writes.
    pub tallied: bool,
    pub parked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Ok,
    /// An error that a fault or the job itself explains.
    Failed(String),
    /// An error that nothing explains.
    Broken(String),
    InDoubt(String),
}

/// An entry in a journal. Each task makes one call at a time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Begin {
        task: usize,
        at: Nanos,
        job: Job,
    },
    /// The body of a call that had parked has begun again. An attempt is recorded only as it ends, and
    /// its process may be killed first.
    Resumed {
        task: usize,
        at: Nanos,
        reason: Reason,
    },
    Attempt {
        task: usize,
        attempt: Box<Attempt>,
    },
    End {
        task: usize,
        at: Nanos,
        ending: Ending,
    },
    Resolved {
        doubt: String,
        at: Nanos,
        committed: bool,
        got: Vec<Got>,
    },
    /// The results of the task's latest call, which has committed.
    Results {
        task: usize,
        got: Vec<Got>,
    },
    /// No check uses this. It helps a reader to explain a late call.
    Attached {
        at: Nanos,
        node: NodeId,
    },
    /// The operating system reports that the process waited this long for a core. The span ends
    /// now.
    WithoutCore(Range<Nanos>),
    /// The process stops itself while it holds the lock on the hot variable.
    Halted {
        at: Nanos,
    },
    Chain {
        at: Nanos,
        id: String,
        action: Action,
    },
}

pub struct Journal(File);

impl Journal {
    pub fn create(run: &Path, process: usize) -> io::Result<Self> {
        File::create(path(run, process)).map(Self)
    }

    /// Opens a journal that several processes add to.
    pub fn reopen(run: &Path, process: usize) -> io::Result<Self> {
        File::options().append(true).open(path(run, process)).map(Self)
    }

    pub fn write(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("events always encode");
        line.push(b'\n');
        (&self.0).write_all(&line).expect("a run cannot go on without its record");
    }

    /// Reads a process's events, except for a last line that was cut short when it died.
    pub fn read(run: &Path, process: usize) -> io::Result<Vec<Event>> {
        let text = std::fs::read_to_string(path(run, process))?;
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| Ok(serde_json::from_str(line)?)).collect()
    }
}

pub fn path(run: &Path, process: usize) -> PathBuf {
    run.join(format!("process-{process}.jsonl"))
}
