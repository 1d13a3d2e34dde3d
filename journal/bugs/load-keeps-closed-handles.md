# A load kept variables whose handles had been closed

**Who found it.** An outside test of the clients, in Java. The new test then showed it in Go.

**How it showed.** An idle process still held a variable five minutes after its entry was removed.

**The cause.** A load takes handles of its own, in case the program closes the originals. Only a garbage collection let go of those.

**The fix.** The load closes them once their chunk is stored, or has failed. That costs nothing.

**The tests.** The case "a load keeps no variable once it has returned".
