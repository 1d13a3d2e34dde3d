//! Saying how a map is to be altered, and working out the orders that it will then have.

use std::collections::BTreeSet;

use tessel_wire::HostId;

use super::super::Schema;
use super::super::layout::{NewRecords, Order, OrderedLayout, Pending};
use super::super::typed_fields::TypedFields;
use super::Choices;
use crate::key::sorting::Collation;
use crate::kinds::record_map::layout::RecordLayout;
use crate::{Error, Result, Tessel};

/// Some changes to a [`TOrderedMap`](crate::TOrderedMap), which [`Tessel::alter`](crate::Tessel::alter) makes together.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Alteration {
    pub(super) resumes: bool,
    pub(super) cancels: bool,
    added: Vec<(String, Vec<String>)>,
    dropped: Vec<String>,
    rebuilt: Vec<String>,
    counters: Vec<String>,
    /// An empty list stands for all that a new spread map would have.
    hosts: Option<Vec<HostId>>,
    prefix_len: Option<usize>,
    choices: Choices,
    /// What the records' type shows of the fields of the added indexes.
    typed: TypedFields,
    asks_about_digits: bool,
}

impl Alteration {
    /// Changes nothing, except that it gives a map of release 0.3 the present order.
    pub fn new() -> Self {
        Self::default()
    }

    /// Finishes the alteration that is under way, if one is. It takes no changes of its own.
    pub fn resume(self) -> Self {
        Self { resumes: true, ..self }
    }

    /// Calls off the alteration that is under way, if one is. It takes no changes of its own.
    pub fn cancel(self) -> Self {
        Self { cancels: true, ..self }
    }

    /// Adds an index, unless the map has just that one. To give an index other fields, drop it too.
    pub fn add_index(mut self, name: &str, fields: &[&str]) -> Self {
        self.added.push((name.into(), fields.iter().map(|&field| field.into()).collect()));
        self
    }

    /// Drops an index, and frees its memory.
    pub fn drop_index(mut self, name: &str) -> Self {
        self.dropped.push(name.into());
        self
    }

    /// Builds an index anew from the records. The old one answers until then.
    pub fn rebuild_index(mut self, name: &str) -> Self {
        self.rebuilt.push(name.into());
        self
    }

    /// Makes a field a counter. Every record must have it, as an integer that is not negative.
    ///
    /// This and the next three copy the records, so the map takes twice its memory until the alteration ends.
    pub fn counter(mut self, field: &str) -> Self {
        self.counters.push(field.into());
        self
    }

    /// Gives the map a part on [every host](Tessel::spread_hosts).
    pub fn spread(self) -> Self {
        Self { hosts: self.hosts.or(Some(Vec::new())), ..self }
    }

    /// Gives the map a part on each of `hosts`, or on every host if there are none.
    pub fn spread_over(self, hosts: &[HostId]) -> Self {
        Self { hosts: Some(hosts.into()), ..self }
    }

    /// See [`Schema::partition_by`]. Cursors and bookmarks from before are refused, as they are once a partitioned
    /// map has another number of parts.
    pub fn partition_by(self, items: usize) -> Self {
        Self { prefix_len: Some(items), ..self }
    }

    /// See [`Schema::number`]. Any index that has sorted the field as text is rebuilt.
    pub fn number(mut self, field: &str) -> Self {
        self.choices.numbers.push(field.into());
        self
    }

    /// Says that an indexed field is text, though it may look like numbers. A map of release 0.3 may need that. So does
    /// a field that was declared a number, as it gets its only index.
    pub fn text(mut self, field: &str) -> Self {
        self.choices.texts.push(field.into());
        self
    }

    /// Says that no value of 16 bytes which the map is to sort by is an `i128` or a `u128`.
    pub fn bytes(mut self) -> Self {
        self.choices.has_bytes = true;
        self
    }

    /// Refuses to index text that looks like numbers, unless it has been declared one or the other. An operator needs
    /// that, since the records' type is not at hand.
    #[doc(hidden)]
    pub fn asking_about_digits(self) -> Self {
        Self { asks_about_digits: true, ..self }
    }

    /// Every field that it names.
    #[doc(hidden)]
    pub fn fields(&self) -> Vec<&str> {
        let indexed = self.added.iter().flat_map(|(_, fields)| fields);
        indexed.chain(&self.counters).chain(&self.choices.numbers).map(String::as_str).collect()
    }

