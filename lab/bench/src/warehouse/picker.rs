//! Chooses hosts and bins at random, as unevenly as a real warehouse does.
//!
//! A bin's **rank** is its place in order of popularity on its host. Over all bins, ranks are
//! assigned to the hosts in rotation, so the first host always has the busiest.

use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::{Distribution, Zipf};
use serde::{Deserialize, Serialize};

use super::shape::Shape;
use crate::record::{Bin, HostIndex};

const EXPONENT: f64 = 0.99;
/// A prime above any array's length, so that multiplying by it permutes the indexes.
const SCRAMBLER: u64 = 4_294_967_291;

/// How unevenly bins are chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Skew {
    /// Choose a host, with one host in ten twice as likely, and then a bin by Zipf 0.99
    Host,
    /// Zipf 0.99 over all bins
    Global,
    /// All bins alike
    None,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Picker {
    pub shape: Shape,
    pub skew: Skew,
    /// Decides which bin has which rank.
    pub seed: u64,
}

impl Picker {
    /// The bin of `host` that is at `rank`, from 0.
    pub fn ranked(&self, host: HostIndex, rank: u64) -> Bin {
        let len = u64::from(self.shape.bins_on(host));
        let index = (rank * (SCRAMBLER % len) + self.seed % len) % len;
        Bin { host, index: index as u32 }
    }

    pub fn bin(&self, rng: &mut impl Rng) -> Bin {
        let hosts = u64::from(self.shape.hosts);
        let rank = match self.skew {
            Skew::Host => return self.bin_on(self.host(rng), rng),
            Skew::Global => zipf(self.shape.bins, rng),
            Skew::None => rng.random_range(0..self.shape.bins),
        };
        self.ranked((rank % hosts) as HostIndex, rank / hosts)
    }

    pub fn host(&self, rng: &mut impl Rng) -> HostIndex {
        let hosts = self.shape.hosts;
        match self.skew {
            // Draws beyond the last host wrap round to the first hosts.
            Skew::Host => rng.random_range(0..hosts + (hosts / 10).max(1)) % hosts,
            Skew::Global | Skew::None => self.bin(rng).host,
        }
    }

    pub fn bin_on(&self, host: HostIndex, rng: &mut impl Rng) -> Bin {
        let len = u64::from(self.shape.bins_on(host));
        match self.skew {
            Skew::Host => self.ranked(host, zipf(len, rng)),
            Skew::None => self.ranked(host, rng.random_range(0..len)),
            Skew::Global => loop {
                let bin = self.bin(rng);
                if bin.host == host {
                    return bin;
                }
            },
        }
    }

    /// `count` different bins, wherever they are.
    pub fn bins(&self, count: usize, rng: &mut impl Rng) -> Vec<Bin> {
        distinct(count, || self.bin(rng), |bin| bin)
    }

    /// `count` different bins of `host`.
    pub fn bins_on(&self, host: HostIndex, count: usize, rng: &mut impl Rng) -> Vec<Bin> {
        shuffled(distinct(count, || self.bin_on(host, rng), |bin| bin), rng)
    }

    /// One bin on each of `count` different hosts.
    pub fn bins_apart(&self, count: usize, rng: &mut impl Rng) -> Vec<Bin> {
        shuffled(distinct(count, || self.bin(rng), |bin| bin.host), rng)
    }
}

/// A rank below `len`.
fn zipf(len: u64, rng: &mut impl Rng) -> u64 {
    let zipf = Zipf::new(len as f64, EXPONENT).expect("there is at least one bin");
    (zipf.sample(rng) as u64).clamp(1, len) - 1
}

fn distinct<K: Eq>(count: usize, mut draw: impl FnMut() -> Bin, key: fn(Bin) -> K) -> Vec<Bin> {
    let mut bins = Vec::with_capacity(count);
    while bins.len() < count {
        let bin = draw();
        if bins.iter().all(|&other| key(other) != key(bin)) {
            bins.push(bin);
        }
    }
    bins
}

/// Busy bins tend to be drawn first, and would be drained if the first bin always gave stock.
fn shuffled(mut bins: Vec<Bin>, rng: &mut impl Rng) -> Vec<Bin> {
    bins.shuffle(rng);
    bins
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rustc_hash::FxHashSet;

    use super::*;

    const DRAWS: usize = 200_000;

    fn picker(skew: Skew) -> Picker {
        Picker { shape: Shape { bins: 8_003, hosts: 8 }, skew, seed: 12_345 }
    }

    /// Asserts that about `expected` of the bins drawn pass `test`.
    fn assert_share(picker: Picker, expected: f64, test: impl Fn(Bin) -> bool) {
        let rng = &mut SmallRng::seed_from_u64(1);
        let share = (0..DRAWS).filter(|_| test(picker.bin(rng))).count() as f64 / DRAWS as f64;
        assert!((share / expected - 1.0).abs() < 0.05, "{share} is not {expected}");
    }

    fn busiest_share(bins: u32) -> f64 {
        1.0 / (1..=bins).map(|rank| f64::from(rank).powf(-EXPONENT)).sum::<f64>()
    }

    #[test]
    fn every_bin_has_one_rank() {
        let picker = picker(Skew::None);
        let bins: FxHashSet<_> = (0..8_003).map(|n| picker.ranked(n % 8, (n / 8).into())).collect();
        assert_eq!(bins.len(), 8_003);
        assert!(bins.iter().all(|bin| bin.index < picker.shape.bins_on(bin.host)));
    }

    #[test]
    fn the_first_host_is_chosen_twice_as_often_and_its_bins_by_zipf() {
        let picker = picker(Skew::Host);
        assert_share(picker, 2.0 / 9.0, |bin| bin.host == 0);
        assert_share(picker, 1.0 / 9.0, |bin| bin.host == 7);
        assert_share(picker, 2.0 / 9.0 * busiest_share(1_001), |bin| bin == picker.ranked(0, 0));
    }

    #[test]
    fn global_skew_is_zipf_over_all_bins() {
        let picker = picker(Skew::Global);
        assert_share(picker, busiest_share(8_003), |bin| bin == picker.ranked(0, 0));
    }
}
