//! A process's connection to the cluster, with the journal in which it records its calls.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;

use tessel::{AnyResult, DoubtId, Error, Lease, Outcome, Tessel};

use crate::clock::now;
use crate::depot::{Got, Item};
use crate::journal::{Event, Journal};
use crate::world::World;

/// A process takes this many labelled items in a few rounds of reclaiming.
const LABELS_KEPT: usize = 40;

pub struct Client {
    pub tessel: Tessel,
    pub world: World,
    pub journal: Journal,
    pub process: usize,
    /// Set when the process must stop itself the next time that it holds the hot variable's lock.
    pub must_halt: Cell<bool>,
    /// The lease of the last attempt that claimed a job.
    pub lease: RefCell<Option<Lease>>,
    /// The latest items with labels that came as results. Soon nothing else keeps those labels.
    pub labelled: RefCell<VecDeque<Item>>,
}

impl Client {
    pub fn new(tessel: Tessel, world: World, journal: Journal, process: usize) -> Self {
        Self {
            tessel,
            world,
            journal,
            process,
            must_halt: Cell::new(false),
            lease: RefCell::default(),
            labelled: RefCell::default(),
        }
    }

    /// Gives the commit's results, if it was applied.
    pub async fn resolve(&self, doubt: &str) -> tessel::Result<Option<Vec<AnyResult>>> {
        let (outcome, results) =
            self.tessel.resolve_with_results(&doubt.parse::<DoubtId>()?).await?;
        let committed = match outcome {
            Outcome::Forgotten => {
                let why = format!(
                    "{doubt} is forgotten; the nodes need a --keep-outcomes that outlasts the run"
                );
                return Err(Error::Invalid(why));
            }
            outcome => outcome == Outcome::Committed,
        };
        let got = results.iter().map(got).collect::<Result<_, _>>()?;
        self.journal.write(&Event::Resolved { doubt: doubt.into(), at: now(), committed, got });
        Ok(committed.then_some(results))
    }

    /// Records the results of a task's latest call, and keeps their handles.
    pub fn accept(&self, task: usize, results: &[AnyResult]) -> tessel::Result<Vec<Got>> {
        let got: Vec<_> = results.iter().map(got).collect::<Result<_, _>>()?;
        self.journal.write(&Event::Results { task, got: got.clone() });
        let mut labelled = self.labelled.borrow_mut();
        for result in results {
            labelled.extend(result.get::<Item>().ok().filter(|item| item.label.is_some()));
            if let Some((lease, _)) = result.lease() {
                self.lease.replace(Some(lease));
            }
        }
        if labelled.len() > LABELS_KEPT {
            labelled.pop_front();
        }
        Ok(got)
    }
}

fn got(result: &AnyResult) -> tessel::Result<Got> {
    let number = result.get::<i64>().or_else(|_| result.get::<Item>().map(|item| item.id));
    let number = number.map_err(|why| Error::Invalid(why.to_string()))?;
    Ok(Got { number, tries: result.lease().map(|(_, tries)| tries) })
}
