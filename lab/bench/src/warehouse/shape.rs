//! How many bins there are, and how they are spread over the hosts.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::record::HostIndex;
use crate::testbed::Testbed;

/// How many bins there are, on how many hosts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub bins: u64,
    pub hosts: HostIndex,
}

impl Shape {
    pub fn new(bins: u64, testbed: &Testbed) -> Result<Self> {
        let hosts = HostIndex::try_from(testbed.hosts.len())?;
        let fewest = MIN_BINS_PER_HOST * u64::from(hosts);
        ensure!(bins >= fewest, "{hosts} hosts need at least {fewest} bins");
        ensure!(bins <= u64::from(u32::MAX), "--bins can be at most {}", u32::MAX);
        Ok(Self { bins, hosts })
    }

    pub fn bins_on(self, host: HostIndex) -> u32 {
        (self.bins - u64::from(host)).div_ceil(self.hosts.into()) as u32
    }
}

/// A look reads up to four bins of a host, and a transfer may want eight from the only one.
const MIN_BINS_PER_HOST: u64 = 8;
