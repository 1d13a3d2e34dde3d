//! What an ordered map sorts by, in a new map and in one that release 0.3 created.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use tessel::{Alteration, Bytes, Cursor, Dynamic, Range, Schema, TOrderedMap, TVar, Tessel, Tx};

use crate::support::*;

#[derive(Serialize, Deserialize)]
struct Holds<T> {
    it: T,
}

fn schema() -> Schema {
    Schema::new().index("it", &["it"])
}

/// A map whose layout lacks the list of numbers, as those of release 0.3 do.
async fn as_of_0_3<K, V: Serialize + DeserializeOwned>(t: &Tessel) -> TOrderedMap<K, V> {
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
async fn a_map_of_release_0_3_goes_on_working_while_its_order_is_that_of_its_values() {
    let (t, _folder) = alone().await;
    let wide = as_of_0_3::<u128, Holds<u128>>(&t).await;
    let bytes = || Bytes::from(9_u128.to_be_bytes());
    let stored: TOrderedMap<Bytes, Holds<Bytes>> = wide.erase().cast().unwrap();
    t.load(&stored, [(bytes(), Holds { it: bytes() })], drop).await.unwrap();
    t.load(&wide, [(10, Holds { it: 10 })], drop).await.unwrap();
    assert_eq!(keys(&t, &wide, Range::by("it").through(10_u128)).await, [9, 10]);
    assert!(t.atomically(async |tx| wide.remove(tx, 9).await).await.unwrap().is_some());
    assert_eq!(keys(&t, &wide, Range::by("it").limit(1)).await, [10]);

    let times = ["2031-05-01T01:00:00+09:00", "2031-05-01T10:00:00Z", "2031-05-02T01:00:00+09:00"];
    let days = with_texts(&t, &times).await;
    assert_eq!(keys(&t, &days, Range::by("it").before("+10000-01-01")).await, [0, 1, 2]);
    assert_eq!(keys(&t, &days, Range::by("it").prefix("2031-05-01")).await, [0, 1]);
    for texts in [["02134", "10001"], ["10", "a"]] {
        let codes = with_texts(&t, &texts).await;
        assert_eq!(keys(&t, &codes, Range::by("it")).await, [0, 1]);
        assert_eq!(keys(&t, &codes, Range::by("it").prefix("1")).await.len(), 1);
    }
}

type Texts = TOrderedMap<u32, Holds<String>>;

async fn with_texts(t: &Tessel, texts: &[&str]) -> Texts {
    let map = as_of_0_3(t).await;
    t.load(&map, (0..).zip(texts.iter().map(|&it| Holds { it: it.into() })), drop).await.unwrap();
    map
}

async fn assert_refused<K, V>(t: &Tessel, map: &TOrderedMap<K, V>, range: Range)
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    let found = t.atomically(async |tx| map.first(tx, range.clone()).await.map(drop)).await;
    let why = found.expect_err("the range answered").to_string();
    assert!(why.contains("order of release 0.3") && why.contains("`tessel rebuild`"), "{why}");
}

fn numbers() -> Alteration {
    Alteration::new().number("it")
}

#[tokio::test]
async fn a_range_that_the_order_of_release_0_3_would_spoil_is_refused_until_a_rebuild() {
    let (t, _folder) = alone().await;
    let as_text = Alteration::new().text("it");
    for (ascending, choices) in [
        (["9.5", "10"], numbers()),
        (["-2", "-1"], numbers()),
        (["10", "9"], as_text),
        (["2031-05-01", "+10000-01-01"], Alteration::new()),
        (["07:00:00+09:00", "00:00:00Z"], Alteration::new()),
    ] {
        let map = with_texts(&t, &ascending).await;
        assert_refused(&t, &map, Range::by("it")).await;
        assert_eq!(keys(&t, &map, Range::all()).await, [0, 1]);
        let rewrite = async |tx: &Tx| {
            let record = map.remove(tx, 1).await?.expect("it has the key");
            map.insert(tx, 1, record).await?;
            Ok(map.page(tx, Cursor::default()).await?.0.len())
        };
        assert_eq!(t.atomically(rewrite).await.unwrap(), 2);
        if !choices.fields().is_empty() {
            let why = t.alter(&map, &Alteration::new(), drop).await.unwrap_err();
            assert!(why.to_string().contains("--number it"), "{why}");
        }
        assert!(t.alter(&map, &choices, drop).await.unwrap());
        assert_eq!(keys(&t, &map, Range::by("it")).await, [0, 1], "{ascending:?}");
        assert!(!t.alter(&map, &choices, drop).await.unwrap());
    }
    assert_refused(&t, &with_texts(&t, &["10", "11"]).await, Range::by("it").start("9")).await;
}

#[tokio::test]
async fn so_is_one_that_has_been_sound_so_far() {
    let (t, _folder) = alone().await;
    let map = with_texts(&t, &["2031-05-01"]).await;
    assert_eq!(keys(&t, &map, Range::by("it")).await, [0]);
    t.load(&map, [(1, Holds { it: "+10000-01-01".into() })], drop).await.unwrap();
    assert_refused(&t, &map, Range::by("it").reverse()).await;
}

