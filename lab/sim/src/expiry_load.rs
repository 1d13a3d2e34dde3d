//! Programs that give records an expiry, replace them and change their counts, while their host removes them.
//!
//! Whoever writes a record also writes a **note** of what it did, on any host. Each transaction that reads a
//! record checks it against its note:
//!
//! - A record that is there is the one that was written last, and it has a count. One that is not has none.
//! - A record goes by itself only if it has an expiry, and not early.
//! - The table's counters give the number of its records.
//! - Once the faults are over, every record that has an expiry goes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::pointers::POINTER;
use tessel_wire::{Content, Due, Key, Shape, Value, VarId, expiry};
use tessel_worker::{FieldChange, RecordKey, Stop, Tx};

use crate::clock_faults::ClockFaults;
use crate::dice::{Dice, ms, us};
use crate::spread_load::SpreadMap;
use crate::timer_load::complete;
use crate::verdict::{Promise, Verdict};
use crate::work::Context;
use crate::world::World;

const LONGEST_DELAY: Duration = ms(400);
const RECORDS: u64 = 4;
/// No other program uses this element of a host's root array.
const NAME: u64 = 117;

/// The variables of these programs.
pub struct ExpiryLoad {
    /// The table that has the records at first. If they can be spread anew, `map` lists their tables.
    table: VarId,
    pub map: Option<SpreadMap>,
    /// An array with the note of each record.
    notes: VarId,
    /// A counter beside the notes, which makes a change to a count span hosts.
    elsewhere: Key,
    writes: Cell<u64>,
    /// What was wrong in the first call that saw something wrong and then succeeded.
    complaint: RefCell<Option<String>>,
}

/// What was last done to a record.
#[derive(Clone, Copy, Debug, Default)]
struct Note {
    /// The number that the record holds, or zero if it was removed.
    written: u64,
    /// The earliest time at which it may go, if it has an expiry.
    due: Option<Time>,
}

/// One record, as a transaction has read it.
#[derive(Debug)]
struct Seen {
    table: VarId,
    cell: Value,
    count: Option<i64>,
    note: Note,
}

impl ExpiryLoad {
    /// Creates the variables, and names them.
    pub fn create(world: &mut World, can_spread: bool, dice: &mut Dice) -> Verdict<Rc<Self>> {
        let hosts = world.map().name_hosts.clone();
        let (host, other) = (dice.pick(&hosts), dice.pick(&hosts));
        complete(world, 0, async move |tx: &Tx, _: &_| {
            let fill = Content::Value(Note::default().to_value());
            let table = tx.create(host, Shape::RecordTable)?;
            let notes = tx.create(other, Shape::Array { len: RECORDS, fill })?;
            let counter = tx.create(other, Shape::One(Content::Count(0)))?;
            let map = can_spread.then(|| SpreadMap::create(tx, table)).transpose()?;
            let records = map.as_ref().map_or(table, |map| map.whole);
            tx.write(VarId::root(host).at(NAME), Value::new(b"", vec![records, notes, counter]))?;
            let (writes, complaint) = Default::default();
            Ok(Rc::new(Self { table, map, notes, elsewhere: counter.head(), writes, complaint }))
        })
    }

    /// Makes calls until `end`.
    pub async fn task(self: Rc<Self>, context: Context, mut dice: Dice, end: Time) {
        while context.now() < end {
            let (nth, choice) = (dice.below(RECORDS as usize) as u64, dice.below(10));
            let (delay, limit) = (dice.span(us(200), LONGEST_DELAY), dice.span(ms(2), ms(500)));
            let body = async |tx: &Tx, _: &_| match choice {
                0..3 => self.raise(tx, nth).await.map(|()| (Vec::new(), None)),
                3 => self.read_all(tx).await,
                _ => {
                    let seen = self.read(tx, nth).await?;
                    let mut note = if seen.is_there() { seen.note } else { Note::default() };
                    if choice < 8 {
                        note = self.replace(tx, nth, &seen, choice > 4)?;
                    }
                    if choice > 5 && note.written > 0 {
                        tx.expire(cell_of(seen.table, nth), Due::After(delay))?;
                        note.due = Some(context.now() + delay);
                    }
                    tx.write(self.notes.at(nth), note.to_value()).map(|()| (vec![seen], None))
                }
            };
            if let Some((seen, len)) = context.call_with_timer_events(body, limit).await {
                self.check(&seen, len, context.now(), &context.history.borrow().clock_faults);
            }
            context.sleep(dice.span(us(100), ms(80).min(end - context.now()).max(us(200)))).await;
        }
    }

    /// Waits for the last records to expire, gives the verdict, and drops the name.
    pub fn judge(self: &Rc<Self>, world: &mut World, auditor: usize) -> Verdict {
        world.run_for(LONGEST_DELAY + ms(1000));
        // A spread adds the time for which it was held up to the delays.
        for _ in self.map.iter().flat_map(|_| 0..90) {
            let this = self.clone();
            let (seen, _) =
                complete(world, auditor, async move |tx: &Tx, _: &_| this.read_all(tx).await)?;
            if seen.iter().all(|it| !it.is_there() || it.note.due.is_none()) {
                break;
            }
            world.run_for(ms(1000));
        }
        let (this, name) = (self.clone(), VarId::root(self.table.host).at(NAME));
        let (seen, len) = complete(world, auditor, async move |tx: &Tx, _: &_| {
            tx.write(name, Value::default())?;
            this.read_all(tx).await
        })?;
        self.check(&seen, len, world.now(), &ClockFaults::default());
        if let Some(complaint) = self.complaint.take() {
            return Promise::Saved.broken(complaint);
        }
        match seen.iter().find(|it| it.is_there() && it.note.due.is_some()) {
            Some(late) => {
                Promise::Woken.broken(format!("a record has still not expired: {late:?}"))
            }
            None => Ok(()),
        }
    }

