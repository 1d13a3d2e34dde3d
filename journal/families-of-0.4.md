# What holds each family of 0.4's bugs closed

**The question.** Release 0.4 had fifteen families of lost data and wrong answers, and two stops that needed only plain use. Its clever fixes had each bred another bug.
So each rule of 0.5 was to have a generated check, a test that fails without it, and an attempt to break it by someone who had not written it.
A model that wrote none of the rules went through them. No generated check was missing.

"Switch" marks a test that itself turns its rule off, and requires a failure. "Seen" marks one that was run against 0.4 for this table, and failed there.
The other tests were only read.

| family | generated check | a test that fails without the rule |
| --- | --- | --- |
| K1. A first machine's old disk | `replica/src/tests/recoveries`, and `VotersKeepApart` in every seed | `no_cluster_is_founded_or_restored_on_two_machines` |
| K2. A pair's clone | `--pairs --twins` has clones, and so has the search of recoveries | `nor_does_it_on_a_clone_of_the_originals_machine`, an expected failure in 0.4 |
| K3. Overrides | `--kinds` loses the end of a log | `an_override_that_loses_data_needs_its_rules` (switch) |
| K4. Unknown fields | `test_a_later_transaction_keeps_every_field_or_is_refused` | `test_nor_is_a_new_record_of_its_class_written_anywhere_unless_that_is_on_purpose` (seen) |
| K5. Go's nil | the same | `TestAFormThatWouldBeWrittenBackAsAnotherIsNotRead` |
| K6. Listed keys | `test_a_listing_fails_or_each_key_finds_its_own_value` | `test_a_key_that_would_miss_its_entry_is_listed_once_it_is_converted` (seen) |
| K7. Errors after a commit | the conformance suite compares the state after every error | `a_deferred_take_of_the_wrong_type_commits_and_its_failure_has_the_item` |
| K8. A doubt's handles | `--deferred` kills workers, and reads what their doubts give | `own_results_are_held` (switch), `test_a_doubts_item_keeps_its_variables_as_long_as_its_outcome` (seen) |
| K9. The order of jobs | `--timers` has `check_places`, which is exact for places. Claims are judged only within groups. | the stories of `job_order.rs` (switch) |
| K10. Commands that guess | the tests in `timeline.rs` have absences | `test_so_does_it_on_a_host_with_many_variables` (seen), `watch_prints_a_work_queue_or_a_large_collection_only_with_latest` |
| K11. The order of 0.3 | `test_a_map_of_release_0_3_refuses_a_range_or_is_right_until_it_is_rebuilt` | `a_range_that_the_order_of_release_0_3_would_spoil_is_refused_until_a_rebuild` |
| K12. The feed after a spread | `--feed` has consumers that lag, counters and spreads | `TrimsFollowReads` in `rules.rs` (switch) |
| K13. An index on no field | none was asked for | `test_an_index_or_a_counter_on_a_field_that_the_type_lacks_is_refused` (seen) |
| K14. Late work | none was asked for | `TestAUseOfTxPanicsOnceItsBodyHasReturned` |
| K15. A clone's workers | none was asked for | `with_no_firmware_id_another_boot_may_be_a_clone` |
| S1. Large texts | `an_entry_arrives_unchanged_whatever_it_shares_with_the_slices_that_arrived` | `a_value_that_only_equals_a_preloaded_one_is_not_looked_for` |
| S2. A reserved item | none was asked for | `a_parked_consumer_gets_the_item_that_it_passed_over` (switch) |

## Attempts to break them

The journal had such attempts for only four rules, and each had found something: [K1](founding.md#a-rule-that-was-deleted-by-mistake), [K2](planned-stops.md#wrong-guesses),
[K9](order-of-jobs.md#a-reader-in-between) and [K11](altering-maps.md). So all but K11 were tried now, on real nodes of a release build. "Faults" means that one of three nodes
was killed or paused every few seconds. **None lost data or gave a wrong answer,** on `0baedef0`, whose counts these are, or on `997f1387` with `TESSEL_LENDING=always`.

| family | what was tried | what happened |
| --- | --- | --- |
| K1 | Shrinking three machines to one, by `replicas`, `drain`, `remove` and `remove --gone`, and then rolling that one back | Each order was refused or moved nothing. The machine confirmed nothing alone, and its old disks served nothing. |
| K2 | Clones of a running member, of one that had stopped and restarted, and after both had stopped, with the third node back | The first two waited. The last served, and its original served no old value. |
| K3 | Two overrides in turn, each of which lost a write at a copy's host, under old and new connections | All read one value. |
| K4, K5 | Go read 27 values as each of 39 types, and stored them in a later transaction | 90 were accepted. Two of those dropped a time's trailing zero, and the rest were unchanged. |
| K6 | Python listed 25 pairs of keys as each of 24 types, from four kinds of map, by every kind of page and range | Each of 25,128 listed keys found its own value. |
| K7 | Wrong types, overflows, failing actions, short limits and closes, with faults | None of 3,934 errors had applied anything. Each of 1,267 doubts was resolved rightly. |
| K8 | Doubted takes and claims of nested handles, run by host or worker, whose process was killed or exited | All 17 results that were resolved could be read, even seconds later. |
| K9 | Submits on one host and on two, after reads of each other's commits, with faults | 22,477 jobs kept the order of real time and of those reads. |
| K10 | `watch` of seven kinds of path, paused through spreads and an alteration, and `restore --at` around a paused backup, with faults | Each printed all 1,500 states. Twenty moments were exact, and four in the long pause were refused. |
| K12 | A consumer that lagged and reopened through 70 spreads and alterations, with faults | All 13,928 sales had their true counts. |
| K13 | Aliases, excluded and private fields, properties and paths, in each way of making or altering a map, in Python and Go | All were refused. A type with no named fields, such as a named tuple, is accepted, and every insert is then refused. |
| K14 | 17 late operations in Go after six sorts of ending, and 10 in Python | Each panicked, or was `Misuse`. |
| K15 | A clone with the same network card, and a firmware id that is missing, zero or a placeholder | The worker kept its variable. On 0.4 it lost it in all three cases. |
| S1 | Repetitive texts about both limits of preloading, stored several times in one commit, with faults | 1,540 writes read back equal. No node computed for as long as 10 ms in a standstill. |
| S2 | Five kinds of source inside `or_else`, whose reserver quit, died or was paused, with and without a failover | All 30 calls got their item. |

## What stays open

Two programs still show their harm, and both are [stated limits](old-bugs-on-0.5.md). Processes of 0.4 keep that release's bugs
[after an override](overrides.md#why-no-rule-closes-the-rest), so the known issues still name a loss and a wrong answer.
