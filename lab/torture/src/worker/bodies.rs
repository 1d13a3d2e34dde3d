//! The body of each job. A body notes what it sees as soon as it sees it.

use std::cell::{Cell, RefCell, RefMut};
use std::time::Duration;

use futures_util::future::try_join_all;
use rustix::process::{Signal, getpid, kill_process};
use tessel::{Abort, AnyResult, Attempt, Tx};
use tokio::time::sleep;

use super::client::Client;
use crate::clock::now;
use crate::dock::{DockCall, Parcel};
use crate::journal::{Event, Job, Saw, Step};
use crate::timer_group::{TimerCall, TimerOp};
use crate::world;
use crate::world::{ACCOUNTS, BRANCH_ACCOUNTS};

/// How many increments a waiter waits for.
const RAISES: i64 = 3;

/// Gives a result, once its attempt has committed.
type Expected = Box<dyn Fn() -> tessel::Result<AnyResult>>;

#[derive(Clone, Copy)]
pub struct Body<'a> {
    pub client: &'a Client,
    pub task: usize,
    pub saw: &'a RefCell<Saw>,
    /// The count that a waiter waits for, which its first attempt sets.
    pub goal: &'a Cell<Option<i64>>,
    pub laters: &'a RefCell<Vec<Expected>>,
}

