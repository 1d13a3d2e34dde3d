//! The keys of maps. Equal keys have one *canonical* form, whichever language they come from.
//!
//! MessagePack cannot say that an array is a set, or that some text is a time or a decimal. So a
//! client *marks* those parts of a key, and this module alone decides their order and spelling.
//! Marks are never stored. `docs/values.md` specifies the form, and `docs/abi.md` the marks.
//!
//! To hash, sort and compare keys, a float that is a whole number of 64 bits counts as that integer, any other float has
//! 64 bits, and all NaNs are alike. Integers take their shortest form, and a handle has zeros for its cluster and host.

pub(crate) mod listed;
pub(crate) mod marking;
pub(crate) mod orders;
pub(crate) mod sorting;
pub(crate) mod spellings;
pub(crate) mod text;
pub(crate) mod times;
pub(crate) mod wide;

use serde::Serialize;
use tessel_wire::{ClusterId, HostId, Shape, Value};
use twox_hash::XxHash64;

pub(crate) use self::text::{URN, uuid_in};
use crate::handle::holding::encoding_for;
use crate::{Dynamic, Id, Result, Tx, readdress, value};

/// A marked part is an array that starts with this extension, whose one byte is a [`Mark`].
const MARK_EXTENSION: i8 = 85;

/// What the rest of a marked array is.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Mark {
    /// The items of a set.
    Set = b's',
    /// The text of an instant, a local time or a time of day.
    Time = b't',
    /// The text of a decimal.
    Decimal = b'd',
    /// Spellings of a whole key. The first that has an entry is used, and otherwise the last. In a bound
    /// of a range, any part may have spellings.
    Spellings = b'o',
    /// A whole key that has a time with nanoseconds, and then the same at the whole microsecond. Only a binding's
    /// requests have it.
    Rounded = b'r',
    /// The text of a decimal in a Rust wrapper, which earlier releases took for plain text.
    WrappedDecimal = b'w',
    /// The bytes of an `i128`.
    Signed = b'i',
    /// The bytes of a `u128`.
    Unsigned = b'u',
}

impl Mark {
    /// The first item of an array that has this mark.
    pub fn to_dynamic(self) -> Dynamic {
        Dynamic::Ext(MARK_EXTENSION, vec![self as u8])
    }

    /// The mark of a part of a key, and the rest of its array.
    pub(crate) fn on(part: &Dynamic) -> Option<(Self, &[Dynamic])> {
        let (first, rest) = part.as_array()?.split_first()?;
        Some((Self::of(first)?, rest))
    }

    /// Whether any part of a key has a mark.
    fn is_in(key: &Dynamic) -> bool {
        match key {
            Dynamic::Array(items) => items.iter().any(Self::is_in),
            Dynamic::Map(entries) => {
                entries.iter().any(|it| Self::is_in(&it.0) || Self::is_in(&it.1))
            }
            other => Self::of(other).is_some(),
        }
    }

    fn of(item: &Dynamic) -> Option<Self> {
        let (_, data) = item.as_ext().filter(|&(tag, _)| tag == MARK_EXTENSION)?;
        use Mark::*;
        [Set, Time, Decimal, Spellings, WrappedDecimal, Signed, Unsigned]
            .into_iter()
            .find(|&mark| data == [mark as u8])
    }
}

/// The forms in which versions of the library have stored a key, oldest first.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Form {
    /// As the client encoded it.
    Given,
    /// With the entries of its maps sorted, and no sign on a zero.
    SortedMaps,
    /// Also with its sets sorted, and one spelling of each time and decimal.
    Canonical,
}

/// One form of a key, and the index at which an entry with that form is stored.
#[derive(Clone)]
pub(crate) struct Place {
    pub index: u64,
    pub key: Dynamic,
}

/// Everywhere that a key's entry may be.
pub(crate) struct Places {
    /// Where a new entry goes.
    pub canonical: Place,
    /// Where earlier versions put the entry, oldest first. An entry that is there stays there.
    pub earlier: Vec<Place>,
    /// The indexes by which earlier versions may have chosen the part of a spread map.
    pub earlier_spread: Vec<u64>,
}

impl Places {
    /// The places of `key` in the map `id`.
    pub fn of(tx: &Tx, key: &impl Serialize, id: Id) -> Result<Self> {
        let encode = || value::encode(&marking::Marked::<_, true>(key), tx.welcome.cluster);
        let encoded = encoding_for(tx, encode)?;
        let marked = tx.decode(&encoded, id)?;
        Self::of_marked(tx.welcome.cluster, encoded, marked)
    }

