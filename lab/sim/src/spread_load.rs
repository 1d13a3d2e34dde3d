//! Spreads collections anew amid the faults, with the shipped mover, which is sometimes stopped halfway.
//!
//! The collections are the [records that expire](crate::expiry_load), an array of counters, and an array of
//! handles. Programs name the arrays' elements by their first parts throughout, as kept handles do. Whoever
//! changes an element makes the same change to its **twin**, in an array that is never spread.
//!
//! - Each transaction and each snapshot finds every element equal to its twin.
//! - A handle that a snapshot gives leads to its variable, however long the snapshot has been open.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};
use tessel_base::Time;
use tessel_wire::forward::{Moved, element_of};
use tessel_wire::{Content, HostId, Key, SessionId, Shape, Value, VarId};
use tessel_worker::respread::{Cells, Parts, Plan};
use tessel_worker::{Error, SNAPSHOT_LIFETIME, Stop, Tx};

use crate::dice::{Dice, ms, us};
use crate::timer_load::complete;
use crate::verdict::{Promise, Verdict};
use crate::work::Context;
use crate::world::World;

const ELEMENTS: u64 = 5;
/// No other program uses this element of a host's root array.
const NAME: u64 = 118;

/// A map's own variable, and the parts that each session remembers for it.
pub struct SpreadMap {
    pub whole: VarId,
    remembered: RefCell<BTreeMap<(SessionId, u64), Vec<VarId>>>,
}

impl SpreadMap {
    pub fn create(tx: &Tx, part: VarId) -> Result<Self, Stop> {
        let whole = tx.create(part.host, Shape::One(Content::Value(list(&[part], &[]))))?;
        Ok(Self { whole, remembered: RefCell::default() })
    }

    pub async fn parts(&self, tx: &Tx) -> Result<Vec<VarId>, Stop> {
        let key = tx.layout_generation()?.map(|generation| (tx.priority().session, generation));
        if let Some(parts) = key.and_then(|key| self.remembered.borrow().get(&key).cloned()) {
            return Ok(parts);
        }
        let parts = tx.read(self.whole.head()).await?.refs().to_vec();
        let Some(key) = key else {
            let (session, remembered) = (tx.priority().session, self.remembered.borrow());
            let own = remembered.range((session, 0)..=(session, u64::MAX));
            own.filter(|it| *it.1 != parts).for_each(|it| tx.end_layout_generation(it.0.1));
            return Ok(parts);
        };
        Ok(self.remembered.borrow_mut().entry(key).or_insert(parts).clone())
    }
}

struct SpreadArray {
    whole: VarId,
    first: Vec<VarId>,
    twins: VarId,
    fill: Content,
}

impl SpreadArray {
    fn create(tx: &Tx, hosts: &[HostId], fill: Content) -> Result<Self, Stop> {
        let first = create_parts(tx, &hosts[1..], Some(&fill))?;
        let whole = tx.create(hosts[0], Shape::One(Content::Value(list(&first, &[]))))?;
        let twins = tx.create(hosts[0], Shape::Array { len: ELEMENTS, fill: fill.clone() })?;
        Ok(Self { whole, first, twins, fill })
    }

    /// The cells of an element and of its twin.
    fn cells(&self, tx: &Tx, index: u64) -> [Key; 2] {
        [tx.locate(element_of(&self.first, index)), self.twins.at(index)]
    }
}

/// The variables of these programs.
pub struct SpreadLoad {
    hosts: Vec<HostId>,
    records: VarId,
    counters: SpreadArray,
    /// Each element has a number, and refers to a variable that has the same. Its twin has only the number.
    handles: SpreadArray,
    writes: Cell<u64>,
    /// Each task that is running has a clone.
    tasks: Rc<()>,
    paths: RefCell<Vec<&'static str>>,
    complaint: RefCell<Option<String>>,
}

