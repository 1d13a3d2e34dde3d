//! An older type reads a newer record, however `serde` is told to shape it, and cannot drop its fields.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{Dynamic, Error, TVar, Tessel, Tx};

use crate::*;

#[derive(Default, Serialize, Deserialize)]
struct Old {
    count: i64,
    #[serde(default, skip_serializing_if = "Option::is_none", alias = "remark")]
    comment: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Open { count: i64 },
    Done,
}

#[derive(Serialize, Deserialize)]
struct Flat {
    #[serde(flatten)]
    old: Old,
}

#[derive(Serialize, Deserialize)]
struct Keeping {
    count: i64,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

fn newer() -> Dynamic {
    record([("kind", "Open".into()), ("count", 1.into()), ("note", "new".into())])
}

/// Whether a change to `stored`, read as a `T`, is refused for the sake of its field `note`.
async fn is_refused<T: Serialize + DeserializeOwned>(
    tessel: &Tessel,
    stored: Dynamic,
    change: fn(&mut T),
) -> bool {
    forget_losses();
    let var = tessel.var(stored.clone()).await.unwrap();
    let typed: TVar<T> = var.erase().cast().unwrap();
    let result = tessel.atomically(async |tx| {
        let mut value = typed.read(tx).await?;
        change(&mut value);
        typed.write(tx, value)
    });
    let Err(error) = result.await else { return false };
    assert!(matches!(&error, Error::Misuse(why) if why.contains("\"note\"")), "{error}");
    assert_eq!(get(tessel, &var).await, stored);
    true
}

#[tokio::test]
async fn a_write_that_would_drop_a_field_is_refused() {
    let (t, _folder) = alone().await;
    assert!(is_refused::<Old>(&t, newer(), |it| it.count += 1).await);
    assert!(is_refused::<Old>(&t, newer(), |it| it.comment = Some("more".into())).await);
    assert!(is_refused::<Tagged>(&t, newer(), |_| ()).await);
    assert!(is_refused::<Flat>(&t, newer(), |_| ()).await);
    let list = Dynamic::Array(vec![record([("count", 0.into())]), newer()]);
    assert!(is_refused::<Vec<Old>>(&t, list, |it| it.reverse()).await);
    assert!(is_refused::<BTreeMap<String, Old>>(&t, record([("a", newer())]), |_| ()).await);
    let with_handle =
        record([("count", 1.into()), ("note", t.var(0).await.unwrap().erase().to_dynamic())]);
    assert!(is_refused::<Old>(&t, with_handle, |_| ()).await);
}

#[tokio::test]
async fn a_program_may_remove_what_it_has_seen() {
    let (t, _folder) = alone().await;
    let commented = |name| record([("count", 1.into()), (name, "old".into())]);
    assert!(!is_refused::<Old>(&t, commented("comment"), |it| it.comment = None).await);
    let blank = record([("count", 1.into()), ("comment", Dynamic::Nil)]);
    assert!(!is_refused::<Old>(&t, blank, |_| ()).await);
    let open = record([("kind", "Open".into()), ("count", 1.into())]);
    assert!(!is_refused::<Tagged>(&t, open, |it| *it = Tagged::Done).await);
    assert!(!is_refused::<Keeping>(&t, newer(), |it| it.count += 1).await);
    assert!(!is_refused::<Keeping>(&t, newer(), |it| drop(it.unknown.remove("note"))).await);
    assert!(!is_refused::<BTreeMap<String, Dynamic>>(&t, newer(), |it| drop(it.pop_last())).await);
    assert!(!is_refused::<Option<Old>>(&t, newer(), |it| *it = None).await);
}

#[tokio::test]
async fn another_type_that_shares_a_field_may_be_written_elsewhere() {
    let (t, _folder) = alone().await;
    let job: TVar<Old> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let result = t.atomically(async |tx| tx.var(Tagged::Open { count: job.read(tx).await?.count }));
    result.await.unwrap();
}

#[tokio::test]
async fn a_record_that_is_written_by_a_later_call_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let var = t.var(newer()).await.unwrap();
    let typed: TVar<Old> = var.erase().cast().unwrap();
    let old = get(&t, &typed).await;
    _ = t.atomically(async |tx| typed.write(tx, &old)).await;
    assert!(get(&t, &var).await == newer(), "the field was dropped");
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Noted { count: i64, comment: String },
    Bare { count: i64 },
}

#[derive(Serialize, Deserialize)]
enum State {
    Running { since: i64 },
    Failed(String),
}

#[derive(Serialize, Deserialize)]
struct Comment {
    comment: String,
}

