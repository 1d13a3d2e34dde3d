//! Making ordered maps, and reading their ranges.

use rmpv::ext::{from_value, to_value};
use tessel::{AnyHandle, Attempt, Dynamic, Error, HostId, Range, Schema, TOrderedMap, Tx};

use crate::Arguments;
use crate::alter::texts;

/// The verbs that [`read`] takes.
pub const VERBS: [&str; 4] = ["range", "range_page", "first", "last"];

/// Makes a map from its indexes, each a name with a list of fields, the names of its counter fields and of its
/// numbers, perhaps those of all its records' fields, perhaps how many items of a key partition it, and perhaps the
/// names of the fields that have a default other than nil, and of those that hold decimals.
pub fn create(tx: &Tx, hosts: &[HostId], mut args: Arguments) -> Attempt<AnyHandle> {
    let mut schema = Schema::new();
    for (name, mut fields) in named(args.value())? {
        let fields = fields.list()?.rest(Arguments::text)?;
        schema = schema.index(&name, &Vec::from_iter(fields.iter().map(String::as_str)));
    }
    for field in args.optional(|it| it.list()?.rest(Arguments::text))?.unwrap_or_default() {
        schema = schema.counter(&field);
    }
    for field in args.optional(|it| it.list()?.rest(Arguments::text))?.unwrap_or_default() {
        schema = schema.number(&field);
    }
    check_fields(&schema.fields(), vec![args.value()].into())?;
    let schema = schema.partition_by(args.optional(Arguments::number)?.unwrap_or(0));
    let schema = texts(&mut args)?.iter().fold(schema, |it, field| it.defaulted(field));
    let schema = texts(&mut args)?.iter().fold(schema, |it, field| it.decimal(field));
    Ok(tx.spread_ordered_map::<Dynamic, Dynamic>(hosts, &schema)?.erase())
}

/// Checks the fields that a call `declares` against the next argument, unless that is nil. Returns that argument's fields.
pub(crate) fn check_fields(declares: &[&str], mut args: Arguments) -> Result<Vec<String>, Error> {
    let Some(has) = args.optional(|it| it.list()?.rest(Arguments::text))? else {
        return Ok(Vec::new());
    };
    tessel::binding::check_fields(declares, &Vec::from_iter(has.iter().map(String::as_str)))?;
    Ok(has)
}

/// Gives a list of `[key, value]`. For a page it gives that list and a bookmark. The option `only` has a list of the
/// fields to give, and perhaps then a list of all the records' fields.
pub async fn read(
    tx: &Tx,
    map: TOrderedMap<Dynamic, Dynamic>,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    let mut options = named(args.value())?;
    let only = options.extract_if(.., |(name, _)| name == "only").last();
    let range = range(options)?;
    macro_rules! read_from {
        ($source:expr) => {
            Ok(match verb {
                "range" => pairs($source.range(tx, range).await?),
                "first" => pairs($source.first(tx, range).await?),
                "last" => pairs($source.last(tx, range).await?),
                _ => {
                    let (entries, bookmark) = $source.range_page(tx, range).await?;
                    Dynamic::Array(vec![pairs(entries), to_value(bookmark)?])
                }
            })
        };
    }
    let Some((_, mut only)) = only else { return read_from!(map) };
    let mut only = only.list()?;
    let fields = only.list()?.rest(Arguments::text)?;
    let fields = Vec::from_iter(fields.iter().map(String::as_str));
    check_fields(&fields, only)?;
    read_from!(map.only::<Dynamic>(&fields))
}

fn range(mut options: Vec<(String, Arguments)>) -> Result<Range, Error> {
    let index = options.extract_if(.., |(name, _)| name == "index").last();
    let mut range =
        index.map_or(Ok(Range::all()), |(_, mut name)| name.text().map(|it| Range::by(&it)))?;
    for (name, mut given) in options {
        let wrong = |_| Error::Invalid(format!("a range cannot have that value for `{name}`"));
        range = match name.as_str() {
            "start" => range.start(given.value()),
            "after" => range.after(given.value()),
            "before" => range.before(given.value()),
            "through" => range.through(given.value()),
            "equal" => range.equal(given.value()),
            "prefix" => range.prefix(given.value()),
            "conversions" => given.list()?.rest(Arguments::list)?.into_iter().try_fold(
                range,
                |range, mut it| {
                    it.text().map(|field| range.converting(field, it.value(), it.value()))
                },
            )?,
            "uuids" => given.list().map(|mut it| range.with_uuids(it.value(), it.value()))?,
            "limit" => range.limit(given.number()?),
            "resume" => range.resume(from_value(given.value()).map_err(wrong)?),
            "reverse" if from_value(given.value()).map_err(wrong)? => range.reverse(),
            "reverse" => range,
            _ => return Err(Error::Invalid(format!("a range has no `{name}`"))),
        };
    }
    Ok(range)
}

/// The entries of a map whose keys are text. Nil has none.
pub(crate) fn named(map: Dynamic) -> Result<Vec<(String, Arguments)>, Error> {
    let entries = match map {
        Dynamic::Map(entries) => entries,
        Dynamic::Nil => Vec::new(),
        other => return Err(Error::Invalid(format!("{other} is not a map from names"))),
    };
    let entry = |(name, value)| {
        let mut both = Arguments::from(vec![name, value]);
        Ok((both.text()?, both))
    };
    entries.into_iter().map(entry).collect()
}

fn pairs(entries: impl IntoIterator<Item = (Dynamic, Dynamic)>) -> Dynamic {
    entries.into_iter().map(|(key, value)| Dynamic::Array(vec![key, value])).collect()
}
