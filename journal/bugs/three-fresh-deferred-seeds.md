# Three fresh seeds with deferred operations

**These are open, and have not been traced.** They failed on `14bdc62a`, among 10,000 fresh seeds of `--deferred` from 31,020,000. None lost data or gave a wrong answer.
`lab/sim/tests/deferred.rs` has an expected failure for each. Any change to the protocols makes them run differently, so trace them on that commit first.

| seed | what failed | its nodes |
| --- | --- | --- |
| 31020149 | A take stood for 2.9 s after its queue had changed, which breaks P4. | They act as if among 1,000, and do not lend. |
| 31022383 | Garbage was kept past the simulator's limit. | They act as if among 20, and always lend. |
| 31027845 | The same. | They lend now and then. |

The last two may be the late change of leader that `lab/TESTING.md` lists among the gaps in the checks. But both lend, as only three seeds in seven do, so rule that out first.
