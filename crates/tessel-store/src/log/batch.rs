//! One batch, as bytes.
//!
//! ```text
//! salt:8  number:8  length:8  body's crc:4  header's crc:4  body  zeros
//! ```
//!
//! The next header follows at the next multiple of 32 bytes. So that this is the start of a block,
//! the body ends with *padding*: empty lists of records, which mean nothing to any release.
//!
//! A segment draws a new salt each time that its file is reused. So neither old contents nor a
//! program's own data can be mistaken for a header. Headers are aligned to their own size, so none
//! is ever torn across two sectors.

use tessel_wire::frame::FrameError;
use tessel_wire::log::Record;
use tessel_wire::{HostId, frame};

pub const HEADER_BYTES: usize = 32;
/// The unit in which a file system writes, and in which a disk loses data.
pub const BLOCK_BYTES: usize = 4096;
const CHECKED_BYTES: usize = HEADER_BYTES - 4;
/// How much longer the number of a body's lists can get when the padding is counted in.
const COUNT_GROWTH_BYTES: usize = 2;

/// What a batch's body decodes to.
pub type Batch = Vec<(HostId, Vec<Record>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub number: u64,
    length: u64,
    crc: u32,
}

impl Header {
    /// The header of a batch with no body. It only says that every batch before `next` is durable.
    pub fn empty(next: u64) -> Self {
        Self::of(next, &[])
    }

    pub fn of(number: u64, body: &[u8]) -> Self {
        Self { number, length: body.len() as u64, crc: crc32fast::hash(body) }
    }

    pub fn to_bytes(self, salt: u64) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[..8].copy_from_slice(&salt.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.number.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.length.to_le_bytes());
        bytes[24..CHECKED_BYTES].copy_from_slice(&self.crc.to_le_bytes());
        let crc = crc32fast::hash(&bytes[..CHECKED_BYTES]);
        bytes[CHECKED_BYTES..].copy_from_slice(&crc.to_le_bytes());
        bytes
    }

    /// The header that `bytes` start with, if they do.
    pub fn parse(bytes: &[u8], salt: u64) -> Option<Self> {
        let (number, rest) = bytes.strip_prefix(&salt.to_le_bytes())?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let header = Self {
            number: u64::from_le_bytes(*number),
            length: u64::from_le_bytes(*length),
            crc: u32::from_le_bytes(*rest.first_chunk()?),
        };
        bytes.starts_with(&header.to_bytes(salt)).then_some(header)
    }
}

/// Replaces `out` with a batch that fills whole blocks. Its header is left for the caller, who has
/// yet to pick a segment.
pub fn encode(number: u64, batch: &Batch, out: &mut Vec<u8>) -> Header {
    // Release 0.2 takes any host that is named for one that has a replica here.
    let (host, _) = batch.first().expect("a batch is not empty");
    let pad = frame::encode(&(host, Vec::<Record>::new()));
    let used = HEADER_BYTES + frame::encoded_len(batch);
    let room = used.next_multiple_of(BLOCK_BYTES);
    let pads = (room - used).saturating_sub(COUNT_GROWTH_BYTES) / pad.len();

    out.clear();
    out.resize(HEADER_BYTES, 0);
    frame::encode_into(&(batch.len() + pads), out);
    batch.iter().for_each(|list| frame::encode_into(list, out));
    out.extend(pad.repeat(pads));
    let header = Header::of(number, &out[HEADER_BYTES..]);
    assert_eq!(out.len().next_multiple_of(HEADER_BYTES), room);
    out.resize(room, 0);
    header
}

/// Adds a batch to `out` with no padding.
pub fn append_packed(number: u64, batch: &Batch, salt: u64, out: &mut Vec<u8>) {
    let body = frame::encode(batch);
    out.extend(Header::of(number, &body).to_bytes(salt));
    out.extend(body);
    out.resize(out.len().next_multiple_of(HEADER_BYTES), 0);
}

/// The room that a batch takes with no padding.
pub fn packed_len(batch: &Batch) -> u64 {
    (HEADER_BYTES + frame::encoded_len(batch)).next_multiple_of(HEADER_BYTES) as u64
}

/// Decodes a body, without the time that it would take to decode its padding.
pub fn decode(body: &[u8]) -> Result<Batch, FrameError> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(body)?;
    let mut batch = Batch::new();
    while batch.len() < count {
        let ((host, records), after) = postcard::take_from_bytes::<(_, Vec<_>)>(rest)?;
        // The bytes are one list over and over exactly if they are the same without the first.
        if records.is_empty() && rest.starts_with(after) {
            return Ok(batch);
        }
        batch.push((host, records));
        rest = after;
    }
    if rest.is_empty() { Ok(batch) } else { Err(FrameError::Trailing(rest.len())) }
}

/// If `bytes` start with the whole of this batch: its body, and the room that it takes.
pub fn take(bytes: &[u8], salt: u64, number: u64) -> Option<(&[u8], usize)> {
    let header = Header::parse(bytes, salt)?;
    let body = bytes[HEADER_BYTES..].get(..usize::try_from(header.length).ok()?)?;
    let room = (HEADER_BYTES + body.len()).next_multiple_of(HEADER_BYTES);
    let whole = !body.is_empty() && room <= bytes.len() && header == Header::of(number, body);
    whole.then_some((body, room))
}

/// The highest number in any header in `bytes`.
pub fn highest_number(bytes: &[u8], salt: u64) -> Option<u64> {
    let headers = bytes.chunks_exact(HEADER_BYTES).filter_map(|bytes| Header::parse(bytes, salt));
    headers.map(|header| header.number).max()
}
