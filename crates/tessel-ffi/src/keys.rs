//! The checks of keys that only a client's own types make necessary.

use tessel::binding::{self, Extent, Mark};
use tessel::{
    AnyHandle, Attempt, ClusterId, Dynamic, Error, Id, Kind, TMap, TOrderedMap, TRecordMap,
    TSpreadMap, Tx,
};

use crate::Arguments;

/// What a refusal calls the type of a client's keys.
const EXPECTED: &str = "key";

/// Checks a listing, given its stored keys, the keys that were read from those, and whether it is the whole map.
pub(crate) async fn check_listed(tx: &Tx, map: &AnyHandle, mut args: Arguments) -> Attempt<()> {
    let listed = args.entries()?;
    let extent = if args.value() == true.into() { Extent::Whole } else { Extent::Part };
    binding::check_listed(tx, map, listed, extent, EXPECTED).await
}

/// Checks a key from the feed, given the id of its variable, the stored key, and the key that was read from that.
pub fn check_in_feed(mut args: Arguments) -> Result<(), Error> {
    let (id, stored, key): (Id, _, _) = (args.text()?.parse()?, args.value(), args.value());
    binding::check_key_in_feed(cluster_in(&stored), id, (&stored, &key), EXPECTED)
}

/// The cluster of the handles in a key. One that has none is encoded alike in any.
fn cluster_in(key: &Dynamic) -> ClusterId {
    fn find(part: &Dynamic) -> Option<ClusterId> {
        match part {
            Dynamic::Array(items) => items.iter().find_map(find),
            Dynamic::Map(entries) => entries.iter().find_map(|it| find(&it.0).or(find(&it.1))),
            _ => Some(binding::variable(&binding::unheld(part)?).0),
        }
    }
    find(key).unwrap_or_default()
}

/// Takes the mark off each key that has a [rounded form](Mark::Rounded), in a key or a list of keys. Returns those
/// keys, each followed by that form.
pub(crate) fn take_rounded(keys: &mut Dynamic) -> Vec<Dynamic> {
    let Dynamic::Array(items) = keys else { return Vec::new() };
    match &items[..] {
        [mark @ Dynamic::Ext(..), key, rounded] if *mark == Mark::Rounded.to_dynamic() => {
            let both = vec![key.clone(), rounded.clone()];
            *keys = key.clone();
            both
        }
        _ => items.iter_mut().flat_map(take_rounded).collect(),
    }
}

/// Fails if a key has no entry and its rounded form has one. Nothing tells whether that entry is a neighbour's, or
/// the key's own from a release that rounded its times.
pub(crate) async fn refuse_rounded(tx: &Tx, map: &AnyHandle, both: &[Dynamic]) -> Attempt<()> {
    let found: Vec<Option<Dynamic>> = match map.kind() {
        Kind::SpreadMap => map.cast::<TSpreadMap<Dynamic, _>>()?.get_many(tx, both).await?,
        Kind::RecordMap => map.cast::<TRecordMap<Dynamic, _>>()?.get_many(tx, both).await?,
        Kind::OrderedMap => map.cast::<TOrderedMap<Dynamic, _>>()?.get_many(tx, both).await?,
        _ => map.cast::<TMap<Dynamic, _>>()?.get_many(tx, both).await?,
    };
    let Some(nth) = found.chunks(2).position(|it| matches!(it, [None, Some(_)])) else {
        return Ok(());
    };
    let stored = binding::canonical_key(tx, &both[2 * nth + 1])?;
    let reason = format!(
        "the key has a time with nanoseconds, and only the key {stored} at its whole microsecond has an entry; \
         use `time.replace()` to drop the nanoseconds and find that entry, or give the time as text to keep them"
    );
    Err(Error::WrongType { id: map.id(), expected: EXPECTED, reason }.into())
}
