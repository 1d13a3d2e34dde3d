//! The value in an ordered map's own variable. A map with the order of release 0.3 has only the first two items.

use serde::{Deserialize, Serialize};
use tessel_wire::{ClusterId, HostId, Value, VarId};

use super::alter::Choices;
use super::layout::{NewRecords, Order, OrderedLayout, Pending};
use crate::key::sorting::Collation;
use crate::kinds::record_map::layout::RecordLayout;
use crate::{AnyHandle, Dynamic, Id, Kind, Result, binding, value};

/// What the name of a [required](Order::required) field begins with, in the list of the number fields. A client of
/// release 0.5 would refuse a layout with one more item, but it passes over a name that no index has.
const REQUIRED: &str = "\0required ";

/// The one list in which both kinds of field are stored.
pub(super) fn declarations<'a>(
    numbers: impl IntoIterator<Item = &'a String>,
    required: impl IntoIterator<Item = &'a String>,
) -> Vec<String> {
    let required = required.into_iter().map(|name| format!("{REQUIRED}{name}"));
    numbers.into_iter().cloned().chain(required).collect()
}

/// The record map, the orders, the [`declarations`], the epoch and any alteration.
#[derive(Deserialize)]
struct Layout(
    Dynamic,
    Vec<StoredOrder>,
    #[serde(default)] Option<Vec<String>>,
    #[serde(default)] i64,
    #[serde(default)] Option<StoredPending>,
);

/// A name, fields, trees, whether an alteration added it, and the placing.
#[derive(Deserialize)]
struct StoredOrder(
    String,
    Vec<String>,
    Vec<Dynamic>,
    #[serde(default)] bool,
    #[serde(default)] u16,
);

/// The hosts, the tables, the counter fields and the length of the prefix.
type StoredRecords<Table> = (Vec<u32>, Vec<Table>, Vec<String>, usize);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredPending {
    id: u32,
    orders: Vec<StoredOrder>,
    records: Option<StoredRecords<Dynamic>>,
    numbers: Vec<String>,
    texts: Vec<String>,
    bytes: bool,
}

#[derive(Serialize)]
struct NewPending<'a> {
    id: u32,
    orders: Dynamic,
    records: Option<StoredRecords<AnyHandle>>,
    numbers: Vec<String>,
    texts: &'a [String],
    bytes: bool,
}

impl OrderedLayout {
    /// The layout that `value` holds, if it holds one.
    pub fn stored_in(value: &Value) -> Option<Self> {
        let Layout(records, orders, numbers, epoch, pending) = value::parse(value).ok()?;
        let records =
            Some(binding::unheld(&records)?.id()).filter(|id| id.kind == Kind::RecordMap)?;
        let orders = orders_in(orders, numbers)?;
        let pending = match pending {
            Some(StoredPending { id, orders, records, numbers, texts, bytes }) => Some(Pending {
                id,
                records: match records {
                    Some((hosts, parts, counters, prefix_len)) => {
                        let parts = parts
                            .iter()
                            .map(|it| Some(binding::unheld(it)?.id()))
                            .collect::<Option<_>>()?;
                        let hosts = hosts.into_iter().map(HostId).collect();
                        Some(NewRecords {
                            hosts,
                            tables: RecordLayout { parts, counters, prefix_len },
                        })
                    }
                    None => None,
                },
                orders: orders_in(orders, Some(numbers.clone()))?,
                choices: Choices { numbers: numbers_in(&numbers), texts, has_bytes: bytes },
            }),
            None => None,
        };
        let is_sound = epoch >= 0 && orders.iter().all(|order| !order.trees.is_empty());
        is_sound.then(|| Self::new(records, orders, epoch, pending))
    }

    /// What the variable of `map` holds if it has this layout.
    pub(super) fn to_value(&self, map: &AnyHandle, cluster: ClusterId) -> Result<Value> {
        let keys = &self.orders[0];
        let numbers = (keys.collation != Collation::V0_3)
            .then(|| declarations(&keys.numbers, &keys.required));
        let (records, orders) = (map.part(self.records), stored_orders(&self.orders, map));
        let pending =
            self.pending.as_ref().map(|Pending { id, orders, records, choices }| NewPending {
                records: records.as_ref().map(|NewRecords { hosts, tables }| {
                    let parts = tables.parts.iter().map(|&part| map.part(part)).collect();
                    (
                        hosts.iter().map(|host| host.0).collect(),
                        parts,
                        tables.counters.clone(),
                        tables.prefix_len,
                    )
                }),
                id: *id,
                orders: stored_orders(orders, map),
                numbers: declarations(&choices.numbers, &orders[0].required),
                texts: &choices.texts,
                bytes: choices.has_bytes,
            });
        match (&numbers, self.epoch, pending) {
            (None, 0, None) => value::encode(&(records, orders), cluster),
            (_, 0, None) => value::encode(&(records, orders, numbers), cluster),
            (_, epoch, pending) => {
                value::encode(&(records, orders, numbers, epoch, pending), cluster)
            }
        }
    }
}

fn numbers_in(declared: &[String]) -> Vec<String> {
    declared.iter().filter(|it| !it.starts_with(REQUIRED)).cloned().collect()
}

fn orders_in(stored: Vec<StoredOrder>, declared: Option<Vec<String>>) -> Option<Vec<Order>> {
    let collation = if declared.is_some() { Collation::V0_4 } else { Collation::V0_3 };
    let declared = declared.unwrap_or_default();
    let order = |StoredOrder(name, fields, trees, is_added, placing)| {
        let trees = trees.iter().map(|tree| Some(binding::unheld(tree)?.id().var));
        let (trees, numbers) = (trees.collect::<Option<_>>()?, numbers_in(&declared));
        let required =
            declared.iter().filter_map(|it| it.strip_prefix(REQUIRED)).map(Into::into).collect();
        Some(Order { name, fields, trees, collation, numbers, required, is_added, placing })
    };
    stored.into_iter().map(order).collect::<Option<Vec<_>>>().filter(|all| !all.is_empty())
}

fn stored_orders(orders: &[Order], map: &AnyHandle) -> Dynamic {
    let handle = |&var: &VarId| map.part(Id { kind: Kind::Map, var, extent: 0 }).to_dynamic();
    let stored = |order: &Order| {
        let fields = order.fields.iter().map(String::as_str).collect();
        let items = [order.name.as_str().into(), fields, order.trees.iter().map(handle).collect()];
        let more = (order.is_added || order.placing != 0)
            .then(|| [order.is_added.into(), order.placing.into()]);
        Dynamic::Array(items.into_iter().chain(more.into_iter().flatten()).collect())
    };
    orders.iter().map(stored).collect()
}
