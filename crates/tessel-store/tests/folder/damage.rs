//! Flushed data that is flipped, cut short or missing is never read back as a shorter log.

use std::thread::sleep;

use super::*;

type Files = BTreeMap<String, Vec<u8>>;

/// A log of three segments or more, as `kill -9` would leave it and as a clean stop does.
fn history(map: &ClusterMap) -> [Files; 2] {
    let root = enrolled(map);
    let mut running = Running::start(&root);
    running.log(QUIET, Record::Ballot(BALLOT));
    running.append(QUIET, 2, 10);
    running.save(BUSY, snapshot_at(BUSY, 1));
    for index in 2.. {
        running.append(BUSY, index, 3000);
        if stored_file(&root, "segment-3").exists() {
            break;
        }
    }
    // Reading files one by one gives what a kill would leave only if none of them changed
    // meanwhile.
    let killed = loop {
        let files = contents(&root);
        sleep(Duration::from_millis(20));
        if files == contents(&root) {
            break files;
        }
    };
    drop(running);
    [killed, contents(&root)]
}

fn restore(files: &Files) -> TempDir {
    let root = TempDir::new().unwrap();
    fs::write(root.path().join("lock"), "").unwrap();
    fs::create_dir(stored_file(&root, "")).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(stored_file(&root, name), bytes).unwrap());
    root
}

fn summary(stored: Stored) -> Vec<(Option<Point>, Ballot, Vec<Entry>)> {
    let replicas = stored.into_values();
    replicas
        .map(|replica| (replica.snapshot.map(|it| it.point), replica.ballot, replica.entries))
        .collect()
}

/// Whether recovery noticed the damage. If it did, no file may have changed. If it did not, no data
/// may be lost.
fn is_noticed(files: &Files, harm: impl FnOnce(&mut Files)) -> bool {
    let mut harmed = files.clone();
    harm(&mut harmed);
    let root = restore(&harmed);
    match read_back(&root) {
        Ok(stored) => {
            assert!(summary(stored) == summary(read_back(&restore(files)).unwrap()));
            false
        }
        Err(StoreError::OnlyReplica { .. } | StoreError::NotEnrolled { .. }) => {
            assert!(contents(&root) == harmed);
            true
        }
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_flip_of_any_byte_in_a_small_store_is_noticed_or_harmless() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    (2..=4).for_each(|index| running.append(BUSY, index, 20));
    let killed = contents(&root);
    for (name, bytes) in &killed {
        let written = bytes.iter().rposition(|&byte| byte != 0).unwrap();
        let has_data = |at: &usize| !(64..4096).contains(at) || bytes.len() < 4096;
        // The middle of a batch's padding is only sampled.
        let is_tried =
            |at: &usize| *at < 4096 || !(128..4064).contains(&(at % 4096)) || at % 61 == 1;
        for at in (0..=written).filter(has_data).filter(is_tried) {
            let flip = |files: &mut Files| files.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
            let noticed = is_noticed(&killed, flip);
            assert!(noticed || name == "segment-0" || name == "seal", "{name} at {at}");
        }
    }
}

#[test]
fn a_flip_in_any_batch_of_any_segment_is_noticed() {
    for files in history(&map(1)) {
        for name in ["segment-0", "segment-1", "segment-2"] {
            let bytes = &files[name];
            let in_entry = |&at: &usize| bytes[at] > 0 && bytes[at..].starts_with(&[bytes[at]; 16]);
            for at in (4096..bytes.len()).step_by(1500).filter(in_entry) {
                let flip = |files: &mut Files| files.get_mut(name).unwrap()[at] ^= 4;
                assert!(is_noticed(&files, flip), "{name} at {at}");
            }
        }
    }
}

#[test]
fn after_a_kill_the_loss_of_any_run_of_blocks_that_holds_a_batch_is_noticed() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    (2..=4).for_each(|index| running.append(BUSY, index, 20));
    let killed = contents(&root);
    let blocks = killed["segment-0"].len() / 4096;
    for (first, end) in (0..blocks).flat_map(|it| (it + 1..=blocks).map(move |end| (it, end))) {
        let lose = |files: &mut Files| {
            files.get_mut("segment-0").unwrap()[first * 4096..end * 4096].fill(0);
        };
        assert_eq!(is_noticed(&killed, lose), first <= 3, "blocks {first} to {end}");
    }
}

#[test]
fn a_file_that_is_missing_zeroed_or_cut_short_is_noticed() {
    for files in history(&map(1)) {
        // The newest segment may not be listed yet, nor a draft renamed.
        for name in files.keys().filter(|name| *name != "segment-3" && !name.ends_with(".new")) {
            // The seal holds no data, and a power cut may ruin it, so its loss must be harmless.
            let is_needed = name != "seal";
            assert_eq!(is_noticed(&files, |files| _ = files.remove(name)), is_needed, "{name}");
            let zero = |files: &mut Files| files.get_mut(name).unwrap().fill(0);
            assert_eq!(is_noticed(&files, zero), is_needed, "{name}");
            for kept in [0, files[name].len() / 2] {
                is_noticed(&files, |files| files.get_mut(name).unwrap().truncate(kept));
            }
        }
    }
}

