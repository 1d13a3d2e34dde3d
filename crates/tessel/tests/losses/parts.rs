//! A loss in a part that is no struct, and which other types that bars.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::*;

#[derive(Serialize, Deserialize)]
struct Order<T> {
    part: T,
}

#[derive(Serialize, Deserialize)]
struct Done<T> {
    was: T,
}

fn done<T>(order: Order<T>) -> Done<T> {
    Done { was: order.part }
}

#[derive(Serialize, Deserialize)]
struct Flat<T> {
    #[serde(flatten)]
    part: T,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
struct State(bool);

impl From<String> for State {
    fn from(text: String) -> Self {
        Self(text == "open")
    }
}

impl From<State> for String {
    fn from(state: State) -> Self {
        if state.0 { "open" } else { "unknown" }.into()
    }
}

#[derive(Serialize, Deserialize)]
struct Tags(BTreeSet<String>);

fn twice() -> Dynamic {
    vec![Dynamic::from("cold"); 2].into()
}

#[tokio::test]
async fn a_type_that_was_read_outside_any_struct_is_not_written_inside_one() {
    let (t, _folder) = alone().await;
    assert!(names(objection(&t, "held".into(), |part: State| Order { part }).await, "\"held\""));
    assert!(names(objection(&t, twice(), |part: Tags| Order { part }).await, "\"cold\""));
    t.var(Order { part: BTreeSet::from([String::new()]) }).await.unwrap();
}

#[tokio::test]
async fn a_changed_text_or_key_does_not_leave_its_record() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Kind {
        Cold,
        #[serde(other)]
        Other,
    }
    let (t, _folder) = alone().await;
    let held = record([("part", "held".into())]);
    assert!(names(objection(&t, held, done::<State>).await, "\"held\""));
    let counts = record([("part", record([("Hazard", 1.into())]))]);
    let listed = |it: Order<BTreeMap<Kind, u8>>| Vec::from_iter(it.part);
    assert!(names(objection(&t, counts, listed).await, "\"Hazard\""));
}

#[tokio::test]
async fn a_loss_inside_a_dynamic_field_bars_its_struct() {
    #[derive(Serialize, Deserialize)]
    struct Stripped {
        #[serde(deserialize_with = "emptied")]
        meta: Dynamic,
    }
    fn emptied<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Dynamic, D::Error> {
        Dynamic::deserialize(from).map(|_| record([("inner", record([]))]))
    }
    let (t, _folder) = alone().await;
    let stored = record([("meta", record([("inner", record([("legacy", 2.into())]))]))]);
    assert!(names(objection(&t, stored, |it: Stripped| it).await, "\"legacy\""));
}

#[tokio::test]
async fn an_enum_is_not_barred_for_the_name_of_its_tag() {
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Opened {
        One(Flat<Order<u8>>),
    }
    #[derive(Serialize, Deserialize)]
    #[serde(tag = "type")]
    enum Closed {
        Two(Flat<Done<u8>>),
    }
    let (t, _folder) = alone().await;
    let stored = record([("type", "One".into()), ("part", 1.into()), ("note", 2.into())]);
    assert!(names(objection(&t, stored, |it: Opened| it).await, "\"note\""));
    t.var(Closed::Two(Flat { part: Done { was: 1 } })).await.unwrap();
}

#[tokio::test]
async fn a_changed_part_that_is_no_record_does_not_leave_its_struct() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Weight(f32);
    #[derive(Serialize, Deserialize)]
    enum Labelled {
        With(Tags),
    }
    let (t, _folder) = alone().await;
    let stored = || record([("part", twice())]);
    assert!(names(objection(&t, stored(), done::<Tags>).await, "\"cold\""));
    assert!(names(objection(&t, stored(), |it: Flat<Order<Tags>>| it.part.part).await, "\"cold\""));
    let (with, unwrap) = (record([("With", twice())]), |Labelled::With(was)| Done { was });
    assert!(names(objection(&t, with, unwrap).await, "\"cold\""));
    let weights = record([("part", vec![Dynamic::from(0.1)].into())]);
    assert!(names(objection(&t, weights, done::<Vec<Weight>>).await, "0.1"));
}

#[tokio::test]
async fn a_part_that_has_lost_nothing_may_leave_its_struct() {
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    struct Id(u64);
    #[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
    enum Label {
        Cold,
    }
    #[derive(Serialize, Deserialize)]
    struct Parcel {
        id: Id,
        labels: BTreeSet<Label>,
    }
    let (t, _folder) = alone().await;
    let labels = vec![Dynamic::from("Cold"); 2].into();
    let stored = record([("id", 1.into()), ("labels", labels), ("note", "new".into())]);
    let parts = |mut it: Parcel| Done { was: (it.id, it.labels.pop_first()) };
    assert_eq!(objection(&t, stored, parts).await, None);
}

#[tokio::test]
#[should_panic(expected = "the repeated item was dropped")]
async fn known_issue_a_changed_part_of_a_standard_type_does_not_leave_its_struct() {
    let (t, _folder) = alone().await;
    let moved = objection(&t, record([("part", twice())]), done::<BTreeSet<String>>).await;
    assert!(moved.is_some(), "the repeated item was dropped");
}

#[tokio::test]
async fn a_struct_that_skips_a_field_only_while_it_is_flattened_stays_barred() {
    #[derive(Serialize, Deserialize)]
    struct Pick {
        #[serde(default, skip_serializing_if = "is_zero")]
        count: i64,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        by: String,
    }
    fn is_zero(count: &i64) -> bool {
        *count == 0
    }
    let (t, _folder) = alone().await;
    let stored = || record([("count", 1.into()), ("by", "Ann".into()), ("note", "new".into())]);
    let flattened = |it: Pick| vec![Flat { part: Pick { by: String::new(), ..it } }];
    assert!(names(objection(&t, stored(), flattened).await, "\"note\""));
    let emptied = |_: Pick| Flat { part: Pick { count: 0, by: String::new() } };
    assert!(names(objection(&t, stored(), emptied).await, "\"note\""));
    let skipped = record([("count", 1.into()), ("note", "new".into())]);
    let taken_out = |it: Flat<Pick>| Pick { by: "Ann".into(), ..it.part };
    assert!(names(objection(&t, skipped, taken_out).await, "\"note\""));

    #[derive(Serialize, Deserialize)]
    struct Count {
        count: i64,
        #[serde(flatten)]
        unknown: BTreeMap<String, Dynamic>,
    }
    let other = |it: Pick| Flat { part: Count { count: it.count, unknown: BTreeMap::new() } };
    assert_eq!(objection(&t, stored(), other).await, None);
}
