//! Reading a dump back, as the mutations that a backup is made of.
//!
//! A person may have edited it, and a host applies mutations without checking them. So every line
//! is checked here, and one that does not fit is an error.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value as Json, json};
use tessel::{Id, binding};
use tessel_wire::log::Mutation;
use tessel_wire::{
    Cell, ClusterId, Content, Delivery, Due, HostId, Shape, Timestamp, Value, VarId, WallTime,
    limits,
};

use super::values::{Values, natural, variable};
use super::{Line, TITLE, VERSION};
use crate::json::text;
use crate::output::counted;

/// A part ends with the first line that takes it past this much text.
const PART_BYTES: usize = 128 << 10;
/// The version of everything but items, and the lengths that count them.
const FIRST: Timestamp = Timestamp(1);

/// A dump that is being read.
pub struct Reader {
    pub cluster: ClusterId,
    /// Seconds since 1970.
    pub taken_at: u64,
    path: PathBuf,
    input: BufReader<File>,
    lines_read: u64,
    bytes_in_part: usize,
    has_ended: bool,
    variables: HashMap<VarId, Room>,
    /// The variables that have been referred to and not yet created, each with the first such line.
    dangling: HashMap<VarId, u64>,
    /// The targets of the armed timers.
    targets: Vec<VarId>,
    /// The names that share each index, with their handles.
    names: BTreeMap<u64, BTreeMap<String, Id>>,
    /// The version of the latest item. An item's index is its version.
    clock: Timestamp,
}

/// What later lines may put in a variable.
enum Room {
    None,
    Array { len: u64, of_counts: bool },
    Table,
    Items { count: i64, capacity: Option<i64> },
}

impl Reader {
    /// Reads the first line, unless the file does not begin as JSON does.
    pub fn open(path: &Path) -> Result<Option<Self>> {
        let file =
            File::open(path).with_context(|| format!("could not open {}", path.display()))?;
        let mut input = BufReader::new(file);
        if !input.fill_buf().is_ok_and(|start| start.starts_with(b"{")) {
            return Ok(None);
        }
        let mut reader = Self {
            cluster: ClusterId::default(),
            taken_at: 0,
            path: path.into(),
            input,
            lines_read: 0,
            bytes_in_part: 0,
            has_ended: false,
            variables: HashMap::new(),
            dangling: HashMap::new(),
            targets: Vec::new(),
            names: BTreeMap::new(),
            clock: FIRST,
        };
        reader.read_line(Self::title)?;
        Ok(Some(reader))
    }

    /// The next part, or `None` once the end of a complete dump has been reached.
    pub fn next_part(&mut self) -> Result<Option<Vec<Mutation>>> {
        let mut part = Vec::new();
        self.bytes_in_part = 0;
        while !self.has_ended && self.bytes_in_part < PART_BYTES {
            self.read_line(|reader, line| reader.body(line, &mut part))?;
        }
        while self.bytes_in_part < PART_BYTES
            && let Some((index, names)) = self.names.pop_first()
        {
            let pair = |(name, id): (_, Id)| json!([name, { "$ref": id.to_string() }]);
            let entry = self.values().encode(&names.into_iter().map(pair).collect(), &[])?;
            self.bytes_in_part += entry.weight();
            let cell = Cell { version: FIRST, content: Content::Value(entry) };
            // A restore puts each name on the host that its index belongs to.
            part.push(Mutation::Cell(VarId::names(HostId(1)).at(index), cell));
        }
        Ok((self.bytes_in_part > 0).then_some(part))
    }

    /// Gives the next line to `take`, which must remove every key from it.
    fn read_line(&mut self, take: impl FnOnce(&mut Self, &mut Line) -> Result<()>) -> Result<()> {
        self.lines_read += 1;
        let read = || {
            let mut text = String::new();
            self.bytes_in_part += self.input.read_line(&mut text)?;
            ensure!(!text.is_empty(), "it is missing, so the dump is cut short");
            let mut line = serde_json::from_str(&text)?;
            take(self, &mut line)?;
            line.keys().next().map_or(Ok(()), |key| bail!("`{key}` has no meaning there"))
        };
        read().with_context(|| format!("line {} of {}", self.lines_read, self.path.display()))
    }