    /// Takes in which fields the records' type is `known` to have, which of them hold decimals, and which have a default
    /// other than nil.
    #[doc(hidden)]
    pub fn typed(mut self, known: &[String], decimals: &[String], defaulted: &[String]) -> Self {
        let [known, decimals, defaulted] = [known, decimals, defaulted]
            .map(|all| Vec::from_iter(all.iter().filter(|it| self.indexes_by(it)).cloned()));
        self.typed.known.extend(known);
        self.typed.decimals.extend(decimals);
        self.typed.defaulted.extend(defaulted);
        self
    }

    /// Whether an index of the map has this field, and is not dropped.
    fn keeps_index_on(&self, field: &String, layout: &OrderedLayout) -> bool {
        layout.orders.iter().any(|it| it.fields.contains(field) && !self.dropped.contains(&it.name))
    }

    /// Whether it adds an index that has this field.
    fn indexes_by(&self, field: &str) -> bool {
        self.added.iter().flat_map(|(_, fields)| fields).any(|it| it == field)
    }

    /// Whether it does only one of beginning, resuming and cancelling.
    pub(super) fn has_one_aim(&self) -> bool {
        let begins = !(self.dropped.is_empty() && self.builds_nothing());
        [begins, self.resumes, self.cancels].into_iter().filter(|&it| it).count() <= 1
    }

    fn builds_nothing(&self) -> bool {
        let keeps_tables =
            self.counters.is_empty() && self.hosts.is_none() && self.prefix_len.is_none();
        keeps_tables
            && self.added.is_empty()
            && self.rebuilt.is_empty()
            && self.choices == Choices::default()
    }

    /// The same, with the hosts that it stands for in this cluster.
    pub(super) async fn with_hosts_of(&self, tessel: &Tessel) -> Result<Self> {
        let hosts = match &self.hosts {
            None => return Ok(self.clone()),
            Some(hosts) if hosts.is_empty() => tessel.spread_hosts().await?,
            Some(hosts) => hosts.clone(),
        };
        check_hosts(tessel, &hosts).await?;
        Ok(self.clone().spread_over(&hosts))
    }

    /// What it makes of a map. The orders that have to be built have no trees yet.
    pub(super) fn plan(
        &self,
        layout: &OrderedLayout,
        tables: &RecordLayout,
    ) -> Result<Pending, String> {
        let (keys, mut orders) = (&layout.orders[0], self.orders_after(layout)?);
        let indexes = orders[1..].iter().map(|it| (it.name.clone(), it.fields.clone())).collect();
        let records = self.records_after(tables)?;
        let RecordLayout { counters, prefix_len, .. } =
            records.as_ref().map_or(tables, |it| &it.tables).clone();
        Schema { indexes, counters, prefix_len, ..Schema::new() }.check()?;
        let placing =
            records.as_ref().map(|it| RecordLayout::placing_of(prefix_len, it.hosts.len()));
        let placing = placing.filter(|&it| it != tables.placing()).unwrap_or(keys.placing);
        let choices = self.choices_for(&orders, layout)?;
        let is_indexed = |field: &&String| orders.iter().any(|it| it.fields.contains(field));
        let kept = keys.required.iter().filter(is_indexed);
        let required =
            Vec::from_iter(BTreeSet::from_iter(kept.chain(&self.typed.defaulted).cloned()));
        let is_inferred = |it: &&String| {
            (keys.inferred.contains(it) || !keys.numbers.contains(it))
                && !self.choices.numbers.contains(it)
        };
        let inferred = Vec::from_iter(choices.numbers.iter().filter(is_inferred).cloned());
        let only_drops = self.builds_nothing() && !self.dropped.is_empty();
        for order in &mut orders {
            let is_declared = |it| {
                choices.numbers.contains(it) != keys.numbers.contains(it)
                    || required.contains(it) != keys.required.contains(it)
            };
            let is_outdated = keys.collation == Collation::V0_3 && !only_drops;
            if is_outdated
                || records.is_some()
                || order.fields.iter().any(is_declared)
                || self.rebuilt.contains(&order.name)
            {
                (order.trees, order.collation) = (Vec::new(), Collation::V0_4);
            }
            (order.numbers, order.placing) = (choices.numbers.clone(), placing);
            (order.inferred, order.required) = (inferred.clone(), required.clone());
        }
        Ok(Pending { id: crate::link::random() as u32, orders, records, choices })
    }

