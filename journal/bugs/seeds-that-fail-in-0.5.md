# Seeds that fail in 0.5

**Found by** the test command's seeds, on the first build that had all of 0.5's fixes. Ten failed, and all are settled.
Seed 747 failed [only in some builds](seeds-differ-between-builds.md).

| seeds | how it shows | what is known |
| --- | --- | --- |
| 323, 417 and 747 of `--feed --reshape`; 214 of `--grow --deferred --kinds --snapshots` | A consumer is lost, a copy is dropped, or a backup has an override's record, though no override was given. | **Fixed.** Blank replicas [leapt terms with no override](leap-taken-for-an-override.md). |
| 129 of `--deferred --kinds`; 288 and 783 with `--timers --feed` too | A variable that no one can reach is kept. | **Fixed.** [Outcomes outlasted their use](outcomes-keep-garbage.md), in two ways. |
| 863 of `--deferred --kinds --timers --feed` | A submit has two timestamps. | **Fixed.** A job that was submitted and claimed in one transaction was taken to place nothing, so its votes were not logged. |
| 648 and 657 of `--deferred --restore` | A backup has a cell that no transaction wrote. | **The checker was wrong.** An override now leaves its record in that cell, which the checker now skips. No one else has read that change. |

## A false alarm in `--trees`

Of 100,000 fresh seeds from 41,000,000, over 23 modes, only 41036510 of `--trees` failed. A snapshot had a commit across three hosts, and lacked a concurrent one whose timestamp was lower. The two commute.
The check of trees looks for each reader's state only in the order of timestamps, but a cut follows the order in which commits were accepted. Replayed in that order, all 1,215 commits and the snapshot fit,
and the snapshot lacks no commit that had returned before it began. The check was left as it is, and `lab/sim/src/check/trees.rs` has such a history as an expected failure.
