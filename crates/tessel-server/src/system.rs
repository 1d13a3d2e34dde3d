//! What a node asks of its machine.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use tessel_base::{MachineTime, Time};
use tessel_wire::status::ProcessStatus;

use crate::NodeError;

/// Lets this process open as many files as the system allows it.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
}

/// Whether a node may spend CPU to save time. On a small machine that would come out of its workers'.
pub(crate) fn has_cores_to_spare() -> bool {
    cores() >= 8
}

/// How many cores this process may count on.
pub(crate) fn cores() -> usize {
    // A container that has only been promised a share of its machine still sees every core.
    let share = std::env::var("TESSEL_CORES").ok().and_then(|cores| cores.parse().ok());
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    cores.min(share.unwrap_or(cores))
}

/// Confines this thread to `core`.
pub(crate) fn settle_on(core: usize) -> Result<(), NodeError> {
    let mut cores = CpuSet::new();
    if core < CpuSet::MAX_CPU {
        cores.set(core);
    }
    sched_setaffinity(None, &cores).map_err(|_| NodeError::NoSuchCore(core))
}

/// Checks on a spare thread that `core` can be used. The event loop is pinned only once the node is
/// a member, which would be late to fail.
pub fn check_core(core: usize) -> Result<(), NodeError> {
    let trial = std::thread::Builder::new().spawn(move || settle_on(core))?;
    trial.join().expect("setting an affinity does not panic")
}

pub(crate) fn file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// What this process has used. Its memory is zero where there is no `/proc`.
pub(crate) fn process_status() -> ProcessStatus {
    let cpu = clock_gettime(ClockId::ProcessCPUTime);
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages: u64 = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0);
    ProcessStatus {
        cpu_us: (cpu.tv_sec * 1_000_000 + cpu.tv_nsec / 1_000) as u64,
        rss_bytes: pages * rustix::param::page_size() as u64,
    }
}

/// Has the C library's allocator give the system what has been freed. Only glibc needs telling.
#[allow(unsafe_code)]
pub(crate) fn trim_heap() {
    // SAFETY: any thread may call it at any time, and it touches only what has been freed.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Reads the clocks that timers go by. `at` is the monotonic time.
pub(crate) fn machine_time(at: Time) -> MachineTime {
    let uptime: Duration = clock_gettime(ClockId::Boottime).try_into().unwrap_or_default();
    MachineTime { wall: SystemTime::now().into(), boot: Time(0) + uptime, at }
}

pub(crate) fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the system has a source of randomness")
}

/// Resolves `address` to at least one socket address. It may block. IPv4 comes first, so that a
/// node that listens on a name and a peer that dials it agree.
pub(crate) fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    let mut found: Vec<_> = address.to_socket_addrs()?.collect();
    found.sort_by_key(SocketAddr::is_ipv6);
    if found.is_empty() {
        return Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address"));
    }
    Ok(found)
}

/// A trial's setting.
pub fn fo(name: char) -> bool {
    static ALL: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    ALL.get_or_init(|| std::env::var("FO").unwrap_or_default()).contains(name)
}
