//! What a [binding](crate::binding) needs for operations that hosts run. It knows a result by a number.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use tessel_wire::Bounds;

use super::Later;
use crate::{Attempt, Dynamic, Error, Result, TVar, Tx};

/// No two attempts share a number, so none can take another's result for its own.
static NEXT: AtomicU64 = AtomicU64::new(1);

/// Gives a result its number, which is never zero.
pub fn number_result<T>(later: &Later<T>) -> u64 {
    let numbered = &mut later.tx.notes.lock().numbered;
    let number = NEXT.fetch_add(1, Ordering::Relaxed);
    numbered.push((number, later.core.clone(), later.from));
    number
}

/// The attempt's result that has this number.
pub fn numbered_result(tx: &Tx, number: u64) -> Result<Later<Dynamic>> {
    let numbered = &tx.notes.lock().numbered;
    let foreign = |_| Error::Misuse("only the attempt that made a result can store it".into());
    let (_, core, from) =
        &numbered[numbered.binary_search_by_key(&number, |it| it.0).map_err(foreign)?];
    Ok(Later::plain(tx, core.clone(), *from))
}

/// All the attempt's results, with their numbers.
pub fn numbered_results(tx: &Tx) -> Vec<(u64, Later<Dynamic>)> {
    let numbered = tx.notes.lock().numbered.clone();
    numbered
        .into_iter()
        .map(|(number, core, from)| (number, Later::plain(tx, core, from)))
        .collect()
}

/// Has a claim that finds no item leave its host well before `deadline`. The call is then parked when
/// it times out, and needs no word from the host to know that it took nothing.
pub fn park_before(tx: &Tx, deadline: Instant) {
    tx.core.stand_at_most(deadline.saturating_duration_since(Instant::now()) / 2);
}

/// As [`TVar::add_to_field_later`], for a type of number that can hold this `range`.
pub async fn add_later(
    tx: &Tx,
    var: &TVar<Dynamic>,
    path: &[&str],
    amount: i64,
    guard: RangeInclusive<i64>,
    range: RangeInclusive<i64>,
) -> Attempt<Later<Dynamic>> {
    let bounds = |it: RangeInclusive<i64>| Bounds { min: *it.start(), max: *it.end() };
    var.update_later(tx, path, amount, bounds(guard), bounds(range)).await
}