impl Body<'_> {
    pub async fn run(self, tx: &Tx, job: &Job) -> Attempt<()> {
        match job {
            Job::Lists(steps) => self.lists(tx, steps).await,
            &Job::Transfer { from, to, amount } => self.transfer(tx, from, to, amount).await,
            &Job::Audit { branch, at_once } => self.audit(tx, branch, at_once).await,
            Job::Put { container, items } => self.put(tx, *container, items).await,
            Job::Take { containers, wait, pass_on } => {
                self.take(tx, containers, *wait, *pass_on).await
            }
            &Job::Count { container } => {
                self.count(tx, &self.client.world.containers[container]).await
            }
            Job::Raise { triggers } => self.raise(tx, triggers).await,
            &Job::NonChange { trigger, fails } => self.non_change(tx, trigger, fails).await,
            Job::Wait { triggers } => self.wait(tx, triggers).await,
            &Job::Bump { long } => self.bump(tx, long).await,
            &Job::TimerGroup(timer_call) => self.timer_call(tx, timer_call).await,
            &Job::Dock(dock_call) => self.dock_call(tx, dock_call).await,
            Job::Retune => self.retune(tx).await,
            Job::Recopy => self.recopy(tx).await,
            &Job::Send { container, id, label } => self.send(tx, container, id, label).await,
            Job::TakeLater { containers, wait, hand, outbox } => {
                self.take_later(tx, containers, *wait, *hand, *outbox).await
            }
            &Job::Unpack { hand } => self.unpack(tx, hand).await,
            &Job::Pour { amount, wait, hand } => self.pour(tx, amount, wait, hand).await,
        }
    }

    async fn read_setting(self, tx: &Tx) -> Attempt<i64> {
        let setting = self.client.world.setting.count(tx).await?;
        Ok(*self.saw.borrow_mut().setting.insert(setting))
    }

    async fn retune(self, tx: &Tx) -> Attempt<()> {
        self.read_setting(tx).await?;
        self.client.world.setting.add(tx, 1).await?;
        self.tally(tx, &self.client.world.setting)
    }

    async fn dock_call(self, tx: &Tx, dock_call: DockCall) -> Attempt<()> {
        let (dock, setting) = (&self.client.world.dock, self.read_setting(tx).await?);
        let view = || RefMut::map(self.saw.borrow_mut(), |saw| saw.dock.get_or_insert_default());
        match dock_call {
            DockCall::Ship { id } => dock.ship(tx, Parcel { id, setting }).await?,
            DockCall::Unload => dock.unload(tx, view).await?,
            DockCall::Inspect { queue_first } => return dock.inspect(tx, queue_first, view).await,
        }
        self.tally(tx, &world::Cell::Counter(dock.count.clone()))
    }

    async fn lists(self, tx: &Tx, steps: &[Step]) -> Attempt<()> {
        for step in steps {
            let var = self.client.world.list(step.key)?;
            let mut list = var.read(tx).await?;
            match step.append {
                Some(element) => {
                    list.push(element);
                    var.write(tx, list)?;
                }
                None => self.saw.borrow_mut().lists.push(list),
            }
        }
        Ok(())
    }

    async fn transfer(self, tx: &Tx, from: usize, to: usize, amount: i64) -> Attempt<()> {
        self.read_setting(tx).await?;
        let accounts = &self.client.world.accounts;
        // The credit comes first, so that `or_else` has a write to discard when the payer is short.
        let pay = async |tx: &Tx| {
            accounts[to].add(tx, amount).await?;
            accounts[from].take(tx, amount).await?;
            self.tally(tx, &accounts[from])
        };
        tx.or_else(pay, async |_| Ok(())).await?;
        // Some transfers also read the whole branch, including their own writes.
        if amount % 4 == 0 { self.audit(tx, from / BRANCH_ACCOUNTS, false).await } else { Ok(()) }
    }

    async fn audit(self, tx: &Tx, branch: usize, at_once: bool) -> Attempt<()> {
        let look = async |account: usize| {
            let balance = self.client.world.accounts[account].count(tx).await?;
            self.saw.borrow_mut().balances.push((account, balance));
            Attempt::Ok(())
        };
        let accounts = branch * BRANCH_ACCOUNTS..(branch + 1) * BRANCH_ACCOUNTS;
        if at_once {
            return try_join_all(accounts.map(&look)).await.map(drop);
        }
        for account in accounts {
            look(account).await?;
        }
        Ok(())
    }

    async fn put(self, tx: &Tx, container: usize, items: &[i64]) -> Attempt<()> {
        let container = &self.client.world.containers[container];
        let put = async |tx: &Tx| {
            for &item in items {
                container.add(tx, item).await?;
            }
            self.tally(tx, container)
        };
        tx.or_else(put, async |tx| self.park(tx)).await
    }

    async fn take(
        self,
        tx: &Tx,
        from: &[usize],
        wait: bool,
        pass_on: Option<(usize, i64)>,
    ) -> Attempt<()> {
        let containers = &self.client.world.containers;
        for &container in from {
            let take = async |tx: &Tx| containers[container].take(tx, 1).await.map(Some);
            let Some(item) = tx.or_else(take, async |_| Ok(None)).await? else { continue };
            self.saw.borrow_mut().taken = Some((container, item));
            if let Some((next, item)) = pass_on {
                containers[next].add(tx, item).await?;
            }
            return self.tally(tx, &containers[container]);
        }
        if wait { self.park(tx) } else { Ok(()) }
    }

    async fn raise(self, tx: &Tx, triggers: &[usize]) -> Attempt<()> {
        let all = &self.client.world.triggers;
        for &trigger in triggers {
            self.count(tx, &all[trigger]).await?;
            all[trigger].add(tx, 1).await?;
        }
        self.tally(tx, &all[triggers[0]])
    }

    async fn non_change(self, tx: &Tx, trigger: usize, fails: bool) -> Attempt<()> {
        let trigger = &self.client.world.triggers[trigger];
        match trigger {
            world::Cell::Var(_) | world::Cell::Counter(_) if !fails => trigger.add(tx, 0).await?,
            _ if !fails => _ = trigger.count(tx).await?,
            _ => {
                trigger.add(tx, 1).await?;
                return Err(Abort::new("a non change"));
            }
        }
        // A real write is added, so that there is a commit that could wake a waiter by mistake.
        self.tally(tx, trigger)
    }

    async fn wait(self, tx: &Tx, triggers: &[usize]) -> Attempt<()> {
        for &trigger in triggers {
            self.count(tx, &self.client.world.triggers[trigger]).await?;
        }
        let raised: i64 = self.saw.borrow().counts.iter().sum();
        let goal = self.goal.get().unwrap_or(raised + RAISES);
        self.goal.set(Some(goal));
        if raised < goal { self.park(tx) } else { Ok(()) }
    }

    async fn bump(self, tx: &Tx, long: bool) -> Attempt<()> {
        self.read_setting(tx).await?;
        let hot = &self.client.world.hot;
        for branch in (0..ACCOUNTS / BRANCH_ACCOUNTS).filter(|_| long) {
            self.audit(tx, branch, false).await?;
        }
        self.count(tx, hot).await?;
        if self.client.must_halt.get() {
            self.halt_with_lock(tx).await;
        }
        hot.add(tx, 1).await?;
        self.tally(tx, hot)
    }

    /// Only a rerun takes locks, so a first attempt waits until another call has invalidated it.
    async fn halt_with_lock(self, tx: &Tx) {
        if tx.attempt() == 1 {
            return sleep(Duration::from_millis(20)).await;
        }
        self.client.must_halt.set(false);
        self.client.journal.write(&Event::Halted { at: now() });
        kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
    }

    async fn timer_call(self, tx: &Tx, timer_call: TimerCall) -> Attempt<()> {
        let (timer_group, mut lease) = (
            &self.client.world.timer_groups[timer_call.timer_group],
            self.client.lease.borrow().clone(),
        );
        if let TimerOp::ClaimLater { rush, hand } = timer_call.timer_op {
            let timer_groups: Vec<_> = rush.into_iter().chain([timer_call.timer_group]).collect();
            self.claim_later(tx, &timer_groups, timer_call.delay, hand).await?;
        } else {
            let effect = timer_group.serve(tx, timer_call, &mut lease).await?;
            self.client.lease.replace(lease);
            self.saw.borrow_mut().effect = effect;
        }
        self.tally(tx, &world::Cell::Counter(timer_group.opened[timer_call.side].clone()))
    }

    async fn count(self, tx: &Tx, cell: &world::Cell) -> Attempt<()> {
        let count = cell.count(tx).await?;
        self.saw.borrow_mut().counts.push(count);
        Ok(())
    }

    pub(super) fn tally(self, tx: &Tx, beside: &world::Cell) -> Attempt<()> {
        self.client.world.tally(beside, self.client.process, self.task)?.add(tx, 1)?;
        self.saw.borrow_mut().tallied = true;
        Ok(())
    }

    pub(super) fn park(self, tx: &Tx) -> Attempt<()> {
        self.saw.borrow_mut().parked = true;
        tx.retry()
    }
}
