//! With `--remote-hand`, a taker records what it took in a variable on its own host: its **hand**.

use std::cell::RefCell;

use anyhow::{Result, ensure};
use tessel::{Attempt, TVar, Tessel, Tx};

use crate::order::Commit;
use crate::record::Serial;

pub struct Hand {
    pub variable: TVar<Option<Serial>>,
    last: RefCell<LastTakes>,
}

/// The acknowledged takes that may have been the last.
#[derive(Default)]
struct LastTakes(Vec<(Serial, Commit)>);

impl Hand {
    pub async fn create(tessel: &Tessel) -> Result<Self> {
        Ok(Self { variable: tessel.var(None).await?, last: RefCell::default() })
    }

    pub fn write(&self, tx: &Tx, item: Serial) -> Attempt<()> {
        self.variable.write(tx, Some(item))
    }

    pub fn acknowledge(&self, item: Serial, commit: Commit) {
        self.last.borrow_mut().enter(item, commit);
    }

    /// Fails unless the hand holds what its worker took last.
    pub async fn check(&self, tessel: &Tessel) -> Result<()> {
        let found = tessel.atomically(async |tx| self.variable.read(tx).await).await?;
        ensure!(self.last.borrow().allow(found), "its hand holds {found:?}, not its last take");
        Ok(())
    }
}

impl LastTakes {
    fn enter(&mut self, item: Serial, commit: Commit) {
        self.0.retain(|(_, other)| other.ended >= commit.sent);
        self.0.push((item, commit));
    }

    fn allow(&self, found: Option<Serial>) -> bool {
        found.map_or(self.0.is_empty(), |found| self.0.iter().any(|(item, _)| *item == found))
    }
}

#[test]
fn a_hand_that_holds_anything_but_a_last_take_is_a_fault() {
    let item = |count| Serial { worker: 0, count };
    let mut last = LastTakes::default();
    assert!(last.allow(None) && !last.allow(Some(item(0))));
    for (count, sent, ended) in [(0, 0, 1), (1, 2, 5), (2, 3, 6)] {
        last.enter(item(count), Commit { sent, ended, timestamp: None });
    }
    assert_eq!([0, 1, 2].map(|count| last.allow(Some(item(count)))), [false, true, true]);
    assert!(!last.allow(None));
}
