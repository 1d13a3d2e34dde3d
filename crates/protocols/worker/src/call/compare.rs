//! The reads of a [second look](super::park), which show whether all that an attempt saw is still true.
//!
//! They take no locks. A read that fails counts as a change, so the call then reruns.

use rustc_hash::FxHashMap;
use tessel_wire::inspect::{Inspect, Outline};
use tessel_wire::worker::Parked;
use tessel_wire::{Answer, Ask, Bounds, Content, Found, Key, Lock, Seen, Timestamp, Value, Want};

use crate::Worker;
use crate::fetch::Asks;
use crate::view::{Known, View};

/// The questions whose answers show whether all that is known of a key is still true, apart from its
/// items. `first` is the first that the body asked. It is put again as it was, so that it waits for no
/// more than it did.
pub(super) fn questions_behind(
    key: Key,
    known: &Known,
    first: Option<&Want>,
) -> impl Iterator<Item = Ask> {
    let content = known.exact.as_ref().map(|_| match first {
        Some(&Want::Within(bounds)) if known.bounds == Bounds::ANY => Want::Within(bounds),
        _ => Want::Exact,
    });
    let bounds = (known.bounds != Bounds::ANY).then_some(Want::Within(known.bounds));
    let pages = known.listings.keys().copied().map(Want::Listing);
    let reports = known.reports.iter().map(|(question, _)| Want::Jobs(question.clone()));
    let pages = pages.chain(reports);
    content.into_iter().chain(bounds).chain(pages).map(move |want| unlocked(key, want))
}

/// The present version of each unsure key, if the answers and the items are all as the attempt saw them.
pub(super) async fn unchanged_versions(
    worker: &Worker,
    view: &View,
    reads: &[Parked],
    mut questions: Vec<Ask>,
) -> Option<FxHashMap<Key, u64>> {
    // To ask for a job again would reserve it.
    questions.iter().all(|ask| !ask.want.is_claim()).then_some(())?;
    questions.sort_by_key(|ask| ask.key.host());
    let mut versions = FxHashMap::default();
    for (ask, seen) in questions.iter().zip(read(worker, &questions).await?) {
        agrees(view.known(ask.key)?, &ask.want, &seen.found).then_some(())?;
        versions.insert(ask.key, seen.version.0);
    }
    for key in reads.iter().filter(|read| read.unsure_in.is_some()).map(|read| read.key) {
        let items = &view.known(key)?.items;
        if !items.is_empty() {
            let version = version_with_items(worker, key, items).await?.0;
            (*versions.entry(key).or_insert(version) == version).then_some(())?;
        }
    }
    Some(versions)
}

/// The version of a queue that has these items at its front, or of a bag that has them anywhere.
/// An item's index is its version, so it may differ.
async fn version_with_items(
    worker: &Worker,
    head: Key,
    items: &[(u64, Value)],
) -> Option<Timestamp> {
    let outline = unlocked(head, Want::Inspect(Inspect { cells: 0, only_referring: true }));
    let Found::Inspection(it) = read(worker, &[outline]).await?.pop()?.found else { return None };
    let is_bag = matches!(it.outline, Outline::Bag { .. });
    let content = |item: &Value| (item.bytes().to_vec(), item.refs().to_vec());
    let mut unmatched = FxHashMap::<_, usize>::default();
    items.iter().for_each(|(_, item)| *unmatched.entry(content(item)).or_default() += 1);
    let (mut matched, mut from, mut version) = (0, 0, None);
    loop {
        let seen = read(worker, &[unlocked(head, Want::Listing(from))]).await?.pop()?;
        let Found::Listing(page) = seen.found else { return None };
        (*version.get_or_insert(seen.version) == seen.version).then_some(())?;
        for item in &page.items {
            if !is_bag && *item != items[matched].1 {
                return None;
            }
            if let Some(count @ 1..) = unmatched.get_mut(&content(item)) {
                (*count, matched) = (*count - 1, matched + 1);
            }
            if matched == items.len() {
                return version;
            }
        }
        from = page.next?;
    }
}

fn unlocked(key: Key, want: Want) -> Ask {
    Ask { key, want, lock: Lock::None }
}

/// The answers to questions that are in the order of their hosts.
async fn read(worker: &Worker, questions: &[Ask]) -> Option<Vec<Seen>> {
    let priority = worker.drive(|session, now| session.names.priority(now));
    let queries = Asks::new(questions.to_vec()).queries(Timestamp::NEVER);
    let answers = worker.query(priority, 1, queries, Vec::new()).await.ok()?;
    let seen = Vec::from_iter(answers.into_iter().flat_map(|answer| match answer {
        Answer::Read { seen, .. } => seen,
        _ => Vec::new(),
    }));
    (seen.len() == questions.len()).then_some(seen)
}

/// Whether a new answer tells what the attempt knew.
fn agrees(known: &Known, want: &Want, found: &Found) -> bool {
    match (want, found, known.exact.as_ref().map(Option::as_ref)) {
        (&Want::Within(bounds), Found::Within, _) => bounds == known.bounds,
        (_, Found::Value(value), Some(Some(Content::Value(old)))) => value == old,
        (_, Found::Count(count), Some(Some(Content::Count(old)))) => count == old,
        (Want::Jobs(question), Found::Jobs(report), _) => {
            known.reports.iter().any(|(asked, old)| asked == question && old.agrees_with(report))
        }
        (Want::Listing(from), Found::Listing(page), _) => {
            known.listings.get(from).is_some_and(|old| {
                old.items == page.items
                    && old.next.is_some() == page.next.is_some()
                    && (!old.items.is_empty() || old.indexes == page.indexes)
            })
        }
        _ => false,
    }
}
