//! A consumer of the feed that is killed and restarted amid the faults, and the check of what it was given.
//!
//! It may lag, and save seldom. It also reads on with a new follower from a transaction that it has not saved, as the
//! library does where a spread collection gets new parts.
//!
//! - It gets transactions in the order of their positions, and the same ones after each restart.
//! - Replaying them on a backup gives every later backup.
//! - In that replay, each change finds the old content that it names, no count is negative, and each
//!   commit finds the values that it had read.
//! - A queue's puts come in the order of their indexes, as a replay needs.
//! - A worker's commit comes after those that had returned to it before the call began.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::rc::Rc;

use tessel_state::{Replayer, State, Variable};
use tessel_wire::feed::{Change, Form, Lapse, Position, Terms, Transaction};
use tessel_wire::jobs::{Job, Stage, TALLY, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{
    Content, Delivery, HostId, Key, Schedule, Shape, Value, VarId, WallTime, expiry,
};
use tessel_worker::Error;

use crate::dice::{Dice, ms};
use crate::history::History;
use crate::model::{Act, Op};
use crate::verdict::{Promise, Verdict, Violation};
use crate::work::Context;
use crate::world::{Backup, World};

const NAME: &str = "audit";

/// See the [module](self). Clones share it.
#[derive(Clone, Default)]
pub struct FeedAudit(Rc<RefCell<Record>>);

#[derive(Default)]
struct Record {
    /// The worker that the consumer runs in.
    worker: Option<usize>,
    start: Option<Position>,
    saved: Position,
    /// Every transaction up to here is in `given`.
    reached: Position,
    given: BTreeMap<Position, Transaction>,
    backups: Vec<Backup>,
    lapse: Option<Lapse>,
    violation: Option<Violation>,
    is_catching_up: bool,
    is_ending: bool,
    has_ended: bool,
}

impl FeedAudit {
    /// Starts the consumer in this worker, unless it is running in one that is alive.
    pub fn keep_running(&self, world: &mut World, worker: usize, seed: u64) {
        if self.0.borrow().worker.is_none_or(|it| !world.workers().contains(&it)) {
            self.0.borrow_mut().worker = Some(worker);
            world.spawn(worker, |context| self.clone().consume(context, Dice::new(seed)));
        }
    }

    /// Whether the consumer has a position to start from.
    pub fn has_begun(&self) -> bool {
        self.0.borrow().start.is_some()
    }

    /// Tries once to take a backup, to compare the replay with. Returns its position.
    pub fn back_up(&self, world: &mut World) -> Option<Position> {
        let backup = world.back_up_stamped().ok()?;
        let position = Position::after(backup.stamp);
        self.0.borrow_mut().backups.push(backup);
        Some(position)
    }

    /// Lets the consumer catch up with a last backup, drops it, and checks all that it was given.
    pub fn judge(&self, world: &mut World) -> Verdict {
        self.keep_running(world, world.workers()[0], 0);
        world.run_until("the consumer to begin", |_| self.has_begun())?;
        let end = (0..100).find_map(|_| {
            world.run_for(ms(20));
            self.back_up(world)
        });
        let Some(end) = end else {
            return Promise::Progress.broken("no backup can be taken".into());
        };
        self.0.borrow_mut().is_catching_up = true;
        let is_over = || {
            let record = self.0.borrow();
            record.reached >= end || record.lapse.is_some() || record.violation.is_some()
        };
        // It goes on restarting, and may then read hundreds of small pages again. So it has more time for as long as it gains.
        let mut furthest = self.0.borrow().reached;
        while let Err(violation) = world.run_until("the consumer to catch up", |_| is_over()) {
            if self.0.borrow().reached <= furthest {
                return Err(violation);
            }
            furthest = self.0.borrow().reached;
        }
        self.0.borrow_mut().is_ending = true;
        world.run_until("the consumer to be dropped", |_| self.0.borrow().has_ended)?;

        let record = self.0.borrow();
        record.violation.clone().map_or(Ok(()), Err)?;
        match record.lapse {
            Some(_) if world.has_overridden => world.probes.hit("feed: lost to an override"),
            Some(lapse) => return Promise::Saved.broken(format!("the consumer was lost: {lapse}")),
            None => {}
        }
        let compared = record.replay(&world.history())?;
        for _ in 0..compared {
            world.probes.hit("feed: a replay gave a later backup");
        }
        record.check_sessions(&world.history())
    }

    async fn consume(self, context: Context, mut dice: Dice) {
        let terms = Terms { keep_bytes: u64::MAX, is_temporary: false };
        while !self.has_begun() {
            match context.worker.subscribe(NAME, terms).await {
                Ok(start) => {
                    let mut record = self.0.borrow_mut();
                    (record.start, record.saved, record.reached) = (Some(start), start, start);
                }
                Err(_) => context.sleep(ms(20)).await,
            }
        }
        let restart = || context.worker.follow(NAME, None, self.0.borrow().saved);
        let (mut follower, pace) = (restart(), dice.pick(&[ms(2), ms(20), ms(200)]));
        let (lags, saves) = (dice.pick(&[0.0, 0.05]), dice.pick(&[0.2, 1.0]));
        while !self.0.borrow().is_ending {
            let (from, saved) = (follower.position(), self.0.borrow().saved);
            let is_catching_up = self.0.borrow().is_catching_up;
            match follower.poll(saved).await {
                Ok(mut given) => {
                    let switch = given.iter().position(|it| is_switch(it) || dice.chance(0.01));
                    if let Some(nth) = switch {
                        given.truncate(nth + 1);
                        follower = context.worker.follow(NAME, None, given[nth].position);
                    }
                    let mut places = Vec::from_iter(given.iter().map(|it| it.position));
                    places.extend([saved, saved, follower.position()]);
                    let mut record = self.0.borrow_mut();
                    if is_catching_up || dice.chance(saves) {
                        record.saved = dice.pick(&places);
                    }
                    let verdict = record.note(from, given, follower.position());
                    record.violation = record.violation.take().or(verdict.err());
                }
                Err(Error::Feed(lapse)) => _ = self.0.borrow_mut().lapse.get_or_insert(lapse),
                Err(Error::Unreachable(_)) => {}
                Err(other) => panic!("the consumer failed: {other}"),
            }
            // Progress is promised only to a consumer that lives long enough to read a transaction.
            let may_restart = !is_catching_up || self.0.borrow().saved > saved;
            if dice.chance(0.1) && may_restart {
                follower = restart();
            }
            let rest = match (is_catching_up, follower.has_more()) {
                (false, _) if dice.chance(lags) => ms(1000),
                (_, true) => ms(2),
                (_, false) => pace,
            };
            context.sleep(dice.span(ms(1), rest)).await;
        }
        while context.worker.unsubscribe(NAME).await.is_err() {
            context.sleep(ms(20)).await;
        }
        self.0.borrow_mut().has_ended = true;
    }
}

/// Whether a transaction replaces a collection's parts. No other both writes a cell and deletes a variable.
fn is_switch(Transaction { changes, .. }: &Transaction) -> bool {
    changes.iter().any(|it| matches!(it, Change::Free(..)))
        && changes.iter().any(|it| matches!(it, Change::Cell { .. }))
}

impl Record {
    /// Takes in the transactions that the consumer was given between two positions.
    fn note(&mut self, from: Position, given: Vec<Transaction>, to: Position) -> Verdict {
        let places = Vec::from_iter([from].into_iter().chain(given.iter().map(|it| it.position)));
        if !places.is_sorted_by(|a, b| a < b) || places.last() > Some(&to) {
            return Promise::InOrder.broken(format!("the feed gave {places:?}, up to {to:?}"));
        }
        let before = self.given.range((Excluded(from), Included(to))).map(|it| it.1);
        if !before.eq(given.iter().filter(|it| it.position <= self.reached)) {
            return Promise::Saved
                .broken(format!("the feed after {from:?} has changed to {given:?}"));
        }
        self.given.extend(given.into_iter().map(|it| (it.position, it)));
        self.reached = self.reached.max(to);
        Ok(())
    }

    /// Returns how many later backups were compared.
    fn replay(&self, history: &History) -> Verdict<usize> {
        check_puts(self.given.values().flat_map(|it| &it.changes))?;
        let range = self.start.unwrap_or_default()..=self.reached;
        let mut backups =
            self.backups.iter().filter(|it| range.contains(&Position::after(it.stamp)));
        let Some(mut replayed) = backups.next().cloned() else { return Ok(0) };
        let reads =
            BTreeMap::from_iter(history.commits.iter().map(|(id, it)| (id.seal, it.attempt)));
        // A cut does not pause reclaiming, so garbage may go on either side of it. It is left in place here.
        let changes = self.given.values().flat_map(|it| &it.changes);
        let freed = BTreeSet::from_iter(
            changes.filter(|it| matches!(it, Change::Free(..))).map(Change::var),
        );
        let mut replayer = Replayer::default();
        for backup in backups.clone() {
            let [from, to] =
                [replayed.stamp, backup.stamp.max(replayed.stamp)].map(Position::after);
            for (position, transaction) in self.given.range((Excluded(from), Included(to))) {
                if let Some(&attempt) = reads.get(&position.tie) {
                    check_reads(&replayed.hosts, &history.attempt(attempt).ops, transaction)?;
                }
                let mut changes = transaction.changes.clone();
                replayed.hosts.values().for_each(|state| state.locate_letters(&mut changes));
                changes
                    .iter()
                    .try_for_each(|it| apply(&mut replayer, &mut replayed.hosts, it, *position))?;
            }
            replayed.stamp = to.stamp;
            let all = replayed.hosts.values().chain(backup.hosts.values());
            for var in all.flat_map(|state| state.heap().clone().into_vars()) {
                let [ours, theirs] = [&replayed, backup].map(|it| contents(&it.hosts, var));
                if ours != theirs && !(theirs.is_none() && freed.contains(&var)) {
                    return Promise::Saved.broken(format!(
                        "the feed up to {to:?} gives {ours:?} in {var}, and a backup has {theirs:?}"
                    ));
                }
            }
        }
        Ok(backups.count())
    }

    fn check_sessions(&self, history: &History) -> Verdict {
        let places = BTreeMap::from_iter(self.given.keys().map(|it| (it.tie, *it)));
        let commits = history.commits.iter();
        let placed =
            Vec::from_iter(commits.filter_map(|(id, it)| {
                Some((places.get(&id.seal)?, &history.calls[it.attempt.0]))
            }));
        for &(first, earlier) in
            placed.iter().filter(|it| matches!(it.1.end, Some((_, crate::history::End::Done))))
        {
            let mut later = placed
                .iter()
                .filter(|it| it.1.worker == earlier.worker && it.1.began > earlier.ended());
            if let Some((second, _)) = later.find(|it| it.0 < first) {
                return Promise::InOrder
                    .broken(format!("a worker made {first:?} before {second:?}"));
            }
        }
        Ok(())
    }
}

fn check_puts<'a>(changes: impl IntoIterator<Item = &'a Change>) -> Verdict {
    let mut last_puts = BTreeMap::new();
    for change in changes {
        if let Change::Item { key, form: Form::Queue { .. }, is_put: true, .. } = change
            && last_puts.insert(key.var, key.index) >= Some(key.index)
        {
            return Promise::InOrder.broken(format!("the feed puts {key:?} after a later item"));
        }
    }
    Ok(())
}

