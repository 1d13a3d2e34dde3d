# A feed that was shared or interrupted skipped transactions

**Found by.** Outside tests of the Python and TypeScript clients.

**How it showed.** Four readers of one feed got 259 to 352 of 400 transactions. Ctrl-C dropped a batch in Python. In
TypeScript, `position` passed transactions that had not been returned, and an iteration went on with old ones after
`seek`.

**Cause.** Each client kept its own buffer, and overwrote it with each reply. The library forgot a batch as soon as it
had replied.

**Fix.** The library numbers the batches, and keeps each until the client asks for the next (`feed.batch`). A client
installs a batch only if its number is new, and takes its position from the same reply. A seek makes an empty batch.

**Cost.** The last batch is in memory twice.

**Test.** `test_readers_that_share_a_feed_get_every_transaction_between_them` and
`test_a_batch_whose_reply_is_interrupted_comes_again` in python/tests/test_feed.py, and the tests of feeds in
clients/typescript/test.

**A later find.** TypeScript's `next` started its timeout again whenever another reader got the batch, as an outside test saw. It now
keeps one deadline ("a feed's timeout does not start again when another reader has got the batch").
