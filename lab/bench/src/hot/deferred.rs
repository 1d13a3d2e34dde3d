//! The default bodies of `hot`. They leave each increment and each take to the host.

use tessel::{Attempt, Later, Source, Tx};

use super::bodies::{Bodies, Variable};
use super::classic::Classic;
use super::hand::Hand;
use crate::record::{Operation, Serial};

pub struct Deferred(pub Classic);

impl Bodies for Deferred {
    type Taken = Option<Later<Serial>>;

    async fn put(&self, tx: &Tx, item: Serial) -> Attempt<Operation> {
        match &self.0.0 {
            Variable::Var(var) => var.add_later(tx, 1, ..).await.map(|_| Operation::Increment),
            _ => self.0.put(tx, item).await,
        }
    }

    async fn take(&self, tx: &Tx, hand: Option<&Hand>) -> Attempt<Self::Taken> {
        let source: &dyn Source<Serial> = match &self.0.0 {
            Variable::Queue(queue) => queue,
            Variable::Bag(bag) => bag,
            Variable::Var(_) | Variable::Counter(_) => {
                return self.0.take(tx, hand).await.map(|_| None);
            }
        };
        let item = tx.take_later(&[source]).await?;
        if let Some(hand) = hand {
            hand.variable.write_result(tx, &item).await?;
        }
        Ok(Some(item))
    }

    fn item(taken: Self::Taken) -> tessel::Result<Option<Serial>> {
        Ok(taken.map(|item| item.get().expect("an item is a serial")))
    }
}
