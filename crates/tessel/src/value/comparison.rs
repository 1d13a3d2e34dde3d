//! What a read has lost. Every language finds that here, by encoding what it has decoded.
//!
//! **All that was stored must survive decoding and encoding again.** Whatever does not is a loss, whatever caused
//! it. The comparison runs one way, so an added field is no loss. Nor is an [equal form](super::equal_forms), or
//! the order of a map's entries or of an array's items, since nothing tells a stored set from a list.
//!
//! It fails closed: what it cannot parse or pair off is lost.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fmt;
use std::hash::Hash;

use super::equal_forms::{self, hash};
use super::{Item, outline};

/// A part of a stored value that its rewrite lacks.
#[derive(Clone, Copy, Debug)]
pub struct Loss<'a> {
    /// Where a record that may hold the loss starts in the rewrite. It is `None` for a loss that is in no record.
    pub record: Option<usize>,
    /// What has become of the part.
    pub change: Change<'a>,
    /// The encoded key of the innermost entry that has the part. It is empty if there is none.
    pub key: &'a [u8],
    /// The part, as it is stored.
    pub stored: &'a [u8],
}

/// What has become of a stored part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change<'a> {
    /// It is the value of an entry, and the map that starts here in the rewrite lacks that entry.
    Dropped(usize),
    /// It is an item, and its array lacks it.
    Removed,
    /// It is a float, and has been rounded to 32 bits.
    Rounded,
    /// These bytes are in its place.
    Replaced(&'a [u8]),
}

impl fmt::Display for Loss<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let text = |mut bytes: &[u8]| {
            let value = rmpv::decode::read_value(&mut bytes);
            value.map_or("value".into(), |it| format!("{:.40}", it.to_string()))
        };
        let place = match self.key {
            [] => String::new(),
            key => format!(" in the field {}", text(key)),
        };
        match (self.change, text(self.stored)) {
            (Change::Dropped(_), _) => write!(out, "drop the stored field {}", text(self.key)),
            (Change::Removed, it) => write!(out, "drop the stored item {it}{place}"),
            (Change::Rounded, it) => write!(out, "round the stored {it}{place} to 32 bits"),
            (Change::Replaced(new), it) => {
                write!(out, "change the stored {it}{place} to {}", text(new))
            }
        }
    }
}

/// What `stored` has lost in `again`, which is what a type encodes once it has decoded `stored`.
///
/// `records` says where each record starts in `again`, in ascending order. A loss is listed for the innermost
/// record around it, and again for each record inside whatever may have taken the lost part's place.
pub fn losses<'a>(stored: &'a [u8], again: &'a [u8], records: &[usize]) -> Vec<Loss<'a>> {
    if stored == again {
        return Vec::new();
    }
    let mut search = Search { records, losses: Vec::new() };
    match outline(stored).zip(outline(again)) {
        Some((old, new)) if is_kept_in_place(&old, &new) => {}
        Some((old, new)) => search.compare(&old, &new, Place::default()),
        None => {
            let loss = Place::default().loses(stored, Change::Replaced(again));
            search.losses.push(loss);
            search.blame_inside(0, again, loss);
        }
    }
    search.losses
}

/// Takes out the losses of the parts that differ between `again` and `twin`, which encodes the same value once more.
/// Such a part, as text that is encrypted with a nonce, is never stored twice alike, and so shows nothing.
pub fn excuse_unsteady(found: &mut Vec<Loss>, again: &[u8], twin: &[u8]) {
    let unsteady = losses(again, twin, &[]).into_iter().filter(|_| !twin.is_empty());
    let unsteady: HashSet<_> = unsteady.map(|it| it.stored.as_ptr()).collect();
    found.retain(
        |it| !matches!(it.change, Change::Replaced(new) if unsteady.contains(&new.as_ptr())),
    );
}

