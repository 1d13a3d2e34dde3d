# A read of a missing array did not conflict with the array's creation

**How it showed.** A fuzzer of requests tripped the assertion that a prepared part's reads stay true. In the simulator, a body then found an array's
element missing, and went on to see another write of the very commit that created the array. A call that had parked on such an element never woke.
All of that needs a handle which is used before its variable has been committed, and a body that catches `NotFound`.

**The cause.** To create a variable writes only its head, which is element 0. A read of any other element rested on that element alone.

**The fix.** A condition that a key is missing also reads its variable's head, both in a commit and in a confirmation. This is the rule
`MissingReadsTheHead`. A call that parks on a missing element watches the head. At first so did one that parked beyond the end of an existing
array, and it was rerun without pause. A host now says that such an element has always been missing, and the call does not watch the head.

**The cost.** The simulator's check of needless wakes now counts the head as read by a body that found an element missing, if that element is ever created.

**The tests.** `missing_reads_the_head`, `a_call_that_waits_for_a_missing_variable_is_woken_by_its_creation` and
`a_call_that_waits_beyond_the_end_of_an_array_is_never_woken` in `lab/sim/tests/rules.rs`.
