//! Encoding, and the frames that carry messages over a stream.
//!
//! Each side of a connection first sends the [`preamble`], then frames: a little-endian `u32`
//! length and that many bytes of one message.
//!
//! A preamble names the newest format that its sender knows. Only the newer side can tell whether the
//! two are too far apart, so the older side accepts any newer one.

use std::ops::Range;

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Format;

const MAGIC: &[u8; 6] = b"TESSEL";
pub const PREAMBLE_BYTES: usize = 8;
pub(crate) const LENGTH_BYTES: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the other side does not speak Tessel's protocol")]
    NotTessel,
    #[error(
        "one side speaks Tessel's format {0}, and the other needs {oldest} or later; upgrade the older one",
        oldest = Format::OLDEST
    )]
    TooOld(Format),
    #[error("a frame of {size} bytes is over the limit of {limit}")]
    TooLarge { size: usize, limit: usize },
    #[error("a message could not be decoded: {0}")]
    Garbled(#[from] postcard::Error),
    #[error("a message was followed by {0} stray bytes")]
    Trailing(usize),
    #[error("a frame was lost on the way")]
    Gap,
}

pub fn preamble() -> [u8; PREAMBLE_BYTES] {
    let mut bytes = [0; PREAMBLE_BYTES];
    bytes[..MAGIC.len()].copy_from_slice(MAGIC);
    bytes[MAGIC.len()..].copy_from_slice(&Format::NEWEST.0.to_le_bytes());
    bytes
}

/// Returns the newest format that the other side knows.
pub fn check_preamble(bytes: [u8; PREAMBLE_BYTES]) -> Result<Format, FrameError> {
    let [magic @ .., low, high] = bytes;
    match Format(u16::from_le_bytes([low, high])) {
        _ if magic != *MAGIC => Err(FrameError::NotTessel),
        theirs if theirs < Format::OLDEST => Err(FrameError::TooOld(theirs)),
        theirs => Ok(theirs),
    }
}

/// Appends `message` to `out`, unframed.
pub fn encode_into<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    postcard::serialize_with_flavor(message, Appender(out, usize::MAX))
        .expect("wire types always encode")
}

/// A long run of bytes that was copied into an encoding.
#[derive(Clone, Debug)]
pub struct Copied {
    /// The address that it was copied from. That identifies a [`Value`](crate::Value) for as long as it lives.
    pub address: usize,
    pub to: Range<usize>,
}

impl Copied {
    /// A shorter run is not noted.
    pub const MIN_BYTES: usize = 256;
}

/// Like [`encode_into`], and adds to `copied` where each long run of bytes went.
pub fn encode_noting<T: Serialize>(message: &T, out: &mut Vec<u8>, copied: &mut Vec<Copied>) {
    postcard::serialize_with_flavor(message, Noter(Appender(out, usize::MAX), copied))
        .expect("wire types always encode")
}

struct Noter<'a>(Appender<'a>, &'a mut Vec<Copied>);

impl Flavor for Noter<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.try_push(byte)
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() >= Copied::MIN_BYTES {
            let at = self.0.0.len();
            self.1.push(Copied { address: bytes.as_ptr().addr(), to: at..at + bytes.len() });
        }
        self.0.try_extend(bytes)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends to a buffer. It fails rather than copy a run of bytes that would take it past a length.
struct Appender<'a>(&'a mut Vec<u8>, usize);

impl Appender<'_> {
    #[inline(never)]
    fn append(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most are numbers, too short to repay a call to `memcpy`.
        match *bytes {
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            [a, b, c, d] => self.0.extend_from_slice(&[a, b, c, d]),
            [a, b, c, d, e] => self.0.extend_from_slice(&[a, b, c, d, e]),
            _ if self.0.len() + bytes.len() > self.1 => Err(postcard::Error::SerializeBufferFull)?,
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }
}

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// The length is a constant wherever a tag or a fixed number is written.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            1 => self.0.push(bytes[0]),
            8 => self.0.extend_from_slice(&bytes[..8]),
            _ => return self.append(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    let mut out = Vec::new();
    encode_into(message, &mut out);
    out
}

pub fn encoded_len<T: Serialize + ?Sized>(message: &T) -> usize {
    postcard::experimental::serialized_size(message).expect("wire types always encode")
}

/// Decodes exactly one unframed message.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, FrameError> {
    match postcard::take_from_bytes(bytes)? {
        (message, []) => Ok(message),
        (_, rest) => Err(FrameError::Trailing(rest.len())),
    }
}

/// Appends `message` to `out` as one frame.
pub fn put<T: Serialize>(message: &T, out: &mut Vec<u8>) {
    assert!(put_within(message, u32::MAX as usize, out), "a frame's length fits in its header");
}

/// Appends `message` to `out` as one frame if it encodes to at most `limit` bytes, and says whether
/// it did. Finding that a large value does not fit costs no copy of it.
pub fn put_within<T: Serialize>(message: &T, limit: usize, out: &mut Vec<u8>) -> bool {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    let end = out.len().saturating_add(limit);
    if postcard::serialize_with_flavor(message, Appender(out, end)).is_err() || out.len() > end {
        out.truncate(start);
        return false;
    }
    let size = (out.len() - start - LENGTH_BYTES) as u32;
    out[start..][..LENGTH_BYTES].copy_from_slice(&size.to_le_bytes());
    true
}

/// Appends one frame whose body is these bytes, one part after another.
pub fn put_raw(parts: &[&[u8]], out: &mut Vec<u8>) {
    let size = parts.iter().map(|part| part.len() as u32).sum::<u32>();
    out.extend_from_slice(&size.to_le_bytes());
    parts.iter().for_each(|part| out.extend_from_slice(part));
}

/// Takes one frame off the front of `input`, if all of it has arrived.
pub fn take<T: DeserializeOwned>(input: &mut &[u8], limit: usize) -> Result<Option<T>, FrameError> {
    take_raw(input, limit)?.map(decode).transpose()
}

/// As [`take`], but returns the frame's body without decoding it.
pub fn take_raw<'a>(input: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, FrameError> {
    let Some((length, rest)) = input.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let size = u32::from_le_bytes(*length) as usize;
    if size > limit {
        return Err(FrameError::TooLarge { size, limit });
    }
    let Some((body, rest)) = rest.split_at_checked(size) else { return Ok(None) };
    *input = rest;
    Ok(Some(body))
}
