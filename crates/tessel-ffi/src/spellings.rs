//! Until an upgrade is finalised, a new entry keeps its key as the program gave it. A client of release 0.3
//! does not convert keys, and would miss the entry and make a second one.

use tessel::Dynamic;
use tessel::binding::Mark;

/// The marked lists of spellings in a key, or in a list of keys.
pub(crate) fn lists_in(keys: &mut Dynamic) -> Vec<&mut Vec<Dynamic>> {
    let Dynamic::Array(items) = keys else { return Vec::new() };
    if items.len() > 1 && items[0].is_ext() && items[0] == Mark::Spellings.to_dynamic() {
        return vec![items];
    }
    items.iter_mut().flat_map(lists_in).collect()
}

/// Makes the first spelling of each list the one that a new entry gets.
pub(crate) fn keep_given(lists: Vec<&mut Vec<Dynamic>>) {
    lists.into_iter().for_each(|list| list.push(list[1].clone()));
}
