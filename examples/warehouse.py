"""A warehouse. Pickers in Python and Rust claim jobs from one work queue, and move the same stock.

Rush jobs go first, and at most two pickers work at one bin. Finishing a job, moving its stock and
writing its receipt are one transaction. So when a picker is killed, as one is here, its job comes
again once its lease has run out, and no job is lost or done twice.
"""

import collections
import contextlib
import multiprocessing
import os
import random
import subprocess
from dataclasses import dataclass

import tessel
from tessel import TBag, TCounter, TVar, TWorkQueue

JOBS, BINS_PER_HOST, STOCK, LEASE = 600, 10, 20, 2
RUST_PICKER = os.environ.get("PICKER") or "cargo run -q --release -p tessel-examples --bin picker"


@dataclass
class Job:
    number: int
    source: TCounter
    target: TCounter
    count: int


@dataclass
class Receipt:
    job: Job
    picker: str
    filled: bool


@dataclass
class Dock:
    jobs: TWorkQueue[Job]
    receipts: TBag[Receipt]
    present: TCounter
    open: TVar[bool]


def submit(tx, dock, job):
    """Every fifth job is a rush job. A job that is submitted twice is queued once."""
    priority = 1 if job.number % 5 == 0 else 0
    dock.jobs.submit(
        tx, job, id=f"job-{job.number}", priority=priority, group=job.source.id, limit=2
    )


def claim_next(tx, dock):
    """Parks while there is no job, unless the dock closes."""
    return tx.or_else(
        lambda tx: dock.jobs.claim(tx, LEASE), lambda tx: tx.check(not tx.read(dock.open))
    )


def fill(tx, job):
    job.source.take(tx, job.count)  # Retries if the bin is short.
    job.target.add(tx, job.count)
    return True


def pick(tx, dock, claim):
    claim.lease.finish(tx)
    filled = tx.or_else(lambda tx: fill(tx, claim.job), lambda tx: False)
    dock.receipts.put(tx, Receipt(claim.job, "Python", filled))


def picker():
    t = tessel.connect()
    dock = t.atomically(t.wait_for("warehouse/dock", Dock).read)
    t.atomically(dock.present.add)
    while claim := t.atomically(claim_next, dock):
        with contextlib.suppress(tessel.LeaseLost):  # The job is another picker's by now.
            t.atomically(pick, dock, claim)


def main():
    t = tessel.connect()
    bins = [bin for host in t.hosts() for bin in t.counters(BINS_PER_HOST, STOCK, host=host)]
    dock = Dock(t.work_queue(100, of=Job), t.bag(of=Receipt), t.counter(), t.var(True))
    t.replace("warehouse/dock", t.var(dock))

    python = [multiprocessing.Process(target=picker, daemon=True) for _ in range(3)]
    for process in python:
        process.start()
    rust = [subprocess.Popen(f"exec {RUST_PICKER}", shell=True) for _ in range(2)]
    try:
        t.atomically(dock.present.take, len(python) + len(rust))  # Parks until all have come.
        for number in range(JOBS):
            job = Job(number, *random.sample(bins, 2), count=random.randint(1, 8))
            t.atomically(submit, dock, job)
            if number == JOBS // 2:
                python[0].kill()
        receipts = [
            t.atomically(lambda tx: tx.take_later(dock.receipts)).get() for _ in range(JOBS)
        ]
    finally:
        t.atomically(dock.open.write, False)
        t.unregister("warehouse/dock")
    for process in python:
        process.join()
    assert [process.wait() for process in rust] == [0, 0]
    audit(t, bins, receipts)


def audit(t, bins, receipts, total=JOBS):
    assert sorted(receipt.job.number for receipt in receipts) == list(range(total))
    expected = dict.fromkeys(bins, STOCK)
    for job in (receipt.job for receipt in receipts if receipt.filled):
        expected[job.source] -= job.count
        expected[job.target] += job.count
    assert t.atomically(lambda tx: tx.read_many(bins)) == list(expected.values())

    for language, jobs in collections.Counter(receipt.picker for receipt in receipts).items():
        print(f"{language} pickers did {jobs} jobs")
    print(f"each of {total} jobs was done once, and every bin holds what the receipts say")


if __name__ == "__main__":
    main()
