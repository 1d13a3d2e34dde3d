//! Giving an ordered map new trees in the present order, in place.
//!
//! The records stay where they are. The old trees are [frozen](tessel_worker::respread), which holds every write that
//! would change an order. The new trees are built from the records, and one commit lists them and deletes the old
//! ones. Workers then find those missing, and read the layout again. A rebuild that dies leaves only garbage.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::{HostId, Value, VarId};
use tessel_worker::respread::{Cells, Parts, Plan};
use tessel_worker::tree::{self, Entry};

use super::layout::OrderedLayout;
use crate::key::sorting::{Collation, is_number};
use crate::key::{Placing, wide};
use crate::kinds::record_map::layout::RecordLayout;
use crate::{AnyHandle, Dynamic, Error, Kind, Result, Tessel, Tx, value};

/// The most bytes of pages that one commit writes, besides its last page.
const CHUNK_BYTES: usize = 1 << 20;

/// Release 0.3 stored Rust's wide integers as bytes, which the present order would neither find nor sort.
pub(super) const COPY_INTEGERS: &str = "if its values of 16 bytes are Rust's `i128` or `u128`, scan it in that \
    program and load its entries into a new map; if they are UUIDs or other bytes, run `tessel rebuild` with --bytes";

/// What the stored values cannot show.
#[derive(Clone, Debug, Default)]
pub struct Choices {
    /// The indexed fields whose text is that of decimals.
    pub numbers: Vec<String>,
    /// The indexed fields whose text is only text.
    pub texts: Vec<String>,
    /// Whether each value of 16 bytes is only bytes.
    pub has_bytes: bool,
}

/// What a map's records show of the types of its keys and indexed fields.
#[derive(Default)]
pub struct Findings {
    fields: BTreeMap<String, Evidence>,
    may_have_wide_integers: bool,
}

/// What a field's values show. A later variant outweighs an earlier one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    #[default]
    None,
    Numbers,
    /// Text that spells a number. It may be a decimal, a code or a version.
    Digits,
    NoNumbers,
}

impl Findings {
    /// Takes in one record of a map that has this layout.
    pub fn note(&mut self, layout: &OrderedLayout, key: &Dynamic, record: &Dynamic) {
        self.may_have_wide_integers |= wide::may_be_one(key);
        for name in layout.fields() {
            let field = &record[name];
            self.may_have_wide_integers |= wide::may_be_one(field);
            let evidence = match field.as_str() {
                _ if field.is_nil() => continue,
                _ if !is_number(field) => Evidence::NoNumbers,
                Some(_) => Evidence::Digits,
                None => Evidence::Numbers,
            };
            match self.fields.get_mut(name) {
                Some(known) => *known = evidence.max(*known),
                None => _ = self.fields.insert(name.into(), evidence),
            }
        }
    }

    /// The fields to declare numbers, unless that takes a [choice](Choices).
    pub fn evident_numbers(&self, layout: &OrderedLayout) -> Option<Vec<String>> {
        self.numbers(layout, &Choices::default()).ok()
    }

    /// The fields to declare numbers. It fails if one is in doubt, and has not been chosen.
    fn numbers(&self, layout: &OrderedLayout, choices: &Choices) -> Result<Vec<String>, String> {
        let (fields, keys) = (layout.fields(), &layout.orders[0]);
        let is_old = keys.collation == Collation::V0_3;
        if let Some(name) =
            choices.numbers.iter().chain(&choices.texts).find(|it| !fields.contains(&it[..]))
        {
            return Err(format!("no index of the map has the field `{name}`"));
        }
        if is_old && self.may_have_wide_integers && !choices.has_bytes {
            return Err(COPY_INTEGERS.into());
        }
        let mut numbers = Vec::new();
        for name in fields.into_iter().map(String::from) {
            let evidence = self.fields.get(&name).copied().unwrap_or_default();
            let is_open = is_old && !matches!(evidence, Evidence::Numbers | Evidence::NoNumbers);
            match (choices.numbers.contains(&name), choices.texts.contains(&name)) {
                (true, true) => {
                    return Err(format!("the field `{name}` is given as a number and as text"));
                }
                (true, _) if evidence == Evidence::NoNumbers => {
                    return Err(format!("the field `{name}` has a value that is no number"));
                }
                (false, false) if is_open => {
                    return Err(format!(
                        "the stored values do not show whether the field `{name}` holds decimals; give \
                         `--number {name}` if it does, and otherwise `--text {name}`"
                    ));
                }
                // A write from 1.0 to 1.00 edits no tree of numbers, so the freeze would not hold it.
                (_, true) if keys.numbers.contains(&name) => {
                    return Err(format!(
                        "the field `{name}` is a number; to sort it as text, load the entries into a new map"
                    ));
                }
                (true, _) => numbers.push(name),
                (_, false) if keys.numbers.contains(&name) => numbers.push(name),
                _ => {}
            }
        }
        Ok(numbers)
    }
}

