# A node on another machine joined with a loopback address

**How it showed.** In outside tests of the operator's tools and of the clients, a node or a program joined from another machine with no
address to listen on. No command could reach it, so no backup could be taken. A second such node had the same address, was taken for the
first on an empty disk, and made the first exit as superseded.

**The cause.** The default address is on loopback, and joining never asked whether the other members could reach it.

**The fix.** A new folder is refused, before the map changes, if its address is on loopback and some member's is not on its machine
(`Listener::check_reachable_from`). The kernel says which addresses are the machine's. The map's machine names would not do, since
containers may share a name and not a loopback.

**The cost.** A join on loopback looks up the members' names. A name that cannot be found counts as another machine's.

**The test.** `no_node_joins_on_loopback_if_a_member_is_on_another_machine` in `crates/tessel-cli/tests/processes/settings.rs`.

**Two later cases.** A node that advertised an address but listened on loopback got past that check, and so did a wildcard on a machine that is called `localhost`.
The first is now refused unless some other socket, such as a proxy's, accepts calls at the advertised address. The second is refused by its name.