impl SpreadLoad {
    /// Creates the arrays, and names them. `records` is the map of the records that expire.
    pub fn create(world: &mut World, records: VarId, dice: &mut Dice) -> Verdict<Rc<Self>> {
        world.expect_spreads();
        let (hosts, count) = (world.map().name_hosts.clone(), 2 + dice.below(3));
        let chosen = Vec::from_iter((0..count).map(|_| dice.pick(&hosts)));
        complete(world, 0, async move |tx: &Tx, _: &_| {
            let counters = SpreadArray::create(tx, &chosen, Content::Count(0))?;
            let handles = SpreadArray::create(tx, &chosen, Content::Value(Value::default()))?;
            let both =
                Value::new(b"", vec![counters.whole, counters.twins, handles.whole, handles.twins]);
            tx.write(VarId::root(hosts[0]).at(NAME), both)?;
            let (hosts, (writes, tasks, paths, complaint)) = (hosts.clone(), Default::default());
            Ok(Rc::new(Self { hosts, records, counters, handles, writes, tasks, paths, complaint }))
        })
    }

    /// Makes calls until `end`. A task that `is_slow` takes snapshots and spreads the collections instead.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time, is_slow: bool) {
        let _running = self.tasks.clone();
        while context.now() < end {
            match is_slow {
                false => self.call(&context, &mut dice).await,
                true if dice.chance(0.7) => self.spread(&context, &mut dice).await,
                true => _ = self.report(&context, &mut dice).await.inspect_err(|it| self.note(it)),
            }
            context.sleep(dice.span(us(100), ms(if is_slow { 300 } else { 60 }))).await;
        }
    }

    /// Waits until the tasks have ended, and their freezes have lapsed.
    pub fn wind_down(&self, world: &mut World) -> Verdict {
        world.run_until("the spreads to end", |_| Rc::strong_count(&self.tasks) == 1)?;
        self.paths.take().into_iter().for_each(|path| world.probes.hit(path));
        world.run_for(ms(6000));
        Ok(())
    }

    /// Checks every element, gives the verdict, and drops the name.
    pub fn judge(self: &Rc<Self>, world: &mut World, auditor: usize) -> Verdict {
        self.complaint.take().map_or(Ok(()), |it| Promise::Saved.broken(it))?;
        let this = self.clone();
        let wrong = complete(world, auditor, async move |tx: &Tx, _: &_| {
            tx.write(VarId::root(this.hosts[0]).at(NAME), Value::default())?;
            let mut wrong = None;
            for index in 0..ELEMENTS {
                wrong = wrong.or(this.check(tx, index).await?);
            }
            Ok(wrong)
        })?;
        wrong.map_or(Ok(()), |it| Promise::Saved.broken(it))
    }

    async fn call(&self, context: &Context, dice: &mut Dice) {
        let (index, choice) = (dice.below(ELEMENTS as usize) as u64, dice.below(6));
        let body = async |tx: &Tx, _: &_| {
            if choice % 3 == 0 {
                self.counters.cells(tx, index).into_iter().try_for_each(|cell| tx.add(cell, 1))?;
            } else if choice % 3 == 1 {
                self.writes.update(|it| it + 1);
                let (number, [element, twin]) =
                    (self.writes.get().to_be_bytes(), self.handles.cells(tx, index));
                let var = tx.create(tx.home(), Shape::One(Content::Value(number[..].into())))?;
                tx.write(element, Value::new(&number, vec![var]))?;
                tx.write(twin, number[..].into())?;
            }
            if choice < 2 { Ok(None) } else { self.check(tx, index).await }
        };
        let wrong = context.call_with_timer_events(body, dice.span(ms(2), ms(500))).await;
        self.complain(wrong.flatten());
    }

    /// Says what is wrong with the elements at `index`, if anything is.
    async fn check(&self, tx: &Tx, index: u64) -> Result<Option<String>, Stop> {
        let counts = tx.count_many(&self.counters.cells(tx, index)).await?;
        let mut values = tx.read_many(&self.handles.cells(tx, index)).await?;
        if let [var] = *values[0].refs() {
            values.push(tx.read(var.head()).await?);
        }
        let agree =
            counts[0] == counts[1] && values.iter().all(|it| it.bytes() == values[0].bytes());
        Ok((!agree)
            .then(|| format!("element {index} and its twin differed: {counts:?}, {values:?}")))
    }

    /// Reads a handle from a snapshot that has been open for a while, and then uses it in a transaction.
    async fn report(&self, context: &Context, dice: &mut Dice) -> Result<(), Stop> {
        let (snapshot, index) = (
            context.worker.snapshot(SNAPSHOT_LIFETIME).await?,
            dice.below(ELEMENTS as usize) as u64,
        );
        context.sleep(dice.span(ms(200), ms(3000))).await;
        self.complain(self.check(snapshot.tx(), index).await?);
        for &var in snapshot.tx().read(self.handles.cells(snapshot.tx(), index)[0]).await?.refs() {
            context
                .call_with_timer_events(async |tx: &Tx, _: &_| tx.read(var.head()).await, ms(500))
                .await;
        }
        Ok(())
    }

    async fn spread(&self, context: &Context, dice: &mut Dice) {
        let array = dice.pick(&[None, None, Some(&self.counters), Some(&self.handles)]);
        let (whole, fill) = (array.map_or(self.records, |it| it.whole), array.map(|it| &it.fill));
        let hosts = Vec::from_iter((0..=dice.below(4)).map(|_| dice.pick(&self.hosts)));
        if hosts.iter().all(|&host| host == whole.host) {
            return;
        }
        let create = async |tx: &Tx, _: &_| {
            let parts = create_parts(tx, &hosts, fill)?;
            let holds = Vec::from_iter(parts.iter().map(|&part| context.worker.hold(part)));
            Ok((tx.read(whole.head()).await?, parts, holds))
        };
        let Some((stored, vars, _holds)) = context.call_with_timer_events(create, ms(500)).await
        else {
            return;
        };
        let moved = Moved::stored_in(&stored);
        let place = |cell: Key, _: &Value| {
            Ok((cell.index - Shape::FIELD_COUNTS.end) as usize % hosts.len())
        };
        let forward = moved.is_none().then(|| Value::new(b"", vec![whole]));
        let plan = Plan {
            whole,
            old: Parts { vars: moved.map_or(stored.refs().into(), |it| it.present), list: stored },
            new: Parts { list: list(&vars, array.map_or(&[], |it| &it.first)), vars },
            cells: match fill.cloned() {
                Some(fill) => Cells::Elements { fill, forward },
                None => Cells::Entries { has_counts: true, place: &place },
            },
        };
        let patience = if dice.chance(0.1) { dice.span(ms(1), ms(100)) } else { ms(10_000) };
        let run = plan.run(&context.worker, async |span| context.sleep(span).await);
        let path = match select(pin!(run), pin!(context.sleep(patience))).await {
            Either::Left((Ok(_), _)) if array.is_some() => "spread: an array",
            Either::Left((Ok(_), _)) => "spread: records",
            Either::Left((Err(error), _)) => {
                // Another spread may have deleted the parts.
                self.complain(matches!(error, Error::WrongKind(_)).then(|| error.to_string()));
                "spread: failed"
            }
            Either::Right(_) => "spread: stopped halfway",
        };
        self.paths.borrow_mut().push(path);
    }

    fn note(&self, stop: &Stop) {
        let is_loss = matches!(stop, Stop::Error(Error::NotFound(_)));
        self.complain(is_loss.then(|| format!("a snapshot failed with {stop:?}")));
    }

    fn complain(&self, complaint: Option<String>) {
        self.complaint.replace_with(|first| first.take().or(complaint));
    }
}

