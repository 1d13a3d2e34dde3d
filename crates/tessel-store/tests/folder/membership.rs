//! Opening, locking and enrolling.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use tessel_wire::Format;
use tessel_wire::format::Unsupported;

use super::*;

#[test]
fn a_new_folder_is_private_and_no_member() {
    let root = TempDir::new().unwrap();
    let path = root.path().join("a/b");
    let token = Folder::open(&path).unwrap().token().unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o700);
    let mut folder = Folder::open(&path).unwrap();
    assert_eq!(folder.token().unwrap(), token);
    assert_ne!(Folder::open(&root.path().join("c")).unwrap().token().unwrap(), token);
    assert_eq!(folder.membership(), None);
    assert!(matches!(folder.start(|_| {}), Err(StoreError::NotEnrolled { .. })));
}

#[test]
fn a_folder_is_locked_until_its_store_is_dropped() {
    let root = enrolled(&map(1));
    let running = Running::start(&root);
    let error = Folder::open(root.path()).unwrap_err();
    assert!(error.to_string().contains(&format!("in use by pid {}", std::process::id())));
    drop(running);
    Folder::open(root.path()).unwrap();
}

#[test]
fn someone_elses_folder_is_left_alone() {
    let root = TempDir::new().unwrap();
    fs::write(root.path().join("thesis.tex"), "").unwrap();
    assert!(matches!(Folder::open(root.path()), Err(StoreError::NotTessel { .. })));
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
}

#[test]
fn a_folder_in_a_format_that_is_too_old_or_too_new_is_refused_unchanged() {
    let later = Format(Format::NEWEST.0 + 1);
    for (name, format, expected) in [
        ("identity", Format(1), Unsupported::Unreleased(Format(1))),
        ("identity", later, Unsupported::TooNew(later)),
        ("map", Format(3), Unsupported::Unreleased(Format(3))),
        ("map", later, Unsupported::TooNew(later)),
    ] {
        let root = enrolled(&map(3));
        let mut bytes = contents(&root).remove(name).unwrap();
        bytes[8..10].copy_from_slice(&format.0.to_le_bytes());
        let crc = crc32fast::hash(&bytes[..24]);
        bytes[24..28].copy_from_slice(&crc.to_le_bytes());
        fs::write(stored_file(&root, name), bytes).unwrap();
        let (before, opened) = (contents(&root), Folder::open(root.path()));
        assert!(matches!(opened, Err(StoreError::Format { why, .. }) if why == expected));
        assert!(contents(&root) == before);
    }
}

#[test]
fn a_folder_does_not_join_a_cluster_that_requires_a_later_format() {
    let (root, mut map) = (TempDir::new().unwrap(), map(3));
    map.formats.required = Format(Format::NEWEST.0 + 1);
    let mut folder = Folder::open(root.path()).unwrap();
    let enrolled = folder.enrol(Identity { node: NodeId(1), token: 1 }, &map, &[]);
    assert!(matches!(enrolled, Err(StoreError::ClusterFormat(_))));
    assert!(!root.path().join("store").exists());
}

#[test]
fn another_clusters_files_are_refused() {
    let other = ClusterMap { cluster: ClusterId(10), ..map(3) };
    for (name, bytes) in contents(&enrolled(&other)) {
        let root = enrolled(&map(3));
        fs::write(stored_file(&root, &name), bytes).unwrap();
        assert!(matches!(read_back(&root), Err(StoreError::Foreign { .. })), "{name}");
    }
}

#[test]
fn only_the_hosts_founded_have_a_snapshot() {
    let stored = read_back(&enrolled(&map(3))).unwrap();
    let founded: Vec<_> = stored.values().map(|replica| replica.snapshot.is_some()).collect();
    assert_eq!(founded, [true, true, false, false]);
    assert_eq!(stored[&BUSY].snapshot.as_ref().unwrap().state, Snapshot::founding(BUSY).state);
}

