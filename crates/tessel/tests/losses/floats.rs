//! To round a stored float to 32 bits is a loss too.

use std::collections::{BTreeMap, HashMap};

use serde::Deserialize;
use tessel::Error;

use crate::*;

#[derive(Serialize, Deserialize)]
struct Parcel {
    weight: f32,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Event {
    Weighed { weight: f32 },
}

#[derive(Serialize, Deserialize)]
struct Keeping {
    weight: Option<f32>,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

/// Why a later call may not store what a `T` has read of `stored`.
async fn refusal<T: Serialize + DeserializeOwned>(t: &Tessel, stored: Dynamic) -> Option<String> {
    forget_losses();
    match t.var(get(t, &typed::<T>(t, stored).await).await).await.err()? {
        Error::Misuse(why) => Some(why),
        other => panic!("{other}"),
    }
}

#[tokio::test]
async fn a_type_that_has_rounded_a_float_is_not_written() {
    let (t, _folder) = alone().await;
    let weighed = |it: Dynamic| record([("kind", "Weighed".into()), ("weight", it)]);
    let parcel = |it| record([("weight", it)]);
    for (number, is_rounded) in [
        (Dynamic::F64(0.1), true),
        (Dynamic::F64(1e-300), true),
        (Dynamic::F64(0.5), false),
        (Dynamic::F64(f64::NAN), false),
        (Dynamic::F64(0.1f32.into()), false),
        (Dynamic::F32(0.1), false),
        (7.into(), false),
    ] {
        let refusals = [
            (refusal::<Parcel>(&t, parcel(number.clone())).await, "\"weight\""),
            (refusal::<Event>(&t, weighed(number.clone())).await, "\"weight\""),
            (refusal::<Keeping>(&t, weighed(number.clone())).await, "\"weight\""),
            (refusal::<BTreeMap<String, f32>>(&t, parcel(number.clone())).await, "\"weight\""),
            (refusal::<Vec<f32>>(&t, vec![number.clone()].into()).await, "outside any struct"),
        ];
        for (why, place) in refusals {
            assert_eq!(why.is_some(), is_rounded, "{number} in {place}");
            assert!(why.is_none_or(|it| it.contains(place) && it.contains("`f64`")));
        }
    }
}

#[tokio::test]
async fn nor_is_a_rounded_float_in_another_type_of_map() {
    let (t, _folder) = alone().await;
    let rates = typed::<HashMap<String, f32>>(&t, record([("tea", 0.1.into())])).await;
    let sorted = BTreeMap::from_iter(get(&t, &rates).await);
    assert!(matches!(t.var(sorted).await, Err(Error::Misuse(_))), "the rate was changed");
}

#[tokio::test]
async fn other_types_with_such_floats_may_still_be_written() {
    let (t, _folder) = alone().await;
    get(&t, &typed::<Parcel>(&t, record([("weight", 0.1.into())])).await).await;
    t.var((0.1f32, Event::Weighed { weight: 0.1 })).await.unwrap();

    forget_losses();
    get(&t, &typed::<f32>(&t, 0.1.into()).await).await;
    t.var((0.1f64, Parcel { weight: 0.1 })).await.unwrap();
    t.var(Dynamic::F32(0.1)).await.unwrap();
}
