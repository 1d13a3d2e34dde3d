# Nil, or another tag, was read as the declared type

**Who found it.** Outside tests of the clients.

**How it showed.** A Python `TVar[Refund]` gave `None`, or a refund whose tag said `sale`. Java gave text for the enums of an
ordered map that was read as a `TMap`.

**The cause.** Python's reader returned nil before it looked at the type, and a `Literal` fell back on the stored value. Java kept
a handle's type only if that named its very class.

**The fix.** Both are `WrongType` in Python. A type has `None` if that is the field's default or the variable's first value. Java
keeps the arguments of a supertype.

**What it cost.** A Python program that stores `None` elsewhere must declare it.

**The tests.** `test_declared_types.py` and `ValuesTest.java`.

**A later find.** The check at first refused `None` in a named tuple's field that has it as its default, as an outside test saw
(`test_a_named_tuples_field_may_be_none_if_that_is_its_default`).
