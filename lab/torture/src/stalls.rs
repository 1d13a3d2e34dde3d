//! Detects stalls of the machine, so that they are not mistaken for broken promises.
//!
//! Two threads repeat trivial work: one sleeps, and one flushes a byte to the disk that the nodes
//! use. Neither touches Tessel, so if one is delayed, the machine has stalled.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::clock::{MILLISECOND, Nanos, now};

const REST: Nanos = 5 * MILLISECOND;
/// A shorter delay is ordinary, and Tessel must absorb it.
const STALL: Nanos = 25 * MILLISECOND;

pub struct Meter {
    /// The probes run while this lives.
    running: Arc<()>,
    probes: [JoinHandle<Vec<Range<Nanos>>>; 2],
}

impl Meter {
    pub fn start(run: &Path) -> io::Result<Self> {
        let (running, file) = (Arc::new(()), File::create(run.join("flush-probe"))?);
        let flush = move || _ = file.write_all_at(&[1], 0).and_then(|()| file.sync_data());
        Ok(Self { probes: [probe(&running, || ()), probe(&running, flush)], running })
    }

    /// Stops the probes, and returns the periods in which the machine stalled.
    pub fn stop(self) -> Vec<Range<Nanos>> {
        drop(self.running);
        self.probes.into_iter().flat_map(|probe| probe.join().expect("it does not panic")).collect()
    }
}

fn probe(running: &Arc<()>, step: impl Fn() + Send + 'static) -> JoinHandle<Vec<Range<Nanos>>> {
    let running = Arc::downgrade(running);
    thread::spawn(move || {
        let mut stalls = Vec::new();
        while running.strong_count() > 0 {
            let due = now() + REST;
            thread::sleep(Duration::from_nanos(REST));
            step();
            stalls.extend(Some(due..now()).filter(|late| late.end > late.start + STALL));
        }
        stalls
    })
}
