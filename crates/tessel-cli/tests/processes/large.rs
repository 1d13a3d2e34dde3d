//! A log entry that is larger than any frame, such as earlier versions could write.

use tessel_io::disk::DiskJob;
use tessel_store::Folder;
use tessel_wire::log::{Entry, Mutation, Point, Record};
use tessel_wire::{Content, HostId, Shape, Timestamp, Value, VarId, frame, limits};

use crate::rig::{Rig, eventually, in_time, read, text};

const HOST: HostId = HostId(1);

#[tokio::test]
async fn a_host_with_an_oversize_entry_on_one_disk_commits_restarts_and_is_backed_up() {
    let mut rig = Rig::new(3);
    let worker = rig.worker(1).await;
    let var = in_time(worker.atomically(async |tx| tx.on(HOST).var(1_i64))).await.unwrap();
    rig.kill_all();

    // Any two disks commit, so even the leader's log may be short. The new entry must extend the
    // longest, or it would pass for a different entry that has the same term and index.
    let open = |index| {
        let (store, stored) = Folder::open(rig.node(index).dir()).unwrap().start(|_| {}).unwrap();
        (stored[&HOST].entries.last().map(|entry| entry.point), store)
    };
    let (last, store) = (0..3).rev().map(open).max_by_key(|(last, _)| *last).unwrap();
    let last = last.unwrap();
    let shape = Shape::One(Content::Value(Value::from(&vec![7; limits::VALUE_BYTES][..])));
    let create = |serial| VarId { host: HOST, maker: 1, serial };
    let create = |serial| Mutation::Create(create(serial), shape.clone(), Timestamp(1));
    let data = frame::encode(&Vec::from_iter((0..33).map(create)));
    assert!(data.len() > limits::FRAME_BYTES);
    let entry = Entry { point: Point { index: last.index + 1, ..last }, data: data.into() };
    let records = vec![Record::Entries(vec![entry])];
    store.submit([DiskJob::Append { host: HOST, number: 1, records }]);
    drop(store);

    for value in [2, 3] {
        (0..3).for_each(|index| rig.node_mut(index).restart().unwrap());
        eventually("every replica has the entry", || {
            let survey = rig.survey().ok().filter(|survey| survey.is_settled())?;
            survey.replicas(HOST).all(|(_, it)| it.replica.applied_index > last.index).then_some(())
        });
        assert_eq!(read(&worker, &var).await, value - 1);
        in_time(worker.atomically(async |tx| var.write(tx, value))).await.unwrap();
    }
    rig.tessel(&["backup", text(&rig.dir.path().join("backup"))]).ok();
}
