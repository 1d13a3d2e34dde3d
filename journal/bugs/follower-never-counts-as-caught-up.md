# A replica that had its leader's whole log never counted as caught up

**Who found it.** The simulator: seed 130090733 of `--machines --reshape`, at `593b3562`.

**How it showed.** The host was served, but its move never ended, and nothing asked for an operator.

**The cause.** A replacement had joined, and then saw another node on a copied folder. It took the two for a lost quorum, and so would not stand, though the move had to give it the lead.

**The fix.** A leader that has kept running has every committed entry. A replica whose log has reached that leader's term no longer depends on the others' logs.

**The test.** `a_replacement_that_follows_a_leader_catches_up_though_another_folder_is_lost`. Later changes have made the seed miss the case.
