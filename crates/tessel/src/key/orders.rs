//! Finding the keys that earlier versions stored, if they have sets of handles in them.
//!
//! Those versions sorted such a set by its handles' hosts. A restore that merges hosts changes the
//! order in which a client presents the set, but it cannot sort the stored one again, because
//! nothing says that an array was a set. So a lookup [tries every order](to_try). If there are too
//! many, the restore [is refused](may_lose_key).

use std::collections::BTreeSet;
use std::mem::discriminant;

use serde::de::IgnoredAny;
use tessel_wire::{ClusterId, HostId, Value};

use super::{Form, Mark, compared_as, in_form, index_of, without_addresses};
use crate::{Dynamic, binding, value};

/// A lookup tries this many orders at most, which are those of a set of four.
const MAX_ORDERS: usize = 24;

/// Says whether an array is to be taken for a set.
type IsSet = fn(&[Dynamic]) -> bool;

/// A marked key as it is given, and then with its sets of handles in each other order to look for.
pub(super) fn to_try(cluster: ClusterId, key: Dynamic) -> Vec<Dynamic> {
    let is_set: IsSet = |items| matches!(items.first().and_then(Mark::of), Some(Mark::Set));
    let others = match count(&key, is_set) {
        count @ ..=MAX_ORDERS => (1..count).map(|number| shuffled(&key, is_set, number)).collect(),
        _ => vec![in_canonical_order(cluster, &key, is_set)],
    };
    [key].into_iter().chain(others).collect()
}

/// Whether `cell`, at `index`, is the entry of a map that a lookup might not find once each handle
/// has moved to the host that `host` gives for its own.
pub fn may_lose_key(
    cluster: ClusterId,
    index: u64,
    cell: &Value,
    host: impl Fn(HostId) -> HostId,
) -> bool {
    let is_at_risk = |key: &Dynamic| {
        let Ok(encoded) = value::encode(key, cluster) else { return false };
        let hosts: BTreeSet<_> = encoded.refs().iter().map(|var| var.host).collect();
        hosts.len() > 1
            && hosts.iter().any(|&old| host(old) != old)
            && index_of(encoded) == index
            && count(key, may_be_set) > MAX_ORDERS
            && value::encode(&in_canonical_order(cluster, key, may_be_set), cluster).ok()
                != value::encode(key, cluster).ok()
    };
    cell.refs().len() > 1
        && value::parse::<Vec<(Dynamic, IgnoredAny)>>(cell)
            .is_ok_and(|entries| entries.iter().any(|(key, _)| is_at_risk(key)))
}

/// Whether a stored array may be a set that was sorted by hosts. Java sorted their numbers, and
/// Python the text of those.
fn may_be_set(items: &[Dynamic]) -> bool {
    let are_in_order = |a: &Dynamic, b: &Dynamic| match (binding::unheld(a), binding::unheld(b)) {
        (Some(a), Some(b)) if a.kind() == b.kind() => {
            let (a, b) = (a.id().var.host.0, b.id().var.host.0);
            a <= b || a.to_string() < b.to_string()
        }
        _ => true,
    };
    items.windows(2).all(|pair| are_in_order(&pair[0], &pair[1]))
}

/// In how many orders the sets of handles in `key` can be.
fn count(key: &Dynamic, is_set: IsSet) -> usize {
    let mut count = 1;
    rearranged(key, is_set, |items| count = (1..=items.len()).fold(count, usize::saturating_mul));
    count
}

/// Each `number` below the [count] gives another order.
fn shuffled(key: &Dynamic, is_set: IsSet, mut number: usize) -> Dynamic {
    rearranged(key, is_set, |items| {
        for last in 1..items.len() {
            items.swap(last, last - number % (last + 1));
            number /= last + 1;
        }
    })
}

fn in_canonical_order(cluster: ClusterId, key: &Dynamic, is_set: IsSet) -> Dynamic {
    let bytes = |item: &Dynamic| {
        let item = in_form(cluster, item, Form::Canonical).ok()?;
        Some(without_addresses(compared_as(cluster, &item, Form::Canonical).ok()?).bytes().to_vec())
    };
    rearranged(key, is_set, |items| items.sort_by_cached_key(bytes))
}

/// `key`, once `arrange` has been given each run of a set's items whose order can depend on hosts.
fn rearranged(key: &Dynamic, is_set: IsSet, mut arrange: impl FnMut(&mut [Dynamic])) -> Dynamic {
    let mut key = key.clone();
    rearrange(&mut key, is_set, &mut arrange);
    key
}

fn rearrange(key: &mut Dynamic, is_set: IsSet, arrange: &mut dyn FnMut(&mut [Dynamic])) {
    match key {
        Dynamic::Array(items) => {
            items.iter_mut().for_each(|item| rearrange(item, is_set, arrange));
            if is_set(items) {
                let are_alike = |a: &Dynamic, b: &Dynamic| {
                    discriminant(a) == discriminant(b) && has_handle(a) && has_handle(b)
                };
                items.chunk_by_mut(are_alike).for_each(arrange);
            }
        }
        Dynamic::Map(entries) => {
            let parts = entries.iter_mut().flat_map(|(name, it)| [name, it]);
            parts.for_each(|part| rearrange(part, is_set, arrange));
        }
        _ => {}
    }
}

fn has_handle(item: &Dynamic) -> bool {
    match item {
        Dynamic::Array(items) => items.iter().any(has_handle),
        Dynamic::Map(entries) => {
            entries.iter().any(|(name, it)| has_handle(name) || has_handle(it))
        }
        other => binding::unheld(other).is_some(),
    }
}
