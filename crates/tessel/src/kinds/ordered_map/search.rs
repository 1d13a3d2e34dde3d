//! Finding the entries of a tree that are in a [`Range`].

use tessel_wire::Key;
use tessel_worker::tree::{Entry, Span};

use super::layout::{ALIAS, Order, OrderedLayout, entry_in, hash_in, start_of_alias};
use super::range::{Bookmark, Edge, Range};
use crate::key::sorting::TUPLE;
use crate::key::{Mark, times, wide};
use crate::kinds::record_map::layout::RecordLayout;
use crate::{Attempt, Dynamic, Error, Result, Tx, value};

/// A search that has had to leave out entries reads at least this many more at a time.
const STRIDE: usize = 256;

pub(super) struct Search<'a> {
    range: &'a Range,
    order: &'a Order,
    /// The spans that have the range's entries, in its direction.
    spans: Vec<Span>,
    /// The prefixes that a time may begin with. Their spans are not exact, since a time sorts by its value.
    spelled: Vec<String>,
    /// The spans that all the other bounds allow.
    unspelled: Vec<Span>,
    /// Whether bounds are taken in the last of their [forms](Range::converting), and not the first.
    uses_last_forms: bool,
}

impl<'a> Search<'a> {
    pub fn new(range: &'a Range, layout: &'a OrderedLayout) -> Result<Self> {
        let (order, mut bounds) = (range.order(layout)?, Vec::new());
        for (edge, marked) in &range.bounds {
            let marked = marked.clone().map_err(Error::Unencodable)?;
            let mut bound = marked.clone();
            wide::settle(order.collation, &marked, &mut bound);
            bounds.push((*edge, bound));
        }
        let mut search = Self {
            range,
            order,
            spans: Vec::new(),
            spelled: Vec::new(),
            unspelled: Vec::new(),
            uses_last_forms: false,
        };
        search.spans = search.spans_within(&bounds)?;
        if !range.conversions.is_empty() && is_one_value(&bounds) {
            search.add_last_forms(&bounds);
        }
        let is_spelled = |(edge, bound): &mut (Edge, Dynamic)| {
            matches!(edge, Edge::Prefix) && bound.as_str().is_some_and(times::may_begin_one)
        };
        search.spelled =
            bounds.extract_if(.., is_spelled).filter_map(|it| it.1.try_into().ok()).collect();
        if !search.spelled.is_empty() {
            search.unspelled = search.spans_within(&bounds)?;
        }
        Ok(search)
    }

    /// Also finds the records that were stored without being converted. The spans of two values never overlap in part.
    fn add_last_forms(&mut self, bounds: &[(Edge, Dynamic)]) {
        self.uses_last_forms = true;
        // No record has a form that the order refuses.
        self.spans.extend(self.spans_within(bounds).unwrap_or_default());
        self.uses_last_forms = false;
        self.spans.sort_by(|a, b| a.start.cmp(&b.start));
        self.spans.dedup_by(|next, first| next.start < first.end);
        if self.range.is_reverse {
            self.spans.reverse();
        }
    }

    /// The first `most` entries of the range.
    pub async fn run(&self, tx: &Tx, tables: &RecordLayout, most: usize) -> Attempt<Vec<Entry>> {
        let Some(prefix) = self.spelled.first() else {
            return self.read(tx, &self.spans, most).await;
        };
        let (mut spans, mut aliased) = (self.spans.clone(), self.aliased(tx, prefix).await?);
        let (mut kept, mut wanted) = (Vec::new(), most);
        while kept.len() < most {
            let mut found = self.read(tx, &spans, wanted).await?;
            found.extend(aliased.iter().take(wanted).cloned());
            self.sort(&mut found);
            found.truncate(wanted);
            let last = found.last().filter(|_| found.len() == wanted).cloned();
            kept.append(&mut self.rightly_spelled(tx, tables, found).await?);
            let Some(last) = last else { break };
            spans.iter_mut().for_each(|span| span.skip_through(&last, self.range.is_reverse));
            aliased
                .retain(|entry| if self.range.is_reverse { *entry < last } else { *entry > last });
            wanted = most.saturating_sub(kept.len()).max(STRIDE);
        }
        kept.truncate(most);
        Ok(kept)
    }

    async fn read(&self, tx: &Tx, spans: &[Span], most: usize) -> Attempt<Vec<Entry>> {
        let (trees, mut found) = (&self.order.trees, Vec::new());
        for span in spans {
            found.append(
                &mut tx
                    .core
                    .range(trees, span.clone(), self.range.is_reverse, most - found.len())
                    .await?,
            );
        }
        Ok(found)
    }

    /// The entries that have an alias with this prefix, and that the other bounds allow.
    async fn aliased(&self, tx: &Tx, prefix: &str) -> Attempt<Vec<Entry>> {
        let span = self.order.has_aliases().then(|| Span::of_prefix(&start_of_alias(prefix)));
        let mut entries =
            Vec::from_iter(self.read(tx, span.as_slice(), usize::MAX).await?.iter().map(entry_in));
        entries.retain(|entry| self.unspelled.iter().any(|span| span.has(entry)));
        self.sort(&mut entries);
        Ok(entries)
    }

