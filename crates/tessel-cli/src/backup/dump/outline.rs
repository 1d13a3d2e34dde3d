//! What each variable of a dump is, from a first reading of it.
//!
//! A line's meaning can depend on a later line. A bag holds jobs only if a work queue is made of it,
//! for example. So the outline is drawn up first, and each line is then judged against it.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tessel::binding::{Collation, Findings, OrderedLayout, RecordLayout};
use tessel::{Id, Kind, binding};
use tessel_wire::{Content, Delivery, HostId, Shape, Value, VarId};
use tessel_worker::{Copied, Copies, HostCopy, WorkQueue};

use super::lines::Lines;
use super::references::References;
use super::values::{Values, handles_in, natural, value_in, variable};
use super::{HOSTS, Line, NEEDS, field};
use crate::inspector::{self, parts_in, parts_of_work_queue};
use crate::json::text;
use crate::output::note;

#[derive(Default)]
pub struct Outline {
    /// Each variable, with the first line that creates it.
    variables: HashMap<VarId, (u64, Room)>,
    /// The parts of the spread map that a map is a part of.
    spread_maps: HashMap<VarId, Arc<[Id]>>,
    /// The layout of the record map that a table is a part of.
    record_maps: HashMap<VarId, Arc<RecordLayout>>,
    /// The layout of the ordered map whose records a table has.
    ordered_maps: HashMap<VarId, Arc<OrderedLayout>>,
    /// The ordered maps that are given the present order.
    pub renewed: HashSet<VarId>,
    /// A digest of each lone variable's content, by which the copies of a copied variable are compared.
    digests: HashMap<VarId, u64>,
    vouched_for: HashSet<VarId>,
    /// See [`super::references`].
    remnants: HashSet<VarId>,
    /// The bags that have lines for jobs. The root of such a work queue may have been reclaimed.
    pub with_jobs: HashSet<VarId>,
    /// The highest timestamp in any line for a job.
    pub latest_place: u64,
    /// The last host, if a line names it because it has no variable.
    empty_host: Option<HostId>,
}

/// What a variable can hold.
#[derive(PartialEq)]
pub enum Room {
    Count,
    Value,
    /// A value that is a list of handles on maps or arrays, as that of a spread map or array is.
    Parts(Arc<[Id]>),
    /// A value that refers to the ready jobs and the dead letters, and has no bytes.
    WorkQueue,
    /// A value that lists the parts and the counter fields of a record map.
    Layout(Arc<RecordLayout>),
    /// A value that lists the record map and the trees of an ordered map.
    Orders(Arc<OrderedLayout>),
    /// A value that has no bytes, and refers to the copies of a copied variable.
    Copies(Copies),
    Records,
    /// A table that has a tree of an ordered map. Its cells are derived from the records.
    Tree,
    Array {
        len: u64,
        of_counts: bool,
    },
    /// What is left of a part of this spread array, which has been spread anew.
    Forward(Id),
    Map,
    Bag(Option<i64>),
    Queue(Option<i64>),
    Timer,
}

/// The last host, if this reason of a `needs` line gives it.
pub fn last_host_in(reason: &serde_json::Value) -> Result<Option<HostId>> {
    let host = |count| Ok(HostId(natural(count)?.try_into()?));
    reason.get(HOSTS).map(host).transpose()
}

impl Outline {
    pub fn last_host(&self) -> Option<HostId> {
        self.variables.keys().map(|var| var.host).max().max(self.empty_host)
    }

    /// It skips the lines that cannot be read, since the second reading will report the first.
    pub fn of(lines: &mut Lines, values: Values) -> Self {
        let (mut outline, mut handles) = (Self::default(), HashSet::new());
        let mut references = References::default();
        while let Some(line) = lines.next() {
            let found =
                line.and_then(|line| outline.note(lines.number, line, values, &mut references));
            handles.extend(found.into_iter().flatten());
        }
        outline.remnants = references.into_remnants(|var| outline.variables.contains_key(var));
        outline.tell_copies_from_work_queues();
        outline.find_ordered_maps();
        for id in handles.iter().filter(|id| id.kind() == Kind::SpreadMap) {
            if let Some((_, Room::Parts(parts))) = outline.variables.get(&id.variable()) {
                outline.spread_maps.extend(parts.iter().map(|it| (it.variable(), parts.clone())));
            }
        }
        handles.retain(|&id| outline.check(id).is_ok() && !outline.is_element(id));
        outline.vouched_for = handles.into_iter().map(Id::variable).collect();
        outline
    }

