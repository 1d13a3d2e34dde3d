# A program that had joined could not reopen once its port was taken

**Who found it.** An outside test of programs that are nodes.

**The cause.** With no `listen`, the first start took any port on loopback, and later starts took the recorded address as fixed.

**The fix.** A program that joins with no `listen`, and was on `127.0.0.1`, behaves as with port 0. It takes its last port if that is free, and otherwise any.

**The test.** `test_a_program_that_was_given_no_port_reopens_on_another`.