/// A record with a flattened part.
#[derive(Serialize, Deserialize)]
struct With<T> {
    count: i64,
    #[serde(flatten)]
    part: T,
}

#[tokio::test]
async fn a_type_that_recovers_from_errors_may_change_its_shape() {
    let (t, _folder) = alone().await;
    let with = |name, value: Dynamic| record([("count", 1.into()), (name, value)]);
    let (commented, failed) = (|| with("comment", "old".into()), || with("Failed", "why".into()));
    let refused = [
        is_refused::<Untagged>(&t, commented(), |it| *it = Untagged::Bare { count: 1 }).await,
        is_refused::<With<Option<Comment>>>(&t, commented(), |it| it.part = None).await,
        is_refused::<With<State>>(&t, failed(), |it| it.part = State::Running { since: 0 }).await,
        is_refused::<With<Option<State>>>(&t, failed(), |it| it.part = None).await,
    ];
    assert_eq!(refused, [false; 4]);
}

#[tokio::test]
async fn a_type_that_recovers_from_errors_cannot_drop_a_field() {
    let (t, _folder) = alone().await;
    assert!(is_refused::<Untagged>(&t, newer(), |_| ()).await);
    assert!(is_refused::<With<Option<Comment>>>(&t, newer(), |_| ()).await);
    let failed = record([("count", 1.into()), ("Failed", "why".into()), ("note", "new".into())]);
    assert!(is_refused::<With<State>>(&t, failed, |_| ()).await);
}

#[tokio::test]
async fn a_value_with_no_unknown_fields_is_decoded_only_to_read_it_back() {
    static DECODED: AtomicUsize = AtomicUsize::new(0);

    fn counted<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Sparse>, D::Error> {
        DECODED.fetch_add(1, Ordering::Relaxed);
        Vec::deserialize(from)
    }

    #[derive(Serialize, Deserialize)]
    struct List(#[serde(deserialize_with = "counted")] Vec<Sparse>);

    #[derive(Default, Serialize, Deserialize)]
    #[serde(default)]
    struct Sparse {
        a: i64,
        b: i64,
        c: i64,
    }

    let (t, _folder) = alone().await;
    let list = Dynamic::Array(["a", "b", "c"].map(|name| record([(name, 1.into())])).into());
    let var: TVar<List> = t.var(list).await.unwrap().erase().cast().unwrap();
    let decoded = t.atomically(async |tx| {
        let list = var.read(tx).await?;
        DECODED.store(0, Ordering::Relaxed);
        var.write(tx, list)?;
        Ok(DECODED.load(Ordering::Relaxed))
    });
    assert_eq!(decoded.await.unwrap(), 1);
}

#[tokio::test]
async fn a_record_with_no_known_field_keeps_its_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    struct Optional {
        #[serde(skip_serializing_if = "Option::is_none")]
        comment: Option<String>,
    }
    let (t, _folder) = alone().await;
    let stored = record([("note", "new".into())]);
    assert!(is_refused::<Optional>(&t, stored, |_| ()).await, "the field was dropped");
}

#[tokio::test]
async fn a_record_of_over_1024_fields_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let names = (0..1024).map(|n| n.to_string()).chain(["count".into(), "note".into()]);
    let wide = Dynamic::Map(names.map(|name: String| (name.into(), 1.into())).collect());
    assert!(is_refused::<Old>(&t, wide, |_| ()).await, "the field was dropped");
}

#[tokio::test]
async fn a_record_that_is_decoded_by_hand_keeps_its_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "BTreeMap<String, Dynamic>")]
    struct ByHand {
        count: Dynamic,
    }
    impl From<BTreeMap<String, Dynamic>> for ByHand {
        fn from(fields: BTreeMap<String, Dynamic>) -> Self {
            Self { count: fields["count"].clone() }
        }
    }
    let (t, _folder) = alone().await;
    assert!(is_refused::<ByHand>(&t, newer(), |_| ()).await, "the field was dropped");
}

#[tokio::test]
async fn a_record_that_moves_and_gains_a_field_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let var: TVar<Old> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let moved = t
        .atomically(async |tx| tx.var(Old { comment: Some("more".into()), ..var.read(tx).await? }));
    assert!(moved.await.is_err(), "the field was dropped");
}

#[tokio::test]
async fn a_record_beside_a_newer_type_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let pair = Dynamic::Array(vec![newer(), newer()]);
    assert!(is_refused::<(Keeping, Old)>(&t, pair, |_| ()).await, "the field was dropped");
}