/// The parts of an array that has this fill, or else of a map of records.
fn create_parts(tx: &Tx, hosts: &[HostId], fill: Option<&Content>) -> Result<Vec<VarId>, Stop> {
    let part = |(place, &host)| {
        let len = ELEMENTS.saturating_sub(place).div_ceil(hosts.len() as u64);
        tx.create(host, fill.cloned().map_or(Shape::RecordTable, |fill| Shape::Array { len, fill }))
    };
    (0..).zip(hosts).map(part).collect()
}

/// What the library stores in the variable of a collection that has these parts, and these `first` ones if any.
pub fn list(parts: &[VarId], first: &[VarId]) -> Value {
    let handle = |var: &VarId| {
        let (host, maker, serial) =
            (var.host.0.to_be_bytes(), var.maker.to_be_bytes(), var.serial.to_be_bytes());
        [&b"\xc7\x21T"[..], &[0; 9], &host, &maker, &serial, &[0; 8]].concat()
    };
    let mut bytes = vec![0x90 + (parts.len() + first.len().min(1)) as u8];
    bytes.extend(parts.iter().flat_map(handle));
    bytes.extend(first.first().map(|_| 0x90 + first.len() as u8));
    bytes.extend(first.iter().flat_map(handle));
    Value::new(&bytes, [parts, first].concat())
}
