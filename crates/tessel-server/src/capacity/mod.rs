//! The thread that measures the node's disk and memory, and tells the core when either is nearly
//! full. It looks more often as less is left.

mod memory;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use tessel_io::disk::DiskEvent;
use tessel_io::{Fullness, Input};
use tessel_store::{DiskGauge, LEAST_FREE_BYTES};
use tessel_wire::capacity::{Headroom, Resource};

pub use self::memory::MemoryGauge;
use crate::mailbox::{Mail, Mailbox};
use crate::system;

/// More than a node can store in a second.
const FASTEST_GROWTH_BYTES: f64 = 2e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A disk that stays full for this long is exhausted. A snapshot that does not fit fills it only briefly.
const EXHAUSTED_AFTER: Duration = Duration::from_secs(1);
/// The memory that is kept for requests and log entries on their way.
const WORKING_BYTES: u64 = 64 << 20;
/// Data takes at most about this many times as much memory as disk. Any more of the process's
/// memory is taken to belong to the program that the node is in.
const MEMORY_PER_STORED_BYTE: u64 = 8;

fn working_bytes(free_bytes: u64, rss_bytes: u64) -> u64 {
    WORKING_BYTES.min(free_bytes.saturating_add(rss_bytes) / 4)
}

impl MemoryGauge {
    /// Whether the process has too little memory left to work as a node at all.
    pub fn is_used_up(&self) -> bool {
        let rss = system::process_status().rss_bytes;
        self.free_bytes(rss).is_some_and(|free| free < working_bytes(free, rss))
    }
}

/// How a node's process gets its memory.
#[derive(Clone, Copy, Debug)]
pub struct Memory {
    /// The most that the process may use, if its machine and its container would allow more.
    pub limit_bytes: Option<u64>,
    /// Has the allocator give the system what has been freed. The default suits the C library's.
    pub give_back: fn(),
}

impl Default for Memory {
    fn default() -> Self {
        Self { limit_bytes: None, give_back: system::trim_heap }
    }
}

/// See the [module](self). The thread ends when this is dropped.
pub struct Capacity {
    latest: Arc<Mutex<Vec<Headroom>>>,
    vacated_bytes: Arc<AtomicU64>,
    _stop: mpsc::Sender<()>,
}

impl Capacity {
    /// The first measurement is made at once, so a node that starts full accepts no growth.
    pub fn watch(disk: DiskGauge, memory: Memory, mailbox: Arc<Mailbox>) -> io::Result<Self> {
        let (latest, vacated_bytes) = (Arc::<Mutex<_>>::default(), Arc::<AtomicU64>::default());
        let mut watcher = Watcher {
            disk,
            memory: MemoryGauge::new(Path::new("/"), memory.limit_bytes),
            give_back: memory.give_back,
            give_back_at: Instant::now(),
            full_since: None,
            reported: Fullness::Roomy,
            latest: latest.clone(),
            vacated_bytes: vacated_bytes.clone(),
            mailbox,
        };
        let (mut pause, (stop, stopped)) = (watcher.look(), mpsc::channel());
        thread::Builder::new().name("tessel-capacity".into()).spawn(move || {
            while stopped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                pause = watcher.look();
            }
        })?;
        Ok(Self { latest, vacated_bytes, _stop: stop })
    }

    /// Notes how much memory the variables have given up.
    pub fn set_vacated(&self, bytes: u64) {
        self.vacated_bytes.store(bytes, Ordering::Relaxed);
    }

    pub fn latest(&self) -> Vec<Headroom> {
        self.latest.lock().expect("nothing panics under this lock").clone()
    }
}

struct Watcher {
    disk: DiskGauge,
    memory: MemoryGauge,
    give_back: fn(),
    give_back_at: Instant,
    full_since: Option<Instant>,
    reported: Fullness,
    latest: Arc<Mutex<Vec<Headroom>>>,
    vacated_bytes: Arc<AtomicU64>,
    mailbox: Arc<Mailbox>,
}

#[derive(Clone, Copy)]
struct MemoryUse {
    headroom: Headroom,
    /// The most memory that the node could have.
    room_bytes: u64,
    is_strained: bool,
}

impl Watcher {
    /// Measures, tells the core what it must know, and returns how long to wait before the next look.
    fn look(&mut self) -> Duration {
        let (now, mut memory) = (Instant::now(), self.measure_memory());
        if memory.is_some_and(|it| it.headroom.is_short()) && self.give_back_at <= now {
            (self.give_back)();
            (self.give_back_at, memory) = (now + LONGEST_PAUSE, self.measure_memory());
        }
        let disk = self.disk.measure(memory.map_or(u64::MAX, |it| it.room_bytes));
        for host in self.disk.snapshots_wanted(disk.is_some_and(Headroom::is_short), now) {
            self.mailbox.post(Mail::Input(Input::Disk(DiskEvent::WantSnapshot(host))));
        }
        let is_full = disk.is_some_and(|disk| disk.free_bytes < LEAST_FREE_BYTES);
        self.full_since = is_full.then(|| self.full_since.unwrap_or(now));
        let all = Vec::from_iter(memory.map(|it| it.headroom).into_iter().chain(disk));
        let spare = all.iter().map(|it| it.spare_bytes()).min().unwrap_or(u64::MAX);
        self.report(all, memory.is_some_and(|it| it.is_strained), now);
        let lasts = Duration::from_secs_f64(spare as f64 / FASTEST_GROWTH_BYTES);
        lasts.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
    }

    /// The reserve includes half of what the node has now, since whatever changes during a snapshot, a backup or
    /// a collection is kept twice.
    fn measure_memory(&self) -> Option<MemoryUse> {
        let rss = system::process_status().rss_bytes;
        let free_bytes = self.memory.free_bytes(rss)?;
        let own = rss.min(MEMORY_PER_STORED_BYTE * self.disk.stored_bytes());
        let reserve = own / 2 + working_bytes(free_bytes, rss);
        // Scattered deletions leave holes that the system does not get back, and that new data may fill. It may
        // also be of other sizes, so the holes stand in for too little of the reserve to cause a strain.
        let holes = self.vacated_bytes.load(Ordering::Relaxed).min(reserve / 4);
        Some(MemoryUse {
            headroom: Headroom {
                resource: Resource::Memory,
                free_bytes,
                reserve_bytes: reserve - holes,
            },
            room_bytes: free_bytes.saturating_add(own),
            is_strained: free_bytes < reserve / 2,
        })
    }

    fn report(&mut self, all: Vec<Headroom>, is_strained: bool, now: Instant) {
        let short = all.iter().find(|it| it.is_short());
        let fullness = match self.full_since {
            Some(since) if now - since >= EXHAUSTED_AFTER => Fullness::Exhausted,
            _ if is_strained => Fullness::Strained,
            _ => short.map_or(Fullness::Roomy, |it| Fullness::Short(it.resource)),
        };
        *self.latest.lock().expect("nothing panics under this lock") = all;
        if std::mem::replace(&mut self.reported, fullness) == fullness {
            return;
        }
        match fullness {
            Fullness::Roomy => tracing::info!("there is room again"),
            Fullness::Short(it) => tracing::warn!("the {it} is nearly full"),
            Fullness::Strained => tracing::warn!(
                "the memory is all but full, so snapshots end and writers are slowed"
            ),
            Fullness::Exhausted => tracing::warn!("the disk is full, so other nodes take over"),
        }
        self.mailbox.post(Mail::Input(Input::Fullness(fullness)));
    }
}
