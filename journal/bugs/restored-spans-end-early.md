# Restored leases and delays ended early

**Found by** an outside test of backups.

**How it showed.** A continuous backup charged outages to leases. A backup of format 0.2 charged its own age.

**The cause.** Both went by the wall clock, and not by the host's clocks for timers.

**The fix.** A host puts a reading of those clocks in the feed after each base, in each term, and when they drift by 0.1 s. A
folder from 0.3 has none, so its leases are not charged while their host was not heard from. A span of format 0.2 is stopped at
the time of its backup.

**The tests.** `a_restored_lease_is_charged_for_the_followers_absence_and_not_for_an_outage`, and
`a_span_of_format_0_2_goes_on_with_what_it_had_left_in_the_backup`.