    /// The record tables that the map needs, unless it has such.
    fn records_after(&self, old: &RecordLayout) -> Result<Option<NewRecords>, String> {
        let mut counters = [&old.counters[..], &self.counters].concat();
        counters.sort();
        counters.dedup();
        let (hosts, prefix_len) = (
            self.hosts.clone().unwrap_or_else(|| old.hosts()),
            self.prefix_len.unwrap_or(old.prefix_len),
        );
        // Such a map could not tell an earlier cursor from its own.
        if prefix_len == 0 && old.prefix_len > 0 {
            return Err(
                "a map that is partitioned stays so; partition it by more items instead".into()
            );
        }
        let is_new =
            (&hosts, &counters, prefix_len) != (&old.hosts(), &old.counters, old.prefix_len);
        Ok(is_new.then(|| NewRecords {
            hosts,
            tables: RecordLayout { parts: Vec::new(), counters, prefix_len },
        }))
    }

    fn orders_after(&self, layout: &OrderedLayout) -> Result<Vec<Order>, String> {
        let mut orders = layout.orders.clone();
        self.dropped.iter().try_for_each(|name| layout.index(name).map(drop))?;
        self.rebuilt.iter().try_for_each(|name| layout.index(name).map(drop))?;
        orders.retain(|order| !self.dropped.contains(&order.name));
        for (name, fields) in self.added.iter().cloned() {
            match orders[1..].iter().find(|order| order.name == name) {
                Some(same) if same.fields == fields => {}
                Some(other) => {
                    return Err(format!(
                        "the index `{name}` has the fields {:?}; to change them, drop it as you add it",
                        other.fields
                    ));
                }
                None => orders.push(Order {
                    name,
                    fields,
                    trees: Vec::new(),
                    collation: Collation::V0_4,
                    numbers: Vec::new(),
                    inferred: Vec::new(),
                    required: Vec::new(),
                    is_added: true,
                    placing: 0,
                }),
            }
        }
        Ok(orders)
    }

    /// Its own choices, with the number fields that the map has already.
    fn choices_for(&self, orders: &[Order], layout: &OrderedLayout) -> Result<Choices, String> {
        let Choices { mut numbers, mut texts, has_bytes } = self.choices.clone();
        let is_indexed = |name: &String| orders.iter().any(|order| order.fields.contains(name));
        if let Some(name) = numbers.iter().chain(&texts).find(|name| !is_indexed(name)) {
            return Err(format!("no index of the map has the field `{name}`"));
        }
        if let Some(name) = texts.iter().find(|name| numbers.contains(name)) {
            return Err(format!("the field `{name}` is given as a number and as text"));
        }
        numbers.extend(self.typed.decimals.iter().filter(|it| !texts.contains(it)).cloned());
        let (keys, old) = (&layout.orders[0], layout.fields());
        // The type that gives a field its first index outweighs an earlier type, but not a declaration.
        let is_retyped = |name: &String| {
            self.typed.known.contains(name)
                && !old.contains(&name[..])
                && keys.inferred.contains(name)
        };
        let stays = |name: &&String| {
            !is_retyped(name) && (!texts.contains(name) || self.keeps_index_on(name, layout))
        };
        numbers.extend(keys.numbers.iter().filter(stays).cloned());
        if let Some(name) = texts.iter().find(|name| numbers.contains(name)) {
            return Err(format!(
                "the field `{name}` is a number; to sort it as text, first drop its indexes"
            ));
        }
        if !self.asks_about_digits {
            let added = self.added.iter().flat_map(|(_, fields)| fields);
            texts.extend(
                added.filter(|it| !old.contains(&it[..]) && !numbers.contains(it)).cloned(),
            );
        }
        numbers.sort();
        numbers.dedup();
        Ok(Choices { numbers, texts, has_bytes })
    }
}

/// Fails unless the cluster has all these hosts.
pub(super) async fn check_hosts(tessel: &Tessel, hosts: &[HostId]) -> Result<()> {
    let all = tessel.hosts().await?;
    match hosts.iter().find(|host| !all.contains(host)) {
        Some(host) => Err(Error::Invalid(format!("the cluster has no host {host} for variables"))),
        None => Ok(()),
    }
}
