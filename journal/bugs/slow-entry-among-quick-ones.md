# A slow large entry went on deposing leaders while quick ones of its size got through

**How it showed.** In the simulator, one commit of 1 MiB stalled each leader for 1.5 s. Beside a stream of
commits of 256 KiB, it ended after about 15 s and ten terms. Beside a stream of commits of 960 KiB that stalled
nobody, it took up to 47 s and 37 terms, and in one run of 18 it had not ended after a minute. Nothing was lost.

**The cause.** The [election timeout grew](large-entry-deposes-every-leader.md) only with terms in which no
entry of about the lost one's size had been applied (`replica/patience.rs`). That takes an entry's size for its
cost. But an entry of many small keys costs more than one large value, and a starved machine is not always equally
slow. Each quick entry that slipped in between two tries of the slow one kept a term from counting.

**The fix.** A wasted term is excused only if the host has also been led steadily for 2 s since the last one. A
commit that is too slow is tried again at once, so its terms all count, whatever gets through between them.

**What it cost.** If a host's leaders are paused less than 2 s apart, each with a large entry on its way, the third
and later [failovers are slower](leaders-paused-in-a-row.md), until 30 s pass without such a term. One pause, pauses further apart, and any kill
are handled as quickly as before. No format changed.

**The tests.** `a_slow_entry_commits_beside_quick_ones_of_its_size`, beside
`failovers_stay_quick_while_large_entries_get_through`, in `lab/sim/tests/stories/large.rs`.
