//! Programs on the trees that ordered maps are made of. They run beside the ordinary load.
//!
//! As in an ordered map, each key has a cell that says whether it is there, and an entry in one of a few trees.
//! [`check::trees`](crate::check::trees) judges what the bodies saw and did against a plain sorted set.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::{Shape, Value, VarId};
use tessel_worker::tree::{Edit, Entry, Span};
use tessel_worker::{Error, Failure, Stop, Tx};

use crate::check::trees::{self, Deed, Query, TreeAttempt, TreeCall};
use crate::dice::{Dice, ms, us};
use crate::history::End;
use crate::verdict::Verdict;
use crate::work::{Context, Step};
use crate::world::World;

/// Keys are drawn at random from below this. Those that ascend or descend start in the middle of the rest.
const SCATTERED: u64 = 8000;
const ALL: Range<u64> = 0..4 * SCATTERED;

pub(crate) struct TreeLoad {
    /// For each part, the table of its keys' cells, and its tree.
    parts: Vec<[VarId; 2]>,
    appended: Cell<u64>,
    descends: bool,
    /// If the keys that are appended are also removed, how many later ones come first.
    lag: Option<u64>,
    is_over: Cell<bool>,
    calls: RefCell<Vec<TreeCall>>,
}

#[derive(Clone)]
enum TreeStep {
    Set(Vec<u64>, bool),
    Read(Query),
    /// Removes what a query finds.
    Clear(Query),
    /// Retries until a query finds other keys than it first did.
    Await(Query),
    /// Runs a step in a branch that is abandoned.
    Undone(Box<Self>),
}

impl TreeLoad {
    /// Creates the trees, and perhaps fills them.
    pub fn create(world: &mut World, dice: &mut Dice) -> Verdict<Rc<Self>> {
        let mut parts = Vec::new();
        for _ in 0..dice.pick(&[1, 1, 2, 3]) {
            let create = Step::Create(dice.pick(&world.map().name_hosts), Shape::RecordTable);
            let tables = world.create(0, vec![create; 2])?;
            parts.push([tables[0], tables[1]]);
        }
        let (appended, is_over, calls) = Default::default();
        let (descends, lag) =
            (dice.chance(0.3), dice.pick(&[None, None, Some(9), Some(60), Some(300)]));
        let load = Rc::new(Self { parts, appended, descends, lag, is_over, calls });
        world.expect_trees(load.trees());
        let keys = Vec::from_iter((0..SCATTERED).step_by(dice.pick(&[1, 20, 20, 20, 200, 8000])));
        load.complete(world, 0, TreeStep::Set(keys, true)).map(|()| load)
    }

