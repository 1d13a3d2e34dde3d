# A call made as the process exited panicked, or failed obscurely

**How it showed.** There were three cases in Python.

- A call from a hook of C's `exit` panicked, and so did `connect`, `open` and `close`.
- `connect` in a finalizer, late in the interpreter's shutdown, raised `ImportError` and not `Closed`.
- `tessel.aio.connect` and `close` raised `RuntimeError` in an `atexit` hook, and in any thread that
  outlived the main one.

**Cause.** `exit` destroys its thread's local values before it runs the hooks, and Tokio needs those. The
extension imported each exception's class as it raised it. And asyncio's pool of threads takes no work
once the main thread has ended.

**Fix.** On a thread that has lost its local values, the extension does each piece of its work on a new
thread (`with_thread_locals`). The body still runs on the caller's. The classes are looked up as the
extension loads. `tessel.aio` starts a thread of its own to connect or close.

**In Rust.** The same call aborted a Rust program. A Rust body need not be `Send`, so it cannot move to another thread. A
blocking call is therefore still polled on the caller's, and a new thread only waits for it, and makes its timers
(`thread_locals.rs`). The library's own local values have no destructors.

**Cost.** In such a hook, each operation starts a thread.

**Tests.** `python/tests/test_interpreter.py`. In `crates/tessel/tests/exits.rs`,
`a_c_exit_hook_makes_a_call_on_the_exiting_thread`.
