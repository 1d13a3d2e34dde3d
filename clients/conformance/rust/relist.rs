//! The expression `relist`, which lists a map by a type of key, and looks each key up.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{AnyHandle, Attempt, Bytes, Dynamic, Kind, TMap, TOrderedMap, TSpreadMap, Tx};

#[derive(Serialize, Deserialize)]
struct Bin {
    site: Option<String>,
    aisle: i64,
}

/// Stands in for the crate of this name, since the library knows a time by the name of its type.
mod chrono {
    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(transparent)]
    pub struct DateTime(String);
}

pub async fn relist(tx: &Tx, map: AnyHandle, keys: &str, route: &str) -> Attempt<Dynamic> {
    match keys {
        "text" => by::<String>(tx, map, route).await,
        "float" => by::<f32>(tx, map, route).await,
        "instant" => by::<chrono::DateTime>(tx, map, route).await,
        "uuid" => by::<Bytes>(tx, map, route).await,
        _ => by::<Bin>(tx, map, route).await,
    }
}

async fn by<K: Serialize + DeserializeOwned>(
    tx: &Tx,
    map: AnyHandle,
    route: &str,
) -> Attempt<Dynamic> {
    macro_rules! relist {
        ($kind:ident) => {{
            let (map, mut pairs): ($kind<K, i64>, _) = (map.cast()?, Vec::new());
            let entries = match route {
                "entries" => map.entries(tx).await?,
                "page" => map.page(tx, Default::default()).await?.0,
                _ => tx.scan(&map).next_page().await?.unwrap_or_default(),
            };
            for (key, value) in entries {
                let found = map.get(tx, &key).await?.unwrap_or(-1);
                pairs.push(Dynamic::Array(vec![value.into(), found.into()]));
            }
            Ok(pairs.into())
        }};
    }
    match map.kind() {
        Kind::SpreadMap => relist!(TSpreadMap),
        Kind::OrderedMap => relist!(TOrderedMap),
        _ => relist!(TMap),
    }
}
