//! The lines for the records of a work queue's jobs.
//!
//! A line has what a person might want to edit. The index of each record, the cells of the leases, the
//! queue's length and each dead job's letter are all derived as the dump is read.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use tessel_state::Variable;
use tessel_wire::jobs::{Job, JobKey, Stage, TALLY, bag_of, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Shape, Timestamp, Value, VarId, WallTime};

use super::values::{put_schedule, take_schedule};
use super::{FIRST, Line};
use crate::json::bytes;

pub const BAD_SUFFIX: &str = "a job's `suffix` has 8 digits, or is left out";

/// A place is a timestamp, and a restored host's clock must have room to go on from the highest.
const LAST_PLACE: u64 = 1 << 56;

/// The fields of a job's line, apart from its value and its time.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Fields {
    job: String,
    state: Option<String>,
    place: (u64, u32),
    priority: i32,
    group: String,
    limit: Option<u32>,
    tries: u32,
    reason: String,
    remember_us: u64,
    lease: String,
    last_try: bool,
    backs_off: bool,
}

/// The line for a record, without its value.
pub fn line_of(key: Key, mut job: Job) -> Json {
    let fields = Fields {
        job: match job.id {
            "" => format!("#{:x}", JobKey::Item.at(key.index)),
            id => id.into(),
        },
        state: Some(job.stage.state().word().into()),
        place: (job.place.0.0, job.place.1),
        priority: job.priority,
        group: job.group.into(),
        limit: Some(job.limit).filter(|_| !job.group.is_empty()),
        tries: job.tries,
        reason: job.reason.into(),
        remember_us: (WallTime(0) + job.remember).0,
        lease: job.stage.lease().map(|it| it.to_string()).unwrap_or_default(),
        last_try: job.stage.is_dying() || matches!(job.stage, Stage::Dead { .. }),
        backs_off: matches!(job.stage, Stage::Delayed { is_out: true, .. }),
    };
    let mut line = json!({ "in": key.var.to_string() });
    let defaults = [json!(null), json!(""), json!(0), json!(false)];
    for (name, value) in json!(fields).as_object().into_iter().flatten() {
        if !defaults.contains(value) {
            line[name] = value.clone();
        }
    }
    job.stage.end().inspect(|(end, _)| put_schedule(**end, &mut line));
    line
}

/// A plain item counts its tries in a `suffix`. This turns one on a job's line into `tries`.
pub fn count_suffix(line: &mut Line) -> Result<()> {
    if line.contains_key("job")
        && let Some(suffix) = line.remove("suffix")
    {
        let tries = bytes(&suffix)?.try_into().ok().map(u32::from_be_bytes).context(BAD_SUFFIX)?;
        let given = line.insert("tries".into(), json!(tries));
        ensure!(given.is_none(), "a job has only one of `suffix` and `tries`");
    }
    Ok(())
}

/// The highest timestamp that a job's line names. Plain items must get higher indexes.
pub fn latest_in(line: &Line) -> u64 {
    let number = line.get("job").and_then(Json::as_str).and_then(number_in);
    let place = line.get("place").and_then(|place| place.get(0)?.as_u64());
    number.into_iter().chain(place).filter(|&it| it <= LAST_PLACE).max().unwrap_or(0)
}

fn number_in(id: &str) -> Option<u64> {
    let number = u64::from_str_radix(id.strip_prefix('#')?, 16).ok()?;
    (format!("#{:x}", JobKey::Item.at(number)) == id).then_some(number)
}

/// What has been read of work queues.
#[derive(Default)]
pub struct Queues {
    /// Each bag that has records, with those but without their payloads.
    bags: BTreeMap<VarId, Variable>,
    /// The records of dead jobs with the numbers of their lines. They wait until all the letters have been read.
    dead: VecDeque<(u64, Key, Value)>,
    /// Whether some dead job's line has `last_try`. Release 0.3 accepts that, but never wrote it.
    are_dead_in_order: bool,
    /// The first line of a dead job that has been given a new letter.
    pub without_letter: Option<u64>,
    /// The indexes of the dead letters, by their bag and their digest.
    letters: HashMap<(VarId, u64), VecDeque<u64>>,
}

impl Queues {
    pub fn note_letter(&mut self, at: Key, letter: Value) {
        let digest = Content::Value(letter).digest();
        self.letters.entry((bag_of(at.var), digest)).or_default().push_back(at.index);
    }