    /// As [`Self::of`], outside any transaction.
    pub fn in_cluster(cluster: ClusterId, key: &impl Serialize) -> Result<Self> {
        let encoded = value::encode(&marking::Marked::<_, true>(key), cluster)?;
        let marked = value::parse(&encoded).map_err(crate::Error::Unencodable)?;
        Self::of_marked(cluster, encoded, marked)
    }

    fn of_marked(cluster: ClusterId, encoded: Value, marked: Dynamic) -> Result<Self> {
        if has_one_form(&marked) {
            let canonical = Place { index: index_of(encoded), key: marked };
            return Ok(Self {
                earlier_spread: vec![canonical.index],
                canonical,
                earlier: Vec::new(),
            });
        }
        let (others, marked) = spellings::split(marked);
        let place = |marked: &Dynamic, form| -> Result<Place> {
            let key = in_form(cluster, marked, form)?;
            Ok(Place { index: index_of(compared_as(cluster, &key, form)?), key })
        };
        let canonical = place(&marked, Form::Canonical)?;
        let (mut earlier, mut earlier_spread) = (Vec::new(), Vec::new());
        for other in others {
            let Self { canonical, earlier: forms, earlier_spread: parts } =
                Self::in_cluster(cluster, &other)?;
            earlier_spread.extend(parts.into_iter().chain([canonical.index]));
            earlier.extend(forms.into_iter().chain([canonical]));
        }
        for order in orders::to_try(cluster, marked) {
            let forms = [place(&order, Form::Given)?, place(&order, Form::SortedMaps)?];
            earlier_spread.push(forms[1].index);
            earlier.extend(forms);
        }
        earlier.dedup_by_key(|place| place.index);
        earlier.retain(|place| place.index != canonical.index);
        Ok(Self { canonical, earlier, earlier_spread })
    }
}

/// A key's canonical form alone, for a kind of map that has never had another.
pub(crate) struct Canonical {
    pub place: Place,
    /// The bytes with which the key is stored.
    pub stored: Value,
    /// The bytes by which the key is hashed.
    pub hashed: Value,
    /// The key with its marks, unless it has only one form.
    pub marked: Option<Dynamic>,
    /// The [spellings] to look for first.
    pub others: Vec<Dynamic>,
}

impl Canonical {
    pub fn of(tx: &Tx, key: &impl Serialize) -> Result<Self> {
        encoding_for(tx, || Self::in_cluster(tx.welcome.cluster, key))
    }

    pub fn in_cluster(cluster: ClusterId, key: &impl Serialize) -> Result<Self> {
        let marked = value::encode(&marking::Marked::<_, true>(key), cluster)?;
        let given: Dynamic = value::parse(&marked).map_err(crate::Error::Unencodable)?;
        let is_plain = has_one_form(&given);
        let (others, given) = spellings::split(given);
        let (key, stored, identity, marked) = if is_plain {
            (given, marked.clone(), marked, None)
        } else {
            let key = in_form(cluster, &given, Form::Canonical)?;
            let stored = value::encode(&key, cluster)?;
            let identity = compared_as(cluster, &key, Form::Canonical)?;
            (key, stored, identity, Some(given))
        };
        let hashed = without_addresses(identity);
        Ok(Self {
            place: Place { index: index_of(hashed.clone()), key },
            stored,
            hashed,
            marked,
            others,
        })
    }
}

/// Where a map keeps a key that has no marks, for a tool that lays entries out by itself.
pub struct Placing {
    /// The key's canonical form.
    pub key: Dynamic,
    /// Whether the key was given in that form.
    pub was_canonical: bool,
    /// Bytes that are the same exactly for equal keys.
    pub identity: Value,
    /// The index of an entry with the canonical form.
    pub index: u64,
    /// The index at which an earlier version put an entry with the key as it was given.
    pub earlier_index: u64,
}

impl Placing {
    /// The bytes by which the key is hashed.
    pub fn hashed(&self) -> Value {
        without_addresses(self.identity.clone())
    }

    /// The places of `key`, whose handles belong to `cluster`.
    pub fn of(cluster: ClusterId, key: &Dynamic) -> Result<Self> {
        let given = value::encode(key, cluster)?;
        let key = in_form(cluster, key, Form::Canonical)?;
        let was_canonical = value::encode(&key, cluster)? == given;
        let identity = compared_as(cluster, &key, Form::Canonical)?;
        let (index, earlier_index) = (index_of(identity.clone()), index_of(given));
        Ok(Self { key, was_canonical, identity, index, earlier_index })
    }
}

impl Place {
    /// Whether an entry that is stored with the key `stored` is this key's.
    pub fn matches(&self, tx: &Tx, stored: &Dynamic) -> bool {
        is_same(tx.welcome.cluster, stored, &self.key)
    }
}

/// Whether two stored keys are equal.
fn is_same(cluster: ClusterId, stored: &Dynamic, other: &Dynamic) -> bool {
    let encoded = |key| compared_as(cluster, key, Form::Canonical).ok();
    stored == other || !other.is_str() && encoded(stored) == encoded(other)
}

