//! Altering an ordered map. The process tests have the generated mixes with faults.

use std::cell::Cell;
use std::collections::BTreeSet;

use serde_json::{Value, json};
use tessel::{
    AlterFailure, Alteration, Attempt, Cursor, Dynamic, Error, Range, Schema, Step, TOrderedMap,
    Tessel, Tx, binding,
};

use crate::support::*;

type Lots = TOrderedMap<(u32, u32), Value>;

const LOTS: u32 = 5000;

async fn lots(t: &Tessel) -> Lots {
    let lots = t.ordered_map(&Schema::new()).await.unwrap();
    t.load(&lots, (0..LOTS).map(|n| ((n / 5, n), json!({ "day": n, "count": 1 }))), drop)
        .await
        .unwrap();
    lots
}

fn by_day() -> Alteration {
    Alteration::new().add_index("day", &["day"])
}

/// Leaves an alteration under way, at the beginning of a step.
async fn interrupt(t: &Tessel, lots: &Lots, alteration: &Alteration, step: Step) {
    let has_begun = tokio::sync::Notify::new();
    tokio::select! {
        biased;
        () = has_begun.notified() => {}
        done = t.alter(lots, alteration, |it| if it.step == step { has_begun.notify_one() }) => panic!("{done:?}"),
    }
}

#[tokio::test]
async fn a_record_that_does_not_fit_is_named_whenever_it_was_written() {
    let (t, _folder) = alone().await;
    let lots = lots(&t).await;
    let misfit = json!({ "day": { "of": "May" }, "count": -1 });
    let put = async |key, record: &Value| {
        t.atomically(async |tx| lots.insert(tx, key, record).await).await
    };
    for alteration in [by_day(), Alteration::new().counter("count")] {
        put((9, 9), &misfit).await.unwrap();
        let why = t.alter(&lots, &alteration, drop).await.unwrap_err().to_string();
        assert!(why.contains("has not been altered, since at the key [9, 9]"), "{why}");
        assert!(!t.alter(&lots, &Alteration::new().resume(), drop).await.unwrap());
        assert_eq!(
            t.atomically(async |tx| lots.remove(tx, (9, 9)).await).await.unwrap(),
            Some(misfit.clone())
        );

        interrupt(&t, &lots, &alteration, Step::Checking).await;
        put((9, 9), &misfit).await.expect_err("a misfit was written behind the check");
        assert!(t.alter(&lots, &Alteration::new().cancel(), drop).await.unwrap());
    }
    put((9, 9), &misfit).await.unwrap();
}

#[tokio::test]
async fn an_interrupted_alteration_answers_nothing_and_keeps_others_out_until_it_is_resumed() {
    let (t, _folder) = alone().await;
    let lots = lots(&t).await;
    let oldest = async || t.atomically(async |tx| lots.first(tx, Range::by("day")).await).await;
    for step in [Step::Building, Step::Checking] {
        interrupt(&t, &lots, &by_day(), step).await;
        assert!(oldest().await.unwrap_err().to_string().contains("still being built"));
        let why = t.alter(&lots, &Alteration::new().counter("count"), drop).await.unwrap_err();
        assert!(why.to_string().contains("under way"), "{why}");
    }
    let read = Cell::new(0);
    assert!(t.alter(&lots, &Alteration::new().resume(), |it| read.set(it.records)).await.unwrap());
    assert_eq!((oldest().await.unwrap().unwrap().0, read.get()), ((0, 0), LOTS.into()));
}

#[tokio::test]
async fn pages_go_on_exactly_across_an_alteration_unless_it_has_changed_the_partitions() {
    let (t, _folder) = alone().await;
    let (lots, hosts) = (lots(&t).await, [t.home(), t.new_host().await.unwrap(), t.home()]);
    let page = async |from| t.atomically(async |tx| lots.page(tx, from).await).await;
    let range =
        async |it: Range| t.atomically(async |tx| lots.range_page(tx, it.clone()).await).await;
    for (alteration, is_refused) in [
        (Alteration::new().spread_over(&hosts[..2]), false),
        (Alteration::new().partition_by(1), true),
        (Alteration::new().counter("count"), false),
        (Alteration::new().spread_over(&hosts), true),
        (by_day(), false),
    ] {
        let (mut entries, mut next) = page(Cursor::default()).await.unwrap();
        let rest =
            Range::all().limit(1).resume(range(Range::all().limit(7)).await.unwrap().1.unwrap());
        assert!(t.alter(&lots, &alteration, drop).await.unwrap());
        if is_refused {
            assert!(page(next.unwrap()).await.is_err() && range(rest).await.is_err());
            (entries, next) = (Vec::new(), Some(Cursor::default()));
        } else {
            assert_eq!(range(rest).await.unwrap().0[0].0, (1, 7));
        }
        while let Some(from) = next {
            let more;
            (more, next) = page(from).await.unwrap();
            entries.extend(more);
        }
        let keys = BTreeSet::from_iter(entries.iter().map(|(key, _)| *key));
        assert_eq!([entries.len(), keys.len()], [LOTS as usize; 2], "{alteration:?}");
    }
}

