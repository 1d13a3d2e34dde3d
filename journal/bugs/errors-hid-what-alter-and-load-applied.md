# `alter` and `load` hid what they had applied, or might yet apply

**Who found it.** Outside tests of the manual and of the clients.

**How it showed.** `alter` raised `Timeout`, which says that nothing was applied, and its unfinished index then refused writes. A `load` timed out while its link was stalled.
The program removed every key and saw an empty map, and then the entries appeared.

**The cause.** The bindings dropped both calls at their limit, as they do a question. Their commits run on other threads, whose outcomes were thrown away.

**The fix.** At the limit, those threads are stopped and waited for. `PartlyLoaded` has the ids that they leave in doubt. `alter` fails with `PartlyAltered` once its plan has been
recorded or is on its way, unless it has cancelled that itself. In Python, an exception that interrupts either call gets `in_doubt` too.
An outside test of that fix showed that `asyncio.wait_for` still replaced such a cancellation with a bare `TimeoutError`. It is now an `InDoubt`, which
`test_a_timeout_of_asyncio_hides_no_such_commit` shows.

**What it cost.** There is one more exception in each client. An `alter` that reaches its limit while it sorts one part's entries ends only after that.
A Rust future that is dropped still names nothing, as with `atomically`.

**The tests** are `clients/conformance/test_cut_short.py`, which holds back a commit in all five languages, and `an_alteration_that_is_stopped_says_whether_it_may_be_under_way`.

That test also found that a close during `alter`'s wait for its turn raised a Rust panic, since the runtime's timers had ended. The wait no longer uses one (`a_wait_that_outlasts_its_runtime_fails_as_closed`).
