//! Scans of collections in a snapshot. The client keeps a scan's position, so nothing needs closing.

use rmpv::ext::{from_value, to_value};
use tessel::{
    AnyHandle, Attempt, Collection, Dynamic, Error, Kind, TArray, TBag, TBoundedBag, TCounter,
    TMap, TOrderedMap, TQueue, TRecordMap, TSpreadArray, TSpreadMap, TVar, Tx,
};

use crate::Arguments;

/// A page's items. For an array, also the index of the first, and the step from each to the next.
type Page = (Vec<Dynamic>, u64, u64);

/// `[items, [first, step, position]]` for the page at a position, or nil at the end. Start from nil.
pub async fn scan(tx: &Tx, target: &AnyHandle, mut args: Arguments) -> Attempt<Dynamic> {
    type Var = TVar<Dynamic>;
    let from = (tx, target, args.value());
    match target.kind() {
        Kind::Map => page::<TMap<_, _>>(from, entries).await,
        Kind::SpreadMap => page::<TSpreadMap<_, _>>(from, entries).await,
        Kind::RecordMap => page::<TRecordMap<_, _>>(from, entries).await,
        Kind::OrderedMap => page::<TOrderedMap<_, _>>(from, entries).await,
        Kind::VarArray => page::<TArray<Var>>(from, elements).await,
        Kind::CounterArray => page::<TArray<TCounter>>(from, elements).await,
        Kind::SpreadVarArray => page::<TSpreadArray<Var>>(from, elements).await,
        Kind::SpreadCounterArray => page::<TSpreadArray<TCounter>>(from, elements).await,
        Kind::BoundedBag => page::<TBoundedBag<_>>(from, items).await,
        Kind::Queue => page::<TQueue<_>>(from, items).await,
        _ => page::<TBag<_>>(from, items).await,
    }
}

async fn page<C: Collection>(
    (tx, target, position): (&Tx, &AnyHandle, Dynamic),
    convert: fn(Vec<C::Item>) -> Page,
) -> Attempt<Dynamic> {
    let collection: C = target.cast()?;
    let mut scan = tx.scan(&collection);
    scan.position = from_value(position)
        .map_err(|_| Error::Invalid("that is not a position that `scan` returned".into()))?;
    let Some((items, first, step)) = scan.next_page().await?.map(convert) else {
        return Ok(Dynamic::Nil);
    };
    let place = vec![first.into(), step.into(), to_value(scan.position)?];
    Ok(Dynamic::Array(vec![items.into(), place.into()]))
}

fn items(items: Vec<Dynamic>) -> Page {
    (items, 0, 0)
}

fn entries(entries: Vec<(Dynamic, Dynamic)>) -> Page {
    items(entries.into_iter().map(|(key, value)| Dynamic::Array(vec![key, value])).collect())
}

/// The indexes of a page are evenly spaced.
fn elements<T: Into<Dynamic>>(elements: Vec<(u64, T)>) -> Page {
    let [first, second] = [0, 1].map(|nth| elements.get(nth).map_or(0, |it| it.0));
    (elements.into_iter().map(|it| it.1.into()).collect(), first, second.saturating_sub(first))
}
