//! What a Rust type shows of the fields that a map declares. The other clients' types tell that outright.

use std::any::type_name;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::key::Mark;
use crate::key::marking::marked;
use crate::kinds::record_map::fields::check_fields_of;
use crate::value::sample::{Entry, Sample, Sampler};
use crate::value::{self, flattened};
use crate::{Dynamic, Error, Result};

/// What a type shows of some fields.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct TypedFields {
    /// Those of which it tells whether they hold decimals.
    pub known: Vec<String>,
    pub decimals: Vec<String>,
    /// Where one of these is not stored, the type reads something other than nil.
    pub defaulted: Vec<String>,
}

impl TypedFields {
    /// It fails if a `V` is known to lack one of the fields.
    pub fn of<V: Serialize + DeserializeOwned>(names: &[&str]) -> Result<Self> {
        check_fields_of::<V>(names)?;
        let mut fields = Self::default();
        for &name in names {
            let Some(Entry { field_type, takes_nil }) = Entry::of::<V>(name) else {
                fields.defaulted.extend(variants_default::<V>(name).then(|| name.into()));
                continue;
            };
            let sampler = Sampler::default();
            let (bare, is_needed) =
                (sampler.sample::<V>().and_then(Stored::of), sampler.gives(name));
            sampler.give(name);
            let full = bare.as_ref().and_then(|_| sampler.sample::<V>()).and_then(Stored::of);
            // A flattened field's own fields show only in what is stored.
            let bare = bare.filter(|it| field_type.is_some() || !it.is_one_of_several);
            let default = bare.as_ref().and_then(|it| it.field(name));
            if let (Some(bare), Some(full)) = (&bare, &full)
                && (field_type.is_none() && !is_needed && default.is_none())
                && (!full.is_one_of_several && full.declared == bare.declared)
                && (full.field(name).is_some() || !sampler.is_last_checked())
            {
                return Err(Error::Invalid(format!(
                    "the records' type has no field `{name}`; give the stored name of a field of `{}`",
                    type_name::<V>()
                )));
            }
            if !is_needed && default.map_or(field_type.is_some() && !takes_nil, |it| !it.is_nil()) {
                fields.defaulted.push(name.into());
            }
            let given = full.as_ref().and_then(|it| it.field(name));
            if field_type.is_some() || bare.is_some() && given.is_some() {
                fields.known.push(name.into());
            }
            let mark = given.and_then(Mark::on);
            if matches!(mark, Some((Mark::Decimal | Mark::WrappedDecimal, _)))
                || field_type.is_some_and(is_decimal)
            {
                fields.decimals.push(name.into());
            }
        }
        Ok(fields)
    }
}

/// Whether some variant of a tagged enum reads the field as a default, and no variant is rightly stored without it.
fn variants_default<V: Serialize + DeserializeOwned>(name: &str) -> bool {
    let samplers = Sampler::of_variants::<V>().unwrap_or_default();
    let has_field = |sampler: &Sampler| {
        let sample = sampler.sample::<V>().and_then(Stored::of);
        sample.is_some_and(|it| {
            !it.is_one_of_several && it.field(name).is_some_and(|it| !it.is_nil())
        })
    };
    samplers.iter().all(has_field) && samplers.iter().any(|it| !it.gives(name))
}

fn is_decimal(name: &str) -> bool {
    let held = name.strip_prefix("core::option::Option<").and_then(|it| it.strip_suffix('>'));
    matches!(held.unwrap_or(name).rsplit("::").next(), Some("Decimal" | "BigDecimal"))
}

/// A sample as it would be stored, with its marks.
struct Stored {
    record: Dynamic,
    /// A digest of the names of its entries, without those of a flattened map.
    declared: u64,
    is_one_of_several: bool,
}

impl Stored {
    fn of<V: Serialize>(Sample { value, is_one_of_several }: Sample<V>) -> Option<Self> {
        let store = || {
            let (packed, declared) = flattened::watch(|| value::pack(&value));
            let record = packed.and(marked(&value).map_err(|why| why.to_string()))?;
            Ok(Self { record, declared, is_one_of_several })
        };
        value::caught(store).ok()
    }

