//! Keeping a session for as long as the program has a connection or a handle that needs it.
//!
//! A handle keeps its variable even after its connection has been closed or dropped, or its runtime
//! has been shut down. The session then *lingers*: it makes no more calls, but stays connected and
//! goes on holding. It says goodbye once the last of those handles is dropped, or the process exits.
//!
//! A session whose connection is still open says goodbye at exit too. Otherwise only a node on its
//! own machine could tell that it had ended.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;
use std::{fmt, mem, process};

use parking_lot::Mutex;
use tessel_node::LivenessLock;

use super::Link;

static ALL: Mutex<Vec<Weak<Anchor>>> = Mutex::new(Vec::new());
static IS_EXITING: AtomicBool = AtomicBool::new(false);
/// A forked child may have inherited the list while it was locked.
const LOCK_PATIENCE: Duration = Duration::from_millis(100);

/// Dropping this ends the session.
pub(crate) struct Anchor {
    link: AssertUnwindSafe<Arc<Link>>,
    /// A forked child inherits handles, but must not speak for its parent.
    process: u32,
    is_lingering: AtomicBool,
}

impl Anchor {
    pub(crate) fn new(link: &Arc<Link>) -> Arc<Self> {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| tessel_node::at_exit(end_all));
        let anchor = Arc::new(Self {
            link: AssertUnwindSafe(link.clone()),
            process: process::id(),
            is_lingering: false.into(),
        });
        link.anchor.get_or_init(|| Arc::downgrade(&anchor));
        if let Some(mut all) = ALL.try_lock_for(LOCK_PATIENCE) {
            all.retain(|anchor| anchor.strong_count() > 0);
            all.push(Arc::downgrade(&anchor));
        }
        anchor
    }

    /// Whether the session has to outlast its connection, which has one share of this.
    pub(crate) fn is_needed(self: &Arc<Self>) -> bool {
        Arc::strong_count(self) > 1 && !is_exiting()
    }

    /// Notes that the connection has gone. The session lingers if it is needed, and otherwise ends.
    pub(crate) fn let_go(self: &Arc<Self>) {
        if self.is_needed() { self.linger() } else { self.end() }
    }

    fn linger(self: &Arc<Self>) {
        self.is_lingering.store(true, Ordering::SeqCst);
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
        self.anchor.get().and_then(Weak::upgrade).inspect(Anchor::linger).is_some()
    }

    /// Gives up this process's share of the liveness lock, and returns whether a forked child may
    /// still have one. Such a child, as when a program becomes a daemon, has the handles too.
    fn may_have_heir(&self) -> bool {
        self.liveness.iter().for_each(|lock| lock.release());
        self.liveness.is_none() || !LivenessLock::is_free(self.session.0)
    }
}

/// Whether the process is exiting, and so makes no more calls or connections.
pub(crate) fn is_exiting() -> bool {
    IS_EXITING.load(Ordering::SeqCst)
}

/// Says that the process will use no handle again. Sessions that linger end now, and no more will.
pub fn prepare_to_exit() {
    let lingers = |anchor: &&Arc<Anchor>| anchor.is_lingering.load(Ordering::SeqCst);
    refuse_calls().iter().filter(lingers).for_each(|anchor| anchor.end());
}

extern "C" fn end_all() {
    let all = refuse_calls();
    all.iter().filter(|anchor| !anchor.link.may_have_heir()).for_each(|anchor| anchor.end());
    // To drop the last share of one would end its session after all.
    mem::forget(all);
}

/// Returns this process's sessions. Other threads may still be running, and could use one session's
/// handles through another. So all of them refuse calls before any says goodbye.
fn refuse_calls() -> Vec<Arc<Anchor>> {
    IS_EXITING.store(true, Ordering::SeqCst);
    let listed = ALL.try_lock_for(LOCK_PATIENCE).map(|mut all| mem::take(&mut *all));
    let mut all = Vec::from_iter(listed.iter().flatten().filter_map(Weak::upgrade));
    all.retain(|anchor| anchor.process == process::id());
    all.iter().for_each(|anchor| anchor.link.worker.end_calls());
    all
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
