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

/// Has a new entry get the key as it was given. That is the last but one of each list, unless the list begins and ends with it.
pub(crate) fn keep_given(lists: Vec<&mut Vec<Dynamic>>) {
    for list in lists.into_iter().filter(|list| list.last() != list.get(1)) {
        list.push(list[list.len() - 2].clone());
    }
}

#[test]
fn a_new_entry_gets_the_given_key_from_each_clients_list() {
    let lists = [&["given", "own"][..], &["precise", "given", "own"], &["given", "other", "given"]];
    for spellings in lists {
        let mut list = vec![Mark::Spellings.to_dynamic()];
        list.extend(spellings.iter().copied().map(Dynamic::from));
        keep_given(vec![&mut list]);
        assert_eq!(list.last().and_then(Dynamic::as_str), Some("given"));
    }
}
