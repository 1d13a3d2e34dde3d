//! **Preloading**: a leader sends a large commit's values to its followers before it logs the commit.
//! The entries then travel without those values. Since format 0.4.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::Point;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Some bytes to keep in memory. A leader uses each number once in its term.
    Slice { number: u64, data: Bytes },
    /// The sender has this slice.
    Has(u64),
    /// A [`Body::Append`](crate::replica::Body::Append), with each entry's data as a list of runs.
    Append { after: Point, entries: Vec<(Point, Vec<Run>)>, commit: u64 },
    /// The sender has dropped an append, since it lacks a slice.
    Lacks,
    /// The slices with lower numbers are no longer needed.
    DropBelow(u64),
}

/// Consecutive bytes of an entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Run {
    Literal(Bytes),
    /// These bytes of the slice with this number.
    InSlice(u64, Range<usize>),
}
