# Heartbeats that follow activity

**The problem.** A frozen leader cost its host 255 ms, and an idle node sent 41 packets a second. Ticks of 20 ms had cut the first to
under 120, and ticks of 250 ms the second to 9. One length cannot do both, and a short timeout deposes leaders on a starved machine.

## The design

`replica/src/tempo.rs` has the rules and their invariants. The tick stays at 50 ms, and the leader announces one of three tempos.

| option | verdict |
| --- | --- |
| Change the length of the tick | Rejected on paper. About twenty other waits are counted in ticks, one of which admits a replica with a lost log. |
| A short timeout for every busy host | Rejected on paper. A saturated loop or a starved machine stalls for that long all the time. |
| The leader judges its own stalls | It cannot see the network, or a follower's pauses. |
| **Each follower times the gaps, and trusts only a leader that has been punctual** | Chosen. It measures exactly what it would time out on, as an accrual detector does. |
| An idle leader sends a heartbeat every 600 ms, and each is answered | Built first. Among over 16 nodes no gateway probes for 2 s, so a call to an idle host whose leader had just died waited up to 800 ms, and a story failed. |
| **It speaks every 300 ms, and is answered one time in six** | Chosen. That is nearly as few packets, and at most 500 ms. |
| A resting follower grants any poll | One follower with a broken link could then depose the leader. It asks the leader first. |

A wrong guess was that any heartbeat could end a rest. The simulator reorders messages, so a heartbeat that came just behind its announcement made followers poll for nothing.

## What it gains

These are plain release builds on a quiet machine of 32 cores, with the tempos switched off and on in turn. `dispatch` had 8 nodes, 256 workers and 30,000 calls a second, and one node was stopped.

| three runs each | before | with tempos |
| --- | --- | --- |
| failover, ms | 285, 256, 270 | 89, 94, 93 |
| others' p99 meanwhile, ms | 167, 135, 152 | 60, 66, 45 |

In the simulator an idle node sends 8.2 to 8.8 packets a second, among 3 nodes or 12. Among 12, the one that leads the directory and calls the roll sends 18.
Six real nodes on a loaded machine sent 9.3 to 10.2, and that one 17.8, in one run.

For starvation, 4 nodes and 32 workers shared two cores at 1,500 calls a second, and 16 busy loops joined them for 12 s. No lead moved in two runs, with tempos or without.

## What it costs

- A busy host's first stall of 70 to 250 ms after a calm spell now causes an election, and a second one to hand back. A stall that recurs every 15 s
  causes that twice, and then no more. So a second freeze within 10 s of the first takes the usual 300 ms.
- A busy leader sends up to 40 more packets a second to each follower that it has no entry for.
- An idle leader notices a frozen follower up to 1.8 s later. Among over 16 nodes, one that can send but not hear keeps its host for as long.
- A node with parked calls keeps its three hosts at the usual tempo. Resting would leave 50 ms of the second that P4 allows for leaving a node that is cut off.

## Others' calls as a node is killed

**The target of 20 ms is missed, and tempos do not help.** A killed node's sockets close, so no timeout is involved. The runs had 8 nodes, 2,400 pinned workers and 100,000 calls a second, which
filled the machine.

| three runs each | failover, ms | others' p99, ms |
| --- | --- | --- |
| before | 104, 82, 71 | 133, 126, 109 |
| with tempos | 89, 84, 96 | 159, 183, 129 |
| and an executor | 76, 106, 77 | 116, 165, 161 |

**The executor was a wrong guess.** Linux frees a dead process's memory before it closes its sockets, which took about 100 ms for 100 MB on busy cores. A second process that shares the memory cut
that to nothing in a small program. It made no difference here, and it shows twice in `ps`, so "Close a dead node's sockets before its memory is freed" was reverted.

The time goes to the dead node's workers. With 4 nodes on 8 cores at 15,000 a second, the others' p99 was 13 ms with 128 workers, and 86 to 147 with 1,200. In the latter, the links closed 17 to 32 ms after
the kill, and a new leader had won 11 to 35 ms later. For over 100 ms the 300 workers that had lost their node then took most of the CPU, as they dialled other nodes and set up new channels. So the next thing
to try is a cheaper move.
