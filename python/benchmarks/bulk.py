"""Prints how long one process takes to load 3 million records, and to scan them in a snapshot.

It starts a cluster of its own, and checks every record that it reads back.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import tessel


@dataclass
class Bin:
    sku: str
    aisle: int
    stock: int
    weight: float
    open: bool


def entry(number: int) -> tuple[str, Bin]:
    return f"bin-{number}", Bin(f"sku-{number % 9973}", number % 100, number, 0.5, True)


@contextmanager
def timed(what: str) -> Iterator[None]:
    began, cpu = time.monotonic(), time.process_time()
    yield
    seconds, cpu = time.monotonic() - began, time.process_time() - cpu
    print(f"{what}: {seconds:.2f} s, and {cpu:.2f} s of CPU", flush=True)


def measure(t: tessel.Tessel, kind: str, records: int) -> None:
    hosts = t.hosts()
    made = t.spread_map(hosts) if kind == "map" else t.spread_record_map(hosts, ["stock"])
    bins = made.of(str, Bin)
    with timed(f"{kind}, load"):
        assert t.load(bins, map(entry, range(records))) == records
    with timed(f"{kind}, scan"), t.snapshot() as s:
        assert sum(record.stock for _, record in s.scan(bins)) == records * (records - 1) // 2
    with t.snapshot() as s:
        assert sum(it == entry(it[1].stock) for it in s.scan(bins)) == bins.len(s) == records


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tessel", default="tessel", help="the command that runs the nodes")
    parser.add_argument("--nodes", default="8")
    parser.add_argument("--records", type=int, default=3_000_000)
    parser.add_argument(
        "--kinds", nargs="+", choices=["map", "records"], default=["map", "records"]
    )
    options = parser.parse_args()
    for kind in options.kinds:
        with tempfile.TemporaryDirectory() as folder:
            command = [options.tessel, "up", "--nodes", options.nodes, "--dir", folder, "--json"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
                try:
                    assert up.stdout
                    nodes = json.loads(up.stdout.readline())["nodes"]
                    with tessel.connect(nodes[0]["address"]) as t:
                        measure(t, kind, options.records)
                finally:
                    up.terminate()


if __name__ == "__main__":
    main()
