"""Compares the CPU that a call costs in each language. Run scripts/bench-clients.

A transfer reads two bins, which are variables on any of three hosts, and writes both. The bins hold
either numbers or records of five fields. Each language's program `transfers` is given a number of
calls to keep in flight, a number of seconds, and `numbers` or `records`. It warms up for that long
and runs for as long again, and after each span prints how many transfers it has made. This script
reads the process's CPU clock at those two moments, and counts the stock after every run.

A fourth argument gives the program other work, in which all its calls use one key. `number` adds to
a variable, and `queue` moves the front item of a queue to its back. With `-later` after either, the
host does that at the commit. `jobs` puts, claims and finishes a job, which counts as one call.

The rest read an ordered map of `--entries` records. `range` reads it all in a transaction, and
`scan` in a snapshot. `feed` follows it while this script rewrites it, and counts each rewrite.
"""

import argparse
import math
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from itertools import product
from typing import Any

from clusters import cluster_of
from programs import LANGUAGES, command

import tessel

BINS_PER_HOST, STOCK = 5000, 10**6
FILLS = {
    "numbers": STOCK,
    "records": {"sku": "nut-m8", "aisle": 12, "stock": STOCK, "weight": 0.5, "open": True},
}
WORKS = ["transfers", "number", "number-later", "queue", "queue-later"]
WORKS += ["jobs", "range", "scan", "feed"]
ITEMS = 100
CONTENDERS = {it: command(it, "transfers") for it in LANGUAGES}
CONTENDERS["python-blocking"] = [*CONTENDERS["python"], "--blocking"]


def stock_bins(t: tessel.Tessel, values: str) -> list[Any]:
    arrays = [t.array(BINS_PER_HOST, FILLS[values], host=host) for host in t.hosts()]
    bins = [bin for array in arrays for bin in array]
    t.replace(f"transfers/{values}", t.var(bins))
    return bins


def check_stock(t: tessel.Tessel, bins: list[Any]) -> None:
    held = t.atomically(lambda tx: tx.read_many(bins))
    assert sum(it["stock"] if isinstance(it, dict) else it for it in held) == len(bins) * STOCK


def make_busy_keys(t: tessel.Tessel, item_bytes: int) -> None:
    t.replace("transfers/number", t.var(0))
    t.replace("transfers/lots", t.ordered_map())
    t.replace("transfers/jobs", t.work_queue(3))
    t.replace("transfers/queue", queue := t.queue())
    for item in range(ITEMS):
        t.atomically(queue.push, str(item).ljust(item_bytes))


def write_lots(t: tessel.Tessel, entries: int) -> None:
    record = FILLS["records"] | {"stock": time.monotonic_ns() % STOCK}
    t.atomically(t.lookup("transfers/lots").insert_many, dict.fromkeys(range(entries), record))


@contextmanager
def rewriting_lots(t: tessel.Tessel, entries: int) -> Iterator[None]:
    def rewrite() -> None:
        while not stopping.is_set():
            write_lots(t, entries)

    stopping, writer = threading.Event(), threading.Thread(target=rewrite)
    writer.start()
    try:
        yield
    finally:
        stopping.set()
        writer.join()


def check_queue(t: tessel.Tessel) -> None:
    def turn(tx: tessel.Tx, queue: tessel.TQueue[str]) -> int:
        queue.push(tx, item := queue.pop(tx))
        return int(item)

    queue = t.lookup("transfers/queue")
    items = [t.atomically(turn, queue) for _ in range(ITEMS)]
    assert items == [(items[0] + it) % ITEMS for it in range(ITEMS)]


def cpu_seconds(pid: int) -> float:
    """Of all the process's threads. The clock's id is what `clock_getcpuclockid` gives on Linux."""
    return time.clock_gettime(~pid << 3 | 2)


def measure(arguments: list[str], address: str) -> tuple[float, float]:
    """One run's CPU microseconds for each transfer, and its transfers a second."""
    settings = {"TESSEL_ADDRESS": address, "TOKIO_WORKER_THREADS": "1"}
    with subprocess.Popen(arguments, env=os.environ | settings, stdout=subprocess.PIPE) as run:
        first, last = ((int(it), cpu_seconds(run.pid), time.monotonic()) for it in run.stdout)
    assert run.returncode == 0
    done, cpu, seconds = (after - before for before, after in zip(first, last, strict=True))
    return cpu / done * 1e6 if done else math.inf, done / seconds


def report(title: str, runs: dict[str, list[tuple[float, float]]]) -> None:
    print(title)
    for name, figures in runs.items():
        costs, rates = zip(*figures, strict=True)
        print(
            f"  {name}{statistics.median(costs):7.1f} µs of CPU a call",
            f"({min(costs):.1f} to {max(costs):.1f}), {statistics.median(rates):,.0f} a second",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", nargs="+", choices=CONTENDERS, default=list(CONTENDERS))
    parser.add_argument("--values", nargs="+", choices=FILLS, default=list(FILLS))
    parser.add_argument("--work", nargs="+", choices=WORKS, default=WORKS[:1])
    parser.add_argument("--item-bytes", type=int, default=16)
    parser.add_argument("--entries", type=int, default=10)
    parser.add_argument("--calls", nargs="+", type=int, default=[1, 64])
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        cluster_of(3, folder) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        make_busy_keys(t, options.item_bytes)
        write_lots(t, options.entries)
        for values in options.values:
            bins = stock_bins(t, values)
            for calls in options.calls:
                runs: dict[str, list[tuple[float, float]]] = {}
                for name, work in product(options.clients * options.rounds, options.work):
                    arguments = [*CONTENDERS[name], str(calls), str(options.seconds), values]
                    with rewriting_lots(t, options.entries) if work == "feed" else nullcontext():
                        figures = measure([*arguments, work], cluster.address)
                    runs.setdefault(f"{name:16}{work:14}", []).append(figures)
                    check_queue(t)
                    check_stock(t, bins)
                report(f"{values}, {calls} in flight", runs)


if __name__ == "__main__":
    main()
