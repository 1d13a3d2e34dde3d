# A variable made on a second connection was deleted when the first went silent

**How it showed.** A program kept one connection open, and made a variable through another that it
then closed. While the program was paused and its node was down, the variable was deleted.

**Cause.** The handle exists before its variable does, because the body makes it. The open
connection told the host of its hold at once, so its horizon there was earlier than the variable's
birth. It still counted as sure to keep the variable, and the closed connection let go.

**Fix.** The host logs an adoption that comes before its variable, and [dates the variable's birth
back to it](handle-sent-before-its-commit.md). A first fix had the connection that made a
variable never hand its hold over. Each such connection then lingered, with a thread and eight open
files, although an open connection was sure of its variable. So that fix was taken out.

**Cost.** A program with two connections may add two small records to the log for each variable that
it makes.

**Tests.** `test_a_variable_that_a_closed_connection_made_outlasts_the_silence_of_the_open_one` and
`test_closed_connections_hand_over_what_they_made_and_do_not_pile_up`, in
`python/tests/test_handles.py`.
