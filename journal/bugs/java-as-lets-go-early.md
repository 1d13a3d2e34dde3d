# Java's `as` could let go of a variable before it held it again

**How it showed.** A program kept only the result of `handle.as(type)`. A collection during that call
found the first handle unreachable, before the second had its hold. For that moment nothing in the
process kept the variable. No variable was seen to be deleted.

**Cause.** Compiled code lets go of an object after its last use, even inside one of its own methods.

**Fix.** `as` has a reachability fence, as requests already had.

**Cost.** Nothing.

**Test.** Java's `HandlesTest`.
