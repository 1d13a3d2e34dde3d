# Threads that shared a Python snapshot took each other's retries

**Found by** an outside test of the Python client.

**How it showed.** Eight threads ran `or_else(queue.peek, ...)` on one snapshot, and called full queues empty.

**Cause.** An attempt has one note of a retry, which any open branch took for its own.

**Fix.** A snapshot has nothing to undo, so its branches go by the retries of their own threads (`_retries.py`). A lock around each
branch was rejected, since a branch may wait for other threads that read.

The other clients do not offer this. Java refuses another thread, and Go and TypeScript refuse anything beside an open branch.
Rust refuses to undo a branch that another thread has disturbed.

**Cost.** One more Python call for each read of a snapshot.

**Test.** `test_a_thread_does_not_take_the_retry_of_anothers_branch`.
