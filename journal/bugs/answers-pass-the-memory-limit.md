# A burst of large reads took a node past its memory limit

**Found by** an outside test. With 150 readers of 4 MB, a node with a limit of 256 MiB reached 700, and refused another worker's puts as `Full`.

**Cause.** The answers that wait were bounded for each connection, but their sum was not.

**Fix.** They share a twelfth of the free memory (`tessel-server/src/network/turns.rs`). An answer that does not fit is dropped, and its worker is told to ask again when its
turn comes. The replies that wait for links share as much again. The same test now peaks at 151 MiB, from 53, and no put is refused.

Keeping the answer would do only for a local host, whose values it shares. Ceasing to read the link would hold up small answers. Admitting reads by size cannot work, since
the size is known only from the answer. Telling the worker at once, as is done for one that is far behind, would have had all of them ask again without pause.

**Cost.** In a burst each large answer may be read twice. A worker that has stopped loses its connection after 2 s if others wait, since a frame that has been begun cannot be taken back.

**Not bounded.** A gateway keeps one host's large answer while the same read waits for another host. Only admission limits how many do.

**Tests.** `large_answers_take_turns_once_their_budget_is_used_up_and_others_pass_them`, and `test_a_burst_of_large_reads_stays_within_the_memory_limit`.
