# Two calls of `modify` in one body committed one change

**How it showed.** An order had two lines for one bin, picked under `Promise.all` or in goroutines.
In 50 orders of 50 the bin was lowered once and the shipped count raised twice, with no error.

**Cause.** In TypeScript and Go, `modify` is a read and then a write. Both reads were answered
before either write was made. A plain write could be lost in the same gap.

**Fix.** TypeScript reads only to fetch the value. It then rereads, changes and writes without
yielding, by the new request `var.reread`. Go holds a lock for each variable across `Modify`, and
`Write` takes it too. A change whose wait for a `Modify` would deadlock fails the
attempt. A compare-and-set below the ABI was rejected, because it would run a change twice in one
attempt.

**Cost.** TypeScript decodes the value twice, and each Go write takes a lock. Neither was measured.
A Go change that writes its own variable is now `ErrMisuse`. One that waits for
another goroutine to write its variable waits until the call's context ends.

**Test.** "changes to one variable that run together are all applied" in
`clients/conformance/cases/attempts.yaml`, and a test of a concurrent write in each of the two
clients.
