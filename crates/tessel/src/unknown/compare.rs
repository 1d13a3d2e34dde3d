//! Which Rust types hold what a read has lost. The [comparison](crate::value::comparison) finds the losses.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::loss::Barred;
use super::omitted::omits;
use super::records::{self, Record, Written};
use super::specimen::Specimen;
use crate::Dynamic;
use crate::value::comparison::{self, Change, Loss};
use crate::value::{self, Addresses, Item};

/// The types that `decoded` may hold a loss of `stored` in, or why it cannot stand for a number there.
pub(super) fn barred<T: Serialize + DeserializeOwned>(
    stored: &[u8],
    decoded: &T,
) -> Result<Vec<Barred>, String> {
    let pack = |addresses| value::caught(|| value::pack_with(decoded, addresses));
    let is_whole = |again: &[u8]| comparison::losses(stored, again, &[]).is_empty();
    let again = match pack(Addresses::Compact) {
        Ok(again) if is_whole(&again) => return Ok(Vec::new()),
        Ok(again) => again,
        // It cannot be written as it is, but its parts can.
        Err(why) => {
            let harm = format!("lose what is stored, since it could not be compared ({why})");
            let written = records::of(decoded, None);
            return Ok(written.types().map(|owner| Barred::named(owner, &harm, false)).collect());
        }
    };
    let twin = pack(Addresses::Text).unwrap_or_default();
    if twin != again && is_whole(&twin) {
        return Ok(Vec::new());
    }
    let outline = value::outline(&again).ok_or("it is nested too deeply")?;
    let written = records::of(decoded, Some(&outline));
    let starts = Vec::from_iter(written.records.iter().map(|it| it.header.start));
    let record_at = |start| starts.binary_search(&start).ok().map(|nth| &written.records[nth]);
    let mut losses = comparison::losses(stored, &again, &starts);
    comparison::excuse_unsteady(&mut losses, &again, &twin);
    refuse_inexact_numbers(&losses, &outline)?;
    losses.retain(|loss| match loss.change {
        Change::Dropped(map) => !record_at(map).is_some_and(|it| omits::<T>(it, loss, &again)),
        _ => true,
    });
    let (mut barred, mut seen) = (Vec::new(), HashSet::new());
    let (value, mut fields) = (Arc::new(Specimen::of::<T>(again.clone())), HashSet::new());
    // A newer program most often adds its own fields last, and the first loss of a type is the one that is named.
    for loss in losses.iter().rev() {
        let record = loss.record.and_then(record_at);
        let replacement = if let Change::Replaced(new) = loss.change { new } else { &[] };
        let variants = written.variants.get(replacement);
        let kinds = (record.map(|it| (it.owner, it.name, &it.keys)), variants);
        if seen.insert((kinds, record.and_then(|it| it.within), loss.change == Change::Rounded)) {
            barred.extend(holders(loss, record, &written, &value));
            let harm = loss.to_string();
            // A map lacks an entry if the type of its keys has changed one.
            let is_rekeyed =
                |it: &&Record| it.is_collection && matches!(loss.change, Change::Dropped(_));
            let keys = record.filter(is_rekeyed).into_iter().flat_map(|it| &it.keys);
            let named = keys.filter_map(|it| written.variants.get(it)).chain(variants).flatten();
            barred.extend(named.map(|it| Barred::named(it, &harm, false)));
        }
        let holder = record.filter(|_| !matches!(loss.change, Change::Dropped(_)));
        if let Some(record) = holder.filter(|it| fields.insert((it.owner, &it.own, loss.key))) {
            let plain = written.plain_types_in(record, loss.key).into_iter();
            barred.extend(plain.map(|it| Barred::named(it, &loss.to_string(), false)));
        }
    }
    Ok(barred)
}

/// The types around a loss: `record`, and if that is only a collection, the struct that it is in.
fn holders(
    loss: &Loss,
    record: Option<&Record>,
    written: &Written,
    value: &Arc<Specimen<'static>>,
) -> Vec<Barred> {
    let outer = record.and_then(|it| match it.is_collection || it.is_dynamic() {
        true => it.within.map(|nth| &written.records[nth]),
        false => Some(it),
    });
    let typed = record.into_iter().chain(outer).filter(|it| !it.is_dynamic());
    let mut holders = Vec::from_iter(typed.map(|it| Barred::record(it, value, loss)));
    match outer {
        Some(_) => {}
        None if loss.change == Change::Rounded => holders.push(Barred::loose_floats(loss)),
        None => {
            let harm = loss.to_string();
            // A struct cannot hold a loss that is outside it, and a library's type is in too many structs.
            let is_loose = |name| {
                !records::is_programs_own(name) || written.records.iter().any(|it| it.owner == name)
            };
            holders.extend(written.loose_types().map(|it| Barred::named(it, &harm, is_loose(it))));
        }
    }
    holders
}

/// `serde` casts any number to the float that is asked for, and does so unwatched in its own buffers.
fn refuse_inexact_numbers(losses: &[Loss], again: &Item) -> Result<(), String> {
    fn add_floats(item: &Item, floats: &mut HashSet<u64>) {
        if matches!(item.bytes[0], 0xca | 0xcb) {
            floats.extend(item.decode().and_then(|it| it.as_f64()).map(f64::to_bits));
        }
        item.parts.iter().for_each(|part| add_floats(part, floats));
    }
    let floats = OnceLock::new();
    let has_float = |float: f64| {
        let all = || {
            let mut floats = HashSet::new();
            add_floats(again, &mut floats);
            floats
        };
        floats.get_or_init(all).contains(&float.to_bits())
    };
    let read = |mut bytes| rmpv::decode::read_value(&mut bytes).ok();
    for loss in losses.iter().filter(|it| matches!(it.stored[0], 0xcb | 0xce | 0xcf | 0xd2 | 0xd3))
    {
        let number = read(loss.stored).unwrap_or(Dynamic::Nil);
        let whole = number.as_i64().map(i128::from).or(number.as_u64().map(i128::from));
        let is_cast = match (whole, number.as_f64().unwrap_or_default()) {
            (Some(whole), _) => [whole as f64, f64::from(whole as f32)]
                .into_iter()
                .any(|cast| cast as i128 != whole && has_float(cast)),
            (None, real) => {
                real.is_finite() && (real as f32).is_infinite() && has_float((real as f32).into())
            }
        };
        if is_cast {
            let place = read(loss.key).map(|key| format!(" in the field {key}"));
            return Err(crate::exact::inexact(number, &place.unwrap_or_default()));
        }
    }
    Ok(())
}
