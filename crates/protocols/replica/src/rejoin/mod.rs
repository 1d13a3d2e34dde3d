//! Rejoining after a start. A replica cannot tell from its own disk whether that disk is old, so it first asks the
//! others. The first row that applies says what it does.
//!
//! | what it knows | what it does | see |
//! | --- | --- | --- |
//! | A replica of the newest configuration has not answered. | It waits. Among five, it skips one if the rest have kept running. | `asking`, `skipping` |
//! | It is in a pair that has a stop mark, and the third member has not answered. | It waits, unless the mark is its own and its partner has kept running. | `stop_marks` |
//! | It is in a pair, and an earlier process of its node may be running. | It needs an operator's word, unless its own mark stands and the third member has answered. | `pairing`, `stop_marks` |
//! | A quorum's folders were copied from under processes that may be running. | It needs that word too. | `verdict` |
//! | Its log is lost, and the lost logs may have been a quorum. | It needs an operator to accept the loss. | `verdict`, `lost_terms` |
//! | None of those. | It takes part, and backs no log that ends before the furthest that it heard of. | `asking` |
//!
//! `verdict` has that rule as a pure function, which `tests/recoveries` searches. `logging_out` takes dead members out of
//! the configuration, so that no restart waits for them.

mod asking;
mod logging_out;
mod lost_terms;
mod pairing;
mod skipping;
mod stop_marks;
pub mod verdict;

pub use self::asking::Rejoin;
