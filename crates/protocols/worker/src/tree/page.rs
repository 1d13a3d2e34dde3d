//! The pages of a tree, and how they are stored.

use smallvec::{SmallVec, smallvec};
use tessel_wire::{Shape, Value};

use super::inbox::Inbox;

/// A member of a tree. It is at most [`ENTRY_BYTES`] long, and does not start with 255.
pub type Entry = SmallVec<[u8; 32]>;

/// The most bytes in an [`Entry`].
pub const ENTRY_BYTES: usize = 2048;

/// The index of a tree's root in its table. The other pages have the 2⁶² indexes from there on.
pub(super) const ROOT: u64 = Shape::FIELD_COUNTS.end;

/// The entries from `start` up to but not including `end`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    /// No entry in the span is less than this.
    pub start: Entry,
    /// Every entry in the span is less than this.
    pub end: Entry,
}

impl Span {
    /// The span of all entries.
    pub fn all() -> Self {
        Self::of_prefix(&[])
    }

    /// The span of the entries that start with `prefix`.
    pub fn of_prefix(prefix: &[u8]) -> Self {
        let end = match prefix.iter().rposition(|&byte| byte != u8::MAX) {
            Some(last) => prefix[..last].iter().copied().chain([prefix[last] + 1]).collect(),
            None => smallvec![u8::MAX],
        };
        Self { start: prefix.into(), end }
    }

    /// Whether it can have no entry.
    pub fn is_empty(&self) -> bool {
        self.start >= self.end
    }

    /// Whether `entry` is within it.
    pub fn has(&self, entry: &[u8]) -> bool {
        *self.start <= *entry && *entry < *self.end
    }

    /// Leaves out `entry`, and all that a reader going in this direction meets before it.
    pub fn skip_through(&mut self, entry: &[u8], is_reverse: bool) {
        if is_reverse {
            self.end = self.end.clone().min(entry.into());
        } else {
            self.start = self.start.clone().max(successor(entry));
        }
    }

    /// Whether it has room both before `entry` and from there on.
    pub(super) fn is_split_by(&self, entry: &[u8]) -> bool {
        self.has(entry) && *self.start != *entry
    }

    pub(super) fn overlaps(&self, other: &Self) -> bool {
        (&self.start).max(&other.start) < (&self.end).min(&other.end)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        write_entry(out, &[], &self.start);
        write_entry(out, &self.start, &self.end);
    }
}

/// The least string that is greater than `entry`.
pub(super) fn successor(entry: &[u8]) -> Entry {
    entry.iter().copied().chain([0]).collect()
}

/// An entry that shows where in its tree a stored page is. In a leaf it is the latest to have been inserted.
pub fn landmark(page: &Value) -> Option<Entry> {
    let page = Page::decode(page)?;
    page.entries.get(page.latest).or(page.entries.last()).cloned()
}

/// A leaf, or an inner page.
#[derive(Debug, PartialEq)]
pub(super) struct Page {
    /// A leaf's is zero.
    pub level: usize,
    pub span: Span,
    /// In ascending order. An inner page has the start of each child's span.
    pub entries: Vec<Entry>,
    /// The indexes of an inner page's children.
    pub children: Vec<u64>,
    /// A leaf's inboxes, whose spans are within its own.
    pub inboxes: Vec<Inbox>,
    /// Where a leaf's latest insertion went, and how many edits in a row have had to rerun for it.
    pub latest: usize,
    pub streak: usize,
}

impl Clone for Page {
    /// An entry's own `clone` copies it byte by byte.
    fn clone(&self) -> Self {
        let mut entries = Vec::with_capacity(self.entries.len() + 1);
        entries.extend(self.entries.iter().map(|entry| Entry::from_slice(entry)));
        let (children, inboxes) = (self.children.clone(), self.inboxes.clone());
        Self { span: self.span.clone(), entries, children, inboxes, ..*self }
    }
}

impl Page {
    pub fn empty(level: usize, span: Span) -> Self {
        let (entries, children, inboxes, latest, streak) = Default::default();
        Self { level, span, entries, children, inboxes, latest, streak }
    }

    /// The span of an inner page's child that is before position `at`.
    pub fn gap(&self, at: usize) -> Span {
        let start = at.checked_sub(1).map_or(&self.span.start, |before| &self.entries[before]);
        Span { start: start.clone(), end: self.entries.get(at).unwrap_or(&self.span.end).clone() }
    }

    pub fn entries_in(&self, span: &Span) -> &[Entry] {
        let rest = &self.entries[self.entries.partition_point(|it| *it < span.start)..];
        &rest[..rest.partition_point(|it| *it < span.end)]
    }

    /// How many bytes its entries in `span` have.
    pub fn weight_in(&self, span: &Span) -> usize {
        self.entries_in(span).iter().map(|entry| entry.len()).sum()
    }

