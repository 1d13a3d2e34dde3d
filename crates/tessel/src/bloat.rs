//! The warning about a `Vec<u8>`, which `serde` stores as a list of numbers at up to twice its
//! size.
//!
//! The encoder could store such a list as bytes, but not every type could then read it back: an
//! untagged enum would take it for text. So the program is told, and chooses
//! [`Bytes`](crate::Bytes).

use std::any::type_name;
use std::io::{self, Write};

use parking_lot::Mutex;
use rmp_serde::Serializer;
use rmp_serde::config::BytesMode;
use serde::Serialize;

use crate::per_process::PerProcess;

/// A value that wastes fewer bytes than this, or less than an eighth of its size, gets no warning.
const MIN_WASTE: usize = 256;

static WARNED_OF: PerProcess<Mutex<Vec<&str>>> = PerProcess::new();

/// Warns, once for each type, if `value` would be much smaller with its lists of `u8` stored as
/// bytes. It was encoded in `size` bytes, and `wide_bytes` is the most that could be saved.
pub(crate) fn check<T: Serialize + ?Sized>(value: &T, size: usize, wide_bytes: usize) {
    let (name, least) = (type_name::<T>(), MIN_WASTE.max(size / 8));
    if wide_bytes < least || WARNED_OF.get().lock().contains(&name) {
        return;
    }
    let mut compact = Vec::new();
    let mut encoder =
        Serializer::new(&mut compact).with_struct_map().with_bytes(BytesMode::ForceIterables);
    if value.serialize(&mut encoder).is_err() || size < compact.len() + least {
        return;
    }
    WARNED_OF.get().lock().push(name);
    let warning = format!(
        "a `{name}` takes {size} bytes and could take {}, since a `Vec<u8>` is stored as a list of \
         numbers; use `tessel::Bytes`, which also reads what is stored already",
        compact.len()
    );
    match tracing::dispatcher::has_been_set() {
        true => tracing::warn!("{warning}"),
        false => _ = writeln!(io::stderr(), "tessel: {warning}"),
    }
}
