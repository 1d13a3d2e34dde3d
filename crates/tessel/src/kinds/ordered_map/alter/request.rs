//! Saying how a map is to be altered, and working out the orders that it will then have.

use super::super::Schema;
use super::super::layout::{Order, OrderedLayout, Pending};
use super::Choices;
use crate::key::sorting::Collation;
use crate::kinds::record_map::layout::RecordLayout;

/// Some changes to a [`TOrderedMap`](crate::TOrderedMap), which [`Tessel::alter`](crate::Tessel::alter) makes together.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Alteration {
    pub(super) resumes: bool,
    pub(super) cancels: bool,
    added: Vec<(String, Vec<String>)>,
    dropped: Vec<String>,
    rebuilt: Vec<String>,
    choices: Choices,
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

    /// See [`Schema::number`]. Any index that has sorted the field as text is rebuilt.
    pub fn number(mut self, field: &str) -> Self {
        self.choices.numbers.push(field.into());
        self
    }

    /// Says that an indexed field of a map of release 0.3 is text, though it may look like numbers.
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
        indexed.chain(&self.choices.numbers).map(String::as_str).collect()
    }

    /// Whether it adds an index that has this field.
    #[doc(hidden)]
    pub fn indexes_by(&self, field: &str) -> bool {
        self.added.iter().flat_map(|(_, fields)| fields).any(|it| it == field)
    }

    /// Whether it does only one of beginning, resuming and cancelling.
    pub(super) fn has_one_aim(&self) -> bool {
        let begins = !(self.dropped.is_empty() && self.builds_nothing());
        [begins, self.resumes, self.cancels].into_iter().filter(|&it| it).count() <= 1
    }

    fn builds_nothing(&self) -> bool {
        self.added.is_empty() && self.rebuilt.is_empty() && self.choices == Choices::default()
    }

    /// What it makes of a map. The orders that have to be built have no trees yet.
    pub(super) fn plan(
        &self,
        layout: &OrderedLayout,
        tables: &RecordLayout,
    ) -> Result<Pending, String> {
        let (keys, mut orders) = (&layout.orders[0], self.orders_after(layout)?);
        let indexes = orders[1..].iter().map(|it| (it.name.clone(), it.fields.clone())).collect();
        Schema { indexes, counters: tables.counters.clone(), ..Schema::new() }.check()?;
        let choices = self.choices_for(&orders, layout)?;
        let only_drops = self.builds_nothing() && !self.dropped.is_empty();
        for order in &mut orders {
            let is_declared = |it| choices.numbers.contains(it) != keys.numbers.contains(it);
            let is_outdated = keys.collation == Collation::V0_3 && !only_drops;
            if is_outdated
                || order.fields.iter().any(is_declared)
                || self.rebuilt.contains(&order.name)
            {
                (order.trees, order.collation) = (Vec::new(), Collation::V0_4);
            }
            order.numbers = choices.numbers.clone();
        }
        Ok(Pending { id: crate::link::random() as u32, orders, choices })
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
                    is_added: true,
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
        numbers.extend(layout.orders[0].numbers.iter().filter(|name| is_indexed(name)).cloned());
        if let Some(name) = texts.iter().find(|name| numbers.contains(name)) {
            return Err(format!(
                "the field `{name}` is a number; to sort it as text, first drop its indexes"
            ));
        }
        if !self.asks_about_digits {
            let (old, added) = (layout.fields(), self.added.iter().flat_map(|(_, fields)| fields));
            texts.extend(
                added.filter(|it| !old.contains(&it[..]) && !numbers.contains(it)).cloned(),
            );
        }
        numbers.sort();
        numbers.dedup();
        Ok(Choices { numbers, texts, has_bytes })
    }
}
