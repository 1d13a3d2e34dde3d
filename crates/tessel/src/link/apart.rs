//! A second connection, on a thread of its own, for work in bulk.
//!
//! To receive millions of records on the program's own runtime slows its other calls, even if they use other
//! connections. `journal/altering-maps.md` has the figures.

use std::thread;

use tokio::runtime;
use tokio::sync::oneshot;

use crate::Tessel;
use crate::handle::holding::list_as_escort;

/// Once this is dropped, the connection is closed and its thread ends.
pub(crate) struct Serving(#[expect(dead_code, reason = "it is only kept")] oneshot::Sender<()>);

/// Connects to the cluster of `first`, unless that fails.
pub(crate) async fn connect(first: &Tessel) -> Option<(Tessel, Serving)> {
    let routes = first.routes().and(&first.link().fallbacks());
    let ((connected, connection), (serving, is_over)) = (oneshot::channel(), oneshot::channel());
    let serve = async move {
        let Ok(tessel) = Tessel::start(routes, None).await else { return };
        // The program's handles must not come to depend on it.
        list_as_escort(&tessel.link().worker);
        _ = connected.send(tessel.clone());
        _ = is_over.await;
        tessel.close().await;
    };
    let run = move || {
        let runtime = runtime::Builder::new_current_thread().enable_all().build();
        runtime.map(|runtime| runtime.block_on(serve))
    };
    thread::Builder::new().name("tessel-apart".into()).spawn(run).ok()?;
    let second = connection.await.ok().filter(|it| it.cluster() == first.cluster())?;
    Some((second, Serving(serving)))
}
