//! Reading a dump back, as the mutations that a backup is made of.
//!
//! A person may have edited it, and a host applies mutations without checking them. So whatever
//! follows from other data is derived here, and everything else is checked as it is read.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tessel::{Id, binding};
use tessel_wire::jobs::{bag_of, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{
    Cell, ClusterId, Content, Delivery, Format, HostId, Shape, Timestamp, Value, VarId,
};

use super::jobs::{BAD_SUFFIX, Queues, count_suffix};
use super::lines::Lines;
use super::maps::Maps;
use super::outline::{Outline, Room, last_host_in};
use super::values::{Values, handles_in, natural, take_schedule, value_in, variable, within_limit};
use super::{FIRST, Line, NEEDS, TITLE, VERSION, field, old_orders};
use crate::backup::needs::has_priority;
use crate::json::text;
use crate::output::counted;

/// A part ends with the first line that takes it past this much text.
const PART_BYTES: usize = 128 << 10;
/// How many maps' lengths a part may have.
const LENGTHS_PER_PART: usize = 2048;
/// What follows a job that has never been claimed.
const NO_TRIES: [u8; 4] = [0; 4];

/// A dump that is being read.
pub struct Reader {
    pub cluster: ClusterId,
    /// Seconds since 1970.
    pub taken_at: u64,
    path: PathBuf,
    lines: Lines,
    has_ended: bool,
    outline: Outline,
    maps: Maps,
    queues: Queues,
    /// The elements of each array that have had a line.
    elements: HashMap<VarId, BTreeSet<u64>>,
    /// How many items each bag or queue has so far.
    lengths: HashMap<VarId, i64>,
    /// The variables that are referred to and never created, each with the first such line.
    dangling: HashMap<VarId, u64>,
    /// What is wrong with the first handle that does not fit, and is kept as it is.
    misfit: Option<String>,
    /// The names that share each index, with their handles.
    names: BTreeMap<u64, BTreeMap<String, Id>>,
    /// The version of the latest item. An item's index is its version.
    clock: Timestamp,
}

impl Reader {
    /// Reads the whole of `file` for its [`Outline`], and then its first line again.
    pub fn open(path: &Path, file: File) -> Result<Self> {
        let mut lines = Lines::from_start_of(&file)?;
        let (cluster, taken_at) = title(&mut lines)
            .with_context(|| format!("line {} of {}", lines.number, path.display()))?;
        let mut outline = Outline::of(&mut lines, Values(cluster));
        if outline.has_old_orders() {
            let findings = old_orders::findings_in(
                &mut Lines::from_start_of(&file)?,
                &outline,
                Values(cluster),
            );
            outline.renew_orders(&findings);
        }
        let mut lines = Lines::from_start_of(&file)?;
        title(&mut lines)?;
        Ok(Self {
            cluster,
            taken_at,
            path: path.into(),
            lines,
            has_ended: false,
            clock: FIRST.max(Timestamp(outline.latest_place)),
            maps: Maps::new(Values(cluster), &outline),
            outline,
            queues: Queues::default(),
            elements: HashMap::new(),
            lengths: HashMap::new(),
            dangling: HashMap::new(),
            misfit: None,
            names: BTreeMap::new(),
        })
    }

    /// The highest host that has a variable, or that the dump names.
    pub fn last_host(&self) -> Option<tessel_wire::HostId> {
        self.outline.last_host()
    }

    /// The next part, or `None` once the end of a complete dump has been reached.
    pub fn next_part(&mut self) -> Result<Option<Vec<Mutation>>> {
        let (mut part, mut bytes) = (Vec::new(), 0);
        if !self.has_ended {
            let full = self.lines.bytes + PART_BYTES;
            while !self.has_ended && self.lines.bytes < full {
                self.read_line(&mut part).with_context(|| {
                    format!("line {} of {}", self.lines.number, self.path.display())
                })?;
            }
            return Ok(Some(part));
        }
        part.extend(std::iter::from_fn(|| self.maps.next_count()).take(LENGTHS_PER_PART));
        while bytes < PART_BYTES
            && let Some((key, page)) = self.maps.next_page()
        {
            bytes += page.weight();
            part.push(Mutation::Cell(key, Cell { version: FIRST, content: Content::Value(page) }));
        }
        while bytes < PART_BYTES
            && let Some((record, new_letter)) = self.queues.next_dead(self.clock.next())
        {
            match new_letter {
                Some((letters, letter)) => _ = self.put(letters, letter, &mut part),
                None => self.clock = self.clock.next(),
            }
            bytes += 2 * tessel_wire::frame::encoded_len(&record);
            part.extend([record, Mutation::TimestampBound(self.clock)]);
        }
        while bytes < PART_BYTES
            && let Some(derived) = self.queues.next_length(self.clock, &self.lengths)
        {
            bytes += tessel_wire::frame::encoded_len(&derived);
            part.push(derived);
        }
        while bytes < PART_BYTES
            && let Some((index, names)) = self.names.pop_first()
        {
            let pair = |(name, id): (_, Id)| json!([name, { "$ref": id.to_string() }]);
            let entry = self.values().encode(&names.into_iter().map(pair).collect(), &[])?;
            bytes += entry.weight();
            let cell = Cell { version: FIRST, content: Content::Value(entry) };
            // A restore puts each name on the host that its index belongs to.
            part.push(Mutation::Cell(VarId::names(HostId(1)).at(index), cell));
        }
        Ok((!part.is_empty()).then_some(part))
    }

    fn read_line(&mut self, part: &mut Vec<Mutation>) -> Result<()> {
        let line = &mut self.lines.next().context("it is missing, so the dump is cut short")??;
        if let Some(var) = line.remove("create") {
            self.create(variable(&var)?, line, part)?;
        } else if let Some(var) = line.remove("in") {
            self.fill(variable(&var)?, line, part)?;
        } else if let Some(name) = line.remove("name") {
            let (name, id) = (text(&name)?, text(&field(line, "is")?)?.parse::<Id>()?);
            self.check_handle(id)?;
            self.refer_to(&[id.variable()]);
            let sharers = self.names.entry(binding::index_of_name(name)?).or_default();
            ensure!(sharers.insert(name.into(), id).is_none(), "that name is given twice");
        } else if let Some(format) = line.remove(NEEDS) {
            let numbers = text(&format)?.split_once('.');
            let needed = numbers.and_then(|(major, minor)| {
                Some(Format::of_release(major.parse().ok()?, minor.parse().ok()?))
            });
            let why = line.remove("since").unwrap_or_default();
            last_host_in(&why).context("`hosts` is not a number of hosts")?;
            ensure!(
                needed.is_some_and(|it| it <= Format::NEWEST),
                "it needs release {format}, since {why}"
            );
        } else {
            let end =
                line.remove("end").context("it has none of `create`, `in`, `name` and `end`")?;
            ensure!(end == true, "`end` can only be true");
            expect_no_more(line)?;
            self.queues.order_dead();
            ensure!(self.lines.next().is_none(), "there is more after the end");
            part.push(Mutation::TimestampBound(self.clock));
            self.has_ended = true;
        }
        expect_no_more(line)
    }

    fn create(&mut self, var: VarId, line: &mut Line, part: &mut Vec<Mutation>) -> Result<()> {
        let mut shape = self.values().take_shape(var, line)?;
        let first = self.outline.get(var).map(|(line, _)| line);
        ensure!(!var.is_inborn() && first == Some(self.lines.number), "{var} exists already");
        // What an array's fill refers to is reclaimed once no element holds it.
        if !matches!(shape, Shape::Array { len: 1.., .. }) {
            self.refer_to(shape.refs());
        }
        value_in(&shape).map(|value| self.check_handles(&value)).transpose()?;
        old_orders::call_off(&mut shape, self.values())?;
        if self.outline.renewed.contains(&var) {
            old_orders::declare(&mut shape, self.values())?;
        }
        if let Shape::Timer(cell) = &mut shape
            && let Some(Delivery { schedule, target, item }) = Delivery::of(cell)
        {
            let room = self.outline.get(target).map(|(_, room)| room);
            let is_right = matches!(room, None | Some(Room::Bag(_) | Room::Queue(_)));
            ensure!(is_right, "{target} is the timer's target, and is not a bag or queue");
            let item = if has_priority(&item) { item } else { self.item_for(target, item)? };
            *cell = within_limit(Delivery { schedule, target, item }.to_cell())?;
        }
        match shape {
            Shape::Table | Shape::RecordTable => self.maps.create(var, shape, part),
            // Timers that are due together fire in the order of their versions.
            Shape::Timer(_) => {
                self.clock = self.clock.next();
                part.push(Mutation::Create(var, shape, self.clock));
            }
            _ => part.push(Mutation::Create(var, shape, FIRST)),
        }
        Ok(())
    }

    fn fill(&mut self, var: VarId, line: &mut Line, part: &mut Vec<Mutation>) -> Result<()> {
        count_suffix(line)?;
        let content = self.values().take(line)?;
        self.refer_to(content.refs());
        if let Content::Value(value) = &content {
            self.check_handles(value)?;
        }
        let created = self.outline.get(var).filter(|(line, _)| *line < self.lines.number);
        let (created_on, room) = created.with_context(|| format!("{var} is not yet created"))?;
        let misfit = || anyhow!("{var} cannot hold that, since line {created_on} creates {room}");
        match (room, content) {
            (&Room::Array { len, of_counts }, content) => {
                let index = natural(&field(line, "at")?)? as u64;
                ensure!(index < len && matches!(content, Content::Count(_)) == of_counts, misfit());
                let is_new = self.elements.entry(var).or_default().insert(index);
                ensure!(is_new, "element {index} of {var} is given twice");
                part.push(Mutation::Cell(var.at(index), Cell { version: FIRST, content }));
            }
            (Room::Records, Content::Value(list)) => {
                self.maps.fill_records(&self.outline, var, (&list, take_schedule(line)?), part)?
            }
            (Room::Map, content) => match (index_in_map(line)?, content) {
                (at, Content::Value(list)) => {
                    self.maps.fill(&self.outline, (var, at), (&list, take_schedule(line)?), part)?
                }
                // The map's counts are derived from its entries.
                (Some(..Shape::TABLE_COUNTERS), Content::Count(_)) => {}
                _ => bail!(misfit()),
            },
            (Room::Bag(None), Content::Value(job)) if line.contains_key("job") => {
                let letters = dead_letters_of(var);
                // A work queue that is being reclaimed may have lost its letters already.
                let is_garbage = self.outline.is_of_garbage(var);
                match self.outline.get(letters) {
                    Some((_, Room::Queue(None))) if is_garbage || self.outline.holds_jobs(var) => {}
                    None if is_garbage && line.get("state").is_none_or(|it| it != "dead") => {}
                    // A dead job goes with its letter, but release 0.3 dumped it all the same.
                    None if is_garbage => {
                        line.clear();
                        return Ok(());
                    }
                    _ => bail!("{var} cannot hold a job, since it is not the bag of a work queue"),
                }
                self.clock = self.clock.next();
                self.queues.add((var, self.clock), &job, (self.lines.number, line), part)?
            }
            (&(Room::Bag(capacity) | Room::Queue(capacity)), Content::Value(item)) => {
                let item = self.item_for(var, item)?;
                let count = self.put(var, item.clone(), part);
                ensure!(capacity.is_none_or(|capacity| count <= capacity), "{var} is full");
                if self.outline.with_jobs.contains(&bag_of(var)) {
                    self.queues.note_letter(var.at(self.clock.0), item);
                }
            }
            _ => bail!(misfit()),
        }
        Ok(())
    }

    /// Adds an item to a bag or queue, and returns how many that then has.
    fn put(&mut self, var: VarId, item: Value, part: &mut Vec<Mutation>) -> i64 {
        let count = self.lengths.entry(var).or_default();
        (*count, self.clock) = (*count + 1, self.clock.next());
        let length = Cell { version: self.clock, content: Content::Count(*count) };
        part.extend([
            Mutation::Item(var.at(self.clock.0), Some(item)),
            Mutation::Cell(var.head(), length),
        ]);
        *count
    }

    /// An item as `target` stores it. A job that does not say how often it was tried is a new one.
    fn item_for(&self, target: VarId, item: Value) -> Result<Value> {
        let mut suffix = item.bytes();
        if !self.outline.holds_jobs(target) || rmpv::decode::read_value_ref(&mut suffix).is_err() {
            return Ok(item);
        }
        if suffix.is_empty() {
            let bytes = [item.bytes(), &NO_TRIES].concat();
            return within_limit(Value::new(&bytes, item.refs().into()));
        }
        ensure!(suffix.len() == NO_TRIES.len(), BAD_SUFFIX);
        Ok(item)
    }

    fn check_handles(&mut self, value: &Value) -> Result<()> {
        let refs = BTreeSet::from_iter(value.refs());
        handles_in(value).into_iter().try_for_each(|id| {
            ensure!(refs.contains(&id.variable()), "it holds the handle {id}, which `refs` lacks");
            self.check_handle(id)
        })
    }

    fn check_handle(&mut self, id: Id) -> Result<()> {
        match self.outline.check(id) {
            Err(why) if self.outline.is_vouched_for(id.variable()) => {
                let line = self.lines.number;
                self.misfit.get_or_insert(format!("On line {line}, {why}. It is kept as it is."));
                Ok(())
            }
            checked => checked,
        }
    }

    fn refer_to(&mut self, vars: &[VarId]) {
        // A root may list a copy that its host has dropped.
        for var in vars.iter().filter(|&&it| self.outline.get(it).is_none() && !it.is_disposable())
        {
            self.dangling.entry(*var).or_insert(self.lines.number);
        }
    }

    /// What is odd about the dump, once it has been read. That is no error, since a cluster can hold
    /// such things too.
    pub fn warning(&self) -> Option<String> {
        let new_letter = self.queues.without_letter.map(|line| {
            format!(
                "No dead letter is equal to the dead job on line {line}, so it gets a new letter."
            )
        });
        [self.dangling_warning(), self.misfit.clone(), new_letter]
            .into_iter()
            .flatten()
            .reduce(|first, second| format!("{first} {second}"))
    }

    fn dangling_warning(&self) -> Option<String> {
        let (var, line) = self.dangling.iter().min_by_key(|&(var, line)| (line, var))?;
        let missing = counted(self.dangling.len() as u64, "variable");
        Some(format!(
            "The dump refers to {missing} that it never creates, such as {var} on line {line}."
        ))
    }

    fn values(&self) -> Values {
        Values(self.cluster)
    }
}

/// Reads the first line, which gives the cluster and the time.
fn title(lines: &mut Lines) -> Result<(ClusterId, u64)> {
    let line = &mut lines.next().context("the file is empty")?.map_err(|why| {
        anyhow!("{why:#}. So the file is no dump, and if it is a backup then its header is garbled")
    })?;
    let version = natural(&field(line, TITLE).context("it does not begin a dump")?)?;
    ensure!(version as u64 == VERSION, "it is a dump of version {version}, from a later release");
    let cluster = hexadecimal(line, "cluster")?;
    let taken_at = natural(&field(line, "taken_at")?)? as u64;
    expect_no_more(line).map(|()| (ClusterId(cluster), taken_at))
}

fn index_in_map(line: &mut Line) -> Result<Option<u64>> {
    line.contains_key("at").then(|| hexadecimal(line, "at")).transpose()
}

fn hexadecimal(line: &mut Line, key: &str) -> Result<u64> {
    let number = field(line, key)?.as_str().and_then(|it| u64::from_str_radix(it, 16).ok());
    number.with_context(|| format!("`{key}` is not text of at most 16 hexadecimal digits"))
}

/// Every field that is understood is removed from its line.
fn expect_no_more(line: &Line) -> Result<()> {
    line.keys().next().map_or(Ok(()), |key| bail!("`{key}` has no meaning there"))
}
