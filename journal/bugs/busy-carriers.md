# Java's calls hung while every carrier of virtual threads was taken

**How it showed.** Virtual threads used a connection that a class made when it was first used, and
all hung for ever. While virtual threads computed for 6 s, a parked platform thread missed its
wakeup for as long.

**Cause.** The pump started a virtual thread to deliver each batch of replies, and that needed a
free carrier.

**Fix.** The pump delivers the replies itself.

**Cost.** A platform thread usually needs a system call to wake a virtual thread, so a busy client
pays more for each reply. This was not measured.

**Test.** `ThreadsTest` in `clients/java`.
