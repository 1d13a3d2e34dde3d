"""How many two-bin transfers one blocking worker commits a second, and in how much memory.

Run it with $TESSEL_ADDRESS set, and optionally a number of seconds.
"""

import sys
import time

import tessel

BINS = 1000


def move(tx, source, target):
    stock = tx.read(source)
    tx.check(stock >= 1)
    tx.write(source, stock - 1)
    tx.write(target, tx.read(target) + 1)


def main(seconds=5):
    t = tessel.connect()
    bins = list(t.array(BINS, 10**6))
    moves, began, cpu = 0, time.monotonic(), time.process_time()
    while time.monotonic() - began < float(seconds):
        t.atomically(move, bins[moves % BINS], bins[(7 * moves + 1) % BINS])
        moves += 1
    rate, cpu = moves / (time.monotonic() - began), (time.process_time() - cpu) / moves
    assert sum(t.atomically(lambda tx: tx.read_many(bins))) == BINS * 10**6
    with open("/proc/self/status") as status:
        peak = next(int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    print(f"{rate:.0f} transfers a second, {cpu * 1e6:.0f} µs of CPU each, {peak / 1024:.1f} MiB")


if __name__ == "__main__":
    main(*sys.argv[1:])
