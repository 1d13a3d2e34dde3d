//! What an ordered map sorts by, in a new map and in one that release 0.3 created.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use tessel::{Bytes, Cursor, Dynamic, Range, Schema, TOrderedMap, TVar, Tessel};

use crate::support::*;

#[derive(Serialize, Deserialize)]
struct Holds<T> {
    it: T,
}

fn schema() -> Schema {
    Schema::new().index("it", &["it"])
}

/// A map whose layout lacks the list of numbers, as those of release 0.3 do.
async fn as_of_0_3<K, V: DeserializeOwned>(t: &Tessel) -> TOrderedMap<K, V> {
    let map = t.ordered_map(&schema()).await.unwrap();
    let id = format!("var:{}", map.id().variable()).parse().unwrap();
    let layout: TVar<Vec<Dynamic>> = t.handle(id).unwrap().cast().unwrap();
    set(t, &layout, get(t, &layout).await[..2].to_vec()).await;
    map
}

async fn keys<K, V>(t: &Tessel, map: &TOrderedMap<K, V>, range: Range) -> Vec<K>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    let found = t.atomically(async |tx| map.range(tx, range.clone()).await).await.unwrap();
    found.into_iter().map(|(key, _)| key).collect()
}

#[tokio::test]
async fn wide_integers_sort_by_value() {
    let (t, _folder) = alone().await;
    let all = [i128::MIN, -(1 << 64), -(1 << 63), -5, 0, 7, (1 << 64) - 1, 1 << 64, i128::MAX];
    for schema in [schema(), schema().number("it")] {
        let map = t.ordered_map::<i128, Holds<i128>>(&schema).await.unwrap();
        t.load(&map, all.map(|it| (it, Holds { it })), drop).await.unwrap();
        for (nth, bound) in all.into_iter().enumerate() {
            assert_eq!(keys(&t, &map, Range::all().start(bound)).await, all[nth..]);
            assert_eq!(keys(&t, &map, Range::by("it").before(bound)).await, all[..nth]);
            assert_eq!(
                t.atomically(async |tx| map.wait_for(tx, bound).await).await.unwrap().it,
                bound
            );
        }
        assert_eq!(keys(&t, &map, Range::by("it").start(-5).through(100)).await, [-5, 0, 7]);
    }
}

#[tokio::test]
async fn a_map_of_release_0_3_keeps_its_order_and_stays_writable() {
    let (t, _folder) = alone().await;
    let wide = as_of_0_3::<u128, Holds<u128>>(&t).await;
    let bytes = || Bytes::from(9_u128.to_be_bytes());
    let stored: TOrderedMap<Bytes, Holds<Bytes>> = wide.erase().cast().unwrap();
    t.load(&stored, [(bytes(), Holds { it: bytes() })], drop).await.unwrap();
    t.load(&wide, [(10, Holds { it: 10 })], drop).await.unwrap();
    assert_eq!(keys(&t, &wide, Range::by("it").through(10_u128)).await, [9, 10]);
    assert!(t.atomically(async |tx| wide.remove(tx, 9).await).await.unwrap().is_some());
    assert_eq!(keys(&t, &wide, Range::by("it").limit(1)).await, [10]);

    let days = as_of_0_3::<String, Holds<u8>>(&t).await;
    let in_order = ["+10000-01-01", "2031-05-01"];
    t.load(&days, in_order.map(|day| (day.into(), Holds { it: 0 })), drop).await.unwrap();
    assert_eq!(keys(&t, &days, Range::all()).await, in_order);
}

#[tokio::test]
async fn an_index_has_the_field_that_is_stored_though_each_encoding_differs() {
    static STAMP: AtomicU64 = AtomicU64::new(0);
    #[derive(Serialize, Deserialize)]
    struct Stamp(#[serde(serialize_with = "stamp")] u64);
    fn stamp<S: Serializer>(_: &u64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(STAMP.fetch_add(1, Ordering::Relaxed))
    }
    let (t, _folder) = alone().await;
    let map = t.ordered_map::<u8, Holds<Stamp>>(&schema()).await.unwrap();
    for key in [1, 1, 2, 1] {
        t.atomically(async |tx| map.insert(tx, key, Holds { it: Stamp(0) }).await).await.unwrap();
    }
    assert_eq!(keys(&t, &map, Range::by("it")).await, [2, 1]);
}

#[tokio::test]
async fn the_pages_of_a_prefix_have_each_time_that_begins_with_it() {
    let (t, _folder) = alone().await;
    let map = t.ordered_map::<String, u8>(&Schema::new()).await.unwrap();
    let within = ["2031-05-01T01:00:00+09:00", "2031-05-01T10:00:00Z", "2031-05-01T23:00:00-05:00"];
    let all = within.into_iter().chain(["2031-05-02T01:00:00+09:00", "2031-04-30T23:00:00-05:00"]);
    t.load(&map, all.map(|key| (key.into(), 0)), drop).await.unwrap();
    let (mut found, mut next) = (Vec::new(), Some(Range::all().prefix("2031-05-01").limit(1)));
    while let Some(range) = next {
        let (page, end) =
            t.atomically(async |tx| map.range_page(tx, range.clone()).await).await.unwrap();
        found.extend(page.into_iter().map(|(key, _)| key));
        next = end.map(|it| range.resume(it));
    }
    assert_eq!(found, within);
}

#[tokio::test]
async fn records_with_many_counters_come_in_smaller_pages() {
    let (t, _folder) = alone().await;
    let days = BTreeMap::from_iter((0..365).map(|day| (format!("d{day}"), 1_u8)));
    let schema = days.keys().fold(Schema::new(), |schema, day| schema.counter(day));
    let map = t.ordered_map(&schema).await.unwrap();
    t.load(&map, (0..750_u16).map(|room| (room, days.clone())), drop).await.unwrap();
    let (mut rooms, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page = t.atomically(async |tx| map.page(tx, cursor).await).await.unwrap();
        rooms.extend(page.0.into_iter().map(|(room, _)| room));
        next = page.1;
    }
    rooms.sort_unstable();
    assert_eq!(rooms, Vec::from_iter(0..750));
    assert!(
        t.atomically(async |tx| map.range_page(tx, Range::all()).await).await.unwrap().1.is_some()
    );
}
