# Planted bugs

The simulator's rules show that its checks catch a flaw in the commit protocol. Nothing showed the
same for the code that it does not run, or for the newer parts of the core. So 24 plausible bugs were
planted there, one at a time, each behind a switch in one build.

Each was tried against the tests that are nearest to it. The torture runs, the Python tests and the
clients' conformance suite were not run, so some of the survivors might have been caught there.

**Ten were caught, and fourteen survived.** Three of the survivors are masked by other code. Each
of the other eleven now has a test, which was seen to fail with the bug and to pass without it.

| where | the bug | caught by | the test that was added |
| --- | --- | --- | --- |
| store | The log drops an entry that disagrees with a saved snapshot. | the store's tests | |
| store | A folder is not synced after a file is replaced. | the store's tests | |
| store | A backup is renamed before it is flushed. | nothing | `a_backup_is_whole_or_absent_after_a_power_cut` |
| store | A dormant variable's checksum is not checked. | nothing | `a_record_with_a_flipped_bit_is_not_read_back` |
| node | A link that is replaced is not reported as broken. | nothing | `a_link_that_is_replaced_is_reported_as_broken` |
| node | A dial drops the messages that it holds, and does not say so. | the node's tests | |
| node | The wall clock is read only at the start. | nothing | `a_timer_follows_the_wall_clock_when_that_is_set` |
| node | A worker that does not read is not paused. | the node's tests | |
| shm | A writer that finds no room does not look again before it sleeps. | nothing | `a_writer_that_finds_no_room_is_alerted_though_it_races_with_the_reader` |
| tls | A peer's role is given before the handshake ends. | nothing | None: no data is delivered until it has ended. |
| library | The outbox is not cleared when a connection ends. | nothing | None: the next flush clears it. |
| restore | The handles in a timer's item keep their old addresses. | `timers_leases_and_spread_maps_go_on_in_a_smaller_cluster` | |
| restore | A new host's clock starts above the last old host's, not the highest. | nothing | `a_new_hosts_clock_starts_above_that_of_every_old_host` |
| ffi | A failed branch's operations go on running. | nothing | `an_operation_that_a_failed_branch_left_running_changes_nothing` |
| timers | No search is made after the wall clock is set back. | the test of a stale reading, which was written just before | |
| work queue | A job's size is checked without its lease's overhead. | the tests of work queues | |
| work queue | A claimed job loses its references. | nothing | `a_job_keeps_its_references_from_one_try_to_the_next` |
| pops | A read of a queue's front ignores an undecided take. | nothing | None: takes begin at the first item, and the scheduler waits for that one too. The seeds with the random scheduler, which should show it, did not. `a_read_of_a_queues_front_waits_for_an_undecided_take_whatever_the_scheduler_says` now does. |
| pops | A pop in a batch is not marked as speculative. | the stories | |
| replica | A leader whose disk is stuck does not give way. | the replica's tests | |
| replica | A committed entry confirms a round that was asked for after it was sent. | nothing | `an_entry_does_not_confirm_a_round_that_was_asked_for_after_it_was_sent` |
| transport | A deposed leader's answer to a watch is accepted. | nothing | `a_watch_that_a_deposed_leader_answers_is_still_set_at_the_next` |
| transport | The count of large commits is not reset when a link breaks. | nothing | `large_commits_that_a_broken_link_lost_do_not_hold_back_later_ones` |
| state | Pins are left out of a snapshot. | the digest's test | |

Most of the survivors need a crash, a race or a change of clock at one exact point. Random faults
seldom reach such a point, so each new test goes straight to it.

## A limit that was left

A connection may have 256 MiB of large commits open. One more fails as invalid, where it could have
waited. A burst of 48 commits of 8 MB passed on a healthy host, so only a stalled host should show it.
