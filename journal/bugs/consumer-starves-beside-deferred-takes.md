# A waiting consumer starves beside deferred takes (open)

**Who found it.** An outside test of the core. Release 0.5 has it too.

**How it showed.** Items came at 15 a second, and two workers looped on a deferred take. A third got none of 300 in 20 s, in three runs of three, with any of three bodies: a claim and then a write,
`or_else` of pops on two hosts, or `take_later` from two hosts. Beside workers that took in place it got 93 to 199. No item was lost. That breaks P6.

**The cause,** from reading. A standing claim takes an item in the turn in which it comes. Others get a place in its line only by `note_vain_pops`, which needs a `SpeculativeTake` in a wakeup's prefetch.
`Prefetch::note` leaves out claims of jobs, and `Prefetch::asks` sends only the last host's takes. The third body was not traced.

**No fix has been tried.** The place in line should come from the park itself, which already says whether it wants an item, and not from a prefetch.

**The test** is `known_issue_so_does_one_that_would_otherwise_pop_on_another_host`. It covers the second body only.
