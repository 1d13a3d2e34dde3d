# A restore did not know that the nodes' clocks had differed

**Found by.** an outside test of the operator's tools

**How it showed.** With one clock ten minutes fast at a base, a plain restore ended every delay and lease. With one five
seconds slow, `--at` had a later write. With a steady tenth of a second and a follower that was away, it had an effect
without its cause.

**Cause.** A checkpoint had only the least of the clocks, and a base only the greatest. A difference showed only if some
commit happened to fall between them.

**Fix.** The follower records the skew of each poll. A restore allows for it, refuses the moments at which it was over
half a second, and runs no host's timers past what its own clock can have shown.

**Cost.** While any clock is over half a second out, no moment of that time can be restored with `--at`.

**Test.** `a_steady_skew_gives_no_effect_without_its_cause`, and `one_wrong_clock_ends_no_restored_delay`.