    /// The root of a variable with one copy may look like that of a work queue, but for its stamp.
    fn tell_copies_from_work_queues(&mut self) {
        let as_copies = |(&root, (line, room)): (&VarId, &(u64, Room))| {
            let queue = WorkQueue { root, max_tries: 1 };
            (*room == Room::WorkQueue && *self.get(queue.dead_letters())?.1 == Room::Count)
                .then_some(())?;
            let copies =
                Copies::listed_in(&Value::new(&[], vec![queue.dead_letters(), queue.ready()]))?;
            Some((root, (*line, Room::Copies(copies))))
        };
        let roots = Vec::from_iter(self.variables.iter().filter_map(as_copies));
        self.variables.extend(roots);
    }

    /// Tells the tables that have an ordered map's records from those that have its trees.
    fn find_ordered_maps(&mut self) {
        let mut trees = Vec::new();
        for (root, (_, room)) in &self.variables {
            if let Room::Orders(layout) = room
                && !self.remnants.contains(root)
                && let Some((_, Room::Layout(records))) =
                    self.variables.get(&layout.records.variable())
            {
                self.ordered_maps
                    .extend(records.parts.iter().map(|it| (it.variable(), layout.clone())));
                trees.extend(layout.trees());
            }
        }
        for tree in trees {
            if let Some((_, room @ Room::Records)) = self.variables.get_mut(&tree) {
                *room = Room::Tree;
            }
        }
    }

    pub fn has_old_orders(&self) -> bool {
        self.ordered_maps.values().any(|it| it.orders[0].collation == Collation::V0_3)
    }

    /// Gives [the present order](super::old_orders) to each older map whose `findings` leave no doubt.
    pub fn renew_orders(&mut self, findings: &HashMap<VarId, Findings>) {
        let none = Findings::default();
        for (root, (_, room)) in &self.variables {
            if let Room::Orders(layout) = room
                && layout.orders[0].collation == Collation::V0_3
                && !layout.is_altered()
                && self.vouched_for.contains(root)
            {
                let findings = findings.get(&layout.records.variable()).unwrap_or(&none);
                if !findings.leave_no_doubt(layout) {
                    note(format_args!(
                        "the ordered map {} keeps the order of release 0.3, since its values do not show their \
                         types; some ranges are refused until you run `tessel rebuild` on it",
                        inspector::id(Kind::OrderedMap, *root, 0)
                    ));
                    continue;
                }
                let renewed = Arc::new(layout.with_numbers(&[]));
                let own = self.ordered_maps.values_mut().filter(|it| Arc::ptr_eq(it, layout));
                own.for_each(|it| *it = renewed.clone());
                self.renewed.insert(*root);
            }
        }
    }

    /// Returns the handles in the line.
    fn note(
        &mut self,
        number: u64,
        mut line: Line,
        values: Values,
        references: &mut References,
    ) -> Result<Vec<Id>> {
        if let Some(var) = line.remove("create") {
            let var = variable(&var)?;
            let shape = values.take_shape(var, &mut line)?;
            self.variables.entry(var).or_insert((number, Room::of(var, &shape)));
            // An array's fill keeps nothing alive once no element holds it.
            if !matches!(shape, Shape::Array { len: 1.., .. }) {
                references.add(var, shape.refs());
            }
            if let Shape::Timer(cell) = &shape
                && let Some(delivery) = Delivery::of(cell)
            {
                references.add(delivery.target, &[var]);
            }
            if let Shape::One(content) = &shape {
                self.digests.insert(var, content.digest());
            }
            if let Some((_, Room::Layout(layout))) = self.variables.get(&var) {
                self.record_maps
                    .extend(layout.parts.iter().map(|it| (it.variable(), layout.clone())));
            }
            Ok(value_in(&shape).map(|it| handles_in(&it)).unwrap_or_default())
        } else if let Some(id) = line.get("is") {
            let id: Id = text(id)?.parse()?;
            references.add_name(id.variable());
            Ok(vec![id])
        } else if line.contains_key(NEEDS) {
            let host = line.get("since").map(last_host_in).transpose()?;
            self.empty_host = self.empty_host.max(host.flatten());
            Ok(Vec::new())
        } else {
            let var = variable(&field(&mut line, "in")?)?;
            self.with_jobs.extend(line.contains_key("job").then_some(var));
            self.latest_place = self.latest_place.max(super::jobs::latest_in(&line));
            let value = values.take_value(&mut line)?;
            references.add(var, value.refs());
            Ok(handles_in(&value))
        }
    }

    /// The line that creates a variable, and what the variable can hold.
    pub fn get(&self, var: VarId) -> Option<(u64, &Room)> {
        self.variables.get(&var).map(|(line, room)| (*line, room))
    }

    pub fn holds_jobs(&self, bag: VarId) -> bool {
        matches!(self.get(root_of(bag)), Some((_, Room::WorkQueue)))
    }

