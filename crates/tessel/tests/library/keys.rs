//! Equal keys of a map find one entry, and the entries that earlier versions stored are still found.

use std::collections::{BTreeSet, HashSet};

use serde::Serialize;
use tessel::{AnyHandle, Dynamic, Error, TMap, TSpreadMap, TVar, Tessel, Tx};

use crate::rust_decimal;
use crate::support::*;

/// Whether an entry that is inserted with `first` is the one that `second` replaces.
async fn are_one<A: Serialize, B: Serialize>(tessel: &Tessel, first: A, second: B) -> bool {
    let body = async |tx: &Tx| {
        let map = tx.tmap::<A, u8>()?;
        map.insert(tx, &first, 1).await?;
        let map: TMap<B, u8> = map.erase().cast()?;
        Ok(map.insert(tx, &second, 2).await?.is_some())
    };
    tessel.atomically(body).await.unwrap()
}

#[tokio::test]
async fn a_set_is_one_key_in_any_order_and_a_list_is_not() {
    #[derive(Serialize)]
    enum Route<S> {
        Through { stops: Option<Box<(u8, S)>> },
    }
    let (tessel, _folder) = alone().await;
    let words = || (0..30).map(|number| format!("{number}"));
    let (hashed, sorted) = (|| HashSet::<_>::from_iter(words()), BTreeSet::from_iter(words()));
    assert!(are_one(&tessel, hashed(), hashed()).await);
    assert!(are_one(&tessel, hashed(), &sorted).await);
    let route = || Route::Through { stops: Some(Box::new((1, vec![hashed()]))) };
    assert!(are_one(&tessel, route(), route()).await);
    assert!(!are_one(&tessel, vec![1, 2], vec![2, 1]).await);
    assert!(
        !are_one(&tessel, vec![hashed(), HashSet::new()], vec![HashSet::new(), hashed()]).await
    );
}

#[tokio::test]
async fn a_number_is_one_key_whatever_its_type() {
    let (tessel, _folder) = alone().await;
    assert!(are_one(&tessel, 0.5_f32, 0.5_f64).await);
    assert!(are_one(&tessel, -0.0, 0).await);
    assert!(are_one(&tessel, 2_f64.powi(63), 1_u64 << 63).await);
    assert!(are_one(&tessel, f64::NAN, -f64::NAN).await);
    assert!(!are_one(&tessel, 2_f64.powi(64), u64::MAX).await);
    assert!(!are_one(&tessel, 2_f64.powi(53), (1_u64 << 53) + 1).await);
    assert!(!are_one(&tessel, 1.5, 1).await && !are_one(&tessel, true, 1).await);
}

/// Stands in for the crate of this name, whose times are serialized in this way.
mod chrono {
    #[derive(serde::Serialize)]
    #[serde(transparent)]
    pub struct DateTime(pub &'static str);

    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(transparent)]
    pub struct Instant(pub String);

    /// It spells UTC as `+00:00`, as Python does.
    #[derive(serde::Deserialize)]
    #[serde(transparent)]
    pub struct Zoned(pub String);

    impl serde::Serialize for Zoned {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_str(&self.0.replace('Z', "+00:00"))
        }
    }
}

#[tokio::test]
async fn an_instant_is_one_key_in_any_zone_and_text_is_not() {
    let (tessel, _folder) = alone().await;
    let (here, utc) = ("2031-01-01T00:30:00+01:00", "2030-12-31T23:30:00Z");
    assert!(are_one(&tessel, chrono::DateTime(here), chrono::DateTime(utc)).await);
    assert!(!are_one(&tessel, here, utc).await);
}

