//! Running a deferred step in the worker, by ordinary reads and writes. This defines what it means.

use tessel_wire::deferred::{Returned, Unapplied, Update};
use tessel_wire::{Key, Value};

use super::{Action, Later, Store, Supply};
use crate::attempt::{Halt, each};
use crate::tx::State;
use crate::{Error, Items, Stop, Tx, rules};

impl Tx {
    pub(crate) async fn run_in_place(&self, action: &Action, result: &Later) -> Result<(), Stop> {
        let returned = match action {
            Action::Take(supplies) => self.take_first(supplies).await?,
            Action::Update(update) => self.update(update).await?,
            &Action::Store(to) => return self.store(to, result).await,
        };
        // A lease is a handle on its queue, which the program may have through another connection.
        returned.lease.iter().for_each(|granted| self.hold(&[granted.lease.0]));
        self.with(|state| {
            state.attempt.changes.provide(result, returned);
            Ok(())
        })
    }

    /// Runs a step whose body has returned, unless it is a take that has an item. Returns whether it did.
    ///
    /// To take that item may mean a long wait behind other consumers, during which nothing would wake the call.
    pub(crate) async fn run_unless_stocked(
        &self,
        action: &Action,
        result: &Later,
    ) -> Result<bool, Stop> {
        if let Action::Take(supplies) = action
            && rules::TakesQueueUpInReruns.kept()
            && rules::LosersRerun.kept()
        {
            let plain = supplies.iter().take_while(|it| matches!(it, Supply::Items(_)));
            let heads = Vec::from_iter(plain.map(|it| it.var().head()));
            // The host of a later source may be down.
            for of_host in heads.chunk_by(|a, b| a.host() == b.host()) {
                if self.is_any_stocked(of_host).await? {
                    return Ok(false);
                }
            }
        }
        self.run_in_place(action, result).await.map(|()| true)
    }

    /// Reads whether any of these bags and queues has an item. It reserves none, and waits for no consumer.
    async fn is_any_stocked(&self, heads: &[Key]) -> Result<bool, Stop> {
        let is_new = |state: &State, head: &Key| state.attempt.view.known(*head).is_none();
        let new = self.inspect(|it| Vec::from_iter(heads.iter().filter(|head| is_new(it, head))));
        let stocked = self.run(|attempt| each(heads, |head| attempt.is_stocked(head))).await?;
        self.with(|state| {
            for &head in new {
                state.asked.asks.remove(&head);
                state.attempt.view.note_consumer(head);
            }
            Ok(stocked.contains(&true))
        })
    }

    async fn take_first(&self, supplies: &[Supply]) -> Result<Returned, Stop> {
        for &supply in supplies {
            let plain = |value| Returned { value, source: Some(supply.var()), lease: None };
            let taken = match supply {
                Supply::Jobs(queue, duration) => queue.try_claim(self, duration).await?,
                Supply::Items(items) => self.try_pop(items).await?.map(plain),
            };
            if let Some(result) = taken {
                return Ok(result);
            }
        }
        Err(self.retry())
    }

    pub(crate) async fn try_pop(&self, items: Items) -> Result<Option<Value>, Stop> {
        self.run_as_consumer(items, |attempt| match attempt.pop(items) {
            Err(Halt::Stop(Stop::Retry)) => Ok(None),
            popped => popped.map(Some),
        })
        .await
    }

    async fn update(&self, update: &Update) -> Result<Returned, Stop> {
        let key = update.key;
        self.run(|attempt| match update.apply(&attempt.read(key)?) {
            Ok((new, value)) => {
                attempt.write(key, new)?;
                Ok(Returned { value, ..Returned::default() })
            }
            Err(Unapplied::Guarded) => Err(Halt::Stop(Stop::Retry)),
            Err(Unapplied::Overflow) => Err(Error::Overflow(key).into()),
            Err(Unapplied::NoNumber) => {
                let place = update.path.iter().map(|name| format!(" at {name:?}"));
                let (var, place) = (key.var, String::from_iter(place));
                Err(Error::Invalid(format!("variable {var} has no 64-bit integer{place}")).into())
            }
        })
        .await
    }

    async fn store(&self, to: Store, result: &Later) -> Result<(), Stop> {
        let abandoned = || Error::Invalid("the branch that made this result was abandoned".into());
        let value = result.provisional().ok_or_else(abandoned)?.value;
        match to {
            Store::Cell(key) => self.write(key, value),
            Store::Items(items, None) => self.put(items, value),
            Store::Items(items, Some(capacity)) => self.put_bounded(items, capacity, value).await,
        }
    }
}
