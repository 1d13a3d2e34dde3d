//! Saying goodbye at exit does not change how a program ends, whatever calls it is making.

use std::ffi::OsString;
use std::process::{self, Command};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;
use std::{env, thread};

use tessel::{Tessel, blocking};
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
#[should_panic(expected = "Thread Local Storage")]
#[allow(unsafe_code, reason = "it registers a hook with C's `atexit`")]
fn known_issue_a_c_exit_hook_makes_a_call_on_the_exiting_thread() {
    static TESSEL: OnceLock<blocking::Tessel> = OnceLock::new();
    extern "C" fn hook() {
        TESSEL.get().unwrap().counter(0).unwrap();
    }
    unsafe extern "C" {
        safe fn atexit(hook: extern "C" fn()) -> i32;
    }
    let name = "known_issue_a_c_exit_hook_makes_a_call_on_the_exiting_thread";
    let Some(folder) = folder_in_child(name) else { return };
    TESSEL.get_or_init(|| blocking::Tessel::open(folder).unwrap()).counter(0).unwrap();
    atexit(hook);
    process::exit(STATUS)
}
