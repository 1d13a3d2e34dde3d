# A seed ran differently in another build

**How it showed.** On one commit, seed 747 of `--feed --reshape` failed in one checkout and passed in another. That turned an expected failure red.

**The cause.** Calls that wait for credit are served in the order of their kinds, and a kind was the address of its body's type name. The linker decides the order of
those addresses, and the folder, the profile and the features all change it. With the addresses scrambled in six ways, the seed failed in three. The
first 30 seeds of `--feed`, of `--spreads` and of `--deferred --timers` also changed their digests. `a_seed_replays_exactly` used one program, so it could not notice.

**The fix.** A kind is a hash of that name.

**Wrong guesses.** The attempts that a thread reuses keep no table whose size could order its keys. The other thread-local switches are all put back, and
no map in the protocols has a random hasher. Preloading looks values up by address, but never visits them in that order.

**The check.** `scripts/test` builds the simulator twice anyway, in different profiles. It now runs 30 seeds of each mode in both, on one thread in the
first and on thirty in the second, and compares the digests. That also catches randomness, and state that one seed leaves for the next.
Two builds may by chance put some addresses in the same order.
