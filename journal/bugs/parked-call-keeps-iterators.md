# A parked Python call kept the iterators of all its attempts

**Who found it.** An outside test of the clients. The fix for [used iterators](iterator-used-up-by-an-attempt.md) had caused it.

**How it showed.** A body that gave a dict's `values()` to `read_many`, and retried, grew by 4 KiB at each wakeup.

**The cause.** A call let go of the iterators that its body had made only when the body returned.

**The fix.** It also does so before each attempt. TypeScript holds them weakly, and the other clients take no iterators in a body.

**The tests.** The two in `test_iterators.py` on letting go.
