"""Faults that strike while nodes are going round a broken link."""

import itertools
from contextlib import ExitStack


def broken(f, a, b):
    """Cuts the link between two nodes, in one direction or in both."""
    f.cut_off.append(b.machine)
    both_ways = f.rng.random() < 0.7
    what = f"cut from node {b.number}" + ", one way," * (not both_ways)
    return f.dropping(what, [a], [b.machine], both_ways=both_ways)


def share_a_host(f, nodes):
    """Whether some host has a replica on each of these nodes."""
    wanted = {node.number for node in nodes}
    hosts = f.cluster.wait_until("healthy", 60)["hosts"]
    return any(wanted <= {copy["node"] for copy in host["copies"]} for host in hosts)


def relay_fails(f):
    """A link is cut, and then a third node fails, which may be the one that relays."""
    f.severe = share_a_host(f, f.nodes[:3])
    with ExitStack() as later, broken(f, *f.nodes[:2]):
        f.wait(1, 3)
        later.enter_context(f.rng.choice([f.killed, f.paused, f.isolated])(f.nodes[2:3]))
        f.wait(2, 7)


def far_end_fails(f):
    """A link is cut, and then the node at one end of it fails."""
    with ExitStack() as later, broken(f, *f.nodes[:2]):
        f.wait(1, 3)
        fail = f.rng.choice([f.killed, f.paused, f.unpowered])
        later.enter_context(fail([f.rng.choice(f.nodes[:2])]))
        f.wait(2, 5)


def one_link_left(f):
    """A node loses its links to all of its peers but one."""
    with ExitStack() as cuts:
        for peer in f.nodes[2:]:
            cuts.enter_context(f.dropping(f"cut from {peer.number}", f.nodes[:1], [peer.machine]))
        f.wait(3, 9)


def two_broken_links(f):
    """Two links are cut. Each host still has two replicas that can reach each other."""
    with broken(f, *f.nodes[:2]):
        f.wait(0, 2)
        with broken(f, *f.nodes[-2:]):
            f.wait(3, 8)


def flapping_link(f):
    """One link comes and goes, so that messages on it and on the detour overtake each other."""
    for _ in range(8):
        with broken(f, *f.nodes[:2]):
            f.wait(0.05, 0.9)
        f.wait(0.05, 0.6)


def shifting_links(f):
    """About half of all links are cut, and which ones changes every moment."""
    f.severe, links = True, list(itertools.permutations(f.nodes, 2))
    for _ in range(8):
        with ExitStack() as cuts:
            for link in f.rng.sample(links, len(links) // 3):
                cuts.enter_context(broken(f, *link))
            f.wait(0.2, 1.5)


SCENARIOS = {
    "detours": [
        relay_fails,
        far_end_fails,
        one_link_left,
        two_broken_links,
        flapping_link,
        shifting_links,
    ]
}
