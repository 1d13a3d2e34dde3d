//! What a process has used, according to `/proc`.

use std::time::Duration;

/// Zero for a process that is gone, and on a system without `/proc`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time, over all its threads.
    pub cpu_time: Duration,
    /// Memory resident now.
    pub rss_bytes: u64,
}

impl Usage {
    /// Measures a process that is running, or has ended but is not yet reaped.
    pub fn of(pid: u32) -> Self {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"));
        stat.ok().and_then(|stat| Self::parse(&stat)).unwrap_or_default()
    }

    fn parse(stat: &str) -> Option<Self> {
        // The second field is the program's name in brackets, which may hold anything.
        let (_, from_third) = stat.rsplit_once(") ")?;
        let field = |number: usize| from_third.split(' ').nth(number - 3)?.parse::<u64>().ok();
        let (user_ticks, system_ticks, pages) = (field(14)?, field(15)?, field(24)?);
        let tick_us = 1_000_000 / rustix::param::clock_ticks_per_second();
        Some(Self {
            cpu_time: Duration::from_micros((user_ticks + system_ticks) * tick_us),
            rss_bytes: pages * rustix::param::page_size() as u64,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_awkward_name_does_not_shift_the_fields() {
        let stat = "7 (a) b) S 1 7 7 0 -1 0 9 9 9 9 150 50 9 9 20 0 4 0 9 9 3 9";
        let usage = Usage::parse(stat).unwrap();
        assert_eq!(usage.cpu_time, Duration::from_secs(2));
        assert_eq!(usage.rss_bytes, 3 * rustix::param::page_size() as u64);
    }
}
