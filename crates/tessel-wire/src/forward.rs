//! How a handle on an element of a spread array keeps working after the array is spread anew. Since format 0.4.
//!
//! Such a handle always names one of the array's **first parts**, which it had before any spread of this format.
//! A spread replaces each first part with a **forward**: an array of no elements, whose fill is a handle on the
//! whole. The array's own variable lists its present parts, and then a nested list of the first ones.

use rmp::decode::{read_array_len, read_ext_meta};

use crate::{HostId, Key, Value, VarId};

/// The index at which a forward shows its fill.
pub const FORWARD: u64 = u64::MAX;

/// The parts of an array that has been spread anew. Neither list is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Moved {
    pub first: Vec<VarId>,
    pub present: Vec<VarId>,
}

impl Moved {
    /// What the array's own variable says, if the array has been spread anew.
    pub fn stored_in(value: &Value) -> Option<Self> {
        let rest = &mut value.bytes();
        let present = (1..read_array_len(rest).ok()?).map(|_| take_handle(rest));
        let present = present.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?;
        let first = (0..read_array_len(rest).ok()?).map(|_| take_handle(rest));
        Some(Self {
            first: first.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())?,
            present,
        })
    }

    /// Where the element is now that was at `index` in the first part at `place`.
    pub fn locate(&self, place: usize, index: u64) -> Key {
        let element = index.saturating_mul(self.first.len() as u64).saturating_add(place as u64);
        element_of(&self.present, element)
    }
}

/// The cell of a spread array's element. The elements are dealt out among the parts in turn.
pub fn element_of(parts: &[VarId], index: u64) -> Key {
    let count = parts.len() as u64;
    parts[(index % count) as usize].at(index / count)
}

/// The variable that a stored handle names. That follows the handle's kind and cluster.
pub fn variable_in_handle(packed: &[u8]) -> Option<VarId> {
    let (&host, rest) = packed.get(9..)?.split_first_chunk()?;
    let (&maker, rest) = rest.split_first_chunk()?;
    Some(VarId {
        host: HostId(u32::from_be_bytes(host)),
        maker: u64::from_be_bytes(maker),
        serial: u32::from_be_bytes(*rest.first_chunk()?),
    })
}

fn take_handle(rest: &mut &[u8]) -> Option<VarId> {
    let len = read_ext_meta(rest).ok()?.size as usize;
    variable_in_handle(rest.split_off(..len)?)
}
