# A rebuilt program stopped being permanent

**Who found it.** An outside test of small installations.

**How it showed.** A founder that used `tessel.open` lost its disk, and was rebuilt. New hosts then got one replica, and the next lost disk lost entries.

**The cause.** An empty folder knows nothing of its member, and its defaults overwrote the map's entry. `tessel node` never recorded that it is permanent on a folder that a program had made.

**The fix.** Only an applicant writes a whole entry. Any other start changes only what it was given, by code that programs and `tessel node` share (`placement/src/whereabouts.rs`).

**The cost.** None.

**The tests.** `a_program_that_is_rebuilt_stays_permanent_and_in_its_zone`.