    /// Those of `entries` whose stored text does begin with each prefix.
    async fn rightly_spelled(
        &self,
        tx: &Tx,
        tables: &RecordLayout,
        entries: Vec<Entry>,
    ) -> Attempt<Vec<Entry>> {
        let stored = tx.core.read_many(&cells_of(tables, &entries)).await?;
        let fits = |(key, record): &(Dynamic, Dynamic)| {
            let text = self.order.leading(key, record).as_str().unwrap_or_default();
            self.spelled.iter().all(|prefix| text.starts_with(prefix))
        };
        let has_fit = |cell: &_| value::parse::<Vec<_>>(cell).is_ok_and(|all| all.iter().any(fits));
        Ok(entries
            .into_iter()
            .zip(stored)
            .filter(|(_, cell)| has_fit(cell))
            .map(|it| it.0)
            .collect())
    }

    fn sort(&self, entries: &mut Vec<Entry>) {
        entries.sort_by(|a, b| if self.range.is_reverse { b.cmp(a) } else { a.cmp(b) });
        entries.dedup();
    }

    /// A tuple as a bound may have two meanings. So the entries whose first field is a tuple, which sort last, may
    /// need a span of their own.
    fn spans_within(&self, bounds: &[(Edge, Dynamic)]) -> Result<Vec<Span>> {
        let tuples = Entry::from_iter(self.order.opening().into_iter().chain([TUPLE]));
        let below = Span { start: Entry::new(), end: tuples.clone() };
        let mut spans = vec![below, Span { start: tuples, end: Entry::from_slice(&[ALIAS]) }];
        for (span, has_tuples) in spans.iter_mut().zip([false, true]) {
            for (edge, bound) in bounds {
                // Only one of the meanings may fit the fields that are declared numbers.
                let form = |has_tuples| self.form_of(*edge, bound, has_tuples);
                let form = form(has_tuples).or_else(|why| form(!has_tuples).or(Err(why)))?;
                let Span { start, end } = Span::of_prefix(&form);
                let (least, beyond) = match edge {
                    Edge::Start => (start, span.end.clone()),
                    Edge::After => (end, span.end.clone()),
                    Edge::Before => (Entry::new(), start),
                    Edge::Through => (Entry::new(), end),
                    Edge::Prefix => (start, end),
                };
                *span = Span {
                    start: least.max(span.start.clone()),
                    end: beyond.min(span.end.clone()),
                };
            }
            self.range
                .bookmark
                .iter()
                .for_each(|Bookmark(last)| span.skip_through(last, self.range.is_reverse));
        }
        spans.retain(|span| !span.is_empty());
        match &spans[..] {
            [low, high] if low.end == high.start => {
                spans = vec![Span { end: high.end.clone(), ..low.clone() }]
            }
            _ if self.range.is_reverse => spans.reverse(),
            _ => {}
        }
        Ok(spans)
    }

    /// What the entries begin with that equal a bound, or that have it as a prefix.
    fn form_of(&self, edge: Edge, bound: &Dynamic, has_tuples: bool) -> Result<Entry> {
        let (order, mut form) = (self.order, self.order.opening());
        let is_of_fields = |items: &&[Dynamic]| match items {
            [] => order.fields.len() > 1,
            [first, ..] => {
                items.len() <= order.fields.len() && (!has_tuples || items_of(first).is_some())
            }
        };
        match (items_of(bound).filter(is_of_fields), edge) {
            (None, Edge::Prefix) if order.is_number(0) && bound.is_str() => {
                return Err(Error::Invalid(
                    "a field that is declared a number has no prefix of text".into(),
                ));
            }
            (None, Edge::Prefix) if !order.is_number(0) => {
                order.collation.write_prefix(bound, &mut form)?
            }
            (fields, _) => {
                for (nth, field) in fields.unwrap_or(std::slice::from_ref(bound)).iter().enumerate()
                {
                    order.write_field(nth, self.converted(nth, field), &mut form)?;
                }
            }
        }
        Ok(form)
    }

    fn converted<'b>(&'b self, nth: usize, bound: &'b Dynamic) -> &'b Dynamic {
        let conversions = self.range.conversions.iter();
        let mut forms = conversions.filter(|(field, given, _)| {
            self.order.fields.get(nth) == Some(field) && given == bound
        });
        let found = if self.uses_last_forms { forms.next_back() } else { forms.next() };
        found.map_or(bound, |(_, _, converted)| converted)
    }
}

/// Whether the bounds ask for the fields to equal something.
fn is_one_value(bounds: &[(Edge, Dynamic)]) -> bool {
    match bounds {
        [(Edge::Start, one), (Edge::Through, other)]
        | [(Edge::Through, one), (Edge::Start, other)] => one == other,
        [(Edge::Prefix, fields)] => items_of(fields).is_some(),
        _ => false,
    }
}

/// The items of a tuple. A time is an array too, but it starts with a mark.
fn items_of(bound: &Dynamic) -> Option<&[Dynamic]> {
    bound.as_array().filter(|_| Mark::on(bound).is_none()).map(Vec::as_slice)
}

/// The cells of the records that these entries are for.
pub(super) fn cells_of(tables: &RecordLayout, entries: &[Entry]) -> Vec<Key> {
    let cell = |hash| tables.table_for(hash).at(RecordLayout::record_index(hash));
    entries.iter().map(hash_in).map(cell).collect()
}
