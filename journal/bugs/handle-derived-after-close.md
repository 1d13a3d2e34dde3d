# A handle that was derived after `close` held nothing

**How it showed.** A program closed its connection, took an array's element or a work queue's dead
letters, and dropped the array or queue. The variable was deleted under the new handle. So was that
of a handle which was copied through a pickle.

**Cause.** Each handle had a hold of its own, and only open connections took a new hold.

**Fix.** A process now has one hold on each variable, which all its handles on that variable share
(`tessel-ffi/src/holds.rs`). If no connection is open, those that linger take a new hold. In Rust, a
handle that is decoded outside a transaction is also held by any session that is holding its
variable.

**Cost.** Making a handle costs a lookup in a table.

**Tests.** The cases in `clients/conformance/cases/handles.yaml`, in five languages, and "unpickled
after closing" in `python/tests/test_handles.py`.
