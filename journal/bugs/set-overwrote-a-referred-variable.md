# `tessel set` of a reference overwrote the variable that an entry referred to

**Who found it.** An outside test of the operator's tools.

**How it showed.** `tessel set 'owners[van]' '{"$ref": BOB}'` succeeded. The entry still referred to Ann, and her record now held the reference.

**The cause.** A path follows a handle at its last step, as `get` does. That is right for `set 'hall[shelves][0]' 7`, but a reference is far more likely to be meant for the handle's own place.

**The fix.** A reference replaces the handle at the last step. There are two exceptions. If the variable holds a reference itself, `get` shows that, and so `set` replaces that.
If it holds null, either could be meant, and the command refuses. An array's element and a name have no stored handle at the last step, and are set as before.

**The cost.** One more read, in a command.

**The test** is `a_reference_replaces_a_handle_and_leaves_its_variable_alone`.
