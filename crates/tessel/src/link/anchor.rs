//! Keeping a session for as long as the program has a connection or a handle that needs it.
//!
//! A handle keeps its variable even after its connection has been closed or dropped, or its runtime
//! has been shut down. The session then *lingers*: it makes no more calls, but stays connected and
//! goes on holding. It says goodbye once the last of those handles is dropped, or the process exits.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;
use std::{fmt, mem, process};

use parking_lot::Mutex;

use super::Link;

static LINGERING: Mutex<Vec<Weak<Anchor>>> = Mutex::new(Vec::new());
static IS_EXITING: AtomicBool = AtomicBool::new(false);
/// A forked child may have inherited the list while it was locked.
const LOCK_PATIENCE: Duration = Duration::from_millis(100);

/// Dropping this ends the session.
pub(crate) struct Anchor {
    link: AssertUnwindSafe<Arc<Link>>,
    /// A forked child inherits handles, but must not speak for its parent.
    process: u32,
}

impl Anchor {
    pub(crate) fn new(link: &Arc<Link>) -> Arc<Self> {
        let anchor =
            Arc::new(Self { link: AssertUnwindSafe(link.clone()), process: process::id() });
        link.anchor.get_or_init(|| Arc::downgrade(&anchor));
        anchor
    }

    /// Whether the session has to outlast its connection, which has one share of this.
    pub(crate) fn is_needed(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1 && !is_exiting()
    }

    /// Notes that the connection has gone. The session lingers if it is needed, and otherwise ends.
    pub(crate) fn let_go(self: &Arc<Self>) {
        if self.is_needed() { self.end_at_exit() } else { self.end() }
    }

    fn end_at_exit(self: &Arc<Self>) {
        static HOOK: Once = Once::new();
        extern "C" fn at_exit() {
            prepare_to_exit();
        }
        HOOK.call_once(|| tessel_node::at_exit(at_exit));
        if let Some(mut all) = LINGERING.try_lock_for(LOCK_PATIENCE) {
            all.retain(|anchor| anchor.strong_count() > 0);
            all.push(Arc::downgrade(self));
        }
    }

    fn end(&self) {
        if self.process != process::id() {
            return mem::forget(self.link.clone());
        }
        self.link.close();
        self.link.task.lock().take().inspect(|task| task.abort());
    }
}

impl Link {
    /// Notes that the runtime which served the link has gone, and returns whether the session has to
    /// linger. A call may still have a share of the connection, so that need not have gone yet.
    pub(super) fn outlasts_runtime(&self) -> bool {
        if self.outbox.lock().closing || is_exiting() {
            return false;
        }
        self.anchor.get().and_then(Weak::upgrade).inspect(Anchor::end_at_exit).is_some()
    }
}

/// Whether [`prepare_to_exit`] has been called.
pub(crate) fn is_exiting() -> bool {
    IS_EXITING.load(Ordering::SeqCst)
}

/// Says that the process will use no handle again. Sessions that linger end now, and no more will.
pub fn prepare_to_exit() {
    IS_EXITING.store(true, Ordering::SeqCst);
    let all = LINGERING.try_lock_for(LOCK_PATIENCE).map(|mut all| mem::take(&mut *all));
    all.iter().flatten().filter_map(Weak::upgrade).for_each(|anchor| anchor.end());
}

impl Drop for Anchor {
    fn drop(&mut self) {
        self.end();
    }
}

impl fmt::Debug for Anchor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Anchor").finish_non_exhaustive()
    }
}