/// Whether all the forms of a marked key are the same, as they are for text, integers and tuples of those.
pub(crate) fn has_one_form(key: &Dynamic) -> bool {
    match key {
        Dynamic::Array(items) => {
            items.first().and_then(Mark::of).is_none() && items.iter().all(has_one_form)
        }
        _ => matches!(
            key,
            Dynamic::String(_) | Dynamic::Integer(_) | Dynamic::Binary(_) | Dynamic::Boolean(_)
        ),
    }
}

/// A marked key as `form` stores it.
fn in_form(cluster: ClusterId, key: &Dynamic, form: Form) -> Result<Dynamic> {
    let all = |items: &[Dynamic]| -> Result<Vec<_>> {
        items.iter().map(|item| in_form(cluster, item, form)).collect()
    };
    let is_canonical = form == Form::Canonical;
    Ok(match key {
        Dynamic::F32(number) if *number == 0.0 && form > Form::Given => Dynamic::F32(0.0),
        Dynamic::F64(number) if *number == 0.0 && form > Form::Given => Dynamic::F64(0.0),
        Dynamic::Array(items) => match (items.first().and_then(Mark::of), &items[..]) {
            (Some(Mark::Set), [_, items @ ..]) if is_canonical => {
                sorted(all(items)?, |item| compared_as(cluster, item, form))?.into()
            }
            (Some(Mark::Set), [_, items @ ..]) => all(items)?.into(),
            (Some(mark), [_, given]) => {
                let respell = match mark {
                    Mark::Time => text::time,
                    Mark::Decimal => text::decimal,
                    _ => return Ok(given.clone()),
                };
                let text = given.as_str().filter(|_| is_canonical).and_then(respell);
                text.map_or_else(|| given.clone(), Dynamic::from)
            }
            _ => all(items)?.into(),
        },
        Dynamic::Map(entries) => {
            let entry =
                |(name, it): &_| Ok((in_form(cluster, name, form)?, in_form(cluster, it, form)?));
            let entries = entries.iter().map(entry).collect::<Result<Vec<_>>>()?;
            Dynamic::Map(match form {
                Form::Given => entries,
                _ => sorted(entries, |(name, _)| compared_as(cluster, name, form))?,
            })
        }
        other => other.clone(),
    })
}

fn sorted<T>(items: Vec<T>, encode: impl Fn(&T) -> Result<Value>) -> Result<Vec<T>> {
    let keyed = items.into_iter().map(|item| Ok((without_addresses(encode(&item)?), item)));
    let mut keyed = keyed.collect::<Result<Vec<_>>>()?;
    keyed.sort_by(|(a, _), (b, _)| a.bytes().cmp(b.bytes()));
    Ok(keyed.into_iter().map(|(_, item)| item).collect())
}

/// The bytes by which `form` hashes, sorts and compares a stored key.
fn compared_as(cluster: ClusterId, key: &Dynamic, form: Form) -> Result<Value> {
    match form {
        Form::Canonical => value::encode(&with_plain_numbers(key), cluster),
        _ => value::encode(key, cluster),
    }
}

/// Gives equal numbers one type, since TypeScript cannot tell 2.0 from 2, and only Rust writes
/// floats of 32 bits.
fn with_plain_numbers(key: &Dynamic) -> Dynamic {
    match key {
        Dynamic::F32(number) => plain_number((*number).into()),
        Dynamic::F64(number) => plain_number(*number),
        Dynamic::Array(items) => items.iter().map(with_plain_numbers).collect(),
        Dynamic::Map(entries) => {
            let entry = |(name, it): &_| (with_plain_numbers(name), with_plain_numbers(it));
            Dynamic::Map(entries.iter().map(entry).collect())
        }
        other => other.clone(),
    }
}

fn plain_number(number: f64) -> Dynamic {
    let whole = (number.fract() == 0.0).then_some(number as i128);
    let unsigned = whole.and_then(|it| u64::try_from(it).ok()).map(Dynamic::from);
    let signed = whole.and_then(|it| i64::try_from(it).ok()).map(Dynamic::from);
    let float = if number.is_nan() { f64::from_bits(0x7ff8 << 48) } else { number };
    unsigned.or(signed).unwrap_or(float.into())
}

pub(crate) fn index_of(key: Value) -> u64 {
    XxHash64::oneshot(0, without_addresses(key).bytes()).max(Shape::TABLE_COUNTERS)
}

/// Restoring a backup changes the cluster and host of a handle, so a key's hash and order ignore them.
fn without_addresses(key: Value) -> Value {
    readdress(key, ClusterId(0), |_| HostId(0))
}
