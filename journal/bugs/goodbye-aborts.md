# Saying goodbye at exit could abort the program

**How it showed.** [The goodbye at exit](exit-without-goodbye.md) at first changed how correct
programs ended. One that called `process::exit` while a task of a `LocalSet` was parked died of
`SIGABRT`. A thread that aborts when a call fails did so during the exit. And a call made for a C exit
hook failed with `Closed`, if the hook had been registered before the first connection.

**Cause.** The hook ended the calls, which ran their wakers. `exit` destroys its thread's local values
before it runs hooks, and a waker that needs one panics. The woken threads then saw `Closed`. And
`atexit` runs hooks in the reverse of the order in which they were registered.

**Fix.** The hook is a destructor of the library, and those run after the `atexit` hooks. It ends the
sessions on a new thread, and waits five seconds at most, since a signal's handler may have called
`exit` while a session was locked. A call that the hook cuts short sleeps until the process has gone.

**Cost.** An exit with a connection open starts one thread. A call from a library's destructor that
runs later still waits for ten seconds, and then fails with `Closed`.

**Tests.** `crates/tessel/tests/exits.rs`, and the `hook` case of
`test_an_exit_says_goodbye_unless_a_forked_child_has_the_handles`.
