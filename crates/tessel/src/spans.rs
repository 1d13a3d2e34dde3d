//! The `tracing` spans of a call and its attempts. The crate's documentation lists their fields.

use std::hint::cold_path;
use std::sync::OnceLock;

use tessel_wire::Key;
use tessel_worker::Stop;
use tracing::field::{Empty, display};
use tracing::{Span, debug_span};

use crate::{Attempt, Failure, Result, Tx};

const TARGET: &str = "tessel::transaction";

#[inline(always)]
pub(crate) fn transaction() -> Span {
    debug_span!(target: TARGET, "transaction", attempts = Empty, conflicts = Empty, outcome = Empty)
}

#[inline(always)]
pub(crate) fn record_conflicts(span: &Span, copy: Option<&OnceLock<String>>, keys: &[Key]) {
    if !keys.is_empty() && (!span.is_disabled() || copy.is_some()) {
        record_paths(span, copy, keys);
    }
}

#[cold]
fn record_paths(span: &Span, copy: Option<&OnceLock<String>>, keys: &[Key]) {
    let path = |key: &Key| match key.index {
        0 => key.var.to_string(),
        // No array is so long, so this is the hash of a map's key.
        index if index >> 40 > 0 => format!("{}[#{index:x}]", key.var),
        index => format!("{}[{index}]", key.var),
    };
    let paths = Vec::from_iter(keys.iter().map(path)).join(" ");
    span.record("conflicts", &paths);
    copy.map(|it| it.set(paths));
}

#[inline(always)]
pub(crate) fn attempt(transaction: &Span, tx: &Tx) -> Span {
    let (number, reason) = (tx.attempt(), tx.reason());
    debug_span!(target: TARGET, parent: transaction, "attempt", number, ?reason, outcome = Empty)
}

#[inline(always)]
pub(crate) fn end_attempt<T>(span: Span, result: &Attempt<T>) {
    if span.is_disabled() {
        return;
    }
    cold_path();
    let outcome = match result.as_ref().map_err(|abort| abort.stop()) {
        Ok(_) => "returned",
        Err(Some(Stop::Retry)) => "retried",
        Err(Some(Stop::Conflict)) => "conflict",
        Err(_) => "failed",
    };
    span.record("outcome", outcome);
}

#[inline(always)]
pub(crate) fn end_transaction<T>(span: &Span, attempts: u32, result: &Result<T, Failure>) {
    if span.is_disabled() {
        return;
    }
    cold_path();
    span.record("attempts", attempts);
    match result {
        Ok(_) => span.record("outcome", "committed"),
        Err(Failure::InDoubt(_)) => span.record("outcome", "in doubt"),
        Err(error) => span.record("outcome", display(format_args!("failed: {error}"))),
    };
}
