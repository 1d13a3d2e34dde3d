//! A write reads back as it was written, and a value of another type is an error that uses up nothing.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::{Ipv4Addr, SocketAddr};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{Dynamic, Error, NoValue, Storable, TBag, TQueue, TVar, Tessel, binding};

use crate::support::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "state")]
enum State {
    Open,
    Paid {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        receipt: Option<u8>,
    },
}

#[derive(Serialize, Deserialize)]
struct Order {
    #[serde(flatten)]
    state: State,
    #[serde(flatten)]
    unknown: HashMap<String, Dynamic>,
}

async fn read_as<T: Serialize + DeserializeOwned>(
    t: &Tessel,
    value: impl Storable,
) -> Result<T, Error> {
    let var: TVar<T> = t.var(value).await?.erase().cast()?;
    t.atomically(async |tx| var.read(tx).await).await
}

async fn bytes_in<T>(t: &Tessel, var: &TVar<T>) -> Vec<u8> {
    t.atomically(async |tx| binding::read(tx, var.id().key()).await).await.unwrap().bytes().to_vec()
}

#[tokio::test]
async fn a_flattened_enum_beside_the_place_for_unknown_fields_is_stored_once() {
    let (t, _folder) = alone().await;
    let unknown = HashMap::from([("note".into(), "new".into())]);
    let order = t.var(Order { state: State::Open, unknown }).await.unwrap();
    let pay = async |receipt| {
        t.atomically(async |tx| {
            order.modify(tx, |it| Order { state: State::Paid { receipt }, ..it }).await
        })
        .await
    };
    pay(Some(1)).await.unwrap();
    let stored: Dynamic = get(&t, &order.erase().cast().unwrap()).await;
    assert_eq!(stored.to_string(), r#"{"state": "Paid", "receipt": 1, "note": "new"}"#);
    // The stale copy of the receipt would be read as the field.
    assert!(matches!(pay(None).await, Err(Error::Unencodable(_))));
}

#[tokio::test]
async fn a_value_that_would_not_read_back_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Lopsided {
        #[serde(default, rename(serialize = "total"))]
        count: u8,
    }
    let (t, _folder) = alone().await;
    let twice = Dynamic::Map(vec![("day".into(), 1.into()), ("day".into(), 2.into())]);
    let refusals = [t.var(vec![twice]).await.err(), t.var(Lopsided { count: 1 }).await.err()];
    for (refusal, field) in refusals.into_iter().zip(["day", "total"]) {
        assert!(
            matches!(&refusal, Some(Error::Unencodable(why)) if why.contains(field)),
            "{refusal:?}"
        );
    }
}

#[tokio::test]
async fn an_address_reads_back_from_a_tagged_enum_and_from_a_flattened_field() {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Event {
        Login { from: Ipv4Addr, to: SocketAddr },
    }
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Scanner {
        #[serde(flatten)]
        last: Option<Event>,
    }
    let (t, _folder) = alone().await;
    let login = Event::Login { from: Ipv4Addr::new(192, 0, 2, 7), to: "[::1]:80".parse().unwrap() };
    assert_eq!(read_as::<Event>(&t, login.clone()).await.unwrap(), login);
    let scanner = Scanner { last: Some(login) };
    assert_eq!(read_as::<Scanner>(&t, scanner.clone()).await.unwrap(), scanner);
    assert_eq!(read_as::<[u8; 4]>(&t, Ipv4Addr::LOCALHOST).await.unwrap(), [127, 0, 0, 1]);
}

#[tokio::test]
async fn a_number_is_not_read_as_a_variant_or_a_field_or_with_another_sign() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Status {
        Open,
        Paid,
    }
    #[derive(Debug, Serialize, Deserialize)]
    struct Pick {
        count: u8,
    }
    let (t, _folder) = alone().await;
    assert!(matches!(read_as::<Status>(&t, 1).await, Err(Error::WrongType { .. })));
    assert!(matches!(
        read_as::<Pick>(&t, BTreeMap::from([(0, 7)])).await,
        Err(Error::WrongType { .. })
    ));
    assert!(matches!(read_as::<u128>(&t, -5).await, Err(Error::WrongType { .. })));
    assert_eq!(read_as::<[u128; 2]>(&t, (5, u128::MAX)).await.unwrap(), [5, u128::MAX]);
}

