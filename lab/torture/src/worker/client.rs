//! A process's connection to the cluster, with the journal in which it records its calls.

use std::cell::{Cell, RefCell};

use tessel::{DoubtId, Error, Lease, Outcome, Tessel};

use crate::clock::now;
use crate::journal::{Event, Journal};
use crate::world::World;

pub struct Client {
    pub tessel: Tessel,
    pub world: World,
    pub journal: Journal,
    pub process: usize,
    /// Set when the process must stop itself the next time that it holds the hot variable's lock.
    pub must_halt: Cell<bool>,
    /// The lease of the last attempt that claimed a job.
    pub lease: RefCell<Option<Lease>>,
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
        }
    }

    pub async fn resolve(&self, doubt: &str) -> tessel::Result<()> {
        let committed = match self.tessel.resolve(&doubt.parse::<DoubtId>()?).await? {
            Outcome::Forgotten => {
                let why = format!(
                    "{doubt} is forgotten; the nodes need a --keep-outcomes that outlasts the run"
                );
                return Err(Error::Invalid(why));
            }
            outcome => outcome == Outcome::Committed,
        };
        self.journal.write(&Event::Resolved { doubt: doubt.into(), at: now(), committed });
        Ok(())
    }
}
