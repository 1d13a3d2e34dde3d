//! Reading the mutations in entries.
//!
//! A replica must never log an entry that it could not then apply, so it decodes each on arrival. It
//! keeps the last few, and so need not decode them again a moment later, when they are committed.
//! They are found by their bytes, so it does not matter which of them the log has accepted.

use std::collections::VecDeque;

use bytes::Bytes;
use tessel_wire::frame::{self, FrameError};
use tessel_wire::log::Mutation;
use tessel_wire::replica::Body;

/// This is more than a follower that keeps up ever has unapplied, even if it gets its entries in
/// batches.
const KEPT_ENTRIES: usize = 1024;
const KEPT_BYTES: usize = 2 << 20;
const KEPT_ENTRY_BYTES: usize = 256 << 10;

/// See the [module](self).
#[derive(Default)]
pub struct Unpacker {
    /// Oldest first.
    kept: VecDeque<(Bytes, Vec<Mutation>)>,
    kept_bytes: usize,
}

impl Unpacker {
    /// Whether every entry in `body` can be read.
    pub fn can_read(&mut self, body: &Body) -> bool {
        let Body::Append { entries, .. } = body else { return true };
        entries.iter().all(|entry| decode(&entry.data).map(|it| self.keep(&entry.data, it)).is_ok())
    }

    pub fn mutations(&mut self, data: &Bytes) -> Result<Vec<Mutation>, FrameError> {
        let place = self.kept.iter().position(|(it, _)| std::ptr::eq(&**it, &**data) || it == data);
        let found = place.and_then(|place| (0..=place).filter_map(|_| self.take_oldest()).last());
        found.map_or_else(|| decode(data), Ok)
    }

    fn keep(&mut self, data: &Bytes, mutations: Vec<Mutation>) {
        if data.len() <= KEPT_ENTRY_BYTES {
            self.kept.push_back((data.clone(), mutations));
            self.kept_bytes += data.len();
        }
        while self.kept.len() > KEPT_ENTRIES || self.kept_bytes > KEPT_BYTES {
            self.take_oldest();
        }
    }

    fn take_oldest(&mut self) -> Option<Vec<Mutation>> {
        let (data, mutations) = self.kept.pop_front()?;
        self.kept_bytes -= data.len();
        Some(mutations)
    }
}

fn decode(data: &[u8]) -> Result<Vec<Mutation>, FrameError> {
    let mutations: Vec<_> = if data.is_empty() { Vec::new() } else { frame::decode(data)? };
    #[cfg(next_format)]
    if let [Mutation::Packed(packed)] = &mutations[..] {
        return frame::decode(&tessel_wire::next::unpack(packed)?);
    }
    Ok(mutations)
}

/// An entry's data, in the format that the cluster uses.
#[cfg(next_format)]
pub fn pack(data: Vec<u8>, format: tessel_wire::Format) -> Vec<u8> {
    use tessel_wire::next;
    if format < next::FORMAT {
        return data;
    }
    frame::encode(&vec![Mutation::Packed(next::pack(&data).into())])
}
