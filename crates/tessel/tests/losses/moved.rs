//! A record that was read without a field is stored elsewhere, in or out of a type that wraps it.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use serde::de::DeserializeOwned;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize};
use tessel::{Dynamic, Error, TVar, Tessel};

use crate::*;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Pick {
    count: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Urgent(Pick);

#[derive(Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Job {
    Open(Pick),
    Done(Pick),
    Dropped { count: i64 },
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Either {
    Pick(Pick),
}

fn newer(count: i64) -> Dynamic {
    let fields = [("kind", "Open".into()), ("count", count.into()), ("note", "new".into())];
    Dynamic::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}

fn is_refusal<T>(result: Result<T, Error>) -> bool {
    let Err(error) = result else { return false };
    assert!(matches!(&error, Error::Misuse(why) if why.contains("\"note\"")), "{error}");
    true
}

/// Whether a process that has read `stored` as a `T` may not keep what `change` makes of it elsewhere.
async fn cannot_move<T, U>(t: &Tessel, stored: Dynamic, change: fn(T) -> U) -> bool
where
    T: Serialize + DeserializeOwned,
    U: tessel::Storable,
{
    forget_losses();
    is_refusal(t.var(change(get(t, &typed::<T>(t, stored).await).await)).await)
}

fn picked(job: Job) -> Pick {
    let Job::Open(pick) = job else { unreachable!() };
    Pick { count: pick.count + 1 }
}

#[tokio::test]
async fn a_record_that_enters_or_leaves_a_wrapper_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let refused = [
        cannot_move(&t, newer(10), |it: Urgent| Pick { count: it.0.count + 1 }).await,
        cannot_move(&t, newer(20), |it: Pick| Urgent(Pick { count: it.count + 1 })).await,
        cannot_move(&t, newer(30), picked).await,
        cannot_move(&t, newer(40), |it| Job::Done(picked(it))).await,
        cannot_move(&t, newer(50), Job::Done).await,
        cannot_move(&t, newer(60), |Either::Pick(it)| it).await,
        cannot_move(&t, newer(70), |it| Job::Dropped { count: picked(it).count }).await,
    ];
    assert_eq!(refused, [true; 7]);
}

#[tokio::test]
async fn another_instance_of_a_generic_type_may_be_written_elsewhere() {
    #[derive(Serialize, Deserialize)]
    struct Counted<T> {
        count: T,
    }
    let (t, _folder) = alone().await;
    let to_text = |it: Counted<i64>| Counted { count: it.count.to_string() };
    assert!(!cannot_move(&t, newer(1), to_text).await);
}

#[tokio::test]
async fn a_record_that_is_encoded_by_hand_keeps_its_unknown_fields_when_its_text_changes() {
    #[derive(Deserialize)]
    struct ByHand {
        kind: String,
    }
    impl Serialize for ByHand {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            let mut fields = to.serialize_struct("ByHand", 1)?;
            fields.serialize_field("kind", self.kind.as_str())?;
            fields.end()
        }
    }
    let (t, _folder) = alone().await;
    assert!(cannot_move(&t, newer(1), |_: ByHand| ByHand { kind: "Done".into() }).await);
}

#[tokio::test]
async fn records_that_are_coded_by_hand_are_not_all_decoded_again_for_each_text() {
    static DECODED: AtomicUsize = AtomicUsize::new(0);
    #[derive(Deserialize)]
    #[serde(from = "BTreeMap<String, Dynamic>")]
    struct ByHand(String);
    impl From<BTreeMap<String, Dynamic>> for ByHand {
        fn from(fields: BTreeMap<String, Dynamic>) -> Self {
            DECODED.fetch_add(1, Ordering::Relaxed);
            Self(fields["text"].as_str().unwrap().into())
        }
    }
    impl Serialize for ByHand {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            let mut fields = to.serialize_struct("ByHand", 1)?;
            fields.serialize_field("text", self.0.as_str())?;
            fields.end()
        }
    }
    const COUNT: usize = 1000;
    let (t, _folder) = alone().await;
    let record = |n: usize| {
        Dynamic::Map(vec![("text".into(), n.to_string().into()), ("note".into(), Dynamic::Nil)])
    };
    let list = Dynamic::Array((0..COUNT).map(record).collect());
    assert!(cannot_move(&t, list, |mut all: Vec<ByHand>| all.pop()).await);
    assert!(DECODED.load(Ordering::Relaxed) < COUNT * COUNT / 4, "{DECODED:?}");
}

#[tokio::test]
async fn each_member_of_a_large_set_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let var = typed::<HashSet<Pick>>(&t, Dynamic::Array((0..20_000).map(newer).collect())).await;
    for pick in get(&t, &var).await.into_iter().take(20) {
        assert!(is_refusal(t.var(pick).await));
    }
}

#[tokio::test]
async fn a_record_that_enters_or_leaves_a_flattened_field_keeps_its_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    struct Flat {
        #[serde(flatten)]
        pick: Pick,
    }
    let (t, _folder) = alone().await;
    assert!(cannot_move(&t, newer(1), |it: Flat| it.pick).await, "the field was dropped");
    assert!(cannot_move(&t, newer(2), |pick| Flat { pick }).await, "the field was dropped");
}