    /// Makes calls of all sorts until `end`.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        while context.now() < end {
            let mut steps =
                Vec::from_iter((0..dice.pick(&[1, 1, 2, 3])).map(|_| self.step(&mut dice)));
            let mut limit = dice.span(ms(5), ms(3000));
            if dice.chance(0.15) {
                steps.truncate(dice.below(2));
                steps.push(TreeStep::Await(self.query(&mut dice)));
                limit *= dice.pick(&[1, 1, 100_000]);
            }
            self.call(&context, &steps, limit).await;
            if dice.chance(0.05) {
                self.snapshot(&context, self.query(&mut dice)).await;
            }
            context.sleep(dice.span(ms(1), ms(300))).await;
        }
    }

    /// Inserts keys in order until `end`, and perhaps removes them in order too, in bursts that all such tasks share.
    pub async fn append(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        while context.now() < end && self.appended.get() < 1500 {
            let into_period = (end - context.now()).as_millis() as u64 % 500;
            context
                .sleep(if into_period < 350 {
                    ms(into_period + 1)
                } else {
                    us(dice.within(1..=999))
                })
                .await;
            self.appended.set(self.appended.get() + 1);
            let mut steps = vec![TreeStep::Set(vec![self.newest()], true)];
            let older =
                |lag| if self.descends { self.newest() + 2 * lag } else { self.newest() - 2 * lag };
            steps.extend(self.lag.map(|lag| TreeStep::Set(vec![older(lag)], false)));
            for steps in steps.chunks(dice.pick(&[1, 1, 2])) {
                self.call(&context, steps, ms(3000)).await;
            }
        }
    }

    /// Reads every key, gives the parked calls time to wake, and judges all the calls.
    pub fn conclude(self: &Rc<Self>, world: &mut World) -> Verdict {
        world.run_for(ms(6000));
        let reader = world.start_worker(world.nodes()[0]);
        let all = Query { keys: ALL, is_reverse: false, limit: usize::MAX };
        self.complete(world, reader, TreeStep::Read(all))?;
        let (calm, workers) = (world.now(), world.workers());
        self.is_over.set(true);
        world.run_for(ms(1000));
        world.conclude()?;
        let paths = trees::judge(&self.calls.borrow(), &world.history(), (calm, &workers))?;
        paths.into_iter().for_each(|path| world.probes.hit(path));
        Ok(())
    }

    fn complete(self: &Rc<Self>, world: &mut World, worker: usize, step: TreeStep) -> Verdict {
        let (load, is_done) = (self.clone(), Rc::new(Cell::new(false)));
        let done = is_done.clone();
        world.spawn(worker, |context| async move {
            while !load.call(&context, std::slice::from_ref(&step), ms(20_000)).await {}
            done.set(true);
        });
        world.run_until("a call on the trees", |_| is_done.get())
    }

    fn trees(&self) -> Vec<VarId> {
        self.parts.iter().map(|part| part[1]).collect()
    }

    fn newest(&self) -> u64 {
        let steps = 2 * self.appended.get();
        if self.descends { 2 * SCATTERED - steps } else { 2 * SCATTERED + steps }
    }

    fn key(&self, dice: &mut Dice) -> u64 {
        match dice.chance(0.5) {
            true => self.newest() - 40 + dice.within(0..=80),
            false => dice.within(0..=SCATTERED),
        }
    }

    fn query(&self, dice: &mut Dice) -> Query {
        let (middle, reach) = (self.key(dice), dice.pick(&[2, 30, 30, 500, ALL.end]));
        let keys = middle.saturating_sub(reach)..middle + reach;
        Query {
            keys,
            is_reverse: dice.chance(0.5),
            limit: dice.pick(&[1, 1, 1, 4, 4, 70, 70, 400, 7000]),
        }
    }

    fn step(&self, dice: &mut Dice) -> TreeStep {
        match dice.below(10) {
            0..4 => {
                let keys = (self.key(dice)..).step_by(dice.pick(&[1, 7]));
                TreeStep::Set(keys.take(dice.pick(&[1, 1, 3, 60, 300])).collect(), dice.chance(0.8))
            }
            4..8 => TreeStep::Read(self.query(dice)),
            8 => TreeStep::Clear(self.query(dice)),
            _ => TreeStep::Undone(self.step(dice).into()),
        }
    }

    fn begin(&self, context: &Context) -> usize {
        let mut calls = self.calls.borrow_mut();
        calls.push(TreeCall::new(context.number, context.now()));
        calls.len() - 1
    }

    /// Returns false if the call has failed for a reason that may pass.
    async fn call(&self, context: &Context, steps: &[TreeStep], limit: Duration) -> bool {
        let (call, deadline) = (self.begin(context), context.now() + limit);
        let cancel = async {
            while context.now() < deadline && !self.is_over.get() {
                context.sleep(ms(500).min(deadline - context.now())).await;
            }
        };
        let body = async |tx: &Tx| self.attempt(context, tx, call, steps).await;
        let result = context.worker.atomically(body, cancel).await.result;
        if let Err(Failure::InDoubt(doubt)) = &result {
            let history = &mut *context.history.borrow_mut();
            let own_call = history.commits[&doubt.id].attempt.0;
            history.calls[own_call].end = Some((history.now, End::InDoubt(doubt.id)));
        }
        let call = &mut self.calls.borrow_mut()[call];
        (call.ended, call.is_done) = (context.now(), result.is_ok());
        call.error = match result {
            Err(Failure::Error(error) | Failure::Body(Stop::Error(error))) => Some(error),
            _ => None,
        };
        call.error.take_if(|it| {
            matches!(it, Error::Timeout | Error::Unreachable(_) | Error::Closed | Error::Full(_))
        });
        call.is_done || call.error.is_some()
    }

    async fn snapshot(&self, context: &Context, query: Query) {
        let call = self.begin(context);
        let Ok(snapshot) = context.worker.snapshot(ms(2000)).await else { return };
        let result = self.attempt(context, snapshot.tx(), call, &[TreeStep::Read(query)]).await;
        let call = &mut self.calls.borrow_mut()[call];
        (call.ended, call.is_done) = (context.now(), result.is_ok());
        if let Err(Stop::Error(damage @ Error::Invalid(_))) = result {
            call.error = Some(damage);
        }
    }

    async fn attempt(
        &self,
        context: &Context,
        tx: &Tx,
        call: usize,
        steps: &[TreeStep],
    ) -> Result<(), Stop> {
        let (priority, reason, began) = (tx.priority(), tx.reason(), context.now());
        let attempt = TreeAttempt { priority, reason, began, deeds: Vec::new(), retried: false };
        self.calls.borrow_mut()[call].attempts.push(attempt);
        for step in steps {
            self.run(tx, call, step, true).await?;
        }
        Ok(())
    }

    fn note<T>(&self, call: usize, note: impl FnOnce(&mut TreeAttempt) -> T) -> T {
        note(self.calls.borrow_mut()[call].attempts.last_mut().expect("an attempt has begun"))
    }

    async fn run(&self, tx: &Tx, call: usize, step: &TreeStep, is_kept: bool) -> Result<(), Stop> {
        match step {
            TreeStep::Set(keys, is_there) => self.set(tx, call, keys, (*is_there, is_kept)).await,
            TreeStep::Read(query) => self.read(tx, call, query).await.map(drop),
            TreeStep::Clear(query) => {
                self.set(tx, call, &self.read(tx, call, query).await?, (false, is_kept)).await
            }
            TreeStep::Await(query) => {
                let found = self.read(tx, call, query).await?;
                if *self.calls.borrow_mut()[call].first_found.get_or_insert(found.clone()) != found
                {
                    return Ok(());
                }
                self.note(call, |attempt| attempt.retried = true);
                Err(tx.retry())
            }
            TreeStep::Undone(step) => {
                let branch = async {
                    Box::pin(self.run(tx, call, step, false)).await.and_then(|()| Err(tx.retry()))
                };
                tx.or_else(branch, async { Ok(()) }).await
            }
        }
    }

    async fn read(&self, tx: &Tx, call: usize, query: &Query) -> Result<Vec<u64>, Stop> {
        let span = Span { start: entry(query.keys.start), end: entry(query.keys.end) };
        let found = tx.range(&self.trees(), span, query.is_reverse, query.limit).await?;
        let key = |entry: &Entry| u64::from_be_bytes(entry[..].try_into().expect("it was a key"));
        let found = Vec::from_iter(found.iter().map(key));
        self.note(call, |attempt| attempt.deeds.push(Deed::Found(query.clone(), found.clone())));
        Ok(found)
    }

    async fn set(
        &self,
        tx: &Tx,
        call: usize,
        keys: &[u64],
        (is_there, is_kept): (bool, bool),
    ) -> Result<(), Stop> {
        let part = |key: u64| self.parts[(key / 2) as usize % self.parts.len()];
        let edit =
            |&key: &u64| Edit { tree: part(key)[1], entry: entry(key), is_removal: !is_there };
        let cells = Vec::from_iter(keys.iter().map(|&key| part(key)[0].at((3 << 62) + 100 + key)));
        tx.look_ahead(&cells, &Vec::from_iter(keys.iter().map(edit))).await?;
        let were_there =
            Vec::from_iter(tx.read_many(&cells).await?.iter().map(|it| !it.bytes().is_empty()));
        let changed = || (0..keys.len()).filter(|&at| were_there[at] != is_there);
        tx.apply_plan(
            tx.plan_edits(changed().map(|at| edit(&keys[at])).collect(), |_| false).await?,
        )?;
        changed()
            .try_for_each(|at| tx.write(cells[at], Value::from(&[1][..usize::from(is_there)])))?;
        let deed = |(&key, was_there)| Deed::Set {
            key,
            was_there,
            is_there: if is_kept { is_there } else { was_there },
        };
        self.note(call, |attempt| attempt.deeds.extend(keys.iter().zip(were_there).map(deed)));
        Ok(())
    }
}

fn entry(key: u64) -> Entry {
    key.to_be_bytes()[..].into()
}