type Hosts = BTreeMap<HostId, State>;

/// A host that joined after a backup is as it was founded.
fn variable(hosts: &Hosts, var: VarId) -> Option<Variable> {
    match hosts.get(&var.host) {
        Some(state) => state.variable(var).cloned(),
        None => State::founding(var.host).variable(var).cloned(),
    }
}

fn content(hosts: &Hosts, key: Key) -> Option<Content> {
    Some(timeless(&variable(hosts, key.var)?.cell(key.index)?.content))
}

/// All that a variable holds: the cells that are not as a new table's, and the items, which a bag has in
/// no order, and which job each dead letter is. Versions are left out, and so is when a timer is due, which a backup has in another form.
fn contents(hosts: &Hosts, var: VarId) -> Option<(BTreeMap<u64, Content>, Vec<Value>)> {
    let variable = variable(hosts, var)?;
    if let Some(cell) = variable.timer() {
        let delivery =
            Delivery::of(cell).map(|it| Delivery { schedule: Schedule::At(WallTime(0)), ..it });
        return Some((BTreeMap::new(), delivery.iter().map(Delivery::to_cell).collect()));
    }
    let indexes = variable.mutations(var).flat_map(|mutation| match mutation {
        Mutation::Create(_, Shape::Array { len, .. }, _) if !var.is_inborn() => 0..len,
        Mutation::Cell(key, _) => key.index..key.index + 1,
        Mutation::Cells(first, cells) => first.index..first.index + cells.len() as u64,
        _ => 0..1,
    });
    // The override mark is a host's own record. The feed leaves it out, and so does a restore.
    let indexes = indexes.filter(|&index| var.at(index) != Key::override_mark(var.host));
    let cells = indexes.filter_map(|index| Some((index, timeless(&variable.cell(index)?.content))));
    let mut cells = BTreeMap::from_iter(cells.filter(|(index, it)| !it.is_blank_at(*index)));
    let mut items =
        Vec::from_iter(variable.items().iter().flat_map(|it| it.items.values().cloned()));
    if variable.items().is_some_and(|it| !it.is_queue()) {
        let places = places_of_dead_jobs(hosts, var).unwrap_or_default();
        cells.remove(&TALLY);
        cells.retain(|&index, content| {
            comparable(index, content).map(|it| *content = it).map_err(|it| items.push(it)).is_ok()
        });
        items.sort_by(|a, b| (a.bytes(), a.refs()).cmp(&(b.bytes(), b.refs())));
        items.extend(places.iter().map(|index| Value::from(&index.to_be_bytes()[..])));
    }
    Some((cells, items))
}

