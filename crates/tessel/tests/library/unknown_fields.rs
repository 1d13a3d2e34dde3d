//! An older type reads a newer record, however `serde` is told to shape it, and cannot drop its fields.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{Dynamic, Error, TVar, Tessel};

use crate::support::*;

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

fn record<const N: usize>(fields: [(&str, Dynamic); N]) -> Dynamic {
    Dynamic::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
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
    assert!(!is_refused::<Old>(&t, commented("remark"), |_| ()).await);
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
#[should_panic(expected = "the field was dropped")]
async fn known_issue_a_record_that_is_written_by_a_later_call_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let var = t.var(newer()).await.unwrap();
    let typed: TVar<Old> = var.erase().cast().unwrap();
    let old = get(&t, &typed).await;
    _ = t.atomically(async |tx| typed.write(tx, &old)).await;
    assert!(get(&t, &var).await == newer(), "the field was dropped");
}
