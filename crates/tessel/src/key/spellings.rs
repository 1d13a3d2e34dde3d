//! Keys whose entries may be stored under more than one spelling.
//!
//! A new entry gets its key's own spelling. An entry that an earlier release or another language has stored under
//! one of the others is still found, and stays where it is.

use std::slice::from_ref;

use super::sorting::Collation;
use super::{Mark, text, wide};
use crate::Dynamic;

/// The spellings of a marked key that are to be looked for first, and then its own.
pub(super) fn split(key: Dynamic) -> (Vec<Dynamic>, Dynamic) {
    if let Some((Mark::Spellings, [others @ .., own])) = Mark::on(&key) {
        return (others.to_vec(), own.clone());
    }
    if !has(&key, Mark::WrappedDecimal) {
        return (Vec::new(), key);
    }
    let as_decimal = |text: &Dynamic| Some(vec![Mark::Decimal.to_dynamic(), text.clone()].into());
    (vec![as_in_0_3(&key)], respelled(&key, Mark::WrappedDecimal, as_decimal))
}

/// A marked key as release 0.3 has it, which takes a wrapped decimal for its text.
pub(crate) fn as_in_0_3(key: &Dynamic) -> Dynamic {
    respelled(key, Mark::WrappedDecimal, |text| Some(text.clone()))
}

/// Each way to spell a marked bound, with its own last. If many parts have several, only the first few of those vary.
pub(crate) fn all(bound: &Dynamic) -> Vec<Dynamic> {
    const MOST: usize = 64;
    match (bound, Mark::on(bound)) {
        (_, Some((Mark::Spellings, spellings @ [_, ..]))) => {
            spellings.iter().flat_map(all).collect()
        }
        (Dynamic::Array(items), None) => {
            let mut tuples = vec![Vec::new()];
            for mut spellings in items.iter().map(all) {
                if tuples.len() * spellings.len() > MOST {
                    spellings.drain(..spellings.len() - 1);
                }
                let longer = |it| tuples.iter().map(move |tuple| [tuple, from_ref(it)].concat());
                tuples = spellings.iter().flat_map(longer).collect();
            }
            tuples.into_iter().map(Dynamic::Array).collect()
        }
        _ => vec![bound.clone()],
    }
}

impl Collation {
    /// A marked key of an ordered map, as its record map has it.
    pub(crate) fn spell(self, marked: &Dynamic) -> Dynamic {
        let mut key = marked.clone();
        wide::settle(self, marked, &mut key);
        with_javascript_times(if self == Self::V0_3 { as_in_0_3(&key) } else { key })
    }
}

/// The same key, which also finds an entry whose instants JavaScript has spelled. A whole second has `.000` there.
fn with_javascript_times(key: Dynamic) -> Dynamic {
    let (others, own) = split(key.clone());
    let padded = respelled(&own, Mark::Time, |given| {
        let time =
            text::time(given.as_str()?).filter(|it| it.contains('T') && !it.contains('.'))?;
        Some(format!("{}.000Z", time.strip_suffix('Z')?).into())
    });
    if padded == own {
        return key;
    }
    [Mark::Spellings.to_dynamic()]
        .into_iter()
        .chain(others)
        .chain([own.clone(), padded, own])
        .collect()
}

fn has(key: &Dynamic, mark: Mark) -> bool {
    match key {
        Dynamic::Array(items) => items.iter().any(|item| has(item, mark)),
        Dynamic::Map(entries) => entries.iter().any(|(name, it)| has(name, mark) || has(it, mark)),
        other => Mark::of(other) == Some(mark),
    }
}

/// `key`, with each part that has this mark replaced by what `respell` makes of it, if anything.
fn respelled(key: &Dynamic, mark: Mark, respell: fn(&Dynamic) -> Option<Dynamic>) -> Dynamic {
    let part = |it| respelled(it, mark, respell);
    match (key, Mark::on(key)) {
        (_, Some((found, [given]))) if found == mark => {
            respell(given).unwrap_or_else(|| key.clone())
        }
        (Dynamic::Array(items), _) => items.iter().map(part).collect(),
        (Dynamic::Map(entries), _) => {
            Dynamic::Map(entries.iter().map(|(name, it)| (part(name), part(it))).collect())
        }
        _ => key.clone(),
    }
}
