//! Ranges for a reader that takes some text for UUIDs, as Python does where the type says so.
//!
//! A tree has no types, so it sorts such text before all bytes, and by its spelling. An entry that has some is a
//! *stray*. It belongs at its *settled* form, which has each UUID as bytes. The two forms first differ at a UUID, and
//! the entries that agree up to there are a *group*.
//!
//! A span has all of a group or none of it, unless one of its ends is within that group. So to read a span, and the
//! strays of the groups at its ends, finds every entry that belongs in it.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use tessel_wire::VarId;
use tessel_worker::tree::{Entry, Span};

use super::layout::Order;
use crate::key::sorting::{BYTES, END, TEXT, TUPLE, read_form, skip_number, write_run};
use crate::key::{URN, uuid_in};
use crate::{Attempt, Dynamic, Tx};

/// How many strays are read at a time, in a search for one UUID.
const STRIDE: usize = 64;

/// Where an order's entries have UUIDs. See [`Range::with_uuids`](super::Range::with_uuids) for the patterns.
pub(super) struct Uuids<'a> {
    order: &'a Order,
    fields: Vec<&'a Dynamic>,
    key: &'a Dynamic,
}

impl<'a> Uuids<'a> {
    /// It is `None` if the order has no UUIDs.
    pub fn of(order: &'a Order, (key, record): &'a (Dynamic, Dynamic)) -> Option<Self> {
        let fields = Vec::from_iter(order.fields.iter().map(|name| &record[&name[..]]));
        (!key.is_nil() || fields.iter().any(|it| !it.is_nil())).then_some(Self {
            order,
            fields,
            key,
        })
    }

    /// Whether the order compares a UUID first.
    pub fn lead(&self) -> bool {
        self.fields.first().unwrap_or(&self.key).is_bool()
    }

    /// The settled form of an entry, or of the start of one.
    pub fn settled(&self, form: &[u8]) -> Entry {
        let (mut out, mut done) = (Entry::new(), 0);
        for place in self.places_in(form) {
            if let Some(id) = read_form(&mut &form[place.clone()]).as_str().and_then(uuid_in) {
                out.extend_from_slice(&form[done..place.start]);
                write_run(BYTES, &id.to_be_bytes(), &mut out);
                done = place.end;
            }
        }
        out.extend_from_slice(&form[done..]);
        out
    }

    /// The first `most` settled forms that these trees have in a span.
    pub async fn read(
        &self,
        tx: &Tx,
        trees: &[VarId],
        span: &Span,
        is_reverse: bool,
        most: usize,
    ) -> Attempt<Vec<Entry>> {
        let (mut found, mut groups) = (BTreeSet::new(), HashSet::new());
        let (mut unread, mut wanted) = (span.clone(), most);
        while wanted > 0 {
            let mut entries = tx.core.range(trees, unread.clone(), is_reverse, wanted).await?;
            let last = entries.last().filter(|_| entries.len() == wanted).cloned();
            for end in [&span.start, &span.end].into_iter().chain(&last) {
                for place in self.places_in(end) {
                    if groups.insert(Entry::from_slice(&end[..place.start])) {
                        entries.append(&mut self.strays(tx, trees, span, end, place).await?);
                    }
                }
            }
            found.extend(entries.iter().map(|it| self.settled(it)).filter(|it| span.has(it)));
            let Some(last) = last else { break };
            unread.skip_through(&last, is_reverse);
            let is_enough = found.iter().filter(|it| !unread.has(it)).count() >= most;
            wanted = if is_enough { 0 } else { wanted.saturating_mul(2).max(STRIDE) };
        }
        Ok(match is_reverse {
            true => found.into_iter().rev().take(most).collect(),
            false => found.into_iter().take(most).collect(),
        })
    }

    /// The strays that may belong in `span`, of the group in which `end` has a UUID at `place`.
    async fn strays(
        &self,
        tx: &Tx,
        trees: &[VarId],
        span: &Span,
        end: &[u8],
        place: Range<usize>,
    ) -> Attempt<Vec<Entry>> {
        let group = [&end[..place.start], &[TEXT]].concat();
        let mut unread = Span::of_prefix(&group);
        let all_but_last = &end[..place.end - 1];
        let only = read_form(&mut &end[place]);
        let only = only.as_slice().filter(|_| only.is_bin()).and_then(|it| it.try_into().ok());
        let only =
            only.filter(|_| [&span.start, &span.end].iter().all(|it| it.starts_with(all_but_last)));
        let Some(only) = only else {
            return Ok(tx.core.range(trees, unread, false, usize::MAX).await?);
        };
        let (digits, mut strays) = (format!("{:032x}", u128::from_be_bytes(only)), Vec::new());
        loop {
            let mut more = tx.core.range(trees, unread.clone(), false, STRIDE).await?;
            let last = more.get(STRIDE - 1).cloned();
            strays.append(&mut more);
            let Some(last) = last else { return Ok(strays) };
            match next_spelling(&last[group.len()..], digits.as_bytes()) {
                Some(text) => unread.start = group.iter().copied().chain(text).collect(),
                None => unread.skip_through(&last, false),
            }
        }
    }

    /// Where an entry, or the start of one, has whatever stands in the place of a UUID.
    fn places_in(&self, form: &[u8]) -> Vec<Range<usize>> {
        let mut walk = Walk { len: form.len(), rest: form, places: Vec::new() };
        let wrapping = self.order.opening().len();
        walk.skip(wrapping);
        for (nth, pattern) in self.fields.iter().enumerate() {
            if self.order.is_number(nth) {
                skip_number(&mut walk.rest)
            } else {
                walk.value(pattern)
            }
        }
        walk.skip(wrapping);
        walk.value(self.key);
        walk.places
    }
}

struct Walk<'a> {
    len: usize,
    rest: &'a [u8],
    places: Vec<Range<usize>>,
}

impl Walk<'_> {
    fn skip(&mut self, count: usize) {
        self.rest = self.rest.get(count..).unwrap_or_default();
    }

    fn value(&mut self, pattern: &Dynamic) {
        let (start, Some(&tag)) = (self.len - self.rest.len(), self.rest.first()) else { return };
        if tag == TUPLE && !pattern.is_bool() {
            self.skip(1);
            let mut nth = 0;
            while self.rest.first().is_some_and(|&tag| tag != END) {
                self.value(if pattern.is_map() { &pattern["each"] } else { &pattern[nth] });
                nth += 1;
            }
            return self.skip(1);
        }
        read_form(&mut self.rest);
        self.places.extend(pattern.is_bool().then_some(start..self.len - self.rest.len()));
    }
}

/// Where to go on looking for the spellings of a UUID's `digits`, unless `text` begins with one.
fn next_spelling(text: &[u8], mut digits: &[u8]) -> Option<Vec<u8>> {
    for at in if text.starts_with(URN) { URN.len() } else { 0 }..text.len() {
        let digit = *digits.first()?;
        if text[at].eq_ignore_ascii_case(&digit) {
            digits = &digits[1..];
        } else if !b"-{}".contains(&text[at]) {
            let next = [digit, digit.to_ascii_uppercase(), b'-', b'{', b'}', URN[0]];
            let next = next.into_iter().filter(|&it| it > text[at]).min();
            // Text such as "ua" is before the URNs.
            let is_before_urns = text[0] == URN[0] && text < URN;
            return Some(if is_before_urns {
                URN.into()
            } else {
                [&text[..at], &[next.unwrap_or(u8::MAX)]].concat()
            })
            .filter(|next| next[..] > *text);
        }
    }
    None
}
