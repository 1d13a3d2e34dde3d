# `tessel set` overwrote one copy of a variable that had no name

**Found by** an outside test of the commands.

**How it showed.** Given a copy's id from a dump, it succeeded, and left the copies unequal.

**The cause.** It looked for the variable only among those that names lead to.

**The fix.** If the id is that of a counter before a variable, or of that variable, it asks the hosts what refers to it, as `tessel why` does. It refuses if that is the root of a copied variable.

**What is left.** A host searches only 50,000 variables. To refuse whenever it gives up would refuse ordinary variables.
`test_known_issue_so_does_it_on_a_host_with_many_variables` shows that.

**The test** is `set_refuses_one_copy_of_a_variable_that_has_no_name`.
