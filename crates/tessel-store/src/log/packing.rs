//! *Packing*: copying a run of closed segments into one, without their padding.
//!
//! A small batch takes a whole block, so padding can fill the log ten times as fast as its records
//! do. Where the snapshots are large, it is cheaper to copy the records than to take snapshots that
//! much more often.
//!
//! - The copy has the same batches under the same numbers, laid out as release 0.2 laid its own.
//! - It is durable before it is listed, and one manifest both lists it and unlists the run.
//! - No batch is ever added to it, so none of its blocks is written twice.

use std::ops::Range;

use super::batch::{self, HEADER_BYTES};
use super::manifest::{FIRST_OFFSET, Segment};
use crate::error::{Result, StoreError};
use crate::file::{self, OwnedDir};

/// Packed segments have the slots from here on, so that the files which are reused keep their size.
pub const FIRST_SLOT: u64 = 1_000_000;

/// Consecutive closed segments, each with the numbers of its batches.
pub type Run = Vec<(Segment, Range<u64>)>;

/// Writes the copy, which is not yet listed. Returns it with the end of its last batch.
pub fn pack(dir: &OwnedDir, run: &Run, slot: u64) -> Result<(Segment, u64)> {
    let (salt, mut packed) = (file::draw_for(&dir.path)?, Vec::new());
    for (segment, numbers) in run {
        let damage = |why: String| StoreError::damaged(&dir.path.join(segment.name()), why);
        let bytes = segment.read(dir)?;
        let mut rest = &bytes[FIRST_OFFSET as usize..];
        for number in numbers.clone() {
            let (body, room) = batch::take(rest, segment.salt, number)
                .ok_or_else(|| damage(format!("batch {number} cannot be read")))?;
            let batch = batch::decode(body).map_err(|why| damage(why.to_string()))?;
            batch::append_packed(number, &batch, salt, &mut packed);
            rest = &rest[room..];
        }
    }
    let end = FIRST_OFFSET + packed.len() as u64;
    // If a crash leaves it last in the log, a start may mark the log's end after it.
    packed.extend([0; HEADER_BYTES]);
    let segment = Segment { slot, salt, size: FIRST_OFFSET + packed.len() as u64 };
    segment.create_with(dir, &packed).map(|()| (segment, end))
}
