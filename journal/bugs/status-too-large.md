# Made-up sessions broke `/health` and `status`

**How it showed.** A worker enrolled 130,000 sessions and hung up. After that `/health`, `/ready`,
`/metrics` and `tessel status` all failed, even after a restart.

**The cause.** A node's status listed every unheard worker, and no longer fitted in a frame.

**The fix.** A status lists at most 4,096, and `tessel status` says when there may be more. Each
session now also needs a connection of its own.
That many sessions [also slowed the node down](many-unheard-workers.md).

**What it cost.** With that many unheard workers, the counts are too low, and a machine may not be
listed. `tessel gone` then gives its order once, and fails because it cannot confirm it.

**The test.** `a_report_fits_in_a_frame_however_many_workers_are_unheard`.
