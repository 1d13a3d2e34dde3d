# An unpickled handle was never reported if a parked call had read the same reference

**How it showed.** A process had a parked call that had read a reference, and then got the same
reference in a pickle. The sender kept its own handle for ten seconds, and the variable was still
deleted.

**Cause.** A new handle was adopted only if nothing in its session held the variable yet, because
handles that an attempt has read need no adoption. But a parked attempt is never confirmed, so no
host had heard of its hold. Only a call that used the handle made up for that.

**Fix.** `Worker::adopt` holds a handle that comes from outside any attempt, and tells the host at
once unless an attempt has confirmed the hold. Pickles, printed ids and handles that Rust decodes
outside a transaction use it. This is the rule `OutsideHandlesAreAdopted`.

**Cost.** One more enrolment in that case, which no call waits for unless it uses the host.

**Tests.** The story `a_pickle_is_adopted_though_a_parked_call_holds_its_variable`, which loses the
variable with the rule off.