    fn title(&mut self, line: &mut Line) -> Result<()> {
        let version = field(line, TITLE)?;
        ensure!(version == VERSION, "it is a dump of version {version}, from a later release");
        self.cluster = ClusterId(u64::from_str_radix(text(&field(line, "cluster")?)?, 16)?);
        self.taken_at = natural(&field(line, "taken_at")?)? as u64;
        Ok(())
    }

    fn body(&mut self, line: &mut Line, part: &mut Vec<Mutation>) -> Result<()> {
        if let Some(var) = line.remove("create") {
            part.push(self.create(variable(&var)?, line)?);
        } else if let Some(var) = line.remove("in") {
            self.fill(variable(&var)?, line, part)?;
        } else if let Some(name) = line.remove("name") {
            let (name, id) = (text(&name)?, text(&field(line, "is")?)?.parse::<Id>()?);
            self.refer_to(&[id.variable()]);
            let sharers = self.names.entry(binding::index_of_name(name)?).or_default();
            ensure!(sharers.insert(name.into(), id).is_none(), "that name is given twice");
        } else {
            line.remove("end").context("it has none of `create`, `in`, `name` and `end`")?;
            ensure!(self.input.fill_buf()?.is_empty(), "there is more after the end");
            for target in &self.targets {
                let is_wrong = self
                    .variables
                    .get(target)
                    .is_some_and(|room| !matches!(room, Room::Items { .. }));
                ensure!(!is_wrong, "{target} is a timer's target, and is not a bag or queue");
            }
            part.push(Mutation::TimestampBound(self.clock));
            self.has_ended = true;
        }
        Ok(())
    }

    fn create(&mut self, var: VarId, line: &mut Line) -> Result<Mutation> {
        let shape = self.shape(var, line)?;
        self.refer_to(shape.refs());
        self.dangling.remove(&var);
        if let Shape::Timer(cell) = &shape {
            self.targets.extend(cell.refs().first());
        }
        let room = match &shape {
            Shape::One(_) | Shape::Timer(_) => Room::None,
            Shape::Array { len, fill } => Room::Array { len: *len, of_counts: is_count(fill) },
            Shape::Table => Room::Table,
            Shape::Bag | Shape::BoundedBag { .. } | Shape::Queue { .. } => {
                Room::Items { count: 0, capacity: shape.capacity() }
            }
        };
        let is_new = !var.is_inborn() && self.variables.insert(var, room).is_none();
        ensure!(is_new, "{var} exists already");
        Ok(Mutation::Create(var, shape, FIRST))
    }

    fn shape(&self, var: VarId, line: &mut Line) -> Result<Shape> {
        let capacity = |line: &mut Line| line.remove("capacity").as_ref().map(natural).transpose();
        Ok(match text(&field(line, "kind")?)? {
            "cell" => Shape::One(self.values().take(line)?),
            "array" => {
                let len = natural(&field(line, "len")?)? as u64;
                ensure!(len <= limits::ARRAY_LEN, "the array is too long");
                Shape::Array { len, fill: self.values().take(line)? }
            }
            "bag" => capacity(line)?.map_or(Shape::Bag, |capacity| Shape::BoundedBag { capacity }),
            "queue" => Shape::Queue { capacity: capacity(line)? },
            "map" => Shape::Table,
            "timer" if !line.contains_key("due_us") => Shape::Timer(Value::default()),
            "timer" => {
                let due = Due::At(WallTime(serde_json::from_value(field(line, "due_us")?)?));
                let (target, item) =
                    (variable(&field(line, "target")?)?, self.values().take_value(line)?);
                ensure!(target.host == var.host, "a timer must be on its target's host");
                Shape::Timer(Delivery { schedule: due.into(), target, item }.to_cell())
            }
            other => bail!("there is no kind `{other}`"),
        })
    }

