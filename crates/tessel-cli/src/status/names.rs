//! What to call the keys that a status lists: a [path](crate::path) from a name if one is found,
//! and otherwise an id. `tessel get` takes either.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use tessel::binding::Order;
use tessel::{Id, Kind};
use tessel_launch::Survey;
use tessel_wire::inspect::Inspection;
use tessel_wire::{ClusterMap, Key, Shape, Value, VarId};

use super::counts;
use crate::inspector::{
    self, Inspector, Reached, entries_in, entry_step, id_from_outline, names_in,
};
use crate::json::to_json;
use crate::output::one_line;
use crate::path::{Path, Root, Step};
use crate::top::Summaries;

/// How often labels are read again, and how often if a key is listed that has none yet.
const NAMES_EVERY: Duration = Duration::from_secs(5);
const NEW_NAMES_EVERY: Duration = Duration::from_secs(1);
/// The most characters that say where in an ordered map a key is.
const PLACE_CHARS: usize = 80;

#[derive(Clone)]
pub struct Label {
    pub path: String,
    pub kind: String,
}

#[derive(Default)]
pub struct Names(BTreeMap<Key, Label>);

impl Names {
    /// Labels `keys`, as far as their hosts answer within `timeout`.
    pub fn read(survey: &Survey, keys: &[Key], summaries: &Summaries, timeout: Duration) -> Self {
        let open = || Inspector::of(survey, timeout);
        let Some(mut inspector) = (!keys.is_empty()).then(open).flatten() else {
            return Self::default();
        };
        let asks: Vec<_> = keys.iter().map(|&key| (key, inspector::VALUE)).collect();
        let inspections = inspector.inspect(&asks);
        // A plain map's entry may have the index of a count, but then it holds a value.
        let is_count = |(key, seen): &(&Key, &Option<Inspection>)| {
            let has_entry =
                |it: &Inspection| it.values.iter().any(|(index, _)| *index == key.index);
            Shape::FIELD_COUNTS.contains(&key.index)
                && seen.as_ref().is_some_and(|it| !has_entry(it))
        };
        let counts = Vec::from_iter(keys.iter().zip(&inspections).filter(is_count).map(|it| *it.0));
        let mut fields = counts::find(&mut inspector, &counts, summaries);
        let mut paths = find_paths(&mut inspector, survey, keys);
        let label = |(&key, inspection): (&Key, Option<Inspection>)| {
            Some((key, label(key, &inspection?, paths.remove(&key), fields.remove(&key))))
        };
        Self(keys.iter().zip(inspections).filter_map(label).collect())
    }

    pub fn of(&self, key: Key) -> Label {
        self.0.get(&key).cloned().unwrap_or_else(|| Label {
            path: match key.index {
                0 => key.var.to_string(),
                index => format!("{}[{index}]", key.var),
            },
            kind: "unknown".to_owned(),
        })
    }
}

/// The labels for a view that is drawn again and again, since finding them may take a long search.
#[derive(Default)]
pub struct NameCache(Option<(Instant, Names)>);

impl NameCache {
    pub fn covering(
        &mut self,
        survey: &Survey,
        keys: &[Key],
        summaries: &Summaries,
        timeout: Duration,
    ) -> &Names {
        self.0.take_if(|(read, names)| match keys.iter().all(|key| names.0.contains_key(key)) {
            true => read.elapsed() > NAMES_EVERY,
            false => read.elapsed() > NEW_NAMES_EVERY,
        });
        let read = || (Instant::now(), Names::read(survey, keys, summaries, timeout));
        &self.0.get_or_insert_with(read).1
    }
}

/// For each key, the nearest handle on it or on the whole of its variable.
fn find_paths(inspector: &mut Inspector, survey: &Survey, keys: &[Key]) -> BTreeMap<Key, Reached> {
    let mut paths = BTreeMap::new();
    let mut wanted: Vec<_> = keys.iter().copied().filter(|key| !key.var.is_inborn()).collect();
    let hosts = if wanted.is_empty() { &[][..] } else { &survey.map.name_hosts };
    inspector.search(hosts.iter().copied(), |reached| {
        let id = reached.id;
        let is_covered = |key: &mut Key| match id.kind() {
            Kind::Var | Kind::Counter => *key == id.key(),
            _ => key.var == id.variable(),
        };
        paths.extend(wanted.extract_if(.., is_covered).map(|key| (key, reached.clone())));
        if wanted.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    paths
}

fn label(
    key: Key,
    inspection: &Inspection,
    found: Option<Reached>,
    field: Option<[Step; 2]>,
) -> Label {
    let label = |path: &Path, kind: &str| Label { path: path.to_string(), kind: kind.to_owned() };
    let cell = inspection.values.iter().find(|(index, _)| *index == key.index);
    let cell = cell.map_or_else(Value::default, |(_, value)| value.clone());
    let reached = found.unwrap_or_else(|| {
        let id = element(id_from_outline(key.var, inspection.outline), key.index);
        Reached::whole(Path::of(Root::Id(id)), id)
    });
    let Reached { path, kind, id, .. } = reached.clone();
    let is_names = key.var == VarId::names(key.host());
    match id.kind() {
        _ if let Some([record, field]) = field => {
            label(&path.then(record).then(field), "counter field")
        }
        _ if let Some(order) = &reached.order => label(&path, &place_in(order, &cell)),
        _ if key == ClusterMap::KEY => label(&path, "cluster map"),
        Kind::VarArray | Kind::CounterArray => {
            let kind = element(id, key.index).kind();
            label(&reached.element(key.index), &kind.to_string())
        }
        Kind::Map if key.index < Shape::TABLE_COUNTERS => match is_names {
            true => label(&path, "list of names"),
            false => label(&path, &kind.to_string()),
        },
        Kind::Map
            if matches!(kind, Kind::RecordMap | Kind::OrderedMap)
                && Shape::FIELD_COUNTS.contains(&key.index) =>
        {
            label(&path, "counter field")
        }
        Kind::Map if is_names => match names_in(&cell).next() {
            Some((name, _)) => label(&Path::of(Root::Name(name)), "name"),
            None => label(&path.then(Step::Hash(key.index)), "free name"),
        },
        Kind::Map => match entries_in(&cell).first() {
            Some((name, _)) => label(&path.then(entry_step(name, key.index)), "map entry"),
            None => label(&path.then(Step::Hash(key.index)), "missing entry"),
        },
        _ => label(&path, &kind.to_string()),
    }
}

/// Which of an ordered map's orders has this cell, and where if that shows.
fn place_in(order: &Order, cell: &Value) -> String {
    let words = match (&order.name[..], order.values_near(cell)) {
        ("", None) => "order of keys".to_owned(),
        ("", Some(key)) => format!("keys near {}", to_json(&key[0])),
        (name, None) => format!("index `{name}`"),
        (name, Some(mut fields)) => {
            fields.pop();
            format!("index `{name}` near {}", to_json(&fields.into()))
        }
    };
    one_line(&words.chars().take(PLACE_CHARS).collect::<String>())
}

/// The id of the element at `index` if `whole` is an array, and otherwise `whole`.
fn element(whole: Id, index: u64) -> Id {
    match whole.kind() {
        Kind::VarArray => inspector::id(Kind::Var, whole.variable(), index),
        Kind::CounterArray => inspector::id(Kind::Counter, whole.variable(), index),
        _ => whole,
    }
}
