# Hot data: dispatch as a real warehouse runs it

**The problem.** Plain `dispatch` uses bags and counters, which seldom conflict. A real warehouse
also has ordered queues, a rush queue, a setting that every transaction reads, bins that are
records, and jobs that refer to their orders. Each of those puts a key under many calls at once, and
a worker holds that key while its body runs. This entry starts with what that costs in release 0.2.

## The figures of 0.2

The product was `0be3218e`, with `lab/bench` replaced by that of `361f30f3`, built with
`--profile production`. The machine had 32 AMD EPYC virtual cores and ran nothing else. A flush took
0.11 to 0.16 ms, and a round trip to a node 0.14 ms. Every run had these flags:

```sh
tessel bench dispatch --nodes 8 --workers 2400 --bins 3000000 --unrelated --seconds 5 --drain-limit 4 ...
tessel bench hot      --nodes 8 --workers 5000                --unrelated --seconds 5 --drain-limit 4 ...
```

A cell has one figure for each run. Times are in milliseconds, and "other p99" is that of the worst
kind apart from claims.

| `dispatch` with | commits a second | other p99 | claims' p99 | `rush_p99_ms` | `setting_write_max_ms` |
| --- | --- | --- | --- | --- | --- |
| no more flags | 94,388; 111,764 | 167; 112 | 1,268; 212 | | |
| `--plain` | 13,191; 12,078 | 2,529; 2,634 | 676; 856 | | |
| `--ordered --rush` | 6,054; 9,428† | 5,517; 9,126 | 6,431; 9,249 | 4,923; 2,499 | |
| `--rush --rate 50000` | 45,162‡; 41,941‡ | 193; 308 | 4,833; 5,276 | 498; 651 | |
| `--rush --rate 100000` | 73,361‡; 65,087†‡ | 400; 800 | 6,349; 9,232 | 577; 1,459 | |
| `--setting var --rate 20000` | 1,644†‡; 1,814†‡ | 9,290; 9,232 | 9,519; 9,462 | | 6,001; 8,668 |
| `--setting var` | 132†; 458† | 9,167; 9,191 | 9,167; 9,200 | | 10,001; 6,291 |
| `--setting copied` | 8,327; 3,413 | 5,083; 3,035 | 5,964; 2,937 | | 4,875; 3,965 |
| `--real` | 844†; 1,042† | 9,118; 9,142 | 6,443; 9,191 | 2,372; 2,413 | 9,962; 7,923 |
| `--real --rate 1000` | 1,035 | 9.5 | 9.2 | 9.1 | 3.5 |

† Calls and jobs were still open 4 s after the load, and were given up. That fails the checks that
every call ends and every job is picked. Times of 9 to 10 s are therefore lower bounds.
‡ The backlog kept growing, which fails its check. No run failed any other check.

| `hot` with | commits a second | takes a second | p99 | most attempts in a row |
| --- | --- | --- | --- | --- |
| `--kind var` | 5,855 | | 948 | 2 |
| `--kind queue` | 21,783 | 5,284 | 573 | 1 |
| `--kind queue --remote-hand` | 20,484 | 4,095 | 720 | 1 |
| `--kind queue --rate 4000`, so that it is often empty | 3,994 | 2,000 | 22.9 | 7 |

No worker starved in the three closed loops.

**These are few, short runs.** Three of each were planned, but the build took 7 of the 19 minutes
allowed. During each pass of the `dispatch` rows other than `--real`, the virtual cores together
waited about 280 s for real ones, which is 4% of their time. Plain `dispatch` and `--plain` have done
about 125,000 and 26,000 to 30,000 a second on other machines of this size. So judge a change only
against 0.2 on the same machine. `--records` alone, and the highest rate at which `--real` keeps
within 20 ms, were not measured.

**A copy of the setting on each host does not help 0.2.** It was expected to stay near plain
`dispatch`, since no call goes to another host for it. It kept 3 to 9% of the rate. The likely cause
is that a change makes every open call rerun, and a rerun locks exclusively what it only reads. Each
host's calls would then take turns at its copy. That was not traced.

**Records** took 6.5 and 7.5 s to load, for three million, and 417 bytes each in a replica's memory.
Each host is loaded through its own node, by four transactions at once of 1,000 inserts each.

## How the benchmark checks the variants

**Rush jobs go first.** A routine claim is a fault only if one rush job was queued throughout the
time in which that claim could have taken effect. There were three choices for the start of that time.

