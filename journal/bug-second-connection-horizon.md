# A variable made on a second connection was deleted when the first went silent

**How it showed.** A program kept one connection open, and made a variable through another that it
then closed. While the program was paused and its node was down, the variable was deleted.

**Cause.** The handle exists before its variable does, because the body makes it. The open
connection told the host of its hold at once, so its horizon there was earlier than the variable's
birth. It still counted as sure to keep the variable, and the closed connection let go.

**Fix.** The connection that made a variable never hands its hold over to another
(`drop_spare_copies` in `tessel-ffi/src/holds.rs`). Its own commit puts the variable within its
horizon. Raising the other connection's horizon at the host was rejected: that is not logged, so a
failover would undo it, and a silent worker would keep all later garbage.

**Cost.** A closed connection lingers, with a thread and a socket, for as long as the program has a
handle on a variable that it made. That was already so in Rust, and in a program with no other
connection.

**Tests.** `test_a_variable_that_a_closed_connection_made_outlasts_the_silence_of_the_open_one`, in
`python/tests/test_handles.py`.
