# Some seeds fail after the fixes of 0.4

The simulator found these, and all are open. The first two replay at `69379590`, and the third at `af355497`.

| seed | mode | how it showed | what is known |
| --- | --- | --- | --- |
| 90340123 | `--twins --machines` | A bag has an item that a confirmed commit had taken. | Nothing has been traced. The nodes are on two machines, both machines are destroyed in turn, and replaced folders boot again. The simulator used to exclude such runs. |
| 90300182 | `--restore` | No one state explains an attempt that found room in a bounded collection, inside a branch. | Nothing has been traced. The attempt returned at the instant at which it began, so it may have presumed the room. |
| 80018012 | `--reshape --twins` | A move waits for an operator. | By reading, a follower that was never founded counts as a lost log. |

Five of the test command's own seeds fail too, and none has been traced. Their tests still run all their seeds, and are expected to fail for exactly these.

| seed | mode | how it showed |
| --- | --- | --- |
| 1453 | `--reshape` | A replica waits for good. |
| 4003 | `--machines --twins` | The same. |
| 4283 | `--pairs --twins` | A replica of the directory waits for an operator. |
| 339 | `--feed --reshape` | A host says that it never gave a consumer its position. |
| 2521 | `--spreads --random-scheduler` | A call fails for no reason. |