| the claim takes effect after | verdict |
| --- | --- |
| its own call began | Sound, but blind to a claim that was parked before the rush job came, as most are at a steady rate. |
| its last body ended | Stricter than strict serializability, which only bounds a commit by its call. |
| its call began, and so did its job's submit | Chosen. It follows from the promise alone, and covers parked claims. |

A rush job counts as queued from its submit's acknowledgement until the commit that claimed it was
sent. No acknowledged claim can have depended on a commit that was not yet sent.

**The setting is fresh.** Its value counts its changes. The controller keeps only the latest start of
a call that committed with each value, and compares it with the acknowledgement of the next change.

**Orders are completed.** Every pick reports the order that it found. Only a sample is read again at
the end, because holding every order would spare the cluster the work of reclaiming them.

**No lot expires.** A move reads and compares each expiry, but an expired lot in one of the busiest
bins would turn a share of the moves into cheap refusals, and that share would depend on the seed.

## Readers of a key do not take turns

A rerun locked exclusively all that it read, in two cases: when its earlier attempts were cut short, so
that it did not know what it would write, and from its fourth attempt on. One change of a setting cuts
every open attempt short. They then took turns at the setting, refused every new call that had read it,
and so kept the line full for good.

Now a read is locked exclusively only if the call has changed that key before. The exclusive lock was
there to bound the attempts of calls that read and then write, so these were the options for those:

| option | verdict |
| --- | --- |
| Nothing more. | Wound-wait still commits the oldest call. But a call that is always cut short before its first write never learns, and may rerun once for each older call. |
| Predict from what this kind of body wrote before, by key or by position. | Rejected. A fresh process has no history, and one wrong guess about a setting stops everyone. |
| Lock the key on which the call lost. | Rejected. Every reader loses on a setting at once when it changes. |
| Until an attempt has run to its end, lock a key of which the call has seen three versions under its locks. | Chosen. Such a key is being fought over, and its readers already take turns with its writers. |

A call that is cut short no longer gets a try at a batch in its second attempt, so it may need one more.

## What the first two changes gained

`909dc226` has that rule and [the deciding host](decider.md), and also the new structure and all the fixes of lost
data. No body in these rows pushes across hosts but `--real`'s, so the other gains are the rule's alone.
These are three alternating runs of 4 s in release builds, on an idle machine, with the flags above.

| `dispatch` with | 0.2, commits a second | `909dc226` | its other p99, ms |
| --- | --- | --- | --- |
| no more flags | 106,574; 93,216; 103,317 | 105,152; 86,323; 109,459 | 91; 200; 143 (134 to 174 in 0.2) |
| `--plain` | 20,748; 17,421; 13,523 | 18,981; 18,326; 20,334 | 1,637; 1,678; 1,367 |
| `--setting var --rate 20000` | 1,053†‡; 1,887†‡; 5,106‡ | 19,758; 20,020; 19,884 | 9.3; 75; 9.2 |
| `--setting copied` | 17,853; 6,828; 1,372 | 53,281; 47,042; 52,393 | 494; 529; 496 |
| `--real` | 1,202†; 918†; 985† | 7,434; 9,287; 6,468 | 1,815; 1,576; 2,810 |

So the guess about the copies was right. They reach only half of plain `dispatch`, presumably because every
body still has a round trip to read its copy, and every change wakes every parked claim. `--real` no longer
fails, but is a fourteenth of plain `dispatch`: its queues and records are still held while workers think.

A second comparison, of `8089e81f`, had 30 million bins and runs of 15 s for plain `dispatch`. It shows what the
fixes of lost data and the new structure cost together, which is nothing that these runs can tell from noise.

| `dispatch` with | 0.2 | `8089e81f` |
| --- | --- | --- |
| no more flags, commits a second | 115,861; 117,142; 127,253 | 113,846; 126,072; 118,413 |
| the same, the nodes' µs for each commit | 93; 90; 84 | 96; 85; 90 |
| `--rate 60000`, other p99 | 5.4; 5.1; 5.1 | 5.5; 5.3; **53.6** |
| `--setting var`, 3 million bins and 4 s, commits a second | 387†; 614†; 797† | 39,063; 41,105; 32,623 |

In the pass that had the slow run, the virtual cores waited 48 s for real ones, against 1 to 6 s in the others. The
run with a p99 of 75 ms above was in such a pass too. That suggests a cause, but neither was traced.
`--setting var` misses its target of 50,000. Each of its commits spans hosts, and logs a prepare at the setting's.
