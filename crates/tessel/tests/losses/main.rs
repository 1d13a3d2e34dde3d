//! Once a process has read a type with a loss, it writes no record of that type.
//!
//! That memory belongs to the whole process. So these tests have a program of their own, and take turns.

mod blanks;
mod fields;
mod floats;
mod moved;
mod parts;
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

/// Why a process that has read `stored` as a `T` may not store what `change` makes of it, if there is a reason.
async fn objection<T, U>(t: &Tessel, stored: Dynamic, change: fn(T) -> U) -> Option<String>
where
    T: Serialize + DeserializeOwned,
    U: tessel::Storable,
{
    forget_losses();
    match t.var(change(get(t, &typed::<T>(t, stored).await).await)).await.err()? {
        tessel::Error::Misuse(why) => Some(why),
        other => panic!("{other}"),
    }
}

/// Whether there is an [`objection`], which must then have `text`.
fn names(objection: Option<String>, text: &str) -> bool {
    objection.inspect(|why| assert!(why.contains(text), "{why}")).is_some()
}

fn record<const N: usize>(fields: [(&str, Dynamic); N]) -> Dynamic {
    Dynamic::Map(fields.into_iter().map(|(name, value)| (name.into(), value)).collect())
}
