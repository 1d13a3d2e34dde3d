//! A rehearsal of the next release's format, which only `--cfg next_format` compiles.
//!
//! `scripts/test-upgrade` upgrades a cluster to such a build. A build without the flag has none of
//! this code, so it cannot read anything that is sent or stored this way. The format compresses
//! three things, one for each [rule](crate::format) that says when something new may be used:
//!
//! | what | as | once |
//! | --- | --- | --- |
//! | entries, in the log and between nodes | `Mutation::Packed` | the cluster has it in use |
//! | a wakeup | `Response::Packed` | the worker's preamble names it |
//! | each chunk of a snapshot, map, manifest or backup | its whole body | the file's header names it |
//!
//! It compresses them even when that saves nothing, so that any load soon meets a rule that is
//! broken.

use crate::frame::FrameError;
use crate::{Format, limits};

pub const FORMAT: Format = Format::of_release(0, 7);

pub fn pack(plain: &[u8]) -> Vec<u8> {
    lz4_flex::compress_prepend_size(plain)
}

pub fn unpack(packed: &[u8]) -> Result<Vec<u8>, FrameError> {
    let garbled = |_| FrameError::Garbled(postcard::Error::DeserializeBadEncoding);
    match lz4_flex::block::uncompressed_size(packed).map_err(garbled)? {
        (size, rest) if size <= limits::FRAME_BYTES => {
            lz4_flex::decompress(rest, size).map_err(garbled)
        }
        (size, _) => Err(FrameError::TooLarge { size, limit: limits::FRAME_BYTES }),
    }
}
