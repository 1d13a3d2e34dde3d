//! The writes of an attempt. Each can be undone, latest first, when a branch is abandoned.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tessel_wire::deferred::Returned;
use tessel_wire::jobs::{Job, JobKey, TALLY, bag_of, dead_letters_of};
use tessel_wire::{Access, Content, HostId, Key, Part, Shape, Timestamp, Value, VarId, Write};

use super::Items;
use super::aside::rarely;
use super::deferred::{Deferred, Later, Step};
use super::size::WRITE_BYTES;
use super::small_map::{SmallMap, clear};
use super::view::View;

#[derive(Clone)]
pub enum Change {
    Set(Value),
    Add(i64),
}

/// The attempt's use of one bag or queue. Items are taken in order, the stored ones first, so
/// counting them says which.
#[derive(Default)]
pub struct Traffic {
    pub puts: Vec<Value>,
    /// How many of the stored items in the view have been taken.
    pub stored_taken: usize,
    /// How many of `puts` have been taken again. Such a put and its take cancel out.
    pub own_taken: usize,
}

impl Traffic {
    pub fn growth(&self) -> i64 {
        self.kept().len() as i64 - self.stored_taken as i64
    }

    pub fn kept(&self) -> &[Value] {
        &self.puts[self.own_taken..]
    }
}

/// The attempt's latest claim of one job.
#[derive(Clone)]
struct LastClaim {
    moment: u32,
    lease: u64,
    /// The leased record without its payload, if the host has not seen the job.
    of_new_job: Option<Value>,
}

enum Undo {
    Create(VarId),
    Change(Key, Option<Change>),
    Order(Key, Option<u32>),
    Claim(Key, Option<LastClaim>),
    Put(Items),
    TakeStored(Items),
    TakeOwn(Items),
    Defer,
    Provide(Later),
}

/// A point to go back to.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Savepoint(usize);

#[derive(Default)]
pub struct Changes {
    created: SmallMap<VarId, Shape>,
    cells: SmallMap<Key, Change>,
    traffic: SmallMap<Items, Traffic>,
    /// The bags and dead letters of work queues, whose `cells` are sent as writes to jobs.
    work_queues: SmallMap<VarId, ()>,
    /// The [moments](Self::moment) of the writes that send a job to the back, or that may make it dead.
    job_order: SmallMap<Key, u32>,
    claims: SmallMap<Key, LastClaim>,
    pub deferred: Deferred,
    undo: Vec<Undo>,
    /// How many mutations were ever made or undone.
    mutations: u64,
    /// About how large they were, all together.
    pub written_bytes: usize,
    /// How many times an operation has looked at one of these changes.
    looks: AtomicU64,
    /// What `looks` was after the latest look at each key. A bag or queue goes by its head.
    latest_looks: Mutex<SmallMap<Key, u64>>,
}

