//! Appending, saving snapshots, and keeping the log small.

use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Shape, Timestamp, Value, VarId};

use super::*;

#[test]
fn appends_submitted_together_share_a_flush() {
    let root = enrolled(&map(1));
    let running = Running::start(&root);
    let append = |number| {
        let records = vec![Record::Entries(vec![entry(number, 10)])];
        DiskJob::Append { host: BUSY, number, records }
    };
    running.store.submit((2..=99).map(append));
    assert_eq!(running.next().unwrap(), DiskEvent::Flushed(BUSY, 99));
    running.store.submit((100..=199).map(append));
    drop(running);
    assert_eq!(read_back(&root).unwrap()[&BUSY].entries.len(), 198);
}

#[test]
fn a_record_may_be_larger_than_any_segment() {
    let root = enrolled(&map(1));
    let sizes = [(2, 10), (3, 9 << 20), (4, 10), (5, 9 << 20)];
    let mut running = Running::start(&root);
    sizes.iter().for_each(|&(index, bytes)| running.append(BUSY, index, bytes));
    drop(running);
    let expected = sizes.map(|(index, bytes)| entry(index, bytes));
    assert!(read_back(&root).unwrap()[&BUSY].entries == expected);
}

#[test]
fn a_snapshot_of_many_chunks_comes_back_the_same() {
    let root = enrolled(&map(1));
    let (mut snapshot, var) = (snapshot_at(BUSY, 8), VarId { host: BUSY, maker: 1, serial: 1 });
    let shape = Shape::Array { len: 200_000, fill: Content::Count(0) };
    snapshot.state.apply(Mutation::Create(var, shape, Timestamp(1)));
    for index in 0..200_000_u64 {
        let content = Content::Value(Value::from(&index.to_le_bytes()[..]));
        snapshot
            .state
            .apply(Mutation::Cell(var.at(index), Cell { version: Timestamp(index), content }));
    }
    Running::start(&root).save(BUSY, snapshot.clone());
    let found = read_back(&root).unwrap().remove(&BUSY).unwrap().snapshot.unwrap();
    assert!((found.point, found.state) == (snapshot.point, snapshot.state));
}

#[test]
fn snapshots_that_are_asked_for_let_segments_be_reused() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    running.log(QUIET, Record::Ballot(BALLOT));
    running.append(QUIET, 2, 10);
    let (mut index, mut answered) = (1, Vec::new());
    while answered.len() < 10 {
        index += 1;
        assert!(index < 20_000, "no snapshot is asked for");
        running.append(BUSY, index, 4000);
        for host in std::mem::take(&mut running.wanted) {
            running.save(host, snapshot_at(host, if host == BUSY { index } else { 2 }));
            answered.push(host);
        }
    }
    assert!(answered.contains(&QUIET));
    running.save(BUSY, snapshot_at(BUSY, index));
    drop(running);

    let segments = contents(&root).into_keys().filter(|name| name.starts_with("segment"));
    assert!(segments.count() <= 14);
    let stored = read_back(&root).unwrap();
    assert_eq!(stored[&QUIET].ballot, BALLOT, "a ballot outlives its segment");
    assert_eq!(stored[&BUSY].snapshot.as_ref().unwrap().point.index, index);
}

#[test]
fn a_wish_for_a_snapshot_is_repeated_until_it_is_met() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    running.append(BUSY, 2, 2 * LOG_LIMIT as usize);
    while running.wanted.is_empty() {
        running.log(QUIET, Record::Ballot(BALLOT));
    }
    for _ in 0..3 {
        assert_eq!(running.next().unwrap(), DiskEvent::WantSnapshot(BUSY));
    }
}

#[test]
fn entries_after_a_leaders_snapshot_survive_a_crash_before_its_restart() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    (2..=9).for_each(|index| running.append(BUSY, index, 10));
    let point = |index| Point { term: Term(2), index };
    running.save(BUSY, Snapshot { point: point(5), ..Snapshot::founding(BUSY) });
    drop(running);

    let next = vec![Entry { point: point(6), ..entry(6, 10) }];
    Running::start(&root).log(BUSY, Record::Entries(next.clone()));
    assert_eq!(read_back(&root).unwrap()[&BUSY].entries, next);
}

#[cfg(target_os = "linux")]
#[test]
fn a_snapshot_that_does_not_fit_is_given_up_and_the_store_goes_on() {
    for is_saved_later in [false, true] {
        let root = enrolled(&map(1));
        let mut running = Running::start(&root);
        running.append(BUSY, 2, 10);
        std::os::unix::fs::symlink("/dev/full", stored_file(&root, "snapshot-1.new")).unwrap();
        let snapshot = snapshot_at(BUSY, 2);
        running.store.submit([DiskJob::Snapshot(BUSY, snapshot.clone().into())]);
        assert_eq!(running.next().unwrap(), DiskEvent::Unsaved(BUSY, snapshot.point));
        running.append(BUSY, 3, 10);
        if is_saved_later {
            running.save(BUSY, snapshot);
        }
        drop(running);
        let kept = &[entry(2, 10), entry(3, 10)][usize::from(is_saved_later)..];
        assert_eq!(read_back(&root).unwrap()[&BUSY].entries, kept);
    }
}

#[test]
fn a_failed_write_stops_the_store() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    running.append(BUSY, 2, 10);
    std::os::unix::fs::symlink(".", stored_file(&root, "snapshot-1.new")).unwrap();
    running.store.submit([DiskJob::Snapshot(BUSY, snapshot_at(BUSY, 2).into())]);
    let error = running.next().unwrap_err();
    assert!(error.to_string().contains("Is a directory"), "{error}");

    running.store.submit([DiskJob::Append { host: BUSY, number: 9, records: Vec::new() }]);
    drop(running.store);
    assert_eq!(running.events.iter().count(), 0);
    assert_eq!(read_back(&root).unwrap()[&BUSY].entries, [entry(2, 10)]);
}

#[test]
fn entries_that_no_snapshot_can_cover_are_rewritten_seldom_and_read_back() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    let waiting: Vec<_> = (2..=5).map(|index| entry(index, LOG_LIMIT as usize / 2)).collect();
    running.log(QUIET, Record::Entries(waiting.clone()));
    let (mut index, mut rewrites) = (1, 0);
    while rewrites < 5 {
        index += 1;
        assert!(index < 20_000, "the old segments are not asked for");
        running.append(BUSY, index, 4000);
        let wanted = std::mem::take(&mut running.wanted);
        if wanted.contains(&BUSY) {
            running.save(BUSY, snapshot_at(BUSY, index));
        }
        if wanted.contains(&QUIET) {
            running.log(QUIET, Record::Rewrite(snapshot_at(QUIET, 1).point, waiting.clone()));
            running.wanted.retain(|&host| host != QUIET);
            rewrites += 1;
        }
    }
    drop(running);
    assert!(index * 4000 > 4 * LOG_LIMIT, "only {index} entries came between five rewrites");
    let stored = read_back(&root).unwrap();
    assert!(stored[&QUIET].entries == waiting);
    assert!(stored[&BUSY].snapshot.as_ref().unwrap().point.index > 1, "the log never moved on");
}
