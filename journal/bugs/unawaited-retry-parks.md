# An operation that no one awaited parked its call

**How it showed.** TypeScript's own tests hung once in CI, for the whole limit of 240 s.

**The wrong guess.** The clients' I/O had just been rewritten to wake fewer threads, so a lost wakeup
seemed likely. The engine's handover, the inbox, Go's pump, Java's pump and Python's bell were read for
one, and none was found. Then fourteen copies of the tests ran in a loop on four cores. All fourteen
hung within 47 runs, and all in the same test.

**The cause.** That test's body starts a claim on an empty queue, does not await it, and expects `Misuse`.
The native library runs an operation as soon as it is submitted. If Node lost its core before it could
end the body, the claim found the queue empty and marked the attempt as retried. A retry overrides a
body's failure, so the call parked, and the broken rule was never reported. The same happened on every
run if the body had already read the empty variable.

**The fix.** When a body ends, a broken rule fails the attempt itself, and so replaces a retry.

That alone would have broken a body that swallows a retry, since the retry skips the awaits that follow
it. So TypeScript notes when a retry reaches the program, and ends such a body as if it had let the
retry pass. A branch that did this used to fail with `Misuse`, and now gives way to its alternative.

**The other languages.** In Rust and in asyncio an operation advances only while someone awaits it, and
in Go and Java a thread is blocked in it. So there a retry always reaches the program. In every
language, a forgotten task that has received a retry before the body returns still parks the call.
Nothing tells that task from one whose retry the body has swallowed.
