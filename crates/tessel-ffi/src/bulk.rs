//! Reading, inserting and loading many entries of a map.
//!
//! A request has the keys in one list and the values in another, since only keys are encoded with marks.

use futures_util::TryFutureExt;
use tessel::binding::{Loader, next_chunk_len};
use tessel::{
    AnyHandle, AnyMap, Dynamic, Error, Kind, PartlyLoaded, TMap, TOrderedMap, TRecordMap,
    TSpreadMap, Tessel,
};

use crate::{Arguments, ErrorKind, Fault, Limit, keys};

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
///
/// It ends by itself at the `limit`, and must not be dropped.
pub async fn load(
    tessel: Tessel,
    mut args: Arguments,
    may_replace: bool,
    limit: Limit,
) -> Result<Dynamic, Fault> {
    let map = args.handle()?;
    let both = args.peek_mut().map_or_else(Vec::new, keys::take_rounded);
    if !both.is_empty() {
        let (map, both) = (map.clone(), std::sync::Arc::new(both));
        let check = tessel.atomically(async move |tx| keys::refuse_rounded(tx, &map, &both).await);
        limit.clone().run(check.err_into()).await?;
    }
    let chunk = args.entries()?;
    let (next_len, how) = (next_chunk_len(&chunk), (may_replace, &limit));
    let is_stored = match map.kind() {
        Kind::SpreadMap => store::<TSpreadMap<_, _>>(&tessel, &map, chunk, how).await?,
        Kind::RecordMap => store::<TRecordMap<_, _>>(&tessel, &map, chunk, how).await?,
        Kind::OrderedMap => store::<TOrderedMap<_, _>>(&tessel, &map, chunk, how).await?,
        _ => store::<TMap<_, _>>(&tessel, &map, chunk, how).await?,
    };
    Ok(if is_stored { next_len.into() } else { Dynamic::Nil })
}

async fn store<M>(
    tessel: &Tessel,
    map: &AnyHandle,
    chunk: Entries,
    (may_replace, limit): (bool, &Limit),
) -> Result<bool, Fault>
where
    M: AnyMap<Key = Dynamic, Value = Dynamic> + Send + Sync + 'static,
{
    let map = map.cast::<M>()?;
    let loader = tokio::select! {
        biased;
        () = limit.reached() => Err(limit.error()),
        loader = Loader::new(tessel, &map) => loader,
    }?;
    let stored = match may_replace {
        true => loader.start(chunk, limit.reached()).await.map(|()| true),
        false => loader.add(chunk, limit.reached()).await,
    };
    stored.map_err(|PartlyLoaded { cause, in_doubt, .. }| match in_doubt.is_empty() {
        true => limit.explain(cause).into(),
        false => Fault::partly(ErrorKind::PartlyLoaded, limit.explain(cause), &in_doubt),
    })
}
