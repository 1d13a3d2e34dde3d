//! Trial switches, which change by the wall clock.
use std::sync::atomic::{AtomicI64, Ordering};
static KNOBS: [AtomicI64; 16] = [const { AtomicI64::new(-1) }; 16];
pub const NAMES: [&str; 12] = ["flight", "nospare", "pace", "spacing", "nice", "slice", "hedge", "trace", "quick", "lognice", "hold", "pin"];
pub fn get(name: &str, default: i64) -> i64 {
    let at = NAMES.iter().position(|it| *it == name).unwrap();
    let value = KNOBS[at].load(Ordering::Relaxed);
    if value < 0 { default } else { value }
}
pub fn set(variant: &str) {
    KNOBS.iter().for_each(|it| it.store(-1, Ordering::Relaxed));
    for (name, value) in variant.split(',').filter_map(|it| it.split_once('=')) {
        KNOBS[NAMES.iter().position(|it| *it == name).unwrap()].store(value.parse().unwrap(), Ordering::Relaxed);
    }
}
