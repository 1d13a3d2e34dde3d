//! Generates random transactions.

use std::cell::RefCell;
use std::rc::Rc;

use tessel_base::Time;
use tessel_wire::{Content, HostId, Key, Shape, Value, VarId, limits};
use tessel_worker::{InDoubt, Items, Store};

use crate::deferred::Deferred;
use crate::dice::{Dice, ms, us};
use crate::model::{RECORDS, SLOTS, Thing};
use crate::plan::{Plan, Theme};
use crate::verdict::Violation;
use crate::work::{Context, KindStep, Patience, Step};

const CAPACITY: i64 = 2;

/// The variables of a run, and the tasks that use them.
pub struct Mix {
    plan: Plan,
    hosts: Vec<HostId>,
    lists: Vec<Key>,
    accounts: Vec<Key>,
    counters: Vec<Key>,
    brims: Vec<Key>,
    links: Vec<Key>,
    bags: Vec<VarId>,
    queues: Vec<VarId>,
    bounded: Vec<VarId>,
    maps: Vec<VarId>,
    /// The variables that deferred updates add to.
    numbers: Vec<Key>,
    record_tables: Vec<VarId>,
    settings: Vec<Key>,
    /// Calls that ended in doubt, for any task to resolve.
    doubts: RefCell<Vec<InDoubt>>,
}

impl Mix {
    /// For a restored cluster, which knows nothing of the old one's commits.
    pub fn forget_doubts(&self) {
        self.doubts.take();
    }

    /// Lays the variables out over `hosts`. `create` makes them all, and returns their ids in order.
    pub fn new(
        plan: Plan,
        hosts: Vec<HostId>,
        dice: &mut Dice,
        create: impl FnOnce(Vec<Step>) -> Result<Vec<VarId>, Violation>,
    ) -> Result<Self, Violation> {
        let text = |text: &str| Content::Value(Value::from(text.as_bytes()));
        let (many, few) = (plan.spread, plan.spread.min(2));
        let cells = [
            (many + 1, text("")),
            (many + 1, text("10")),
            (many, Content::Count(5)),
            (1, Content::Count(i64::MAX - 6)),
            (few, text("")),
        ];
        let mut shapes = Vec::new();
        for (count, fill) in cells.clone() {
            // Each is the last element of an array, a slot of a table, or on its own.
            let array = Shape::Array { len: 3, fill: fill.clone() };
            let mut choices = vec![Shape::One(fill.clone()), array];
            choices.extend((fill == text("")).then_some(Shape::Table));
            shapes.extend((0..count).map(|_| dice.pick(&choices)));
        }
        let queue = |capacity| Shape::Queue { capacity };
        for shape in [Shape::Bag, queue(None), queue(Some(CAPACITY)), Shape::Table] {
            shapes.extend(vec![shape; few]);
        }
        if plan.themes.contains(&Theme::Deferred) {
            shapes.extend(vec![Shape::One(text("\x05")); few]);
        }
        let of_each_kind = if plan.themes.contains(&Theme::Settings) { 2 } else { 0 };
        shapes.extend(vec![Shape::RecordTable; of_each_kind]);
        let steps = shapes.iter().map(|shape| Step::Create(dice.pick(&hosts), shape.clone()));
        let mut steps = Vec::from_iter(steps);
        for _ in 0..of_each_kind {
            let others = if dice.chance(0.3) { Vec::new() } else { dice.some_of(&hosts) };
            steps.push(Step::Kind(KindStep::CreateCopied(dice.pick(&hosts), others)));
        }
        let mut vars = create(steps)?;
        let settings = vars.drain(shapes.len()..).map(VarId::head).collect();
        let mut keys = vars
            .into_iter()
            .zip(&shapes)
            .map(|(var, shape)| var.at(Thing::of_shape(shape).len() as u64 - 1));
        let [lists, accounts, counters, brims, links] =
            cells.map(|(count, _)| keys.by_ref().take(count).collect());
        let [bags, queues, bounded, maps] =
            [few; 4].map(|count| keys.by_ref().take(count).map(|key| key.var).collect());
        let mut numbers = Vec::from_iter(keys);
        let record_tables =
            numbers.drain(numbers.len() - of_each_kind..).map(|key| key.var).collect();
        let doubts = RefCell::default();
        Ok(Self {
            plan,
            hosts,
            lists,
            accounts,
            counters,
            brims,
            links,
            bags,
            queues,
            bounded,
            maps,
            numbers,
            record_tables,
            settings,
            doubts,
        })
    }

