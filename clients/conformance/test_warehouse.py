"""Pickers in five languages work one warehouse while a node is killed, and the books balance."""

import os
import random
import runpy
import signal
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import benchmark
import pytest
from clusters import PATIENCE, cluster_of
from programs import LANGUAGES, ROOT, command

import tessel

warehouse = SimpleNamespace(**runpy.run_path(str(ROOT / "examples/warehouse.py")))

PICKERS_PER_LANGUAGE = 2
#: Jobs are added this many at a time, and there are always at least this many waiting.
BATCH = 200


class Manager:
    """Keeps the pickers busy, and collects their receipts."""

    def __init__(self, t):
        self.t, self.jobs, self.receipts = t, 0, []
        arrays = [t.counters(warehouse.BINS_PER_HOST, warehouse.STOCK, host=h) for h in t.hosts()]
        self.bins = [bin for array in arrays for bin in array]
        # The jobs are on the first node's host, so its death also moves their leader.
        first = {"host": t.hosts()[0]}
        jobs = t.work_queue(100, of=warehouse.Job, **first)
        receipts = t.bag(of=warehouse.Receipt, **first)
        self.dock = warehouse.Dock(jobs, receipts, t.counter(), t.var(True))
        t.register("warehouse/dock", t.var(self.dock))

    def add_jobs(self):
        def job(number):
            return warehouse.Job(number, *random.sample(self.bins, 2), random.randint(1, 8))

        def put(tx, jobs):
            for job in jobs:
                warehouse.submit(tx, self.dock, job)

        self.t.atomically(put, [job(self.jobs + i) for i in range(BATCH)])
        self.jobs += BATCH

    def collect(self):
        self.receipts.append(self.t.atomically(self.dock.receipts.take, timeout=PATIENCE))
        return self.receipts[-1]

    def work_until_all_have_picked(self, pickers):
        """Returns once every language has done a job that was added after this call began."""
        first, seen = self.jobs, set()
        while seen != set(LANGUAGES):
            assert [picker.poll() for picker in pickers] == [None] * len(pickers)
            if self.jobs - len(self.receipts) < 2 * BATCH:
                self.add_jobs()
            if (receipt := self.collect()).job.number >= first:
                seen.add(receipt.picker.lower())


@pytest.mark.parametrize("transport", ["shared memory", "tcp"])
def test_the_books_balance_though_a_node_is_killed(tmp_path, transport):
    with ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, tmp_path))
        manager = Manager(stack.enter_context(tessel.connect(cluster.addresses[1])))
        # Every picker is given only the node that will die.
        settings = {"TESSEL_ADDRESS": cluster.address}
        settings |= {"TESSEL_TCP": "1"} if transport == "tcp" else {}
        pickers = []
        for language in LANGUAGES * PICKERS_PER_LANGUAGE:
            picker = subprocess.Popen(command(language, "picker"), env=os.environ | settings)
            pickers.append(stack.enter_context(picker))
            stack.callback(picker.kill)
        manager.t.atomically(manager.dock.present.take, len(pickers), timeout=PATIENCE)

        manager.work_until_all_have_picked(pickers)
        manager.add_jobs()
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        manager.work_until_all_have_picked(pickers)

        while len(manager.receipts) < manager.jobs:
            manager.collect()
        manager.t.atomically(manager.dock.open.write, False)
        assert [picker.wait(PATIENCE) for picker in pickers] == [0] * len(pickers)
        assert manager.t.atomically(manager.dock.receipts.len) == 0
        warehouse.audit(manager.t, manager.bins, manager.receipts, manager.jobs)


def test_the_benchmark_runs_in_each_language_and_loses_no_stock(tmp_path):
    with cluster_of(3, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        bins = benchmark.stock_bins(t, "records")
        benchmark.make_busy_keys(t, item_bytes=16)
        for program in benchmark.CONTENDERS.values():
            before = t.atomically(lambda tx: tx.read_many(bins))
            benchmark.measure([*program, "256", "0.3", "records", "transfers"], cluster.address)
            benchmark.check_stock(t, bins)
            assert t.atomically(lambda tx: tx.read_many(bins)) != before