#[tokio::test]
async fn negative_wide_integers_of_release_0_3_are_refused_and_never_rebuilt_by_a_guess() {
    let (t, _folder) = alone().await;
    let map = as_of_0_3::<i128, Holds<u8>>(&t).await;
    t.load(&map, [(7, Holds { it: 0 })], drop).await.unwrap();
    assert_refused(&t, &map, Range::all().start(-5_i128)).await;
    t.load(&map, [(-5, Holds { it: 1 })], drop).await.unwrap();
    assert_refused(&t, &map, Range::all()).await;
    assert!(t.alter(&map, &Alteration::new(), drop).await.is_err());
    assert_eq!(t.atomically(async |tx| map.wait_for(tx, -5).await).await.unwrap().it, 1);
}

#[tokio::test]
async fn so_are_those_that_look_like_uuids() {
    let (t, _folder) = alone().await;
    let map = as_of_0_3::<i128, Holds<u8>>(&t).await;
    t.load(&map, [(7, Holds { it: 0 })], drop).await.unwrap();
    assert_eq!(keys(&t, &map, Range::all()).await, [7]);
    t.load(&map, [(i128::MIN, Holds { it: 0 })], drop).await.unwrap();
    assert_refused(&t, &map, Range::all()).await;
    assert_refused(&t, &map, Range::all().before(3_i128)).await;

    let indexed = as_of_0_3::<u8, Holds<(u8, i128)>>(&t).await;
    t.load(&indexed, [(0, Holds { it: (1, 1 << 100) })], drop).await.unwrap();
    assert_eq!(keys(&t, &indexed, Range::by("it")).await, [0]);
    t.load(&indexed, [(1, Holds { it: (1, -1 << 100) })], drop).await.unwrap();
    assert_refused(&t, &indexed, Range::by("it")).await;
    assert_eq!(keys(&t, &indexed, Range::all()).await, [0, 1]);
    assert!(t.alter(&indexed, &Alteration::new(), drop).await.is_err());
}

#[tokio::test]
async fn the_same_bytes_are_in_order_for_a_reader_that_takes_them_for_bytes_or_unsigned() {
    let (t, _folder) = alone().await;
    let map = as_of_0_3::<u128, Holds<u8>>(&t).await;
    assert_eq!(keys(&t, &map, Range::all()).await, []);
    t.load(&map, [3, 7, 1 << 127].map(|key| (key, Holds { it: 0 })), drop).await.unwrap();
    // These bounds are of the type `i32`.
    assert_eq!(keys(&t, &map, Range::all().before(5)).await, [3]);
    assert_eq!(keys(&t, &map, Range::all().start(-1).after(3)).await, [7, 1 << 127]);
    let bytes: TOrderedMap<Bytes, Holds<u8>> = map.erase().cast().unwrap();
    assert_eq!(keys(&t, &bytes, Range::all()).await.len(), 3);
    assert_refused(&t, &map.erase().cast::<TOrderedMap<i128, Holds<u8>>>().unwrap(), Range::all())
        .await;
}

#[tokio::test]
async fn a_bookmark_is_refused_once_a_rebuild_has_declared_any_of_its_fields_a_number() {
    let (t, _folder) = alone().await;
    let schema = Schema::new().index("all", &["shop", "price", "count"]);
    let map = t.ordered_map::<u32, Dynamic>(&schema).await.unwrap();
    let lot = |n: u32| {
        let fields =
            [("shop", "east".into()), ("price", format!("1.{n}").into()), ("count", n.into())];
        Dynamic::Map(fields.map(|(name, it)| (name.into(), it)).into())
    };
    t.load(&map, (0..4).map(|n| (n, lot(n))), drop).await.unwrap();
    let page =
        async |range: Range| t.atomically(async |tx| map.range_page(tx, range.clone()).await).await;
    for field in ["price", "count"] {
        let (all, mut stale) = (Range::by("all").limit(2), Vec::new());
        for (range, rest) in [(all.clone(), [2, 3]), (all.reverse(), [1, 0])] {
            let next = range.clone().resume(page(range).await.unwrap().1.unwrap());
            assert_eq!(keys(&t, &map, next.clone()).await, rest);
            stale.push(next);
        }
        let choices = Alteration::new().number(field);
        t.alter(&map, &choices, drop).await.unwrap();
        for range in stale {
            let why = page(range).await.expect_err("the range went on").to_string();
            assert!(why.contains("start the range again"), "{why}");
        }
    }
}

#[tokio::test]
async fn a_rebuild_loses_no_write_and_leaves_no_call_parked() {
    let (t, _folder) = alone().await;
    let texts = Vec::from_iter((0..3000).map(|it| format!("{it}.5")));
    let map = with_texts(&t, &Vec::from_iter(texts.iter().map(String::as_str))).await;
    let is_rebuilt = std::cell::Cell::new(false);
    let rebuilding = async {
        t.alter(&map, &numbers(), drop).await.unwrap();
        is_rebuilt.set(true);
    };
    let writing = async {
        let mut end = 3000;
        while !is_rebuilt.get() {
            t.load(&map, [(end, Holds { it: end.to_string() })], drop).await.unwrap();
            end += 1;
        }
        t.load(&map, [(u32::MAX, Holds { it: "1e9".into() })], drop).await.unwrap();
        end
    };
    let last = Range::all().start(u32::MAX);
    let parked = t.atomically(async |tx| tx.check(map.first(tx, last.clone()).await?.is_some()));
    let ((), end, parked) = tokio::join!(rebuilding, writing, parked);
    parked.unwrap();
    assert_eq!(keys(&t, &map, Range::by("it")).await, Vec::from_iter((0..end).chain([u32::MAX])));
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
