# Go rewrote nil as empty

**Who found it.** Outside tests of the clients.

**How it showed.** A `Modify` of one field turned `None` in the others into `[]` and `{}`. Go also rewrote a list as bytes, and
could not read a decimal that was a named integer. Java dropped a list's repeats through a `Set`.

**The cause.** Two stored forms are read as one value, which had only one form to be written in.

**The fix.** Go remembers the fields that it has read from the unusual form, and writes that form there. Java refuses to read
repeats as a set.

**What was rejected.** Always storing nil as nil is simpler. But Rust and Python could then not read the empty lists of existing
Go programs.

**What it cost.** A fresh nil slice is stored as nil too, in a field that the process has read from nil. A field that was missing
is still written as nil or empty.

**The tests.** `forms_test.go` and `ValuesTest.java`.