    /// Whether a bag may belong to a work queue that has been partly reclaimed.
    pub fn is_of_garbage(&self, bag: VarId) -> bool {
        match self.holds_jobs(bag) {
            true => self.remnants.contains(&root_of(bag)),
            false => !self.is_vouched_for(bag),
        }
    }

    /// The map in which an entry belongs. That is `map`, unless `map` is a part of a spread map.
    pub fn home_of(&self, map: VarId, index: u64) -> VarId {
        let Some(parts) = self.spread_maps.get(&map) else { return map };
        parts[binding::part_of_spread_map(index, parts.len())].variable()
    }

    /// The layout of the record map that `table` is a part of.
    pub fn layout_of(&self, table: VarId) -> Option<&RecordLayout> {
        self.record_maps.get(&table).map(Arc::as_ref)
    }

    /// The layout of the ordered map whose records `table` has.
    pub fn orders_of(&self, table: VarId) -> Option<&OrderedLayout> {
        self.ordered_maps.get(&table).map(Arc::as_ref)
    }

    /// The record tables whose epochs are not zero, with those.
    pub fn epochs(&self) -> Vec<(VarId, i64)> {
        let epochs = self.ordered_maps.iter().map(|(&table, layout)| (table, layout.epoch));
        epochs
            .filter(|&(table, epoch)| {
                epoch != 0 && matches!(self.get(table), Some((_, Room::Records)))
            })
            .collect()
    }

    /// Whether some handle in the dump fits the whole of this variable. If so, the variable is as
    /// it was meant to be, and a handle that does not fit may have been stored so, from text.
    pub fn is_vouched_for(&self, var: VarId) -> bool {
        self.vouched_for.contains(&var)
    }

    fn is_element(&self, id: Id) -> bool {
        let is_cell = matches!(id.kind(), Kind::Var | Kind::MVar | Kind::Counter | Kind::Sem);
        is_cell && matches!(self.get(id.variable()), Some((_, Room::Array { .. })))
    }

    /// Fails if a handle would not work on the variable that it refers to.
    pub fn check(&self, id: Id) -> Result<()> {
        let Some((line, room)) = self.get(id.variable()) else {
            return Ok(());
        };
        let is_remnant = self.remnants.contains(&id.variable());
        let has_lost_stamp = is_remnant && id.kind() == Kind::Copied && *room == Room::WorkQueue;
        ensure!(
            room.suits(id) || has_lost_stamp,
            "the handle {id} does not fit line {line}, which creates {room}"
        );
        if is_remnant {
            return Ok(());
        }
        if let (Kind::Copied, Room::Copies(copies)) = (id.kind(), room) {
            let content =
                |copy: &HostCopy| [copy.stamp, copy.value].map(|it| self.digests.get(&it.var));
            let first = copies.own(Copied(id.variable()));
            // A host may have dropped its copy, which a reader will make again.
            let mut kept = copies.all().iter().filter(|it| content(it) != [None; 2]);
            if let Some(other) = kept.find(|it| content(it) != content(&first)) {
                bail!(
                    "the copies of {id} must be alike, but {} and {} differ from {} and {}",
                    other.stamp.var,
                    other.value.var,
                    first.stamp.var,
                    first.value.var
                );
            }
        }
        if let (Kind::OrderedMap, Room::Orders(layout)) = (id.kind(), room) {
            for tree in layout.trees() {
                let is_tree = matches!(self.get(tree), Some((_, Room::Tree)));
                ensure!(is_tree, "{id} needs {tree} to be created with the kind `records`");
            }
        }
        if id.kind() == Kind::WorkQueue {
            let (ready, dead) = parts_of_work_queue(id);
            self.check(ready).and(self.check(dead))?;
        }
        Ok(())
    }
}

/// Where the root is, if a bag belongs to a work queue.
fn root_of(bag: VarId) -> VarId {
    VarId { serial: bag.serial.wrapping_add(1), ..bag }
}

impl Room {
    pub fn of(var: VarId, shape: &Shape) -> Self {
        let queue = WorkQueue { root: var, max_tries: 1 };
        let is_part =
            |id: &Id| matches!(id.kind(), Kind::Map | Kind::VarArray | Kind::CounterArray);
        match shape {
            Shape::One(Content::Count(_)) => Self::Count,
            Shape::One(Content::Value(value)) if value.refs().is_empty() => Self::Value,
            Shape::One(Content::Value(value)) => match parts_in(value) {
                _ if value.bytes().is_empty()
                    && value.refs() == [queue.dead_letters(), queue.ready()] =>
                {
                    Self::WorkQueue
                }
                parts if !parts.is_empty() && parts.iter().all(is_part) => {
                    Self::Parts(parts.into())
                }
                _ if let Some(copies) = Copies::listed_in(value) => Self::Copies(copies),
                _ if let Some(layout) = RecordLayout::stored_in(value) => {
                    Self::Layout(layout.into())
                }
                _ if let Some(layout) = OrderedLayout::stored_in(value) => {
                    Self::Orders(layout.with_pending(None).into())
                }
                _ => Self::Value,
            },
            Shape::Array { len: 0, fill: Content::Value(fill) }
                if let Some(whole) = binding::decode(fill).as_ref().and_then(binding::unheld)
                    && let Kind::SpreadVarArray | Kind::SpreadCounterArray = whole.kind() =>
            {
                Self::Forward(whole.id())
            }
            Shape::Array { len, fill } => {
                Self::Array { len: *len, of_counts: matches!(fill, Content::Count(_)) }
            }
            Shape::Table => Self::Map,
            Shape::RecordTable => Self::Records,
            Shape::Bag | Shape::BoundedBag { .. } => Self::Bag(shape.capacity()),
            Shape::Queue { capacity } => Self::Queue(*capacity),
            Shape::Timer(_) => Self::Timer,
        }
    }

