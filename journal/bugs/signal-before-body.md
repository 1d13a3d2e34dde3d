# After a signal, every call on a thread was refused as nested

**How it showed.** A Python program caught the exceptions that its `SIGALRM` handler raised. After one of
them, every call raised "a connection was used inside a transaction". Under a storm of signals, a few in
a hundred did this.

**Cause.** The thread was marked as being in a body just before the `try` that removes the mark. A handler
could raise between the two.

**Fix.** The mark is set inside the `try`, in both the blocking and the asyncio form.

**Cost.** None.

**Test.** `test_a_signal_just_before_a_body_leaves_its_thread_able_to_call`.
