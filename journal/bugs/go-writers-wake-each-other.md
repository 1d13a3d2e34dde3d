# Many goroutines that modified one variable took quadratic time

**How it showed.** A body started 5,000 goroutines that each modified one total, with a change that
slept for 20 µs. It took 17 s on a busy machine, during which it could be holding locks.

**Cause.** The end of any `Modify` woke every waiting writer of the attempt. Each then examined its own
stack under the attempt's one lock, to [look for a deadlock](go-refuses-a-nested-write.md), and waited again.

**Fix.** Each variable has a line of writers, and its lock is handed to the first. A writer examines its
stack once. The same body takes 2.6 s.

**Cost.** None was seen.

**Test.** `TestEachOfManyWritersWaitsOnlyOnce`, in `clients/go/tessel_test.go`.