/// Whether all of `stored` survives, with every item in its old place. Most values do, and need no pairing.
fn is_kept_in_place(stored: &Item, again: &Item) -> bool {
    if stored.bytes == again.bytes {
        true
    } else if stored.map.is_some() && again.map.is_some() {
        let mut entries = Entries::of(again);
        stored.entries().enumerate().all(|(nth, (key, old))| {
            entries.take(nth, key).is_some_and(|new| is_kept_in_place(old, new))
        })
    } else if stored.is_array() && again.is_array() {
        stored.parts.len() <= again.parts.len()
            && stored.parts.iter().zip(&again.parts).all(|(old, new)| is_kept_in_place(old, new))
    } else {
        equal_forms::is_equal(stored, again)
    }
}

/// The innermost record and the innermost key around a part.
#[derive(Clone, Copy, Default)]
struct Place<'a> {
    record: Option<usize>,
    key: &'a [u8],
}

impl<'a> Place<'a> {
    fn loses(self, stored: &'a [u8], change: Change<'a>) -> Loss<'a> {
        Loss { record: self.record, change, key: self.key, stored }
    }
}

struct Search<'a, 'r> {
    records: &'r [usize],
    losses: Vec<Loss<'a>>,
}

impl<'a> Search<'a, '_> {
    fn compare(&mut self, stored: &Item<'a>, again: &Item<'a>, mut place: Place<'a>) {
        if stored.bytes == again.bytes {
            return;
        }
        if self.records.binary_search(&again.start).is_ok() {
            place.record = Some(again.start);
        }
        if stored.map.is_some() && again.map.is_some() {
            self.compare_maps(stored, again, place);
        } else if stored.is_array() && again.is_array() {
            self.compare_arrays(stored, again, place);
        } else if equal_forms::is_rounded(stored, again) && !equal_forms::is_equal(stored, again) {
            self.losses.push(place.loses(stored.bytes, Change::Rounded));
        } else if !equal_forms::is_equal(stored, again) {
            let loss = place.loses(stored.bytes, Change::Replaced(again.bytes));
            self.losses.push(loss);
            self.blame_inside(again.start, again.bytes, loss);
        }
    }

    fn compare_maps(&mut self, stored: &Item<'a>, again: &Item<'a>, place: Place<'a>) {
        let (mut entries, mut missing) = (Entries::of(again), Vec::new());
        for (nth, (key, old)) in stored.entries().enumerate() {
            match entries.take(nth, key) {
                Some(new) => self.compare(old, new, Place { key: key.bytes, ..place }),
                None => missing.push((key, old)),
            }
        }
        if missing.is_empty() {
            return;
        }
        // A key may have another form now, or be a record with a loss of its own.
        let mut added = entries.rest();
        let digests = Digests::of(missing.iter().map(|it| it.0), added.iter().map(|it| it.0));
        let pairs = pair_off(&mut missing, &mut added, |(key, _)| digests.of_item(key));
        for ((old_key, old), (new_key, new)) in pairs {
            self.compare(old_key, new_key, place);
            self.compare(old, new, Place { key: old_key.bytes, ..place });
        }
        let mut may_have_moved = None;
        for (key, old) in missing {
            let loss =
                Place { key: key.bytes, ..place }.loses(old.bytes, Change::Dropped(again.start));
            self.losses.push(loss);
            may_have_moved =
                may_have_moved.or((key.parts.len() + old.parts.len() > 0).then_some(loss));
        }
        if let Some(loss) = may_have_moved {
            let parts = added.into_iter().flat_map(|(key, new)| [key, new]);
            parts.for_each(|it| self.blame_inside(it.start, it.bytes, loss));
        }
    }

    fn compare_arrays(&mut self, stored: &Item<'a>, again: &Item<'a>, place: Place<'a>) {
        if is_kept_in_place(stored, again) {
            return;
        }
        let (mut old, mut new) = (Vec::from_iter(&stored.parts), Vec::from_iter(&again.parts));
        pair_off(&mut old, &mut new, |it| it.bytes);
        let digests = Digests::of(old.iter().copied(), new.iter().copied());
        let mut pairs = pair_off(&mut old, &mut new, |it| digests.of_item(it));
        pairs.extend(pair_off(&mut old, &mut new, |_| ()));
        pairs.into_iter().for_each(|(old, new)| self.compare(old, new, place));
        // Items that differed only in what was lost have become one in a set.
        if let Some(item) = old.first() {
            let loss = place.loses(item.bytes, Change::Removed);
            self.losses.push(loss);
            self.blame_inside(again.start, again.bytes, loss);
        }
    }

    /// Lists `loss` again for each other record in the `bytes` that begin at `start`.
    fn blame_inside(&mut self, start: usize, bytes: &[u8], loss: Loss<'a>) {
        let from = &self.records[self.records.partition_point(|&it| it < start)..];
        let inside = from.iter().take_while(|&&it| it < start + bytes.len()).map(|&it| Some(it));
        self.losses
            .extend(inside.filter(|&it| it != loss.record).map(|record| Loss { record, ..loss }));
    }
}

