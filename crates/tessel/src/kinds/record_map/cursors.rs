//! The cursors of a record map's pages.
//!
//! A cursor is the hash from which to go on. The hashes of a partitioned map depend on its *placing*, which an
//! alteration may change. So the last 16 bits of such a map's cursors are that placing, and it refuses any other.

use super::layout::RecordLayout;
use crate::kinds::map::Cursor;
use crate::kinds::spread::{first_index, place_of};
use crate::{Error, Result};

/// How far apart the hashes are that may be a partitioned map's cursors.
const STRIDE: u64 = 1 << u16::BITS;

impl RecordLayout {
    /// A number that differs if the same keys would have other hashes. It is zero unless the map is partitioned, and
    /// is then odd, as nearly no other map's cursor is.
    pub(crate) fn placing(&self) -> u16 {
        Self::placing_of(self.prefix_len, self.parts.len())
    }

    pub(crate) fn placing_of(prefix_len: usize, parts: usize) -> u16 {
        if prefix_len == 0 { 0 } else { (parts << 6 | (prefix_len % 32) << 1 | 1) as u16 }
    }

    /// The hash at which a page begins.
    pub(super) fn hash_at(&self, Cursor(from): Cursor) -> Result<u64> {
        match self.placing() {
            0 => Ok(from),
            placing if from != 0 && from as u16 != placing => Err(Error::Invalid(
                "that cursor is of another map, or from before this one was altered; start again"
                    .into(),
            )),
            _ => Ok(Some(self.start_of_part(from))
                .filter(|start| from - start < STRIDE)
                .unwrap_or(from)),
        }
    }

    /// The cursor for the beginning of a part, if the map has one at this place.
    pub(super) fn cursor_of_part(&self, place: usize) -> Option<Cursor> {
        let start = first_index(place, self.parts.len())?;
        Some(Cursor(match self.placing() {
            0 => start,
            placing => start + u64::from(placing.wrapping_sub(start as u16)),
        }))
    }

    /// The last cursor that is not beyond `next`, for a page that has begun at `from` in the same part.
    pub(super) fn cursor_up_to(&self, from: u64, next: u64) -> Result<Cursor> {
        let cursor = match self.placing() {
            0 => return Ok(Cursor(next)),
            placing => next.saturating_sub((next as u16).wrapping_sub(placing).into()),
        };
        match cursor > from && cursor - self.start_of_part(from) >= STRIDE {
            true => Ok(Cursor(cursor)),
            false => Err(Error::Invalid(
                "too many keys have nearly the same hash; read a range instead".into(),
            )),
        }
    }

    fn start_of_part(&self, hash: u64) -> u64 {
        first_index(place_of(hash, self.parts.len()), self.parts.len())
            .expect("it is a part's place")
    }
}
