# Some seeds fail after the fixes of 0.4

The simulator found these, and all are open. The first replays at `69379590`.

| seed | mode | how it showed | what is known |
| --- | --- | --- | --- |
| 90300182 | `--restore` | No one state explains an attempt that found room in a bounded collection, inside a branch. | Nothing has been traced. The attempt returned at the instant at which it began, so it may have presumed the room. |

Two of the test command's own seeds fail too, and neither has been traced. Their tests still run all their seeds, and are expected to fail for exactly these.

| seed | mode | how it showed |
| --- | --- | --- |
| 339 | `--feed --reshape` | A host says that it never gave a consumer its position. |
| 2521 | `--spreads --random-scheduler` | A call fails for no reason. |
