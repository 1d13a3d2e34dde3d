//! What the library logs through `tracing`.
//!
//! These tests have a process of their own. `tracing` decides once, for the whole process, whether
//! a span or an event is wanted, and may ask only the thread that reaches it first. So a test
//! without a subscriber could turn a span off for a test that has one.

#[path = "library/support.rs"]
#[allow(dead_code, reason = "these tests need little of it")]
mod support;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};
use support::*;
use tessel::{Bytes, TVar};
use tracing::subscriber::DefaultGuard;
use tracing::{Instrument, Level};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::prelude::*;

#[derive(Debug, thiserror::Error)]
#[error("the shelf is locked")]
struct Locked;

/// What this thread logs under one target, with a line for each span that closes. Every test here
/// starts one before it does anything else, and they take turns.
struct Log {
    lines: Lines,
    _subscriber: DefaultGuard,
    _turn: MutexGuard<'static, ()>,
}

impl Log {
    fn start(target: &str) -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let lines = Lines::default();
        let writer = lines.clone();
        let layer = tracing_subscriber::fmt::layer().with_writer(move || writer.clone());
        let layer = layer.with_ansi(false).with_span_events(FmtSpan::CLOSE);
        let filter = Targets::new().with_targets([(target, Level::DEBUG), ("shop", Level::DEBUG)]);
        let subscriber = tracing_subscriber::registry().with(layer).with(filter);
        Self { lines, _subscriber: tracing::subscriber::set_default(subscriber), _turn }
    }

    fn take(&self) -> String {
        String::from_utf8(std::mem::take(&mut self.lines.0.lock().unwrap())).unwrap()
    }
}

#[derive(Clone, Default)]
struct Lines(Arc<Mutex<Vec<u8>>>);

impl io::Write for Lines {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_large_vec_of_bytes_draws_one_warning_and_bytes_reads_what_it_stored() {
    #[derive(Serialize, Deserialize)]
    struct Photo<T> {
        pixels: T,
    }
    let log = Log::start("tessel::bloat");
    let (tessel, _folder) = alone().await;
    let pixels = vec![200u8; 10_000];
    tessel.var(Photo { pixels: Bytes::from(pixels.clone()) }).await.unwrap();
    tessel.var(Photo { pixels: vec![200u32; 10_000] }).await.unwrap();
    tessel.var(Photo { pixels: vec![200u8; 100] }).await.unwrap();
    assert_eq!(log.take(), "");

    let photo = tessel.var(Photo { pixels: pixels.clone() }).await.unwrap();
    let warning = log.take();
    assert!(warning.contains("takes 20011 bytes and could take 10011"), "{warning}");
    tessel.var(Photo { pixels: pixels.clone() }).await.unwrap();
    assert_eq!(log.take(), "");

    let mended: TVar<Photo<Bytes>> = photo.erase().cast().unwrap();
    assert_eq!(get(&tessel, &mended).await.pixels, pixels);
}

#[tokio::test]
async fn each_attempt_is_a_span_inside_its_transaction_and_its_caller() {
    let log = Log::start("tessel::transaction");
    let (tessel, _folder) = alone().await;
    let stock = tessel.counter(0).await.unwrap();
    log.take();
    let call = tessel.atomically(async |tx| {
        tracing::debug!(target: "shop", "in the body");
        stock.take(tx, 1).await
    });
    let restock = async {
        parked(&tessel, 1).await;
        tessel.atomically(async |tx| stock.add(tx, 1)).await
    };
    tokio::try_join!(call.instrument(tracing::debug_span!(target: "shop", "order")), restock)
        .unwrap();
    _ = tessel.atomically::<()>(async |_| Err(Locked)?).await;
    let log = log.take();
    for line in [
        "attempt{number=1 reason=First}: shop: in the body",
        "attempt{number=1 reason=First outcome=\"retried\"}",
        "attempt{number=2 reason=Woken outcome=\"returned\"}",
        "order:transaction{attempts=2 outcome=\"committed\"}",
        "attempt{number=1 reason=First outcome=\"failed\"}",
        "transaction{attempts=1 outcome=failed: the shelf is locked}",
    ] {
        assert!(log.contains(line), "no {line} in:\n{log}");
    }
}

#[tokio::test]
async fn a_transactions_span_names_the_key_of_its_conflict() {
    let log = Log::start("tessel::transaction");
    let (tessel, _folder) = alone().await;
    let prices = tessel.array(3, 1_u32).await.unwrap();
    let [steady, price] = [1, 2].map(|at| prices.at(at).unwrap());
    let (has_read, has_changed) = (&tokio::sync::Notify::new(), &tokio::sync::Notify::new());
    let order = tessel.atomically(async |tx| {
        let total = steady.read(tx).await? + price.read(tx).await?;
        if tx.attempt() == 1 {
            has_read.notify_one();
            has_changed.notified().await;
        }
        steady.write(tx, total)
    });
    let reprice = async {
        has_read.notified().await;
        tessel.atomically(async |tx| price.write(tx, 2)).await.map(|()| has_changed.notify_one())
    };
    tokio::try_join!(order, reprice).unwrap();
    let (log, line) =
        (log.take(), format!("conflicts=\"{}[2]\" attempts=2", prices.id().variable()));
    assert!(log.contains(&line), "no {line} in:\n{log}");
}
