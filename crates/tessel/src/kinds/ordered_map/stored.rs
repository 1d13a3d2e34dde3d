//! The value in an ordered map's own variable. A map with the order of release 0.3 has only the first two items.

use std::mem::take;

use serde::{Deserialize, Serialize};
use tessel_wire::{ClusterId, HostId, Value, VarId};

use super::alter::Choices;
use super::layout::{NewRecords, Order, OrderedLayout, Pending};
use crate::key::sorting::Collation;
use crate::kinds::record_map::layout::RecordLayout;
use crate::{AnyHandle, Dynamic, Id, Kind, Result, binding, value};

const REQUIRED: &str = "required";
const INFERRED: &str = "inferred";

/// The stored name of the keys' order, which lists the [required](Order::required) and the [inferred](Order::inferred)
/// fields, as in `required 4 rank`. The number is the length of the field's name.
///
/// A client of release 0.5 refuses a layout with one more item, and its alterations prune the list of numbers. But it
/// stores this name as it has found it.
pub(super) fn name_of_keys<'a>(
    required: impl IntoIterator<Item = &'a String>,
    inferred: impl IntoIterator<Item = &'a String>,
) -> String {
    let required = required.into_iter().map(|field| (REQUIRED, field));
    let all = required.chain(inferred.into_iter().map(|field| (INFERRED, field)));
    all.map(|(kind, field)| format!("{kind} {} {field}", field.len())).collect()
}

/// The fields of one kind in a [`name_of_keys`].
fn listed_in<'a>(mut name: &'a str, wanted: &str) -> Option<Vec<&'a str>> {
    let mut fields = Vec::new();
    while let Some((kind, rest)) = name.split_once(' ') {
        let (length, rest) = rest.split_once(' ')?;
        let (field, rest) = rest.split_at_checked(length.parse().ok()?)?;
        fields.extend((kind == wanted).then_some(field));
        name = rest;
    }
    Some(fields)
}

/// The record map, the orders, the number fields, the epoch and any alteration.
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
    numbers: &'a [String],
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
                choices: Choices { numbers, texts, has_bytes: bytes },
            }),
            None => None,
        };
        let is_sound = epoch >= 0 && orders.iter().all(|order| !order.trees.is_empty());
        is_sound.then(|| Self::new(records, orders, epoch, pending))
    }

    /// What the variable of `map` holds if it has this layout.
    pub(super) fn to_value(&self, map: &AnyHandle, cluster: ClusterId) -> Result<Value> {
        let keys = &self.orders[0];
        let numbers = (keys.collation != Collation::V0_3).then_some(&keys.numbers);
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
                numbers: &choices.numbers,
                texts: &choices.texts,
                bytes: choices.has_bytes,
            });
        match (numbers, self.epoch, pending) {
            (None, 0, None) => value::encode(&(records, orders), cluster),
            (_, 0, None) => value::encode(&(records, orders, numbers), cluster),
            (_, epoch, pending) => {
                value::encode(&(records, orders, numbers, epoch, pending), cluster)
            }
        }
    }
}

fn orders_in(mut stored: Vec<StoredOrder>, numbers: Option<Vec<String>>) -> Option<Vec<Order>> {
    let collation = if numbers.is_some() { Collation::V0_4 } else { Collation::V0_3 };
    let (numbers, name) = (numbers.unwrap_or_default(), take(&mut stored.first_mut()?.0));
    // Release 0.5 may have dropped a field's last index since, and then the field is no number either.
    let listed = |kind, stays: &dyn Fn(&String) -> bool| {
        let fields = listed_in(&name, kind)?.into_iter().map(String::from);
        Some(Vec::from_iter(fields.filter(stays)))
    };
    let required = listed(REQUIRED, &|field| stored.iter().any(|order| order.1.contains(field)))?;
    let inferred = listed(INFERRED, &|field| numbers.contains(field))?;
    let order = |StoredOrder(name, fields, trees, is_added, placing)| {
        let trees = trees.iter().map(|tree| Some(binding::unheld(tree)?.id().var));
        let trees = trees.collect::<Option<_>>()?;
        let (numbers, inferred, required) = (numbers.clone(), inferred.clone(), required.clone());
        Some(Order {
            name,
            fields,
            trees,
            collation,
            numbers,
            inferred,
            required,
            is_added,
            placing,
        })
    };
    stored.into_iter().map(order).collect()
}

fn stored_orders(orders: &[Order], map: &AnyHandle) -> Dynamic {
    let handle = |&var: &VarId| map.part(Id { kind: Kind::Map, var, extent: 0 }).to_dynamic();
    let stored = |order: &Order| {
        let fields = order.fields.iter().map(String::as_str).collect();
        let name = match order.fields.is_empty() {
            true => name_of_keys(&order.required, &order.inferred),
            false => order.name.clone(),
        };
        let items = [name.into(), fields, order.trees.iter().map(handle).collect()];
        let more = (order.is_added || order.placing != 0)
            .then(|| [order.is_added.into(), order.placing.into()]);
        Dynamic::Array(items.into_iter().chain(more.into_iter().flatten()).collect())
    };
    orders.iter().map(stored).collect()
}
