//! Giving the ordered maps of release 0.3 the present order, since a restore builds their trees anew in any case.
//!
//! A map keeps its order if its records leave the types of its fields in doubt. Its ranges are then checked as before.

use std::collections::HashMap;

use anyhow::Result;
use tessel::Dynamic;
use tessel::binding::{self, Findings, OrderedLayout};
use tessel_wire::{Content, Shape, VarId};

use super::field;
use super::lines::Lines;
use super::outline::Outline;
use super::values::{Values, variable};
use crate::json::to_json;

/// What the records of each such map show, by its record map. It skips the lines that cannot be read.
pub fn findings_in(
    lines: &mut Lines,
    outline: &Outline,
    values: Values,
) -> HashMap<VarId, Findings> {
    let mut all = HashMap::<_, Findings>::new();
    for line in lines {
        _ = line.and_then(|mut line| {
            let Some(layout) = outline.orders_of(variable(&field(&mut line, "in")?)?) else {
                return Ok(());
            };
            let pairs = binding::decode(&values.take_value(&mut line)?).unwrap_or(Dynamic::Nil);
            for pair in pairs.as_array().into_iter().flatten() {
                all.entry(layout.records.variable()).or_default().note(layout, &pair[0], &pair[1]);
            }
            Ok(())
        });
    }
    all
}

/// Adds an empty list of number fields to the layout of such a map.
pub fn declare(shape: &mut Shape, values: Values) -> Result<()> {
    if let Shape::One(Content::Value(root)) = shape
        && let Some(Dynamic::Array(mut layout)) = binding::decode(root)
    {
        layout.truncate(2);
        layout.push(Dynamic::Array(Vec::new()));
        *root = values.encode(&to_json(&layout.into()), &[])?;
    }
    Ok(())
}

/// Takes any alteration out of an ordered map's layout. What that had built is left as garbage.
pub fn call_off(shape: &mut Shape, values: Values) -> Result<()> {
    if let Shape::One(Content::Value(root)) = shape
        && !root.refs().is_empty()
        && OrderedLayout::stored_in(root).is_some_and(|it| it.pending.is_some())
        && let Some(Dynamic::Array(mut layout)) = binding::decode(root)
    {
        layout.pop();
        *root = values.encode(&to_json(&layout.into()), &[])?;
    }
    Ok(())
}
