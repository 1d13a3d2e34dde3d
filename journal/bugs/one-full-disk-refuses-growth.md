# One full disk refused growth for a majority with room

**Found by** an outside review. Release 0.3 refused growth as soon as any replica's disk was short, where 0.2 lost that node and went on.

**Cause.** It was [a choice](../full-nodes.md#who-refuses), made when a full node could not be left behind.

**Fix.** A short disk counts only if the host cannot commit without the short nodes. Voters that are silent or stuck are not counted on, and a
host that needs two machines needs room on two. A shortage of memory on any node still refuses growth, since that node would be killed.

At first the short node never came back, even once the data had been deleted. It tried to replay all the growth, and would have tried one
snapshot for ever. So a leader now keeps no entries for a stuck disk, and a snapshot that does not fit is dropped for a later one.

**Cost.** The short node now fills, and is logged out or replaced. While it is short, the restart of another node refuses growth for a moment.

**Tests.** The story `a_short_disk_stops_puts_only_once_the_host_needs_its_node`, and `test_a_majority_with_room_goes_on_growing` in
`python/tests/test_room.py`. The checks that expected one short disk to refuse growth now fill two, or one node's memory.