/// For each of a work queue's dead letters in order, the index of the record that names it, or else zero.
fn places_of_dead_jobs(hosts: &Hosts, bag: VarId) -> Option<Vec<u64>> {
    let (bag, letters) = (variable(hosts, bag)?, variable(hosts, dead_letters_of(bag))?);
    let dead = bag.jobs().map(|it| it.order().dead()).filter(|it| !it.is_empty())?;
    Some(letters.items()?.items.keys().map(|it| dead.get(it).copied().unwrap_or(0)).collect())
}

/// A backup has the time at which an entry expires in another form.
fn timeless(content: &Content) -> Content {
    let Content::Value(cell) = content else { return content.clone() };
    let entry = expiry::of(cell).and_then(|_| expiry::with(cell, Some(Schedule::At(WallTime(0)))));
    Content::Value(entry.unwrap_or_else(|| cell.clone()))
}

/// A bag's cell without its times and timestamps, or else the plain item that its record is as good as.
fn comparable(index: u64, content: &Content) -> Result<Content, Value> {
    let Content::Value(record) = content else { return Ok(content.clone()) };
    let Some(mut job) = Job::of(record) else { return Ok(content.clone()) };
    job.as_item(index).map_or(Ok(()), Err)?;
    if let Some((end, _)) = job.stage.end() {
        *end = Schedule::At(WallTime(0));
    } else if let Stage::Dead { letter } = &mut job.stage {
        *letter = 0;
    }
    Ok(Content::Value(Job { place: Default::default(), ready_since: None, ..job }.to_value()))
}