/// Records that each have a field of their own, which `Keeping` keeps.
fn of_many_shapes(count: usize) -> Vec<Dynamic> {
    Vec::from_iter((0..count).map(|n| record([("count", 1.into()), (&format!("a{n}"), 1.into())])))
}

#[tokio::test]
async fn dropping_records_of_many_shapes_does_not_decode_the_value_for_each() {
    static DECODED: AtomicUsize = AtomicUsize::new(0);

    fn counted<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Keeping>, D::Error> {
        DECODED.fetch_add(1, Ordering::Relaxed);
        Vec::deserialize(from)
    }

    #[derive(Serialize, Deserialize)]
    struct List(#[serde(deserialize_with = "counted")] Vec<Keeping>);

    let (t, _folder) = alone().await;
    let list = Dynamic::Array(of_many_shapes(5000));
    assert!(!is_refused::<List>(&t, list, |it| it.0.truncate(1)).await);
    assert!(DECODED.load(Ordering::Relaxed) < 500, "{DECODED:?}");
}

#[tokio::test]
async fn a_record_among_many_that_are_removed_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let pair = Dynamic::Array(vec![Dynamic::Array(of_many_shapes(5000)), newer()]);
    let refused = is_refused::<(Vec<Keeping>, Old)>(&t, pair, |it| it.0.clear());
    assert!(refused.await, "the field was dropped");
}

#[tokio::test]
async fn a_flattened_record_that_moves_and_gains_a_field_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let var: TVar<Flat> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let moved = t.atomically(async |tx| {
        let old = Old { comment: Some("more".into()), ..var.read(tx).await?.old };
        tx.var(Flat { old })
    });
    assert!(moved.await.is_err(), "the field was dropped");
}

#[tokio::test]
async fn another_type_with_just_the_fields_that_were_read_may_be_written() {
    #[derive(Serialize, Deserialize)]
    struct Total {
        count: i64,
    }
    let (t, _folder) = alone().await;
    let job: TVar<Old> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let made = t.atomically(async |tx| tx.var(Total { count: job.read(tx).await?.count })).await;
    assert!(!matches!(made, Err(Error::Misuse(_))), "the write was refused");
    made.unwrap();
}

#[tokio::test]
async fn a_field_that_a_type_ignores_on_purpose_or_writes_itself_is_lost_too() {
    #[derive(Serialize, Deserialize)]
    struct Omitting {
        count: i64,
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }
    #[derive(Serialize, Deserialize)]
    struct Ignoring {
        #[serde(rename = "note", default, skip_serializing)]
        _note: serde::de::IgnoredAny,
    }
    #[derive(Serialize, Deserialize)]
    struct Computing {
        count: i64,
        #[serde(skip_deserializing)]
        note: String,
    }
    let (t, _folder) = alone().await;
    let stored = || record([("count", 1.into()), ("note", "new".into())]);
    assert!(is_refused::<Omitting>(&t, stored(), |_| ()).await);
    assert!(is_refused::<Ignoring>(&t, stored(), |_| ()).await);
    assert!(is_refused::<Computing>(&t, stored(), |it| it.count += 1).await);
}

#[tokio::test]
async fn a_record_that_is_read_through_another_type_and_moves_keeps_its_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "Old")]
    struct Checked {
        count: i64,
    }
    impl From<Old> for Checked {
        fn from(old: Old) -> Self {
            Self { count: old.count.max(0) }
        }
    }
    let (t, _folder) = alone().await;
    let var: TVar<Option<Checked>> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let moved = t.atomically(async |tx| {
        let record = var.read(tx).await?;
        var.write(tx, None)?;
        tx.var(record)
    });
    assert!(matches!(moved.await, Err(Error::Misuse(_))), "the field was dropped");
}

#[tokio::test]
async fn a_namesake_that_leaves_out_an_unknown_field_cannot_drop_it() {
    #[derive(Serialize, Deserialize)]
    #[serde(rename = "Old")]
    struct Namesake {
        count: i64,
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }
    let (t, _folder) = alone().await;
    let var = t.var(record([("count", 1.into()), ("note", "new".into())])).await.unwrap().erase();
    let old: TVar<Old> = var.clone().cast().unwrap();
    let namesake: TVar<Namesake> = var.cast().unwrap();
    let written = t.atomically(async |tx| {
        namesake.write(tx, Namesake { count: old.read(tx).await?.count, note: None })
    });
    assert!(matches!(written.await, Err(Error::Misuse(_))), "the field was dropped");
}

