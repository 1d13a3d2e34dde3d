"""Restarts beside a node that stays dead.

A pair on its own folders must come back from a crash with no operator, and from a clean stop of
both once the third node is back.

The scenario `pairs` is for three nodes, and `five` for five or more.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import SetupFailed
from faults import Trouble

LOGGED_OUT_AFTER, SERVED_WITHIN = 47, 30


def expect_service(f: Trouble, promise: str) -> None:
    status = f.cluster.wait_until("served", SERVED_WITHIN)
    complaint = f"not served after {f.details}: {status.get('problems')}"
    f.run.expect(promise, status.get("served"), complaint)
    f.wait(1, 3)


def blackout(f: Trouble, promise: str, old: object, overrides: bool = False) -> None:
    """All nodes but the first lose power, and the second may come back with a bad folder."""
    f.severe = True
    with f.unpowered(f.nodes[1:]):
        if f.rng.random() < 0.7:
            f.swap_folder(f.nodes[1], f.rng.choice([old, None]))
    if overrides:
        gone = ("--gone", f.nodes[0].number, "--accept-data-loss")
        f.comes_true(
            lambda: f.cluster.override(*gone) or f.cluster.ask("status").get("served"),
            SERVED_WITHIN,
        )
    expect_service(f, promise)


def stop_both_beside_dead(f: Trouble) -> None:
    with f.unpowered(f.nodes[:1]):
        f.wait(0, 2)
        f.severe = True
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(f.terminate, f.nodes[1:3]))
        f.start(f.nodes[1:3])
        f.wait(1, 3)
    expect_service(f, "O4")


def stop_and_lose_folder_beside_dead(f: Trouble) -> None:
    old = f.old_copy(f.nodes[1])
    with f.unpowered(f.nodes[:1]):
        f.wait(0, 2)
        f.severe = True
        for folder in (old, None):
            f.terminate(f.nodes[1])
            f.swap_folder(f.nodes[1], folder)
            f.start(f.nodes[1:2])
            expect_service(f, "O4")


def blackout_of_a_pair(f: Trouble) -> None:
    old = f.old_copy(f.nodes[1])
    with f.unpowered(f.nodes[:1]):
        time.sleep(LOGGED_OUT_AFTER)
        blackout(f, "O30", old)


def set_replicas(f: Trouble, count: int) -> None:
    f.details.append(f"{count} replicas")
    f.order("replicas", count)
    f.await_health()


def blackout_but_one(f: Trouble) -> None:
    set_replicas(f, 5)
    old = f.old_copy(f.nodes[1])
    with f.unpowered(f.nodes[:1]):
        blackout(f, "O31", old, overrides=True)


def override_in_a_split(f: Trouble) -> None:
    """The operator reaches both sides, and the far side could not hear of an override."""
    set_replicas(f, 3)
    f.severe = True
    hosts = [{it["node"] for it in host["copies"]} for host in f.cluster.ask("status")["hosts"]]
    dead, restarted, _ = near = [it for it in f.nodes if it.number in hosts[-1]]
    far = [it for it in f.nodes if it not in near]
    if not any(len(nodes - hosts[-1]) >= 2 for nodes in hosts):
        raise SetupFailed("no host has a majority beyond the split")
    said = ""

    def is_refused() -> bool:
        nonlocal said
        said = f.cluster.command("override", "--gone", dead.number, "--accept-data-loss").stderr
        return "cannot reach host" in said

    with f.cluster.dropping([it.machine for it in near], [it.machine for it in far]):
        with f.killed([dead]):
            with f.killed([restarted]):
                f.wait(3, 4)
            f.run.expect("O10", f.comes_true(is_refused, SERVED_WITHIN), f"override said: {said}")
    f.await_health()


def kill_two_of_five(f: Trouble) -> None:
    """Every host keeps its majority, so no limit is excused."""
    set_replicas(f, 5)
    with f.killed(f.nodes[:2]):
        f.wait(2, 4)


def resize_beside_a_restart(f: Trouble) -> None:
    count = 3 if f.cluster.ask("replicas").get("replicas") == 5 else 5
    f.order("replicas", count, "--no-wait")
    f.wait(0, 0.5)
    with f.killed(f.nodes[:1]):
        f.wait(0, 1)
    set_replicas(f, count)


SCENARIOS = {
    "pairs": [stop_both_beside_dead, stop_and_lose_folder_beside_dead, blackout_of_a_pair],
    "five": [blackout_but_one, kill_two_of_five, resize_beside_a_restart, override_in_a_split],
}
