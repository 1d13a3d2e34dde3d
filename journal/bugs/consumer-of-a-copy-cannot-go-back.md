# A consumer of a copied variable was lost on going back to 0.3

**Found by** reading [an earlier fix](consumer-of-a-copy-lost.md).

**How it showed.** A client of 0.3 got `FeedLost` for a consumer that 0.4 had made, unless the variable's root was on the lowest of its hosts.

**The cause.** Release 0.3 follows the first copy, and compares a digest of what it follows with the consumer's. That was made from the copy beside the root.

**The fix.** The digest, which only 0.3 compares, names the first copy. A client of 0.3 still loses the consumer once a lower host has gained a copy, as it always did.

**Still open: a `seek` by 0.3.** It has no host record its position, so 0.4 cannot tell that from a position of a lost history. To accept it could skip changes.
`python/tests/mixed_releases.py` has an expected failure for that, which stores the position as that `seek` does. It also takes a copy's consumer back to the command of 0.3.

**The test** is `a_consumer_of_a_copied_variable_has_the_digest_that_release_0_3_expects`.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
