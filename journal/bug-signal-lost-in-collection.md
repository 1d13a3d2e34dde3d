# Ctrl-C was lost during a garbage collection

**How it showed.** Once a program had imported `tessel.aio`, a Ctrl-C that came during a collection only
printed "Exception ignored", and the program ran on. So did a `sys.exit` in a handler of `SIGTERM`.

**Cause.** [The search for coroutines](bug-stored-coroutine.md) had added Python functions to
`gc.callbacks`. A signal's handler runs in the next Python code, which was the callback at the end of the
collection. The interpreter discards what such a callback raises.

**Fix.** The callback is in the extension (`python/src/collector.rs`), and runs no Python code.

**Cost.** None.

**Test.** `test_ctrl_c_during_a_garbage_collection_is_not_lost`.
