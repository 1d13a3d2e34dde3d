//! Writing a dump, from the mutations that a backup is made of.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{BufWriter, Write};

use anyhow::{Context, Result, bail};
use serde_json::{Value as Json, json};
use tessel::{Dynamic, binding};
use tessel_store::archive::{Contents, Part};
use tessel_wire::jobs::{
    Job, JobKey, Listed, Stage, TRIES_BYTES, bag_of, dead_letters_of, root_content,
};
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Delivery, Format, HostId, Key, Shape, Timestamp, Value, VarId, expiry};

use super::queued::Queued;
use super::records::Counts;
use super::values::{Values, put_schedule};
use super::{HOSTS, Line, NEEDS, TITLE, VERSION, jobs};
use crate::backup::needs::{self, trailer_of};
use crate::output::note;

/// The last line is written only if every part could be read.
pub fn write(
    contents: &Contents,
    parts: impl Iterator<Item = Result<Part>>,
    out: impl Write,
) -> Result<()> {
    let values = Values(contents.cluster);
    let (cluster, taken_at) = (contents.cluster.to_string(), contents.taken_at);
    let mut writer = Writer {
        out: BufWriter::new(out),
        values,
        shapes: HashMap::new(),
        counts: Counts::default(),
        work_queues: HashSet::new(),
        bags: HashSet::new(),
        letters: HashMap::new(),
        queued: Queued::default(),
        timers: BTreeMap::new(),
        dead: BTreeMap::new(),
        last_host: HostId(1),
    };
    writer.line(json!({ TITLE: VERSION, "cluster": cluster, "taken_at": taken_at }), None)?;
    let mut needed = Format::V0_3;
    for part in parts {
        for mutation in part?.1 {
            // An older release refuses this line, and so cannot restore the rest wrongly.
            if let Some((format, why)) = needs::beyond(&mutation, needed) {
                if format > Format::OLDEST {
                    note(format_args!("No older release can restore this dump, since {why}."));
                }
                writer.line(json!({ NEEDS: format.to_string(), "since": why }), None)?;
                needed = format;
            }
            writer.mutation(mutation)?;
        }
    }
    for ((_, timer), shape) in std::mem::take(&mut writer.timers) {
        writer.create(timer, shape)?;
    }
    writer.name_letters()?;
    for (letter, (line, job)) in std::mem::take(&mut writer.dead) {
        // A job whose letter has been taken is gone.
        if writer.letters.get(&letter.var).is_some_and(|it| it.binary_search(&letter.index).is_ok())
        {
            writer.line(line, Some(Content::Value(job)))?;
        }
    }
    if let Some(last) = contents.hosts.iter().max().filter(|&&it| it > writer.last_host) {
        writer
            .line(json!({ NEEDS: Format::V0_4.to_string(), "since": { HOSTS: last.0 } }), None)?;
    }
    writer.line(json!({ "end": true }), None)?;
    Ok(writer.out.flush()?)
}

struct Writer<W: Write> {
    out: BufWriter<W>,
    values: Values,
    /// The shape of each host's latest variable. A variable's cells come straight after it.
    shapes: HashMap<HostId, Shape>,
    counts: Counts,
    /// The bags whose work queues' roots have been seen. Variables come in no order.
    work_queues: HashSet<VarId>,
    /// The bags themselves. A work queue that is being reclaimed may have lost its own.
    bags: HashSet<VarId>,
    /// The indexes of the items in each queue, since any may be a work queue's dead letters.
    letters: HashMap<VarId, Vec<u64>>,
    /// Those items themselves.
    queued: Queued,
    /// Timers come after the other variables, in the order in which they were armed. Those that are due
    /// together fire in that order.
    timers: BTreeMap<(Timestamp, VarId), Shape>,
    /// The lines of dead jobs. They come last, in the order of their letters, which may be equal.
    dead: BTreeMap<Key, (Json, Value)>,
    /// The highest host that a restore would make for the lines so far.
    last_host: HostId,
}

impl<W: Write> Writer<W> {
    fn mutation(&mut self, mutation: Mutation) -> Result<()> {
        match mutation {
            Mutation::Create(var, shape, version) => {
                let bag = VarId { serial: var.serial.wrapping_sub(1), ..var };
                self.work_queues.extend((shape == Shape::One(root_content(bag))).then_some(bag));
                self.bags.extend((shape == Shape::Bag).then_some(var));
                self.shapes.insert(var.host, shape.clone());
                if matches!(shape, Shape::Queue { capacity: None }) {
                    self.letters.insert(var, Vec::new());
                }
                if matches!(shape, Shape::Timer(_)) {
                    self.timers.insert((version, var), shape);
                    return Ok(());
                }
                if var.is_inborn() { Ok(()) } else { self.create(var, shape) }
            }
            Mutation::Cell(key, cell) => self.cell(key, cell.content),
            Mutation::Cells(first, cells) => (first.index..)
                .zip(cells)
                .try_for_each(|(index, cell)| self.cell(first.var.at(index), cell.content)),
            Mutation::Item(key, Some(item))
                if self.shapes.get(&key.host()) == Some(&Shape::Bag)
                    && trailer_of(&item).len() == TRIES_BYTES =>
            {
                // A plain job is written as any other, to keep its id and its place.
                self.job(
                    key.var.at(JobKey::Generated.at(key.index)),
                    Job::of_item(key.index, &item),
                )
            }
            Mutation::Item(key, Some(item)) => self.item(key, item),
            Mutation::TimestampBound(_) => Ok(()),
            other => bail!("a dump has no line for {other:?}"),
        }
    }

