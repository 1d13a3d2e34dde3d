//! The spans of a tree that a bound allows.

use tessel_worker::tree::{Entry, Span};

use super::range::Edge;

/// The spans that a bound allows, in order. It has one of these sort `forms` for each spelling in which it may be stored.
///
/// Each entry is compared with the form that is spelled as it is. A form's share of the tree begins at the first byte
/// that tells it from the one before. For an integer and its 16 bytes, that is where bytes begin.
pub(super) fn allowed_by(edge: Edge, mut forms: Vec<Entry>) -> Vec<Span> {
    forms.sort();
    forms.dedup();
    let border = |[before, form]: &[Entry; 2]| {
        let common = before.iter().zip(form).take_while(|(a, b)| a == b).count();
        Entry::from_slice(&form[..=common])
    };
    let all = Span::all();
    let borders = [all.start].into_iter().chain(forms.array_windows().map(border));
    let borders = Vec::from_iter(borders.chain([all.end]));
    let within = |(form, [first, beyond]): (&Entry, &[Entry; 2])| {
        let Span { start, end } = Span::of_prefix(form);
        let (start, end) = match edge {
            Edge::Start => (start, beyond.clone()),
            Edge::After => (end, beyond.clone()),
            Edge::Before => (first.clone(), start),
            Edge::Through => (first.clone(), end),
            Edge::Prefix => (start, end),
        };
        Span { start, end: end.min(beyond.clone()) }
    };
    forms.iter().zip(borders.array_windows()).map(within).collect()
}

/// What two lists of spans have in common. Each is in order, and so is the result.
pub(super) fn intersect(some: &[Span], others: &[Span]) -> Vec<Span> {
    let common = |(a, b): (&Span, &Span)| Span {
        start: (&a.start).max(&b.start).clone(),
        end: (&a.end).min(&b.end).clone(),
    };
    let pairs = some.iter().flat_map(|span| others.iter().map(move |other| (span, other)));
    pairs.map(common).filter(|span| !span.is_empty()).collect()
}
