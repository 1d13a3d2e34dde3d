//! Altering an ordered map.

use rmpv::ext::from_value;
use tessel::{AlterFailure, Alteration, Dynamic, Error, HostId, TOrderedMap, Tessel};

use crate::ordered::{check_fields, named};
use crate::{Arguments, ErrorKind, Fault, Limit};

/// [Alters](Tessel::alter) a map by some options, and replies whether there was anything to do. The options may be
/// followed by the names of the records' fields that hold decimals, by those of all their fields, and by those of the
/// fields that have a default other than nil.
///
/// It ends by itself at the `limit`, and must not be dropped.
pub async fn alter(tessel: Tessel, mut args: Arguments, limit: Limit) -> Result<Dynamic, Fault> {
    let map: TOrderedMap<Dynamic, Dynamic> = args.handle()?.cast()?;
    let mut alteration = Alteration::new();
    for (name, given) in named(args.value())? {
        alteration = with_option(alteration, &name, given)?;
    }
    let decimals = texts(&mut args)?;
    let known = check_fields(&alteration.fields(), vec![args.value()].into())?;
    let alteration = alteration.typed(&known, &decimals, &texts(&mut args)?);
    match tessel.alter_until(limit.reached(), &map, &alteration, drop).await {
        Ok(has_changed) => Ok(has_changed.into()),
        Err(AlterFailure::NotApplied(error)) => Err(limit.explain(error).into()),
        Err(AlterFailure::PartlyAltered { cause, in_doubt }) => {
            Err(Fault::partly(ErrorKind::PartlyAltered, limit.explain(cause), &in_doubt))
        }
    }
}

fn with_option(
    mut alteration: Alteration,
    name: &str,
    mut given: Arguments,
) -> Result<Alteration, Error> {
    let each = |alteration, mut given, add: fn(Alteration, &str) -> Alteration| {
        Ok(texts(&mut given)?.iter().fold(alteration, |it, text| add(it, text)))
    };
    let when = |alteration, mut given: Arguments, set: fn(Alteration) -> Alteration| {
        let wrong = |_| Error::Invalid(format!("an alteration's `{name}` is true or false"));
        let is_set: Option<bool> = from_value(given.value()).map_err(wrong)?;
        Ok(if is_set == Some(true) { set(alteration) } else { alteration })
    };
    match name {
        "add_indexes" => {
            for (name, mut fields) in named(given.value())? {
                let fields = texts(&mut fields)?;
                alteration =
                    alteration.add_index(&name, &Vec::from_iter(fields.iter().map(String::as_str)));
            }
            Ok(alteration)
        }
        "drop_indexes" => each(alteration, given, Alteration::drop_index),
        "rebuild_indexes" => each(alteration, given, Alteration::rebuild_index),
        "numbers" => each(alteration, given, Alteration::number),
        "counters" => each(alteration, given, Alteration::counter),
        "spread" => when(alteration, given, Alteration::spread),
        "hosts" => {
            Ok(match given.optional(|it| it.list()?.rest(|it| it.number().map(HostId)))? {
                Some(hosts) if hosts.is_empty() => {
                    return Err(Error::Invalid("a map needs at least one host".into()));
                }
                Some(hosts) => alteration.spread_over(&hosts),
                None => alteration,
            })
        }
        "partition_by" => Ok(given
            .optional(Arguments::number)?
            .into_iter()
            .fold(alteration, Alteration::partition_by)),
        "bytes" => when(alteration, given, Alteration::bytes),
        "resume" => when(alteration, given, Alteration::resume),
        "cancel" => when(alteration, given, Alteration::cancel),
        _ => Err(Error::Invalid(format!("an alteration has no `{name}`"))),
    }
}

/// The next argument, which is a list of names or nil.
pub(crate) fn texts(args: &mut Arguments) -> Result<Vec<String>, Error> {
    Ok(args.optional(|it| it.list()?.rest(Arguments::text))?.unwrap_or_default())
}