#[test]
fn the_latest_map_is_kept() {
    let root = enrolled(&map(3));
    let later = |epoch| Arc::new(ClusterMap { epoch, ..map(3) });
    Running::start(&root).store.submit((2..=9).map(later).map(DiskJob::Map));
    assert_eq!(Folder::open(root.path()).unwrap().membership(), Some((IDENTITY, later(9))));
}

#[test]
fn a_folder_that_lost_its_identity_keeps_its_replicas_for_the_same_member_only() {
    for lost in ["identity", "map"] {
        let root = enrolled(&map(3));
        Running::start(&root).append(BUSY, 2, 10);
        fs::write(stored_file(&root, lost), "garbage").unwrap();
        let before = contents(&root);

        let mut folder = Folder::open(root.path()).unwrap();
        assert_eq!(folder.membership(), None);
        let other = ClusterMap { cluster: ClusterId(10), ..map(3) };
        let stranger = Identity { node: NodeId(2), ..IDENTITY };
        assert!(matches!(folder.enrol(IDENTITY, &other, &[]), Err(StoreError::Foreign { .. })));
        assert!(matches!(folder.enrol(stranger, &map(3), &[]), Err(StoreError::Foreign { .. })));
        assert!(matches!(folder.enrol(IDENTITY, &other, &[BUSY]), Err(StoreError::Damaged { .. })));
        assert!(contents(&root) == before);

        folder.enrol(IDENTITY, &map(3), &[BUSY]).unwrap();
        assert_eq!(folder.start(|_| {}).unwrap().1[&BUSY].entries, [entry(2, 10)]);
    }
}

#[test]
fn an_emptied_folder_cannot_pass_for_an_only_replica() {
    let root = TempDir::new().unwrap();
    Folder::open(root.path()).unwrap().enrol(IDENTITY, &map(1), &[]).unwrap();
    assert!(matches!(read_back(&root), Err(StoreError::OnlyReplica { .. })));
}

#[test]
fn a_member_that_lost_its_store_cannot_show_its_token() {
    let root = TempDir::new().unwrap();
    let mut folder = Folder::open(root.path()).unwrap();
    let token = folder.token().unwrap();
    folder.enrol(Identity { token, ..IDENTITY }, &map(3), &[BUSY]).unwrap();
    drop(folder.start(|_| {}).unwrap());
    assert_eq!(Folder::open(root.path()).unwrap().token().unwrap(), token);
    fs::remove_dir_all(stored_file(&root, "")).unwrap();
    assert_ne!(Folder::open(root.path()).unwrap().token().unwrap(), token);
}

#[test]
fn a_discarded_replica_leaves_nothing_and_can_be_rebuilt() {
    let root = enrolled(&map(3));
    let mut running = Running::start(&root);
    (2..6).for_each(|index| running.append(BUSY, index, 100));
    running.append(QUIET, 2, 100);
    running.save(BUSY, snapshot_at(BUSY, 4));
    running.run(DiskJob::Discard(BUSY), DiskEvent::Discarded(BUSY));
    drop(running);
    let stored = read_back(&root).unwrap();
    assert!(stored[&BUSY].snapshot.is_none() && stored[&BUSY].entries.is_empty());
    assert_eq!(stored[&QUIET].entries.len(), 1);
    assert!(!stored_file(&root, "snapshot-1").exists() && !stored_file(&root, "damaged").exists());

    let mut running = Running::start(&root);
    running.save(BUSY, snapshot_at(BUSY, 3));
    running.log(BUSY, Record::Restart(snapshot_at(BUSY, 3).point));
    running.append(BUSY, 4, 7);
    drop(running);
    assert_eq!(read_back(&root).unwrap()[&BUSY].entries, [entry(4, 7)]);
}

#[test]
fn an_empty_folder_replaces_another_unless_its_node_is_still_joining() {
    let (map, node) = (map(3), IDENTITY.node);
    let listed = map.members[&node].token;
    for (token, replaces) in [(listed, true), (!listed, false)] {
        let root = TempDir::new().unwrap();
        Folder::open(root.path()).unwrap().enrol(Identity { node, token }, &map, &[]).unwrap();
        assert_eq!(tessel_store::Mark::Replacing.path(root.path()).exists(), replaces);
    }
}