#[tokio::test]
async fn so_does_one_that_goes_into_another_struct_that_flattens_it() {
    #[derive(Serialize, Deserialize)]
    struct Pending {
        #[serde(flatten)]
        pick: Pick,
        kind: String,
    }
    #[derive(Serialize, Deserialize)]
    struct Done {
        by: u8,
        #[serde(flatten)]
        pick: Pick,
        #[serde(flatten)]
        unknown: BTreeMap<String, Dynamic>,
    }
    fn done(pick: Pick) -> Done {
        Done { by: 1, pick, unknown: BTreeMap::new() }
    }
    let (t, _folder) = alone().await;
    assert!(cannot_move(&t, newer(1), |it: Pending| done(it.pick)).await, "the field was dropped");
    assert!(cannot_move(&t, newer(2), done).await, "the field was dropped");
}

#[tokio::test]
async fn a_flattened_struct_is_known_by_the_fields_that_it_cannot_leave_out() {
    #[derive(Serialize, Deserialize)]
    struct Kinded<T> {
        count: i64,
        #[serde(skip_serializing_if = "Option::is_none")]
        kind: Option<T>,
    }
    #[derive(Serialize, Deserialize)]
    struct Other {
        count: i64,
        kind: String,
    }
    #[derive(Serialize, Deserialize)]
    struct Flat<T> {
        #[serde(flatten)]
        part: T,
    }
    let (t, _folder) = alone().await;
    let without_kind = |it: Kinded<String>| Flat { part: Kinded { kind: None, ..it } };
    assert!(cannot_move(&t, newer(1), without_kind).await, "the field was dropped");
    assert!(!cannot_move(&t, newer(1), |it: Other| Flat { part: Pick { count: it.count } }).await);
}

#[tokio::test]
async fn a_record_that_is_changed_and_moved_later_keeps_its_unknown_fields() {
    let (t, _folder) = alone().await;
    let pick = get(&t, &typed::<Pick>(&t, newer(1)).await).await;
    assert!(is_refusal(t.var(Pick { count: pick.count + 1 }).await), "the field was dropped");
}

#[tokio::test]
async fn a_record_that_is_left_out_as_a_default_keeps_its_unknown_fields() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Options {
        count: i64,
    }
    #[derive(Serialize, Deserialize)]
    struct Order {
        #[serde(default, skip_serializing_if = "is_default")]
        options: Options,
    }
    fn is_default(options: &Options) -> bool {
        *options == Options::default()
    }
    let (t, _folder) = alone().await;
    let rewrite = async |options| {
        let var = typed::<Order>(&t, Dynamic::Map(vec![("options".into(), options)])).await;
        t.atomically(async |tx| var.modify(tx, |same| same).await).await
    };
    rewrite(Dynamic::Map(vec![])).await.unwrap();
    let refusal = rewrite(newer(0)).await.unwrap_err().to_string();
    assert!(refusal.contains("\"options\""), "{refusal}");
}

#[tokio::test]
async fn a_record_from_the_feed_or_from_a_result_keeps_its_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    struct Followed {
        count: i64,
    }
    #[derive(Serialize, Deserialize)]
    struct Taken {
        count: i64,
    }
    let (t, _folder) = alone().await;
    let (var, bag) = (typed::<Followed>(&t, newer(1)).await, t.bag::<Dynamic>().await.unwrap());
    let feed = t.feed("all", [var.erase()]).await.unwrap();
    let untyped: TVar<Dynamic> = var.erase().cast().unwrap();
    t.atomically(async |tx| untyped.write(tx, newer(2))).await.unwrap();
    let read: Followed = feed.next().await.unwrap()[0].changes[0].value_as().unwrap();
    let changed = Followed { count: read.count + 1 };
    assert!(is_refusal(t.atomically(async |tx| var.write(tx, &changed)).await));
    assert!(is_refusal(t.array(3, read).await));

    t.atomically(async |tx| bag.put(tx, newer(3))).await.unwrap();
    let taken = t.atomically(async |tx| tx.take_later(&[&bag]).await).await.unwrap();
    assert!(is_refusal(t.var(taken.untyped().unwrap().get::<Taken>().unwrap()).await));
}

#[tokio::test]
async fn a_later_write_through_another_type_of_handle_keeps_unknown_fields() {
    #[derive(Serialize, Deserialize)]
    struct Lone {
        count: i64,
    }
    let (t, _folder) = alone().await;
    let var = typed::<Option<Lone>>(&t, newer(1)).await;
    let changed = Lone { count: get(&t, &var).await.unwrap().count + 1 };
    let bare: TVar<Lone> = var.erase().cast().unwrap();
    let written = t.atomically(async |tx| bare.write(tx, &changed)).await;
    assert!(is_refusal(written), "the field was dropped");
}

#[tokio::test]
async fn a_decoder_that_renames_a_field_is_never_left_without_it() {
    static HAS_LACKED: AtomicBool = AtomicBool::new(false);
    #[derive(Serialize, Deserialize)]
    #[serde(from = "BTreeMap<String, Dynamic>")]
    struct Renamed {
        total: Option<Dynamic>,
    }
    impl From<BTreeMap<String, Dynamic>> for Renamed {
        fn from(mut fields: BTreeMap<String, Dynamic>) -> Self {
            HAS_LACKED.fetch_or(!fields.contains_key("count"), Ordering::Relaxed);
            Self { total: fields.remove("count") }
        }
    }
    let (t, _folder) = alone().await;
    get(&t, &typed::<Renamed>(&t, newer(1)).await).await;
    assert!(
        !HAS_LACKED.load(Ordering::Relaxed),
        "the decoder was given a record that is not stored"
    );
}