    fn suits(&self, id: Id) -> bool {
        let extent = id.key().index;
        let capacity = (extent > 0).then(|| extent.try_into().unwrap_or(i64::MAX));
        let array = |len, of_counts| *self == Self::Array { len, of_counts };
        match (id.kind(), self) {
            (
                Kind::Var | Kind::MVar,
                Self::Value
                | Self::Parts(_)
                | Self::WorkQueue
                | Self::Layout(_)
                | Self::Orders(_)
                | Self::Copies(_),
            )
            | (Kind::Counter | Kind::Sem, Self::Count) => extent == 0,
            (Kind::Var | Kind::MVar, Self::Array { len, of_counts: false })
            | (Kind::Counter | Kind::Sem, Self::Array { len, of_counts: true }) => extent < *len,
            (Kind::VarArray, Self::Forward(_)) if extent == 0 => true,
            (Kind::Var | Kind::VarArray, Self::Forward(whole)) => {
                whole.kind() == Kind::SpreadVarArray
            }
            (Kind::Counter | Kind::CounterArray, Self::Forward(whole)) => {
                whole.kind() == Kind::SpreadCounterArray
            }
            (Kind::VarArray, _) => array(extent, false),
            (Kind::CounterArray, _) => array(extent, true),
            (Kind::Chan, _) => array(2, false),
            (Kind::Bag | Kind::BoundedBag, Self::Bag(most)) | (Kind::Queue, Self::Queue(most)) => {
                *most == capacity
            }
            (Kind::Map, Self::Map | Self::Records | Self::Tree)
            | (Kind::OrderedMap, Self::Orders(_))
            | (Kind::RecordMap, Self::Layout(_))
            | (Kind::Copied, Self::Copies(_))
            | (Kind::Timer | Kind::Lease, Self::Timer)
            | (Kind::WorkQueue | Kind::Lease, Self::WorkQueue) => true,
            (Kind::SpreadMap, Self::Parts(parts)) => parts.iter().all(|it| it.kind() == Kind::Map),
            (Kind::SpreadVarArray, Self::Parts(parts)) => share(parts, Kind::VarArray, extent),
            (Kind::SpreadCounterArray, Self::Parts(parts)) => {
                share(parts, Kind::CounterArray, extent)
            }
            _ => false,
        }
    }
}

/// Whether these are the parts of a spread array with `len` elements.
fn share(parts: &[Id], kind: Kind, len: u64) -> bool {
    (0..).zip(parts).all(|(place, part)| {
        let share = len.saturating_sub(place).div_ceil(parts.len() as u64);
        (part.kind(), part.key().index) == (kind, share)
    })
}

impl fmt::Display for Room {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Count => write!(f, "a cell with a `count`"),
            Self::Copies(_) => write!(f, "a copied variable"),
            Self::Records => write!(f, "a part of a record map"),
            Self::Tree => write!(f, "an index, which a restore fills"),
            Self::Value | Self::Parts(_) | Self::Layout(_) | Self::Orders(_) => {
                write!(f, "a cell with a `value` and no `count`")
            }
            Self::WorkQueue => write!(f, "a work queue"),
            Self::Array { len, of_counts: true } => write!(f, "an array of {len} with a `count`"),
            Self::Array { len, of_counts: false } => write!(f, "an array of {len} with a `value`"),
            Self::Forward(whole) => write!(f, "a former part of {whole}"),
            Self::Map => write!(f, "a map"),
            Self::Bag(None) => write!(f, "a bag with no `capacity`"),
            Self::Bag(Some(most)) => write!(f, "a bag with a `capacity` of {most}"),
            Self::Queue(None) => write!(f, "a queue with no `capacity`"),
            Self::Queue(Some(most)) => write!(f, "a queue with a `capacity` of {most}"),
            Self::Timer => write!(f, "a timer"),
        }
    }
}
