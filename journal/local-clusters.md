# Local clusters

`tessel up`, the benchmarks and the tests all start real node processes, many clusters at once, and kill
nodes for seconds at a time. The options below were weighed by reasoning; only the chosen ones were built.

**Ports.** A node's address is in the map, so it must get the same port back after a kill. Binding port 0
gives one from the range that outgoing connections also use, and a port that is merely free may belong to
another cluster's dead node. So ports come from below 32768, and the launcher claims TCP port `p` by
holding UDP port `p`. Unlike a lock file, that needs no shared folder and ends with the process. It does
not protect a cluster whose launcher has stopped; a random starting point makes that clash unlikely, and
it is then a clear error.

**Orphans.** `Drop` does not run after `kill -9`. Linux's parent-death signal fires when the *thread* that
started the child ends, which is wrong for a launcher on a thread pool. Nodes instead share one pipe as
standard input, and exit when it closes. A paused node sees that only once it is resumed.

**Ready** means settled, not just served. A restarted copy counts only once all the others have answered
it, so killing a node as soon as every host had a leader could leave a host waiting.

With the tests' optimised debug build, on a busy 32-core machine, 200 nodes were founded and settled in
1.5 s, and `tessel status` of them took 36 ms.

**What the tests on real processes found.** A caller that sent garbage had its connection reset, since the
node closed it with input unread. An empty cluster counted its hosts' root arrays as variables. And one run
in twelve hung: a loop retrying on a closed connection never yielded, so its runtime could not shut down.