#[tokio::test]
async fn equal_hashed_collections_are_stored_as_the_same_bytes() {
    let (t, _folder) = alone().await;
    let bins: HashMap<u8, HashSet<u8>> = (0..20).map(|bin| (bin, (0..bin).collect())).collect();
    let unknown = (0..20).map(|it| (it.to_string(), it.into())).collect();
    let var = t.var((bins, Order { state: State::Open, unknown })).await.unwrap();
    let before = bytes_in(&t, &var).await;
    t.atomically(async |tx| var.modify(tx, |same| same).await).await.unwrap();
    assert_eq!(bytes_in(&t, &var).await, before);
}

#[tokio::test]
async fn a_result_that_would_be_read_as_none_is_not_stored_as_a_some() {
    let (t, _folder) = alone().await;
    let (queue, hand) =
        (t.queue::<Option<u8>>().await.unwrap(), t.var(None::<Option<u8>>).await.unwrap());
    for item in [Some(7), None] {
        t.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
    }
    let take = async || {
        t.atomically(async |tx| hand.write_result(tx, &tx.take_later(&[&queue]).await?).await).await
    };
    take().await.unwrap();
    assert!(matches!(take().await, Err(Error::Unencodable(_))));
    assert_eq!(get(&t, &hand).await, Some(Some(7)));
    assert_eq!(t.atomically(async |tx| queue.len(tx).await).await.unwrap(), 1);
}

/// A queue and a bag that each have one item, which is not of their handles' type.
async fn with_text(t: &Tessel) -> (TQueue<u8>, TBag<u8>) {
    let made = t.atomically(async |tx| {
        let (queue, bag) = (tx.queue::<&str>()?, tx.bag::<&str>()?);
        queue.push(tx, "text").await?;
        bag.put(tx, "text")?;
        Ok((queue.erase().cast()?, bag.erase().cast()?))
    });
    made.await.unwrap()
}

#[tokio::test]
async fn an_item_of_the_wrong_type_stays_though_the_body_swallows_the_error() {
    let (t, _folder) = alone().await;
    let (queue, bag) = with_text(&t).await;
    let taken = t.atomically(async |tx| Ok([queue.pop(tx).await.ok(), bag.take(tx).await.ok()]));
    assert_eq!(taken.await.unwrap(), [None, None]);
    let left = t.atomically(async |tx| Ok([queue.len(tx).await?, bag.len(tx).await?]));
    assert_eq!(left.await.unwrap(), [1, 1]);
}

#[tokio::test]
async fn an_item_is_not_given_back_once_another_operation_has_seen_it_gone() {
    let (t, _folder) = alone().await;
    let (queue, bag) = with_text(&t).await;
    let untyped: TQueue<tessel::Dynamic> = queue.erase().cast().unwrap();
    for is_seen in [false, true] {
        let body = async |tx: &tessel::Tx| {
            tessel::binding::take(tx, 1, untyped.pop(tx)).await?;
            let len = if is_seen { untyped.len(tx).await? } else { bag.len(tx).await? };
            _ = tessel::binding::give_back(tx, 1);
            Ok(len)
        };
        let len = t.atomically(body).await;
        assert!(
            matches!((is_seen, &len), (false, Ok(1)) | (true, Err(Error::Misuse(_)))),
            "{len:?}"
        );
    }
}

#[tokio::test]
async fn a_deferred_take_of_the_wrong_type_commits_and_its_failure_has_the_item() {
    let (t, _folder) = alone().await;
    let (queue, _) = with_text(&t).await;
    let taken = t.atomically(async |tx| tx.take_later(&[&queue]).await).await.unwrap().get();
    let Err(NoValue::Undecodable { item, .. }) = taken else { panic!("{taken:?}") };
    assert!(matches!(item.get::<u8>(), Err(NoValue::Undecodable { .. })));
    assert_eq!(item.get::<String>().unwrap(), "text");
    assert_eq!(t.atomically(async |tx| queue.len(tx).await).await.unwrap(), 0);
}

