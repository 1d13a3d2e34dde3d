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
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};
use std::{fmt, mem, process, thread};

use parking_lot::Mutex;
use tessel_process::LivenessLock;

use super::Link;
use crate::handle::holding::Opaque;
use crate::per_process::PerProcess;

static ALL: PerProcess<Mutex<Vec<Weak<Anchor>>>> = PerProcess::new();
static IS_EXITING: AtomicBool = AtomicBool::new(false);
/// A signal's handler may call `exit` on a thread that has the list locked.
const LOCK_PATIENCE: Duration = Duration::from_millis(100);
/// When the exit hook began to end the sessions.
static LAST_GOODBYES: OnceLock<Instant> = OnceLock::new();
/// How long an exit waits for those goodbyes. They take no time, unless a signal's handler has called
/// `exit` on a thread that has a session locked.
const EXIT_PATIENCE: Duration = Duration::from_secs(5);

/// Dropping this ends the session.
pub(crate) struct Anchor {
    link: AssertUnwindSafe<Arc<Link>>,
    /// A forked child inherits handles, but must not speak for its parent.
    process: u32,
    is_lingering: AtomicBool,
    /// See [`Holder::keep_with_session`](crate::binding::Holder::keep_with_session).
    pub(crate) companion: OnceLock<Arc<dyn Opaque>>,
}

impl Anchor {
    pub(crate) fn new(link: &Arc<Link>) -> Arc<Self> {
        tessel_process::at_exit(end_all);
        let anchor = Arc::new(Self {
            link: AssertUnwindSafe(link.clone()),
            process: process::id(),
            is_lingering: false.into(),
            companion: OnceLock::new(),
        });
        link.anchor.get_or_init(|| Arc::downgrade(&anchor));
        if let Some(mut all) = ALL.get().try_lock_for(LOCK_PATIENCE) {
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

/// Whether [`prepare_to_exit`] has been called.
pub(crate) fn is_exiting() -> bool {
    IS_EXITING.load(Ordering::SeqCst)
}

/// Whether the sessions that held this process's handles may have said goodbye.
pub(crate) fn may_have_left() -> bool {
    is_exiting() || LAST_GOODBYES.get().is_some()
}

/// Holds up a call that the exit hook has cut short, so that the process ends first. A program that
/// saw the failure might panic or abort, and so change its exit status.
pub(crate) fn wait_if_exiting() {
    if let Some(began) = LAST_GOODBYES.get() {
        thread::sleep((2 * EXIT_PATIENCE).saturating_sub(began.elapsed()));
    }
}

/// Says that the process will use no handle again. Sessions that linger end now, and no more will.
pub fn prepare_to_exit() {
    IS_EXITING.store(true, Ordering::SeqCst);
    end_some(&own_anchors(), |anchor| anchor.is_lingering.load(Ordering::SeqCst));
}

fn end_all() {
    // A child of `vfork` has no sessions, and must change nothing in the memory that it shares.
    if is_exiting() || own_anchors().is_empty() {
        return;
    }
    let began = LAST_GOODBYES.get_or_init(Instant::now);
    // To drop the last share of one would end its session, even if that has an heir.
    let all = &*own_anchors().leak();
    // This thread's local values have been destroyed, and the calls' wakers may need theirs.
    let ending = thread::Builder::new().spawn(|| end_some(all, |it| !it.link.may_have_heir()));
    while ending.as_ref().is_ok_and(|it| !it.is_finished()) && began.elapsed() < EXIT_PATIENCE {
        thread::sleep(Duration::from_micros(100));
    }
}

/// Other threads may still be running, and could use one session's handles through another. So all
/// the sessions refuse calls before any says goodbye.
fn end_some(all: &[Arc<Anchor>], is_chosen: impl Fn(&Anchor) -> bool) {
    all.iter().for_each(|anchor| anchor.link.worker.end_calls());
    all.iter().filter(|anchor| is_chosen(anchor)).for_each(|anchor| anchor.end());
}

/// The sessions that this process has opened, and not those that it has inherited.
fn own_anchors() -> Vec<Arc<Anchor>> {
    let listed = ALL.if_made().and_then(|all| Some(all.try_lock_for(LOCK_PATIENCE)?.clone()));
    let mut all = Vec::from_iter(listed.iter().flatten().filter_map(Weak::upgrade));
    all.retain(|anchor| anchor.process == process::id());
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
