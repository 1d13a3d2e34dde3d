//! Saying goodbye at exit does not change how a program ends, whatever calls it is making.

use std::ffi::OsString;
use std::process::{self, Command};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;
use std::{env, thread};

use tessel::blocking::{self, Wait};
use tessel::{Delay, Tessel};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;

const STATUS: i32 = 7;

/// Runs the test called `name` again in a child process, where this returns a connection.
async fn in_child(name: &str) -> Option<Tessel> {
    Some(Tessel::open(folder_in_child(name)?).await.unwrap())
}

/// The same, but this returns an empty folder.
fn folder_in_child(name: &str) -> Option<OsString> {
    if let Some(folder) = env::var_os("EXITS_FOLDER") {
        return Some(folder);
    }
    let folder = tempfile::tempdir().unwrap();
    let mut child = Command::new(env::current_exe().unwrap());
    child.args(["--exact", "--nocapture", name]).env("EXITS_FOLDER", folder.path());
    let output = child.output().unwrap();
    assert_eq!(output.status.code(), Some(STATUS), "{}", String::from_utf8_lossy(&output.stderr));
    None
}

/// Such a task's waker uses thread-local values, which `exit` destroys before it runs its hooks.
#[tokio::test]
async fn a_local_task_is_parked() {
    let Some(tessel) = in_child("a_local_task_is_parked").await else { return };
    let empty = tessel.counter(0).await.unwrap();
    let program = async {
        spawn_local(async move { tessel.atomically(async |tx| empty.take(tx, 1).await).await });
        sleep(Duration::from_millis(100)).await;
        process::exit(STATUS)
    };
    LocalSet::new().run_until(program).await
}

#[tokio::test]
async fn other_threads_abort_if_a_call_fails() {
    let Some(tessel) = in_child("other_threads_abort_if_a_call_fails").await else { return };
    let (empty, (started, starts)) = (tessel.counter(0).await.unwrap(), mpsc::channel());
    let runtime = tokio::runtime::Handle::current();
    for _ in 0..8 {
        let (tessel, empty, runtime) = (tessel.clone(), empty.clone(), runtime.clone());
        let started = started.clone();
        thread::spawn(move || {
            started.send(()).unwrap();
            _ = runtime.block_on(tessel.atomically(async |tx| empty.take(tx, 1).await));
            process::abort()
        });
    }
    assert_eq!(starts.iter().take(8).count(), 8);
    sleep(Duration::from_millis(100)).await;
    process::exit(STATUS)
}

/// `exit` destroys its thread's local values before it runs the hooks, and Tokio needs those.
#[test]
#[allow(unsafe_code, reason = "it registers a hook with C's `atexit`")]
fn a_c_exit_hook_makes_a_call_on_the_exiting_thread() {
    static TESSEL: OnceLock<blocking::Tessel> = OnceLock::new();
    extern "C" fn hook() {
        make_calls(TESSEL.get().unwrap());
        blocking::Tessel::open(tempfile::tempdir().unwrap().path()).unwrap().close();
    }
    unsafe extern "C" {
        safe fn atexit(hook: extern "C" fn()) -> i32;
    }
    let name = "a_c_exit_hook_makes_a_call_on_the_exiting_thread";
    let Some(folder) = folder_in_child(name) else { return };
    make_calls(TESSEL.get_or_init(|| blocking::Tessel::open(folder).unwrap()));
    atexit(hook);
    process::exit(STATUS)
}

/// Between them, these use a body, a handle in a value, each kind of timer, and other threads.
fn make_calls(tessel: &blocking::Tessel) {
    let (map, empty) = (tessel.tmap::<u8, u8>().unwrap(), tessel.queue::<u8>().unwrap());
    let (holder, feed) = (tessel.var(empty).unwrap(), tessel.feed("all", []).unwrap());
    let (moment, patience) = (Duration::from_millis(20), Duration::from_secs(90));
    let delay = Delay::new(moment);
    let pop = |tx: &blocking::Tx| holder.read(tx).wait()?.pop(tx).wait().map(drop);
    tessel.atomically_within(patience, |tx| tx.or_else(pop, |tx| delay.wait(tx))).unwrap();
    tessel.atomically_within(moment, pop).unwrap_err();
    assert_eq!(tessel.load(&map, [(1, 1)], drop).unwrap(), 1);
    tessel.block_on(feed.next()).unwrap();
    tessel.new_host().unwrap();
}
