//! Tests of the rules for deleting segments, and of hostile bytes behind valid checksums.

use std::fs;
use std::os::unix::fs::FileExt;

use proptest::collection::vec;
use proptest::prelude::*;
use tempfile::TempDir;
use tessel_io::disk::{Snapshot, StoredReplica};
use tessel_wire::log::{Entry, Point, Record};
use tessel_wire::{ClusterMap, HostId, Term, frame};

use super::batch::{self, Header};
use super::ledger::Ledger;
use super::manifest::{FIRST_OFFSET, Manifest, Segment};
use super::{Appender, Limit, Maintainer};
use crate::file::{self, OwnedDir, Owner};
use crate::snapshot::{self, Saved};

const HOST: HostId = HostId(1);

fn point(term: u64, index: u64) -> Point {
    Point { term: Term(term), index }
}

fn entries(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Record {
    let entry = |index| Entry { point: point(term, index), data: vec![1; 9].into() };
    Record::Entries(indexes.map(entry).collect())
}

/// How many segments can go, with one record in each and a snapshot at `saved`.
fn retired(records: &[Record], saved: Point) -> usize {
    let segment = |slot| Segment { slot, salt: 0, size: 0 };
    let segments = (0..records.len() as u64).map(segment).collect();
    let mut ledger = Ledger::new(&Manifest { segments, ..Manifest::default() });
    for record in records {
        ledger.note_batch(&vec![(HOST, vec![record.clone()])], FIRST_OFFSET);
        ledger.roll();
    }
    ledger.note_saved(HOST, Saved { point: saved, bytes: 0 });
    ledger.retire().len()
}

#[test]
fn a_segment_goes_once_a_snapshot_covers_it() {
    let log = [entries(1, 2..=5), entries(1, 6..=9), entries(1, 10..=11)];
    let counts = [4, 5, 8, 9, 11].map(|index| retired(&log, point(1, index)));
    assert_eq!(counts, [0, 1, 1, 2, 2]);
}

#[test]
fn entries_that_were_replaced_or_dropped_hold_no_segment() {
    let replaced = [entries(1, 2..=5), entries(1, 6..=9), entries(2, 4..=4)];
    assert_eq!([2, 4].map(|index| retired(&replaced, point(2, index))), [0, 2]);
    assert_eq!(retired(&[entries(1, 2..=9), Record::Restart(point(2, 4))], point(2, 4)), 1);
}

#[test]
fn entries_that_were_rewritten_hold_only_their_new_segment() {
    let Record::Entries(waiting) = entries(1, 2..=5) else { unreachable!() };
    let (rewrite, other) =
        (Record::Rewrite(point(1, 1), waiting), Record::Ballot(Default::default()));
    let log = [entries(1, 2..=5), other.clone(), rewrite, other];
    assert_eq!(retired(&log, point(1, 1)), 2);
}

#[test]
fn the_entry_that_disagrees_with_a_leaders_snapshot_is_kept() {
    assert_eq!(retired(&[entries(1, 2..=5), entries(1, 6..=9)], point(2, 5)), 0);
}

fn new_log() -> (TempDir, OwnedDir) {
    let root = TempDir::new().unwrap();
    let dir = OwnedDir::new(root.path(), Owner::default());
    super::create(&dir).unwrap();
    (root, dir)
}

#[test]
fn a_header_from_an_earlier_life_of_a_segment_means_nothing() {
    let (_root, dir) = new_log();
    let segment = Manifest::load(&dir).unwrap().segments[0];
    let file = file::private().open(dir.path.join(segment.name())).unwrap();
    file.write_all_at(&Header::empty(9).to_bytes(segment.salt), 2 * FIRST_OFFSET).unwrap();
    assert!(super::read(&dir).is_err());
    super::create(&dir).unwrap();
    assert!(super::read(&dir).is_ok());
}

/// A leader sends the lost entries again, so the next write may well hold the very sectors that the
/// torn batch lacked. The power fails again before that write's header lands.
#[test]
fn a_torn_batch_at_the_start_of_a_segment_never_comes_back() {
    const SECTOR: usize = 512;
    let (_root, dir) = new_log();
    let restart = || Appender::resume(&dir, super::read(&dir).unwrap()).unwrap();
    let large = |index| {
        let entry = Entry { point: point(1, index), data: vec![1; 20_000].into() };
        vec![(HOST, vec![Record::Entries(vec![entry])])]
    };
    let mut log = restart();
    log.append(&large(2)).unwrap();
    Maintainer::new(dir.clone(), log.ledger().clone(), Limit::default()).tidy().unwrap();
    let seal = fs::read(dir.path.join(super::seal::NAME)).unwrap();
    log.append(&large(3)).unwrap();
    let (segment, _) = log.ledger().lock().tail();
    assert_eq!(segment.slot, 1);

    let file = file::private().open(dir.path.join(segment.name())).unwrap();
    fs::write(dir.path.join(super::seal::NAME), seal).unwrap();
    file.write_all_at(&[0; SECTOR], 2 * FIRST_OFFSET).unwrap();
    assert_eq!(restart().ledger().lock().next_batch(), 1);

    file.write_all_at(&[1; SECTOR], 2 * FIRST_OFFSET).unwrap();
    assert_eq!(restart().ledger().lock().next_batch(), 1);
}

/// Noise, or `good` with a few bytes changed, some of them into huge numbers.
fn hostile(good: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let huge = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
    let patch =
        prop_oneof![vec(any::<u8>(), 0..3), (0..10_usize).prop_map(move |n| huge[n..].into())];
    let mutated = vec((any::<prop::sample::Index>(), patch), 1..4).prop_map(move |patches| {
        let mut bytes = good.clone();
        for (at, patch) in patches {
            let at = at.index(bytes.len());
            bytes.splice(at..=at, patch);
        }
        bytes
    });
    prop_oneof![1 => vec(any::<u8>(), 0..200), 4 => mutated]
}

fn good_batch() -> Vec<u8> {
    frame::encode(&[(HOST, vec![entries(1, 2..=3), Record::Restart(point(1, 1))])][..])
}

fn good_manifest() -> Vec<u8> {
    let segments = vec![Segment { slot: 0, salt: 1, size: 2 }];
    frame::encode(&Manifest { segments, floors: [(HOST, 1)].into(), ..Manifest::default() })
}

fn good_mutations() -> Vec<u8> {
    Snapshot::founding(HOST)
        .state
        .into_mutations()
        .flat_map(|mutation| frame::encode(&mutation))
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_batch_causes_a_panic(body in hostile(good_batch())) {
        let (_root, dir) = new_log();
        let segment = Manifest::load(&dir).unwrap().segments[0];
        let bytes = [&Header::of(0, &body).to_bytes(segment.salt)[..], &body].concat();
        let file = file::private().open(dir.path.join(segment.name())).unwrap();
        file.write_all_at(&bytes, FIRST_OFFSET).unwrap();
        for history in super::read(&dir).into_iter().flat_map(|log| log.histories.into_values()) {
            _ = StoredReplica::replay(Some(Snapshot::founding(HOST)), history.records);
        }
    }

    #[test]
    fn no_batch_header_causes_a_panic(length in any::<u64>(), rest in vec(any::<u8>(), 0..99)) {
        let mut header = Header::empty(0).to_bytes(5);
        header[16..24].copy_from_slice(&length.to_le_bytes());
        let crc = crc32fast::hash(&header[..28]);
        header[28..].copy_from_slice(&crc.to_le_bytes());
        let bytes = [&header[..], &rest].concat();
        prop_assert_eq!(batch::highest_number(&bytes, 5), Some(0));
        prop_assert_eq!(batch::take(&bytes, 5, 0), None);
    }

    #[test]
    fn no_manifest_or_map_causes_a_panic(body in hostile(good_manifest())) {
        let (_root, dir) = new_log();
        dir.replace("manifest", |writer| writer.put(&body)).unwrap();
        prop_assert!(super::read(&dir).is_err());
        _ = dir.load::<ClusterMap>("manifest");
    }

    #[test]
    fn no_snapshot_causes_a_panic(mutations in hostile(good_mutations())) {
        let (_root, dir) = new_log();
        let chunks = [frame::encode(&(HOST, point(1, 1))), mutations, Vec::new()];
        let name = snapshot::name(HOST);
        dir.replace(&name, |writer| chunks.iter().try_for_each(|it| writer.put(it))).unwrap();
        _ = snapshot::load(&dir, HOST);
    }

    #[test]
    fn noise_after_a_header_is_damage(noise in vec(any::<u8>(), 0..99), keep in 0..=28_usize) {
        let (_root, dir) = new_log();
        let path = dir.path.join("manifest");
        fs::write(&path, [&fs::read(&path).unwrap()[..keep], &noise].concat()).unwrap();
        let damaged = matches!(super::read(&dir), Err(crate::StoreError::Damaged { .. }));
        prop_assert!(damaged);
    }
}
