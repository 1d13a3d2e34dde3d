//! Once a process has read a type with a loss, it writes no record of that type.
//!
//! That memory belongs to the whole process. So these tests have a program of their own, and take turns.

mod fields;
mod floats;
mod moved;
mod table;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tessel::binding::forget_losses;
use tessel::{Dynamic, TVar, Tessel};
use tokio::sync::{Mutex, MutexGuard};

/// A cluster of one node, and a process that has lost nothing yet.
async fn alone() -> (Tessel, (TempDir, MutexGuard<'static, ()>)) {
    static TURN: Mutex<()> = Mutex::const_new(());
    let (folder, turn) = (tempfile::tempdir().unwrap(), TURN.lock().await);
    forget_losses();
    (Tessel::open(folder.path()).await.unwrap(), (folder, turn))
}

async fn get<T: Serialize + DeserializeOwned>(tessel: &Tessel, var: &TVar<T>) -> T {
    tessel.atomically(async |tx| var.read(tx).await).await.unwrap()
}

async fn typed<T>(tessel: &Tessel, stored: Dynamic) -> TVar<T> {
    tessel.var(stored).await.unwrap().erase().cast().unwrap()
}

fn record<const N: usize>(fields: [(&str, Dynamic); N]) -> Dynamic {
    Dynamic::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}
