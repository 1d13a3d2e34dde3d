//! Reading, inserting and loading many entries of a map.
//!
//! A request has the keys in one list and the values in another, since only keys are encoded with marks.

use tessel::binding::{Loader, next_chunk_len};
use tessel::{
    AnyHandle, AnyMap, Dynamic, Error, Kind, TMap, TOrderedMap, TRecordMap, TSpreadMap, Tessel,
};

use crate::{Arguments, keys};

type Entries = Vec<(Dynamic, Dynamic)>;

impl Arguments {
    /// The next argument, which must be a list.
    pub(crate) fn values(&mut self) -> Result<Vec<Dynamic>, Error> {
        self.list()?.rest(|items| Ok(items.value()))
    }

    /// The next two arguments, which must be some keys and their values.
    pub(crate) fn entries(&mut self) -> Result<Entries, Error> {
        let (keys, values) = (self.values()?, self.values()?);
        if keys.len() != values.len() {
            return Err(Error::Invalid("there must be one value for each key".into()));
        }
        Ok(keys.into_iter().zip(values).collect())
    }
}

/// `[position, value]` for each of these that there is.
pub(crate) fn found(values: Vec<Option<Dynamic>>) -> Dynamic {
    let pair =
        |(position, value): (usize, Option<_>)| Some(Dynamic::Array(vec![position.into(), value?]));
    values.into_iter().enumerate().filter_map(pair).collect()
}

/// Stores one chunk of a [load](Tessel::load), given a map, keys and values. Replies with how many
/// entries the next chunk should have.
///
/// Unless it `may_replace` an entry, it replies nil on meeting one, and may have stored some of the others.
pub async fn load(
    tessel: Tessel,
    mut args: Arguments,
    may_replace: bool,
) -> Result<Dynamic, Error> {
    let map = args.handle()?;
    let both = args.peek_mut().map_or_else(Vec::new, keys::take_rounded);
    if !both.is_empty() {
        let (map, both) = (map.clone(), std::sync::Arc::new(both));
        tessel.atomically(async move |tx| keys::refuse_rounded(tx, &map, &both).await).await?;
    }
    let chunk = args.entries()?;
    let next_len = next_chunk_len(&chunk);
    let is_stored = match map.kind() {
        Kind::SpreadMap => store::<TSpreadMap<_, _>>(&tessel, &map, chunk, may_replace).await?,
        Kind::RecordMap => store::<TRecordMap<_, _>>(&tessel, &map, chunk, may_replace).await?,
        Kind::OrderedMap => store::<TOrderedMap<_, _>>(&tessel, &map, chunk, may_replace).await?,
        _ => store::<TMap<_, _>>(&tessel, &map, chunk, may_replace).await?,
    };
    Ok(if is_stored { next_len.into() } else { Dynamic::Nil })
}

async fn store<M>(
    tessel: &Tessel,
    map: &AnyHandle,
    chunk: Entries,
    may_replace: bool,
) -> Result<bool, Error>
where
    M: AnyMap<Key = Dynamic, Value = Dynamic> + Send + Sync + 'static,
{
    let loader = Loader::new(tessel, &map.cast::<M>()?).await?;
    if may_replace { loader.start(chunk).await.map(|()| true) } else { loader.add(chunk).await }
}
