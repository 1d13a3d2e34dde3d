//! A host's snapshot: a chunk with its host and point, chunks of mutations, and an empty chunk.

use tessel_io::disk::Snapshot;
use tessel_state::State;
use tessel_wire::log::Point;
use tessel_wire::{HostId, frame};

use crate::error::Result;
use crate::file::OwnedDir;

const PREFIX: &str = "snapshot-";
/// A chunk ends with the first mutation that takes it past this size.
const CHUNK_BYTES: usize = 256 << 10;

/// What the log needs to know of a durable snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Saved {
    pub point: Point,
    pub bytes: u64,
}

pub fn name(host: HostId) -> String {
    format!("{PREFIX}{host}")
}

/// Whose snapshot a file of this name is.
pub fn host_of(name: &str) -> Option<HostId> {
    name.strip_prefix(PREFIX)?.parse().ok().map(HostId)
}

/// `on_chunk` is told the size of each chunk that has been written.
pub fn save(
    dir: &OwnedDir,
    host: HostId,
    Snapshot { point, state }: Snapshot,
    on_chunk: impl Fn(usize),
) -> Result<Saved> {
    let bytes = dir.replace(&name(host), |writer| {
        writer.put(&frame::encode(&(host, point)))?;
        let mut mutations = state.into_mutations().fuse();
        let mut chunk = Vec::new();
        loop {
            while chunk.len() < CHUNK_BYTES
                && let Some(mutation) = mutations.next()
            {
                frame::encode_into(&mutation, &mut chunk);
            }
            writer.put(&chunk)?;
            on_chunk(chunk.len());
            if chunk.is_empty() {
                return Ok(());
            }
            chunk.clear();
        }
    })?;
    Ok(Saved { point, bytes })
}

pub fn load(dir: &OwnedDir, host: HostId) -> Result<(Snapshot, Saved)> {
    let mut reader = dir.open(&name(host))?;
    let (found, point): (HostId, Point) = reader.value()?;
    if found != host {
        return Err(reader.damage(format_args!("it is a snapshot of host {found}")));
    }
    let mut state = State::default();
    while let chunk @ [_, ..] = reader.chunk()? {
        apply(&mut state, chunk).map_err(|error| reader.damage(error))?;
    }
    Ok((Snapshot { point, state }, Saved { point, bytes: reader.size()? }))
}

fn apply(state: &mut State, mut mutations: &[u8]) -> postcard::Result<()> {
    while !mutations.is_empty() {
        let (mutation, rest) = postcard::take_from_bytes(mutations)?;
        state.apply(mutation);
        mutations = rest;
    }
    Ok(())
}
