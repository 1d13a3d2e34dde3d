# Python said goodbye before its other exit hooks had run

**How it showed.** A program passed a handle to a spawned child, kept its own, and ended.
`multiprocessing` then waited for the child, which found the variable deleted.

**Cause.** Exit hooks run in the reverse of the order in which they were registered. If
`multiprocessing.util` was imported first, Tessel's hook ended the session before that module's hook
joined the child. Any other hook that used a handle could meet the same.

**Fix.** The connections now close after every exit hook. The interpreter drops its hooks only once
all have run, so Tessel's hook is an object that closes the connections when it is dropped
(`_AfterExitHooks` in `_client.py`).

**Cost.** It relies on CPython dropping the hooks before it tears down modules. Connections stay
usable in exit hooks.

**Tests.** "used by an exit hook that runs late", in `python/tests/test_handles.py`.
