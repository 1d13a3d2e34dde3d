"""The Python part of the benchmark that benchmark.py describes. `--blocking` uses threads."""

import asyncio
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import tessel
import tessel.aio


@dataclass
class Bin:
    sku: str
    aisle: int
    stock: int
    weight: float
    open: bool


CALLS, SPAN, VALUES, WORK = int(sys.argv[-4]), float(sys.argv[-3]), sys.argv[-2], sys.argv[-1]
BINS = list[tessel.TVar[Bin]] if VALUES == "records" else list[tessel.TVar[int]]
LOTS = tessel.TOrderedMap[int, Bin]
done, stopping = [0] * CALLS, False


def added(held: Any, amount: int) -> Any:
    if type(held) is int:
        return held + amount
    held.stock += amount
    return held


def move(tx: tessel.Tx, source: Any, target: Any) -> None:
    held = tx.read_many([source, target])
    source.write(tx, added(held[0], -1))
    target.write(tx, added(held[1], 1))


async def move_async(tx: tessel.aio.Tx, source: Any, target: Any) -> None:
    held = await tx.read_many([source, target])
    source.write(tx, added(held[0], -1))
    target.write(tx, added(held[1], 1))


def turn_later(tx: tessel.Tx, queue: Any) -> Any:
    queue.push_result(tx, item := tx.take_later(queue))
    return item


async def turn_later_async(tx: tessel.aio.Tx, queue: Any) -> Any:
    await queue.push_result(tx, item := await tx.take_later(queue))
    return item


async def turn_async(tx: tessel.aio.Tx, queue: Any) -> None:
    queue.push(tx, await queue.pop(tx))


BUSY_KEY = "transfers/queue" if WORK.startswith("queue") else "transfers/number"
BUSY = {
    "number": lambda tx, number: number.modify(tx, lambda it: it + 1),
    "number-later": lambda tx, number: number.add_later(tx),
    "queue": lambda tx, queue: queue.push(tx, queue.pop(tx)),
    "queue-later": turn_later,
}
BUSY_ASYNC = BUSY | {"queue": turn_async, "queue-later": turn_later_async}


def two_of(bins: list[Any]) -> tuple[Any, Any]:
    first = int(random.random() * len(bins))
    return bins[first], bins[first - 1 - int(random.random() * (len(bins) - 1))]


def count_decoded(transactions: list[Any]) -> int:
    return len([[change.value for change in it.changes] for it in transactions])


def keep_time() -> None:
    global stopping
    for _ in range(2):
        time.sleep(SPAN)
        print(sum(done), flush=True)
    stopping = True


def main() -> None:
    def transfer_until_stopped(caller: int) -> None:
        feed = t.feed(None, lots) if WORK == "feed" else None
        while feed and not stopping:
            done[caller] += count_decoded(feed.next())
        while not stopping:
            if WORK == "jobs":
                t.atomically(jobs.put, item)
                t.atomically(t.atomically(jobs.claim, 60).lease.finish)
            elif WORK == "range":
                t.atomically(lots.range)
            elif WORK == "scan":
                with t.snapshot() as s:
                    list(s.scan(lots))
            elif WORK not in BUSY:
                t.atomically(move, *two_of(bins))
            elif isinstance(result := t.atomically(BUSY[WORK], busy), tessel.Later):
                result.get()
            done[caller] += 1

    with tessel.connect() as t, ThreadPoolExecutor(CALLS) as pool:
        bins = t.atomically(t.lookup(f"transfers/{VALUES}").of(BINS).read)
        busy, jobs = t.lookup(BUSY_KEY), t.lookup("transfers/jobs")
        lots = t.lookup("transfers/lots", LOTS)
        item = t.atomically(t.lookup("transfers/queue").peek)
        callers = pool.map(transfer_until_stopped, range(CALLS))
        keep_time()
        list(callers)


async def main_async() -> None:
    async def transfer_until_stopped(caller: int) -> None:
        feed = await t.feed(None, lots) if WORK == "feed" else None
        while feed and not stopping:
            done[caller] += count_decoded(await feed.next())
        while not stopping:
            if WORK == "jobs":
                await t.atomically(jobs.put, item)
                await t.atomically((await t.atomically(jobs.claim, 60)).lease.finish)
            elif WORK == "range":
                await t.atomically(lots.range)
            elif WORK == "scan":
                async with t.snapshot() as s:
                    _ = [it async for it in s.scan(lots)]
            elif WORK not in BUSY:
                await t.atomically(move_async, *two_of(bins))
            elif isinstance(result := await t.atomically(BUSY_ASYNC[WORK], busy), tessel.Later):
                result.get()
            done[caller] += 1

    async with await tessel.aio.connect() as t:
        bins = await t.atomically((await t.lookup(f"transfers/{VALUES}")).of(BINS).read)
        busy, jobs = await t.lookup(BUSY_KEY), await t.lookup("transfers/jobs")
        lots = await t.lookup("transfers/lots", LOTS)
        item = await t.atomically((await t.lookup("transfers/queue")).peek)
        callers = map(transfer_until_stopped, range(CALLS))
        await asyncio.gather(asyncio.to_thread(keep_time), *callers)


if "--blocking" in sys.argv:
    main()
else:
    asyncio.run(main_async())
