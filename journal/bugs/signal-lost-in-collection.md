# Ctrl-C was lost during a garbage collection

**How it showed.** Once a program had imported `tessel.aio`, a Ctrl-C that came during a collection only
printed "Exception ignored", and the program ran on. So did a `sys.exit` in a handler of `SIGTERM`.

**Cause.** [The search for coroutines](stored-coroutine.md) had added Python functions to
`gc.callbacks`. A signal's handler runs in the next Python code, which was the callback at the end of the
collection. The interpreter discards what such a callback raises.

**Fix.** The callback is in the extension (`python/src/collector.rs`), and runs no Python code. At first
it could deadlock before Python 3.12, if a collection interrupted the imports of the first search. Those
are now done before the callback is added.

**Cost.** None.

**Tests.** `test_ctrl_c_during_a_garbage_collection_is_not_lost` and
`test_a_collection_during_the_first_search_for_coroutines_does_not_deadlock`.
