//! Large commits have a limit in bytes for each host, and small commits pass them.

use rustc_hash::FxHashMap;
use tessel_wire::worker::Request;
use tessel_wire::{HostId, frame};

/// A commit of this size is large.
pub const LARGE_BYTES: usize = 32 << 10;
/// No more large commits go to a host while this many bytes of them are in flight to it.
pub const MAX_LARGE_BYTES: usize = 4 << 20;

/// The size of a large commit, and the host that gets most of it.
#[derive(Clone, Copy, Debug)]
pub struct Large {
    pub host: HostId,
    bytes: usize,
}

/// What a commit of `bytes` counts for, if it is large.
pub fn as_large(request: &Request, bytes: usize) -> Option<Large> {
    let Request::Commit { parts, .. } = request else { return None };
    if bytes < LARGE_BYTES {
        return None;
    }
    let (host, _) = parts.iter().max_by_key(|(_, part)| frame::encoded_len(part))?;
    Some(Large { host: *host, bytes })
}

/// The bytes of large commits that are in flight to each host.
#[derive(Clone, Debug, Default)]
pub struct LargeCommits(FxHashMap<HostId, usize>);

impl LargeCommits {
    pub fn has_room(&self, host: HostId) -> bool {
        self.0.get(&host).is_none_or(|&bytes| bytes < MAX_LARGE_BYTES)
    }

    pub fn add(&mut self, commit: Large) {
        *self.0.entry(commit.host).or_default() += commit.bytes;
    }

    pub fn remove(&mut self, commit: Large) {
        *self.0.entry(commit.host).or_default() -= commit.bytes;
    }
}