#[tokio::test]
async fn a_bookmark_is_refused_by_another_index_of_the_same_name() {
    let (t, _folder) = alone().await;
    let lots = lots(&t).await;
    let page =
        async |it: Range| t.atomically(async |tx| lots.range_page(tx, it.clone()).await).await;
    t.alter(&lots, &by_day(), drop).await.unwrap();
    let rest = Range::by("day").resume(page(Range::by("day")).await.unwrap().1.unwrap());
    t.alter(&lots, &Alteration::new().rebuild_index("day"), drop).await.unwrap();
    assert_eq!(page(rest.clone()).await.unwrap().0[0].0, (200, 1000));
    t.alter(&lots, &Alteration::new().drop_index("day").add_index("day", &["count"]), drop)
        .await
        .unwrap();
    assert!(page(rest).await.unwrap_err().to_string().contains("start the range again"));
}

#[tokio::test]
async fn a_consumer_that_is_behind_follows_the_map_into_its_new_tables() {
    let (t, _folder) = alone().await;
    let lots = lots(&t).await;
    drop(t.feed("audit", [lots.erase()]).await.unwrap());
    let set = async |count: u32| {
        t.atomically(async |tx| lots.insert(tx, (0, 0), json!({ "count": count })).await).await
    };
    for (count, alteration) in
        [(2, Alteration::new().partition_by(1)), (3, Alteration::new().counter("count"))]
    {
        set(count).await.unwrap();
        t.alter(&lots, &alteration, drop).await.unwrap();
    }
    set(4).await.unwrap();
    let (feed, mut changes) = (t.feed("audit", [lots.erase()]).await.unwrap(), Vec::new());
    while changes.len() < 3 {
        changes.extend(in_time(feed.next()).await.unwrap().into_iter().flat_map(|it| it.changes));
    }
    let values = Vec::from_iter(changes.iter().map(|it| it.value_as::<Value>().unwrap()));
    assert_eq!(values, [json!({ "count": 2 }), json!({ "count": 3 }), json!(4)]);
}

#[tokio::test]
async fn bounds_that_were_empty_as_text_find_their_entries_once_the_field_is_a_number() {
    let (t, _folder) = alone().await;
    let lots: Lots = t.ordered_map(&Schema::new().index("price", &["price"])).await.unwrap();
    let priced = (0..20).map(|n| ((n, 0), json!({ "price": n.to_string() })));
    t.load(&lots, priced, drop).await.unwrap();
    let range = Range::by("price").start("9").through("11");
    let find = async || t.atomically(async |tx| lots.range(tx, range.clone()).await).await.unwrap();
    assert_eq!(find().await, []);
    t.alter(&lots, &Alteration::new().number("price"), drop).await.unwrap();
    assert_eq!(Vec::from_iter(find().await.iter().map(|(key, _)| key.0)), [9, 10, 11]);
}

/// A worker goes by an old layout until a host refuses one of its writes. So this adds a record, and removes it.
async fn learn_layout(t: &Tessel, lots: &Lots) {
    let record = json!({ "day": 0, "count": 1 });
    t.atomically(async |tx| lots.insert(tx, (9, 9), &record).await).await.unwrap();
    t.atomically(async |tx| lots.remove(tx, (9, 9)).await).await.unwrap();
}

/// Runs an operation as a binding does that cannot decode its result.
async fn give_back<T>(tx: &Tx, operation: impl Future<Output = Attempt<T>>) -> Attempt<()> {
    binding::take(tx, 1, async { operation.await.map(|_| Dynamic::Nil) }).await?;
    binding::give_back(tx, 1)
}

#[tokio::test]
async fn an_operation_that_fails_changes_nothing_in_any_phase_of_an_alteration() {
    let (t, _folder) = alone().await;
    let (fit, long) = (json!({ "day": 0, "count": 9 }), json!({ "day": "x".repeat(2000) }));
    for alteration in [by_day(), by_day().counter("count")] {
        let (lots, witness) = (lots(&t).await, t.counter(0).await.unwrap());
        let as_text: TOrderedMap<(u32, u32), String> = lots.erase().cast().unwrap();
        let all = async |range: Range| {
            t.atomically(async |tx| lots.range(tx, range.clone()).await).await.unwrap()
        };
        let before = all(Range::all()).await;
        for phase in [Some(Step::Building), Some(Step::Checking), None] {
            match phase {
                Some(step) => interrupt(&t, &lots, &alteration, step).await,
                None => assert!(t.alter(&lots, &alteration, drop).await.unwrap()),
            }
            learn_layout(&t, &lots).await;
            for way in 0..8 {
                let fail = async |tx: &Tx| {
                    let (key, many) = ((way, 5 * way), [((0, 1), &fit), ((0, 2), &long)]);
                    match way {
                        0 => give_back(tx, lots.remove(tx, key)).await?,
                        1 => give_back(tx, lots.insert(tx, key, &fit)).await?,
                        2 => give_back(tx, lots.insert_many(tx, &many[..1])).await?,
                        3 => assert!(as_text.remove(tx, key).await.is_err()),
                        4 => assert!(lots.add(tx, key, "day", 1).await.is_err()),
                        5 => assert!(lots.take(tx, (0, 99), "count", 1).await.is_err()),
                        // Writers go by an index only once it has been published.
                        _ if phase == Some(Step::Building) => {}
                        6 => assert!(lots.insert(tx, key, &long).await.is_err()),
                        _ => assert!(lots.insert_many(tx, &many).await.is_err()),
                    }
                    witness.add(tx, 1)
                };
                t.atomically(fail).await.unwrap();
            }
            assert!(all(Range::all()).await == before, "{alteration:?} in {phase:?}");
        }
        assert!(all(Range::by("day")).await == before, "the index of {alteration:?}");
    }
}

