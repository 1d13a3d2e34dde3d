//! Runs [`Step`]s in a transaction, and records everything that they see.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, join_all};
use tessel_wire::{Content, HostId, Key, Shape, Value, VarId};
use tessel_worker::{Error, Items, Stop, Tx};

use super::context::Context;
use super::kept_handles::HandleUse;
use super::step::Step;
use crate::history::AttemptId;
use crate::model;
use crate::model::{Act, Op, Thing};

/// Why a body stopped short.
#[derive(Debug)]
pub enum Halt {
    Stop(Stop),
    Own,
}

impl From<Stop> for Halt {
    fn from(stop: Stop) -> Self {
        Self::Stop(stop)
    }
}

pub(super) type Attempted<T = ()> = Result<T, Halt>;

/// One attempt.
pub struct Body<'a> {
    pub context: &'a Context,
    pub tx: &'a Tx,
    pub id: AttemptId,
    /// What the call first saw in each variable that it awaits a change of.
    pub awaited: &'a RefCell<BTreeMap<Key, Value>>,
    /// How many fresh values it has made.
    pub made: Cell<u32>,
    pub handle_use: &'a HandleUse,
}

impl Body<'_> {
    pub fn run<'a>(&'a self, steps: &'a [Step]) -> LocalBoxFuture<'a, Attempted> {
        async move {
            for step in steps {
                self.step(step).await?;
            }
            Ok(())
        }
        .boxed_local()
    }

    async fn step(&self, step: &Step) -> Attempted {
        match *step {
            Step::Create(host, ref shape) => self.create(host, shape.clone()).map(drop),
            Step::Read(key) => self.read(key).await.map(drop),
            Step::ReadMany(ref keys) => self.read_many(keys).await,
            Step::Join(ref steps) => {
                join_all(steps.chunks(1).map(|step| self.run(step))).await.into_iter().collect()
            }
            Step::Append(key) => self.append(key).await,
            Step::Set(key) => self.write(key, self.fresh()),
            Step::Fill(key, size) => {
                let mut bytes = self.fresh().bytes().to_vec();
                bytes.resize(size, b'.');
                self.write(key, bytes[..].into())
            }
            Step::Rewrite(key) => self.write(key, self.read(key).await?),
            Step::Transfer(from, to, amount) => self.transfer(from, to, amount).await,
            Step::Choose(key, ref steps) => {
                let sum: usize = self.read(key).await?.bytes().iter().map(|&b| b as usize).sum();
                self.run(&steps[sum % steps.len()..][..1]).await
            }
            Step::Link(key, host) => {
                let var = self.create(host, Shape::One(Content::Value(self.fresh())))?;
                self.write(key, Value::new(b"", vec![var]))
            }
            Step::Follow(key) => match self.read(key).await?.refs() {
                [var, ..] => self.append(var.head()).await,
                [] => Ok(()),
            },
            Step::Trace(key) => match self.read(key).await?.refs() {
                [var, ..] => self.read(var.head()).await.map(drop),
                [] => Ok(()),
            },
            Step::Name(key) => self.write(key, self.referring(self.created())),
            Step::Make(host) => self
                .create(host, Shape::One(Content::Value(self.fresh())))
                .map(|var| self.keep(&[var])),
            Step::Grab(key) => self.read(key).await.map(|value| self.keep(value.refs())),
            Step::Visit(nth) => match self.handle(nth) {
                Some(var) => self.read(var.head()).await.map(|value| self.keep(value.refs())),
                None => Ok(()),
            },
            Step::Pass(nth, key) => self.write(key, self.referring(self.handle(nth))),
            Step::Tie(nth, into) => self
                .handle(into)
                .map_or(Ok(()), |var| self.write(var.head(), self.referring(self.handle(nth)))),
            Step::Post(nth, items) => {
                let item = self.referring(self.handle(nth));
                self.record(head(items), self.tx.put(items, item.clone()), |()| Act::Put(item))
            }
            Step::Collect(items) => {
                let item = self.tx.pop(items).await.inspect(|item| self.keep(item.refs()));
                self.record_or(head(items), item, Act::Pop, Act::Count(0))
            }
            Step::Discard(nth) => {
                self.handle_use.dropped.borrow_mut().extend(self.handle(nth));
                Ok(())
            }
            Step::AwaitChange(key) => self.await_change(key, self.read(key).await?),
            Step::Kind(ref step) => self.kind_step(step).await,
            Step::Add(key, amount) => self.record_or(
                key,
                self.tx.add(key, amount),
                |()| Act::Add(amount),
                Act::Overflow(amount),
            ),
            Step::Take(key, amount) => {
                let result = self.tx.take(key, amount).await;
                self.record_or(key, result, |()| Act::Take(amount), Act::Short(amount))
            }
            Step::Deduct(key, amount) => {
                let result = self.tx.deduct(key, amount).await;
                let act = if self.tx.may_presume() { Act::Deduct } else { Act::Take };
                self.record_or(key, result, |()| act(amount), Act::Short(amount))
            }
            Step::Count(key) => {
                self.record_or(key, self.tx.count(key).await, Act::Count, Act::Overflow(0))
            }
            Step::Put(items) => {
                let item = self.fresh();
                self.record(head(items), self.tx.put(items, item.clone()), |()| Act::Put(item))
            }
            Step::PutBounded(queue, capacity) => {
                let item = self.fresh();
                let result = self.tx.put_bounded(Items::Queue(queue), capacity, item.clone()).await;
                self.record_or(queue.head(), result, |()| Act::Room(true), Act::Room(false))?;
                self.record(queue.head(), Ok(item), Act::Put)
            }
            Step::Pop(items) => {
                self.record_or(head(items), self.tx.pop(items).await, Act::Pop, Act::Count(0))
            }
            Step::Later(ref operation) => Ok(self.defer(operation).await?),
            Step::Peek(queue) => {
                let result = self.tx.peek(Items::Queue(queue)).await;
                self.record_or(queue.head(), result, Act::Peek, Act::Count(0))
            }
            Step::Len(items) => self.record(head(items), self.tx.len(items).await, Act::Count),
            Step::Insert(slot) => self.store(slot, self.fresh()).await,
            Step::Remove(slot) => self.store(slot, Value::default()).await,
            Step::Entries(table) => self.entries(table).await,
            Step::OrElse(ref first, ref second) => {
                self.note(Op::Branch);
                self.kept(self.tx.or_else(self.run(first), self.instead(second)).await)
            }
            Step::Catch(ref first, ref second) => {
                self.note(Op::Branch);
                let handler = async |_| self.instead(second).await;
                self.kept(self.tx.catch(self.run(first), handler).await)
            }
            Step::Retry => self.check(false),
            Step::Fail => Err(Halt::Own),
            Step::Sleep(span) => self.context.sleep(span).map(Ok).await,
        }
    }

    async fn instead(&self, steps: &[Step]) -> Attempted {
        // What the abandoned branch made will never exist.
        self.handle_use.kept.take();
        self.note(Op::Undo);
        self.note(Op::Branch);
        self.run(steps).await
    }

    fn kept(&self, result: Attempted) -> Attempted {
        self.note(Op::Keep);
        result
    }

    pub(super) fn await_change(&self, key: Key, value: Value) -> Attempted {
        self.check(*self.awaited.borrow_mut().entry(key).or_insert(value.clone()) != value)
    }

    fn check(&self, holds: bool) -> Attempted {
        if holds { Ok(()) } else { Err(self.tx.retry().into()) }
    }

    fn create(&self, host: HostId, shape: Shape) -> Attempted<VarId> {
        let things = (0..).zip(Thing::of_shape(&shape)).chain(model::records_of(&shape));
        let var = self.tx.create(host, shape)?;
        things.for_each(|(at, thing)| self.note(Op::On(var.at(at), Act::Create(thing))));
        Ok(var)
    }

    async fn read(&self, key: Key) -> Attempted<Value> {
        let value = self.tx.read(key).await.inspect_err(|stop| {
            if let Stop::Error(Error::NotFound(_)) = stop {
                self.note(Op::On(key, Act::NotFound));
            }
        })?;
        self.note(Op::On(key, Act::Read(value.clone())));
        Ok(value)
    }

    async fn read_many(&self, keys: &[Key]) -> Attempted {
        for (&key, value) in keys.iter().zip(self.tx.read_many(keys).await?) {
            self.note(Op::On(key, Act::Read(value)));
        }
        Ok(())
    }

    fn write(&self, key: Key, value: Value) -> Attempted {
        self.record(key, self.tx.write(key, value.clone()), |()| Act::Write(value))
    }

    async fn append(&self, key: Key) -> Attempted {
        let list = [self.read(key).await?.bytes(), self.fresh().bytes()].concat();
        self.write(key, list[..].into())
    }

    async fn transfer(&self, from: Key, to: Key, amount: u64) -> Attempted {
        let balance = async |key| -> Attempted<u64> {
            let text = String::from_utf8_lossy(self.read(key).await?.bytes()).into_owned();
            Ok(text.parse().expect("an account holds a number"))
        };
        let stock = balance(from).await?;
        self.check(stock >= amount)?;
        self.write(from, (stock - amount).to_string().as_bytes().into())?;
        self.write(to, (balance(to).await? + amount).to_string().as_bytes().into())
    }

    async fn store(&self, slot: Key, value: Value) -> Attempted {
        let turns_over = self.read(slot).await?.bytes().is_empty() != value.bytes().is_empty();
        self.write(slot, value)?;
        if turns_over { self.run(&[Step::Add(slot.var.head(), 1)]).await } else { Ok(()) }
    }

    /// A slot that is left out of the listing counts as having been read, and found empty.
    async fn entries(&self, table: VarId) -> Attempted {
        let listed = self.tx.list(table, 0).await?.indexes;
        let (filled, empty): (Vec<_>, Vec<_>) =
            model::SLOTS.map(|at| table.at(at)).partition(|slot| listed.contains(&slot.index));
        self.run(&[Step::Count(table.head())]).await?;
        empty.into_iter().for_each(|slot| self.note(Op::On(slot, Act::Read(Value::default()))));
        for slot in filled {
            assert!(!self.read(slot).await?.bytes().is_empty(), "{slot:?} is listed, but empty");
        }
        Ok(())
    }

    fn handle(&self, nth: usize) -> Option<VarId> {
        self.context.kept_handles.borrow().lend(nth, self.handle_use)
    }

    fn keep(&self, vars: &[VarId]) {
        self.handle_use
            .kept
            .borrow_mut()
            .extend(vars.iter().map(|&var| (var, self.context.worker.hold(var))));
    }

    fn created(&self) -> Vec<VarId> {
        let history = self.context.history.borrow();
        let keys = model::keys(&history.attempt(self.id).ops, |act| matches!(act, Act::Create(_)));
        let roots = keys.iter().filter_map(|&key| history.copied.root_of(key));
        keys.iter().filter(|key| key.index == 0).map(|key| key.var).chain(roots).collect()
    }

    fn referring(&self, vars: impl IntoIterator<Item = VarId>) -> Value {
        Value::new(self.fresh().bytes(), vars.into_iter().collect())
    }

    /// A unique value, which identifies its call, its attempt and its position in the attempt.
    pub(super) fn fresh(&self) -> Value {
        let place = self.made.replace(self.made.get() + 1);
        format!("{}.{}.{place} ", self.id.0, self.id.1).as_bytes().into()
    }

    fn record<T>(
        &self,
        key: Key,
        result: Result<T, Stop>,
        act: impl FnOnce(T) -> Act,
    ) -> Attempted {
        self.note(Op::On(key, act(result?)));
        Ok(())
    }

    /// Records an operation. If it retries or overflows, what it `found` is recorded instead.
    fn record_or<T>(
        &self,
        key: Key,
        result: Result<T, Stop>,
        act: impl FnOnce(T) -> Act,
        found: Act,
    ) -> Attempted {
        if let Err(Stop::Retry | Stop::Error(Error::Overflow(_))) = result {
            self.note(Op::On(key, found));
        }
        self.record(key, result, act)
    }

    pub(super) fn note(&self, op: Op) {
        self.context.history.borrow_mut().attempt_mut(self.id).ops.push(op);
    }
}

fn head(items: Items) -> Key {
    let (Items::Bag(var) | Items::Queue(var)) = items;
    var.head()
}
