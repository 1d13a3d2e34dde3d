//! Logs that are shared with release 0.2, which packs its batches and knows nothing of padding.

use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};

use tempfile::TempDir;
use tessel_wire::log::{Entry, Point, Record};
use tessel_wire::{HostId, Term, frame};

use super::batch::{self, BLOCK_BYTES, Batch, HEADER_BYTES, Header};
use super::manifest::{FIRST_OFFSET, Manifest};
use super::{Appender, create, read};
use crate::file::{self, OwnedDir, Owner};
use crate::tests::disk::{Cut, Disk};

fn batch_of(host: u32, bytes: usize) -> Batch {
    let entry = Entry { point: Point { term: Term(1), index: 1 }, data: vec![1; bytes].into() };
    vec![(HostId(host), vec![Record::Entries(vec![entry])])]
}

fn dir(folder: &std::path::Path) -> OwnedDir {
    OwnedDir::new(folder, Owner::default())
}

#[test]
fn a_batch_of_any_size_fills_whole_blocks_and_is_read_by_release_0_2() {
    let mut bytes = Vec::new();
    for (size, host) in (0..2 * BLOCK_BYTES).zip([0, 1, 300, u32::MAX, 70_000].iter().cycle()) {
        // An empty list that is not at the end is no padding.
        let mut batch = vec![(HostId(*host), Vec::new()); [0, 1, 126][size % 3]];
        batch.extend(batch_of(*host, size));
        let header = batch::encode(7, &batch, &mut bytes);
        bytes[..HEADER_BYTES].copy_from_slice(&header.to_bytes(5));
        let (body, room) = batch::take(&bytes, 5, 7).unwrap();
        assert_eq!(room, (HEADER_BYTES + frame::encoded_len(&batch)).next_multiple_of(BLOCK_BYTES));
        assert_eq!(batch::decode(body).unwrap(), batch);

        let as_0_2_reads_it: Batch = frame::decode(body).unwrap();
        let (lists, padding) = as_0_2_reads_it.split_at(batch.len());
        assert!(lists == batch && padding.iter().all(|pad| *pad == (HostId(*host), Vec::new())));
    }
}

/// A log of three batches in one block, as release 0.2 leaves it.
fn packed_log(is_sealed: bool) -> TempDir {
    let root = TempDir::new().unwrap();
    create(&dir(root.path())).unwrap();
    let segment = Manifest::load(&dir(root.path())).unwrap().segments[0];
    let (body, mut bytes) = (frame::encode(&batch_of(1, 100)), Vec::new());
    for number in 0..3 {
        bytes.extend(Header::of(number, &body).to_bytes(segment.salt).iter().chain(&body));
        bytes.resize(bytes.len().next_multiple_of(HEADER_BYTES), 0);
    }
    bytes.extend(is_sealed.then(|| Header::empty(3).to_bytes(segment.salt)).iter().flatten());
    let file = file::private().open(root.path().join(segment.name())).unwrap();
    file.write_all_at(&bytes, FIRST_OFFSET).unwrap();
    root
}

#[test]
fn the_last_block_of_a_packed_log_is_never_put_at_risk() {
    for seed in 0..20 {
        let disk = Disk::with(Cut::RuinsBlocks, packed_log(seed % 2 == 0), seed);
        let images = Arc::new(Mutex::new(Vec::new()));
        let kept = images.clone();
        disk.before_flush(move |platter| {
            kept.lock().unwrap().push(platter.cut_power());
            Ok(())
        });
        let append = |dir: &OwnedDir| {
            Appender::resume(dir, read(dir).unwrap()).unwrap().append(&batch_of(1, 9)).unwrap();
            read(dir).unwrap().histories[&HostId(1)].records.len()
        };
        assert_eq!(append(&dir(disk.path())), 4);
        for image in images.lock().unwrap().iter() {
            assert!(append(&dir(image.path())) >= 4, "seed {seed}");
        }
    }
}