    /// Makes calls until `end`. They come in bursts that all tasks share, so that they collide.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        const BURST: u64 = 4;
        let share = self.plan.calls / (self.plan.tasks * self.plan.hardware.workers);
        let period = self.plan.length.as_micros() as u64 * BURST / share.max(1) as u64;
        let period = period.min(self.plan.length.as_micros() as u64 / 2);
        while context.now() < end {
            let doubt = context.call(&self.transaction(&mut dice), self.patience(&mut dice)).await;
            self.doubts.borrow_mut().extend(doubt);
            if !self.doubts.borrow().is_empty() && dice.chance(0.1) {
                let doubt = dice.pick(&self.doubts.borrow());
                context.resolve(&doubt).await;
                if self.plan.reads_results {
                    context.read_results(&doubt).await;
                }
            }
            if dice.chance(1.0 / BURST as f64) {
                let until_next = us(period - context.now().0 % period);
                context.sleep(until_next + dice.span(us(10), ms(10))).await;
            }
        }
    }

    /// Reads the results of every call that has ended in doubt.
    pub async fn read_all_results(self: Rc<Self>, context: Context) {
        let doubts = self.doubts.borrow().clone();
        for doubt in &doubts {
            context.read_results(doubt).await;
        }
    }

    /// Reads much, and slowly, until `end`: in snapshots, and in transactions that rerun on cuts.
    pub async fn report(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        while context.now() < end {
            context.sleep(dice.span(ms(1), self.plan.length / 4)).await;
            let steps = self.survey(&mut dice);
            match dice.chance(0.5) {
                true => context.snapshot(context.begin_call(), &steps).await,
                false => _ = context.call(&steps, Patience::Deadline(ms(4000))).await,
            }
        }
    }

    /// Reads most of the variables, with a few pauses.
    fn survey(&self, dice: &mut Dice) -> Vec<Step> {
        let queues = self.queues.iter().chain(&self.bounded);
        let mut steps = Vec::from_iter(
            (self.lists.iter().chain(&self.accounts).map(|&key| Step::Read(key)))
                .chain(self.counters.iter().map(|&key| Step::Count(key)))
                .chain(self.links.iter().flat_map(|&key| [Step::Grab(key), Step::Trace(key)]))
                .chain(self.bags.iter().map(|&bag| Step::Len(Items::Bag(bag))))
                .chain(queues.map(|&queue| Step::OrElse(vec![Step::Peek(queue)], vec![])))
                .chain(self.maps.iter().map(|&map| Step::Entries(map))),
        );
        steps.retain(|_| dice.chance(0.8));
        let first = dice.below(steps.len() + 1);
        steps.rotate_left(first);
        for _ in 0..dice.below(3) {
            steps.insert(dice.below(steps.len() + 1), Step::Sleep(dice.span(ms(30), ms(600))));
        }
        steps
    }

    /// A body that changes every variable, and so must wake every parked call.
    pub fn stir(&self) -> Vec<Step> {
        let gift = |pair: &[Key]| Step::OrElse(vec![Step::Transfer(pair[0], pair[1], 1)], vec![]);
        let room = |&queue| Step::OrElse(vec![Step::Pop(Items::Queue(queue))], vec![]);
        (self.lists.iter().map(|&key| Step::Append(key)))
            .chain(self.accounts.windows(2).map(gift))
            .chain(self.counters.iter().map(|&key| Step::Add(key, 1)))
            .chain(self.bags.iter().map(|&bag| Step::Put(Items::Bag(bag))))
            .chain(self.queues.iter().map(|&queue| Step::Put(Items::Queue(queue))))
            .chain(self.bounded.iter().map(room))
            .chain(self.maps.iter().flat_map(|map| SLOTS.map(|at| Step::Insert(map.at(at)))))
            .collect()
    }

    fn patience(&self, dice: &mut Dice) -> Patience {
        let round = self.plan.hardware.latency + self.plan.hardware.flush;
        match dice.below(20) {
            0..4 if dice.chance(self.plan.haste) => {
                Patience::WalksAway(dice.span(round / 2, round * 16))
            }
            _ if dice.chance(self.plan.haste) => {
                Patience::Deadline(dice.span(round / 2, round * 16))
            }
            0 => Patience::Endless,
            1..4 => Patience::Deadline(dice.span(ms(1000), ms(4000))),
            _ => Patience::Deadline(dice.span(ms(30), ms(1000))),
        }
    }

    fn transaction(&self, dice: &mut Dice) -> Vec<Step> {
        if self.settings.is_empty() {
            return self.work(dice);
        }
        // Most bodies read their settings first. Some change them together.
        let step = if dice.chance(0.1) { KindStep::SetCopied } else { KindStep::ReadCopied };
        let mut first = Vec::from_iter(self.settings.iter().map(|&key| Step::Kind(step(key))));
        first.rotate_left(dice.below(2));
        first.truncate(dice.below(3));
        [first, self.work(dice)].concat()
    }

    fn work(&self, dice: &mut Dice) -> Vec<Step> {
        if self.plan.is_large && dice.chance(0.3) {
            return self.large(dice);
        }
        match dice.below(20) {
            0 => vec![Step::Read(dice.pick(&self.lists)), Step::Fail],
            1..4 => self.reads(dice),
            _ => self.steps(dice, 2),
        }
    }

    /// Writes or reads values of the largest size, up to as many as one transaction may write.
    fn large(&self, dice: &mut Dice) -> Vec<Step> {
        let (root, list) = (VarId::root(dice.pick(&self.hosts)), dice.pick(&self.lists));
        let fill =
            |at| Step::Fill(root.at(at), limits::VALUE_BYTES - if at == 8 { 4096 } else { 0 });
        match dice.below(4) {
            0 | 1 => (1..=8).map(fill).chain([Step::Set(list)]).collect(),
            2 => vec![Step::Read(root.at(dice.within(1..=8))), Step::Append(list)],
            _ => vec![fill(dice.within(1..=8))],
        }
    }

    fn steps(&self, dice: &mut Dice, depth: u32) -> Vec<Step> {
        (0..dice.pick(&[1, 1, 2, 2, 3])).flat_map(|_| self.clause(dice, depth)).collect()
    }

    fn clause(&self, dice: &mut Dice, depth: u32) -> Vec<Step> {
        let (list, other) = (dice.pick(&self.lists), dice.pick(&self.lists));
        let link = dice.pick(&self.links);
        match dice.pick(&self.plan.themes) {
            Theme::Skew => vec![Step::Read(other), Step::Append(list)],
            Theme::Transfers => {
                let (from, to) = (dice.pick(&self.accounts), dice.pick(&self.accounts));
                vec![Step::Transfer(from, to, dice.within(1..=6))]
            }
            Theme::Reads => self.reads(dice),
            Theme::BlindWrites if dice.chance(0.3) => vec![Step::Rewrite(list)],
            Theme::BlindWrites => vec![Step::Set(list)],
            Theme::DependentReads => {
                vec![Step::Choose(list, self.lists.iter().map(|&key| Step::Append(key)).collect())]
            }
            Theme::References if dice.chance(0.4) => vec![Step::Link(link, dice.pick(&self.hosts))],
            Theme::References => vec![Step::Follow(link)],
            Theme::Handles => self.handling(link, dice),
            Theme::Watching if dice.chance(if self.plan.tasks > 4 { 0.8 } else { 0.3 }) => {
                vec![Step::AwaitChange(list)]
            }
            Theme::Counters => counting(dice.pick(&self.counters), dice),
            Theme::Brim => counting(dice.pick(&self.brims), dice),
            Theme::Bags => traffic(Items::Bag(dice.pick(&self.bags)), None, dice),
            Theme::Queues => traffic(Items::Queue(dice.pick(&self.queues)), None, dice),
            Theme::BoundedQueues => {
                traffic(Items::Queue(dice.pick(&self.bounded)), Some(CAPACITY), dice)
            }
            Theme::Deferred => self.deferring(dice),
            Theme::Maps => mapping(dice.pick(&self.maps), dice),
            Theme::Settings => {
                let step = Step::Kind(KindStep::on_copied(dice.pick(&self.settings), dice));
                match dice.below(6) {
                    0 => vec![Step::Join(vec![step, Step::Read(list)])],
                    1 => vec![Step::Join(vec![Step::Read(list), step])],
                    _ => vec![step],
                }
            }
            Theme::Records => {
                let cell = dice
                    .pick(&self.record_tables)
                    .at(RECORDS.start + dice.below(RECORDS.count()) as u64);
                perhaps_waiting(Step::Kind(KindStep::on_record(cell, dice)), dice)
            }
            Theme::Joins => {
                let steps = (0..dice.within(2..=4)).map(|_| self.operation(dice)).collect();
                perhaps_waiting(Step::Join(steps), dice)
            }
            Theme::Branches if depth > 0 => {
                let (mut first, second) =
                    (self.steps(dice, depth - 1), self.steps(dice, depth - 1));
                first.extend(dice.pick(&[None, Some(Step::Retry), Some(Step::Fail)]));
                // The first read gives the call something to park on, if both branches retry.
                let branch = dice.pick(&[Step::OrElse as fn(_, _) -> _, Step::OrElse, Step::Catch]);
                let fallback = vec![branch(first, second)];
                vec![Step::Read(list), Step::OrElse(fallback, self.clause(dice, 0))]
            }
            Theme::Failures if dice.chance(0.4) => {
                vec![Step::Read(list), Step::Set(other), Step::Fail]
            }
            Theme::SlowBodies => {
                let longest = if dice.chance(0.1) { ms(300) } else { ms(10) };
                vec![Step::Read(list), Step::Sleep(dice.span(us(200), longest)), Step::Read(other)]
            }
            Theme::Long if dice.chance(0.3) => {
                let reads = self.lists.iter().chain(&self.accounts).map(|&key| Step::Read(key));
                reads.chain([Step::Append(list)]).collect()
            }
            _ => vec![Step::Append(list)],
        }
    }

    fn operation(&self, dice: &mut Dice) -> Step {
        let (counter, bounded) = (dice.pick(&self.counters), dice.pick(&self.bounded));
        let (bag, queue) = (dice.pick(&self.bags), dice.pick(&self.queues));
        let items = dice.pick(&[Items::Bag(bag), Items::Queue(queue)]);
        match dice.below(12) {
            0 => Step::Append(dice.pick(&self.lists)),
            1 => Step::Add(counter, 3),
            2 => Step::Take(counter, 2),
            3 => Step::Count(counter),
            4 => Step::PutBounded(bounded, CAPACITY),
            5 => Step::Pop(Items::Queue(bounded)),
            6 => Step::Peek(queue),
            7 => Step::Len(items),
            8 | 9 => Step::Put(items),
            _ => Step::Pop(items),
        }
    }

    /// Most takes try the same queue first, as workers do a rush queue.
    fn deferring(&self, dice: &mut Dice) -> Vec<Step> {
        let (bag, queue) =
            (Items::Bag(dice.pick(&self.bags)), Items::Queue(dice.pick(&self.queues)));
        let (rush, link) = (Items::Queue(self.queues[0]), dice.pick(&self.links));
        let mut sources = dice.pick(&[
            vec![queue],
            vec![bag],
            vec![rush, bag],
            vec![rush, queue, bag],
            vec![bag, queue],
        ]);
        sources.dedup();
        let onward = Store::Items(Items::Bag(self.bags[0]), None);
        let stores = match dice.below(4) {
            0 => vec![Store::Cell(link)],
            1 if sources == [queue] => vec![onward, Store::Cell(link)],
            // This may be another claim's guard, or one of this claim's own sources.
            2 if dice.chance(0.5) => vec![Store::Items(dice.pick(&[rush, queue, bag]), None)],
            _ => Vec::new(),
        };
        let operation = match dice.below(16) {
            0..4 => return vec![Step::Put(dice.pick(&[bag, bag, queue, rush]))],
            4 => return vec![Step::Make(dice.pick(&self.hosts))],
            5 | 6 => return vec![Step::Post(0, dice.pick(&[bag, queue])), Step::Discard(0)],
            7 => return vec![dice.pick(&[Step::Len(bag), Step::Len(queue), Step::Read(link)])],
            8 | 9 => Deferred::Add(dice.pick(&self.numbers), dice.pick(&[-3, -1, 1, 3])),
            _ => Deferred::Take(sources, stores),
        };
        let step = Step::Later(operation);
        if dice.chance(0.7) { vec![step] } else { perhaps_waiting(step, dice) }
    }

    fn handling(&self, link: Key, dice: &mut Dice) -> Vec<Step> {
        let (nth, other, bag) = (dice.below(8), dice.below(8), Items::Bag(dice.pick(&self.bags)));
        match dice.below(12) {
            0..3 => vec![Step::Make(dice.pick(&self.hosts))],
            3 => vec![Step::Grab(link)],
            4 => vec![Step::Grab(link), Step::Set(link)],
            5 | 6 => vec![Step::Pass(nth, link), Step::Discard(nth)],
            7 => vec![Step::Tie(nth, other), Step::Tie(other, nth), Step::Discard(nth)],
            8 => vec![Step::Post(nth, bag), Step::Discard(nth)],
            9 => perhaps_waiting(Step::Collect(bag), dice),
            _ => vec![Step::Visit(nth)],
        }
    }

    fn reads(&self, dice: &mut Dice) -> Vec<Step> {
        let group = if dice.chance(0.7) { &self.lists } else { &self.accounts };
        let keys = dice.some_of(group);
        let mut reads: Vec<_> = keys.iter().map(|&key| Step::Read(key)).collect();
        if dice.chance(0.3) {
            reads.push(Step::Count(dice.pick(&self.counters)));
            reads.push(Step::Len(Items::Bag(dice.pick(&self.bags))));
        }
        let first = dice.below(reads.len());
        reads.rotate_left(first);
        match dice.below(3) {
            0 => vec![Step::ReadMany(keys)],
            1 => vec![Step::Join(reads)],
            _ => reads,
        }
    }
}