    fn field(&self, name: &str) -> Option<&Dynamic> {
        self.record.as_map()?.iter().find(|it| it.0.as_str() == Some(name)).map(|it| &it.1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashMap};

    use serde::Deserialize;

    use super::*;
    use crate::TCounter;

    type Unknown = BTreeMap<String, Dynamic>;

    #[derive(Serialize, Deserialize)]
    enum State {
        New,
    }

    #[derive(Serialize, Deserialize)]
    struct Inner {
        needed: u32,
        #[serde(default)]
        inner_zero: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        inner_hidden: Option<bool>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        inner_list: Vec<u8>,
    }

    #[derive(Serialize, Deserialize)]
    struct Nested {
        pair: (bool, f64),
        #[serde(flatten)]
        unknown: Unknown,
    }

    #[derive(Serialize, Deserialize)]
    struct Wide {
        stock: TCounter,
        state: State,
        nested: Nested,
        #[serde(default)]
        zero: u32,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        hidden_text: String,
        #[serde(default = "some")]
        some: Option<u8>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        hidden: Option<u8>,
        optional: Option<u8>,
        #[serde(flatten)]
        inner: Inner,
        #[serde(flatten)]
        unknown: Unknown,
    }

    fn some() -> Option<u8> {
        Some(1)
    }

    #[test]
    fn a_flattened_struct_shows_its_fields_and_their_defaults() {
        let defaulted = ["zero", "hidden_text", "some", "inner_zero"];
        let others = ["state", "hidden", "optional", "needed", "inner_hidden", "inner_list"];
        let found = TypedFields::of::<Wide>(&[&defaulted[..], &others].concat()).unwrap();
        assert_eq!(found.defaulted, defaulted);
        let why = TypedFields::of::<Wide>(&["zeor"]).unwrap_err().to_string();
        assert!(why.contains("has no field `zeor`"), "{why}");
    }

    #[test]
    fn a_type_whose_values_have_different_fields_is_not_judged_by_one() {
        #[derive(Serialize, Deserialize)]
        struct Holder<T> {
            id: u32,
            #[serde(flatten)]
            part: T,
            #[serde(flatten)]
            unknown: Unknown,
        }
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Tagged {
            One { a: u8 },
            Two { b: u8 },
            Three { needed: u8 },
        }
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Untagged {
            One { needed: u8 },
            Two { b: Option<u8> },
        }
        for found in [
            TypedFields::of::<Holder<Tagged>>(&["needed"]),
            TypedFields::of::<Holder<Untagged>>(&["needed"]),
            TypedFields::of::<Holder<Option<Inner>>>(&["needed"]),
            TypedFields::of::<Tagged>(&["needed"]),
            TypedFields::of::<HashMap<String, u32>>(&["needed"]),
            TypedFields::of::<Dynamic>(&["needed"]),
        ] {
            assert_eq!(found.unwrap(), TypedFields::default());
        }
        assert!(TypedFields::of::<Holder<Inner>>(&["neded"]).is_err());
    }

    #[test]
    fn an_enum_shows_the_defaults_of_the_fields_that_all_its_variants_have() {
        #[derive(Serialize, Deserialize)]
        #[serde(tag = "kind")]
        enum Place {
            Shop {
                id: u32,
                state: State,
                #[serde(default)]
                region: String,
                #[serde(default)]
                inner_zero: u32,
                #[serde(default)]
                rank: u32,
                #[serde(default)]
                needed: u32,
                floor: Option<u8>,
            },
            Depot {
                id: u32,
                #[serde(default)]
                region: String,
                floor: Option<u8>,
                #[serde(flatten)]
                inner: Inner,
                #[serde(flatten)]
                unknown: Unknown,
            },
        }
        let names = ["kind", "id", "state", "region", "inner_zero", "rank", "needed", "floor"];
        let found = TypedFields::of::<Place>(&names).unwrap();
        assert_eq!(found.defaulted, ["region", "inner_zero", "needed"]);
    }

    #[test]
    #[should_panic(expected = "the default was missed")]
    fn known_issue_an_untagged_enum_shows_the_defaults_of_its_variants() {
        #[derive(Serialize, Deserialize)]
        #[serde(untagged)]
        enum Place {
            Shop {
                #[serde(default)]
                region: String,
            },
        }
        let found = TypedFields::of::<Place>(&["region"]).unwrap();
        assert_eq!(found.defaulted, ["region"], "the default was missed");
    }
}
