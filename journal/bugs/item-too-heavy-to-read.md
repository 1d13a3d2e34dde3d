# A host accepted an item that no answer could hold

**How it showed.** A worker that spoke the protocol by hand pushed an item of one byte and 600,000
references. Every pop of it then asked again for ever, and the queue was blocked for good.

**The cause.** A host checked only a value's bytes against the limit. With its references the item
weighed 9.6 MB, and an answer holds 8 MiB.

**The fix.** A host refuses a value with more than 131,072 references as malformed, so a value
weighs at most 3 MiB.

**What it cost.** Nothing for the libraries: a handle takes 36 bytes, so a value of 1 MiB has fewer
than 30,000. An item that was stored before the fix stays unreadable.

**The test.** `no_value_is_stored_that_an_answer_could_not_hold`.
