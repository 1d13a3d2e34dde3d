# A transfer, hop by hop

## The questions

One machine cannot answer these, since its packets are nearly free and all its nodes share one machine's luck.

1. At 2,500 calls a second on each machine, a typical transfer takes 2.4 times as long as a bare commit beside it. Which of its hops add that? Twenty-four machines are enough to ask this.
2. Which of a node's windows, paces and batches would shorten it?
3. On 80 machines, do leads leave the slow ones within seconds, and what does that do to the tail, beside release 0.5's?

[The tail at full size](tail-of-0.6.md) answers the third.

## Method

The machines are virtual, with 4 cores unless more are named. Their network is a tunnel that runs on those cores, with a round trip of 2 ms when idle, and their hosts take CPU from them, which is called *stolen*.
Each had one node and 300 unrelated workers, with TLS and 100,000 bins. A further machine ran the controller. Every answer was right. The run on 80 machines, which also had the first form of the new rule for slow leaders, failed by a wakeup of 1.1 s.

The commit "Trace sampled commits hop by hop, with trial switches that change every second" has the trial build, and "Sum up a trace of hops" has the script that sums its trace up. Each node logged every turn, append, acknowledgement and flush, and one request in eight.
The script follows each commit's **slowest** participant. It needs no common clock, since a hop between two nodes is a round trip less the time at the far end.

Machines differ so much from minute to minute that separate runs hide a gain of a tenth. So all nodes **switched designs on each second of the wall clock**, within one run, and the benchmark kept each design's calls apart.
That settles a median. It does not settle a p99, which comes from a few bad seconds. The trial build had less optimisation than a release, and its programs took 30% more CPU, so compare its figures only with each other.

## Where a transfer's time goes

Each figure is the mean of the middle fifth of the sampled transfers, in ms, from when the gateway reads the commit until it answers.

| | 24 machines, with the pace | without it | 80 machines, without it | their slowest 2% |
| --- | ---: | ---: | ---: | ---: |
| stolen from the mean machine, and from the worst, in cores | 0.2, 1.0 | 0.2, 0.9 | 0.4, 1.9 | |
| the gateway: admission, and its turn | 0.6 | 0.4 | 1.4 | **302** |
| to the leader and back, with the waits for both loops | 4.9 | 4.4 | **11.6** | 34 |
| the leader: until the entry is sent | 2.7 | 2.5 | **8.1** | 15 |
| until it is sent to the follower that answers first | 0.05 | 0.03 | 0.3 | 0.2 |
| to that follower and back, with the waits for both loops | 4.5 | 3.9 | **10.9** | 19 |
| the follower: its two turns, and its flush of about 0.6 to 1 ms | 2.7 | 2.1 | 6.0 | 5 |
| the leader: until the vote is sent | 1.2 | 1.0 | **8.4** | 18 |
| the gateway's last turn | 0.6 | 0.5 | 1.5 | 10 |
| **in all** | 17.1 | 14.8 | 48.1 | 404 |
| a bare commit's median, over the whole run | 8.2 | 8.8 | 17.7 | |

The worker adds about 1 ms to that. A transfer reads nothing first.

- **No one hop has the extra time. A commit crosses six turns of three loops,** and each crossing waits for the turn that is under way and then for the end of its own.
- **Among 80 machines, the typical transfer meets a saturated loop.** About 15 loops ran for half of the time and waited for a core for another third. Their turns grew until work waited 2.5 to 10 ms for one, against 0.2 to 1 ms elsewhere.
  A transfer has five hosts on average, so over half have such a leader, or a leader with two such followers. A commit on one host took 10 to 20 ms at a healthy node, and 35 to 60 at those.
- **The slowest transfers wait for admission** to those same nodes.
- **Votes are held for readers.** A `look` at a busy bin waits for the transfers that have voted on it, and holds back later votes meanwhile. That is most of the 8.4 ms, and it is why a `look` is slower than a write:
  it spent 21 ms at its leader, where a write spent 13.

## What was tried

Each figure is a transfer's median and then a move's, in ms. The rows below the second have no pace either, unless they say so.

| | 24 machines | again | 80 machines |
| --- | --- | --- | --- |
| as 0.5, with a turn every 800 µs at most | 18.1, 12.9 | 19.8, 13.2 | 52.3, 23.8 |
| **no pace** (kept) | 15.1, 9.9 | 16.2, 10.3 | 49.9, 21.0 |
| a pace of 1,600 µs | 20.7, 15.1 | | |
| four entries in flight, and not two | | 15.7, 10.1 | 45.9, 20.1 |
| and a pace of 400 µs | | 18.1, 12.2 | |
| and entries 1 ms apart, and not 2 | | 15.9, 10.4 | |
| and no spare follower | | 16.0, 10.5 | |
| and a hedge after one round trip in three | | 15.8, 10.2 | |
| and niceness -10 for the loop and the log | | 16.2, 10.4 | |
| and slices of 100 µs for them | | 16.4, 10.4 | |
| and TCP's acknowledgements delayed | | 15.8, 10.0 | |
| eight entries in flight, with no gap | | 16.6, 10.8 | |
| votes held for 10 ms at most | | | 44.1, 21.6 |

**The pace was made for eight nodes on one full machine, and costs a fleet a fifth of a typical call.** It was wrong wherever a machine had one node:

| a move's median with the pace and without, ms | lightly loaded | at about two thirds of the most | flat out |
| --- | --- | --- | --- |
| 3 machines | 12.5, 10.4 | | 21.2, 18.5, at the same rate |
| 8 machines | 11.6, 9.2 | 15.8, 13.4 | 22.3, 22.0, at a rate 12% higher |
| 5 machines of 8 cores, with 1,000 workers each | 12.0, 9.3 | 16.1, 13.9 | 26.3, 27.3, at a rate 4% higher |

So a node keeps its pace only if the map has another on its machine. **Going without costs a machine about 0.2 of a core.** A large machine with one node and thousands of workers was not tried.

**The wrong guesses** were that the loop's waits for a core came from its priority, and that smaller batches would help. A loop waited just as long at niceness -10. Its waits are spread through its turns, so the tunnel probably preempts it.
Each extra entry is two more packets and a flush, and the tunnel gave back what the batch had saved.

Two gains were left out:

- **Four entries in flight** gave 3% among 24 machines and 8% among 80. The limit of two is also what thins a host's packets on a congested network, and that side was not measured.
- **Shorter holds** gave transfers 12%, and doubled the p99 of `look`, from 346 to 674 ms. A reader that held no vote would need a count's value at a past timestamp. It would wait for the voted transfers, take the latest of their timestamps,
  and wait once more for those that voted below that. That changes the read protocol, and was not built.
