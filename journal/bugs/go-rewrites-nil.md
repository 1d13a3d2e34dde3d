# Go rewrote nil as empty

**Who found it.** Outside tests of the clients.

**How it showed.** A `Modify` of one field turned `None` in the others into `[]` and `{}`. Go also rewrote a list as bytes, and
could not read a decimal that was a named integer. Java dropped a list's repeats through a `Set`.

**The cause.** Two stored forms are read as one value, which had only one form to be written in.

**The fix.** An attempt remembers the fields that it has read from the unusual form, and writes that form there. Java refuses to
read repeats as a set.

**What failed.** The memory first lasted as long as the process, and so turned lists that a body had emptied into nil. Storing a named
integer as its text spoiled existing indexes, and was withdrawn. Always storing nil as nil would keep Rust and Python from reading
the empty lists of existing Go programs.

**What is left.** A later transaction still writes nil as empty, and a field that was missing is written as nil or empty.

**The tests.** `forms_test.go` and `ValuesTest.java`.