#[tokio::test]
async fn a_counter_field_stays_within_its_type() {
    #[derive(Serialize, Deserialize)]
    struct Bin {
        sku: String,
        count: u8,
    }
    let (t, _folder) = alone().await;
    let bins = t.record_map::<u8, Bin>(&["count"]).await.unwrap();
    t.load(&bins, [(0, Bin { sku: "tea".into(), count: 200 })], drop).await.unwrap();
    let add = |_| t.atomically(async |tx| bins.add(tx, 0, "count", 1).await);
    let results = futures_util::future::join_all((0..100).map(add)).await;
    let refused = results.iter().filter(|it| matches!(it, Err(Error::Overflow(_))));
    assert_eq!(refused.count(), 45, "the count has outgrown its type");
    assert_eq!(t.atomically(async |tx| bins.wait_for(tx, 0).await).await.unwrap().count, u8::MAX);
}

#[tokio::test]
async fn so_does_one_in_an_enum_or_a_flattened_struct() {
    #[derive(Serialize, Deserialize)]
    struct Stock {
        count: i16,
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Bin {
        Drawer {
            count: u8,
        },
        Shelf {
            #[serde(flatten)]
            stock: Stock,
        },
        Yard {
            count: u64,
        },
    }
    let (t, _folder) = alone().await;
    let bins = t.ordered_map::<i64, Bin>(&tessel::Schema::new().counter("count")).await.unwrap();
    let all = [
        (255, Bin::Drawer { count: 0 }),
        (32767, Bin::Shelf { stock: Stock { count: 0 } }),
        (u32::MAX.into(), Bin::Yard { count: 0 }),
    ];
    for (most, bin) in all {
        t.atomically(async |tx| bins.insert(tx, most, &bin).await).await.unwrap();
        t.atomically(async |tx| bins.add(tx, most, "count", most).await).await.unwrap();
        match t.atomically(async |tx| bins.add(tx, most, "count", 1).await).await {
            Ok(()) => assert!(matches!(bin, Bin::Yard { .. }), "the count has outgrown its type"),
            Err(error) => assert!(matches!(error, Error::Overflow(_)) && most <= 32767),
        }
        t.atomically(async |tx| bins.wait_for(tx, most).await).await.unwrap();
    }
}

#[tokio::test]
async fn a_key_with_an_address_in_a_tagged_enum_is_listed_and_finds_its_entry() {
    use std::net::{IpAddr, Ipv4Addr, SocketAddr};

    #[derive(Serialize, Deserialize, Debug, PartialEq)]
    #[serde(tag = "kind")]
    enum Source {
        Scanner { ip: IpAddr },
        Gate { ip: Ipv4Addr, pins: [u8; 4], port: SocketAddr },
    }
    let (t, _folder) = alone().await;
    let (ip, port) = ("10.0.0.1".parse().unwrap(), "[::1]:80".parse().unwrap());
    // The value's address is not in an enum, so it must be read as it is stored.
    let value = IpAddr::V4(ip);
    for key in [Source::Scanner { ip: value }, Source::Gate { ip, pins: [1, 2, 3, 4], port }] {
        let sources = t.tmap::<Source, IpAddr>().await.unwrap();
        t.atomically(async |tx| sources.insert(tx, &key, value).await).await.unwrap();
        let body = async |tx: &tessel::Tx| {
            let (listed, _) = sources.entries(tx).await?.remove(0);
            Ok((sources.remove(tx, &listed).await?, listed))
        };
        assert_eq!(t.atomically(body).await.unwrap(), (Some(value), key));
    }
    assert!(read_as::<String>(&t, [1_u8, 2, 3, 4]).await.is_err());
}
