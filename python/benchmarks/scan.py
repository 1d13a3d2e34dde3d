"""Prints how long one worker takes to read 3 million records, from a map and from an array.

Run it with $TESSEL_ADDRESS set, and optionally another number of records.
"""

import asyncio
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass

import tessel
import tessel.aio

BATCH = 1000


@dataclass
class Bin:
    sku: str
    aisle: int
    stock: int
    weight: float
    open: bool


async def fill(by_sku: tessel.TMap, array: tessel.TArray) -> None:
    """Under asyncio, a batch's inserts share their round trips."""

    async def write(tx: tessel.aio.Tx, records: list[Bin]) -> None:
        await asyncio.gather(*(by_sku.insert(tx, it.sku, it) for it in records))
        for it in records:
            array[it.stock].write(tx, it)

    async with await tessel.aio.connect() as t:
        for first in range(0, len(array), BATCH):
            numbers = range(first, first + BATCH)
            await t.atomically(write, [Bin(f"sku-{it}", it % 100, it, 0.5, True) for it in numbers])


def scan_map(t: tessel.Tessel, by_sku: tessel.TMap) -> Iterator[int]:
    cursor = None
    while True:
        page, cursor = t.atomically(by_sku.page, cursor)
        yield sum(record.stock for _, record in page)
        if cursor is None:
            return


def scan_array(t: tessel.Tessel, array: tessel.TArray) -> Iterator[int]:
    for first in range(0, len(array), BATCH):
        cells = [array[number] for number in range(first, first + BATCH)]
        yield sum(record.stock for record in t.atomically(tessel.Tx.read_many, cells))


def main(records: int = 3_000_000) -> None:
    with tessel.connect() as t:
        by_sku, array = t.map().of(str, Bin), t.array(records, of=Bin)
        asyncio.run(fill(by_sku, array))
        for scan, source in (scan_map, by_sku), (scan_array, array):
            began, cpu = time.monotonic(), time.process_time()
            assert sum(scan(t, source)) == records * (records - 1) // 2
            seconds, cpu = time.monotonic() - began, time.process_time() - cpu
            print(f"{scan.__name__}: {seconds:.2f} s, and {cpu:.2f} s of CPU")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
