//! Finding the entries of a tree that are in a [`Range`].

use tessel_wire::{Key, Shape};
use tessel_worker::tree::{Entry, Span};

use super::layout::{ALIAS, Order, OrderedLayout, entry_in, hash_in, start_of_alias};
use super::range::{Bookmark, Edge, Range};
use super::spans::{allowed_by, intersect};
use super::uuids::Uuids;
use crate::key::sorting::TUPLE;
use crate::key::{Mark, spellings, times, wide};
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
    /// Whether the bounds ask for the fields to equal something.
    is_one_value: bool,
    /// Whether the trees are in the order of release 0.3, and so have no aliases.
    lacks_aliases: bool,
    /// Where the entries have UUIDs that may be stored as text. The spans, and all that is found, have them as bytes.
    uuids: Option<Uuids<'a>>,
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
        // A prefix of text asks for what is stored as text.
        let asks_for_text = bounds.iter().any(|it| matches!(it.0, Edge::Prefix) && it.1.is_str());
        let uuids = range.uuids.as_ref().and_then(|patterns| Uuids::of(order, patterns));
        let mut search = Self {
            uuids: uuids.filter(|it| !(asks_for_text && it.lead())),
            range,
            order,
            spans: Vec::new(),
            spelled: Vec::new(),
            unspelled: Vec::new(),
            is_one_value: is_one_value(&bounds),
            lacks_aliases: false,
        };
        if range.bookmark.as_ref().is_some_and(|it| !it.0.ends_with(&range.stamp(order))) {
            let why = "that bookmark is of another range, of release 0.4, or from before the map was altered; \
                start the range again";
            return Err(Error::Invalid(why.into()));
        }
        search.spans = search.spans_within(&bounds)?;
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

    pub fn without_aliases(self) -> Self {
        Self { lacks_aliases: true, ..self }
    }

    /// Whether an entry is within the bounds.
    pub fn has(&self, entry: &Entry) -> bool {
        self.spans.iter().any(|span| span.has(entry))
    }

    /// The first `most` entries of the range.
    pub async fn run(&self, tx: &Tx, tables: &RecordLayout, most: usize) -> Attempt<Vec<Entry>> {
        // These bounds may allow entries once a field is a number. Only a missing tree shows that the layout is outdated.
        if self.spans.is_empty() && !self.order.fields.is_empty() {
            tx.core.count(self.order.trees[0].at(Shape::TURNOVER)).await?;
        }
        let Some(prefix) = self.spelled.first() else {
            return self.read(tx, tables, &self.spans, most).await;
        };
        let (mut spans, mut aliased) =
            (self.spans.clone(), self.aliased(tx, tables, prefix).await?);
        let (mut kept, mut wanted) = (Vec::new(), most);
        while kept.len() < most {
            let mut found = self.read(tx, tables, &spans, wanted).await?;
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

    async fn read(
        &self,
        tx: &Tx,
        tables: &RecordLayout,
        spans: &[Span],
        most: usize,
    ) -> Attempt<Vec<Entry>> {
        let (trees, is_reverse, mut found) = (&self.order.trees, self.range.is_reverse, Vec::new());
        for span in spans {
            let place = tables.place_of_span(span).filter(|_| self.order.fields.is_empty());
            let trees = place.and_then(|it| trees.get(it..=it)).unwrap_or(trees);
            let most = most - found.len();
            found.append(&mut match &self.uuids {
                Some(uuids) => Box::pin(uuids.read(tx, trees, span, is_reverse, most)).await?,
                None => tx.core.range(trees, span.clone(), is_reverse, most).await?,
            });
        }
        Ok(found)
    }

    fn settled(&self, form: Entry) -> Entry {
        self.uuids.as_ref().map(|uuids| uuids.settled(&form)).unwrap_or(form)
    }

    /// The entries that have an alias with this prefix, and that the other bounds allow.
    async fn aliased(&self, tx: &Tx, tables: &RecordLayout, prefix: &str) -> Attempt<Vec<Entry>> {
        if self.lacks_aliases {
            let spans =
                if times::may_begin_a_zoned_one(prefix) { &self.unspelled[..] } else { &[] };
            let mut entries = self.read(tx, tables, spans, usize::MAX).await?;
            let leading = |entry: &Entry| self.order.values_in(entry).swap_remove(0);
            entries.retain(|it| {
                leading(it).as_str().is_some_and(|it| times::may_be_spelled(it, prefix))
            });
            return Ok(entries);
        }
        let span = Span::of_prefix(&start_of_alias(prefix));
        let aliases = tx.core.range(&self.order.trees, span, false, usize::MAX).await?;
        let mut entries = Vec::from_iter(aliases.iter().map(|it| self.settled(entry_in(it))));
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
        let above = Span { start: tuples, end: Entry::from_slice(&[ALIAS]) };
        let mut all = Vec::new();
        for (mut spans, has_tuples) in [(vec![below], false), (vec![above], true)] {
            for (edge, bound) in bounds {
                // Only one of the meanings may fit the fields that are declared numbers.
                let forms = |has_tuples| self.forms_of(*edge, bound, has_tuples);
                let forms = forms(has_tuples).or_else(|why| forms(!has_tuples).or(Err(why)))?;
                spans = intersect(&spans, &allowed_by(*edge, forms));
            }
            all.append(&mut spans);
        }
        if let Some(Bookmark(last)) = &self.range.bookmark {
            all.iter_mut().for_each(|span| span.skip_through(last, self.range.is_reverse));
        }
        all.retain(|span| !span.is_empty());
        all.dedup_by(|next, span| {
            let adjoins = span.end == next.start;
            if adjoins {
                span.end = next.end.clone();
            }
            adjoins
        });
        if self.range.is_reverse {
            all.reverse();
        }
        Ok(all)
    }

    /// What the entries begin with that equal a bound, or that have it as a prefix, for each of its spellings.
    fn forms_of(&self, edge: Edge, bound: &Dynamic, has_tuples: bool) -> Result<Vec<Entry>> {
        let order = self.order;
        let is_of_fields = |items: &&[Dynamic]| match items {
            [] => order.fields.len() > 1,
            [first, ..] => {
                items.len() <= order.fields.len() && (!has_tuples || items_of(first).is_some())
            }
        };
        let fields = items_of(bound).filter(is_of_fields);
        let is_prefix = matches!((fields, edge), (None, Edge::Prefix));
        if is_prefix && order.is_number(0) && bound.is_str() {
            let why = "a field that is declared a number has no prefix of text";
            return Err(Error::Invalid(why.into()));
        }
        let form_of = |fields: &Dynamic| {
            let mut form = order.opening();
            for (nth, field) in fields.as_array().into_iter().flatten().enumerate() {
                match is_prefix && !order.is_number(0) {
                    true => order.collation.write_prefix(field, &mut form)?,
                    false => order.write_field(nth, field, &mut form)?,
                }
            }
            Ok(self.settled(form))
        };
        let fields = fields.unwrap_or(std::slice::from_ref(bound)).iter().enumerate();
        let all = spellings::all(&fields.map(|(nth, it)| self.converted(nth, it)).collect());
        let (own, others) = all.split_last().expect("a bound has a spelling");
        // No record has a spelling that the order refuses.
        others.iter().map(form_of).filter(Result::is_ok).chain([form_of(own)]).collect()
    }

    /// A bound on the `nth` field, in the forms that its [conversions](Range::converting) give it.
    fn converted(&self, nth: usize, bound: &Dynamic) -> Dynamic {
        let conversions = self.range.conversions.iter().filter(|(field, given, _)| {
            self.order.fields.get(nth) == Some(field) && given == bound
        });
        let mut forms = conversions.map(|(_, _, converted)| converted.clone());
        let Some(own) = forms.next() else { return bound.clone() };
        // The other forms need not sort as their values do.
        let others = forms.filter(|_| self.is_one_value);
        [Mark::Spellings.to_dynamic()].into_iter().chain(others).chain([own]).collect()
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
