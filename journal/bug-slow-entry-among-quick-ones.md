# A slow large entry goes on deposing leaders while quick ones of its size get through

**How it showed.** In the simulator, one commit of 1 MiB stalled each leader for 1.5 s. Beside a stream of
commits of 256 KiB, it ended after about 15 s and ten terms. Beside a stream of commits of 960 KiB that stalled
nobody, it took up to 47 s and 37 terms, and in one run of 18 it had not ended after a minute. Nothing was lost.

**The cause.** The [election timeout grows](bug-large-entry-deposes-every-leader.md) only with terms in which no
entry of about the lost one's size has been applied (`replica/patience.rs`). That takes an entry's size for its
cost. But an entry of many small keys costs more than one large value, and a starved machine is not always equally
slow. Each quick entry that slips in between two tries of the slow one keeps a term from counting.

**Open.** No fix was tried. Counting every term would bring back the ever slower failovers that this exception
ended. A replica could instead measure its own longest turn over an entry, and let that decide.

**The test.** `known_issue_a_slow_entry_commits_beside_quick_ones_of_its_size`, in
`lab/sim/tests/stories/large.rs`, is expected to fail.
