//! The bodies of `hot --classic`. Each looks at what it takes or updates.

use tessel::{Attempt, Tx};

use super::bodies::{Bodies, Variable};
use super::hand::Hand;
use crate::record::{Operation, Serial};

pub struct Classic(pub Variable);

impl Bodies for Classic {
    type Taken = Option<Serial>;

    async fn put(&self, tx: &Tx, item: Serial) -> Attempt<Operation> {
        match &self.0 {
            Variable::Var(var) => {
                return var.modify(tx, |n| n + 1).await.map(|()| Operation::Increment);
            }
            Variable::Queue(queue) => queue.push(tx, item).await?,
            Variable::Bag(bag) => bag.put(tx, item)?,
            Variable::Counter(counter) => counter.add(tx, 1)?,
        }
        Ok(Operation::Put(item))
    }

    async fn take(&self, tx: &Tx, hand: Option<&Hand>) -> Attempt<Option<Serial>> {
        let item = match &self.0 {
            Variable::Var(_) => unreachable!("no one takes from a plain variable"),
            Variable::Queue(queue) => queue.pop(tx).await?,
            Variable::Bag(bag) => bag.take(tx).await?,
            Variable::Counter(counter) => return counter.take(tx, 1).await.map(|()| None),
        };
        if let Some(hand) = hand {
            hand.write(tx, item)?;
        }
        Ok(Some(item))
    }

    fn item(taken: Option<Serial>) -> tessel::Result<Option<Serial>> {
        Ok(taken)
    }
}
