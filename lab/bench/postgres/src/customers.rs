//! The load. It draws the same mix as `../python/workload.py`.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use rustix::time::{ClockId, clock_gettime};

const MAX_LINES: usize = 8;
const MAX_UNITS: i32 = 5;
/// One request in this many repeats its worker's last, which may still be open.
const REPEAT_EVERY: u32 = 50;
const ZIPF_EXPONENT: f64 = 0.99;
/// A prime above any number of SKUs, so that multiplying by it permutes them.
const SCRAMBLER: u64 = 4_294_967_291;

/// Microseconds on a clock that all of this machine's processes share.
pub fn now() -> u64 {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).map_or(0, |it| it.as_micros() as u64)
}

#[derive(Clone)]
pub struct Request {
    /// The order's idempotency key.
    pub key: String,
    /// Each line's SKU and units.
    pub wanted: Vec<(i32, i32)>,
}

/// Makes one worker's requests.
pub struct Customers {
    skus: u64,
    seed: u64,
    worker: u64,
    rng: SmallRng,
    count: u64,
    last: Option<Request>,
}

impl Customers {
    pub fn new(skus: u64, seed: u64, worker: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed.rotate_left(32) ^ worker);
        Self { skus, seed, worker, rng, count: 0, last: None }
    }

    pub fn request(&mut self) -> Request {
        let repeated = self.last.take().filter(|_| self.rng.random_ratio(1, REPEAT_EVERY));
        let request = repeated.unwrap_or_else(|| self.fresh());
        self.last.insert(request).clone()
    }

    /// The microseconds until the next request of a Poisson process with this rate.
    pub fn gap(&mut self, rate: f64) -> u64 {
        (self.rng.sample::<f64, _>(Exp1) * 1e6 / rate) as u64
    }

    fn fresh(&mut self) -> Request {
        let ranks = Zipf::new(self.skus as f64, ZIPF_EXPONENT).expect("there are SKUs");
        let (lines, mut wanted) = (self.rng.random_range(1..=MAX_LINES), Vec::new());
        while wanted.len() < lines {
            let sku = ((self.rng.sample(ranks) as u64 * SCRAMBLER + self.seed) % self.skus) as i32;
            if wanted.iter().all(|&(other, _)| other != sku) {
                wanted.push((sku, self.rng.random_range(1..=MAX_UNITS)));
            }
        }
        self.count += 1;
        Request { key: format!("order-{}-{}", self.worker, self.count), wanted }
    }
}