    fn fill(&mut self, var: VarId, line: &mut Line, part: &mut Vec<Mutation>) -> Result<()> {
        let content = self.values().take(line)?;
        self.refer_to(content.refs());
        let room =
            self.variables.get_mut(&var).with_context(|| format!("{var} is not yet created"))?;
        let (index, fits) = match (room, &content) {
            (Room::Array { len, of_counts }, _) => {
                let index = natural(&field(line, "at")?)? as u64;
                (index, index < *len && is_count(&content) == *of_counts)
            }
            (Room::Table, _) => {
                let index = u64::from_str_radix(text(&field(line, "at")?)?, 16)?;
                (index, is_count(&content) == (index < Shape::TABLE_COUNTERS))
            }
            (Room::Items { count, capacity }, Content::Value(item)) => {
                (*count, self.clock) = (*count + 1, self.clock.next());
                ensure!(capacity.is_none_or(|capacity| *count <= capacity), "{var} is full");
                let length = Cell { version: self.clock, content: Content::Count(*count) };
                part.push(Mutation::Item(var.at(self.clock.0), Some(item.clone())));
                part.push(Mutation::Cell(var.head(), length));
                return Ok(());
            }
            _ => (0, false),
        };
        ensure!(fits, "{var} cannot hold that there");
        part.push(Mutation::Cell(var.at(index), Cell { version: FIRST, content }));
        Ok(())
    }

    fn refer_to(&mut self, vars: &[VarId]) {
        for var in vars.iter().filter(|var| !self.variables.contains_key(var)) {
            self.dangling.entry(*var).or_insert(self.lines_read);
        }
    }

    /// A sentence about references that lead nowhere, once the dump has been read. They are no
    /// error, since a cluster can hold such a reference too.
    pub fn warning(&self) -> Option<String> {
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

fn field(line: &mut Line, key: &str) -> Result<Json> {
    line.remove(key).with_context(|| format!("it has no `{key}`"))
}

fn is_count(content: &Content) -> bool {
    matches!(content, Content::Count(_))
}

#[test]
fn a_dump_that_is_cut_short_or_badly_edited_is_refused_with_the_line() {
    let start = r#"{"tessel_dump":1,"cluster":"07","taken_at":0}
        {"create":"1.a.1","kind":"array","len":2,"count":0}
        {"create":"1.a.2","kind":"bag","capacity":1}
        {"in":"1.a.2","value":1}"#;
    let load = |rest: &str| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{start}\n{rest}")).unwrap();
        let mut reader = Reader::open(file.path())?.unwrap();
        std::iter::from_fn(|| reader.next_part().transpose())
            .try_for_each(|part| part.map(drop))?;
        anyhow::Ok(reader.warning())
    };
    let ending = |line: &str| load(&format!("{line}\n{{\"end\":true}}"));
    let timer = |target| {
        format!(r#"{{"create":"1.a.3","kind":"timer","due_us":1,"target":"{target}","value":1}}"#)
    };
    assert_eq!(ending(&timer("1.a.2")).unwrap(), None);
    assert!(format!("{:#}", ending(&timer("1.a.1")).unwrap_err()).contains("not a bag or queue"));
    let warning = ending(r#"{"name":"a","is":"var:1.a.9"}"#).unwrap().unwrap();
    assert!(warning.ends_with("such as 1.a.9 on line 5."), "{warning}");
    for (line, complaint) in [
        ("", "cut short"),
        ("{\"end\":true}\n{}", "more after the end"),
        (r#"{"create":"1.a.1","kind":"map"}"#, "exists already"),
        (r#"{"create":"1.a.3","kind":"map","value":1}"#, "`value` has no meaning"),
        (r#"{"in":"1.a.9","value":1}"#, "not yet created"),
        (r#"{"in":"1.a.1","at":2,"count":1}"#, "cannot hold"),
        (r#"{"in":"1.a.1","at":0,"value":1}"#, "cannot hold"),
        (r#"{"in":"1.a.1","at":0,"count":-1}"#, "not a count"),
        (r#"{"in":"1.a.2","value":2}"#, "is full"),
        (r#"{"name":"a","is":"b"}"#, "not an id"),
    ] {
        let error = format!("{:#}", load(line).unwrap_err());
        assert!(error.starts_with("line 5 of") && error.contains(complaint), "{error}");
    }
}
