# TypeScript forgot which numbers were floats

**Who found it.** Outside tests of the clients. Its fixer found the cases of copied variables, timers and `submit`.

**How it showed.** A stored 2.0 became the integer 2 in a copy of a record that came from a scan, or whose entry had since been read with `only`. So did the key of a map inside a value.

**The cause.** `FloatsRead.note` had no case for scans, the feed, jobs or fields, and took a narrowed record for the whole one. The reader noted nothing of keys.

**The fix.** Every reply that has values is noted. A read of some fields changes only what is known of those. Places are named by ids, which is all that the feed has. The feed may be behind, so it forgets nothing.

A second outside test found that a queue knew only the floats of the last item taken, that a page of jobs noted none, and that a key's name depended on the order of its fields.
Now a queue has the floats of all the items that the attempt has read, and a key is named by its sorted entries and the plain spelling of its times.
If one such item has 2 where another has 2.0, both are written back as 2.0.

The comparison that Go and Java use cannot help here, because what TypeScript has decoded always encodes as it was stored. The float is lost in a later copy, such as `{...lot}`.
So a copy that goes to another variable, or to its own queue in a later attempt, still stores an integer, as [the manual](../../docs/values.md#numbers) says.

**What it cost.** A handle asks for its id once, and only if the process has met a whole float or it is a spread array's. The first version kept such an array's handle
beside each element, and the conformance case of an element that outlives its array caught that. [The times](../comparing-in-go-and-java.md) are about the same.

**The test.** `stored-values.test.ts`, which compares the stored bytes.
