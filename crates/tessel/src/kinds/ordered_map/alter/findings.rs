//! What a map's records show of the types of its keys and indexed fields. Stored values have no types, so a decimal
//! is only text, and a wide integer of Rust's is only 16 bytes until an order sorts by it.

use std::collections::BTreeMap;

use super::super::layout::OrderedLayout;
use crate::Dynamic;
use crate::key::sorting::is_number;
use crate::key::wide;

/// The present order would neither find nor sort the wide integers that are stored as bytes.
pub(in crate::kinds::ordered_map) const COPY_INTEGERS: &str = "if its values of 16 bytes are Rust's `i128` or \
    `u128`, scan it in that program and load its entries into a new map; if they are UUIDs or other bytes, run \
    `tessel rebuild` with --bytes";

/// What the stored values cannot show.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Choices {
    /// The indexed fields that are numbers, even if they are stored as text.
    pub numbers: Vec<String>,
    /// The indexed fields whose text is only text.
    pub texts: Vec<String>,
    /// Whether each value of 16 bytes is only bytes.
    pub has_bytes: bool,
}

/// What the records show of the types of the keys and indexed fields.
#[derive(Default)]
pub struct Findings {
    fields: BTreeMap<String, Evidence>,
    /// Whether a key or a field in the order of release 0.3 may be a wide integer.
    may_have_wide_integers: bool,
    /// A field that no index has had, and that may be one.
    wide_field: Option<String>,
}

/// What a field's values show. A later variant outweighs an earlier one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    #[default]
    None,
    Numbers,
    /// Text that spells a number. It may be a decimal, a code or a version.
    Digits,
    NoNumbers,
}

impl Findings {
    /// Takes in one record of a map that has the order of release 0.3.
    pub fn note(&mut self, layout: &OrderedLayout, key: &Dynamic, record: &Dynamic) {
        self.may_have_wide_integers |= wide::may_be_one(key);
        for name in layout.orders.iter().flat_map(|order| &order.fields) {
            self.may_have_wide_integers |= wide::may_be_one(&record[&name[..]]);
            self.note_text(name, &record[&name[..]]);
        }
    }

    /// Takes in a field that no index has had so far.
    pub(super) fn note_new_field(&mut self, name: &str, field: &Dynamic) {
        if self.wide_field.is_none() && wide::may_be_one_and_no_uuid(field) {
            self.wide_field = Some(name.into());
        }
        self.note_text(name, field);
    }

    fn note_text(&mut self, name: &str, field: &Dynamic) {
        let evidence = match field.as_str() {
            _ if field.is_nil() => return,
            _ if !is_number(field) => Evidence::NoNumbers,
            Some(_) => Evidence::Digits,
            None => Evidence::Numbers,
        };
        match self.fields.get_mut(name) {
            Some(known) => *known = evidence.max(*known),
            None => _ = self.fields.insert(name.into(), evidence),
        }
    }

    /// Whether a map of release 0.3 can be given the present order with no choice.
    pub fn leave_no_doubt(&self, layout: &OrderedLayout) -> bool {
        self.check(layout.fields(), &Choices::default()).is_ok()
    }

    /// Fails if a value of 16 bytes is in doubt.
    pub(super) fn check_bytes(&self, choices: &Choices) -> Result<(), String> {
        match &self.wide_field {
            _ if choices.has_bytes => Ok(()),
            _ if self.may_have_wide_integers => Err(COPY_INTEGERS.into()),
            Some(name) => Err(format!(
                "the field `{name}` has values of 16 bytes; if they are Rust's `i128` or `u128`, load the entries \
                 into a new map that has the index, and otherwise give the option `bytes`"
            )),
            None => Ok(()),
        }
    }

    /// Fails if a type is in doubt, and has not been chosen. `old_fields` are those that have the order of release
    /// 0.3. Such a field is in doubt even if it has no value yet.
    pub(super) fn check<'a>(
        &'a self,
        old_fields: impl IntoIterator<Item = &'a str>,
        choices: &Choices,
    ) -> Result<(), String> {
        self.check_bytes(choices)?;
        let unseen = old_fields.into_iter().filter(|&name| !self.fields.contains_key(name));
        let digits = self.fields.iter().filter(|it| *it.1 == Evidence::Digits);
        let is_chosen =
            |name: &str| choices.numbers.iter().chain(&choices.texts).any(|it| it == name);
        match unseen.chain(digits.map(|it| &it.0[..])).find(|name| !is_chosen(name)) {
            Some(name) => Err(format!(
                "the stored values do not show whether the field `{name}` holds decimals; give \
                 `--number {name}` if it does, and otherwise `--text {name}`"
            )),
            None => Ok(()),
        }
    }
}
