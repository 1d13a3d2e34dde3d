# Go rewrote nil as empty

**Who found it.** Outside tests of the clients.

**How it showed.** A `Modify` of one field turned `None` in the others into `[]` and `{}`. Go also rewrote a list as bytes, and
could not read a decimal that was a named integer. Java dropped a list's repeats through a `Set`.

**The cause.** Two stored forms are read as one value, which had only one form to be written in.

**The fix.** A slice or map does not read nil, and bytes do not read a list. The error names the field and the type to declare. A missing
field is written as the reader's default. Every release of Go has written its own nil slices and maps as empty ones and its bytes as bytes, so
what a Go program made is still read by the same type. A nil that another language stored is refused, even if Go 0.4 has since written it back.

**The fix of 0.4.** The process remembered the unusual forms of each variable and entry that it had read, and wrote those forms there. After a
value from the feed or a scan had had one, a write read its target first. That was `forms.go` and `homeless.go`, 458 lines, which `3eb9b55d` last had.

**What failed.** The memory was first kept by type for the whole process, and turned lists that a body had emptied into nil. Kept by type for
one attempt, it still let a read of one variable change what was stored in others, as another outside test found. Always storing nil as nil
would keep Rust and Python from reading the empty lists of existing Go programs.

Storing a named integer as its text was built, and withdrawn. Release 0.3 stores numbers, so an index then held both forms, and its bounds
and keys missed. Programs of 0.3 could not read the text, and a host cannot add to it. Nothing stored says which form a variable should have.

**Why it went.** A record that was stored in another variable lost its forms if a later transaction did that, or if it was a changed copy.
One that replaced a record which was read got that record's forms, so a swap changed them. Letting an equal record decide instead stored an
emptied list as nil, as a third outside test found: after the change, the two bodies write the same values.

No memory can do better. A nil slice has no room for a mark, so the nil that was read and the nil of a new struct are the same value. Release 0.3 stores
the second as an empty list, and its readers in Rust need that. To read nil as a marked empty slice would make `== nil` false for it.

**The tests.** `nil_test.go`, `test_generated.py` and `ValuesTest.java`.
