"""What mypy and pyright must infer. `test_typing.py` checks this file, and nothing runs it."""

# pyright: reportUnnecessaryTypeIgnoreComment=true

from dataclasses import dataclass

from typing_extensions import assert_type

import tessel
import tessel.aio
from tessel import TArray, TBag, TCounter, TMap, TMVar, TQueue, TVar

#: mypy takes this name to be true. It infers no result for a body that is a lambda.
MYPY = False


@dataclass
class Job:
    count: int


def making(t: tessel.Tessel) -> None:
    assert_type(t.var(Job(1)), TVar[Job])
    assert_type(t.var([], of=list[Job]), TVar[list[Job]])
    assert_type(t.bag(of=Job), TBag[Job])
    assert_type(t.bag().of(Job), TBag[Job])
    assert_type(t.queue(5, of=Job), TQueue[Job])
    assert_type(t.mvar(of=str), TMVar[str])
    assert_type(t.map(of=(str, Job)), TMap[str, Job])
    assert_type(t.array(9, Job(0))[3], TVar[Job])
    assert_type(t.lookup("jobs", TBag[Job]), TBag[Job])
    assert_type(t.lookup("stock", TArray[TCounter])[7], TCounter)
    assert_type(t.wait_for("owners", TMap[str, Job]), TMap[str, Job])


def blocking(
    t: tessel.Tessel, var: TVar[Job], bag: TBag[Job], count: TCounter, table: TMap[str, Job]
) -> None:
    def body(tx: tessel.Tx, amount: int) -> str:
        assert_type(var.read(tx), Job)
        assert_type(tx.read(var), Job)
        assert_type(tx.read_many([var, var]), list[Job])
        assert_type(bag.take(tx), Job)
        assert_type(tx.take(bag), Job)
        assert_type(count.get(tx), int)
        assert_type(tx.get(count), int)
        assert_type(table.get(tx, "a"), Job | None)
        assert_type(table.get(tx, "a", Job(0)), Job)
        assert_type(tx.get(table, "a"), Job | None)
        assert_type(table.items(tx), list[tuple[str, Job]])
        assert_type(tx.or_else(bag.take, var.read), Job)
        assert_type(tx.lookup("belt", TQueue[Job]).pop(tx), Job)
        count.take(tx, amount)
        bag.put(tx, "not a job")  # type: ignore
        table.get(tx, 7)  # type: ignore
        return "done"

    assert_type(t.atomically(body, 1, timeout=2.0), str)
    assert_type(t.atomically(var.read), Job)
    assert_type(t.atomically(bag.take), Job)
    assert_type(t.atomically(table.wait_for, "a"), Job)
    assert_type(t.atomically(table.get, "a"), Job | None)
    if not MYPY:
        assert_type(t.atomically(lambda tx: tx.read(var).count), int)
    t.atomically(lambda tx, amount: count.add(tx, amount), 1)


async def with_asyncio(
    t: tessel.aio.Tessel, var: TVar[Job], count: TCounter, table: TMap[str, Job]
) -> None:
    bag = await t.lookup("jobs", TBag[Job])
    assert_type(bag, TBag[Job])

    async def body(tx: tessel.aio.Tx) -> str:
        assert_type(await var.read(tx), Job)
        assert_type(await tx.read(var), Job)
        assert_type(await bag.take(tx), Job)
        assert_type(await tx.take(bag), Job)
        assert_type(await count.get(tx), int)
        assert_type(await table.get(tx, "a"), Job | None)
        assert_type(await tx.get(table, "a", Job(0)), Job)
        assert_type(await tx.or_else(bag.take, var.read), Job)
        count.take(tx, 1)  # type: ignore
        return "done"

    assert_type(await t.atomically(body), str)
    assert_type(await t.atomically(bag.take), Job)
    assert_type(await t.atomically(table.wait_for, "a"), Job)
    if not MYPY:
        assert_type(await t.atomically(lambda tx: tx.read(var)), Job)


async def with_jobs(t: tessel.Tessel, tx: tessel.Tx, later: tessel.aio.Tx) -> None:
    jobs, bag = t.work_queue(3, of=Job), t.bounded_bag(1, of=Job)
    assert_type(jobs.claim(tx, 60).job, Job)
    assert_type((await jobs.claim(later, 60)).lease, tessel.Lease)
    assert_type(await jobs.put_later(tx, Job(1), 5).cancel(later), bool)
    assert_type(tx.take(bag), Job)
    assert_type(t.spread_counters(t.hosts(), 9).at(tx, 1), TCounter)
    bag.put_later(tx, "not a job", 5)  # type: ignore
