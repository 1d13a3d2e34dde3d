# A clone with the same network addresses passed for a reboot

**Who found it.** A review of the code against the systemd unit.

**How it showed.** By reading. The unit does not run as root, so a node could not read the firmware's id. A clone of a pair's machine then needed only the same network addresses to count as its original.

**The cause.** The unreadable id was skipped in silence.

**The fix.** A reboot ends the earlier process only if the firmware's id was read. The unit copies it to where the node can read it. That line has not been run under systemd. A clone with the same id [is still open](../admission.md#what-is-left).

**The cost.** Without the id, a member of a pair needs `tessel override --stopped` after a reboot, and so does an override.

**The tests.** `only_the_firmwares_id_tells_a_reboot_from_a_clone_with_the_same_network_card`.