    /// Gives a job's line to each dead letter that an earlier release left with no record, so that it keeps its id.
    fn name_letters(&mut self) -> Result<()> {
        self.work_queues.retain(|bag| self.bags.contains(bag));
        for item in std::mem::take(&mut self.queued).into_items()? {
            let (key, letter) = item?;
            if self.work_queues.contains(&bag_of(key.var)) && !self.dead.contains_key(&key) {
                let id = Listed::Letter(key.index).id();
                self.job(
                    bag_of(key.var).head(),
                    Job { id: &id, ..Job::of_letter(key.index, &letter) },
                )?;
            }
        }
        Ok(())
    }

    fn item(&mut self, key @ Key { var, index }: Key, item: Value) -> Result<()> {
        if let Some(indexes) = self.letters.get_mut(&var) {
            indexes.push(index);
            self.queued.push(key, &item)?;
        }
        self.line(json!({ "in": var.to_string() }), Some(Content::Value(item)))
    }

    fn create(&mut self, var: VarId, shape: Shape) -> Result<()> {
        self.last_host = self.last_host.max(var.host);
        let (mut line, capacity) = (json!({ "create": var.to_string() }), shape.capacity());
        line["kind"] = json!(match shape {
            Shape::One(_) => "cell",
            Shape::Array { .. } => "array",
            Shape::Bag | Shape::BoundedBag { .. } => "bag",
            Shape::Queue { .. } => "queue",
            Shape::Table => "map",
            Shape::RecordTable => "records",
            Shape::Timer(_) => "timer",
        });
        if let Some(capacity) = capacity {
            line["capacity"] = json!(capacity);
        }
        let content = match shape {
            Shape::One(content) => Some(content),
            Shape::Array { len, fill } => {
                line["len"] = json!(len);
                Some(fill)
            }
            Shape::Timer(cell) => Delivery::of(&cell).map(|delivery| {
                put_schedule(delivery.schedule, &mut line);
                line["target"] = json!(delivery.target.to_string());
                Content::Value(delivery.item)
            }),
            _ => None,
        };
        self.line(line, content)
    }

    /// Writes the line of a map's or a record map's cell.
    fn entries(&mut self, Key { var, index }: Key, cell: &Value) -> Result<()> {
        let mut line = json!({ "in": var.to_string() });
        let entries = if self.shapes.get(&var.host) == Some(&Shape::RecordTable) {
            let Some(entries) = self.counts.join(var, cell)? else { return Ok(()) };
            entries
        } else {
            // Many readers of JSON would round so large a number.
            line["at"] = json!(format!("{index:x}"));
            expiry::with(cell, None).unwrap_or_else(|| cell.clone())
        };
        expiry::of(cell).inspect(|&schedule| put_schedule(schedule, &mut line));
        self.line(line, Some(Content::Value(entries)))
    }

    fn cell(&mut self, Key { var, index }: Key, content: Content) -> Result<()> {
        let is_empty = content == Content::Value(Value::default());
        let at = match (self.shapes.get(&var.host), &content) {
            (_, Content::Value(entry)) if var == VarId::names(var.host) && !is_empty => {
                return self.names(entry);
            }
            _ if var.is_inborn() => return Ok(()),
            (Some(Shape::Bag), Content::Value(record)) if let Some(job) = Job::of(record) => {
                return self.job(var.at(index), job);
            }
            (Some(Shape::Array { .. }), _) => json!(index),
            (Some(Shape::RecordTable), &Content::Count(stored)) => {
                self.counts.note(var.at(index), stored);
                return Ok(());
            }
            // The cells of an ordered map's trees are left out. None of them is an array.
            (Some(Shape::RecordTable), Content::Value(cell))
                if cell.bytes().first() < Some(&0x80) =>
            {
                return Ok(());
            }
            (Some(Shape::Table | Shape::RecordTable), Content::Value(cell)) if !is_empty => {
                return self.entries(var.at(index), cell);
            }
            (Some(Shape::Table), Content::Count(_)) => json!(format!("{index:x}")),
            // It is an entry that was removed, or the length of a bag or queue.
            _ => return Ok(()),
        };
        self.line(json!({ "in": var.to_string(), "at": at }), Some(content))
    }

    fn job(&mut self, key: Key, job: Job) -> Result<()> {
        let line = jobs::line_of(key, job);
        if let Stage::Dead { letter } = job.stage {
            self.dead.insert(dead_letters_of(key.var).at(letter), (line, job.payload()));
            return Ok(());
        }
        self.line(line, Some(Content::Value(job.payload())))
    }

    fn names(&mut self, entry: &Value) -> Result<()> {
        let names: Vec<(String, Dynamic)> =
            rmp_serde::from_slice(entry.bytes()).context("a name is not stored as one")?;
        names.into_iter().try_for_each(|(name, handle)| {
            let handle = binding::unheld(&handle).context("a name does not lead to a handle")?;
            self.line(json!({ "name": name, "is": handle.id().to_string() }), None)
        })
    }

    fn line(&mut self, start: Json, content: Option<Content>) -> Result<()> {
        let mut line: Line = serde_json::from_value(start)?;
        content.inspect(|content| self.values.put(content, &mut line));
        Ok(writeln!(self.out, "{}", Json::Object(line))?)
    }
}