    /// Reads a job's line. A job that has no place is given the `version`.
    pub fn add(
        &mut self,
        (bag, version): (VarId, Timestamp),
        payload: &Value,
        (line_number, line): (u64, &mut Line),
        part: &mut Vec<Mutation>,
    ) -> Result<()> {
        let schedule = take_schedule(line)?;
        let it: Fields = serde_json::from_value(Json::Object(std::mem::take(line)))?;
        let end = || schedule.context("it needs one of `due_us`, `delay_us` and `lease_us`");
        let stage = match it.state.as_deref().unwrap_or(schedule.map_or("ready", |_| "delayed")) {
            "ready" | "dead" if schedule.is_some() => bail!("a ready or dead job has no time"),
            "ready" => Stage::Ready,
            "delayed" => Stage::Delayed { due: end()?, is_out: it.backs_off, dies: it.last_try },
            "leased" => {
                let lease = it.lease.parse().context("`lease` is not the number of a lease")?;
                ensure!(!matches!(end()?, tessel_wire::Schedule::At(_)), "a lease has `lease_us`");
                Stage::Leased { ends: end()?, lease, is_last_try: it.last_try }
            }
            "dead" => Stage::Dead { letter: 0 },
            "ended" => Stage::Ended { until: end()? },
            other => {
                bail!("there is no state `{other}`, only ready, delayed, leased, dead and ended")
            }
        };
        ensure!(it.place.0 <= LAST_PLACE, "its `place` is too high");
        let number = number_in(&it.job);
        let job = Job {
            id: if number.is_some() { "" } else { &it.job },
            group: &it.group,
            reason: &it.reason,
            limit: it.limit.unwrap_or(1),
            priority: it.priority,
            place: (Timestamp(it.place.0), it.place.1),
            tries: it.tries,
            remember: Duration::from_micros(it.remember_us),
            stage,
            ..Job::new(payload)
        };
        let job = job.placed_at(version);
        let (key, record) = (self.enter((bag, version), number, job, part)?, job.to_value());
        match stage {
            Stage::Dead { .. } => {
                self.are_dead_in_order |= it.last_try;
                self.dead.push_back((line_number, key, record))
            }
            _ => part.push(Mutation::Cell(key, Cell { version, content: Content::Value(record) })),
        }
        Ok(())
    }

    /// Counts a job in its queue, and returns the key for its record.
    fn enter(
        &mut self,
        (var, version): (VarId, Timestamp),
        number: Option<u64>,
        job: Job,
        part: &mut Vec<Mutation>,
    ) -> Result<Key> {
        let bag = self.bags.entry(var).or_insert_with(|| Variable::new(Shape::Bag, FIRST));
        let jobs = bag.items().expect("it is a bag").jobs();
        let slots = number.map_or(JobKey::slots(job.id), |it| [JobKey::Generated.at(it); 2]);
        let is_twice = slots.iter().any(|&at| jobs.job(at).is_some_and(|it| it.id == job.id));
        let index = slots.into_iter().find(|&at| jobs.job(at).is_none()).filter(|_| !is_twice);
        let index = index.context("that job is given twice")?;
        ensure!(
            job.is_valid_at(index),
            "its `job`, `group`, `limit`, `reason` or `lease` is out of range"
        );
        let lease = job.stage.lease();
        ensure!(lease.is_none_or(|it| jobs.leased(it).is_none()), "that lease is given twice");

        let cell = |content| Cell { version, content };
        let lease = lease.map(|it| (it, index.cast_signed()));
        for (at, count) in [(TALLY, 0)].into_iter().chain(lease) {
            bag.make_mut().swap_cell(at, &mut cell(Content::Count(count)));
            part.push(Mutation::Cell(var.at(at), cell(Content::Count(count))));
        }
        bag.make_mut()
            .swap_cell(index, &mut cell(Content::Value(job.without_payload().to_value())));
        Ok(var.at(index))
    }

    /// Puts the dead jobs in the order of their letters, once all have been read. Release 0.3 wrote them in
    /// no order, so those are taken to have died in their turns.
    pub fn order_dead(&mut self) {
        if !self.are_dead_in_order {
            let place =
                |(_, key, record): &(u64, Key, Value)| (Job::of(record).map(|it| it.place), *key);
            self.dead.make_contiguous().sort_by_cached_key(place);
        }
    }

    /// The record of one more dead job, once the whole dump has been read. If no letter is equal to the job,
    /// it also returns a new letter, whose index is `version`.
    pub fn next_dead(&mut self, version: Timestamp) -> Option<(Mutation, Option<(VarId, Value)>)> {
        let (line, key, record) = self.dead.pop_front()?;
        let job = Job::of(&record).expect("it was stored as a record");
        let alike = self.letters.get_mut(&(key.var, Content::Value(job.payload()).digest()));
        let found = alike.and_then(VecDeque::pop_front);
        let new = found.is_none().then(|| {
            self.without_letter.get_or_insert(line);
            (dead_letters_of(key.var), job.payload())
        });
        let stage = Stage::Dead { letter: found.unwrap_or(version.0) };
        let content = Content::Value(Job { stage, ..job }.to_value());
        Some((Mutation::Cell(key, Cell { version, content }), new))
    }

    /// The length of one more queue, once the whole dump has been read. `items` has each bag's number of plain items.
    pub fn next_length(
        &mut self,
        version: Timestamp,
        items: &HashMap<VarId, i64>,
    ) -> Option<Mutation> {
        let (var, bag) = self.bags.pop_first()?;
        let length = bag.items()?.len() as i64 + items.get(&var).unwrap_or(&0);
        Some(Mutation::Cell(var.head(), Cell { version, content: Content::Count(length) }))
    }
}
