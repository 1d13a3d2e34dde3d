//! Answering a read from an image. An answer is small, since commits wait while it is made.

use tessel_state::{Image, QueueView, Surroundings, Variable, whole};
use tessel_wire::jobs::{JobKey, dead_letters_of};
use tessel_wire::pointers::{field_count, with_counts};
use tessel_wire::snapshot::{Contents, Page, Read, Reply, Scan};
use tessel_wire::{Content, Found, Key, Seen, Shape, Timestamp, Value, VarId, Want};

/// An answer ends once it has this many bytes.
pub const ANSWER_BYTES: usize = 128 << 10;
/// The most values that a page covers. Each is likely to miss the processor's cache.
const PAGE_VALUES: usize = 1024;
const PAGE_COUNTS: usize = ANSWER_BYTES / size_of::<i64>();

/// Answers a read, or returns the dormant variables that must be fetched first.
pub fn answer(image: &Image, read: &Read) -> Result<Reply, Vec<VarId>> {
    let mut on_disk = match read {
        Read::Keys(wants) => {
            let records = wants.iter().filter(|(key, _)| JobKey::of(key.index).has_records());
            let letters = records.map(|(key, _)| dead_letters_of(key.var));
            wants.iter().map(|(key, _)| key.var).chain(letters).collect()
        }
        Read::Scan(it) => vec![it.from.var],
        Read::DelayClock => Vec::new(),
    };
    on_disk.retain(|&var| image.is_on_disk(var));
    if !on_disk.is_empty() {
        on_disk.sort_unstable();
        on_disk.dedup();
        return Err(on_disk);
    }
    Ok(match read {
        Read::DelayClock => unreachable!("the leader answers that"),
        Read::Keys(wants) => Reply::Seen(look_up(image, wants)),
        Read::Scan(it) => match image.variable(it.from.var) {
            Some(variable) => Reply::Page(scan(&variable, *it)),
            None => Reply::Seen(vec![seen(Found::Missing, Timestamp::NEVER)]),
        },
    })
}

fn look_up(image: &Image, wants: &[(Key, Want)]) -> Vec<Seen> {
    let (mut all, mut bytes) = (Vec::new(), 0);
    for (key, want) in wants {
        let found = image.variable(key.var).and_then(|variable| match want {
            Want::Jobs(question) => {
                let in_memory =
                    |var| image.variable(Some(var).filter(|&it| !image.is_on_disk(it))?);
                let around = Surroundings { variable: &in_memory, timers: image.timers() };
                let queue = QueueView::new(key.var, &variable, question);
                let found = queue.map_or(Found::WrongKind, |queue| queue.answer(around));
                Some(seen(found, variable.version(key.index)))
            }
            _ => find(image, &variable, *key, want),
        });
        let seen = found.unwrap_or(seen(Found::Missing, Timestamp::NEVER));
        // A listing may pass over many emptied cells, and have little to show for it.
        bytes += seen.weight().max(if want.is_page() { ANSWER_BYTES / 4 } else { 0 });
        all.push(seen);
        if bytes >= ANSWER_BYTES {
            break;
        }
    }
    all
}

fn find(image: &Image, variable: &Variable, key: Key, want: &Want) -> Option<Seen> {
    let cell = variable.cell(key.index)?;
    let item = |at: Key| image.variable(at.var)?.item(at.index);
    let found = match (want, &cell.content, variable.items()) {
        (Want::Exact, Content::Value(record), Some(_)) => Found::Value(whole(key, record, item)),
        (Want::Exact, Content::Value(value), _) => Found::Value(value.clone()),
        (Want::Exact | Want::Within(_), &Content::Count(count), _) => Found::Count(count),
        (&Want::Listing(from), ..) => {
            variable.list(from).map_or(Found::WrongKind, |it| Found::Listing(it.into()))
        }
        // Items are given in order, so the next is the one after the last that was given.
        (Want::Item { taken }, &Content::Count(len), Some(items)) => {
            let after = taken.last().map_or(0, |last| last.saturating_add(1));
            let item = |(&index, value): (_, &Value)| Found::Item { index, value: value.clone() };
            items.items.get_next(&after).map_or(Found::Count(len), item)
        }
        _ => Found::WrongKind,
    };
    Some(seen(found, cell.version))
}

fn seen(found: Found, version: Timestamp) -> Seen {
    Seen { found, version, since: Timestamp::NEVER, durable: true }
}

fn scan(variable: &Variable, Scan { from: Key { index: from, .. }, fills_counts }: Scan) -> Page {
    let count = |index| match variable.cell(index)?.content {
        Content::Count(count) => Some(count),
        Content::Value(_) => None,
    };
    if let Some(items) = variable.items() {
        page_of(items.items.range(from..).map(|(&index, item)| (index, item)), |_| true)
    } else if variable.table().is_some() {
        let mut page = page_of(variable.values_from(from), |value| !value.bytes().is_empty());
        // Only a record table has a count there.
        if let (Contents::Values(records), Some(_)) =
            (&mut page.contents, count(Shape::FIELD_COUNTS.start).filter(|_| fills_counts))
        {
            records
                .iter_mut()
                .for_each(|it| *it = with_counts(it, |index| field_count(count(index)?)));
        }
        page
    } else if count(from).is_some() {
        let counts: Vec<_> = (from..).map_while(count).take(PAGE_COUNTS).collect();
        let next = Some(from + counts.len() as u64).filter(|&next| count(next).is_some());
        Page { contents: Contents::Counts(counts), next }
    } else {
        page_of(variable.values_from(from), |_| true)
    }
}

fn page_of<'a>(
    values: impl Iterator<Item = (u64, &'a Value)>,
    is_wanted: impl Fn(&Value) -> bool,
) -> Page {
    let (page, next) = tessel_state::page(values, (PAGE_VALUES, ANSWER_BYTES), is_wanted);
    Page { contents: Contents::Values(page.into_iter().map(|(_, value)| value).collect()), next }
}
