# A feed's position passed a reply on its way

**Who found it.** A reading of the code.

**How it showed.** In Go and Java, `position` beside another thread's `next` could cover transactions that `next` had not yet
returned.

**The cause.** The library advanced the position when it made the reply.

**The fix.** The client says how many replies it has returned, and the position passes no others.

**What it cost.** Nothing.

**The tests.** `TestAPositionDoesNotPassAReplyThatIsOnItsWay`. Java's count has no test.