impl Changes {
    /// Makes it as new, but for its buffers.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self {
            created,
            cells,
            traffic,
            work_queues,
            job_order,
            claims,
            deferred,
            undo,
            mutations,
            written_bytes,
            looks,
            latest_looks,
        } = self;
        created.clear();
        cells.clear();
        traffic.clear();
        work_queues.clear();
        job_order.clear();
        claims.clear();
        deferred.clear();
        clear(undo);
        latest_looks.get_mut().clear();
        (*mutations, *written_bytes, *looks) = Default::default();
    }

    pub fn created(&self, var: VarId) -> Option<&Shape> {
        self.created.get(&var)
    }

    pub fn has_created(&self) -> bool {
        !self.created.is_empty()
    }

    pub fn created_vars(&self) -> impl Iterator<Item = VarId> {
        self.created.keys().copied()
    }

    pub fn changed_cells(&self) -> impl Iterator<Item = Key> {
        self.cells.keys().copied()
    }

    pub fn cell(&self, key: Key) -> Option<&Change> {
        self.deferred.note_use(key);
        self.cells.get(&key).inspect(|_| self.note_look(key))
    }

    /// The values that have been written, by key.
    pub fn sets(&self) -> impl Iterator<Item = (Key, &Value)> {
        self.cells.iter().filter_map(|(&key, change)| Some((key, change.value()?)))
    }

    /// The values written to `first` and to the later elements of its variable, by index.
    pub fn sets_from(&self, first: Key) -> impl Iterator<Item = (u64, &Value)> {
        let cells = self.cells.iter_from(first).take_while(move |(key, _)| key.var == first.var);
        let cells = cells.inspect(|&(&key, _)| self.note_look(key));
        cells.filter_map(|(key, change)| Some((key.index, change.value()?)))
    }

    pub fn is_empty(&self) -> bool {
        self.cells.is_empty() && self.created.is_empty() && self.traffic.is_empty()
    }

    /// Whether the attempt has created or changed `key`, or the bag or queue whose head it is.
    pub fn touches(&self, key: Key) -> bool {
        let items = [Items::Bag(key.var), Items::Queue(key.var)];
        self.created.contains_key(&key.var)
            || self.cells.contains_key(&key)
            || items.iter().any(|it| self.traffic.contains_key(it))
    }

    pub fn defer(&mut self, step: Step) {
        self.deferred.steps.push(step);
        self.log(Undo::Defer);
    }

    /// Records the result of an operation that has been run in place.
    pub fn provide(&mut self, later: &Later, result: Returned) {
        self.deferred.abandon();
        later.provide(Some(result));
        self.log(Undo::Provide(later.clone()));
    }

    /// Whether it creates a variable, or stores a reference to one.
    pub fn has_refs(&self) -> bool {
        let sets = self.cells.values().filter_map(Change::value);
        let mut values = sets.chain(self.traffic.values().flat_map(Traffic::kept));
        !self.created.is_empty() || values.any(|value| !value.refs().is_empty())
    }

    pub fn traffic(&self, items: Items) -> &Traffic {
        static NONE: Traffic = Traffic { puts: Vec::new(), stored_taken: 0, own_taken: 0 };
        self.traffic.get(&items).inspect(|_| self.note_look(items.var().head())).unwrap_or(&NONE)
    }

    pub fn create(&mut self, var: VarId, shape: Shape) {
        self.written_bytes += WRITE_BYTES + shape.weight();
        self.created.insert(var, shape);
        self.log(Undo::Create(var));
    }

    pub fn change(&mut self, key: Key, change: Change) {
        self.written_bytes += WRITE_BYTES + change.value().map_or(0, Value::weight);
        let before = self.cells.insert(key, change);
        self.log(Undo::Change(key, before));
    }

    /// Makes a [`Write::Job`]. An empty value at a lease's key only takes back an earlier write there.
    pub fn change_job(&mut self, key: Key, value: Value) {
        self.deferred.note_use(key.var.head());
        self.work_queues.insert(key.var, ());
        self.change(key, Change::Set(value));
    }

    /// The indexes and values of those writes to `var`.
    pub fn job_writes(&self, var: VarId) -> impl Iterator<Item = (u64, &Value)> {
        self.work_queues.get(&var).into_iter().flat_map(move |()| self.sets_from(var.head()))
    }

    pub fn has_job_writes(&self, var: VarId) -> bool {
        self.job_writes(var).next().is_some()
    }

    /// A number that is higher for each later mutation, and is never zero.
    pub fn moment(&self) -> u32 {
        self.undo.len() as u32 + 1
    }

    /// Has the host apply the write to the job or lease at `key` after those of earlier moments.
    pub fn order_job(&mut self, key: Key, moment: u32) {
        self.deferred.note_use(dead_letters_of(key.var).head());
        let before = self.job_order.insert(key, moment);
        self.log(Undo::Order(key, before));
    }

    /// The moment that `key` was given, or else zero.
    pub fn moment_of(&self, key: Key) -> u32 {
        self.job_order.get(&key).copied().unwrap_or(0)
    }

    /// Writes the `record` of a job that has just been claimed. Groups take turns in the order of such writes.
    pub fn claim_job(&mut self, key: Key, record: Value, lease: u64) {
        let new = Job::of(&record).filter(|job| job.place.0 == Timestamp::NEVER);
        let of_new_job = new.map(|job| job.without_payload().to_value());
        let before =
            self.claims.insert(key, LastClaim { moment: self.moment(), lease, of_new_job });
        self.log(Undo::Claim(key, before));
        self.change_job(key, record);
    }

    /// The index at which to say that [claims follow](JobKey::CLAIMS_FOLLOW), if one of those in `bag` has ended.
    fn sign_of_claims(&self, bag: VarId) -> Option<u64> {
        let is_leased = |key| {
            let job = self.cells.get(key).and_then(Change::value).and_then(Job::of);
            job.is_some_and(|it| it.stage.lease().is_some())
        };
        let mut claims = self.claims.iter_from(bag.head()).take_while(|it| it.0.var == bag);
        let (_, ended) = claims.find(|it| !is_leased(it.0))?;
        Some(JobKey::Generated.at(ended.lease | JobKey::CLAIMS_FOLLOW))
    }

    /// Puts writes to a `bag` in the order of their jobs' claims, after those to other jobs. A new job that has been
    /// claimed and then changed gets its lease too, since nothing else would show that its group has had a turn.
    pub fn in_order_of_claims(
        &self,
        bag: VarId,
        mut writes: Vec<(u64, Value)>,
    ) -> Vec<(u64, Value)> {
        let claim = |index| self.claims.get(&bag.at(index));
        writes.sort_by_cached_key(|it| claim(it.0).map(|claim| claim.moment));
        let first_claim = writes.partition_point(|it| claim(it.0).is_none());
        if first_claim < writes.len()
            && let Some(index) = self.sign_of_claims(bag)
        {
            writes.insert(first_claim, (index, Value::default()));
        }
        let with_lease = |(index, record): (u64, Value)| {
            let leased = claim(index).and_then(|it| it.of_new_job.clone());
            leased.filter(|it| *it != record).into_iter().chain([record]).map(move |it| (index, it))
        };
        writes.into_iter().flat_map(with_lease).collect()
    }

    pub fn has_ordered_jobs(&self) -> bool {
        !self.job_order.is_empty()
    }

    /// The moments of the [kept](Traffic::kept) puts.
    pub fn moments_of_puts(&self, items: Items) -> impl Iterator<Item = u32> {
        let puts =
            (1..).zip(&self.undo).filter(move |it| matches!(it.1, Undo::Put(to) if *to == items));
        let traffic = self.traffic(items);
        puts.map(|it| it.0).take(traffic.puts.len()).skip(traffic.own_taken)
    }

    pub fn put(&mut self, items: Items, value: Value) {
        self.written_bytes += WRITE_BYTES + value.weight();
        self.traffic_mut(items).puts.push(value);
        self.log(Undo::Put(items));
    }

    pub fn take_stored(&mut self, items: Items) {
        self.traffic_mut(items).stored_taken += 1;
        self.log(Undo::TakeStored(items));
    }

    pub fn take_own(&mut self, items: Items) {
        self.traffic_mut(items).own_taken += 1;
        self.log(Undo::TakeOwn(items));
    }

    fn traffic_mut(&mut self, items: Items) -> &mut Traffic {
        self.traffic.entry(items).or_default()
    }

    fn log(&mut self, undo: Undo) {
        self.undo.push(undo);
        self.mutations += 1;
    }

    pub fn mutations(&self) -> u64 {
        self.mutations
    }

    #[inline(never)]
    fn note_look(&self, key: Key) {
        self.latest_looks.lock().insert(key, self.looks.fetch_add(1, Relaxed) + 1);
    }

    pub fn looks(&self) -> u64 {
        self.looks.load(Relaxed)
    }

    /// Whether a look after the first `looks` was at something that changed between two savepoints.
    pub fn was_seen(&self, from: Savepoint, to: Savepoint, looks: u64) -> bool {
        let latest = self.latest_looks.lock();
        let mut keys = self.undo.iter().take(to.0).skip(from.0).filter_map(|undo| match undo {
            Undo::Create(var) => Some(var.head()),
            Undo::Change(key, _) => Some(*key),
            Undo::Put(items) | Undo::TakeStored(items) | Undo::TakeOwn(items) => {
                Some(items.var().head())
            }
            Undo::Order(..) | Undo::Claim(..) | Undo::Defer | Undo::Provide(_) => None,
        });
        self.looks() > looks && keys.any(|key| latest.get(&key).is_some_and(|&look| look > looks))
    }

    pub fn savepoint(&self) -> Savepoint {
        Savepoint(self.undo.len())
    }

    /// Undoes every mutation since `to`. Returns the stored items of bags that are no longer taken,
    /// each by its index in the view.
    pub fn roll_back(&mut self, to: Savepoint) -> Vec<(VarId, usize)> {
        let mut untaken = Vec::new();
        while self.undo.len() > to.0 {
            self.mutations += 1;
            match self.undo.pop().expect("the log is longer than the savepoint") {
                Undo::Create(var) => drop(self.created.remove(&var)),
                Undo::Change(key, Some(before)) => drop(self.cells.insert(key, before)),
                Undo::Change(key, None) => drop(self.cells.remove(&key)),
                Undo::Order(key, Some(before)) => _ = self.job_order.insert(key, before),
                Undo::Order(key, None) => _ = self.job_order.remove(&key),
                Undo::Claim(key, Some(before)) => _ = self.claims.insert(key, before),
                Undo::Claim(key, None) => _ = self.claims.remove(&key),
                Undo::Put(items) => drop(self.traffic_mut(items).puts.pop()),
                // Had the step been run, its branch might have ended in another way.
                Undo::Defer => self.deferred.abandon(),
                Undo::Provide(later) => later.provide(None),
                Undo::TakeOwn(items) => self.traffic_mut(items).own_taken -= 1,
                Undo::TakeStored(items) => {
                    let traffic = self.traffic_mut(items);
                    traffic.stored_taken -= 1;
                    if let Items::Bag(bag) = items {
                        untaken.push((bag, traffic.stored_taken));
                    }
                }
            }
        }
        untaken
    }

    /// The keys of existing variables that are changed, each with the lock that the change needs. A
    /// take needs none, since its reservation is a lock.
    pub fn accesses(&self) -> impl Iterator<Item = (Key, Access)> {
        let cells = self.cells.iter().map(|(&key, change)| match change {
            Change::Set(_) => (key, Access::WRITE),
            Change::Add(_) => (key, Access::CHANGE),
        });
        let filled = self.traffic.iter().filter(|(_, traffic)| !traffic.kept().is_empty());
        let heads = filled.map(|(items, _)| match items {
            Items::Bag(bag) => (bag.head(), Access::CHANGE),
            Items::Queue(queue) => (queue.head(), Access::PUSH),
        });
        let shared = self.work_queues.keys().flat_map(|var| [var.head(), var.at(TALLY)]);
        let heads = heads.chain(shared.map(|key| (key, Access::CHANGE)));
        let groups = self.work_queues.keys().flat_map(|&bag| {
            let joined = self.job_writes(bag).filter_map(|it| Job::of(it.1)?.group_access());
            joined.map(move |(group, access)| (bag.at(group), access))
        });
        cells
            .chain(heads)
            .chain(BTreeSet::from_iter(groups))
            .filter(|(key, _)| !self.created.contains_key(&key.var))
    }

    /// The heads of the bags and queues that it takes stored items from.
    pub fn taken_from(&self) -> impl Iterator<Item = Key> {
        self.traffic
            .iter()
            .filter(|(_, it)| it.stored_taken > 0)
            .map(|(items, _)| items.var().head())
    }

    /// Whether a change to a new variable refers to a new one. It is then sent as a write, and not as
    /// the variable's first value, since a host looks for cycles only where references are written.
    fn may_close_cycle(&self, change: &Change) -> bool {
        let refs = change.value().map_or(&[][..], Value::refs);
        refs.iter().any(|var| self.created.contains_key(var))
    }

    /// Each host's creates and writes. None at all if the attempt is read-only.
    pub fn parts(&self, view: &View) -> SmallMap<HostId, Part> {
        let mut parts = SmallMap::<HostId, Part>::default();
        if !self.created.is_empty() {
            rarely(|| self.add_creates(&mut parts));
        }
        let mut write =
            |write: Write| parts.entry(write.cell().host()).or_default().writes.push(write);
        let mut queued = None::<Box<QueuedWrites>>;
        for (&key, change) in &self.cells {
            match change {
                _ if !self.created.is_empty() && rarely(|| self.is_in_shape(key, change)) => {}
                Change::Set(value) if self.work_queues.contains_key(&key.var) => rarely(|| {
                    self.add_job_write(key, value, queued.get_or_insert_default(), &mut write)
                }),
                Change::Set(value) => write(Write::Set(key, value.clone())),
                Change::Add(amount) => write(Write::Add(key, *amount)),
            }
        }
        if !self.work_queues.is_empty() {
            rarely(|| self.add_claims(queued.get_or_insert_default(), &mut write));
        }
        if !self.traffic.is_empty() {
            rarely(|| self.add_traffic(view, &mut queued, &mut write));
        }
        if let Some(mut queued) = queued {
            rarely(move || {
                queued.ordered.sort_by_key(|it| it.0);
                queued.ordered.into_iter().for_each(|(_, it)| write(it));
            });
        }
        parts
    }

    fn add_creates(&self, parts: &mut SmallMap<HostId, Part>) {
        for (&var, shape) in &self.created {
            let shape = match (shape, self.cell(var.head())) {
                (Shape::One(_), Some(change)) if self.may_close_cycle(change) => {
                    Shape::One(Content::Value(Value::default()))
                }
                (Shape::One(first), Some(change)) => Shape::One(change.applied_to(first)),
                (Shape::Timer(_), Some(Change::Set(cell))) => Shape::Timer(cell.clone()),
                _ => shape.clone(),
            };
            parts.entry(var.host).or_default().creates.push((var, shape));
        }
    }

    /// Whether a change is sent as the first content of a new variable.
    fn is_in_shape(&self, key: Key, change: &Change) -> bool {
        match self.created(key.var) {
            Some(Shape::One(_)) => !self.may_close_cycle(change),
            shape => matches!(shape, Some(Shape::Timer(_))),
        }
    }

    fn add_job_write(
        &self,
        key: Key,
        value: &Value,
        queued: &mut QueuedWrites,
        mut write: impl FnMut(Write),
    ) {
        let job = || Write::Job(key, value.clone());
        match self.moment_of(key) {
            _ if value.weight() == 0 && JobKey::of(key.index) == JobKey::Lease => {}
            0 if let Some(claim) = self.claims.get(&key) => {
                queued.claimed.push((claim.moment, job()))
            }
            0 => write(job()),
            moment => queued.ordered.push((moment, job())),
        }
    }

    fn add_claims(&self, queued: &mut QueuedWrites, mut write: impl FnMut(Write)) {
        for sign in self.work_queues.keys().filter_map(|&it| Some(it.at(self.sign_of_claims(it)?)))
        {
            write(Write::Job(sign, Value::default()));
        }
        queued.claimed.sort_by_key(|it| it.0);
        queued.claimed.drain(..).for_each(|(_, it)| write(it));
    }

    fn add_traffic(
        &self,
        view: &View,
        queued: &mut Option<Box<QueuedWrites>>,
        mut write: impl FnMut(Write),
    ) {
        for (items, traffic) in &self.traffic {
            let var = items.var();
            let stored = view.known(var.head()).map_or(&[][..], |known| &known.items);
            // Takes go first, to make room in a bounded queue.
            for &(index, _) in &stored[..traffic.stored_taken] {
                if !self.cells.contains_key(&var.at(index)) {
                    write(Write::Take(var.at(index)));
                }
            }
            let puts = traffic.kept().iter().map(|value| Write::Put(var, value.clone()));
            match self.work_queues.contains_key(&bag_of(var)) {
                true => rarely(|| {
                    queued
                        .get_or_insert_default()
                        .ordered
                        .extend(self.moments_of_puts(*items).zip(puts))
                }),
                false => puts.for_each(&mut write),
            }
        }
    }
}

/// The writes to work queues that are sent in the order of their [moments](Changes::moment).
#[derive(Default)]
struct QueuedWrites {
    claimed: Vec<(u32, Write)>,
    ordered: Vec<(u32, Write)>,
}

impl Change {
    pub fn value(&self) -> Option<&Value> {
        if let Self::Set(value) = self { Some(value) } else { None }
    }

    fn applied_to(&self, content: &Content) -> Content {
        match (self, content) {
            (Self::Set(value), _) => Content::Value(value.clone()),
            (Self::Add(amount), Content::Count(count)) => Content::Count(count + amount),
            (Self::Add(_), Content::Value(_)) => {
                unreachable!("an add to a new variable is checked")
            }
        }
    }
}
