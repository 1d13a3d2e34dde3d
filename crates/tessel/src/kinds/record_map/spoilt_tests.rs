//! A spread of release 0.3 could leave a record without its counts, or counts without their record.

use std::collections::BTreeMap;

use tessel_wire::Value;

use super::slot::Slot;
use crate::{Tessel, Tx};

type Record = BTreeMap<String, i64>;

const WHOLE: u8 = 0;
const WITHOUT_COUNT: u8 = 1;
const WITHOUT_RECORD: u8 = 2;

fn record(count: i64) -> Record {
    [("count".into(), count)].into()
}

#[tokio::test]
async fn spoilt_records_stop_no_scan_and_can_be_replaced_or_removed() {
    let folder = tempfile::tempdir().unwrap();
    let tessel = Tessel::open(folder.path()).await.unwrap();
    for remedy in ["insert", "insert_many", "remove"] {
        let map = tessel.record_map::<u8, Record>(&["count"]).await.unwrap();
        let spoil = async |tx: &Tx| {
            for key in [WHOLE, WITHOUT_COUNT, WITHOUT_RECORD] {
                map.insert(tx, key, record(5)).await?;
            }
            let count = Slot::of(tx, map.tables(tx).await?, &WITHOUT_COUNT).await?.cells()?[0];
            tx.core.take(count, tx.core.count(count).await?).await?;
            let cell = Slot::of(tx, map.tables(tx).await?, &WITHOUT_RECORD).await?.cells()?[1];
            tx.core.write(cell, Value::default())?;
            Ok(tx.core.note_turnover(cell, true)?)
        };
        tessel.atomically(spoil).await.unwrap();
        let entries = async || tessel.atomically(async |tx| map.entries(tx).await).await.unwrap();
        let scanned = tessel.snapshot(async |tx| tx.scan(&map).next_page().await).await.unwrap();
        assert_eq!(
            [entries().await, scanned.unwrap()],
            [[(WHOLE, record(5))], [(WHOLE, record(5))]]
        );

        for key in [WITHOUT_COUNT, WITHOUT_RECORD] {
            let mend = async |tx: &Tx| match remedy {
                "insert" => map.insert(tx, key, record(1)).await.map(drop),
                "insert_many" => map.insert_many(tx, &[(key, record(1))]).await.map(drop),
                _ => map.remove(tx, key).await.map(drop),
            };
            tessel.atomically(mend).await.unwrap();
            let found = tessel.atomically(async |tx| map.get(tx, key).await).await.unwrap();
            assert_eq!(found, (remedy != "remove").then(|| record(1)));
        }
        let len = tessel.atomically(async |tx| map.len(tx).await).await.unwrap();
        assert_eq!(len, entries().await.len() as u64);
    }
}
