"""A worker of `tessel bench orders --client python`.

The bodies are those of src/orders/shop.rs. src/orders/python.rs starts this program, and describes
its link. The records have the shapes of src/record.rs.
"""

import asyncio
import json
import os
import socket
import sys
import time
import traceback
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from workload import Customers, Request, cancel, key_of, now, offer

import tessel
import tessel.aio

# No lease runs out during a run.
LEASE_SECONDS = 3600
RETRY_SECONDS = 0.02
REPORT_SECONDS = 0.1

Json = dict[str, Any]


@dataclass
class Shop:
    max_units: tessel.TCopied[int]
    lots: tessel.TOrderedMap[tuple[int, int], Json]
    orders: tessel.TMap[str, Json]
    jobs: tessel.TWorkQueue[Json]
    only: bool

    async def place(self, tx: tessel.aio.Tx, request: Request) -> tuple[list[Json], bool]:
        """Returns the order's lines, and whether it is new."""
        max_units = await self.max_units.read(tx)
        key = key_of(request.worker, request.count)
        if (order := await self.orders.get(tx, key)) is not None:
            return order["lines"], False
        lines = []
        for sku, units in request.wanted:
            tx.check(units <= max_units)
            source = self.lots.only("expires") if self.only else self.lots
            lots = await source.range(tx, prefix=(sku,))
            (_, lot), _ = min(lots, key=lambda entry: entry[1]["expires"])
            await self.lots.take(tx, (sku, lot), "count", units)
            lines.append({"sku": sku, "lot": lot, "units": units})
        await self.orders.insert(tx, key, {"lines": lines, "picks": 0})
        self.jobs.put(tx, {"worker": request.worker, "count": request.count})
        return lines, True

    async def claim(self, tx: tessel.aio.Tx) -> tessel.Claim[Json]:
        return await self.jobs.claim(tx, LEASE_SECONDS)

    async def pick(self, tx: tessel.aio.Tx, claim: tessel.Claim[Json]) -> None:
        await claim.lease.finish(tx)
        key = key_of(**claim.job)
        order = await self.orders.get(tx, key)
        order["picks"] += 1
        await self.orders.insert(tx, key, order)


class Worker:
    """Makes calls, and records what each one did."""

    def __init__(self, t: tessel.aio.Tessel, shop: Shop, number: int) -> None:
        self.t, self.shop, self.number = t, shop, number
        self.records: list[Json | str] = []
        self.reported = now(), cpu_time()

    async def place(self, request: Request, due: int) -> None:
        def operation(answer: tuple[list[Json], bool] | None) -> Json:
            lines, is_new = answer or ([], True)
            id = {"worker": request.worker, "count": request.count}
            return {"Order" if is_new else "OrderAgain": [id, lines]}

        await self.call(due, operation, self.shop.place, request)

    async def pick_all(self) -> None:
        while True:
            claim = await self.call(
                now(), lambda it: it and {"Claim": [it.job, 0]}, self.shop.claim
            )
            pick = {"Pick": [claim.job, []]}
            await self.call(now(), lambda _, it=pick: it, self.shop.pick, claim)

    async def call(
        self,
        due: int,
        operation: Callable[[Any], Json | None],
        body: Callable[..., Awaitable[Any]],
        *args: Any,
    ) -> Any:
        """Runs `body`, and records the `operation` of its result, or of `None` if cancelled."""
        timing = {
            "due": due,
            "sent": due,
            "attempts": 0,
            "wakes": 0,
            "most_in_a_row": 0,
            "errors": 0,
        }
        result, in_a_row = None, 0

        async def observed(tx: tessel.aio.Tx) -> None:
            nonlocal result, in_a_row
            is_woken = tx.reason == "woken"
            in_a_row = 1 if is_woken else in_a_row + 1
            timing["attempts"] += 1
            timing["wakes"] += is_woken
            timing["most_in_a_row"] = max(timing["most_in_a_row"], in_a_row)
            result = await body(tx, *args)
            timing["sent"] = now()

        committed = False
        try:
            while not committed:
                try:
                    await self.t.atomically(observed)
                    committed = True
                except tessel.Unreachable:
                    timing["errors"] += 1
                    await asyncio.sleep(RETRY_SECONDS)
            return result
        except tessel.InDoubt as doubt:
            committed = await self.t.resolve(doubt.id)
            raise asyncio.CancelledError from None
        finally:
            timing["ended"] = now()
            if done := operation(result if committed else None):
                outcome = "Done" if committed else "Never"
                call = {"worker": self.number, "operation": done, "outcome": outcome}
                self.records.append({"Call": call | {"timing": timing}})

    def report(self, link: asyncio.StreamWriter) -> None:
        (since, before), self.reported = self.reported, (now(), cpu_time())
        cpu = {"from": since, "until": self.reported[0], "used": self.reported[1] - before}
        link.write(json.dumps([*self.records, {"WorkerCpu": cpu}]).encode() + b"\n")
        self.records.clear()

    async def report_often(self, link: asyncio.StreamWriter) -> None:
        while True:
            self.report(link)
            await asyncio.sleep(REPORT_SECONDS)


def cpu_time() -> int:
    return time.process_time_ns() // 1000


def start(work: Awaitable[None]) -> asyncio.Future[None]:
    """Runs `work` in a task whose failure ends the process at once, and so the run."""

    def exit_if_failed(task: asyncio.Future[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            traceback.print_exception(error)
            os._exit(1)

    task = asyncio.ensure_future(work)
    task.add_done_callback(exit_if_failed)
    return task


async def main() -> None:
    orders, link = await asyncio.open_connection(sock=socket.socket(fileno=sys.stdin.fileno()))
    plan = json.loads(await orders.readline())
    is_picker, in_flight = plan["worker"] % 2, plan["in_flight"]
    customers = Customers(plan["skus"], plan["seed"], plan["worker"])

    async def play(round: Json) -> None:
        if not is_picker:
            span, rate = (
                round["span"],
                round["rate"] and round["rate"] / ((plan["workers"] + 1) // 2),
            )
            await offer(customers, worker.place, span["start"], span["end"], in_flight, rate)
        worker.records.append("Quiet")

    async with await tessel.aio.connect(plan["address"]) as t:
        shop = Shop(*[await t.import_(text) for text in plan["shop"]], only=plan["only"])
        worker = Worker(t, shop, plan["worker"])
        tasks = [start(worker.report_often(link))]
        if is_picker:
            tasks += [start(worker.pick_all()) for _ in range(in_flight)]
        async for line in orders:
            tasks.append(start(play(json.loads(line))))
        await cancel(tasks)
        worker.report(link)
    link.close()
    await link.wait_closed()


if __name__ == "__main__":
    asyncio.run(main())
