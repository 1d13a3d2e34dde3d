# An operation that was awaited late had lost its handle's variable

**How it showed.** Under `tessel.aio`, a program started an `export`, dropped its handle, and
awaited the export much later. The export succeeded, and its text led to a deleted variable. A
handle inside the value of a waiting `push` was lost in the same way.

**Cause.** The hold belonged to the language's object. An operation took only the handle's bytes.

**Fix.** The hold now travels with the native handle, and an operation's arguments share the holds
of all the handles in them, however deeply nested (`tessel-ffi/src/arguments.rs`). So every client's
operations keep their handles until they end.

**Cost.** A lookup in a table, under the process's lock, for each handle in a request. It was not
measured.

**Tests.** "given to an export that is awaited late" and
`test_an_operation_that_has_yet_to_be_awaited_keeps_the_handles_in_its_value`, in
`python/tests/test_handles.py`.