fn counting(counter: Key, dice: &mut Dice) -> Vec<Step> {
    let amount = dice.within(0..=5) as i64;
    match dice.below(8) {
        0..3 => vec![Step::Add(counter, amount)],
        3..6 => perhaps_waiting(Step::Take(counter, amount), dice),
        6 => perhaps_waiting(Step::Deduct(counter, amount), dice),
        _ => vec![Step::Count(counter)],
    }
}

fn mapping(map: VarId, dice: &mut Dice) -> Vec<Step> {
    let slot = map.at(dice.within(SLOTS.start..=SLOTS.end - 1));
    match dice.below(10) {
        0..3 => vec![Step::Insert(slot)],
        3..6 => vec![Step::Remove(slot)],
        6 => vec![Step::AwaitChange(slot)],
        7 => vec![Step::Entries(map), Step::AwaitChange(slot)],
        _ => vec![Step::Entries(map)],
    }
}

fn traffic(items: Items, capacity: Option<i64>, dice: &mut Dice) -> Vec<Step> {
    match (dice.below(10), items, capacity) {
        (0..4, Items::Queue(queue), Some(capacity)) => {
            perhaps_waiting(Step::PutBounded(queue, capacity), dice)
        }
        (0..4, ..) => vec![Step::Put(items)],
        (4, Items::Queue(queue), _) => perhaps_waiting(Step::Peek(queue), dice),
        (5, ..) => vec![Step::Len(items)],
        _ => perhaps_waiting(Step::Pop(items), dice),
    }
}

/// A step that may retry, either as it is or wrapped so that the transaction continues without it.
fn perhaps_waiting(step: Step, dice: &mut Dice) -> Vec<Step> {
    if dice.chance(0.4) { vec![step] } else { vec![Step::OrElse(vec![step], Vec::new())] }
}
