# Go rewrote nil as empty

**Who found it.** Outside tests of the clients.

**How it showed.** A `Modify` of one field turned `None` in the others into `[]` and `{}`. Go also rewrote a list as bytes, and
could not read a decimal that was a named integer. Java dropped a list's repeats through a `Set`.

**The cause.** Two stored forms are read as one value, which had only one form to be written in.

**The fix.** The process remembers the unusual forms of each variable and entry that it has read, a missing field among them, and writes
those forms there. `forms.go` has the two cases in which a form goes elsewhere.

The feed and the scan of an array give a record without its variable or key in Go's form. So once such a record has had an unusual form, a write
of its type reads its target first (`homeless.go`), and conflicts as a read does. A `Load` reads nothing.

**What failed.** The memory was first kept by type for the whole process, and turned lists that a body had emptied into nil. Kept by type for
one attempt, it still let a read of one variable change what was stored in others, as another outside test found. Always storing nil as nil
would keep Rust and Python from reading the empty lists of existing Go programs.

Storing a named integer as its text was built, and withdrawn. Release 0.3 stores numbers, so an index then held both forms, and its bounds
and keys missed. Programs of 0.3 could not read the text, and a host cannot add to it. Nothing stored says which form a variable should have.

**What is left.** A record that is stored in another variable loses its forms if a later transaction does that, or if it is a changed copy.
One that replaces a record which was read gets that record's forms, so a swap changes them. Letting an equal record decide instead stored an
emptied list as nil, as a third outside test found: after the change, the two bodies write the same values.

No design can do better. A nil slice has no room for a mark, so the nil that was read and the nil of a new struct are the same value. Release 0.3 stores
the second as an empty list, and its readers in Rust need that. To read nil as a marked empty slice would make `== nil` false for it.

**What it cost.** Once an attempt has read an unusual form, it encodes each struct that it writes once more for each level of nesting.

**The tests.** `forms_test.go` and `ValuesTest.java`.
