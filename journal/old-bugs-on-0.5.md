# The programs that showed the bugs of 0.3 and 0.4, run on 0.5

**The question.** Outside testers left a program for each bug of the last two releases. Most rules of 0.5 refuse something, and a program whose set-up is refused proves nothing.
So each was run unchanged, and then a copy was adapted if its set-up had failed. The build was that of "Store a reference that nothing has kept only if its variable is still there", with debug assertions,
on a machine with four busy processes for each core. Each program ran once, and without its control.

## The bugs of 0.4

These are the 28 cases about lost data, wrong answers, two stops and what users are shown. Unchanged, 18 are right, 2 show their bugs, and 8 are refused.

Both bugs are stated limits. A Go body that does not wait for its goroutine still commits without that work, and the program then panics. A clone with its original's firmware id still frees a frozen worker's variables.

| cases | why 0.5 refuses the set-up | the adapted copy, which was right |
| --- | --- | --- |
| A first machine on an old disk (3) | No cluster is founded on two machines, and one on a single machine takes no other. | It sees the refusal. Then one or two of three machines come back on old disks, cut off. No old value is served, and no commit is lost. |
| A pair's clone | `tessel set` makes a name only with `--create`. | With that flag, the clone waits. |
| A dump renames a dead letter of 0.3 | A folder of 0.3 must go through 0.4. | It does, and all twelve letters keep their ids. |
| The order of 0.3, live and in a dump (2) | The same. | The range is refused, and is right after `tessel rebuild`. |
| A continuous backup of a lost history | The same. | Release 0.4 does the harm, and its restore shows it. Release 0.5 starts from a new base, and its restore is right. |

## The bugs of 0.3

With 0.4 as the old release, 126 of the 141 are right unchanged. One shows a decimal of the program's own in a transparent wrapper, which is [a stated limit](bugs/one-key-two-entries.md).

| program | why 0.5 refuses the set-up | the adapted copy |
| --- | --- | --- |
| `two_empty_folders_drop_commits_unasked`, `override_forgets_a_continuous_backup`, `backup_goes_on_after_a_folder_is_restored` | `set` needs `--create`. | They are right with it. |
| `recovery_from_retired_folder_loses_commit`, `old_folder_from_after_remove_gone_splits_cluster`, `replaced_machine_wakes_and_reads_stale`, `set_by_a_bare_id_goes_astray` | They found a cluster on two machines. | They are right on three. |
| `rebuilt_founder_leaves_new_hosts_one_replica` | Programs on other machines join a lone one. | It is right when they open the folders of a cluster of three. |
| `first_machine_on_old_disk_splits_cluster` | `set` needs `--create`, and other machines then join a first one. | The first row of the table above covers it. |
| `moved_program_confirms_on_one_machine` | The cluster is not healthy while two replicas share a machine. | That machine confirms nothing alone, and nothing is lost with it. |
| `load_drops_unknown_fields` | The load stops with `PartlyLoaded`, at the first record that would lose a field. | Every field is kept. |
| `go_rewrites_nil_as_empty` | Go reads no nil as a slice. | The record is unchanged. |
| `pair_takes_retired_folder_back`, `pair_does_not_take_joiner` | A pair's member on a new folder is not served unasked. These did not get through on 0.4 either. | None was made. |

In the moved program's case, `tessel override` was not enough after the machine's loss. The emptied node took the order, but stayed out while the map had it on one machine with the dead one.
`tessel status` said so, and the host was served once that node had another `--machine`.

## The bugs of 0.2

Of these 27 programs, 20 are right unchanged. Each of the other seven was also run on 0.4, where only the first in this table is right.

| program | on 0.5 | the adapted copy |
| --- | --- | --- |
| `last_block_lost` | `set` needs `--create`. | It is right with that. |
| `commit_on_one_machine` | No cluster is founded on two machines. It did not get through on 0.4 either. | None was made. |
| `override_lets_original_serve` | The override is refused until the original has stopped, as on 0.4. | It is right once the original is killed. If the operator vouches falsely for a frozen one, it loses a write, as the refusal warns. |
| `edited_dump` | It shows, as on 0.4. It adds its job beside a field that dumps no longer have, and so adds none. | The added job is there, behind the one that has a place. The program expects it first. |
| `put_back_uses_tries`, `sem_holder_dies` | They show, as on 0.4. The manual says to use `put_off` and groups. | |
| `away_host_keeps_garbage` | It shows, as on 0.4, and is a known issue. | |

## Repeated before the release

All three sets, their adapted copies and the checks below ran on `0baedef0` and again on `997f1387`, in release builds, with four to eight busy processes for each core. The verdicts were those above.
The four other cases of 0.4, about memory and slow links, were right on `997f1387`. So no program that is right on 0.4 went wrong, but for the refused set-ups.

| check | result |
| --- | --- |
| `lab/checkers/upgrade` from 0.4, under the load of both releases' clients, going back once | It passed on both commits, the second with `TESSEL_LENDING=always`. **A first run failed:** with an unoptimised 0.4, a client of 0.4 woke after 1.2 s, before finalising. That was not traced. |
| Data of every kind, from Python on 0.4, on one, two, three and five machines | Both releases read the same before and after the upgrade. On three and five, workers of both ran throughout, and no job was lost or done twice. |
| The guide and the examples of 0.4, and its programs for Go, Java and TypeScript | They ran unchanged on the new packages. |
| A wheel, and the crate from a Git URL, outside the checkout | Each installed, and ran the warehouse example. |
| `tessel demo`, and `tessel bench dispatch --real` with 3 nodes, 24 workers and 2,000 calls a second | Both passed, on eight cores of their own. |
