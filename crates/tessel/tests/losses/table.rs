//! Each value of the shared table, by each way to read, change, move and write it. The result keeps all that
//! was stored, but for the change, or else the call is refused.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::Deserialize;
use tessel::{Bytes, Error};

use crate::*;

const TABLE: &str = include_str!("../../../../clients/conformance/stored_values.tsv");

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Old {
    count: i64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Keeping {
    count: i64,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Flat {
    #[serde(flatten)]
    old: Old,
}

#[derive(Clone, Serialize, Deserialize)]
enum Status {
    Paid,
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Paid {
        count: i64,
    },
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Real(f32),
    Text(String),
    Record(Old),
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "String")]
struct Lower(String);

impl From<String> for Lower {
    fn from(text: String) -> Self {
        Self(text.to_lowercase())
    }
}

/// A record with a place for unknown fields, and a part of any type.
#[derive(Serialize, Deserialize)]
struct Holder<T> {
    count: i64,
    part: T,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

/// Whether `new` has all of `old`. It shares no code with the library's comparison.
fn keeps(old: &Dynamic, new: &Dynamic) -> bool {
    use Dynamic::{Array, Binary, F32, F64, Integer, Map};
    let numbers = |bytes: &[u8]| Dynamic::from_iter(bytes.iter().copied());
    match (old, new) {
        (Map(old), Map(new)) => old
            .iter()
            .all(|(key, it)| new.iter().any(|new| keeps(key, &new.0) && keeps(it, &new.1))),
        (Array(old), Array(new)) => {
            old.len() == new.len() && old.iter().all(|it| new.iter().any(|new| keeps(it, new)))
        }
        (Binary(old), Array(_)) => numbers(old) == *new,
        (Array(_), Binary(new)) => numbers(new) == *old,
        (Integer(old), F32(_) | F64(_)) => {
            old.to_string() == format!("{:.0}", new.as_f64().unwrap())
        }
        (F32(_) | F64(_), F32(_) | F64(_)) => {
            format!("{:?}", old.as_f64()) == format!("{:?}", new.as_f64())
        }
        _ => old == new,
    }
}

/// Checks every value as a `T`, and returns the names of those that could be written in every way.
async fn check<T: Clone + Serialize + DeserializeOwned>(t: &Tessel) -> Vec<&'static str> {
    let mut written = Vec::new();
    for line in TABLE.lines().filter(|it| !it.starts_with('#')) {
        let [name, hex, _] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let part = rmpv::decode::read_value(&mut &hex::decode(hex).unwrap()[..]).unwrap();
        let held = |count: i64| record([("count", count.into()), ("part", part.clone())]);
        let mut is_written = true;
        for way in ["bare", "in a field", "out of a tuple"] {
            forget_losses();
            let stored = match way {
                "bare" => part.clone(),
                "in a field" => held(1),
                _ => vec![1.into(), part.clone()].into(),
            };
            let expected = if way == "in a field" { held(2) } else { part.clone() };
            let result = t.atomically(async |tx| {
                let var = tx.var(stored.clone())?;
                let any = var.erase();
                match way {
                    "bare" => any.cast::<TVar<T>>()?.modify(tx, |it| it).await?,
                    "in a field" => {
                        let change = |it| Holder { count: 2, ..it };
                        any.cast::<TVar<Holder<T>>>()?.modify(tx, change).await?
                    }
                    _ => {
                        let (_, part) = any.clone().cast::<TVar<(u8, T)>>()?.read(tx).await?;
                        any.cast::<TVar<Option<T>>>()?.write(tx, Some(part))?
                    }
                }
                var.read(tx).await
            });
            match result.await {
                Ok(now) => {
                    assert!(keeps(&expected, &now), "{name}, {way}, as {}: {now}", type_name::<T>())
                }
                Err(Error::WrongType { .. } | Error::Misuse(_) | Error::Unencodable(_)) => {
                    is_written = false
                }
                Err(other) => panic!("{other}"),
            }
        }
        written.extend(is_written.then_some(name));
    }
    written
}

#[tokio::test]
async fn every_rewrite_keeps_all_that_was_stored_or_is_refused() {
    let (t, _folder) = alone().await;
    let rows = TABLE.lines().filter(|it| !it.starts_with('#')).count();
    // `Some` of nil cannot be written.
    assert_eq!(check::<Dynamic>(&t).await.len(), rows - 1);
    for (written, expected) in [
        (check::<f64>(&t).await, "an integer"),
        (check::<f32>(&t).await, "a float that 32 bits hold"),
        (check::<String>(&t).await, "text"),
        (check::<Lower>(&t).await, "a decimal"),
        (check::<Bytes>(&t).await, "a list"),
        (check::<Vec<u8>>(&t).await, "bytes"),
        (check::<Status>(&t).await, "the name of a known variant"),
        (check::<Tagged>(&t).await, "a tagged record"),
        (check::<Untagged>(&t).await, "a record"),
        (check::<Old>(&t).await, "a record"),
        (check::<Flat>(&t).await, "a record"),
        (check::<Keeping>(&t).await, "a newer record whose field is a whole float"),
        (check::<Vec<Keeping>>(&t).await, "a list of newer records"),
        (check::<BTreeSet<Old>>(&t).await, "an empty list"),
        (check::<BTreeSet<i64>>(&t).await, "a list"),
        (check::<HashMap<String, f32>>(&t).await, "a record"),
        (check::<HashMap<String, Old>>(&t).await, "an empty map"),
        (check::<BTreeMap<Old, i64>>(&t).await, "a map with a record as a key"),
    ] {
        assert!(written.contains(&expected), "{expected} is not among {written:?}");
    }
}

#[tokio::test]
async fn an_enum_that_has_changed_a_variant_is_not_written_outside_its_record() {
    let (t, _folder) = alone().await;
    let stored = record([("count", 1.into()), ("part", "Refunded".into())]);
    let status = get(&t, &typed::<Holder<Status>>(&t, stored).await).await.part;
    let why = t.var(status).await.unwrap_err().to_string();
    assert!(why.contains("\"Refunded\"") && why.contains("\"Unknown\""), "{why}");
}

#[tokio::test]
async fn a_record_with_a_place_for_unknown_fields_may_leave_out_a_blank_one() {
    #[derive(Serialize, Deserialize)]
    struct Sparse {
        #[serde(default, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        tags: Vec<String>,
        #[serde(flatten)]
        unknown: BTreeMap<String, Dynamic>,
    }
    let (t, _folder) = alone().await;
    let stored =
        record([("note", Dynamic::Nil), ("tags", Dynamic::Array(vec![])), ("count", 1.into())]);
    let var = typed::<Sparse>(&t, stored.clone()).await;
    t.atomically(async |tx| var.modify(tx, |same| same).await).await.unwrap();

    let var = typed::<Flat>(&t, stored).await;
    let rewritten = t.atomically(async |tx| var.modify(tx, |same| same).await).await;
    assert!(matches!(rewritten, Err(Error::Misuse(_))), "its unknown fields were dropped");
}

#[tokio::test]
async fn a_part_that_is_never_stored_twice_alike_is_no_loss() {
    #[derive(Serialize, Deserialize)]
    struct Sealed {
        #[serde(serialize_with = "fresh")]
        nonce: u64,
    }
    fn fresh<S: serde::Serializer>(_: &u64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(fastrand::u64(..))
    }
    let (t, _folder) = alone().await;
    let var = t.var(Sealed { nonce: 0 }).await.unwrap();
    t.atomically(async |tx| var.modify(tx, |same| same).await).await.unwrap();
}

#[tokio::test]
async fn a_decoder_that_panics_loses_no_item() {
    #[derive(Debug, Serialize, Deserialize)]
    #[serde(from = "i64")]
    struct Positive(i64);
    impl From<i64> for Positive {
        fn from(count: i64) -> Self {
            assert!(count > 0, "a count must be positive");
            Self(count)
        }
    }
    let (t, _folder) = alone().await;
    let bag = t.bag::<i64>().await.unwrap();
    let strict: tessel::TBag<Positive> = bag.erase().cast().unwrap();
    t.atomically(async |tx| bag.put(tx, 0)).await.unwrap();
    let why = t.atomically(async |tx| strict.take(tx).await).await.unwrap_err();
    assert!(
        matches!(&why, Error::WrongType { reason, .. } if reason.contains("positive")),
        "{why}"
    );

    let taken = t.atomically(async |tx| tx.take_later(&[&strict]).await).await.unwrap();
    let Err(tessel::NoValue::Undecodable { item, .. }) = taken.get() else {
        panic!("it was decoded")
    };
    assert_eq!(item.get::<i64>().unwrap(), 0);
}