    fn check(&self, all: &[Seen], len: Option<i64>, now: Time, clocks: &ClockFaults) {
        let complain = |what| {
            _ = self.complaint.borrow_mut().get_or_insert(format!("{what} by {now:?}: {all:?}"))
        };
        for seen @ Seen { table, cell, count, note } in all {
            // A record that can be spread may have been on any host.
            let is_its_host = |host| host == table.host || self.map.is_some();
            let is_early = |due: Time| {
                let set_after = Time(due.0.saturating_sub(LONGEST_DELAY.as_micros() as u64));
                now < due && !clocks.excuse_early(is_its_host, set_after, now)
            };
            if seen.is_there() != count.is_some() {
                complain("a record and its count had parted");
            } else if let Some((entry, due)) = expiry::split(cell.bytes()) {
                if !entry.ends_with(&note.written.to_be_bytes())
                    || due.is_some() != note.due.is_some()
                {
                    complain("a record was not the latest");
                }
            } else if note.written > 0 && note.due.is_none_or(is_early) {
                complain("a record had expired early");
            }
        }
        if len.is_some_and(|len| len != all.iter().filter(|it| it.is_there()).count() as i64) {
            complain("a table's length was wrong");
        }
    }

    async fn tables(&self, tx: &Tx) -> Result<Vec<VarId>, Stop> {
        match &self.map {
            Some(map) => map.parts(tx).await,
            None => Ok(vec![self.table]),
        }
    }

    async fn table_of(&self, tx: &Tx, nth: u64) -> Result<VarId, Stop> {
        self.tables(tx).await.map(|tables| tables[nth as usize % tables.len()])
    }

    async fn read(&self, tx: &Tx, nth: u64) -> Result<Seen, Stop> {
        let table = self.table_of(tx, nth).await?;
        let cells = [cell_of(table, nth), self.notes.at(nth)];
        let (values, counts) = tx.read_records(&cells, &[count_of(table, nth)]).await?;
        Ok(Seen { table, cell: values[0].clone(), count: counts[0], note: Note::of(&values[1]) })
    }

    /// Every record, and the tables' length.
    async fn read_all(&self, tx: &Tx) -> Result<(Vec<Seen>, Option<i64>), Stop> {
        let (mut all, mut len) = (Vec::new(), 0);
        for table in self.tables(tx).await? {
            let counts =
                tx.count_many(&[Shape::TURNOVER, Shape::REMOVALS].map(|it| table.at(it))).await?;
            len += counts[0] - 2 * counts[1];
        }
        for nth in 0..RECORDS {
            all.push(self.read(tx, nth).await?);
        }
        Ok((all, Some(len)))
    }

    /// Writes a new record that does not expire, or else removes the record.
    fn replace(&self, tx: &Tx, nth: u64, old: &Seen, stores: bool) -> Result<Note, Stop> {
        let (mut cell, mut note) = (Value::default(), Note::default());
        if stores {
            self.writes.update(|it| it + 1);
            note.written = self.writes.get();
            let pointer =
                [&[0xd7, POINTER as u8][..], &count_of(old.table, nth).index.to_be_bytes()]
                    .concat();
            let fields = [b"\x82\xa1n", &pointer[..], b"\xa1w\xcf", &note.written.to_be_bytes()];
            cell = [&start(nth)[..], &fields.concat()].concat()[..].into();
        }
        tx.write_record(
            cell_of(old.table, nth),
            cell,
            &[(count_of(old.table, nth), stores.then_some(0))],
        )?;
        if stores != old.is_there() {
            tx.add(old.table.at(Shape::TURNOVER), 1)?;
            tx.add(old.table.at(Shape::REMOVALS), (!stores).into())?;
        }
        Ok(note)
    }

    /// Adds to a record's count. A first attempt does not read the record.
    async fn raise(&self, tx: &Tx, nth: u64) -> Result<(), Stop> {
        let is_in = |cell: &Value| cell.weight() > 0;
        let table = self.table_of(tx, nth).await?;
        let record =
            RecordKey { cell: cell_of(table, nth), start: Some(start(nth)[..].into()), is_in };
        tx.change_field(record, count_of(table, nth), FieldChange::Add(2)).await?;
        tx.add(self.elsewhere, 1)
    }
}

fn cell_of(table: VarId, nth: u64) -> Key {
    table.at(Shape::FIELD_COUNTS.end + nth)
}

fn count_of(table: VarId, nth: u64) -> Key {
    table.at(Shape::FIELD_COUNTS.start + nth)
}

/// A cell's bytes as far as its record.
fn start(nth: u64) -> [u8; 3] {
    [0x91, 0x92, nth as u8]
}

impl Seen {
    fn is_there(&self) -> bool {
        self.cell.weight() > 0
    }
}

impl Note {
    fn to_value(self) -> Value {
        [self.written, self.due.map_or(0, |due| due.0)].map(u64::to_be_bytes).as_flattened().into()
    }

    fn of(value: &Value) -> Self {
        let [written, due] = [0, 1].map(|nth| u64::from_be_bytes(value.bytes().as_chunks().0[nth]));
        Self { written, due: (due > 0).then_some(Time(due)) }
    }
}