    pub fn encode(&self) -> Value {
        let mut out = Vec::with_capacity(1024);
        for number in [self.level, self.latest, self.streak, self.inboxes.len(), self.entries.len()]
        {
            write_number(&mut out, number);
        }
        self.span.write(&mut out);
        for inbox in &self.inboxes {
            write_number(&mut out, inbox.number as usize);
            write_number(
                &mut out,
                ((inbox.drift as isize + 1) as usize) << 1 | usize::from(inbox.is_open),
            );
            inbox.span.write(&mut out);
        }
        let mut before = &self.span.start[..];
        for entry in &self.entries {
            write_entry(&mut out, std::mem::replace(&mut before, entry), entry);
        }
        out.extend(self.children.iter().flat_map(|child| child.to_be_bytes()));
        out[..].into()
    }

    /// Whether `value` holds an inner page. A page's bytes start with its level.
    pub fn is_inner(value: &Value) -> bool {
        value.bytes().first() > Some(&0)
    }

    /// The leaf that `value` holds, without its entries, if it has an inbox.
    pub fn skim(value: &Value) -> Option<Self> {
        let (head, _) = Reader(value.bytes()).head(&mut Vec::with_capacity(64))?;
        (head.level == 0 && !head.inboxes.is_empty()).then_some(head)
    }

    /// The page that `value` holds, unless it is damaged.
    pub fn decode(value: &Value) -> Option<Self> {
        let (mut rest, entry) = (Reader(value.bytes()), &mut Vec::with_capacity(64));
        let (mut page, entries) = rest.head(entry)?;
        page.entries.reserve(entries.min(rest.0.len()) + 1);
        page.span.start[..].clone_into(entry);
        for _ in 0..entries {
            page.entries.push(rest.entry(entry)?);
        }
        let (children, []) = rest.0.as_chunks() else { return None };
        page.children = children.iter().copied().map(u64::from_be_bytes).collect();
        page.is_sound().then_some(page)
    }

    fn is_sound(&self) -> bool {
        let is_linked = match self.level {
            0 => self.children.is_empty(),
            _ => {
                self.children.len() == self.entries.len()
                    && self.entries.first() == Some(&self.span.start)
            }
        };
        is_linked
            && self.entries.is_sorted_by(|a, b| a < b)
            && self.entries_in(&self.span).len() == self.entries.len()
    }
}

/// Writes seven bits to a byte, lowest first.
fn write_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Writes how many bytes `entry` shares with the one `before` it, and then the others.
fn write_entry(out: &mut Vec<u8>, before: &[u8], entry: &[u8]) {
    let shared = before.iter().zip(entry).take_while(|(a, b)| a == b).count();
    write_number(out, shared);
    write_number(out, entry.len() - shared);
    out.extend_from_slice(&entry[shared..]);
}

struct Reader<'a>(&'a [u8]);

impl Reader<'_> {
    fn number(&mut self) -> Option<usize> {
        let mut number = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = *self.0.split_off_first()?;
            number |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    /// Turns `latest` into the entry that follows it, and returns that.
    fn entry(&mut self, latest: &mut Vec<u8>) -> Option<Entry> {
        let (shared, more) = (self.number()?, self.number()?);
        (shared <= latest.len() && shared + more <= ENTRY_BYTES).then_some(())?;
        latest.truncate(shared);
        latest.extend_from_slice(self.0.split_off(..more)?);
        Some(Entry::from_slice(latest))
    }

    /// A page with no entries or children yet, and how many entries follow.
    fn head(&mut self, latest: &mut Vec<u8>) -> Option<(Page, usize)> {
        let [level, position, streak, inboxes, entries] = [(); 5].map(|()| self.number());
        let mut page = Page::empty(level?, self.span(latest)?);
        (page.latest, page.streak) = (position?, streak?);
        for _ in 0..inboxes? {
            let (number, flags, span) = (self.number()? as u64, self.number()?, self.span(latest)?);
            page.inboxes.push(Inbox {
                number,
                is_open: flags & 1 != 0,
                drift: (flags >> 1).cmp(&1),
                span,
            });
        }
        Some((page, entries?))
    }

    fn span(&mut self, latest: &mut Vec<u8>) -> Option<Span> {
        Some(Span { start: self.entry(latest)?, end: self.entry(latest)? })
    }
}

#[test]
fn a_page_reads_back_and_no_damage_makes_decoding_panic() {
    let mut page = Page::empty(0, Span::of_prefix(b"a"));
    page.entries = [&b"a"[..], b"aa", b"ab\0", &[b'a', 200, 1]].map(Entry::from).into();
    page.inboxes.push(Inbox {
        number: (1 << 30) - 1,
        is_open: true,
        drift: 0.cmp(&1),
        span: page.gap(4),
    });
    let stored = page.encode();
    assert_eq!(Page::decode(&stored), Some(page));
    for at in 0..stored.bytes().len() {
        assert_eq!(Page::decode(&stored.bytes()[..at].into()), None);
        for byte in [0, 1, 0x7f, 0xff] {
            let mut damaged = stored.bytes().to_vec();
            damaged[at] = byte;
            _ = Page::decode(&damaged[..].into());
        }
    }
}
