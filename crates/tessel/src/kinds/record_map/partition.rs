//! Keeping the keys that begin alike in one part of an ordered map.
//!
//! A key's *prefix* is its first few items. The prefix chooses the part, and the key's hash is scaled into that part's
//! share of all hashes. So whatever finds a table, a tree or a cursor's place by a hash needs no case of its own.
//!
//! A range compares sort forms, so a prefix is hashed by its sort form too. Text that spells a UUID is hashed as that
//! UUID's bytes, since some readers sort it so.

use tessel_worker::tree::{Entry, Span};
use twox_hash::XxHash64;

use super::layout::RecordLayout;
use crate::key::sorting::{BYTES, Collation, END, TUPLE, read_form, write_run};
use crate::key::uuid_in;
use crate::kinds::spread::{first_index, place_of};
use crate::{Dynamic, Error, Result};

impl RecordLayout {
    /// The hash by which a record is stored, given its canonical `key` and that key's own `hash`.
    pub fn placed(&self, key: &Dynamic, hash: u64) -> u64 {
        let Some(place) = self.place_of_key(key) else { return hash };
        let first = first_index(place, self.parts.len()).expect("it is a part's place");
        // A record's index lacks the last bit of its hash, which must not take it out of the share.
        let share = u64::MAX / self.parts.len() as u64 - 2;
        first + 1 + ((u128::from(hash) * u128::from(share)) >> u64::BITS) as u64
    }

    /// Fails if the map is partitioned, and `key` has no prefix.
    pub fn check_key(&self, key: &Dynamic) -> Result<()> {
        match self.prefix_len {
            len if len == 0 || key.as_array().is_some_and(|items| items.len() >= len) => Ok(()),
            len => Err(Error::Invalid(format!(
                "the map is partitioned, so its keys are tuples of at least {len} items, and {key} is not"
            ))),
        }
    }

    /// The place of the only part that can have keys in this span of sort forms, if there is just one.
    pub(crate) fn place_of_span(&self, span: &Span) -> Option<usize> {
        let (place, len) = self.place_of_form(&span.start)?;
        (span.end <= Span::of_prefix(&span.start[..len]).end).then_some(place)
    }

    fn place_of_key(&self, key: &Dynamic) -> Option<usize> {
        let items = key.as_array().filter(|_| self.prefix_len > 0)?.get(..self.prefix_len)?;
        let mut form = Entry::from_slice(&[TUPLE]);
        items.iter().try_for_each(|item| Collation::V0_4.write(item, &mut form)).ok()?;
        Some(self.place_of_form(&form)?.0)
    }

    /// The place for the keys whose sort forms begin as `form` does, with the length of its prefix.
    fn place_of_form(&self, form: &[u8]) -> Option<(usize, usize)> {
        let items = form.strip_prefix(&[TUPLE]).filter(|_| self.prefix_len > 0)?;
        // An item that is cut short takes this last byte too.
        let padded = Entry::from_iter(items.iter().copied().chain([END]));
        let (mut rest, mut hashed, mut depth, mut count) = (&padded[..], Entry::new(), 0_usize, 0);
        while count < self.prefix_len {
            let before = rest;
            let mut uuid = None;
            match *rest.first()? {
                TUPLE => (rest, depth) = (&rest[1..], depth + 1),
                END => (rest, depth) = (&rest[1..], depth.checked_sub(1)?),
                _ => uuid = read_form(&mut rest).as_str().and_then(uuid_in),
            }
            match uuid {
                Some(id) => write_run(BYTES, &id.to_be_bytes(), &mut hashed),
                None => hashed.extend_from_slice(&before[..before.len() - rest.len()]),
            }
            count += usize::from(depth == 0);
        }
        let place = place_of(XxHash64::oneshot(0, &hashed), self.parts.len());
        (!rest.is_empty()).then_some((place, form.len() + 1 - rest.len()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tessel_wire::{HostId, VarId};

    use super::*;
    use crate::{Id, Kind};

    fn layout(parts: usize, prefix_len: usize) -> RecordLayout {
        let part = Id { kind: Kind::Map, var: VarId::root(HostId(1)), extent: 0 };
        RecordLayout { parts: vec![part; parts], counters: Vec::new(), prefix_len }
    }

    fn key() -> impl Strategy<Value = Dynamic> {
        let item = prop_oneof![
            Just(Dynamic::Nil),
            (254..258).prop_map(Dynamic::from),
            Just(Dynamic::from(255.5)),
            "[\0a]{0,2}".prop_map(Dynamic::from),
        ];
        let tuple = |item| prop::collection::vec(item, 0..4).prop_map(Dynamic::Array);
        tuple(item.prop_recursive(1, 2, 2, move |item| tuple(item.boxed())).boxed())
    }

    /// The parts of stored maps depend on these.
    #[test]
    fn a_prefix_keeps_its_part() {
        let (layout, uuid) = (layout(1000, 1), "00000000-0000-0000-0000-0000000000AB");
        let times = ["2031-05-01T10:00:00.000Z", "2031-05-01T12:00:00+02:00"].map(Dynamic::from);
        let uuids = [uuid.into(), Dynamic::Binary(0xab_u128.to_be_bytes().into())];
        let alike = [[12.into(), 12.0.into()], times, uuids];
        let place = |item| layout.place_of_key(&Dynamic::Array(vec![item, 1.into()])).unwrap();
        assert_eq!(alike.map(|items| items.map(place)), [[64; 2], [124; 2], [465; 2]]);
    }

    proptest! {
        #[test]
        fn a_record_is_in_the_part_of_its_prefix(
            hash in prop_oneof![Just(0), Just(u64::MAX), any::<u64>()],
            parts in 1..1000_usize,
            first in any::<i64>(),
        ) {
            let (layout, key) = (layout(parts, 1), Dynamic::Array(vec![first.into()]));
            let index = RecordLayout::record_index(layout.placed(&key, hash));
            for hash in [layout.placed(&key, hash), RecordLayout::first_hash_at(index)] {
                prop_assert_eq!(Some(place_of(hash, parts)), layout.place_of_key(&key));
            }
        }

        #[test]
        fn a_span_with_one_part_has_no_key_of_another(
            keys in prop::collection::vec(key(), 30),
            prefix_len in 1..3_usize,
        ) {
            let layout = layout(1000, prefix_len);
            let forms = Vec::from_iter(keys.iter().map(|key| {
                let mut form = Entry::new();
                Collation::V0_4.write(key, &mut form).unwrap();
                form
            }));
            let starts = forms.iter().flat_map(|form| (0..=form.len()).map(|len| &form[..len]));
            for span in starts.map(Span::of_prefix) {
                let Some(place) = layout.place_of_span(&span) else { continue };
                for (key, _) in keys.iter().zip(&forms).filter(|(_, form)| span.has(form)) {
                    prop_assert_eq!(layout.place_of_key(key), Some(place), "{} in {:?}", key, span);
                }
            }
        }
    }
}
