"""Workers in five languages share one work queue while a node is killed, and each job applies once.

A job is a number and a counter of its own, to which its finish adds one. Workers also abandon jobs,
put them back, and race to finish under leases that are about to run out.
"""

import os
import random
import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from clusters import PATIENCE, cluster_of, eventually
from harness import Driver, from_wire
from programs import LANGUAGES

import tessel

WORKERS_PER_LANGUAGE, BATCH = 8, 200
#: A lease's seconds. The first often runs out just as its job is being finished.
LEASES = [0.002, 2]


class Dock:
    """The work queue, and a record of what the workers were told."""

    def __init__(self, t):
        self.t, self.counters, self.closed = t, [], threading.Event()
        # The queue is on the first node's host, so its death also moves the timers' leader.
        self.jobs = t.work_queue(10**6, host=t.hosts()[0])
        t.register("jobs", self.jobs)
        #: The number and the language of each finish that was confirmed, or was too late.
        self.finished, self.lost = [], []

    def add_jobs(self):
        counters = list(self.t.counters(BATCH, host=random.choice(self.t.hosts())))
        jobs = list(enumerate(counters, len(self.counters)))
        self.t.atomically(lambda tx: [self.jobs.put(tx, job) for job in jobs])
        self.counters += counters

    def work_until_all_have_finished_one(self, workers):
        """Returns once every language has finished a job that was added after this call began."""
        first = len(self.counters)

        def all_have():
            assert not [worker.result() for worker in workers if worker.done()]
            if len(self.counters) - len(self.finished) < 2 * BATCH:
                self.add_jobs()
            return {by for number, by in list(self.finished) if number >= first} == set(LANGUAGES)

        eventually(all_have)

    def work(self, language, driver, name):
        def atomically(*arguments):
            reply = driver.start(["atomically", *arguments])[1].result(PATIENCE)
            return reply.get("error"), from_wire(reply.get("value"))

        lease, job = ["item", ["get", name], 0], ["item", ["get", name], 2]
        while not self.closed.is_set():
            claim = ["work-queue.claim", ["get", "jobs"], ["seconds", random.choice(LEASES)]]
            error, number = atomically(["do", ["let", name, claim], ["item", job, 0]], 1)
            assert error in (None, "Timeout", "InDoubt", "Unreachable")
            if error or (chance := random.random()) < 0.05:
                continue
            if chance < 0.1:
                error, _ = atomically(["lease.put_back", lease, ["seconds", 0]])
            else:
                effect = ["counter.add", ["item", job, 1], 1]
                error, _ = atomically(["do", effect, ["lease.finish", lease]])
                if error != "Unreachable":
                    (self.lost if error else self.finished).append((number, language))
            assert error in (None, "LeaseLost", "Unreachable")


def test_each_job_applies_once_though_leases_run_out_and_a_node_is_killed(tmp_path):
    with ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(3, tmp_path))
        dock = Dock(stack.enter_context(tessel.connect(cluster.addresses[1])))
        drivers = {language: stack.enter_context(Driver(language)) for language in LANGUAGES}
        pool = stack.enter_context(ThreadPoolExecutor(len(LANGUAGES) * WORKERS_PER_LANGUAGE))
        stack.callback(dock.closed.set)
        workers = []
        for language, driver in drivers.items():
            driver.ask("connect", cluster.address)  # This is the node that will die.
            driver.ask("let", "jobs", ["atomically", ["name.lookup", "jobs"]])
            names = (f"claim {i}" for i in range(WORKERS_PER_LANGUAGE))
            workers += [pool.submit(dock.work, language, driver, name) for name in names]

        dock.work_until_all_have_finished_one(workers)
        dock.add_jobs()
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        dock.work_until_all_have_finished_one(workers)
        eventually(lambda: len(dock.finished) >= len(dock.counters))
        dock.closed.set()
        for worker in workers:
            worker.result()

        once = Counter(range(len(dock.counters)))
        assert Counter(number for number, _ in dock.finished) == once
        assert set(dock.t.atomically(lambda tx: tx.read_many(dock.counters))) == {1}
        assert dock.t.atomically(dock.jobs.len) == 0
        assert dock.lost, "no finish came too late, so the race was not tested"
        print(len(dock.finished), "jobs, and", len(dock.lost), "finishes that were refused")