#[tokio::test]
async fn text_is_not_respelled_because_its_type_has_a_name_like_a_decimals() {
    #[derive(Serialize)]
    #[serde(transparent)]
    struct DeweyDecimal(&'static str);
    #[derive(Serialize)]
    #[serde(transparent)]
    struct Decimal(&'static str);
    let (tessel, _folder) = alone().await;
    assert!(!are_one(&tessel, DeweyDecimal("005.10"), DeweyDecimal("5.1")).await);
    assert!(are_one(&tessel, Decimal("5.10"), Box::new(Decimal("5.1"))).await);
}

#[tokio::test]
async fn a_some_that_would_be_read_as_none_is_refused_in_a_value_and_in_a_key() {
    #[derive(Clone, Serialize, serde::Deserialize)]
    struct Nickname(Option<String>);
    async fn is_refused<T: tessel::Storable + Clone>(tessel: &Tessel, it: T) -> bool {
        let as_value = tessel.atomically(async |tx| tx.var(it.clone()).map(drop)).await;
        let as_key = tessel.atomically(async |tx| tx.tmap::<T, u8>()?.get(tx, &it).await).await;
        assert_eq!(as_value.is_ok(), as_key.is_ok());
        matches!(as_value, Err(Error::Unencodable(_)))
    }
    let (tessel, _folder) = alone().await;
    assert!(is_refused(&tessel, Some(None::<u8>)).await && is_refused(&tessel, Some(())).await);
    assert!(is_refused(&tessel, vec![(1, Some(Box::new(Nickname(None))))]).await);
    assert!(!is_refused(&tessel, (None::<Option<u8>>, Some(Some(1)), Nickname(None))).await);
    assert!(!is_refused(&tessel, Some([None::<u8>])).await);
}

/// Writes an entry where a version that neither sorted sets nor compared numbers would have.
async fn plant(tessel: &Tessel, map: &AnyHandle, key: &impl Serialize) -> u64 {
    let bytes = rmp_serde::to_vec_named(key).unwrap();
    let index = twox_hash::XxHash64::oneshot(0, &bytes);
    let cell = format!("{}:{index}", map.id()).replace("map", "var").parse().unwrap();
    let cell: TVar<[(Dynamic, u8); 1]> = tessel.handle(cell).unwrap().cast().unwrap();
    set(tessel, &cell, [(rmp_serde::from_slice(&bytes).unwrap(), 7)]).await;
    index
}

#[tokio::test]
async fn an_entry_that_an_earlier_version_stored_is_found_in_any_part_of_a_spread_map() {
    type Key = (BTreeSet<String>, f32);
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let spread: TSpreadMap<Key, u8> = tessel.spread_map().await.unwrap();
    let parts = format!("var:{}", spread.id().variable()).parse().unwrap();
    let parts: Vec<AnyHandle> = get(&tessel, &tessel.handle(parts).unwrap().cast().unwrap()).await;
    let plain: TMap<Key, u8> = tessel.tmap().await.unwrap();
    for number in 0..12_u8 {
        let key: Key = (["aa".into(), "b".into()].into(), number.into());
        let index = plant(&tessel, &plain.clone().erase(), &key).await;
        let place = (u128::from(index) * parts.len() as u128) >> 64;
        plant(&tessel, &parts[place as usize], &key).await;
        let replace = async |tx: &Tx| {
            Ok([plain.insert(tx, &key, 8).await?, spread.insert(tx, &key, 8).await?])
        };
        assert_eq!(tessel.atomically(replace).await.unwrap(), [Some(7); 2]);
        assert_eq!(tessel.atomically(replace).await.unwrap(), [Some(8); 2]);
    }
    let hosts = [3, 1].map(tessel::HostId);
    tessel::binding::respread(&tessel, &spread.clone().erase(), &hosts).await.unwrap();
    for number in 0..12_u8 {
        let key: Key = (["aa".into(), "b".into()].into(), number.into());
        assert_eq!(
            tessel.atomically(async |tx| spread.get(tx, &key).await).await.unwrap(),
            Some(8)
        );
    }
}

#[tokio::test]
async fn a_wrapped_decimal_is_one_key_and_still_finds_an_entry_under_its_text() {
    #[derive(Serialize)]
    #[serde(transparent)]
    struct Price(rust_decimal::Decimal);
    let (tessel, _folder) = alone().await;
    let price = |text| Price(rust_decimal::Decimal(text));
    assert!(are_one(&tessel, price("19.90"), std::cmp::Reverse(price("19.9"))).await);

    let by_text = tessel.record_map::<String, Dynamic>(&["count"]).await.unwrap();
    let record = Dynamic::Map(vec![("count".into(), 1.into())]);
    tessel.atomically(async |tx| by_text.insert(tx, "7.50", &record).await).await.unwrap();
    let by_price: tessel::TRecordMap<Price, Dynamic> = by_text.erase().cast().unwrap();
    let found = tessel.atomically(async |tx| by_price.get(tx, price("7.50")).await).await;
    assert_eq!(found.unwrap(), Some(record));
}

#[tokio::test]
async fn a_wrapped_type_of_the_programs_own_is_a_key_by_its_text() {
    struct Decimal(&'static str);
    impl Serialize for Decimal {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_str(self.0)
        }
    }
    #[derive(Serialize)]
    #[serde(transparent)]
    struct Price(Decimal);
    let (tessel, _folder) = alone().await;
    // Nothing tells it from a version, for which these must differ.
    assert!(!are_one(&tessel, Price(Decimal("1.10")), Price(Decimal("1.1"))).await);
    assert!(are_one(&tessel, Price(Decimal("1.10")), "1.10").await);
}

#[tokio::test]
async fn a_key_with_one_spelling_is_that_spelling() {
    let (tessel, _folder) = alone().await;
    let body = async |tx: &Tx| {
        let map = tx.ordered_map::<Dynamic, u8>(&tessel::Schema::new())?;
        let spelled =
            Dynamic::Array(vec![tessel::binding::Mark::Spellings.to_dynamic(), "tea".into()]);
        map.insert(tx, spelled, 1).await?;
        map.get(tx, Dynamic::from("tea")).await
    };
    assert_eq!(tessel.atomically(body).await.unwrap(), Some(1));
}

/// A key that has gained a field.
#[derive(Serialize, serde::Deserialize)]
struct Bin {
    aisle: u8,
    site: Option<String>,
}

fn older_bin(aisle: u8) -> Dynamic {
    Dynamic::Map(vec![("aisle".into(), aisle.into())])
}

/// Checks that a listing was refused for this stored key.
#[track_caller]
fn assert_refuses<T>(listed: Result<T, Error>, stored: &str) {
    match listed {
        Err(Error::WrongType { reason, .. }) => assert!(reason.contains(stored), "{reason}"),
        other => panic!("the key {stored} was not refused: {:?}", other.err()),
    }
}

#[tokio::test]
async fn no_listing_gives_a_key_that_would_miss_its_entry() {
    let (tessel, _folder) = alone().await;
    let record = &Dynamic::Map(vec![("count".into(), 1.into())]);
    macro_rules! check {
        ($kind:ident, $make:expr) => {{
            let older: tessel::$kind<Dynamic, Dynamic> =
                tessel.atomically(async |tx| $make(tx)).await.unwrap();
            let stock: tessel::$kind<Bin, Dynamic> = older.clone().erase().cast().unwrap();
            let feed = tessel.feed("it", [stock.erase()]).await.unwrap();
            tessel
                .atomically(async |tx| older.insert(tx, older_bin(1), record).await)
                .await
                .unwrap();
            let stored = r#"{"aisle": 1}"#;
            assert_refuses(tessel.atomically(async |tx| stock.entries(tx).await).await, stored);
            let page = async |tx: &Tx| stock.page(tx, Default::default()).await;
            assert_refuses(tessel.atomically(page).await, stored);
            assert_refuses(
                tessel.snapshot(async |s| s.scan(&stock).next_page().await).await,
                stored,
            );
            assert_refuses(feed.next().await.unwrap()[0].changes[0].key_as::<Bin>(), stored);
            tessel.drop_feed("it").await.unwrap();
            let convert = async |tx: &Tx| {
                assert!(stock.entries(tx).await.is_err());
                older.remove(tx, older_bin(1)).await?;
                stock.insert(tx, Bin { aisle: 1, site: None }, record).await?;
                stock.get(tx, &stock.entries(tx).await?[0].0).await
            };
            assert_eq!(tessel.atomically(convert).await.unwrap().as_ref(), Some(record));
        }};
    }
    check!(TMap, |tx: &Tx| tx.tmap());
    check!(TSpreadMap, |tx: &Tx| tx.spread_map(&[tx.home()]));
    check!(TRecordMap, |tx: &Tx| tx.record_map(&["count"]));
}

#[tokio::test]
async fn an_ordered_map_refuses_only_the_listed_keys_that_it_would_miss() {
    let (tessel, _folder) = alone().await;
    let wide = tessel.ordered_map::<i128, u8>(&tessel::Schema::new()).await.unwrap();
    let (feed, keys) =
        (tessel.feed("it", [wide.erase()]).await.unwrap(), [i128::MIN, -1, 1, i128::MAX]);
    tessel
        .atomically(async |tx| wide.insert_many(tx, &keys.map(|it| (it, 1))).await)
        .await
        .unwrap();
    let listed = tessel.atomically(async |tx| wide.entries(tx).await).await.unwrap();
    assert_eq!(listed, keys.map(|it| (it, 1)));
    let scanned = tessel.snapshot(async |s| s.scan(&wide).next_page().await).await;
    assert_eq!(scanned.unwrap().unwrap().len(), keys.len());
    for change in &feed.next().await.unwrap()[0].changes {
        assert!(keys.contains(&change.key_as().unwrap()));
    }

    let texts = tessel.ordered_map::<String, u8>(&tessel::Schema::new()).await.unwrap();
    let times: tessel::TOrderedMap<chrono::Instant, u8> = texts.erase().cast().unwrap();
    let list_with = async |text: &str| {
        let body = async |tx: &Tx| {
            texts.insert(tx, text, 1).await?;
            times.entries(tx).await
        };
        tessel.atomically(body).await
    };
    assert_eq!(list_with("2031-01-01T00:00:00.000Z").await.unwrap().len(), 1);
    assert_refuses(list_with("2032-01-01T01:00:00+01:00").await, "2032-01-01T01:00:00+01:00");
    assert_refuses(list_with("2031-01-01T00:00:00Z").await, "2031-01-01T00:00:00.000Z");
}

#[tokio::test]
async fn no_listing_gives_a_key_that_would_find_another_entry() {
    let (tessel, _folder) = alone().await;
    let texts = tessel.tmap::<String, u8>().await.unwrap();
    let times: TMap<chrono::Zoned, u8> = texts.erase().cast().unwrap();
    let insert = async |text| tessel.atomically(async |tx| texts.insert(tx, text, 1).await).await;
    let page = async |tx: &Tx| times.page(tx, Default::default()).await;
    insert("2031-01-01T00:00:00Z").await.unwrap();
    assert_eq!(tessel.atomically(page).await.unwrap().0.len(), 1);
    insert("2031-01-01T00:00:00+00:00").await.unwrap();
    assert_refuses(tessel.atomically(page).await, "2031-01-01T00:00:00Z");
    assert_refuses(tessel.atomically(async |tx| times.entries(tx).await).await, "00:00:00Z");
}

#[tokio::test]
async fn an_index_or_a_counter_on_a_field_that_the_type_lacks_is_refused() {
    let (tessel, _folder) = alone().await;
    let schema = tessel::Schema::new;
    for schema in [schema().index("by", &["aisle", "sight"]), schema().counter("sight")] {
        let why = tessel.ordered_map::<u8, Bin>(&schema).await.unwrap_err().to_string();
        assert!(why.contains("no field `sight`") && why.contains("`aisle`, `site`"), "{why}");
        tessel.ordered_map::<u8, Dynamic>(&schema).await.unwrap();
    }
    assert!(tessel.record_map::<u8, Bin>(&["count"]).await.is_err());
    tessel.ordered_map::<u8, Bin>(&schema().index("by", &["site"]).counter("aisle")).await.unwrap();
}

/// A whole second as TypeScript gives it to an ordered map. A new entry gets the spelling that ends in `end`.
fn second(nth: u8, end: &str) -> Dynamic {
    let other = if end == "Z" { ".000Z" } else { "Z" };
    let spellings = [end, other, end].map(|end| format!("2031-01-01T00:00:{nth:02}{end}").into());
    [tessel::binding::Mark::Spellings.to_dynamic()].into_iter().chain(spellings).collect()
}

#[tokio::test]
async fn joined_inserts_of_one_instant_in_two_spellings_make_one_entry() {
    let (tessel, _folder) = alone().await;
    let map = tessel.ordered_map::<Dynamic, u8>(&tessel::Schema::new()).await.unwrap();
    let body = async |tx: &Tx| {
        let inserts = ["Z", ".000Z"].map(|end| map.insert(tx, second(0, end), 1));
        futures_util::future::try_join_all(inserts).await?;
        Ok((map.len(tx).await?, map.range(tx, tessel::Range::all()).await?.len()))
    };
    assert_eq!(tessel.atomically(body).await.unwrap(), (1, 1));
}

#[tokio::test]
async fn a_load_keeps_the_last_value_of_an_instant_in_two_spellings() {
    let (tessel, _folder) = alone().await;
    let make = async |tx: &Tx| tx.spread_ordered_map(&[tx.home(); 4], &tessel::Schema::new());
    let map: tessel::TOrderedMap<Dynamic, u8> = tessel.atomically(make).await.unwrap();
    let entries = (0..30).flat_map(|nth| [(second(nth, "Z"), 1), (second(nth, ".000Z"), 2)]);
    tessel.load(&map, entries, drop).await.unwrap();
    let all = tessel.atomically(async |tx| map.range(tx, tessel::Range::all()).await).await;
    assert_eq!(Vec::from_iter(all.unwrap().into_iter().map(|it| it.1)), [2; 30]);
}
