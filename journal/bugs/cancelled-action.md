# Cancelling an after-commit action hid the commit

**How it showed.** An asyncio task was cancelled while an action was sending a receipt. The call
raised a plain `CancelledError`, which says that nothing was applied, and dropped the later actions.

**Cause.** The actions ran outside the handler that turns an interruption into an `InDoubt`. Ctrl-C
in a blocking action did the same.

**Fix.** The handler now covers the actions. An interruption ends the action that it meets, the
others run, and the call raises an `InDoubt` that resolves as committed.

**Cost.** A cancelled call ends only after its remaining actions, unless they are cancelled too.

**Test.** `test_cancelling_an_action_leaves_a_doubt_and_runs_the_others` and
`test_an_exit_from_an_action_leaves_a_doubt_and_keeps_its_code` in `python/tests/test_attempts.py`.
