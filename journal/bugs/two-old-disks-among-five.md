# Two old disks and a silent node lost a commit among five replicas

**Who found it.** The models that [the design](../dead-nodes.md) was chosen with.

**How it showed.** Three of five replicas had a commit. Two of them came back on old disks, and skipped the third.

**The cause.** The proof of skipping took the three answers to be from disks that were not old, and nothing checked that.

**The fix.** A replica skips a node only if the three that answer have caught up, and have run ever since.

**The cost.** A power cut after which one of five machines stays away needs `tessel override --gone`, as among three. The four disks are the same in both histories, so no rule can mend one and
refuse the other. Until an upgrade from 0.3 is finalised, no node is skipped.

**The tests.** `nor_one_if_another_of_the_four_has_restarted_too` in the simulator, and the search with `SkipNeedsSoundDisks` off.
