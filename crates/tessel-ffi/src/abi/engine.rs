//! The runtime that serves one client, and which thread runs it.
//!
//! To wake a thread costs about as much CPU as a whole transaction. So a thread that waits in
//! `tessel_next` runs the runtime itself, and a node's answer wakes only that thread. The client's
//! own *standby* thread runs it whenever no one has come to wait lately. That is always so under an
//! event loop, and is so in any client that is idle.
//!
//! Tokio lets one thread run the runtime at a time, and hands it to another that is waiting. So it
//! does not matter for correctness which has it, and it is never left for more than two [`TICK`]s.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use parking_lot::RwLock;
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio::select;
use tokio::sync::Notify;

/// How often the standby checks that callers are still coming.
const TICK: Duration = Duration::from_millis(10);

pub struct Engine {
    /// None once it has been shut down.
    runtime: RwLock<Option<Runtime>>,
    handle: Handle,
    /// Whether a caller has begun to wait since the standby last checked.
    was_visited: AtomicBool,
    visited: Notify,
}

impl Engine {
    pub fn new() -> io::Result<Arc<Self>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Arc::new(Self {
            handle: runtime.handle().clone(),
            runtime: RwLock::new(Some(runtime)),
            was_visited: AtomicBool::new(false),
            visited: Notify::new(),
        }))
    }

    /// Starts the standby. The runtime runs `work`, and is shut down once that ends.
    pub fn start(
        self: &Arc<Self>,
        work: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        let engine = self.clone();
        let stand_by = move || {
            let mut work = pin!(engine.handle.spawn(work));
            while engine.run_until_visited(&mut work).is_none() {
                while engine.was_visited.swap(false, Ordering::SeqCst) {
                    thread::sleep(TICK);
                }
            }
            engine.runtime.write().take().into_iter().for_each(Runtime::shutdown_background);
        };
        thread::Builder::new().name("tessel-io".into()).spawn(stand_by).map(drop)
    }

    /// Lets this thread make timers and sockets.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.handle.enter()
    }

    /// Runs the runtime on this thread until `event` comes, or the runtime has been shut down. The
    /// event must come by the time that the engine's work ends.
    pub fn wait_for(&self, event: impl Future<Output = ()>) {
        if !self.was_visited.swap(true, Ordering::SeqCst) {
            self.visited.notify_one();
        }
        if let Some(runtime) = &*self.runtime.read() {
            runtime.block_on(event);
        }
    }

    /// Returns the result of `work`, or none if a caller may have come to run the runtime.
    fn run_until_visited<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let runtime = self.runtime.read();
        runtime.as_ref().expect("only the standby shuts it down").block_on(async {
            select! {
                biased;
                result = work => Some(result),
                () = self.visited.notified() => None,
            }
        })
    }
}
