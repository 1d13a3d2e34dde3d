//! Reading the addresses of `std::net` from their compact form, where `serde` asks for their text.
//!
//! It does so in a tagged or untagged enum, and in a flattened field. A value is stored with text for that. A key has
//! always been stored compactly, and must stay so for its entry to be found.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6};
use std::ops::Range;

use serde::de::DeserializeOwned;
use tessel_wire::Value;

use super::{Item, outline, pack, parse};

/// Of a value's first addresses, each choice is tried, since nothing shows which of them `serde` wants as text.
const MOST_CHOSEN: usize = 8;

/// Where an address is in a value, and its text.
type Address = (Range<usize>, String);

/// Decodes a value that has failed to be read for this `reason`, with as few of its addresses as text as will do.
pub(crate) fn parse_as_text<T: DeserializeOwned>(value: &Value, reason: &str) -> Option<T> {
    let names_address = reason.ends_with(" address");
    if !names_address && !reason.contains("untagged enum") {
        return None;
    }
    let mut found = Vec::new();
    find(&outline(value.bytes())?, names_address, &mut found);
    let mut choices = Vec::from_iter(1_u32..1 << found.len().min(MOST_CHOSEN));
    choices.sort_by_key(|choice| choice.count_ones());
    choices.into_iter().find_map(|choice| {
        let mut bytes = value.bytes().to_vec();
        for (nth, (place, text)) in found.iter().enumerate().rev() {
            if choice >> nth.min(MOST_CHOSEN - 1) & 1 == 1 {
                bytes.splice(place.clone(), pack(text).ok()?);
            }
        }
        parse(&bytes[..].into()).ok()
    })
}

/// A plain list of numbers counts only if `in_lists`, since it could be anything.
fn find(item: &Item, in_lists: bool, found: &mut Vec<Address>) {
    fn text<A: DeserializeOwned + ToString>(bytes: &[u8]) -> Option<String> {
        rmp_serde::from_slice::<A>(bytes).ok().map(|it| it.to_string())
    }
    type Reader = fn(&[u8]) -> Option<String>;
    let readers: &[Reader] = match item.map {
        Some(_) => &[text::<IpAddr>, text::<SocketAddr>],
        None if in_lists && !item.parts.is_empty() => {
            &[text::<Ipv4Addr>, text::<Ipv6Addr>, text::<SocketAddrV4>, text::<SocketAddrV6>]
        }
        None => &[],
    };
    match readers.iter().find_map(|read| read(item.bytes)) {
        Some(text) => found.push((item.start..item.start + item.bytes.len(), text)),
        None => item.parts.iter().for_each(|part| find(part, in_lists, found)),
    }
}
