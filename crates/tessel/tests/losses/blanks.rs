//! A struct may leave out a stored boolean or zero only if the field's absence stands for it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::*;

#[derive(Serialize, Deserialize)]
struct WithPlace<T> {
    #[serde(flatten)]
    part: T,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

#[derive(Serialize, Deserialize)]
struct Sparse<T: Default + PartialEq> {
    #[serde(default, skip_serializing_if = "is_default")]
    held: T,
}

fn is_default<T: Default + PartialEq>(it: &T) -> bool {
    *it == T::default()
}

/// Whether a `T` that has read `held` is refused, by itself and beside a place for unknown fields.
async fn refusals<T: Serialize + DeserializeOwned>(t: &Tessel, held: Dynamic) -> [bool; 2] {
    let stored = record([("held", held)]);
    let plain = objection(t, stored.clone(), |it: T| it).await;
    [plain, objection(t, stored, |it: WithPlace<T>| it).await].map(|it| names(it, "\"held\""))
}

#[tokio::test]
async fn a_boolean_or_a_zero_that_a_type_does_not_keep_is_lost() {
    #[derive(Serialize, Deserialize)]
    struct Unwritten<T: Default> {
        #[serde(rename = "held", default, skip_serializing)]
        _held: T,
    }
    #[derive(Serialize, Deserialize)]
    struct Unread {
        #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
        held: Option<bool>,
    }
    #[derive(Serialize, Deserialize)]
    struct Aliased {
        #[serde(alias = "held")]
        on_hold: bool,
    }
    #[derive(Serialize, Deserialize)]
    struct Hold {
        held: bool,
        by: String,
    }
    let (t, _folder) = alone().await;
    assert_eq!(refusals::<Unwritten<u8>>(&t, 0.into()).await, [true; 2]);
    for held in [true, false] {
        assert_eq!(refusals::<Unwritten<bool>>(&t, held.into()).await, [true; 2]);
        assert_eq!(refusals::<Aliased>(&t, held.into()).await, [true; 2]);
        let stored = || record([("held", held.into())]);
        assert!(names(objection(&t, stored(), |it: Unread| it).await, "\"held\""));
        let partial = objection(&t, stored(), |it: WithPlace<Option<Hold>>| it).await;
        assert!(names(partial, "\"held\""));
    }
}

#[tokio::test]
async fn any_kind_of_zero_may_be_left_out() {
    /// It is stored as text, as the decimals of libraries are.
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    #[serde(from = "String", into = "String")]
    struct Decimal(f64);
    impl From<String> for Decimal {
        fn from(text: String) -> Self {
            Self(text.parse().unwrap())
        }
    }
    impl From<Decimal> for String {
        fn from(it: Decimal) -> Self {
            it.0.to_string()
        }
    }
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    struct Seconds {
        secs: u64,
    }
    let (t, _folder) = alone().await;
    let no_time = || record([("secs", 0.into()), ("nanos", 0.into())]);
    assert_eq!(refusals::<Sparse<bool>>(&t, false.into()).await, [false; 2]);
    assert_eq!(refusals::<Sparse<u8>>(&t, 0.into()).await, [false; 2]);
    assert_eq!(refusals::<Sparse<f32>>(&t, 0.0.into()).await, [false; 2]);
    assert_eq!(refusals::<Sparse<Decimal>>(&t, "0.00".into()).await, [false; 2]);
    assert_eq!(refusals::<Sparse<Duration>>(&t, no_time()).await, [false; 2]);
    assert_eq!(refusals::<Sparse<Seconds>>(&t, no_time()).await, [true; 2], "`nanos` was dropped");
}
