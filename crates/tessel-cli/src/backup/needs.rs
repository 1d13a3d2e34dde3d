//! The format that stored data needs. A release that adds a way to store something adds it to
//! [`of`]. Dumps and restores then keep it from the releases that cannot read it.

use anyhow::{Result, bail};
use tessel::Kind;
use tessel::binding::{Collation, OrderedLayout, RecordLayout};
use tessel_wire::jobs::HAS_PRIORITY;
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Format, Shape, Value, VarId};

use super::dump::{handles_in, value_in};

/// A format after 0.3, and something that it added.
type Need = (Format, &'static str);

/// Fails if a cluster of the format `target` cannot hold what this mutation stores.
pub fn check(mutation: &Mutation, target: Format) -> Result<()> {
    match beyond(mutation, target) {
        Some((_, why)) => bail!("{why}, and release {target} cannot hold that"),
        None => Ok(()),
    }
}

/// The format that a mutation needs, and why, if that is later than `target`.
pub fn beyond(mutation: &Mutation, target: Format) -> Option<(Format, String)> {
    let var = mutation.variable().filter(|_| target < Format::NEWEST)?;
    let (format, what) = of(mutation).filter(|it| it.0 > target)?;
    let place = if var == VarId::names(var.host) { "a name".into() } else { var.to_string() };
    Some((format, format!("{place} has {what}, which needs format {format}")))
}

/// The newest thing that a mutation stores.
fn of(mutation: &Mutation) -> Option<Need> {
    let of_content = |content: &Content| match content {
        Content::Value(value) => of_value(value),
        Content::Count(_) => None,
    };
    match mutation {
        Mutation::Create(_, Shape::Array { len: 0, fill: Content::Value(fill) }, _)
            if handles_in(fill)
                .iter()
                .any(|it| matches!(it.kind(), Kind::SpreadVarArray | Kind::SpreadCounterArray)) =>
        {
            Some((Format::V0_4, "a part of an array that has been spread anew"))
        }
        Mutation::Create(_, shape @ Shape::Timer(_), _) if has_priority(&value_in(shape)?) => {
            Some((Format::V0_4, "a job from `put_later` that has a priority"))
        }
        Mutation::Create(_, shape, _) => of_value(&value_in(shape)?),
        Mutation::Cell(_, cell) => of_content(&cell.content),
        Mutation::Cells(_, cells) => cells.iter().filter_map(|it| of_content(&it.content)).max(),
        Mutation::Item(_, item) => of_value(item.as_ref()?),
        _ => None,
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
    if RecordLayout::stored_in(value).is_some_and(|it| it.prefix_len > 0) {
        return Some((Format::V0_5, "the records of a partitioned map"));
    }
    match OrderedLayout::stored_in(value) {
        Some(it) if it.is_altered() => {
            return Some((Format::V0_5, "an ordered map that has been altered"));
        }
        Some(it) if it.orders[0].collation == Collation::V0_4 => {
            return Some((Format::V0_4, "an ordered map with the order of release 0.4"));
        }
        _ => {}
    }
    handles_in(value).into_iter().filter_map(|id| of_kind(id.kind())).max()
}

/// A release can neither list nor restore a handle of a kind that it does not know.
fn of_kind(kind: Kind) -> Option<Need> {
    (kind as u8 > Kind::OrderedMap as u8).then_some((Format::NEWEST, "a new kind of variable"))
}