fn apply(replayer: &mut Replayer, hosts: &mut Hosts, change: &Change, at: Position) -> Verdict {
    let host = change.var().host;
    hosts.entry(host).or_insert_with(|| State::founding(host));
    let state = &hosts[&host];
    let fits = match change {
        // A replay counts a work queue's jobs for itself.
        Change::Cell { key: Key { var, index: 0 }, .. }
            if state.variable(*var).is_some_and(|it| it.jobs().is_some()) =>
        {
            true
        }
        Change::Cell { key, form: Form::Bag { .. }, old: old @ Content::Value(_), .. } => {
            let record = |it| comparable(key.index, it).unwrap_or(Content::Value(Value::default()));
            state.cell(*key).is_some_and(|it| record(&it.content) == record(old))
        }
        Change::Cell { key, old, new, .. } => {
            state.cell(*key).is_some_and(|it| {
                timeless(&it.content) == timeless(old) || state.timers().get(key.var).is_some()
            }) && !matches!(new.content, Content::Count(..0))
        }
        Change::Item { key, value, is_put, .. } => {
            let items = state.variable(key.var).and_then(|it| it.items());
            // A backup may have a work queue's item as a record, if its commit was undecided.
            let is_held = || contents(hosts, key.var).is_some_and(|it| it.1.contains(value));
            items.is_some() && (*is_put || is_held())
        }
        Change::Free(..) => return Ok(()),
        Change::Other(..) | Change::Context(..) => true,
    };
    if !fits {
        return Promise::InOrder.broken(format!(
            "{change:?} at {at:?} does not follow from {:?}",
            state.variable(change.var())
        ));
    }
    let state = hosts.get_mut(&host).expect("it was added above");
    replayer.apply(state, change.clone()).expect("a host has encoded it");
    Ok(())
}

/// Checks the values that a commit read before it did anything else.
fn check_reads(hosts: &Hosts, ops: &[Op], transaction: &Transaction) -> Verdict {
    for op in ops {
        let Op::On(key, Act::Read(value)) = op else { break };
        let is_timer = hosts.get(&key.host()).is_some_and(|it| it.timers().get(key.var).is_some());
        if !is_timer && content(hosts, *key) != Some(timeless(&Content::Value(value.clone()))) {
            return Promise::InOrder.broken(format!(
                "{transaction:?} read {value:?} in {key:?}, which the feed does not have there"
            ));
        }
    }
    Ok(())
}

#[test]
fn puts_that_are_out_of_order_are_noticed() {
    let put = |index| Change::Item {
        key: VarId::root(HostId(1)).at(index),
        form: Variable::new(Shape::Queue { capacity: None }, Default::default()).outline().into(),
        value: Value::default(),
        is_put: true,
    };
    assert!(check_puts(&[1, 2].map(put)).is_ok() && check_puts(&[2, 1].map(put)).is_err());
}
