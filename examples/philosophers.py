"""Dining philosophers, a process each, with their forks spread over the hosts.

Each reaches for the left fork first, which with locks would deadlock. Here both are taken at once
or not at all, and whoever must wait is parked until a neighbour puts one down.
"""

import multiprocessing
import random
import time

import tessel

NAMES = ["Arendt", "Confucius", "Hypatia", "Kant", "Spinoza"]
MEALS = 20


@tessel.transactional
def pick_up(tx, left, right):
    return left.take(tx), right.take(tx)


@tessel.transactional
def put_down(tx, left, right, uses):
    left.put(tx, uses[0] + 1)
    right.put(tx, uses[1] + 1)


def dine(t, name, left, right):
    for _ in range(MEALS):
        uses = pick_up(t, left, right)
        time.sleep(random.uniform(0, 0.01))  # Eating is a side effect, so it is done outside.
        put_down(t, left, right, uses)
    print(f"{name} has had {MEALS} meals")


def main():
    t = tessel.connect()
    hosts = t.hosts()
    # A fork is a box that is full while it lies on the table, and holds how often it was used.
    forks = [t.mvar(0, host=hosts[seat % len(hosts)]) for seat in range(len(NAMES))]
    diners = [
        multiprocessing.Process(target=dine, args=(t, name, forks[seat - 1], forks[seat]))
        for seat, name in enumerate(NAMES)
    ]
    for diner in diners:
        diner.start()
    for diner in diners:
        diner.join()

    # Had two neighbours ever held the same fork, one's use of it would be missing.
    assert t.atomically(lambda tx: [fork.read(tx) for fork in forks]) == [2 * MEALS] * len(forks)
    print("no fork was ever in two hands")


if __name__ == "__main__":
    main()