#[tokio::test]
async fn a_record_beside_a_type_that_never_reads_a_field_keeps_that_field() {
    #[derive(Serialize, Deserialize)]
    struct Computing {
        count: i64,
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    }
    let (t, _folder) = alone().await;
    let noted = record([("count", 1.into()), ("note", "new".into())]);
    let pair = Dynamic::Array(vec![noted.clone(), noted]);
    assert!(is_refused::<(Computing, Flat)>(&t, pair, |_| ()).await, "the field was dropped");
}

#[tokio::test]
async fn a_field_is_found_under_an_alias_in_a_set_and_beside_a_changing_default() {
    #[derive(Serialize, Deserialize)]
    struct Renamed {
        #[serde(alias = "before")]
        after: Old,
    }
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Member {
        count: i64,
    }
    #[derive(Serialize, Deserialize)]
    struct Stamped {
        count: i64,
        #[serde(default = "stamp")]
        stamp: u64,
    }
    fn stamp() -> u64 {
        fastrand::u64(..)
    }
    let (t, _folder) = alone().await;
    // The alias loses the whole field, with the `note` in it, so both types answer for that.
    let renamed = || record([("before", newer())]);
    assert!(names(objection(&t, renamed(), |it: Renamed| it).await, "field \"before\""));
    assert!(names(objection(&t, renamed(), |it: Renamed| it.after).await, "field \"before\""));
    assert!(is_refused::<Renamed>(&t, record([("after", newer())]), |_| ()).await);
    let counted = |count: i64| record([("count", count.into())]);
    let set = Dynamic::Array(vec![counted(9), counted(1), newer(), counted(0)]);
    assert!(is_refused::<BTreeSet<Member>>(&t, set, |_| ()).await);
    assert!(is_refused::<Stamped>(&t, newer(), |_| ()).await);
}

#[tokio::test]
async fn a_decoder_that_renames_respells_or_ignores_a_maps_keys_loses_them() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "BTreeMap<String, i64>")]
    struct Cents {
        cents: i64,
    }
    impl From<BTreeMap<String, i64>> for Cents {
        fn from(fields: BTreeMap<String, i64>) -> Self {
            Self { cents: fields.get("cents").copied().unwrap_or_else(|| 100 * fields["euros"]) }
        }
    }
    #[derive(Serialize, Deserialize)]
    #[serde(from = "BTreeMap<String, i64>")]
    struct Lowered(BTreeMap<String, i64>);
    impl From<BTreeMap<String, i64>> for Lowered {
        fn from(all: BTreeMap<String, i64>) -> Self {
            Self(all.into_iter().map(|(key, it)| (key.to_lowercase(), it)).collect())
        }
    }
    #[derive(Serialize, Deserialize)]
    struct Ignoring {
        #[serde(default, skip_serializing)]
        _keys: BTreeMap<String, serde::de::IgnoredAny>,
    }
    let (t, _folder) = alone().await;
    let sum = |unit| record([(unit, 2.into())]);
    assert!(names(objection(&t, sum("euros"), |it: Cents| it).await, "field \"euros\""));
    assert_eq!(objection(&t, sum("cents"), |it: Cents| it).await, None);
    let keys = |k| Dynamic::Map((0..5000).map(|n| (format!("{k}{n}").into(), n.into())).collect());
    assert!(names(objection(&t, keys('K'), |it: Lowered| it).await, "field \"K4999\""));
    assert_eq!(objection(&t, keys('k'), |it: Lowered| it).await, None);
    let ignored = record([("_keys", newer())]);
    assert!(names(objection(&t, ignored, |it: Ignoring| it).await, "field \"_keys\""));
}

#[tokio::test]
async fn a_field_is_renamed_only_with_leave() {
    let (t, _folder) = alone().await;
    let var = typed::<Old>(&t, record([("count", 1.into()), ("remark", "old".into())])).await;
    let why = t.atomically(async |tx| var.modify(tx, |same| same).await).await.unwrap_err();
    assert!(matches!(&why, Error::Misuse(why) if why.contains("\"remark\"")), "{why}");
    let renaming = async |tx: &Tx| {
        tx.drop_unknown_fields();
        var.modify(tx, |same| same).await
    };
    t.atomically(renaming).await.unwrap();
    let stored = get::<Dynamic>(&t, &var.erase().cast().unwrap()).await;
    assert_eq!(stored, record([("count", 1.into()), ("comment", "old".into())]));
}

