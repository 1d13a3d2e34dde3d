//! The lots that a run starts with. They follow from its seed.

use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

/// A lot starts with so many units that none runs out.
pub const START: i64 = 1_000_000_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Catalogue {
    pub skus: u32,
    pub seed: u64,
}

impl Catalogue {
    /// Every lot's key, and the day on which it expires.
    pub fn lots(self) -> impl Iterator<Item = ((u32, u32), u32)> {
        (0..self.skus).flat_map(move |sku| self.lots_of(sku))
    }

    /// The lot of `sku` that expires first.
    pub fn first_to_expire(self, sku: u32) -> u32 {
        let first = self.lots_of(sku).min_by_key(|&(_, expires)| expires);
        first.map(|((_, lot), _)| lot).expect("a SKU has lots")
    }

    /// A SKU has 2 to 6 lots, which all expire on different days.
    fn lots_of(self, sku: u32) -> impl Iterator<Item = ((u32, u32), u32)> {
        let mut rng = SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(sku));
        let count = rng.random_range(2..=6);
        (0..).zip(sample(&mut rng, 1000, count)).map(move |(lot, day)| ((sku, lot), day as u32))
    }
}
