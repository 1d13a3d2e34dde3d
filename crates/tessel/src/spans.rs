//! The `tracing` spans of a call and its attempts. The crate's documentation lists their fields.

use tessel_worker::Stop;
use tracing::field::{Empty, display};
use tracing::{Span, debug_span};

use crate::{Attempt, Failure, Result, Tx};

const TARGET: &str = "tessel::transaction";

pub(crate) fn transaction() -> Span {
    debug_span!(target: TARGET, "transaction", attempts = Empty, outcome = Empty)
}

pub(crate) fn attempt(transaction: &Span, tx: &Tx) -> Span {
    let (number, reason) = (tx.attempt(), tx.reason());
    debug_span!(target: TARGET, parent: transaction, "attempt", number, ?reason, outcome = Empty)
}

pub(crate) fn end_attempt<T>(span: Span, result: &Attempt<T>) {
    if span.is_disabled() {
        return;
    }
    let outcome = match result.as_ref().map_err(|abort| abort.stop()) {
        Ok(_) => "returned",
        Err(Some(Stop::Retry)) => "retried",
        Err(Some(Stop::Conflict)) => "conflict",
        Err(_) => "failed",
    };
    span.record("outcome", outcome);
}

pub(crate) fn end_transaction<T>(span: &Span, attempts: u32, result: &Result<T, Failure>) {
    if span.is_disabled() {
        return;
    }
    span.record("attempts", attempts);
    match result {
        Ok(_) => span.record("outcome", "committed"),
        Err(Failure::InDoubt(_)) => span.record("outcome", "in doubt"),
        Err(error) => span.record("outcome", display(format_args!("failed: {error}"))),
    };
}