#[tokio::test]
async fn no_variant_of_an_enum_is_written_once_one_has_lost_a_field() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Event {
        Open { count: i64 },
        Shipped { count: i64 },
    }
    let (t, _folder) = alone().await;
    let var: TVar<Event> = t.var(newer()).await.unwrap().erase().cast().unwrap();
    let make = async |event: fn() -> Event| {
        t.atomically(async |tx| var.read(tx).await.and_then(|_| tx.var(Arc::new(event())))).await
    };
    assert!(matches!(make(|| Event::Shipped { count: 1 }).await, Err(Error::Misuse(_))));
    assert!(matches!(make(|| Event::Open { count: 7 }).await, Err(Error::Misuse(_))));
    assert!(is_refused::<Event>(&t, newer(), |it| *it = Event::Shipped { count: 1 }).await);
}

#[tokio::test]
async fn a_refusal_says_how_to_go_on_and_each_way_works() {
    let (t, _folder) = alone().await;
    let (var, fresh) = (typed::<Old>(&t, newer()).await, t.var(Old::default()).await.unwrap());
    get(&t, &var).await;
    let swallowed = t.atomically(async |tx| Ok(fresh.write(tx, Old::default()).is_ok()));
    let why = swallowed.await.unwrap_err().to_string();
    for words in ["Old`", "\"note\"", "#[serde(flatten)] unknown", "tx.drop_unknown_fields()"] {
        assert!(why.contains(words), "{why}");
    }

    // It has the fields of an `Old` in the same order, as a struct that flattens one would.
    let keeping: TVar<Vec<Keeping>> = typed(&t, vec![newer()].into()).await;
    t.atomically(async |tx| keeping.modify(tx, |same| same).await).await.unwrap();
    t.var(Keeping { count: 1, unknown: BTreeMap::new() }).await.unwrap();

    let dropping = async |tx: &Tx| {
        tx.drop_unknown_fields();
        var.modify(tx, |same| same).await
    };
    t.atomically(dropping).await.unwrap();
    assert!(t.var(Old::default()).await.is_err(), "that was to last for one attempt");
}

#[tokio::test]
async fn an_insert_or_a_load_reads_the_record_that_it_replaces() {
    let (t, _folder) = alone().await;
    let stored = t.tmap::<u8, Dynamic>().await.unwrap();
    t.load(&stored, [(0, newer())], drop).await.unwrap();
    let map: tessel::TMap<u8, Old> = stored.erase().cast().unwrap();
    t.load(&map, [(1, Old::default())], drop).await.unwrap();
    let inserted = t.atomically(async |tx| map.insert(tx, 0, Old::default()).await.map(drop));
    assert!(matches!(inserted.await, Err(Error::Misuse(_))));
    forget_losses();
    assert!(matches!(
        t.load(&map, [(0, Old::default())], drop).await,
        Err(tessel::PartlyLoaded { cause: Error::Misuse(_), .. })
    ));
}

#[tokio::test]
async fn a_number_is_not_rounded_in_an_enum_or_a_flattened_struct() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Event<T> {
        Paid {
            #[serde(alias = "sum")]
            amount: T,
        },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Number {
        Real(f64),
        Whole(i64),
    }
    /// Why `stored` cannot be read as a `T`.
    async fn refusal<T: Serialize + DeserializeOwned>(
        t: &Tessel,
        stored: Dynamic,
    ) -> Option<String> {
        let var: TVar<T> = t.var(stored).await.unwrap().erase().cast().unwrap();
        match t.atomically(async |tx| var.read(tx).await).await.err()? {
            Error::WrongType { reason, .. } => Some(reason),
            other => panic!("{other}"),
        }
    }
    const ODD: i64 = (1 << 53) + 1;
    let (t, _folder) = alone().await;
    let paid =
        |name, it: Dynamic| record([("kind", "Paid".into()), ("count", 1.into()), (name, it)]);
    let why = refusal::<Event<f64>>(&t, paid("amount", ODD.into())).await.unwrap();
    assert!(why.contains("\"amount\"") && why.contains("as an integer"), "{why}");
    assert!(refusal::<Event<f64>>(&t, paid("sum", (-ODD).into())).await.is_some());
    assert!(refusal::<Event<f32>>(&t, paid("amount", ((1 << 24) + 1).into())).await.is_some());
    assert!(refusal::<Event<f32>>(&t, paid("amount", 1e300.into())).await.is_some());
    assert!(refusal::<With<Event<f64>>>(&t, paid("amount", u64::MAX.into())).await.is_some());
    assert!(refusal::<Number>(&t, ODD.into()).await.is_some());

    assert_eq!(refusal::<Event<i64>>(&t, paid("sum", ODD.into())).await, None);
    assert_eq!(refusal::<Event<f64>>(&t, paid("amount", (ODD + 1).into())).await, None);
    assert_eq!(refusal::<Event<f32>>(&t, paid("amount", 0.1.into())).await, None);
}
