# A forked child's first call ignored its limit

**Who found it.** An outside test of the clients.

**How it showed.** While no node answered, a Python child's first call with `timeout=1` took 12 seconds. Its `resolve` then raised `Unreachable`, which means "not applied", for a commit that had been applied.

**Cause.** A child connects at its first call, and did so before the call's limit began. `resolve` turned only `Closed` into a doubt.

**Fix.** A call with a limit connects on another thread, waits for that within the limit, and goes on with what is left. `resolve` raises `InDoubt` for any failure to reach the cluster.
Under gevent a child now connects on a thread of the hub's pool, so other greenlets run meanwhile.

**Cost.** One thread for a child's first call, if that has a limit.

**Test.** `test_a_childs_first_call_keeps_to_its_limit_while_no_node_answers` in `python/tests/test_processes.py`.
