//! Operations that a host runs at the commit. See [`tessel::Later`].
//!
//! Each replies with a number, by which the body can store its result. The results come once the
//! transaction has committed. An item is then the client's only copy, so it crosses as an encoded
//! reply of its own, which the client can try to decode as any number of types.

use tessel::{
    AnyHandle, AnyResult, Attempt, Dynamic, Error, Kind, Source, TBag, TBoundedBag, TQueue, TVar,
    TWorkQueue, Tx, binding,
};

use crate::{Arguments, ErrorKind, Fault, reply};

/// Runs `take_later`, whose arguments are its sources, or `claim_later`, which has a time before those.
pub async fn take(tx: &Tx, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    let number = if verb == "claim_later" {
        let duration = args.seconds()?;
        let queues: Vec<TWorkQueue<Dynamic>> = args.rest(|it| it.handle()?.cast())?;
        binding::number_result(&tx.claim_later(&Vec::from_iter(&queues), duration).await?)
    } else {
        let sources = args.rest(|it| source(&it.handle()?))?;
        let sources: Vec<&dyn Source<Dynamic>> = sources.iter().map(|it| &**it as _).collect();
        binding::number_result(&tx.take_later(&sources).await?)
    };
    Ok(number.into())
}

fn source(handle: &AnyHandle) -> Result<Box<dyn Source<Dynamic> + Send>, Error> {
    Ok(match handle.kind() {
        Kind::Queue => Box::new(handle.cast::<TQueue<Dynamic>>()?),
        Kind::BoundedBag => Box::new(handle.cast::<TBoundedBag<Dynamic>>()?),
        _ => Box::new(handle.cast::<TBag<Dynamic>>()?),
    })
}

/// Its arguments are the amount, the path, the ends of the guard, and those of the number's type.
pub(crate) async fn add(tx: &Tx, var: &TVar<Dynamic>, mut args: Arguments) -> Attempt<Dynamic> {
    let (amount, path) = (args.number()?, args.list()?.rest(Arguments::text)?);
    let path: Vec<&str> = path.iter().map(String::as_str).collect();
    let mut end = |open| args.optional(Arguments::number).map(|it| it.unwrap_or(open));
    let (guard, range) = (end(i64::MIN)?..=end(i64::MAX)?, end(i64::MIN)?..=end(i64::MAX)?);
    let sum = binding::add_later(tx, var, &path, amount, guard, range).await?;
    Ok(binding::number_result(&sum).into())
}

/// Stores the result that has this number.
pub(crate) async fn store(tx: &Tx, target: &AnyHandle, number: u64) -> Attempt<Dynamic> {
    let result = &binding::numbered_result(tx, number)?;
    match target.kind() {
        Kind::Queue => target.cast::<TQueue<_>>()?.push_result(tx, result).await?,
        Kind::Bag => target.cast::<TBag<_>>()?.put_result(tx, result).await?,
        Kind::BoundedBag => target.cast::<TBoundedBag<_>>()?.put_result(tx, result).await?,
        _ => target.cast::<TVar<Dynamic>>()?.write_result(tx, result).await?,
    }
    Ok(Dynamic::Nil)
}

/// The results of a commit, with their numbers. They keep the variables that they refer to.
#[derive(Default)]
pub struct Results(pub(crate) Vec<(u64, AnyResult)>);

impl Results {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each result, in order.
    pub fn iter(&self) -> impl Iterator<Item = &AnyResult> {
        self.0.iter().map(|(_, result)| result)
    }

    /// A list with `[number, item, tries, handles, id]` for each. `handles` has those in the item. For a
    /// claim, `tries` is above zero, `id` is the job's, and the lease comes first among them.
    pub fn to_dynamic(&self) -> Dynamic {
        let one = |(number, result): &(u64, AnyResult)| {
            let (item, (lease, tries)) = (result.get::<Dynamic>(), result.lease().unzip());
            let mut handles = Vec::from_iter(lease.map(|it| it.erase().to_dynamic()));
            item.iter().for_each(|it| find_handles(it, &mut handles));
            let (item, tries) = (
                reply::encode(item.map_err(|why| Fault::new(ErrorKind::WrongType, why))),
                tries.unwrap_or(0),
            );
            let id = result.job_id().unwrap_or_default();
            Dynamic::Array(vec![
                (*number).into(),
                item.into(),
                tries.into(),
                handles.into(),
                id.into(),
            ])
        };
        self.0.iter().map(one).collect()
    }
}

fn find_handles(value: &Dynamic, found: &mut Vec<Dynamic>) {
    match value {
        Dynamic::Array(items) => items.iter().for_each(|it| find_handles(it, found)),
        Dynamic::Map(entries) => {
            entries.iter().flat_map(|it| [&it.0, &it.1]).for_each(|it| find_handles(it, found));
        }
        _ => found.extend(binding::unheld(value).map(|_| value.clone())),
    }
}
