"""Nodes that come and go, hosts that are made and moved, and maps that are spread anew.

Half of these meet a second fault. The others excuse no limit, unless they say so.
"""

import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import faults
import joins
from faults import Trouble

import tessel

SECOND_FAULTS = [faults.kill_one, faults.power_one, faults.power_several, faults.pause_one]
SECOND_FAULTS += [faults.isolate, faults.cut_link]


def perhaps_strike(f: Trouble) -> None:
    if f.rng.random() < 0.5:
        faults.amid(f, SECOND_FAULTS)
        f.await_health()


def hosts_of(f: Trouble) -> list[int]:
    return [it["host"] for it in f.await_health().get("hosts", []) if it["host"]]


@contextmanager
def guests(f: Trouble) -> Iterator[list[int]]:
    """Has up to three nodes join at once, and afterwards leave at once."""
    nodes = f.cluster.guest_nodes(f.rng.randint(1, 3))
    f.say("join", nodes)
    f.start(nodes)
    numbers = [joins.number_of(f, node, joins.JOIN_LIMIT) for node in nodes]
    f.run.expect("O40", all(numbers), f"some joiners were not admitted: {numbers}")
    yield numbers
    f.await_health()
    f.say("remove", nodes)
    for number in numbers:
        f.order("remove", number, "--no-wait")
    perhaps_strike(f)
    for node in nodes:
        with suppress(subprocess.TimeoutExpired):
            node.process.wait(joins.JOIN_LIMIT)
        code = node.process.poll()
        f.run.expect("O40", code == 0, f"a node that was removed ended with {code}")
        node.process.kill()
        node.process.wait()
        shutil.rmtree(node.folder, ignore_errors=True)


def grow_and_shrink(f: Trouble) -> None:
    def all_lead() -> bool:
        return {host["leader"] for host in f.await_health().get("hosts", [])} >= set(joiners)

    with guests(f) as joiners:
        perhaps_strike(f)
        f.run.expect("O40", f.comes_true(all_lead, joins.JOIN_LIMIT), "a joiner leads no host")
        f.wait(1, 3)


def interrupted_takeover(f: Trouble) -> None:
    joins.interrupted_join(f, may_take_over=True)


def move_hosts(f: Trouble) -> None:
    homes = {host: f.rng.choice(f.nodes).number for host in f.rng.sample(hosts_of(f), 3)}
    f.details.append(f"move {homes}")
    for host, node in homes.items():
        f.order("move", host, "--to", node, "--no-wait")
    perhaps_strike(f)
    for host, node in homes.items():
        f.order("move", host, "--to", node)


def move_beside_full_disk(f: Trouble) -> None:
    """A disk fills just before or after hosts begin to move onto its node, or all off it."""
    node = f.nodes[0].number
    orders = [("move", host, "--to", node) for host in f.rng.sample(hosts_of(f), 3)]
    orders, last = f.rng.choice([(orders, []), ([("drain", node)], [("undrain", node)])])
    head_start = f.rng.uniform(-0.1, 0.3)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(time.sleep, max(0, -head_start))
        filled = pool.submit(faults.full_disk, f)
        time.sleep(max(0, head_start))
        for words in orders:
            f.cluster.command(*words, "--no-wait")
        filled.result()
    f.details.append(f"beside {orders}")
    for words in orders + last:
        f.order(*words)


def make_host(f: Trouble) -> None:
    with tessel.connect(f.cluster.addresses()) as t, ThreadPoolExecutor(1) as pool:
        made = pool.submit(t.new_host)
        perhaps_strike(f)
        try:
            var = t.var("new", host=made.result())
            faults.power_one(f)
            found = t.atomically(var.read, timeout=30)
        except (tessel.Error, tessel.InDoubt) as error:
            found = repr(error)
    f.run.expect("O41", found == "new", f"a read on a new host gave {found}")


def spread_anew(f: Trouble) -> None:
    """The command wakes parked calls and holds up others, so it excuses every limit."""
    f.severe, hosts = True, f.rng.sample(hosts_of(f), f.rng.randint(2, 3))
    for path in ("world[keyed]", "world[records]"):
        words = ["spread", path, "--hosts", ",".join(map(str, hosts))]
        f.details.append(" ".join(words))
        with ThreadPoolExecutor(1) as pool:
            # A short limit kills the command half way.
            limit = f.rng.choice([f.rng.uniform(0.05, 0.5), 120])
            pool.submit(f.cluster.command, *words, limit=limit)
            perhaps_strike(f)
        f.order(*words)


SCENARIOS = {"elastic": [grow_and_shrink, interrupted_takeover, move_hosts, make_host, spread_anew]}
SCENARIOS["elastic"].append(move_beside_full_disk)
