"""Prints how long one worker takes to fill an ordered map, and to read ranges of it.

Run it with $TESSEL_ADDRESS set, and optionally another number of aisles.
"""

import random
import statistics
import sys
import time
from dataclasses import dataclass

import tessel

BINS_EACH = 1000


@dataclass
class Bin:
    sku: str
    day: int
    stock: int


def main(aisles: int = 300) -> None:
    with tessel.connect() as t:
        bins = t.spread_ordered_map(indexes={"day": ["day"]}, of=(tuple[int, int], Bin))
        began, numbers = time.monotonic(), range(aisles * BINS_EACH)
        t.load(bins, ((divmod(n, BINS_EACH), Bin(f"sku-{n}", n % aisles, n)) for n in numbers))
        print(f"loading {len(numbers)} records: {time.monotonic() - began:.1f} s")
        for name, count, read in (
            ("an aisle", BINS_EACH, lambda tx, n: bins.range(tx, prefix=(n,))),
            ("a day, by the index", BINS_EACH, lambda tx, n: bins.range(tx, index="day", equal=n)),
            ("an aisle's first bin", 1, lambda tx, n: bins.range(tx, prefix=(n,), limit=1)),
        ):
            spans = []
            for n in random.choices(range(aisles), k=300):
                began = time.monotonic()
                assert len(t.atomically(read, n)) == count
                spans.append(1000 * (time.monotonic() - began))
            cuts = statistics.quantiles(spans, n=100)
            print(f"{name}: median {cuts[49]:.2f} ms, p99 {cuts[98]:.2f} ms")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
