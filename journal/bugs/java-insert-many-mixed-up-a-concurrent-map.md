# Java's `insertMany` stored values under other keys

**Who found it.** An outside test of the clients.

**How it showed.** A program saved the entries of a `ConcurrentHashMap` that another thread was changing. Up to 2,799 of 4,869 keys got another key's value, with no error.

**The cause.** `TMap.insertMany` went through the collection once for its keys, and again for its values.

**The fix.** It goes through once. So do `getMany`, `readVars`, `takeLater` and `claimLater`, which also looked at their lists twice. Go and TypeScript already made one pass.

**What it cost.** Nothing.

**The test.** `aCollectionThatChangesIsGoneThroughOnce`, in Java's `TypesTest`.
