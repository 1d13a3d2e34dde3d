# A clone with the same network addresses passed for a reboot

**Who found it.** A review of the code against the systemd unit.

**How it showed.** By reading. The unit does not run as root, so a node could not read the firmware's id. A clone of a pair's machine then needed only the same network addresses to count as its original.

**The cause.** The unreadable id was skipped in silence.

**The first fix.** A reboot ended the earlier process only if the firmware's id was read. An outside test then cloned a frozen member of a pair with that id too, rolled its partner back, and lost a commit.
The same clone freed a frozen worker's variable, and equal network cards were still enough for that.

**The fix.** Another boot never ends a node's earlier process, and network cards prove nothing. [Planned stops](../planned-stops.md) have a rule of their own.

**What is left.** Two running machines with one firmware id are outside the promises, since the clone still takes the original's workers for dead. Otherwise every reboot would keep its workers' garbage.

**The tests.** `nor_does_it_on_a_clone_of_the_originals_machine`, `test_one_of_a_pair_that_crashes_and_boots_again_may_be_a_clone` and `with_no_firmware_id_another_boot_may_be_a_clone`.
