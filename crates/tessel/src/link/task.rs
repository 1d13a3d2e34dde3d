//! The task that serves a link: it reconnects, runs the timers, and finishes the reads and writes that
//! one step could not.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use futures_util::stream::FuturesUnordered;
use socket2::Socket;
use tessel_base::Time;
use tessel_wire::HostId;
use tokio::io::Interest;
use tokio::task::JoinHandle;
use tokio::time::{sleep, sleep_until};
use tokio::{runtime, select};

use super::detour::await_detour;
use super::dial::{Dialled, await_return, backoff};
use super::inbox::listen;
use super::socket::watch;
use super::{Link, Routes};
use crate::Result;

/// A connection that ends sooner than this counts as a failure, so that a node that accepts and
/// then hangs up is not dialled in a tight loop.
const SETTLED: Duration = Duration::from_millis(200);

/// Makes the first connection, and starts the task. It ends once the link is closed.
pub(crate) async fn start(link: Arc<Link>, routes: Routes) -> Result<JoinHandle<()>> {
    let first = routes.dial().await?;
    let (spawner, routes) = (link.clone(), Arc::new(routes));
    // If the runtime is shut down, calls must fail rather than wait for ever.
    let served =
        scopeguard::guard((link, routes), |(link, routes)| match link.outlasts_runtime() {
            true => linger(link, routes),
            false => link.close(),
        });
    let task = tokio::spawn(async move { serve(&served.0, &served.1, first).await });
    *spawner.task.lock() = Some(task.abort_handle());
    Ok(task)
}

async fn serve(link: &Arc<Link>, routes: &Routes, first: Dialled) {
    select! {
        biased;
        () = seldom(stay_connected(link, routes, first)) => {}
        never = flush_when_due(link) => match never {},
    }
}

/// Serves a session that has outlasted its runtime, from a thread of its own. Its last handles are usually
/// dropped a moment later, and the old connection can still carry a goodbye, so that is left open at first.
fn linger(link: Arc<Link>, routes: Arc<Routes>) {
    const GRACE: Duration = Duration::from_secs(1);
    let is_closed = |link: &Link| link.outbox.lock().closing;
    link.then_flush(|| link.worker.end_calls());
    let take_over = move || {
        let began = Instant::now();
        while began.elapsed() < GRACE && !is_closed(&link) {
            thread::sleep(GRACE / 50);
        }
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let resumed = link.clone();
        let task = runtime.spawn(async move {
            resumed.then_flush(|| resumed.disconnected());
            let first = reconnect(&resumed, &routes, None, false, 0).await;
            serve(&resumed, &routes, first).await
        });
        *link.task.lock() = Some(task.abort_handle());
        if !is_closed(&link) {
            _ = runtime.block_on(task);
        }
        io::Result::Ok(())
    };
    if let Err(error) = thread::Builder::new().name("tessel-linger".into()).spawn(take_over) {
        tracing::warn!(
            "could not start a thread, so handles may keep more than they need: {error}"
        );
    }
}

/// Flushes after the tasks that were ready have run, so that their messages share a write.
async fn flush_when_due(link: &Link) -> Infallible {
    let mut timer = pin!(sleep(Duration::ZERO));
    let mut armed = Time::default();
    loop {
        select! {
            biased;
            () = &mut timer, if armed != Time::NEVER => {
                armed = Time::NEVER;
                link.outbox.lock().alarm = armed;
            }
            () = link.has_work.notified() => {}
        }
        link.flush();
        let alarm = link.outbox.lock().alarm;
        if alarm != armed {
            armed = alarm;
            // A timer that is only reset to a later time still wakes the runtime at the earlier.
            timer.set(match link.instant(alarm) {
                Some(at) => sleep_until(at.into()),
                None => sleep(Duration::MAX),
            });
        }
    }
}

/// A worker that has had to move goes back to its first node when it can, since that is the one
/// it was put next to.
async fn stay_connected(link: &Arc<Link>, routes: &Routes, first: Dialled) {
    let mut home = first.1.clone().filter(|_| !routes.is_inside());
    let (mut dialled, mut failures, mut lost_at_home) = (first, 0, None);
    let mut is_detour = false;
    loop {
        let (began, (connection, address)) = (Instant::now(), dialled);
        let way_back = await_home(link, routes, &mut home, address.as_deref(), lost_at_home);
        let current = address.as_deref().filter(|_| !routes.is_inside());
        let has_just_moved = std::mem::take(&mut is_detour);
        let detour = current.map(|current| await_detour(link, routes, current, has_just_moved));
        let socket = connection.socket().clone();
        let elsewhere = async {
            select! {
                biased;
                Err(error) = unclog(link, &socket) => Err(error),
                back = way_back => {
                    lost_at_home = None;
                    Ok(back)
                }
                Some((other, host)) = OptionFuture::from(detour) => {
                    tracing::info!(address, %host, "leaving a node that cannot reach a host");
                    lost_at_home.get_or_insert(host);
                    is_detour = true;
                    Ok(other)
                }
            }
        };
        link.connected(&connection, address.clone());
        let moved = select! {
            biased;
            Err(error) = listen(link, routes, connection) => Err(error),
            moved = elsewhere => moved,
        };
        drop(socket);
        let stalled = link.then_flush(|| link.disconnected());
        if link.outbox.lock().closing {
            return;
        }
        failures = if began.elapsed() < SETTLED { failures + 1 } else { 0 };
        dialled = match moved {
            Ok(dialled) => dialled,
            Err(error) => {
                tracing::debug!(address, "lost the connection to a node: {error}");
                // Boxed, so that a task that never needs to dial stays small.
                Box::pin(reconnect(link, routes, address, stalled, failures)).await
            }
        };
    }
}

/// Connects to the node at `home`, once that is another than the `current` one and takes workers.
async fn await_home(
    link: &Link,
    routes: &Routes,
    home: &mut Option<String>,
    current: Option<&str>,
    lost: Option<HostId>,
) -> Dialled {
    loop {
        let away_from = home.clone().filter(|home| Some(&**home) != current);
        let way_back =
            away_from.as_ref().map(|home| Box::pin(await_return(&routes.resolver, home, lost)));
        select! {
            biased;
            () = link.destination.1.notified() => *home = Some(link.destination.0.lock().clone()),
            Some(back) = OptionFuture::from(way_back) => return (back, home.clone()),
        }
    }
}

async fn reconnect(
    link: &Link,
    routes: &Routes,
    lost: Option<String>,
    stalled: bool,
    failures: u32,
) -> Dialled {
    if std::env::var("FO").is_ok_and(|it| it.contains('d')) {
        sleep(Duration::from_millis(100 + super::random() % 300)).await;
    }
    if failures > 1 {
        sleep(backoff(failures)).await;
    }
    routes.redial(&link.fallbacks(), lost, stalled, failures).await
}

/// Polls `work` only when `work` itself has been woken. A worker sleeps between responses, so
/// everything that it polls needlessly is a cache miss.
async fn seldom<T>(work: impl Future<Output = T>) -> T {
    FuturesUnordered::from_iter([work]).next().await.expect("there is one")
}

async fn unclog(link: &Link, socket: &Socket) -> io::Result<Infallible> {
    loop {
        link.is_backed_up.notified().await;
        let watched = watch(socket.try_clone()?, Interest::WRITABLE)?;
        _ = watched.writable().await?;
        link.flush();
    }
}