#[test]
fn after_a_clean_stop_the_loss_of_the_last_batch_and_its_seal_is_noticed() {
    let root = enrolled(&map(1));
    Running::start(&root).append(BUSY, 2, 10);
    let wipe = |files: &mut Files| {
        files.get_mut("segment-0").unwrap()[4096..].fill(0);
        files.remove("seal");
    };
    assert!(is_noticed(&contents(&root), wipe));
}

#[test]
fn an_older_snapshot_in_place_of_the_latest_is_noticed() {
    let root = enrolled(&map(1));
    let old = contents(&root).remove("snapshot-1").unwrap();
    Running::start(&root).save(BUSY, snapshot_at(BUSY, 9));
    assert!(is_noticed(&contents(&root), |files| _ = files.insert("snapshot-1".into(), old)));
}

#[test]
fn an_older_manifest_in_place_of_the_latest_is_noticed() {
    let root = enrolled(&map(1));
    let old = contents(&root).remove("manifest").unwrap();
    let mut running = Running::start(&root);
    for index in 2.. {
        running.append(BUSY, index, 3000);
        // A segment is prepared only once the one before it is in use.
        if stored_file(&root, "segment-2").exists() {
            break;
        }
    }
    drop(running);
    assert!(is_noticed(&contents(&root), |files| _ = files.insert("manifest".into(), old)));
}

#[test]
fn a_damaged_snapshot_blanks_its_own_replica_which_can_then_be_rebuilt() {
    let [mut files, _] = history(&map(3));
    files.get_mut("snapshot-0").unwrap()[40] ^= 1;
    let root = restore(&files);
    for _ in 0..2 {
        let stored = read_back(&root).unwrap();
        assert!(stored[&QUIET].snapshot.is_none() && stored[&QUIET].entries.is_empty());
        assert_eq!(stored[&QUIET].ballot, BALLOT);
        assert_eq!(stored[&BUSY].entries[0], entry(2, 3000));
        assert!(stored_file(&root, "damaged/snapshot-0").exists());
    }
    Running::start(&root).save(QUIET, snapshot_at(QUIET, 1));
    let rebuilt = read_back(&root).unwrap().remove(&QUIET).unwrap();
    assert!(rebuilt.snapshot.is_some() && rebuilt.entries.is_empty());
}

#[test]
fn a_damaged_log_blanks_every_replica_unless_one_is_an_only_replica() {
    let [mut files, _] = history(&map(3));
    files.remove("segment-1");
    let stored = read_back(&restore(&files)).unwrap();
    assert_eq!(summary(stored), vec![(None, Ballot::default(), Vec::new()); 4]);

    let mut mixed = map(3);
    mixed.hosts.insert(BUSY, vec![IDENTITY.node]);
    let [files, _] = history(&mixed);
    assert!(is_noticed(&files, |files| _ = files.remove("segment-1")));
}

#[test]
fn a_file_that_the_disk_cannot_read_is_damaged() {
    let unreadable = |nodes, name| {
        let root = enrolled(&map(nodes));
        fs::remove_file(stored_file(&root, name)).unwrap();
        // Reading this from its start fails with EIO, as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", stored_file(&root, name)).unwrap();
        root
    };
    let stored = read_back(&unreadable(3, "snapshot-0")).unwrap();
    assert!(stored[&QUIET].snapshot.is_none() && stored[&BUSY].snapshot.is_some());
    let stored = read_back(&unreadable(3, "segment-0")).unwrap();
    assert!(stored.values().all(|replica| replica.snapshot.is_none()));

    let lone = unreadable(1, "snapshot-0");
    assert!(matches!(read_back(&lone), Err(StoreError::OnlyReplica { .. })));
    assert!(stored_file(&lone, "snapshot-0").exists());
}

#[test]
fn a_copy_whose_seal_is_newer_than_its_segments_is_refused_with_the_way_to_accept_it() {
    let root = enrolled(&map(1));
    let mut running = Running::start(&root);
    running.append(BUSY, 2, 20);
    let mut files = contents(&root);
    running.append(BUSY, 3, 20);
    files.insert("seal".into(), contents(&root).remove("seal").unwrap());
    let copy = restore(&files);
    let (refusal, seal) = (read_back(&copy).err().unwrap(), stored_file(&copy, "seal"));
    assert!(refusal.to_string().contains(&format!("delete {}", seal.display())), "{refusal}");
    fs::remove_file(seal).unwrap();
    assert_eq!(read_back(&copy).unwrap()[&BUSY].entries, [entry(2, 20)]);
}
