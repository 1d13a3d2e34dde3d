//! What the commands need to know of the cell that holds an entry or a name.

use tessel_wire::Timestamp;

use crate::{AnyHandle, Attempt, Dynamic, Kind, TMap, TRecordMap, TSpreadMap, Tx};

/// Has `insert` replace the entry of `key` in a map of any kind, and leaves its expiry exactly as it is stored.
pub async fn keeping_expiry(
    tx: &Tx,
    map: &AnyHandle,
    key: &Dynamic,
    insert: impl AsyncFnOnce() -> Attempt<()>,
) -> Attempt<()> {
    let cell = match map.kind() {
        Kind::Map => map.cast::<TMap<Dynamic, Dynamic>>()?.cell_of(tx, key).await?,
        Kind::SpreadMap => {
            let part = map.cast::<TSpreadMap<Dynamic, Dynamic>>()?.part_for(tx, key).await?;
            part.cell_of(tx, key).await?
        }
        Kind::RecordMap => map.cast::<TRecordMap<Dynamic, Dynamic>>()?.cell_of(tx, key).await?,
        _ => None,
    };
    let schedule = cell.map(|it| tx.core.expiry(it)).transpose()?.flatten();
    insert().await?;
    cell.zip(schedule).map_or(Ok(()), |(cell, it)| Ok(tx.core.expire(cell, it)?))
}

/// The version of a registered name. It changes even if the name is replaced and then put back.
pub async fn version_of_name(tx: &Tx, name: &str) -> Attempt<Option<Timestamp>> {
    let cell = tx.map_of(name)?.cell_of(tx, &name).await?;
    Ok(cell.and_then(|it| tx.core.version(it)))
}
