"""The load of `orders`, on any store. It draws the same mix as src/orders/work.rs."""

import asyncio
import bisect
import itertools
import random
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

MAX_LINES = 8
MAX_UNITS = 5
# One request in this many repeats its worker's last, which may still be open.
REPEAT_EVERY = 50
ZIPF_EXPONENT = 0.99
# A prime above any number of SKUs, so that multiplying by it permutes them.
SCRAMBLER = 4_294_967_291


def now() -> int:
    """Microseconds on a clock that all of this machine's processes share."""
    return time.monotonic_ns() // 1000


def key_of(worker: int, count: int) -> str:
    """An order's idempotency key."""
    return f"order-{worker}-{count}"


@dataclass
class Request:
    worker: int
    count: int
    wanted: list[tuple[int, int]]  # Each line's SKU and units.


class Customers:
    """Makes one worker's requests."""

    def __init__(self, skus: int, seed: int, worker: int) -> None:
        self.seed, self.worker = seed, worker
        self.rng = random.Random(f"{seed} {worker}")
        weights = (rank**-ZIPF_EXPONENT for rank in range(1, skus + 1))
        self.totals = list(itertools.accumulate(weights))
        self.counts = itertools.count()
        self.last: Request | None = None

    def request(self) -> Request:
        if self.last is None or self.rng.randrange(REPEAT_EVERY):
            lines = self.rng.randint(1, MAX_LINES)
            units: dict[int, int] = {}
            while len(units) < lines:
                units[self.sku()] = self.rng.randint(1, MAX_UNITS)
            self.last = Request(self.worker, next(self.counts), list(units.items()))
        return self.last

    def sku(self) -> int:
        rank = bisect.bisect_left(self.totals, self.rng.random() * self.totals[-1])
        return (rank * SCRAMBLER + self.seed) % len(self.totals)


Place = Callable[[Request, int], Awaitable[None]]


async def offer(
    customers: Customers, place: Place, start: int, end: int, in_flight: int, rate: float | None
) -> None:
    """Calls `place` with each request and the time when it was due, and waits for all to end.

    With a `rate` the requests are a Poisson process. Without, `in_flight` are open at all times.
    """

    async def one_after_another() -> None:
        while now() < end:
            await place(customers.request(), now())

    await asyncio.sleep((start - now()) / 1e6)
    calls: set[asyncio.Future[None]] = set()

    def forget_unless_failed(call: asyncio.Future[None]) -> None:
        if not call.cancelled() and call.exception() is None:
            calls.discard(call)

    try:
        if rate is None:
            calls.update(asyncio.ensure_future(one_after_another()) for _ in range(in_flight))
        else:
            due = float(start)
            while (due := due + customers.rng.expovariate(rate) * 1e6) < end:
                if due > now():
                    await asyncio.sleep((due - now()) / 1e6)
                call = asyncio.ensure_future(place(customers.request(), int(due)))
                call.add_done_callback(forget_unless_failed)
                calls.add(call)
        # `gather` would cancel the calls too, and a second cancellation interrupts a `resolve`.
        if calls:
            await asyncio.wait(calls, return_when=asyncio.FIRST_EXCEPTION)
    finally:
        await cancel(list(calls))


async def cancel(tasks: list[asyncio.Future[None]]) -> None:
    """Cancels `tasks` and waits for them. Raises the error of any that failed."""
    for task in tasks:
        task.cancel()
    for outcome in await asyncio.gather(*tasks, return_exceptions=True):
        if isinstance(outcome, Exception):
            raise outcome
