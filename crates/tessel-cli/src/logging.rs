//! A node's log. Whoever logs never waits for standard error, which may be a full pipe or a stuck disk.
//!
//! Lines wait in memory for a thread that writes them. Those that find no room are dropped whole,
//! and the log says how many once it moves again.

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Context, Result};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::settings::LogFormat;

const MOST_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for its last lines.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// The log lines that are waiting to be written.
#[derive(Default)]
pub struct Spool {
    /// What each line begins with, if several nodes share one standard error.
    label: String,
    waiting: Mutex<Waiting>,
    changed: Condvar,
}

#[derive(Default)]
struct Waiting {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

/// If the node has a `name`, each line says so.
pub fn start(format: LogFormat, name: Option<String>) -> Result<Arc<Spool>> {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let wanted = std::env::var_os("TESSEL_LOG").unwrap_or_default();
    let filter =
        filter.parse(wanted.to_string_lossy().trim()).context("TESSEL_LOG is not valid")?;
    let label = name.map_or(String::new(), |name| match format {
        LogFormat::Text => format!("{name} "),
        LogFormat::Json => format!(r#""folder":"{name}","#),
    });
    let spool = Arc::new(Spool { label, ..Spool::default() });
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(spool.clone());
    match format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    let source = spool.clone();
    thread::Builder::new().name("tessel-stderr".into()).spawn(move || {
        loop {
            if let dropped @ 1.. = source.write_to(io::stderr()) {
                tracing::warn!(
                    dropped,
                    "lines were left out of this log, which was read too slowly"
                );
            }
        }
    })?;
    Ok(spool)
}

impl Spool {
    /// Waits a little for everything to be written.
    pub fn finish(&self) {
        let is_busy = |waiting: &mut Waiting| waiting.is_writing || !waiting.lines.is_empty();
        drop(self.changed.wait_timeout_while(self.lock(), LAST_WORDS, is_busy));
    }

    /// Waits for lines, and writes them. Returns how many others have been dropped.
    fn write_to(&self, mut out: impl Write) -> u64 {
        let waiting = self.changed.wait_while(self.lock(), |waiting| waiting.lines.is_empty());
        let Waiting { lines, dropped, .. } = mem::replace(
            &mut *waiting.unwrap_or_else(PoisonError::into_inner),
            Waiting { is_writing: true, ..Waiting::default() },
        );
        _ = out.write_all(&lines);
        self.lock().is_writing = false;
        self.changed.notify_all();
        dropped
    }

    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each write is one line.
impl Write for &Spool {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut waiting = self.lock();
        if waiting.lines.len() < MOST_BYTES {
            let (brace, rest) = line.split_at(usize::from(line.starts_with(b"{")));
            waiting.lines.extend([brace, self.label.as_bytes(), rest].into_iter().flatten());
            self.changed.notify_all();
        } else {
            waiting.dropped += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn lines_that_find_no_room_are_counted() {
    let (spool, line, mut written) = (Spool::default(), [b'\n'; MOST_BYTES / 4], Vec::new());
    (0..7).for_each(|_| (&spool).write_all(&line).unwrap());
    assert_eq!((spool.write_to(&mut written), written.len()), (3, MOST_BYTES));
}
