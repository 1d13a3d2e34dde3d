//! An index answers as a filter of the typed records would, or else a record is refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessel::{Alteration, Dynamic, Range, Schema, TOrderedMap, TVar, Tessel};

use crate::support::*;

/// The library knows a decimal by this name.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
struct Decimal(String);

#[derive(Debug, Serialize, Deserialize)]
struct Shop {
    name: String,
    #[serde(default = "eu")]
    region: Option<String>,
    #[serde(default)]
    rank: u32,
    floor: Option<u32>,
    price: Option<Decimal>,
    code: Option<String>,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

fn eu() -> Option<String> {
    Some("eu".into())
}

type Shops = TOrderedMap<u32, Shop>;
type Plain = TOrderedMap<u32, Value>;

/// What a shop sorts by.
fn place(shop: &Shop, field: &str) -> (Option<f64>, Option<String>) {
    match field {
        "region" => (None, shop.region.clone()),
        "rank" => (Some(shop.rank.into()), None),
        "floor" => (shop.floor.map(Into::into), None),
        "price" => (shop.price.as_ref().map(|it| it.0.parse().unwrap()), None),
        _ => (None, shop.code.clone()),
    }
}

async fn put(t: &Tessel, map: &Plain, key: u32, record: &Value) -> Result<(), String> {
    let put = t.atomically(async |tx| map.insert(tx, key, record).await).await;
    put.map(drop).map_err(|why| why.to_string())
}

async fn keys(t: &Tessel, map: &Plain, index: &str) -> Vec<u32> {
    let found = t.atomically(async |tx| map.range(tx, Range::by(index)).await).await.unwrap();
    found.into_iter().map(|it| it.0).collect()
}

#[tokio::test]
async fn an_index_agrees_with_the_typed_records_or_refuses_one() {
    let (t, _folder) = alone().await;
    for (field, values, has_default) in [
        ("region", json!(["us", null, "asia", "eu"]), true),
        ("rank", json!([2, 0, 1]), true),
        ("floor", json!([2, null, 0]), false),
        ("price", json!(["10", null, "9.5", "-100"]), false),
        ("code", json!(["9.5", null, "10"]), false),
    ] {
        for is_added in [false, true] {
            let schema = if is_added { Schema::new() } else { Schema::new().index("it", &[field]) };
            let shops: Shops = t.ordered_map(&schema).await.unwrap();
            let plain: Plain = shops.erase().cast().unwrap();
            for (key, value) in (0..).zip(values.as_array().unwrap()) {
                put(&t, &plain, key, &json!({ "name": "a", field: value })).await.unwrap();
            }
            let (lacking, add) =
                (json!({ "name": "b" }), Alteration::new().add_index("it", &[field]));
            if is_added {
                put(&t, &plain, 8, &lacking).await.unwrap();
                let added = t.alter(&shops, &add, drop).await;
                assert_eq!(added.is_err(), has_default, "{field}");
                if let Err(why) = added {
                    assert!(why.to_string().contains("at the key 8"), "{why}");
                    t.atomically(async |tx| {
                        shops.insert(tx, 8, shops.wait_for(tx, 8).await?).await
                    })
                    .await
                    .unwrap();
                    t.alter(&shops, &add, drop).await.unwrap();
                }
            }
            assert!(!t.alter(&shops, &add, drop).await.unwrap());
            assert_eq!(put(&t, &plain, 9, &lacking).await.is_err(), has_default, "{field}");
            let mut all = t.atomically(async |tx| shops.entries(tx).await).await.unwrap();
            all.sort_by(|a, b| place(&a.1, field).partial_cmp(&place(&b.1, field)).unwrap());
            assert_eq!(
                keys(&t, &plain, "it").await,
                Vec::from_iter(all.iter().map(|it| it.0)),
                "{field}"
            );
        }
    }
}

#[tokio::test]
async fn a_field_is_required_for_as_long_as_an_index_has_it() {
    let (t, _folder) = alone().await;
    let plain: Plain = t.ordered_map(&Schema::new().index("it", &["rank"])).await.unwrap();
    let (shops, lacking): (Shops, _) = (plain.erase().cast().unwrap(), json!({ "name": "b" }));
    let add = Alteration::new().add_index("it", &["rank"]);
    put(&t, &plain, 1, &lacking).await.unwrap();
    t.alter(&shops, &add, drop).await.unwrap_err();
    put(&t, &plain, 1, &json!({ "name": "b", "rank": 1, "count": 1 })).await.unwrap();
    assert!(t.alter(&shops, &add, drop).await.unwrap());
    for untyped in
        [add.clone(), Alteration::new().rebuild_index("it"), Alteration::new().counter("count")]
    {
        t.alter(&plain, &untyped, drop).await.unwrap();
        let why = put(&t, &plain, 2, &json!({ "count": 1 })).await.unwrap_err();
        assert!(why.contains("it lacks the field `rank`"), "{why}");
    }
    t.alter(&plain, &Alteration::new().drop_index("it"), drop).await.unwrap();
    t.alter(&plain, &add, drop).await.unwrap();
    put(&t, &plain, 2, &json!({ "count": 1 })).await.unwrap();
}

#[tokio::test]
async fn a_field_stays_required_as_its_only_index_is_replaced() {
    let (t, _folder) = alone().await;
    for name in ["it", "other"] {
        let shops: Shops = t.ordered_map(&Schema::new().index("it", &["rank"])).await.unwrap();
        let plain: Plain = shops.erase().cast().unwrap();
        let replace = Alteration::new().drop_index("it").add_index(name, &["rank", "name"]);
        assert!(t.alter(&plain, &replace, drop).await.unwrap());
        let why = put(&t, &plain, 1, &json!({ "name": "b" })).await.unwrap_err();
        assert!(why.contains("it lacks the field `rank`"), "{why}");
    }
}

#[tokio::test]
async fn a_record_that_an_older_client_has_stored_without_a_required_field_can_be_removed() {
    let (t, _folder) = alone().await;
    type Layout = (Dynamic, Vec<(String, Dynamic, Dynamic)>, Dynamic);
    let root = |id: tessel::Id| -> TVar<Layout> {
        t.handle(format!("var:{}", id.variable()).parse().unwrap()).unwrap().cast().unwrap()
    };
    let shops: Shops = t.ordered_map(&Schema::new().index("it", &["rank"])).await.unwrap();
    let plain: Plain = t.ordered_map(&Schema::new().index("it", &["rank"])).await.unwrap();
    put(&t, &plain, 1, &json!({ "name": "b" })).await.unwrap();
    // Release 0.5 reads three items here. The name of the first order lists the required fields.
    let mut layout = get(&t, &root(plain.id())).await;
    layout.1[0].0 = get(&t, &root(shops.id())).await.1.remove(0).0;
    set(&t, &root(plain.id()), layout).await;
    // This has the worker read the layout again.
    t.alter(&plain, &Alteration::new().add_index("name", &["name"]), drop).await.unwrap();
    put(&t, &plain, 2, &json!({ "name": "b" })).await.unwrap_err();
    t.atomically(async |tx| plain.remove(tx, 1).await).await.unwrap().unwrap();
    assert_eq!(keys(&t, &plain, "it").await, [0; 0]);
}

#[tokio::test]
async fn a_field_stays_a_number_until_it_is_declared_text() {
    let (t, _folder) = alone().await;
    let plain: Plain = t.ordered_map(&Schema::new().number("price")).await.unwrap();
    put(&t, &plain, 0, &json!({ "price": "9.5" })).await.unwrap();
    put(&t, &plain, 1, &json!({ "price": "10" })).await.unwrap();
    let add = Alteration::new().add_index("it", &["price"]);
    for (add, sorted) in [(add.clone(), [0, 1]), (add.clone(), [0, 1]), (add.text("price"), [1, 0])]
    {
        t.alter(&plain, &add, drop).await.unwrap();
        assert_eq!(keys(&t, &plain, "it").await, sorted);
        t.alter(&plain, &Alteration::new().drop_index("it"), drop).await.unwrap();
    }
}

#[tokio::test]
async fn a_former_decimal_is_indexed_as_text_unless_it_was_declared_a_number() {
    #[derive(Serialize, Deserialize)]
    struct Offer {
        price: String,
    }
    let (t, _folder) = alone().await;
    let (schema, add) = (Schema::new().index("it", &["price"]), Alteration::new());
    for (schema, declare, sorted) in [
        (schema.clone(), add.clone(), [1, 0]),
        (schema.clone().number("price"), add.clone(), [0, 1]),
        (schema, add.clone().number("price"), [0, 1]),
    ] {
        let shops: Shops = t.ordered_map(&schema).await.unwrap();
        let (plain, offers): (Plain, TOrderedMap<u32, Offer>) =
            (shops.erase().cast().unwrap(), shops.erase().cast().unwrap());
        put(&t, &plain, 0, &json!({ "price": "9.5" })).await.unwrap();
        put(&t, &plain, 1, &json!({ "price": "10" })).await.unwrap();
        t.alter(&plain, &declare, drop).await.unwrap();
        // A program may read an indexed decimal as text, and that changes no index.
        let add = add.clone().add_index("it", &["price"]);
        assert!(!t.alter(&offers, &add, drop).await.unwrap());
        t.alter(&plain, &Alteration::new().drop_index("it"), drop).await.unwrap();
        t.alter(&offers, &add, drop).await.unwrap();
        assert_eq!(keys(&t, &plain, "it").await, sorted);
    }
}

#[tokio::test]
async fn a_struct_with_a_place_for_unknown_fields_refuses_a_misspelt_one() {
    let (t, _folder) = alone().await;
    let made = t.ordered_map::<u32, Shop>(&Schema::new().index("it", &["rnak"])).await;
    let shops: Shops = t.ordered_map(&Schema::new()).await.unwrap();
    let added = t.alter(&shops, &Alteration::new().add_index("it", &["rnak"]), drop).await;
    for why in [made.unwrap_err().to_string(), added.unwrap_err().to_string()] {
        assert!(why.contains("has no field `rnak`"), "{why}");
    }
}