/// The entries of a map, each of which can be taken once.
struct Entries<'i, 'a> {
    parts: &'i [Item<'a>],
    is_taken: Vec<bool>,
    /// The number of each key's entry. Only a large map whose order has changed needs it.
    index: Option<HashMap<&'a [u8], usize>>,
}

impl<'i, 'a> Entries<'i, 'a> {
    /// Up to this many entries are searched one by one.
    const FEW: usize = 24;

    fn of(map: &'i Item<'a>) -> Self {
        Self { parts: &map.parts, is_taken: vec![false; map.parts.len() / 2], index: None }
    }

    /// The value under `key`, which is most likely the `nth`.
    fn take(&mut self, nth: usize, key: &Item) -> Option<&'i Item<'a>> {
        let mut keys = self.parts.iter().step_by(2).map(|it| it.bytes);
        let nth = match self.parts.get(2 * nth) {
            Some(likely) if likely.bytes == key.bytes => nth,
            _ if keys.len() <= Self::FEW => keys.position(|it| it == key.bytes)?,
            _ => *self.index.get_or_insert_with(|| keys.zip(0..).collect()).get(key.bytes)?,
        };
        (!std::mem::replace(&mut self.is_taken[nth], true)).then(|| &self.parts[2 * nth + 1])
    }

    fn rest(self) -> Vec<(&'i Item<'a>, &'i Item<'a>)> {
        let entries = self.parts.chunks_exact(2).zip(self.is_taken);
        entries.filter(|(_, is_taken)| !is_taken).map(|(it, _)| (&it[0], &it[1])).collect()
    }
}

/// Takes out of two lists the members that have the same `key`, as pairs. Equal keys are paired in their order.
fn pair_off<T: Copy, K: Hash + Eq>(
    old: &mut Vec<T>,
    new: &mut Vec<T>,
    key: impl Fn(T) -> K,
) -> Vec<(T, T)> {
    let mut places = HashMap::<K, VecDeque<usize>>::with_capacity(new.len());
    new.iter().enumerate().for_each(|(nth, &it)| places.entry(key(it)).or_default().push_back(nth));
    let (mut left, mut pairs) = (Vec::from_iter(new.drain(..).map(Some)), Vec::new());
    old.retain(|&it| {
        let found = places.get_mut(&key(it)).and_then(|places| left[places.pop_front()?].take());
        found.map(|found| pairs.push((it, found))).is_none()
    });
    new.extend(left.into_iter().flatten());
    pairs
}

/// Digests by which an item finds its rewrite among others. They are only a guess, so each pair is then compared.
///
/// A *leaf* is a part with [a digest of its own](equal_forms::digest), together with the keys that lead to it. This
/// has how many more times each leaf occurs in the stored items than in the rewritten ones. A digest leaves out the
/// leaves for which that is not zero, since they have been dropped or added, and the parts that have no others.
struct Digests(HashMap<u64, isize>);

