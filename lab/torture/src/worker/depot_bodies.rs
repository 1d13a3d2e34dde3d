//! The bodies of the jobs at the [depot](crate::depot).
//!
//! A body cannot tell whether its host will make it wait. So one that may wait counts as parked.

use std::time::Duration;

use tessel::{Attempt, Later, Source, Tx};

use super::bodies::Body;
use crate::depot::{BRIM, Item, Tank};
use crate::world::Cell;

impl Body<'_> {
    async fn read_copied(self, tx: &Tx) -> Attempt<i64> {
        let copied = self.client.world.depot.copied.read(tx).await?;
        Ok(*self.saw.borrow_mut().copied.insert(copied))
    }

    /// Half of the tasks read the copied variable in every call.
    async fn maybe_read_copied(self, tx: &Tx) -> Attempt<()> {
        if self.task.is_multiple_of(2) { self.read_copied(tx).await.map(drop) } else { Ok(()) }
    }

    pub(super) async fn recopy(self, tx: &Tx) -> Attempt<()> {
        let copied = self.read_copied(tx).await?;
        self.client.world.depot.copied.write(tx, copied + 1).await?;
        self.tally(tx, &self.client.world.setting)
    }

    pub(super) async fn send(
        self,
        tx: &Tx,
        container: usize,
        id: i64,
        label: Option<usize>,
    ) -> Attempt<()> {
        self.read_copied(tx).await?;
        let world = &self.client.world;
        let label = label.map(|place| tx.on(world.hosts[place]).var(id)).transpose()?;
        let (container, item) = (&world.containers[container], Item { id, label });
        let put = async |tx: &Tx| {
            container.put(tx, &item).await?;
            self.tally(tx, container)
        };
        tx.or_else(put, async |tx| self.park(tx)).await
    }

    pub(super) async fn take_later(
        self,
        tx: &Tx,
        from: &[usize],
        wait: bool,
        hand: usize,
        outbox: Option<usize>,
    ) -> Attempt<()> {
        let world = &self.client.world;
        let sources: Vec<_> = from.iter().map(|&it| source(&world.containers[it])).collect();
        let hand = world.depot.item_hand(hand, self.client.process, self.task)?;
        let take = async |tx: &Tx| {
            let item = tx.take_later(&sources).await?;
            hand.write_result(tx, &item).await?;
            match outbox.map(|outbox| &world.containers[outbox]) {
                Some(Cell::Bag(bag)) => bag.put_result(tx, &item).await?,
                Some(Cell::Queue(queue)) => queue.push_result(tx, &item).await?,
                _ => {}
            }
            self.expect(item);
            self.tally(tx, &world.containers[from[from.len() - 1]])
        };
        self.wait_or_try(tx, wait, take).await
    }

    pub(super) async fn unpack(self, tx: &Tx, hand: usize) -> Attempt<()> {
        let hand = self.client.world.depot.item_hand(hand, self.client.process, self.task)?;
        let in_hand = hand.read(tx).await?;
        self.saw.borrow_mut().counts.extend(in_hand.as_ref().map(|item| item.id));
        let oldest = self.client.labelled.borrow().front().cloned();
        for Item { id, label } in in_hand.into_iter().chain(oldest) {
            let Some(label) = label else { continue };
            let found = label.read(tx).await?;
            self.saw.borrow_mut().labels.push((id, found));
        }
        hand.write(tx, None)?;
        self.tally(tx, &self.client.world.setting)
    }

    pub(super) async fn pour(
        self,
        tx: &Tx,
        amount: i64,
        wait: bool,
        hand: Option<usize>,
    ) -> Attempt<()> {
        let depot = &self.client.world.depot;
        let pour = async |tx: &Tx| {
            if let Some(hand) = hand {
                let pours = depot.pours.add_later(tx, 1, ..).await?;
                let units = depot.tank.add_to_field_later(tx, &["units"], amount, 0..=BRIM).await?;
                let hand = depot.number_hand(hand, self.client.process, self.task)?;
                hand.write_result(tx, &pours).await?;
                self.expect(pours);
                self.expect(units);
            } else {
                let units = depot.tank.read(tx).await?.units + amount;
                tx.check((0..=BRIM).contains(&units))?;
                let pours = depot.pours.read(tx).await? + 1;
                depot.tank.write(tx, Tank { units })?;
                depot.pours.write(tx, pours)?;
                self.saw.borrow_mut().counts = vec![pours, units];
            }
            self.tally(tx, &Cell::Var(depot.pours.clone()))
        };
        self.wait_or_try(tx, wait, pour).await
    }

    pub(super) async fn claim_later(
        self,
        tx: &Tx,
        timer_groups: &[usize],
        lease: Duration,
        hand: usize,
    ) -> Attempt<()> {
        let world = &self.client.world;
        let queues: Vec<_> = timer_groups.iter().map(|&it| &world.timer_groups[it].jobs).collect();
        let hand = world.depot.number_hand(hand, self.client.process, self.task)?;
        let claim = async |tx: &Tx| {
            let claim = tx.claim_later(&queues, lease).await?;
            hand.write_result(tx, &claim.job()).await?;
            self.expect(claim);
            Ok(())
        };
        self.wait_or_try(tx, true, claim).await
    }

    async fn wait_or_try(
        self,
        tx: &Tx,
        wait: bool,
        steps: impl AsyncFnOnce(&Tx) -> Attempt<()>,
    ) -> Attempt<()> {
        self.maybe_read_copied(tx).await?;
        self.saw.borrow_mut().parked = wait;
        if wait { steps(tx).await } else { tx.optional(steps).await.map(drop) }
    }

    /// Has the call record this result, if the attempt commits.
    fn expect<T: 'static>(self, later: Later<T>) {
        self.laters.borrow_mut().push(Box::new(move || {
            later.untyped().map_err(|why| tessel::Error::Invalid(why.to_string()))
        }));
    }
}

fn source(container: &Cell) -> &dyn Source<Item> {
    match container {
        Cell::Bag(bag) => bag,
        Cell::Queue(queue) => queue,
        _ => unreachable!("a container is a bag or a queue"),
    }
}
