//! Bins of stock, spread evenly over the hosts: one array or map on each.

mod bins;
mod picker;
mod records;
mod shape;
mod stock;

pub use self::bins::Bins;
pub use self::picker::{Picker, Skew};
pub use self::records::Records;
pub use self::shape::Shape;
pub use self::stock::Stock;
use crate::record::{Bin, Change};

/// Moves stock from the first of `bins` to each of the others. `units` chooses each amount.
pub fn share_out(bins: &[Bin], mut units: impl FnMut() -> i8) -> Vec<Change> {
    let mut changes: Vec<_> = bins.iter().map(|&bin| Change { bin, units: 0 }).collect();
    for taker in 1..changes.len() {
        changes[taker].units = units();
        changes[0].units -= changes[taker].units;
    }
    changes
}
