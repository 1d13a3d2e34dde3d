//! The format that stored data needs. A release that adds a way to store something adds it to
//! [`Needs::of`]. Dumps and restores then keep it from the releases that cannot read it.

use std::collections::HashMap;

use anyhow::{Result, bail};
use tessel::Kind;
use tessel::binding::{Collation, OrderedLayout};
use tessel_wire::jobs::HAS_PRIORITY;
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Format, HostId, Shape, Value, VarId, expiry};

use super::dump::{handles_in, value_in};

/// Something that the first release did not have, and the format that added it.
type Need = (Format, &'static str);

/// Checks the mutations of a backup, in which each variable's cells come straight after it.
pub struct Needs {
    target: Format,
    last_tables: HashMap<HostId, VarId>,
}

impl Needs {
    /// For data that a cluster of this format is to hold.
    pub fn within(target: Format) -> Self {
        Self { target, last_tables: HashMap::new() }
    }

    /// Fails if the target cannot hold what this mutation stores.
    pub fn check(&mut self, mutation: &Mutation) -> Result<()> {
        if self.target < Format::NEWEST
            && let Some((format, what)) = self.of(mutation).filter(|it| it.0 > self.target)
            && let Some(var) = mutation.variable()
        {
            let place =
                if var == VarId::names(var.host) { "a name".into() } else { var.to_string() };
            bail!(
                "{place} has {what}, which needs format {format}, and release {} cannot hold that",
                self.target
            );
        }
        Ok(())
    }

    /// The newest thing that a mutation stores.
    fn of(&mut self, mutation: &Mutation) -> Option<Need> {
        let of_content = |content: &Content| match content {
            Content::Value(value) => of_value(value),
            Content::Count(_) => None,
        };
        match mutation {
            Mutation::Create(var, shape @ (Shape::Table | Shape::RecordTable), _) => {
                self.last_tables.insert(var.host, *var);
                (*shape == Shape::RecordTable)
                    .then_some((Format::V0_3, "a part of a record map or an ordered map"))
            }
            Mutation::Create(_, Shape::Array { len: 0, fill: Content::Value(fill) }, _)
                if handles_in(fill).iter().any(|it| {
                    matches!(it.kind(), Kind::SpreadVarArray | Kind::SpreadCounterArray)
                }) =>
            {
                Some((Format::V0_4, "a part of an array that has been spread anew"))
            }
            Mutation::Create(_, shape @ Shape::Timer(_), _) if has_priority(&value_in(shape)?) => {
                Some((Format::V0_4, "a job from `put_later` that has a priority"))
            }
            Mutation::Create(_, shape, _) => of_value(&value_in(shape)?),
            Mutation::Cell(key, cell) => {
                let expires = self.last_tables.get(&key.host()) == Some(&key.var)
                    && matches!(&cell.content, Content::Value(it) if expiry::of(it).is_some());
                of_content(&cell.content)
                    .max(expires.then_some((Format::V0_3, "an entry that expires")))
            }
            Mutation::Cells(_, cells) => {
                cells.iter().filter_map(|it| of_content(&it.content)).max()
            }
            Mutation::Item(_, item) => of_value(item.as_ref()?),
            _ => None,
        }
    }
}

/// Whether a timer's item is a value that is followed by a job's priority.
pub fn has_priority(item: &Value) -> bool {
    trailer_of(item).get(size_of::<i32>()..) == Some(&HAS_PRIORITY)
}

/// What follows the value that an item begins with. Only a work queue's jobs have anything there.
pub fn trailer_of(item: &Value) -> &[u8] {
    let mut rest = item.bytes();
    if rmpv::decode::read_value_ref(&mut rest).is_ok() { rest } else { &[] }
}

fn of_value(value: &Value) -> Option<Need> {
    value.refs().first()?;
    if OrderedLayout::stored_in(value).is_some_and(|it| it.orders[0].collation == Collation::V0_4) {
        return Some((Format::V0_4, "an ordered map with the order of release 0.4"));
    }
    handles_in(value).into_iter().filter_map(|id| of_kind(id.kind())).max()
}

/// A release can neither list nor restore a handle of a kind that it does not know.
fn of_kind(kind: Kind) -> Option<Need> {
    match kind {
        Kind::Copied => Some((Format::V0_3, "a copied variable")),
        Kind::RecordMap => Some((Format::V0_3, "a record map")),
        Kind::OrderedMap => Some((Format::V0_3, "an ordered map")),
        _ if (kind as u8) < Kind::Copied as u8 => None,
        _ => Some((Format::NEWEST, "a new kind of variable")),
    }
}
