"""Nodes that die where a machine is spare, and must be replaced with no operator.

The scenario `repairs` is for four nodes or more, and `zones` for six or nine.
"""

import time
from collections import Counter

from cluster import Node
from dead_nodes import expect_service
from faults import Trouble

REPLACED_WITHIN, CRASHES, SPREAD_WITHIN, RETURNS_WITHIN = 10, 15, 30, 200


def holders(f: Trouble) -> dict[int, set[int]]:
    """The nodes that have a replica of each host, or are being given one."""
    hosts = f.cluster.wait_until("served", SPREAD_WITHIN).get("hosts", [])
    return {host["host"]: {copy["node"] for copy in host["copies"]} for host in hosts}


def neighbour(f: Trouble) -> Node:
    """A node that shares a host other than the directory with the first."""
    first, *others = f.nodes
    shared = [nodes for host, nodes in holders(f).items() if host and first.number in nodes]
    return next(node for node in others if node.number in set().union(*shared))


def crash_after_a_death(f: Trouble) -> None:
    second = neighbour(f)
    with f.unpowered(f.nodes[:1]):
        time.sleep(REPLACED_WITHIN)
        f.severe = True
        with f.killed([second]):
            pass
        expect_service(f, "O45")


def stop_after_a_death(f: Trouble) -> None:
    second = neighbour(f)
    with f.unpowered(f.nodes[:1]):
        f.severe = True
        f.terminate(second)
        f.start([second])
        expect_service(f, "O45")


def crash_loop(f: Trouble) -> None:
    node = f.nodes[0]
    for _ in range(CRASHES):
        with f.killed([node]):
            pass
        time.sleep(1)
    kept = [host for host, nodes in holders(f).items() if host and node.number in nodes]
    f.run.expect("O45", not kept, f"node {node.number} kept hosts {kept} through {CRASHES} crashes")


def reboot(f: Trouble) -> None:
    def is_still() -> bool:
        hosts = f.cluster.ask("status").get("hosts", [])
        homes = {host["home"] for host in hosts if host["host"]}
        return len(homes) == len(f.nodes) and not any(host["moving_to"] for host in hosts)

    # A node that an earlier fault had replaced may still be getting its replicas back.
    f.run.expect("O45", f.comes_true(is_still, RETURNS_WITHIN), "a node did not get its host back")
    before = holders(f)
    f.terminate(f.nodes[0])
    time.sleep(2 * REPLACED_WITHIN)
    after = holders(f)
    moved = [host for host, nodes in after.items() if nodes - before[host]]
    f.run.expect("O45", not moved, f"a reboot moved hosts {moved}, from {before} to {after}")
    f.start(f.nodes[:1])


def lose_zone(f: Trouble) -> None:
    lost = [node for node in f.nodes if node.zone == f.nodes[0].zone]
    survivors = [node for node in f.nodes if node not in lost]
    leads: Counter[int] = Counter()

    def are_leads_spread() -> bool:
        status = f.cluster.ask("status")
        leads.clear()
        leads.update(host["leader"] for host in status.get("hosts", []) if host["host"])
        zones: Counter[str] = Counter()
        for node in survivors:
            zones[node.zone] += leads[node.number]
        fair_share = -(-leads.total() // len(survivors))
        is_even = max(zones.values()) - min(zones.values()) <= len(lost) - 1
        return bool(status.get("served")) and is_even and max(leads.values()) <= fair_share + 1

    f.severe = True
    with f.unpowered(lost):
        expect_service(f, "O36")
        is_spread = f.comes_true(are_leads_spread, SPREAD_WITHIN)
        f.run.expect("O36", is_spread, f"without {lost[0].zone}, the nodes led {dict(leads)}")
        time.sleep(REPLACED_WITHIN)
        with f.killed(survivors[:1]):
            pass
        expect_service(f, "O36")


SCENARIOS = {
    "repairs": [crash_after_a_death, stop_after_a_death, crash_loop, reboot],
    "zones": [lose_zone],
}
