//! The requests that arrive at a worker: which kind each is, and which bins and queue it uses.

use rand::Rng;

use super::queue::{Job, OVERFLOW, QUEUES, RUSH};
use crate::plan::Configuration;
use crate::record::{Bin, Operation, QueueId, Serial};
use crate::warehouse::{Picker, share_out};

/// Requests are 60 calls in 100. The rest are claims and picks.
pub const REQUESTS: u32 = 60;
/// With `--rush`, one job in this many is a rush job.
const JOBS_PER_RUSH: u32 = 200;

pub enum Request {
    Submit(QueueId, Job),
    /// A move or a transfer.
    Change(Operation),
    Look(Vec<Bin>),
}

impl Request {
    pub fn choose(
        picker: &Picker,
        staffed: &[u8],
        serial: impl Fn() -> Serial,
        rng: &mut impl Rng,
    ) -> Self {
        let hosts = usize::from(picker.shape.hosts);
        let bins = match rng.random_range(0..REQUESTS) {
            0..20 => return Self::choose_job(picker, staffed, serial(), rng),
            20..40 => {
                let bins = picker.bins_on(picker.host(rng), 2, rng);
                return Request::Change(Operation::Move(share_out(&bins, || units(rng))));
            }
            40..55 if hosts == 1 => picker.bins_on(0, 2, rng),
            40..55 => picker.bins_apart(rng.random_range(2..=hosts.min(8)), rng),
            _ => {
                return Request::Look(picker.bins_on(
                    picker.host(rng),
                    rng.random_range(1..=4),
                    rng,
                ));
            }
        };
        Request::Change(Operation::Transfer(share_out(&bins, || units(rng))))
    }

    fn choose_job(picker: &Picker, staffed: &[u8], serial: Serial, rng: &mut impl Rng) -> Self {
        let mut hosts = std::iter::repeat_with(|| picker.host(rng));
        let host = hosts.find(|&host| staffed[usize::from(host)] > 0).expect("it never ends");
        let index = match rng.random_ratio(1, 10) {
            true => OVERFLOW,
            false => rng.random_range(0..staffed[usize::from(host)]),
        };
        let bins = picker.bins_on(host, 2, rng);
        let (from, to) = (bins[0].index, bins[1].index);
        let job =
            Job { serial, from, to, units: units(rng), host: None, order: None, room_of: None };
        Request::Submit(QueueId { host, index }, job)
    }

    /// Sends a few of the jobs to the rush queue.
    pub fn sometimes_rushed(self, rng: &mut impl Rng) -> Self {
        match self {
            Self::Submit(QueueId { host, .. }, job) if rng.random_ratio(1, JOBS_PER_RUSH) => {
                Self::Submit(RUSH, Job { host: Some(host), ..job })
            }
            request => request,
        }
    }
}

fn units(rng: &mut impl Rng) -> i8 {
    rng.random_range(1..=10)
}

pub fn queue_of(configuration: &Configuration, worker: u32) -> QueueId {
    let index = (configuration.rank_of(worker) % usize::from(QUEUES)) as u8;
    QueueId { host: configuration.home_of(worker), index }
}

/// For each host, how many of its queues have a worker.
pub fn staffed(configuration: &Configuration, hosts: usize) -> Vec<u8> {
    let mut staffed = vec![0; hosts];
    for QueueId { host, index } in
        (0..configuration.workers).map(|worker| queue_of(configuration, worker))
    {
        staffed[usize::from(host)] = staffed[usize::from(host)].max(index + 1);
    }
    staffed
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::warehouse::{Shape, Skew};

    #[test]
    fn requests_keep_the_mix_and_jobs_go_only_where_a_worker_is() {
        let configuration = Configuration { workers: 3, bystanders: 0, homes: vec![5, 0] };
        let staffed = staffed(&configuration, 8);
        assert_eq!(staffed, [1, 0, 0, 0, 0, 2, 0, 0]);
        let picker = Picker { shape: Shape { bins: 800, hosts: 8 }, skew: Skew::Host, seed: 1 };
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut counts = [0_i32; 5];
        for _ in 0..60_000 {
            let sort =
                match Request::choose(&picker, &staffed, || Serial { worker: 0, count: 0 }, rng) {
                    Request::Submit(QueueId { host: 0 | 5, index: OVERFLOW }, _) => 0,
                    Request::Submit(QueueId { host, index }, _) => {
                        assert!(index < staffed[usize::from(host)]);
                        1
                    }
                    Request::Change(Operation::Move(_)) => 2,
                    Request::Change(_) => 3,
                    Request::Look(_) => 4,
                };
            counts[sort] += 1;
        }
        let expected = [2_000, 18_000, 20_000, 15_000, 5_000];
        assert!(counts.iter().zip(expected).all(|(n, m)| (n - m).abs() < 400), "{counts:?}");
    }
}
