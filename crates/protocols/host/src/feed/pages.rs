//! The pages in which a reader gets a backlog.
//!
//! A page has every entry from the one that the reader asks for, or else the reader is told that it is lost.
//! A reader adds up counts from the entries that it has seen, so a gap would give it wrong ones.

use tessel_wire::feed::{Change, Entry, Found, Header, Lapse, Page, knows_epochs};
use tessel_wire::{Content, Shape, Timestamp, VarId};

use crate::{Leader, Step};

/// A page ends once the entries that it covers have this weight.
const PAGE_BYTES: usize = 1 << 20;

#[cfg(feature = "sabotage")]
thread_local! {
    static TEST_BYTES: std::cell::Cell<Option<usize>> = const { std::cell::Cell::new(None) };
}

/// Runs `test` with pages of this weight, so that a few commits fill several. It acts on this thread only.
#[cfg(feature = "sabotage")]
pub fn with_page_bytes<T>(bytes: Option<usize>, test: impl FnOnce() -> T) -> T {
    let usual = TEST_BYTES.replace(bytes);
    let result = test();
    TEST_BYTES.set(usual);
    result
}

pub(super) fn page_bytes() -> usize {
    #[cfg(feature = "sabotage")]
    if let Some(bytes) = TEST_BYTES.get() {
        return bytes;
    }
    PAGE_BYTES
}

/// Whether an alteration has begun that a reader of these variables could not follow. One of release 0.4 would take
/// the deletion of the old tables for the end of their map.
fn would_mislead(change: &Change, vars: &[VarId]) -> bool {
    matches!(change, Change::Cell { key, old: Content::Count(_), .. }
        if key.index == Shape::EPOCH && !vars.contains(&knows_epochs(key.host())))
}

impl Leader {
    pub(super) fn page(
        &self,
        done: Timestamp,
        from: Option<u64>,
        vars: Option<&[VarId]>,
        step: &Step,
    ) -> Found {
        let backlog = step.state().backlog();
        let mut next = from.unwrap_or_else(|| backlog.seek(done));
        if next < backlog.first() {
            return Found::Lapsed(Lapse::Passed(self.participant.host()));
        } else if next > backlog.end() {
            return Found::Lapsed(Lapse::Overridden(self.participant.host()));
        }
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in backlog.entries_from(next) {
            match (entry, entries.last_mut()) {
                _ if bytes >= page_bytes() => break,
                (Entry::Change(it), _) if vars.is_some_and(|all| !it.concerns(all)) => {}
                (Entry::Change(it), _) if vars.is_some_and(|all| would_mislead(it, all)) => {
                    return Found::Lapsed(Lapse::Passed(self.participant.host()));
                }
                // No other part is joined to one that has a single participant.
                (Entry::Part(_), Some(empty @ Entry::Part(Header { participants: 1, .. })))
                | (Entry::Member(_), Some(empty @ Entry::Member(_))) => *empty = entry.clone(),
                _ => entries.push(entry.clone()),
            }
            (next, bytes) = (next + 1, bytes + entry.weight());
        }
        let has_more = next < backlog.end();
        entries.extend((!has_more).then(|| Entry::Closed(self.closed_mark(step))));
        Found::Page(Page { entries, next, has_more })
    }
}