impl Digests {
    fn of<'i, 'a: 'i>(
        stored: impl Iterator<Item = &'i Item<'a>>,
        again: impl Iterator<Item = &'i Item<'a>>,
    ) -> Self {
        let mut counts = HashMap::new();
        for (item, step) in stored.map(|it| (it, 1)).chain(again.map(|it| (it, -1))) {
            Self::sum(item, 0, &mut |leaf| {
                *counts.entry(leaf).or_default() += step;
                false
            });
        }
        Self(counts)
    }

    fn of_item(&self, item: &Item) -> u64 {
        equal_forms::digest(item)
            .unwrap_or_else(|| Self::sum(item, 0, &mut |leaf| self.0.get(&leaf) == Some(&0)))
    }

    /// The digest of the leaves of `item` that are `kept`, or zero if none is. `path` stands for the keys so far.
    fn sum(item: &Item, path: u64, kept: &mut impl FnMut(u64) -> bool) -> u64 {
        if let Some(leaf) = equal_forms::digest(item).map(|it| hash((path, it))) {
            return if kept(leaf) { leaf } else { 0 };
        }
        let join = |sum: u64, part| if part == 0 { sum } else { sum.wrapping_add(hash(part)) };
        if item.map.is_none() {
            return item.parts.iter().map(|it| Self::sum(it, path, kept)).fold(0, join);
        }
        let of_entry = |(key, value): (&Item, &Item)| {
            let name = equal_forms::digest(key);
            let of_key = if name.is_some() { 0 } else { Self::sum(key, hash(path), kept) };
            of_key.wrapping_add(Self::sum(value, hash((path, name)), kept))
        };
        item.entries().map(of_entry).fold(0, join)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::Dynamic;

    fn pack(value: &impl serde::Serialize) -> Vec<u8> {
        rmp_serde::to_vec(value).unwrap()
    }

    fn lost(stored: impl serde::Serialize, again: impl serde::Serialize) -> Vec<String> {
        losses(&pack(&stored), &pack(&again), &[]).iter().map(ToString::to_string).collect()
    }

    #[test]
    fn an_equal_form_an_added_field_and_another_order_are_no_loss() {
        let id = "0f8fad5b-d9cb-469f-a165-70867728950e";
        let id_bytes =
            Dynamic::from(&0x0f8fad5b_d9cb_469f_a165_70867728950e_u128.to_be_bytes()[..]);
        for (stored, again) in [
            (json!({"a": 1}), json!({"a": 1, "b": 2})),
            (json!([3, 1, {"x": [1, 2]}]), json!([{"x": [2, 1], "y": 0}, 1, 3])),
            (json!([2, -5, 7]), json!([2.0, -5.0, "7"])),
            (json!(["19.90", "1E+3"]), json!(["19.9", "1000"])),
            (json!("2031-02-03T12:04:05.500000+00:00"), json!("2031-02-03T12:04:05.5Z")),
            (json!({"12:04:05.000": 1}), json!({"12:04:05": 1})),
        ] {
            assert_eq!(lost(&stored, &again), [""; 0], "{stored} as {again}");
        }
        assert_eq!(lost((0.5, 0.1f32, f64::NAN), (0.5f32, f64::from(0.1f32), f32::NAN)), [""; 0]);
        assert_eq!(lost((id, Dynamic::from(&b"ab"[..])), (id_bytes, b"ab")), [""; 0]);
        assert!(losses(b"\xd3\0\0\0\0\0\0\0\x07", b"\x07", &[]).is_empty());
    }

    #[test]
    fn anything_else_is_a_loss() {
        for (stored, again) in [
            (json!({"a": 1, "b": null}), json!({"a": 1})),
            (json!({"a": 1, "b": 2}), json!({"a": 2, "b": 1})),
            (json!({"old": 1}), json!({"new": 1})),
            (json!([1, 1]), json!([1])),
            (json!(2.0), json!(2)),
            (json!(-0.0), json!(0.0)),
            (json!("7"), json!(7)),
            (json!("007"), json!("7")),
            (json!((1_i64 << 53) + 1), json!((1_i64 << 53) as f64)),
            (json!(null), json!([])),
            (json!([]), json!({})),
            (json!({"cents": 1990}), json!("19.90 EUR")),
            (json!("12:04:05.123456789"), json!("12:04:05.123456")),
            (json!("2031-02-03T12:04:05+01:00"), json!("2031-02-03T11:04:05Z")),
        ] {
            assert!(!lost(&stored, &again).is_empty(), "{stored} as {again}");
        }
        assert_eq!(lost(Dynamic::from(&b"tag"[..]), "tag").len(), 1);
        assert_eq!(lost([0.1], [0.1f32]), ["round the stored 0.1 to 32 bits"]);
        assert_eq!(losses(b"\x82\x01\x02\x01\x02", b"\x81\x01\x02", &[]).len(), 1);
        assert_eq!(losses(b"\x91\x01", b"\x92\x01", &[]).len(), 1);
        assert_eq!(losses(&[0x91; 100_000], b"\x01", &[]).len(), 1);
    }

    #[test]
    fn a_large_set_is_paired_off_though_its_records_gain_and_lose_fields() {
        let stored = Vec::from_iter((0..5000).map(|id| json!({"id": id})));
        let again = Vec::from_iter((0..5000).rev().map(|id| json!({"id": id, "added": 0})));
        assert_eq!(lost(&stored, &again), [""; 0]);
        assert_eq!(lost(&again, &stored), ["drop the stored field \"added\""; 5000]);
    }

    #[test]
    fn a_set_is_paired_off_whatever_tells_its_records_apart() {
        let with = |parts: &serde_json::Value| {
            let record = |it: &serde_json::Value| match it.as_str() {
                Some("absent") => json!({"sku": "tea"}),
                _ => json!({"sku": "tea", "part": it}),
            };
            Vec::from_iter(parts.as_array().unwrap().iter().map(record))
        };
        for (stored, again) in [
            (json!(["A", "B", "absent"]), json!(["A", "B", null])),
            (json!([1, 0, 2, "absent"]), json!([1, 0, 2, 0])),
            (json!([[], ["a"], "absent"]), json!([[], ["a"], null])),
            (json!([{"a": 1}, {"b": 1}, "absent"]), json!([{"a": 1}, {"b": 1}, {"c": 0}])),
            (json!([{"a": 1}, {"a": 2}, {}]), json!([{"a": 1}, {"a": 2}, {"a": null}])),
            (json!([[7, 2], [9, 4]]), json!([[2, 7], [4, 9]])),
            (json!([[7, 2], [9, 4]]), json!([[2.0, 7.0], [4.0, 9.0]])),
            (
                json!([{"12:04:05.000": 1}, {"12:04:06.000": 1}]),
                json!([{"12:04:05": 1}, {"12:04:06": 1}]),
            ),
        ] {
            // The added field keeps any item from being paired by its bytes.
            let (stored, mut again) = (with(&stored), with(&again));
            again.iter_mut().for_each(|it| it["added"] = json!(0));
            for _ in 0..again.len() {
                again.rotate_left(1);
                assert_eq!(lost(&stored, &again), [""; 0], "{stored:?} as {again:?}");
            }
            again[0]["sku"] = json!("jam");
            assert!(!lost(&stored, &again).is_empty(), "{stored:?} as {again:?}");
        }
    }

    #[test]
    fn a_loss_names_each_record_that_may_hold_it() {
        let records = |stored, again| {
            let (stored, again) = (pack(&stored), pack(&again));
            let maps = Vec::from_iter((0..again.len()).filter(|&at| again[at] & 0xf0 == 0x80));
            let nth = |it: &Loss| maps.iter().position(|&at| Some(at) == it.record);
            Vec::from_iter(losses(&stored, &again, &maps).iter().map(nth))
        };
        assert_eq!(records(json!({"a": {"x": 1, "y": 2}}), json!({"a": {"x": 1}})), [Some(1)]);
        assert_eq!(records(json!({"a": {"x": 1}, "y": 2}), json!({"a": {"x": 1}})), [Some(0)]);
        assert_eq!(records(json!({"a": {"x": 1}}), json!({"b": {"x": 1}})), [Some(0), Some(1)]);
        assert_eq!(
            records(json!([{"x": 1}, {"x": 1, "y": 2}]), json!([{"x": 1}])),
            [None, Some(0)]
        );
    }
}
