//! Maps that have one key twice. No write may store one, since no typed reader could read it.

use std::collections::HashSet;

use super::{Flaw, Walk, is_map};
use crate::{Dynamic, Error, Result};

/// Fails if a map in these bytes, which have just been encoded, has a key twice.
pub(crate) fn refuse(bytes: &[u8]) -> Result<()> {
    let checked = Walk::over(bytes).check_keys(&mut Vec::new());
    checked.map_err(|flaw| Error::Unencodable(flaw.to_string()))
}

impl<'a> Walk<'a> {
    /// Passes one item. `keys` is a stack, which has those of the maps that enclose the item.
    fn check_keys(&mut self, keys: &mut Vec<&'a [u8]>) -> Result<(), Flaw> {
        let (has_keys, outer) = (is_map(self.rest), keys.len());
        for nth in 0..self.enter()? {
            let start = self.rest;
            self.check_keys(keys)?;
            if has_keys && nth % 2 == 0 {
                keys.push(&start[..start.len() - self.rest.len()]);
            }
        }
        keys[outer..].sort_unstable();
        if let Some([key, _]) = keys[outer..].array_windows().find(|[a, b]| a == b) {
            let key = rmpv::decode::read_value(&mut &**key).map_err(|_| Flaw::Garbled)?;
            return Err(Flaw::RepeatedKey(format!("{:.100}", key.to_string())));
        }
        keys.truncate(outer);
        Ok(())
    }
}

/// Keeps only the last entry for each key of each map. Releases before 0.4 could store a key twice, and an
/// operation that removes such a value must be able to return it.
pub(crate) fn keep_last(value: &mut Dynamic) {
    match value {
        Dynamic::Array(items) => items.iter_mut().for_each(keep_last),
        Dynamic::Map(entries) => {
            let mut seen = HashSet::new();
            entries.reverse();
            entries.retain(|(key, _)| seen.insert(rmp_serde::to_vec(key).ok()));
            entries.reverse();
            entries.iter_mut().for_each(|(_, part)| keep_last(part));
        }
        _ => {}
    }
}
