# `tessel set` overwrote one copy of a variable that had no name

**Found by** an outside test of the commands.

**How it showed.** Given a copy's id from a dump, it succeeded, and left the copies unequal.

**The cause.** It looked for the variable only among those that names lead to.

**The fix.** If the id is that of a counter before a variable, or of that variable, it asks the hosts what refers to it, as `tessel why` does. It refuses if that is the root of a copied variable.

**The limit.** A host searches only 50,000 variables, and at first the command then went ahead, which left copies unequal. It now refuses if any host gave up or did not answer.
That also refuses an ordinary variable on a large host, if it was made just after a counter and no name leads to it.

**The tests** are `set_refuses_one_copy_of_a_variable_that_has_no_name`, `set_refuses_what_may_be_a_copy_if_its_search_gives_up` and `test_so_does_it_on_a_host_with_many_variables`.
