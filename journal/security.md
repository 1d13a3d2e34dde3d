# Trusting a caller as little as we can

## TLS

A certificate states a role and no address. Nodes move and have many names, and the hello already
checks the cluster and the node. A caller asks for the name `node.tessel.internal`, so a worker's
certificate cannot answer a call, and the roles need no parser of our own.

The identity belongs to the process. Passing it along would have touched every function that dials,
in five crates, and one that was missed would have spoken plaintext. The price: one process cannot be
in two clusters that have different authorities.

`ring` is the provider because it needs only a C compiler. It has no post-quantum key exchange.

`dispatch`, 3 nodes and 64 workers, five alternating runs of 3 s each. The machine had 32 cores and a
load of about 90, so these show no large cost and cannot resolve a small one.

| | commits a second: median (range) | node CPU a commit | a worker's private memory |
| --- | --- | --- | --- |
| before TLS was written | 6,259 (5,155 to 7,855) | 116 µs | 728 KiB |
| plaintext | 6,059 (4,717 to 7,362) | 110 µs | 816 KiB |
| TLS between nodes | 5,967 (4,795 to 7,520) | 115 µs | 820 KiB |
| plaintext, workers on TCP | 6,859 (5,100 to 8,127) | 105 µs | 816 KiB |
| TLS, workers on TCP | 6,451 (1,373 to 13,326) | 117 µs | 820 KiB |

Held to 4,000 commits a second, a node's median CPU a commit was 198 µs in plaintext and 190 with TLS
(11 runs each). With workers on TCP, three batches of 8 runs gave 185, 182 and 200 µs in plaintext, and
188, 191 and 192 with TLS. In other batches one run with TLS failed a check, and one with workers on
TCP gave no result. Neither's reason was kept, and neither happened again in those 70 runs. The cost
at full speed on a quiet machine is yet to be measured.

## Forged ids

`Resolve` took the asker's list of hosts on trust, so a wrong list could split a commit. Having each yes
carry the logged list is not enough: a host that is *added* has no record, says so, and aborts the
commit before any yes is heard. Instead the id holds a digest of the list, so a wrong list names no
commit. No message between nodes changed its meaning, and the printed id got its checksum for free.
It costs 8 bytes an id.

A session's id is public, so a release now carries the secret of which that id is a digest. Both digests
are 64 bits of SipHash. A worker can still release *its own* commit early, and so spoil it.

## Forged stamps

"The gateway's clock plus a margin" fails both ways. A small margin refuses honest workers after a
restart or an outage. A large one can be applied again and again: a margin of a year reaches the limit
in 146,000 requests. So stamps are free up to 2^52, which no honest clock reaches, and beyond that
workers may pull a gateway along at ten times the speed of time. See `clock_limiter.rs`.

## Found by reading, while writing the hostile client

- A cancelled commit stayed among its round's callers, and its answer closed whichever request had
  reused its id. If that was a park, the park outlived its connection, and waking it would panic.
- Every host number that a worker named got a route for good.
- Five hosts' answers of 7 MiB each made one frame that the worker would refuse, on every retry.
- A worker moved to whoever listened under the node's Unix name. It now checks the user.

## Forged tickets

A forged old ticket went first in every line, and a forged count of attempts kept its turn for ever. At first we
thought that a limit on a ticket's age could not help, since a forger stays just under it. It does if it applies
only *on entry*: a ticket is believed up to 250 ms old when its gateway first sees it, and ages truly from then on.
Whoever has waited 250 ms is then ahead of every forgery to come. Sealed tickets would have needed a round trip to
draw, or a key shared by all gateways, and a forger could have drawn them and kept them.

That cost an honest call its place [whenever its worker moved](progress.md#long-lines). So for 10 s after a node restarts
or sees a leader change, it believes any ticket. A forger can go first then, but cannot bring that about.

A slow first attempt takes no turns, so its gateway remembers a ticket that it has seen grow old. At first it went on
remembering, and a worker could take a turn, leave and come back for ever, each time the oldest and with a fresh
allowance. The memory now serves one call. Tickets can still be kept in stock, but each has then truly waited.

How long a call may work with turns is now counted by the gateway too, over all its attempts and its reads. After
a second it goes to the back of the line, with four times as long. A body of 1 to 4 s thus costs one more attempt
than it did. See `gateway/scheduler/call.rs`, and `forged_priorities_and_attempts_keep_no_one_from_a_variable`.

## Not solved

A hog cannot be told from a slow body, which P6 says must get its turn. So one call can hold a variable for up to three
times as long as it has already held it, though everyone in line goes first in between. And a worker with thousands
of calls in one line gets a second for each. It would take rights on variables, or quotas on certificates.
