//! What makes the library pleasant to use: errors, keys, bytes and tracing.

use std::io;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tessel::{Attempt, Bytes, TMap, TVar, Tx};
use tracing::subscriber::DefaultGuard;
use tracing::{Instrument, Level};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::FmtSpan;
use tracing_subscriber::prelude::*;

use crate::support::*;

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the shelf is locked")]
struct Locked;

#[tokio::test]
async fn a_question_mark_takes_any_kind_of_error_and_applies_nothing() {
    let (tessel, _folder) = alone().await;
    let var = tessel.var(0).await.unwrap();
    let body = async |tx: &Tx, kind: &str| -> Attempt<()> {
        var.write(tx, 1)?;
        match kind {
            "own" => Err(Locked)?,
            "anyhow" => Err(anyhow::Error::from(Locked))?,
            "boxed" => Err(Box::<dyn std::error::Error + Send + Sync>::from(Locked))?,
            "context" => Err(anyhow::Error::from(Locked).context("while picking"))?,
            _ => Err("it is a holiday".to_owned())?,
        }
    };
    for kind in ["own", "anyhow", "boxed"] {
        let error = tessel.atomically(async |tx| body(tx, kind).await).await.unwrap_err();
        assert_eq!(error.downcast_ref(), Some(&Locked), "{kind}");
        let caught = tessel.atomically(async |tx| tx.catch(async |tx| body(tx, kind).await).await);
        assert_eq!(caught.await.unwrap(), Err(Locked), "{kind}");
    }
    for (kind, words) in
        [("context", "while picking: the shelf is locked"), ("text", "it is a holiday")]
    {
        let error = tessel.atomically(async |tx| body(tx, kind).await).await.unwrap_err();
        assert_eq!(format!("{:#}", anyhow::Error::from(error)), words);
    }
    assert_eq!(get(&tessel, &var).await, 0);
}

#[tokio::test]
async fn a_borrowed_key_finds_the_same_entry_as_an_owned_one() {
    let (tessel, _folder) = alone().await;
    let names: TMap<String, u32> = tessel.tmap().await.unwrap();
    let routes: TMap<Vec<u8>, u32> = tessel.tmap().await.unwrap();
    let found = tessel.atomically(async |tx| {
        names.insert(tx, "ann", 1).await?;
        routes.insert(tx, vec![1, 200], 2).await?;
        let owned = "ann".to_owned();
        Ok([
            names.get(tx, &owned).await?,
            names.get(tx, owned).await?,
            names.remove(tx, "ann").await?,
            routes.get(tx, &[1, 200][..]).await?,
        ])
    });
    assert_eq!(found.await.unwrap(), [1, 1, 1, 2].map(Some));
}

/// What this thread logs under one target, with a line for each span that closes.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<u8>>>);

impl Log {
    fn start(target: &str) -> (Self, DefaultGuard) {
        let log = Self::default();
        let writer = log.clone();
        let layer = tracing_subscriber::fmt::layer().with_writer(move || writer.clone());
        let layer = layer.with_ansi(false).with_span_events(FmtSpan::CLOSE);
        let filter = Targets::new().with_targets([(target, Level::DEBUG), ("shop", Level::DEBUG)]);
        (
            log,
            tracing::subscriber::set_default(
                tracing_subscriber::registry().with(layer).with(filter),
            ),
        )
    }

    fn take(&self) -> String {
        String::from_utf8(std::mem::take(&mut self.0.lock().unwrap())).unwrap()
    }
}

impl io::Write for Log {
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
    let (tessel, _folder) = alone().await;
    let (log, _guard) = Log::start("tessel::bloat");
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
    let (tessel, _folder) = alone().await;
    let stock = tessel.counter(0).await.unwrap();
    let (log, _guard) = Log::start("tessel::transaction");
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
