# Memory grew for as long as an asyncio body ran

**How it showed.** While one body awaited something slow, the program's other work made 600,000 short
tasks. Its memory grew by about 55 MB.

**Cause.** [The search for coroutines](stored-coroutine.md) notes each unstarted coroutine that a
collection ages. It kept every note until the oldest running body had ended.

**Fix.** A note is removed when its coroutine is dropped.

**Cost.** None.

**Test.** `test_a_long_body_does_not_keep_a_note_of_every_coroutine`.
