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
#[should_panic(expected = "equal decimals made two entries")]
async fn known_issue_a_wrapped_decimal_of_the_programs_own_is_one_key() {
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
    let is_one = are_one(&tessel, Price(Decimal("19.90")), Price(Decimal("19.9"))).await;
    assert!(is_one, "equal decimals made two entries");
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

#[tokio::test]
async fn a_listed_key_that_would_miss_its_entry_is_refused_until_that_is_removed() {
    let (tessel, _folder) = alone().await;
    let record = &Dynamic::Map(vec![("count".into(), 1.into())]);
    macro_rules! check {
        ($kind:ident, $make:expr) => {{
            let body = async |tx: &Tx| {
                let older: tessel::$kind<Dynamic, Dynamic> = $make(tx)?;
                let stock: tessel::$kind<Bin, Dynamic> = older.clone().erase().cast()?;
                for aisle in 0..8 {
                    older.insert(tx, older_bin(aisle), record).await?;
                }
                let copy = tx.tmap::<Bin, Dynamic>()?;
                for (key, record) in stock.entries(tx).await? {
                    assert!(stock.get(tx, &key).await.is_err(), "the key missed its own entry");
                    assert!(stock.insert_many(tx, &[(&key, &record)]).await.is_err());
                    copy.insert(tx, &key, &record).await?;
                    older.remove(tx, older_bin(key.aisle)).await?;
                    stock.insert(tx, &key, &record).await?;
                }
                for (key, record) in stock.entries(tx).await? {
                    assert_eq!(stock.get(tx, &key).await?, Some(record));
                }
                stock.len(tx).await
            };
            assert_eq!(tessel.atomically(body).await.unwrap(), 8);
        }};
    }
    check!(TMap, |tx: &Tx| tx.tmap());
    check!(TSpreadMap, |tx: &Tx| tx.spread_map(&[tx.home(); 3]));
    check!(TRecordMap, |tx: &Tx| tx.record_map(&["count"]));
}

#[tokio::test]
async fn an_ordered_map_refuses_only_the_listed_keys_that_it_would_miss() {
    let (tessel, _folder) = alone().await;
    let body = async |tx: &Tx| {
        let wide = tx.ordered_map::<i128, u8>(&tessel::Schema::new())?;
        wide.insert_many(tx, &[(i128::MIN, 1), (-1, 1), (1, 1), (i128::MAX, 1)]).await?;
        for (key, _) in wide.entries(tx).await? {
            assert_eq!(wide.get(tx, key).await?, Some(1));
        }
        let texts = tx.ordered_map::<String, u8>(&tessel::Schema::new())?;
        texts.insert(tx, "2031-01-01T00:00:00.000Z", 1).await?;
        texts.insert(tx, "2032-01-01T01:00:00+01:00", 2).await?;
        let times: tessel::TOrderedMap<chrono::Instant, u8> = texts.erase().cast()?;
        let listed = times.entries(tx).await?;
        Ok([times.get(tx, &listed[0].0).await.ok(), times.get(tx, &listed[1].0).await.ok()])
    };
    assert_eq!(tessel.atomically(body).await.unwrap(), [Some(Some(1)), None]);
}

#[tokio::test]
#[should_panic(expected = "the key missed its own entry")]
async fn known_issue_a_key_that_an_earlier_transaction_listed_finds_its_entry() {
    let (tessel, _folder) = alone().await;
    let older = tessel.tmap::<Dynamic, u8>().await.unwrap();
    tessel.atomically(async |tx| older.insert(tx, older_bin(1), 10).await).await.unwrap();
    let stock: TMap<Bin, u8> = older.erase().cast().unwrap();
    let listed = tessel.atomically(async |tx| stock.entries(tx).await).await.unwrap();
    let found = tessel.atomically(async |tx| stock.get(tx, &listed[0].0).await).await;
    assert_eq!(found.unwrap(), Some(10), "the key missed its own entry");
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
