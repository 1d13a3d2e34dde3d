//! Blocks of variable ids, by which sets of variables are kept and sent as bitmaps.
//!
//! A worker numbers the variables that it makes in order, so the members of a large set are mostly
//! neighbours, and take a few bits each.

use serde::{Deserialize, Serialize};

use crate::VarId;

/// Sixty-four ids that differ only in the last bits of their serial numbers. It holds the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block(pub VarId);

impl Block {
    /// The block that `var` is in, and the bit that stands for `var` in that block's bitmaps.
    pub fn of(var: VarId) -> (Self, u64) {
        let place = var.serial % u64::BITS;
        (Self(VarId { serial: var.serial - place, ..var }), 1 << place)
    }

    /// The variables whose bits are set in `bitmap`, in order.
    pub fn vars(self, mut bitmap: u64) -> impl Iterator<Item = VarId> + Send {
        std::iter::from_fn(move || {
            let place = (bitmap != 0).then(|| bitmap.trailing_zeros())?;
            bitmap &= bitmap - 1;
            Some(VarId { serial: self.0.serial | place, ..self.0 })
        })
    }
}
