# Three fresh seeds fail after the fixes of 0.4

The simulator found these, and all are open. The first two replay at `69379590`, and the third at `af355497`.

| seed | mode | how it showed | what is known |
| --- | --- | --- | --- |
| 90340123 | `--twins --machines` | A bag has an item that a confirmed commit had taken. | Nothing has been traced. The nodes are on two machines, both machines are destroyed in turn, and replaced folders boot again. The simulator used to exclude such runs. |
| 90300182 | `--restore` | No one state explains an attempt that found room in a bounded collection, inside a branch. | Nothing has been traced. The attempt returned at the instant at which it began, so it may have presumed the room. |
| 80018012 | `--reshape --twins` | A move waits for an operator. | By reading, a follower that was never founded counts as a lost log. |
