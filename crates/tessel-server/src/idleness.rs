//! Whether the cores that a node may use are idle enough for more of its threads.
//!
//! Lending costs a node a fifth more CPU time. On a machine that is nearly full, that comes out of the workers'.
//! Among thousands of workers a quarter of the cores stay idle even then: journal/cores-of-a-node.md.

use std::fs;
use std::time::{Duration, Instant};

use rustix::thread::CpuSet;

const READ_EVERY: Duration = Duration::from_millis(250);
/// A reading that is older than this says too little of the present.
const STALE: Duration = Duration::from_secs(1);
/// There is room once the first of these shares of the cores' time is idle, and until the second is not.
const IDLE_TO_BEGIN: f64 = 0.4;
const IDLE_TO_GO_ON: f64 = 0.3;

/// See the [module](self).
#[derive(Default)]
pub struct Idleness {
    last: Option<(Instant, Ticks)>,
    has_room: bool,
}

/// How long some cores have been idle, and how long they have been up.
type Ticks = (u64, u64);

impl Idleness {
    /// It says no until it has been asked for a while, and where there is no `/proc`.
    pub fn has_room(&mut self, cores: &CpuSet, now: Instant) -> bool {
        if self.last.is_none_or(|(at, _)| now >= at + READ_EVERY) {
            self.note(ticks(&fs::read_to_string("/proc/stat").unwrap_or_default(), cores), now);
        }
        self.has_room
    }

    fn note(&mut self, (idle, all): Ticks, now: Instant) {
        let least = if self.has_room { IDLE_TO_GO_ON } else { IDLE_TO_BEGIN };
        let before = self.last.replace((now, (idle, all))).filter(|&(at, _)| now < at + STALE);
        self.has_room = before.is_some_and(|(_, before)| {
            idle.saturating_sub(before.0) as f64 > least * all.saturating_sub(before.1) as f64
        });
    }
}

/// Sums the lines of `/proc/stat` for these cores. Time that a hypervisor has stolen is not idle.
fn ticks(stat: &str, cores: &CpuSet) -> Ticks {
    let of_core = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        let times = Vec::from_iter(times.split(' ').take(8).map_while(|it| it.parse::<u64>().ok()));
        Some((times.get(3..5)?.iter().sum::<u64>(), times.iter().sum::<u64>()))
    };
    stat.lines().filter_map(of_core).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1))
}

#[test]
fn only_the_nodes_own_cores_count() {
    let stat =
        "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu1 1 0 1 4 2 0 0 3 1 0\nintr 7";
    let mut cores = CpuSet::new();
    cores.set(1);
    assert_eq!(ticks(stat, &cores), (6, 11));
    assert_eq!(ticks("", &cores), (0, 0));
}

#[test]
fn there_is_room_while_enough_of_the_latest_time_was_idle() {
    let (mut idleness, mut now, mut sum) = (Idleness::default(), Instant::now(), (0, 0));
    let mut after = |time, idle_percent| {
        (now, sum) = (now + time, (sum.0 + idle_percent, sum.1 + 100));
        idleness.note(sum, now);
        idleness.has_room
    };
    let answers = [90, 35, 45, 35, 25, 35, 45].map(|percent| after(READ_EVERY, percent));
    assert_eq!(answers, [false, false, true, true, false, false, true]);
    assert!(!after(STALE, 90));
}