/// Gives a map the present order. Returns for how long its writers were held, unless it had that order already.
pub async fn rebuild(
    tessel: &Tessel,
    map: &AnyHandle,
    choices: &Choices,
) -> Result<Option<Duration>> {
    let root = map.id().var;
    if map.kind() != Kind::OrderedMap {
        return Err(Error::Invalid(format!("{} is not an ordered map", map.id())));
    }
    let list = tessel.atomically(async |tx| Ok(tx.core.read(tx.admit(map)?.key()).await?)).await?;
    let old = OrderedLayout::stored_in(&list).ok_or(Error::Mislabelled(root.head()))?;
    let records = map.part(old.records);
    let tables = tessel.atomically(async |tx| tx.layout_of(&records).await).await?;
    let mut findings = Findings::default();
    let note = |key: &Dynamic, record: &Dynamic| {
        findings.note(&old, key, record);
        Ok(())
    };
    each_record(tessel, &records, note).await?;
    let numbers = findings.numbers(&old, choices).map_err(Error::Invalid)?;
    if old.with_numbers(&numbers) == old {
        return Ok(None);
    }
    let hosts = Vec::from_iter(old.orders[0].trees.iter().map(|tree| tree.host));
    let second_host = second_host(tessel, root.host, &hosts).await?;
    let (_trees, new_list) = tessel
        .atomically(async |tx| {
            let orders =
                old.orders.iter().map(|it| Ok((&it.name, &it.fields, tx.record_tables(&hosts)?)));
            let orders = orders.collect::<crate::Attempt<Vec<_>>>()?;
            let list = value::encode(&(&records, &orders, &numbers), tessel.cluster())?;
            Ok((Vec::from_iter(orders.into_iter().map(|it| it.2)), list))
        })
        .await?;
    let new = OrderedLayout::stored_in(&new_list).ok_or(Error::Mislabelled(root.head()))?;
    let fill = async {
        let (mut findings, mut trees) = (Findings::default(), BTreeMap::<VarId, Vec<Entry>>::new());
        let add = |key: &Dynamic, record: &Dynamic| {
            findings.note(&old, key, record);
            let hash = tables.placed(key, Placing::of(tessel.cluster(), key)?.index);
            let entries = new.entries_for(key, hash, record);
            let entries =
                entries.map_err(|why| Error::Invalid(format!("at the key {key}, {why}")))?;
            for (tree, entry) in entries {
                trees.entry(tree).or_default().push(entry);
            }
            Ok(())
        };
        each_record(tessel, &records, add).await?;
        // The records may have changed before the freeze.
        findings.numbers(&old, choices).map_err(Error::Invalid)?;
        for (tree, entries) in trees {
            write_tree(tessel, tree, entries).await?;
        }
        Ok(())
    };
    let parts = |layout: &OrderedLayout, list| Parts {
        vars: layout.orders.iter().flat_map(|it| it.trees.clone()).collect(),
        list,
    };
    let cells = Cells::Derived { second_host };
    let plan = Plan { whole: root, old: parts(&old, list), new: parts(&new, new_list), cells };
    let fill =
        async { fill.await.map_err(|why: Error| tessel_worker::Error::Invalid(why.to_string())) };
    let held = plan.run_frozen(&tessel.link().worker, tokio::time::sleep, fill).await;
    held.map(Some).map_err(Error::from_core)
}

/// A host other than the map's `own`. A commit on one host is shown before it is durable, and workers would remember
/// what they saw.
async fn second_host(tessel: &Tessel, own: HostId, of_trees: &[HostId]) -> Result<HostId> {
    match of_trees.iter().copied().chain(tessel.hosts().await?).find(|&host| host != own) {
        Some(host) => Ok(host),
        None => tessel.new_host().await,
    }
}

/// Goes through a record map, a page in each transaction. It reads no counts, so those may go on changing.
async fn each_record(
    tessel: &Tessel,
    records: &AnyHandle,
    mut visit: impl FnMut(&Dynamic, &Dynamic) -> Result<()>,
) -> Result<()> {
    let tables = tessel.atomically(async |tx| tx.layout_of(records).await).await?;
    for table in tables.parts.iter().map(|part| part.var) {
        let mut next = Some(RecordLayout::record_index(0));
        while let Some(from) = next {
            let page = async |tx: &Tx| {
                let listing = tx.core.list(table, from).await?;
                let cells = Vec::from_iter(listing.indexes.iter().map(|&index| table.at(index)));
                Ok((tx.core.read_many(&cells).await?, listing.next))
            };
            let cells: Vec<Value>;
            (cells, next) = tessel.atomically(page).await?;
            for cell in cells.iter().filter(|cell| !cell.bytes().is_empty()) {
                let entries: Vec<(Dynamic, Dynamic)> = value::decode(cell, records.id())?;
                entries.iter().try_for_each(|(key, record)| visit(key, record))?;
            }
        }
    }
    Ok(())
}

async fn write_tree(tessel: &Tessel, tree: VarId, entries: Vec<Entry>) -> Result<()> {
    // This thread has to go on renewing the freeze.
    let pages = tokio::task::spawn_blocking(|| tree::build(entries)).await;
    let mut pages = pages.map_err(|why| Error::Invalid(why.to_string()))?;
    while !pages.is_empty() {
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        while let Some((index, page)) = pages.pop_if(|_| bytes < CHUNK_BYTES) {
            bytes += page.weight();
            chunk.push((tree.at(index), page));
        }
        let write = async |tx: &Tx| {
            Ok(chunk.iter().try_for_each(|it| tx.core.write(it.0, it.1.clone()))?)
        };
        tessel.atomically(write).await?;
    }
    Ok(())
}