#[tokio::test]
async fn an_operation_that_another_has_seen_between_its_writes_fails_its_attempt() {
    let (t, _folder) = alone().await;
    let lots = lots(&t).await;
    interrupt(&t, &lots, &Alteration::new().counter("count"), Step::Checking).await;
    learn_layout(&t, &lots).await;
    let body = async |tx: &Tx| {
        let watch = async {
            while lots.get(tx, (0, 0)).await?.is_some() {
                tokio::task::yield_now().await;
            }
            Attempt::Ok(())
        };
        _ = tokio::join!(give_back(tx, lots.remove(tx, (0, 0))), watch);
        Ok(())
    };
    assert!(matches!(in_time(t.atomically(body)).await, Err(Error::Misuse(_))));
    assert!(t.atomically(async |tx| lots.get(tx, (0, 0)).await).await.unwrap().is_some());
}

#[tokio::test]
async fn an_index_that_has_been_dropped_refuses_no_record() {
    let (t, _folder) = listening(PATIENCE).await;
    let (other, long) = (Tessel::connect(t.address().unwrap()).await.unwrap(), "x".repeat(2000));
    let lots: Lots = t.ordered_map(&Schema::new().index("day", &["day"])).await.unwrap();
    other.atomically(async |tx| lots.len(tx).await).await.unwrap();
    t.alter(&lots, &Alteration::new().drop_index("day"), drop).await.unwrap();
    t.atomically(async |tx| lots.insert(tx, (0, 0), json!({ "day": long })).await).await.unwrap();
    let removed = other.atomically(async |tx| lots.remove(tx, (0, 0)).await).await.unwrap();
    assert_eq!(removed, Some(json!({ "day": long })));
}

#[tokio::test]
async fn a_worker_that_has_forgotten_other_layouts_learns_of_a_new_counter() {
    let (t, _folder) = listening(PATIENCE).await;
    let other = Tessel::connect(t.address().unwrap()).await.unwrap();
    let lots: Lots = t.ordered_map(&Schema::new()).await.unwrap();
    // The record map has a worker's memory of tables fill up before its memory of orders does.
    let use_many = async |tx: &Tx| {
        tx.record_map::<u32, Value>(&["count"])?.get(tx, 0).await?;
        for _ in 0..4095 {
            tx.ordered_map::<u32, u32>(&Schema::new())?.get(tx, 0).await?;
        }
        Err::<(), _>(tessel::Abort::new("none need exist"))
    };
    other.atomically(use_many).await.unwrap_err();
    other
        .atomically(async |tx| lots.insert(tx, (0, 0), json!({ "count": 1 })).await)
        .await
        .unwrap();
    other
        .atomically(async |tx| tx.ordered_map::<u32, u32>(&Schema::new())?.get(tx, 0).await)
        .await
        .unwrap();
    t.alter(&lots, &Alteration::new().counter("count"), drop).await.unwrap();
    other.atomically(async |tx| lots.add(tx, (0, 0), "count", 1).await).await.unwrap();
}

#[tokio::test]
async fn an_alteration_that_is_stopped_says_whether_it_may_be_under_way() {
    let (t, _folder) = alone().await;
    let (lots, has_begun) = (lots(&t).await, tokio::sync::Notify::new());
    let early = t.alter_until(async {}, &lots, &by_day(), drop).await;
    assert!(matches!(early, Err(AlterFailure::NotApplied(Error::Cancelled))), "{early:?}");
    assert!(!t.alter(&lots, &Alteration::new().cancel(), drop).await.unwrap());
    match t.alter_until(has_begun.notified(), &lots, &by_day(), |_| has_begun.notify_one()).await {
        Ok(_) | Err(AlterFailure::PartlyAltered { cause: Error::Cancelled, .. }) => {}
        Err(other) => panic!("{other:?}"),
    }
}
